//! Brings the epochs of one run in line with its allotted workers, and the log with its epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::claim::{Claim, Class};
use super::context::{Context, SchedulerOutput};
use super::epochs::{Epochs, Phase};
use super::exhaustion::{Exhaustion, ExhaustionAction};
use super::forecast::Forecast;
use super::members::{find_resumed_members, send_assignments};
use super::proposals::{Proposer, RunRecord};
use super::resizing::Resizing;
use crate::message::{LeaderMessage, Outcome, Role, RunEpoch, WorkerId};
use crate::status::{EventKind, EvictionCause, RunStatus, WorkerMetrics};
use crate::{NodeId, RunId};

pub type Runs = BTreeMap<RunId, ActiveRun>;

pub struct ActiveRun {
    pub record: RunRecord,
    pub claim: Claim,
    pub epochs: Epochs,
    pub resizing: Resizing,
    pub exhaustion: Exhaustion,
    /// The connected workers that have a search or files of the run.
    pub holders: BTreeSet<WorkerId>,
    pub status: RunStatus,
    /// As of each member's last heartbeat.
    pub member_metrics: BTreeMap<NodeId, WorkerMetrics>,
    proposer: Proposer,
}

impl ActiveRun {
    pub fn new(record: RunRecord, now: Duration) -> Self {
        let RunRecord { run, epoch, .. } = record;
        Self {
            claim: Claim::new(record.is_full_width || record.options.min_workers > 0),
            epochs: Epochs::new(RunEpoch { run, epoch }, record.ledger.clone(), now),
            resizing: Resizing::default(),
            exhaustion: Exhaustion::default(),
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
    pub fn is_waiting(&self, context: &Context) -> bool {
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

    pub fn reconcile_state(&mut self, context: &mut Context) {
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
        context: &mut Context,
    ) -> bool {
        self.claim.remove_worker(worker);
        self.resizing.forget_worker(worker);
        let is_evicted = self.epochs.outcome.is_none() && self.epochs.survivors.remove(&worker);
        if is_evicted {
            (self.epochs).fail_epoch(context.now, context.get_timeouts().debounce);
            self.status.eviction_count += 1;
            self.exhaustion.has_lost_member = true;
            let node = worker.node;
            self.record_event(EventKind::WorkerEvicted { node, cause }, context);
        }
        is_evicted
    }

    /// Evicts a connected worker that delays the run, and quarantines it. It keeps its states.
    pub fn quarantine_worker(
        &mut self,
        worker: WorkerId,
        cause: EvictionCause,
        context: &mut Context,
    ) {
        if self.evict_worker(worker, cause, context) {
            context.registry.record_eviction(worker, cause, context.now);
            self.assign_standby(worker, context);
        }
    }

    /// Makes `worker` leave its epoch, and have a search that is ready for the next.
    pub fn assign_standby(&mut self, worker: WorkerId, context: &mut Context) {
        let spec = self.record.spec.clone();
        context.assign_role(worker, self.record.run, Role::Standby { spec });
        self.holders.insert(worker);
    }

    /// Makes `worker` compile the model, unless it has been asked to.
    pub fn invite_worker(&mut self, worker: WorkerId, context: &mut Context) {
        if self.resizing.invited.insert(worker) {
            self.assign_standby(worker, context);
        }
    }

    /// Frees the memory and the files of `worker`, unless it is a member or the run is suspended.
    pub fn release_standby(&mut self, worker: WorkerId, context: &mut Context) {
        let is_needed = matches!(self.epochs.phase, Phase::Resuming | Phase::Queued)
            || self.epochs.survivors.contains(&worker);
        if !is_needed && self.holders.remove(&worker) {
            self.resizing.forget_worker(worker);
            context.assign_role(
                worker,
                self.record.run,
                Role::Release { keeps_files: false },
            );
        }
    }

    pub fn release_holders(&mut self, keeps_files: bool, context: &mut Context) {
        for &worker in &self.holders {
            context.assign_role(worker, self.record.run, Role::Release { keeps_files });
        }
        self.resizing = Resizing::default();
    }

    /// Returns the run to the queue. With `keeps_files`, it resumes from its checkpoints if it gets
    /// the same workers.
    pub fn suspend_run(&mut self, keeps_files: bool, context: &mut Context) {
        self.claim.earlier_service_time = self.get_service_time(context.now);
        self.claim.suspended_at = context.now;
        self.release_holders(keeps_files, context);
        self.claim.clear_workers();
        self.epochs.return_to_queue();
        self.status.member_count = 0;
        self.record_event(EventKind::RunSuspended, context);
    }

    pub fn receive_outcome(&mut self, reporter: NodeId, outcome: Outcome, context: &mut Context) {
        if self.epochs.outcome.is_some() || self.epochs.phase == Phase::Queued {
            return;
        }
        let Outcome::Exhausted(reason) = &outcome else {
            self.epochs.outcome = Some(outcome);
            return;
        };
        let reason = reason.clone();
        match (self.exhaustion).record_failure(&mut self.claim, reporter, outcome, context) {
            ExhaustionAction::End(outcome) => self.epochs.outcome = Some(outcome),
            ExhaustionAction::Retry { keeps_files } => self.suspend_run(keeps_files, context),
        }
        if self.exhaustion.is_waiting() {
            self.record_event(EventKind::WorkersAwaited { reason }, context);
        }
    }

    /// Adopts the epoch in the log if all its members are still in it, or else starts a new one.
    fn resume_run(&mut self, context: &mut Context) {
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
        self.exhaustion.has_lost_member = true;
    }

    /// Starts the epoch after a failure. If most members are gone, it first waits for them to
    /// return, because the rest may lack the memory for their states.
    fn restart_run(&mut self, failed_at: Duration, restart_at: Duration, context: &mut Context) {
        let (now, timeouts) = (context.now, context.get_timeouts());
        let connected_count = context.registry.list_connected_workers().len();
        let has_most_members = 2 * connected_count >= self.epochs.members.len();
        let deadline = failed_at.max(context.quorum_changed_at) + 3 * timeouts.session;
        let is_quiet = now >= restart_at.max(context.registry.changed_at + timeouts.debounce);
        let has_stable_quorum = now >= context.quorum_changed_at + timeouts.heartbeat_interval;
        // The timeouts of workers that fell silent together expire up to an interval apart.
        let is_overdue = |worker: &WorkerId| {
            let silent_time = now - context.registry.entries[&worker.node].last_received_at;
            silent_time + 2 * timeouts.heartbeat_interval > timeouts.session
        };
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
        let workers = &self.epochs.survivors | &self.claim.workers;
        if !workers.is_empty() {
            self.start_epoch(workers, context);
        }
    }

    /// Adds the workers that the run was allotted, and lets the others hand over. That interrupts no recovery.
    fn resize_run(&mut self, context: &mut Context) {
        let (now, member_count) = (context.now, self.epochs.members.len());
        let epoch_age = now - self.epochs.started_at;
        let is_full = |&worker: &WorkerId| context.registry.compute_memory_use(worker) > 0.5;
        let is_short_of_memory = self.claim.has_share && self.epochs.members.iter().any(is_full);
        (self.claim).update_demand(
            member_count,
            &self.status.progress,
            epoch_age,
            is_short_of_memory,
            now,
        );
        let newcomers = &self.claim.workers - &self.epochs.survivors;
        (newcomers.iter()).for_each(|&worker| self.invite_worker(worker, context));
        if self.epochs.recovering_since.is_some() {
            return;
        }
        let forecast = self.create_forecast(now);
        let is_useful = |count| is_short_of_memory || forecast.is_join_profitable(count);
        let joiners =
            (self.resizing).take_joiners(&newcomers, member_count, is_useful, epoch_age, now);
        let Resizing {
            leaving,
            handed_over,
            ..
        } = &mut self.resizing;
        let is_handover_complete = !leaving.is_empty() && leaving == handed_over;
        if !joiners.is_empty() || is_handover_complete {
            let leavers = match is_handover_complete {
                true => &*leaving - &self.claim.workers,
                false => BTreeSet::new(),
            };
            self.start_epoch(&(&self.epochs.survivors - &leavers) | &joiners, context);
            (leavers.into_iter()).for_each(|worker| self.release_standby(worker, context));
        } else if leaving.is_empty() && !self.epochs.survivors.is_disjoint(&self.claim.workers) {
            *leaving = &self.epochs.survivors - &self.claim.workers;
            let message = LeaderMessage::HandOver(self.epochs.run_epoch);
            let requests = leaving
                .iter()
                .map(|&worker| SchedulerOutput::Send(worker, message.clone()));
            context.outputs.extend(requests);
        }
    }

    fn start_epoch(&mut self, workers: BTreeSet<WorkerId>, context: &mut Context) {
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
        self.holders.extend(workers);
        self.resizing.leaving.clear();
        self.resizing.handed_over.clear();
        self.epochs.enter_epoch(epoch, members, context.now);
        self.count_epoch(EventKind::EpochStarted { member_count }, context);
    }

    fn count_epoch(&mut self, event: EventKind, context: &mut Context) {
        self.claim.restart_window(context.now);
        self.exhaustion.record_epoch(self.epochs.members.len());
        self.status.epoch_count += 1;
        self.status.member_count = self.epochs.members.len();
        self.record_event(event, context);
    }

    pub fn record_event(&self, kind: EventKind, context: &mut Context) {
        context.record_event(Some(self.record.run), kind);
    }
}
