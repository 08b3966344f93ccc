//! Selects the workers to evict when links fail between workers that the leader can reach.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::message::{LinkFailure, WorkerId};

/// A link, with its ends in order.
type Edge = (WorkerId, WorkerId);

/// The link failures of one run.
#[derive(Default)]
pub struct LinkFailures {
    current_epoch: BTreeMap<Edge, LinkFailure>,
    earlier_epochs: BTreeSet<Edge>,
}

impl LinkFailures {
    pub fn record_failure(&mut self, reporter: WorkerId, peer: WorkerId, cause: LinkFailure) {
        let recorded_cause = self
            .current_epoch
            .entry((reporter.min(peer), reporter.max(peer)))
            .or_insert(cause);
        if cause == LinkFailure::Timeout {
            *recorded_cause = cause;
        }
    }

    /// Whether no link has failed in the current epoch.
    pub fn is_empty(&self) -> bool {
        self.current_epoch.is_empty()
    }

    /// Forgets the earlier failures of the links of workers for which `may_return` is false.
    pub fn retain_workers(&mut self, may_return: impl Fn(WorkerId) -> bool) {
        (self.earlier_epochs).retain(|&(low, high)| may_return(low) && may_return(high));
    }

    /// Ends the epoch, and returns a greedy vertex cover of the failed links among `survivors`. A
    /// link that closed for the first time is retried instead. Among workers with equally many
    /// failed links, the one with more failures in earlier epochs is selected, and then the one
    /// with the slower connection to the leader.
    pub fn select_evictions(
        &mut self,
        survivors: &BTreeSet<WorkerId>,
        get_round_trip_time: impl Fn(WorkerId) -> Duration,
    ) -> Vec<WorkerId> {
        let earlier_degrees = count_degrees(self.earlier_epochs.iter());
        let mut edges: Vec<Edge> = std::mem::take(&mut self.current_epoch)
            .into_iter()
            .filter(|((low, high), _)| survivors.contains(low) && survivors.contains(high))
            .filter(|&(edge, cause)| {
                !self.earlier_epochs.insert(edge) || cause == LinkFailure::Timeout
            })
            .map(|(edge, _)| edge)
            .collect();
        let mut evictions = Vec::new();
        while let Some((worker, _)) =
            count_degrees(edges.iter())
                .into_iter()
                .max_by_key(|(worker, degree)| {
                    (
                        *degree,
                        earlier_degrees.get(worker),
                        get_round_trip_time(*worker),
                    )
                })
        {
            edges.retain(|&(low, high)| low != worker && high != worker);
            evictions.push(worker);
        }
        evictions
    }
}

fn count_degrees<'a>(edges: impl Iterator<Item = &'a Edge>) -> BTreeMap<WorkerId, usize> {
    let mut degrees = BTreeMap::new();
    for worker in edges.flat_map(|&(low, high)| [low, high]) {
        *degrees.entry(worker).or_default() += 1;
    }
    degrees
}
