//! openraft's membership for a fixed set of voters, with a faster quorum test.
//!
//! The library's test compares every voter with every id, and a leader runs it up to once per voter
//! for each reply. One round of replies then costs the fourth power of the number of voters.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt;

use openraft::EmptyNode;
use openraft::errors::MembershipError;
use openraft::membership::{
    NodeRef, NodeRole, QuorumIntersection, QuorumSet, RaftMembership, RaftMembershipEdit,
};
use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Majority(BTreeSet<NodeId>);

impl QuorumSet for Majority {
    type Id = NodeId;
    type Iter = std::collections::btree_set::IntoIter<NodeId>;

    fn is_quorum<'a, I: Iterator<Item = &'a NodeId> + Clone>(&self, ids: I) -> bool {
        let (half, max_id_count) = (self.0.len() / 2, ids.size_hint().1.unwrap_or(usize::MAX));
        let members = ids.filter(|id| self.0.contains(id));
        max_id_count > half && members.collect::<BTreeSet<_>>().len() > half
    }

    fn ids(&self) -> Self::Iter {
        self.0.clone().into_iter()
    }
}

impl QuorumIntersection<Self> for Majority {
    fn intersects_with(&self, other: &Self) -> Option<bool> {
        (self.0 == other.0).then_some(true)
    }
}

/// It comes from the cluster file at every start. No entry holds one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership(pub BTreeSet<NodeId>);

impl From<BTreeMap<NodeId, EmptyNode>> for Membership {
    fn from(nodes: BTreeMap<NodeId, EmptyNode>) -> Self {
        Self(nodes.into_keys().collect())
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} members", self.0.len())
    }
}

impl RaftMembership for Membership {
    type NodeId = NodeId;
    type Node = EmptyNode;
    type QuorumSet = Majority;
    type Iter = std::collections::btree_set::IntoIter<NodeId>;

    fn read_quorum_set(&self) -> Majority {
        Majority(self.0.clone())
    }

    fn write_quorum_set(&self) -> Majority {
        self.read_quorum_set()
    }

    fn supports_direct_transition_to(&self, other: &Self) -> bool {
        self == other
    }

    fn get_node(&self, node_id: &NodeId) -> Option<NodeRef<'_, EmptyNode>> {
        self.0.contains(node_id).then(|| NodeRef {
            node: &EmptyNode {},
            role: NodeRole::Campaigner | NodeRole::ReceiveLogs,
            is_read_voter: true,
            is_write_voter: true,
        })
    }

    fn node_ids(&self) -> Self::Iter {
        self.0.clone().into_iter()
    }

    fn joint_with(&self, _: &Self) -> Self {
        self.clone()
    }
}

/// The members never change, so the type of an edit has no values.
impl RaftMembershipEdit<Membership> for Infallible {
    type Error = Self;

    fn apply(self, _: &Membership, _: bool) -> Result<Membership, MembershipError<NodeId, Self>> {
        match self {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_the_library_on_every_subset() {
        let voters = BTreeSet::from([0, 1, 2, 4]);
        for subset in 0..1 << 6 {
            let ids: Vec<NodeId> = (0..6).filter(|id| subset >> id & 1 == 1).collect();
            for ids in [ids.clone(), ids.repeat(2)] {
                let actual = Majority(voters.clone()).is_quorum(ids.iter());
                assert_eq!(
                    actual,
                    vec![voters.clone()].is_quorum(ids.iter()),
                    "{ids:?}"
                );
            }
        }
    }
}
