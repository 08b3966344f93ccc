//! Evaluates an expression of the user in the scope of the root module.

use fleetcheck_frontend::{SourceError, Sources, Value};
use fleetcheck_model::CancellationToken;

use super::{export_value, import_value};
use crate::levels::assign_level;
use crate::load::load_with_alias;
use crate::{Interpreter, LEVEL_VARIABLE, Level, State};

/// `behavior` holds the records of the variables in the states so far. Primes refer to `next`.
pub fn evaluate_expression(
    sources: &Sources,
    expression: &str,
    behavior: &[Value],
    next: Option<&Value>,
    stop: &CancellationToken,
) -> Result<Value, SourceError> {
    let specification =
        load_with_alias(sources, expression, stop).map_err(|it| SourceError(it.report))?;
    let import_state = |record: &Value, level: usize| -> Option<State> {
        let Value::Record(fields) = record else {
            return None;
        };
        let import_variable = |name: &String| match name.as_str() {
            LEVEL_VARIABLE => Some(crate::Value::Int(level as i32)),
            name => import_value(
                &fields.iter().find(|it| *it.0 == *name)?.1,
                &specification.symbols,
            ),
        };
        specification
            .variables
            .iter()
            .map(import_variable)
            .collect()
    };
    let current = behavior
        .last()
        .and_then(|it| import_state(it, behavior.len()));
    let next = next.and_then(|it| import_state(it, behavior.len() + 1));
    let mut formula = specification
        .alias
        .clone()
        .expect("the expression is the alias");
    let cause = match (
        assign_level(&mut formula, &specification.definitions),
        &current,
        &next,
    ) {
        (Level::State | Level::Action, None, _) => {
            "has variables, so it needs a state; give --schedule"
        }
        (Level::Action, _, None) => {
            "has primes, but no step follows this state; give an earlier --step"
        }
        _ => {
            let interpreter = Interpreter::with_cancellation_token(&specification, stop.clone());
            let value = interpreter.evaluate(&formula, &[], current.as_deref(), next.as_deref());
            return value
                .map(|it| export_value(&it))
                .map_err(|it| specification.report_error(&it));
        }
    };
    Err(SourceError(format!("the expression {cause}")))
}
