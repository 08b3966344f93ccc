//! Converts the outcome of random walks into the result of a run.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fleetcheck_engine::{Counterexample, Summary, WalkProgress};
use fleetcheck_simulation::{
    Finding, WalkContext, WalkOptions, WalkProblem, WalkStatistics, shrink_counterexample,
};
use fleetcheck_tla::INTEGER_OVERFLOW_MESSAGE;
use serde::{Deserialize, Serialize};

use crate::conclusion::counterexample::Confirmation;
use crate::{
    Adjustments, Job, JobError, MODEL_STACK_BYTES, PropertyKind, RunResult, UncheckedProperty,
    Verdict, Violation,
};

/// Each widening compiles the model again. After so many, a value that does not fit the layout only
/// ends its walk, because the states of some specifications grow with every step.
const MAX_WIDENING_COUNT: u32 = 6;
const SHRINKING_MEMORY_BYTES: u64 = 128 << 20;
/// If shrinking takes longer, the shortest schedule so far is confirmed and announced.
const EARLY_REPORT_DELAY: Duration = Duration::from_millis(250);

pub(crate) const HIDDEN_VIOLATION_WARNING: &str =
    "the VIEW or SYMMETRY hides a violation from the search that uses it, and from TLC";

/// The walks behind a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SimulationSummary {
    pub seed: u64,
    /// The value of `--max-depth`.
    pub depth_limit: u32,
    pub walks: u64,
    /// The walks that ended at a state which was too large for the state layout.
    pub truncated_walks: u64,
    pub steps: u64,
    /// Of the states in which the walks ended.
    pub mean_depth: f64,
    pub max_depth: u32,
    /// The steps of the violation before its schedule was shrunk.
    pub unshrunk_length: Option<usize>,
}

impl Job {
    pub(crate) fn create_walk_problem(&self, options: WalkOptions) -> Arc<WalkProblem> {
        let failures = 0..self.compiled.model.get_description().failures.len() as u32;
        Arc::new(WalkProblem {
            model: self.compiled.model.clone(),
            deadlock: self.settings.deadlock,
            checks_liveness: self.settings.checks_liveness(),
            options,
            overflows: Vec::from_iter(
                failures.filter(|&id| self.compiled.encoding.is_overflow(id)),
            ),
            reports_overflows: self.spec.adjustments.widening_count < MAX_WIDENING_COUNT,
        })
    }

    /// Creates the result of walks without a violation. `base` is [`Self::create_incomplete`].
    pub(crate) fn describe_walks(
        &self,
        base: RunResult,
        options: &WalkOptions,
        statistics: &WalkStatistics,
    ) -> RunResult {
        let (outline, mut result) = (self.model.get_outline(), base);
        let covers_hit = Vec::from_iter(statistics.covers.iter().map(|&is_hit| is_hit != 0));
        let covers_hit = self.merge_cover_instances(&covers_hit);
        // A rule that fires but never changes the state counts once.
        let counts = (statistics.step_counts.iter().zip(&statistics.rules_fired))
            .map(|(&count, &is_fired)| u128::from(count.max(is_fired.into())));
        self.add_coverage(&mut result, &Vec::from_iter(counts), &covers_hit);
        let (selected, unchecked) = self
            .settings
            .classify_properties(outline, &covers_hit, None);
        result.properties_not_checked = unchecked;
        for property in selected {
            let reason = match property.kind {
                PropertyKind::Cover if result.covers_hit.contains(&property.name) => {
                    result.properties_checked.push(property);
                    continue;
                }
                PropertyKind::Cover => "no walk hits it",
                _ => "random walks do not prove it",
            };
            result
                .properties_not_checked
                .push(UncheckedProperty::new(property, reason));
        }
        (result.properties_not_checked)
            .extend(self.list_unchecked_postconditions("random walks give no counts of states"));
        (result.depth, result.level_counts) = (None, None);
        result.printed.clone_from(&self.simulation_text);
        result.simulation = Some(SimulationSummary {
            seed: options.seed,
            depth_limit: options.max_depth,
            walks: statistics.walk_count,
            truncated_walks: statistics.truncated_count,
            steps: statistics.count_steps(),
            mean_depth: statistics.total_depth as f64 / statistics.walk_count.max(1) as f64,
            max_depth: statistics.max_depth,
            unshrunk_length: None,
        });
        result
    }

    /// Creates the result of walks that have ended. Shrinks and replays the path of `finding`.
    /// If shrinking is slow, `announce` receives the result that the run
    /// has if it is stopped.
    pub(crate) fn finish_and_announce_walks(
        &self,
        problem: &Arc<WalkProblem>,
        statistics: &WalkStatistics,
        finding: Option<Finding>,
        announce: Option<&dyn Fn(RunResult)>,
    ) -> Result<RunResult, JobError> {
        let base = self.create_incomplete(&[], "all walks have ended");
        let result = self.describe_walks(base, &problem.options, statistics);
        let Some(finding) = finding else {
            return Ok(result);
        };
        match self.add_finding(result, problem, finding, announce) {
            Ok(result) if result.violation.is_some() => Ok(result),
            _ if self.stop.is_cancelled() => Err(JobError::Stopped),
            result => result,
        }
    }

