//! The schedule file: a path from a start state and the violation that it leads to.
//!
//! The JSON text depends only on the model, the constant overrides and the path. It holds no file
//! name, line number, time or node count.

mod reference;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::TypedModel;
use crate::interpreter::{Declaration, Effect, Instantiation, Interpreter};
pub use reference::Reference;
pub(crate) use reference::{Catalog, Catalogs};

/// The version of the schedule format that this checker reads and writes.
const SCHEDULE_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub version: u32,
    /// The overrides of `const` declarations, as source text.
    pub constants: BTreeMap<String, String>,
    pub violation: Claim,
    pub start_state: Reference,
    pub steps: Vec<Reference>,
}

/// What happens at the end of a schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Claim {
    /// The invariant is false, or fails, in the last state.
    Invariant(Reference),
    /// No state that satisfies the property is reachable from the last state.
    Liveness(Reference),
    /// The last step fails, or a cover or liveness condition fails in the last state.
    Failure {
        message: String,
    },
    Deadlock {
        stuttering: bool,
    },
    /// The last step or the last state hits the cover.
    Cover(Reference),
}

/// A [`Claim`] in terms of indexes in source order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// An invariant instance.
    Invariant(u32),
    /// A liveness instance.
    Liveness(u32),
    Failure,
    Deadlock {
        stuttering: bool,
    },
    /// An entry of [`TypedModel::covers`].
    Cover(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    #[error("invalid schedule: {}", .0.replace(char::is_control, "\u{fffd}"))]
    Malformed(String),
    #[error(
        "the schedule has format version {0}, but this checker reads only version {SCHEDULE_VERSION}"
    )]
    UnknownVersion(u64),
    #[error("the model has no {kind} instance with index {index}")]
    UnknownIndex { kind: &'static str, index: u32 },
    #[error("the interpreter finds no run-time failure at the end of the path")]
    MissingFailure,
}

impl Schedule {
    /// Names a path that is given as indexes of a start state instance and of rule instances.
    pub fn from_indexes(
        model: &TypedModel,
        constants: BTreeMap<String, String>,
        target: Target,
        start_state: u32,
        rules: &[u32],
    ) -> Result<Self, ScheduleError> {
        let (interpreter, catalogs) = (Interpreter::new(model), Catalogs::new(model));
        let start_reference = name_instance(
            &catalogs.start_states,
            &interpreter.start_states,
            start_state,
        )?;
        let steps = (rules.iter())
            .map(|&rule| name_instance(&catalogs.rules, &interpreter.rules, rule))
            .collect::<Result<_, _>>()?;
        let violation = match target {
            Target::Invariant(index) => Claim::Invariant(name_instance(
                &catalogs.invariants,
                &interpreter.invariants,
                index,
            )?),
            Target::Liveness(index) => Claim::Liveness(name_instance(
                &catalogs.liveness,
                &interpreter.liveness,
                index,
            )?),
            Target::Failure => Claim::Failure {
                message: find_failure_message(&interpreter, start_state, rules)
                    .ok_or(ScheduleError::MissingFailure)?,
            },
            Target::Deadlock { stuttering } => Claim::Deadlock { stuttering },
            Target::Cover(index) if (index as usize) < model.covers.len() => {
                Claim::Cover(catalogs.covers.create_reference(index as usize, Vec::new()))
            }
            Target::Cover(index) => {
                return Err(ScheduleError::UnknownIndex {
                    kind: "cover",
                    index,
                });
            }
        };
        Ok(Self {
            version: SCHEDULE_VERSION,
            constants,
            violation,
            start_state: start_reference,
            steps,
        })
    }

    /// Reads a schedule file, which may start with a UTF-8 byte order mark.
    pub fn parse_json(bytes: &[u8]) -> Result<Self, ScheduleError> {
        #[derive(Deserialize)]
        struct VersionField {
            version: u64,
        }

        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        let describe_error = |error: serde_json::Error| ScheduleError::Malformed(error.to_string());
        let VersionField { version } = serde_json::from_slice(bytes).map_err(describe_error)?;
        if version != u64::from(SCHEDULE_VERSION) {
            return Err(ScheduleError::UnknownVersion(version));
        }
        serde_json::from_slice(bytes).map_err(describe_error)
    }

    /// Returns the content of the schedule file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every map key is a string") + "\n"
    }
}

fn name_instance<T: Declaration>(
    catalog: &Catalog,
    instances: &[Instantiation<T>],
    index: u32,
) -> Result<Reference, ScheduleError> {
    let instance = instances
        .get(index as usize)
        .ok_or(ScheduleError::UnknownIndex {
            kind: catalog.kind,
            index,
        })?;
    Ok(catalog.create_reference(
        instance.index,
        instance.describe_instance(catalog.model).parameters,
    ))
}

/// Runs a path of valid indexes, and returns the message of the failure that ends it.
fn find_failure_message(
    interpreter: &Interpreter,
    start_state: u32,
    rules: &[u32],
) -> Option<String> {
    let mut effect = interpreter
        .run_start_state(&interpreter.start_states[start_state as usize])
        .effect;
    for &rule in rules {
        let Effect::Fired(state) = effect else {
            return None;
        };
        effect = interpreter
            .fire_rule(&interpreter.rules[rule as usize], &state)
            .effect;
    }
    match effect {
        Effect::Failed(failure) => Some(failure.message),
        Effect::Fired(state) => Some(interpreter.list_failing_goals(&state).next()?.1.message),
        Effect::Disabled | Effect::Pruned => None,
    }
}
