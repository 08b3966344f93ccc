//! Decides whether a state leads to the goal of a "stays possible" property.

mod abstraction;

use indexmap::IndexSet;

use fleetcheck_model::Failure;

use super::{Effect, Instantiation, Interpreter, Slot};
use crate::typed::Property;
use abstraction::AbstractSearch;

/// The rule evaluations of each search in one turn. A result must not depend on the clock.
const TURN_EVALUATION_COUNT: usize = 1 << 17;

pub enum Reachability {
    Reachable,
    /// Every reachable state was enumerated. `is_rule_fired` has one entry per [`Interpreter::rules`].
    Unreachable {
        state_count: usize,
        is_rule_fired: Vec<bool>,
    },
    /// The goal is false in a superset of the reachable states.
    UnreachableInSuperset,
}

impl Interpreter<'_> {
    /// Decides whether `origin` leads to a state that satisfies `goal`. An enumeration alternates with
    /// an abstraction, because a search on sets can leave billions of such states.
    pub fn decide_reachability(
        &self,
        origin: &[Slot],
        goal: &Instantiation<Property>,
    ) -> Result<Reachability, Failure> {
        let mut abstract_search = AbstractSearch::new(self, origin, goal);
        let mut states = IndexSet::from([self.pack_state(origin)]);
        let mut is_rule_fired = vec![false; self.rules.len()];
        let turn_state_count = TURN_EVALUATION_COUNT.div_ceil(self.rules.len().max(1));
        let mut expanded_count = 0;
        while let Some(words) = states.get_index(expanded_count) {
            if (expanded_count + 1) % turn_state_count == 0
                && abstract_search.prove_unreachable(turn_state_count)
            {
                return Ok(Reachability::UnreachableInSuperset);
            }
            let state = self.layout.unpack_state(words);
            if self.evaluate_property(goal, &state)? {
                return Ok(Reachability::Reachable);
            }
            for (rule, is_fired) in self.rules.iter().zip(&mut is_rule_fired) {
                match self.fire_rule(rule, &state).effect {
                    Effect::Fired(successor) => {
                        *is_fired = true;
                        states.insert(self.pack_state(&successor));
                    }
                    Effect::Failed(failure) => return Err(failure),
                    Effect::Disabled | Effect::Pruned => {}
                }
            }
            expanded_count += 1;
        }
        Ok(Reachability::Unreachable {
            state_count: states.len(),
            is_rule_fired,
        })
    }

    fn pack_state(&self, state: &[Slot]) -> Box<[u64]> {
        self.layout.pack_state(state.iter().copied()).into()
    }
}
