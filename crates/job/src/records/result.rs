//! The result of a run. Its JSON form is the output of `--json`.

use std::collections::BTreeMap;

use fleetcheck_engine::{
    CountChecksum, DeadlockMode, Execution, LedgerEntry, SearchOrder, find_current_levels,
    find_furthest_level_counts, find_furthest_levels,
};
use fleetcheck_frontend::{Binding, Doubt, PrintedText, PropertyKind, Violation};
use serde::{Deserialize, Serialize};

use crate::{Adjustments, CHECKER_VERSION, FORMAT_VERSION, PartialOrderReduction, RunSpec};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Verified,
    Violation,
    Incomplete,
    /// The cover of `RunOptions::witness` was hit. `violation` holds the schedule.
    Witness,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct RunResult {
    pub format_version: u32,
    pub verdict: Verdict,
    /// Whether the log holds this result. The reader of the log sets it.
    pub saved: bool,
    /// The id of the run in the log. The reader of the log sets it.
    pub run_id: Option<u64>,
    /// Names the run in every log that holds it. The reader of the log sets this field and the next three.
    #[serde(default)]
    pub handle: Option<String>,
    #[serde(default)]
    pub submitter: Option<String>,
    /// From 1, while the run waits for a worker.
    #[serde(default)]
    pub queue_position: Option<usize>,
    /// The time from the submission to the first start on a cluster.
    #[serde(default)]
    pub queued_ms: Option<u64>,
    pub incomplete_reason: Option<String>,
    /// The run stopped after its search had found a violation or a witness, and before the schedule
    /// was built and confirmed.
    #[serde(default)]
    pub has_unconfirmed_violation: bool,
    /// The search has finished without a violation, and only an unsettled doubt makes the run incomplete.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_doubt: bool,
    /// The search cannot decide the run, which must start again with these adjustments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart: Option<Adjustments>,
    /// Distinct states, which are orbits under symmetry.
    pub states: u128,
    /// The sum of the orbit sizes; equal to `states` without symmetry. `None` if incomplete.
    pub concrete_states: Option<u128>,
    /// `None` if the run stopped before they were counted.
    pub transitions: Option<u128>,
    /// The last complete level; start states are level 0. Closure order has no levels.
    pub depth: Option<u32>,
    pub level_counts: Option<Vec<u128>>,
    /// The checksum of all states, in hexadecimal. It is 0 without the audit, which computes it.
    pub state_digest: String,
    /// Different sets of states can have this digest, because the `SYMMETRY` has too many permutations.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_digest_partial: bool,
    pub worker_states: Vec<u128>,
    /// Chunks that a worker expanded for another.
    pub stolen_chunks: u64,
    /// The state space and the workers that the search used.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub execution: Option<Execution>,
    pub violation: Option<Violation>,
    /// Replaces the schedule of `violation` in a log that cannot hold its text. The reader of the log expands it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compressed_schedule: Option<String>,
    /// Present if random walks gave this result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub simulation: Option<crate::SimulationSummary>,
    pub model_file: String,
    /// The `--library` directories.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub libraries: Vec<String>,
    /// The module, the configuration and the imported files of a TLA+ specification, each with the SHA-256 of its text.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub source_hashes: Vec<(String, String)>,
    /// SHA-256 of all source texts, in hexadecimal.
    pub model_hash: String,
    /// The overrides of `const` declarations.
    pub constants: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub environment: crate::Environment,
    pub bounds: Bounds,
    pub reductions: Reductions,
    pub deadlock: DeadlockMode,
    pub properties_checked: Vec<CheckedProperty>,
    pub properties_not_checked: Vec<UncheckedProperty>,
    /// One entry per rule declaration, in source order.
    pub rule_coverage: Vec<RuleCoverage>,
    pub rules_never_fired: Vec<String>,
    /// The TLA+ handlers that have fired, such as `HandleAck in Receive`. The others are in
    /// `rules_never_fired`. Results before version 0.3.0 list none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handlers_fired: Vec<String>,
    pub covers_hit: Vec<String>,
    pub covers_never_hit: Vec<String>,
    /// A hash of the tokens of each declaration, by kind and name, for comparing two runs.
    pub declaration_hashes: BTreeMap<String, String>,
    /// The doubts that the run has not settled, whether it allows them or not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubts: Vec<Doubt>,
    /// Likely mistakes in the model that cannot make the verdict wrong.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// The output of `Print` and `PrintT`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub printed: Option<PrintedText>,
    pub checker_version: String,
    /// The build that has computed it. The reader of the log sets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub build_id: Option<String>,
    /// The command has not started this run, but found it with `--reuse`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reused: bool,
    /// Wall time from submission to result. The caller of `Job::finish` sets it.
    pub elapsed_seconds: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub max_depth: Option<u32>,
    /// The search stopped at `max_depth` with states left to expand.
    pub reached_max_depth: bool,
    /// The model declares liveness properties, and they were not checked.
    pub safety_only: bool,
    /// Every top-level constant with its value in this run, in source order.
    pub constants: Vec<Binding>,
    /// The names of the `assume` declarations, and the lines of the `assume` statements.
    pub assumptions: Vec<String>,
    /// The fairness that the checked temporal properties assume.
    #[serde(default)]
    pub fairness: Vec<AssumedFairness>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reductions {
    pub por: PartialOrderReduction,
    /// Why `por` is not the reduction that was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub por_off_reason: Option<String>,
    pub symmetry: bool,
    /// Why some or all of the model's scalarsets are not permuted.
    pub symmetry_off_reason: Option<String>,
    /// The states of a complete search without the `SYMMETRY` and the `VIEW`, which has confirmed the verdict.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreduced_states: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedProperty {
    pub kind: PropertyKind,
    pub name: String,
    /// What a liveness property claims.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub liveness_kind: Option<LivenessKind>,
    /// As [`Violation::is_safety_part`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_safety_part: bool,
    /// The invariant is a `PROPERTY` without a temporal operator, which constrains only the
    /// initial states.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_initial_only: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LivenessKind {
    /// Every reachable state has a path to the goal.
    StaysPossible,
    /// The property holds on every behaviour that satisfies [`Bounds::fairness`].
    EventuallyHappens,
}

/// The fairness of every instance of one action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssumedFairness {
    pub name: String,
    pub is_strong: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UncheckedProperty {
    pub kind: PropertyKind,
    pub name: String,
    pub reason: String,
    /// As [`Violation::is_safety_part`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_safety_part: bool,
}

impl UncheckedProperty {
    pub(crate) fn new(property: CheckedProperty, reason: impl Into<String>) -> Self {
        Self {
            kind: property.kind,
            name: property.name,
            reason: reason.into(),
            is_safety_part: property.is_safety_part,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleCoverage {
    pub name: String,
    pub line: u32,
    /// Firings of all instances, after reduction.
    pub fired: u128,
}

impl RunResult {
    /// Returns the handle of the run, or its id in a result file of version 0.3.0 or earlier.
    pub fn get_reference(&self) -> Option<String> {
        (self.handle.clone()).or(self.run_id.map(|id| id.to_string()))
    }

    /// Returns the content of the schedule file, if the result has a counterexample or a witness.
    pub fn get_schedule(&self) -> Option<&str> {
        self.violation.as_ref()?.schedule.as_deref()
    }

    /// Whether this is a verdict, or all that a finished search or a simulation can give.
    pub fn is_conclusive(&self) -> bool {
        self.verdict != Verdict::Incomplete || self.is_in_doubt || self.simulation.is_some()
    }

    /// Whether every run of `spec` that is not stopped has this result.
    pub fn is_reusable(&self, spec: &RunSpec) -> bool {
        let walk_count = spec
            .options
            .simulation
            .as_ref()
            .and_then(|it| it.walk_count);
        let has_all_walks = |summary: &crate::SimulationSummary| {
            walk_count.is_some_and(|count| self.violation.is_some() || count == summary.walks)
        };
        self.is_conclusive() && self.simulation.as_ref().is_none_or(has_all_walks)
    }

    /// Whether the search ended before it had expanded every state within the bounds.
    pub fn is_partial(&self) -> bool {
        !self.is_conclusive()
            || self.simulation.is_some()
            || self
                .violation
                .as_ref()
                .is_some_and(Violation::has_stopped_search)
    }

    /// Creates the result of a run that ended after the ledger entries in `levels`. It has the counts
    /// of the finished search with symmetry, if any, or else of the strategy that came furthest.
    pub fn create_incomplete(
        spec: &RunSpec,
        levels: &[LedgerEntry],
        reason: impl Into<String>,
    ) -> Self {
        let (strategy, count_checksums) =
            (find_current_levels(levels).0, find_furthest_levels(levels));
        // Version 0.1.0 logged no strategy, and always searched in level order.
        let is_old_run = strategy.is_none()
            && (!count_checksums.is_empty() || spec.options.por == PartialOrderReduction::EdgeLean);
        let level_counts = (is_old_run || spec.options.select_order() == SearchOrder::Levels)
            .then(|| find_furthest_level_counts(levels));
        // Only in that version was the digest the sum of the levels' checksums.
        let checksums = count_checksums
            .iter()
            .filter(|_| is_old_run)
            .map(|level| level.checksum);
        let checksum = checksums.fold(0, u128::wrapping_add);
        let mut result = Self {
            format_version: FORMAT_VERSION,
            verdict: Verdict::Incomplete,
            saved: false,
            run_id: None,
            handle: None,
            submitter: None,
            queue_position: None,
            queued_ms: None,
            incomplete_reason: Some(reason.into()),
            has_unconfirmed_violation: false,
            is_in_doubt: false,
            restart: None,
            states: count_checksums.into_iter().sum::<CountChecksum>().count,
            concrete_states: None,
            transitions: None,
            depth: level_counts.as_deref().map(compute_depth),
            level_counts,
            state_digest: format_digest(checksum),
            is_digest_partial: false,
            worker_states: Vec::new(),
            stolen_chunks: 0,
            execution: None,
            violation: None,
            compressed_schedule: None,
            simulation: None,
            model_file: spec.file_name.clone(),
            libraries: spec.libraries.clone(),
            source_hashes: spec.compute_source_hashes(),
            model_hash: spec.compute_model_hash(),
            constants: spec.constants.clone(),
            environment: spec.environment.clone(),
            bounds: Bounds {
                max_depth: spec.options.max_depth,
                ..Bounds::default()
            },
            reductions: Reductions {
                por: spec.options.por,
                ..Reductions::default()
            },
            deadlock: DeadlockMode::Off,
            properties_checked: Vec::new(),
            properties_not_checked: Vec::new(),
            rule_coverage: Vec::new(),
            rules_never_fired: Vec::new(),
            handlers_fired: Vec::new(),
            covers_hit: Vec::new(),
            covers_never_hit: Vec::new(),
            declaration_hashes: BTreeMap::new(),
            doubts: Vec::new(),
            warnings: Vec::new(),
            printed: None,
            checker_version: CHECKER_VERSION.to_owned(),
            build_id: None,
            reused: false,
            elapsed_seconds: 0.0,
        };
        result.apply_orbit_facts(&spec.adjustments);
        result
    }

    /// `handlers` has the name of each alternative within a step, and whether it has fired.
    pub(crate) fn add_handler_coverage(&mut self, handlers: Vec<(String, bool)>) {
        for (name, has_fired) in handlers {
            match has_fired {
                true => self.handlers_fired.push(name),
                false => self.rules_never_fired.push(name),
            }
        }
    }

    /// Replaces the counts of a second search for liveness by those of the first, which had symmetry.
    pub(crate) fn apply_orbit_facts(&mut self, adjustments: &Adjustments) {
        self.states = adjustments.orbit_count.unwrap_or(self.states);
        if let Some(facts) = adjustments.orbit_facts.clone() {
            self.transitions = Some(facts.rule_coverage.iter().map(|rule| rule.fired).sum());
            self.depth = facts.level_counts.as_deref().map(compute_depth);
            (self.level_counts, self.rule_coverage) = (facts.level_counts, facts.rule_coverage);
            (self.state_digest, self.reductions) = (facts.state_digest, facts.reductions);
        }
    }
}

pub(crate) fn compute_depth(level_counts: &[u128]) -> u32 {
    level_counts.len().saturating_sub(1) as u32
}

pub(crate) fn format_digest(checksum: u128) -> String {
    format!("{checksum:032x}")
}
