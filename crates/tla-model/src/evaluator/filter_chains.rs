//! Fuses a filter over a large set, such as `{m \in messages : m.type = "2b"}`, with the filter or quantifier that
//! ranges over it. A tree then does not branch on the value of the inner filter. See `journal/design/unread-values.md`.

use fleetcheck_tla::{Binder, Builtin};
use smallvec::SmallVec;

use super::Evaluator;
use super::binders::{Bounds, collect_subset};
use super::branches::{is_large_set, test_each_element};
use super::speculation::Optimization;
use crate::code::{Node, NodeKind, Register};
use crate::fault::Fallible;
use crate::lazy::bags::find_unread_keys;
use crate::planted::PlantedFault;
use crate::value::Value;

type Test<'a> = &'a dyn Fn(&mut Evaluator, Value) -> Fallible<bool>;

/// The elements of an unread set that pass some filters.
pub(super) struct FilterChain<'a> {
    pub set: Value,
    /// The register and the predicate of each filter, from the outermost one.
    filters: SmallVec<[(Register, &'a Node); 2]>,
}

/// Whether `node` is a variable, or selects a part or the domain of one.
fn is_state_part(node: &Node) -> bool {
    match &node.kind {
        NodeKind::Scope(_, inner) | NodeKind::Deferred(_, inner) => is_state_part(inner),
        NodeKind::Builtin(Builtin::Domain | Builtin::Apply, operands) => {
            is_state_part(&operands[0])
        }
        kind => matches!(kind, NodeKind::Variable(_)),
    }
}

/// Whether `node` is one or more filters over a part of the state, none of which the current path has evaluated. A `LET`
/// definition with a bound variable is usually narrow and has several uses, so it counts only with `accepts_definitions`.
fn is_chain(evaluator: &Evaluator, node: &Node, accepts_definitions: bool) -> bool {
    match &node.kind {
        NodeKind::Scope(_, inner) => is_chain(evaluator, inner, accepts_definitions),
        NodeKind::Deferred(register, inner) => {
            (accepts_definitions || inner.facts.least_register == usize::MAX)
                && !(evaluator.reader.recorder).is_active(evaluator.registers[*register].1)
                && is_chain(evaluator, inner, accepts_definitions)
        }
        NodeKind::Binder(Binder::Filter, bounds, _) => {
            is_state_part(&bounds[0].1) || is_chain(evaluator, &bounds[0].1, true)
        }
        _ => false,
    }
}

impl<'a> FilterChain<'a> {
    /// Runs `shortcut` if `node` is a chain over an unread large set or the keys of a bag. Returns `None` after an error.
    #[inline]
    fn attempt_shortcut<T>(
        evaluator: &mut Evaluator,
        mut node: &'a Node,
        accepts_definitions: bool,
        shortcut: impl FnOnce(&mut Evaluator, Self) -> Fallible<Option<T>>,
    ) -> Fallible<Option<T>> {
        let reader = &evaluator.reader;
        if !(reader.recorder.is_recording()
            && reader.get_layout().is_open
            && is_chain(evaluator, node, accepts_definitions))
        {
            return Ok(None);
        }
        evaluator.attempt_shortcut(|evaluator| {
            let mut filters = SmallVec::new();
            while !is_state_part(node) {
                node = evaluator.resolve_node(node, |_| true)?;
                let NodeKind::Binder(_, bounds, predicate) = &node.kind else {
                    unreachable!("a chain has only filters, scopes and definitions");
                };
                filters.push((bounds[0].0, &**predicate));
                node = &bounds[0].1;
            }
            let (set, reader) = (evaluator.evaluate_lazily(node)?, &evaluator.reader);
            match is_large_set(reader, set) || find_unread_keys(reader, set).is_some() {
                true => shortcut(evaluator, Self { set, filters }),
                false => Ok(None),
            }
        })
    }

    /// Returns the chain that `node` is, if no filter of it fails in the current state.
    pub(super) fn find_total(evaluator: &mut Evaluator, node: &'a Node) -> Fallible<Option<Self>> {
        Self::attempt_shortcut(evaluator, node, false, |evaluator, chain| {
            let test = |it: &mut Evaluator, element| chain.contains(it, element).map(|_| false);
            test_each_element(evaluator, chain.set, &test).map(|_| Some(chain))
        })
    }

    pub(super) fn contains(&self, evaluator: &mut Evaluator, element: Value) -> Fallible<bool> {
        let skipped_count = usize::from(PlantedFault::SkippedFilter.is_planted());
        for &(register, predicate) in self.filters.iter().rev().skip(skipped_count) {
            if !evaluator.bind_register(register, element, |it| it.evaluate_condition(predicate))? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Returns the elements of `set` that satisfy `test`, if `set` is a chain and nothing fails.
pub(super) fn filter_chain(
    evaluator: &mut Evaluator,
    set: &Node,
    test: Test,
) -> Fallible<Option<Value>> {
    FilterChain::attempt_shortcut(evaluator, set, true, |evaluator, chain| {
        let test =
            |it: &mut Evaluator, element| Ok(chain.contains(it, element)? && test(it, element)?);
        // The definition applies `test` to no element if a filter fails on a later one.
        let collect = |it: &mut Evaluator| collect_subset(it, chain.set, &test);
        (evaluator.run_speculation(Optimization::AbsentValues, collect)).unwrap_or(Ok(None))
    })
}

/// Returns whether `test` holds for an element, if `bounds` is one chain and nothing fails. It tests every element, so no order
/// has another result.
pub(super) fn test_any_in_chain(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    test: Test,
) -> Fallible<Option<bool>> {
    let [(_, set)] = bounds else {
        return Ok(None);
    };
    FilterChain::attempt_shortcut(evaluator, set, false, |evaluator, chain| {
        let test =
            |it: &mut Evaluator, element| Ok(chain.contains(it, element)? && test(it, element)?);
        let test_each = |it: &mut Evaluator| test_each_element(it, chain.set, &test);
        (evaluator.run_speculation(Optimization::AbsentValues, test_each)).transpose()
    })
}
