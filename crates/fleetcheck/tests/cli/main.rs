//! End-to-end tests of the binary on one machine.

mod browser;
mod counterexamples;
mod dashboard;
mod input;
mod local_cluster;
mod model_library;
mod outbox;
mod saved_runs;
mod suite;
mod support;
mod tutorial;
mod verdicts;
mod workers;
