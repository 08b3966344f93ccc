//! The messages of the log service.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use super::history::{History, LogContent, LogSummary};
use super::term::Term;
use super::types::{Applied, LogId, SnapshotMeta, Types, Vote};
use crate::config::NodeConfig;
use crate::generation::RestoreId;
use crate::log::{Command, Leader, Run};
use crate::{Generation, NodeId, RunId};

pub const MAX_FRAME_BYTES: usize = 1 << 30;

/// Identifies one start of a node's process.
pub type Incarnation = u64;

/// Identifies one answer to [`Request::ListRuns`]. A process accepts runs and a snapshot only with its
/// last id, because a restart or the runs of another leader make that answer false.
pub type TransferId = u64;

/// Permission for one incarnation of a node to take part in the log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub incarnation: Incarnation,
    /// A log that ends at or after this entry holds everything that was committed with the help
    /// of the node's earlier incarnations.
    pub catch_up_log_id: Option<LogId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Message {
    pub sender_generations: Generations,
    /// The vote of the sender, if `request` replicates its log.
    pub leader: Option<Vote>,
    /// A large message has a connection of its own, and no timeout while its receiver reports progress.
    pub is_large: bool,
    pub request: Request,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Append {
        request: AppendEntriesRequest<Types>,
        leader_address: String,
    },
    Vote(VoteRequest<Types>),
    /// Ended runs, which precede a snapshot.
    StoreRuns(Vec<Run>, TransferId),
    InstallSnapshot(Vote, SnapshotMeta, Applied, TransferId),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Asks for a [`Position`].
    Poll {
        /// The log of the sender, if it is a candidate.
        candidate_log: Option<LogSummary>,
    },
    /// Asks the receiver to start an election, because it has the longest log.
    Campaign,
    /// Asks the leader to replicate to the sender at once, or else to refuse it.
    Announce(Announcement),
    /// Asks which ended runs the receiver has, so that a snapshot needs only the others.
    ListRuns,
    /// The log of the leader, after [`Reply::UnverifiedLeader`].
    VerifyLeader(LogSummary),
    /// Asks one incarnation to replace its log, which has forked from that of most nodes.
    ReplaceLog(Incarnation),
    /// Asks the leader to commit these imports from a renamed log.
    Import(Vec<Command>),
    /// Asks for the receiver's log, if it follows a leader and has the sender's settled generation.
    GetSummary,
    /// Asks how many of these nodes, each with its address, answer a [`Request::CallBack`] of the receiver.
    Probe(Vec<(NodeId, String)>),
    /// Asks the receiver to call the sender, which has this id and address. The bytes are padding.
    CallBack(NodeId, String, Vec<u8>),
    /// Asks for [`Reply::Done`]. The bytes are padding.
    Ping(Vec<u8>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Appended {
        log_id: Option<LogId>,
        is_disk_low: bool,
        /// A client reaches the receiver, but not the leader.
        requests_leadership: bool,
    },
    Conflict(LogId),
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    SnapshotInstalled(Vote),
    Position(Position),
    Done,
    /// Ids with checksums, in order.
    StoredRuns(Vec<(RunId, u32)>, TransferId),
    /// The receiver ignores the request until this incarnation, or this challenge of its history guard, is admitted.
    NotAdmitted(Incarnation),
    /// The announced node must stop, for this reason.
    Refused(String),
    /// The receiver ignores this leader until [`Request::VerifyLeader`] succeeds.
    UnverifiedLeader,
    /// The receiver has a log, and is still verifying it.
    Loading,
    Summary(LogSummary),
    ReachableCount(usize),
}

/// Describes a node that hears no leader, and its log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub node_id: NodeId,
    pub node: NodeConfig,
    pub history: History,
    /// The ids below the node count of the log's generation that are no members.
    pub removed_nodes: BTreeSet<NodeId>,
}

/// A node's answer to a poll.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    pub incarnation: Incarnation,
    /// This incarnation was admitted and has caught up, so its log is not an old copy.
    pub is_confirmed: bool,
    /// The node's own log makes it a voter.
    pub is_voter: bool,
    /// The node's own log lists it, and is not outdated.
    pub may_lead: bool,
    /// The node's last poll reached too few nodes for a recovery.
    pub is_isolated: bool,
    /// A peer has refused the node's credential as that of a removed node.
    pub is_refused: bool,
    /// The number of members in the node's cluster file if that lacks a removal which it once listed, as
    /// after the restore of a backup. Otherwise it is 0.
    pub reverted_member_count: usize,
    pub generations: Generations,
    /// The last restore in the node's log.
    pub restore_id: RestoreId,
    pub term: Term,
    pub last_log_id: Option<LogId>,
    pub content: LogContent,
    /// The number of entries that the node's log shares with the candidate's.
    pub common_length: u64,
    pub leader: Option<Leader>,
    /// The node has just voted, so another election would only depose the winner.
    pub is_electing: bool,
    /// Time since the node started or last heard from a leader.
    pub leaderless_time: Duration,
}

impl Position {
    /// Whether `generation` belongs to the history that the restore of the node's log has discarded.
    pub fn has_discarded(&self, generation: &Generation) -> bool {
        generation.is_discarded_by(&self.generations.stored, self.restore_id)
    }

    /// The same for the settled generation of `sender`, unless its log is from a later restore.
    pub fn has_discarded_sender(&self, sender: &Generations) -> bool {
        self.has_discarded(&sender.settled)
            && sender.restored_at_ms <= self.generations.restored_at_ms
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    pub node_id: NodeId,
    pub address: String,
    pub admission: Option<Admission>,
}

pub type CallId = u64;

/// One message for several nodes.
#[derive(Serialize, Deserialize)]
pub struct CallFrame {
    pub message: Arc<Message>,
    pub calls: Vec<(CallId, Target)>,
    pub timeout: Duration,
    /// The receiver forwards the calls whose target is another node. A forwarded call lacks this
    /// flag, so it cannot circulate between two names of one address.
    pub may_relay: bool,
}

/// Replies to some earlier calls. `None` means that the target did not answer.
pub type ReplyFrame = Vec<(CallId, Option<Reply>)>;

/// What a node knows of the generations. Every request and every worker's session carries it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Generations {
    /// The generation of the last membership in the node's log.
    pub stored: Generation,
    /// A committed generation that every member has stored, except those that were down.
    pub settled: Generation,
    /// The Unix time of the last restore in the node's log, or 0.
    pub restored_at_ms: u64,
}

impl Generations {
    /// Returns the part of `settled` that the log has too. A cluster file may have been edited.
    pub fn get_proven(&self) -> Generation {
        self.settled.find_common_ancestor(&self.stored)
    }

    pub fn is_outdated_by(&self, other: &Self) -> bool {
        !self.stored.includes(&other.settled)
    }
}
