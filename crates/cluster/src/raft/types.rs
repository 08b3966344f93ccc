//! The types with which openraft is instantiated.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use super::history::History;
use super::membership::{Membership, MembershipEdit};
use super::term::Term;
use crate::config::NodeConfig;
use crate::log::{Command, LogState, Rejection};
use crate::{NodeId, RunId};

openraft::declare_raft_types!(
    pub Types:
        D = Payload,
        R = Option<Result<RunId, Rejection>>,
        Node = NodeConfig,
        Term = Term,
        Membership = Membership,
        MembershipEdit = MembershipEdit,
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Applied>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Run(Command),
    /// Bars a node from the cluster for good.
    RetireNode(NodeId),
}

impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Run(_) => formatter.write_str("run command"),
            Self::RetireNode(node) => write!(formatter, "retire node {node}"),
        }
    }
}

/// The applied state, without the runs that have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Applied {
    pub runs: Arc<LogState>,
    pub retired_nodes: BTreeSet<NodeId>,
    #[serde(default)]
    pub history: History,
}
