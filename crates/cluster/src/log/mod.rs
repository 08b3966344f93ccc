//! The replicated log, which holds the runs and their results.

mod deletion;
mod handle;
mod recent_requests;
mod restore;
mod run;
mod state;

use serde::{Deserialize, Serialize};

pub use deletion::{Selection, SelectionError};
pub use handle::RunHandle;
pub use restore::{IdTable, RestoreAction, RestoredRun, UsedIds};
pub use run::*;
pub use state::*;

use crate::NodeId;

/// The leader that a node believes in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub node_id: NodeId,
    pub address: String,
    /// Greater than the term of every earlier leader.
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command may still be committed. Every command is safe to propose again.
    #[error("this node is not the leader")]
    NotLeader,
    /// The command was committed, and had no effect.
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

/// Why the request of a client failed.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Log(#[from] ProposeError),
    #[error("the log has no run {0}")]
    UnknownRun(RunHandle),
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Storage(#[from] std::io::Error),
}
