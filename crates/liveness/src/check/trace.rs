//! Constructs the counterexample of a query from shortest paths: one through each stage, and a
//! fair cycle.

use fleetcheck_model::{QueryKind, Stage, StepClass};
use serde::{Deserialize, Serialize};

use super::Next;
use super::cycle::{CycleSearch, list_successors};
use super::path::{Path, PathSearch, extend_path, select_least_state};
use super::pattern::Pattern;
use crate::evaluator::PredicateEvaluator;
use crate::operation::{Operation, Register, Report, Search, Sources, Target};
use crate::{Problem, Result, create_internal_error};

/// The purpose of the running path search.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Segment {
    /// To a state in which the stage with this index may begin.
    Stage(usize),
    Cycle(CycleSearch),
    /// From the start of the suffix to that of this cycle.
    Suffix(Path),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    segment: Segment,
    search: PathSearch,
    /// The states of the finished stages, without the suffix.
    prefix: Path,
}

/// Starts a search from the end of `prefix` through the repeated `stage`.
fn search_stage(
    pattern: &Pattern,
    stage: usize,
    prefix: &Path,
    target: Target,
) -> (PathSearch, Operation) {
    let sources = (prefix.last()).map_or(Sources::StartStates, |last| {
        Sources::States(vec![last.clone()])
    });
    let search = Search {
        scope: pattern.get_register(stage),
        steps: pattern.get_steps(stage),
        target,
        is_symmetric: false,
    };
    PathSearch::start(sources, search, usize::MAX)
}

impl Trace {
    /// The registers of `pattern` must be filled.
    pub fn start(pattern: &Pattern) -> (Self, Operation) {
        let (stage, prefix) = (usize::from(pattern.is_unconstrained_start(0)), Vec::new());
        let register = pattern.get_register(stage);
        let (search, operation) = match stage {
            0 => select_least_state(Sources::StartStates, register),
            _ => search_stage(pattern, 0, &prefix, Target::In(register)),
        };
        let segment = Segment::Stage(stage);
        (
            Self {
                segment,
                search,
                prefix,
            },
            operation,
        )
    }

    /// The result is the states of the lasso and the index of the one that the last repeats. It is
    /// `None` if no start state matches.
    pub fn advance(
        &mut self,
        report: Report,
        create_pattern: &dyn Fn() -> Pattern,
        problem: &Problem,
    ) -> Result<Next<Option<(Path, usize)>>> {
        let path = match self.search.advance(report)? {
            Next::Run(operations) => return Ok(Next::Run(operations)),
            Next::Finished(path) => path,
        };
        let pattern = &create_pattern();
        let operation;
        (self.search, operation) = match (&mut self.segment, path) {
            (Segment::Stage(0), None) => return Ok(Next::Finished(None)),
            (Segment::Cycle(search), path) => match search.add_path(path, &self.search)? {
                Some(selection) => selection,
                None => self.continue_cycle(pattern, problem)?,
            },
            (_, None) => return Err(create_internal_error("a stage of the lasso lacks its path")),
            (Segment::Suffix(cycle), Some(path)) => {
                extend_path(&mut self.prefix, path);
                let loop_start = self.prefix.len() - 1;
                let states = [&self.prefix, &cycle[1..]].concat();
                return Ok(Next::Finished(Some((states, loop_start))));
            }
            (&mut Segment::Stage(stage), Some(mut path))
                if pattern.get_register(stage) == Register::Cycles =>
            {
                let obligations = problem.list_obligations(&pattern.query);
                let state = path.pop().expect("a path has a state");
                self.segment = Segment::Cycle(CycleSearch::new(state, obligations));
                self.continue_cycle(pattern, problem)?
            }
            (&mut Segment::Stage(stage), Some(path)) => {
                extend_path(&mut self.prefix, path);
                let is_moving = |&stage: &usize| !matches!(pattern.stages[stage], Stage::Test(_));
                let Some(stage) = (stage..pattern.stages.len()).find(is_moving) else {
                    debug_assert_eq!(pattern.query.kind, QueryKind::FinitePrefix);
                    let states = std::mem::take(&mut self.prefix);
                    let last_index = states.len() - 1;
                    return Ok(Next::Finished(Some((states, last_index))));
                };
                self.segment = Segment::Stage(stage + 1);
                self.start_stage(pattern, stage, problem)?
            }
        };
        Ok(operation.into())
    }

    fn start_stage(
        &self,
        pattern: &Pattern,
        stage: usize,
        problem: &Problem,
    ) -> Result<(PathSearch, Operation)> {
        let next = pattern.get_register(stage + 1);
        let Stage::Step {
            required,
            forbidden,
        } = &pattern.stages[stage]
        else {
            return Ok(search_stage(pattern, stage, &self.prefix, Target::In(next)));
        };
        let last = &self.prefix[self.prefix.len() - 1];
        let classes = Vec::from_iter(required.iter().copied().map(StepClass::Predicate));
        let mut states = list_successors(
            problem,
            &mut PredicateEvaluator::new(problem),
            last,
            &classes,
            forbidden,
        )?;
        states.extend(required.is_empty().then(|| last.clone()));
        Ok(select_least_state(Sources::States(states), next))
    }

    fn continue_cycle(
        &mut self,
        pattern: &Pattern,
        problem: &Problem,
    ) -> Result<(PathSearch, Operation)> {
        let Segment::Cycle(search) = &mut self.segment else {
            unreachable!("the search for a cycle is running");
        };
        if let Some(next) = search.start_search(&pattern.query, problem)? {
            return Ok(next);
        }
        let cycle = std::mem::take(&mut search.candidate);
        let target = Target::State(cycle[0].clone());
        self.segment = Segment::Suffix(cycle);
        Ok(search_stage(
            pattern,
            pattern.stages.len() - 1,
            &self.prefix,
            target,
        ))
    }
}
