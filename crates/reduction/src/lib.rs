//! Reductions that remove states: symmetry and stubborn sets.
//!
//! `docs/reductions.md` defines them and proves which combinations are sound.

mod stubborn;
mod symmetry;

pub use stubborn::{GuardedStubbornSets, MAX_NODE_COUNT, StubbornError};
pub use symmetry::{Permutation, ScalarsetGroup};
