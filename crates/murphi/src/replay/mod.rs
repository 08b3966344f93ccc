//! Replays a schedule with the reference interpreter, without any reduction.

mod reachability;
mod result;
mod trace;

use std::ops::ControlFlow::{self, Break, Continue};

use fleetcheck_model::{Failure, Instance};

use crate::TypedModel;
use crate::interpreter::{Effect, Instantiation, Interpreter};
use crate::schedule::{Catalogs, Claim, Schedule};
use crate::typed::{Cover, CoverId, Property, Rule};
use reachability::{Reachability, search_for_goal};
pub use result::*;
use trace::Trace;

/// Runs `schedule` on `model`, which may have been edited since the schedule was written.
/// Confirming a liveness violation explores at most about `state_limit` states.
pub fn replay_schedule(model: &TypedModel, schedule: &Schedule, state_limit: usize) -> Replay {
    let interpreter = Interpreter::new(model);
    let mut replayer = Replayer {
        interpreter: &interpreter,
        trace: Trace::new(model),
        other_violation: None,
    };
    let outcome = replayer.run_schedule(schedule, state_limit);
    replayer
        .trace
        .into_replay(match (outcome, replayer.other_violation) {
            (outcome @ ReplayOutcome::Reproduced(_), _) | (outcome, None) => outcome,
            (_, Some(violation)) => ReplayOutcome::OtherViolation(violation),
        })
}

/// A [`Claim`], resolved in the model.
enum Goal<'a> {
    Invariant(Instantiation<'a, Property>),
    Liveness(Instantiation<'a, Property>),
    Failure(&'a str),
    Deadlock { is_stuttering: bool },
    Cover(CoverId),
}

fn resolve_claim<'a>(
    model: &'a TypedModel,
    catalogs: &Catalogs<'a>,
    claim: &'a Claim,
) -> Result<Goal<'a>, String> {
    Ok(match claim {
        Claim::Invariant(reference) => Goal::Invariant(
            catalogs
                .invariants
                .find_instance(&model.invariants, reference)?,
        ),
        Claim::Liveness(reference) => Goal::Liveness(
            catalogs
                .liveness
                .find_instance(&model.liveness, reference)?,
        ),
        Claim::Failure { message } => Goal::Failure(message),
        Claim::Deadlock { stuttering } => Goal::Deadlock {
            is_stuttering: *stuttering,
        },
        Claim::Cover(reference) => Goal::Cover(catalogs.covers.find_declaration(reference)?),
    })
}

struct Replayer<'a> {
    interpreter: &'a Interpreter<'a>,
    trace: Trace<'a>,
    /// The first violated invariant on the path.
    other_violation: Option<Violation>,
}

