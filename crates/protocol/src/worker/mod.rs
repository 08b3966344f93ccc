//! The state machine of a worker process, which takes part in any number of runs.

mod barrier;
mod effects;
mod links;
mod member;
mod reporter;
mod router;
mod session;
mod slot;
mod task;
mod thief;
mod waits;

use std::collections::BTreeMap;
use std::time::Duration;

use fleetcheck_engine::EngineError;

pub use self::effects::{BatchRefusal, WorkerOutput};
use self::member::EpochMember;
use self::session::Session;
use self::slot::RunSlot;
pub use self::task::{Backend, CopyTask, Search, Task, TaskResult};
use crate::message::{
    Directive, Envelope, Heartbeat, Hello, LeaderMessage, LinkFailure, Peer, Role, RunEpoch,
    WorkerId, WorkerMessage,
};
use crate::status::WorkerMetrics;
use crate::{Epoch, RunId, Timeouts};

/// The interval of ticks, and of member 0's updates, by which the leader sizes a run.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The same, during the first `RAMP_UP_TIME` of a reporter's epoch, when the run grows fastest.
const RAMP_UP_INTERVAL: Duration = Duration::from_millis(50);
const RAMP_UP_TIME: Duration = Duration::from_secs(1);
/// The interval of ticks while a thief waits for an answer.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Every method takes the time of a [`StallFreeClock`](crate::StallFreeClock). After each call,
/// the driver executes [`WorkerMachine::take_outputs`] and polls for tasks.
pub struct WorkerMachine {
    hello: Hello,
    now: Duration,
    cpu_time: Duration,
    /// The memory of the process, which heartbeats report.
    pub memory_bytes: u64,
    updated_at: Duration,
    session: Option<Session>,
    /// The epoch of the last directive.
    epoch: Epoch,
    slots: BTreeMap<RunId, RunSlot>,
    /// Messages from peers that received their directive first. Flow control bounds them.
    early_envelopes: Vec<(WorkerId, Envelope)>,
    outputs: Vec<WorkerOutput>,
}

impl WorkerMachine {
    /// `stored_runs` are the runs of which the worker has files.
    pub fn new(peer: Peer, thread_count: usize, memory_limit: u64, stored_runs: &[RunId]) -> Self {
        let create_slot = |&run| (run, RunSlot::new(run, Duration::ZERO));
        Self {
            hello: Hello {
                peer,
                thread_count,
                memory_limit,
                runs: BTreeMap::new(),
                token: None,
            },
            now: Duration::ZERO,
            cpu_time: Duration::ZERO,
            memory_bytes: 0,
            updated_at: Duration::ZERO,
            session: None,
            epoch: 0,
            slots: stored_runs.iter().map(create_slot).collect(),
            early_envelopes: Vec::new(),
            outputs: Vec::new(),
        }
    }

    pub fn take_outputs(&mut self) -> Vec<WorkerOutput> {
        for slot in self.slots.values_mut() {
            self.outputs.append(&mut slot.effects.outputs);
        }
        std::mem::take(&mut self.outputs)
    }

    pub fn get_metrics(&self, run: RunId) -> Option<&WorkerMetrics> {
        Some(&self.slots.get(&run)?.effects.metrics)
    }

    /// Returns the time until the next call of [`Self::handle_tick`]. Any input may shorten it.
    pub fn get_tick_interval(&self) -> Duration {
        let is_polling =
            |member: &EpochMember| member.has_steal_requests() && member.outcome.is_none();
        match self.iterate_members().any(is_polling) {
            true => POLL_INTERVAL,
            false => self.get_update_interval(),
        }
    }

    fn get_update_interval(&self) -> Duration {
        let mut reporters = (self.iterate_members()).filter_map(|member| member.reporter.as_ref());
        match reporters.any(|reporter| self.now < reporter.started_at + RAMP_UP_TIME) {
            true => RAMP_UP_INTERVAL,
            false => TICK_INTERVAL,
        }
    }

