//! A thread's task in the walk back from a violation.

use fleetcheck_model::Outcome;

use super::Worker;
use crate::error::RoundResult;
use crate::search::keep_least;
use crate::space::Space;
use crate::store::OwnedShard;

/// Finds the states that lead to one target.
///
/// A rule can lead to the target only from a state that agrees with it on every bit that the rule
/// does not write and no permutation moves. That excludes nearly all groups by their core.
pub struct PredecessorFilter<'a> {
    target: &'a [u64],
    /// For each rule, the core bits that must agree.
    kept_masks: Vec<Vec<u64>>,
    /// For each rule, the bits of the packed leaf that must agree.
    kept_leaf_masks: Vec<u64>,
    target_leaf: u64,
}

impl<'a> PredecessorFilter<'a> {
    pub fn new(space: &Space, target: &'a [u64]) -> Self {
        let all_bits = vec![u64::MAX; space.word_count];
        let symmetry = space.problem.symmetry.as_ref();
        let fixed_mask = symmetry.map_or(&all_bits[..], |group| group.get_fixed_mask());
        let masks = space.get_description().rules.iter().map(|rule| {
            let words = fixed_mask.iter().zip(&rule.write_mask);
            let mut mask = Vec::from_iter(words.map(|(fixed, written)| fixed & !written));
            let leaf_mask = space.split.take_leaf(&mut mask);
            (mask, leaf_mask)
        });
        let (kept_masks, kept_leaf_masks) = masks.unzip();
        Self {
            target,
            kept_masks,
            kept_leaf_masks,
            target_leaf: space.split.take_leaf(&mut target.to_vec()),
        }
    }

    fn iterate_rules(&self, core: &[u64]) -> impl Iterator<Item = usize> {
        (0..self.kept_masks.len()).filter(move |&rule| {
            let mut words = core.iter().zip(self.target).zip(&self.kept_masks[rule]);
            words.all(|((word, target), kept)| (word ^ target) & kept == 0)
        })
    }
}

impl Worker {
    /// Reports the least state of `level` from which any rule leads to the filter's target.
    pub fn find_predecessor(
        &mut self,
        shard: &OwnedShard,
        level: u32,
        filter: &PredecessorFilter,
    ) -> RoundResult {
        let space = &*self.space;
        let mut states = shard.states.lock();
        if states.history.read_level(level, &mut self.frontier)?.count == 0 {
            return Ok(());
        }
        let (table, _) = states.load_table()?;
        let covers = &mut space.create_covers();
        for (_, core, entries) in table.iterate_frontier(&self.frontier) {
            for rule in filter.iterate_rules(core) {
                for &entry in entries {
                    let leaf = self.leaves.get_leaf(space.format.get_leaf(entry)).value;
                    if (leaf ^ filter.target_leaf) & filter.kept_leaf_masks[rule] != 0 {
                        continue;
                    }
                    space.split.join_state(core, leaf, &mut self.state);
                    if space.fire_rule(rule, &self.state, &mut self.successor, covers)
                        == Outcome::Fired
                    {
                        space.canonicalize_state(&mut self.successor, None);
                        if self.successor == filter.target {
                            keep_least(&mut self.report.predecessor, Some(self.state.clone()));
                        }
                    }
                }
            }
        }
        Ok(states.relieve_pressure()?)
    }
}
