//! Keeps a leader from truncating or overwriting entries that this node knows to be committed.
//!
//! A node accepts nothing from a leader until it has found its own committed entries in that leader's
//! history. If they are missing, the leader must prove its quorum by committing an entry. The node then
//! stops, so that its log is renamed and an empty one catches up.

use std::sync::Arc;

use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::election::Elections;
use super::generation::{GenerationFence, OutdatedLog};
use super::history::LogSummary;
use super::messages::{Admission, Generations, Incarnation, Message, Position, Reply, Request};
use super::replica::Replica;
use super::types::Vote;

pub struct HistoryGuard {
    replica: Arc<Replica>,
    fence: Arc<GenerationFence>,
    elections: Arc<Elections>,
    /// With the number of entries that were committed when it was verified.
    verified_leader: Mutex<Option<(Vote, u64)>>,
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
        }
    }

    /// Returns the number that a leader must admit before this node gives up its log or its generation.
    /// An admitted process may have changed to another history, so its challenge depends on its term.
    pub fn get_challenge(&self) -> Incarnation {
        let gate = &self.replica.gate;
        match gate.is_admitted() {
            true => gate.incarnation ^ u64::from(self.replica.get_term()),
            false => gate.incarnation,
        }
    }

    /// Whether the sender of `message` has had a quorum since this process entered its history. A
    /// request alone does not show that: its sender may have been suspended during a restore.
    pub fn has_proven_quorum(&self, message: &Message, admission: Option<Admission>) -> bool {
        let is_own_leader = |leader: Vote| leader.leader_id.term == self.replica.get_term();
        match message.request {
            Request::ReplaceLog(incarnation) => incarnation == self.replica.gate.incarnation,
            _ if admission.is_some_and(|issued| issued.incarnation == self.get_challenge()) => true,
            _ => {
                self.replica.gate.validate(admission).is_some()
                    && message.leader.is_some_and(is_own_leader)
            }
        }
    }

    /// Whether the log lacks a generation that is settled on this node or on the sender.
    fn is_outdated(&self, sender: &Generations) -> bool {
        self.replica.is_outdated()
            || !(self.replica.get_generations().stored).includes(&sender.get_proven())
    }

    /// Returns the number of entries of `own` that a leader must hold.
    fn count_protected_entries(&self, own: &LogSummary, sender: &Generations) -> u64 {
        match has_old_format(own) {
            // Its log ids may equal those of the history that it has forked from.
            true if self.is_outdated(sender) => u64::MAX,
            true => own.history.get_last_log_id().next_index(),
            false => own.content.committed_length,
        }
    }

    /// Whether `leader` is verified, or its `message` shows that it holds the protected entries.
    pub async fn is_verified(&self, leader: Vote, message: &Message) -> Option<bool> {
        // Later commits may be those of another leader, unless this node follows `leader`.
        let is_current = |(verified, length)| {
            verified == leader
                && (self.replica.get_term() == leader.leader_id.term
                    || self.replica.disk.history.get_content().committed_length == length)
        };
        if self.verified_leader.lock().is_some_and(is_current) {
            return Some(true);
        }
        let own = self.replica.read_summary().await?;
        let common_log_id = match &message.request {
            Request::Append { request, .. } => request.prev_log_id,
            _ => None,
        };
        let common_log_id = common_log_id.filter(|&log_id| own.history.contains(log_id));
        let is_verified = common_log_id.next_index()
            >= self.count_protected_entries(&own, &message.sender_generations);
        if is_verified {
            *self.verified_leader.lock() = Some((leader, own.content.committed_length));
        }
        Some(is_verified)
    }

    /// Compares this node's log with `log`, which is that of `leader`.
    pub async fn verify_leader(
        &self,
        leader: Vote,
        log: &LogSummary,
        sender: &Generations,
        has_proven_quorum: bool,
    ) -> Option<Reply> {
        let own = self.replica.read_summary().await?;
        let common_length = own.history.find_common_length(&log.history);
        // A delayed summary lacks the entries that its leader has replicated since.
        let is_follower =
            (own.history.get_last_log_id()).is_some_and(|last| last.leader_id == leader.leader_id);
        if is_follower || common_length >= self.count_protected_entries(&own, sender) {
            *self.verified_leader.lock() = Some((leader, own.content.committed_length));
            return Some(Reply::Done);
        }
        let read_vote = self.replica.raft.with_raft_state(|state| *state.vote_ref());
        let own_vote = read_vote.await.ok()?;
        let cause = if self.is_outdated(sender) {
            OutdatedLog::Generation
        } else if own.content.supersedes(log.content, common_length) {
            // The poll makes the other nodes replace their logs.
            self.elections.request_campaign();
            return None;
        } else if own_vote > leader {
            // A deposed leader lacks the entries of its successors.
            return Some(Reply::HigherVote(own_vote));
        } else {
            OutdatedLog::Fork
        };
        if !has_proven_quorum {
            return Some(Reply::NotAdmitted(self.get_challenge()));
        }
        self.replica.replace_log(cause);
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
            // The candidate may be an old disk too, whose generation must not replace a restored file.
            let keeps_file =
                self.replica.get_reverted_member_count() > 0 && !self.is_outdated(generations);
            if is_superseded || !has_other_commits && !keeps_file {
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
