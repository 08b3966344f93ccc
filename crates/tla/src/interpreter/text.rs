//! `ToString`, and the messages of `Print` and `Assert`.

use indexmap::IndexSet;
use itertools::Itertools;

use super::evaluator::Environment;
use super::expressions::evaluate;
use super::sets::enter_selection;
use crate::source::is_builtin_source;
use crate::{Builtin, ErrorKind, Expr, ExprKind, Result, Value, abbreviate_text, format_value};

const MAX_LINE_COUNT: usize = 200;
const MAX_LINE_CHARACTERS: usize = 2000;

#[derive(Default)]
pub struct Output {
    pub lines: IndexSet<String>,
    pub step_count: u64,
}

impl Output {
    pub fn is_full(&self) -> bool {
        self.lines.len() >= MAX_LINE_COUNT
    }
}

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
        ExprKind::Builtin(builtin, _) => {
            format_value(Some(*builtin), &evaluate(expression, environment)?)
        }
        _ => format_value(None, &evaluate(expression, environment)?),
    }
}

/// Returns the value of `message`, or the reason as a string if it uses an unsupported feature.
pub fn evaluate_message(message: &Expr, environment: Environment) -> Result<Value> {
    match evaluate(message, environment) {
        Err(error) if error.kind == ErrorKind::Unsupported => {
            check_message_parts(message, environment)?;
            let symbols = &environment.evaluator.specification.symbols;
            Ok(Value::String(symbols.get_symbol(&error.message)))
        }
        result => result,
    }
}

/// An unsupported feature in one part of `message` must not hide an error in another.
fn check_message_parts(message: &Expr, environment: Environment) -> Result<()> {
    let check_part = |part: &Expr| evaluate_message(part, environment).map(drop);
    let result = match &message.kind {
        ExprKind::Builtin(builtin, parts) if builtin.composes_message() => {
            parts.iter().try_for_each(check_part)
        }
        ExprKind::Record(fields) => fields.iter().try_for_each(|(_, part)| check_part(part)),
        _ if (environment.find_callee(message)).is_some_and(|(it, _)| it.is_recursive) => Ok(()),
        _ => enter_selection(message, environment, check_message_parts).unwrap_or(Ok(())),
    };
    result.or_else(|error| match error.kind {
        ErrorKind::Unsupported => Ok(()),
        _ => Err(error),
    })
}

/// Evaluates `Print(message, value)`. The value of `PrintT` is not shown.
pub fn print_message(message: &Expr, value: &Expr, environment: Environment) -> Result<Value> {
    let (message, result) = (
        evaluate_message(message, environment)?,
        evaluate(value, environment)?,
    );
    let evaluator = environment.evaluator;
    if let Some(mut output) = evaluator
        .interpreter
        .lock_output()
        .filter(|it| !it.is_full())
    {
        let line =
            match is_builtin_source(&evaluator.specification.sources[value.span.file as usize]) {
                true => abbreviate_text(message, MAX_LINE_CHARACTERS),
                false => abbreviate_text(format_args!("{message}  {result}"), MAX_LINE_CHARACTERS),
            };
        output.lines.insert(line);
    }
    Ok(result)
}
