//! Cuts work into batches that end soon, so that an abort is noticed even if rules are slow.

use std::time::{Duration, Instant};

use crate::error::RoundResult;
use crate::space::StateSpace;

const MAX_BATCH_LENGTH: usize = 256;
const TARGET_BATCH_TIME: Duration = Duration::from_millis(2);

pub struct BatchSizer {
    /// The number of entries in the thread's next batch.
    length: usize,
    /// The duration of all its batches.
    pub busy_time: Duration,
}

impl BatchSizer {
    pub fn new() -> Self {
        Self {
            length: 1,
            busy_time: Duration::ZERO,
        }
    }

    /// Calls `run_batch` on consecutive parts of `entries`, until the epoch is aborted.
    #[inline]
    pub fn run_batches<S: StateSpace>(
        &mut self,
        space: &S,
        mut entries: &[u64],
        mut run_batch: impl FnMut(&[u64]) -> RoundResult,
    ) -> RoundResult {
        let mut start = Instant::now();
        while !entries.is_empty() {
            let (full_length, batch) = (self.length * space.get_entry_length(), entries);
            let batch = &batch[..full_length.min(batch.len())];
            entries = &entries[batch.len()..];
            run_batch(batch)?;
            // A batch that met a stop is incomplete.
            space.get_compiled().check_abort()?;
            let now = Instant::now();
            let time = now - std::mem::replace(&mut start, now);
            self.busy_time += time;
            // The length of a batch decides the order of its successors, and so their tags.
            let is_timed = !space.get_compiled().problem.tuning.ignore_speeds;
            match if is_timed { time } else { Duration::ZERO } {
                time if time > 2 * TARGET_BATCH_TIME => self.length = self.length.div_ceil(4),
                time if time < TARGET_BATCH_TIME && batch.len() == full_length => {
                    self.length = MAX_BATCH_LENGTH.min(2 * self.length);
                }
                _ => {}
            }
        }
        Ok(())
    }
}
