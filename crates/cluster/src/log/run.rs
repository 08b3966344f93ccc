//! A run as the log records it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fleetcheck_engine::{LedgerEntry, Progress};
use fleetcheck_job::{
    Adjustments, CHECKER_VERSION, EarlyViolation, JobError, RunResult, RunSpec, Selector, Verdict,
};
use fleetcheck_protocol::ClusterOptions;
use serde::{Deserialize, Serialize};

use super::RunHandle;
use crate::wire::decompress_schedule;
use crate::{NodeId, RunId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// Submissions with equal keys create one run.
    pub key: String,
    pub spec: RunSpec,
    pub options: ClusterOptions,
    /// Workers are shared fairly between submitters. The client states it.
    #[serde(default)]
    pub submitter: String,
    /// Milliseconds since the Unix epoch, on the clock of the node that accepted the run.
    pub submitted_at_ms: u64,
    /// Random, and equal in all attempts of one client. Versions up to 0.2.0 have none.
    #[serde(default)]
    pub request_id: Option<u64>,
    /// The leader ends the run so long after `submitted_at_ms`.
    #[serde(default)]
    pub deadline: Option<Duration>,
}

impl Submission {
    /// Creates a submission with a random key and default options.
    pub fn new(spec: RunSpec) -> Self {
        Self {
            key: format!("{:032x}", rand::random::<u128>()),
            spec,
            options: ClusterOptions::default(),
            submitter: String::new(),
            submitted_at_ms: get_unix_time_ms(),
            request_id: Some(rand::random()),
            deadline: None,
        }
    }

    pub(crate) fn is_overdue(&self, now_ms: u64) -> bool {
        let age = Duration::from_millis(now_ms.saturating_sub(self.submitted_at_ms));
        self.deadline.is_some_and(|deadline| age >= deadline)
    }

    /// Whether both stem from one request of a client, whichever logs hold them.
    pub(crate) fn is_same_submission(&self, other: &Self) -> bool {
        (&self.key, self.request_id) == (&other.key, other.request_id)
            && (self.request_id.is_some() || self.submitted_at_ms == other.submitted_at_ms)
            && self.spec.is_same_request(&other.spec)
    }
}

pub(crate) fn get_unix_time_ms() -> u64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH);
    now.unwrap_or_default().as_millis() as u64
}

/// A longer trace is derived from the model and the schedule whenever it is read.
const MAX_STORED_CHANGE_COUNT: usize = 1000;
/// So is a trace with a deeper value. Nodes copy and drop results on threads with small stacks.
const MAX_STORED_VALUE_DEPTH: usize = 16;

pub(crate) fn has_deep_value(result: &RunResult) -> bool {
    let steps = (result.violation.iter()).flat_map(|violation| &violation.trace);
    let changes = steps.clone().flat_map(|step| &step.changes);
    let selectors = changes.clone().flat_map(|change| &change.path);
    let keys = selectors.filter_map(|selector| match selector {
        Selector::Key(key) => Some(key),
        _ => None,
    });
    (steps.flat_map(|step| &step.arguments))
        .chain(changes.map(|change| &change.value))
        .chain(keys)
        .any(|value| value.is_deeper_than(MAX_STORED_VALUE_DEPTH))
}

/// Returns the form of `result` that the log stores.
pub fn remove_long_trace(mut result: RunResult) -> RunResult {
    let steps = (result.violation.iter()).flat_map(|violation| &violation.trace);
    if has_deep_value(&result)
        || steps.flat_map(|step| &step.changes).count() > MAX_STORED_CHANGE_COUNT
    {
        result.remove_trace();
    }
    result
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Result(Arc<RunResult>),
    /// The message names the resource that was exhausted.
    Incomplete(String),
    Failed(JobError),
    Cancelled,
}

/// What the leader knew when it ended a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    /// Milliseconds since the Unix epoch.
    pub time_ms: u64,
    pub progress: Option<Box<Progress>>,
    #[serde(default = "get_first_checker_version")]
    pub checker_version: String,
}

/// Only this version did not log itself.
fn get_first_checker_version() -> String {
    "0.1.0".to_owned()
}

