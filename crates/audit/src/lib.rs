//! A black-box audit of fleetcheck's promises; `docs/audit.md` lists them.
//!
//! Clients record every command and its output in a history while faults are injected, and a
//! separate checker compares that history with fault-free results. This crate depends on no other
//! crate of the workspace: it knows only the binary and its documentation.

mod backups;
pub mod campaign;
pub mod check;
pub mod client;
mod cluster;
pub mod command;
mod disk;
mod episodes;
mod faults;
pub mod history;
mod membership;
mod namespace;
mod network;
mod node;
pub mod seed;
mod status;
pub mod workload;
