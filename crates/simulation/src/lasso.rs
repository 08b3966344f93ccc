//! Finds a prefix of a path that returns to one of its states, and is a fair behaviour that violates
//! a temporal property if the loop repeats forever.

use fleetcheck_engine::{Counterexample, ViolationKind};
use fleetcheck_model::{
    CycleQuery, Description, FairnessKind, PropertyKind, QueryKind, Stage, StateCondition,
    StepClass,
};
use rustc_hash::FxHashMap;

use crate::stepper::{Ending, Stepper};

/// When each condition last held. A *time* is 1 plus the index of a state, or of the state in which
/// a step begins; 0 is never. So something holds in the loop from state `i` if its time exceeds `i`.
struct Times {
    predicates: Vec<usize>,
    labels: Vec<usize>,
    /// Per fairness constraint.
    enabled: Vec<usize>,
    disabled: Vec<usize>,
    taken: Vec<usize>,
    /// The fairness constraints are evaluated from the state with this index on.
    tail_start: usize,
}

/// What the path so far allows for one query.
struct Match {
    /// Per stage, and for the suffix: whether the next step can belong to it.
    active_stages: Vec<bool>,
    /// No loop may begin before this state.
    min_loop_start: usize,
    /// Per obligation of the query, when it was last due and when last not.
    obligation_times: Vec<[usize; 2]>,
}

/// Returns the shortest such prefix whose loop begins at `tail_start` or later, or a failure that the
/// evaluation of `path` meets.
pub fn find_lasso(
    stepper: &mut Stepper,
    path: &Counterexample,
    tail_start: usize,
) -> Option<Counterexample> {
    let model = stepper.problem.model.clone();
    let description = model.get_description();
    let queries =
        (description.cycle_queries.iter()).filter(|query| query.kind != QueryKind::FairnessWitness);
    let mut matches = Vec::from_iter(queries.map(|query| (query, Match::new(query, tail_start))));
    let mut times = Times::new(description, tail_start);
    let mut occurrences = FxHashMap::<&[u64], Vec<usize>>::default();
    for (index, state) in path.states.iter().enumerate() {
        if matches.is_empty() || stepper.check_stop().is_err() {
            break;
        }
        let step_result = index.checked_sub(1).map_or(Ok(()), |previous| {
            times.record_step(stepper, &path.states[previous], state, index)
        });
        if let Err(ending) =
            step_result.and_then(|()| times.record_state(stepper, state, index + 1))
        {
            return Some(ending.end_path(path, index + 1));
        }
        let starts = occurrences.entry(state).or_default();
        starts.push(index);
        for ((query, progress), query_index) in matches.iter_mut().zip(0..) {
            progress.advance(query, &times, index);
            if !progress.active_stages[query.stages.len()] {
                continue;
            }
            // The longest loop suits weak fairness best, and the shortest strong fairness.
            let starts = &starts[starts.partition_point(|&it| it < progress.min_loop_start)..];
            let mut candidates = starts.iter().rev().take(2).chain(starts.first());
            if let Some(&start) = candidates.find(|&&start| {
                query.kind == QueryKind::FinitePrefix
                    || times.is_fair(description, start)
                        && progress.meets_obligations(query, &times, start)
            }) {
                let kind = ViolationKind::FairCycle {
                    query: query_index,
                    loop_start: start as u32,
                };
                return Some(Ending::from(kind).end_path(path, index + 1));
            }
        }
    }
    None
}

/// `due` and `idle` are the times at which a condition of fairness last was and was not due.
fn is_met(kind: FairnessKind, [due, idle, taken]: [usize; 3], loop_start: usize) -> bool {
    taken > loop_start
        || match kind {
            FairnessKind::Weak => idle > loop_start,
            FairnessKind::Strong => due <= loop_start,
        }
}

impl Match {
    fn new(query: &CycleQuery, tail_start: usize) -> Self {
        Self {
            active_stages: vec![false; query.stages.len() + 1],
            min_loop_start: if query.kind == QueryKind::FinitePrefix {
                0
            } else {
                tail_start
            },
            obligation_times: vec![[0; 2]; query.obligations.len()],
        }
    }

    /// Takes the state at `index`, and the step into it.
    fn advance(&mut self, query: &CycleQuery, times: &Times, index: usize) {
        let holds = |condition: &StateCondition| times.test_condition(condition, index);
        let has_label = |&id: &usize| index > 0 && times.labels[id] == index;
        // Whether the previous stage ends in this state.
        let mut is_entered = index == 0;
        for (stage, is_active) in query.stages.iter().zip(&mut self.active_stages) {
            match stage {
                Stage::Test(condition) => is_entered &= holds(condition),
                Stage::Repeat(invariant) => {
                    is_entered |= *is_active && !invariant.forbidden.iter().any(has_label);
                    *is_active = is_entered && holds(&invariant.source);
                }
                Stage::Step {
                    required,
                    forbidden,
                } => {
                    let is_taken = *is_active
                        && required.iter().all(has_label)
                        && !forbidden.iter().any(has_label);
                    *is_active = is_entered;
                    is_entered = is_taken || is_entered && required.is_empty();
                }
            }
        }
        let is_in_suffix = &mut self.active_stages[query.stages.len()];
        is_entered |= *is_in_suffix && !query.suffix.forbidden.iter().any(has_label);
        *is_in_suffix = is_entered && holds(&query.suffix.source);
        for invariant in [&query.suffix, &query.loop_invariant] {
            if !holds(&invariant.source) {
                self.min_loop_start = self.min_loop_start.max(index + 1);
            } else if invariant.forbidden.iter().any(has_label) {
                self.min_loop_start = self.min_loop_start.max(index);
            }
        }
        for (obligation, times) in query.obligations.iter().zip(&mut self.obligation_times) {
            times[usize::from(!holds(&obligation.due))] = index + 1;
        }
    }

