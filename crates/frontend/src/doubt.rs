//! Reasons why a search without a violation may not verify what the user meant.

use std::fmt;

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, IntoStaticStr, VariantArray};

/// Begins a remark of a search that holds a [`Doubt`].
const REMARK_PREFIX: &str = "doubt: ";

/// The name of a doubt, as `--allow` takes it. Saved runs hold these names, so none is ever removed.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Display,
    EnumString,
    IntoStaticStr,
    VariantArray,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum DoubtName {
    StaleTranslation,
    IneffectiveInput,
    JavaOperator,
    Symmetry,
    View,
    ConstrainedLiveness,
    MissingKey,
    UnchangedConflict,
    PartialObject,
    EarlyExit,
    Possibility,
    MultisetOrder,
    RandomSample,
}

impl DoubtName {
    pub const ALL: &[Self] = Self::VARIANTS;

    /// Returns the clause that follows "assuming that" in the headline of a verdict.
    pub fn describe_assumption(self) -> &'static str {
        match self {
            Self::StaleTranslation => "the PlusCal translation is the intended one",
            Self::IneffectiveInput => "the constants have the intended effect",
            Self::JavaOperator => "the operators that TLC runs in Java have the intended values",
            Self::Symmetry => "the SYMMETRY holds",
            Self::View => "the VIEW hides no violation",
            Self::ConstrainedLiveness => "the constraints hide no liveness violation",
            Self::MissingKey => "an EXCEPT outside the domain is meant to change nothing",
            Self::EarlyExit => "the states that TLCSet(\"exit\") has left unexplored do not matter",
            Self::Possibility => "the predicates of _POSSIBLE are possible",
            Self::MultisetOrder => "the order of the elements of a multiset does not matter",
            Self::RandomSample => "the random sample represents all choices",
            Self::PartialObject => "an object of the log omits keys on purpose",
            Self::UnchangedConflict => {
                "an UNCHANGED of a changed variable is meant to exclude the step"
            }
        }
    }
}

/// A front end lists those that it knows before the search in [`Outline::doubts`](crate::Outline).
/// A lowered model reports the others as [remarks](Self::encode_remark).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Doubt {
    pub name: DoubtName,
    pub file: String,
    /// 1-based.
    pub line: u32,
    pub message: String,
    /// The only property that the doubt concerns, unless it concerns all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub property: Option<String>,
    /// The run's `--allow` has `name`. The run sets this.
    #[serde(default)]
    pub is_allowed: bool,
}

impl Doubt {
    pub fn new(name: DoubtName, file: &str, line: u32, message: impl Into<String>) -> Self {
        Self {
            name,
            file: file.to_owned(),
            line,
            message: message.into(),
            property: None,
            is_allowed: false,
        }
    }

    /// Returns the form for [`Expander::take_remarks`](fleetcheck_model::Expander::take_remarks).
    pub fn encode_remark(&self) -> String {
        let json = serde_json::to_string(self).expect("a doubt is serializable");
        format!("{REMARK_PREFIX}{json}")
    }

    /// Returns `None` for a `remark` that holds no doubt.
    pub fn decode_remark(remark: &str) -> Option<Self> {
        let json = remark.strip_prefix(REMARK_PREFIX)?;
        Some(serde_json::from_str(json).expect("all members of a search have one build"))
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (name, file, line) = (self.name, &self.file, self.line);
        write!(formatter, "{file}:{line}: {} [{name}]", self.message)
    }
}
