//! Searches on several in-process members, with faults at chosen rounds and in chosen files.
//!
//! The simulator of `fleetcheck-protocol` draws faults at random. These tests visit every round
//! and every kind of file, and check how much work a recovery repeats.

mod audit_tests;
mod copy_tests;
mod deep_tests;
mod delta_tests;
mod disk_tests;
mod distribution_tests;
mod flat_tests;
mod loss_tests;
mod memory_tests;
mod piece_tests;
mod placement_tests;
mod plan_tests;
mod restore_tests;
mod sampling_tests;
mod stop_tests;
