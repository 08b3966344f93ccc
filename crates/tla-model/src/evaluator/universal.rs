//! The order in which TLC visits the bindings of a universal quantifier in an action: the first
//! binding, and then the others from the last to the second.

use smallvec::SmallVec;

use super::Evaluator;
use super::binders::{Bounds, evaluate_first_bound, find_large_power_set, test_any_subset};
use super::branches::{
    confirm, record_hit, run_branch, run_branches, run_element_branches, test_nested,
};
use super::filter_chains::test_any_in_chain;
use super::speculation::Optimization;
use crate::code::{Node, NodeKind, Register};
use crate::fault::Fallible;
use crate::value::{Store, Value, sets};

/// The bindings of a guard have nested forks with at most this many branches.
const MAX_BRANCH_COUNT: usize = 1 << 10;

type Test<'a> = &'a dyn Fn(&mut Evaluator, &Node) -> Fallible<bool>;

/// Whether `test` holds for `body` with every binding of `bounds`.
pub(super) fn test_universal(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    body: &Node,
    test: Test,
) -> Fallible<bool> {
    if let [(register, set)] = bounds
        && let Some(base) = find_large_power_set(evaluator, set)?
    {
        let test_subset = |evaluator: &mut Evaluator, subset| {
            evaluator.bind_register(*register, subset, |it| test(it, body))
        };
        // The complements of the ascending subsets are the descending ones.
        let is_exception = |evaluator: &mut Evaluator, subset| {
            let is_absent = |store: &Store, it| store.find_element(subset, it).is_none();
            let complement = sets::select_elements(evaluator.get_store(), base, is_absent);
            Ok(subset != base && !test_subset(evaluator, complement)?)
        };
        // The empty set is the first in every order.
        return Ok(test_subset(evaluator, Value::EMPTY_SET)?
            && !test_any_subset(evaluator, *register, base, &is_exception)?);
    }
    let is_exception = |evaluator: &mut Evaluator, element| {
        evaluator.bind_register(bounds[0].0, element, |it| Ok(!test(it, body)?))
    };
    if let Some(has_exception) = test_any_in_chain(evaluator, bounds, &is_exception)? {
        return Ok(!has_exception);
    }
    Universal::evaluate_bounds(evaluator, bounds, body)?.test_bindings(evaluator, test)
}

/// A universal quantifier with the values of all of its bounds.
#[derive(Clone)]
pub(super) struct Universal<'a> {
    bounds: &'a Bounds,
    sets: SmallVec<[Value; 2]>,
    pub body: &'a Node,
}

impl<'a> Universal<'a> {
    /// `bounds` and `body` are the fields of the quantifier's node. The sets stay lazy.
    pub fn evaluate_bounds(
        evaluator: &mut Evaluator,
        bounds: &'a Bounds,
        mut body: &'a Node,
    ) -> Fallible<Self> {
        let mut sets = SmallVec::from_elem(evaluate_first_bound(evaluator, bounds)?, 1);
        for (_, set) in &bounds[1..] {
            let NodeKind::Binder(_, _, inner) = &body.kind else {
                unreachable!("each further bound has a nested quantifier");
            };
            body = inner;
            sets.push(evaluator.evaluate_lazily(set)?);
        }
        Ok(Self { bounds, sets, body })
    }

    /// Reads the lazy sets, and returns the number of bindings.
    pub fn force_sets(&mut self, evaluator: &mut Evaluator) -> Fallible<usize> {
        let mut binding_count = 1usize;
        for set in &mut self.sets {
            *set = evaluator.reader.force_value(*set)?;
            let length = evaluator.get_store().get_elements(*set)?.len();
            binding_count = binding_count.saturating_mul(length);
        }
        Ok(binding_count)
    }

    /// Runs `visit` with the binding that has `position` in TLC's order. The sets must be forced.
    pub fn bind_position<T>(
        &self,
        evaluator: &mut Evaluator,
        position: usize,
        visit: impl FnOnce(&mut Evaluator) -> T,
    ) -> T {
        let mut saved = SmallVec::<[Value; 2]>::new();
        let mut distance_from_end = position.checked_sub(1);
        for (&(register, _), &set) in self.bounds.iter().zip(&self.sets).rev() {
            let elements = evaluator.get_store().get_items(set);
            let length = elements.len();
            let element = elements[distance_from_end.map_or(0, |it| length - 1 - it % length)];
            distance_from_end = distance_from_end.map(|it| it / length);
            let content = &mut evaluator.registers[register].0;
            saved.push(std::mem::replace(content, element));
        }
        let result = visit(evaluator);
        for (&(register, _), value) in self.bounds.iter().rev().zip(saved) {
            evaluator.registers[register].0 = value;
        }
        result
    }

