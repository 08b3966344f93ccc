//! Worker and coordinator processes, their connections, the replicated log and its client.

pub mod config;
pub mod context;
pub mod log;
pub mod net;
pub mod scheduler;
pub mod worker;

/// The index of a node in the cluster file.
pub type NodeId = u64;
/// The number of a run. A cluster counts its runs from 1.
pub type RunId = u64;
