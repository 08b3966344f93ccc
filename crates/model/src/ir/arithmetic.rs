//! Integer operators, their interval semantics, and their constructors.

use super::{Effects, Expr, Interval, Kind};
use crate::FailureId;

/// A binary operator on `i64`. The first five fail on overflow and on division by zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operator {
    Add,
    Subtract,
    Multiply,
    /// Truncates toward zero.
    Divide,
    /// Takes the sign of the dividend. `i64::MIN % -1` fails.
    Remainder,
    BitAnd,
    BitOr,
    BitXor,
    /// Uses the low 6 bits of the amount, and discards the bits that are shifted out.
    ShiftLeft,
    /// Arithmetic. Uses the low 6 bits of the amount.
    ShiftRight,
    Equal,
    NotEqual,
    Less,
    LessEqual,
    Greater,
    GreaterEqual,
}

impl Operator {
    /// Returns `None` if the operation fails.
    pub fn evaluate(self, left: i64, right: i64) -> Option<i64> {
        Some(match self {
            Self::Add => left.checked_add(right)?,
            Self::Subtract => left.checked_sub(right)?,
            Self::Multiply => left.checked_mul(right)?,
            Self::Divide => left.checked_div(right)?,
            Self::Remainder => left.checked_rem(right)?,
            Self::BitAnd => left & right,
            Self::BitOr => left | right,
            Self::BitXor => left ^ right,
            Self::ShiftLeft => left << (right & 63),
            Self::ShiftRight => left >> (right & 63),
            Self::Equal => (left == right).into(),
            Self::NotEqual => (left != right).into(),
            Self::Less => (left < right).into(),
            Self::LessEqual => (left <= right).into(),
            Self::Greater => (left > right).into(),
            Self::GreaterEqual => (left >= right).into(),
        })
    }

    /// Returns the comparison with the opposite result, or `None` for other operators.
    pub fn negate_comparison(self) -> Option<Self> {
        Some(match self {
            Self::Equal => Self::NotEqual,
            Self::NotEqual => Self::Equal,
            Self::Less => Self::GreaterEqual,
            Self::LessEqual => Self::Greater,
            Self::Greater => Self::LessEqual,
            Self::GreaterEqual => Self::Less,
            _ => return None,
        })
    }

    /// Returns the operator that gives the same result with the operands exchanged, if there is one.
    pub fn swap_operands(self) -> Option<Self> {
        Some(match self {
            Self::Add | Self::Multiply | Self::Equal | Self::NotEqual => self,
            Self::Less => Self::Greater,
            Self::LessEqual => Self::GreaterEqual,
            Self::Greater => Self::Less,
            Self::GreaterEqual => Self::LessEqual,
            _ => return None,
        })
    }

    /// Returns a superset of the results for operands in the non-empty intervals `left` and
    /// `right`, and whether the operation may fail. Narrower operands never give a wider result: the
    /// optimizer narrows operands after the range checks on the result have been dropped.
    pub fn evaluate_range(self, left: Interval, right: Interval) -> (Interval, bool) {
        if let (Some(left), Some(right)) = (left.get_constant(), right.get_constant()) {
            let result = self.evaluate(left, right);
            return (
                result.map_or(Interval::EMPTY, Interval::from_value),
                result.is_none(),
            );
        }
        let is_natural = left.low >= 0 && right.low >= 0;
        let range = match self {
            Self::Divide | Self::Remainder => return self.evaluate_division_range(left, right),
            Self::BitAnd if is_natural => Interval::new(0, left.high.min(right.high)),
            Self::BitOr | Self::BitXor if is_natural => Interval::new(
                0,
                i64::MAX >> ((left.high | right.high).leading_zeros() - 1),
            ),
            Self::ShiftRight => left.join(Interval::from_value(0)),
            Self::BitAnd | Self::BitOr | Self::BitXor | Self::ShiftLeft => Interval::FULL,
            Self::Equal | Self::NotEqual if left.intersect(right).is_empty() => {
                Interval::from_value((self == Self::NotEqual).into())
            }
            Self::Equal | Self::NotEqual => Interval::BOOLEAN,
            _ => return self.evaluate_corners(left, right),
        };
        (range, false)
    }

    /// Bounds an operator that is monotonic in each operand.
    fn evaluate_corners(self, left: Interval, right: Interval) -> (Interval, bool) {
        let mut range = Interval::EMPTY;
        for left in [left.low, left.high] {
            for right in [right.low, right.high] {
                match self.evaluate(left, right) {
                    Some(value) => range = range.join(Interval::from_value(value)),
                    None => return (Interval::FULL, true),
                }
            }
        }
        (range, false)
    }

