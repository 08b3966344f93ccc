//! The symmetry conditions on statements.

use super::access::{Operation, find_conflict};
use super::expressions::has_side_effect;
use super::multisets::is_capacity_assertion;
use super::walker::Walker;
use crate::TypedModel;
use crate::ensure_stack;
use crate::typed::{
    BinaryOperator, Domain, Expression, ExpressionKind, Quantifier, Statement, StatementKind,
};

impl Walker<'_> {
    pub(super) fn visit_statements(&mut self, statements: &[Statement]) {
        for (index, statement) in statements.iter().enumerate() {
            self.line = statement.span.line;
            if !is_capacity_assertion(self.model, &statements[index..]) {
                ensure_stack(|| self.visit_statement(statement));
            }
        }
    }

    fn visit_statement(&mut self, statement: &Statement) {
        let (expressions, blocks) = statement.kind.list_parts();
        match &statement.kind {
            StatementKind::Assign { target, value } => self.visit_assignment(target, value),
            StatementKind::Clear(target) => {
                let mut scalars = self.model.types.list_scalars("", target.type_id);
                for (offset, entries) in self
                    .model
                    .types
                    .list_multisets(target.type_id)
                    .into_iter()
                    .rev()
                {
                    scalars.drain(offset..offset + entries.count_scalars());
                }
                for scalar in scalars {
                    let reason = "`clear` singles out its first value";
                    let (member, _) = self.model.types.resolve_member(scalar.type_id, 0);
                    self.reject_scalarset(member, statement.span.line, reason);
                }
                let location = self.visit_location(target);
                self.record_access(location, Operation::Clear);
            }
            StatementKind::Undefine(target) => {
                let location = self.visit_location(target);
                self.record_access(location, Operation::Undefine);
            }
            StatementKind::Add { value, entries } => self.visit_addition(value, entries),
            StatementKind::Remove(element) => self.visit_removal(element),
            StatementKind::For { quantifier, body } if self.visit_filter(quantifier, body) => {
                return;
            }
            StatementKind::While { condition, body } => {
                return self.visit_repeatedly(|walker| {
                    walker.visit_expression(condition);
                    walker.visit_statements(body);
                });
            }
            StatementKind::For { quantifier, body } => return self.visit_loop(quantifier, body),
            StatementKind::Alias { aliases, .. } => self.bind_aliases(aliases),
            StatementKind::Call(call) => self.visit_call(call, statement.span),
            StatementKind::Assume(condition) => {
                self.visit_expression(condition);
                self.reject_iterations(0, "an `assume` statement can end an iteration over it");
            }
            StatementKind::Cover { condition, .. } => {
                self.visit_expression(condition);
                for iteration in &mut self.iterations {
                    iteration.has_cover = true;
                }
            }
            _ => self.visit_expressions(expressions),
        }
        self.visit_alternatives(blocks);
    }

    fn visit_assignment(&mut self, target: &Expression, value: &Expression) {
        let accumulation = match_accumulation(self.model, target, value);
        let Some((mut operation, amount)) = accumulation else {
            let value = self.visit_expression(value);
            let location = self.visit_location(target);
            return self.record_access(location, Operation::Assign(value));
        };
        let (first_access, serial) = (self.accesses.len(), self.next_serial);
        self.visit_expression(amount);
        let location = self.visit_location(target);
        let mut operand_accesses = self.accesses[first_access..].iter();
        if operand_accesses.any(|access| access.is_shared_write(serial)) {
            // A side effect can make the two occurrences of `target` denote different locations.
            operation = Operation::Assign(self.visit_expression(value));
        }
        self.record_access(location, operation);
    }

    fn visit_loop(&mut self, quantifier: &Quantifier, body: &[Statement]) {
        let model = self.model;
        let visit_body = |walker: &mut Self| walker.visit_statements(body);
        self.visit_iteration(quantifier, visit_body, |iteration, accesses| {
            let mut results = Vec::new();
            collect_results(model, body, true, &mut results);
            results.dedup();
            match results[..] {
                [] => find_conflict(accesses, iteration.serial).map(|variable| {
                    let name = &model.variables[variable].name;
                    format!("the effect of a loop on `{name}` may depend on the iteration order")
                }),
                [Some(_)] if !has_side_effect(iteration, accesses) => None,
                _ => Some("a loop returns early, which may depend on the iteration order".into()),
            }
        });
    }
}

/// Appends an entry per `return` in `statements`: its constant result (0 in a procedure), or `None`
/// if the result is not constant or if other code of the iteration follows the statement.
fn collect_results(
    model: &TypedModel,
    statements: &[Statement],
    ends_iteration: bool,
    results: &mut Vec<Option<i64>>,
) {
    for (index, statement) in statements.iter().enumerate() {
        let mut is_last = ends_iteration && index + 1 == statements.len();
        match &statement.kind {
            StatementKind::Return(value) => {
                results.push(match value.as_ref().map(|value| &value.kind) {
                    None if is_last => Some(0),
                    Some(&ExpressionKind::Constant(result)) if is_last => Some(result),
                    _ => None,
                });
            }
            StatementKind::For { quantifier, .. } => {
                let type_id = model.variables[quantifier.variable].type_id;
                is_last &= matches!(quantifier.domain, Domain::Type);
                is_last &= model.types.has_scalarset_member(type_id);
            }
            StatementKind::While { .. } => is_last = false,
            _ => {}
        }
        for block in statement.kind.list_parts().1 {
            ensure_stack(|| collect_results(model, block, is_last, results));
        }
    }
}

/// Matches `target := target + amount`, `amount + target` and `target - amount`, where the integer
/// `amount` cannot be negative.
fn match_accumulation<'tree>(
    model: &TypedModel,
    target: &Expression,
    value: &'tree Expression,
) -> Option<(Operation, &'tree Expression)> {
    let ExpressionKind::Binary(operator, left, right) = &value.kind else {
        return None;
    };
    let is_target = |operand: &Expression| {
        operand.is_designator() && model.get_text(operand.span) == model.get_text(target.span)
    };
    let (operation, amount) = match operator {
        BinaryOperator::Add if is_target(left) => (Operation::Increase, right),
        BinaryOperator::Add if is_target(right) => (Operation::Increase, left),
        BinaryOperator::Subtract if is_target(left) => (Operation::Decrease, right),
        _ => return None,
    };
    (model.types.is_integer(target.type_id) && is_non_negative(model, amount))
        .then_some((operation, amount))
}

fn is_non_negative(model: &TypedModel, amount: &Expression) -> bool {
    match &amount.kind {
        &ExpressionKind::Constant(value) => value >= 0,
        ExpressionKind::Conditional(operands) => {
            (operands[1..].iter()).all(|branch| ensure_stack(|| is_non_negative(model, branch)))
        }
        // Only these are checked against the bounds of their type.
        kind if amount.is_designator() || matches!(kind, ExpressionKind::Call(_)) => {
            let bounds = model.types.get_bounds(amount.type_id);
            bounds.is_some_and(|(low, _)| low >= 0)
        }
        _ => false,
    }
}
