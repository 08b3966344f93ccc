//! The ids of nodes, runs and epochs.

/// The index of a node of the cluster file, or the random id of one process of a token worker.
pub type NodeId = u64;
/// Identifies a run. Never reused within a cluster.
pub type RunId = u64;
/// The leader's term in the high 32 bits and its counter in the low 32 bits, so epochs are unique
/// and increase across runs and leaders.
pub type Epoch = u64;
