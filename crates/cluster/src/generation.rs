//! Identifies the additions and removals of nodes that a log or a cluster file holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// One random id for each change of the nodes since the cluster formed, in order.
///
/// A counter would not do: restored machine images can form a second cluster, whose own changes
/// would then count as those of the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation(Arc<[u32]>);

impl Generation {
    pub(crate) fn create_successor(&self) -> Self {
        Self(self.0.iter().copied().chain([rand::random()]).collect())
    }

    /// Whether this is `other` or one of its successors.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }

    /// Whether each has a change that the other lacks.
    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        !self.includes(other) && !other.includes(self)
    }

    pub(crate) fn find_common_ancestor(&self, other: &Self) -> Self {
        let pairs = self.0.iter().zip(&*other.0);
        Self(pairs.map_while(|(a, b)| (a == b).then_some(*a)).collect())
    }

    /// Becomes `other` if that is a successor. Returns whether it was.
    pub(crate) fn advance_to(&mut self, other: &Self) -> bool {
        let is_successor = other != self && other.includes(self);
        if is_successor {
            self.clone_from(other);
        }
        is_successor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_fork_is_not_a_successor() {
        let ancestor = Generation([1].into());
        let mut current = Generation([1, 2].into());
        let fork = Generation([1, 3, 4].into());
        assert!(current.conflicts_with(&fork) && !ancestor.conflicts_with(&fork));
        assert_eq!(fork.find_common_ancestor(&current), ancestor);
        assert!(!current.advance_to(&fork) && !current.advance_to(&ancestor));
        let successor = current.create_successor();
        assert!(current.advance_to(&successor));
        assert_eq!(current, successor);
    }
}
