//! Brings the epochs of one run in line with its allotted workers, and the log with its epochs.

mod width;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::claim::{Claim, Class};
use super::context::{SchedulerContext, SchedulerOutput};
use super::crash_loops::CrashLoops;
use super::epochs::{Epochs, Phase};
use super::exhaustion::{Decision, Exhaustion};
use super::forecast::Forecast;
use super::members::{find_resumed_members, send_assignments};
use super::proposals::{Proposer, RunRecord};
use super::resizing::Resizing;
use crate::message::{Outcome, Role, RunEpoch, WorkerId};
use crate::status::{EventKind, EvictionCause, RunStatus, WorkerMetrics};
use crate::{NodeId, RunId};

pub type Runs = BTreeMap<RunId, ActiveRun>;

pub struct ActiveRun {
    pub record: RunRecord,
    pub claim: Claim,
    pub epochs: Epochs,
    pub resizing: Resizing,
    pub exhaustion: Exhaustion,
    pub crash_loops: CrashLoops,
    /// The connected workers that have a search or files of the run.
    pub holders: BTreeSet<WorkerId>,
    pub status: RunStatus,
    /// As of each member's last heartbeat.
    pub member_metrics: BTreeMap<NodeId, WorkerMetrics>,
    proposer: Proposer,
}

impl ActiveRun {
    pub fn new(record: RunRecord, now: Duration) -> Self {
        let RunRecord {
            run,
            checksum,
            epoch,
            ..
        } = record;
        Self {
            claim: Claim::new(record.is_full_width || record.options.min_workers > 0),
            epochs: Epochs::new(
                RunEpoch {
                    run,
                    checksum,
                    epoch,
                },
                record.ledger.clone(),
                now,
            ),
            resizing: Resizing::default(),
            exhaustion: Exhaustion::default(),
            crash_loops: CrashLoops::default(),
            holders: BTreeSet::new(),
            status: RunStatus {
                run,
                is_active: true,
                ..RunStatus::default()
            },
            member_metrics: BTreeMap::new(),
            proposer: Proposer::default(),
            record,
        }
    }

    /// Whether the run uses its workers.
    pub fn is_computing(&self) -> bool {
        let has_workers = !self.epochs.survivors.is_empty() || !self.claim.workers.is_empty();
        has_workers && self.epochs.outcome.is_none()
    }

    /// Returns the time for which the run has had workers.
    pub fn get_service_time(&self, now: Duration) -> Duration {
        match self.epochs.phase {
            Phase::Queued => self.claim.earlier_service_time,
            _ => self.claim.earlier_service_time + now.saturating_sub(self.claim.started_at),
        }
    }

    pub fn create_forecast(&self, now: Duration) -> Forecast {
        let inherited_time = self.epochs.inherited_time;
        Forecast::new(
            &self.status,
            self.get_service_time(now).saturating_add(inherited_time),
        )
    }

    /// Whether the run lacks nothing but a worker. It waits while more are expected to connect.
    pub fn is_waiting(&self, context: &SchedulerContext) -> bool {
        if self.is_computing() || self.epochs.outcome.is_some() || self.exhaustion.is_waiting() {
            return false;
        }
        let (timeouts, min_workers) = (context.get_timeouts(), self.record.options.min_workers);
        let quiet_time = context.now - context.registry.changed_at.max(context.elected_at);
        match self.epochs.phase {
            Phase::Resuming => false,
            Phase::Running | Phase::Failed { .. } => true,
            Phase::Queued if min_workers > 0 => {
                context.registry.entries.len() >= min_workers || quiet_time >= 3 * timeouts.session
            }
            Phase::Queued => {
                self.claim.class == Class::Small
                    || context.now >= context.elected_at + timeouts.session
                    || quiet_time >= timeouts.heartbeat_interval
            }
        }
    }

    pub fn reconcile_state(&mut self, context: &mut SchedulerContext) {
        if self.epochs.outcome.is_none() {
            match self.epochs.phase {
                Phase::Queued
                    if self.claim.workers.is_empty() || self.claim.awaits_idle_workers => {}
                Phase::Queued => self.start_epoch(self.claim.workers.clone(), context),
                Phase::Resuming => self.resume_run(context),
                Phase::Running => self.resize_run(context),
                Phase::Failed {
                    failed_at,
                    restart_at,
                } => self.restart_run(failed_at, restart_at, context),
            }
        }
        let interval = context.get_timeouts().ledger_interval;
        let proposal =
            (self.proposer).take_proposal(&self.record, &self.epochs, context.now, interval);
        (context.outputs).extend(proposal.map(SchedulerOutput::Propose));
    }

