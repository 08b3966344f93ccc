//! Measures what the loss of token workers costs, and derives the width at which a run is fastest.
//!
//! Every loss stalls all members of a run. If one worker causes `rate` seconds of stall per second, a
//! run of `width` workers computes at `width * (1 - rate * width)`, which peaks at `1 / (2 * rate)`.
//! Repeated work is left out, because a wider run repeats it faster.

use std::collections::VecDeque;
use std::time::Duration;

/// The stall that a loss causes after its detection: the debounce, a new epoch and its first rounds.
const RESTART_TIME: Duration = Duration::from_secs(1);
const BUCKET_DURATION: Duration = Duration::from_secs(10);
const BUCKET_COUNT: u32 = 12;
/// The time over which the rate is measured.
pub const TURNOVER_WINDOW: Duration = BUCKET_DURATION.saturating_mul(BUCKET_COUNT);
/// The worst buckets are ignored, because workers that vanish together cause only one stall.
const IGNORED_BUCKET_COUNT: usize = 2;
/// The estimate is too coarse to limit a small run.
const MIN_WIDTH: usize = 16;

#[derive(Default)]
pub struct Turnover {
    bucket_started_at: Duration,
    stall_time: Duration,
    /// The rates of the last complete buckets.
    rates: VecDeque<f64>,
    max_width: Option<usize>,
}

impl Turnover {
    /// Records the loss of a token worker that had been silent for `detection_time`.
    pub fn record_loss(&mut self, detection_time: Duration) {
        self.stall_time += detection_time + RESTART_TIME;
    }

    pub fn update_rate(&mut self, now: Duration, count_token_workers: impl FnOnce() -> usize) {
        let elapsed = now - self.bucket_started_at;
        if elapsed < BUCKET_DURATION {
            return;
        }
        self.bucket_started_at = now;
        let stall_share = std::mem::take(&mut self.stall_time).div_duration_f64(elapsed);
        (self.rates).push_back(stall_share / count_token_workers().max(1) as f64);
        if self.rates.len() > BUCKET_COUNT as usize {
            self.rates.pop_front();
        }
        let mut rates = Vec::from(self.rates.clone());
        rates.sort_by(f64::total_cmp);
        rates.truncate(rates.len().saturating_sub(IGNORED_BUCKET_COUNT));
        let total: f64 = rates.iter().sum();
        let compute_width = || ((rates.len() as f64 / (2.0 * total)) as usize).max(MIN_WIDTH);
        self.max_width = (total > 0.0).then(compute_width);
    }

    /// Returns the number of token workers beyond which a run gets slower, if there is one.
    pub fn get_max_width(&self) -> Option<usize> {
        self.max_width
    }
}
