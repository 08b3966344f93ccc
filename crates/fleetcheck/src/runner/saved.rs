//! Reads saved runs from a log or a file.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use fleetcheck_cluster::RunId;
use fleetcheck_cluster::api::RunStatus;
use fleetcheck_cluster::client::DEFAULT_TIMEOUT;
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_job::{RunResult, check_format_version};

use super::connect_client;
use crate::arguments::LogArguments;
use crate::exit::CommandError;
use crate::output::read_text_file;

/// Returns run `run_id` of `log`. `timeout` limits the wait for the leader of a cluster.
pub fn load_run(run_id: RunId, log: &LogArguments, timeout: Duration) -> Result<RunStatus> {
    if let Some(file) = &log.cluster {
        let mut client = connect_client(file)?;
        client.set_timeout(timeout);
        return Ok(client.wait_for_run(run_id, Duration::ZERO)?);
    }
    let directory = log.get_data_directory()?;
    let run = LocalLog::new(&directory)
        .get_run(run_id)?
        .with_context(|| {
            CommandError::Invalid(format!(
                "the log in {} has no run {run_id}",
                directory.display()
            ))
        })?;
    Ok(RunStatus {
        run,
        live: Default::default(),
    })
}

/// Returns the result that `reference` names: a run id in `log`, or else a file with the output
/// of `--json`.
pub fn load_result(reference: &str, log: &LogArguments) -> Result<RunResult> {
    let Ok(run_id) = reference.parse() else {
        return parse_result(&read_text_file(Path::new(reference))?).with_context(|| {
            CommandError::Invalid(format!("{reference} does not hold the result of a run"))
        });
    };
    Ok(load_run(run_id, log, DEFAULT_TIMEOUT)?.run.get_result()?)
}

fn parse_result(text: &str) -> Result<RunResult> {
    #[derive(serde::Deserialize)]
    struct Header {
        format_version: u32,
    }
    check_format_version(
        "result",
        serde_json::from_str::<Header>(text)?.format_version,
    )?;
    Ok(serde_json::from_str(text)?)
}
