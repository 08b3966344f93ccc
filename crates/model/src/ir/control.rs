//! Constructors for Boolean connectives and control flow. Conditions must be 0 or 1.

use super::{Effects, Expr, Interval, Kind, Label};
use crate::FailureId;

impl std::ops::Not for Expr {
    type Output = Self;

    /// Boolean negation. Negations move inward, which exposes conjuncts.
    fn not(self) -> Self {
        let negate_each =
            |items: &[Self]| items.iter().map(|item| !item.clone()).collect::<Vec<_>>();
        match self.get_kind() {
            _ if self.is_divergent() => self,
            Kind::Not(operand) => operand.clone(),
            Kind::All(items) => Self::any(negate_each(items)),
            Kind::Any(items) => Self::all(negate_each(items)),
            Kind::Binary(operator, left, right, None)
                if let Some(negated) = operator.negate_comparison() =>
            {
                Self::binary(negated, left.clone(), right.clone())
            }
            _ => {
                let Interval { low, high } = self.get_range().intersect(Interval::BOOLEAN);
                Self::new(
                    Kind::Not(self),
                    Interval::new(1 - high, 1 - low),
                    Effects::empty(),
                )
            }
        }
    }
}

impl Expr {
    /// Short-circuit conjunction.
    pub fn all(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::build_connective(operands, true)
    }

    /// Short-circuit disjunction.
    pub fn any(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::build_connective(operands, false)
    }

    /// Evaluates `operands` until one differs from `neutral`.
    fn build_connective(operands: impl IntoIterator<Item = Self>, neutral: bool) -> Self {
        let (neutral_value, decisive_value) = (i64::from(neutral), i64::from(!neutral));
        let mut items = Vec::new();
        let mut can_be_neutral = true;
        for operand in operands {
            can_be_neutral = operand.get_range().contains(neutral_value);
            match (operand.get_kind(), neutral) {
                (Kind::All(nested), true) | (Kind::Any(nested), false) => {
                    items.extend_from_slice(nested)
                }
                (Kind::Constant(_), _) if can_be_neutral => {}
                _ => items.push(operand),
            }
            if !can_be_neutral {
                break;
            }
        }
        if items.len() <= 1 {
            return items.pop().unwrap_or(Self::boolean(neutral));
        }
        let mut range = Interval::EMPTY;
        if can_be_neutral {
            range = Interval::from_value(neutral_value);
        }
        if items
            .iter()
            .any(|item| item.get_range().contains(decisive_value))
        {
            range = range.join(Interval::from_value(decisive_value));
        }
        let kind = if neutral {
            Kind::All(items)
        } else {
            Kind::Any(items)
        };
        Self::new(kind, range, Effects::empty())
    }

    /// The conditional statement and the conditional expression.
    pub fn branch(condition: Self, then: Self, otherwise: Self) -> Self {
        if !condition.get_range().contains(0) {
            return Self::sequence([condition, then]);
        }
        if !condition.get_range().contains(1) {
            return Self::sequence([condition, otherwise]);
        }
        if then.get_constant().is_some() && then == otherwise {
            return Self::sequence([condition, then]);
        }
        let range = then.get_range().join(otherwise.get_range());
        Self::new(
            Kind::If(condition, then, otherwise),
            range,
            Effects::empty(),
        )
    }

    /// Evaluates `items` in order, and has the value of the last one.
    pub fn sequence(items: impl IntoIterator<Item = Self>) -> Self {
        let mut statements: Vec<Self> = Vec::new();
        for item in items {
            statements.pop_if(|last| last.get_effects().is_empty());
            match item.get_kind() {
                Kind::Sequence(nested) => statements.extend_from_slice(nested),
                _ => statements.push(item.clone()),
            }
            if item.is_divergent() {
                break;
            }
        }
        if statements.len() <= 1 {
            return statements.pop().unwrap_or_else(Self::skip);
        }
        let range = statements[statements.len() - 1].get_range();
        Self::new(Kind::Sequence(statements), range, Effects::empty())
    }

