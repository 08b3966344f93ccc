//! The state machine of the leader: sessions, failure detection, and the workers of each run.

mod allocation;
mod backoff;
mod capacity;
mod claim;
mod context;
mod crash_loops;
mod epochs;
mod exhaustion;
mod fallback_workers;
mod forecast;
mod link_failures;
mod members;
mod precompilation;
mod preemption;
mod proposals;
mod queue;
mod registry;
mod resizing;
mod run;
mod sessions;
mod shares;
mod small_runs;
mod status;
mod stragglers;
mod suspicion;
mod time_slicing;
mod turnover;

use std::collections::BTreeSet;
use std::time::Duration;

use self::claim::Class;
use self::context::SchedulerContext;
pub use self::context::SchedulerOutput;
use self::epochs::Phase;
pub use self::proposals::{LogProposal, RunRecord};
use self::run::{ActiveRun, Runs};
use crate::ledger::extend_ledger;
use crate::message::{
    LeaderMessage, LinkFailure, Outcome, RunEpoch, RunUpdate, WorkerId, WorkerMessage,
};
use crate::status::{EventKind, EvictionCause, LiveStatus, RunStatus, append_level_timing};
use crate::{Epoch, NodeId, RunId};

/// The scheduler of one term. Every method takes the time of a
/// [`StallFreeClock`](crate::StallFreeClock), and is followed by [`Scheduler::take_outputs`].
pub struct Scheduler {
    context: SchedulerContext,
    runs: Runs,
    /// The status of the run that ended last.
    last_status: Option<RunStatus>,
}

impl Scheduler {
    /// The interval at which to call [`Self::handle_tick`].
    pub const TICK_INTERVAL: Duration = Duration::from_millis(20);

    /// `records` are the runs that have not ended, after every command of the earlier terms.
    pub fn new(now: Duration, term: u64, records: Vec<RunRecord>) -> Self {
        let member_counts = records.iter().map(|record| record.members.len() as u32);
        let mut context = SchedulerContext {
            now,
            elected_at: now,
            has_quorum: true,
            quorum_changed_at: now,
            logged_member_count: member_counts.max().unwrap_or(0),
            last_epoch: term << 32,
            ..SchedulerContext::default()
        };
        context.record_event(None, EventKind::LeaderElected { term });
        let create_run = |record: RunRecord| (record.run, ActiveRun::new(record, now));
        Self {
            context,
            runs: records.into_iter().map(create_run).collect(),
            last_status: None,
        }
    }

    pub fn take_outputs(&mut self) -> Vec<SchedulerOutput> {
        std::mem::take(&mut self.context.outputs)
    }

    /// With `run`, the status has only that run, its members and its events.
    pub fn get_status(&self, now: Duration, run: Option<RunId>) -> LiveStatus {
        let mut status = status::create_status(&self.runs, &self.context, now, run);
        status.run = status
            .run
            .or(self.last_status.clone().filter(|_| run.is_none()));
        status
    }

    /// Returns the highest epoch that this leader has assigned.
    pub fn get_last_epoch(&self) -> Epoch {
        self.context.last_epoch
    }

    pub fn get_min_memory_limit(&self) -> Option<u64> {
        let entries = (self.context.workers.iter())
            .filter_map(|node| self.context.registry.entries.get(node));
        entries.map(|entry| entry.hello.memory_limit).min()
    }

    /// Without a quorum, a leader starts no epoch: it may be the one that is partitioned.
    pub fn set_quorum(&mut self, now: Duration, has_quorum: bool) {
        (self.context.has_quorum, self.context.quorum_changed_at) = (has_quorum, now);
    }

    /// Sets the nodes of the cluster file, connected or not.
    pub fn set_nodes(&mut self, workers: BTreeSet<NodeId>, coordinators: BTreeSet<NodeId>) {
        (self.context.workers, self.context.coordinators) = (workers, coordinators);
    }

    /// Names the node of this scheduler.
    pub fn set_leader_node(&mut self, node: NodeId) {
        self.context.leader_node = Some(node);
    }

