//! Decides liveness on the reachable states, and constructs its counterexamples.
//!
//! The states form a graph whose *nodes* are cores, each with a set of states; in the flat space a
//! node is one state. A flat graph is first *pruned* without stored edges, which decides most properties that hold.
//! For the others, every [`Member`] stores the edges of its nodes once. A target on another
//! member is a *replica*, which its owner keeps up to date. Both kinds of liveness are backward
//! fixpoints over those edges, which reach a local fixpoint in each round. Where no cycle spans
//! members, each runs its part of the fairness fixpoint in one round.
//!
//! | Module | Job |
//! |---|---|
//! | `check` | The state machine that selects each round's [`Operation`]s. Every member runs a copy. |
//! | `member` | Runs an operation on one member's part of the graph |
//! | `space` | The two representations of a node's states |
//! | `thread_pool` | Runs tasks on a member's threads, also for the search |

mod check;
mod evaluator;
mod least_state;
mod member;
mod operation;
mod problem;
mod space;
mod thread_pool;

pub use check::{Check, Progress, Violation, ViolationKind};
pub use least_state::{LeastState, OrbitFallback};
pub use member::{FactTable, Host, Member};
pub use operation::{Operation, PruningCounts, PruningOperation, Report};
pub use problem::{PlantedFault, Problem};
pub use space::{FlatNodes, LayeredNodes, NodeSpace};
pub use thread_pool::{ThreadControl, ThreadPool, ThreadResults};

use fleetcheck_sets::SetError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the liveness check was stopped")]
    Stopped,
    #[error("the liveness check exceeds the memory limit")]
    OutOfMemory,
    #[error("a spilled part of the liveness graph is unreadable")]
    DataLoss,
    #[error("{0}")]
    Exhausted(String),
    /// A broken invariant, or a malformed batch.
    #[error("{0}")]
    Internal(String),
}

pub type Result<T = ()> = std::result::Result<T, Error>;

impl From<SetError> for Error {
    fn from(error: SetError) -> Self {
        match error {
            SetError::Stopped => Self::Stopped,
            SetError::OutOfMemory | SetError::LargeDecisionTrees => Self::OutOfMemory,
            SetError::CountOverflow => Self::Exhausted(error.to_string()),
            SetError::Malformed => Self::Internal(error.to_string()),
        }
    }
}

fn create_internal_error(message: &str) -> Error {
    Error::Internal(format!("liveness: {message}"))
}
