//! How many workers a run can use, and which ones it is allotted.

use std::collections::BTreeSet;
use std::time::Duration;

use fleetcheck_engine::Progress;

use crate::message::WorkerId;
use crate::status::LevelTiming;

/// A run that keeps its members busy for this long asks for more.
const GROWTH_INTERVAL: Duration = Duration::from_millis(250);
pub const FIRST_GROWTH_FACTOR: usize = 16;
/// Each growth costs an epoch, so a run that keeps several members busy takes a larger step, and so
/// does one with this many entries queued.
const GROWTH_FACTOR: usize = 64;
const MIN_WIDE_QUEUE_LENGTH: u64 = 16_000;
/// A run also grows if it has queued this many entries per member, and twice as many as it has stored:
/// its next levels will be far longer than an epoch, whatever its barriers cost so far.
const MIN_STEEP_QUEUE_LENGTH: u64 = 16_000;
/// Members are busy if they compute for this share of the time.
const MIN_BUSY_SHARE: f64 = 0.5;
/// After `LONG_EPOCH`, the cost of one more epoch is negligible, and this share is enough.
const MIN_BUSY_SHARE_OF_LONG_EPOCH: f64 = 0.2;
const LONG_EPOCH: Duration = Duration::from_secs(5);

/// Returns the workers that a run asks for when its `member_count` members are busy.
pub fn select_demand(member_count: usize, progress: &Progress) -> usize {
    match member_count == 1 && progress.queued_count < MIN_WIDE_QUEUE_LENGTH {
        true => FIRST_GROWTH_FACTOR,
        false => member_count * GROWTH_FACTOR,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Every run starts on one worker, beside whatever else runs there.
    Small,
    /// The run competes for a share: workers that no other large run is allotted.
    Large,
    /// The run has exhausted a share, and waits to have every worker to itself.
    Exclusive,
}

pub struct Claim {
    pub class: Class,
    /// The number of workers that the run can use.
    pub demand: usize,
    /// The width beyond which the turnover of token workers would slow the run down.
    pub max_width: usize,
    /// The workers that should be the members.
    pub workers: BTreeSet<WorkerId>,
    /// Whether `workers` is a share. If not, it holds at most one worker, the host.
    pub has_share: bool,
    /// The run is too large for a worker that other runs use.
    pub needs_share: bool,
    pub is_time_sliced: bool,
    /// The time for which the run computed before it last left the queue.
    pub earlier_service_time: Duration,
    /// The highest priority of the runs from which this one may take workers, although it has no higher one.
    pub preempted_priority: Option<i8>,
    /// When the run last returned to the queue.
    pub suspended_at: Duration,
    /// When the run last left the queue.
    pub started_at: Duration,
    /// Whether another run has used one of the members since then.
    pub has_shared_worker: bool,
    /// The run does not leave the queue until the other runs have left `workers`.
    pub awaits_idle_workers: bool,
    /// The rounds since `window_started_at`.
    window: LevelTiming,
    window_started_at: Duration,
}

impl Claim {
    pub fn new(is_full_width: bool) -> Self {
        Self {
            class: if is_full_width {
                Class::Large
            } else {
                Class::Small
            },
            demand: if is_full_width { usize::MAX } else { 1 },
            max_width: usize::MAX,
            workers: BTreeSet::new(),
            has_share: false,
            needs_share: false,
            is_time_sliced: false,
            earlier_service_time: Duration::ZERO,
            preempted_priority: None,
            suspended_at: Duration::ZERO,
            started_at: Duration::ZERO,
            has_shared_worker: false,
            awaits_idle_workers: false,
            window: LevelTiming::default(),
            window_started_at: Duration::ZERO,
        }
    }

    /// Returns the number of workers that the run asks for.
    pub fn get_request_count(&self) -> usize {
        self.demand.min(self.max_width)
    }

    /// Asks for a share of any size, or for the whole cluster if the run has had a share.
    pub fn request_every_worker(&mut self) {
        self.class = match self.has_share || self.needs_share {
            true => Class::Exclusive,
            false => Class::Large,
        };
        (self.demand, self.max_width, self.needs_share) = (usize::MAX, usize::MAX, true);
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
        self.has_share &= !self.workers.is_empty();
    }

    pub fn clear_workers(&mut self) {
        self.workers.clear();
        (self.has_share, self.is_time_sliced) = (false, false);
    }

    pub fn record_rounds(&mut self, timing: &LevelTiming) {
        self.window.add_rounds(timing);
    }

    pub fn restart_window(&mut self, now: Duration) {
        (self.window, self.window_started_at) = (LevelTiming::default(), now);
    }

    /// Raises the demand of a run whose `member_count` members are busy, or short of memory or disk space.
    pub fn update_demand(
        &mut self,
        member_count: usize,
        progress: &Progress,
        epoch_age: Duration,
        is_short_of_space: bool,
        now: Duration,
    ) {
        if now < self.window_started_at + GROWTH_INTERVAL {
            return;
        }
        let min_busy_share = match epoch_age >= LONG_EPOCH {
            true => MIN_BUSY_SHARE_OF_LONG_EPOCH,
            false => MIN_BUSY_SHARE,
        };
        let LevelTiming {
            wall_time,
            mean_compute_time,
            ..
        } = self.window;
        let is_measured = wall_time >= GROWTH_INTERVAL / 2;
        let is_busy = member_count == 1
            || is_measured && mean_compute_time.div_duration_f64(wall_time) >= min_busy_share;
        let is_steep = progress.queued_count >= MIN_STEEP_QUEUE_LENGTH * member_count as u64
            && u128::from(progress.queued_count) >= 2 * progress.state_count;
        if is_busy || is_steep || is_short_of_space {
            self.class = self.class.max(Class::Large);
            self.demand = self.demand.max(select_demand(member_count, progress));
        }
        if is_measured {
            self.restart_window(now);
        }
    }
}
