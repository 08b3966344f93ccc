//! The types with which openraft is instantiated.

use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;

use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use super::history::History;
use super::membership::Membership;
use super::term::Term;
use crate::log::{Command, LogState, Rejection};
use crate::{NodeId, RunId};

openraft::declare_raft_types!(
    pub Types:
        D = Payload,
        R = Option<Result<RunId, Rejection>>,
        Node = openraft::EmptyNode,
        Term = Term,
        Membership = Membership,
        MembershipEdit = Infallible,
);

pub type Entry = alias::EntryOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Applied>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Run(Command),
    /// Follows the runs of the legacy log of this member.
    CompleteMigration(NodeId),
}

impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Run(_) => formatter.write_str("run command"),
            Self::CompleteMigration(_) => formatter.write_str("complete the migration"),
        }
    }
}

/// The applied state, without the runs that have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Applied {
    pub runs: Arc<LogState>,
    pub history: History,
    /// See [`Payload::CompleteMigration`].
    pub is_migrated: bool,
}
