//! The commands of the log and the state that they produce.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use fleetcheck_engine::{LedgerEntry, LedgerUpdate};
use fleetcheck_job::{EarlyViolation, JobError};
use serde::{Deserialize, Serialize};

use super::deletion::Tombstones;
use super::recent_requests::RecentRequests;
use super::{Ending, IdTable, Outcome, RestoredRun, Run, RunHandle, Submission, UsedIds};
use crate::net::TokenId;
use crate::{NodeId, RunId};

/// The limit on runs that are queued or running.
pub const MAX_QUEUE_LENGTH: usize = 4096;
/// The limit on the total model text of those runs. Every node holds them in memory.
pub const MAX_QUEUE_MIB: usize = 64;

/// Raise it when a command gets another effect, or the members another rule, while no type changes. Builds with
/// different values do not share a log.
pub const LOG_REVISION: u32 = 1;

pub type RunIdSet = rangemap::RangeInclusiveSet<RunId>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Submit {
        submission: Arc<Submission>,
        /// In the command, so that a change of the limit never changes how a log replays.
        #[serde(default = "get_version_1_queue_length")]
        max_queue_length: usize,
    },
    Cancel {
        run: RunId,
        #[serde(default)]
        ending: Option<Ending>,
    },
    /// `epoch` must be greater than the epoch of `run`.
    StartEpoch {
        run: RunId,
        epoch: u64,
        members: Vec<NodeId>,
        /// The build of the members. The ledger of another build is discarded.
        #[serde(default)]
        build_id: String,
        #[serde(default)]
        started_at_ms: Option<u64>,
    },
    /// Levels that the ledger already has must be equal; otherwise the run ends with an error.
    AppendLedger {
        run: RunId,
        epoch: u64,
        update: LedgerUpdate,
    },
    /// A result that asks for a restart adjusts the specification and restarts the run instead.
    FinishRun {
        run: RunId,
        epoch: u64,
        outcome: Outcome,
        #[serde(default)]
        ending: Option<Ending>,
    },
    /// Every run must have ended.
    DeleteRuns(RunIdSet),
    /// Sets [`Run::early_violation`], unless the run has one.
    AnnounceViolation {
        run: RunId,
        result: EarlyViolation,
    },
    /// Discards what builds other than `build_id` computed for the runs that have not ended.
    ResetRuns {
        build_id: String,
    },
    /// As `DeleteRuns`, which log formats 1 and 2 have instead. The log keeps the checksums.
    DeleteHandles(Vec<RunHandle>),
    /// Begins a restore. `time_ms` is the leader's clock, or `None` if the source has assigned no later id.
    ReserveIds {
        ids: Arc<UsedIds>,
        time_ms: Option<u64>,
    },
    /// Adds a run, unless the log has it with an equal outcome, and binds its handles.
    RestoreRun {
        run: Arc<RestoredRun>,
        time_ms: Option<u64>,
    },
    /// Makes the log reject every later change of its runs.
    Seal,
    RevokeToken(TokenId),
    /// See [`LogState::is_paused`].
    SetPaused(bool),
}

fn get_version_1_queue_length() -> usize {
    256
}

impl Command {
    pub fn create_submit(submission: Submission) -> Self {
        Self::Submit {
            submission: Arc::new(submission),
            max_queue_length: MAX_QUEUE_LENGTH,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("run {0} is not active")]
    InactiveRun(RunId),
    #[error("the command is for epoch {expected}, but the run is in epoch {actual}")]
    StaleEpoch { expected: u64, actual: u64 },
    #[error("the update starts at level {first_level}, but the ledger has {level_count} levels")]
    LedgerGap {
        first_level: u32,
        level_count: usize,
    },
    #[error("the key {0:?} belongs to a run with another model or other options")]
    KeyConflict(String),
    #[error(
        "the queue is full; it holds at most {MAX_QUEUE_LENGTH} runs and {MAX_QUEUE_MIB} MiB of models, or a \
         sixteenth of the least --memory-limit of a worker"
    )]
    QueueFull,
    #[error("only a run that has ended can be deleted")]
    UnfinishedRun,
    #[error(
        "the cluster is sealed, so it changes and finishes no run; use the cluster to which its \
         backup was restored"
    )]
    Sealed,
}

/// The effect of a command.
#[derive(Debug, PartialEq)]
pub struct Effect {
    pub run_id: RunId,
    /// The run, if the command ended it. The state no longer holds it.
    pub ended_run: Option<Run>,
}

