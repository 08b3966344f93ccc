//! The messages of the log service.

use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use super::history::{History, LegacySummary, LogSummary};
use super::term::{LogId, Term, Vote};
use super::types::{Applied, SnapshotMeta, Types};
use crate::log::{Leader, Run};
use crate::{NodeId, RunId};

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
    /// of the node's earlier incarnations. Without it, this is the *permit* of a recovery, which holds
    /// for one request.
    pub catch_up_log_id: Option<LogId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Message {
    /// The vote of the sender, if `request` replicates its log.
    pub leader: Option<Vote>,
    /// A large message has a connection of its own, and no timeout while its receiver reports progress.
    pub is_large: bool,
    pub request: Request,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    /// Ended runs, which precede a snapshot.
    StoreRuns(Vec<Run>, TransferId),
    InstallSnapshot(Vote, SnapshotMeta, Applied, TransferId),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Holds the history of the sender, if it is a candidate.
    Poll(Option<History>),
    GetVote,
    GetLegacySummary,
    /// Asks the receiver to start an election, because it has the longest log.
    Campaign,
    /// Asks the leader to replicate to this member at once.
    ResumeReplication(NodeId),
    /// Asks which ended runs the receiver has, so that a snapshot needs only the others.
    ListRuns,
    /// The log of the leader, after [`Reply::UnverifiedLeader`].
    VerifyLeader(LogSummary),
    /// Asks how many of these nodes answer a [`Request::CallBack`] of the receiver.
    Probe(Vec<NodeId>),
    /// Asks the receiver to call the sender, which has this id. The bytes are padding.
    CallBack(NodeId, Vec<u8>),
    /// Asks for [`Reply::Done`]. The bytes are padding.
    Ping(Vec<u8>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Appended(Option<LogId>, FollowerReport),
    Conflict(LogId),
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    SnapshotInstalled(Vote),
    Poll(PollResponse),
    CurrentVote(Incarnation, Vote),
    LegacySummary(Option<LegacySummary>),
    Done,
    /// Ids with checksums, in order.
    StoredRuns(Vec<(RunId, u32)>, TransferId),
    /// The receiver ignores the request until this incarnation, or this challenge of its history guard, is admitted.
    NotAdmitted(Incarnation),
    /// The receiver ignores this leader until [`Request::VerifyLeader`] succeeds.
    UnverifiedLeader,
    ReachableCount(usize),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FollowerReport {
    pub is_disk_low: bool,
    /// A client reaches the follower, but not the leader.
    pub requests_leadership: bool,
    /// See [`crate::api::MemberStatus::unrestored_logs`].
    pub unrestored_logs: Vec<String>,
}

/// A reason for which empty members may create the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Formation {
    /// A client with the bootstrap file has just asked for it.
    Bootstrap,
    /// The member has a log of an earlier release.
    Migration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PollResponse {
    pub incarnation: Incarnation,
    /// This incarnation was admitted and has caught up, so its log is not an old copy.
    pub is_confirmed: bool,
    /// The member's last poll reached too few members for a recovery.
    pub is_isolated: bool,
    pub formation: Option<Formation>,
    pub term: Term,
    pub last_log_id: Option<LogId>,
    /// The number of entries that the member knows to be committed.
    pub committed_length: u64,
    /// The number of entries that the member's log shares with the candidate's.
    pub common_length: u64,
    pub leader: Option<Leader>,
    /// The member has just voted, so another election would only depose the winner.
    pub is_electing: bool,
    /// Time since the member started or last heard from a leader that had committed an entry.
    pub leaderless_time: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Target {
    pub node_id: NodeId,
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
