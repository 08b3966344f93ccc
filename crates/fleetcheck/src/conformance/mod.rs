//! The adapter, the files and the report of `fleetcheck test`.

pub mod adapter;
pub mod report;
pub mod trace_files;
