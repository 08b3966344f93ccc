//! Messages and sans-IO state machines of the data plane.

mod options;
pub mod status;

pub use options::RunOptions;

/// Identifies a node across restarts.
pub type NodeId = u64;
/// Identifies a run. Never reused within a cluster.
pub type RunId = u64;
