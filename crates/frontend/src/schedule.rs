//! The schedule file: a path from a start state and the violation that it leads to.
//!
//! The JSON text depends only on the model, its configuration, the options and the path. It holds
//! no file name, line number, time or node count.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader, Read};

use fleetcheck_model::{CancellationToken, DeadlockMode};
use serde::{Deserialize, Serialize};

use crate::Environment;

/// The version of the schedule format that this checker reads and writes.
pub(crate) const SCHEDULE_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub version: u32,
    /// The overrides of `const` declarations, as source text.
    pub constants: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub environment: Environment,
    /// The lines of the TLA+ configuration. Schedules of version 0.1.0 lack them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub config: Option<Vec<String>>,
    /// The `--deadlock` option of the run, if it was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadlock: Option<DeadlockMode>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_liveness: bool,
    /// The TLA+ predicate of `--witness`, if `violation` is a failure, which may be one of that predicate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness: Option<String>,
    pub violation: Claim,
    pub start_state: Reference,
    pub steps: Vec<Reference>,
    /// The variables and record fields that occur in the states of the path.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub field_names: BTreeSet<String>,
}

/// What happens at the end of a schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Claim {
    /// The invariant is false, or fails, in the last state.
    Invariant(Reference),
    /// No state that satisfies the property is reachable from the last state.
    Liveness(Reference),
    /// The steps from index `loop_start` on return to the state before them, and repeating them
    /// forever is fair and violates the property. With no such step, the last state stutters.
    Lasso {
        property: Reference,
        loop_start: usize,
    },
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

/// Identifies an instance of a start state, rule or property.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reference {
    pub name: String,
    /// Index among the declarations with this name.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub occurrence: usize,
    /// A checksum of the source text, if the name is shared or generated. It finds the declaration
    /// again after others were inserted before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<String>,
    /// A checksum of the names of the rules that are disjuncts of this one, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nested_checksum: Option<String>,
    /// Parameter values. A parameter that shadows another has `'` appended to its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, String>,
    /// If the instance has several successors, the values of the variables in which they differ.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub choice: BTreeMap<String, String>,
    /// A checksum of the state after the step, unless the step fails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_checksum: Option<String>,
    /// A checksum of the paths of the fields that the step changes, or that a start state has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fields_checksum: Option<String>,
}

fn is_zero(value: &usize) -> bool {
    *value == 0
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    #[error("invalid schedule: {}", .0.replace(char::is_control, "\u{fffd}"))]
    Malformed(String),
    #[error(
        "the schedule has format version {0}, but this checker reads only version {SCHEDULE_VERSION}"
    )]
    UnknownVersion(u64),
}

struct StoppableReader<'a> {
    bytes: &'a [u8],
    stop: &'a CancellationToken,
}

impl Read for StoppableReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.stop.is_cancelled() {
            true => Err(io::Error::other("interrupted")),
            false => self.bytes.read(buffer),
        }
    }
}

impl Schedule {
    /// Reads a schedule file, which may start with a UTF-8 byte order mark.
    pub fn parse_json(bytes: &[u8]) -> Result<Self, ScheduleError> {
        Self::parse_json_until(bytes, &CancellationToken::default())
    }

    /// As [`Self::parse_json`], but fails once `stop` is cancelled. The steps can need many times the memory
    /// of their text.
    pub fn parse_json_until(bytes: &[u8], stop: &CancellationToken) -> Result<Self, ScheduleError> {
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
        let reader = BufReader::new(StoppableReader { bytes, stop });
        let schedule: Self = serde_json::from_reader(reader).map_err(describe_error)?;
        match schedule.violation {
            Claim::Lasso { loop_start, .. } if loop_start > schedule.steps.len() => {
                let step_count = schedule.steps.len();
                Err(ScheduleError::Malformed(format!(
                    "loop_start is {loop_start}, but there are only {step_count} steps"
                )))
            }
            _ => Ok(schedule),
        }
    }

    /// Returns the content of the schedule file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every map key is a string") + "\n"
    }
}
