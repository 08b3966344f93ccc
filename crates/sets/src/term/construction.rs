//! Constructors that simplify. The more residuals they make equal, the more work is shared.

use fleetcheck_model::ir::{Interval, Operator};

use super::{IMMEDIATE, Shape, TermId, Terms};

impl Terms {
    #[inline]
    pub fn create_term(&self, shape: Shape) -> TermId {
        match shape {
            Shape::Constant(value) => self.create_constant(value),
            Shape::Field(field) => {
                let max_code = self.get_position(field).max_code;
                self.intern_term(shape, Interval::new(0, max_code.into()))
            }
            Shape::Binary(operator, left, right) => self.create_binary(operator, left, right),
            Shape::Not(operand) => self.negate_term(operand),
            Shape::And(left, right) => self.conjoin_terms(left, right),
            Shape::Or(left, right) => self.disjoin_terms(left, right),
            Shape::Select(test, then, other) => self.create_select(test, then, other),
            Shape::Write(field, value, rest) if self.get_shape(value) == Shape::Field(field) => {
                rest
            }
            Shape::Guarded(TermId::FALSE, _) | Shape::Query(TermId::FALSE, _) => TermId::FALSE,
            Shape::Guarded(guard, TermId::TRUE) => guard,
            Shape::Write(..) | Shape::Guarded(..) | Shape::Query(..) => {
                self.intern_term(shape, Interval::FULL)
            }
        }
    }

    #[inline]
    pub fn create_constant(&self, value: i64) -> TermId {
        match u32::try_from(value) {
            Ok(code) if code < IMMEDIATE => TermId::from_code(code),
            _ => self.intern_term(Shape::Constant(value), Interval::from_value(value)),
        }
    }

    /// Returns the guard and the writes of `action`.
    pub fn split_action(&self, action: TermId) -> (TermId, TermId) {
        match self.get_shape(action) {
            Shape::Guarded(guard, writes) => (guard, writes),
            _ => (action, TermId::TRUE),
        }
    }

    pub fn negate_term(&self, operand: TermId) -> TermId {
        match self.get_shape(operand) {
            Shape::Constant(value) => TermId::from_code((value == 0).into()),
            Shape::Not(inner) => inner,
            Shape::Binary(operator, left, right)
                if let Some(negated) = operator.negate_comparison() =>
            {
                self.create_binary(negated, left, right)
            }
            _ => self.intern_term(Shape::Not(operand), Interval::BOOLEAN),
        }
    }

    /// Returns the term, with the value 0 or 1, that holds where `value` is not 0. The operands of
    /// the connectives must be such terms.
    pub fn create_condition(&self, value: TermId) -> TermId {
        match self.get_range(value).is_subset(Interval::BOOLEAN) {
            true => value,
            false => self.create_binary(Operator::NotEqual, value, TermId::FALSE),
        }
    }

    #[inline]
    pub fn conjoin_terms(&self, left: TermId, right: TermId) -> TermId {
        self.create_connective(Shape::And, TermId::TRUE, left, right)
    }

    #[inline]
    pub fn disjoin_terms(&self, left: TermId, right: TermId) -> TermId {
        self.create_connective(Shape::Or, TermId::FALSE, left, right)
    }

    #[inline]
    fn create_connective(
        &self,
        create_shape: fn(TermId, TermId) -> Shape,
        neutral: TermId,
        left: TermId,
        right: TermId,
    ) -> TermId {
        match (left, right) {
            (kept, other) | (other, kept) if other == neutral || other == kept => kept,
            (decisive, _) | (_, decisive) if decisive.is_immediate() => decisive,
            _ => self.intern_term(create_shape(left, right), Interval::BOOLEAN),
        }
    }

    pub fn create_select(&self, test: TermId, then: TermId, other: TermId) -> TermId {
        if test == TermId::TRUE || then == other {
            return then;
        }
        if test == TermId::FALSE {
            return other;
        }
        let range = self.get_range(then).join(self.get_range(other));
        match (then, other) {
            _ if !range.is_subset(Interval::BOOLEAN) => {}
            (TermId::TRUE, _) => return self.disjoin_terms(test, other),
            (TermId::FALSE, _) => return self.conjoin_terms(self.negate_term(test), other),
            (_, TermId::TRUE) => return self.disjoin_terms(self.negate_term(test), then),
            (_, TermId::FALSE) => return self.conjoin_terms(test, then),
            _ => {}
        }
        self.intern_term(Shape::Select(test, then, other), range)
    }

