//! The walks that are part of the verdict of a search whose `VIEW` or `SYMMETRY` may hide a violation.
//!
//! They are one fixed sequence, up to a *quota* that grows with the states of the search. No walk starts
//! beyond the current quota, and a search without a violation waits for all within its last one. So a
//! violation that any attempt of a run finds is found by every attempt that finishes.

use std::cell::RefCell;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::Duration;

use fleetcheck_engine::Counterexample;
use fleetcheck_model::CancellationToken;
use fleetcheck_simulation::{
    WalkContext, WalkOptions, WalkProblem, WalkSequence, cut_at_first_failure,
    shrink_counterexample,
};

use super::{EarlyViolationSlot, compute_max_depth, create_thread_builder};
use crate::conclusion::simulation::select_violation;
use crate::{Job, JobError, MODEL_STACK_BYTES, RunResult};

/// A search that finds a violation sooner takes no walks.
const START_DELAY: Duration = Duration::from_millis(100);
/// Of the walks and their shrinking. Their cost depends on the size of the caches, so this does not follow the memory limit.
const MEMORY_BYTES: u64 = 8 << 20;
const MAX_WALK_WORDS: usize = 1 << 17;
/// Shrinking ends at an evaluation that needs more nodes and elements.
const MAX_SHRINKING_WORK: u64 = 1 << 20;
/// The cost of one step in the interpreter, in steps of a walk.
const REPLAY_COST: u64 = 16;
/// A search of at most this many states has no walks.
const MIN_STATE_COUNT: u128 = 1 << 12;
/// Each of the next `INITIAL_STATE_COUNT` states adds `INITIAL_STEPS_PER_STATE` steps to the quota.
const INITIAL_STATE_COUNT: u128 = 1 << 13;
const INITIAL_STEPS_PER_STATE: u128 = 4;
/// So many states add one more step. Beyond `LINEAR_STATE_COUNT`, the quota grows only with the square root
/// of the states, because one thread must keep up with a search on many machines.
const STATES_PER_STEP: u128 = 64;
const LINEAR_STATE_COUNT: u128 = 1 << 28;

fn compute_quota(state_count: u128) -> u64 {
    let state_count = state_count.saturating_sub(MIN_STATE_COUNT);
    let weight = state_count.min(state_count.saturating_mul(LINEAR_STATE_COUNT).isqrt());
    let initial_steps = INITIAL_STEPS_PER_STATE * state_count.min(INITIAL_STATE_COUNT);
    (initial_steps + weight / STATES_PER_STEP) as u64
}

#[derive(Default)]
struct Quota {
    /// The bound on [`WalkSequence::get_cost`] at the start of a walk.
    step_count: u64,
    is_final: bool,
}

pub(super) struct RequiredWalks {
    /// Its cancellation token ends only the walks.
    job: Job,
    early_violation: Arc<EarlyViolationSlot>,
    quota: Mutex<Quota>,
    quota_changed: Condvar,
    /// Set by the thread that runs the walks, when they end.
    outcome: OnceLock<Result<(), JobError>>,
}

impl RequiredWalks {
    pub fn start(job: &Job, early_violation: &Arc<EarlyViolationSlot>) -> Arc<Self> {
        let walks = Arc::new(Self {
            job: Job {
                stop: CancellationToken::default(),
                ..job.clone()
            },
            early_violation: early_violation.clone(),
            quota: Mutex::default(),
            quota_changed: Condvar::new(),
            outcome: OnceLock::new(),
        });
        let weak_walks = Arc::downgrade(&walks);
        // Without this thread, `complete_walks` runs them all.
        _ = create_thread_builder().spawn(move || {
            std::thread::sleep(START_DELAY);
            weak_walks.upgrade().map(|walks| walks.run_walks_once())
        });
        walks
    }

    pub fn raise_quota(&self, state_count: u128) {
        self.update_quota(|it| it.step_count = it.step_count.max(compute_quota(state_count)));
    }

    /// Returns once the walks of a search of `state_count` states have ended, or `stop` is cancelled.
    pub fn complete_walks(
        self: &Arc<Self>,
        state_count: u128,
        stop: &CancellationToken,
    ) -> Result<(), JobError> {
        if compute_quota(state_count) == 0 {
            return Ok(());
        }
        self.raise_quota(state_count);
        self.update_quota(|quota| quota.is_final = true);
        let walks = Arc::clone(self);
        stop.run_until_cancelled(MODEL_STACK_BYTES, move |_| walks.run_walks_once())
    }