    /// Has the value of `body`, or of the first [`Expr::exit`] with `label` that it reaches.
    pub fn block(label: Label, body: Self) -> Self {
        let body = body.remove_tail_exits(label);
        let mut exit_range = Interval::EMPTY;
        body.visit_free_exits(&mut |target, value| {
            if target == label {
                exit_range = exit_range.join(value.get_range());
            }
        });
        if exit_range.is_empty() {
            return body;
        }
        let range = body.get_range().join(exit_range);
        Self::new(Kind::Block(label, body), range, Effects::empty())
    }

    /// Calls `visit` on the label and value of each exit to a block that encloses `self`.
    fn visit_free_exits(&self, visit: &mut dyn FnMut(Label, &Self)) {
        match self.get_kind() {
            _ if !self.get_effects().contains(Effects::EXIT) => {}
            Kind::Block(label, body) => body.visit_free_exits(&mut |target, value| {
                if target != *label {
                    visit(target, value);
                }
            }),
            kind => {
                if let Kind::Exit(target, value) = kind {
                    visit(*target, value);
                }
                kind.visit_operands(|operand| operand.visit_free_exits(visit));
            }
        }
    }

    /// Returns whether `self` may exit an enclosing block that is not named `label`.
    pub(super) fn has_other_exit(&self, label: Label) -> bool {
        let mut is_found = false;
        self.visit_free_exits(&mut |target, _| is_found |= target != label);
        is_found
    }

    /// Replaces each exit to `label` that is the last action of `self` by its value.
    fn remove_tail_exits(&self, label: Label) -> Self {
        match self.get_kind() {
            _ if !self.get_effects().contains(Effects::EXIT) => self.clone(),
            Kind::Exit(target, value) if *target == label => value.clone(),
            Kind::If(condition, then, otherwise) => Self::branch(
                condition.clone(),
                then.remove_tail_exits(label),
                otherwise.remove_tail_exits(label),
            ),
            Kind::Sequence(items) if let Some((last, rest)) = items.split_last() => {
                Self::sequence(rest.iter().cloned().chain([last.remove_tail_exits(label)]))
            }
            _ => self.clone(),
        }
    }

    /// Ends the enclosing block named `label` with `value`. It serves as `return` and `break`.
    pub fn exit(label: Label, value: Self) -> Self {
        if value.is_divergent() {
            return value;
        }
        Self::new(Kind::Exit(label, value), Interval::EMPTY, Effects::EXIT)
    }

    /// Repeats `body` until it exits. Fails with `limit` after
    /// [`MAX_STEP_COUNT`](super::MAX_STEP_COUNT) steps.
    pub fn repeat(body: Self, limit: FailureId) -> Self {
        if body.is_divergent() {
            return body;
        }
        Self::new(
            Kind::Loop(body, limit),
            Interval::EMPTY,
            Effects::FAIL | Effects::REPEAT,
        )
    }

    /// Calls `Program::functions[function]`, whose result must lie in the non-empty `range`. Fails
    /// with `limit` when steps, call depth or stack space run out.
    pub fn call(function: usize, arguments: Vec<Self>, range: Interval, limit: FailureId) -> Self {
        Self::new(
            Kind::Call(function, arguments, limit),
            range,
            Effects::all() - Effects::EXIT,
        )
    }

    pub fn fail(failure: FailureId) -> Self {
        Self::new(Kind::Fail(failure), Interval::EMPTY, Effects::FAIL)
    }

    /// Makes the running rule or start state [`Disabled`](crate::Outcome::Disabled).
    pub fn abandon() -> Self {
        Self::new(Kind::Abandon, Interval::EMPTY, Effects::ABANDON)
    }

    /// Records a hit of `Program::covers[index]`.
    pub fn cover(index: usize) -> Self {
        Self::new(Kind::Cover(index), Interval::from_value(0), Effects::COVER)
    }
}
