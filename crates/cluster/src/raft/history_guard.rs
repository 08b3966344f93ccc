//! Keeps a leader from truncating or overwriting entries that this member knows to be committed.
//!
//! A member accepts nothing from a leader until it has found its own committed entries in that leader's
//! history. They can be missing only after more disks were lost or rolled back than the log tolerates.
//! Once that leader has proven its quorum by committing an entry, the member stops, and keeps its log.

use std::sync::Arc;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::history::LogSummary;
use super::messages::{Admission, Reply, Request};
use super::replica::Replica;
use super::term::Vote;

pub struct HistoryGuard {
    replica: Arc<Replica>,
    /// With the number of entries that were committed when it was verified.
    verified_leader: Mutex<Option<(Vote, u64)>>,
}

impl HistoryGuard {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self {
            replica,
            verified_leader: Mutex::default(),
        }
    }

    /// Whether `leader` is verified, or its `request` shows that it holds the committed entries.
    pub async fn is_verified(&self, leader: Vote, request: &Request) -> Option<bool> {
        // Later commits may be those of another leader, unless this member follows `leader`.
        let is_current = |(verified, length)| {
            verified == leader
                && (self.replica.get_term() == leader.leader_id.term
                    || self.replica.disk.history.get_committed_length() == length)
        };
        if self.verified_leader.lock().is_some_and(is_current) {
            return Some(true);
        }
        let own = self.replica.transport.read_summary().await?;
        let common_log_id = match request {
            Request::Append(request) => request.prev_log_id,
            _ => None,
        };
        let common_log_id = common_log_id.filter(|&log_id| own.history.contains(log_id));
        let is_verified = common_log_id.next_index() >= own.committed_length;
        if is_verified {
            *self.verified_leader.lock() = Some((leader, own.committed_length));
        }
        Some(is_verified)
    }

    /// Compares this member's log with `log`, which is that of `leader`.
    pub async fn verify_leader(
        &self,
        leader: Vote,
        log: &LogSummary,
        admission: Option<Admission>,
    ) -> Option<Reply> {
        let own = self.replica.transport.read_summary().await?;
        // A delayed summary lacks the entries that its leader has replicated since.
        let is_follower =
            (own.history.get_last_log_id()).is_some_and(|last| last.leader_id == leader.leader_id);
        if is_follower || own.is_committed_in(&log.history) {
            *self.verified_leader.lock() = Some((leader, own.committed_length));
            return Some(Reply::Done);
        }
        let own_vote = self.replica.read_vote().await?;
        if own_vote > leader {
            // A deposed leader lacks the entries of its successors.
            return Some(Reply::HigherVote(own_vote));
        }
        // The leader may have been suspended since it admitted this process, so that needs a new number.
        let gate = &self.replica.transport.gate;
        let challenge = match gate.is_admitted() {
            true => gate.incarnation ^ u64::from(own_vote.leader_id.term),
            false => gate.incarnation,
        };
        if !admission.is_some_and(|it| it.incarnation == challenge && it.catch_up_log_id.is_some())
        {
            return Some(Reply::NotAdmitted(challenge));
        }
        self.replica.disk.report_failure(anyhow::anyhow!(
            "it has committed entries that the leader lacks, so too many disks were lost or rolled \
             back; add its runs with `fleetcheck cluster restore {}`, and then start this node with an \
             empty data directory",
            self.replica.disk.store.get_path().display()
        ));
        None
    }
}
