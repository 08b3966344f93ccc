//! Adapts the recording of one tree to what it saves. That affects only the speed.

/// A tree is judged after this many misses, or once they have cost as much as that many typical ones.
pub const DEFAULT_MISS_WINDOW: u64 = 1 << 13;
const TYPICAL_STEP_COUNT: u64 = 256;
/// With fewer runs per miss, a tree restarts with projections.
const PROJECTION_THRESHOLD: u64 = 8;
/// So does one that is below a stricter threshold after a part of a window: the divisor, and that threshold.
const EARLY_THRESHOLDS: [(u64, u64); 2] = [(16, 2), (4, 4)];
/// Every tree misses often at first, so in these windows it may cost three times as much.
const WARMUP_WINDOW_COUNT: u64 = 4;
/// One in this many misses gets the other treatment, which measures its cost.
const PROBE_INTERVAL: u64 = 32;

/// Evaluations and their steps in the current window.
#[derive(Clone, Copy, Default)]
struct Cost {
    evaluation_count: u64,
    step_count: u64,
}

impl Cost {
    fn compute_mean(self) -> f64 {
        self.step_count as f64 / self.evaluation_count as f64
    }
}

#[derive(Clone)]
pub struct TreePolicy {
    /// In the current window.
    pub run_count: u64,
    /// Evaluations read and write single items of the functions in scalar slots.
    pub is_projecting: bool,
    may_project: bool,
    /// Recording costs more than it saves.
    is_thrashing: bool,
    miss_window: u64,
    window_count: u64,
    recorded: Cost,
    direct: Cost,
}

impl TreePolicy {
    pub fn new(miss_window: u64, may_project: bool) -> Self {
        Self {
            run_count: 0,
            is_projecting: false,
            may_project,
            is_thrashing: false,
            miss_window,
            window_count: 0,
            recorded: Cost::default(),
            direct: Cost::default(),
        }
    }

    fn count_misses(&self) -> u64 {
        self.recorded.evaluation_count + self.direct.evaluation_count
    }

    pub fn should_record(&self) -> bool {
        self.is_thrashing == (self.count_misses() % PROBE_INTERVAL == 1)
    }

    /// Counts an evaluation. Returns whether the tree must be discarded before the next one.
    pub fn count_miss(&mut self, is_recorded: bool, step_count: u64) -> bool {
        let cost = if is_recorded {
            &mut self.recorded
        } else {
            &mut self.direct
        };
        cost.evaluation_count += 1;
        cost.step_count += step_count;
        let miss_count = self.count_misses();
        let can_restart = self.may_project && !self.is_projecting;
        let is_below = |&(divisor, threshold): &(u64, u64)| {
            miss_count == self.miss_window / divisor && self.run_count < miss_count * threshold
        };
        if can_restart && EARLY_THRESHOLDS.iter().any(is_below) {
            *self = Self::new(self.miss_window, true);
            self.is_projecting = true;
            return true;
        }
        let is_costly = self.recorded.step_count + self.direct.step_count
            >= self.miss_window * TYPICAL_STEP_COUNT;
        if miss_count < self.miss_window && !(is_costly && miss_count >= PROBE_INTERVAL) {
            return false;
        }
        let run_count = std::mem::take(&mut self.run_count);
        let (recorded, direct) = (
            std::mem::take(&mut self.recorded),
            std::mem::take(&mut self.direct),
        );
        self.window_count += 1;
        let tolerance = if self.window_count <= WARMUP_WINDOW_COUNT {
            3.0
        } else {
            1.0
        };
        self.is_thrashing = recorded.compute_mean() * miss_count as f64
            > direct.compute_mean() * run_count as f64 * tolerance;
        let is_restarted = can_restart && run_count < miss_count * PROJECTION_THRESHOLD;
        self.is_projecting |= is_restarted;
        is_restarted
    }
}