impl Replayer<'_> {
    fn run_schedule(&mut self, schedule: &Schedule, state_limit: usize) -> ReplayOutcome {
        let model = self.interpreter.model;
        let catalogs = Catalogs::new(model);
        let goal = match resolve_claim(model, &catalogs, &schedule.violation) {
            Ok(goal) => goal,
            Err(reason) => return ReplayOutcome::Undecided { reason },
        };
        let start_state = catalogs
            .start_states
            .find_instance(&model.start_states, &schedule.start_state);
        let rules = schedule
            .steps
            .iter()
            .map(|step| catalogs.rules.find_instance(&model.rules, step));
        for (step, rule) in std::iter::once(start_state).chain(rules).enumerate() {
            let flow = match rule {
                Ok(rule) => self.run_step(&rule, &goal),
                Err(reason) => Break(ReplayOutcome::NotApplicable { step, reason }),
            };
            if let Break(outcome) = flow {
                return outcome;
            }
        }
        self.check_last_state(&goal, state_limit)
    }

    fn run_step(&mut self, rule: &Instantiation<Rule>, goal: &Goal) -> ControlFlow<ReplayOutcome> {
        let model = self.interpreter.model;
        let instance = rule.describe_instance(model);
        let firing = self.interpreter.fire_rule(rule, &self.trace.state);
        let step = self.trace.steps.len();
        let refuse_step = |cause: &str| {
            let reason = format!("{:?} (line {}) {cause}", instance.name, instance.line);
            Break(ReplayOutcome::NotApplicable { step, reason })
        };
        match firing.effect {
            Effect::Disabled => return refuse_step("is not enabled"),
            Effect::Pruned => return refuse_step("leads to a state that an assumption excludes"),
            Effect::Failed(failure) => {
                self.trace
                    .record_step(instance.clone(), self.trace.state.clone());
                return Break(self.classify_failure(failure, instance, goal));
            }
            Effect::Fired(successor) => self.trace.record_step(instance.clone(), successor),
        }
        let violation = match goal {
            Goal::Cover(cover)
                if firing.covers_hit.contains(cover)
                    || (self.interpreter.list_property_covers(&self.trace.state))
                        .any(|hit| hit == *cover) =>
            {
                let Cover { name, span, .. } = model.covers[*cover].clone();
                let instance = Instance {
                    name,
                    line: span.line,
                    ..instance
                };
                Some(self.create_violation(ViolationKind::Cover, instance))
            }
            _ => self.check_state(goal)?,
        };
        violation.map_or(Continue(()), |violation| {
            Break(ReplayOutcome::Reproduced(violation))
        })
    }

    /// Continues with the claimed violation if the current state shows it.
    fn check_state(&mut self, goal: &Goal) -> ControlFlow<ReplayOutcome, Option<Violation>> {
        let interpreter = self.interpreter;
        let claimed = match goal {
            Goal::Invariant(invariant) => self.check_invariant(invariant)?,
            Goal::Cover(cover) => (interpreter.cover_properties.iter())
                .filter(|property| property.index == *cover)
                .find(|property| {
                    interpreter.evaluate_property(property, &self.trace.state) == Ok(true)
                })
                .map(|property| {
                    self.create_property_violation(ViolationKind::Cover, property, None)
                }),
            _ => None,
        };
        for invariant in &interpreter.invariants {
            if claimed.is_some() || self.other_violation.is_some() {
                break;
            }
            self.other_violation = self.check_invariant(invariant).continue_value().flatten();
        }
        Continue(claimed)
    }

    /// Breaks if `invariant` reaches an evaluation limit.
    fn check_invariant(
        &self,
        invariant: &Instantiation<Property>,
    ) -> ControlFlow<ReplayOutcome, Option<Violation>> {
        let detail = match self
            .interpreter
            .evaluate_property(invariant, &self.trace.state)
        {
            Ok(true) => return Continue(None),
            Ok(false) => None,
            Err(failure) if failure.is_limit => return Break(describe_limit(&failure)),
            Err(failure) => Some(failure.message),
        };
        Continue(Some(self.create_property_violation(
            ViolationKind::Invariant,
            invariant,
            detail,
        )))
    }

    fn check_last_state(&self, goal: &Goal, state_limit: usize) -> ReplayOutcome {
        let (interpreter, state) = (self.interpreter, &self.trace.state);
        match goal {
            Goal::Deadlock { is_stuttering }
                if interpreter.is_deadlocked(state, *is_stuttering) =>
            {
                ReplayOutcome::Reproduced(Violation {
                    property: "deadlock".to_owned(),
                    line: None,
                    ..self.create_violation(ViolationKind::Deadlock, Instance::default())
                })
            }
            Goal::Liveness(property) => self.check_liveness(property, state_limit),
            Goal::Failure(message) => (interpreter.list_failing_goals(state))
                .find(|(_, failure)| failure.message == *message)
                .map_or(ReplayOutcome::Gone, |(property, failure)| {
                    let instance = property.describe_instance(interpreter.model);
                    self.classify_failure(failure, instance, goal)
                }),
            _ => ReplayOutcome::Gone,
        }
    }

    fn check_liveness(
        &self,
        property: &Instantiation<Property>,
        state_limit: usize,
    ) -> ReplayOutcome {
        let state_count =
            match search_for_goal(self.interpreter, property, &self.trace.state, state_limit) {
                Reachability::Reachable => return ReplayOutcome::Gone,
                Reachability::Undecided { reason } => return ReplayOutcome::Undecided { reason },
                Reachability::Unreachable { state_count } => state_count,
            };
        let detail =
            format!("no state reachable from the last one satisfies it ({state_count} explored)");
        let violation =
            self.create_property_violation(ViolationKind::Liveness, property, Some(detail));
        ReplayOutcome::Reproduced(violation)
    }

    fn classify_failure(&self, failure: Failure, instance: Instance, goal: &Goal) -> ReplayOutcome {
        if failure.is_limit {
            return describe_limit(&failure);
        }
        let is_claimed = matches!(goal, Goal::Failure(message) if *message == failure.message);
        let instance = Instance {
            name: failure.message,
            line: failure.line,
            ..instance
        };
        let violation = self.create_violation(ViolationKind::Failure, instance);
        if is_claimed {
            ReplayOutcome::Reproduced(violation)
        } else {
            ReplayOutcome::OtherViolation(violation)
        }
    }

    fn create_property_violation(
        &self,
        kind: ViolationKind,
        property: &Instantiation<Property>,
        detail: Option<String>,
    ) -> Violation {
        let instance = property.describe_instance(self.interpreter.model);
        Violation {
            detail,
            ..self.create_violation(kind, instance)
        }
    }

    fn create_violation(&self, kind: ViolationKind, instance: Instance) -> Violation {
        Violation {
            kind,
            property: instance.name,
            parameters: instance.parameters,
            line: Some(instance.line),
            length: self.trace.steps.len() - 1,
            detail: None,
        }
    }
}

fn describe_limit(failure: &Failure) -> ReplayOutcome {
    let reason = format!("line {}: {}", failure.line, failure.message);
    ReplayOutcome::Undecided { reason }
}