    /// Whether `test` holds for the body with every binding.
    fn test_bindings(&self, evaluator: &mut Evaluator, test: Test) -> Fallible<bool> {
        let find_all =
            |it: &mut Evaluator| test_nested(it, |it| self.record_exceptions(it, 0, test));
        let find_first = |it: &mut Evaluator| {
            test_nested(it, |evaluator| {
                let mut forced = self.clone();
                let binding_count = forced.force_sets(evaluator)?;
                forced.confirm_positions(evaluator, 0..binding_count, test)
            })
        };
        if let Some(register) = self.find_watched_register(evaluator) {
            return Ok(!evaluator.watch_quantifier(
                register,
                &self.sets,
                &find_all,
                &find_first,
            )?);
        }
        // The order matters only if a binding has an error, and any order reads less of a lazy set.
        if evaluator.reader.recorder.is_recording() && self.sets.iter().any(|it| it.is_lazy()) {
            match evaluator.run_speculation(Optimization::AbsentValues, find_all) {
                None => {}
                Some(Err(fault)) if evaluator.is_recoverable(fault) => {}
                Some(has_exception) => return Ok(!has_exception?),
            }
        }
        Ok(!find_first(evaluator)?)
    }

    fn find_watched_register(&self, evaluator: &Evaluator) -> Option<Register> {
        let mut registers = self.bounds.iter().map(|bound| bound.0);
        registers.find(|&register| evaluator.asymmetries.is_watched(register))
    }

    /// Records an asymmetry if the body is an action, and `run` fails on one of the `binding_count` bindings of
    /// permuted values. The sets must be forced.
    pub fn watch_action(
        &self,
        evaluator: &mut Evaluator,
        binding_count: usize,
        run: &dyn Fn(&mut Evaluator) -> Fallible<()>,
    ) -> Fallible<()> {
        let Some(register) = self.find_watched_register(evaluator) else {
            return Ok(());
        };
        let find_all = |it: &mut Evaluator| {
            (0..binding_count).try_fold(false, |_, position| {
                test_nested(it, |it| {
                    run_branch(it, None, |it| self.bind_position(it, position, run))
                })
            })
        };
        (evaluator.watch_quantifier(register, &self.sets, &find_all, &|_| Ok(false))).map(drop)
    }

    /// Tests every binding of the bounds from `bound_index` on, and records a hit for each false one.
    fn record_exceptions(
        &self,
        evaluator: &mut Evaluator,
        bound_index: usize,
        test: Test,
    ) -> Fallible<()> {
        let Some(&(register, _)) = self.bounds.get(bound_index) else {
            if !test(evaluator, self.body)? {
                record_hit(evaluator);
            }
            return Ok(());
        };
        let set = self.sets[bound_index];
        run_element_branches(evaluator, set, &mut |evaluator, element| {
            evaluator.bind_register(register, element, |evaluator| {
                self.record_exceptions(evaluator, bound_index + 1, test)
            })
        })
    }

    /// Fails with `Fault::Refuted` at the first of `positions` whose binding is false.
    fn confirm_positions(
        &self,
        evaluator: &mut Evaluator,
        positions: std::ops::Range<usize>,
        test: Test,
    ) -> Fallible<()> {
        let chunk_size = positions.len().div_ceil(MAX_BRANCH_COUNT).max(1);
        let branch_count = positions.len().div_ceil(chunk_size);
        run_branches(evaluator, branch_count, |evaluator, index| {
            let start = positions.start + index * chunk_size;
            if chunk_size > 1 {
                let end = start.saturating_add(chunk_size).min(positions.end);
                return self.confirm_positions(evaluator, start..end, test);
            }
            confirm(self.bind_position(evaluator, start, |it| test(it, self.body))?)
        })
    }
}
