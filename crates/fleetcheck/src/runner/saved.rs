//! Reads saved runs from a log or a file.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use fleetcheck_cluster::api::RunStatus;
use fleetcheck_cluster::client::DEFAULT_TIMEOUT;
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_cluster::log::{RunHandle, SelectionError};
use fleetcheck_job::{RunResult, check_format_version, decode_json};

use super::remote::connect_client;
use crate::arguments::LogArguments;
use crate::exit::{CommandError, convert_selection_error};
use crate::files::read_text_file;

/// Returns the run of `log` that `handle` names. `timeout` limits the wait for the leader of a cluster.
pub fn load_run(handle: RunHandle, log: &LogArguments, timeout: Duration) -> Result<RunStatus> {
    if let Some(file) = &log.cluster {
        return Ok(connect_client(file, timeout)?.wait_for_run(handle, Duration::ZERO)?);
    }
    let directory = log.get_data_directory()?;
    let run = LocalLog::new(&directory)
        .get_run(handle.id)?
        .filter(|run| handle.matches(run))
        .ok_or_else(|| convert_selection_error(SelectionError::UnknownRun(handle), &directory))?;
    Ok(RunStatus {
        run,
        live: Default::default(),
    })
}

/// A saved run as the user names it.
#[derive(Clone, Debug)]
pub enum RunReference {
    Handle(RunHandle),
    /// A file with the output of `--json`.
    File(PathBuf),
}

impl From<OsString> for RunReference {
    fn from(text: OsString) -> Self {
        let handle = text.to_str().and_then(|text| text.parse().ok());
        handle.map_or_else(|| Self::File(text.into()), Self::Handle)
    }
}

impl RunReference {
    pub fn load_result(&self, log: &LogArguments) -> Result<RunResult> {
        self.load_result_within(log, None)
    }

    /// See [`RunResult::restore_trace_within`] for `memory_limit`.
    pub fn load_result_within(
        &self,
        log: &LogArguments,
        memory_limit: Option<u64>,
    ) -> Result<RunResult> {
        match self {
            Self::Handle(handle) => {
                Ok(load_run(*handle, log, DEFAULT_TIMEOUT)?.get_result_within(memory_limit)?)
            }
            Self::File(path) => parse_result(&read_text_file(path)?).with_context(|| {
                let path = path.display();
                CommandError::Invalid(format!("{path} does not hold the result of a run"))
            }),
        }
    }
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
    Ok(decode_json(text.as_bytes())?)
}
