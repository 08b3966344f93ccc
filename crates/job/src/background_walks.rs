//! Random walks beside a search, which announce a violation that the search may never reach.

mod quota;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use fleetcheck_engine::{Resources, WalkProgress};
use fleetcheck_frontend::{StopFlag, Value};
use fleetcheck_simulation::{
    DEFAULT_MAX_DEPTH, Finding, WalkContext, WalkOptions, WalkProblem, WalkStatistics, Walker,
};

use self::quota::WalkQuota;
use crate::job::create_job;
use crate::stop::run_until_stopped;
use crate::{Job, JobError, MODEL_STACK_BYTES, RunResult};

const START_DELAY: Duration = Duration::from_secs(2);
/// The walks get this share of the time of a member's threads, unless the search does not use it.
const TIME_SHARE: f64 = 0.05;
const LOWEST_PRIORITY: i32 = 19;
const SLICE: Duration = Duration::from_millis(10);
/// With less memory, a second model and its caches could exhaust what the search needs.
const MIN_MEMORY_LIMIT: u64 = 512 << 20;
const MEMORY_DIVISOR: u64 = 16;
/// Bounds the memory of one walk.
const MAX_WALK_WORDS: usize = 1 << 20;
/// Under a view, a walk ends at a state with this many values more than twice those of the first successor.
/// A history that the view hides grows with every step, and so do the time and the memory of a step.
const MAX_ADDED_VALUE_COUNT: usize = 128;

/// The walks end when this is dropped.
pub(crate) struct BackgroundWalks(Arc<Shared>);

struct Shared {
    job: Job,
    thread_count: usize,
    memory_limit: u64,
    start_time: Instant,
    stop: StopFlag,
    /// Selects the seed, so that members take different walks.
    member: AtomicU64,
    has_peers: AtomicBool,
    is_member_idle: AtomicBool,
    spent_micros: AtomicU64,
    announcement: OnceLock<WalkProgress>,
    /// Replaces an announcement that was made during its shrinking.
    shrunk_announcement: OnceLock<WalkProgress>,
    /// Present if the search can miss a violation, so that the walks are part of the verdict.
    quota: Option<WalkQuota>,
    /// Set when the walks end, by the thread that has run them.
    ending: OnceLock<Result<(), JobError>>,
}

impl BackgroundWalks {
    pub fn start(job: &Job, resources: &Resources) -> Self {
        let stop = StopFlag::default();
        let walks = Self(Arc::new(Shared {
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
            announcement: OnceLock::new(),
            shrunk_announcement: OnceLock::new(),
            quota: (can_take_walks(job) && merges_states(job)).then(WalkQuota::default),
            ending: OnceLock::new(),
        }));
        let earlier = job.spec.adjustments.announcement.as_deref();
        if let Some(result) = earlier.and_then(|json| serde_json::from_str(json).ok()) {
            walks.adopt_announcement(RunResult::into_walk_progress(result));
        } else if can_take_walks(job) && resources.memory_limit >= MIN_MEMORY_LIMIT {
            let shared = Arc::downgrade(&walks.0);
            // The search does not need the walks, so it also runs if no thread can start.
            _ = create_thread_builder().spawn(move || run_after_delay(&shared));
        }
        walks
    }

    pub fn set_member(&self, member: usize, member_count: usize) {
        self.0.has_peers.store(member_count > 1, Relaxed);
        self.0.member.store(member as u64, Relaxed);
    }

    /// While the search leaves this member idle, the walks use all of its threads.
    pub fn set_idle(&self, is_idle: bool) {
        self.0.is_member_idle.store(is_idle, Relaxed);
    }

    /// Records that the search has found `state_count` states so far.
    pub fn record_progress(&self, state_count: u128) {
        (self.0.quota.as_ref()).inspect(|quota| quota.raise_limit(state_count));
    }

    /// Runs the remaining walks of a search that has verified `state_count` states, if they are part of
    /// the verdict.
    pub fn complete_walks(&self, state_count: u128, stop: &StopFlag) -> Result<(), JobError> {
        let Some(quota) = &self.0.quota else {
            return Ok(());
        };
        quota.finalize_limit(state_count);
        let shared = Arc::clone(&self.0);
        match run_until_stopped(stop, move || shared.run_walks_once()) {
            // An evaluation limit ends the walks at the same step in every run.
            Err(JobError::Invalid(_)) => Ok(()),
            Err(JobError::Stopped) if self.get_announcement().is_some() => Ok(()),
            result => result,
        }
    }

    pub fn get_announcement(&self) -> Option<&WalkProgress> {
        (self.0.shrunk_announcement.get()).or(self.0.announcement.get())
    }

    /// Keeps the first announcement of any member, and ends the walks unless they have made it.
    pub fn adopt_announcement(&self, announcement: WalkProgress) {
        if self.0.announcement.set(announcement).is_ok() {
            self.stop_walks();
        }
    }

    pub fn stop_walks(&self) {
        self.0.stop.store(true, Relaxed);
    }
}

impl Drop for BackgroundWalks {
    fn drop(&mut self) {
        self.stop_walks();
    }
}

/// A walk reaches a state at another `TLCGet("level")` than the search does, so its violation may be none of the search.
fn can_take_walks(job: &Job) -> bool {
    job.settings.witness.is_none() && !job.compiled.encoding.has_level_variable()
}

/// Whether the model identifies states by a symmetry or a view, which the user may have declared wrongly.
fn merges_states(job: &Job) -> bool {
    let description = job.compiled.model.get_description();
    description.key_word_count.is_some() || job.compiled.encoding.is_symmetric()
}