/// The runs that have not ended. The store holds the others, and deduplicates submissions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogState {
    pub last_run_id: RunId,
    /// In order of their ids.
    pub queue: VecDeque<Arc<Run>>,
    /// The store drops their rows with the next snapshot, because a replay may need them before.
    #[serde(default)]
    pub deleted_runs: RunIdSet,
    #[serde(default)]
    pub tombstones: Tombstones,
    #[serde(default)]
    pub recent_requests: RecentRequests,
    #[serde(default)]
    pub ids: Arc<IdTable>,
    #[serde(default)]
    pub is_sealed: bool,
    #[serde(default)]
    pub revoked_tokens: Arc<BTreeSet<TokenId>>,
    /// Only the runs that have started get workers.
    #[serde(default)]
    pub is_paused: bool,
}

impl LogState {
    pub fn is_deleted(&self, handle: RunHandle) -> bool {
        self.deleted_runs.contains(&handle.id) && self.tombstones.may_match_handle(handle)
    }

    pub fn get_run(&self, id: RunId) -> Option<&Run> {
        Some(&self.queue[self.find_index(id).ok()?])
    }

    /// Whether the scheduler may give workers to `run`. A sealed log saves no result, so its runs stop.
    pub(crate) fn is_runnable(&self, run: &Run) -> bool {
        !self.is_sealed && (!self.is_paused || run.started_at_ms.is_some())
    }

    /// Whether run `id` has ended and is not deleted.
    pub fn has_ended_run(&self, id: RunId) -> bool {
        id <= self.last_run_id
            && self.get_run(id).is_none()
            && !self.deleted_runs.contains(&id)
            && !self.ids.unused_ids.contains(&id)
    }

    fn find_index(&self, id: RunId) -> Result<usize, Rejection> {
        let index = self.queue.binary_search_by_key(&id, |run| run.id);
        index.map_err(|_| Rejection::InactiveRun(id))
    }

    /// Applies `command`. A rejected command changes nothing.
    pub fn apply_command(&mut self, command: Command) -> Result<Effect, Rejection> {
        let ending = match &command {
            Command::Cancel { ending, .. } | Command::FinishRun { ending, .. } => ending.clone(),
            _ => None,
        };
        let (run_id, outcome) = match command {
            Command::Submit {
                submission,
                max_queue_length,
            } => {
                let id = self.last_run_id + 1;
                self.enqueue_run(Run::new(id, submission.clone()), max_queue_length)?;
                self.recent_requests.insert_response(&submission, Some(id));
                (id, None)
            }
            Command::DeleteRuns(ids) => {
                let is_unfinished = self.queue.iter().any(|run| ids.contains(&run.id));
                if is_unfinished || ids.iter().any(|range| *range.end() > self.last_run_id) {
                    return Err(Rejection::UnfinishedRun);
                }
                self.deleted_runs.extend(ids);
                (self.last_run_id, None)
            }
            Command::DeleteHandles(handles) => {
                let ids = handles.iter().map(|handle| handle.id..=handle.id).collect();
                let effect = self.apply_command(Command::DeleteRuns(ids))?;
                self.tombstones.insert_handles(&handles);
                return Ok(effect);
            }
            Command::ResetRuns { build_id } => {
                let runs = self.queue.iter_mut();
                for run in runs.filter(|run| run.has_other_build(&build_id)) {
                    Arc::make_mut(run).reset_for_build(&build_id);
                }
                (self.last_run_id, None)
            }
            Command::ReserveIds { .. } | Command::RestoreRun { .. } => {
                unreachable!("the store applies the commands of a restore")
            }
            Command::RevokeToken(id) => {
                Arc::make_mut(&mut self.revoked_tokens).insert(id);
                (self.last_run_id, None)
            }
            Command::SetPaused(is_paused) => {
                self.is_paused = is_paused;
                (self.last_run_id, None)
            }
            Command::Seal => {
                self.is_sealed = true;
                (self.last_run_id, None)
            }
            Command::Cancel { run, .. } => (run, Some(Outcome::Cancelled)),
            Command::AnnounceViolation { run, result } => {
                let index = self.find_index(run)?;
                (Arc::make_mut(&mut self.queue[index]).early_violation).get_or_insert(result);
                (run, None)
            }
            Command::StartEpoch {
                run,
                epoch,
                members,
                build_id,
                started_at_ms,
            } => {
                let active_run = self.get_fenced_run(run, epoch, u64::gt)?;
                active_run.epoch = epoch;
                active_run.members = members;
                active_run.started_at_ms = active_run.started_at_ms.or(started_at_ms);
                if active_run.build_id != build_id {
                    (active_run.build_id, active_run.ledger) = (build_id, Vec::new());
                }
                (run, None)
            }
            Command::AppendLedger { run, epoch, update } => {
                let ledger = &mut self.get_fenced_run(run, epoch, u64::eq)?.ledger;
                (run, apply_ledger_update(ledger, &update)?)
            }
            Command::FinishRun {
                run,
                epoch,
                outcome,
                ..
            } => {
                let active_run = self.get_fenced_run(run, epoch, u64::eq)?;
                match outcome {
                    Outcome::Result(ref result) if let Some(adjustments) = &result.restart => {
                        Arc::make_mut(&mut active_run.submission).spec.adjustments =
                            adjustments.clone();
                        active_run.undecided_epoch = Some(std::mem::take(&mut active_run.epoch));
                        active_run.members.clear();
                        active_run.ledger.clear();
                        (run, None)
                    }
                    outcome => (run, Some(outcome)),
                }
            }
        };
        let ended_run = outcome.map(|outcome| self.end_run(run_id, outcome, ending));
        Ok(Effect {
            run_id,
            ended_run: ended_run.transpose()?,
        })
    }

