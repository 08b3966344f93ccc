//! How results combine. Merging is associative and commutative.

use fleetcheck_liveness::LeastState;

use super::findings::keep_least;
use crate::CountChecksum;

/// A result that the threads of a member, and the members, combine.
pub trait Merge: Default + Send {
    fn merge(&mut self, other: Self);
}

impl Merge for () {
    fn merge(&mut self, (): Self) {}
}

impl<T: Send> Merge for Vec<T> {
    fn merge(&mut self, other: Self) {
        self.extend(other);
    }
}

/// The least value wins.
impl<T: Ord + Send> Merge for Option<T> {
    fn merge(&mut self, other: Self) {
        keep_least(self, other);
    }
}

impl<A: Merge, B: Merge> Merge for (A, B) {
    fn merge(&mut self, other: Self) {
        self.0.merge(other.0);
        self.1.merge(other.1);
    }
}

impl Merge for LeastState {
    fn merge(&mut self, other: Self) {
        LeastState::merge(self, other);
    }
}

impl Merge for CountChecksum {
    fn merge(&mut self, other: Self) {
        *self += other;
    }
}
