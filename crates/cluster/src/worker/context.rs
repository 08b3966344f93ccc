//! What a node gives to its worker.

use std::path::PathBuf;
use std::sync::Arc;

use fleetcheck_engine::MemoryPool;
use tokio::sync::watch;

use crate::NodeId;
use crate::log::Leader;
use crate::net::Network;

#[derive(Clone)]
pub struct WorkerContext {
    pub node_id: NodeId,
    /// The address at which other nodes reach this one. If its host is unspecified, the worker announces
    /// the address of its route to the leader.
    pub address: String,
    /// Differs between clusters, which may have equal run ids.
    pub cluster_id: String,
    /// The directory for the segments of runs. It holds nothing else.
    pub segment_directory: PathBuf,
    /// The default for runs that set no thread count.
    pub thread_count: usize,
    /// The default for runs that set no memory limit, in bytes.
    pub memory_limit: u64,
    pub zone: Option<String>,
    pub memory_pool: Arc<MemoryPool>,
    pub network: Network,
    pub leaders: watch::Receiver<Option<Leader>>,
}
