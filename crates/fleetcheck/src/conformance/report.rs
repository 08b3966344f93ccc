//! The result of `fleetcheck test`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use fleetcheck_job::{Divergence, ExecutedStep, StepStatus, TestOutcome};
use itertools::Itertools;
use serde::Serialize;

use crate::output::facts::format_facts;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum TestStatus {
    #[default]
    Passed,
    Diverged,
    /// The implementation takes every step of a counterexample.
    Reproduced,
    NotReproduced,
    /// The adapter has skipped what would decide.
    Undecided,
}

#[derive(Debug, Default, Serialize)]
pub struct StepCounts {
    pub taken: u64,
    pub refused: u64,
    pub skipped: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct TestReport {
    pub outcome: TestStatus,
    pub trace_count: usize,
    pub rules: BTreeMap<String, StepCounts>,
    pub divergence: Option<Divergence>,
    /// The steps of the divergence, or of the only trace.
    pub trace: Vec<ExecutedStep>,
    pub trace_file: Option<PathBuf>,
    pub rules_never_taken: Vec<String>,
    pub variables_never_reported: Vec<String>,
    /// The guards whose steps were not tried.
    pub bounds: Vec<String>,
    pub mutant_count: usize,
    /// The mutants that a generated trace tells from the model.
    pub distinguished_count: usize,
    #[serde(skip)]
    pub reported_variables: BTreeSet<usize>,
}

impl TestReport {
    pub fn add_outcome(&mut self, outcome: &TestOutcome) {
        self.trace_count += 1;
        self.reported_variables.extend(&outcome.reported_variables);
        for step in outcome.steps.iter().skip(1) {
            let counts = self.rules.entry(step.step.rule.clone()).or_default();
            *match step.status {
                StepStatus::Taken => &mut counts.taken,
                StepStatus::Refused => &mut counts.refused,
                StepStatus::Skipped => &mut counts.skipped,
            } += 1;
        }
    }

    pub fn count_steps(&self, select: fn(&StepCounts) -> u64) -> u64 {
        self.rules.values().map(select).sum()
    }

    /// `command` runs the saved trace again.
    pub fn format_text(&self, model_file: &str, command: Option<String>) -> String {
        let step_number = self.trace.len().saturating_sub(1);
        let cause = self.divergence.as_ref().map(|it| it.message.as_str());
        let (taken, refused) = (
            self.count_steps(|it| it.taken),
            self.count_steps(|it| it.refused),
        );
        let headline = match self.outcome {
            TestStatus::Passed => format!(
                "Passed: {} traces, with {taken} steps taken and {refused} refused",
                self.trace_count
            ),
            TestStatus::Diverged => format!(
                "Diverged at step {step_number}: {}",
                cause.unwrap_or_default()
            ),
            TestStatus::Reproduced => {
                "Reproduced: the implementation takes every step of the counterexample".to_owned()
            }
            TestStatus::NotReproduced => format!(
                "Not reproduced: at step {step_number}, {}",
                cause.unwrap_or("the implementation agrees with the model")
            ),
            TestStatus::Undecided => {
                "Undecided: the adapter has skipped steps, or the model has none of them".to_owned()
            }
        };
        let format_step = |(index, it): (usize, &ExecutedStep)| {
            let bindings = it
                .step
                .parameters
                .iter()
                .chain(&it.step.choice)
                .map(|(name, value)| format!("{name} = {value}"))
                .join(", ");
            let parameters = if bindings.is_empty() {
                bindings
            } else {
                format!(" ({bindings})")
            };
            let status = match it.status {
                StepStatus::Taken => "",
                StepStatus::Refused => "  refused",
                StepStatus::Skipped => "  skipped",
            };
            format!(
                "{index:>3}. {:?}{parameters}  {model_file}:{}{status}",
                it.step.rule, it.line
            )
        };
        let mutants = format!(
            "the traces tell {} of {} from the model",
            self.distinguished_count, self.mutant_count
        );
        let facts = [
            ("mutants", vec![mutants]),
            ("never taken", self.rules_never_taken.clone()),
            ("never reported", self.variables_never_reported.clone()),
            ("bounds, not tried", self.bounds.clone()),
        ];
        let sections = [
            headline,
            self.trace.iter().enumerate().map(format_step).join("\n"),
            if self.trace.is_empty() {
                format_facts(&facts)
            } else {
                String::new()
            },
            command
                .map(|it| format!("To run it again:\n  {it}"))
                .unwrap_or_default(),
        ];
        sections
            .into_iter()
            .filter(|it| !it.is_empty())
            .join("\n\n")
    }
}
