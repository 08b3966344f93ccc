//! The barrier of a round, which is also the all-reduce of the members' reports.

use std::collections::BTreeMap;

use fleetcheck_engine::{EngineError, Participant};

use super::router::BatchRouter;
use crate::grid::Neighbor;
use crate::message::{Marker, RoundCost};

/// A member sends the markers of a stage once it holds all markers of the earlier stages. By then
/// it has queued every batch that it forwards in that stage.
pub struct Barrier {
    round: u64,
    /// Incoming links per stage.
    source_counts: Vec<usize>,
    /// Markers by round and stage.
    received: BTreeMap<(u64, usize), Vec<Marker>>,
    /// The stage whose markers are awaited, and the marker that this member sent in it.
    pending: Option<(usize, Marker)>,
}

impl Barrier {
    pub fn new(stage_count: usize, neighbors: &[Neighbor]) -> Self {
        let mut source_counts = vec![0; stage_count];
        for neighbor in neighbors.iter().filter(|neighbor| neighbor.is_source) {
            source_counts[neighbor.stage] += 1;
        }
        Self {
            round: 0,
            source_counts,
            received: BTreeMap::new(),
            pending: None,
        }
    }

    /// Returns the first round that this member has not completed.
    pub fn get_round(&self) -> u64 {
        self.round
    }

    /// Returns the stage whose markers this member waits for.
    pub fn get_pending_stage(&self) -> Option<usize> {
        self.pending.as_ref().map(|(stage, _)| *stage)
    }

    pub fn receive_marker(&mut self, stage: usize, marker: Marker) {
        self.received
            .entry((marker.round, stage))
            .or_default()
            .push(marker);
    }

    /// Enters the barrier with this member's own `marker`. It must have queued all its batches.
    pub fn enter_barrier(&mut self, marker: Marker, router: &mut BatchRouter) {
        self.start_stage(0, marker, router);
    }

    /// Completes every stage whose markers have arrived. Returns the merge of all members' markers
    /// when the round is complete.
    pub fn poll_round(
        &mut self,
        participant: &dyn Participant,
        router: &mut BatchRouter,
    ) -> Result<Option<Marker>, EngineError> {
        while let Some((stage, own_marker)) = self.pending.take() {
            let Some(&source_count) = self.source_counts.get(stage) else {
                self.round += 1;
                return Ok(Some(own_marker));
            };
            let key = (self.round, stage);
            if self.received.get(&key).map_or(0, Vec::len) < source_count {
                self.pending = Some((stage, own_marker));
                break;
            }
            let mut markers = self.received.remove(&key).unwrap_or_default();
            markers.push(own_marker);
            let merged = merge_markers(self.round, markers, participant)?;
            self.start_stage(stage + 1, merged, router);
        }
        Ok(None)
    }

    fn start_stage(&mut self, stage: usize, marker: Marker, router: &mut BatchRouter) {
        router.queue_marker(stage, &marker);
        self.pending = Some((stage, marker));
    }
}

fn merge_markers(
    round: u64,
    markers: Vec<Marker>,
    participant: &dyn Participant,
) -> Result<Marker, EngineError> {
    let cost = markers
        .iter()
        .fold(RoundCost::default(), |sum, Marker { cost, .. }| RoundCost {
            total_compute_micros: sum
                .total_compute_micros
                .saturating_add(cost.total_compute_micros),
            max_compute_micros: sum.max_compute_micros.max(cost.max_compute_micros),
            batch_bytes: sum.batch_bytes.saturating_add(cost.batch_bytes),
        });
    let reports: Vec<_> = markers
        .into_iter()
        .map(|marker| marker.report.into_vec())
        .collect();
    Ok(Marker {
        round,
        report: participant.merge_reports(&reports)?.into(),
        cost,
    })
}
