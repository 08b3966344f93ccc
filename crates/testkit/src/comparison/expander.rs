//! Checks the fused expander against single firings and against the interpreter.

use fleetcheck_model::{Expansion, Outcome, Transition};
use fleetcheck_murphi::interpreter::Slot;

use super::{Comparison, list_hits};

impl Comparison<'_> {
    /// Expands `states` as one batch: with all rules, and with a random selection of them.
    pub(super) fn compare_expansions(&mut self, states: &[u64], random: &mut fastrand::Rng) {
        let (word_count, rule_count) = (self.description.word_count, self.description.rules.len());
        let set_length = rule_count.div_ceil(64);
        let sets =
            Vec::from_iter((0..states.len() / word_count * set_length).map(|_| random.u64(..)));
        for selected in [None, Some(&sets[..])] {
            let (mut expected, mut actual) = <(Expansion, Expansion)>::default();
            let [mut expected_covers, mut covers] =
                [(); 2].map(|()| vec![0; self.description.covers.len()]);
            expected.reset(word_count);
            for (source, state) in states.chunks(word_count).enumerate() {
                let is_selected = |rule: &usize| {
                    selected.is_none_or(|sets| {
                        sets[source * set_length + rule / 64] >> (rule % 64) & 1 != 0
                    })
                };
                for rule in (0..rule_count).filter(is_selected) {
                    let transition = Transition {
                        source: source as u32,
                        rule: rule as u32,
                    };
                    expected.record_firing(transition, |successor| {
                        self.compiled
                            .fire_rule(rule, state, successor, &mut expected_covers)
                    });
                }
            }
            (self.expander).expand_states(states, selected, &mut actual, &mut covers);
            assert_eq!(
                list_firings(&actual, word_count),
                list_firings(&expected, word_count)
            );
            assert_eq!(covers, expected_covers);
        }
    }

    pub(super) fn compare_state_checks(&mut self, state: &[Slot]) {
        let (interpreter, packed) = (self.interpreter, self.pack_state(state));
        let mut covers = vec![0; self.description.covers.len()];
        let result = self.expander.check_state(&packed, &mut covers);
        let evaluate = |property| interpreter.evaluate_property(property, state);
        let holds =
            (interpreter.invariants.iter()).all(|invariant| evaluate(invariant) == Ok(true));
        assert_eq!(result != Ok(false), holds, "invariants in {state:?}");
        if holds {
            let hits = result.ok().map(|_| list_hits(&covers));
            assert_eq!(
                hits,
                interpreter.list_state_covers(state).ok(),
                "covers in {state:?}"
            );
        }
    }
}

fn list_firings(expansion: &Expansion, word_count: usize) -> Vec<(Transition, Outcome, &[u64])> {
    let fired =
        (expansion.get_transitions().iter()).zip(expansion.get_successors().chunks(word_count));
    let mut firings = Vec::from_iter(
        fired.map(|(transition, successor)| (*transition, Outcome::Fired, successor)),
    );
    firings.extend(
        expansion
            .pruned
            .iter()
            .map(|transition| (*transition, Outcome::Pruned, &[][..])),
    );
    firings.extend(
        expansion
            .failures
            .iter()
            .map(|&(transition, failure)| (transition, Outcome::Failed(failure), &[][..])),
    );
    firings.sort_by_key(|firing| firing.0);
    firings
}
