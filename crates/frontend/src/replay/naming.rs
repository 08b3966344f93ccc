//! Turns a path that a search has found into a schedule.

use std::collections::{BTreeMap, BTreeSet};

use fleetcheck_model::Instance;
use itertools::Itertools;

use super::checks::{Finding, check_step};
use super::state_checksums::{StateHasher, collect_field_names, create_state_record};
use crate::catalog::{Catalog, Catalogs};
use crate::schedule::SCHEDULE_VERSION;
use crate::{Claim, Effect, Firing, Form, Interpreter, Reference, Schedule, Value};

/// One step of a search's path. The first is a start state.
pub struct SearchStep<'a> {
    /// The instance, if the lowered model has the instances of the source.
    pub instance: Option<&'a Instance>,
    /// Without `instance`, the declarations with this name are tried first. It must not depend on
    /// timing, because it selects among the declarations that have the step.
    pub preferred_name: Option<&'a str>,
    /// Tests whether the variables have the values after the step; `None` if the step fails.
    pub is_result: Option<StateTest<'a>>,
}

type StateTest<'a> = Box<dyn Fn(&[Value]) -> bool + 'a>;

/// What a search found at the end of its path.
#[derive(Clone, Copy, Debug)]
pub enum Target<'a> {
    Invariant(&'a Instance),
    Liveness(&'a Instance),
    Lasso {
        property: &'a Instance,
        loop_start: usize,
    },
    /// The last step fails, or a condition fails in the last state.
    Failure,
    /// The same, in a run that does not evaluate the conditions of liveness properties.
    SafetyFailure,
    Deadlock {
        stuttering: bool,
    },
    /// An index into `Outline::covers`.
    Cover(usize),
}

/// Returns the schedule of `steps`, without constants. An error says where the interpreter
/// disagrees with the search.
pub(crate) fn name_path<I: Interpreter>(
    interpreter: &I,
    steps: &mut dyn Iterator<Item = SearchStep>,
    target: Target,
) -> Result<Schedule, String> {
    let catalogs = Catalogs::new(interpreter.get_outline());
    let mut references = Vec::new();
    let (mut previous, mut last_effect) = (None, Effect::Disabled);
    let (mut field_names, mut previous_record) = (BTreeSet::new(), None);
    for (index, step) in steps.enumerate() {
        previous = match last_effect {
            Effect::Fired(state) => Some(state),
            _ if index == 0 => None,
            _ => return Err(format!("step {} has no successor", index - 1)),
        };
        let (mut reference, effect) = name_step(
            interpreter,
            catalogs.get_step_catalog(index),
            previous.as_ref(),
            &step,
            target,
        )
        .ok_or_else(|| format!("no firing has the result of step {index}"))?;
        if let Effect::Fired(state) | Effect::Pruned(Some(state)) = &effect {
            let record = create_state_record(interpreter, state);
            collect_field_names(&record, &mut field_names);
            let hasher = StateHasher {
                field_names: &field_names,
            };
            reference.state_checksum = Some(hasher.compute_state_checksum(&record));
            reference.fields_checksum =
                Some(hasher.compute_fields_checksum(previous_record.as_ref(), &record));
            previous_record = Some(record);
        }
        references.push(reference);
        last_effect = effect;
    }
    let violation = match target {
        Target::Invariant(instance) => {
            Claim::Invariant(name_instance(&catalogs.invariants, instance))
        }
        Target::Liveness(instance) => Claim::Liveness(name_instance(&catalogs.liveness, instance)),
        Target::Lasso {
            property,
            loop_start,
        } => Claim::Lasso {
            property: name_instance(&catalogs.liveness, property),
            loop_start,
        },
        Target::Deadlock { stuttering } => Claim::Deadlock { stuttering },
        Target::Cover(cover) => Claim::Cover(catalogs.covers.create_reference(cover, [])),
        Target::Failure | Target::SafetyFailure => {
            match find_failure(interpreter, previous.as_ref(), &last_effect, target) {
                Some(Finding {
                    property: Some(index),
                    violation,
                }) => {
                    let texts = violation
                        .parameters
                        .into_iter()
                        .map(|binding| binding.value);
                    let declaration = interpreter.get_properties()[index].declaration;
                    Claim::Invariant(catalogs.invariants.create_reference(declaration, texts))
                }
                Some(finding) => Claim::Failure {
                    message: finding.violation.property,
                },
                None => return Err("the path ends in no run-time failure".to_owned()),
            }
        }
    };
    let mut references = references.into_iter();
    Ok(Schedule {
        version: SCHEDULE_VERSION,
        constants: BTreeMap::new(),
        environment: BTreeMap::new(),
        config: None,
        deadlock: None,
        skip_liveness: false,
        witness: None,
        violation,
        start_state: references.next().ok_or("the path is empty")?,
        steps: references.collect(),
        field_names,
    })
}

fn name_instance(catalog: &Catalog, instance: &Instance) -> Reference {
    let texts = instance.parameters.iter().map(|(_, text)| text.clone());
    catalog.create_reference(instance.declaration as usize, texts)
}

/// Finds the first firing from `previous` that agrees with `step`. A witness may end in a state
/// that a constraint excludes.
fn name_step<I: Interpreter>(
    interpreter: &I,
    catalog: &Catalog,
    previous: Option<&I::State>,
    step: &SearchStep,
    target: Target,
) -> Option<(Reference, Effect<I::State>)> {
    let notation = interpreter.get_outline().notation;
    let source_reference = step
        .instance
        .map(|instance| name_instance(catalog, instance));
    let (declarations, indexes) = match &source_reference {
        Some(reference) => {
            let selection = catalog.resolve_reference(reference, false).ok()?;
            (
                selection.declaration..selection.declaration + 1,
                selection.indexes,
            )
        }
        None => (0..catalog.declarations.len(), Vec::new()),
    };
    let is_match = |firing: &Firing<I::State>| {
        let texts = firing
            .arguments
            .iter()
            .map(|value| value.format_text(notation));
        let has_arguments = |instance: &Instance| {
            (texts.zip(&instance.parameters)).all(|(left, right)| left == right.1)
        };
        step.instance.is_none_or(has_arguments)
            && match &step.is_result {
                Some(is_result) => {
                    matches!(&firing.effect, Effect::Fired(next) if is_result(&interpreter.describe_state(next)))
                }
                None => {
                    step.instance.is_some()
                        || matches!(target, Target::Cover(_))
                            && matches!(&firing.effect, Effect::Pruned(Some(state)) if hits_cover(interpreter, state))
                        || find_failure(interpreter, previous, &firing.effect, target).is_some()
                }
            }
    };
    let has_other_name =
        |&declaration: &usize| step.preferred_name != Some(&catalog.declarations[declaration].name);
    declarations
        .sorted_by_key(has_other_name)
        .find_map(|declaration| {
            let mut firings = interpreter.fire_declaration(declaration, &indexes, previous);
            let firing = firings.swap_remove(firings.iter().position(is_match)?);
            let texts = firing
                .arguments
                .iter()
                .map(|value| value.format_text(notation));
            let mut reference = catalog.create_reference(declaration, texts);
            firings.retain(|other| other.arguments == firing.arguments);
            if let Some(state) = firing.get_successor() {
                reference.choice = describe_choice(interpreter, state, &firings);
            }
            Some((reference, firing.effect))
        })
}

fn hits_cover<I: Interpreter>(interpreter: &I, state: &I::State) -> bool {
    interpreter.get_properties().iter().any(|property| {
        matches!(property.form, Form::Cover(it) if interpreter.evaluate_condition(it, state, state) == Ok(true))
    })
}

/// Returns the variables of `state` that tell it from the successors of `others`.
pub(super) fn describe_choice<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    others: &[Firing<I::State>],
) -> BTreeMap<String, String> {
    let outline = interpreter.get_outline();
    let others = others.iter().filter_map(Firing::get_successor);
    if others.clone().next().is_none() {
        return BTreeMap::new();
    }
    let entries = outline
        .variables
        .iter()
        .enumerate()
        .filter_map(|(variable, name)| {
            let value = interpreter.read_variable(state, variable);
            (others
                .clone()
                .any(|other| interpreter.read_variable(other, variable) != value))
            .then(|| (name.clone(), value.format_text(outline.notation)))
        });
    entries.collect()
}

/// Returns what a search meets as a failure in a step with `effect`. A lowering may report a
/// violated safety property of the step in that way.
fn find_failure<I: Interpreter>(
    interpreter: &I,
    previous: Option<&I::State>,
    effect: &Effect<I::State>,
    target: Target,
) -> Option<Finding> {
    match effect {
        Effect::Failed(error) => error.clone().into_finding(Vec::new()).ok(),
        Effect::Fired(state) | Effect::Pruned(Some(state)) => {
            let is_state_invariant = |finding: &Finding| {
                let form = finding
                    .property
                    .map(|index| &interpreter.get_properties()[index].form);
                matches!(
                    (effect, form),
                    (Effect::Fired(_), Some(crate::Form::Invariant(_)))
                )
            };
            let checks_liveness = matches!(target, Target::Failure);
            (check_step(interpreter, previous, state, checks_liveness).flatten())
                .find(|finding| !is_state_invariant(finding))
        }
        Effect::Disabled | Effect::Pruned(None) => None,
    }
}
