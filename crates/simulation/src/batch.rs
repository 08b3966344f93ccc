//! A batch of walks. Its statistics and its finding depend only on the problem and its index.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use fastrand::Rng;
use fleetcheck_engine::{Counterexample, EngineError, ViolationKind};
use fleetcheck_model::Outcome;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Node};
use crate::lasso::find_lasso;
use crate::region::{find_failing_goal, find_stranded_goal};
use crate::revisits::RecentStates;
use crate::selection::RuleSelector;
use crate::stepper::{Ending, Stepper};
use crate::{BATCH_WALK_COUNT, WalkContext, WalkProblem, WalkStatistics, WalkStrategy};

/// A walk ends after this many steps without a new value, times a random power of 2. Each power
/// gets an equal share of the steps.
const MIN_IDLE_STEPS: u32 = 32;
/// A walk also ends after this many returns to a recent state, without a new value or a changed counter.
const MAX_REVISIT_COUNT: u32 = 32;
/// The liveness checks fire every rule in every state that a loop may have. So one walk in
/// `TAIL_CHECK_INTERVAL` is checked for a loop in its last states, and one in `FULL_CHECK_INTERVAL` in all.
const TAIL_CHECK_INTERVAL: u64 = 8;
const TAIL_STATE_COUNT: usize = 32;
const FULL_CHECK_INTERVAL: u64 = 64;
/// A walk would rarely select the one of so many successors that violates an invariant.
const MIN_CHECKED_SUCCESSORS: usize = 32;
const MAX_REGION_STATES: usize = 256;

/// The first violation of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// Counts the walks of all batches, from 0.
    pub walk_index: u64,
    pub counterexample: Counterexample,
}

impl Finding {
    pub(crate) fn get_batch_index(&self) -> u64 {
        self.walk_index / BATCH_WALK_COUNT
    }
}

/// Each kind gets an equal share of the steps.
#[derive(Clone, Copy)]
enum WalkKind {
    /// Begins in a start state.
    Initial,
    /// Begins in a state of the archive.
    Continuation,
    /// Replays the path to such a state without one of its steps, and continues from there. That
    /// delays the step, or leaves a bounded fault for later.
    Mutation,
}

pub(crate) struct WalkBatch {
    pub index: u64,
    pub statistics: WalkStatistics,
    pub finding: Option<Finding>,
    walk_limit: u64,
    /// By [`WalkKind`], the states on its walks.
    state_counts: [u64; 3],
    selector: RuleSelector,
    archive: Archive,
    /// The rules that the current walk fires before it selects any, last first. It skips disabled ones.
    replayed_rules: Vec<u32>,
}

/// Runs batches on one thread, a walk at a time.
pub struct Walker {
    pub(crate) stepper: Stepper,
    pub(crate) batch: Option<WalkBatch>,
    candidates: Vec<u32>,
}

impl Walker {
    pub fn new(problem: &Arc<WalkProblem>, context: &WalkContext) -> Self {
        Self {
            stepper: Stepper::new(problem, context),
            batch: None,
            candidates: Vec::new(),
        }
    }

    /// Returns the number of states in which this walker has fired every rule.
    pub(crate) fn count_expansions(&self) -> usize {
        self.stepper.expansion_count
    }

    pub(crate) fn begin_batch(&mut self, index: u64) {
        let (options, description) = (self.stepper.problem.options, self.stepper.get_description());
        let seed = Rng::with_seed(Rng::with_seed(options.seed).u64(..) ^ index).u64(..);
        let remaining_count = (options.walk_count).map(|count| count - index * BATCH_WALK_COUNT);
        self.batch = Some(WalkBatch {
            index,
            statistics: WalkStatistics::new(description),
            finding: None,
            state_counts: [0; 3],
            walk_limit: remaining_count.unwrap_or(u64::MAX).min(BATCH_WALK_COUNT),
            selector: RuleSelector::new(description, Rng::with_seed(seed)),
            archive: Archive::new(description),
            replayed_rules: Vec::new(),
        });
        self.stepper.covers.fill(0);
    }

    /// Runs walks until `end`, in batches whose indexes it takes from `next_batch`. Returns the first
    /// finding, with the walks of its batch.
    pub fn find_violation(
        &mut self,
        next_batch: &AtomicU64,
        end: Instant,
    ) -> Result<Option<(WalkStatistics, Finding)>, EngineError> {
        while Instant::now() < end {
            if self.batch.is_none() {
                self.begin_batch(next_batch.fetch_add(1, Relaxed));
            }
            if let Some(batch) = self.continue_batch()?
                && let Some(finding) = batch.finding
            {
                return Ok(Some((batch.statistics, finding)));
            }
        }
        Ok(None)
    }