    /// Replaces the active run `id` with `ended_run`, which is the same run in another log.
    pub fn complete_run(&mut self, id: RunId, ended_run: &Run) -> Result<Effect, Rejection> {
        self.queue.remove(self.find_index(id)?);
        Ok(Effect {
            run_id: id,
            ended_run: Some(Run {
                id,
                ..ended_run.clone()
            }),
        })
    }

    /// The id of `run` must be unused.
    pub(crate) fn enqueue_run(
        &mut self,
        run: Run,
        max_queue_length: usize,
    ) -> Result<(), Rejection> {
        let queued = self.queue.iter().map(|run| &run.submission);
        let model_bytes: usize = queued
            .chain([&run.submission])
            .flat_map(|submission| submission.spec.list_texts().map(str::len))
            .sum();
        if self.queue.len() >= max_queue_length || model_bytes > MAX_QUEUE_MIB << 20 {
            return Err(Rejection::QueueFull);
        }
        self.last_run_id = self.last_run_id.max(run.id);
        let index = self.queue.partition_point(|queued| queued.id < run.id);
        self.queue.insert(index, Arc::new(run));
        Ok(())
    }

    /// Returns run `id` if `accepts(epoch, its epoch)` holds.
    fn get_fenced_run(
        &mut self,
        id: RunId,
        epoch: u64,
        accepts: fn(&u64, &u64) -> bool,
    ) -> Result<&mut Run, Rejection> {
        let index = self.find_index(id)?;
        let run = &mut self.queue[index];
        if !accepts(&epoch, &run.epoch) || Some(epoch) <= run.undecided_epoch {
            return Err(Rejection::StaleEpoch {
                expected: epoch,
                actual: run.epoch,
            });
        }
        Ok(Arc::make_mut(run))
    }

    fn end_run(
        &mut self,
        id: RunId,
        outcome: Outcome,
        ending: Option<Ending>,
    ) -> Result<Run, Rejection> {
        let run = self.queue.remove(self.find_index(id)?);
        let mut run = Arc::unwrap_or_clone(run.expect("the index is in the queue"));
        // Only a run without a result needs its ledger, to say how far it got.
        if matches!(outcome, Outcome::Result(_)) {
            run.ledger = Vec::new();
        }
        Ok(Run {
            outcome: Some(outcome),
            ending,
            ..run
        })
    }
}

