//! `fleetcheck diff`.

use anyhow::{Result, ensure};
use clap::Args;
use fleetcheck_job::{PropertyKind, RunResult, Verdict};
use itertools::{EitherOrBoth, Itertools, chain};
use serde::Serialize;

use crate::arguments::LogArguments;
use crate::console::HumanCount;
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus};
use crate::output::facts::{format_environment, format_facts, format_property, format_reductions};
use crate::output::text::format_headline;
use crate::output::values::format_overrides;
use crate::runner::RunReference;

#[derive(Args, Debug)]
#[command(after_help = "\
Examples:
  fleetcheck diff 12 15
  fleetcheck diff last-week.json today.json")]
pub struct DiffArguments {
    /// A run id, or a file that holds the output of --json
    old: RunReference,
    /// The same, for the newer run
    new: RunReference,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    log: LogArguments,
}

#[derive(Serialize)]
struct Pair<T> {
    old: T,
    new: T,
}

impl<T> Pair<T> {
    fn select(old: &RunResult, new: &RunResult, get_field: fn(&RunResult) -> T) -> Self {
        let (old, new) = (get_field(old), get_field(new));
        Self { old, new }
    }
}

#[derive(Serialize)]
struct Comparison {
    verdict: Pair<Verdict>,
    states: Pair<u128>,
    depth: Pair<Option<u32>>,
    /// `None` if equal digests do not show that the states are equal.
    same_state_digest: Option<bool>,
    added: Vec<String>,
    removed: Vec<String>,
    changed: Vec<String>,
    rules_no_longer_fired: Vec<String>,
    rules_newly_fired: Vec<String>,
    witnesses_lost: Vec<String>,
    witnesses_gained: Vec<String>,
    warnings: Vec<String>,
}

pub fn run_diff(arguments: &DiffArguments) -> Result<ExitStatus> {
    let old = arguments.old.load_result(&arguments.log)?;
    let new = arguments.new.load_result(&arguments.log)?;
    // An incomplete result has no coverage, so every witness would appear to be lost.
    for (label, result) in [("old", &old), ("new", &new)] {
        let message = format!(
            "cannot compare the {label} run. {}",
            format_headline(result)
        );
        ensure!(
            result.verdict != Verdict::Incomplete || result.is_in_doubt,
            CommandError::Incomplete(message)
        );
    }
    print_value(compare_results(&old, &new), arguments.json, |comparison| {
        format_comparison(&old, &new, comparison)
    })?;
    Ok(ExitStatus::Success)
}

fn compare_results(old: &RunResult, new: &RunResult) -> Comparison {
    let (mut added, mut removed, mut changed) = (Vec::new(), Vec::new(), Vec::new());
    let pairs = (old.declaration_hashes.iter())
        .merge_join_by(&new.declaration_hashes, |left, right| left.0.cmp(right.0));
    // Results of earlier versions have only the definitions and the configuration of a specification.
    let is_comparable = |label: &str| {
        has_module_hashes(old) == has_module_hashes(new)
            || !(["module ", "variable ", "instance "].iter()).any(|it| label.starts_with(it))
    };
    for pair in pairs {
        match pair {
            EitherOrBoth::Left((label, _)) | EitherOrBoth::Right((label, _))
                if !is_comparable(label) => {}
            EitherOrBoth::Left((label, _)) => removed.push(label.clone()),
            EitherOrBoth::Right((label, _)) => added.push(label.clone()),
            EitherOrBoth::Both(left, right) if has_changed(left.0, left.1, right.1) => {
                changed.push(left.0.clone())
            }
            EitherOrBoth::Both(..) => {}
        }
    }
    removed.extend(list_properties_only_in(old, new));
    added.extend(list_properties_only_in(new, old));
    Comparison {
        verdict: Pair::select(old, new, |result| result.verdict),
        states: Pair::select(old, new, |result| result.states),
        depth: Pair::select(old, new, |result| result.depth),
        same_state_digest: compare_digests(old, new),
        added,
        removed,
        changed,
        rules_no_longer_fired: list_rules_fired_only_in(old, new),
        rules_newly_fired: list_rules_fired_only_in(new, old),
        witnesses_lost: list_covers_hit_only_in(old, new),
        witnesses_gained: list_covers_hit_only_in(new, old),
        warnings: list_warnings(old, new),
    }
}

