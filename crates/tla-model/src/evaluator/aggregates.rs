//! Gives an expression that combines many fields, such as a `UNION` or a `Cardinality`, a *value tree*: a nested tree whose
//! leaves are its values. The path continues by that value, and has read none of the fields. Only a learner does that.
//! See `journal/design/value-trees.md`.
//!
//! If a value tree fails in a state, the path continues in a *fallback* subtree that evaluates the expression inline.

use fleetcheck_tla::{Binder, Builtin};

use super::Evaluator;
use super::binders::is_candidate;
use super::branches::run_branch;
use super::sharing::{LeafKind, record_shared};
use crate::code::{Code, Handler, Node, NodeKind, Register};
use crate::fault::{Fallible, Fault, grow_stack, require};
use crate::lazy::cells::{Cells, find_key_cells};
use crate::lazy::sets::{find_set_part, test_membership};
use crate::planted::PlantedFault;
use crate::value::{Value, sets};

/// A fold reads this many operands on one path. Before each further one, it branches on the accumulator alone.
const INLINE_OPERAND_COUNT: usize = 2;
/// A fold over more operands is evaluated inline, because each adds to the depth of the terms.
const MAX_OPERAND_COUNT: usize = 64;

/// What a fold over a comprehension accumulates.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Accumulator {
    /// `{x \in S : P}`.
    Subset,
    /// `Cardinality({x \in S : P})`.
    Count,
    /// `{e : x \in S}`.
    Image,
    /// `UNION {e : x \in S}`.
    Union,
}

/// Some elements of a set, which one query finds.
#[derive(Clone, Copy)]
enum Operand {
    Element(Value),
    /// An element, if the lazy set has it.
    Flag(Value, Value),
    Cell(Cells, usize),
}

struct Fold<'a> {
    accumulator: Accumulator,
    register: Register,
    body: &'a Node,
}

/// Evaluates `node`, whose definition is `evaluate_inline`.
#[inline(always)]
pub(super) fn evaluate_aggregate(
    evaluator: &mut Evaluator,
    node: &Node,
    evaluate_inline: Handler,
) -> Fallible<Value> {
    if evaluator.reader.reads_single_slots
        && let Some(value) = factor_aggregate(evaluator, node, evaluate_inline)?
    {
        return Ok(value);
    }
    evaluate_inline(evaluator, node)
}

/// Returns `None` if the caller must evaluate `node` on the current path.
#[inline(never)]
fn factor_aggregate(
    evaluator: &mut Evaluator,
    node: &Node,
    evaluate_inline: Handler,
) -> Fallible<Option<Value>> {
    let recorder = &evaluator.reader.recorder;
    // In a recursion, each fallback would double the evaluations.
    if !node.facts.reads_state
        || !recorder.is_recording()
        || recorder.is_speculating
        || evaluator.calls.get_depth() > 0
        || !has_several_inputs(evaluator, node)?
    {
        return Ok(None);
    }
    match evaluate_without_queries(evaluator, &|it| evaluate_inline(it, node)) {
        Err(Fault::UnknownInput) => {}
        Err(Fault::Stopped) => return Err(Fault::Stopped),
        result => return Ok(result.ok()),
    }
    let record = |evaluator: &mut Evaluator, node: &Node| {
        let value = match fold_comprehension(evaluator, node)? {
            Some(value) => value,
            None => evaluate_inline(evaluator, node)?,
        };
        record_leaf(evaluator, value)
    };
    record_value_tree(evaluator, &|it| {
        record_shared(it, node, LeafKind::Value, &record)
    })
}

/// Fails with [`Fault::UnknownInput`] where `evaluate` needs a query.
fn evaluate_without_queries(
    evaluator: &mut Evaluator,
    evaluate: &dyn Fn(&mut Evaluator) -> Fallible<Value>,
) -> Fallible<Value> {
    let mut value = Value::NONE;
    evaluator.reader.recorder.is_speculating = true;
    let result = run_branch(evaluator, None, |it| evaluate(it).map(|it| value = it));
    evaluator.reader.recorder.is_speculating = false;
    result.map(|()| value)
}

