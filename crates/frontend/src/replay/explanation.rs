//! Explains a liveness violation by the rules that never fire.

use std::collections::HashMap;

use indexmap::IndexMap;
use itertools::Itertools;

use super::checks::Decided;
use super::lasso::Lasso;
use super::path::{Path, PathStep};
use crate::{Binding, Conjunct, Effect, Explanation, Interpreter, RuleGroup};

/// The instances that a [`RuleGroup`] lists.
const MAX_LISTED_COUNT: usize = 8;
/// The steps at the end of a path among which the one that disabled an instance is sought.
const MAX_EXAMINED_STEP_COUNT: usize = 100;

/// Explains why the property with `parameters` is violated in `states`, which `path` leads to.
/// `is_ever_enabled` holds
/// for the instances that are known to fire in other states of the same region.
pub(crate) fn explain_region<I: Interpreter>(
    interpreter: &I,
    states: impl ExactSizeIterator<Item = I::State> + Clone,
    path: &Path<I::State>,
    parameters: &[Binding],
    is_ever_enabled: impl Fn(&PathStep) -> bool,
) -> Decided<Explanation> {
    let mut is_enabled = IndexMap::<PathStep, bool>::new();
    for state in states.clone() {
        visit_firings(interpreter, &state, |step, effect| {
            *is_enabled.entry(step).or_default() |= !matches!(effect, Effect::Disabled);
        })?;
    }
    let mut disabling_steps = HashMap::<PathStep, Option<usize>>::new();
    let length = path.get_length();
    for index in length.saturating_sub(MAX_EXAMINED_STEP_COUNT)..length {
        visit_firings(interpreter, &path.states[index], |step, effect| {
            if !matches!(effect, Effect::Disabled) {
                let is_taken = step.declaration == path.steps[index + 1].declaration;
                disabling_steps.insert(step, (!is_taken).then_some(index + 1));
            }
        })?;
    }
    let disabled = (is_enabled.into_iter())
        .filter(|(step, is_enabled)| !is_enabled && !is_ever_enabled(step))
        .map(|(step, _)| {
            let disabling_step = disabling_steps.get(&step).copied().flatten();
            (step, None, disabling_step)
        });
    let mut disabled = Vec::from_iter(disabled);
    for state in states.clone() {
        for (step, furthest, _) in &mut disabled {
            let found = interpreter.find_false_conjunct(step.declaration, &step.arguments, &state);
            let conjuncts = furthest.take().into_iter().chain(found);
            *furthest = conjuncts.max_by_key(|conjunct| conjunct.index);
        }
    }
    Ok(Explanation {
        state_count: states.len(),
        is_exhaustive: true,
        disabled_rules: group_instances(interpreter, disabled.into_iter(), parameters),
        untaken_rules: Vec::new(),
    })
}

pub(crate) fn explain_lasso<I: Interpreter>(
    lasso: &Lasso<I>,
    path: &Path<I::State>,
    parameters: &[Binding],
) -> Decided<Explanation> {
    let mut is_taken = IndexMap::<PathStep, bool>::new();
    for (state, index) in lasso.get_loop().iter().zip(lasso.loop_start..) {
        visit_firings(lasso.interpreter, state, |step, effect| match effect {
            Effect::Fired(next) if next != *state => {
                *is_taken.entry(step).or_default() |= next == *lasso.get_successor(index);
            }
            _ => {}
        })?;
    }
    let untaken = (is_taken.into_iter())
        .filter_map(|(step, is_taken)| (!is_taken).then_some((step, None, None)));
    Ok(Explanation {
        untaken_rules: group_instances(lasso.interpreter, untaken, parameters),
        ..explain_region(
            lasso.interpreter,
            lasso.get_loop().iter().cloned(),
            path,
            parameters,
            |_| false,
        )?
    })
}

fn visit_firings<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    mut visit: impl FnMut(PathStep, Effect<I::State>),
) -> Decided<()> {
    for declaration in 0..interpreter.get_outline().rules.len() {
        for firing in interpreter.fire_declaration(declaration, &[], Some(state)) {
            if let Effect::Failed(error) = &firing.effect
                && error.is_limit
            {
                return Err(error.describe_limit());
            }
            let arguments = firing.arguments;
            visit(
                PathStep {
                    declaration,
                    arguments,
                },
                firing.effect,
            );
        }
    }
    Ok(())
}

/// Groups `instances` by rule and conjunct. Those that share the values of `property_parameters`
/// come first, and those that bind one of them to another value last. Of the first kind, the likely cause
/// is the group that a step disabled last, or else the one with the most true conjuncts.
fn group_instances(
    interpreter: &impl Interpreter,
    instances: impl Iterator<Item = (PathStep, Option<Conjunct>, Option<usize>)>,
    property_parameters: &[Binding],
) -> Vec<RuleGroup> {
    let outline = interpreter.get_outline();
    let mut groups = IndexMap::new();
    for (step, conjunct, disabling_step) in instances {
        let declaration = &outline.rules[step.declaration];
        let parameters = declaration.bind_parameters(&step.arguments, outline.notation);
        let shared = (parameters.iter().cartesian_product(property_parameters))
            .filter(|(left, right)| left.name == right.name);
        let is_shared = shared.clone().next().is_some();
        let is_unrelated = shared
            .clone()
            .any(|(left, right)| left.value != right.value);
        let rank = (is_unrelated, !is_shared, step.declaration);
        let key = (rank, conjunct.as_ref().map(|conjunct| conjunct.index));
        let group = groups.entry(key).or_insert_with(|| {
            let location = conjunct
                .as_ref()
                .map_or(&declaration.location, |conjunct| &conjunct.location);
            RuleGroup {
                rule: declaration.name.clone(),
                file: location.file.clone(),
                line: location.line,
                conjunct: conjunct.as_ref().map(|conjunct| conjunct.text.clone()),
                ..RuleGroup::default()
            }
        });
        group.disabling_step = group.disabling_step.max(disabling_step);
        group.instance_count += 1;
        if group.instances.len() < MAX_LISTED_COUNT {
            group.instances.push(parameters);
        }
    }
    groups.sort_keys();
    let first_rank = groups.keys().next().map(|(rank, _)| (rank.0, rank.1));
    let candidates = groups.iter_mut().rev().filter(|((rank, conjunct), group)| {
        Some((rank.0, rank.1)) == first_rank
            && (group.disabling_step.is_some() || *conjunct > Some(0))
    });
    if let Some((_, group)) =
        candidates.max_by_key(|((_, conjunct), group)| (group.disabling_step, *conjunct))
    {
        group.is_likely_cause = true;
    }
    groups.into_values().collect()
}
