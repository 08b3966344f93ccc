//! Replays a schedule with the reference interpreter, without any reduction.

mod reachability;
mod result;

use std::ops::ControlFlow::{self, Break, Continue};

use fleetcheck_model::{Failure, Instance};

use crate::TypedModel;
use crate::interpreter::{Effect, Instantiation, Interpreter, Slot, State};
use crate::schedule::{Catalogs, Claim, Schedule};
use crate::typed::{CoverId, Property, Rule, TypeId, TypeKind};
use reachability::{Reachability, search_for_goal};
pub use result::*;

/// Runs `schedule` on `model`, which may have been edited since the schedule was written.
/// Confirming a liveness violation explores at most about `state_limit` states.
pub fn replay_schedule(model: &TypedModel, schedule: &Schedule, state_limit: usize) -> Replay {
    let interpreter = Interpreter::new(model);
    let scalars = model.list_state_scalars().into_iter();
    let (field_names, field_types) = scalars.map(|scalar| (scalar.name, scalar.type_id)).unzip();
    let mut replayer = Replayer {
        state: interpreter.create_undefined_state(),
        interpreter: &interpreter,
        field_types,
        steps: Vec::new(),
        other_violation: None,
    };
    let outcome = match (
        replayer.run_schedule(schedule, state_limit),
        replayer.other_violation,
    ) {
        (outcome @ ReplayOutcome::Reproduced(_), _) | (outcome, None) => outcome,
        (_, Some(violation)) => ReplayOutcome::OtherViolation(violation),
    };
    Replay {
        field_names,
        steps: replayer.steps,
        outcome,
    }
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
    field_types: Vec<TypeId>,
    state: State,
    steps: Vec<ReplayStep>,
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
        let firing = self.interpreter.fire_rule(rule, &self.state);
        if let Goal::Cover(cover) = goal
            && firing.get_counted_covers().contains(cover)
        {
            self.record_step(&instance, firing.effect);
            let (name, line) = (
                model.covers[*cover].name.clone(),
                model.covers[*cover].span.line,
            );
            let violation = self.create_violation(
                ViolationKind::Cover,
                Instance {
                    name,
                    line,
                    ..instance
                },
            );
            return Break(ReplayOutcome::Reproduced(violation));
        }
        let cause = match firing.effect.clone() {
            Effect::Disabled => "is not enabled",
            Effect::Pruned => "leads to a state that an assumption excludes",
            Effect::Failed(failure) => {
                self.record_step(&instance, firing.effect);
                return Break(self.classify_failure(failure, instance, goal));
            }
            Effect::Fired(_) => {
                self.record_step(&instance, firing.effect);
                return self
                    .check_state(goal)
                    .map(ReplayOutcome::Reproduced)
                    .map_or(Continue(()), Break);
            }
        };
        let reason = format!("{:?} (line {}) {cause}", instance.name, instance.line);
        Break(ReplayOutcome::NotApplicable {
            step: self.steps.len(),
            reason,
        })
    }

    /// Returns the claimed violation if the current state shows it.
    fn check_state(&mut self, goal: &Goal) -> Option<Violation> {
        if self.other_violation.is_none() {
            let mut invariants = self.interpreter.invariants.iter();
            self.other_violation = invariants.find_map(|invariant| self.check_invariant(invariant));
        }
        match goal {
            Goal::Invariant(invariant) => self.check_invariant(invariant),
            Goal::Cover(cover) => (self.interpreter.cover_properties.iter())
                .filter(|property| property.index == *cover)
                .find(|property| {
                    self.interpreter.evaluate_property(property, &self.state) == Ok(true)
                })
                .map(|property| {
                    self.create_property_violation(ViolationKind::Cover, property, None)
                }),
            _ => None,
        }
    }

    fn check_invariant(&self, invariant: &Instantiation<Property>) -> Option<Violation> {
        let detail = match self.interpreter.evaluate_property(invariant, &self.state) {
            Ok(true) => return None,
            Ok(false) => None,
            Err(failure) => Some(failure.message),
        };
        Some(self.create_property_violation(ViolationKind::Invariant, invariant, detail))
    }

    fn check_last_state(&self, goal: &Goal, state_limit: usize) -> ReplayOutcome {
        let interpreter = self.interpreter;
        match goal {
            Goal::Deadlock { is_stuttering }
                if interpreter.is_deadlocked(&self.state, *is_stuttering) =>
            {
                let instance = Instance {
                    name: "deadlock".to_owned(),
                    ..Instance::default()
                };
                let violation = self.create_violation(ViolationKind::Deadlock, instance);
                ReplayOutcome::Reproduced(Violation {
                    line: None,
                    ..violation
                })
            }
            Goal::Liveness(property) => {
                match search_for_goal(interpreter, property, &self.state, state_limit) {
                    Reachability::Reachable => ReplayOutcome::Gone,
                    Reachability::Undecided { reason } => ReplayOutcome::Undecided { reason },
                    Reachability::Unreachable { state_count } => {
                        let detail = format!(
                            "no state reachable from the last one satisfies it ({state_count} explored)"
                        );
                        let violation = self.create_property_violation(
                            ViolationKind::Liveness,
                            property,
                            Some(detail),
                        );
                        ReplayOutcome::Reproduced(violation)
                    }
                }
            }
            Goal::Failure(message) => (interpreter
                .cover_properties
                .iter()
                .chain(&interpreter.liveness))
            .filter_map(|property| {
                Some((
                    interpreter.evaluate_property(property, &self.state).err()?,
                    property,
                ))
            })
            .find(|(failure, _)| failure.message == *message)
            .map_or(ReplayOutcome::Gone, |(failure, property)| {
                self.classify_failure(failure, property.describe_instance(interpreter.model), goal)
            }),
            _ => ReplayOutcome::Gone,
        }
    }

    fn classify_failure(&self, failure: Failure, instance: Instance, goal: &Goal) -> ReplayOutcome {
        if failure.is_limit {
            return ReplayOutcome::Undecided {
                reason: format!("line {}: {}", failure.line, failure.message),
            };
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
            length: self.steps.len() - 1,
            detail: None,
        }
    }

    fn record_step(&mut self, instance: &Instance, effect: Effect) {
        let mut changes = Vec::new();
        if let Effect::Fired(successor) = effect {
            for (field, (&before, &after)) in self.state.iter().zip(&successor).enumerate() {
                if before != after {
                    let (before, after) = (
                        self.describe_slot(field, before),
                        self.describe_slot(field, after),
                    );
                    changes.push(Change {
                        field,
                        before,
                        after,
                    });
                }
            }
            self.state = successor;
        }
        let slots = self.state.iter().enumerate();
        let state = slots
            .map(|(field, &slot)| self.describe_slot(field, slot))
            .collect();
        self.steps.push(ReplayStep {
            instance: instance.clone(),
            changes,
            state,
        });
    }

    fn describe_slot(&self, field: usize, slot: Slot) -> Scalar {
        let (types, type_id) = (&self.interpreter.model.types, self.field_types[field]);
        match slot {
            None => Scalar::Undefined,
            Some(value) if types[type_id].kind == TypeKind::Boolean => Scalar::Boolean(value != 0),
            Some(value) if types.is_integer(type_id) => Scalar::Integer(value),
            Some(value) => Scalar::Symbol(types.format_value(type_id, value)),
        }
    }
}
