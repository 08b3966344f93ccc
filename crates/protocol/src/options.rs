//! Cluster settings of one run.

use serde::{Deserialize, Serialize};

/// Settings of a run that change its cost but never its result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterOptions {
    /// Dimensions of the exchange grid; 1 is a direct all-to-all. `None` selects by member count.
    pub grid_dimensions: Option<u8>,
    /// The first epoch waits for this many workers, for as long as workers keep connecting.
    pub min_workers: usize,
    /// Batches for one next hop are coalesced up to this size. `None` selects by neighbor count.
    pub packet_bytes: Option<usize>,
    /// Each step doubles the run's share of the workers. At most [`Self::MAX_PRIORITY`] from 0.
    pub priority: i8,
    /// Never evict a member for its speed. That keeps the memory of a slow member in the run, but
    /// every round waits for it, so it is off by default. See `journal/design/failure-detection.md`.
    pub keeps_slow_workers: bool,
}

impl ClusterOptions {
    pub const MAX_PRIORITY: i8 = 10;
}
