//! Confirms the engine's counterexample with the reference interpreter.

use fleetcheck_engine::{Counterexample, DeadlockMode, ViolationKind};
use fleetcheck_model::{FailureId, Model, PropertyKind};
use fleetcheck_murphi::replay::{self, Replay, ReplayOutcome, replay_schedule};
use fleetcheck_murphi::schedule::{Schedule, Target};
use fleetcheck_murphi::typed::CoverId;

use crate::trace::describe_violation;
use crate::{Job, JobError, Violation};

/// The states that the interpreter explores to cross-check a liveness violation before the result
/// is saved. It bounds the delay; `replay` explores more.
const LIVENESS_STATE_LIMIT: usize = 10_000;

impl Job {
    /// Returns the violation that `counterexample` shows. It is an internal error if the
    /// interpreter disagrees.
    pub(crate) fn confirm_counterexample(
        &self,
        counterexample: &Counterexample,
    ) -> Result<Violation, JobError> {
        self.refuse_limit_failure(counterexample)?;
        let target = match counterexample.kind {
            ViolationKind::StepFailed(_) | ViolationKind::PropertyFailed(_) => Target::Failure,
            ViolationKind::Invariant(index) => Target::Invariant(index),
            ViolationKind::Liveness(index) => Target::Liveness(index),
            ViolationKind::Deadlock => Target::Deadlock {
                stuttering: self.settings.deadlock == DeadlockMode::Stuttering,
            },
        };
        match self.settings.witness {
            Some(cover) if self.is_witness_hit(counterexample.kind, cover) => {
                self.confirm_witness(counterexample, cover)
            }
            _ => self.confirm_target(counterexample, target),
        }
    }

    /// Lowering turns a witness cover into the last invariants, or into a failure of its own.
    fn is_witness_hit(&self, kind: ViolationKind, cover: CoverId) -> bool {
        let description = self.compiled.model.get_description();
        match kind {
            ViolationKind::Invariant(index) => {
                let declaration = description.invariants[index as usize].instance.declaration;
                declaration as usize == self.typed_model.invariants.len()
            }
            ViolationKind::StepFailed(id) => {
                self.compiled.model.get_program().witness
                    == Some((self.typed_model.covers[cover].instances.start, id))
            }
            _ => false,
        }
    }

    fn confirm_witness(
        &self,
        counterexample: &Counterexample,
        cover: CoverId,
    ) -> Result<Violation, JobError> {
        let witness = self.confirm_target(counterexample, Target::Cover(cover as u32));
        // The condition of the cover declaration may fail instead.
        witness.or_else(|_| self.confirm_target(counterexample, Target::Failure))
    }

    fn confirm_target(
        &self,
        counterexample: &Counterexample,
        target: Target,
    ) -> Result<Violation, JobError> {
        let create_error = |cause: &dyn std::fmt::Display| {
            JobError::Internal(format!(
                "the counterexample {counterexample:?} does not replay: {cause}"
            ))
        };
        let (model, rules) = (&self.typed_model, &counterexample.rules);
        let constants = self.spec.constants.clone();
        let schedule =
            Schedule::from_indexes(model, constants, target, counterexample.start_state, rules)
                .map_err(|error| create_error(&error))?;
        let replay = replay_schedule(model, &schedule, LIVENESS_STATE_LIMIT);
        let confirmed = (self.get_confirmed_violation(&replay, target))
            .filter(|violation| violation.length == rules.len())
            .ok_or_else(|| create_error(&replay.outcome))?;
        Ok(Violation {
            schedule: Some(schedule.to_json()),
            ..describe_violation(model, &replay, &confirmed)
        })
    }

    fn get_confirmed_violation(
        &self,
        replay: &Replay,
        target: Target,
    ) -> Option<replay::Violation> {
        match (&replay.outcome, target) {
            (ReplayOutcome::Reproduced(violation), _) => Some(violation.clone()),
            (ReplayOutcome::Undecided { reason }, Target::Liveness(index)) => {
                let description = self.compiled.model.get_description();
                let instance = description.liveness[index as usize].instance.clone();
                Some(replay::Violation {
                    kind: replay::ViolationKind::Liveness,
                    property: instance.name,
                    parameters: instance.parameters,
                    line: Some(instance.line),
                    length: replay.steps.len().checked_sub(1)?,
                    detail: Some(format!(
                        "the interpreter replayed every step, but cut its cross-check of the last state short ({reason}); `replay` explores further"
                    )),
                })
            }
            _ => None,
        }
    }

    /// Reports a loop or recursion limit as an invalid model.
    fn refuse_limit_failure(&self, counterexample: &Counterexample) -> Result<(), JobError> {
        let failures = &self.compiled.model.get_description().failures;
        match self
            .find_failure(counterexample)
            .map(|id| &failures[id as usize])
        {
            Some(failure) if failure.is_limit => Err(JobError::Invalid(format!(
                "{}:{}: {} (in step {})",
                self.spec.file_name,
                failure.line,
                failure.message,
                counterexample.rules.len()
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the run-time failure that ends `counterexample`, if one does.
    pub(crate) fn find_failure(&self, counterexample: &Counterexample) -> Option<FailureId> {
        let invariant = match counterexample.kind {
            ViolationKind::StepFailed(id) | ViolationKind::PropertyFailed(id) => return Some(id),
            ViolationKind::Invariant(index) => index as usize,
            ViolationKind::Deadlock | ViolationKind::Liveness(_) => return None,
        };
        let state = (self.compiled).run_path(counterexample.start_state, &counterexample.rules);
        self.compiled
            .model
            .evaluate_property(PropertyKind::Invariant, invariant, &state)
            .err()
    }
}
