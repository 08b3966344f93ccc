//! The stages of a cycle query, and the operations that fill their registers.

use fleetcheck_model::{
    CycleQuery, FailureId, QueryKind, Stage, StateCondition, StepClass, StepInvariant,
};

use crate::Problem;
use crate::evaluator::get_failure_predicate;
use crate::operation::{Operation, Register, Steps, Target};

/// A query as the check runs it.
pub struct Pattern {
    pub query: CycleQuery,
    /// Those of the query, and then its suffix unless it is finite.
    pub stages: Vec<Stage>,
}

impl Pattern {
    /// If a step predicate has a `failure`, the pattern matches the paths to it instead.
    pub fn new(problem: &Problem, index: usize, failure: Option<FailureId>) -> Self {
        let description = problem.get_description();
        let query = match failure {
            None => description.cycle_queries[index].clone(),
            Some(_) => CycleQuery {
                kind: QueryKind::FinitePrefix,
                stages: vec![
                    Stage::Repeat(StepInvariant::default()),
                    Stage::Step {
                        required: vec![get_failure_predicate(description)],
                        forbidden: Vec::new(),
                    },
                ],
                ..CycleQuery::default()
            },
        };
        let mut stages = query.stages.clone();
        if query.kind != QueryKind::FinitePrefix {
            stages.push(Stage::Repeat(query.suffix.clone()));
        }
        Self { query, stages }
    }

    /// Whether `stage` matches every path from a start state, so that it needs no register.
    pub fn is_unconstrained_start(&self, stage: usize) -> bool {
        stage == 0 && self.stages.first() == Some(&Stage::Repeat(StepInvariant::default()))
    }

    /// Returns the register with the states in which `stage` may begin.
    pub fn get_register(&self, stage: usize) -> Register {
        match self.query.kind {
            _ if self.is_unconstrained_start(stage) => Register::States,
            _ if stage < self.stages.len() => Register::Stage(stage),
            QueryKind::FinitePrefix => Register::States,
            _ => Register::Cycles,
        }
    }

    /// Whether any fair cycle in the region of the loop is a match.
    pub fn matches_any_cycle(&self) -> bool {
        self.query.stages.is_empty() && self.is_unconstrained_start(0)
    }

    pub fn is_unconstrained_witness(&self) -> bool {
        self.query.kind == QueryKind::FairnessWitness && self.matches_any_cycle()
    }

    /// Returns what holds on the steps whose edges the suffix and the loop follow, unless the pattern is finite.
    pub fn get_final_invariant(&self) -> Option<&StepInvariant> {
        (self.query.kind != QueryKind::FinitePrefix).then(|| match self.matches_any_cycle() {
            true => &self.query.loop_invariant,
            false => &self.query.suffix,
        })
    }

    /// Lists conditions of which one holds in each state whose edges a stage before the suffix follows.
    pub fn list_source_conditions(&self) -> Vec<StateCondition> {
        let stages = (self.query.stages.iter()).skip(self.is_unconstrained_start(0).into());
        let conditions = stages.filter_map(|stage| match stage {
            Stage::Test(_) => None,
            Stage::Repeat(invariant) => Some(invariant.source.clone()),
            Stage::Step { .. } => Some(StateCondition::TRUE),
        });
        conditions.collect()
    }

    /// Returns the steps of `stage`.
    pub fn get_steps(&self, stage: usize) -> Steps {
        let forbidden = match &self.stages[stage] {
            Stage::Test(_) => Vec::new(),
            Stage::Repeat(StepInvariant { forbidden, .. }) | Stage::Step { forbidden, .. } => {
                forbidden.clone()
            }
        };
        Steps {
            is_cyclic: false,
            forbidden,
        }
    }

    /// Lists the rounds that fill the registers of the stages. Each ends with an operation that
    /// leaves the result in the region, or with a closure.
    pub fn list_rounds(&self) -> Vec<Vec<Operation>> {
        let (mut rounds, mut round) = (Vec::new(), Vec::new());
        let restrict = |scope, condition: &StateCondition, included| Operation::Restrict {
            scope,
            condition: condition.clone(),
            included,
        };
        let first_stage = usize::from(self.is_unconstrained_start(0));
        for stage in (first_stage..self.stages.len()).rev() {
            let (next, steps) = (self.get_register(stage + 1), self.get_steps(stage));
            match &self.stages[stage] {
                Stage::Test(condition) => round.push(restrict(next, condition, None)),
                Stage::Repeat(invariant) => {
                    let closure = Operation::start_closure(&steps);
                    let target = Target::In(next);
                    round.push(restrict(Register::States, &invariant.source, Some(next)));
                    round.extend([Operation::Open { target, steps }, closure]);
                    rounds.push(std::mem::take(&mut round));
                    round.push(Operation::Remove(StateCondition::TRUE));
                }
                Stage::Step { required, .. } => {
                    // The replicas need the targets of the step.
                    round.push(Operation::load_register(next));
                    rounds.push(std::mem::take(&mut round));
                    let register = Register::Stage(stage);
                    let classes = required.iter().copied().map(StepClass::Predicate);
                    let target = Target::Takes(classes.collect(), register);
                    round.extend([
                        Operation::Save(register),
                        Operation::load_register(Register::States),
                        Operation::Open { target, steps },
                        Operation::Remove(StateCondition::TRUE),
                        Operation::Save(register),
                        restrict(
                            register,
                            &StateCondition::TRUE,
                            required.is_empty().then_some(next),
                        ),
                    ]);
                }
            }
            round.push(Operation::Save(Register::Stage(stage)));
        }
        round.push(Operation::load_register(self.get_register(first_stage)));
        rounds.push(round);
        rounds
    }
}
