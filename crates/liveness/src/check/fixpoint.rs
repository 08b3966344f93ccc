//! Shrinks the region to the states that have a fair path within it, after Emerson and Lei.
//!
//! Each *obligation* of a loop removes the states that cannot reach one that meets it. Strong
//! fairness removes only those of them that enable its constraint. In the greatest fixpoint, every
//! bottom strongly connected component is fair, and every fair cycle remains.

use std::collections::VecDeque;

use fleetcheck_model::{CycleQuery, FairnessKind, PredicateId, StepPredicateId};
use serde::{Deserialize, Serialize};

use super::Next;
use crate::Problem;
use crate::operation::{Action, Operation, Report, Steps, Target};

/// The passes over all obligations after which each further one also trims dead ends. A pass
/// removes only the end of a long chain, and trimming removes all of it.
const UNTRIMMED_PASS_COUNT: usize = 3;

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
    /// In the order of their next turn. The first is being applied.
    obligations: VecDeque<Obligation>,
    /// The last elements of `obligations` that the current region satisfies.
    stable_count: usize,
    /// The turns that remain until the next trimming.
    turns_until_trim: usize,
}

impl Fixpoint {
    pub fn new(problem: &Problem, query: &CycleQuery) -> Self {
        // Rules tend to be declared in the order of the protocol, and states go from its end.
        let obligations = VecDeque::from_iter(
            Obligation::list_obligations(problem, query)
                .into_iter()
                .rev(),
        );
        Self {
            steps: Steps {
                is_cyclic: true,
                forbidden: query.forbidden_step,
            },
            may_stutter: query.recurring_steps.is_empty(),
            stable_count: 0,
            turns_until_trim: UNTRIMMED_PASS_COUNT * obligations.len(),
            obligations,
        }
    }

    /// `report` is that of `operation`, which at first is the restriction of the region. The result
    /// tells whether states remain.
    pub fn advance(&mut self, operation: &Operation, report: &Report) -> Next<bool> {
        let steps = self.steps;
        let strong = match self.obligations.front() {
            Some(&Obligation::Strong(index)) => Some(index),
            _ => None,
        };
        match operation {
            // The region only shrinks, so the constraint stays disabled.
            Operation::Open {
                target: Target::Satisfies(_),
                ..
            } if !report.is_enabled => {
                self.obligations.pop_front();
                self.start_turn()
            }
            Operation::Open { .. } | Operation::Close { .. } if !report.has_states => {
                self.stable_count += 1;
                self.finish_turn()
            }
            // Some states enable a strong constraint without taking it. Their paths to one that
            // does may leave the enabling states.
            Operation::Open {
                target: Target::Satisfies(_),
                ..
            } if let Some(index) = strong => Next::Run(match report.is_taken {
                true => Operation::Open {
                    target: Obligation::Strong(index).get_target(),
                    steps,
                },
                false => Operation::Remove { fairness: None },
            }),
            Operation::Open { .. } => Next::Run(Operation::Close {
                steps,
                is_first: true,
            }),
            Operation::Close { .. } => Next::Run(Operation::Remove { fairness: strong }),
            _ if !report.has_states => Next::Finished(false),
            Operation::Remove { .. } => {
                self.stable_count = if report.has_removed {
                    0
                } else {
                    self.stable_count + 1
                };
                self.finish_turn()
            }
            _ => {
                self.stable_count = 0;
                self.start_turn()
            }
        }
    }

    fn finish_turn(&mut self) -> Next<bool> {
        self.obligations.rotate_left(1);
        self.start_turn()
    }

    fn start_turn(&mut self) -> Next<bool> {
        let steps = self.steps;
        if self.stable_count >= self.obligations.len() {
            return Next::Finished(true);
        }
        if self.turns_until_trim == 0 {
            self.turns_until_trim = self.obligations.len();
            let may_stutter = self.may_stutter;
            return Next::Run(Operation::Trim {
                steps,
                may_stutter,
                is_first: true,
            });
        }
        self.turns_until_trim -= 1;
        let target = match self.obligations[0] {
            Obligation::Strong(index) => Target::Satisfies(index),
            obligation => obligation.get_target(),
        };
        Next::Run(Operation::Open { target, steps })
    }
}
