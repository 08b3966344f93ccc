//! The language-neutral view of a model: its IR, its state layout, and the traits that the
//! engine calls.

pub mod analysis;
mod batch_expander;
mod cancellation;
mod checksum;
mod description;
mod expansion;
mod interface;
pub mod ir;
mod key_groups;
mod layout;
mod learning;
mod memory;
pub mod memory_shares;
pub mod optimizer;
mod permutation_class;
mod scalarsets;
mod temporal;
mod throttle;

pub use batch_expander::*;
pub use cancellation::*;
pub use checksum::*;
pub use description::*;
pub use expansion::*;
pub use interface::*;
pub use key_groups::*;
pub use layout::*;
pub use learning::*;
pub use memory::*;
pub use permutation_class::*;
pub use scalarsets::*;
pub use temporal::*;
pub use throttle::*;
