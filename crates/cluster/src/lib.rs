//! Worker and coordinator processes, their connections, the replicated log and its client.

pub mod api;
mod atomic_file;
pub mod client;
pub mod config;
pub mod launcher;
pub mod local;
pub mod log;
pub mod net;
pub mod node;
mod node_logs;
mod raft;
mod scheduler;
mod server;
mod session_messages;
mod store;
pub mod text;
pub mod token;
pub mod token_worker;
mod wire;
mod worker;

pub use fleetcheck_protocol::{NodeId, RunId};
#[cfg(feature = "fuzzing")]
pub use raft::fuzzing;
pub use store::{BackupSummary, LogCopy};
