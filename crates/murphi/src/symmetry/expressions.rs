//! The symmetry conditions on expressions. The type checker has already excluded arithmetic and
//! ordering on scalarsets.

use super::access::{Access, Location, Operation, Value};
use super::walker::{Iteration, Walker, WalkerBinding};
use crate::ensure_stack;
use crate::typed::{Expression, ExpressionKind};

impl Walker<'_> {
    /// Records the reads and effects of evaluating `expression`.
    pub(super) fn visit_expression(&mut self, expression: &Expression) -> Value {
        match self.visit_reference(expression) {
            WalkerBinding::Value(value) => value,
            WalkerBinding::Location(location) => {
                self.record_access(Some(location), Operation::Read);
                Value::Unknown
            }
        }
    }

    pub(super) fn visit_expressions(&mut self, expressions: Vec<&Expression>) {
        for expression in expressions {
            self.visit_expression(expression);
        }
    }

    /// Returns the location of a designator without reading it; `None` for a read-only copy.
    pub(super) fn visit_location(&mut self, designator: &Expression) -> Option<Location> {
        match self.visit_reference(designator) {
            WalkerBinding::Location(location) => Some(location),
            WalkerBinding::Value(_) => None,
        }
    }

    /// Resolves a designator without reading it, and evaluates any other expression.
    pub(super) fn visit_reference(&mut self, expression: &Expression) -> WalkerBinding {
        ensure_stack(|| match &expression.kind {
            &ExpressionKind::Constant(value) => {
                let reason = "a constant singles out one of its values";
                let (member, _) = self.model.types.resolve_member(expression.type_id, value);
                self.reject_scalarset(member, expression.span.line, reason);
                WalkerBinding::Value(Value::Constant(value))
            }
            &ExpressionKind::Variable(variable) => self.get_binding(variable),
            ExpressionKind::Field { record, field } => {
                extend_path(self.visit_location(record), Value::Constant(*field as i64))
            }
            // A conversion is injective, so it keeps distinct values of a variable distinct.
            ExpressionKind::Convert(operand) => {
                WalkerBinding::Value(match self.visit_expression(operand) {
                    value @ Value::Quantified(_) => value,
                    _ => Value::Unknown,
                })
            }
            _ if let Some((multiset, index)) = self.model.match_element(expression) => {
                self.visit_element(multiset, index)
            }
            ExpressionKind::Index { array, index } => {
                let location = self.visit_location(array);
                extend_path(location, self.visit_expression(index))
            }
            _ => {
                self.visit_operation(expression);
                WalkerBinding::Value(Value::Unknown)
            }
        })
    }

    fn visit_operation(&mut self, expression: &Expression) {
        match &expression.kind {
            ExpressionKind::Forall(quantifier, body) | ExpressionKind::Exists(quantifier, body) => {
                let visit_body = |walker: &mut Self| _ = walker.visit_expression(body);
                self.visit_iteration(quantifier, visit_body, |iteration, accesses| {
                    has_side_effect(iteration, accesses)
                        .then(|| "a quantifier over it has a side effect".to_owned())
                });
            }
            ExpressionKind::Count(quantifier, predicate) => self.visit_count(quantifier, predicate),
            &ExpressionKind::SameEntry(left, right) => {
                [left, right]
                    .into_iter()
                    .for_each(|index| self.visit_index(index));
            }
            ExpressionKind::Call(call) => self.visit_call(call, expression.span),
            kind => self.visit_expressions(kind.list_operands()),
        }
    }
}

/// Whether skipping some iterations can change anything but a run-time failure.
pub(super) fn has_side_effect(iteration: &Iteration, accesses: &[Access]) -> bool {
    iteration.has_cover || (accesses.iter()).any(|access| access.is_shared_write(iteration.serial))
}

fn extend_path(location: Option<Location>, step: Value) -> WalkerBinding {
    location.map_or(WalkerBinding::Value(Value::Unknown), |mut location| {
        location.path.push(step);
        WalkerBinding::Location(location)
    })
}
