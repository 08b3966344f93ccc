//! Replays a schedule file on a model, which may have been edited since.

use fleetcheck_murphi::replay::{self, ReplayOutcome};
use fleetcheck_murphi::schedule::Schedule;
use serde::Serialize;

use crate::job::parse_model;
use crate::trace::{create_trace, describe_violation};
use crate::{JobError, TraceStep, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplayStatus {
    Reproduced,
    OtherViolation,
    NotApplicable,
    Gone,
    Undecided,
}

/// Its JSON form is the output of `replay --json`.
#[derive(Clone, Debug, Serialize)]
pub struct ReplayReport {
    pub outcome: ReplayStatus,
    pub message: String,
    /// The first step that no longer applies; 0 is the start state.
    pub inapplicable_step: Option<usize>,
    pub violation: Option<Violation>,
    /// The steps that applied.
    pub trace: Vec<TraceStep>,
}

/// Replays `schedule` with its own constants. Confirming a liveness violation explores at most
/// about `state_limit` states.
pub fn replay_schedule(
    file_name: &str,
    model_text: &str,
    schedule: &Schedule,
    state_limit: usize,
) -> Result<ReplayReport, JobError> {
    let model = parse_model(file_name, model_text, &schedule.constants)?;
    let replay = replay::replay_schedule(&model, schedule, state_limit);
    let (outcome, violation, inapplicable_step) = match &replay.outcome {
        ReplayOutcome::Reproduced(violation) => (ReplayStatus::Reproduced, Some(violation), None),
        ReplayOutcome::OtherViolation(violation) => {
            (ReplayStatus::OtherViolation, Some(violation), None)
        }
        ReplayOutcome::NotApplicable { step, .. } => {
            (ReplayStatus::NotApplicable, None, Some(*step))
        }
        ReplayOutcome::Gone => (ReplayStatus::Gone, None, None),
        ReplayOutcome::Undecided { .. } => (ReplayStatus::Undecided, None, None),
    };
    Ok(ReplayReport {
        outcome,
        message: replay.outcome.to_string(),
        inapplicable_step,
        violation: violation.map(|violation| describe_violation(&model, &replay, violation)),
        trace: create_trace(&model, &replay),
    })
}
