//! Level-synchronous breadth-first search over hash shards.

mod interface;

pub use interface::*;
