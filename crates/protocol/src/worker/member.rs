//! One worker's rounds in one epoch.

mod copies;
mod stealing;

use std::time::Duration;

use fleetcheck_engine::{Advance, EngineError, Participant};

use super::barrier::Barrier;
use super::effects::Effects;
use super::links::Links;
use super::reporter::Reporter;
use super::router::BatchRouter;
use super::task::{RoundStep, StepResult};
use super::thief::Thief;
use super::waits::{Cause, Waits};
use crate::Timeouts;
use crate::grid::Neighbor;
use crate::message::{
    Assignment, Envelope, Item, Marker, NeighborWait, Outcome, RoundCost, RoutedBatch, RunEpoch,
};

pub struct EpochMember {
    pub run_epoch: RunEpoch,
    pub assignment: Assignment,
    pub links: Links,
    /// Only on member 0.
    pub reporter: Option<Reporter>,
    /// Whether `begin_epoch` has returned. Until then, no other method of the engine is called.
    pub has_begun: bool,
    /// Once set, the member only keeps its links alive until the leader ends the run.
    pub outcome: Option<Outcome>,
    /// The leaving members of the leader's last request to stop.
    pub stop_request: Option<Vec<u32>>,
    /// `Some` from the round that has stopped the epoch until the leader is told.
    pub drained_count: Option<usize>,
    neighbors: Vec<Neighbor>,
    router: BatchRouter,
    barrier: Barrier,
    waits: Waits,
    next_step: Option<RoundStep>,
    /// Received items, by link, that wait for `has_begun`. They hold their senders' credit.
    inbox: Vec<(usize, Item)>,
    /// `Some` from the end of this member's own work in a round until it has finished stealing.
    thief: Option<Thief>,
    /// Per link, the number of rounds in which the neighbor is known to have no chunks.
    drained_round_counts: Vec<u64>,
    /// The link and round of requests that the engine could not answer yet.
    steal_requests: Vec<(usize, u64)>,
    /// Rounds for which this member has started `run_round`.
    started_round_count: u64,
    /// The engine may have work for the time in which it waits, such as batches that it has not inserted.
    has_idle_work: bool,
    round_batch_bytes: u64,
    reported_compute_time: Duration,
    last_round_cost: RoundCost,
}

impl EpochMember {
    pub fn new(run_epoch: RunEpoch, assignment: Assignment, effects: &Effects) -> Self {
        let Assignment {
            grid,
            member,
            ref ledger,
            ..
        } = assignment;
        let member_count = grid.get_member_count();
        let neighbors = grid.list_neighbors(member);
        let timeouts = Timeouts::for_worker_count(assignment.worker_count);
        Self {
            run_epoch,
            links: Links::new(run_epoch, timeouts, &assignment.peers, effects.now),
            reporter: (member == 0).then(|| Reporter::new(ledger, member_count, effects.now)),
            has_begun: false,
            outcome: None,
            stop_request: None,
            drained_count: None,
            router: BatchRouter::new(grid, member, &neighbors, assignment.packet_bytes),
            barrier: Barrier::new(grid.get_stage_count(), &neighbors),
            next_step: Some(RoundStep::BeginEpoch {
                member,
                member_count,
                ledger: ledger.clone(),
            }),
            waits: Waits::new(neighbors.len()),
            inbox: Vec::new(),
            thief: None,
            drained_round_counts: vec![0; neighbors.len()],
            steal_requests: Vec::new(),
            started_round_count: 0,
            has_idle_work: false,
            round_batch_bytes: 0,
            reported_compute_time: effects.metrics.compute_time,
            last_round_cost: RoundCost::default(),
            neighbors,
            assignment,
        }
    }

    /// Returns the next call into the engine. No step may be running.
    pub fn take_step(&mut self, effects: &mut Effects) -> Option<RoundStep> {
        if !self.has_urgent_step() && self.can_run_idle_work() {
            self.has_idle_work = false;
            return Some(RoundStep::RunIdleWork);
        }
        if let Some(thief) = &mut self.thief {
            if let Some(chunk) = thief.take_chunk() {
                effects.metrics.stolen_chunk_count += 1;
                return Some(RoundStep::RunChunk(chunk));
            }
            return self
                .thief
                .take_if(|thief| thief.is_finished())
                .map(|_| RoundStep::TakeReport);
        }
        let step = self.next_step.take()?;
        self.started_round_count += u64::from(matches!(step, RoundStep::RunRound));
        Some(step)
    }

