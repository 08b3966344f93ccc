//! The walks that are part of the verdict of a search whose `VIEW` or `SYMMETRY` may hide a violation.
//!
//! They are fixed [segments](super::segments), up to a quota that grows with the states of the search. No walk
//! starts beyond the current quota, and a search without a violation waits for all within its last one. So a
//! violation that any attempt of a run finds is found by every attempt that finishes.
//!
//! Members tell each other only which segments have passed. At the end, member 0 runs all others itself, so the
//! violation is that of the least segment, whichever members are lost.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_engine::{Counterexample, Resources};
use fleetcheck_model::{CancellationToken, WaitError};
use fleetcheck_simulation::{
    WalkContext, WalkOptions, WalkProblem, WalkSequence, cut_at_first_failure,
    shrink_counterexample,
};
use parking_lot::{Condvar, Mutex};

use super::segments::{self, PassedSegments};
use super::{EarlyViolationSlot, compute_max_depth, create_thread_builder};
use crate::conclusion::simulation::select_violation;
use crate::{Job, JobError, MODEL_STACK_BYTES, RunResult};

/// A search that finds a violation sooner takes no walks.
const START_DELAY: Duration = Duration::from_millis(100);
/// Of one segment and its shrinking. Their cost depends on the size of the caches, so this does not follow the memory limit.
const MEMORY_BYTES: u64 = 8 << 20;
/// Each thread beyond the first needs this much of the memory limit.
const MEMORY_LIMIT_PER_THREAD: u64 = 512 << 20;
const MAX_WALK_WORDS: usize = 1 << 17;
/// Shrinking ends at an evaluation that needs more nodes and elements.
const MAX_SHRINKING_WORK: u64 = 1 << 20;
/// The cost of one step in the interpreter, in steps of a walk.
const REPLAY_COST: u64 = 16;

#[derive(Default)]
struct Schedule {
    quota: u64,
    /// The search has ended, and this member needs the outcome of every segment.
    is_final: bool,
    member: usize,
    member_count: usize,
    passed: PassedSegments,
    /// The segments that a thread of this member has taken.
    taken: BTreeSet<u32>,
    running_count: usize,
    /// The least segment of this member that has a violation or an error.
    outcome: Option<(u32, Result<RunResult, JobError>)>,
}

impl Schedule {
    fn is_needed(&self, segment: u32) -> bool {
        !self.passed.contains(segment) && self.outcome.as_ref().is_none_or(|it| segment < it.0)
    }

    fn take_segment(&mut self) -> Option<u32> {
        let segment = segments::iterate_segments(self.quota).find(|&segment| {
            self.is_needed(segment)
                && !self.taken.contains(&segment)
                && (self.is_final
                    || segments::select_member(segment, self.member_count) == self.member)
        })?;
        self.taken.insert(segment);
        Some(segment)
    }
}

pub(super) struct RequiredWalks {
    /// Its cancellation token ends only the walks.
    job: Job,
    early_violation: Arc<EarlyViolationSlot>,
    start_time: Instant,
    max_thread_count: usize,
    schedule: Mutex<Schedule>,
    schedule_changed: Condvar,
}

impl RequiredWalks {
    pub fn new(
        job: &Job,
        resources: &Resources,
        early_violation: &Arc<EarlyViolationSlot>,
    ) -> Arc<Self> {
        let affordable_count = 1 + (resources.memory_limit / MEMORY_LIMIT_PER_THREAD) as usize;
        Arc::new(Self {
            job: Job {
                stop: CancellationToken::default(),
                ..job.clone()
            },
            early_violation: early_violation.clone(),
            start_time: Instant::now(),
            max_thread_count: resources.thread_count.min(affordable_count),
            schedule: Mutex::new(Schedule {
                member_count: 1,
                ..Schedule::default()
            }),
            schedule_changed: Condvar::new(),
        })
    }

    pub fn set_member(&self, member: usize, member_count: usize) {
        let schedule = &mut *self.schedule.lock();
        (schedule.member, schedule.member_count) = (member, member_count);
    }

    pub fn get_passed_segments(&self) -> PassedSegments {
        self.schedule.lock().passed.clone()
    }

