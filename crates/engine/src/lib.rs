//! Bulk-synchronous search over hash shards.
//!
//! | Module | Job |
//! |---|---|
//! | `space` | Represents and expands states: whole, or as cores with sets |
//! | `store` | Holds a member's shards in memory and on disk |
//! | `work` | Does one member's part of a round, in either space |
//! | `search` | Checks the ledger and decides the next round; replicated on every member |
//! | `strategies` | Creates the space of a plan |
//! | `planner` | Proposes plans, on a thread of its own |
//! | `replication` | Tells the copy stream which chains go where |
//! | `driver`, `engine` | Join them into a [`Participant`] |

mod allocator;
mod alone;
#[cfg(feature = "planted-faults")]
mod breakpoint;
mod compressed;
mod driver;
mod engine;
mod error;
mod hooks;
mod interface;
mod ledger_entry;
mod memory_pool;
mod planner;
mod problem;
mod replication;
mod search;
mod space;
mod store;
mod strategies;
mod work;

pub use allocator::{Allocator, configure_process, measure_anonymous_bytes};
pub use alone::run_alone;
pub use engine::Engine;
pub use error::catch_panic;
pub use fleetcheck_model::CancellationToken;
pub use fleetcheck_model::memory_shares;
pub use hooks::*;
pub use interface::*;
pub use ledger_entry::*;
pub use memory_pool::{MemoryLease, MemoryPool};
pub use problem::*;

/// The stack size of a thread that runs a model. Generated code bounds its recursion to fit.
pub const STACK_SIZE: usize = fleetcheck_model::ir::EVALUATION_STACK_BYTES;