    /// Removes `worker` from the epoch, unless the run has an outcome. Returns whether it did.
    pub fn evict_worker(
        &mut self,
        worker: WorkerId,
        cause: EvictionCause,
        context: &mut SchedulerContext,
    ) -> bool {
        self.claim.remove_worker(worker);
        self.resizing.forget_worker(worker);
        let is_evicted = self.epochs.outcome.is_none() && self.epochs.survivors.remove(&worker);
        if is_evicted {
            (self.epochs).fail_epoch(context.now, context.get_timeouts().debounce);
            self.status.eviction_count += 1;
            let node = worker.node;
            let entry = &context.registry.entries[&node];
            self.exhaustion.record_loss(entry.is_token_worker());
            if entry.is_token_worker() && cause.is_loss() {
                let member_count = self.epochs.members.len();
                (self.crash_loops).record_loss(entry.connected_at, member_count, context.now);
            }
            self.record_event(EventKind::WorkerEvicted { node, cause }, context);
        }
        is_evicted
    }

    /// Evicts a connected worker that delays the run, and quarantines it. It keeps its states.
    pub fn quarantine_worker(
        &mut self,
        worker: WorkerId,
        cause: EvictionCause,
        context: &mut SchedulerContext,
    ) {
        if self.evict_worker(worker, cause, context) {
            context.registry.record_eviction(worker, cause, context.now);
            self.assign_standby(worker, context);
        }
    }

    /// Makes `worker` leave its epoch, and have a search that is ready for the next.
    pub fn assign_standby(&mut self, worker: WorkerId, context: &mut SchedulerContext) {
        let spec = self.record.spec.clone();
        context.assign_role(worker, self.record.run, Role::Standby { spec });
        self.holders.insert(worker);
    }

    /// Makes `worker` compile the model, unless it has been asked to.
    pub fn request_compilation(&mut self, worker: WorkerId, context: &mut SchedulerContext) {
        if self.resizing.requested.insert(worker) {
            self.assign_standby(worker, context);
        }
    }

    /// Frees the memory and the files of `worker`, unless it is a member or the run is suspended.
    pub fn release_standby(&mut self, worker: WorkerId, context: &mut SchedulerContext) {
        let is_needed = matches!(self.epochs.phase, Phase::Resuming | Phase::Queued)
            || self.epochs.survivors.contains(&worker);
        if !is_needed && self.holders.remove(&worker) {
            self.resizing.forget_worker(worker);
            // A worker that exits may return with its disk.
            let keeps_files =
                (context.registry.find_connected(worker)).is_some_and(|it| it.is_leaving);
            context.assign_role(worker, self.record.run, Role::Release { keeps_files });
        }
    }

    pub fn release_holders(&mut self, keeps_files: bool, context: &mut SchedulerContext) {
        for &worker in &self.holders {
            context.assign_role(worker, self.record.run, Role::Release { keeps_files });
        }
        self.resizing = Resizing::default();
    }

    /// Returns the run to the queue. With `keeps_files`, it resumes from its checkpoints if it gets
    /// the same workers.
    pub fn suspend_run(&mut self, keeps_files: bool, context: &mut SchedulerContext) {
        self.claim.earlier_service_time = self.get_service_time(context.now);
        self.claim.suspended_at = context.now;
        self.release_holders(keeps_files, context);
        self.claim.clear_workers();
        self.epochs.return_to_queue();
        self.status.member_count = 0;
        self.record_event(EventKind::RunSuspended, context);
    }

    pub fn receive_outcome(
        &mut self,
        reporter: NodeId,
        outcome: Outcome,
        context: &mut SchedulerContext,
    ) {
        if self.epochs.outcome.is_some() || self.epochs.phase == Phase::Queued {
            return;
        }
        let survivors = &self.epochs.survivors;
        if let Outcome::UnreliableDisk(_) = outcome
            && survivors.len() > 1
        {
            if let Some(&worker) = survivors.iter().find(|it| it.node == reporter) {
                self.quarantine_worker(worker, EvictionCause::UnreliableDisk, context);
            }
            return;
        }
        let (Outcome::Exhausted(shortage) | Outcome::UnreliableDisk(shortage)) = outcome else {
            self.epochs.outcome = Some(outcome);
            return;
        };
        let decision = (self.exhaustion).record_failure(&self.claim, reporter, &shortage, context);
        let (keeps_files, event) = match decision {
            Decision::End => return self.epochs.outcome = Some(Outcome::Exhausted(shortage)),
            Decision::Wait => (false, EventKind::WorkersAwaited { reason: shortage }),
            Decision::Retry { cause, keeps_files } => {
                (keeps_files, EventKind::RunRepeated { shortage, cause })
            }
        };
        self.claim.request_every_worker();
        self.suspend_run(keeps_files, context);
        self.record_event(event, context);
    }