    /// Records that the search has `state_count` states, and that some member has run the segments `passed`.
    pub fn record_progress(self: &Arc<Self>, state_count: u128, passed: &PassedSegments) {
        self.update_schedule(|schedule| {
            schedule.quota = schedule.quota.max(segments::compute_quota(state_count));
            schedule.passed.merge(passed);
        });
    }

    /// Whether the search has ended, and the verdict waits for walks.
    pub fn is_awaited(&self) -> bool {
        let schedule = self.schedule.lock();
        schedule.is_final && schedule.running_count > 0
    }

    /// Returns the violation of the walks of a search of `state_count` states, once they have ended. Fails if `stop` is cancelled.
    pub fn complete_walks(
        self: &Arc<Self>,
        state_count: u128,
        stop: &CancellationToken,
    ) -> Result<Option<RunResult>, JobError> {
        let quota = segments::compute_quota(state_count);
        if quota == 0 {
            return Ok(None);
        }
        self.update_schedule(|it| (it.quota, it.is_final) = (it.quota.max(quota), true));
        let walks = Arc::clone(self);
        stop.run_until_cancelled(MODEL_STACK_BYTES, move |_| {
            let schedule = &mut walks.schedule.lock();
            (walks.schedule_changed).wait_while(schedule, |it| it.running_count > 0);
            walks.check_stop()?;
            match schedule.take_segment() {
                Some(_) => Err(JobError::Internal(
                    "cannot start a thread for random walks".to_owned(),
                )),
                None => schedule.outcome.clone().map(|it| it.1).transpose(),
            }
        })
    }

    pub fn stop_walks(&self) {
        let _schedule = self.schedule.lock();
        self.job.stop.cancel();
        self.schedule_changed.notify_all();
    }

    fn check_stop(&self) -> Result<(), JobError> {
        match self.job.stop.is_cancelled() {
            true => Err(JobError::Stopped),
            false => Ok(()),
        }
    }

    /// Applies `update`, and starts threads for the segments that are then due.
    fn update_schedule(self: &Arc<Self>, update: impl FnOnce(&mut Schedule)) {
        let schedule = &mut *self.schedule.lock();
        update(schedule);
        self.schedule_changed.notify_all();
        while schedule.running_count < self.max_thread_count
            && self.check_stop().is_ok()
            && let Some(segment) = schedule.take_segment()
        {
            let walks = Arc::clone(self);
            if (create_thread_builder().spawn(move || walks.run_thread(segment))).is_err() {
                schedule.taken.remove(&segment);
                break;
            }
            schedule.running_count += 1;
        }
    }

    fn run_thread(self: &Arc<Self>, segment: u32) {
        let is_delayed = |it: &mut Schedule| !it.is_final && self.check_stop().is_ok();
        (self.schedule_changed).wait_while_until(
            &mut self.schedule.lock(),
            is_delayed,
            self.start_time + START_DELAY,
        );
        let run_segment = std::panic::AssertUnwindSafe(|| self.run_segment(segment));
        let result = std::panic::catch_unwind(run_segment)
            .unwrap_or_else(|_| Err(WaitError::Panicked.into()));
        self.update_schedule(|schedule| {
            schedule.running_count -= 1;
            if let Some(outcome) = result.transpose().filter(|_| schedule.is_needed(segment)) {
                schedule.outcome = Some((segment, outcome));
            }
        });
    }

    /// Waits until the quota includes a walk of `segment` that starts after `cost` of its steps. Returns false if it never will.
    fn wait_for_quota(&self, segment: u32, cost: u64) -> Result<bool, JobError> {
        let (steps, schedule) = (segments::get_steps(segment), &mut self.schedule.lock());
        let start = steps.start + cost;
        if start >= steps.end {
            schedule.passed.insert(segment);
        }
        self.schedule_changed.wait_while(schedule, |it| {
            start >= it.quota && !it.is_final && it.is_needed(segment) && self.check_stop().is_ok()
        });
        self.check_stop()?;
        Ok(start < schedule.quota && schedule.is_needed(segment))
    }

