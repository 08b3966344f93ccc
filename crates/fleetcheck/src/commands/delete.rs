//! `fleetcheck delete`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_cluster::log::{RunHandle, Selection};
use serde_json::json;

use super::cluster_arguments::TimeoutArgument;
use crate::arguments::LogArguments;
use crate::console::print_value;
use crate::exit::{ExitStatus, convert_selection_error};
use crate::runner::connect_client;

#[derive(Args, Debug)]
#[command(after_help = "\
Only a backup restores a deleted run. Its id is never used again, but its --key may be.

Examples:
  fleetcheck delete 12 15
  fleetcheck delete --older-than 90d --cluster cluster.toml")]
pub struct DeleteArguments {
    /// The handles or ids of runs that have ended
    #[arg(required_unless_present = "older_than")]
    runs: Vec<RunHandle>,
    /// Delete every ended run that was submitted more than this long ago, such as 90d
    #[arg(long, value_name = "DURATION", conflicts_with = "runs", value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,
    #[command(flatten)]
    log: LogArguments,
    #[command(flatten)]
    timeout: TimeoutArgument,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run_delete(arguments: &DeleteArguments) -> Result<ExitStatus> {
    let selection = (arguments.older_than).map_or_else(
        || Selection::Runs(arguments.runs.clone()),
        Selection::OlderThan,
    );
    let handles = match &arguments.log.cluster {
        Some(file) => connect_client(file, arguments.timeout.timeout)?.delete_runs(selection)?,
        None => {
            let directory = arguments.log.get_data_directory()?;
            (LocalLog::new(&directory).delete_runs(&selection)?)
                .map_err(|error| convert_selection_error(error, &directory))?
        }
    };
    let ids = Vec::from_iter(handles.iter().map(|handle| handle.id));
    let texts = Vec::from_iter(handles.iter().map(RunHandle::to_string));
    print_value(
        json!({"deleted": ids, "handles": texts}),
        arguments.json,
        |_| match handles[..] {
            [handle] => format!("deleted run {handle}"),
            _ => format!("deleted {} runs", ids.len()),
        },
    )?;
    Ok(ExitStatus::Success)
}
