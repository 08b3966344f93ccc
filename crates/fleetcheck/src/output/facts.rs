//! The table of facts about a result, which the text and the HTML report share.

use fleetcheck_job::{PartialOrderReduction, PropertyKind, RunResult, Verdict};
use indicatif::HumanCount;
use itertools::Itertools;

const VALUE_WIDTH: usize = 76;

/// A label and its values. A fact without values is not shown.
pub type Fact = (&'static str, Vec<String>);

/// Lists what the text and the HTML report state about `result`.
pub fn list_facts(result: &RunResult) -> Vec<Fact> {
    let overrides = result.constants.iter();
    let defaults = (result.bounds.constants.iter())
        .filter(|constant| !result.constants.contains_key(&constant.name));
    let mut facts = vec![
        (
            "model",
            vec![format!(
                "{} (SHA-256 {:.12})",
                result.model_file, result.model_hash
            )],
        ),
        (
            "overrides",
            join_words(overrides.map(|(name, value)| format!("{name}={value}"))),
        ),
        (
            "other constants",
            join_words(defaults.map(|constant| format!("{}={}", constant.name, constant.value))),
        ),
    ];
    let detail = result
        .violation
        .as_ref()
        .and_then(|violation| violation.detail.clone());
    facts.insert(0, ("detail", detail.into_iter().collect()));
    if result.verdict != Verdict::Incomplete {
        facts.extend(list_search_facts(result));
    }
    let run = match &result.run_id {
        Some(run_id) if result.saved => format!("saved as run {run_id}"),
        _ => "not saved".to_owned(),
    };
    let (seconds, version) = (result.elapsed_seconds, &result.checker_version);
    facts.push((
        "result",
        vec![format!("{run}, {seconds:.2} s, fleetcheck {version}")],
    ));
    facts.retain(|(_, values)| !values.is_empty());
    facts
}

/// Joins `words` into lines of at most `VALUE_WIDTH` bytes, unless a word is longer.
fn join_words(words: impl Iterator<Item = String>) -> Vec<String> {
    let lines = words.coalesce(|line, word| match line.len() + word.len() < VALUE_WIDTH {
        true => Ok(format!("{line} {word}")),
        false => Err((line, word)),
    });
    lines.collect()
}

fn list_search_facts(result: &RunResult) -> Vec<Fact> {
    let mut states = HumanCount(result.states).to_string();
    if result.reductions.symmetry {
        let concrete_count = u64::try_from(result.concrete_states).map_or_else(
            |_| result.concrete_states.to_string(),
            |count| HumanCount(count).to_string(),
        );
        states += &format!(" orbits of {concrete_count} concrete states");
    }
    let checked = result.properties_checked.iter();
    let unchecked = result.properties_not_checked.iter();
    let quote_names = |names: &[String]| names.iter().map(|name| format!("{name:?}")).collect();
    let mut facts = vec![
        ("states", vec![states]),
        (
            "transitions",
            vec![HumanCount(result.transitions).to_string()],
        ),
        ("state digest", vec![result.state_digest.clone()]),
        ("reductions", vec![format_reductions(result)]),
        ("assumptions", quote_names(&result.bounds.assumptions)),
    ];
    // A search that stopped at a counterexample says nothing about the other properties or about
    // coverage.
    if !result.is_partial() {
        facts.extend([
            (
                "checked",
                checked
                    .map(|entry| format_property(entry.kind, &entry.name))
                    .collect(),
            ),
            (
                "not checked",
                unchecked
                    .map(|entry| {
                        format!(
                            "{}: {}",
                            format_property(entry.kind, &entry.name),
                            entry.reason
                        )
                    })
                    .collect(),
            ),
            ("rules never fired", quote_names(&result.rules_never_fired)),
            ("covers never hit", quote_names(&result.covers_never_hit)),
        ]);
    } else {
        facts.extend([
            (
                "rules not yet fired",
                quote_names(&result.rules_never_fired),
            ),
            ("covers not yet hit", quote_names(&result.covers_never_hit)),
        ]);
    }
    facts
}

fn format_property(kind: PropertyKind, name: &str) -> String {
    match kind {
        PropertyKind::Invariant => format!("invariant {name:?}"),
        PropertyKind::Liveness => format!("liveness {name:?}"),
        PropertyKind::Cover | PropertyKind::Witness => format!("cover {name:?}"),
        PropertyKind::Deadlock | PropertyKind::Assertion => name.to_owned(),
    }
}

pub fn format_reductions(result: &RunResult) -> String {
    let por = match result.reductions.por {
        PartialOrderReduction::None => "no partial-order reduction",
        PartialOrderReduction::EdgeLean => "edge-lean",
        PartialOrderReduction::Stubborn => "stubborn sets",
    };
    match &result.reductions.symmetry_off_reason {
        Some(reason) if result.reductions.symmetry => format!("{por}, symmetry (not of {reason})"),
        None if result.reductions.symmetry => format!("{por}, symmetry"),
        Some(reason) => format!("{por}, no symmetry ({reason})"),
        None => por.to_owned(),
    }
}

/// Formats `facts` as two aligned columns, one value per line.
pub fn format_facts(facts: &[Fact]) -> String {
    let width = facts
        .iter()
        .map(|(label, _)| label.len())
        .max()
        .unwrap_or(0);
    facts
        .iter()
        .flat_map(|(label, values)| {
            let labels = std::iter::once(*label).chain(std::iter::repeat(""));
            labels
                .zip(values)
                .map(|(label, value)| format!("  {label:width$}  {value}"))
        })
        .join("\n")
}
