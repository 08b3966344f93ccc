//! `ToString`, and the messages of `Print` and `Assert`.

use itertools::Itertools;

use super::evaluator::Environment;
use super::expressions::evaluate;
use super::sets::enter_selection;
use crate::{Builtin, ErrorKind, Expr, ExprKind, Result, format_interval};

/// As in TLC, a set that is written as `a..b` or as `DOMAIN` of a sequence is shown as an interval.
pub fn format_expression(expression: &Expr, environment: Environment) -> Result<String> {
    let is_recursive = (environment.find_callee(expression)).is_some_and(|(it, _)| it.is_recursive);
    if !is_recursive && let Some(text) = enter_selection(expression, environment, format_expression)
    {
        return text;
    }
    match &expression.kind {
        ExprKind::Builtin(Builtin::Tuple, items) => {
            let items = items.iter().map(|it| format_expression(it, environment));
            items.process_results(|mut items| format!("<<{}>>", items.join(", ")))
        }
        ExprKind::Builtin(builtin, _) => Ok(format_interval(
            *builtin,
            &evaluate(expression, environment)?,
        )),
        _ => Ok(evaluate(expression, environment)?.to_string()),
    }
}

/// Returns the value of `message` as text, or the reason if it uses an unsupported feature.
pub fn format_message(message: &Expr, environment: Environment) -> Result<String> {
    match evaluate(message, environment) {
        Ok(value) => Ok(value.abbreviate()),
        Err(error) if error.kind == ErrorKind::Unsupported => Ok(format!("({error})")),
        Err(error) => Err(error),
    }
}