    /// `records` are the runs that are new or changed. A new specification restarts a run.
    pub fn handle_log_change(&mut self, now: Duration, records: Vec<RunRecord>, ended: &[RunId]) {
        let context = &mut self.context;
        context.now = now;
        for mut run in ended.iter().filter_map(|id| self.runs.remove(id)) {
            run.release_holders(false, context);
            run.record_event(EventKind::RunEnded, context);
            self.last_status = Some(RunStatus {
                is_active: false,
                ..status::describe_run(&run, now)
            });
        }
        let mut changed = Vec::new();
        for record in records {
            changed.push(record.run);
            match self.runs.get_mut(&record.run) {
                Some(run) if run.record.spec == record.spec => run.record = record,
                Some(run) => {
                    run.release_holders(false, context);
                    run.record_event(EventKind::RunRestarted, context);
                    let mut restarted = ActiveRun::new(record, now);
                    restarted.epochs.activated_at = run.epochs.activated_at;
                    *run = restarted;
                }
                None => _ = self.runs.insert(record.run, ActiveRun::new(record, now)),
            }
        }
        self.reconcile_runs(changed);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.context.now = now;
        fallback_workers::update_worker_availability(&mut self.context);
        sessions::close_silent_sessions(&mut self.runs, &mut self.context);
        sessions::evict_silent_members(&mut self.runs, &mut self.context);
        sessions::release_leaving_workers(&mut self.runs, &mut self.context);
        let entries = self.context.registry.entries.values();
        (self.context.turnover)
            .update_rate(now, || entries.filter(|it| it.is_token_worker()).count());
        let heartbeat_interval = self.context.get_timeouts().heartbeat_interval;
        for run in self.runs.values_mut() {
            let forecast = run.create_forecast(now);
            let stragglers =
                (run.epochs.stragglers).select_evictions(now, heartbeat_interval, forecast);
            // A run that has exhausted its workers needs the memory of a slow one too.
            let may_evict = run.epochs.phase == Phase::Running
                && !run.record.options.keeps_slow_workers
                && run.claim.class != Class::Exclusive;
            for worker in stragglers.into_iter().filter(|_| may_evict) {
                run.quarantine_worker(worker, EvictionCause::Straggler, &mut self.context);
            }
        }
        if self.context.has_quorum {
            sessions::release_fallback_workers(&mut self.runs, &mut self.context);
            for run in self.runs.values_mut() {
                run.poll_exhaustion(&mut self.context);
                run.update_max_width(&self.context);
            }
            allocation::adjust_shares(&mut self.runs, &mut self.context);
            precompilation::prepare_idle_workers(&mut self.runs, &mut self.context);
        }
        self.reconcile_runs(self.runs.keys().copied().collect());
    }

    /// Starts the small runs for which there is room, and then advances the runs `ids`.
    fn reconcile_runs(&mut self, mut ids: Vec<RunId>) {
        if !self.context.has_quorum {
            return;
        }
        ids.extend(small_runs::assign_small_runs(
            &mut self.runs,
            &mut self.context,
        ));
        for id in ids {
            if let Some(run) = self.runs.get_mut(&id) {
                run.reconcile_state(&mut self.context);
            }
        }
    }

    pub fn handle_session_closed(&mut self, now: Duration, worker: WorkerId) {
        self.context.now = now;
        sessions::disconnect_worker(
            &mut self.runs,
            &mut self.context,
            worker,
            EvictionCause::ConnectionClosed,
        );
    }

