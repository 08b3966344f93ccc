//! Adapts the recording of one tree to its hit rate. That affects only the speed.

/// The hit rate is judged after this many misses.
pub const DEFAULT_MISS_WINDOW: u64 = 1 << 13;
/// With fewer runs per miss, a tree restarts with projections.
const PROJECTION_THRESHOLD: u64 = 8;
/// With fewer runs per miss, a tree *thrashes*: recording costs more than it saves.
const THRASHING_THRESHOLD: u64 = 2;
/// A tree that thrashes still records one in this many misses, so that it can recover.
const THRASHING_RECORD_INTERVAL: u64 = 32;

pub enum MissAction {
    Record,
    /// Discard the tree, then record.
    Restart,
    /// Evaluate without recording.
    Evaluate,
}

#[derive(Clone)]
pub struct TreePolicy {
    /// In the current window.
    pub run_count: u64,
    pub is_projecting: bool,
    miss_window: u64,
    miss_count: u64,
    is_thrashing: bool,
}

impl TreePolicy {
    pub fn new(miss_window: u64) -> Self {
        Self {
            run_count: 0,
            is_projecting: false,
            miss_window,
            miss_count: 0,
            is_thrashing: false,
        }
    }

    pub fn count_miss(&mut self, may_project: bool) -> MissAction {
        self.miss_count += 1;
        if self.miss_count.is_multiple_of(self.miss_window) {
            let runs_per_miss = std::mem::take(&mut self.run_count) / self.miss_window;
            if may_project && !self.is_projecting && runs_per_miss < PROJECTION_THRESHOLD {
                self.is_projecting = true;
                return MissAction::Restart;
            }
            // Every tree misses often at first.
            self.is_thrashing =
                runs_per_miss < THRASHING_THRESHOLD && self.miss_count > 4 * self.miss_window;
        }
        match self.is_thrashing && !self.miss_count.is_multiple_of(THRASHING_RECORD_INTERVAL) {
            true => MissAction::Evaluate,
            false => MissAction::Record,
        }
    }
}