    /// The model of the search has concrete steps too, since each of its states holds a representative.
    fn create_problem(&self, segment: u32) -> Arc<WalkProblem> {
        let mut problem = self.job.create_walk_problem(WalkOptions {
            seed: segment.into(),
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

    /// Whether a walk has a violation is decided before shrinking, which can arrive at an overflow or an
    /// evaluation limit instead.
    fn run_segment(&self, segment: u32) -> Result<Option<RunResult>, JobError> {
        self.check_stop()?;
        let (job, problem) = (&self.job, &self.create_problem(segment));
        let mut context = WalkContext::new(MEMORY_BYTES, 1, job.stop.clone());
        let (mut sequence, mut replay_cost) = (WalkSequence::new(problem, &context), 0);
        context.max_evaluation_work = Some(MAX_SHRINKING_WORK);
        while self.wait_for_quota(segment, sequence.get_cost() + replay_cost)? {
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
            self.check_stop()?;
            let result = result.unwrap_or(unshrunk);
            self.early_violation.store_final(result.clone());
            return Ok(Some(result));
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RunSpec, SourceFile, prepare};

    /// Its quota has 10 segments, of which member 1 of 2 runs only segment 8.
    const STATE_COUNT: u128 = 28_000_000;

    /// Returns the walks of both members of a run in which `hidden` violates the invariant at `limit`.
    fn create_members(limit: u32, thread_count: usize) -> [Arc<RequiredWalks>; 2] {
        let module = format!(
            r"---- MODULE Hide ---- EXTENDS Naturals VARIABLES shown, hidden
            Init == shown = 0 /\ hidden = 0  View == shown  Safe == hidden # {limit}
            Next == \E step \in 1..3 : shown' = (shown + step) % 7 /\ hidden' = (hidden + step) % 50
            ===="
        );
        let mut spec = RunSpec::new("Hide.tla", &module);
        spec.config = Some(SourceFile {
            name: "Hide.cfg".to_owned(),
            text: "INIT Init NEXT Next VIEW View INVARIANT Safe".to_owned(),
        });
        let (job, resources) = (
            prepare(&spec).unwrap(),
            Resources::new(thread_count, 1 << 32),
        );
        [0, 1].map(|member| {
            let walks = RequiredWalks::new(&job, &resources, &Arc::default());
            walks.set_member(member, 2);
            walks
        })
    }

    /// Returns the segments that `walks` has taken beside a search of [`STATE_COUNT`] states.
    fn run_beside_search(walks: &Arc<RequiredWalks>, passed: &PassedSegments) -> Vec<u32> {
        walks.record_progress(STATE_COUNT, passed);
        let schedule = &mut walks.schedule.lock();
        (walks.schedule_changed).wait_while(schedule, |it| it.running_count > 0);
        Vec::from_iter(schedule.taken.clone())
    }

    fn complete_walks(walks: &Arc<RequiredWalks>) -> Option<RunResult> {
        (walks.complete_walks(STATE_COUNT, &CancellationToken::default())).unwrap()
    }

    #[test]
    fn member_0_finally_runs_only_the_segments_that_no_member_has_reported() {
        for is_reported in [false, true] {
            let [first, second] = create_members(99, 2);
            assert_eq!(run_beside_search(&second, &PassedSegments::default()), [8]);
            let mut passed = second.get_passed_segments();
            if !is_reported {
                passed = PassedSegments::default();
            }
            (0..7).for_each(|segment| passed.insert(segment));
            assert_eq!(run_beside_search(&first, &passed), [7, 9]);
            assert!(complete_walks(&first).is_none());
            assert_eq!(first.schedule.lock().taken.contains(&8), !is_reported);
            assert!((0..10).all(|segment| first.get_passed_segments().contains(segment)));
        }
    }

    #[test]
    fn the_violation_is_that_of_the_least_segment_on_any_member_and_threads() {
        let get_violation = |walks| complete_walks(walks).unwrap().violation.unwrap();
        let [sequential, _] = &create_members(40, 1);
        let expected = get_violation(sequential);
        assert_eq!(sequential.schedule.lock().taken.len(), 1);
        let [first, second] = &create_members(40, 4);
        assert_eq!(run_beside_search(second, &PassedSegments::default()), [8]);
        assert!(!second.get_passed_segments().contains(8));
        assert_eq!(
            [first, second].map(get_violation),
            [expected.clone(), expected]
        );
        assert_eq!(second.schedule.lock().outcome.as_ref().unwrap().0, 0);
    }
}
