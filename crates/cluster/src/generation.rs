//! Identifies the additions and removals of nodes that a log or a cluster file holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// One random id for each change of the nodes since the cluster formed, in order.
///
/// A counter would not do: restored machine images can form a second cluster, whose own changes
/// would then count as those of the first. The low 32 bits of an id are random. The others hold the
/// highest node id after the change plus one, or 0 if the id is from a cluster file of version 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation(Arc<[u64]>);

impl Generation {
    pub(crate) fn create_successor(&self, node_count: u64) -> Self {
        let id = (node_count << 32) | u64::from(rand::random::<u32>());
        Self(self.0.iter().copied().chain([id]).collect())
    }

    /// Returns the highest node id plus one, or 0 if the last id does not hold it.
    pub(crate) fn get_node_count(&self) -> usize {
        self.iter_node_counts().next_back().unwrap_or(0)
    }

    /// Returns the node count after each change.
    pub(crate) fn iter_node_counts(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.0.iter().map(|id| (id >> 32) as usize)
    }

    /// Whether a cluster file with `node_count` nodes is known to list every node of this generation.
    pub(crate) fn fits_node_count(&self, node_count: usize) -> bool {
        self.0.is_empty() || (1..=node_count).contains(&self.get_node_count())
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
        let successor = current.create_successor(3);
        assert!(current.advance_to(&successor));
        assert_eq!(current, successor);
    }

    #[test]
    fn only_a_file_with_every_node_fits_a_generation() {
        let grown = Generation::default().create_successor(12);
        assert!(grown.fits_node_count(12) && !grown.fits_node_count(11));
        assert!(!Generation([7].into()).fits_node_count(12));
    }
}
