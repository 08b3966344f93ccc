//! The images of encoded states under a symmetry, for counterexamples.

use fleetcheck_model::{Expander, Expansion, PropertyKind};

use super::machine::Machine;
use super::model::TlaExpander;
use crate::digest::Digest;
use crate::value::functions::permute_value;

impl Machine {
    /// Returns `None` if the group has no `permutation`, or the image no encoding.
    pub fn permute_state(&mut self, state: &[u64], permutation: usize) -> Option<Vec<u64>> {
        let group = self.runner.evaluator.asymmetries.get_group();
        let permutation = *group.permutations.get(permutation)?;
        let mut values = self.decode_state(state);
        let store = &mut self.get_codec().store;
        (values.iter_mut()).for_each(|it| *it = permute_value(store, permutation, *it));
        self.encode_state(&values).ok()
    }

    /// Lists the rank of the image of `state` under each permutation.
    fn compute_image_ranks(&mut self, digest: &Digest, state: &[u64]) -> Vec<i64> {
        let values = self.decode_state(state);
        let evaluator = &mut self.runner.evaluator;
        let (group, store) = (
            evaluator.asymmetries.get_group(),
            evaluator.reader.get_store(),
        );
        (self.image_ranks).compute_ranks(store, group, &digest.variables, &values)
    }
}

impl TlaExpander {
    /// See [`Expander::find_least_image`]. The states of `step` are in one orbit.
    pub(super) fn search_orbit(
        &mut self,
        digest: &Digest,
        state: &[u64],
        step: Option<[&[u64]; 2]>,
    ) -> Option<(i64, Vec<u64>)> {
        let machine = self.get_machine();
        let ranks = machine.compute_image_ranks(digest, state);
        let mut candidates = Vec::from_iter(ranks.into_iter().zip(0..));
        if let Some(step) = step {
            let [successor, target] = step.map(|it| machine.compute_image_ranks(digest, it));
            candidates.retain(|&(_, permutation)| successor[permutation] == target[0]);
        }
        candidates.sort_unstable();
        // An evaluation may fail in only some states of an orbit.
        let failures = step.is_none().then(|| self.classify_failures(state));
        candidates.into_iter().find_map(|(rank, permutation)| {
            let image = self.permute_state(state, permutation)?;
            let is_match = match step {
                Some([successor, target]) => self.permute_state(successor, permutation)? == target,
                None => image == state || Some(self.classify_failures(&image)) == failures,
            };
            is_match.then_some((rank, image))
        })
    }

    /// Returns the first invariant that does not hold in `state`, or else whether a step fails.
    fn classify_failures(&mut self, state: &[u64]) -> Result<bool, usize> {
        for index in 0..self.get_machine().runner.tasks.invariants.len() {
            let holds = self.evaluate_property(PropertyKind::Invariant, index, state) == Ok(true);
            holds.then_some(()).ok_or(index)?;
        }
        let mut expansion = Expansion::default();
        self.expand_states(state, None, &mut expansion, &mut []);
        Ok(!expansion.failures.is_empty())
    }
}
