//! One small function per kind of node, which the node points to.

use fleetcheck_tla::{Binder as BinderKind, Builtin};

use super::aggregates::evaluate_aggregate;
use super::application::apply_function;
use super::mistakes::Mistake;
use super::summaries::{is_summary, read_summary};
use super::validation::evaluate_validated;
use super::{Evaluator, bags, binders, builtins, calls};
use crate::code::access_path::AccessPath;
use crate::code::{Handler, Node, NodeKind, Update};
use crate::fault::{Fallible, Fault, grow_stack, require};
use crate::lazy::{projection, test_equality};
use crate::value::{Value, sets};

/// Creates a handler for the nodes whose kind matches a pattern.
macro_rules! create_handler {
    ($evaluator:ident, $pattern:pat => $body:expr) => {
        |$evaluator: &mut Evaluator, node: &Node| match &node.kind {
            $pattern => $body,
            _ => unreachable!("the handler belongs to another kind of node"),
        }
    };
}

/// Selects a copy of `evaluate_builtin` for each listed builtin, and a general one for the others.
macro_rules! select_builtin_handler {
    ($builtin:expr, $($name:ident)*) => {
        match $builtin {
            $(Builtin::$name => create_handler!(evaluator, NodeKind::Builtin(_, operands) => {
                builtins::evaluate_builtin(evaluator, Builtin::$name, operands)
            }),)*
            _ => create_handler!(evaluator, NodeKind::Builtin(builtin, operands) => {
                builtins::evaluate_builtin(evaluator, *builtin, operands)
            }),
        }
    };
}

pub fn select_handler(kind: &NodeKind) -> Handler {
    use NodeKind::*;
    match kind {
        Constant(_) | Local(_) | Variable(_) => Evaluator::evaluate_lazily,
        Primed(_) => create_handler!(evaluator, &Primed(variable) => {
            require(evaluator.primed[variable] != Value::NONE)?;
            evaluator.read_primed_variable(variable)
        }),
        Cached(..) => create_handler!(evaluator, Cached(cell, body) => {
            evaluator.cells[*cell].unwrap_or_else(|| fill_cell(evaluator, *cell, body))
        }),
        Deferred(_, body) if is_summary(body) => {
            create_handler!(evaluator, Deferred(register, body) => {
                evaluate_once(evaluator, *register, |evaluator| read_summary(evaluator, *register, body))
            })
        }
        Deferred(..) => create_handler!(evaluator, Deferred(register, body) => {
            evaluate_once(evaluator, *register, |evaluator| evaluator.evaluate_lazily(body))
        }),
        Scope(..) | Action(..) | Case(..) => |evaluator, node| {
            let body = evaluator
                .find_inner_node(node)?
                .expect("the node has an inner node");
            evaluator.evaluate_lazily(body)
        },
        _ if AccessPath::from_kind(kind).is_some() => |evaluator, node| {
            let result = (node.access_path.as_ref()).and_then(|path| path.evaluate(evaluator));
            result.unwrap_or_else(|| evaluate_application(evaluator, node))
        },
        Builtin(fleetcheck_tla::Builtin::Apply, _) => evaluate_application,
        Builtin(fleetcheck_tla::Builtin::Cardinality, _) => |evaluator, node| {
            evaluate_aggregate(
                evaluator,
                node,
                select_common_handler(fleetcheck_tla::Builtin::Cardinality),
            )
        },
        Builtin(fleetcheck_tla::Builtin::BigUnion, _) => |evaluator, node| {
            evaluate_aggregate(
                evaluator,
                node,
                select_common_handler(fleetcheck_tla::Builtin::BigUnion),
            )
        },
        Builtin(builtin, _) => select_common_handler(*builtin),
        HigherOrder(..) => {
            |evaluator, node| evaluate_aggregate(evaluator, node, evaluate_higher_order)
        }
        Bag(..) => create_handler!(evaluator, Bag(operator, operands) => {
            bags::evaluate_operator(evaluator, *operator, operands)
        }),
        Binder(BinderKind::Filter | BinderKind::Map | BinderKind::Choose, ..) => {
            |evaluator, node| evaluate_aggregate(evaluator, node, evaluate_binder)
        }
        Binder(..) => evaluate_binder,
        Record(..) => create_handler!(evaluator, Record(domain, items) => {
            let start = evaluator.get_store().stack.len();
            for item in items {
                let item = evaluate_validated(evaluator, item)?;
                evaluator.get_store().stack.push(item);
            }
            Ok(evaluator.reader.finish_function(*domain, start))
        }),
        Product(..) => create_handler!(evaluator, Product(domain, factors) => {
            let factors = evaluator.evaluate_all(factors)?;
            evaluator.create_product(*domain, &factors)
        }),
        Except(..) => create_handler!(evaluator, Except(function, updates) => {
            let function = evaluator.evaluate_lazily(function)?;
            updates.iter().try_fold(function, |function, update| apply_update(evaluator, function, update, 0))
        }),
        Call(..) => |evaluator, node| evaluate_aggregate(evaluator, node, evaluate_call),
        Unchanged(..) => create_handler!(evaluator, Unchanged(variables, _) => {
            require(variables.iter().all(|&variable| evaluator.primed[variable] != Value::NONE))?;
            test_change(evaluator, variables).map(|is_changed| Value::from_boolean(!is_changed))
        }),
        Attempt(_) => create_handler!(evaluator, Attempt(condition) => {
            match evaluator.attempt_evaluation(|it| it.evaluate_condition(condition)) {
                Err(Fault::Evaluation) => Ok(Value::from_boolean(false)),
                result => result.map(Value::from_boolean),
            }
        }),
        Changed(_) => {
            create_handler!(evaluator, Changed(variables) => test_change(evaluator, variables).map(Value::from_boolean))
        }
    }
}

