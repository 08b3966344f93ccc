//! Converts between the types of the replicated log and those of the protocol.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::{JobError, RunResult};
use fleetcheck_protocol::message::{self, RunEpoch, decode_message};
use fleetcheck_protocol::{LogProposal, RunRecord};

use crate::RunId;
use crate::log::{Command, Ending, LogState, Outcome, Run, get_unix_time_ms};
use crate::wire::encode_spec;

/// The runs that have not ended, as the scheduler last saw them.
#[derive(Default)]
pub(super) struct RecordCache {
    /// Each run with its encoded specification.
    runs: BTreeMap<RunId, (Arc<Run>, Arc<[u8]>)>,
}

impl RecordCache {
    /// Returns the records of the runs that are new or changed in `state`, and the ended runs.
    pub fn take_changes(
        &mut self,
        state: &LogState,
        build_id: &str,
    ) -> (Vec<RunRecord>, Vec<RunId>) {
        let ended = (self.runs).extract_if(.., |&id, _| {
            !state.get_run(id).is_some_and(|it| state.is_runnable(it))
        });
        let ended = ended.map(|(id, _)| id).collect();
        let mut records = Vec::new();
        for run in state.queue.iter().filter(|run| state.is_runnable(run)) {
            let submission = &run.submission;
            let spec = match self.runs.get(&run.id) {
                Some((previous, _)) if Arc::ptr_eq(previous, run) => continue,
                Some((previous, spec)) if Arc::ptr_eq(&previous.submission, submission) => {
                    spec.clone()
                }
                _ => encode_spec(&submission.spec),
            };
            self.runs.insert(run.id, (run.clone(), spec.clone()));
            records.push(RunRecord {
                run: run.id,
                checksum: compute_checksum(run, &spec),
                spec,
                submitter: submission.submitter.as_str().into(),
                options: submission.options,
                is_full_width: submission.spec.options.full_width,
                disk_limit: submission.spec.options.disk_limit,
                epoch: run.epoch,
                members: run.members.clone(),
                ledger: match run.build_id == build_id {
                    true => run.ledger.clone(),
                    false => Vec::new(),
                },
            });
        }
        (records, ended)
    }
}

fn compute_checksum(run: &Run, spec: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(run.get_handle().to_string().as_bytes());
    hasher.update(spec);
    hasher.finalize()
}

pub(super) fn create_command(proposal: LogProposal, state: &LogState, build_id: &str) -> Command {
    match proposal {
        LogProposal::StartEpoch {
            run_epoch: RunEpoch { run, epoch, .. },
            members,
        } => Command::StartEpoch {
            run,
            epoch,
            members,
            build_id: build_id.to_owned(),
            started_at_ms: Some(get_unix_time_ms()),
        },
        LogProposal::AppendLedger {
            run_epoch: RunEpoch { run, epoch, .. },
            update,
        } => Command::AppendLedger { run, epoch, update },
        LogProposal::EndRun {
            run_epoch: RunEpoch { run, epoch, .. },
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
                ending: Some(Ending::new(None)),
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
        message::Outcome::Exhausted(reason)
        | message::Outcome::UnreliableDisk(reason)
        | message::Outcome::Incomplete(reason) => Outcome::Incomplete(reason),
        message::Outcome::InvalidModel(message) => Outcome::Failed(JobError::Invalid(message)),
        message::Outcome::Internal(message) => Outcome::Failed(JobError::Internal(message)),
    }
}
