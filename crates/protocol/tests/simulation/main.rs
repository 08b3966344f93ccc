//! A seeded, deterministic simulation of the worker and scheduler state machines.
//!
//! `FLEETCHECK_FIRST_SEED` and `FLEETCHECK_SEED_COUNT` select the seeds of the randomized tests.

mod checks;
mod concurrency_tests;
mod copy_tests;
mod detection_tests;
mod engine;
mod exchange_tests;
mod fault_generator;
mod faults;
mod fuzz_tests;
mod leader;
mod membership_tests;
mod network;
mod planted_tests;
mod process;
mod random_tests;
mod synthetic;
mod turnover_tests;
mod world;
