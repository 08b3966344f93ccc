//! Random walks beside a search, which announce a violation that the search may never reach.
//!
//! Every violation that they find is a verdict, and that of a finished search must not depend on time
//! or memory. So *timed* walks, which get a share of the time, run only if the search cannot miss their
//! violation. If a `VIEW` or `SYMMETRY` may hide one, the search has [*required*](required) walks.

mod required;
mod segments;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use fleetcheck_engine::{Resources, WalkProgress};
use fleetcheck_model::{CancellationToken, memory_shares};
use fleetcheck_simulation::{
    DEFAULT_MAX_DEPTH, Finding, WalkContext, WalkOptions, WalkProblem, WalkStatistics, Walker,
};

use self::required::RequiredWalks;
pub(crate) use self::segments::PassedSegments;
use crate::job::create_job;
use crate::{Job, JobError, MODEL_STACK_BYTES, RunResult};

/// A check that ends sooner takes no walks.
const START_DELAY: Duration = Duration::from_secs(2);
/// The walks get this share of the time of a member's threads, unless the search does not use it.
const TIME_SHARE: f64 = 0.05;
const LOWEST_PRIORITY: i32 = 19;
const SLICE: Duration = Duration::from_millis(10);
/// With less memory, a second model and its caches could exhaust what the search needs.
const MIN_MEMORY_LIMIT: u64 = 512 << 20;
/// Bounds the memory of one walk.
const MAX_WALK_WORDS: usize = 1 << 20;

/// The walks end when this is dropped.
pub(crate) struct BackgroundWalks(Arc<Shared>, Option<Arc<RequiredWalks>>);

/// The violation that any walks of a run have found first.
#[derive(Default)]
struct EarlyViolationSlot {
    first: OnceLock<WalkProgress>,
    /// Replaces an early violation that was stored during its shrinking.
    shrunk: OnceLock<WalkProgress>,
    /// Replaces both once all required walks have ended.
    least: OnceLock<WalkProgress>,
}

impl EarlyViolationSlot {
    fn store_unshrunk(&self, result: RunResult) {
        _ = self.first.set(result.into_walk_progress());
    }

    fn store_final(&self, result: RunResult) {
        let progress = result.into_walk_progress();
        _ = self.shrunk.set(progress.clone());
        _ = self.first.set(progress);
    }
}

struct Shared {
    job: Job,
    thread_count: usize,
    memory_limit: u64,
    start_time: Instant,
    stop: CancellationToken,
    /// Selects the seed, so that members take different walks.
    member: AtomicU64,
    has_peers: AtomicBool,
    is_member_idle: AtomicBool,
    spent_micros: AtomicU64,
    early_violation: Arc<EarlyViolationSlot>,
}

impl BackgroundWalks {
    pub fn start(job: &Job, resources: &Resources) -> Self {
        let (stop, early_violation) = (CancellationToken::default(), Arc::default());
        let required_walks =
            needs_required_walks(job).then(|| RequiredWalks::new(job, resources, &early_violation));
        let shared = Arc::new(Shared {
            job: Job {
                stop: stop.clone(),
                ..job.clone()
            },
            thread_count: resources.thread_count,
            memory_limit: resources.memory_limit,
            start_time: Instant::now(),
            stop,
            member: AtomicU64::new(0),
            has_peers: AtomicBool::new(false),
            is_member_idle: AtomicBool::new(false),
            spent_micros: AtomicU64::new(0),
            early_violation,
        });
        let walks = Self(shared, required_walks);
        if let Some(earlier) = &job.spec.adjustments.early_violation {
            walks.adopt_early_violation(earlier.to_result().into_walk_progress());
            walks.stop_walks();
        } else if can_take_timed_walks(job) && resources.memory_limit >= MIN_MEMORY_LIMIT {
            let shared = Arc::downgrade(&walks.0);
            // The search does not need the walks, so it also runs if no thread can start.
            _ = create_thread_builder().spawn(move || run_after_delay(&shared));
        }
        walks
    }

    pub fn set_member(&self, member: usize, member_count: usize) {
        self.0.has_peers.store(member_count > 1, Relaxed);
        self.0.member.store(member as u64, Relaxed);
        (self.1.iter()).for_each(|walks| walks.set_member(member, member_count));
    }

