//! The computations that a worker hands to its compute thread.

use std::sync::Arc;

use fleetcheck_engine::{
    Advance, EngineError, Outbox, Participant, Progress, Summary, Tally, catch_panic,
};

use crate::RunId;
use crate::message::{Outcome, RunEpoch};

/// Creates searches and owns their files.
pub trait Backend {
    /// Compiles `spec`. An error ends the run with that outcome.
    fn prepare_search(&self, run: RunId, spec: &[u8]) -> Result<Arc<dyn Search>, Outcome>;

    /// Removes the files of every run but `active_run`. No search of those runs exists.
    fn remove_ended_runs(&self, active_run: Option<RunId>);
}

/// One worker's part of a run. It lives across epochs.
pub trait Search: Send + Sync {
    fn get_participant(&self) -> &dyn Participant;

    /// Returns the result to save. Called on member 0 only.
    fn encode_result(&self, summary: Summary) -> Result<Vec<u8>, Outcome>;
}

/// One call into the engine, for a member of an epoch.
pub(super) enum Step {
    BeginEpoch {
        member: u32,
        member_count: u32,
        ledger: Arc<[Tally]>,
    },
    RunRound,
    RunChunk(Vec<u8>),
    TakeReport,
    AdvanceRound {
        merged_report: Vec<u8>,
        needs_progress: bool,
    },
    EncodeResult(Box<Summary>),
}

pub(super) enum StepResult {
    EpochBegun,
    /// The member has no work left, and may steal.
    Idle,
    Report(Vec<u8>),
    Advanced(Advance, Option<Progress>),
    Encoded(Outcome),
}

pub(super) enum Work {
    /// Dropping a search frees its memory, which may take long.
    Release {
        search: Option<Arc<dyn Search>>,
        active_run: Option<RunId>,
    },
    Prepare {
        run: RunId,
        spec: Arc<[u8]>,
    },
    Step {
        run_epoch: RunEpoch,
        search: Arc<dyn Search>,
        step: Step,
    },
}

pub(super) enum WorkResult {
    Released,
    Prepared(RunId, Result<Arc<dyn Search>, Outcome>),
    Stepped(RunEpoch, Result<StepResult, EngineError>),
}

/// A computation that may take long. A worker has at most one at a time.
pub struct Task(pub(super) Work);

/// To be passed to [`Worker::complete_task`](super::Worker::complete_task).
pub struct TaskResult(pub(super) WorkResult);

impl Task {
    /// Returns the epoch to pass to [`Worker::send_batch`](super::Worker::send_batch) for the
    /// batches of this task, or `None` if it sends none.
    pub fn get_run_epoch(&self) -> Option<RunEpoch> {
        match self.0 {
            Work::Step { run_epoch, .. } => Some(run_epoch),
            Work::Release { .. } | Work::Prepare { .. } => None,
        }
    }

    pub fn execute(self, backend: &dyn Backend, outbox: &dyn Outbox) -> TaskResult {
        TaskResult(match self.0 {
            Work::Release { search, active_run } => {
                drop(search);
                backend.remove_ended_runs(active_run);
                WorkResult::Released
            }
            Work::Prepare { run, spec } => {
                WorkResult::Prepared(run, catch_panic(|| backend.prepare_search(run, &spec)))
            }
            Work::Step {
                run_epoch,
                search,
                step,
            } => WorkResult::Stepped(
                run_epoch,
                catch_panic(|| execute_step(step, &*search, outbox)),
            ),
        })
    }
}

fn execute_step(
    step: Step,
    search: &dyn Search,
    outbox: &dyn Outbox,
) -> Result<StepResult, EngineError> {
    let participant = search.get_participant();
    Ok(match step {
        Step::BeginEpoch {
            member,
            member_count,
            ledger,
        } => {
            participant.begin_epoch(member as usize, member_count as usize, &ledger)?;
            StepResult::EpochBegun
        }
        Step::RunRound => {
            participant.run_round(outbox)?;
            if participant.is_stealing_enabled() {
                StepResult::Idle
            } else {
                StepResult::Report(participant.take_report())
            }
        }
        Step::RunChunk(chunk) => {
            participant.run_chunk(&chunk, outbox)?;
            StepResult::Idle
        }
        Step::TakeReport => StepResult::Report(participant.take_report()),
        Step::AdvanceRound {
            merged_report,
            needs_progress,
        } => {
            let advance = participant.advance_round(&merged_report)?;
            StepResult::Advanced(advance, needs_progress.then(|| participant.get_progress()))
        }
        Step::EncodeResult(summary) => StepResult::Encoded(match search.encode_result(*summary) {
            Ok(result) => Outcome::Result(result.into()),
            Err(outcome) => outcome,
        }),
    })
}
