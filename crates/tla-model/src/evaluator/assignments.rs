//! Gives an assignment `x' = e` a subtree of its own, so that the reads of independent assignments add up instead of
//! multiplying. Only a learner does that. See `journal/design/factored-trees.md`.
//!
//! The leaves of the subtree hold the writes to `x`. If it fails in a state, the action continues in a *fallback*
//! subtree that evaluates `e` inline, so failures have the order that they have without this module.
//!
//! Paths on which an item of `e` has equal arguments [share](super::sharing) its subtree.

use std::sync::Arc;

use fleetcheck_tla::Binder;

use super::Evaluator;
use super::binders::may_keep_element;
use super::branches::{run_branch, run_branches};
use super::calls::run_in_registers;
use super::sharing::{LeafKind, record_shared};
use super::validation::evaluate_validated;
use crate::code::{Code, Node, NodeKind};
use crate::fault::{Fallible, Fault};
use crate::layout::{Layout, ShapeKind};
use crate::lazy::cells::find_cells;
use crate::lazy::record_writes;
use crate::memo::Stamp;
use crate::planted::PlantedFault;
use crate::value::{Value, sets};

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
        if record_cell_images(evaluator, layout, shape, node)? {
            return Ok(());
        }
        let value = evaluate_validated(evaluator, node)?;
        record_value(evaluator, layout, shape, value)
    };
    record_shared(evaluator, node, LeafKind::Writes(shape), &record)
}

/// If `node` maps the elements of `shape`, a set with cells, records it with one branch per cell and returns true.
/// A branch overflows if an image belongs to another cell.
fn record_cell_images(
    evaluator: &mut Evaluator,
    layout: &Layout,
    shape: usize,
    node: &Node,
) -> Fallible<bool> {
    let cells = find_cells(&evaluator.reader, Value::from_part(shape)).filter(|it| it.is_set);
    let (Some(cells), NodeKind::Binder(Binder::Map, bounds, body)) = (cells, &node.kind) else {
        return Ok(false);
    };
    let [(register, set)] = &bounds[..] else {
        return Ok(false);
    };
    if may_keep_element(body, *register)
        || evaluator.evaluate_lazily(set)? != Value::from_part(shape)
    {
        return Ok(false);
    }
    let cell_count = cells.count_cells(&evaluator.reader);
    run_branches(evaluator, cell_count, |evaluator, index| {
        let old = cells.read_cell(&mut evaluator.reader, index)?;
        let Some(&element) = evaluator.get_store().get_items(old).first() else {
            return Ok(());
        };
        let image = evaluator.bind_register(*register, element, |it| it.evaluate(body))?;
        if image == element || index % 2 == 1 && PlantedFault::UnmappedCell.is_planted() {
            return Ok(());
        }
        let new = sets::create_singleton(evaluator.get_store(), image);
        let cell_shape = cells.get_cell_shape(&evaluator.reader, index);
        record_value(evaluator, layout, cell_shape, new)
    })?;
    Ok(true)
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
