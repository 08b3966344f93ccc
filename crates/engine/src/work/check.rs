//! Checks the properties of new states.
//!
//! A condition on the core is checked once per group, and one on the leaf once per leaf. One that
//! reads both is checked once per leaf and *context*: the value of the core bits that it reads.

use fleetcheck_model::{Part, PropertyKind};

use super::Worker;
use crate::bits::{are_equal, compute_union, count_bits};
use crate::search::{Priority, find_violated_invariant};
use crate::space::Space;
use crate::store::{Frontier, GroupTable};
use crate::{Tally, ViolationKind};

/// In `Leaf::passed_contexts`, the conditions on the leaf alone. Contexts have the other bits.
const LEAF_PASSED: u64 = 1;
const MAX_CONTEXT_COUNT: usize = 63;
/// A smaller group is checked faster than its context is looked up.
const MIN_CONTEXT_GROUP_SIZE: usize = 4;

pub struct Checker {
    /// The liveness predicates, each with the part that it reads. They must not fail in any state.
    predicates: Vec<(Part, usize)>,
    mixed_mask: Vec<u64>,
    has_mixed_conditions: bool,
    contexts: Vec<u64>,
    state: Vec<u64>,
}

impl Checker {
    pub fn new(space: &Space) -> Self {
        let mut mixed_mask = space.filters.get_mixed_read_mask().to_vec();
        let liveness = space.get_description().liveness.iter().enumerate();
        let predicates =
            liveness
                .filter(|_| space.problem.check_liveness)
                .map(|(index, property)| {
                    let part = space.classify_mask(&property.read_mask);
                    if part == Part::Mixed {
                        mixed_mask = compute_union(&mixed_mask, &property.read_mask);
                    }
                    (part, index)
                });
        Self {
            predicates: predicates.collect(),
            has_mixed_conditions: count_bits(&mixed_mask) > 0,
            mixed_mask,
            contexts: Vec::new(),
            state: space.create_state(),
        }
    }

    /// Returns the bit of the core's context, or 0 if it has none.
    #[inline(always)]
    fn find_context(&mut self, core: &[u64], group_size: usize) -> u64 {
        if !self.has_mixed_conditions {
            return LEAF_PASSED;
        }
        if group_size < MIN_CONTEXT_GROUP_SIZE {
            return 0;
        }
        for ((masked, word), mask) in self.state.iter_mut().zip(core).zip(&self.mixed_mask) {
            *masked = word & mask;
        }
        let mut contexts = self.contexts.chunks_exact(core.len());
        let count = contexts.len();
        match contexts.position(|context| are_equal(context, &self.state)) {
            Some(index) => 2 << index,
            None if count == MAX_CONTEXT_COUNT => 0,
            None => {
                self.contexts.extend(&self.state);
                2 << count
            }
        }
    }

    /// Returns `Ok(true)` if the conditions on `part` hold in `state`.
    #[inline(always)]
    fn check_part(
        &self,
        space: &Space,
        part: Part,
        state: &[u64],
        covers: &mut [u8],
    ) -> Result<bool, u32> {
        let holds = space.filters.check_state(part, state, covers)?;
        for &(_, index) in self.predicates.iter().filter(|(other, _)| *other == part) {
            (space.problem.model).evaluate_property(PropertyKind::Liveness, index, state)?;
        }
        Ok(holds)
    }
}

impl Worker {
    /// Returns the tally of the new states of a shard, and checks them unless `is_replay`. The
    /// groups from `first_new_group` on were created by this level.
    pub(super) fn check_frontier(
        &mut self,
        table: &GroupTable,
        frontier: &Frontier,
        first_new_group: u32,
        is_replay: bool,
    ) -> Tally {
        let space = std::sync::Arc::clone(&self.space);
        let mut tally = Tally::default();
        for (group, core, entries) in table.iterate_frontier(frontier) {
            let core_prehash = space.hasher.compute_prehash(core);
            let covers = &mut self.statistics.covers;
            let is_core_valid = is_replay
                || group < first_new_group
                || self.checker.check_part(&space, Part::Core, core, covers) == Ok(true);
            let context = if is_core_valid {
                self.checker.find_context(core, entries.len())
            } else {
                0
            };
            for &entry in entries {
                let id = space.format.get_leaf(entry);
                let leaf = self.leaves.get_leaf(id);
                tally.add_state(core_prehash.wrapping_add(leaf.prehash));
                if leaf.passed_contexts & context == 0 && !is_replay {
                    self.check_state(&space, core, id, context, is_core_valid);
                }
            }
            if space.plan.canonicalizer.is_some() && !is_replay {
                let class = self.rows.classify_core(core);
                for leaf in entries.iter().map(|&entry| space.format.get_leaf(entry)) {
                    let size = self.rows.count_orbit(class, core, leaf, &mut self.leaves);
                    self.statistics.add_concrete_states(size);
                }
            }
        }
        if space.plan.canonicalizer.is_none() {
            self.statistics.add_concrete_states(tally.count.into());
        }
        tally
    }

    fn check_state(
        &mut self,
        space: &Space,
        core: &[u64],
        id: u32,
        context: u64,
        is_core_valid: bool,
    ) {
        let leaf = self.leaves.get_leaf(id);
        space.split.join_state(core, leaf.value, &mut self.state);
        let covers = &mut self.statistics.covers;
        let mut check = |part| self.checker.check_part(space, part, &self.state, covers);
        if is_core_valid
            && (leaf.passed_contexts != 0 || check(Part::Leaf) == Ok(true))
            && (!self.checker.has_mixed_conditions || check(Part::Mixed) == Ok(true))
        {
            leaf.passed_contexts |= LEAF_PASSED | context;
            return;
        }
        // Every part is evaluated, so that the covers that are hit do not depend on the split.
        let results = [Part::Core, Part::Leaf, Part::Mixed].map(check);
        let failure = results.into_iter().filter_map(Result::err).min();
        let (priority, kind) = find_violated_invariant(&*space.problem.model, &self.state)
            .or(failure.map(|failure| {
                (
                    Priority::PropertyFailed,
                    ViolationKind::PropertyFailed(failure),
                )
            }))
            .expect("the fused checks and the invariants disagree");
        self.report.record_violation(priority, kind, &self.state);
    }
}
