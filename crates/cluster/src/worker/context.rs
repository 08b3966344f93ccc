//! What a node gives to its worker.

use std::path::PathBuf;
use std::sync::Arc;

use fleetcheck_engine::MemoryPool;

use crate::NodeId;
use crate::net::Network;
use crate::raft::LogMember;

#[derive(Clone)]
pub struct WorkerContext {
    pub node_id: NodeId,
    /// A coordinator searches only while every worker is down.
    pub is_coordinator: bool,
    /// The address at which other nodes reach this one.
    pub address: String,
    /// Differs between clusters, which may have equal run ids.
    pub cluster_id: String,
    /// The directory for the segments of runs. It holds nothing else.
    pub segment_directory: PathBuf,
    /// The default for runs that set no thread count.
    pub thread_count: usize,
    /// The default for runs that set no memory limit, in bytes.
    pub memory_limit: u64,
    pub memory_pool: Arc<MemoryPool>,
    pub network: Network,
    pub log: Arc<LogMember>,
}
