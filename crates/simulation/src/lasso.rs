//! Finds a prefix of a path that returns to one of its states, and is a fair behaviour that violates
//! a temporal property if the loop repeats forever.

use fleetcheck_engine::{Counterexample, ViolationKind};
use fleetcheck_model::{CycleQuery, Description, FairnessKind, PropertyKind};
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
}

/// What the path so far allows for one query.
#[derive(Clone, Default)]
struct Match {
    has_precondition: bool,
    /// A premise state was seen, and the suffix has held since.
    has_premise: bool,
    /// No loop may begin before this state.
    min_loop_start: usize,
}

/// Returns the shortest such prefix, or a failure that the evaluation of `path` meets.
pub fn find_lasso(stepper: &mut Stepper, path: &Counterexample) -> Option<Counterexample> {
    let model = stepper.problem.model.clone();
    let description = model.get_description();
    let queries = (description.cycle_queries.iter()).filter(|query| !query.is_fairness_witness);
    let mut matches = Vec::from_iter(queries.map(|query| (query, Match::default())));
    let mut times = Times::new(description);
    let mut occurrences = FxHashMap::<&[u64], Vec<usize>>::default();
    for (index, state) in path.states.iter().enumerate() {
        if matches.is_empty() || stepper.check_stop().is_err() {
            break;
        }
        if let Some(previous) = index.checked_sub(1) {
            times.record_step(stepper, &path.states[previous], state, index)?;
        }
        if let Err(ending) = times.record_state(stepper, state, index + 1) {
            return Some(ending.end_path(path, index + 1));
        }
        let starts = occurrences.entry(state).or_default();
        starts.push(index);
        for ((query, progress), query_index) in matches.iter_mut().zip(0..) {
            progress.advance(query, &times, index);
            if !progress.has_premise {
                continue;
            }
            // The longest loop suits weak fairness best, and the shortest strong fairness.
            let starts = &starts[starts.partition_point(|&it| it < progress.min_loop_start)..];
            let mut candidates = starts.iter().rev().take(2).chain(starts.first());
            if let Some(&start) = candidates.find(|&&it| times.has_loop(description, query, it)) {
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

impl Match {
    fn advance(&mut self, query: &CycleQuery, times: &Times, index: usize) {
        // A new field must be handled here or in `has_loop`.
        let &CycleQuery {
            instance: _,
            is_fairness_witness: _,
            is_initial,
            precondition,
            premise,
            suffix,
            loop_invariant,
            recurring: _,
            forbidden_step,
            recurring_steps: _,
        } = query;
        let holds = |id: Option<usize>| id.is_none_or(|id| times.predicates[id] > index);
        let may_begin = !is_initial || index == 0;
        self.has_precondition = match precondition {
            Some(_) => self.has_precondition || may_begin && holds(precondition),
            None => may_begin,
        };
        self.has_premise =
            (self.has_premise || self.has_precondition && holds(premise)) && holds(suffix);
        if !holds(suffix) || !holds(loop_invariant) {
            self.min_loop_start = index + 1;
        }
        let forbidden_time = forbidden_step.map_or(0, |id| times.labels[id]);
        self.min_loop_start = self.min_loop_start.max(forbidden_time);
    }
}

impl Times {
    fn new(description: &Description) -> Self {
        let never = vec![0; description.fairness.len()];
        Self {
            predicates: vec![0; description.predicates.len()],
            labels: vec![0; description.step_predicate_count],
            enabled: never.clone(),
            disabled: never.clone(),
            taken: never,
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
        let constraints = &stepper.get_description().fairness;
        if constraints.iter().any(|it| it.predicates.is_none()) {
            stepper.expand_state(state, None)?;
        }
        let rules = Vec::from_iter(stepper.iterate_steps(state).map(|step| step.0 as usize));
        for (index, constraint) in stepper.get_description().fairness.iter().enumerate() {
            let is_enabled = match constraint.predicates {
                Some((enabled, _)) => self.predicates[enabled] == time,
                None => (rules.iter()).any(|rule| constraint.rules.binary_search(rule).is_ok()),
            };
            match is_enabled {
                true => self.enabled[index] = time,
                false => self.disabled[index] = time,
            }
        }
        Ok(())
    }

    /// Follows [`Self::record_state`] of `state`. Returns `None` if a step predicate fails.
    fn record_step(
        &mut self,
        stepper: &mut Stepper,
        state: &[u64],
        successor: &[u64],
        time: usize,
    ) -> Option<()> {
        let mut labels = vec![0; self.labels.len().div_ceil(64)];
        if !labels.is_empty() {
            (stepper.expander.label_step(state, successor, &mut labels)).ok()?;
        }
        for (id, last_time) in self.labels.iter_mut().enumerate() {
            if labels[id / 64] >> (id % 64) & 1 != 0 {
                *last_time = time;
            }
        }
        let steps = (stepper.iterate_steps(state)).filter(|step| step.1 == successor);
        let rules = Vec::from_iter(steps.map(|step| step.0 as usize));
        for (index, constraint) in stepper.get_description().fairness.iter().enumerate() {
            let is_taken = match constraint.predicates {
                Some((_, taken)) => self.labels[taken] == time,
                None => (rules.iter()).any(|rule| constraint.rules.binary_search(rule).is_ok()),
            };
            if is_taken {
                self.taken[index] = time;
            }
        }
        Some(())
    }

    /// Whether the loop from state `start` to the current one is fair and has all that must recur.
    fn has_loop(&self, description: &Description, query: &CycleQuery, start: usize) -> bool {
        let mut constraints = description.fairness.iter().enumerate();
        query
            .recurring
            .iter()
            .all(|&id| self.predicates[id] > start)
            && (query.recurring_steps.iter()).all(|&id| self.labels[id] > start)
            && constraints.all(|(index, constraint)| {
                self.taken[index] > start
                    || match constraint.kind {
                        FairnessKind::Weak => self.disabled[index] > start,
                        FairnessKind::Strong => self.enabled[index] <= start,
                    }
            })
    }
}