    /// `cpu_time` is the CPU time of the process.
    pub fn handle_tick(&mut self, now: Duration, cpu_time: Duration) {
        self.advance_time(now);
        self.cpu_time = cpu_time;
        match &self.session {
            Some(session) if session.has_timed_out(now) => self.close_session(),
            Some(session) if session.is_heartbeat_due(now) => self.send_heartbeat(),
            _ => {}
        }
        if now >= self.updated_at + self.get_update_interval() {
            self.updated_at = now;
            self.slots.values_mut().for_each(RunSlot::report_update);
        }
        let mut silent_peers = Vec::new();
        for slot in self.slots.values_mut() {
            if let Some(member) = &mut slot.member {
                silent_peers.extend(member.links.check_links(&mut slot.effects));
            }
            slot.make_progress();
        }
        // Runs share a link.
        for peer in silent_peers {
            self.outputs.push(WorkerOutput::CloseLink(peer));
            self.handle_link_closed(now, peer);
        }
    }

    /// Starts a session on a new connection, and repeats whatever an earlier leader may have lost.
    pub fn open_session(&mut self, now: Duration) {
        self.advance_time(now);
        let worker_counts = (self.iterate_members()).map(|member| member.assignment.worker_count);
        self.session = Some(Session::new(worker_counts.max().unwrap_or(0), now));
        // A new leader must not adopt an epoch that may stop.
        let get_epoch = |slot: &RunSlot| {
            let member = slot.member.as_ref()?;
            member.stop_request.is_none().then_some(member.run_epoch)
        };
        let runs = (self.slots.iter()).map(|(&run, slot)| (run, get_epoch(slot)));
        let hello = Hello {
            runs: runs.collect(),
            ..self.hello.clone()
        };
        (self.outputs).push(WorkerOutput::SendToLeader(WorkerMessage::Hello(hello)));
        self.send_heartbeat();
        (self.slots.values_mut()).for_each(RunSlot::report_to_new_session);
    }

    /// Sets the address that later sessions announce.
    pub fn set_address(&mut self, address: String) {
        self.hello.peer.address = address;
    }

    /// Returns the epoch of the last directive. No leader of an earlier term can direct this worker.
    pub fn get_last_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Leaves every epoch, and accepts directives of any term again. For a leader that has a quorum
    /// although its term is earlier than [`Self::get_last_epoch`], so that the log was rolled back.
    pub fn reset_epochs(&mut self) {
        self.epoch = 0;
        self.early_envelopes.clear();
        (self.slots.values_mut())
            .for_each(|slot| slot.assume_role(0, Role::Release { keeps_files: true }));
        self.outputs.push(WorkerOutput::SetPeers(Vec::new()));
    }

    /// Epochs continue without a session, so a leader change costs no progress.
    pub fn handle_session_closed(&mut self) {
        self.session = None;
    }

    pub fn handle_leader_message(&mut self, now: Duration, message: LeaderMessage) {
        self.advance_time(now);
        let Some(session) = &mut self.session else {
            return;
        };
        session.record_answer();
        match message {
            LeaderMessage::Acknowledgment {
                sent_at,
                worker_count,
            } => {
                session.timeouts = Timeouts::for_worker_count(worker_count);
                session.round_trip_time = now.saturating_sub(sent_at);
            }
            LeaderMessage::Keepalive => {}
            LeaderMessage::StopAfterCommit {
                run_epoch,
                leaving_members,
            } => {
                if let Some(slot) = self.slots.get_mut(&run_epoch.run) {
                    slot.request_stop(run_epoch, leaving_members);
                }
            }
            LeaderMessage::Directive(directive) if !directive.is_valid() => self.close_session(),
            LeaderMessage::Directive(directive) => self.apply_directive(*directive),
        }
    }

    pub fn handle_envelope(&mut self, now: Duration, peer: WorkerId, envelope: Envelope) {
        self.advance_time(now);
        let RunEpoch { run, epoch, .. } = envelope.run_epoch;
        if epoch > self.epoch {
            (self.early_envelopes)
                .retain(|(_, early)| early.run_epoch.run != run || early.run_epoch.epoch >= epoch);
            self.early_envelopes.push((peer, envelope));
        } else if let Some(slot) = self.slots.get_mut(&run)
            && let Some(member) = &mut slot.member
            && member.run_epoch == envelope.run_epoch
            && let Some(link) = member.links.find_link(peer)
        {
            member.receive_envelope(link, envelope, &mut slot.effects);
            slot.make_progress();
        }
    }

    /// Messages to or from `peer` may have been lost.
    pub fn handle_link_closed(&mut self, now: Duration, peer: WorkerId) {
        self.advance_time(now);
        for slot in self.slots.values_mut() {
            if let Some(member) = &mut slot.member
                && let Some(link) = member.links.find_link(peer)
            {
                (member.links).fail_link(link, LinkFailure::Closed, &mut slot.effects);
            }
        }
    }

