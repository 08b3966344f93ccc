//! Checks the `Filters` contract: the core, the leaf and the mixed part together lose nothing.

use std::collections::BTreeSet;

use fleetcheck_model::Part;
use fleetcheck_murphi::interpreter::Slot;

use super::{Comparison, apply_mask, list_hits};

impl Comparison<'_> {
    /// Returns `state` with only `part`, which is all that the engine passes for that part.
    fn select_part(&self, part: Part, state: &[u64]) -> Vec<u64> {
        let select_bits = |(word, mask): (&u64, &u64)| match part {
            Part::Core => word & !mask,
            Part::Leaf => word & mask,
            Part::Mixed => *word,
        };
        state.iter().zip(&self.leaf_mask).map(select_bits).collect()
    }

    pub(super) fn list_candidate_rules(&self, state: &[u64]) -> Vec<u64> {
        let word_count = self.description.rules.len().div_ceil(64);
        let [core, leaf] = [Part::Core, Part::Leaf].map(|part| {
            let (mut possible, mut failing) = (vec![0; word_count], vec![0; word_count]);
            self.filters.filter_rules(
                part,
                &self.select_part(part, state),
                &mut possible,
                &mut failing,
            );
            (possible, failing)
        });
        (0..word_count)
            .map(|word| core.0[word] & leaf.0[word] | core.1[word] | leaf.1[word])
            .collect()
    }

    pub(super) fn compare_state_checks(&mut self, state: &[Slot]) {
        let (interpreter, packed) = (self.interpreter, self.pack_state(state));
        let [core, leaf, mixed] = [Part::Core, Part::Leaf, Part::Mixed].map(|part| {
            let mut covers = vec![0; self.description.covers.len()];
            (
                self.filters
                    .check_state(part, &self.select_part(part, &packed), &mut covers),
                covers,
            )
        });
        let mixed_key = apply_mask(&packed, self.filters.get_mixed_read_mask());
        assert_eq!(
            *self.mixed_checks.entry(mixed_key).or_insert(mixed.clone()),
            mixed,
            "the mixed read mask is too small"
        );

        let evaluate = |property| interpreter.evaluate_property(property, state);
        let results = [core.0, leaf.0, mixed.0];
        let holds = interpreter
            .invariants
            .iter()
            .all(|invariant| evaluate(invariant) == Ok(true));
        assert_eq!(
            !results.contains(&Ok(false)),
            holds,
            "invariants in {state:?}"
        );
        if holds {
            let expected_hits = interpreter.list_state_covers(state);
            let has_failure = expected_hits.is_err();
            assert_eq!(
                results.iter().any(Result::is_err),
                has_failure,
                "covers in {state:?}"
            );
            let hits: BTreeSet<_> = [core.1, leaf.1, mixed.1]
                .iter()
                .flat_map(|covers| list_hits(covers))
                .collect();
            assert!(
                has_failure || Ok(hits) == expected_hits,
                "covers in {state:?}"
            );
        }
    }
}
