//! Keeps a leader from truncating or overwriting entries that this node knows to be committed.
//!
//! A node accepts nothing from a leader until it has found its own committed entries in that leader's
//! history. If they are missing, the node stops, so that its log is renamed and an empty one catches up.

use std::sync::Arc;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::election::Elections;
use super::generation::{GenerationFence, OutdatedLog};
use super::history::LogSummary;
use super::messages::{Generations, Position, Reply, Request};
use super::replica::Replica;
use super::types::Vote;

/// Twice the longest time for which a leader continues without a quorum, in leases.
const QUORUM_PROOF_LEASE_COUNT: u32 = 30;

pub struct HistoryGuard {
    replica: Arc<Replica>,
    fence: Arc<GenerationFence>,
    elections: Arc<Elections>,
    verified_leader: Mutex<Option<Vote>>,
    /// A leader of another history, with the times of its first and its last request.
    conflicting_leader: Mutex<Option<(Vote, Instant, Instant)>>,
}

/// Whether the log ends with an entry of log format 1 or 2, which recorded no commit index.
fn has_old_format(log: &LogSummary) -> bool {
    (log.history.get_last_log_id()).is_some_and(|last| !last.leader_id.term.is_unique())
}

impl HistoryGuard {
    pub fn new(
        replica: Arc<Replica>,
        fence: Arc<GenerationFence>,
        elections: Arc<Elections>,
    ) -> Self {
        Self {
            replica,
            fence,
            elections,
            verified_leader: Mutex::default(),
            conflicting_leader: Mutex::default(),
        }
    }

    /// Records a request of `leader`, which leads another history. Returns whether it has sent requests
    /// for longer than it could without a quorum. One that was suspended during a restore has none.
    pub fn has_proven_quorum(&self, leader: Vote) -> bool {
        let (mut record, now) = (self.conflicting_leader.lock(), Instant::now());
        let proof_time = QUORUM_PROOF_LEASE_COUNT * self.replica.timing.lease;
        let first_time = match *record {
            Some((vote, first_time, last_time))
                if vote == leader && now - last_time < proof_time / 3 =>
            {
                first_time
            }
            _ => now,
        };
        *record = Some((leader, first_time, now));
        now - first_time >= proof_time
    }

    /// Returns the number of entries of `own` that a leader must hold.
    fn count_protected_entries(&self, own: &LogSummary) -> u64 {
        match has_old_format(own) {
            // Its log ids may equal those of the history that it has forked from.
            true if self.replica.is_outdated() => u64::MAX,
            true => own.history.get_last_log_id().next_index(),
            false => own.content.committed_length,
        }
    }

    /// Whether `leader` is verified, or `request` shows that it holds the protected entries.
    pub async fn is_verified(&self, leader: Vote, request: &Request) -> Option<bool> {
        if *self.verified_leader.lock() == Some(leader) {
            return Some(true);
        }
        let own = self.replica.read_summary().await?;
        let common_log_id = match request {
            Request::Append { request, .. } => request.prev_log_id,
            _ => None,
        };
        let common_log_id = common_log_id.filter(|&log_id| own.history.contains(log_id));
        let is_verified = common_log_id.next_index() >= self.count_protected_entries(&own);
        if is_verified {
            *self.verified_leader.lock() = Some(leader);
        }
        Some(is_verified)
    }

    /// Compares this node's log with `log`, which is that of `leader`.
    pub async fn verify_leader(&self, leader: Vote, log: &LogSummary) -> Option<Reply> {
        let own = self.replica.read_summary().await?;
        let common_length = own.history.find_common_length(&log.history);
        // A delayed summary lacks the entries that its leader has replicated since.
        let is_follower =
            (own.history.get_last_log_id()).is_some_and(|last| last.leader_id == leader.leader_id);
        if is_follower || common_length >= self.count_protected_entries(&own) {
            *self.verified_leader.lock() = Some(leader);
            return Some(Reply::Done);
        }
        let read_vote = self.replica.raft.with_raft_state(|state| *state.vote_ref());
        let own_vote = read_vote.await.ok()?;
        if self.replica.is_outdated() {
            self.replica.replace_log(OutdatedLog::Generation);
        } else if own.content.supersedes(log.content, common_length) {
            // The poll makes the other nodes replace their logs.
            self.elections.request_campaign();
        } else if own_vote > leader {
            // A deposed leader lacks the entries of its successors.
            return Some(Reply::HigherVote(own_vote));
        } else if !self.replica.is_confirmed()
            || self.replica.get_position().leader.is_none()
            || self.has_proven_quorum(leader)
        {
            self.replica.replace_log(OutdatedLog::Fork);
        }
        None
    }

    /// Answers the poll of a candidate whose log is `log`.
    pub async fn answer_candidate(
        &self,
        log: &LogSummary,
        generations: &Generations,
    ) -> Option<Reply> {
        let own = self.replica.read_summary().await?;
        let common_length = own.history.find_common_length(&log.history);
        let last_log_id = own.history.get_last_log_id();
        let has_other_commits = own.content.committed_length > common_length;
        let is_current = !generations.is_outdated_by(&self.replica.get_generations());
        if is_current && last_log_id.is_some() {
            let is_superseded = log.content.supersedes(own.content, common_length);
            if is_superseded || !has_other_commits {
                self.fence.adopt_generation(generations);
            }
            if is_superseded {
                self.replica.replace_log(OutdatedLog::EmptyFormation);
                return None;
            }
        }
        if is_current && !has_other_commits && log.history.get_last_log_id() >= last_log_id {
            self.replica.leadership.record_poll();
        }
        Some(Reply::Position(Position {
            last_log_id,
            content: own.content,
            common_length,
            ..self.replica.get_position()
        }))
    }
}
