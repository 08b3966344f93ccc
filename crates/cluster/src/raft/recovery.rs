//! The state of an election without a majority of confirmed members.
//!
//! openraft counts any majority. So the transport withholds the granted votes from it, and then the
//! acknowledgements of the first entry, until a recovery quorum has given them and is still in the term.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use super::messages::{Admission, Incarnation};
use super::quorum::{DiskState, Voter, is_recovery_quorum};
use super::term::{Term, Vote};
use crate::NodeId;

/// A member as it answered the poll.
pub struct Participant {
    pub incarnation: Incarnation,
    pub disk: DiskState,
    pub remaining_grace: Duration,
}

/// The incarnations that count in a recovery, the candidate's included.
pub struct Electorate {
    member_count: usize,
    pub participants: BTreeMap<NodeId, Participant>,
    /// The grace periods continue from then, so that a participant which never stores the first entry
    /// counts as missing in the end.
    pub elected_at: OnceLock<Instant>,
    is_aborted: AtomicBool,
}

impl Electorate {
    pub fn new(member_count: usize, participants: BTreeMap<NodeId, Participant>) -> Self {
        Self {
            member_count,
            participants,
            elected_at: OnceLock::new(),
            is_aborted: false.into(),
        }
    }

    /// A participant that has received entries since the poll has not failed, so no grace period may
    /// count it as missing.
    pub fn record_longer_log(&self, node: NodeId) {
        (self.is_aborted).fetch_or(self.participants.contains_key(&node), Ordering::Relaxed);
    }

    /// Whether the participants that satisfy `predicate` are a recovery quorum.
    pub fn is_quorum(&self, predicate: impl Fn(NodeId) -> bool) -> bool {
        let elapsed = self
            .elected_at
            .get()
            .map_or(Duration::ZERO, Instant::elapsed);
        let participants = (self.participants.iter()).filter(|&(&node, _)| predicate(node));
        let voters = participants.map(|(_, participant)| Voter {
            disk: participant.disk,
            is_past_grace: elapsed >= participant.remaining_grace,
        });
        !self.is_aborted.load(Ordering::Relaxed) && is_recovery_quorum(self.member_count, voters)
    }
}

/// One request to every member, whose replies wait for a quorum.
#[derive(Default)]
pub struct Round {
    /// Whether each member has accepted the request. A member that may still do so has no entry.
    pub replies: watch::Sender<BTreeMap<NodeId, bool>>,
    /// Whether the round has succeeded, once it has ended.
    pub outcome: watch::Sender<Option<bool>>,
}

impl Round {
    pub fn record_reply(&self, node: NodeId, is_accepted: bool) {
        (self.replies).send_modify(|replies| _ = replies.insert(node, is_accepted));
    }

    /// Records that `node` has accepted the request. Returns whether openraft may count that.
    pub async fn wait_for_quorum(&self, node: NodeId) -> bool {
        self.record_reply(node, true);
        let mut outcome = self.outcome.subscribe();
        (outcome.wait_for(Option::is_some).await).is_ok_and(|outcome| *outcome == Some(true))
    }
}

pub struct Recovery {
    pub electorate: Electorate,
    /// The term of the recovery is the candidate's first with a greater counter.
    previous_term: Term,
    term: OnceLock<Term>,
    pub votes: Round,
    pub first_entry: Round,
}

impl Recovery {
    pub fn new(electorate: Electorate, previous_term: Term) -> Self {
        Self {
            electorate,
            previous_term,
            term: OnceLock::new(),
            votes: Round::default(),
            first_entry: Round::default(),
        }
    }

    /// Whether `vote`, which is for this node, has the term of the recovery.
    pub fn has_term(&self, vote: Vote) -> bool {
        let term = vote.leader_id.term;
        term.get_counter() > self.previous_term.get_counter()
            && *self.term.get_or_init(|| term) == term
    }

    /// Lets the polled incarnation of `node` answer one request of this recovery.
    pub fn create_permit(&self, node: NodeId) -> Option<Admission> {
        Some(Admission {
            incarnation: self.electorate.participants.get(&node)?.incarnation,
            catch_up_log_id: None,
        })
    }
}