    /// While the search leaves this member idle, the walks use all of its threads.
    pub fn set_idle(&self, is_idle: bool) {
        self.0.is_member_idle.store(is_idle, Relaxed);
    }

    /// Records that the closed levels of the search hold `state_count` states, and that some member has run `passed`.
    pub fn record_progress(&self, state_count: u128, passed: &PassedSegments) {
        (self.1.iter()).for_each(|walks| walks.record_progress(state_count, passed));
    }

    pub fn get_passed_segments(&self) -> PassedSegments {
        (self.1.as_ref()).map_or_else(Default::default, |walks| walks.get_passed_segments())
    }

    /// Whether the search has ended, and the verdict waits for walks.
    pub fn is_awaited(&self) -> bool {
        self.1.as_ref().is_some_and(|walks| walks.is_awaited())
    }

    /// Waits for the required walks of a search that has ended at `state_count` states without a violation.
    pub fn complete_required_walks(
        &self,
        state_count: u128,
        stop: &CancellationToken,
    ) -> Result<(), JobError> {
        match (self.1.as_ref()).map(|it| it.complete_walks(state_count, stop)) {
            Some(Ok(Some(result))) => {
                _ = self
                    .0
                    .early_violation
                    .least
                    .set(result.into_walk_progress())
            }
            Some(Err(error)) if self.get_early_violation().is_none() => return Err(error),
            _ => {}
        }
        Ok(())
    }

    pub fn get_early_violation(&self) -> Option<&WalkProgress> {
        let early_violation = &self.0.early_violation;
        (early_violation.least.get())
            .or(early_violation.shrunk.get())
            .or(early_violation.first.get())
    }

    /// Keeps the first early violation of any member, and ends the timed walks unless they have found it.
    /// Required walks go on, so that a new member 0 arrives at the same shrunk schedule.
    pub fn adopt_early_violation(&self, early_violation: WalkProgress) {
        if self.0.early_violation.first.set(early_violation).is_ok() {
            self.stop_timed_walks();
        }
    }

    pub fn stop_timed_walks(&self) {
        self.0.stop.cancel();
    }

    fn stop_walks(&self) {
        self.stop_timed_walks();
        self.1.as_ref().inspect(|walks| walks.stop_walks());
    }
}

impl Drop for BackgroundWalks {
    fn drop(&mut self) {
        self.stop_walks();
    }
}

/// A walk reaches a state at another `TLCGet("level")` than the search does, and one in the graph of the views is no behaviour.
fn can_take_walks(job: &Job) -> bool {
    job.settings.witness.is_none()
        && !job.spec.adjustments.needs_view_graph
        && !job.model.get_source().has_level_variable()
}

/// Whether the model identifies states by a symmetry or a view, which the user may have declared wrongly.
fn merges_states(job: &Job) -> bool {
    let description = job.compiled.model.get_description();
    description.key_word_count.is_some() || job.compiled.encoding.is_symmetric()
}

/// Whether the run can end as verified although a reachable state has a violation.
fn can_hide_violation(job: &Job) -> bool {
    // The search for liveness then repeats this one without symmetry.
    let is_repeated = job.settings.defers_liveness && !job.model.get_source().has_view();
    merges_states(job) && !is_repeated && !job.compiled.encoding.is_symmetry_proved()
}

fn needs_required_walks(job: &Job) -> bool {
    can_take_walks(job) && can_hide_violation(job)
}

fn can_take_timed_walks(job: &Job) -> bool {
    can_take_walks(job) && !can_hide_violation(job)
}

/// Returns the depth limit of walks beside the search of `job` that may hold `max_word_count` words.
fn compute_max_depth(job: &Job, max_word_count: usize) -> u32 {
    let word_count = job.compiled.model.get_description().word_count;
    (job.spec.options.max_depth.unwrap_or(u32::MAX))
        .min(DEFAULT_MAX_DEPTH.min((max_word_count / word_count) as u32))
}

fn create_thread_builder() -> std::thread::Builder {
    let builder = std::thread::Builder::new().name("walks".to_owned());
    builder.stack_size(MODEL_STACK_BYTES)
}

fn run_after_delay(shared: &Weak<Shared>) {
    std::thread::sleep(START_DELAY);
    match shared.upgrade().map(|shared| shared.find_violation()) {
        None | Some(Ok(())) => {}
        // The search reports it too, if it gets that far.
        Some(Err(error)) => tracing::debug!("the random walks have ended: {error}"),
    }
}

