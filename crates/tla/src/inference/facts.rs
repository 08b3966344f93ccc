//! What the inference knows about an expression.

use super::types::Type;
use crate::{Expr, Span, VariableId};

/// Where a formula depends on a hidden variable.
pub type HiddenRead = (Span, VariableId);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Facts<'a> {
    /// Covers the evaluations that do not fail.
    pub value_type: Type,
    /// A hidden variable on which the value depends.
    pub read: Option<HiddenRead>,
    /// The evaluation may fail, or report a missing key.
    pub is_partial: bool,
    /// The variables that the expression may denote, and whether each is primed.
    pub variables: Vec<(VariableId, bool)>,
    /// It always denotes the only one of those, unprimed.
    pub is_variable: bool,
    /// A constant expression without free locals that has the same value.
    pub constant: Option<&'a Expr>,
}

impl Facts<'_> {
    /// Describes a result that depends on `operands`, and fails only if one of them does.
    pub fn combine(value_type: Type, operands: &[Self]) -> Self {
        Self {
            value_type,
            read: operands.iter().find_map(|it| it.read),
            is_partial: operands.iter().any(|it| it.is_partial),
            ..Self::default()
        }
    }

    /// Describes the value of one of `alternatives`.
    pub fn join(alternatives: &[Self]) -> Self {
        let types = alternatives.iter().map(|it| it.value_type.clone());
        let mut variables = Vec::from_iter(alternatives.iter().flat_map(|it| it.variables.clone()));
        variables.sort_unstable();
        variables.dedup();
        Self {
            variables,
            ..Self::combine(Type::join_all(types), alternatives)
        }
    }

    /// Describes a part of this value, such as a bound variable, which is already evaluated.
    pub fn create_part(&self, value_type: Type) -> Self {
        Self {
            value_type,
            read: self.read,
            ..Self::default()
        }
    }
}
