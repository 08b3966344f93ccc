//! Messages and sans-IO state machines of the data plane.
//!
//! The [`Scheduler`] runs on the leader and decides who the members of each epoch are. A
//! [`WorkerMachine`] drives one [`Participant`](fleetcheck_engine::Participant) through the rounds of an
//! epoch and exchanges batches with its neighbors in the [`Grid`]. Neither reads a clock, opens a
//! socket or starts a thread: a driver passes in the time and the inputs, and executes the outputs.

mod grid;
mod ids;
mod ledger;
pub mod message;
mod options;
mod scheduler;
pub mod status;
mod timeouts;
mod worker;

pub use grid::Grid;
pub use ids::{Epoch, NodeId, RunId};
pub use ledger::extend_ledger;
pub use options::ClusterOptions;
pub use scheduler::{LogProposal, RunRecord, Scheduler, SchedulerOutput};
pub use timeouts::{StallFreeClock, Timeouts};
pub use worker::{
    Backend, BatchRefusal, CopyTask, Search, Task, TaskResult, WorkerMachine, WorkerOutput,
};
