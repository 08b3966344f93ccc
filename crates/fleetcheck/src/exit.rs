//! Exit codes, and the classification of errors.

use std::path::Path;
use std::process::ExitCode;

use fleetcheck_cluster::client::ClientError;
use fleetcheck_cluster::local::{NodeDirectory, UnwritableLock};
use fleetcheck_cluster::log::SelectionError;
use fleetcheck_job::tla::TlaError;
use fleetcheck_job::{JobError, Verdict};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Success = 0,
    Violation = 1,
    Invalid = 2,
    Incomplete = 3,
    Internal = 4,
}

impl From<ExitStatus> for ExitCode {
    fn from(status: ExitStatus) -> Self {
        Self::from(status as u8)
    }
}

impl From<Verdict> for ExitStatus {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Verified | Verdict::Witness => Self::Success,
            Verdict::Violation => Self::Violation,
            Verdict::Incomplete => Self::Incomplete,
        }
    }
}

/// An error, or an error context, that selects an exit code. An error without one, or without a
/// [`JobError::Invalid`], is internal.
#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Incomplete(String),
}

/// Gives `error` the exit code of invalid usage.
pub fn mark_invalid(error: anyhow::Error) -> anyhow::Error {
    CommandError::Invalid(format!("{error:#}")).into()
}

/// Gives an `error` of the local log in `directory` the exit code that a cluster gives it.
pub fn convert_selection_error(error: SelectionError, directory: &Path) -> CommandError {
    let SelectionError::UnknownRun(handle) = error else {
        return CommandError::Invalid(error.to_string());
    };
    let message = format!("the log in {} has no run {handle}", directory.display());
    match handle.has_checksum() {
        true => CommandError::Incomplete(message),
        false => CommandError::Invalid(message),
    }
}

/// Prints `error` with its causes and returns its exit status.
pub fn report_error(error: &anyhow::Error) -> ExitStatus {
    let message = format!("{error:#}");
    crate::console::print_stderr(&format!("error: {}", message.trim_end()));
    let status = classify_error(error);
    crate::console::print_json_error(message.trim_end(), status as u8);
    status
}

pub fn classify_error(error: &anyhow::Error) -> ExitStatus {
    match error.downcast_ref() {
        Some(
            ClientError::Unavailable { .. } | ClientError::LostRun(_) | ClientError::Overloaded(_),
        ) => {
            return ExitStatus::Incomplete;
        }
        Some(ClientError::Refused(_)) => return ExitStatus::Invalid,
        None => {}
    }
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(CommandError::Incomplete(_)), _) | (_, Some(JobError::Stopped)) => {
            ExitStatus::Incomplete
        }
        (Some(CommandError::Invalid(_)), _) | (_, Some(JobError::Invalid(_))) => {
            ExitStatus::Invalid
        }
        _ if error.is::<TlaError>()
            || error.is::<UnwritableLock>()
            || error.is::<NodeDirectory>() =>
        {
            ExitStatus::Invalid
        }
        _ => ExitStatus::Internal,
    }
}
