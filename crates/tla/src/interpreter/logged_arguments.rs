//! Binds a quantified variable to the argument that a log gives, instead of enumerating a large set.

use std::sync::Arc;

use itertools::Itertools;

use super::evaluator::Environment;
use super::expressions::evaluate_set;
use super::sets::{contains_value, estimate_size, is_symbolic};
use super::steps::{ActionId, has_action, split_formula};
use crate::{Bound, Builtin, Expr, ExprKind, Interpreter, LocalId, Pattern, Result, Value};

/// A smaller set is enumerated.
const MIN_SET_SIZE: f64 = 64.0;

/// Lists the values that the logged argument at an index may denote. It is empty if the log lacks the argument.
pub type ArgumentHints<'a> = &'a dyn Fn(usize) -> Vec<Value>;

/// Returns the elements of the set of `bound` for which `body` can have a step of `action` with the logged arguments,
/// or else all. `body` belongs to the action `owner`.
pub fn evaluate_logged_bound(
    bound: &Bound,
    body: &Expr,
    [owner, action]: [ActionId; 2],
    hints: ArgumentHints,
    environment: Environment,
) -> Result<Arc<[Value]>> {
    let select_elements = || {
        let Pattern::Name(local) = bound.pattern else {
            return None;
        };
        if !is_symbolic(&bound.set, environment, &mut 0)
            || estimate_size(&bound.set, environment).is_ok_and(|size| size < MIN_SET_SIZE)
        {
            return None;
        }
        let indexes = list_argument_indexes(
            environment.evaluator.interpreter,
            body,
            local,
            owner,
            action,
        )?;
        let is_element = |value: &Value| contains_value(&bound.set, value, environment).ok();
        let (mut elements, mut is_exact) = (Vec::new(), true);
        for index in indexes {
            let tests = hints(index)
                .into_iter()
                .filter_map(|it| Some((is_element(&it)?, it)))
                .collect_vec();
            if tests.is_empty() {
                return None;
            }
            is_exact &= tests
                .iter()
                .any(|(_, it)| is_unambiguous_subset(it, &bound.set, environment));
            elements.extend(
                tests
                    .into_iter()
                    .filter(|(is_member, _)| *is_member)
                    .map(|(_, it)| it),
            );
        }
        // If the hints may have misread the log, only the enumeration shows that the set has no such element.
        (is_exact || !elements.is_empty()).then(|| elements.into_iter().unique().collect())
    };
    select_elements().map_or_else(|| evaluate_set(&bound.set, environment), Ok)
}

/// Whether `set` is `SUBSET S`, and `value` is a set of scalars of the one kind that all elements of `S` have.
fn is_unambiguous_subset(value: &Value, set: &Expr, environment: Environment) -> bool {
    let (Value::Set(elements), ExprKind::Builtin(Builtin::PowerSet, operands)) = (value, &set.kind)
    else {
        return false;
    };
    let is_scalar = |value: &Value| match value {
        Value::String(text) => !text.as_str().starts_with('"'),
        _ => matches!(value, Value::Int(_) | Value::Model(_)),
    };
    elements.iter().all(is_scalar)
        && evaluate_set(&operands[0], environment).is_ok_and(|base| {
            base.iter()
                .chain(&**elements)
                .map(std::mem::discriminant)
                .all_equal()
        })
}

/// Lists the indexes of the arguments of `action` that are `local`, or returns `None` if a call in `formula` lacks it.
fn list_argument_indexes(
    interpreter: &Interpreter,
    formula: &Expr,
    local: LocalId,
    owner: ActionId,
    action: ActionId,
) -> Option<Vec<usize>> {
    let specification = interpreter.specification;
    if !has_action(interpreter, formula, owner, action) {
        return Some(Vec::new());
    }
    let (parts, inner) = split_formula(specification, formula, owner)?;
    let ExprKind::Call(id, arguments) = &formula.kind else {
        let lists = parts
            .iter()
            .map(|it| list_argument_indexes(interpreter, it, local, inner, action));
        return Some(lists.collect::<Option<Vec<_>>>()?.concat());
    };
    let index = (arguments.iter())
        .position(|it| matches!(it.kind, ExprKind::Local(id, _) if id == local))?;
    match inner == action {
        true => Some(vec![index]),
        false => list_argument_indexes(
            interpreter,
            &parts[0],
            specification.definitions[*id].parameters[index],
            inner,
            action,
        ),
    }
}
