//! Messages between workers, and between a worker and the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{EngineError, LedgerEntry, LedgerUpdate, Progress};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::status::{LevelTiming, WorkerMetrics};
use crate::{Epoch, Grid, NodeId, RunId};

/// Identifies one process of a node. A restarted node is a different worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId {
    pub node: NodeId,
    pub incarnation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub id: WorkerId,
    pub address: String,
}

/// The fencing token of every message about a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunEpoch {
    pub run: RunId,
    /// [`RunRecord::checksum`](crate::RunRecord::checksum). A log that was rolled back repeats ids and epochs.
    pub checksum: u32,
    pub epoch: Epoch,
}

/// A message between neighbors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub run_epoch: RunEpoch,
    /// Counts the messages of this link and epoch from 0, so that a loss is detected.
    pub sequence: u64,
    /// Flow control credit that the sender returns, in bytes.
    pub credit: u64,
    /// Empty in a keepalive and in a pure credit message.
    pub items: Vec<Item>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Batch(RoutedBatch),
    Marker(Marker),
    /// Also says that the sender's own queue of `round` is empty.
    StealRequest {
        round: u64,
    },
    /// `None` says that the sender has nothing more to give in the round.
    StealReply {
        chunk: Option<ByteBuf>,
    },
    Copy(CopyMessage),
}

/// A message of a [`CopyStream`](fleetcheck_engine::CopyStream). It follows the route of a batch, but
/// belongs to no round and takes no credit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyMessage {
    pub source: u32,
    pub destination: u32,
    pub data: ByteBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutedBatch {
    pub round: u64,
    pub destination: u32,
    pub data: ByteBuf,
}

/// Follows the last batch of `round` on a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub round: u64,
    /// The merged report of the members whose batches the link carries.
    pub report: ByteBuf,
    pub cost: RoundCost,
}

/// What a round cost a set of members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundCost {
    pub total_compute_micros: u64,
    pub max_compute_micros: u64,
    pub batch_bytes: u64,
}

/// From a worker to the leader. A session starts with `Hello`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WorkerMessage {
    Hello(Hello),
    Heartbeat(Box<Heartbeat>),
    /// Only from member 0.
    RunUpdate(Box<RunUpdate>),
    /// A standby has compiled the run.
    Prepared(RunId),
    /// Only from member 0. The epoch has ended at a commit, and the others hold the chains of the
    /// first `drained_count` leaving members.
    Stopped {
        run_epoch: RunEpoch,
        drained_count: usize,
    },
    LinkFailed {
        run_epoch: RunEpoch,
        peer: WorkerId,
        cause: LinkFailure,
    },
    RunEnded {
        run_epoch: RunEpoch,
        outcome: Outcome,
    },
    /// The bytes that the volume of the segments can still take.
    FreeDiskSpace(u64),
    /// Stands for a part of a large message, behind which the heartbeats wait.
    Keepalive,
    /// The process is about to exit. The leader closes the session once no run gains from it.
    Leaving,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub peer: Peer,
    pub thread_count: usize,
    pub memory_limit: u64,
    /// The runs of which the worker has a search or files, and the epoch if it is a member.
    pub runs: BTreeMap<RunId, Option<RunEpoch>>,
    /// The id of the token of a token worker. The leader's driver sets it from the credential.
    pub token: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// On the sender's clock; the acknowledgment returns it.
    pub sent_at: Duration,
    pub cpu_time: Duration,
    /// Of the process.
    pub memory_bytes: u64,
    pub round_trip_time: Duration,
    /// One entry per run of which the worker is a member, oldest first.
    pub runs: Vec<RunMetrics>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunMetrics {
    pub run_epoch: RunEpoch,
    pub metrics: WorkerMetrics,
    pub waits: Vec<NeighborWait>,
}

/// The time since the last heartbeat for which a member waited for one neighbor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NeighborWait {
    pub node: NodeId,
    pub stage: usize,
    pub time: Duration,
}

/// What member 0 has learned since its last update.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunUpdate {
    pub run_epoch: RunEpoch,
    pub ledger: LedgerUpdate,
    /// Whether the epoch has completed work that no earlier epoch had completed.
    pub has_advanced: bool,
    pub progress: Progress,
    pub levels: Vec<LevelTiming>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkFailure {
    /// The connection closed or was refused, or a message was lost or invalid.
    Closed,
    Timeout,
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// What [`Search::encode_result`](crate::Search::encode_result) returned.
    Result(ByteBuf),
    /// The message names a resource that more workers may provide.
    Exhausted(String),
    /// The message names another limit.
    Incomplete(String),
    InvalidModel(String),
    Internal(String),
    /// The member keeps losing files. The leader evicts it, or treats this as [`Self::Exhausted`].
    UnreliableDisk(String),
}

impl From<EngineError> for Outcome {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::LimitReached(message) => Self::Incomplete(message),
            EngineError::Exhausted(message) => Self::Exhausted(message),
            EngineError::UnreliableDisk(message) => Self::UnreliableDisk(message),
            EngineError::Internal(message) => Self::Internal(message),
            EngineError::Aborted | EngineError::Compile(_) => Self::Internal(error.to_string()),
        }
    }
}

/// From the leader to a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderMessage {
    /// Answers a heartbeat. `worker_count` selects the [`Timeouts`](crate::Timeouts).
    Acknowledgment {
        sent_at: Duration,
        worker_count: u32,
    },
    Directive(Box<Directive>),
    /// To every member; see [`Participant::request_stop`](fleetcheck_engine::Participant::request_stop).
    StopAfterCommit {
        run_epoch: RunEpoch,
        leaving_members: Vec<u32>,
    },
    /// Answers a part of a large message, or stands for one.
    Keepalive,
}

/// Replaces everything that earlier directives said about `run`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    pub run: RunId,
    /// A worker ignores a directive unless this exceeds the epoch of its last one, for any run.
    pub epoch: Epoch,
    pub role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Member(Assignment),
    /// Have a search of `spec`, outside of any epoch.
    Standby {
        spec: Arc<[u8]>,
    },
    /// Drop the search.
    Release {
        keeps_files: bool,
    },
}

impl Directive {
    /// Whether the assignment, if there is one, agrees with its grid.
    pub(crate) fn is_valid(&self) -> bool {
        let Role::Member(Assignment {
            grid,
            member,
            peers,
            ..
        }) = &self.role
        else {
            return true;
        };
        grid.is_valid()
            && *member < grid.get_member_count()
            && grid.list_neighbors(*member).len() == peers.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Opaque; passed to [`Backend::prepare_search`](crate::Backend::prepare_search).
    pub spec: Arc<[u8]>,
    /// See [`RunEpoch::checksum`].
    pub checksum: u32,
    pub ledger: Arc<[LedgerEntry]>,
    pub grid: Grid,
    pub member: u32,
    /// The neighbors in the grid, in index order.
    pub peers: Vec<Peer>,
    pub packet_bytes: Option<usize>,
    /// Selects the [`Timeouts`](crate::Timeouts).
    pub worker_count: u32,
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("messages hold only types that postcard can encode")
}

pub fn decode_message<T: DeserializeOwned>(frame: &[u8]) -> Result<T, postcard::Error> {
    postcard::from_bytes(frame)
}
