//! Detects that a walk returns to a recent state.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

const INDEX_BITS: u32 = 8;

/// A direct-mapped table of hashes. It forgets states, and a collision only shortens a walk.
pub struct RecentStates([u32; 1 << INDEX_BITS]);

impl RecentStates {
    pub fn new() -> Self {
        Self([0; 1 << INDEX_BITS])
    }

    /// Adds `state`. Returns whether it was present.
    #[inline]
    pub fn visit_state(&mut self, state: &[u64]) -> bool {
        let hash = FxBuildHasher.hash_one(state);
        let tag = (hash >> INDEX_BITS) as u32 | 1;
        std::mem::replace(&mut self.0[hash as usize % (1 << INDEX_BITS)], tag) == tag
    }
}
