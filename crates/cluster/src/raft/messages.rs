//! The messages of the log service.

use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use super::types::{Applied, LogId, SnapshotMeta, Types, Vote};
use crate::config::NodeConfig;
use crate::log::{Leader, Run};
use crate::{Generation, NodeId, RunId};

pub const MAX_FRAME_BYTES: usize = 1 << 30;

/// Identifies one start of a node's process.
pub type Incarnation = u64;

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
    StoreRuns(Vec<Run>),
    InstallSnapshot(Vote, SnapshotMeta, Applied),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Asks for a [`Position`]. A poll of a candidate postpones the receiver's own candidacy.
    Poll {
        is_candidate: bool,
    },
    /// Asks the receiver to start an election, because it has the longest log.
    Campaign,
    /// Asks the leader to replicate to the sender at once, or else to refuse it.
    Announce(NodeId, NodeConfig),
    /// Asks which ended runs the receiver has, so that a snapshot needs only the others.
    ListRuns,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Appended {
        log_id: Option<LogId>,
        is_disk_low: bool,
    },
    Conflict(LogId),
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    SnapshotInstalled(Vote),
    Position(Position),
    Done,
    /// Ids with checksums, in order.
    StoredRuns(Vec<(RunId, u32)>),
    /// The receiver ignores the request until this incarnation is admitted.
    NotAdmitted(Incarnation),
    /// The announced node must stop, for this reason.
    Refused(String),
}

/// A node's answer to a poll.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    pub incarnation: Incarnation,
    /// This incarnation was admitted and has caught up, so its log is not an old copy.
    pub is_confirmed: bool,
    /// The node's own log makes it a voter.
    pub is_voter: bool,
    pub generations: Generations,
    pub term: u64,
    pub last_log_id: Option<LogId>,
    pub leader: Option<Leader>,
    /// The node has just voted, so another election would only depose the winner.
    pub is_electing: bool,
    /// Time since the node started or last heard from a leader.
    pub leaderless_time: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    pub node_id: NodeId,
    pub address: String,
    pub admission: Option<Admission>,
}

pub type CallId = u64;

/// One message for several nodes. The receiver forwards the calls whose target is another node.
#[derive(Serialize, Deserialize)]
pub struct CallFrame {
    pub message: Arc<Message>,
    pub calls: Vec<(CallId, Target)>,
    pub timeout: Duration,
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
}

impl Generations {
    pub fn is_outdated_by(&self, other: &Self) -> bool {
        !self.stored.includes(&other.settled)
    }
}