impl Shared {
    fn find_violation(&self) -> Result<(), JobError> {
        // A member that is late delays all others, so the walks take the time at the barriers.
        if self.has_peers.load(Relaxed)
            && let Err(error) = rustix::process::nice(LOWEST_PRIORITY)
        {
            tracing::warn!(%error, "cannot lower the priority of the random walks");
        }
        let options = WalkOptions {
            seed: self.member.load(Relaxed),
            max_depth: compute_max_depth(&self.job, MAX_WALK_WORDS),
            ..WalkOptions::default()
        };
        let mut spec = self.job.spec.create_simulation(options);
        spec.options.thread_count = Some(1);
        let compile = |spec| self.run_within_share(|| create_job(spec, self.stop.clone()))?;
        // A model that identifies states by a symmetry or a view has no concrete steps.
        let mut job = match merges_states(&self.job) {
            true => compile(spec.clone())?,
            false => self.job.clone(),
        };
        loop {
            let problem = job.create_walk_problem(options);
            // The search may miss a failure, so only required walks report one.
            let is_reported = |finding: &Finding| {
                !can_hide_violation(&self.job)
                    || (job.compiled.find_failure(&finding.counterexample))
                        .is_none_or(|failure| problem.overflows.contains(&failure))
            };
            let (statistics, finding) = self.run_threads(&problem, &is_reported)?;
            let announce = &|result| self.early_violation.store_unshrunk(result);
            let result = job.finish_and_announce_walks(
                &problem,
                &statistics,
                Some(finding),
                Some(announce),
            )?;
            let Some(adjustments) = result.restart else {
                if result.violation.is_some() {
                    self.early_violation.store_final(result);
                }
                return Ok(());
            };
            job = compile(spec.replace_adjustments(adjustments))?;
        }
    }

    /// Waits until the walks have used less than their share, and charges `work` to it.
    fn run_within_share<T>(&self, work: impl FnOnce() -> T) -> Result<T, JobError> {
        let rate = TIME_SHARE * self.thread_count as f64;
        loop {
            let earned_micros = self.start_time.elapsed().mul_f64(rate).as_micros() as u64;
            if self.stop.is_cancelled() {
                return Err(JobError::Stopped);
            } else if self.is_member_idle.load(Relaxed) {
                return Ok(work());
            } else if self.spent_micros.load(Relaxed) < earned_micros {
                let (start_time, result) = (Instant::now(), work());
                (self.spent_micros).fetch_add(start_time.elapsed().as_micros() as u64, Relaxed);
                return Ok(result);
            }
            std::thread::sleep(2 * SLICE);
        }
    }

    /// Returns the first finding of any thread that `is_reported`, and the walks of its batch.
    fn run_threads(
        &self,
        problem: &Arc<WalkProblem>,
        is_reported: &(dyn Fn(&Finding) -> bool + Sync),
    ) -> Result<(WalkStatistics, Finding), JobError> {
        let busy_count = (TIME_SHARE * self.thread_count as f64).ceil() as usize;
        let memory_limit = memory_shares::BACKGROUND_WALKS.compute_bytes(self.memory_limit);
        let context = &WalkContext::new(memory_limit, self.thread_count, self.stop.clone());
        let (outcome, next_batch) = (&OnceLock::new(), &AtomicU64::new(0));
        let run_thread = move |index: usize| {
            let mut walker = None;
            while outcome.get().is_none() && !self.stop.is_cancelled() {
                if index >= busy_count && !self.is_member_idle.load(Relaxed) {
                    walker = None;
                    std::thread::sleep(10 * SLICE);
                    continue;
                }
                let walker = walker.get_or_insert_with(|| Walker::new(problem, context));
                let run_slice = || walker.find_violation(next_batch, Instant::now() + SLICE);
                if let Ok(Ok(Some(found))) = self.run_within_share(run_slice)
                    && is_reported(&found.1)
                {
                    _ = outcome.set(found);
                }
            }
        };
        std::thread::scope(|scope| {
            for index in 1..self.thread_count {
                _ = create_thread_builder().spawn_scoped(scope, move || run_thread(index));
            }
            run_thread(0);
        });
        outcome.get().cloned().ok_or(JobError::Stopped)
    }
}
