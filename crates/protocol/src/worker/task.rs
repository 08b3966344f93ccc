//! The computations that a worker hands to its compute thread.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{
    Advance, CancellationToken, EngineError, LedgerEntry, Outbox, Participant, Progress, Summary,
    catch_panic,
};

use crate::RunId;
use crate::message::{Outcome, RunEpoch};

/// Creates searches and owns their files.
pub trait Backend {
    /// Compiles `spec`. An error ends the run with that outcome. `stop` is cancelled once the search
    /// is obsolete; all of its computations should then return soon.
    fn prepare_search(
        &self,
        run: RunId,
        spec: &[u8],
        stop: &CancellationToken,
    ) -> Result<Arc<dyn Search>, Outcome>;

    /// Removes the files of `run`. No search of it exists.
    fn remove_files(&self, run: RunId);
}

/// One worker's part of a run. It lives across epochs.
pub trait Search: Send + Sync {
    fn get_participant(&self) -> &dyn Participant;

    /// Returns the result to save. Called on member 0 only.
    fn encode_result(&self, summary: Summary) -> Result<Vec<u8>, Outcome>;
}

/// One call into the engine, for a member of an epoch.
pub(super) enum RoundStep {
    BeginEpoch {
        member: u32,
        member_count: u32,
        ledger: Arc<[LedgerEntry]>,
    },
    RunRound,
    RunChunk(Vec<u8>),
    RunIdleWork,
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
    IdleWorkDone {
        has_more: bool,
    },
    Report(Vec<u8>),
    Advanced {
        advance: Advance,
        progress: Option<Box<Progress>>,
        drained_count: Option<usize>,
    },
    Encoded(Outcome),
}

pub(super) enum Work {
    /// Dropping a search frees its memory, which may take long.
    Release {
        search: Option<Arc<dyn Search>>,
        removes_files: bool,
    },
    Prepare {
        spec: Arc<[u8]>,
        stop: CancellationToken,
    },
    Step {
        run_epoch: RunEpoch,
        search: Arc<dyn Search>,
        step: RoundStep,
    },
}

pub(super) enum WorkResult {
    Released,
    Prepared(Result<Arc<dyn Search>, Outcome>),
    Stepped(RunEpoch, Result<StepResult, EngineError>),
}

/// A computation that may take long. A worker has at most one per run at a time.
pub struct Task {
    pub(super) run: RunId,
    pub(super) work: Work,
}

/// To be passed to [`WorkerMachine::complete_task`](super::WorkerMachine::complete_task).
pub struct TaskResult {
    pub(super) run: RunId,
    pub(super) result: WorkResult,
}

impl TaskResult {
    /// Whether the member has finished its part of a round.
    pub fn is_report(&self) -> bool {
        matches!(
            self.result,
            WorkResult::Stepped(_, Ok(StepResult::Report(_)))
        )
    }

    /// Whether a round has lacked memory or disk space.
    pub fn is_exhausted(&self) -> bool {
        matches!(
            self.result,
            WorkResult::Stepped(_, Err(EngineError::Exhausted(_)))
        )
    }
}

impl Task {
    /// Returns the epoch to pass to [`WorkerMachine::send_batch`](super::WorkerMachine::send_batch) for the
    /// batches of this task, or `None` if it sends none.
    pub fn get_run_epoch(&self) -> Option<RunEpoch> {
        match self.work {
            Work::Step { run_epoch, .. } => Some(run_epoch),
            Work::Release { .. } | Work::Prepare { .. } => None,
        }
    }

    /// Whether the task starts an epoch, or follows the barrier of a round.
    pub fn is_round_boundary(&self) -> bool {
        matches!(
            self.work,
            Work::Step {
                step: RoundStep::BeginEpoch { .. } | RoundStep::AdvanceRound { .. },
                ..
            }
        )
    }

    pub fn execute(self, backend: &dyn Backend, outbox: &dyn Outbox) -> TaskResult {
        let Self { run, work } = self;
        let result = match work {
            Work::Release {
                search,
                removes_files,
            } => {
                drop(search);
                if removes_files {
                    backend.remove_files(run);
                }
                WorkResult::Released
            }
            Work::Prepare { spec, stop } => {
                WorkResult::Prepared(catch_panic(|| backend.prepare_search(run, &spec, &stop)))
            }
            Work::Step {
                run_epoch,
                search,
                step,
            } => WorkResult::Stepped(
                run_epoch,
                catch_panic(|| execute_step(step, &*search, outbox)),
            ),
        };
        TaskResult { run, result }
    }
}

/// The disk work of a run's copies. A worker has at most one per run at a time, beside its [`Task`].
pub struct CopyTask(pub(super) Arc<dyn Search>);

impl CopyTask {
    /// Waits up to `timeout` if there is nothing to do. Pass the result to
    /// [`WorkerMachine::complete_copy_task`](super::WorkerMachine::complete_copy_task).
    pub fn execute(self, timeout: Duration) -> Result<(), EngineError> {
        let stream = self.0.get_participant().get_copy_stream();
        catch_panic(|| {
            stream.inspect(|stream| stream.run_work(timeout));
            Ok(())
        })
    }
}

fn execute_step(
    step: RoundStep,
    search: &dyn Search,
    outbox: &dyn Outbox,
) -> Result<StepResult, EngineError> {
    let participant = search.get_participant();
    Ok(match step {
        RoundStep::BeginEpoch {
            member,
            member_count,
            ledger,
        } => {
            participant.begin_epoch(member as usize, member_count as usize, &ledger)?;
            StepResult::EpochBegun
        }
        RoundStep::RunRound => {
            participant.run_round(outbox)?;
            if participant.is_stealing_enabled() {
                StepResult::Idle
            } else {
                StepResult::Report(participant.take_report())
            }
        }
        RoundStep::RunChunk(chunk) => {
            participant.run_chunk(&chunk, outbox)?;
            StepResult::Idle
        }
        RoundStep::RunIdleWork => StepResult::IdleWorkDone {
            has_more: participant.run_idle_work()?,
        },
        RoundStep::TakeReport => StepResult::Report(participant.take_report()),
        RoundStep::AdvanceRound {
            merged_report,
            needs_progress,
        } => {
            let advance = participant.advance_round(&merged_report)?;
            StepResult::Advanced {
                advance,
                progress: needs_progress.then(|| participant.get_progress().into()),
                drained_count: participant.get_drained_count(),
            }
        }
        RoundStep::EncodeResult(summary) => {
            StepResult::Encoded(match search.encode_result(*summary) {
                Ok(result) => Outcome::Result(result.into()),
                Err(outcome) => outcome,
            })
        }
    })
}