    /// Runs the next walk of the batch. Returns the batch if that ends it. An error discards it.
    pub(crate) fn continue_batch(&mut self) -> Result<Option<WalkBatch>, EngineError> {
        let Some(mut batch) = self.batch.take() else {
            return Ok(None);
        };
        let mut walk = Walk {
            stepper: &mut self.stepper,
            batch: &mut batch,
            candidates: &mut self.candidates,
        };
        let counterexample = walk.run_walk();
        let failure = (counterexample.as_ref()).and_then(|it| self.stepper.get_failure(it));
        self.stepper.check_stop()?;
        let (problem, statistics) = (&self.stepper.problem, &mut batch.statistics);
        let is_truncated =
            !problem.reports_overflows && failure.is_some_and(|it| problem.overflows.contains(&it));
        batch.finding = (counterexample.filter(|_| !is_truncated)).map(|counterexample| Finding {
            walk_index: batch.index * BATCH_WALK_COUNT + statistics.walk_count,
            counterexample,
        });
        statistics.walk_count += 1;
        statistics.truncated_count += u64::from(is_truncated);
        statistics.covers.copy_from_slice(&self.stepper.covers);
        if batch.finding.is_some() || statistics.walk_count == batch.walk_limit {
            return Ok(Some(batch));
        }
        batch.archive.end_walk();
        self.batch = Some(batch);
        Ok(None)
    }
}

struct Walk<'a> {
    stepper: &'a mut Stepper,
    batch: &'a mut WalkBatch,
    candidates: &'a mut Vec<u32>,
}

