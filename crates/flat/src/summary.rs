//! What one process needs to compress states as another does.

use serde::{Deserialize, Serialize};

/// Describes a codec without the entries of its dictionaries. One from more states is greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CodecSummary {
    /// The states that its process had sampled from.
    pub state_count: u64,
    /// The start and end of the bits of each dictionary.
    pub dictionary_bounds: Vec<(usize, usize)>,
    pub used_bytes: u64,
}
