//! The state machine of the leader: sessions, failure detection and epochs.

mod directives;
mod epochs;
mod link_failures;
mod registry;
mod run;
mod status;
mod stragglers;

use std::collections::VecDeque;
use std::time::Duration;

use self::registry::WorkerRegistry;
use self::run::{ActiveRun, Phase};
pub use self::run::{Proposal, RunRecord};
use crate::ledger::extend_ledger;
use crate::message::{
    Heartbeat, Hello, LeaderMessage, LinkFailure, Outcome, RunEpoch, RunUpdate, WorkerId,
    WorkerMessage,
};
use crate::status::{Event, EventKind, EvictionCause, RunStatus, append_level_timing};
use crate::{Epoch, Timeouts};

/// What the driver must do, in order.
#[derive(Debug)]
pub enum SchedulerOutput {
    Send(WorkerId, LeaderMessage),
    CloseSession(WorkerId),
    Propose(Proposal),
    /// Also part of the status; for the process log.
    Log(EventKind),
}

/// The scheduler of one term. Every method takes the time of a
/// [`StallFreeClock`](crate::StallFreeClock), and is followed by [`Scheduler::take_outputs`].
pub struct Scheduler {
    now: Duration,
    elected_at: Duration,
    last_epoch: Epoch,
    has_quorum: bool,
    quorum_changed_at: Duration,
    registry: WorkerRegistry,
    run: Option<ActiveRun>,
    /// The status of `run`, or of the last run.
    run_status: Option<RunStatus>,
    /// When the last run ended, or else when this leader was elected.
    idle_since: Duration,
    /// When the workers last received the directives of an idle cluster, since `idle_since`.
    directed_at: Option<Duration>,
    /// `Event::age` holds the time of the event.
    events: VecDeque<Event>,
    outputs: Vec<SchedulerOutput>,
}

impl Scheduler {
    /// The interval at which to call [`Self::handle_tick`].
    pub const TICK_INTERVAL: Duration = Duration::from_millis(20);

    /// `record` must reflect every command that earlier terms committed.
    pub fn new(now: Duration, term: u64, record: Option<RunRecord>) -> Self {
        let mut scheduler = Self {
            now,
            elected_at: now,
            last_epoch: term << 32,
            has_quorum: true,
            quorum_changed_at: now,
            registry: WorkerRegistry::default(),
            run: None,
            run_status: None,
            idle_since: now,
            directed_at: None,
            events: VecDeque::new(),
            outputs: Vec::new(),
        };
        scheduler.record_event(EventKind::LeaderElected { term });
        scheduler.handle_log_change(now, record);
        scheduler
    }

    pub fn take_outputs(&mut self) -> Vec<SchedulerOutput> {
        std::mem::take(&mut self.outputs)
    }

    /// Without a quorum, a leader starts no epoch: it may be the one that is partitioned.
    pub fn set_quorum(&mut self, now: Duration, has_quorum: bool) {
        (self.has_quorum, self.quorum_changed_at) = (has_quorum, now);
    }

    /// `record` is the oldest run in the log that has not ended. A new specification restarts it.
    pub fn handle_log_change(&mut self, now: Duration, record: Option<RunRecord>) {
        self.now = now;
        match (&mut self.run, record) {
            (Some(run), Some(record))
                if (run.record.run, &run.record.spec) == (record.run, &record.spec) =>
            {
                run.record = record
            }
            (None, None) => {}
            (_, record) => self.replace_run(record),
        }
        self.reconcile_state();
    }

    fn replace_run(&mut self, record: Option<RunRecord>) {
        if self.run.is_some() {
            self.record_event(EventKind::RunEnded);
        }
        if let Some((run, status)) = self.run.take().zip(self.run_status.as_mut()) {
            (status.is_active, status.elapsed) = (false, run.get_elapsed_time(self.now));
        }
        if let Some(record) = record {
            self.run_status = Some(RunStatus {
                run: record.run,
                is_active: true,
                ..RunStatus::default()
            });
            self.run = Some(ActiveRun::new(record, self.now));
        }
        (self.idle_since, self.directed_at) = (self.now, None);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.now = now;
        let timeout = self.get_timeouts().session;
        for worker in self
            .registry
            .list_workers(|entry| entry.is_connected && now >= entry.last_received_at + timeout)
        {
            self.close_session(worker, EvictionCause::HeartbeatTimeout);
        }
        let stragglers = self
            .run
            .as_mut()
            .map(|run| run.stragglers.select_evictions(now));
        for worker in stragglers.unwrap_or_default() {
            self.evict_worker(worker, EvictionCause::Straggler);
        }
        self.reconcile_state();
    }

    pub fn handle_session_closed(&mut self, now: Duration, worker: WorkerId) {
        self.now = now;
        self.disconnect_worker(worker, EvictionCause::ConnectionClosed);
    }

