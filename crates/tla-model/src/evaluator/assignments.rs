//! Gives an assignment `x' = e` a subtree of its own, so that the reads of independent assignments add up instead of
//! multiplying. Only a learner does that. See `journal/design/factored-trees.md`.
//!
//! The leaves of the subtree hold the writes to `x`. If it fails in a state, the action continues in a *fallback*
//! subtree that evaluates `e` inline, so failures have the order that they have without this module.
//!
//! Paths on which an item of `e` has equal arguments share its subtree. See `journal/design/shared-subtrees.md`.

use std::sync::Arc;

use fleetcheck_tla::Binder;
use rustc_hash::FxHashMap;

use super::branches::{run_branch, run_branches};
use super::calls::run_in_registers;
use super::speculation::Optimization;
use super::validation::evaluate_validated;
use super::{Evaluator, OptimizationSet};
use crate::code::lifting::{LiftedExpression, lift_expression};
use crate::code::{Code, Node, NodeKind};
use crate::fault::{Fallible, Fault};
use crate::layout::{Layout, ShapeKind};
use crate::lazy::{record_writes, run_without_reads};
use crate::memo::Stamp;
use crate::planted::PlantedFault;
use crate::value::Value;

/// An assignment whose value the current path has not computed. A branch that reads the primed variable evaluates
/// `expression` again, in the same environment.
#[derive(Clone)]
pub(super) struct FactoredAssignment {
    expression: Code,
    registers: Vec<(Value, Stamp)>,
    variables: Vec<Value>,
    primed: Vec<Value>,
    value: (Value, Stamp),
}

/// By the address of an expression, the shape that it is assigned to, and what else selects the queries of an evaluation.
/// The number of an entry is part of the keys of its shared trees.
pub(super) type SharedExpressions =
    FxHashMap<(usize, usize, OptimizationSet), (usize, Option<Arc<LiftedExpression>>)>;

/// Records `variable' = expression` in a subtree, and calls `resume` with the placeholder for its value.
/// Returns `None` if the caller must evaluate `expression` on the current path.
pub(super) fn factor_assignment(
    evaluator: &mut Evaluator,
    variable: usize,
    expression: &Code,
    resume: &dyn Fn(&mut Evaluator, Value) -> Fallible<()>,
) -> Fallible<Option<()>> {
    let (reader, recorder) = (&evaluator.reader, &evaluator.reader.recorder);
    if !reader.reads_single_slots || !recorder.is_recording() || recorder.is_speculating {
        return Ok(None);
    }
    let layout = &Arc::clone(&reader.inputs.codec.layout);
    let record =
        |it: &mut Evaluator| record_expression(it, layout, layout.roots[variable], expression);
    let was_aborted = evaluator.is_aborted;
    evaluator.reader.recorder.is_speculating = true;
    let result = run_branch(evaluator, None, record);
    evaluator.reader.recorder.is_speculating = false;
    match result {
        Err(Fault::UnknownInput) => {}
        Err(Fault::Stopped) => return Err(Fault::Stopped),
        _ => return Ok(None),
    }
    let cell = evaluator.reader.recorder.begin_assignment();
    let has_failed = match run_branch(evaluator, Some(cell), record) {
        Err(Fault::Stopped) => return Err(Fault::Stopped),
        result => result.is_err(),
    };
    evaluator.is_aborted = was_aborted;
    let reader = &mut evaluator.reader;
    (reader.recorder).end_assignment(cell, has_failed, &reader.inputs)?;
    if has_failed && !PlantedFault::IgnoredAssignmentFailure.is_planted() {
        return Ok(None);
    }
    let placeholder = Value::from_thunk(evaluator.factored_assignments.len());
    evaluator.factored_assignments.push(FactoredAssignment {
        expression: expression.clone(),
        registers: evaluator.registers.clone(),
        variables: evaluator.variables.clone(),
        primed: evaluator.primed.clone(),
        value: (Value::NONE, Stamp::default()),
    });
    let result = resume(evaluator, placeholder);
    evaluator.factored_assignments.pop();
    result.map(Some)
}

/// Records the writes that give `shape` the value of `node`, with one branch per item of a constructor.
fn record_expression(
    evaluator: &mut Evaluator,
    layout: &Layout,
    shape: usize,
    node: &Node,
) -> Fallible<()> {
    let ShapeKind::Function { domain, children } = &layout.shapes[shape].kind else {
        return record_item(evaluator, layout, shape, node);
    };
    let node = evaluator.resolve_node(node, |node| node.facts.reads_state)?;
    match &node.kind {
        NodeKind::Record(keys, items) if keys == domain => {
            run_branches(evaluator, items.len(), |evaluator, index| {
                record_expression(evaluator, layout, children[index], &items[index])
            })
        }
        NodeKind::Binder(Binder::Function, bounds, item)
            if let [(register, keys)] = &bounds[..]
                && evaluator.evaluate(keys)? == *domain =>
        {
            run_branches(evaluator, children.len(), |evaluator, index| {
                let key = evaluator.get_store().get_items(*domain)[index];
                evaluator.bind_register(*register, key, |evaluator| {
                    record_expression(evaluator, layout, children[index], item)
                })
            })
        }
        _ => record_item(evaluator, layout, shape, node),
    }
}

