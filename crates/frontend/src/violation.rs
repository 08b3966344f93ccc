//! A violation and its trace, as results hold them.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::{Selector, Value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PropertyKind {
    #[default]
    Invariant,
    Liveness,
    Cover,
    Deadlock,
    /// An `assert` or `error` statement, an undefined read or a range error.
    Assertion,
    /// The cover of `--witness` was hit.
    Witness,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: PropertyKind,
    /// The name of the property, or the message of the run-time error.
    pub property: String,
    /// The invariant is the safety part of a TLA+ `PROPERTY` that constrains the initial states or
    /// the steps, such as a refinement.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_safety_part: bool,
    pub parameters: Vec<Binding>,
    /// The imported file that `line` is in; `None` is the model file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    pub line: Option<u32>,
    /// The run-time error in an invariant, or how a liveness violation was confirmed.
    pub detail: Option<String>,
    /// Rule firings. `None` for a cover that was never hit, which has no schedule.
    pub length: Option<usize>,
    /// `Some(false)` if random walks found the schedule, so that a shorter one may exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_shortest: Option<bool>,
    /// For a lasso, the index into `trace` of the state that the last step returns to. If it is
    /// the last index, that state stutters forever.
    #[serde(default)]
    pub loop_start: Option<usize>,
    /// The trace violates a temporal property whatever follows it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_finite_prefix: bool,
    /// The conjunct, the step of an action or the fairness condition of the property that is false.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub causes: Vec<Cause>,
    /// Why a liveness property is violated.
    #[serde(default)]
    pub explanation: Option<Explanation>,
    /// The content of the schedule file.
    pub schedule: Option<String>,
    /// The start state, then one step per rule firing.
    pub trace: Vec<TraceStep>,
    /// The source text of the property and of the rules in `trace`, by first line.
    pub sources: BTreeMap<u32, String>,
    /// The same for each imported file.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub module_sources: BTreeMap<String, BTreeMap<u32, String>>,
}

/// A parameter or a constant, and its value as source text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    pub name: String,
    pub value: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceStep {
    pub rule: String,
    pub parameters: Vec<Binding>,
    /// The values of `parameters`.
    #[serde(default)]
    pub arguments: Vec<Value>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    pub line: u32,
    /// The value of the rule's first parameter that names a process, or else the first word of its
    /// name.
    pub actor: String,
    /// The fields that the step changed. The start state lists every field of the trace.
    pub changes: Vec<Change>,
}

/// A state field, such as `workers[1].phase`, and its values as source text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub field: String,
    pub before: String,
    pub after: String,
    /// How the field changed, if it is a set before and after the step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub elements: Option<ElementChanges>,
    /// The structured form of `field`.
    #[serde(default)]
    pub path: Vec<Selector>,
    /// The structured form of `after`.
    #[serde(default)]
    pub value: Value,
}

/// The elements that a step adds to a set and removes from it, as source text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ElementChanges {
    pub added: Vec<String>,
    pub removed: Vec<String>,
}

/// A part of a property that is false.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    pub description: String,
    /// The imported file that `line` is in; `None` is the model file.
    pub file: Option<String>,
    pub line: u32,
}

/// What never happens in the loop of a lasso, or in the states that a stranded state leads to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Explanation {
    /// The states in which the interpreter evaluated the guards.
    pub state_count: usize,
    /// Whether the rules of `disabled_rules` are known to be disabled in all of those states, and
    /// not only in the `state_count` that the interpreter visited.
    pub is_exhaustive: bool,
    /// Those whose instances share the property's parameters come first.
    pub disabled_rules: Vec<RuleGroup>,
    /// The rules that could change a state of the loop, but that the loop never takes.
    pub untaken_rules: Vec<RuleGroup>,
}

/// Instances of one rule that are idle for the same cause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleGroup {
    pub rule: String,
    pub file: Option<String>,
    /// The line of `conjunct`, or else of the rule.
    pub line: u32,
    /// The conjunct of the guard that is false wherever the conjuncts before it hold.
    pub conjunct: Option<String>,
    /// The parameters of the first few instances.
    pub instances: Vec<Vec<Binding>>,
    pub instance_count: usize,
    /// The last step of the trace that disabled one of the instances, other than by running it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disabling_step: Option<usize>,
    /// A heuristic selects at most one of the disabled groups.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_likely_cause: bool,
}

impl Violation {
    /// Whether the search stopped at this violation, before it had expanded every state.
    pub fn has_stopped_search(&self) -> bool {
        self.is_finite_prefix || !matches!(self.kind, PropertyKind::Liveness | PropertyKind::Cover)
    }

    /// Returns the source text that starts on `line` of `file`.
    pub fn get_source(&self, file: Option<&str>, line: u32) -> Option<&str> {
        let sources = file.map_or(Some(&self.sources), |file| self.module_sources.get(file));
        sources?.get(&line).map(String::as_str)
    }
}

/// Returns the state after each step of `trace`, as a [`Value::Record`] of the variables.
pub fn list_states(trace: &[TraceStep]) -> impl Iterator<Item = Value> {
    (trace.iter().enumerate()).scan(Value::Record(Vec::new()), |state, (index, step)| {
        for change in &step.changes {
            state.store_field(&change.path, change.value.clone(), index == 0);
        }
        Some(state.clone())
    })
}

impl Display for Binding {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "{} = {}", self.name, self.value)
    }
}

impl From<(String, String)> for Binding {
    fn from((name, value): (String, String)) -> Self {
        Self { name, value }
    }
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let property = &self.property;
        match self.kind {
            PropertyKind::Invariant if self.is_safety_part => {
                write!(formatter, "property {property:?} is violated")
            }
            PropertyKind::Invariant => write!(formatter, "invariant {property:?} is violated"),
            PropertyKind::Liveness => {
                write!(formatter, "liveness property {property:?} is violated")
            }
            PropertyKind::Deadlock => write!(formatter, "deadlock"),
            PropertyKind::Assertion => write!(formatter, "run-time failure {property:?}"),
            PropertyKind::Witness => write!(formatter, "cover {property:?} is hit"),
            PropertyKind::Cover => write!(formatter, "cover {property:?} is never hit"),
        }?;
        if !self.parameters.is_empty() {
            write!(
                formatter,
                " for {}",
                itertools::join(&self.parameters, ", ")
            )?;
        }
        (self.length).map_or(Ok(()), |length| write!(formatter, " at step {length}"))
    }
}