fn create_thread_builder() -> std::thread::Builder {
    let builder = std::thread::Builder::new().name("walks".to_owned());
    builder.stack_size(MODEL_STACK_BYTES)
}

fn run_after_delay(shared: &Weak<Shared>) {
    std::thread::sleep(START_DELAY);
    match shared.upgrade().map(|shared| shared.run_walks_once()) {
        None | Some(Ok(()) | Err(JobError::Stopped)) => {}
        // The search reports it too, if it gets that far.
        Some(Err(error)) => tracing::debug!("the random walks have ended: {error}"),
    }
}

impl Shared {
    /// Runs the walks, or waits for the thread that runs them.
    fn run_walks_once(&self) -> Result<(), JobError> {
        self.ending.get_or_init(|| self.find_violation()).clone()
    }

    /// Returns whether another walk follows those that have visited `visited_count` states.
    fn wait_for_quota(&self, visited_count: u64) -> Result<bool, JobError> {
        let poll_quota = |quota: &WalkQuota| quota.poll_next_walk(visited_count, 2 * SLICE);
        while !self.stop.load(Relaxed) {
            if let Some(has_next) = self.quota.as_ref().map_or(Some(true), poll_quota) {
                return Ok(has_next);
            }
        }
        Err(JobError::Stopped)
    }

    fn find_violation(&self) -> Result<(), JobError> {
        if !self.wait_for_quota(0)? {
            return Ok(());
        }
        // A member that is late delays all others, so the walks take the time at the barriers,
        // unless the verdict waits for them.
        if self.has_peers.load(Relaxed)
            && self.quota.is_none()
            && let Err(error) = rustix::process::nice(LOWEST_PRIORITY)
        {
            tracing::warn!(%error, "cannot lower the priority of the random walks");
        }
        let description = self.job.compiled.model.get_description();
        let max_depth = (self.job.spec.options.max_depth.unwrap_or(u32::MAX))
            .min(DEFAULT_MAX_DEPTH.min((MAX_WALK_WORDS / description.word_count) as u32));
        let options = WalkOptions {
            seed: (self.quota.as_ref()).map_or(self.member.load(Relaxed), |_| 0),
            max_depth,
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
            let found = match self.quota {
                Some(_) => self.run_sequence(&job, &problem)?,
                None => Some(self.run_threads(&problem)?),
            };
            let Some((statistics, finding)) = found else {
                return Ok(());
            };
            let announce = &|it: RunResult| _ = self.announcement.set(it.into_walk_progress());
            let result = job.finish_and_announce_walks(
                &problem,
                &statistics,
                Some(finding),
                Some(announce),
            )?;
            let Some(adjustments) = result.restart else {
                if result.violation.is_some() {
                    _ = self
                        .shrunk_announcement
                        .set(result.clone().into_walk_progress());
                    announce(result);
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
            if self.stop.load(Relaxed) {
                return Err(JobError::Stopped);
            } else if self.is_member_idle.load(Relaxed)
                || self.quota.as_ref().is_some_and(WalkQuota::is_final)
            {
                return Ok(work());
            } else if self.spent_micros.load(Relaxed) < earned_micros {
                let (start_time, result) = (Instant::now(), work());
                (self.spent_micros).fetch_add(start_time.elapsed().as_micros() as u64, Relaxed);
                return Ok(result);
            }
            std::thread::sleep(2 * SLICE);
        }
    }

    /// Returns the first finding of the walks within the quota, and the walks of its batch.
    fn run_sequence(
        &self,
        job: &Job,
        problem: &Arc<WalkProblem>,
    ) -> Result<Option<(WalkStatistics, Finding)>, JobError> {
        let context = WalkContext::new(self.memory_limit / MEMORY_DIVISOR, 1, self.stop.clone());
        let mut walker = Walker::new(problem, &context);
        if self.job.compiled.encoding.has_view() {
            let (compiled, first_count) = (job.compiled.clone(), OnceLock::new());
            walker.set_final_states(move |state| {
                let values = compiled.encoding.decode_state(state);
                let count: usize = values.iter().map(Value::count_values).sum();
                count > 2 * first_count.get_or_init(|| count) + MAX_ADDED_VALUE_COUNT
            });
        }
        let (next_batch, mut visited_count) = (AtomicU64::new(0), 0);
        while self.wait_for_quota(visited_count)? {
            let run_walk = || walker.run_next_walk(&next_batch, &mut visited_count);
            if let Some(found) =
                (self.run_within_share(run_walk)?).map_err(|_| JobError::Stopped)?
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Returns the first finding of any thread, and the walks of its batch.
    fn run_threads(
        &self,
        problem: &Arc<WalkProblem>,
    ) -> Result<(WalkStatistics, Finding), JobError> {
        let busy_count = (TIME_SHARE * self.thread_count as f64).ceil() as usize;
        let memory_limit = self.memory_limit / MEMORY_DIVISOR;
        let context = &WalkContext::new(memory_limit, self.thread_count, self.stop.clone());
        let (outcome, next_batch) = (&OnceLock::new(), &AtomicU64::new(0));
        let run_thread = move |index: usize| {
            let mut walker = None;
            while outcome.get().is_none() && !self.stop.load(Relaxed) {
                if index >= busy_count && !self.is_member_idle.load(Relaxed) {
                    walker = None;
                    std::thread::sleep(10 * SLICE);
                    continue;
                }
                let walker = walker.get_or_insert_with(|| Walker::new(problem, context));
                let run_slice = || walker.find_violation(next_batch, Instant::now() + SLICE);
                if let Ok(Ok(Some(found))) = self.run_within_share(run_slice) {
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
