//! What every simulation must satisfy, and measurements of a finished one.

use std::time::Duration;

use fleetcheck_engine::Summary;
use fleetcheck_protocol::message::{Outcome, decode_message};
use fleetcheck_protocol::status::{EventKind, EvictionCause, WorkerMetrics};
use fleetcheck_protocol::{NodeId, RunId};

use fleetcheck_testkit::seeds::Statistics;

use crate::world::World;

impl World {
    /// Checks that the run ended, that the log holds what the client was told, and that this is
    /// the `expected` result.
    pub fn check_outcome(&self, expected: &Summary) -> Result<(), String> {
        self.check_run(1, expected)
    }

    pub fn check_run(&self, run: RunId, expected: &Summary) -> Result<(), String> {
        let outcome = self.runs[&run]
            .reported_outcome
            .as_ref()
            .ok_or("the run did not end")?;
        if self.runs[&run].saved_outcome.as_ref() != Some(outcome) {
            return Err("the client was told an outcome that the log lacks".into());
        }
        let Outcome::Result(bytes) = outcome else {
            return Err(format!("the run ended with {outcome:?}"));
        };
        let summary = Summary {
            member_states: Vec::new(),
            stolen_chunk_count: 0,
            execution: None,
            ..decode_message(bytes).unwrap()
        };
        if summary != *expected {
            return Err(format!("wrong result: {summary:?} instead of {expected:?}"));
        }
        Ok(())
    }

    /// Panics unless [`Self::check_outcome`] passes, and counts the events of the run by kind.
    pub fn assert_outcome(&self, expected: &Summary, statistics: &Statistics) {
        if let Err(error) = self.check_outcome(expected) {
            panic!(
                "{error}\nfaults: {:?}\nevents: {:?}",
                self.scenario.faults, self.scheduler_events
            );
        }
        for (_, event) in &self.scheduler_events {
            match &event.kind {
                EventKind::WorkerEvicted { cause, .. } => statistics.count_case(cause.to_string()),
                EventKind::WorkerJoined { .. } => statistics.count_case("join"),
                EventKind::EpochAdopted { .. } => statistics.count_case("adopted epoch"),
                EventKind::EpochStarted { .. } => statistics.count_case("epoch"),
                EventKind::RunSuspended => statistics.count_case("suspension"),
                _ => {}
            }
        }
        for step_name in ["rebuilding", "stop", "move"] {
            statistics.add_cases(format!("{step_name} round"), self.count_rounds(step_name));
        }
        statistics.add_cases(
            "stolen chunk",
            self.sum_metric(|metrics| metrics.stolen_chunk_count),
        );
    }

    pub fn sum_metric(&self, select: impl Fn(&WorkerMetrics) -> u64) -> u64 {
        self.processes
            .iter()
            .flatten()
            .filter_map(|process| process.machine.get_metrics(1))
            .map(select)
            .sum()
    }

    pub fn list_evictions(&self) -> Vec<(NodeId, EvictionCause)> {
        let evictions = self
            .scheduler_events
            .iter()
            .filter_map(|(_, event)| match event.kind {
                EventKind::WorkerEvicted { node, cause } => Some((node, cause)),
                _ => None,
            });
        evictions.collect()
    }

    pub fn list_epoch_times(&self) -> Vec<Duration> {
        let events = self.scheduler_events.iter();
        let epochs =
            events.filter(|(_, event)| matches!(event.kind, EventKind::EpochStarted { .. }));
        epochs.map(|(time, _)| *time).collect()
    }

    /// Returns the most rounds of the kind `step_name` that one worker has begun.
    pub fn count_rounds(&self, step_name: &str) -> u64 {
        let counts = self.round_counts.get(step_name).into_iter().flatten();
        counts.map(|(_, &count)| count).max().unwrap_or(0)
    }

    pub fn count_epochs(&self) -> usize {
        self.list_epoch_times().len()
    }
}
