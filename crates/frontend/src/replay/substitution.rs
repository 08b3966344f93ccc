//! Recognizes a rule that was split: a step is blocked, but another rule now takes it.

use std::collections::HashSet;

use itertools::Itertools;

use super::goal::Goal;
use super::naming::describe_choice;
use super::walk::{Halt, Walk};
use super::{ReplayOptions, run_schedule};
use crate::catalog::Catalogs;
use crate::{Interpreter, Reference, Schedule};

/// The variants of a schedule that are run, and their steps together.
const MAX_VARIANT_COUNT: usize = 256;
const MAX_STEP_COUNT: usize = 20_000;
/// The states that a variant explores for a "stays possible" property.
const MAX_REGION_STATES: usize = 256;

/// Returns a rule that `schedule` does not name, and with which in place of its blocked steps it
/// reproduces its violation. `walk` has ended before the first of those steps.
pub(super) fn find_substitute_rule<I: Interpreter>(
    walk: &Walk<I>,
    catalogs: &Catalogs,
    schedule: &Schedule,
    options: &ReplayOptions,
) -> Option<usize> {
    let (interpreter, rules) = (walk.interpreter, &catalogs.rules);
    let options = ReplayOptions {
        checks_liveness: false,
        state_limit: options.state_limit.min(MAX_REGION_STATES),
        search_region: &|_| Err(format!("the region exceeds {MAX_REGION_STATES} states")),
        ..*options
    };
    let find_rule = |step| rules.find_declaration(step).ok();
    let blocked_rule = find_rule(schedule.steps.get(walk.path.get_length())?)?;
    let named_rules: HashSet<_> = schedule.steps.iter().filter_map(find_rule).collect();
    let mut remaining_count = (MAX_STEP_COUNT / schedule.steps.len()).min(MAX_VARIANT_COUNT);
    let candidates = (0..rules.declarations.len()).filter(|rule| !named_rules.contains(rule));
    for rule in candidates.sorted_by_key(|rule| rule.abs_diff(blocked_rule)) {
        let mut pending = list_substitutes(walk, catalogs, schedule, rule);
        let mut variant = None;
        while let Some((index, substitute)) = pending.pop() {
            remaining_count = remaining_count.checked_sub(1)?;
            // The search is depth-first, so the substitutes before `index` still apply.
            let variant = variant.get_or_insert_with(|| schedule.clone());
            variant.steps[index..].clone_from_slice(&schedule.steps[index..]);
            variant.steps[index] = substitute;
            let goal = Goal::resolve(interpreter, catalogs, &schedule.violation).ok()?;
            let mut walk = Walk::new(interpreter, catalogs, goal);
            match run_schedule(&mut walk, variant, &options) {
                Err(Halt::Reproduced(_)) => return Some(rule),
                Err(Halt::Blocked(_))
                    if walk.path.get_length() > index
                        && schedule
                            .steps
                            .get(walk.path.get_length())
                            .and_then(find_rule)
                            == Some(blocked_rule) =>
                {
                    pending.extend(list_substitutes(&walk, catalogs, schedule, rule));
                }
                _ => {}
            }
        }
    }
    None
}

/// Lists the steps of `rule` at the end of `walk`, each with the index of the step of `schedule` that it
/// replaces. Those that share the most parameter values with that step come last.
fn list_substitutes<I: Interpreter>(
    walk: &Walk<I>,
    catalogs: &Catalogs,
    schedule: &Schedule,
    rule: usize,
) -> Vec<(usize, Reference)> {
    let Some(state) = walk.path.states.last() else {
        return Vec::new();
    };
    let (interpreter, index) = (walk.interpreter, walk.path.get_length());
    let notation = interpreter.get_outline().notation;
    let mut substitutes = Vec::new();
    let firings = interpreter.fire_declaration(rule, &[], Some(state));
    for instance in firings.chunk_by(|left, right| left.arguments == right.arguments) {
        for successor in instance
            .iter()
            .filter_map(|it| it.get_successor())
            .take(MAX_VARIANT_COUNT)
        {
            let texts = instance[0]
                .arguments
                .iter()
                .map(|it| it.format_text(notation));
            let mut reference = catalogs.rules.create_reference(rule, texts);
            reference.choice = describe_choice(interpreter, successor, instance);
            substitutes.push((index, reference));
        }
    }
    let expected = &schedule.steps[index].parameters;
    substitutes.sort_by_key(|(_, it)| {
        it.parameters
            .iter()
            .filter(|(key, value)| expected.get(*key) == Some(value))
            .count()
    });
    substitutes
}