    pub fn has_step(&self) -> bool {
        self.has_urgent_step() || self.can_run_idle_work()
    }

    /// Whether the member waits for others, and can spend that time on the batches that have arrived.
    fn can_run_idle_work(&self) -> bool {
        self.has_idle_work && (self.thief.is_some() || self.barrier.get_pending_stage().is_some())
    }

    fn has_urgent_step(&self) -> bool {
        self.next_step.is_some() || self.thief.as_ref().is_some_and(Thief::is_ready)
    }

    /// Returns the outcome if the step ended the run.
    pub fn complete_step(
        &mut self,
        result: StepResult,
        effects: &Effects,
    ) -> Result<Option<Outcome>, EngineError> {
        match result {
            StepResult::EpochBegun => {
                self.has_begun = true;
                self.next_step = Some(RoundStep::RunRound);
            }
            StepResult::IdleWorkDone { has_more } => self.has_idle_work |= has_more,
            StepResult::Idle => self.start_stealing(),
            StepResult::Report(report) => self.enter_barrier(report, effects.metrics.compute_time),
            StepResult::Advanced {
                advance,
                progress,
                drained_count,
            } => {
                if let Some((reporter, progress)) = self.reporter.as_mut().zip(progress) {
                    reporter.record_round(self.last_round_cost, *progress, effects.now);
                }
                self.next_step = match advance {
                    Advance::Continue(update) => {
                        if let Some(reporter) = &mut self.reporter {
                            reporter.record_levels(&update)?;
                        }
                        self.drained_count = drained_count.filter(|_| self.reporter.is_some());
                        drained_count.is_none().then_some(RoundStep::RunRound)
                    }
                    Advance::Finished(summary) => self
                        .reporter
                        .is_some()
                        .then_some(RoundStep::EncodeResult(summary)),
                };
            }
            StepResult::Encoded(outcome) => return Ok(Some(outcome)),
        }
        Ok(None)
    }

    fn enter_barrier(&mut self, report: Vec<u8>, compute_time: Duration) {
        let previous_time = std::mem::replace(&mut self.reported_compute_time, compute_time);
        let compute_micros = (compute_time - previous_time).as_micros() as u64;
        let cost = RoundCost {
            total_compute_micros: compute_micros,
            max_compute_micros: compute_micros,
            batch_bytes: std::mem::take(&mut self.round_batch_bytes),
        };
        let marker = Marker {
            round: self.barrier.get_round(),
            report: report.into(),
            cost,
        };
        self.barrier.enter_barrier(marker, &mut self.router);
        self.has_idle_work = true;
    }

    pub fn has_capacity(&self) -> bool {
        self.router.has_capacity(0)
    }

    /// Records that this member could not compute for `time`.
    pub fn record_wait(&mut self, time: Duration) {
        let is_blocked = |link| self.router.is_window_full(link);
        let cause = match (&self.thief, self.barrier.get_pending_stage()) {
            _ if self.outcome.is_some() => return,
            (_, Some(stage)) => Cause::Markers {
                round: self.barrier.get_round(),
                stage,
            },
            _ if !self.has_capacity() => Cause::Credit(&is_blocked),
            (Some(_), None) => Cause::StealReplies,
            (None, None) => return,
        };
        self.waits.record_wait(cause, time, &self.neighbors);
    }

    pub fn take_waits(&mut self) -> Vec<NeighborWait> {
        (self.waits).take_report(&self.neighbors, &self.assignment.peers)
    }

    pub fn has_steal_requests(&self) -> bool {
        !self.steal_requests.is_empty()
    }

