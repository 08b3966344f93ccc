//! What the replicated log holds about a run, and the commands that bring it up to date.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{LedgerEntry, LedgerUpdate};

use super::epochs::Epochs;
use crate::ledger::copy_ledger_suffix;
use crate::message::{Outcome, RunEpoch};
use crate::{ClusterOptions, Epoch, NodeId, RunId};

/// A proposal that the log does not reflect is repeated after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// What the replicated log holds about a run that has not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunRecord {
    pub run: RunId,
    /// Covers the run's handle and `spec`.
    pub checksum: u32,
    pub spec: Arc<[u8]>,
    pub submitter: Arc<str>,
    pub options: ClusterOptions,
    /// The run starts on its whole share of the workers.
    pub is_full_width: bool,
    /// The bytes that the run may store on each worker.
    pub disk_limit: Option<u64>,
    /// 0 before the first epoch.
    pub epoch: Epoch,
    pub members: Vec<NodeId>,
    pub ledger: Vec<LedgerEntry>,
}

/// A command for the replicated log. It may be lost, refused or applied twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogProposal {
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

#[derive(Default)]
pub struct Proposer {
    proposed_epoch: Epoch,
    next_epoch_proposal_at: Duration,
    ledger_proposed_at: Duration,
    next_outcome_proposal_at: Duration,
}

impl Proposer {
    /// Returns the next command that `record` lacks. Rounds never wait for any of them.
    pub fn take_proposal(
        &mut self,
        record: &RunRecord,
        epochs: &Epochs,
        now: Duration,
        ledger_interval: Duration,
    ) -> Option<LogProposal> {
        let run_epoch = epochs.run_epoch;
        if record.epoch < run_epoch.epoch {
            if self.proposed_epoch == 0 {
                self.ledger_proposed_at = now;
            }
            if std::mem::replace(&mut self.proposed_epoch, run_epoch.epoch) != run_epoch.epoch {
                self.next_epoch_proposal_at = now;
            }
            let members = || epochs.members.iter().map(|worker| worker.node).collect();
            return restart_timer(&mut self.next_epoch_proposal_at, now).then(|| {
                LogProposal::StartEpoch {
                    run_epoch,
                    members: members(),
                }
            });
        }
        // The ledger of a run without a result is what tells its user how far it got.
        let is_ledger_ahead = epochs.ledger.len() > record.ledger.len();
        if is_ledger_ahead && !matches!(epochs.outcome, Some(Outcome::Result(_))) {
            let interval = match epochs.outcome {
                Some(_) => RETRY_INTERVAL,
                None => ledger_interval,
            };
            if now < self.ledger_proposed_at + interval {
                return None;
            }
            self.ledger_proposed_at = now;
            let update = copy_ledger_suffix(&epochs.ledger, record.ledger.len());
            return Some(LogProposal::AppendLedger { run_epoch, update });
        }
        let outcome = epochs.outcome.as_ref()?;
        restart_timer(&mut self.next_outcome_proposal_at, now).then(|| LogProposal::EndRun {
            run_epoch,
            outcome: outcome.clone(),
            elapsed: epochs.get_elapsed_time(now),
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