/// Whether `node` probably reads several fields, and has a value that is not lazy.
fn has_several_inputs(evaluator: &mut Evaluator, node: &Node) -> Fallible<bool> {
    let NodeKind::Binder(binder, bounds, body) = &node.kind else {
        return Ok(match &node.kind {
            NodeKind::Builtin(Builtin::Cardinality, operands) => {
                matches!(remove_wrappers(&operands[0]).kind, NodeKind::Binder(..))
            }
            NodeKind::HigherOrder(builtin, ..) => *builtin == Builtin::FoldLeft,
            _ => true,
        });
    };
    let set = &bounds[0].1;
    let has_slots = !set.is_symbolic
        && match evaluate_without_queries(evaluator, &|it| it.evaluate_lazily(set)) {
            Err(Fault::Stopped) => return Err(Fault::Stopped),
            result => result.is_ok_and(|set| list_lazy_operands(evaluator, set).is_some()),
        };
    // A filter over such a set, and a map that keeps most of its elements, have lazy values.
    Ok(match binder {
        Binder::Filter => !has_slots && body.facts.reads_state,
        Binder::Map if has_slots => !super::binders::may_keep_element(body, bounds[0].0),
        _ => has_slots || body.facts.reads_state,
    })
}

fn remove_wrappers(mut node: &Code) -> &Code {
    while let NodeKind::Deferred(_, body) | NodeKind::Scope(_, body) = &node.kind {
        node = body;
    }
    node
}

/// Runs `record` in a value tree. Returns the value of the leaf, or `None` in the fallback.
fn record_value_tree(
    evaluator: &mut Evaluator,
    record: &dyn Fn(&mut Evaluator) -> Fallible<()>,
) -> Fallible<Option<Value>> {
    let (cell, was_aborted) = (
        evaluator.reader.recorder.begin_value_tree(),
        evaluator.is_aborted,
    );
    if run_branch(evaluator, Some(cell), record) == Err(Fault::Stopped) {
        return Err(Fault::Stopped);
    }
    evaluator.is_aborted = was_aborted;
    let reader = &mut evaluator.reader;
    reader.recorder.end_value_tree(cell, &reader.inputs)
}

fn record_leaf(evaluator: &mut Evaluator, value: Value) -> Fallible<()> {
    require(!value.is_lazy())?;
    evaluator.step.set_element(value);
    evaluator.reader.recorder.record_step(&evaluator.step);
    Ok(())
}

/// Returns the operands of the lazy `set`, if it has several slots.
fn list_lazy_operands(evaluator: &mut Evaluator, set: Value) -> Option<Vec<Operand>> {
    if let Some(cells) = find_key_cells(&evaluator.reader, set) {
        let indexes = 0..cells.count_cells(&evaluator.reader);
        return Some(indexes.map(|index| Operand::Cell(cells, index)).collect());
    }
    let part =
        find_set_part(&evaluator.reader, set).filter(|it| it.universe != Value::EMPTY_SET)?;
    let store = evaluator.get_store();
    let candidates = sets::update_set(store, part.universe, part.added, part.removed);
    let elements = store.get_items(candidates).iter();
    Some(elements.map(|&it| Operand::Flag(it, set)).collect())
}

/// Evaluates `node` one operand at a time, if it is a comprehension or a function of one.
fn fold_comprehension(evaluator: &mut Evaluator, node: &Node) -> Fallible<Option<Value>> {
    let (outer, comprehension) = match &node.kind {
        NodeKind::Builtin(builtin, operands) => {
            let is_wrapper =
                |it: &Node| matches!(it.kind, NodeKind::Deferred(..) | NodeKind::Scope(..));
            (
                Some(*builtin),
                evaluator.resolve_node(&operands[0], is_wrapper)?,
            )
        }
        _ => (None, node),
    };
    let NodeKind::Binder(binder, bounds, body) = &comprehension.kind else {
        return Ok(None);
    };
    let accumulator = match (outer, binder) {
        (None, Binder::Filter) => Accumulator::Subset,
        (Some(Builtin::Cardinality), Binder::Filter) => Accumulator::Count,
        (None, Binder::Map) => Accumulator::Image,
        (Some(Builtin::BigUnion), Binder::Map) => Accumulator::Union,
        _ => return Ok(None),
    };
    let [(register, set)] = &bounds[..] else {
        return Ok(None);
    };
    let fold = Fold {
        accumulator,
        register: *register,
        body,
    };
    let set = evaluator.evaluate_lazily(set)?;
    let operands = match list_lazy_operands(evaluator, set) {
        Some(operands) => fold.remove_rejected_operands(evaluator, operands)?,
        None => {
            let set = evaluator.reader.force_value(set)?;
            let elements = evaluator.get_store().get_elements(set)?.iter();
            elements.map(|&it| Operand::Element(it)).collect()
        }
    };
    (operands.len() <= MAX_OPERAND_COUNT)
        .then(|| fold.fold_operands(evaluator, &operands))
        .transpose()
}