    pub fn send_batch(&mut self, destination: usize, data: Vec<u8>) -> Result<(), EngineError> {
        check_destination(destination, &self.assignment)?;
        self.round_batch_bytes += data.len() as u64;
        let batch = RoutedBatch {
            round: self.barrier.get_round(),
            destination: destination as u32,
            data: data.into(),
        };
        match self.router.route_batch(batch) {
            None => Ok(()),
            Some(_) => Err(EngineError::Internal(format!(
                "member {destination} sent a batch to itself"
            ))),
        }
    }

    pub fn receive_envelope(&mut self, link: usize, envelope: Envelope, effects: &mut Effects) {
        if self.links.accept_envelope(link, &envelope, effects) {
            self.router.receive_credit(link, envelope.credit);
            self.inbox
                .extend(envelope.items.into_iter().map(|item| (link, item)));
        }
    }

    /// Processes the received items and sends every message that is due.
    pub fn make_progress(
        &mut self,
        participant: &dyn Participant,
        effects: &mut Effects,
    ) -> Result<(), EngineError> {
        for (link, item) in std::mem::take(&mut self.inbox) {
            self.process_item(link, item, participant, effects)?;
        }
        self.answer_steal_requests(participant, effects);
        self.send_steal_requests(effects);
        if let Some(marker) = self.barrier.poll_round(participant, &mut self.router)? {
            self.last_round_cost = marker.cost;
            self.next_step = Some(RoundStep::AdvanceRound {
                merged_report: marker.report.into_vec(),
                needs_progress: self.reporter.is_some(),
            });
        }
        for link in 0..self.neighbors.len() {
            while let Some(items) = self
                .router
                .take_packet(link, self.barrier.get_pending_stage().is_some())
            {
                self.send_items(link, items, effects);
            }
        }
        // Packets go first, because sending them may release the credit of earlier stages.
        for link in 0..self.neighbors.len() {
            if self.router.is_credit_due(link) {
                self.send_items(link, Vec::new(), effects);
            }
        }
        Ok(())
    }

    fn process_item(
        &mut self,
        link: usize,
        item: Item,
        participant: &dyn Participant,
        effects: &mut Effects,
    ) -> Result<(), EngineError> {
        match item {
            Item::Copy(message) => self.route_copy(message, participant, effects)?,
            Item::Batch(batch) => {
                self.check_round(batch.round)?;
                check_destination(batch.destination as usize, &self.assignment)?;
                if let Some(batch) = self.router.receive_batch(link, batch) {
                    participant.deliver_batch(batch.round, batch.data.into_vec())?;
                    self.has_idle_work = true;
                }
            }
            Item::Marker(marker) => {
                self.check_round(marker.round)?;
                self.mark_drained(link, marker.round);
                self.waits.record_marker(link);
                self.barrier
                    .receive_marker(self.neighbors[link].stage, marker);
            }
            Item::StealRequest { round } => {
                self.check_round(round)?;
                self.mark_drained(link, round);
                self.steal_requests.push((link, round));
            }
            Item::StealReply { chunk } => match &mut self.thief {
                Some(thief) => {
                    self.waits.set_steal_reply_due(link, false);
                    thief.receive_reply(link, chunk.map(|chunk| chunk.into_vec()));
                }
                None => {
                    return Err(EngineError::Internal(
                        "a steal reply arrived without a request".into(),
                    ));
                }
            },
        }
        Ok(())
    }

    /// A neighbor can be one round ahead, but no further, because it needs this member's report.
    fn check_round(&self, round: u64) -> Result<(), EngineError> {
        let current_round = self.barrier.get_round();
        if round == current_round || round == current_round + 1 {
            return Ok(());
        }
        Err(EngineError::Internal(format!(
            "a message of round {round} arrived in round {current_round}"
        )))
    }

    fn send_items(&mut self, link: usize, items: Vec<Item>, effects: &mut Effects) {
        self.links
            .send_items(link, self.router.take_credit(link), items, effects);
    }
}

fn check_destination(destination: usize, assignment: &Assignment) -> Result<(), EngineError> {
    let member_count = assignment.grid.get_member_count();
    if destination < member_count as usize {
        return Ok(());
    }
    Err(EngineError::Internal(format!(
        "a message names member {destination} of {member_count}"
    )))
}
