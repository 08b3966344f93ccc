//! The subcommands, one module each.

mod check;
mod cluster;
mod cluster_arguments;
mod node;
mod runs;

use anyhow::Result;
use clap::{Parser, Subcommand};
use fleetcheck_cluster::config::Role;

use crate::exit::ExitStatus;

/// A distributed explicit-state model checker for Murphi models
#[derive(Debug, Parser)]
#[command(name = "fleetcheck", version)]
pub struct CommandLine {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Check a model and save the verdict
    Check(Box<check::CheckArguments>),
    /// Create, start, inspect or resize a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one coordinator of a cluster
    Coordinator(node::NodeArguments),
    /// Run one worker of a cluster
    Worker(node::NodeArguments),
    /// Queue a run on a cluster and print its id
    Submit(Box<runs::SubmitArguments>),
    /// Show the progress or the result of a run
    Status(runs::StatusArguments),
    /// End a queued or running run
    Cancel(runs::CancelArguments),
    /// List runs, newest first
    Runs(runs::RunsArguments),
}

pub fn run_command(command: Command) -> Result<ExitStatus> {
    match command {
        Command::Check(arguments) => check::run_check(&arguments),
        Command::Cluster(command) => cluster::run_cluster(&command),
        Command::Coordinator(arguments) => node::run_node(Role::Coordinator, &arguments),
        Command::Worker(arguments) => node::run_node(Role::Worker, &arguments),
        Command::Submit(arguments) => runs::run_submit(&arguments),
        Command::Status(arguments) => runs::run_status(&arguments),
        Command::Cancel(arguments) => runs::run_cancel(&arguments),
        Command::Runs(arguments) => runs::run_runs(&arguments),
    }
}