    pub fn create_binary(&self, operator: Operator, left: TermId, right: TermId) -> TermId {
        let [left_range, right_range] = [left, right].map(|term| self.get_range(term));
        let (mut range, can_fail) = operator.evaluate_range(left_range, right_range);
        if can_fail {
            range = range.join(Interval::from_value(0));
        }
        if let Some(value) = range.get_constant() {
            return self.create_constant(value);
        }
        let folded = match (left_range.get_constant(), right_range.get_constant()) {
            _ if can_fail => None,
            (_, Some(value)) => self.fold_constant(operator, left, value),
            (Some(_), _) => {
                (operator.swap_operands()).map(|swapped| self.create_binary(swapped, right, left))
            }
            _ if left == right && operator.negate_comparison().is_some() => operator
                .evaluate(0, 0)
                .map(|value| self.create_constant(value)),
            _ if operator == Operator::Add => self.hoist_addend(left, right),
            _ => None,
        };
        folded.unwrap_or_else(|| self.intern_term(Shape::Binary(operator, left, right), range))
    }

    /// Returns the condition under which `left operator right` overflows or divides by zero.
    pub fn create_failure(&self, operator: Operator, left: TermId, right: TermId) -> TermId {
        if !operator
            .evaluate_range(self.get_range(left), self.get_range(right))
            .1
        {
            return TermId::FALSE;
        }
        let compare =
            |operator, term, value| self.create_binary(operator, term, self.create_constant(value));
        let are_both =
            |operator| self.conjoin_terms(compare(operator, left, 0), compare(operator, right, 0));
        // An operation that fails has the value 0, which these operands cannot give otherwise.
        let excludes_zero = match operator {
            Operator::Add => {
                self.disjoin_terms(are_both(Operator::Less), are_both(Operator::Greater))
            }
            Operator::Subtract => self.create_binary(Operator::NotEqual, left, right),
            Operator::Multiply => are_both(Operator::NotEqual),
            _ => {
                let overflows = self.conjoin_terms(
                    compare(Operator::Equal, left, i64::MIN),
                    compare(Operator::Equal, right, -1),
                );
                return self.disjoin_terms(compare(Operator::Equal, right, 0), overflows);
            }
        };
        let is_zero = compare(
            Operator::Equal,
            self.create_binary(operator, left, right),
            0,
        );
        self.conjoin_terms(is_zero, excludes_zero)
    }

    /// Returns the variable and the constant part of a sum that is far from overflow.
    fn split_sum(&self, term: TermId) -> Option<(TermId, i64)> {
        let Shape::Binary(Operator::Add, variable, addend) = self.get_shape(term) else {
            return None;
        };
        (self.is_small(variable) && self.is_small(addend))
            .then_some((variable, self.get_constant(addend)?))
    }

    fn is_small(&self, term: TermId) -> bool {
        (self.get_range(term)).is_subset(Interval::new(-1 << 60, 1 << 60))
    }

    /// Moves a constant to the end of a sum, so that partial sums with equal totals are one term.
    fn hoist_addend(&self, left: TermId, right: TermId) -> Option<TermId> {
        let (left, right, addend) = match (self.split_sum(left), self.split_sum(right)) {
            (Some((left, addend)), _) if self.is_small(right) => (left, right, addend),
            (_, Some((right, addend))) if self.is_small(left) => (left, right, addend),
            _ => return None,
        };
        let sum = self.create_binary(Operator::Add, left, right);
        Some(self.create_binary(Operator::Add, sum, self.create_constant(addend)))
    }

    /// Simplifies `term operator value`, which cannot fail.
    fn fold_constant(&self, operator: Operator, term: TermId, value: i64) -> Option<TermId> {
        let apply_operator =
            |operator, term, value| self.create_binary(operator, term, self.create_constant(value));
        let is_comparison = operator.negate_comparison().is_some();
        match (operator, self.get_shape(term)) {
            (Operator::Add, _) if value == 0 => Some(term),
            (Operator::Multiply | Operator::Divide, _) if value == 1 => Some(term),
            (Operator::Subtract, _) => {
                Some(apply_operator(Operator::Add, term, value.checked_neg()?))
            }
            (_, Shape::Select(test, then, other))
                if then.is_immediate() && other.is_immediate()
                    || is_comparison && (then.is_immediate() || other.is_immediate()) =>
            {
                let [then, other] = [then, other].map(|term| apply_operator(operator, term, value));
                Some(self.create_select(test, then, other))
            }
            (Operator::Add, _) => {
                let (variable, addend) = self.split_sum(term)?;
                Some(apply_operator(
                    operator,
                    variable,
                    addend.checked_add(value)?,
                ))
            }
            _ if is_comparison => {
                let (variable, addend) = self.split_sum(term)?;
                Some(apply_operator(
                    operator,
                    variable,
                    value.checked_sub(addend)?,
                ))
            }
            _ => None,
        }
    }
}
