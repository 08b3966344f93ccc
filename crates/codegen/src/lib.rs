//! Compiles the IR to native code for the host CPU, with Cranelift.
//!
//! Generated code is *total*: on any state, even one outside the canonical encoding, it stays
//! within its buffers, never traps and terminates. That allows speculative evaluation, and makes
//! the safe wrappers sound.

mod action;
mod backend;
mod dead_rules;
mod definedness;
mod edge_lean;
mod emit;
mod expander;
mod filter;
mod filter_plan;
mod model;
mod native;
mod row_sort;
mod row_table;
mod runtime;
mod start_states;

pub use filter::Predicates;
pub use model::{CompiledModel, compile_program, compile_program_until};
pub use row_sort::RowSorter;
pub use row_table::{BitPosition, Column, RowTable};