    fn evaluate_division_range(self, left: Interval, right: Interval) -> (Interval, bool) {
        let can_fail = right.contains(0) || (left.low == i64::MIN && right.contains(-1));
        let up_to_dividend = left.join(Interval::from_value(0));
        let range = match self {
            _ if right.get_constant() == Some(0) => Interval::EMPTY,
            Self::Remainder if right.low >= 0 => {
                up_to_dividend.intersect(Interval::new(1 - right.high, right.high - 1))
            }
            Self::Remainder => up_to_dividend,
            _ if !can_fail => self.evaluate_corners(left, right).0,
            _ if right.low >= 0 => up_to_dividend,
            _ => Interval::FULL,
        };
        (range, can_fail)
    }
}

impl Expr {
    /// Applies an operator that may fail.
    pub fn arithmetic(operator: Operator, left: Self, right: Self, failure: FailureId) -> Self {
        Self::build_binary(operator, left, right, Some(failure))
    }

    /// Applies an operator that cannot fail on the ranges of `left` and `right`, such as a
    /// comparison or a bitwise operator.
    pub fn binary(operator: Operator, left: Self, right: Self) -> Self {
        Self::build_binary(operator, left, right, None)
    }

    /// Adds a constant. No value in the range of `self` may overflow.
    pub fn add_constant(self, addend: i64) -> Self {
        Self::binary(Operator::Add, self, Self::constant(addend))
    }

    /// Has the value of `self`, and fails unless that lies in `allowed`.
    pub fn check_range(self, allowed: Interval, failure: FailureId) -> Self {
        if self.get_range().is_subset(allowed) {
            return self;
        }
        let range = self.get_range().intersect(allowed);
        if range.is_empty() {
            return Self::sequence([self, Self::fail(failure)]);
        }
        Self::new(Kind::Check(self, allowed, failure), range, Effects::FAIL)
    }

    pub(super) fn build_binary(
        operator: Operator,
        left: Self,
        right: Self,
        failure: Option<FailureId>,
    ) -> Self {
        if left.is_divergent() || right.is_divergent() {
            return Self::sequence([left, right]);
        }
        let (range, can_fail) = operator.evaluate_range(left.get_range(), right.get_range());
        if let (true, Some(failure)) = (can_fail, failure) {
            if range.is_empty() {
                return Self::sequence([left, right, Self::fail(failure)]);
            }
            let kind = Kind::Binary(operator, left, right, Some(failure));
            return Self::new(kind, range, Effects::FAIL);
        }
        assert!(!can_fail, "{operator:?} may fail, so it needs a failure");
        if let Some(value) = range.get_constant() {
            return Self::sequence([left, right, Self::constant(value)]);
        }
        let folded = match (left.get_constant(), right.get_constant()) {
            (_, Some(value)) => left.fold_constant(operator, value),
            (Some(value), _) => operator
                .swap_operands()
                .map(|swapped| Self::binary(swapped, right.clone(), Self::constant(value))),
            _ => Self::cancel_addends(operator, &left, &right),
        };
        folded.unwrap_or_else(|| {
            Self::new(
                Kind::Binary(operator, left, right, None),
                range,
                Effects::empty(),
            )
        })
    }

    /// Returns the term and the constant of a sum that cannot overflow.
    pub fn split_sum(&self) -> Option<(&Self, i64)> {
        match self.get_kind() {
            Kind::Binary(Operator::Add, term, addend, None) => Some((term, addend.get_constant()?)),
            _ => None,
        }
    }

    /// Compares two values of one type by their codes.
    fn cancel_addends(operator: Operator, left: &Self, right: &Self) -> Option<Self> {
        operator.negate_comparison()?;
        let ((left, left_addend), (right, right_addend)) = (left.split_sum()?, right.split_sum()?);
        (left_addend == right_addend).then(|| Self::binary(operator, left.clone(), right.clone()))
    }

    /// Simplifies `self operator value`, which cannot fail. Constants move out of sums, so that a
    /// comparison with a constant works on the stored code.
    fn fold_constant(&self, operator: Operator, value: i64) -> Option<Self> {
        match (operator, value) {
            (Operator::Add, 0) | (Operator::Multiply | Operator::Divide, 1) => {
                return Some(self.clone());
            }
            (Operator::Subtract, _) => {
                return Some(self.clone().add_constant(value.checked_neg()?));
            }
            _ => {}
        }
        let (term, addend) = self.split_sum()?;
        if operator == Operator::Add {
            return Some(term.clone().add_constant(addend.checked_add(value)?));
        }
        operator.negate_comparison()?;
        Some(Self::binary(
            operator,
            term.clone(),
            Self::constant(value.checked_sub(addend)?),
        ))
    }
}
