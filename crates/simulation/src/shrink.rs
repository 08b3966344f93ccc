//! Shortens a counterexample, within a bounded number of firings. The result depends only on the
//! problem and the counterexample, and may violate another property.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_engine::{Counterexample, EngineError, ViolationKind};
use rustc_hash::FxHashMap;

use crate::lasso::find_lasso;
use crate::region::find_stranded_goal;
use crate::selection::list_actions;
use crate::shortcut::find_shortcut;
use crate::stepper::{Ending, Stepper};
use crate::{WalkContext, WalkProblem, Walker};

/// The steps that the removals may replay, the states that a search may store, and the steps of further
/// walks. A model without native code gets the first of each, because its steps cost more.
const MAX_REPLAYED_STEPS: [usize; 2] = [400_000, 4_000_000];
const MAX_SEARCHED_STATES: [usize; 2] = [2_000, 50_000];
const MAX_WALKED_STEPS: [u64; 2] = [2_000, 300_000];
/// Further walks end after so many findings that are no shorter, or that end at an evaluation limit.
const MAX_REJECTED_FINDINGS: usize = 64;
const MAX_REGION_STATES: usize = 20_000;
/// The cost of firing every rule in a state, in replayed steps.
const EXPANSION_COST: usize = 16;

/// Calls `report_shorter` with each counterexample that is shorter than all before it.
pub fn shrink_counterexample(
    problem: &Arc<WalkProblem>,
    context: &WalkContext,
    counterexample: Counterexample,
    report_shorter: &dyn Fn(&Counterexample),
) -> Result<Counterexample, EngineError> {
    let is_native = usize::from(problem.model.get_program().is_some());
    let mut shrinker = Shrinker::new(problem, context, counterexample, report_shorter);
    if shrinker.best.states.len() > 1 {
        let mut walk_steps = MAX_WALKED_STEPS[is_native];
        shrinker.apply_removals();
        while shrinker.search_shortcut(MAX_SEARCHED_STATES[is_native])
            || shrinker.walk_again(context, &mut walk_steps)
        {
            shrinker.apply_removals();
        }
    }
    if problem.model.get_program().is_none() {
        shrinker.cut_at_first_failure();
    }
    shrinker.stepper.check_stop().map(|()| shrinker.best)
}

/// Returns the prefix of `counterexample` through its first state in which a rule fails, or all of it.
pub fn cut_at_first_failure(
    problem: &Arc<WalkProblem>,
    context: &WalkContext,
    counterexample: Counterexample,
) -> Result<Counterexample, EngineError> {
    let mut shrinker = Shrinker::new(problem, context, counterexample, &|_| {});
    shrinker.cut_at_first_failure();
    shrinker.stepper.check_stop().map(|()| shrinker.best)
}

struct Shrinker<'a> {
    stepper: Stepper,
    /// By rule instance.
    actions: Vec<u32>,
    best: Counterexample,
    report_shorter: &'a dyn Fn(&Counterexample),
    remaining_steps: usize,
}

impl<'a> Shrinker<'a> {
    fn new(
        problem: &Arc<WalkProblem>,
        context: &WalkContext,
        counterexample: Counterexample,
        report_shorter: &'a dyn Fn(&Counterexample),
    ) -> Self {
        Self {
            stepper: Stepper::new(problem, context),
            actions: list_actions(problem.model.get_description()),
            best: counterexample,
            report_shorter,
            remaining_steps: MAX_REPLAYED_STEPS[usize::from(problem.model.get_program().is_some())],
        }
    }

    /// Replaces the best counterexample by `candidate`, if that is shorter and a real violation.
    fn accept_candidate(&mut self, candidate: Option<Counterexample>) -> bool {
        let Some(candidate) = candidate.filter(|it| it.rules.len() < self.best.rules.len()) else {
            return false;
        };
        let is_accepted = self.is_real_violation(&candidate) && self.stepper.check_stop().is_ok();
        if is_accepted {
            (self.report_shorter)(&candidate);
            self.best = candidate;
        }
        is_accepted
    }

    /// Whether `path` ends neither at an evaluation limit nor at a value outside the layout.
    fn is_real_violation(&mut self, path: &Counterexample) -> bool {
        self.stepper.get_failure(path).is_none_or(|failure| {
            !self.stepper.problem.overflows.contains(&failure)
                && !self.stepper.get_description().failures[failure as usize].is_limit
        })
    }

    /// Ends the path in its first state in which any rule fails. A walk fires single disjuncts of a TLA+
    /// action, but the interpreter may not get past a failure in another one.
    fn cut_at_first_failure(&mut self) {
        for index in 0..self.best.rules.len() {
            if let Err(ending) = self.stepper.expand_state(&self.best.states[index]) {
                let path = ending.end_path(&self.best, index + 1);
                if self.is_real_violation(&path) || self.stepper.check_stop().is_err() {
                    self.best = path;
                    return;
                }
            }
        }
    }

