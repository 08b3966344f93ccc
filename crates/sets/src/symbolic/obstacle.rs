//! Why a model cannot run on sets.

use fleetcheck_model::{Instance, LearningError};

use super::{MAX_FIELD_COUNT, MAX_TERM_DEPTH};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("the model has fewer than 2 fields")]
    TooFewFields,
    #[error("the model has {0} fields, and the limit is {MAX_FIELD_COUNT}")]
    TooManyFields(usize),
    #[error(
        "{name:?} in line {line} has a loop or recursion without a small static bound, or too much code"
    )]
    Untranslatable { name: String, line: u32 },
    #[error("the symmetry group has over {0} conjugacy classes, or over 2^128 elements")]
    LargeSymmetryGroup(usize),
    #[error("the symmetry permutes a scalarset within the elements of a multiset")]
    PermutedMultiset,
    #[error("the model has an expression that nests over {MAX_TERM_DEPTH} operations")]
    DeepTerm,
    #[error("{}", crate::SetError::LargeDecisionTrees)]
    LargeDecisionTrees,
    #[error("the run was stopped")]
    Stopped,
}

impl From<&Instance> for Obstacle {
    fn from(instance: &Instance) -> Self {
        Self::Untranslatable {
            name: instance.name.clone(),
            line: instance.line,
        }
    }
}

impl From<LearningError> for Obstacle {
    fn from(error: LearningError) -> Self {
        match error {
            LearningError::Stopped => Self::Stopped,
            LearningError::TooLarge => Self::LargeDecisionTrees,
        }
    }
}

pub fn check_field_count(field_count: usize) -> Result<(), Obstacle> {
    match field_count {
        0 | 1 => Err(Obstacle::TooFewFields),
        2..=MAX_FIELD_COUNT => Ok(()),
        _ => Err(Obstacle::TooManyFields(field_count)),
    }
}
