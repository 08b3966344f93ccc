//! Tests an implementation against a model, through an adapter. See `journal/design/conformance-tests.md`.

pub(crate) mod execution;
mod generation;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

pub use self::generation::{GenerationOptions, PlannedStep, TestPlan, generate_tests};
use crate::{Notation, Oracle, Reference, Value};

/// One line of a trace file. Any sequence of them that begins with a start state is a test.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestStep {
    pub rule: String,
    #[serde(default)]
    pub parameters: BTreeMap<String, Json>,
    /// If the instance has several successors, the intended values of the variables in which they differ.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub choice: BTreeMap<String, Json>,
}

impl From<&Reference> for TestStep {
    fn from(reference: &Reference) -> Self {
        let convert = |texts: &BTreeMap<String, String>| {
            (texts.iter())
                .map(|(name, text)| (name.clone(), text.as_str().into()))
                .collect()
        };
        Self {
            rule: reference.name.clone(),
            parameters: convert(&reference.parameters),
            choice: convert(&reference.choice),
        }
    }
}

/// A wrong implementation that the tests should tell from the model.
pub struct TestMutant<'a> {
    pub oracle: &'a dyn Oracle,
    /// The indexes of the rules that may differ.
    pub rules: &'a BTreeSet<usize>,
    pub role: MutantRole,
}

/// What a step that the model refuses, and that the mutant takes, means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MutantRole {
    /// The implementation must refuse it too.
    Guard,
    /// It only exceeds a bound of the model, so it is never tried.
    Bound,
    /// Nothing.
    Effect,
}

pub struct TestContext<'a> {
    pub mutants: &'a [TestMutant<'a>],
    /// The trace is a counterexample: each `choice` is binding, and every refused step is tried.
    pub is_schedule: bool,
    pub allows_partial_objects: bool,
}

/// Sends a request to the adapter, and returns its reply.
pub type Exchange<'a> = &'a mut dyn FnMut(&Json) -> Result<String, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum StepStatus {
    Taken,
    Refused,
    Skipped,
}

#[derive(Clone, Debug, Serialize)]
pub struct ExecutedStep {
    #[serde(flatten)]
    pub step: TestStep,
    pub status: StepStatus,
    pub line: u32,
}

#[derive(Clone, Debug, Default)]
pub struct TestOutcome {
    /// The steps that the adapter has received.
    pub steps: Vec<ExecutedStep>,
    /// Of the last step.
    pub divergence: Option<Divergence>,
    pub reported_variables: BTreeSet<usize>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Divergence {
    pub kind: DivergenceKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum DivergenceKind {
    /// The implementation takes a step that the model refuses.
    Taken,
    /// It refuses one that the model takes.
    Refused,
    State,
}

/// Returns `value` as a log for `validate` would have it.
fn convert_value(value: &Value, notation: Notation) -> Json {
    let convert = |value| convert_value(value, notation);
    let format_key = |key: &Value| match key {
        Value::String(text) => text.to_string(),
        _ => key.format_text(notation),
    };
    crate::value::grow_stack(|| match value {
        Value::Undefined => Json::Null,
        Value::Boolean(value) => (*value).into(),
        Value::Integer(value) => (*value).into(),
        Value::String(text) | Value::Symbol(text) => (**text).into(),
        Value::Sequence(items) | Value::Set(items) => items.iter().map(convert).collect(),
        Value::Record(fields) => fields
            .iter()
            .map(|(name, it)| (&**name, convert(it)))
            .collect(),
        Value::Map(entries) => entries
            .iter()
            .map(|(key, it)| (format_key(key), convert(it)))
            .collect(),
    })
}

fn convert_bindings<'a>(
    bindings: impl IntoIterator<Item = (&'a String, &'a Value)>,
    notation: Notation,
) -> BTreeMap<String, Json> {
    let convert = |(name, value): (&String, _)| (name.clone(), convert_value(value, notation));
    bindings.into_iter().map(convert).collect()
}

/// Returns the smallest subsequence of the steps of `outcome`, with its first, on which `run_test` still diverges.
pub fn shrink_test<E>(
    mut outcome: TestOutcome,
    mut run_test: impl FnMut(&[TestStep]) -> Result<TestOutcome, E>,
) -> Result<TestOutcome, E> {
    let mut chunk_length = outcome.steps.len() / 2;
    while chunk_length > 0 {
        let (previous_length, mut end) = (outcome.steps.len(), outcome.steps.len());
        while end > chunk_length {
            let mut steps = Vec::from_iter(outcome.steps.iter().map(|it| it.step.clone()));
            steps.drain(end - chunk_length..end);
            let shorter = run_test(&steps)?;
            if shorter.divergence.is_some() {
                outcome = shorter;
            }
            end = (end - 1).min(outcome.steps.len());
        }
        chunk_length = match chunk_length {
            1 if outcome.steps.len() < previous_length => 2,
            2..=4 => chunk_length - 1,
            _ => chunk_length / 2,
        };
    }
    Ok(outcome)
}
