//! Decides when an epoch starts and who its members are.

use std::time::Duration;

use super::run::Phase;
use super::{Scheduler, SchedulerOutput};
use crate::Epoch;
use crate::message::WorkerId;
use crate::status::{EventKind, EvictionCause};

impl Scheduler {
    /// Brings the workers and the log in line with the registry and the active run.
    pub(super) fn reconcile_state(&mut self) {
        if !self.has_quorum {
            return;
        }
        let Some(run) = &self.run else {
            return self.connect_idle_workers();
        };
        if run.outcome.is_none() {
            match run.phase {
                Phase::Waiting if run.record.epoch == 0 => self.start_run(),
                Phase::Waiting => self.resume_run(),
                Phase::Running => self.admit_workers(),
                Phase::Failed {
                    failed_at,
                    restart_at,
                } => self.restart_run(failed_at, restart_at),
            }
        }
        let ledger_interval = self.get_timeouts().ledger_interval;
        if let Some(proposal) = self
            .run
            .as_mut()
            .and_then(|run| run.take_proposal(self.now, ledger_interval))
        {
            self.outputs.push(SchedulerOutput::Propose(proposal));
        }
    }

    /// Removes `worker` from the epoch, if it is a member and the run has no outcome.
    pub(super) fn evict_worker(&mut self, worker: WorkerId, cause: EvictionCause) {
        let debounce = self.get_timeouts().debounce;
        if let (Some(run), Some(status)) = (&mut self.run, &mut self.run_status)
            && run.outcome.is_none()
            && run.survivors.remove(&worker)
        {
            run.fail_epoch(self.now, debounce);
            status.eviction_count += 1;
            if let Some(entry) = self.registry.entries.get_mut(&worker.node) {
                entry.record_eviction(cause, self.now);
            }
            self.record_event(EventKind::WorkerEvicted {
                node: worker.node,
                cause,
            });
        }
    }

    /// Starts the first epoch, unless more workers are expected to connect.
    fn start_run(&mut self) {
        let Some(run) = &self.run else { return };
        let (timeouts, min_workers) = (self.get_timeouts(), run.record.options.min_workers);
        let quiet_time = self.now - self.registry.changed_at.max(self.elected_at);
        let is_ready = if min_workers > 0 {
            self.registry.entries.len() >= min_workers || quiet_time >= 3 * timeouts.session
        } else {
            self.now >= self.elected_at + timeouts.session
                || quiet_time >= timeouts.heartbeat_interval
        };
        if is_ready {
            self.start_epoch();
        }
    }

    /// Adopts the epoch in the log if all its members are still in it, or else starts a new one.
    fn resume_run(&mut self) {
        let timeouts = self.get_timeouts();
        let Some(run) = &mut self.run else { return };
        let entries = run
            .record
            .members
            .iter()
            .filter_map(|node| self.registry.entries.get(node));
        let entries: Vec<_> = entries.filter(|entry| entry.is_connected).collect();
        let member_count = run.record.members.len();
        let is_complete = entries.len() == member_count;
        let is_intact = is_complete
            && run.link_failures.is_empty()
            && entries
                .iter()
                .all(|entry| entry.hello.run_epoch == Some(run.get_run_epoch()));
        let members: Vec<_> = entries.iter().map(|entry| entry.hello.peer.id).collect();
        if is_intact {
            run.enter_epoch(run.epoch, members, self.now);
            self.count_epoch(EventKind::EpochAdopted { member_count }, member_count);
            return;
        }
        // With most members missing, they are more likely starting up than lost.
        let timeout = if 2 * members.len() >= member_count {
            timeouts.session / 2
        } else {
            3 * timeouts.session
        };
        if is_complete
            || self.now >= self.registry.changed_at.max(run.activated_at) + timeout
            || self.now >= run.activated_at + 4 * timeouts.session
        {
            run.survivors = members.iter().copied().collect();
            run.members = members;
            run.fail_epoch(self.now, Duration::ZERO);
            self.start_epoch();
        }
    }

    /// Starts the epoch after a failure. If most members are gone, it first waits for them to
    /// return, because the rest may lack the memory for their states.
    fn restart_run(&mut self, failed_at: Duration, restart_at: Duration) {
        let Some(run) = &self.run else { return };
        let timeouts = self.get_timeouts();
        let connected_count = self.registry.list_connected_workers().len();
        let has_most_members = 2 * connected_count >= run.members.len();
        let deadline = failed_at.max(self.quorum_changed_at) + 3 * timeouts.session;
        let is_quiet = self.now >= restart_at.max(self.registry.changed_at + timeouts.debounce);
        let has_stable_quorum = self.now >= self.quorum_changed_at + timeouts.heartbeat_interval;
        if (has_most_members && is_quiet && has_stable_quorum) || self.now >= deadline {
            self.start_epoch();
        }
    }

    /// Starts an epoch for workers that have become eligible. A join interrupts no recovery, and
    /// the interval between joins doubles, which bounds their share of the run time.
    fn admit_workers(&mut self) {
        let debounce = self.get_timeouts().debounce;
        let Some(run) = &mut self.run else { return };
        let is_stable = run.recovering_since.is_none()
            && self.now >= run.epoch_started_at + run.join_interval
            && self.now >= self.registry.changed_at + debounce;
        let mut entries = self.registry.entries.values();
        if is_stable
            && entries.any(|entry| {
                entry.is_eligible(self.now) && !run.survivors.contains(&entry.hello.peer.id)
            })
        {
            run.join_interval *= 2;
            self.start_epoch();
        } else {
            self.direct_standby_workers();
        }
    }

    fn start_epoch(&mut self) {
        let Some(run) = &mut self.run else { return };
        for worker in run.link_failures.select_evictions(&run.survivors) {
            self.evict_worker(worker, EvictionCause::LinkFailure);
        }
        let epoch = self.allocate_epoch();
        let Some(run) = &mut self.run else { return };
        let candidates = if run.survivors.is_empty() {
            self.registry.list_candidates(self.now)
        } else {
            self.registry
                .list_workers(|entry| entry.is_eligible(self.now))
        };
        let members = run.arrange_members(candidates);
        if members.is_empty() {
            return;
        }
        let mut newcomers = Vec::new();
        if run.epoch != 0 {
            let ended_at = if let Phase::Failed { failed_at, .. } = run.phase {
                failed_at
            } else {
                self.now
            };
            run.recovering_since.get_or_insert(ended_at);
            newcomers.extend(
                members
                    .iter()
                    .filter(|worker| !run.survivors.contains(worker))
                    .map(|worker| worker.node),
            );
        }
        let member_count = members.len();
        run.enter_epoch(epoch, members, self.now);
        self.direct_members();
        for node in newcomers {
            self.record_event(EventKind::WorkerJoined { node });
        }
        self.count_epoch(EventKind::EpochStarted { member_count }, member_count);
    }

    fn count_epoch(&mut self, event: EventKind, member_count: usize) {
        if let Some(status) = &mut self.run_status {
            status.epoch_count += 1;
            status.member_count = member_count;
        }
        self.record_event(event);
    }

    pub(super) fn allocate_epoch(&mut self) -> Epoch {
        self.last_epoch += 1;
        self.last_epoch
    }
}