    fn apply_removals(&mut self) {
        if self.best.states.len() < 2 {
            return;
        }
        self.remove_loops();
        self.remove_actions();
        self.remove_steps();
        if self.find_stranded_prefix() {
            self.remove_steps();
        }
    }

    /// Takes walks that are shorter than the best counterexample, because the same defect may show in
    /// another way. Returns whether one has found a violation within `remaining_steps`.
    fn walk_again(&mut self, context: &WalkContext, remaining_steps: &mut u64) -> bool {
        let Some(max_depth) = self.best.rules.len().checked_sub(1) else {
            return false;
        };
        let mut problem = WalkProblem::clone(&self.stepper.problem);
        problem.options.max_depth = max_depth as u32;
        (problem.options.walk_count, problem.reports_overflows) = (None, false);
        let mut walker = Walker::new(&Arc::new(problem), context);
        let mut rejected_count = 0;
        while *remaining_steps > 0 && rejected_count < MAX_REJECTED_FINDINGS {
            if walker.batch.is_none() {
                walker.begin_batch(*remaining_steps);
            }
            let previous_depth = (walker.batch.as_ref()).map_or(0, |it| it.statistics.total_depth);
            let previous_expansion_count = walker.count_expansions();
            let Ok(ended_batch) = walker.continue_batch() else {
                return false;
            };
            let batch = ended_batch.as_ref().or(walker.batch.as_ref());
            let step_count = batch.map_or(0, |it| it.statistics.total_depth - previous_depth);
            let expansion_count = (walker.count_expansions() - previous_expansion_count) as u64;
            *remaining_steps = remaining_steps.saturating_sub(step_count.max(expansion_count) + 1);
            let finding = ended_batch.and_then(|batch| batch.finding);
            rejected_count += usize::from(finding.is_some());
            if self.accept_candidate(finding.map(|finding| finding.counterexample)) {
                return true;
            }
        }
        false
    }

    /// Removes the steps between equal states, except in the loop of a lasso.
    fn remove_loops(&mut self) {
        let end = match self.best.kind {
            ViolationKind::FairCycle { loop_start, .. } => loop_start as usize + 1,
            _ => self.best.states.len(),
        };
        let states = self.best.states.iter().map(Vec::as_slice);
        let last_indexes = FxHashMap::from_iter(states.take(end).zip(0..));
        let find_last = |index: usize| match index < end {
            true => last_indexes[&*self.best.states[index]],
            false => index,
        };
        let find_next =
            |&index: &usize| (index < self.best.rules.len()).then(|| find_last(index + 1));
        let indexes = std::iter::successors(Some(find_last(0)), find_next);
        let steps = Vec::from_iter(indexes.filter(|&index| index < self.best.rules.len()));
        let candidate = self.replay_steps(0, steps.into_iter(), false);
        self.accept_candidate(candidate);
    }

    /// Removes the steps of one action at a time: all of them, then each half, and each quarter.
    fn remove_actions(&mut self) {
        let action_count = self.actions.iter().max().map_or(0, |action| action + 1);
        let parts = [1, 2, 4].into_iter();
        for (part, part_count) in parts.flat_map(|count| (0..count).map(move |it| (it, count))) {
            for action in 0..action_count {
                let length = self.best.rules.len();
                let range = length * part / part_count..length * (part + 1) / part_count;
                let is_removed = |index: usize| {
                    range.contains(&index)
                        && self.actions[self.best.rules[index] as usize] == action
                };
                let Some(first) = (0..length).find(|&index| is_removed(index)) else {
                    continue;
                };
                let kept_steps = Vec::from_iter((first..length).filter(|&it| !is_removed(it)));
                let candidate = self.replay_steps(first, kept_steps.into_iter(), false);
                self.accept_candidate(candidate);
            }
        }
    }

    /// Cuts the path at the first state from which a goal is known to be unreachable, if it has one.
    fn find_stranded_prefix(&mut self) -> bool {
        if !self.stepper.problem.checks_liveness || !is_liveness(self.best.kind) {
            return false;
        }
        let (path, mut shortest) = (&self.best, None);
        _ = Vec::from_iter(1..path.states.len()).partition_point(|&state_count| {
            let prefix = Ending::from(path.kind).end_path(path, state_count);
            let found = find_stranded_goal(&mut self.stepper, &prefix, MAX_REGION_STATES);
            found.map(|found| shortest = Some(found)).is_none()
        });
        self.accept_candidate(shortest)
    }