/// Appends the new levels of `update`. Returns an outcome if `update` contradicts `ledger`.
fn apply_ledger_update(
    ledger: &mut Vec<LedgerEntry>,
    update: &LedgerUpdate,
) -> Result<Option<Outcome>, Rejection> {
    if update.first_level as usize > ledger.len() {
        return Err(Rejection::LedgerGap {
            first_level: update.first_level,
            level_count: ledger.len(),
        });
    }
    Ok(match fleetcheck_protocol::extend_ledger(ledger, update) {
        Ok(()) => None,
        Err(message) => Some(Outcome::Failed(JobError::Internal(message))),
    })
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::{RunResult, RunSpec};

    use super::*;

    fn submit_run(state: &mut LogState) -> Result<Effect, Rejection> {
        let submission = Submission::new(RunSpec::new("model.m", ""));
        state.apply_command(Command::create_submit(submission))
    }

    fn start_epoch(run: RunId, epoch: u64) -> Command {
        Command::StartEpoch {
            run,
            epoch,
            members: vec![3],
            build_id: String::new(),
            started_at_ms: None,
        }
    }

    fn append_levels(epoch: u64, first_level: u32, counts: &[u64]) -> Command {
        let levels = counts
            .iter()
            .map(|&count| {
                LedgerEntry::Level(fleetcheck_engine::CountChecksum {
                    count: count.into(),
                    checksum: 0,
                })
            })
            .collect();
        let update = LedgerUpdate {
            first_level,
            levels,
        };
        Command::AppendLedger {
            run: 1,
            epoch,
            update,
        }
    }

    /// Run 1 is in epoch 5 with two levels, and run 2 is queued.
    fn create_state() -> LogState {
        let mut state = LogState::default();
        submit_run(&mut state).unwrap();
        submit_run(&mut state).unwrap();
        state.apply_command(start_epoch(1, 5)).unwrap();
        state.apply_command(append_levels(5, 0, &[1, 2])).unwrap();
        state
    }

    #[test]
    fn stale_and_premature_commands_change_nothing() {
        let outcome = Outcome::Cancelled;
        for command in [
            start_epoch(1, 5),
            start_epoch(3, 6),
            append_levels(4, 2, &[3]),
            append_levels(5, 3, &[4]),
            Command::FinishRun {
                run: 1,
                epoch: 4,
                outcome,
                ending: None,
            },
            Command::Cancel {
                run: 3,
                ending: None,
            },
            Command::DeleteRuns([2..=2].into()),
            Command::DeleteRuns([3..=3].into()),
        ] {
            let mut state = create_state();
            let expected = state.clone();
            assert!(state.apply_command(command.clone()).is_err(), "{command:?}");
            assert_eq!(state, expected);
        }
    }

    #[test]
    fn an_overlap_must_equal_the_ledger() {
        let mut state = create_state();
        state.apply_command(append_levels(5, 1, &[2, 3])).unwrap();
        assert!(
            state.queue[0]
                .ledger
                .iter()
                .map(|level| fleetcheck_engine::count_ledger_states(std::slice::from_ref(level)))
                .eq([1, 2, 3])
        );
        let effect = state.apply_command(append_levels(5, 2, &[9])).unwrap();
        let outcome = effect.ended_run.unwrap().outcome;
        assert!(matches!(
            outcome,
            Some(Outcome::Failed(JobError::Internal(_)))
        ));
        assert_eq!(state.queue[0].id, 2);
    }

    #[test]
    fn a_restarted_run_refuses_the_commands_of_its_first_search() {
        let mut state = create_state();
        let run = Arc::make_mut(&mut state.queue[0]);
        (run.epoch, run.undecided_epoch) = (0, Some(5));
        assert!(state.apply_command(start_epoch(1, 5)).is_err());
        assert!(state.apply_command(append_levels(5, 0, &[1])).is_err());
        state.apply_command(start_epoch(1, 6)).unwrap();
    }

    #[test]
    fn an_epoch_of_another_build_discards_the_ledger() {
        let mut state = create_state();
        state.apply_command(start_epoch(1, 6)).unwrap();
        assert_eq!(state.queue[0].ledger.len(), 2);
        let mut command = start_epoch(1, 7);
        if let Command::StartEpoch { build_id, .. } = &mut command {
            *build_id = "fixed".to_owned();
        }
        state.apply_command(command).unwrap();
        assert_eq!(state.queue[0].ledger, []);
    }

    #[test]
    fn a_reset_keeps_only_the_request_of_another_build() {
        let reset_runs = |state: &mut LogState, build_id: &str| {
            let build_id = build_id.to_owned();
            state
                .apply_command(Command::ResetRuns { build_id })
                .unwrap();
        };
        let mut state = create_state();
        let run = Arc::make_mut(&mut state.queue[0]);
        let submission = run.submission.clone();
        Arc::make_mut(&mut run.submission)
            .spec
            .adjustments
            .orbit_count = Some(3003);
        run.early_violation = EarlyViolation::from_result(RunResult {
            violation: Some(Default::default()),
            ..RunResult::create_incomplete(&run.submission.spec, &[], "")
        });
        let expected = state.clone();
        reset_runs(&mut state, "");
        assert_eq!(state, expected);

        reset_runs(&mut state, "fixed");
        let run = &state.queue[0];
        assert_eq!(run.submission, submission);
        assert!(run.early_violation.is_none() && run.ledger.is_empty());
        assert!(!run.has_other_build("fixed"));
    }

    #[test]
    fn a_full_queue_refuses_a_run() {
        let mut state = LogState::default();
        for _ in 0..MAX_QUEUE_LENGTH {
            submit_run(&mut state).unwrap();
        }
        assert_eq!(submit_run(&mut state), Err(Rejection::QueueFull));
    }
}
