//! Suites: runs with expected results, as a gate for CI.

pub mod execution;
pub mod file;
pub mod junit;
pub mod spool;
pub mod sweep;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::{PropertyKind, RunResult, RunSpec, SourceFile, Verdict, Violation};
use itertools::Itertools;

use crate::exit::ExitStatus;
use crate::output::text::format_headline;

/// One run of a suite.
#[derive(Debug)]
pub struct Case {
    /// The name of its artifacts, without an extension.
    pub artifact_stem: String,
    /// The name of the entry, followed by the constants of `point`.
    pub name: String,
    pub entry_name: String,
    pub point: sweep::Point,
    /// The expected or estimated number of states, or 0.
    pub estimated_states: u64,
    /// The specification of the entry, without constants, environment and data files.
    pub entry_spec: Arc<RunSpec>,
    /// Those of the entry and of `point`.
    pub constants: std::collections::BTreeMap<String, String>,
    pub environment: fleetcheck_job::Environment,
    pub data_files: Vec<SourceFile>,
    pub deadline: Option<Duration>,
    pub expectation: Expectation,
}

impl Case {
    pub fn create_spec(&self) -> RunSpec {
        let mut spec = RunSpec::clone(&self.entry_spec);
        spec.constants.clone_from(&self.constants);
        spec.environment.clone_from(&self.environment);
        spec.modules.extend_from_slice(&self.data_files);
        spec
    }
}

/// What the result of a case must be. `None` accepts any value.
#[derive(Debug)]
pub struct Expectation {
    pub verdict: Verdict,
    /// A result whose only violation is a cover that was never hit counts as verified, or as
    /// the expected witness.
    pub may_miss_covers: bool,
    pub property: Option<String>,
    pub length: Option<usize>,
    pub states: Option<u64>,
    pub depth: Option<u32>,
    /// A simulation without a violation has ended once it has taken this many walks.
    pub walks: Option<u64>,
    /// The invariants and liveness properties that a verified run has checked.
    pub properties: Option<BTreeSet<String>>,
    /// The rules that need not fire in a verified run.
    pub dead_actions: Option<BTreeSet<String>>,
}

#[derive(Debug, serde::Serialize)]
pub struct CaseReport {
    pub name: String,
    pub status: CaseStatus,
    /// The headline of the result, preceded by the differences from the expectation.
    pub message: String,
    #[serde(skip)]
    pub duration: Duration,
    pub result: Option<RunResult>,
}

/// Ordered by precedence: the greatest status of a suite gives its exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum CaseStatus {
    Passed,
    Incomplete,
    Failed,
    Invalid,
    Error,
}

impl CaseStatus {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Passed => "passed",
            Self::Incomplete => "incomplete",
            Self::Failed => "failed",
            Self::Invalid => "invalid",
            Self::Error => "error",
        }
    }
}

impl From<CaseStatus> for ExitStatus {
    fn from(status: CaseStatus) -> Self {
        match status {
            CaseStatus::Passed => Self::Success,
            CaseStatus::Incomplete => Self::Incomplete,
            CaseStatus::Failed => Self::Violation,
            CaseStatus::Invalid => Self::Invalid,
            CaseStatus::Error => Self::Internal,
        }
    }
}

impl Expectation {
    /// Returns the violation or the witness of `result`, unless it is tolerated.
    pub fn find_violation<'a>(&self, result: &'a RunResult) -> Option<&'a Violation> {
        let violation = result.violation.as_ref();
        violation
            .filter(|violation| !(self.may_miss_covers && violation.kind == PropertyKind::Cover))
    }

    fn compare_properties(&self, result: &RunResult) -> Option<String> {
        let checked = result.properties_checked.iter().filter(|property| {
            matches!(
                property.kind,
                PropertyKind::Invariant | PropertyKind::Liveness
            ) && result
                .properties_not_checked
                .iter()
                .all(|it| it.name != property.name)
        });
        let names = checked.map(|it| it.name.clone()).collect();
        compare_field("properties", self.properties.as_ref(), Some(&names))
    }

    fn compare_dead_actions(&self, result: &RunResult) -> Option<String> {
        let allowed = self.dead_actions.as_ref()?;
        let names = result
            .rules_never_fired
            .iter()
            .filter(|it| !allowed.contains(*it))
            .collect_vec();
        (!names.is_empty()).then(|| format!("{names:?} never fired, but dead_actions lacks them"))
    }

    /// Compares `result` with the expectation, and returns the status and the message.
    pub fn compare_result(&self, result: &RunResult) -> (CaseStatus, String) {
        let headline = format_headline(result);
        let walk_count = result.simulation.as_ref().map(|it| it.walks);
        let has_all_walks =
            self.walks.is_some() && walk_count == self.walks && !result.has_unconfirmed_violation;
        if result.verdict == Verdict::Incomplete && !has_all_walks {
            return (CaseStatus::Incomplete, headline);
        }
        let violation = self.find_violation(result);
        let is_tolerated_miss = violation.is_none() && result.violation.is_some();
        if is_tolerated_miss && self.verdict == Verdict::Witness {
            return (CaseStatus::Passed, headline);
        }
        let doubt_names = result.list_unsettled_doubts().join(",");
        if is_tolerated_miss && !doubt_names.is_empty() {
            let message = format!("a doubt is unsettled ({doubt_names}). {headline}");
            return (CaseStatus::Incomplete, message);
        }
        let verdict = match violation {
            None if !has_all_walks => Verdict::Verified,
            _ => result.verdict,
        };
        if verdict != self.verdict {
            let expected = format!("{:?}", self.verdict).to_lowercase();
            return (
                CaseStatus::Failed,
                format!("expected verdict {expected}. {headline}"),
            );
        }
        let property = violation.map(|violation| &violation.property);
        let length = violation.and_then(|violation| violation.length);
        let differences = [
            compare_field("property", self.property.as_ref(), property),
            compare_field("length", self.length, length),
            compare_field("states", self.states.map(u128::from), Some(result.states)),
            compare_field("depth", self.depth, result.depth),
            self.compare_properties(result),
            self.compare_dead_actions(result),
        ];
        // The walks of a stopped search give only an upper bound on the length of its violation.
        let expects_details = self.property.is_some()
            || self.length.is_some()
            || self.states.is_some()
            || self.depth.is_some();
        if self.walks.is_none()
            && result.simulation.is_some()
            && expects_details
            && self.length <= length
        {
            let message = format!(
                "the search did not finish, so only a random walk has a result. {headline}"
            );
            return (CaseStatus::Incomplete, message);
        }
        match differences.into_iter().flatten().join("; ") {
            text if text.is_empty() => (CaseStatus::Passed, headline),
            text => (CaseStatus::Failed, format!("{text}. {headline}")),
        }
    }
}

fn compare_field<T: PartialEq + std::fmt::Debug>(
    name: &str,
    expected: Option<T>,
    actual: Option<T>,
) -> Option<String> {
    match (expected?, actual) {
        (expected, Some(actual)) if expected == actual => None,
        (expected, Some(actual)) => Some(format!("expected {name} {expected:?}, found {actual:?}")),
        (expected, None) => Some(format!("expected {name} {expected:?}, found none")),
    }
}
