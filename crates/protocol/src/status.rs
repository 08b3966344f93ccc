//! The leader's live view of the workers. It is not in the log, so a new leader starts it anew.

use std::time::Duration;

pub use fleetcheck_engine::Progress;
use serde::{Deserialize, Serialize};

use crate::{NodeId, RunId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveStatus {
    /// The widest of `runs`, or else the last one that ended under this leader.
    pub run: Option<RunStatus>,
    /// The runs that have workers.
    pub runs: Vec<RunStatus>,
    /// The runs that wait for a worker, in the order in which they would start now.
    pub queue: Vec<RunId>,
    /// The nodes that have connected to this leader as workers, and the connected token workers, by id.
    pub workers: Vec<WorkerStatus>,
    /// The workers that all runs could use. A busy run counts at most twice its members, or 16.
    pub usable_worker_count: usize,
    /// The most recent events, oldest first.
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunStatus {
    pub run: RunId,
    pub is_active: bool,
    /// Time since the submission, as far as this leader and the run's members know. A node adds what its log knows.
    pub elapsed: Duration,
    /// Epochs under this leader; 0 while the run waits for workers.
    pub epoch_count: u32,
    pub member_count: usize,
    /// Members that were evicted from the run under this leader.
    pub eviction_count: u32,
    /// Member 0's view. `phase`, `depth` and the state, queue and transition counts cover the
    /// whole search.
    pub progress: Progress,
    /// The most recent levels, oldest first.
    pub levels: Vec<LevelTiming>,
}

/// The time breakdown of consecutive rounds with the same phase and depth.
///
/// `max_compute_time - mean_compute_time` is load imbalance, and `wall_time - max_compute_time`
/// is communication.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelTiming {
    pub phase: String,
    /// The last complete level after these rounds.
    pub depth: u32,
    pub round_count: u32,
    pub wall_time: Duration,
    /// Sum over the rounds of the slowest member's computation.
    pub max_compute_time: Duration,
    pub mean_compute_time: Duration,
    /// Bytes of batches that all members produced, without forwarding.
    pub batch_bytes: u64,
}

/// Appends `timing`, or adds it to the last entry if that has the same phase and depth. Keeps the
/// most recent 500 to 1,000 entries.
pub(crate) fn append_level_timing(levels: &mut Vec<LevelTiming>, timing: LevelTiming) {
    match levels.last_mut() {
        Some(last) if last.phase == timing.phase && last.depth == timing.depth => {
            last.add_rounds(&timing);
        }
        _ => levels.push(timing),
    }
    if levels.len() > 1000 {
        levels.drain(..500);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub node: NodeId,
    pub address: String,
    /// The id of its token, if it is a token worker.
    pub token: Option<String>,
    pub state: WorkerState,
    /// The runs of which it is a member. `metrics` belong to the first.
    pub runs: Vec<RunId>,
    pub thread_count: usize,
    pub memory_limit: u64,
    /// As of the last heartbeat.
    pub metrics: WorkerMetrics,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WorkerState {
    /// Connected, and not a member of an epoch.
    Idle,
    /// A member of an epoch.
    Active,
    /// Connected, but excluded until its backoff expires.
    Quarantined,
    /// It hands its shards over, and then exits.
    Leaving,
    Disconnected,
}

/// One worker's counters for its current or last run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerMetrics {
    pub owned_state_count: u128,
    pub memory_bytes: u64,
    /// The limit of the run on this worker, or 0.
    pub memory_limit: u64,
    pub disk_bytes: u64,
    pub disk_limit: u64,
    /// Bytes of batches and stolen chunks, forwarded ones included.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub sent_message_count: u64,
    /// Chunks that this worker expanded for others.
    pub stolen_chunk_count: u64,
    /// Wall time of computation.
    pub compute_time: Duration,
    /// Wall time spent waiting for other members: at barriers, and for flow control credit.
    pub wait_time: Duration,
    /// CPU time of the process since it started.
    pub cpu_time: Duration,
    /// Round-trip time of the previous heartbeat.
    pub round_trip_time: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Counts the events of this leader from 0.
    pub sequence: u64,
    /// Time from the event to this snapshot.
    pub age: Duration,
    pub run: Option<RunId>,
    pub kind: EventKind,
}

/// `Display` gives a one-line description.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EventKind {
    LeaderElected {
        term: u64,
    },
    EpochStarted {
        member_count: usize,
    },
    /// A new leader continues the epoch of its predecessor.
    EpochAdopted {
        member_count: usize,
    },
    /// The worker became a member of a run that had already started.
    WorkerJoined {
        node: NodeId,
    },
    WorkerEvicted {
        node: NodeId,
        cause: EvictionCause,
    },
    /// The first new level after an epoch change was closed.
    Recovered {
        duration: Duration,
    },
    /// The run gave up its workers, and waits for a share of its own or for the whole cluster.
    RunSuspended,
    RunEnded,
    /// The run does not fit on the connected workers, and waits for the others.
    WorkersAwaited {
        reason: String,
    },
    /// The run has lacked the resource that `shortage` names, and gets another attempt.
    RunRepeated {
        shortage: String,
        cause: RetryCause,
    },
    /// The run starts again with the adjustments that its last result asked for.
    RunRestarted,
    /// Token workers vanish so often that the run is limited to this many workers.
    WidthLimited {
        max_width: usize,
    },
}

/// Why another attempt of an exhausted run may succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RetryCause {
    LostWorker,
    SharedWorker,
    UnusedWorkers,
    FallbackWorker,
    FullDisk,
    BusyLeader,
    SmallWorker,
    MoreCapacity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EvictionCause {
    ConnectionClosed,
    HeartbeatTimeout,
    /// The worker reaches the leader, but not some of its neighbors.
    LinkFailure,
    Straggler,
    /// The worker exits, and cannot hand its shards over.
    Shutdown,
    /// See [`EventKind::WidthLimited`].
    WidthLimit,
    UnreliableDisk,
}

impl EvictionCause {
    /// Whether the worker has vanished, as opposed to a decision of the leader.
    pub(crate) fn is_loss(self) -> bool {
        matches!(
            self,
            Self::ConnectionClosed | Self::HeartbeatTimeout | Self::Shutdown
        )
    }
}

impl WorkerStatus {
    /// Returns the limit that applies to `metrics.memory_bytes`: that of its run, if that is lower than its own.
    pub fn get_effective_memory_limit(&self) -> u64 {
        match self.metrics.memory_limit {
            limit @ 1.. if self.state == WorkerState::Active => limit.min(self.memory_limit),
            _ => self.memory_limit,
        }
    }
}

impl LiveStatus {
    /// Returns the progress of `run`, if it has workers and one of them has reported any.
    pub fn get_progress(&self, run: RunId) -> Option<&Progress> {
        let status = (self.run.iter().chain(&self.runs)).find(|status| status.run == run)?;
        // A search that recovers has no states at first, but the levels of its last epoch.
        let has_levels = (status.progress.ledger_tail.as_ref())
            .is_some_and(|tail| !tail.unpaged_levels.is_empty() || !tail.update.levels.is_empty());
        Some(&status.progress).filter(|it| it.state_count > 0 || it.walks.is_some() || has_levels)
    }

    pub fn iterate_token_workers(&self) -> impl Iterator<Item = &WorkerStatus> {
        self.workers.iter().filter(|worker| worker.token.is_some())
    }

    /// Removes the ledger entries, which only a result needs.
    pub fn remove_ledger_tails(&mut self) {
        (self.run.iter_mut().chain(&mut self.runs)).for_each(|it| it.progress.ledger_tail = None);
    }
}

impl LevelTiming {
    pub(crate) fn add_rounds(&mut self, other: &Self) {
        self.round_count = self.round_count.saturating_add(other.round_count);
        self.wall_time = self.wall_time.saturating_add(other.wall_time);
        self.max_compute_time = self.max_compute_time.saturating_add(other.max_compute_time);
        self.mean_compute_time = self
            .mean_compute_time
            .saturating_add(other.mean_compute_time);
        self.batch_bytes = self.batch_bytes.saturating_add(other.batch_bytes);
    }

    /// Returns how long the average member waited for the slowest one.
    pub fn get_imbalance_time(&self) -> Duration {
        self.max_compute_time.saturating_sub(self.mean_compute_time)
    }

    /// Returns the wall time during which not even the slowest member computed.
    pub fn get_communication_time(&self) -> Duration {
        self.wall_time.saturating_sub(self.max_compute_time)
    }
}

impl std::fmt::Display for Event {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.run {
            Some(run) => write!(f, "run {run}: {}", self.kind),
            None => self.kind.fmt(f),
        }
    }
}