fn compare_digests(old: &RunResult, new: &RunResult) -> Option<bool> {
    // A result without a digest has zeros.
    let is_equal =
        old.state_digest == new.state_digest && old.state_digest.bytes().any(|digit| digit != b'0');
    (!is_equal || !old.is_digest_partial && !new.is_digest_partial).then_some(is_equal)
}

/// Compares the parts that both hashes have. Results of earlier versions have only the first.
fn has_changed(label: &str, old_hash: &str, new_hash: &str) -> bool {
    let mut parts = old_hash.split('-').zip(new_hash.split('-'));
    match label.starts_with("const ") {
        // The first part is that of an ordinal, which changes with the other members of an enum.
        true => parts.last().is_some_and(|(old, new)| old != new),
        false => parts.any(|(old, new)| old != new),
    }
}

/// Lists the properties that the TLA+ configuration of `result` names, and that of `other` does not.
fn list_properties_only_in(result: &RunResult, other: &RunResult) -> Vec<String> {
    if !result.declaration_hashes.contains_key("configuration") {
        return Vec::new();
    }
    let others = list_properties(other).collect_vec();
    let is_absent = |kind, name| !others.iter().any(|it| (it.0, it.2) == (kind, name));
    list_properties(result)
        .filter(|&(kind, _, name)| is_absent(kind, name))
        .map(|(kind, is_safety_part, name)| format_property(kind, is_safety_part, name))
        .collect()
}

/// Lists the arguments of [`format_property`] for each invariant and liveness property.
fn list_properties(result: &RunResult) -> impl Iterator<Item = (PropertyKind, bool, &str)> {
    let checked =
        (result.properties_checked.iter()).map(|it| (it.kind, it.is_safety_part, &*it.name));
    let unchecked = (result.properties_not_checked.iter()).map(|it| (it.kind, false, &*it.name));
    chain(checked, unchecked)
        .filter(|(kind, ..)| matches!(kind, PropertyKind::Invariant | PropertyKind::Liveness))
}

/// Lists the rules of both models that fired in `result` but not in `other`.
fn list_rules_fired_only_in(result: &RunResult, other: &RunResult) -> Vec<String> {
    // Several rules may have one name.
    let [unfired_counts, other_counts] =
        [result, other].map(|it| it.rules_never_fired.iter().counts());
    (result.rule_coverage.iter())
        .filter(|it| it.fired > 0 && other_counts.get(&it.name) > unfired_counts.get(&it.name))
        .map(|rule| &rule.name)
        .chain(
            other
                .rules_never_fired
                .iter()
                .filter(|name| has_fired_handler(result, other, name)),
        )
        .cloned()
        .unique()
        .collect()
}

/// Whether the TLA+ handler `name`, such as `HandleAck in Receive`, has fired in `result`. An edit of
/// its action may have added or removed the guard without which a handler is a rule, `HandleAck`.
fn has_fired_handler(result: &RunResult, other: &RunResult, name: &String) -> bool {
    let is_rule =
        |result: &RunResult, name: &str| result.rule_coverage.iter().any(|it| it.name == name);
    let has_fired_rule = |result: &RunResult, name: &str| {
        (result.rule_coverage.iter()).any(|it| it.name == name && it.fired > 0)
    };
    let Some((handler, action)) = name.split_once(" in ") else {
        let has_fired_as_handler = |result: &RunResult| {
            (result.handlers_fired.iter()).any(|it| it.split(" in ").next() == Some(name))
        };
        return !is_rule(result, name)
            && has_fired_as_handler(result)
            && !has_fired_as_handler(other);
    };
    if is_rule(other, name) || result.rules_never_fired.contains(name) {
        return false;
    }
    if result.handlers_fired.contains(name)
        || has_fired_rule(result, handler) && !is_rule(other, handler)
    {
        return true;
    }
    // A result of an earlier version lists only the handlers that never fired, so the action must be as in `other`.
    let [text_hash, other_text_hash] = [result, other].map(|it| {
        let hash = it.declaration_hashes.get(&format!("definition {action}"))?;
        hash.split('-').next()
    });
    !has_module_hashes(result)
        && text_hash == other_text_hash
        && result.is_conclusive()
        && result.simulation.is_none()
        && (result.declaration_hashes).contains_key(&format!("definition {handler}"))
        && has_fired_rule(result, action)
}

