//! The replicated log, which holds the runs and their results.

mod run;
mod state;

use std::sync::Arc;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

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

/// A node's handle of the log. A simulator supplies its own implementation.
pub trait ReplicatedLog: Send + Sync {
    /// Commits and applies `command`, and returns the id of its run. On return, the state shows
    /// the command's effect. Waits for as long as this node leads without a quorum.
    fn propose_command(
        &self,
        command: Command,
    ) -> BoxFuture<'_, Result<crate::RunId, ProposeError>>;

    /// The state that this node has applied. It is current while this node is the leader.
    fn watch_state(&self) -> watch::Receiver<Arc<LogState>>;

    /// Names this node itself only once it has applied the entries of all earlier terms, and only
    /// while a quorum answers it. Names another node only while that node is heard from.
    fn watch_leader(&self) -> watch::Receiver<Option<Leader>>;
}
