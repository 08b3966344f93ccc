//! The properties that one pass of the pruning decides, and the rounds of that pass.

use std::ops::Range;

use fleetcheck_model::{Obligation, Stage, StateCondition, StepInvariant};
use serde::{Deserialize, Serialize};

use super::Next;
use super::pattern::Pattern;
use crate::Problem;
use crate::operation::{LinkScope, Operation, PruningFindings, PruningOperation, PruningReport};

/// The bits that the facts of a state have for goals and queries.
const FACT_BIT_COUNT: usize = 15;
/// Goals whose indexes are equal modulo this share a bit.
pub const GOAL_GROUP_COUNT: usize = 8;
/// A member receives the fingerprints of about this many states in a round.
const INDEXED_STATES_PER_ROUND: u128 = 1 << 20;
/// A sole member receives none, and a round ends in a barrier.
const SOLE_INDEXED_STATES_PER_ROUND: u128 = 1 << 26;

/// A query whose matches end in a loop.
pub struct LoopQuery {
    pub index: usize,
    /// Its bit in the facts.
    pub bit: u16,
    /// Holds on the path from a candidate to its cycle.
    pub path_invariant: StepInvariant,
    pub loop_invariant: StepInvariant,
    pub obligations: Vec<Obligation>,
    /// Holds in the state in which the suffix of a match begins.
    pub entry_condition: StateCondition,
    /// That state is a start state.
    pub is_anchored: bool,
}

impl LoopQuery {
    fn new(problem: &Problem, index: usize, bit: u16) -> Option<Self> {
        let pattern = Pattern::new(problem, index, None);
        let query = &pattern.query;
        let tests = Vec::from_iter(query.stages.iter().rev().map_while(|stage| match stage {
            Stage::Test(condition) => Some(condition.clone()),
            _ => None,
        }));
        Some(Self {
            index,
            bit,
            path_invariant: pattern.get_final_invariant()?.clone(),
            loop_invariant: query.suffix.conjoin(&query.loop_invariant),
            obligations: problem.list_obligations(query),
            is_anchored: tests.len() == query.stages.len() && !pattern.matches_any_cycle(),
            entry_condition: StateCondition::All(tests),
        })
    }
}

pub struct Pass {
    /// Indexes the liveness instances, and then the cycle queries.
    pub properties: Range<usize>,
    /// Either all liveness instances or none.
    pub goal_count: usize,
    /// The bits of their groups in the facts.
    pub goal_mask: u16,
    pub queries: Vec<LoopQuery>,
    /// The step predicates must not fail on any step, which the first query shows.
    pub tests_steps: bool,
}

impl Pass {
    /// Takes the properties from `first_property` on whose facts fit.
    pub fn new(problem: &Problem, first_property: usize) -> Self {
        let description = problem.get_description();
        let all_goal_count = description.liveness.len();
        let goal_count = if first_property < all_goal_count {
            all_goal_count
        } else {
            0
        };
        let (group_count, first_query) = (
            goal_count.min(GOAL_GROUP_COUNT),
            first_property.saturating_sub(all_goal_count),
        );
        let indexes = first_query
            ..(problem.count_pruned_queries()).min(first_query + FACT_BIT_COUNT - group_count);
        let queries = (indexes.clone().zip(group_count..))
            .filter_map(|(index, bit)| LoopQuery::new(problem, index, 1 << bit));
        Self {
            properties: first_property..all_goal_count + indexes.end,
            goal_count,
            goal_mask: (1 << group_count) - 1,
            queries: queries.collect(),
            tests_steps: description.step_predicate_count > 0 && indexes.contains(&0),
        }
    }

    /// Returns what is left for the edges after the pass has ended with `findings`.
    fn create_scope(&self, findings: PruningFindings, problem: &Problem) -> LinkScope {
        if findings.is_abandoned {
            return LinkScope::create_unpruned(problem, self.properties.start);
        }
        let first_query = problem.get_description().liveness.len();
        let goals = (0..self.goal_count).filter(|_| !findings.misses_goals);
        let (entered, refuted): (Vec<_>, Vec<_>) =
            (self.queries.iter()).partition(|it| findings.entered_queries & it.bit != 0);
        let is_witness = |query: &&&LoopQuery| {
            Pattern::new(problem, query.index, None).is_unconstrained_witness()
        };
        LinkScope {
            properties: self.properties.clone(),
            verified_properties: goals
                .chain(refuted.iter().map(|it| first_query + it.index))
                .collect(),
            matched_witness: (entered.iter().find(is_witness)).map(|it| first_query + it.index),
            has_tested_steps: true,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassCheck {
    first_property: usize,
    state_count: u128,
    /// The members that have states.
    members: Vec<u32>,
    /// The states of the blocks that the rounds have taken.
    taken_count: u128,
}

impl PassCheck {
    pub fn start(first_property: usize, state_count: u128) -> (Self, Vec<Operation>) {
        let survey = PruningOperation::Survey {
            first_property,
            state_count,
        };
        let check = Self {
            first_property,
            state_count,
            members: Vec::new(),
            taken_count: 0,
        };
        (check, vec![Operation::Prune(survey)])
    }

    pub fn compute_percentage(&self) -> u8 {
        (100 * self.taken_count / self.state_count.max(1)) as u8
    }

    /// `report` is that of `operation`.
    pub fn advance(
        &mut self,
        operation: &PruningOperation,
        mut report: PruningReport,
        problem: &Problem,
    ) -> Next<LinkScope> {
        self.taken_count += u128::from(report.taken_count);
        let create_scope =
            || Pass::new(problem, self.first_property).create_scope(report.findings, problem);
        let insert_piece = |piece, members: &[u32]| PruningOperation::InsertStates {
            piece,
            piece_count: self.state_count.div_ceil(match members {
                [_] => SOLE_INDEXED_STATES_PER_ROUND,
                _ => INDEXED_STATES_PER_ROUND,
            }) as usize,
            members: members.to_vec(),
        };
        let next = match *operation {
            PruningOperation::Survey { .. } if report.lacks_memory => {
                return Next::Finished(LinkScope::create_unpruned(problem, self.first_property));
            }
            PruningOperation::Survey { .. } => {
                report.members.sort_unstable();
                self.members = report.members.iter().map(|it| it.0).collect();
                let newcomers = report.members.iter().filter(|it| !it.1).map(|it| it.0);
                let holder = report.members.iter().find(|it| it.1);
                if holder.is_some() {
                    tracing::info!(
                        "resuming the liveness check with the facts of an earlier epoch"
                    );
                }
                match holder {
                    Some(&(sender, _)) => PruningOperation::CopyFacts {
                        sender,
                        receivers: newcomers.collect(),
                    },
                    None => insert_piece(0, &self.members),
                }
            }
            PruningOperation::InsertStates {
                piece, piece_count, ..
            } if piece + 1 < piece_count => insert_piece(piece + 1, &self.members),
            PruningOperation::Finish => return Next::Finished(create_scope()),
            _ => match report
                .next_position
                .filter(|_| !report.findings.is_abandoned)
            {
                Some(min_position) => PruningOperation::DecideStates {
                    min_position,
                    members: self.members.clone(),
                },
                None => PruningOperation::Finish,
            },
        };
        Operation::Prune(next).into()
    }
}
