//! Shrinks the region to the states that have a fair path within it, after Emerson and Lei.
//!
//! Each obligation removes the states that cannot reach one that meets it. A strong one removes
//! only those of them in which it is due. In the greatest fixpoint, every bottom strongly connected
//! component is fair, and every fair cycle remains.

use fleetcheck_model::{CycleQuery, FairnessKind, Obligation, StateCondition};
use serde::{Deserialize, Serialize};

use super::Next;
use super::schedule::Schedule;
use crate::Problem;
use crate::operation::{Operation, Register, Report, Steps, Target};

/// Dead ends are trimmed whenever every obligation has had this many more turns. A turn removes
/// only the end of a long chain, and trimming removes all of it.
const TRIM_INTERVAL: usize = 3;

/// Returns the states from which a path in `scope` has met, or can meet in one step, `obligation`.
pub fn get_target(obligation: &Obligation, scope: Register) -> Target {
    match (obligation.kind, obligation.action) {
        (FairnessKind::Strong, Some(action)) => Target::Takes(vec![action], scope),
        _ => Target::Satisfies(obligation.clone(), scope),
    }
}

/// Returns the steps that the loops of `query` may take.
pub fn get_cyclic_steps(query: &CycleQuery) -> Steps {
    Steps {
        is_cyclic: true,
        forbidden: query.suffix.conjoin(&query.loop_invariant).forbidden,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fixpoint {
    steps: Steps,
    schedule: Schedule,
    /// The work of the running turn.
    work: u64,
    trim_count: usize,
}

impl Fixpoint {
    /// `depths` has the highest layer that each fairness constraint reads.
    pub fn new(problem: &Problem, query: &CycleQuery, depths: &[usize]) -> Self {
        Self {
            steps: get_cyclic_steps(query),
            schedule: Schedule::new(problem.list_obligations(query), depths),
            work: 0,
            trim_count: 0,
        }
    }

    /// `report` is that of `operation`, which at first is the restriction of the region. The result
    /// tells whether states remain.
    pub fn advance(&mut self, operation: &Operation, report: &Report) -> Next<bool> {
        let strong = (self.schedule.get_current()).filter(|it| it.kind == FairnessKind::Strong);
        let is_first_pass = matches!(
            operation,
            Operation::Open {
                target: Target::Satisfies(..),
                ..
            }
        );
        self.work += report.work;
        match operation {
            _ if is_first_pass && !report.is_due => self.schedule.remove_current(),
            Operation::Open { .. } | Operation::Close { .. } if !report.has_states => {
                self.schedule.finish_turn(self.work, false);
            }
            // A strong obligation is due in some states that do not take its action. Their paths to
            // one that does may leave the states in which it is due.
            _ if is_first_pass && let Some(obligation) = strong => {
                let target = get_target(obligation, Register::Region);
                let steps = self.steps.clone();
                return match report.is_taken {
                    true => Operation::Open { target, steps }.into(),
                    false => Operation::Remove(StateCondition::TRUE).into(),
                };
            }
            Operation::Open { .. } => return Operation::start_closure(&self.steps).into(),
            Operation::Close { .. } => {
                let condition = strong.map(|obligation| obligation.due.clone());
                return Operation::Remove(condition.unwrap_or_default()).into();
            }
            _ if !report.has_states => return Next::Finished(false),
            Operation::Remove(_) => {
                self.schedule.finish_turn(self.work, report.has_removed);
                if report.has_removed {
                    self.schedule.reset_stability();
                }
            }
            _ => self.schedule.reset_stability(),
        }
        self.start_turn()
    }

    fn start_turn(&mut self) -> Next<bool> {
        let steps = self.steps.clone();
        self.work = 0;
        let Some(obligation) = self.schedule.start_turn().cloned() else {
            return Next::Finished(true);
        };
        if !(self.schedule).has_completed_turns((self.trim_count + 1) * TRIM_INTERVAL) {
            let target = Target::Satisfies(obligation, Register::Region);
            return Operation::Open { target, steps }.into();
        }
        self.trim_count += 1;
        let conditions = self.schedule.iterate_obligations().map(|it| it.due.clone());
        let trimming = Operation::Trim {
            steps,
            must_move: StateCondition::Any(conditions.collect()),
            is_first: true,
        };
        trimming.into()
    }
}
