//! Makes the value of a definition that scans one slot the answer to a single query.
//!
//! A definition such as the greatest committed index of a log reads all of the log, and has few
//! values. As a *summary* it is evaluated once per code of the slot, and the tree branches only on
//! its value.

use fleetcheck_tla::Binder;

use super::Evaluator;
use super::branches::run_branch;
use crate::code::nodes::list_operands;
use crate::code::{Node, NodeKind, Register};
use crate::fault::{Fallible, Fault};
use crate::lazy::projection::find_projected_shape;
use crate::memo::{FAILED_SUMMARY, Query};
use crate::value::Value;

/// The search for a scan ends after this many nodes.
const MAX_VISIT_COUNT: usize = 64;

/// Whether `body` depends on one variable alone, and probably reads all of it.
pub(super) fn is_summary(body: &Node) -> bool {
    let facts = body.facts;
    if facts.has_primes
        || facts.least_register != usize::MAX
        || !facts.variable_mask.is_power_of_two()
        || facts.variable_mask >> 63 != 0
    {
        return false;
    }
    let mut pending = vec![body];
    let nodes = std::iter::from_fn(|| {
        let node = pending.pop()?;
        let operands = list_operands(&node.kind).into_iter();
        pending.extend(operands.filter(|it| it.facts.reads_state).map(|it| &**it));
        Some(node)
    });
    nodes.take(MAX_VISIT_COUNT).any(|node| match node.kind {
        NodeKind::Binder(binder, ..) => !matches!(binder, Binder::Forall | Binder::Exists),
        _ => matches!(node.kind, NodeKind::HigherOrder(..) | NodeKind::Call(..)),
    })
}

/// Evaluates `body`, which is the summary of the deferred expression in `register`.
pub(super) fn read_summary(
    evaluator: &mut Evaluator,
    register: Register,
    body: &Node,
) -> Fallible<Value> {
    let (reader, variable) = (&evaluator.reader, body.facts.variable_mask.ilog2() as usize);
    let shape = find_projected_shape(reader, evaluator.variables[variable])
        .filter(|_| !reader.recorder.is_inline);
    let Some(shape) = shape.filter(|&shape| shape == reader.get_layout().roots[variable]) else {
        return evaluator.evaluate_lazily(body);
    };
    if reader.recorder.is_speculating {
        return Err(Fault::UnknownInput);
    }
    let slot = reader.get_layout().shapes[shape].slots.start;
    let mut summary = reader.inputs.get_summary(slot, register);
    if summary == Value::NONE {
        summary = match compute_summary(evaluator, variable, reader.inputs.get_value(slot), body) {
            Err(Fault::Stopped) => return Err(Fault::Stopped),
            result => result.unwrap_or(FAILED_SUMMARY),
        };
        evaluator.reader.inputs.set_summary(slot, register, summary);
    }
    let reader = &mut evaluator.reader;
    (reader.recorder).record_query(Query::Summary(slot, register), &reader.inputs)?;
    // A traversal stops at a summary that is not computed, although its subtree may be complete.
    reader.recorder.skip_known_path(&reader.inputs)?;
    match summary {
        FAILED_SUMMARY => evaluator.evaluate_lazily(body),
        _ => Ok(summary),
    }
}

/// Evaluates `body` without a query, in a state that has only `variable`. The deferred values that
/// it computes end with its branch.
fn compute_summary(
    evaluator: &mut Evaluator,
    variable: usize,
    value: Value,
    body: &Node,
) -> Fallible<Value> {
    let mut variables = vec![Value::NONE; evaluator.variables.len()];
    variables[variable] = value;
    std::mem::swap(&mut evaluator.variables, &mut variables);
    evaluator.reader.recorder.is_speculating = true;
    let mut summary = Value::NONE;
    let result = run_branch(evaluator, None, |it| {
        it.evaluate(body).map(|value| summary = value)
    });
    (
        evaluator.variables,
        evaluator.reader.recorder.is_speculating,
    ) = (variables, false);
    result.map(|()| summary)
}
