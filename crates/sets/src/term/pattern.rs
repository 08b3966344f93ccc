//! The bits that a label must have for a term to differ from 0.
//!
//! Most guards and failure conditions test a field for equality, and most labels fail that test. A
//! pattern shows this without a memo lookup.

use fleetcheck_model::ir::Operator;

use super::{Shape, TermId, Terms};

#[derive(Clone, Copy, Debug)]
pub struct Pattern {
    mask: u32,
    /// A subset of `mask`.
    bits: u32,
}

impl Pattern {
    pub const ANY: Self = Self { mask: 0, bits: 0 };

    #[inline(always)]
    pub fn matches_label(self, label: u32) -> bool {
        label & self.mask == self.bits
    }

    /// Returns a pattern that matches at least the labels that both match.
    fn intersect(self, other: Self) -> Self {
        Self {
            mask: self.mask | other.mask,
            bits: self.bits | other.bits,
        }
    }

    /// Returns a pattern that matches at least the labels that either matches.
    fn unite(self, other: Self) -> Self {
        let mask = self.mask & other.mask & !(self.bits ^ other.bits);
        Self {
            mask,
            bits: self.bits & mask,
        }
    }
}

impl Terms {
    /// Returns the pattern of `shape`, whose highest layer is `layer`.
    pub(super) fn compute_pattern(&self, shape: Shape, layer: u16) -> Pattern {
        let get_pattern = |operand: TermId| match self.get_support(operand) {
            support if support.layer == layer => support.pattern,
            _ => Pattern::ANY,
        };
        let require_code = |field: u32, code: i64| {
            let position = self.get_position(field);
            Pattern {
                mask: position.mask,
                bits: (code as u32) << position.shift & position.mask,
            }
        };
        match shape {
            Shape::Field(field) if self.get_position(field).max_code == 1 => require_code(field, 1),
            Shape::Not(operand) if let Shape::Field(field) = self.get_shape(operand) => {
                require_code(field, 0)
            }
            Shape::Binary(Operator::Equal, left, right)
                if let (Shape::Field(field), Shape::Constant(code)) =
                    (self.get_shape(left), self.get_shape(right)) =>
            {
                require_code(field, code)
            }
            Shape::And(left, right) => get_pattern(left).intersect(get_pattern(right)),
            Shape::Or(left, right) => get_pattern(left).unite(get_pattern(right)),
            Shape::Guarded(guard, _) | Shape::Query(guard, _) => get_pattern(guard),
            _ => Pattern::ANY,
        }
    }
}