    pub fn stop_walks(&self) {
        self.update_quota(|_| self.job.stop.cancel());
    }

    fn update_quota(&self, update: impl FnOnce(&mut Quota)) {
        update(&mut self.quota.lock().expect("no holder of the lock panics"));
        self.quota_changed.notify_all();
    }

    /// Waits until the quota exceeds `cost`, and returns false if it never will.
    fn wait_for_quota(&self, cost: u64) -> Result<bool, JobError> {
        let is_stopped = || self.job.stop.is_cancelled();
        let is_pending = |it: &mut Quota| cost >= it.step_count && !it.is_final && !is_stopped();
        let quota = (self.quota.lock())
            .and_then(|quota| self.quota_changed.wait_while(quota, is_pending))
            .expect("no holder of the lock panics");
        match is_stopped() {
            true => Err(JobError::Stopped),
            false => Ok(cost < quota.step_count),
        }
    }

    fn run_walks_once(&self) -> Result<(), JobError> {
        self.outcome.get_or_init(|| self.find_violation()).clone()
    }

    /// The model of the search has concrete steps too, since each of its states holds a representative.
    fn create_problem(&self) -> Arc<WalkProblem> {
        let mut problem = self.job.create_walk_problem(WalkOptions {
            max_depth: compute_max_depth(&self.job, MAX_WALK_WORDS),
            ..WalkOptions::default()
        });
        // A value that the search never needs must not change its layout, or end it at a limit.
        let failures = &self.job.compiled.model.get_description().failures;
        let limits = (0..failures.len() as u32).filter(|&id| failures[id as usize].is_limit);
        let fields = Arc::make_mut(&mut problem);
        fields.overflows.extend(limits);
        fields.reports_overflows = false;
        problem
    }

    fn find_violation(&self) -> Result<(), JobError> {
        let result = self.run_sequence();
        match self.job.stop.is_cancelled() {
            true => Err(JobError::Stopped),
            false => result,
        }
    }

    /// Whether a walk has a violation is decided before shrinking, which can arrive at an overflow or an
    /// evaluation limit instead.
    fn run_sequence(&self) -> Result<(), JobError> {
        self.wait_for_quota(0)?;
        let (job, problem) = (&self.job, &self.create_problem());
        let mut context = WalkContext::new(MEMORY_BYTES, 1, job.stop.clone());
        let (mut sequence, mut replay_cost) = (WalkSequence::new(problem, &context), 0);
        context.max_evaluation_work = Some(MAX_SHRINKING_WORK);
        while self.wait_for_quota(sequence.get_cost() + replay_cost)? {
            let Some((statistics, finding)) = sequence.run_walk().map_err(|_| JobError::Stopped)?
            else {
                continue;
            };
            let path = finding.counterexample;
            let base = job.finish_and_announce_walks(problem, &statistics, None, None)?;
            let confirm = |it: &Counterexample| {
                let result = job.add_violation(base.clone(), it, path.rules.len());
                let violation = select_violation(result.clone().map(|it| it.violation))?;
                Ok::<Option<RunResult>, JobError>(violation.and(result.ok()))
            };
            // The interpreter may be unable to pass a failure of a disjunct that the walk did not fire.
            let confirm_or_cut = |path: &Counterexample| {
                confirm(path).or_else(|_| {
                    cut_at_first_failure(problem, &context, path.clone())
                        .map_or(Ok(None), |prefix| confirm(&prefix))
                })
            };
            let Some(unshrunk) = confirm_or_cut(&path)? else {
                replay_cost += REPLAY_COST * path.states.len() as u64;
                continue;
            };
            drop(sequence);
            self.early_violation.store_unshrunk(unshrunk.clone());
            let shortest = RefCell::new(path.clone());
            let store_path = |it: &Counterexample| shortest.borrow_mut().clone_from(it);
            let shrunk = shrink_counterexample(problem, &context, path.clone(), &store_path);
            let result = confirm_or_cut(&shrunk.unwrap_or_else(|_| shortest.into_inner()))?;
            (self.early_violation).store_final(result.unwrap_or(unshrunk));
            break;
        }
        Ok(())
    }
}