    /// `worker` is the sender of the session's `Hello`. That replaces the node's previous session,
    /// from which the driver must pass nothing more.
    pub fn handle_message(&mut self, now: Duration, worker: WorkerId, message: WorkerMessage) {
        self.now = now;
        match message {
            WorkerMessage::Hello(hello) if hello.peer.id == worker => self.connect_worker(hello),
            WorkerMessage::Hello(_) => {}
            WorkerMessage::Heartbeat(heartbeat) => self.receive_heartbeat(worker, *heartbeat),
            WorkerMessage::LinkFailed {
                run_epoch,
                peer,
                cause,
            } => self.receive_link_failure(run_epoch, (worker, peer), cause),
            WorkerMessage::RunEnded { run_epoch, outcome } => {
                if let Some(run) = find_run(&mut self.run, run_epoch) {
                    run.outcome.get_or_insert(outcome);
                    self.reconcile_state();
                }
            }
        }
    }

    fn receive_link_failure(
        &mut self,
        run_epoch: RunEpoch,
        (reporter, peer): (WorkerId, WorkerId),
        cause: LinkFailure,
    ) {
        let timeouts = self.get_timeouts();
        let debounce = match cause {
            LinkFailure::Closed => timeouts.debounce,
            // Timeouts of one partition expire up to a keepalive interval apart.
            LinkFailure::Timeout => timeouts.debounce + timeouts.heartbeat_interval,
        };
        if let Some(run) = find_run(&mut self.run, run_epoch) {
            run.link_failures.record_failure(reporter, peer, cause);
            if run.phase != Phase::Waiting {
                run.fail_epoch(self.now, debounce);
            }
        }
    }

    fn connect_worker(&mut self, hello: Hello) {
        let worker = hello.peer.id;
        if let Some(previous) = self
            .registry
            .entries
            .get(&worker.node)
            .map(|entry| entry.hello.peer.id)
        {
            let is_in_epoch = hello
                .run_epoch
                .is_some_and(|run_epoch| find_run(&mut self.run, run_epoch).is_some());
            if previous != worker || !is_in_epoch {
                self.evict_worker(previous, EvictionCause::ConnectionClosed);
            }
        }
        self.registry.connect_worker(hello, self.now);
    }

    fn close_session(&mut self, worker: WorkerId, cause: EvictionCause) {
        self.outputs.push(SchedulerOutput::CloseSession(worker));
        self.disconnect_worker(worker, cause);
    }

    fn disconnect_worker(&mut self, worker: WorkerId, cause: EvictionCause) {
        if let Some(entry) = self.registry.find_connected(worker) {
            entry.is_connected = false;
            self.registry.changed_at = self.now;
            self.evict_worker(worker, cause);
        }
    }

    fn receive_heartbeat(&mut self, worker: WorkerId, heartbeat: Heartbeat) {
        let worker_count = self.registry.get_worker_count();
        let Some(entry) = self.registry.find_connected(worker) else {
            return;
        };
        let acknowledgment = LeaderMessage::Acknowledgment {
            sent_at: heartbeat.sent_at,
            worker_count,
        };
        self.outputs
            .push(SchedulerOutput::Send(worker, acknowledgment));
        if let Some(run) = self
            .run
            .as_mut()
            .filter(|run| run.survivors.contains(&worker))
        {
            run.stragglers.record_heartbeat(worker, &heartbeat.metrics);
        }
        let resumed_run = entry.hello.run_epoch.map(|run_epoch| run_epoch.run);
        if let Some(run) = self
            .run
            .as_mut()
            .filter(|run| Some(run.record.run) == resumed_run)
        {
            run.inherit_elapsed_time(&heartbeat.metrics, self.now);
        }
        (entry.last_received_at, entry.metrics) = (self.now, heartbeat.metrics);
        if let Some(update) = heartbeat.run_update {
            self.receive_run_update(worker, update);
        }
    }

    fn receive_run_update(&mut self, worker: WorkerId, update: RunUpdate) {
        let Some((run, status)) =
            find_run(&mut self.run, update.run_epoch).zip(self.run_status.as_mut())
        else {
            return;
        };
        if update.ledger.first_level as usize > run.ledger.len() {
            // An earlier update was lost. The worker's next session starts with the whole ledger.
            return self.close_session(worker, EvictionCause::ConnectionClosed);
        }
        status.progress = update.progress;
        for timing in update.levels {
            append_level_timing(&mut status.levels, timing);
        }

        if let Err(error) = extend_ledger(&mut run.ledger, &update.ledger) {
            run.outcome = Some(Outcome::Internal(error));
        }
        if let Some(since) = run.recovering_since.take_if(|_| update.has_new_level) {
            self.record_event(EventKind::Recovered {
                duration: self.now - since,
            });
        }
    }

    fn get_timeouts(&self) -> Timeouts {
        let logged_count = self
            .run
            .as_ref()
            .map_or(0, |run| run.record.members.len() as u32);
        Timeouts::for_worker_count(self.registry.get_worker_count().max(logged_count))
    }
}

/// Returns the active run, if `run_epoch` is its current epoch.
fn find_run(run: &mut Option<ActiveRun>, run_epoch: RunEpoch) -> Option<&mut ActiveRun> {
    run.as_mut().filter(|run| run.get_run_epoch() == run_epoch)
}
