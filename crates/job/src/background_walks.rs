//! Random walks beside a search, which announce a violation that the search may never reach.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use fleetcheck_engine::{Resources, WalkProgress};
use fleetcheck_frontend::StopFlag;
use fleetcheck_simulation::{
    DEFAULT_MAX_DEPTH, Finding, WalkContext, WalkOptions, WalkProblem, WalkStatistics, Walker,
};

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
const MEMORY_DIVISOR: u64 = 16;
/// Bounds the memory of one walk.
const MAX_WALK_WORDS: usize = 1 << 20;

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
        }));
        let earlier = job.spec.adjustments.announcement.as_deref();
        if let Some(result) = earlier.and_then(|json| serde_json::from_str(json).ok()) {
            walks.adopt_announcement(RunResult::into_walk_progress(result));
        } else if can_take_walks(job) && resources.memory_limit >= MIN_MEMORY_LIMIT {
            // They reach values that the search never does.
            if let Some(lease) = &resources.memory_lease
                && merges_states(job)
            {
                lease.attach_walks(&walks.0.stop);
            }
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

/// A walk reaches a state at another `TLCGet("level")` than the search does.
fn can_take_walks(job: &Job) -> bool {
    job.settings.witness.is_none() && !job.model.get_source().has_level_variable()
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
        let description = self.job.compiled.model.get_description();
        let max_depth = (self.job.spec.options.max_depth.unwrap_or(u32::MAX))
            .min(DEFAULT_MAX_DEPTH.min((MAX_WALK_WORDS / description.word_count) as u32));
        let options = WalkOptions {
            seed: self.member.load(Relaxed),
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
            let (statistics, finding) = self.run_threads(&problem)?;
            // An evaluation that fails in one state of an orbit need not fail in the one that the search keeps.
            let is_provisional = merges_states(&self.job)
                && (!self.job.model.get_source().has_sound_equivalence()
                    || job.compiled.find_failure(&finding.counterexample).is_some());
            let create_progress = |mut result: RunResult| {
                (result.simulation.iter_mut()).for_each(|it| it.is_provisional = is_provisional);
                result.into_walk_progress()
            };
            let announce = &|result| _ = self.announcement.set(create_progress(result));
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
                        .set(create_progress(result.clone()));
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
