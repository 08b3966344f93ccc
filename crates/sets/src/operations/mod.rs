//! Memoized recursions over nodes. Each takes the layer of the nodes that it is given.

pub mod action;
pub mod algebra;
pub mod backward;
pub mod cores;
pub mod counting;
pub mod event_store;
pub mod events;
mod import;
mod label_step;
pub mod learning;
pub mod saturation;
mod scope;
pub mod selection;
mod statistics;

pub use scope::{Local, Memos, Scope, Tables};
pub use statistics::{SetStatistics, compute_statistics};
