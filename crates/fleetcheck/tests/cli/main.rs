//! End-to-end tests of the binary on one machine.

mod access;
mod browser;
mod builds;
mod cluster_commands;
mod compatibility;
mod counterexamples;
mod dashboard;
mod distributed_results;
mod documentation;
mod input;
mod language;
mod local_cluster;
mod model_library;
mod node_changes;
mod outbox;
mod output_files;
mod replay;
mod replicated_log;
mod saved_runs;
mod suite;
mod support;
mod tutorial;
mod validate;
mod verdicts;
mod worker_links;
mod workers;
