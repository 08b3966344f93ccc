//! Checks the end of a path for the violations that no single state shows.

use std::borrow::Cow;
use std::collections::HashMap;

use fleetcheck_model::DeadlockMode;
use itertools::Itertools;

use super::checks::{Decided, Exit, Finding, create_finding, find_exit};
use super::explanation::{explain_lasso, explain_region};
use super::goal::Goal;
use super::lasso::Lasso;
use super::path::PathStep;
use super::region::{explore_final_region, explore_region};
use super::walk::{Halt, Walk};
use super::{RegionAnswer, RegionQuery, ReplayOptions};
use crate::{Binding, EvaluationError, Form, Interpreter, PropertyKind, Reference, Violation};

/// How often the loop of a lasso is run on an edited model before it must have closed.
const MAX_LOOP_ITERATIONS: usize = 1_000;
/// The steps that those iterations may add.
const MAX_UNROLLED_STEPS: usize = 100_000;

/// Runs `steps` until they return to a state in which they began. Returns its index in the path.
pub(crate) fn close_loop<I: Interpreter>(
    walk: &mut Walk<I>,
    steps: &[Reference],
) -> Result<usize, Halt> {
    let mut starts = HashMap::new();
    for _ in 0..(MAX_UNROLLED_STEPS / steps.len().max(1)).clamp(2, MAX_LOOP_ITERATIONS) {
        let index = walk.path.get_length();
        if let Some(loop_start) = starts.insert(walk.path.states[index].clone(), index) {
            return Ok(loop_start);
        }
        steps.iter().try_for_each(|step| walk.run_step(step))?;
    }
    Err(
        "the steps of the loop still apply, but they no longer return to a state"
            .to_owned()
            .into(),
    )
}

pub(crate) fn check_deadlock<I: Interpreter>(
    walk: &mut Walk<I>,
    default: DeadlockMode,
) -> Result<(), Halt> {
    let mode = match walk.goal {
        Goal::Deadlock(mode) => mode,
        _ => default,
    };
    let state = &walk.path.states[walk.path.get_length()];
    match find_exit(walk.interpreter, state, mode)? {
        Exit::None => {}
        // The claimed state still has no successor.
        Exit::Failure(rule, firing) if matches!(walk.goal, Goal::Deadlock(_)) => {
            return walk.apply_firing(rule, firing);
        }
        Exit::Failure(..) | Exit::Regular => return Ok(()),
    }
    let violation = Violation {
        kind: PropertyKind::Deadlock,
        property: "deadlock".to_owned(),
        ..Violation::default()
    };
    let property = None;
    walk.record_finding(Finding {
        violation,
        property,
    })
}

/// Checks the temporal ones of `properties` on the path that repeats from `loop_start`. Returns
/// why that behaviour is not fair, if it is not.
pub(crate) fn check_lasso<I: Interpreter>(
    walk: &mut Walk<I>,
    loop_start: usize,
    properties: &[usize],
    options: &ReplayOptions,
) -> Result<Option<String>, Halt> {
    let interpreter = walk.interpreter;
    let lasso = Lasso::new(interpreter, &walk.path.states, loop_start);
    let describe_error = |error: EvaluationError| error.describe_limit();
    let mut violated = None;
    for &index in properties {
        if let Form::Temporal(formula) = &interpreter.get_properties()[index].form
            && !lasso.evaluate_formula(formula).map_err(describe_error)?[0]
        {
            violated = Some((index, formula));
            break;
        }
    }
    let Some((index, formula)) = violated else {
        return Ok(None);
    };
    if loop_start == walk.path.get_length()
        && let Some(finding) = find_violated_prefix(walk, loop_start, &[index])?
        && (options.is_machine_closed)()
    {
        return walk.record_finding(finding).map(|()| None);
    }
    let lasso = Lasso::new(interpreter, &walk.path.states, loop_start);
    if let Some(fairness) = lasso.find_unmet_fairness().map_err(describe_error)? {
        let parameters = fairness.parameters.iter().cloned().map(Binding::from);
        let parameters = parameters.map(|binding| format!(", {binding}")).join("");
        let cause = format!("the loop is not fair to {:?}{parameters}", fairness.name);
        return match find_violated_prefix(walk, loop_start, properties)? {
            Some(finding) if (options.is_machine_closed)() => {
                walk.record_finding(finding).map(|()| None)
            }
            Some(finding) => Err(Halt::Undecided(format!(
                "the steps violate {:?}, but {cause}, and the fairness conditions may exclude every other \
                 continuation too; `check` decides that",
                finding.violation.property
            ))),
            None => Ok(Some(cause)),
        };
    }
    let mut finding = create_finding(interpreter, index, PropertyKind::Liveness);
    let violation = &mut finding.violation;
    let conditions = lasso.find_false_part(formula).list_conditions().into_iter();
    let causes = conditions.filter_map(|(condition, _)| interpreter.locate_condition(condition));
    violation.causes = causes.dedup().collect();
    violation.explanation = Some(explain_lasso(&lasso, &walk.path, &violation.parameters)?);
    violation.loop_start = Some(loop_start);
    violation.detail = Some(match walk.path.get_length() {
        length if length == loop_start => {
            "no fair rule has to fire in the last state, so it can last forever".to_owned()
        }
        length => format!(
            "steps {} to {length} can repeat forever, and that is fair",
            loop_start + 1
        ),
    });
    walk.record_finding(finding).map(|()| None)
}