#[inline(never)]
fn evaluate_application(evaluator: &mut Evaluator, node: &Node) -> Fallible<Value> {
    let NodeKind::Builtin(_, operands) = &node.kind else {
        unreachable!("the node is an application");
    };
    apply_function(evaluator, &operands[0], &operands[1])
}

fn evaluate_higher_order(evaluator: &mut Evaluator, node: &Node) -> Fallible<Value> {
    let NodeKind::HigherOrder(builtin, registers, body, operands) = &node.kind else {
        unreachable!("the node has an operator argument");
    };
    binders::evaluate_higher_order(evaluator, *builtin, registers, body, operands)
}

fn evaluate_binder(evaluator: &mut Evaluator, node: &Node) -> Fallible<Value> {
    let NodeKind::Binder(binder, bounds, body) = &node.kind else {
        unreachable!("the node is a binder");
    };
    evaluator.count_step()?;
    binders::evaluate_binder(evaluator, *binder, bounds, body)
}

fn evaluate_call(evaluator: &mut Evaluator, node: &Node) -> Fallible<Value> {
    let NodeKind::Call(function, arguments) = &node.kind else {
        unreachable!("the node is a call");
    };
    evaluator.count_step()?;
    calls::call_function(evaluator, *function, arguments)
}

#[inline(always)]
fn select_common_handler(builtin: Builtin) -> Handler {
    select_builtin_handler!(
        builtin,
        And Or Not Implies If Equal NotEqual Less LessEqual Greater GreaterEqual In NotIn Domain
        Add Subtract Len Append Range Cardinality SetLiteral
    )
}

#[cold]
fn fill_cell(evaluator: &mut Evaluator, cell: usize, body: &Node) -> Fallible<Value> {
    let element_allowance = evaluator.element_allowance.take();
    let result = grow_stack(|| evaluator.evaluate(body));
    evaluator.element_allowance = element_allowance;
    evaluator.cells[cell] = (result.err().is_none_or(Fault::is_cacheable)).then_some(result);
    result
}

fn test_change(evaluator: &mut Evaluator, variables: &[usize]) -> Fallible<bool> {
    for &variable in variables {
        let (old, new) = (
            evaluator.variables[variable],
            evaluator.read_primed_variable(variable)?,
        );
        require(old != Value::NONE)?;
        if new == Value::NONE || !test_equality(&mut evaluator.reader, new, old)? {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(super) fn apply_update(
    evaluator: &mut Evaluator,
    function: Value,
    update: &Update,
    depth: usize,
) -> Fallible<Value> {
    let Some(key) = update.path.get(depth) else {
        return evaluator.bind_register(update.old_value, function, |evaluator| {
            evaluate_validated(evaluator, &update.value)
        });
    };
    if projection::is_projected(&evaluator.reader, function) {
        let key = evaluator.evaluate(key)?;
        let old_item = projection::find_item(&mut evaluator.reader, function, key)?;
        if old_item == Value::NONE {
            return evaluator
                .record_mistake(Mistake::MissingKey(update.span))
                .map(|()| function);
        }
        let item = apply_update(evaluator, old_item, update, depth + 1)?;
        return projection::add_edit(&mut evaluator.reader, function, key, item);
    }
    let (function, domain) = evaluator.reader.open_function(function)?;
    let key = evaluator.evaluate(key)?;
    let Some(index) = evaluator.get_store().find_element(domain, key) else {
        sets::check_absent(evaluator.get_store(), key, domain)?;
        return evaluator
            .record_mistake(Mistake::MissingKey(update.span))
            .map(|()| function);
    };
    let item = apply_update(
        evaluator,
        evaluator.reader.get_item(function, index),
        update,
        depth + 1,
    )?;
    Ok(evaluator.reader.replace_item(function, domain, index, item))
}

/// Returns the value in `register` if that is valid, and otherwise stores that of `evaluate` there.
#[inline(always)]
fn evaluate_once(
    evaluator: &mut Evaluator,
    register: usize,
    evaluate: impl FnOnce(&mut Evaluator) -> Fallible<Value>,
) -> Fallible<Value> {
    let (value, stamp) = evaluator.registers[register];
    if evaluator.reader.recorder.is_active(stamp) {
        return Ok(value);
    }
    let value = evaluate(evaluator)?;
    evaluator.registers[register] = (value, evaluator.reader.recorder.get_branch_stamp());
    Ok(value)
}
