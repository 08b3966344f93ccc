//! The table of facts about a result, which the text and the HTML report share.

use fleetcheck_job::{
    AssumedFairness, CheckedProperty, Doubt, LivenessKind, PartialOrderReduction, PropertyKind,
    RunResult, SimulationSummary, Verdict, Violation,
};
use itertools::Itertools;

use super::values::format_overrides;

use crate::console::HumanCount;

const VALUE_WIDTH: usize = 76;

/// A label and its values. A fact without values is not shown.
pub type Fact = (&'static str, Vec<String>);

/// Lists what the text and the HTML report state about `result`.
pub fn list_facts(result: &RunResult) -> Vec<Fact> {
    let detail = (result.violation.iter()).filter_map(|violation| violation.detail.clone());
    let format_file = |name: &str, hash: &str| format!("{name} (SHA-256 {hash:.12})");
    let mut files = (result.source_hashes.iter()).map(|(name, hash)| format_file(name, hash));
    let model =
        (files.next()).unwrap_or_else(|| format_file(&result.model_file, &result.model_hash));
    let defaults = (result.bounds.constants.iter())
        .filter(|constant| !result.constants.contains_key(&constant.name))
        .map(|constant| format!("{}={}", constant.name, constant.value));
    let input_hash = (!result.source_hashes.is_empty())
        .then(|| format!("SHA-256 {:.12}", result.compute_input_hash()));
    let mut facts = vec![
        ("detail", detail.collect()),
        ("doubts", list_doubts(result)),
        ("warnings", result.warnings.clone()),
        ("model", vec![model]),
        ("configuration", Vec::from_iter(files.next())),
        ("modules", files.collect()),
        ("overrides", join_words(format_overrides(&result.constants))),
        ("other constants", join_words(defaults)),
        ("environment", join_words(format_environment(result))),
        ("all inputs", Vec::from_iter(input_hash)),
    ];
    if let Some(simulation) = &result.simulation {
        facts.extend(list_simulation_facts(result, simulation));
        facts.extend(list_coverage_facts(result));
    } else if result.verdict != Verdict::Incomplete || result.states > 0 {
        facts.extend(list_search_facts(result));
        facts.extend(list_coverage_facts(result));
    }
    let run = match result.get_reference() {
        Some(handle) if result.saved && result.reused => format!("reused from run {handle}"),
        Some(handle) if result.saved => format!("saved as run {handle}"),
        Some(handle) => format!("no verdict, listed as run {handle}"),
        None => "not saved".to_owned(),
    };
    let (seconds, version) = (result.elapsed_seconds, &result.checker_version);
    let time = (seconds > 0.0).then(|| format!(", {seconds:.2} s"));
    let summary = format!("{run}{}, fleetcheck {version}", time.unwrap_or_default());
    facts.push(("result", vec![summary]));
    facts.push(("build", Vec::from_iter(result.build_id.clone())));
    facts
}

/// Lists the lines that qualify the headline of `result`, where its other facts are not shown.
pub fn list_caveats(result: &RunResult) -> Vec<String> {
    // What a search has not reached before it stopped says nothing about the model.
    let has_finished =
        !result.is_partial() || result.simulation.is_some() && result.violation.is_none();
    let unchecked = list_unchecked_properties(result).filter(|_| !result.is_partial());
    let dead_rules = (quote_names(&result.rules_never_fired).into_iter()).filter(|_| has_finished);
    let facts = [
        (
            "reused from run",
            Vec::from_iter(result.handle.clone().filter(|_| result.reused)),
        ),
        ("doubt", list_doubts(result)),
        ("warning", result.warnings.clone()),
        ("not checked", unchecked.collect()),
        ("never fired", dead_rules.collect()),
    ];
    let format_fact =
        |(label, values): Fact| values.into_iter().map(move |it| format!("{label}: {it}"));
    facts.into_iter().flat_map(format_fact).collect()
}

fn list_doubts(result: &RunResult) -> Vec<String> {
    let format_doubt = |doubt: &Doubt| match doubt.is_allowed {
        true => format!("{doubt}, allowed"),
        false => doubt.to_string(),
    };
    result.doubts.iter().map(format_doubt).collect()
}

/// Joins `words` into lines of at most `VALUE_WIDTH` bytes, unless a word is longer.
fn join_words(words: impl Iterator<Item = String>) -> Vec<String> {
    let lines = words.coalesce(|line, word| match line.len() + word.len() < VALUE_WIDTH {
        true => Ok(format!("{line} {word}")),
        false => Err((line, word)),
    });
    lines.collect()
}

fn list_simulation_facts(result: &RunResult, simulation: &SimulationSummary) -> Vec<Fact> {
    let format_count = |count: u64| HumanCount(count).to_string();
    let schedule = simulation.unshrunk_length.map(|length| {
        format!("shrunk from {length} steps of a random walk; not necessarily the shortest")
    });
    let search = (result.states > 0).then(|| {
        let states = HumanCount(result.states);
        format!("ended after {states} states, without reaching this violation")
    });
    let [walks, steps] = [simulation.walks, simulation.steps].map(format_count);
    let mut walks = vec![format!(
        "{walks} with {steps} steps, seed {}",
        simulation.seed
    )];
    walks.extend((simulation.truncated_walks > 0).then(|| {
        let count = format_count(simulation.truncated_walks);
        format!("{count} ended early, because their states grew too large")
    }));
    let depths = format!(
        "{:.1} on average, at most {}, limit {}",
        simulation.mean_depth, simulation.max_depth, simulation.depth_limit
    );
    vec![
        ("schedule", Vec::from_iter(schedule)),
        ("search", Vec::from_iter(search)),
        ("walks", walks),
        ("depths", vec![depths]),
        ("assumptions", quote_names(&result.bounds.assumptions)),
    ]
}

fn list_search_facts(result: &RunResult) -> Vec<Fact> {
    let mut states = HumanCount(result.states).to_string();
    if let Some(count) = (result.concrete_states).filter(|_| result.reductions.symmetry) {
        states += &format!(" orbits of {} concrete states", HumanCount(count));
    }
    let transitions = result
        .transitions
        .map(|count| HumanCount(count).to_string());
    let execution = crate::progress::list_execution_details(result.execution.as_ref());
    let confirmation = (result.reductions.unreduced_states).map(|count| {
        format!(
            "by a search of all {} states, without SYMMETRY or VIEW",
            HumanCount(count)
        )
    });
    let digest = (result.is_conclusive()).then(|| result.state_digest.clone());
    vec![
        ("states", vec![states]),
        ("transitions", Vec::from_iter(transitions)),
        ("state digest", Vec::from_iter(digest)),
        ("reductions", vec![format_reductions(result)]),
        ("confirmed", Vec::from_iter(confirmation)),
        ("search", execution),
        ("assumptions", quote_names(&result.bounds.assumptions)),
    ]
}

fn list_coverage_facts(result: &RunResult) -> Vec<Fact> {
    let rules = quote_names(&result.rules_never_fired);
    let covers = quote_names(&result.covers_never_hit);
    let violation = (result.violation.as_ref()).filter(|_| result.verdict == Verdict::Violation);
    let violated = violation.map(|violation| {
        format_property(
            violation.kind,
            violation.is_safety_part,
            &violation.property,
        )
    });
    let (rules_label, covers_label) = match result.is_partial() {
        true => ("rules not yet fired", "covers not yet hit"),
        false => ("rules never fired", "covers never hit"),
    };
    // A search that stopped at a counterexample says nothing about the other properties.
    if result.is_partial() && result.verdict != Verdict::Incomplete {
        return vec![
            ("violated", Vec::from_iter(violated)),
            (rules_label, rules),
            (covers_label, covers),
        ];
    }
    let mut violated = Vec::from_iter(violated);
    let (mut holding, mut undecided) = (Vec::new(), Vec::new());
    for CheckedProperty {
        kind,
        name,
        liveness_kind,
        is_safety_part,
        is_initial_only,
    } in &result.properties_checked
    {
        let mut property = format_property(*kind, *is_safety_part, name);
        let group = match kind {
            _ if violated.contains(&property) => continue,
            PropertyKind::Cover if result.covers_never_hit.contains(name) => &mut violated,
            PropertyKind::Liveness
                if violation.is_some_and(|other| may_preempt(other, *liveness_kind)) =>
            {
                &mut undecided
            }
            PropertyKind::Invariant if has_liveness_part(result, name) => {
                property = format_safety_part(name);
                &mut holding
            }
            PropertyKind::Deadlock => {
                property = "no deadlock".to_owned();
                &mut holding
            }
            PropertyKind::Assertion => {
                property = "no failed assertion or run-time error".to_owned();
                let is_reduction = |name: &String| name == "SYMMETRY" || name.starts_with("VIEW");
                if result.reductions.unreduced_states.is_none()
                    && result.bounds.assumptions.iter().any(is_reduction)
                {
                    property += " in the states that represent the others";
                }
                &mut holding
            }
            _ if *is_initial_only => {
                property = format!(
                    "property {name:?}: in the initial states only, since it has no temporal operator"
                );
                &mut holding
            }
            _ => {
                property += match liveness_kind {
                    Some(LivenessKind::StaysPossible) => ": stays possible",
                    Some(LivenessKind::EventuallyHappens) => ": eventually happens",
                    None => "",
                };
                &mut holding
            }
        };
        group.push(property);
    }
    vec![
        ("violated", violated),
        ("holds", holding),
        ("undecided", undecided),
        ("assumed fairness", list_fairness(result)),
        ("not checked", list_unchecked_properties(result).collect()),
        (rules_label, rules),
        (covers_label, covers),
    ]
}

fn list_unchecked_properties(result: &RunResult) -> impl Iterator<Item = String> {
    result.properties_not_checked.iter().map(|entry| {
        let property = match entry.kind {
            PropertyKind::Invariant if has_liveness_part(result, &entry.name) => {
                format_safety_part(&entry.name)
            }
            kind => format_property(kind, entry.is_safety_part, &entry.name),
        };
        format!("{property}: {}", entry.reason)
    })
}

/// Whether `name` is also a liveness property, as a TLA+ `PROPERTY` with both parts is.
fn has_liveness_part(result: &RunResult, name: &str) -> bool {
    let checked = (result.properties_checked.iter()).map(|it| (it.kind, &*it.name));
    let unchecked = (result.properties_not_checked.iter()).map(|it| (it.kind, &*it.name));
    checked
        .chain(unchecked)
        .contains(&(PropertyKind::Liveness, name))
}

fn format_safety_part(name: &str) -> String {
    format!("the safety part of property {name:?}")
}

fn list_fairness(result: &RunResult) -> Vec<String> {
    let mut kinds = result
        .properties_checked
        .iter()
        .map(|property| property.liveness_kind);
    if result.bounds.fairness.is_empty() && kinds.contains(&Some(LivenessKind::EventuallyHappens)) {
        return vec!["none".to_owned()];
    }
    let format_action = |AssumedFairness { name, is_strong }: &AssumedFairness| {
        format!("{} {name:?}", if *is_strong { "strong" } else { "weak" })
    };
    result.bounds.fairness.iter().map(format_action).collect()
}

/// Whether `violation` may have ended the search before a liveness property of `kind` was decided.
/// The properties that must stay possible are decided before any lasso is sought.
fn may_preempt(violation: &Violation, kind: Option<LivenessKind>) -> bool {
    let is_decided_first =
        violation.loop_start.is_some() && kind == Some(LivenessKind::StaysPossible);
    violation.kind == PropertyKind::Liveness && !is_decided_first
}

fn quote_names(names: &[String]) -> Vec<String> {
    names.iter().map(|name| format!("{name:?}")).collect()
}

pub fn format_property(kind: PropertyKind, is_safety_part: bool, name: &str) -> String {
    match kind {
        PropertyKind::Invariant if is_safety_part => format!("property {name:?}"),
        PropertyKind::Invariant => format!("invariant {name:?}"),
        PropertyKind::Liveness => format!("liveness {name:?}"),
        PropertyKind::Cover | PropertyKind::Witness => format!("cover {name:?}"),
        PropertyKind::Deadlock | PropertyKind::Assertion => name.to_owned(),
    }
}

pub fn format_environment(result: &RunResult) -> impl Iterator<Item = String> {
    result.environment.iter().map(|(name, value)| match value {
        Some(value) => format!("{name}={value:?}"),
        None => format!("{name} (unset)"),
    })
}

pub fn format_reductions(result: &RunResult) -> String {
    let por = match result.reductions.por {
        PartialOrderReduction::None => "no partial-order reduction",
        PartialOrderReduction::Closure => "closure",
        PartialOrderReduction::EdgeLean => "edge-lean",
        PartialOrderReduction::Stubborn => "stubborn sets",
    };
    let por = match &result.reductions.por_off_reason {
        Some(reason) => format!("{por}, no stubborn sets ({reason})"),
        None => por.to_owned(),
    };
    match &result.reductions.symmetry_off_reason {
        Some(reason) if result.reductions.symmetry => format!("{por}, symmetry (not of {reason})"),
        None if result.reductions.symmetry => format!("{por}, symmetry"),
        Some(reason) => format!("{por}, no symmetry ({reason})"),
        None => por,
    }
}

/// Formats `facts` as two aligned columns, one value per line.
pub fn format_facts(facts: &[Fact]) -> String {
    let shown = facts.iter().filter(|(_, values)| !values.is_empty());
    let width = shown.map(|(label, _)| label.len()).max().unwrap_or(0);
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