    /// `worker` is the sender of the session's `Hello`. That replaces the node's previous session,
    /// from which the driver must pass nothing more.
    pub fn handle_message(&mut self, now: Duration, worker: WorkerId, message: WorkerMessage) {
        self.context.now = now;
        match message {
            WorkerMessage::Hello(hello) if hello.peer.id == worker => {
                sessions::connect_worker(&mut self.runs, &mut self.context, hello)
            }
            WorkerMessage::Hello(_) => {}
            WorkerMessage::Heartbeat(heartbeat) => {
                sessions::receive_heartbeat(&mut self.runs, &mut self.context, worker, *heartbeat)
            }
            WorkerMessage::RunUpdate(update) => self.receive_run_update(worker, *update),
            WorkerMessage::FreeDiskSpace(bytes) => {
                if let Some(entry) = self.context.registry.find_connected(worker) {
                    entry.free_disk_bytes = Some(bytes);
                }
            }
            WorkerMessage::Keepalive => {
                if let Some(entry) = self.context.registry.find_connected(worker) {
                    (self.context.suspicion).record_message(entry, now);
                    (self.context.outputs)
                        .push(SchedulerOutput::Send(worker, LeaderMessage::Keepalive));
                }
            }
            WorkerMessage::Leaving => {
                if let Some(entry) = self.context.registry.find_connected(worker) {
                    entry.is_leaving = true;
                }
            }
            WorkerMessage::Prepared(id) => {
                if let Some(run) = self.runs.get_mut(&id) {
                    run.resizing.record_preparation(worker);
                }
            }
            WorkerMessage::Stopped {
                run_epoch,
                drained_count,
            } => {
                if let Some(run) = find_run(&mut self.runs, run_epoch)
                    && let Some(stop) = &mut run.epochs.stop
                {
                    stop.drained_count = Some(drained_count);
                    self.reconcile_runs(vec![run_epoch.run]);
                }
            }
            WorkerMessage::LinkFailed {
                run_epoch,
                peer,
                cause,
            } => self.receive_link_failure(run_epoch, (worker, peer), cause),
            WorkerMessage::RunEnded { run_epoch, outcome } => {
                // An attempt can fail before the first tick after its start.
                if let Outcome::Exhausted(_) = outcome {
                    allocation::record_shared_workers(&mut self.runs);
                }
                if let Some(run) = find_run(&mut self.runs, run_epoch) {
                    run.receive_outcome(worker.node, outcome, &mut self.context);
                    self.reconcile_runs(vec![run_epoch.run]);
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
        let timeouts = self.context.get_timeouts();
        let debounce = match cause {
            LinkFailure::Closed => timeouts.debounce,
            // Timeouts of one partition expire up to a keepalive interval apart.
            LinkFailure::Timeout => timeouts.debounce + timeouts.heartbeat_interval,
        };
        if let Some(run) = find_run(&mut self.runs, run_epoch) {
            run.epochs
                .link_failures
                .record_failure(reporter, peer, cause);
            if run.epochs.phase != Phase::Resuming {
                run.epochs.fail_epoch(self.context.now, debounce);
            }
        }
    }

    fn receive_run_update(&mut self, worker: WorkerId, update: RunUpdate) {
        let Some(run) = find_run(&mut self.runs, update.run_epoch) else {
            return;
        };
        if update.ledger.first_level as usize > run.epochs.ledger.len() {
            // An earlier update was lost. The worker's next session starts with the whole ledger.
            return sessions::close_session(
                &mut self.runs,
                &mut self.context,
                worker,
                EvictionCause::ConnectionClosed,
            );
        }
        let previous = std::mem::replace(&mut run.status.progress, update.progress);
        for timing in update.levels {
            run.claim.record_rounds(&timing);
            append_level_timing(&mut run.status.levels, timing);
        }
        if let Err(error) = extend_ledger(&mut run.epochs.ledger, &update.ledger) {
            run.epochs.outcome = Some(Outcome::Internal(error));
        }
        // A recovery repeats the levels that form no page yet. They remain in the result of a stopped run.
        let tail = &mut run.status.progress.ledger_tail;
        if let Some(previous) = previous.ledger_tail
            && previous.update.first_level as usize == run.epochs.ledger.len()
            && (tail.as_ref())
                .is_none_or(|it| it.unpaged_levels.len() < previous.unpaged_levels.len())
        {
            *tail = Some(previous);
        }
        if let Some(since) = (run.epochs.recovering_since).take_if(|_| update.has_advanced)
            && std::mem::take(&mut run.epochs.has_failed)
        {
            let duration = self.context.now - since;
            run.record_event(EventKind::Recovered { duration }, &mut self.context);
        }
    }
}

/// Returns the run whose current epoch is `run_epoch`.
fn find_run(runs: &mut Runs, run_epoch: RunEpoch) -> Option<&mut ActiveRun> {
    let run = runs.get_mut(&run_epoch.run)?;
    (run.epochs.run_epoch == run_epoch && run.epochs.phase != Phase::Queued).then_some(run)
}