impl Walk<'_> {
    fn run_walk(&mut self) -> Option<Counterexample> {
        let options = self.stepper.problem.options;
        let (kind, origin, weight_seed) = self.select_origin();
        if options.strategy != WalkStrategy::Uniform {
            self.batch.selector.assign_weights(weight_seed);
        }
        let (mut node, result) = match origin {
            Some(node) => (node, Ok(())),
            None => match self.select_start_state(weight_seed) {
                Ok(node) => (
                    node?,
                    (self.stepper).check_state(self.batch.archive.get_state(node?)),
                ),
                Err(counterexample) => return Some(counterexample),
            },
        };
        let first_depth = self.batch.archive.get_node(node).depth;
        let result = result.and_then(|()| self.take_steps(&mut node, weight_seed));
        let WalkBatch {
            archive,
            statistics,
            state_counts,
            ..
        } = self.batch;
        let depth = archive.get_node(node).depth;
        state_counts[kind as usize] += u64::from(depth - first_depth) + 1;
        statistics.total_depth += u64::from(depth);
        statistics.max_depth = statistics.max_depth.max(depth);
        if let Err(ending) = result {
            return Some(ending.end_path(&archive.create_path(node), depth as usize + 1));
        }
        self.check_liveness(node)
    }

    /// Returns the kind of the next walk, its first node unless it needs a start state, and the seed
    /// of its weights.
    fn select_origin(&mut self) -> (WalkKind, Option<u32>, u32) {
        let WalkBatch {
            archive,
            selector: RuleSelector { random, .. },
            replayed_rules,
            state_counts,
            ..
        } = self.batch;
        replayed_rules.clear();
        let kinds = [
            WalkKind::Initial,
            WalkKind::Continuation,
            WalkKind::Mutation,
        ];
        let kind = kinds
            .into_iter()
            .min_by_key(|&it| state_counts[it as usize]);
        if let Some(kind @ (WalkKind::Continuation | WalkKind::Mutation)) = kind
            && let Some(mut node) = archive.select_node(random)
        {
            let weight_seed = match random.bool() {
                true => archive.get_node(node).weight_seed,
                false => random.u32(..),
            };
            if let WalkKind::Mutation = kind {
                node = archive.split_path(node, replayed_rules, random);
            }
            return (kind, Some(node), weight_seed);
        }
        (WalkKind::Initial, None, random.u32(..))
    }

    /// Returns `None` if the model has no start state.
    fn select_start_state(&mut self, weight_seed: u32) -> Result<Option<u32>, Counterexample> {
        let model = &self.stepper.problem.model;
        let description = model.get_description();
        let (count, mut state) = (
            description.start_states.len(),
            vec![0; description.word_count],
        );
        let first = self.batch.selector.random.usize(..count.max(1));
        for index in (first..count).chain(0..first) {
            match model.run_start_state(index, &mut state, &mut self.stepper.covers) {
                Outcome::Disabled | Outcome::Pruned => {}
                Outcome::Fired => {
                    let node = Node {
                        parent: 0,
                        rule: index as u32,
                        depth: 0,
                        cost: 0,
                        weight_seed,
                        is_terminal: false,
                    };
                    return Ok(Some(self.batch.archive.push_node(node, &state)));
                }
                Outcome::Failed(failure) => {
                    return Err(Counterexample {
                        kind: ViolationKind::StepFailed(failure),
                        start_state: index as u32,
                        rules: Vec::new(),
                        states: Vec::new(),
                    });
                }
            }
        }
        Ok(None)
    }

    /// Advances `node` to the end of the walk.
    fn take_steps(&mut self, node: &mut u32, weight_seed: u32) -> Result<(), Ending> {
        let (options, stepper) = (self.stepper.problem.options, &mut *self.stepper);
        let WalkBatch {
            archive,
            selector,
            replayed_rules,
            statistics,
            ..
        } = self.batch;
        let is_guided = options.strategy == WalkStrategy::Guided;
        let (mut depth, mut idle_count) = (archive.get_node(*node).depth, 0);
        let idle_limit = MIN_IDLE_STEPS << (selector.random.u32(..) | 1 << 24).trailing_zeros();
        let (mut recent_states, mut revisit_count) = (RecentStates::new(), 0);
        while depth < options.max_depth
            && idle_count < idle_limit
            && revisit_count < MAX_REVISIT_COUNT
            && stepper.check_stop().is_ok()
            && stepper.begin_step()
        {
            let state = archive.get_state(*node);
            let is_replaying = !replayed_rules.is_empty();
            if is_replaying {
                let mut rules = std::iter::from_fn(|| Some(replayed_rules.pop()? as usize));
                stepper.fire_first_rule(state, &mut rules)?;
            } else {
                let has_candidates =
                    (stepper.expander).list_candidate_rules(state, self.candidates);
                selector.begin_state(has_candidates.then_some(self.candidates));
                stepper.fire_first_rule(state, selector)?;
            }
            let expansion = &stepper.expansion;
            for transition in expansion.get_transitions().iter().chain(&expansion.pruned) {
                statistics.rules_fired[transition.rule as usize] = true;
            }
            if expansion.get_transitions().len() >= MIN_CHECKED_SUCCESSORS {
                stepper.select_violating_step(state);
            }
            let salt = selector.random.u64(..);
            let get_rank = |step: (u32, &[u64])| FxBuildHasher.hash_one((salt, step.1));
            let select_step =
                |left, right| std::cmp::min_by_key(left, right, |&step| (get_rank(step), step));
            let Some((rule, successor)) = stepper.iterate_steps(state).reduce(select_step) else {
                if is_replaying {
                    continue;
                }
                stepper.check_deadlock(state)?;
                archive.mark_terminal(*node);
                break;
            };
            depth += 1;
            statistics.step_counts[rule as usize] += 1;
            let step = Node {
                parent: *node,
                rule,
                depth,
                cost: archive.get_node(*node).cost,
                weight_seed,
                is_terminal: false,
            };
            *node = archive.push_node(step, successor);
            stepper.check_state(archive.get_state(*node))?;
            idle_count += u32::from(!is_replaying);
            if is_guided {
                let novelty = archive.record_features();
                if novelty.has_new_value {
                    idle_count = 0;
                }
                if novelty.has_new_value || novelty.has_changed_counter {
                    revisit_count = 0;
                }
                if recent_states.visit_state(archive.get_state(*node)) {
                    revisit_count += 1;
                    selector.halve_weight(rule);
                }
            }
        }
        Ok(())
    }

    fn check_liveness(&mut self, node: u32) -> Option<Counterexample> {
        let (archive, walk_index) = (&self.batch.archive, self.batch.statistics.walk_count);
        if !self.stepper.problem.checks_liveness || !walk_index.is_multiple_of(TAIL_CHECK_INTERVAL)
        {
            return None;
        }
        let path = archive.create_path(node);
        if !walk_index.is_multiple_of(FULL_CHECK_INTERVAL) {
            let tail_start = path.states.len().saturating_sub(TAIL_STATE_COUNT);
            return find_lasso(self.stepper, &path, tail_start);
        }
        find_stranded_goal(self.stepper, &path, MAX_REGION_STATES)
            .or_else(|| find_failing_goal(self.stepper, &path))
            .or_else(|| find_lasso(self.stepper, &path, 0))
    }
}