    /// Queues a batch of the running task whose epoch is `run_epoch`.
    pub fn send_batch(
        &mut self,
        now: Duration,
        run_epoch: RunEpoch,
        destination: usize,
        batch: Vec<u8>,
    ) -> Result<(), BatchRefusal> {
        self.advance_time(now);
        let slot = (self.slots.get_mut(&run_epoch.run)).ok_or(BatchRefusal::EpochEnded)?;
        slot.send_batch(run_epoch, destination, batch)
    }

    /// Whether the running task of `run` has to wait for credit.
    pub fn is_send_blocked(&self, run: RunId) -> bool {
        self.slots.get(&run).is_some_and(RunSlot::is_send_blocked)
    }

    /// Returns the runs that have tasks now, or may have some later without a new directive.
    pub fn iterate_active_runs(&self) -> impl Iterator<Item = RunId> {
        let slots = self.slots.iter().filter(|(_, slot)| slot.is_active());
        slots.map(|(&run, _)| run)
    }

    /// Whether [`Self::poll_task`] would return a task.
    pub fn has_task(&self, run: RunId) -> bool {
        // Memory that is about to be freed must not count against a new search.
        let may_prepare = !self.slots.values().any(RunSlot::is_releasing);
        (self.slots.get(&run)).is_some_and(|slot| slot.has_task(may_prepare))
    }

    pub fn poll_task(&mut self, now: Duration, run: RunId) -> Option<Task> {
        if !self.has_task(run) {
            return None;
        }
        self.advance_time(now);
        let work = self.slots.get_mut(&run)?.take_work()?;
        Some(Task { run, work })
    }

    pub fn complete_task(&mut self, now: Duration, TaskResult { run, result }: TaskResult) {
        self.advance_time(now);
        let slot = (self.slots.get_mut(&run)).expect("a slot outlives its task");
        slot.complete_task(result);
        if slot.is_vacant() {
            self.slots.remove(&run);
        }
    }

    /// Whether [`Self::poll_copy_task`] would return a task.
    pub fn has_copy_task(&self, run: RunId) -> bool {
        self.slots.get(&run).is_some_and(RunSlot::has_copy_task)
    }

    pub fn poll_copy_task(&mut self, run: RunId) -> Option<CopyTask> {
        self.slots.get_mut(&run)?.take_copy_task()
    }

    pub fn complete_copy_task(
        &mut self,
        now: Duration,
        run: RunId,
        result: Result<(), EngineError>,
    ) {
        self.advance_time(now);
        let slot = (self.slots.get_mut(&run)).expect("a slot outlives its copy task");
        slot.complete_copy_task(result);
    }

    fn iterate_members(&self) -> impl Iterator<Item = &EpochMember> {
        self.slots.values().filter_map(|slot| slot.member.as_ref())
    }

    fn advance_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
        (self.slots.values_mut()).for_each(|slot| slot.advance_time(now));
    }

    fn apply_directive(&mut self, Directive { run, epoch, role }: Directive) {
        if epoch <= self.epoch {
            return;
        }
        self.epoch = epoch;
        if matches!(role, Role::Release { .. }) {
            // The final counters of the run.
            self.send_heartbeat();
        }
        let slot = (self.slots.entry(run)).or_insert_with(|| RunSlot::new(run, self.now));
        slot.assume_role(epoch, role);
        let peers = (self.iterate_members()).flat_map(|member| &member.assignment.peers);
        let peers = peers.cloned().collect();
        self.outputs.push(WorkerOutput::SetPeers(peers));
        for (peer, envelope) in std::mem::take(&mut self.early_envelopes) {
            self.handle_envelope(self.now, peer, envelope);
        }
    }

    fn close_session(&mut self) {
        self.session = None;
        self.outputs.push(WorkerOutput::CloseSession);
    }

    fn send_heartbeat(&mut self) {
        let Some(session) = &mut self.session else {
            return;
        };
        session.record_heartbeat(self.now);
        let heartbeat = Heartbeat {
            sent_at: self.now,
            cpu_time: self.cpu_time,
            memory_bytes: self.memory_bytes,
            round_trip_time: session.round_trip_time,
            runs: (self.slots.values_mut().filter_map(RunSlot::sample_metrics)).collect(),
        };
        let message = WorkerMessage::Heartbeat(Box::new(heartbeat));
        self.outputs.push(WorkerOutput::SendToLeader(message));
    }
}
