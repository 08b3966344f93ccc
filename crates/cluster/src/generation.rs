//! Identifies the additions and removals of nodes that a log or a cluster file holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Identifies the last restore of a log from a backup. It is 0 if there was none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreId(u16);

impl RestoreId {
    /// It has 15 bits, because the integers of the cluster file are signed.
    pub(crate) fn create_random() -> Self {
        Self(rand::random_range(1..1 << 15))
    }
}

/// One random id for each change of the nodes since the cluster formed, in order.
///
/// A counter would not do: restored machine images can form a second cluster, whose own changes
/// would then count as those of the first. The low 32 bits of an id are random. The next 16 hold the
/// highest node id after the change plus one, or 0 if the id is from a cluster file of version 1.
/// The high 16 hold the [`RestoreId`] of the log that made the change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation(Arc<[u64]>);

impl Generation {
    pub(crate) fn create_successor(&self, node_count: u64, restore_id: RestoreId) -> Self {
        let node_count = node_count.min(u16::MAX.into());
        let id =
            (u64::from(restore_id.0) << 48) | (node_count << 32) | u64::from(rand::random::<u32>());
        Self(self.0.iter().copied().chain([id]).collect())
    }

    /// Returns the highest node id plus one, or 0 if the last id does not hold it.
    pub(crate) fn get_node_count(&self) -> usize {
        self.iter_node_counts().next_back().unwrap_or(0)
    }

    /// Returns the node count after each change.
    pub(crate) fn iter_node_counts(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.0.iter().map(|id| usize::from((id >> 32) as u16))
    }

    /// Whether a cluster file with `node_count` nodes is known to list every node of this generation.
    pub(crate) fn fits_node_count(&self, node_count: usize) -> bool {
        self.0.is_empty() || (1..=node_count).contains(&self.get_node_count())
    }

    /// Whether this is `other` or one of its successors.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }

    /// Whether this is a successor of `stored` that a log without the restore `restore_id` has created.
    /// A log with that restore is then not outdated: its backup is from before the change.
    pub(crate) fn is_discarded_by(&self, stored: &Self, restore_id: RestoreId) -> bool {
        let next_id = self.0.strip_prefix(&*stored.0).and_then(<[u64]>::first);
        restore_id != RestoreId::default()
            && next_id.is_some_and(|id| id >> 48 != u64::from(restore_id.0))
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
        let successor = current.create_successor(3, RestoreId::default());
        assert!(current.advance_to(&successor));
        assert_eq!(current, successor);
    }

    #[test]
    fn a_restore_discards_only_the_successors_that_were_created_without_it() {
        let stored = Generation([1].into());
        let [before, after] = [0, 7].map(|id| stored.create_successor(3, RestoreId(id)));
        assert!(before.is_discarded_by(&stored, RestoreId(7)));
        assert!(after.is_discarded_by(&stored, RestoreId(8)));
        assert!(!after.is_discarded_by(&stored, RestoreId(7)));
        assert!(!after.is_discarded_by(&stored, RestoreId::default()));
        assert!(!stored.is_discarded_by(&stored, RestoreId(7)));
    }

    #[test]
    fn only_a_file_with_every_node_fits_a_generation() {
        let grown = Generation::default().create_successor(12, RestoreId(7));
        assert!(grown.fits_node_count(12) && !grown.fits_node_count(11));
        assert!(!Generation([7].into()).fits_node_count(12));
    }
}
