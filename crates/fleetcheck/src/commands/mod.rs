//! The subcommands, one module each.

mod backup;
mod check;
mod cluster;
mod cluster_arguments;
mod cluster_shape;
mod delete;
mod diff;
mod eval;
mod export;
mod init;
mod mutate;
mod node;
mod parse;
mod pause;
mod profile;
mod replay;
mod report;
mod runs;
mod simulate;
mod suite;
mod test;
mod token;
pub mod translate;
mod validate;
mod wait;
mod worker;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use clap_complete::Shell;
use fleetcheck_cluster::config::Role;

use crate::console::print_stdout;
use crate::exit::ExitStatus;
use crate::tlc::{ToolArguments, run_java, run_tlc};

/// A distributed explicit-state model checker for Murphi and TLA+
#[derive(Debug, Parser)]
#[command(
    name = "fleetcheck",
    version,
    long_version = concat!(env!("CARGO_PKG_VERSION"), "\nbuild ", env!("FLEETCHECK_BUILD_ID"), "\nlog schema ", env!("FLEETCHECK_LOG_SCHEMA_ID")),
    after_help = "\
Examples:
  fleetcheck init
  fleetcheck check outbox.m --const UPDATE_COUNT=1
  fleetcheck suite suite.toml --junit junit.xml"
)]
pub struct CommandLine {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Check a model and save the verdict
    Check(Box<check::CheckArguments>),
    /// Search for a violation by random walks, at bounds that no check can finish
    Simulate(Box<simulate::SimulateArguments>),
    /// Break each rule of a model in turn, and show what no property notices
    Mutate(Box<mutate::MutateArguments>),
    /// Run a counterexample again, on this machine
    Replay(replay::ReplayArguments),
    /// Check that the log of a real system is a behaviour of a model
    Validate(validate::ValidateArguments),
    /// Test an implementation against a model, through an adapter
    Test(Box<test::TestArguments>),
    /// Check many models against their expected verdicts
    Suite(suite::SuiteArguments),
    /// Print a saved run, or export its HTML report, schedule or trace
    Report(report::ReportArguments),
    /// Compare two saved runs
    Diff(diff::DiffArguments),
    /// List the errors of a model, without checking it
    Parse(parse::ParseArguments),
    /// Evaluate a TLA+ expression, also at a step of a schedule
    Eval(eval::EvalArguments),
    /// Show the variables and rules that make the state space grow
    Profile(profile::ProfileArguments),
    /// Check a TLA+ specification with the options, messages and exit codes of TLC
    Tlc(ToolArguments),
    /// Stand in for `java`, for the scripts and editors that run the TLA+ tools
    Java(ToolArguments),
    /// Write the translation of a PlusCal algorithm into its file
    Translate(translate::TranslateArguments),
    /// Print a Murphi model in the plain dialect of Rumur
    Export(export::ExportArguments),
    /// Write the outbox model and a suite file
    Init(init::InitArguments),
    /// Create, start, inspect or resize a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one coordinator of a cluster
    Coordinator(node::NodeArguments),
    /// Run one worker of a cluster
    #[command(after_help = "\
Examples:
  fleetcheck worker --cluster /etc/fleetcheck/cluster.toml --node host17 --data-dir /var/lib/fleetcheck
  fleetcheck worker --token-file worker.token --listen 0.0.0.0:7400 --data-dir /var/lib/fleetcheck")]
    Worker(worker::WorkerArguments),
    /// Queue a run on a cluster and print its id
    Submit(Box<runs::SubmitArguments>),
    /// Show the progress or the result of a run
    Status(runs::StatusArguments),
    /// Wait for the result of a run
    Wait(wait::WaitArguments),
    /// End a queued or running run
    Cancel(runs::CancelArguments),
    /// List runs, newest first
    Runs(runs::RunsArguments),
    /// Delete saved runs, by id or by age
    Delete(delete::DeleteArguments),
    /// Print a completion script
    #[command(after_help = "Example:\n  source <(fleetcheck completions bash)")]
    Completions { shell: Shell },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    let is_node = matches!(command, Command::Coordinator(_) | Command::Worker(_));
    crate::console::start_logging(if is_node { "fleetcheck=info" } else { "off" });
    let status = match command {
        Command::Tlc(arguments) => return Ok(run_tlc(&arguments)),
        Command::Java(arguments) => return Ok(run_java(&arguments)),
        Command::Check(arguments) => check::run_check(&arguments),
        Command::Simulate(arguments) => simulate::run_simulate(&arguments),
        Command::Mutate(arguments) => mutate::run_mutate(&arguments),
        Command::Test(arguments) => test::run_test(&arguments),
        Command::Validate(arguments) => validate::run_validate(&arguments),
        Command::Replay(arguments) => replay::run_replay(&arguments),
        Command::Suite(arguments) => suite::run_suite(&arguments),
        Command::Report(arguments) => report::run_report(&arguments),
        Command::Diff(arguments) => diff::run_diff(&arguments),
        Command::Parse(arguments) => parse::run_parse(&arguments),
        Command::Eval(arguments) => eval::run_eval(&arguments),
        Command::Profile(arguments) => profile::run_profile(&arguments),
        Command::Translate(arguments) => translate::run_translate(&arguments),
        Command::Export(arguments) => export::run_export(&arguments),
        Command::Init(arguments) => init::run_init(&arguments),
        Command::Cluster(command) => cluster::run_cluster(&command),
        Command::Coordinator(arguments) => node::run_node(Role::Coordinator, &arguments),
        Command::Worker(arguments) => worker::run_worker(&arguments),
        Command::Submit(arguments) => runs::run_submit(&arguments),
        Command::Status(arguments) => runs::run_status(&arguments),
        Command::Wait(arguments) => wait::run_wait(&arguments),
        Command::Cancel(arguments) => runs::run_cancel(&arguments),
        Command::Runs(arguments) => runs::run_runs(&arguments),
        Command::Delete(arguments) => delete::run_delete(&arguments),
        Command::Completions { shell } => print_completions(shell),
    };
    status.map(ExitCode::from)
}

fn print_completions(shell: Shell) -> Result<ExitStatus> {
    let mut script = Vec::new();
    let mut command = CommandLine::command();
    clap_complete::generate(shell, &mut command, "fleetcheck", &mut script);
    print_stdout(&String::from_utf8(script)?)?;
    Ok(ExitStatus::Success)
}
