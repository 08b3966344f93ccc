//! Converts between the types of the replicated log and those of the protocol.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::{JobError, RunResult, RunSpec, check_format_version};
use fleetcheck_protocol::message::{self, RunEpoch, decode_message, encode_message};
use fleetcheck_protocol::{Proposal, RunRecord};

use crate::log::{Command, LogState, Outcome, Run, get_unix_time_ms};

/// The leader sends the specification to every worker, so it is compressed.
fn encode_spec(spec: &RunSpec) -> Arc<[u8]> {
    miniz_oxide::deflate::compress_to_vec(&encode_message(spec), 6).into()
}

pub(crate) fn decode_spec(bytes: &[u8]) -> Result<RunSpec, message::Outcome> {
    let spec: RunSpec = miniz_oxide::inflate::decompress_to_vec(bytes)
        .ok()
        .and_then(|bytes| decode_message(&bytes).ok())
        .ok_or_else(|| {
            message::Outcome::Internal("a worker cannot decode the run's specification".into())
        })?;
    check_format_version("run specification", spec.format_version).map_err(convert_job_error)?;
    Ok(spec)
}

pub(crate) fn convert_job_error(error: JobError) -> message::Outcome {
    match error {
        JobError::Invalid(message) => message::Outcome::InvalidModel(message),
        JobError::Internal(message) => message::Outcome::Internal(message),
        JobError::Stopped => message::Outcome::Incomplete(error.to_string()),
    }
}

/// Reuses the encoded specification of `previous` if it is a record of the same run and the run
/// has not restarted.
pub(super) fn create_record(run: &Run, previous: Option<&RunRecord>, build_id: &str) -> RunRecord {
    let previous =
        previous.filter(|previous| previous.run == run.id && run.undecided_epoch.is_none());
    let spec = &run.submission.spec;
    RunRecord {
        run: run.id,
        spec: previous.map_or_else(|| encode_spec(spec), |previous| previous.spec.clone()),
        options: run.submission.options,
        epoch: run.epoch,
        members: run.members.clone(),
        ledger: if run.build_id == build_id {
            run.ledger.clone()
        } else {
            Vec::new()
        },
    }
}

pub(super) fn create_command(proposal: Proposal, state: &LogState, build_id: &str) -> Command {
    match proposal {
        Proposal::StartEpoch {
            run_epoch: RunEpoch { run, epoch },
            members,
        } => Command::StartEpoch {
            run,
            epoch,
            members,
            build_id: build_id.to_owned(),
            started_at_ms: Some(get_unix_time_ms()),
        },
        Proposal::AppendLedger {
            run_epoch: RunEpoch { run, epoch },
            update,
        } => Command::AppendLedger { run, epoch, update },
        Proposal::EndRun {
            run_epoch: RunEpoch { run, epoch },
            outcome,
            elapsed,
        } => {
            // The wall clock survives a restart of every node, but it can be set back.
            let age_ms = state.get_run(run).map_or(0, |run| {
                get_unix_time_ms().saturating_sub(run.submission.submitted_at_ms)
            });
            Command::FinishRun {
                run,
                epoch,
                outcome: convert_outcome(outcome, elapsed.max(Duration::from_millis(age_ms))),
            }
        }
    }
}

fn convert_outcome(outcome: message::Outcome, elapsed: Duration) -> Outcome {
    match outcome {
        message::Outcome::Result(bytes) => match decode_message(&bytes) {
            Ok(result) => Outcome::Result(Arc::new(RunResult {
                elapsed_seconds: elapsed.as_secs_f64(),
                ..result
            })),
            Err(error) => Outcome::Failed(JobError::Internal(format!(
                "cannot decode the result: {error}"
            ))),
        },
        message::Outcome::Incomplete(reason) => Outcome::Incomplete(reason),
        message::Outcome::InvalidModel(message) => Outcome::Failed(JobError::Invalid(message)),
        message::Outcome::Internal(message) => Outcome::Failed(JobError::Internal(message)),
    }
}
