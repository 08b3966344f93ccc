//! What every simulation must satisfy, and measurements of a finished one.

use std::ops::Range;
use std::sync::Mutex;

use fleetcheck_engine::Summary;
use fleetcheck_protocol::NodeId;
use fleetcheck_protocol::message::{Outcome, decode_message};
use fleetcheck_protocol::status::{EventKind, EvictionCause, WorkerMetrics};

use crate::world::World;

impl World {
    /// Checks that the run ended, that the log holds what the client was told, and that this is
    /// the `expected` result.
    pub fn check_outcome(&self, expected: &Summary) -> Result<(), String> {
        let outcome = self
            .reported_outcome
            .as_ref()
            .ok_or("the run did not end")?;
        if self.saved_outcome.as_ref() != Some(outcome) {
            return Err("the client was told an outcome that the log lacks".into());
        }
        let Outcome::Result(bytes) = outcome else {
            return Err(format!("the run ended with {outcome:?}"));
        };
        let summary = Summary {
            member_states: Vec::new(),
            stolen_chunk_count: 0,
            ..decode_message(bytes).unwrap()
        };
        if summary != *expected {
            return Err(format!("wrong result: {summary:?} instead of {expected:?}"));
        }
        Ok(())
    }

    pub fn sum_metric(&self, select: impl Fn(&WorkerMetrics) -> u64) -> u64 {
        self.processes
            .iter()
            .flatten()
            .map(|process| select(process.machine.get_metrics()))
            .sum()
    }

    pub fn list_evictions(&self) -> Vec<(NodeId, EvictionCause)> {
        let evictions = self
            .scheduler_events
            .iter()
            .filter_map(|(_, event)| match *event {
                EventKind::WorkerEvicted { node, cause } => Some((node, cause)),
                _ => None,
            });
        evictions.collect()
    }

    pub fn count_epochs(&self) -> usize {
        self.scheduler_events
            .iter()
            .filter(|(_, event)| matches!(event, EventKind::EpochStarted { .. }))
            .count()
    }
}

/// Returns `0..default_count`, or the range in `FLEETCHECK_SEEDS`, such as `17..18`.
fn select_seeds(default_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var("FLEETCHECK_SEEDS") else {
        return 0..default_count;
    };
    let bounds = text
        .split_once("..")
        .and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds.expect("FLEETCHECK_SEEDS must be a range, such as 0..1000")
}

/// Calls `check_seed` for each selected seed on up to 12 threads, and fails if any call does.
pub fn check_seeds(default_count: u64, check_seed: impl Fn(u64) -> Result<(), String> + Sync) {
    let (seeds, failures) = (
        Mutex::new(select_seeds(default_count)),
        Mutex::new(Vec::new()),
    );
    let take_seed = || seeds.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism()
            .map_or(1, usize::from)
            .min(12)
        {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let result =
                        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| check_seed(seed)));
                    if let Err(error) = result.unwrap_or_else(|_| Err("panicked".into())) {
                        failures
                            .lock()
                            .unwrap()
                            .push(format!("FLEETCHECK_SEEDS={seed}..{}: {error}", seed + 1));
                    }
                }
            });
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(
        failures.is_empty(),
        "{} seeds failed:\n{}",
        failures.len(),
        failures[..failures.len().min(10)].join("\n")
    );
}
