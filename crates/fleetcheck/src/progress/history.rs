//! The progress of one search over time, as a terminal or the live page observes it.

use std::time::Duration;

use fleetcheck_engine::Progress;

/// Above this many samples, the history halves its resolution.
const MAX_SAMPLE_COUNT: usize = 512;
/// The rate covers at least this much of the recent past, if the search has run for so long.
const RATE_WINDOW: Duration = Duration::from_secs(10);
/// The range around the estimated time. See `journal/design/forecast.md`.
const ESTIMATE_FACTORS: [f64; 2] = [0.5, 2.0];

#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub time: Duration,
    pub state_count: u128,
    entry_count: u64,
}

#[derive(Default)]
pub struct ProgressHistory {
    /// Ascending in time. All but the last are at least `sample_interval` apart.
    samples: Vec<Sample>,
    sample_interval: Duration,
    /// The samples at which the count rose, since the search last began to find new states. The
    /// count of a resumed search first jumps to that of its saved states, which is no progress.
    increases: Vec<Sample>,
    remaining_entry_count: Option<u64>,
}

impl ProgressHistory {
    /// Adds `progress` at `time`, which is later than that of every earlier call.
    pub fn record_progress(&mut self, progress: &Progress, time: Duration) {
        let state_count = progress.state_count;
        let sample = Sample {
            time,
            state_count,
            entry_count: progress.expanded_entry_count,
        };
        self.remaining_entry_count = progress.remaining_entry_count;
        let last_count = self.increases.last().map_or(0, |last| last.state_count);
        if progress.is_replaying || progress.is_safety_complete || state_count < last_count {
            self.increases.clear();
        } else if state_count > last_count {
            self.increases.push(sample);
            let expired = |sample: &Sample| sample.time + RATE_WINDOW <= time;
            let expired_count = self.increases.partition_point(expired);
            self.increases.drain(..expired_count.saturating_sub(1));
        }
        if let [.., previous, last] = self.samples[..]
            && last.time - previous.time < self.sample_interval
        {
            self.samples.pop();
        }
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples = self.samples.iter().step_by(2).copied().collect();
            self.sample_interval = (time - self.samples[0].time) / self.samples.len() as u32;
        }
        self.samples.push(sample);
    }

    pub fn get_samples(&self) -> &[Sample] {
        &self.samples
    }

    /// Returns the recent new states per second, or `None` until the count has risen twice.
    pub fn compute_rate(&self) -> Option<u64> {
        let [first, .., last] = self.increases[..] else {
            return None;
        };
        let seconds = (last.time - first.time).as_secs_f64();
        Some(((last.state_count - first.state_count) as f64 / seconds) as u64)
    }

    /// Returns a range for the seconds until every state is found, if the search shows an end.
    pub fn estimate_remaining_seconds(&self) -> Option<[f64; 2]> {
        let [first, .., last] = self.increases[..] else {
            return None;
        };
        let entry_count = last
            .entry_count
            .checked_sub(first.entry_count)
            .filter(|&count| count > 0)?;
        let entry_seconds = (last.time - first.time).as_secs_f64() / entry_count as f64;
        let seconds = self.remaining_entry_count? as f64 * entry_seconds;
        // The estimate dates from the end of the last level.
        let age = (self.samples.last()?.time - last.time).as_secs_f64();
        let [low, high] = ESTIMATE_FACTORS.map(|factor| seconds * factor - age);
        (high > 0.0).then_some([low.max(0.0), high])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(history: &mut ProgressHistory, seconds: u64, phase: &str, state_count: u128) {
        let progress = Progress {
            is_replaying: phase == "rebuilding",
            is_safety_complete: phase == "liveness",
            state_count,
            ..Progress::default()
        };
        history.record_progress(&progress, Duration::from_secs(seconds));
    }

    #[test]
    fn rate_excludes_the_states_of_a_resumed_search() {
        let mut history = ProgressHistory::default();
        record(&mut history, 0, "exploring", 0);
        record(&mut history, 1, "rebuilding", 1_000_000);
        record(&mut history, 120, "exploring", 3_000_000);
        record(&mut history, 121, "exploring", 3_000_000);
        assert_eq!(history.compute_rate(), None);
        record(&mut history, 122, "exploring", 3_000_100);
        assert_eq!(history.compute_rate(), Some(50));
        record(&mut history, 140, "exploring", 3_001_900);
        assert_eq!(history.compute_rate(), Some(100));
        record(&mut history, 141, "liveness", 3_001_900);
        assert_eq!(history.compute_rate(), None);
    }

    #[test]
    fn long_history_is_bounded_and_evenly_spaced() {
        let mut history = ProgressHistory::default();
        (0..100_000).for_each(|seconds| record(&mut history, seconds, "exploring", seconds.into()));
        let samples = history.get_samples();
        assert!((MAX_SAMPLE_COUNT / 2..=MAX_SAMPLE_COUNT).contains(&samples.len()));
        assert_eq!(samples[0].state_count, 0);
        assert_eq!(samples[samples.len() - 1].state_count, 99_999);
        let is_close = |pair: &[Sample]| pair[1].state_count - pair[0].state_count < 1000;
        assert!(samples.windows(2).all(is_close));
    }
}