impl Fold<'_> {
    fn test_element(&self, evaluator: &mut Evaluator, element: Value) -> Fallible<bool> {
        evaluator.bind_register(self.register, element, |it| {
            it.evaluate_condition(self.body)
        })
    }

    /// Omits the `operands` whose elements a filter rejects in every state.
    fn remove_rejected_operands(
        &self,
        evaluator: &mut Evaluator,
        operands: Vec<Operand>,
    ) -> Fallible<Vec<Operand>> {
        if matches!(self.accumulator, Accumulator::Image | Accumulator::Union) {
            return Ok(operands);
        }
        let mut kept = Vec::new();
        for operand in operands {
            let elements = match operand {
                Operand::Element(element) | Operand::Flag(element, _) => vec![element],
                Operand::Cell(cells, index) => {
                    cells.get_map(&evaluator.reader).cell_keys[index].clone()
                }
            };
            for element in elements {
                if is_candidate(evaluator, element, &|it, element| {
                    self.test_element(it, element)
                })? {
                    kept.push(operand);
                    break;
                }
                if PlantedFault::UntestedOperand.is_planted() {
                    break;
                }
            }
        }
        Ok(kept)
    }

    /// Its failures need not be those of the comprehension, so it runs only within a value tree.
    fn fold_operands(&self, evaluator: &mut Evaluator, operands: &[Operand]) -> Fallible<Value> {
        let Some((&last, others)) = operands.split_last() else {
            return Ok(match self.accumulator {
                Accumulator::Count => evaluator.get_store().create_integer(0),
                _ => Value::EMPTY_SET,
            });
        };
        let fold_others = |it: &mut Evaluator| grow_stack(|| self.fold_operands(it, others));
        let mut result = match others.len() < INLINE_OPERAND_COUNT {
            true => fold_others(evaluator)?,
            false => {
                let record = |it: &mut Evaluator| {
                    let value = fold_others(it)?;
                    record_leaf(it, value)
                };
                match record_value_tree(evaluator, &record)? {
                    Some(value) => value,
                    None if PlantedFault::IgnoredFoldFailure.is_planted() => {
                        self.fold_operands(evaluator, &[])?
                    }
                    None => return Err(Fault::Evaluation),
                }
            }
        };
        let reader = &mut evaluator.reader;
        let elements = match last {
            Operand::Element(element) => vec![element],
            Operand::Flag(element, set) => {
                Vec::from_iter(test_membership(reader, element, set)?.then_some(element))
            }
            Operand::Cell(cells, index) => {
                let keys = cells.read_keys(reader, [index])?;
                reader.get_store().get_items(keys).to_vec()
            }
        };
        for element in elements {
            result = self.add_element(evaluator, result, element)?;
        }
        Ok(result)
    }

    fn add_element(
        &self,
        evaluator: &mut Evaluator,
        result: Value,
        element: Value,
    ) -> Fallible<Value> {
        evaluator.count_step()?;
        let item = match self.accumulator {
            Accumulator::Image | Accumulator::Union => {
                evaluator.bind_register(self.register, element, |it| it.evaluate(self.body))?
            }
            _ if self.test_element(evaluator, element)? => element,
            _ => return Ok(result),
        };
        let store = evaluator.get_store();
        if self.accumulator == Accumulator::Count {
            return Ok(store.create_integer(store.get_integer(result)? + 1));
        }
        let start = store.stack.len();
        match self.accumulator {
            Accumulator::Union => store.push_items(item, 0..store.get_elements(item)?.len()),
            _ => store.stack.push(item),
        }
        store.push_items(result, 0..store.get_items(result).len());
        sets::finish_checked_set(store, start)
    }
}
