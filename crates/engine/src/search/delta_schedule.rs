//! Weighs the time of deltas against that of the pieces which a loss repeats. See `journal/design/balance-under-turnover.md`.

use serde::{Deserialize, Serialize};

/// A loss repeats the pieces since the last delta, so deltas are written at least at this interval.
const MAX_DELTA_INTERVAL_MICROS: u64 = 5_000_000;
/// Until a loss has occurred, losses are assumed to be this far apart.
const DEFAULT_LOSS_INTERVAL_MICROS: u64 = 60_000_000;
/// Until it has been measured, a save of deltas is assumed to take this long.
const DEFAULT_DELTA_MICROS: u64 = 150_000;
/// Half of the time of a save does not depend on its length, and a replay takes about 0.7 times as long as the original.
/// The sum of both costs is least if the square of the interval is this times those of a save and between losses.
const DELTA_INTERVAL_FACTOR: f64 = 1.4;

/// It outlasts epochs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DeltaSchedule {
    /// Since the search has lost the owner of a shard, or has begun.
    micros_since_loss: u64,
    /// The smoothed time between losses.
    loss_interval_micros: Option<u64>,
    /// The smoothed time of the slowest member in a save.
    save_micros: Option<u64>,
}

fn update_mean(mean: &mut Option<u64>, value: u64) {
    *mean = Some(mean.map_or(value, |mean| mean.midpoint(value)));
}

impl DeltaSchedule {
    pub fn record_time(&mut self, micros: u64) {
        self.micros_since_loss += micros;
    }

    pub fn record_loss(&mut self) {
        let micros = std::mem::take(&mut self.micros_since_loss);
        update_mean(&mut self.loss_interval_micros, micros);
    }

    /// Records that the saves within a level have taken `micros` in a round, or 0 if it had none.
    pub fn record_save(&mut self, micros: u64) {
        if micros > 0 {
            update_mean(&mut self.save_micros, micros);
        }
    }

    pub fn compute_interval_micros(self) -> u64 {
        let loss_micros = (self.loss_interval_micros)
            .unwrap_or(DEFAULT_LOSS_INTERVAL_MICROS)
            .max(self.micros_since_loss);
        let save_micros = self.save_micros.unwrap_or(DEFAULT_DELTA_MICROS);
        let square = DELTA_INTERVAL_FACTOR * save_micros as f64 * loss_micros as f64;
        (square.sqrt() as u64).min(MAX_DELTA_INTERVAL_MICROS)
    }
}