/// Returns the first temporal one of `properties` that the path violates whatever follows it, so
/// that fairness does not matter. If that needs more iterations of the loop from `loop_start`, it
/// appends them to the path.
fn find_violated_prefix<I: Interpreter>(
    walk: &mut Walk<I>,
    loop_start: usize,
    properties: &[usize],
) -> Decided<Option<Finding>> {
    let (interpreter, path) = (walk.interpreter, &mut walk.path);
    let cycle = loop_start + 1..path.get_length() + 1;
    for &index in properties {
        let Form::Temporal(formula) = &interpreter.get_properties()[index].form else {
            continue;
        };
        let mut states = Cow::from(&path.states[..]);
        // Each nested temporal operator finds its state within one more iteration.
        let max_repetition_count = if cycle.is_empty() {
            0
        } else {
            formula.measure_temporal_depth()
        };
        for repetition_count in 0..=max_repetition_count {
            if repetition_count > 0 {
                states.to_mut().extend_from_within(cycle.clone());
            }
            let prefix = Lasso::new(interpreter, &states, states.len() - 1);
            if !(prefix.evaluate_prefix(formula, false)).map_err(|error| error.describe_limit())?[0]
            {
                continue;
            }
            for _ in 0..repetition_count {
                path.steps.extend_from_within(cycle.clone());
                path.states.extend_from_within(cycle.clone());
            }
            let mut finding = create_finding(interpreter, index, PropertyKind::Liveness);
            finding.violation.is_finite_prefix = true;
            finding.violation.detail = Some("these steps violate it, whatever follows".to_owned());
            return Ok(Some(finding));
        }
    }
    Ok(None)
}

/// Checks the "stays possible" ones of `properties` in the last state. For `is_secondary`, see
/// [`RegionQuery::is_secondary`].
pub(crate) fn check_goals<I: Interpreter>(
    walk: &mut Walk<I>,
    properties: &[usize],
    options: &ReplayOptions,
    is_secondary: bool,
) -> Result<(), Halt> {
    let has_goal = |&index: &usize| {
        matches!(
            walk.interpreter.get_properties()[index].form,
            Form::StaysPossible(_)
        )
    };
    let properties = properties.iter().copied().filter(has_goal).collect();
    match find_unreachable_goal(walk, properties, options, is_secondary)? {
        Some(finding) => walk.record_finding(finding),
        None => Ok(()),
    }
}

fn find_unreachable_goal<I: Interpreter>(
    walk: &Walk<I>,
    properties: Vec<usize>,
    options: &ReplayOptions,
    is_secondary: bool,
) -> Decided<Option<Finding>> {
    let (interpreter, path) = (walk.interpreter, &walk.path);
    let (outline, state) = (interpreter.get_outline(), &path.states[path.get_length()]);
    let region = explore_region(
        interpreter,
        state,
        properties,
        options.state_limit,
        is_secondary,
    )?;
    for &index in &region.unmet_goals {
        // Where states have many successors, a walk gets much further than the sample.
        if !region.is_complete
            && !walk.goal.has_property(index)
            && explore_final_region(interpreter, state, index, options.state_limit)
                .is_ok_and(|region| region.unmet_goals.is_empty())
        {
            continue;
        }
        let mut finding = create_finding(interpreter, index, PropertyKind::Liveness);
        let answer = match region.is_complete {
            true => RegionAnswer::Unreachable {
                state_count: region.states.len() as u128,
                fired_rules: Default::default(),
            },
            false => (options.search_region)(&RegionQuery {
                state: &interpreter.describe_state(state),
                declaration: interpreter.get_properties()[index].declaration,
                parameters: &finding.violation.parameters,
                is_secondary,
            })
            // Compiled code does not describe a range error.
            .map_err(|reason| region.failure.clone().unwrap_or(reason))?,
        };
        let fired_rules = match &answer {
            RegionAnswer::Reachable => continue,
            RegionAnswer::Unreachable { fired_rules, .. } => Some(fired_rules),
            RegionAnswer::KnownUnreachable { .. } => None,
        };
        let has_fired = |step: &PathStep| {
            let texts = step
                .arguments
                .iter()
                .map(|value| value.format_text(outline.notation));
            let key = (step.declaration, texts.collect());
            fired_rules.is_some_and(|rules| rules.contains(&key))
        };
        let violation = &mut finding.violation;
        let mut explanation = explain_region(
            interpreter,
            region.states.iter(),
            path,
            &violation.parameters,
            has_fired,
        )?;
        explanation.is_exhaustive = fired_rules.is_some();
        violation.explanation = Some(explanation);
        violation.detail = match answer {
            RegionAnswer::KnownUnreachable { state_limit } => {
                drop(region);
                confirm_unreachable_goal(interpreter, state, index, state_limit)?
            }
            RegionAnswer::Unreachable { state_count, .. } => Some(describe_region(state_count)),
            RegionAnswer::Reachable => None,
        };
        return Ok(violation.detail.is_some().then_some(finding));
    }
    Ok(None)
}

fn describe_region(state_count: u128) -> String {
    format!("no state reachable from the last one satisfies it ({state_count} explored)")
}

/// Returns how far the interpreter confirms that `state` cannot reach the goal of `property`, or
/// `None` if it reaches that goal.
fn confirm_unreachable_goal<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    property: usize,
    state_limit: usize,
) -> Decided<Option<String>> {
    let region = explore_final_region(interpreter, state, property, state_limit)?;
    let state_count = region.states.len();
    let evidence = match region.is_complete {
        _ if region.unmet_goals.is_empty() => return Ok(None),
        true if region.states.contains(state) => {
            return Ok(Some(describe_region(state_count as u128)));
        }
        true => format!("proved that for a later state ({state_count} explored)"),
        false => "cross-checked a sample of those states".to_owned(),
    };
    Ok(Some(format!(
        "the search found that no state reachable from the last one satisfies it; the interpreter \
         replayed every step and {evidence}, and `replay` checks all"
    )))
}
