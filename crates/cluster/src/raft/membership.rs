//! openraft's membership, with a generation and a faster quorum test.
//!
//! The library's test compares every voter with every id, and a leader runs it up to once per voter
//! for each reply. One round of replies then costs the fourth power of the number of voters.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt;
use std::ops::Deref;

use openraft::ChangeMembers;
use openraft::errors::MembershipError;
use openraft::membership::{
    NodeRef, NodeRole, QuorumIntersection, QuorumSet, RaftMembership, RaftMembershipEdit,
};
use serde::{Deserialize, Serialize};

use crate::config::NodeConfig;
use crate::generation::RestoreId;
use crate::{Generation, NodeId};

type LibraryMembership = openraft::Membership<NodeId, NodeConfig>;

/// A quorum is a majority of each set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Majorities(Vec<BTreeSet<NodeId>>);

impl QuorumSet for Majorities {
    type Id = NodeId;
    type Iter = std::collections::btree_set::IntoIter<NodeId>;

    fn is_quorum<'a, I: Iterator<Item = &'a NodeId> + Clone>(&self, ids: I) -> bool {
        let max_id_count = ids.size_hint().1.unwrap_or(usize::MAX);
        self.0.iter().all(|voters| {
            let half = voters.len() / 2;
            let members = ids.clone().filter(|id| voters.contains(id));
            max_id_count > half && members.collect::<BTreeSet<_>>().len() > half
        })
    }

    fn ids(&self) -> Self::Iter {
        self.0.ids()
    }
}

impl QuorumIntersection<Self> for Majorities {
    fn intersects_with(&self, other: &Self) -> Option<bool> {
        self.0.intersects_with(&other.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    members: LibraryMembership,
    pub generation: Generation,
    #[serde(default)]
    pub restore_id: RestoreId,
    /// The Unix time of that restore, which exceeds that of its backup's last one.
    #[serde(default)]
    pub restored_at_ms: u64,
}

impl Membership {
    /// Creates the membership of a new cluster. `nodes` includes `voters`.
    pub fn new(voters: BTreeSet<NodeId>, nodes: BTreeMap<NodeId, NodeConfig>) -> Self {
        Self {
            members: LibraryMembership::new(vec![voters], nodes).expect("every voter is a node"),
            ..Self::default()
        }
    }

    /// The result has `next_generation` if the nodes differ from the current ones.
    fn create_successor(&self, members: LibraryMembership, next_generation: Generation) -> Self {
        let generation = match self.members.nodes().eq(members.nodes()) {
            true => self.generation.clone(),
            false => next_generation,
        };
        Self {
            members,
            generation,
            restore_id: self.restore_id,
            restored_at_ms: self.restored_at_ms,
        }
    }
}

impl Deref for Membership {
    type Target = LibraryMembership;

    fn deref(&self) -> &LibraryMembership {
        &self.members
    }
}

impl From<BTreeMap<NodeId, NodeConfig>> for Membership {
    fn from(voters: BTreeMap<NodeId, NodeConfig>) -> Self {
        Self::new(voters.keys().copied().collect(), voters)
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.members.fmt(formatter)
    }
}

impl RaftMembership for Membership {
    type NodeId = NodeId;
    type Node = NodeConfig;
    type QuorumSet = Majorities;
    type Iter = std::vec::IntoIter<NodeId>;

    fn read_quorum_set(&self) -> Majorities {
        Majorities(self.members.read_quorum_set())
    }

    fn write_quorum_set(&self) -> Majorities {
        Majorities(self.members.write_quorum_set())
    }

    fn supports_direct_transition_to(&self, other: &Self) -> bool {
        self.members.supports_direct_transition_to(other)
    }

    fn get_node(&self, node_id: &NodeId) -> Option<NodeRef<'_, NodeConfig>> {
        // A learner may hold the only copy of committed entries.
        let mut node = RaftMembership::get_node(&self.members, node_id)?;
        node.role |= NodeRole::Campaigner;
        Some(node)
    }

    fn node_ids(&self) -> Self::Iter {
        self.members.node_ids()
    }

    fn joint_with(&self, goal: &Self) -> Self {
        self.create_successor(self.members.joint_with(goal), goal.generation.clone())
    }
}

#[derive(Debug)]
pub enum MembershipEdit {
    ChangeMembers(ChangeMembers<NodeId, NodeConfig>),
    /// With the Unix time in milliseconds.
    RecordRestore(RestoreId, u64),
}

impl From<ChangeMembers<NodeId, NodeConfig>> for MembershipEdit {
    fn from(change: ChangeMembers<NodeId, NodeConfig>) -> Self {
        Self::ChangeMembers(change)
    }
}

impl fmt::Display for MembershipEdit {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

impl RaftMembershipEdit<Membership> for MembershipEdit {
    type Error = Infallible;

    fn apply(
        self,
        membership: &Membership,
        retain: bool,
    ) -> Result<Membership, MembershipError<NodeId, Infallible>> {
        let members = match self {
            Self::ChangeMembers(change) => change.apply(&membership.members, retain)?,
            Self::RecordRestore(restore_id, time_ms) => {
                return Ok(Membership {
                    restore_id,
                    restored_at_ms: time_ms.max(membership.restored_at_ms + 1),
                    ..membership.clone()
                });
            }
        };
        let node_count = members.nodes().last().map_or(0, |(id, _)| id + 1);
        let generation =
            (membership.generation).create_successor(node_count, membership.restore_id);
        Ok(membership.create_successor(members, generation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_the_library_on_every_subset() {
        let voter_sets = vec![BTreeSet::from([0, 1, 2, 3]), BTreeSet::from([2, 3, 4])];
        for subset in 0..1 << 6 {
            let ids: Vec<NodeId> = (0..6).filter(|id| subset >> id & 1 == 1).collect();
            for ids in [ids.clone(), ids.repeat(2)] {
                let actual = Majorities(voter_sets.clone()).is_quorum(ids.iter());
                assert_eq!(actual, voter_sets.is_quorum(ids.iter()), "{ids:?}");
            }
        }
    }
}
