//! Level-synchronous breadth-first search over hash shards.
//!
//! | Module | Job |
//! |---|---|
//! | `plan` | Derives the split of the state into core and leaf, and the rule order |
//! | `space` | Represents states under that split, and memoizes what depends on the leaf alone |
//! | `store` | Holds a member's shards in memory and on disk |
//! | `work` | Does one member's part of a round |
//! | `search` | Checks the ledger and decides the next round; replicated on every member |
//! | `node` | Joins them into a [`Participant`] |

mod allocator;
mod alone;
mod bits;
mod checksum;
mod cpu;
mod error;
mod interface;
mod node;
mod plan;
mod search;
mod space;
mod store;
mod work;

pub use allocator::release_thread_memory;
pub use alone::run_alone;
pub use error::catch_panic;
pub use interface::*;
pub use node::Node;
pub use store::allow_huge_pages;

/// The stack size of a thread that runs a model. Generated code bounds its recursion to fit.
pub const STACK_SIZE: usize = 16 << 20;
