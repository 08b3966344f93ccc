//! Shrinks the region to the states that have a fair path within it, after Emerson and Lei.
//!
//! Each *obligation* of a loop removes the states that cannot reach one that meets it. Strong
//! fairness removes only those of them that enable its constraint. In the greatest fixpoint, every
//! bottom strongly connected component is fair, and every fair cycle remains.

use fleetcheck_model::{CycleQuery, FairnessKind, PredicateId, StepPredicateId};
use serde::{Deserialize, Serialize};

use super::Next;
use super::schedule::Schedule;
use crate::Problem;
use crate::operation::{Action, Operation, Report, Steps, Target};

/// Dead ends are trimmed whenever every obligation has had this many more turns. A turn removes
/// only the end of a long chain, and trimming removes all of it.
const TRIM_INTERVAL: usize = 3;

/// What every fair loop of a query must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obligation {
    Weak(usize),
    Strong(usize),
    Recurring(PredicateId),
    RecurringStep(StepPredicateId),
}

impl Obligation {
    pub fn list_obligations(problem: &Problem, query: &CycleQuery) -> Vec<Self> {
        let fairness = problem.get_description().fairness.iter().enumerate();
        let fairness = fairness.map(|(index, fairness)| match fairness.kind {
            FairnessKind::Strong if !problem.weakens_fairness => Self::Strong(index),
            _ => Self::Weak(index),
        });
        fairness
            .chain(query.recurring.iter().copied().map(Self::Recurring))
            .chain(
                query
                    .recurring_steps
                    .iter()
                    .copied()
                    .map(Self::RecurringStep),
            )
            .collect()
    }

    /// Returns the states from which a path has met, or can meet in one step, the obligation.
    pub fn get_target(self) -> Target {
        match self {
            Self::Weak(index) => Target::Satisfies(index),
            Self::Strong(index) => Target::Takes(Action::Fairness(index)),
            Self::Recurring(predicate) => Target::Predicate(predicate),
            Self::RecurringStep(predicate) => Target::Takes(Action::Predicate(predicate)),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fixpoint {
    steps: Steps,
    may_stutter: bool,
    schedule: Schedule,
    /// The work of the running turn.
    work: u64,
    trim_count: usize,
}

impl Fixpoint {
    /// `depths` is [`Report::fairness_depths`].
    pub fn new(problem: &Problem, query: &CycleQuery, depths: &[usize]) -> Self {
        Self {
            steps: Steps {
                is_cyclic: true,
                forbidden: query.forbidden_step,
            },
            may_stutter: query.recurring_steps.is_empty(),
            schedule: Schedule::new(Obligation::list_obligations(problem, query), depths),
            work: 0,
            trim_count: 0,
        }
    }

    /// `report` is that of `operation`, which at first is the restriction of the region. The result
    /// tells whether states remain.
    pub fn advance(&mut self, operation: &Operation, report: &Report) -> Next<bool> {
        let steps = self.steps;
        let strong = match self.schedule.get_current() {
            Some(Obligation::Strong(index)) => Some(index),
            _ => None,
        };
        self.work += report.work;
        match operation {
            Operation::Open {
                target: Target::Satisfies(_),
                ..
            } if !report.is_enabled => {
                self.schedule.remove_current();
            }
            Operation::Open { .. } | Operation::Close { .. } if !report.has_states => {
                self.schedule.finish_turn(self.work);
            }
            // Some states enable a strong constraint without taking it. Their paths to one that
            // does may leave the enabling states.
            Operation::Open {
                target: Target::Satisfies(_),
                ..
            } if let Some(index) = strong => {
                return Next::Run(match report.is_taken {
                    true => Operation::Open {
                        target: Obligation::Strong(index).get_target(),
                        steps,
                    },
                    false => Operation::Remove { fairness: None },
                });
            }
            Operation::Open { .. } => {
                return Next::Run(Operation::Close {
                    steps,
                    is_first: true,
                });
            }
            Operation::Close { .. } => return Next::Run(Operation::Remove { fairness: strong }),
            _ if !report.has_states => return Next::Finished(false),
            Operation::Remove { .. } => {
                self.schedule.finish_turn(self.work);
                if report.has_removed {
                    self.schedule.reset_stability();
                }
            }
            _ => self.schedule.reset_stability(),
        }
        self.start_turn()
    }

    fn start_turn(&mut self) -> Next<bool> {
        let (steps, may_stutter) = (self.steps, self.may_stutter);
        self.work = 0;
        let target = match self.schedule.start_turn() {
            None => return Next::Finished(true),
            Some(_)
                if self
                    .schedule
                    .has_completed_turns((self.trim_count + 1) * TRIM_INTERVAL) =>
            {
                self.trim_count += 1;
                return Next::Run(Operation::Trim {
                    steps,
                    may_stutter,
                    is_first: true,
                });
            }
            Some(Obligation::Strong(index)) => Target::Satisfies(index),
            Some(obligation) => obligation.get_target(),
        };
        Next::Run(Operation::Open { target, steps })
    }
}