    /// Repeats or ends a run that waits for missing workers, once that is decided.
    pub fn poll_exhaustion(&mut self, context: &mut SchedulerContext) {
        match self.exhaustion.poll_wait(context) {
            Some((Decision::Retry { cause, .. }, shortage)) => {
                self.record_event(EventKind::RunRepeated { shortage, cause }, context)
            }
            Some((_, shortage)) => self.epochs.outcome = Some(Outcome::Exhausted(shortage)),
            None => {}
        }
    }

    /// Adopts the epoch in the log if all its members are still in it, or else starts a new one.
    fn resume_run(&mut self, context: &mut SchedulerContext) {
        let Some((members, is_intact)) = find_resumed_members(&self.record, &self.epochs, context)
        else {
            return;
        };
        let member_count = self.record.members.len();
        self.claim.workers = members.iter().copied().collect();
        self.claim.started_at = self.epochs.activated_at;
        if member_count > 1 || self.claim.class > Class::Small {
            (self.claim.class, self.claim.has_share) = (Class::Large, !members.is_empty());
            self.claim.demand = self.claim.demand.max(member_count);
        }
        self.epochs
            .enter_epoch(self.epochs.run_epoch.epoch, members, context.now);
        if is_intact {
            self.count_epoch(EventKind::EpochAdopted { member_count }, context);
        } else {
            // The allocation that precedes the restart replaces the missing members.
            self.epochs.fail_epoch(context.now, Duration::ZERO);
            self.epochs.has_waited_for_members = true;
        }
        self.exhaustion.record_loss(false);
    }

    /// Starts the epoch after a failure. If most members are gone, it first waits for them to
    /// return, because the rest may lack the memory for their states.
    fn restart_run(
        &mut self,
        failed_at: Duration,
        restart_at: Duration,
        context: &mut SchedulerContext,
    ) {
        let (now, timeouts) = (context.now, context.get_timeouts());
        let connected_count = context.registry.list_connected_workers().len();
        let has_most_members = 2 * connected_count >= self.epochs.members.len();
        let deadline = failed_at.max(context.quorum_changed_at) + 3 * timeouts.session;
        let is_quiet = now >= restart_at.max(context.registry.changed_at + timeouts.debounce);
        let has_stable_quorum = now >= context.quorum_changed_at + timeouts.heartbeat_interval;
        // The timeouts of workers that fell silent together expire up to an interval apart.
        let is_overdue = |worker: &WorkerId| context.registry.entries[&worker.node].is_overdue(now);
        let is_quiet = is_quiet && !self.epochs.survivors.iter().any(is_overdue);
        let is_ready = has_most_members && is_quiet && has_stable_quorum;
        if !(is_ready || now >= deadline || self.epochs.has_waited_for_members) {
            return;
        }
        let get_round_trip_time = |worker: WorkerId| {
            context.registry.entries[&worker.node]
                .metrics
                .round_trip_time
        };
        for worker in (self.epochs.link_failures)
            .select_evictions(&self.epochs.survivors, get_round_trip_time)
        {
            self.quarantine_worker(worker, EvictionCause::LinkFailure, context);
        }
        (self.epochs.link_failures)
            .retain_workers(|worker| context.registry.entries.contains_key(&worker.node));
        self.enforce_max_width(context);
        let workers = &self.epochs.survivors | &self.claim.workers;
        if !workers.is_empty() {
            self.start_epoch(workers, context);
        }
    }

    fn start_epoch(&mut self, workers: BTreeSet<WorkerId>, context: &mut SchedulerContext) {
        let members = self.epochs.arrange_members(&workers);
        let ended_at = match self.epochs.phase {
            Phase::Failed { failed_at, .. } => failed_at,
            _ => context.now,
        };
        if self.epochs.phase == Phase::Queued {
            (self.claim.started_at, self.claim.has_shared_worker) = (context.now, false);
        } else {
            self.epochs.recovering_since.get_or_insert(ended_at);
            for worker in workers.difference(&self.epochs.survivors) {
                self.record_event(EventKind::WorkerJoined { node: worker.node }, context);
            }
        }
        let epoch = send_assignments(&self.record, &self.epochs, &members, context);
        let member_count = members.len();
        (self.member_metrics).retain(|node, _| context.registry.entries.contains_key(node));
        self.holders.extend(workers);
        self.resizing.restart_timeout();
        self.epochs.enter_epoch(epoch, members, context.now);
        self.count_epoch(EventKind::EpochStarted { member_count }, context);
    }

    fn count_epoch(&mut self, event: EventKind, context: &mut SchedulerContext) {
        self.claim.restart_window(context.now);
        self.exhaustion.record_epoch(self.epochs.members.len());
        self.status.epoch_count += 1;
        self.status.member_count = self.epochs.members.len();
        self.record_event(event, context);
    }

    pub fn record_event(&self, kind: EventKind, context: &mut SchedulerContext) {
        context.record_event(Some(self.record.run), kind);
    }
}
