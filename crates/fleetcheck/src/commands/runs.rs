//! `fleetcheck submit`, `status`, `cancel` and `runs`.

use anyhow::{Context, Result};
use clap::Args;
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_cluster::log::{RunHandle, RunSummary};
use fleetcheck_job::RunResult;
use fleetcheck_protocol::status::LiveStatus;
use serde_json::json;

use super::cluster_arguments::{ClientArguments, TimeoutArgument};
use crate::arguments::{LogArguments, RunArguments};
use crate::console::{print_stderr, print_value};
use crate::exit::{CommandError, ExitStatus};
use crate::output::status::{format_live_run, format_run_table};
use crate::output::text::{ScheduleSource, format_result};
use crate::runner::{connect_client, load_run};

#[derive(Args, Debug)]
#[command(after_help = "\
Examples:
  fleetcheck submit outbox.m --cluster cluster.toml
  fleetcheck submit outbox.m --cluster cluster.toml --key nightly-2027-01-08 --json")]
pub struct SubmitArguments {
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    client: ClientArguments,
    /// Submissions with the same key create one run, so a script can retry [default: random]
    #[arg(long)]
    key: Option<String>,
    /// End the run as incomplete this long after its submission, such as 8h
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<std::time::Duration>,
    /// Print the handle of a run of the same sources, options and build, if one has a verdict or has not ended
    #[arg(long, conflicts_with = "key")]
    reuse: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args, Debug)]
#[command(after_help = "\
The exit code is that of `check`, so it is 3 until the run has ended.

Example:
  fleetcheck status 12 --cluster cluster.toml")]
pub struct StatusArguments {
    /// The handle or id of the run [default: the last run]
    run: Option<RunHandle>,
    #[command(flatten)]
    query: QueryArguments,
}

#[derive(Args, Debug)]
#[command(after_help = "Example:\n  fleetcheck cancel 12 --cluster cluster.toml")]
pub struct CancelArguments {
    /// The handle or id of the run
    run: RunHandle,
    #[command(flatten)]
    client: ClientArguments,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args, Debug)]
#[command(after_help = "Example:\n  fleetcheck runs --cluster cluster.toml --limit 10")]
pub struct RunsArguments {
    /// List at most this many runs
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: usize,
    #[command(flatten)]
    query: QueryArguments,
}

#[derive(Args, Debug)]
struct QueryArguments {
    #[command(flatten)]
    log: LogArguments,
    #[command(flatten)]
    timeout: TimeoutArgument,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// The output of `status --json`.
#[derive(serde::Serialize)]
struct StatusReport<'a> {
    #[serde(flatten)]
    result: &'a RunResult,
    phase: String,
    priority: i8,
    live: &'a LiveStatus,
}

impl QueryArguments {
    fn list_runs(&self, max_count: usize) -> Result<Vec<RunSummary>> {
        match &self.log.cluster {
            Some(path) => Ok(connect_client(path, self.timeout.timeout)?.list_runs(max_count)?),
            None => LocalLog::new(&self.log.get_data_directory()?).list_runs(max_count),
        }
    }
}

pub fn run_submit(arguments: &SubmitArguments) -> Result<ExitStatus> {
    let spec = arguments.run.create_spec()?;
    fleetcheck_job::validate_spec(&spec)?;
    let mut submission = arguments.run.resources.create_submission(spec);
    if let Some(key) = &arguments.key {
        submission.key.clone_from(key);
    }
    let mut client = arguments.client.create_client()?;
    submission.deadline = arguments.deadline;
    let reused = arguments
        .reuse
        .then(|| client.find_reusable_run(&submission.spec))
        .transpose()?
        .flatten();
    let handle = (reused.map_or_else(|| client.submit_run(&submission), Ok))
        .with_context(|| format!("cannot submit the run with --key {}", submission.key))?;
    if reused.is_some() {
        print_stderr(&format!("Reused run {handle}"));
    }
    let key = reused.is_none().then_some(&submission.key);
    let receipt = json!({"handle": handle.to_string(), "run_id": handle.id, "key": key, "reused": reused.is_some()});
    print_value(receipt, arguments.json, |_| handle.to_string())?;
    Ok(ExitStatus::Success)
}

/// Exits with the code of the run's verdict, which is `incomplete` until the run has ended.
pub fn run_status(arguments: &StatusArguments) -> Result<ExitStatus> {
    let query = &arguments.query;
    let start_time = std::time::Instant::now();
    let handle = match arguments.run {
        Some(handle) => handle,
        None => (query.list_runs(1)?.first().map(|run| run.handle))
            .context(CommandError::Invalid("the log has no runs".to_owned()))?,
    };
    let status = load_run(
        handle,
        &query.log,
        query.timeout.timeout.saturating_sub(start_time.elapsed()),
    )?;
    let result = status.get_result()?;
    let summary = status.create_summary();
    let report = StatusReport {
        result: &result,
        phase: summary.phase.to_string(),
        priority: summary.priority,
        live: &status.live,
    };
    print_value(report, query.json, |_| match status.run.outcome {
        Some(_) => format_result(&result, ScheduleSource::Log(&query.log)),
        None => format_live_run(&status),
    })?;
    Ok(result.verdict.into())
}

pub fn run_cancel(arguments: &CancelArguments) -> Result<ExitStatus> {
    let mut client = arguments.client.create_client()?;
    let run = client.cancel_run(arguments.run)?.run;
    print_value(run.create_summary(), arguments.json, |summary| {
        format!("run {}: {}", summary.handle, summary.phase)
    })?;
    Ok(ExitStatus::Success)
}

pub fn run_runs(arguments: &RunsArguments) -> Result<ExitStatus> {
    let runs = arguments.query.list_runs(arguments.limit)?;
    print_value(&runs[..], arguments.query.json, format_run_table)?;
    Ok(ExitStatus::Success)
}