impl std::fmt::Display for EventKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::LeaderElected { term } => write!(f, "leader elected in term {term}"),
            Self::EpochStarted { member_count: 1 } => f.write_str("epoch started on 1 worker"),
            Self::EpochStarted { member_count } => {
                write!(f, "epoch started on {member_count} workers")
            }
            Self::EpochAdopted { member_count } => {
                write!(
                    f,
                    "epoch on {member_count} workers continues under the new leader"
                )
            }
            Self::WorkerJoined { node } => write!(f, "worker {node} joined"),
            Self::WorkerEvicted { node, cause } => write!(f, "worker {node} evicted: {cause}"),
            Self::Recovered { duration } => write!(f, "recovered in {duration:.1?}"),
            Self::RunSuspended => f.write_str("returned to the queue, to wait for more workers"),
            Self::WorkersAwaited { reason } => write!(f, "waits for missing workers: {reason}"),
            Self::RunRepeated { shortage, cause } => {
                write!(f, "is repeated, because {cause}: {shortage}")
            }
            Self::RunRestarted => f.write_str("restarts with the adjustments of its last result"),
            Self::WidthLimited { max_width } => write!(
                f,
                "limited to {max_width} workers, because token workers vanish too often"
            ),
            Self::RunEnded => f.write_str("run ended"),
        }
    }
}

impl std::fmt::Display for EvictionCause {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::ConnectionClosed => "connection closed",
            Self::HeartbeatTimeout => "heartbeat timeout",
            Self::LinkFailure => "link to another worker failed",
            Self::Straggler => "too slow",
            Self::UnreliableDisk => "its files keep getting damaged",
            Self::Shutdown => "shut down",
            Self::WidthLimit => "the run is too wide",
        })
    }
}

impl std::fmt::Display for RetryCause {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::LostWorker => "it lost a worker or its leader",
            Self::SharedWorker => "another run used one of its workers",
            Self::UnusedWorkers => "it did not have every worker from its start",
            Self::FallbackWorker => "it can avoid the coordinators",
            Self::FullDisk => "it can avoid the workers with little free disk space",
            Self::BusyLeader => "it can avoid the leader",
            Self::SmallWorker => "it can avoid the workers with less memory",
            Self::MoreCapacity => "the workers now have more memory or disk space",
        })
    }
}
