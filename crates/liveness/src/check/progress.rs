//! The results of the decided properties.

use fleetcheck_model::{FailureId, QueryKind};
use serde::{Deserialize, Serialize};

use crate::Problem;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViolationKind {
    /// No state that satisfies this liveness instance is reachable from the last state.
    Unreachable(usize),
    /// The last state equals the one at `loop_start`, and stutters if that is its own index. A
    /// finite prefix is given in that way too.
    FairCycle { query: usize, loop_start: usize },
    /// A step predicate cannot be evaluated on the last step.
    StepPredicateFailed(FailureId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// A path from a start state. Under symmetry, `Unreachable` has representatives.
    pub states: Vec<Vec<u64>>,
}

/// The decided properties. They depend on the problem alone, so they outlive any member and plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Counts the liveness instances, and then the cycle queries.
    pub decided_count: usize,
    /// The shortest violation of a liveness instance, or else that of the first cycle query.
    pub violation: Option<Violation>,
    /// Whether a [`QueryKind::FairnessWitness`] has matched.
    pub has_fair_behaviour: bool,
}

impl Progress {
    /// Whether the finished check has shown that every temporal property holds vacuously.
    pub fn lacks_fair_behaviour(&self, problem: &Problem) -> bool {
        let last_query = problem.get_description().cycle_queries.last();
        last_query.is_some_and(|query| query.kind == QueryKind::FairnessWitness)
            && self.is_finished(problem)
            && !(self.has_fair_behaviour || self.violation.is_some())
    }

    pub fn is_finished(&self, problem: &Problem) -> bool {
        let description = problem.get_description();
        let query_count = if self.violation.is_some() || self.has_fair_behaviour {
            0
        } else {
            description.cycle_queries.len()
        };
        self.decided_count >= description.liveness.len() + query_count
    }

    /// Records the result of the next property.
    pub(super) fn record_result(&mut self, violation: Option<Violation>, problem: &Problem) {
        let candidates = self.violation.take().into_iter().chain(violation);
        self.violation = candidates.min_by_key(|violation| rank_violation(violation, problem));
        self.decided_count += 1;
    }
}

/// Orders the violations of liveness instances as those of invariants are: by length, declaration,
/// last state and instance.
fn rank_violation(violation: &Violation, problem: &Problem) -> impl Ord + use<> {
    let declaration = match violation.kind {
        ViolationKind::Unreachable(index) => {
            problem.get_description().liveness[index]
                .instance
                .declaration
        }
        _ => 0,
    };
    (
        violation.states.len(),
        declaration,
        violation.states.last().cloned(),
    )
}