impl Ending {
    pub fn new(progress: Option<Progress>) -> Self {
        Self {
            time_ms: get_unix_time_ms(),
            progress: progress.map(Box::new),
            checker_version: CHECKER_VERSION.to_owned(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub submission: Arc<Submission>,
    /// 0 while the run is queued.
    pub epoch: u64,
    /// The last epoch of a search that asked for a restart.
    pub undecided_epoch: Option<u64>,
    /// The members of `epoch`.
    pub members: Vec<NodeId>,
    /// Each strategy, followed by the states of its complete levels.
    pub ledger: Vec<LedgerEntry>,
    pub outcome: Option<Outcome>,
    #[serde(default)]
    pub ending: Option<Ending>,
    /// The build that computed `ledger`.
    #[serde(default)]
    pub build_id: String,
    /// When the first epoch started, on the leader's clock.
    #[serde(default)]
    pub started_at_ms: Option<u64>,
    /// A violation of random walks that a client may have seen.
    #[serde(default, rename = "announcement")]
    pub early_violation: Option<EarlyViolation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RunPhase {
    Queued,
    Running,
    Verified,
    Violation,
    Witness,
    Incomplete,
    Failed,
    Cancelled,
}

impl RunPhase {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

impl std::fmt::Display for RunPhase {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// One row of the list of runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSummary {
    pub id: RunId,
    /// Log formats 1 to 3 have none. The store then reads it from the run.
    #[serde(default, with = "super::handle::text")]
    pub handle: RunHandle,
    pub phase: RunPhase,
    pub model_file: String,
    /// The overrides of `const` declarations.
    pub constants: BTreeMap<String, String>,
    pub submitted_at_ms: u64,
    #[serde(default)]
    pub submitter: String,
    #[serde(default)]
    pub priority: i8,
    /// From 1, while the run waits for a worker.
    #[serde(default)]
    pub queue_position: Option<usize>,
    /// When the first epoch started.
    #[serde(default)]
    pub started_at_ms: Option<u64>,
    /// The time from the submission to the first epoch, or to now if the run is still queued.
    #[serde(default)]
    pub queued_ms: Option<u64>,
    #[serde(default)]
    pub ended_at_ms: Option<u64>,
    /// Distinct states of the result, or else of the complete levels.
    pub states: u128,
}

impl Run {
    /// Creates a queued run.
    pub(crate) fn new(id: RunId, submission: Arc<Submission>) -> Self {
        Self {
            id,
            submission,
            epoch: 0,
            undecided_epoch: None,
            members: Vec::new(),
            ledger: Vec::new(),
            outcome: None,
            ending: None,
            build_id: String::new(),
            started_at_ms: None,
            early_violation: None,
        }
    }

    /// Whether the last epoch ran on a build other than `build_id`.
    pub(crate) fn has_other_build(&self, build_id: &str) -> bool {
        (self.epoch != 0 || self.undecided_epoch.is_some()) && self.build_id != build_id
    }

    /// Discards what another build has computed.
    pub(crate) fn reset_for_build(&mut self, build_id: &str) {
        Arc::make_mut(&mut self.submission).spec.adjustments = Adjustments::default();
        self.early_violation = None;
        self.ledger.clear();
        build_id.clone_into(&mut self.build_id);
    }

    pub(crate) fn has_verdict(&self) -> bool {
        matches!(&self.outcome, Some(Outcome::Result(result)) if result.is_conclusive())
            || self.find_early_verdict().is_some()
    }

    pub fn get_phase(&self) -> RunPhase {
        match &self.outcome {
            _ if self.find_early_verdict().is_some() => RunPhase::Violation,
            None if self.epoch == 0 => RunPhase::Queued,
            None => RunPhase::Running,
            Some(Outcome::Result(result)) => match result.verdict {
                Verdict::Verified => RunPhase::Verified,
                Verdict::Violation => RunPhase::Violation,
                Verdict::Witness => RunPhase::Witness,
                Verdict::Incomplete => RunPhase::Incomplete,
            },
            Some(Outcome::Incomplete(_)) => RunPhase::Incomplete,
            Some(Outcome::Failed(_)) => RunPhase::Failed,
            Some(Outcome::Cancelled) => RunPhase::Cancelled,
        }
    }

    /// Returns the early violation that is the verdict, because the run has ended without a violation of its
    /// own. Workers that have restarted since it was logged need not have found it again.
    fn find_early_verdict(&self) -> Option<EarlyViolation> {
        match self.outcome.as_ref()? {
            Outcome::Result(result) if result.violation.is_some() => return None,
            Outcome::Failed(_) => return None,
            _ => {}
        }
        let progress = self.ending.as_ref().and_then(|it| it.progress.as_deref());
        (progress.and_then(|progress| EarlyViolation::from_progress(progress.walks.as_ref()?)))
            .or_else(|| self.early_violation.clone())
            .or_else(|| self.submission.spec.adjustments.early_violation.clone())
    }

    /// Returns the saved result. Without one, returns an incomplete result that is not saved.
    pub fn get_result(&self) -> Result<RunResult, JobError> {
        self.get_result_within(None)
    }

    /// As [`Self::get_result`]. See [`RunResult::restore_trace_within`] for `memory_limit`.
    pub(crate) fn get_result_within(
        &self,
        memory_limit: Option<u64>,
    ) -> Result<RunResult, JobError> {
        let ending = self.ending.as_ref();
        let progress = ending.and_then(|ending| ending.progress.as_deref());
        self.create_result(progress, self.outcome.is_some(), memory_limit)
    }

    /// As [`Self::get_result_within`], for a search that has reached `progress`. Unless `has_ended`, a
    /// violation of random walks is no verdict.
    pub(crate) fn create_result(
        &self,
        progress: Option<&Progress>,
        has_ended: bool,
        memory_limit: Option<u64>,
    ) -> Result<RunResult, JobError> {
        let Submission {
            spec,
            submitted_at_ms,
            ..
        } = &*self.submission;
        let mut spec = Cow::Borrowed(spec);
        if self.early_violation.is_some() {
            spec.to_mut().adjustments.early_violation = self.early_violation.clone();
        }
        let spec = &*spec;
        // Earlier versions did not log when a run ended.
        let end_ms = (self.ending.as_ref().map(|ending| ending.time_ms))
            .or(self.outcome.is_none().then(get_unix_time_ms));
        let create_incomplete = |reason: &str| match end_ms {
            None => RunResult {
                checker_version: get_first_checker_version(),
                ..RunResult::create_incomplete(spec, &self.ledger, reason)
            },
            Some(end_ms) => RunResult {
                checker_version: (self.ending.as_ref())
                    .map_or(CHECKER_VERSION, |it| &it.checker_version)
                    .to_owned(),
                elapsed_seconds: end_ms.saturating_sub(*submitted_at_ms) as f64 / 1e3,
                ..RunResult::describe_remote_search(spec, &self.ledger, progress, reason, has_ended)
            },
        };
        let mut result = match &self.outcome {
            Some(Outcome::Result(result)) => RunResult::clone(result),
            Some(Outcome::Failed(error)) => return Err(error.clone()),
            Some(Outcome::Incomplete(reason)) => create_incomplete(reason),
            Some(Outcome::Cancelled) if end_ms.is_some_and(|it| self.submission.is_overdue(it)) => {
                create_incomplete("the deadline passed")
            }
            Some(Outcome::Cancelled) => create_incomplete("the run was cancelled"),
            None => create_incomplete(&format!("the run is {}", self.get_phase())),
        };
        result = result.adopt_walks(self.find_early_verdict().map(|it| it.to_result()));
        decompress_schedule(&mut result).map_err(|error| {
            JobError::Internal(format!("cannot decompress the saved schedule: {error}"))
        })?;
        result.saved = self.outcome.is_some() && result.is_conclusive();
        // A later version may refuse the model, and the trace may not fit. The verdict and the schedule remain.
        if let Err(error) = result.restore_trace_within(&self.submission.spec, memory_limit)
            && let Some(violation) = &mut result.violation
        {
            let note = format!("the trace cannot be shown: {error}");
            violation.detail = Some(
                violation
                    .detail
                    .take()
                    .map_or(note.clone(), |detail| format!("{detail}; {note}")),
            );
        }
        result.run_id = Some(self.id);
        result.build_id = Some(self.build_id.clone()).filter(|id| !id.is_empty());
        result.handle = Some(self.get_handle().to_string());
        result.submitter = Some(self.submission.submitter.clone()).filter(|name| !name.is_empty());
        result.queued_ms = self.compute_queued_ms();
        Ok(result)
    }

    pub fn get_handle(&self) -> RunHandle {
        RunHandle::new(self.id, &self.submission)
    }

    fn compute_queued_ms(&self) -> Option<u64> {
        let end_ms = self
            .started_at_ms
            .or(self.outcome.is_none().then(get_unix_time_ms))?;
        Some(end_ms.saturating_sub(self.submission.submitted_at_ms))
    }

    pub fn create_summary(&self) -> RunSummary {
        RunSummary {
            id: self.id,
            handle: self.get_handle(),
            phase: self.get_phase(),
            model_file: self.submission.spec.file_name.clone(),
            constants: self.submission.spec.constants.clone(),
            submitted_at_ms: self.submission.submitted_at_ms,
            submitter: self.submission.submitter.clone(),
            priority: self.submission.options.priority,
            queue_position: None,
            started_at_ms: self.started_at_ms,
            queued_ms: self.compute_queued_ms(),
            ended_at_ms: match (&self.ending, &self.outcome) {
                (Some(ending), _) => Some(ending.time_ms),
                (None, Some(Outcome::Result(result))) => {
                    Some(self.submission.submitted_at_ms + (result.elapsed_seconds * 1e3) as u64)
                }
                _ => None,
            },
            states: self.count_states(self.ending.as_ref().and_then(|it| it.progress.as_deref())),
        }
    }

    /// Returns the `states` of [`Self::create_result`].
    pub(crate) fn count_states(&self, progress: Option<&Progress>) -> u128 {
        match &self.outcome {
            Some(Outcome::Result(result)) => result.states,
            _ => RunResult::count_found_states(&self.submission.spec, &self.ledger, progress),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_search_has_one_count_in_its_summary_and_its_result() {
        let level = fleetcheck_engine::CountChecksum {
            count: 232,
            checksum: 1,
        };
        for (state_count, expected) in [(141, 232), (300, 300)] {
            let progress = Progress {
                state_count,
                ..Progress::default()
            };
            let spec = RunSpec::new(
                "model.m",
                "var x: boolean; startstate begin x := true; end;",
            );
            let run = Run {
                outcome: Some(Outcome::Cancelled),
                ledger: vec![LedgerEntry::Level(level)],
                ending: Some(Ending {
                    time_ms: 0,
                    checker_version: String::new(),
                    progress: Some(progress.into()),
                }),
                ..Run::new(1, Submission::new(spec).into())
            };
            assert_eq!(run.create_summary().states, expected);
            assert_eq!(run.get_result().unwrap().states, expected);
        }
    }

    #[test]
    fn a_logged_violation_replaces_a_result_without_one() {
        let spec = RunSpec::new("model.m", "");
        let create_result = |verdict| RunResult {
            verdict,
            is_in_doubt: verdict == Verdict::Incomplete,
            violation: (verdict == Verdict::Violation).then(Default::default),
            ..RunResult::create_incomplete(&spec, &[], "")
        };
        for verdict in [Verdict::Verified, Verdict::Incomplete] {
            let run = Run {
                outcome: Some(Outcome::Result(create_result(verdict).into())),
                ..Run::new(1, Submission::new(spec.clone()).into())
            };
            // The form in which version 0.3.0 stored it.
            let mut json = serde_json::to_value(run).unwrap();
            let violation = serde_json::to_string(&create_result(Verdict::Violation)).unwrap();
            json["announcement"] = violation.into();
            let run: Run = serde_json::from_value(json).unwrap();
            assert_eq!(run.get_phase(), RunPhase::Violation);
            assert_eq!(run.get_result().unwrap().verdict, Verdict::Violation);
        }
    }
}