    /// Removes ever shorter runs of steps, until no single step can go.
    fn remove_steps(&mut self) {
        let mut run_length = self.best.rules.len().div_ceil(2);
        while run_length > 0 && self.remaining_steps > 0 {
            let (mut end, previous_length) = (self.best.rules.len(), self.best.rules.len());
            while end > 0 && self.remaining_steps > 0 && self.stepper.check_stop().is_ok() {
                let start = end.saturating_sub(run_length);
                let is_removed = self.try_removal(start..end, false);
                if !is_removed && run_length <= 2 {
                    self.try_removal(start..end, true);
                }
                // A short run may begin at any step.
                let stride = if run_length <= 8 { 1 } else { run_length };
                end = end.saturating_sub(stride).min(self.best.rules.len());
            }
            run_length = match run_length {
                1 if self.best.rules.len() < previous_length => 4,
                ..=8 => run_length - 1,
                _ => run_length / 2,
            };
        }
    }

    fn try_removal(&mut self, steps: Range<usize>, may_substitute: bool) -> bool {
        let kept_steps = steps.end..self.best.rules.len();
        let candidate = self.replay_steps(steps.start, kept_steps, may_substitute);
        self.accept_candidate(candidate)
    }

    /// Runs the first `prefix_length` steps of the best counterexample, and then those with the
    /// indexes `steps`. One that is disabled is skipped or, with `may_substitute`, replaced by another
    /// instance of its action.
    fn replay_steps(
        &mut self,
        prefix_length: usize,
        steps: impl Iterator<Item = usize>,
        may_substitute: bool,
    ) -> Option<Counterexample> {
        if self.remaining_steps == 0 || self.stepper.check_stop().is_err() {
            return None;
        }
        let (best, stepper, actions) = (&self.best, &mut self.stepper, &self.actions);
        let expansion_count = stepper.expansion_count;
        let mut path = Ending::from(best.kind).end_path(best, prefix_length + 1);
        let mut work = prefix_length / 8;
        let result = steps.into_iter().try_for_each(|index| {
            let (rule, state) = (best.rules[index] as usize, &path.states[path.rules.len()]);
            let others = (0..actions.len() * usize::from(may_substitute))
                .filter(|&other| actions[other] == actions[rule] && other != rule);
            let mut rules = std::iter::once(rule).chain(others).inspect(|_| work += 1);
            stepper.fire_first_rule(state, &mut rules)?;
            let original = &best.states[index..];
            let steps = stepper.iterate_steps(state);
            let closest =
                steps.min_by_key(|&step| (compare_changes(state, step.1, original), step));
            let Some((rule, successor)) = closest.map(|step| (step.0, step.1.to_vec())) else {
                return Ok(());
            };
            path.rules.push(rule);
            stepper.check_state(path.states.push_mut(successor))
        });
        let result = result.and_then(|()| {
            let state = &path.states[path.rules.len()];
            if best.kind == ViolationKind::Deadlock {
                stepper.expand_state(state)?;
                stepper.check_deadlock(state)?;
            }
            Ok(())
        });
        let candidate = match (result, best.kind) {
            (Err(ending), _) => Some(ending.end_path(&path, path.states.len())),
            (_, ViolationKind::FairCycle { .. }) => {
                work += EXPANSION_COST * path.states.len();
                find_lasso(stepper, &path, 0)
            }
            (_, ViolationKind::Liveness(_)) => {
                find_stranded_goal(stepper, &path, MAX_REGION_STATES)
            }
            _ => None,
        };
        work += EXPANSION_COST * (stepper.expansion_count - expansion_count);
        self.remaining_steps = self.remaining_steps.saturating_sub(work + 1);
        candidate
    }

    /// Searches breadth-first from the start state, and with only the rules of the best counterexample
    /// also from its middle. Returns whether that has found a shorter one.
    fn search_shortcut(&mut self, max_state_count: usize) -> bool {
        let mut is_used = vec![false; self.actions.len()];
        (self.best.rules.iter()).for_each(|&rule| is_used[rule as usize] = true);
        let middle = self.best.states.len() / 2;
        let searches = [(0, false), (middle, false), (0, true)].into_iter();
        (searches.filter(|_| middle > 0)).any(|(start, has_all_rules)| {
            let is_followed = |rule: u32| has_all_rules || is_used[rule as usize];
            let (stepper, path) = (&mut self.stepper, &self.best);
            let candidate = find_shortcut(stepper, path, start, is_followed, max_state_count);
            self.accept_candidate(candidate)
        })
    }
}

fn is_liveness(kind: ViolationKind) -> bool {
    matches!(
        kind,
        ViolationKind::FairCycle { .. } | ViolationKind::Liveness(_)
    )
}

/// Counts the bits that either the step from `state` to `successor` changes, or the one between the
/// first two states of `original`, but not both.
fn compare_changes(state: &[u64], successor: &[u64], original: &[Vec<u64>]) -> u32 {
    let [before, after, ..] = original else {
        return 0;
    };
    let words = 0..state.len();
    (words.map(|word| (state[word] ^ successor[word] ^ before[word] ^ after[word]).count_ones()))
        .sum()
}