/// Like [`record_expression`] without a fork of its own, and if possible in a shared tree.
fn record_item(
    evaluator: &mut Evaluator,
    layout: &Layout,
    shape: usize,
    node: &Node,
) -> Fallible<()> {
    let record = |evaluator: &mut Evaluator, node: &Node| {
        let value = evaluate_validated(evaluator, node)?;
        record_value(evaluator, layout, shape, value)
    };
    let Some((number, lifted)) = find_shared_expression(evaluator, layout, shape, node) else {
        return record(evaluator, node);
    };
    let Some(mut arguments) = evaluate_arguments(evaluator, &lifted)? else {
        return record(evaluator, node);
    };
    let mut registers = evaluator.registers.clone();
    registers.extend(arguments.iter().map(|&it| (it, Stamp::default())));
    arguments.pop_if(|_| PlantedFault::MissingArgument.is_planted());
    let cell = (evaluator.reader.recorder).link_shared_tree((number, arguments));
    let record_body = |evaluator: &mut Evaluator| {
        run_branch(evaluator, Some(cell), |evaluator| {
            (evaluator.reader.recorder.forest.shared_trees.grown_cells).push(cell);
            run_in_registers(evaluator, &registers, |it| record(it, &lifted.body))
        })
    };
    match PlantedFault::InheritedRead.is_planted() {
        true => record_body(evaluator),
        false => run_without_reads(evaluator, record_body),
    }
}

fn find_shared_expression(
    evaluator: &mut Evaluator,
    layout: &Layout,
    shape: usize,
    node: &Node,
) -> Option<(usize, Arc<LiftedExpression>)> {
    // The second step of a composition has other variables.
    let is_in_state = || {
        (evaluator.variables.iter().zip(&layout.roots))
            .all(|(&it, &root)| it == Value::from_part(root))
    };
    (node.facts.reads_state && !evaluator.reader.recorder.is_speculating && is_in_state())
        .then_some(())?;
    let (expressions, routines) = (&mut evaluator.shared_expressions, &evaluator.routines);
    let key = (
        std::ptr::from_ref(node).addr(),
        shape,
        evaluator.disabled_optimizations,
    );
    let next_number = expressions.len();
    let (number, lifted) = (expressions.entry(key))
        .or_insert_with(|| (next_number, lift_expression(routines, node).map(Arc::new)));
    Some((*number, lifted.clone()?))
}

/// Returns `None` unless each argument is a value or a part of the state, which mean the same on every path.
fn evaluate_arguments(
    evaluator: &mut Evaluator,
    lifted: &LiftedExpression,
) -> Fallible<Option<Vec<Value>>> {
    let is_by_name = |&register: &usize| evaluator.registers[register].0.to_thunk().is_some();
    if lifted.free_registers.iter().any(is_by_name) {
        return Ok(None);
    }
    let result = evaluator.run_speculation(Optimization::SharedTrees, |evaluator| {
        let values = lifted.arguments.iter().map(|argument| {
            let value = evaluator.evaluate_lazily(argument)?;
            Ok((!value.is_lazy() || value.to_part().is_some()).then_some(value))
        });
        values.collect()
    });
    match result {
        Some(Err(fault)) if evaluator.is_recoverable(fault) => Ok(None),
        result => result.unwrap_or(Ok(None)),
    }
}

/// Records the writes that give `shape` the lazy `value`, with one branch per changed item.
fn record_value(
    evaluator: &mut Evaluator,
    layout: &Layout,
    shape: usize,
    value: Value,
) -> Fallible<()> {
    if let ShapeKind::Function { domain, children } = &layout.shapes[shape].kind
        && value.is_lazy()
        && evaluator.reader.find_domain(value) == Some(*domain)
    {
        let items = (children.iter().enumerate())
            .map(|(index, &child)| (child, evaluator.reader.get_item(value, index)));
        let changed =
            Vec::from_iter(items.filter(|&(child, item)| item != Value::from_part(child)));
        return run_branches(evaluator, changed.len(), |evaluator, index| {
            record_value(evaluator, layout, changed[index].0, changed[index].1)
        });
    }
    evaluator.step.clear();
    record_writes(
        &mut evaluator.reader,
        layout,
        shape,
        value,
        &mut evaluator.step,
    )?;
    evaluator.reader.recorder.record_writes(&evaluator.step);
    Ok(())
}

impl Evaluator {
    /// Returns the lazy value of the primed `variable`, or `Value::NONE` if it is not assigned.
    #[inline]
    pub(super) fn read_primed_variable(&mut self, variable: usize) -> Fallible<Value> {
        let value = self.primed[variable];
        (value.to_thunk()).map_or(Ok(value), |index| self.evaluate_assignment(index))
    }

    #[cold]
    fn evaluate_assignment(&mut self, index: usize) -> Fallible<Value> {
        let (value, stamp) = self.factored_assignments[index].value;
        if self.reader.recorder.is_active(stamp) {
            return Ok(value);
        }
        let assignment = self.factored_assignments[index].clone();
        let variables = std::mem::replace(&mut self.variables, assignment.variables);
        let primed = std::mem::replace(&mut self.primed, assignment.primed);
        let result = run_in_registers(self, &assignment.registers, |evaluator| {
            evaluate_validated(evaluator, &assignment.expression)
        });
        (self.variables, self.primed) = (variables, primed);
        self.factored_assignments[index].value = (result?, self.reader.recorder.get_branch_stamp());
        result
    }
}
