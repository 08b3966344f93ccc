//! The current epoch of one run, and what the next one inherits from it.

use std::collections::BTreeSet;
use std::time::Duration;

use fleetcheck_engine::LedgerEntry;

use super::link_failures::LinkFailures;
use super::stragglers::StragglerDetector;
use crate::Epoch;
use crate::message::{Outcome, RunEpoch, WorkerId};
use crate::status::WorkerMetrics;

/// A stream of failures delays the next epoch by at most this long.
const MAX_DEBOUNCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// The run has no members, and waits for workers.
    Queued,
    /// The log has an epoch of an earlier leader, whose members may still be in it.
    Resuming,
    Running,
    /// The epoch cannot continue. The next one starts at `restart_at`.
    Failed {
        failed_at: Duration,
        restart_at: Duration,
    },
}

/// The leader's request that an epoch end at its next commit.
pub struct StopRequest {
    pub sent_at: Duration,
    /// In the order of the requests.
    pub leaving_members: Vec<u32>,
    /// `Some` once the epoch has stopped.
    pub drained_count: Option<usize>,
}

pub struct Epochs {
    pub phase: Phase,
    /// The epoch that the workers are in. It may be ahead of the log.
    pub run_epoch: RunEpoch,
    /// When this leader learned of the run.
    pub activated_at: Duration,
    pub started_at: Duration,
    /// By member index.
    pub members: Vec<WorkerId>,
    /// The members that have not been evicted.
    pub survivors: BTreeSet<WorkerId>,
    /// The committed ledger, followed by entries that are not committed yet.
    pub ledger: Vec<LedgerEntry>,
    /// When the previous epoch ended, until the current one completes new work.
    pub recovering_since: Option<Duration>,
    /// Whether a failure has caused that, and not only a change of the size.
    pub has_failed: bool,
    pub stop: Option<StopRequest>,
    /// Whether the next epoch need not wait for lost members to return.
    pub has_waited_for_members: bool,
    pub outcome: Option<Outcome>,
    pub link_failures: LinkFailures,
    pub stragglers: StragglerDetector,
    /// Time that the run was active under earlier leaders, as far as its workers know.
    pub inherited_time: Duration,
}

impl Epochs {
    pub fn new(run_epoch: RunEpoch, ledger: Vec<LedgerEntry>, now: Duration) -> Self {
        Self {
            phase: match run_epoch.epoch {
                0 => Phase::Queued,
                _ => Phase::Resuming,
            },
            run_epoch,
            activated_at: now,
            started_at: now,
            members: Vec::new(),
            survivors: BTreeSet::new(),
            ledger,
            recovering_since: None,
            has_failed: false,
            stop: None,
            has_waited_for_members: false,
            outcome: None,
            link_failures: LinkFailures::default(),
            stragglers: StragglerDetector::new(now),
            inherited_time: Duration::ZERO,
        }
    }

    pub fn get_elapsed_time(&self, now: Duration) -> Duration {
        self.inherited_time.saturating_add(now - self.activated_at)
    }

    /// `metrics` are those of a worker that was in this run before its session began.
    pub fn inherit_elapsed_time(&mut self, metrics: &WorkerMetrics, now: Duration) {
        let member_time = metrics.compute_time.saturating_add(metrics.wait_time);
        let earlier_time = member_time.saturating_sub(now - self.activated_at);
        self.inherited_time = self.inherited_time.max(earlier_time);
    }

    pub fn enter_epoch(&mut self, epoch: Epoch, members: Vec<WorkerId>, now: Duration) {
        (self.phase, self.has_waited_for_members) = (Phase::Running, false);
        self.run_epoch.epoch = epoch;
        (self.started_at, self.stop) = (now, None);
        self.survivors = members.iter().copied().collect();
        self.members = members;
        self.stragglers.begin_epoch(now);
    }

    /// Leaves the run without members.
    pub fn return_to_queue(&mut self) {
        (self.phase, self.recovering_since) = (Phase::Queued, None);
        self.has_failed = false;
        self.members.clear();
        self.survivors.clear();
    }

    /// Schedules the next epoch for when no further failure has been reported for `debounce`.
    pub fn fail_epoch(&mut self, now: Duration, debounce: Duration) {
        let (failed_at, restart_at) = match self.phase {
            Phase::Failed {
                failed_at,
                restart_at,
            } => (failed_at, restart_at),
            _ => (now, now),
        };
        self.has_failed = true;
        let restart_at = restart_at.max(now + debounce).min(failed_at + MAX_DEBOUNCE);
        self.phase = Phase::Failed {
            failed_at,
            restart_at,
        };
    }

    /// Orders `workers` as the next member list. Members keep their index where possible, so that
    /// most links stay open.
    pub fn arrange_members(&self, workers: &BTreeSet<WorkerId>) -> Vec<WorkerId> {
        let current: BTreeSet<_> = self.members.iter().copied().collect();
        let mut newcomers: Vec<_> = workers.difference(&current).copied().collect();
        newcomers.reverse();
        let mut members = self.members.clone();
        for index in (0..members.len()).rev() {
            if !workers.contains(&members[index]) {
                members.extend(newcomers.pop());
                members.swap_remove(index);
            }
        }
        members.extend(newcomers.into_iter().rev());
        members
    }
}