/// Whether `result` is that of a TLA+ specification, and of version 0.3.0 or later.
fn has_module_hashes(result: &RunResult) -> bool {
    (result.declaration_hashes.keys()).any(|label| label.starts_with("module "))
}

fn list_covers_hit_only_in(result: &RunResult, other: &RunResult) -> Vec<String> {
    let covers = result.covers_hit.iter();
    covers
        .filter(|name| !other.covers_hit.contains(name))
        .cloned()
        .collect()
}

fn list_warnings(old: &RunResult, new: &RunResult) -> Vec<String> {
    let is_exhaustive =
        |result: &RunResult| !result.is_partial() && !result.bounds.reached_max_depth;
    let has_same_unit = old.reductions.symmetry == new.reductions.symmetry;
    let state_counts = (old.concrete_states.zip(new.concrete_states))
        .or(has_same_unit.then_some((old.states, new.states)));
    let mut warnings = Vec::new();
    if !is_exhaustive(old) || !is_exhaustive(new) {
        warnings.push("a run stopped early, so its counts and coverage are partial".to_owned());
    } else if state_counts.is_some_and(|(old, new)| new < old.div_ceil(2)) {
        warnings.push(
            "the state count fell by more than half; check for a guard that is too strong"
                .to_owned(),
        );
    }
    if compare_digests(old, new).is_none() {
        warnings.push(
            "the states may differ, because the SYMMETRY is too large for an exact digest"
                .to_owned(),
        );
    }
    let (old_reductions, new_reductions) = (format_reductions(old), format_reductions(new));
    if old_reductions != new_reductions {
        warnings.push(format!(
            "the reductions differ: {old_reductions} -> {new_reductions}"
        ));
    }
    warnings
}

fn format_comparison(old: &RunResult, new: &RunResult, comparison: Comparison) -> String {
    let states = if comparison.same_state_digest == Some(true) {
        format!("{} in both, with the same digest", HumanCount(new.states))
    } else {
        let percent = 100.0 * (new.states as f64 / old.states.max(1) as f64 - 1.0);
        format!(
            "{} -> {} ({percent:+.1}%)",
            HumanCount(old.states),
            HumanCount(new.states)
        )
    };
    let describe_run = |result: &RunResult| {
        let mut words = chain!(
            [result.model_file.clone()],
            format_overrides(&result.constants),
            format_environment(result),
        );
        vec![words.join(" "), format_headline(result)]
    };
    format_facts(&[
        ("old", describe_run(old)),
        ("new", describe_run(new)),
        ("added", comparison.added),
        ("removed", comparison.removed),
        ("changed", comparison.changed),
        ("states", vec![states]),
        (
            "depth",
            Vec::from_iter((old.depth.zip(new.depth)).map(|(old, new)| format!("{old} -> {new}"))),
        ),
        ("rules no longer fired", comparison.rules_no_longer_fired),
        ("rules newly fired", comparison.rules_newly_fired),
        ("witnesses lost", comparison.witnesses_lost),
        ("witnesses gained", comparison.witnesses_gained),
        ("warnings", comparison.warnings),
    ])
}