    /// Whether the loop from state `start` to the current one meets those of `query`.
    fn meets_obligations(&self, query: &CycleQuery, times: &Times, start: usize) -> bool {
        (query.obligations.iter().zip(&self.obligation_times)).all(|(obligation, &[due, idle])| {
            let taken = match obligation.action {
                None => 0,
                Some(StepClass::Fairness(index)) => times.taken[index],
                Some(StepClass::Predicate(id)) => times.labels[id],
            };
            is_met(obligation.kind, [due, idle, taken], start)
        })
    }
}

impl Times {
    fn new(description: &Description, tail_start: usize) -> Self {
        let never = vec![0; description.fairness.len()];
        Self {
            predicates: vec![0; description.predicates.len()],
            labels: vec![0; description.step_predicate_count],
            enabled: never.clone(),
            disabled: never.clone(),
            taken: never,
            tail_start,
        }
    }

    /// Leaves the expansion of `state` in `stepper`, if a constraint consists of rules.
    fn record_state(
        &mut self,
        stepper: &mut Stepper,
        state: &[u64],
        time: usize,
    ) -> Result<(), Ending> {
        for (id, last_time) in self.predicates.iter_mut().enumerate() {
            if stepper.test_condition(PropertyKind::Predicate, id, state)? {
                *last_time = time;
            }
        }
        if time <= self.tail_start {
            return Ok(());
        }
        let constraints = &stepper.get_description().fairness;
        if constraints
            .iter()
            .any(|it| it.enabled.is_none() || it.taken.is_none())
        {
            stepper.expand_state(state)?;
        }
        let rules = Vec::from_iter(stepper.iterate_steps(state).map(|step| step.0 as usize));
        for (index, constraint) in stepper.get_description().fairness.iter().enumerate() {
            let is_enabled = match constraint.enabled {
                Some(enabled) => self.predicates[enabled] == time,
                None => (rules.iter()).any(|rule| constraint.rules.binary_search(rule).is_ok()),
            };
            match is_enabled {
                true => self.enabled[index] = time,
                false => self.disabled[index] = time,
            }
        }
        Ok(())
    }

    /// Follows [`Self::record_state`] of `state`.
    fn record_step(
        &mut self,
        stepper: &mut Stepper,
        state: &[u64],
        successor: &[u64],
        time: usize,
    ) -> Result<(), Ending> {
        let mut labels = vec![0; self.labels.len().div_ceil(64)];
        if !labels.is_empty() {
            (stepper.expander.label_step(state, successor, &mut labels))
                .map_err(|failure| Ending::from(ViolationKind::PropertyFailed(failure)))?;
        }
        for (id, last_time) in self.labels.iter_mut().enumerate() {
            if labels[id / 64] >> (id % 64) & 1 != 0 {
                *last_time = time;
            }
        }
        if time <= self.tail_start {
            return Ok(());
        }
        let steps = (stepper.iterate_steps(state)).filter(|step| step.1 == successor);
        let rules = Vec::from_iter(steps.map(|step| step.0 as usize));
        for (index, constraint) in stepper.get_description().fairness.iter().enumerate() {
            let is_taken = match constraint.taken {
                Some(taken) => self.labels[taken] == time,
                None => (rules.iter()).any(|rule| constraint.rules.binary_search(rule).is_ok()),
            };
            if is_taken {
                self.taken[index] = time;
            }
        }
        Ok(())
    }

    /// Evaluates `condition` in the current state, which is at `index`. One that cannot be evaluated
    /// counts as false, which only excludes lassos.
    fn test_condition(&self, condition: &StateCondition, index: usize) -> bool {
        let result = condition.evaluate(&mut |atom| match *atom {
            StateCondition::Predicate(id) => Ok(self.predicates[id] > index),
            StateCondition::Enabled(constraint) if index >= self.tail_start => {
                Ok(self.enabled[constraint] > index)
            }
            _ => Err(()),
        });
        result == Ok(true)
    }

    /// Whether the loop from state `start` to the current one is fair.
    fn is_fair(&self, description: &Description, start: usize) -> bool {
        description
            .fairness
            .iter()
            .enumerate()
            .all(|(index, constraint)| {
                let times = [self.enabled[index], self.disabled[index], self.taken[index]];
                is_met(constraint.kind, times, start)
            })
    }
}
