//! The leader's state of the active run.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{LedgerUpdate, Tally};

use super::link_failures::LinkFailures;
use super::stragglers::StragglerDetector;
use crate::ledger::copy_ledger_suffix;
use crate::message::{Outcome, RunEpoch, WorkerId};
use crate::status::WorkerMetrics;
use crate::{ClusterOptions, Epoch, NodeId, RunId};

/// A proposal that the log does not reflect is repeated after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// A stream of failures delays the next epoch by at most this long.
const MAX_DEBOUNCE: Duration = Duration::from_secs(3);

/// What the replicated log holds about the oldest run that has not ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunRecord {
    pub run: RunId,
    pub spec: Arc<[u8]>,
    pub options: ClusterOptions,
    /// 0 before the first epoch.
    pub epoch: Epoch,
    pub members: Vec<NodeId>,
    pub ledger: Vec<Tally>,
}

/// A command for the replicated log. It may be lost, refused or applied twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proposal {
    /// To be refused unless the epoch exceeds the one in the log.
    StartEpoch {
        run_epoch: RunEpoch,
        members: Vec<NodeId>,
    },
    AppendLedger {
        run_epoch: RunEpoch,
        update: LedgerUpdate,
    },
    /// To be refused unless the epoch is the one in the log.
    EndRun {
        run_epoch: RunEpoch,
        outcome: Outcome,
        /// Time that the run was active.
        elapsed: Duration,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// This leader has neither started nor adopted an epoch.
    Waiting,
    Running,
    /// The epoch cannot continue. The next one starts at `restart_at`.
    Failed {
        failed_at: Duration,
        restart_at: Duration,
    },
}

pub struct ActiveRun {
    pub record: RunRecord,
    pub activated_at: Duration,
    /// Time that the run was active under earlier leaders, as far as its workers know.
    inherited_time: Duration,
    pub phase: Phase,
    /// The epoch that the workers are in. It may be ahead of the log.
    pub epoch: Epoch,
    pub epoch_started_at: Duration,
    /// By member index.
    pub members: Vec<WorkerId>,
    /// The members that have not been evicted.
    pub survivors: BTreeSet<WorkerId>,
    /// The committed ledger, followed by levels that are not committed yet.
    pub ledger: Vec<Tally>,
    /// When the previous epoch ended, until the current one closes a new level.
    pub recovering_since: Option<Duration>,
    /// The minimum age of an epoch that is ended only to add members.
    pub join_interval: Duration,
    pub outcome: Option<Outcome>,
    pub link_failures: LinkFailures,
    pub stragglers: StragglerDetector,
    next_epoch_proposal_at: Duration,
    ledger_proposed_at: Duration,
    next_outcome_proposal_at: Duration,
}

impl ActiveRun {
    pub fn new(record: RunRecord, now: Duration) -> Self {
        Self {
            activated_at: now,
            inherited_time: Duration::ZERO,
            phase: Phase::Waiting,
            epoch: record.epoch,
            epoch_started_at: now,
            members: Vec::new(),
            survivors: BTreeSet::new(),
            ledger: record.ledger.clone(),
            recovering_since: None,
            join_interval: Duration::from_secs(2),
            outcome: None,
            link_failures: LinkFailures::default(),
            stragglers: StragglerDetector::new(now),
            next_epoch_proposal_at: now,
            ledger_proposed_at: now,
            next_outcome_proposal_at: now,
            record,
        }
    }

    pub fn get_run_epoch(&self) -> RunEpoch {
        RunEpoch {
            run: self.record.run,
            epoch: self.epoch,
        }
    }

    pub fn get_elapsed_time(&self, now: Duration) -> Duration {
        self.inherited_time.saturating_add(now - self.activated_at)
    }

    /// `metrics` are those of a worker that was in this run before its session began.
    pub fn inherit_elapsed_time(&mut self, metrics: &WorkerMetrics, now: Duration) {
        let member_time = metrics.compute_time.saturating_add(metrics.wait_time);
        self.inherited_time = self
            .inherited_time
            .max(member_time.saturating_sub(now - self.activated_at));
    }

    pub fn enter_epoch(&mut self, epoch: Epoch, members: Vec<WorkerId>, now: Duration) {
        self.phase = Phase::Running;
        self.epoch = epoch;
        self.epoch_started_at = now;
        self.survivors = members.iter().copied().collect();
        self.members = members;
        self.stragglers = StragglerDetector::new(now);
        self.next_epoch_proposal_at = now;
    }

    /// Schedules the next epoch for when no further failure has been reported for `debounce`.
    pub fn fail_epoch(&mut self, now: Duration, debounce: Duration) {
        let (failed_at, restart_at) = match self.phase {
            Phase::Failed {
                failed_at,
                restart_at,
            } => (failed_at, restart_at),
            Phase::Waiting | Phase::Running => (now, now),
        };
        let restart_at = restart_at.max(now + debounce).min(failed_at + MAX_DEBOUNCE);
        self.phase = Phase::Failed {
            failed_at,
            restart_at,
        };
    }

    /// Returns the next member list. Survivors keep their index where possible, so that most links
    /// stay open.
    pub fn arrange_members(&self, candidates: Vec<WorkerId>) -> Vec<WorkerId> {
        let mut newcomers: Vec<_> = candidates
            .into_iter()
            .rev()
            .filter(|worker| !self.survivors.contains(worker))
            .collect();
        let mut members = self.members.clone();
        for index in (0..members.len()).rev() {
            if !self.survivors.contains(&members[index]) {
                members.extend(newcomers.pop());
                members.swap_remove(index);
            }
        }
        members.extend(newcomers.into_iter().rev());
        members
    }

    /// Returns the next command that the log lacks. Rounds never wait for any of them.
    pub fn take_proposal(&mut self, now: Duration, ledger_interval: Duration) -> Option<Proposal> {
        let run_epoch = self.get_run_epoch();
        if self.record.epoch < self.epoch {
            let members = || self.members.iter().map(|worker| worker.node).collect();
            return restart_timer(&mut self.next_epoch_proposal_at, now).then(|| {
                Proposal::StartEpoch {
                    run_epoch,
                    members: members(),
                }
            });
        }
        // The ledger of a run without a result is what tells its user how far it got.
        let is_ledger_ahead = self.ledger.len() > self.record.ledger.len();
        let needs_ledger = is_ledger_ahead && !matches!(self.outcome, Some(Outcome::Result(_)));
        if needs_ledger {
            let interval = if self.outcome.is_some() {
                RETRY_INTERVAL
            } else {
                ledger_interval
            };
            if now < self.ledger_proposed_at + interval {
                return None;
            }
            self.ledger_proposed_at = now;
            let update = copy_ledger_suffix(&self.ledger, self.record.ledger.len());
            return Some(Proposal::AppendLedger { run_epoch, update });
        }
        let outcome = self.outcome.as_ref()?;
        restart_timer(&mut self.next_outcome_proposal_at, now).then(|| Proposal::EndRun {
            run_epoch,
            outcome: outcome.clone(),
            elapsed: self.get_elapsed_time(now),
        })
    }
}

/// Returns whether `deadline` has passed, and then moves it `RETRY_INTERVAL` ahead of `now`.
fn restart_timer(deadline: &mut Duration, now: Duration) -> bool {
    let is_due = now >= *deadline;
    if is_due {
        *deadline = now + RETRY_INTERVAL;
    }
    is_due
}
