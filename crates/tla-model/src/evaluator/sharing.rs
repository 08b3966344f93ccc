//! Lets the paths on which an expression has equal arguments share its subtree. Only a learner does that.
//! See `journal/design/shared-subtrees.md`.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::branches::{confirm, run_branch, test_nested};
use super::calls::run_in_registers;
use super::predicates::check_predicate;
use super::speculation::Optimization;
use super::{Evaluator, OptimizationSet};
use crate::code::Node;
use crate::code::lifting::{LiftedExpression, lift_expression};
use crate::fault::Fallible;
use crate::lazy::run_without_reads;
use crate::memo::Stamp;
use crate::planted::PlantedFault;
use crate::value::Value;

/// What the leaves of a shared tree hold.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum LeafKind {
    /// The writes that give the shape with this index the value of the expression.
    Writes(usize),
    Value,
    /// Whether an action property holds.
    Verdict,
}

/// By the address of an expression, and what else selects the queries and leaves of an evaluation.
/// The number of an entry is part of the keys of its shared trees.
pub(super) type SharedExpressions =
    FxHashMap<(usize, LeafKind, OptimizationSet), (usize, Option<Arc<LiftedExpression>>)>;

/// Ends the current branch with `record` on `node`, if possible in a shared tree.
pub(super) fn record_shared(
    evaluator: &mut Evaluator,
    node: &Node,
    kind: LeafKind,
    record: &dyn Fn(&mut Evaluator, &Node) -> Fallible<()>,
) -> Fallible<()> {
    let Some((number, lifted)) = find_shared_expression(evaluator, node, kind) else {
        return record(evaluator, node);
    };
    let Some(values) = evaluate_arguments(evaluator, &lifted)? else {
        return record(evaluator, node);
    };
    let (arguments, primed_values) = values.split_at(lifted.arguments.len());
    let is_omitted = match primed_values.is_empty() {
        true => PlantedFault::MissingArgument.is_planted(),
        false => PlantedFault::MissingPrimedArgument.is_planted(),
    };
    let (keyed_count, mut key) = (values.len().saturating_sub(is_omitted.into()), Vec::new());
    if !(values[..keyed_count].iter()).all(|&it| evaluator.reader.encode_lazy_value(it, &mut key)) {
        return record(evaluator, node);
    }
    let mut registers = evaluator.registers[..evaluator.routines.register_count].to_vec();
    registers.extend(arguments.iter().map(|&it| (it, Stamp::default())));
    let outer_primed = evaluator.primed.clone();
    for (&variable, &value) in lifted.primed_variables.iter().zip(primed_values) {
        evaluator.primed[variable] = value;
    }
    let cell = evaluator.reader.recorder.link_shared_tree((number, key));
    let record_body = |evaluator: &mut Evaluator| {
        run_branch(evaluator, Some(cell), |evaluator| {
            (evaluator.reader.recorder.forest.shared_trees.grown_cells).push(cell);
            run_in_registers(evaluator, &registers, |it| record(it, &lifted.body))
        })
    };
    let result = match PlantedFault::InheritedRead.is_planted() {
        true => record_body(evaluator),
        false => run_without_reads(evaluator, record_body),
    };
    evaluator.primed = outer_primed;
    result
}

/// Like [`check_predicate`] for an action property, which all steps with equal writes to its variables share.
pub fn check_action_property(evaluator: &mut Evaluator, property: &Node) -> Fallible<()> {
    let check = |it: &mut Evaluator, node: &Node| check_predicate(it, node, true);
    // The arguments of a property with a subscript such as `vars` would multiply the reads of all assignments.
    let variable_count = evaluator.routines.variable_count;
    let is_shared = evaluator.reader.reads_single_slots
        && find_shared_expression(evaluator, property, LeafKind::Verdict)
            .is_some_and(|(_, lifted)| 3 * lifted.primed_variables.len() <= 2 * variable_count);
    if !is_shared {
        return check(evaluator, property);
    }
    // Each rule decides whether its own exits are exported, but those of a nested tree always are.
    let record = |it: &mut Evaluator| record_shared(it, property, LeafKind::Verdict, &check);
    confirm(!test_nested(evaluator, record)?)
}

fn find_shared_expression(
    evaluator: &mut Evaluator,
    node: &Node,
    kind: LeafKind,
) -> Option<(usize, Arc<LiftedExpression>)> {
    // The second step of a composition has other variables.
    let is_in_state = || {
        (evaluator.variables.iter())
            .zip(&evaluator.reader.get_layout().roots)
            .all(|(&it, &root)| it == Value::from_part(root))
    };
    let recorder = &evaluator.reader.recorder;
    (node.facts.reads_state
        && recorder.is_recording()
        && !recorder.is_speculating
        && is_in_state())
    .then_some(())?;
    let (expressions, routines) = (&mut evaluator.shared_expressions, &evaluator.routines);
    let address = std::ptr::from_ref(node).addr();
    let next_number = expressions.len();
    let (number, lifted) = (expressions.entry((address, kind, evaluator.disabled_optimizations)))
        .or_insert_with(|| (next_number, lift_expression(routines, node).map(Arc::new)));
    Some((*number, lifted.clone()?))
}

/// Returns the lazy values of the arguments and then of the primed variables, if all have one.
fn evaluate_arguments(
    evaluator: &mut Evaluator,
    lifted: &LiftedExpression,
) -> Fallible<Option<Vec<Value>>> {
    let is_by_name = |&register: &usize| evaluator.registers[register].0.to_thunk().is_some();
    let is_unassigned =
        |&variable: &usize| (evaluator.primed.get(variable)).is_none_or(|&it| it == Value::NONE);
    if lifted.free_registers.iter().any(is_by_name)
        || lifted.primed_variables.iter().any(is_unassigned)
    {
        return Ok(None);
    }
    let result = evaluator.run_speculation(Optimization::SharedTrees, |evaluator| {
        let mut values = Vec::new();
        for argument in &lifted.arguments {
            values.push(evaluator.evaluate_lazily(argument)?);
        }
        for &variable in &lifted.primed_variables {
            values.push(evaluator.read_primed_variable(variable)?);
        }
        Ok(values)
    });
    match result {
        Some(Err(fault)) if evaluator.is_recoverable(fault) => Ok(None),
        result => result.transpose(),
    }
}