    fn add_finding(
        &self,
        base: RunResult,
        problem: &Arc<WalkProblem>,
        Finding { counterexample, .. }: Finding,
        announce: Option<&dyn Fn(RunResult)>,
    ) -> Result<RunResult, JobError> {
        if let Some(hint) = self.widen_layout(&counterexample)? {
            let adjustments = Adjustments {
                layout_hint: Some(hint),
                widening_count: self.spec.adjustments.widening_count + 1,
                ..Adjustments::default()
            };
            return self.request_restart(adjustments, "a value lies outside the state layout");
        }
        let length = counterexample.rules.len();
        let context = &WalkContext::new(SHRINKING_MEMORY_BYTES, 1, self.stop.clone());
        let shortest = Mutex::new(counterexample.clone());
        let lock_shortest = || shortest.lock().expect("no holder of the lock panics");
        let confirm = |path: &Counterexample| self.add_violation(base.clone(), path, length);
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel::<()>();
            let shrink = move || {
                let _sender = sender;
                let store_path = |path: &Counterexample| lock_shortest().clone_from(path);
                shrink_counterexample(problem, context, counterexample, &store_path)
            };
            let thread = (std::thread::Builder::new().stack_size(MODEL_STACK_BYTES))
                .spawn_scoped(scope, shrink)
                .map_err(|error| JobError::Internal(format!("cannot start a thread: {error}")))?;
            // The confirmation of the final path reports errors, so that they do not depend on timing.
            if let Some(announce) = announce
                && receiver.recv_timeout(EARLY_REPORT_DELAY) == Err(RecvTimeoutError::Timeout)
                && !fleetcheck_engine::is_timer_held("early-report")
            {
                let path = lock_shortest().clone();
                if let Some(result) = confirm(&path).ok().filter(|it| it.violation.is_some()) {
                    announce(result);
                }
            }
            let shrunk = (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            confirm(&shrunk.map_err(|_| JobError::Stopped)?)
        })
    }

    /// Replays `path`, which had `length` steps before shrinking, and makes it the verdict of `result`.
    pub(crate) fn add_violation(
        &self,
        mut result: RunResult,
        path: &Counterexample,
        length: usize,
    ) -> Result<RunResult, JobError> {
        // Only the model of a search with symmetry has failures that the source may not have.
        if let Some(mut violation) =
            Confirmation::create_for_walks(self).confirm_in_any_order(path)?
        {
            violation.is_shortest = Some(false);
            (result.verdict, result.incomplete_reason) = (Verdict::Violation, None);
            (result.properties_not_checked).retain(|it| it.name != violation.property);
            result.violation = Some(violation);
            result.printed = self.collect_printed_text(Some(path));
            (result.simulation.iter_mut()).for_each(|it| it.unshrunk_length = Some(length));
        }
        Ok(result)
    }

    /// Refuses a model in which no walk can begin.
    pub(crate) fn check_start_states(&self) -> Result<(), JobError> {
        match self.compiled.has_start_state() {
            true => Ok(()),
            false => self.refuse_empty_search(&Summary::default()),
        }
    }
}

/// Returns the violation of `confirmation` unless it ends at a limit of the checker. An integer overflow is
/// one, since a counter that a `VIEW` hides may be unbounded.
pub(crate) fn select_violation(
    confirmation: Result<Option<Violation>, JobError>,
) -> Result<Option<Violation>, JobError> {
    let is_overflow = |violation: &Violation| {
        let mut messages = violation.detail.iter().chain([&violation.property]);
        messages.any(|message| message.contains(INTEGER_OVERFLOW_MESSAGE))
    };
    match confirmation {
        Err(JobError::Invalid(_)) => Ok(None),
        confirmation => Ok(confirmation?.filter(|violation| !is_overflow(violation))),
    }
}

impl RunResult {
    /// Returns the progress of a run that has this result of walks if it ends now.
    pub fn into_walk_progress(mut self) -> WalkProgress {
        self.remove_trace();
        let summary = self.simulation.as_ref();
        WalkProgress {
            walk_count: summary.map_or(0, |summary| summary.walks),
            step_count: summary.map_or(0, |summary| summary.steps),
            violation: self.violation.as_ref().map(ToString::to_string),
            result: (serde_json::to_string(&self).expect("a result is serializable")).into(),
        }
    }

    /// Undoes [`Self::into_walk_progress`], except for the trace.
    pub fn from_walk_progress(walks: &WalkProgress) -> Option<Self> {
        crate::decode_json(walks.result.as_bytes()).ok()
    }

    /// Returns the result of a run that ends with this result of its search, and that of its `walks`.
    /// It needs [`Self::restore_trace`].
    pub fn adopt_walks(self, walks: Option<Self>) -> Self {
        let Some(mut walks) = walks.filter(|_| self.violation.is_none() && self.restart.is_none())
        else {
            return self;
        };
        if self.verdict == Verdict::Verified || self.is_in_doubt {
            walks.warnings.push(HIDDEN_VIOLATION_WARNING.to_owned());
        }
        Self {
            incomplete_reason: self.incomplete_reason.filter(|_| walks.violation.is_none()),
            states: self.states,
            elapsed_seconds: self.elapsed_seconds,
            ..walks
        }
    }
}
