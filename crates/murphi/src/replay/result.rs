//! What a replay shows.

use std::fmt::{self, Display, Formatter};

use fleetcheck_model::Instance;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    /// The source-level path of each scalar of a state.
    pub field_names: Vec<String>,
    /// The start state, then one step per rule firing, as far as the schedule applies.
    pub steps: Vec<ReplayStep>,
    pub outcome: ReplayOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayStep {
    pub instance: Instance,
    /// For the start state, the fields that it defines.
    pub changes: Vec<Change>,
    /// The state after the step. A step that fails leaves the state unchanged.
    pub state: Vec<Scalar>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Index into [`Replay::field_names`].
    pub field: usize,
    pub before: Scalar,
    pub after: Scalar,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scalar {
    Undefined,
    Boolean(bool),
    Integer(i64),
    /// An enum member or a scalarset value.
    Symbol(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplayOutcome {
    /// The violation that the schedule claims occurs.
    Reproduced(Violation),
    /// It does not, but the path violates something else.
    OtherViolation(Violation),
    /// Step 0 is the start state.
    NotApplicable { step: usize, reason: String },
    /// Every step applies, and the claimed violation does not occur.
    Gone,
    /// The model lacks the claimed property, or a limit was reached.
    Undecided { reason: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ViolationKind {
    Invariant,
    Liveness,
    Deadlock,
    Failure,
    Cover,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// The name of the property, `deadlock`, or the message of the run-time failure.
    pub property: String,
    /// The ruleset parameters of the property, or of the step that fails.
    pub parameters: Vec<(String, String)>,
    pub line: Option<u32>,
    /// Rule firings up to the violation.
    pub length: usize,
    /// The run-time failure in an invariant, or the extent of the search for a liveness property.
    pub detail: Option<String>,
}

impl Display for Scalar {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        match self {
            Self::Undefined => formatter.pad("undefined"),
            Self::Boolean(value) => value.fmt(formatter),
            Self::Integer(value) => value.fmt(formatter),
            Self::Symbol(name) => formatter.pad(name),
        }
    }
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let property = &self.property;
        match self.kind {
            ViolationKind::Invariant => write!(formatter, "invariant {property:?} is violated"),
            ViolationKind::Liveness => {
                write!(formatter, "liveness property {property:?} is violated")
            }
            ViolationKind::Deadlock => write!(formatter, "deadlock"),
            ViolationKind::Failure => write!(formatter, "run-time failure {property:?}"),
            ViolationKind::Cover => write!(formatter, "cover {property:?} is hit"),
        }?;
        for (index, (name, value)) in self.parameters.iter().enumerate() {
            let separator = if index == 0 { " for" } else { "," };
            write!(formatter, "{separator} {name} = {value}")?;
        }
        write!(formatter, " at step {}", self.length)
    }
}

impl Display for ReplayOutcome {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        match self {
            Self::Reproduced(violation) => write!(formatter, "reproduced: {violation}"),
            Self::OtherViolation(violation) => {
                write!(formatter, "a different violation occurs: {violation}")
            }
            Self::NotApplicable { step, reason } => {
                write!(formatter, "step {step} no longer applies: {reason}")
            }
            Self::Gone => write!(formatter, "every step applies, and the violation is gone"),
            Self::Undecided { reason } => write!(formatter, "undecided: {reason}"),
        }
    }
}
