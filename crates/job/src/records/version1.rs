//! The postcard layout of specifications and results in logs of version 1, after their leading
//! `format_version`. These types never change. Their JSON form is read by the current types.

use std::collections::BTreeMap;

use fleetcheck_frontend::{Selector, Value};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct RunSpec {
    file_name: String,
    model_text: String,
    constants: BTreeMap<String, String>,
    options: RunOptions,
    adjustments: Adjustments,
}

#[derive(Serialize, Deserialize)]
struct Adjustments {
    is_symmetry_undecided: bool,
}

#[derive(Serialize, Deserialize)]
struct RunOptions {
    por: PartialOrderReduction,
    symmetry: Option<bool>,
    deadlock: Option<DeadlockMode>,
    skip_liveness: bool,
    max_depth: Option<u32>,
    witness: Option<String>,
    full_width: bool,
    tuning: Tuning,
    thread_count: Option<usize>,
    memory_limit: Option<u64>,
    #[serde(skip_deserializing, default = "return_true")]
    has_version1_defaults: bool,
}

fn return_true() -> bool {
    true
}

#[derive(Serialize, Deserialize)]
struct Tuning {
    whole_state_placement: bool,
    stealing: Option<bool>,
    skewed_hash: bool,
    uncompressed_batches: bool,
    no_sender_log: bool,
    ignore_speeds: bool,
    checkpoint_interval_ms: Option<u64>,
    rebalance_threshold: Option<u64>,
    widening_threshold: Option<u64>,
    spill_threshold: Option<u64>,
    leaf_limit: Option<usize>,
    random_leaf_seed: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct RunResult {
    verdict: Verdict,
    saved: bool,
    run_id: Option<u64>,
    incomplete_reason: Option<String>,
    states: u64,
    concrete_states: u128,
    transitions: u64,
    depth: u32,
    level_counts: Vec<u64>,
    state_digest: String,
    worker_states: Vec<u64>,
    stolen_chunks: u64,
    violation: Option<Violation>,
    model_file: String,
    model_hash: String,
    constants: BTreeMap<String, String>,
    bounds: Bounds,
    reductions: Reductions,
    deadlock: DeadlockMode,
    properties_checked: Vec<CheckedProperty>,
    properties_not_checked: Vec<UncheckedProperty>,
    rule_coverage: Vec<RuleCoverage>,
    rules_never_fired: Vec<String>,
    covers_hit: Vec<String>,
    covers_never_hit: Vec<String>,
    declaration_hashes: BTreeMap<String, String>,
    checker_version: String,
    elapsed_seconds: f64,
}

#[derive(Serialize, Deserialize)]
struct Bounds {
    max_depth: Option<u32>,
    reached_max_depth: bool,
    safety_only: bool,
    constants: Vec<Binding>,
    assumptions: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Reductions {
    por: PartialOrderReduction,
    symmetry: bool,
    symmetry_off_reason: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct CheckedProperty {
    kind: PropertyKind,
    name: String,
}

#[derive(Serialize, Deserialize)]
struct UncheckedProperty {
    kind: PropertyKind,
    name: String,
    reason: String,
}

#[derive(Serialize, Deserialize)]
struct RuleCoverage {
    name: String,
    line: u32,
    fired: u64,
}

#[derive(Serialize, Deserialize)]
struct Violation {
    kind: PropertyKind,
    property: String,
    parameters: Vec<Binding>,
    line: Option<u32>,
    detail: Option<String>,
    length: Option<usize>,
    schedule: Option<String>,
    trace: Vec<TraceStep>,
    sources: BTreeMap<u32, String>,
}

#[derive(Serialize, Deserialize)]
struct Binding {
    name: String,
    value: String,
}

#[derive(Serialize, Deserialize)]
struct TraceStep {
    rule: String,
    parameters: Vec<Binding>,
    line: u32,
    actor: String,
    changes: Vec<Change>,
}

#[derive(Serialize, Deserialize)]
struct Change {
    field: String,
    before: String,
    after: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Verdict {
    Verified,
    Violation,
    Incomplete,
    Witness,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum PropertyKind {
    Invariant,
    Liveness,
    Cover,
    Deadlock,
    Assertion,
    Witness,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum PartialOrderReduction {
    None,
    EdgeLean,
    Stubborn,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum DeadlockMode {
    Off,
    Stuck,
    Stuttering,
}

/// The `incomplete_reason` by which version 1 asked for a search without symmetry.
pub const UNDECIDED_SYMMETRY_REASON: &str = "a quantifier or loop over a scalarset fails for a \
    value that its short circuit may always skip, which symmetry reduction cannot decide; \
    run again with --symmetry off";

/// Derives the structured values of `step`, if it has none, from their Murphi source text.
pub fn add_structured_values(step: &mut crate::TraceStep) {
    if step.arguments.is_empty() {
        step.arguments = (step
            .parameters
            .iter()
            .map(|binding| parse_scalar(&binding.value)))
        .collect();
    }
    for change in step
        .changes
        .iter_mut()
        .filter(|change| change.path.is_empty())
    {
        let components =
            change
                .field
                .split(['.', '['])
                .map(|component| match component.strip_suffix(']') {
                    Some(key) => Selector::Key(parse_scalar(key)),
                    None => Selector::Field(component.into()),
                });
        (change.path, change.value) = (components.collect(), parse_scalar(&change.after));
    }
}

fn parse_scalar(text: &str) -> Value {
    match text {
        "undefined" => Value::Undefined,
        _ => (text.parse().map(Value::Boolean).ok())
            .or(text.parse().map(Value::Integer).ok())
            .unwrap_or_else(|| Value::Symbol(text.into())),
    }
}
