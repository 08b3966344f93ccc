//! Makes run-time failures independent of the iteration order of a scalarset.
//!
//! `exists p: P do x[p] = 1 end` stops at the first witness, so it reads an undefined `x[q]` only
//! in those states of an orbit in which `q` precedes every witness. The *strict* form evaluates the
//! body for every value first, so it fails in all states of the orbit if it fails in one.

use super::SymmetryAnalysis;
use crate::TypedModel;
use crate::ensure_stack;
use crate::typed::{
    Expression, ExpressionKind, Header, Quantifier, Statement, StatementKind, TypeId,
};

/// Returns a copy of `model` in which quantifiers, and loops that return early, first run every
/// iteration if they range over a symmetric scalarset of `analysis`.
///
/// The copy fails wherever `model` fails, and wherever it does not fail it behaves like `model`.
pub fn make_iteration_strict(model: &TypedModel, analysis: &SymmetryAnalysis) -> TypedModel {
    let mut strict = model.clone();
    let rewriter = Rewriter {
        model,
        scalarsets: &analysis.symmetric,
    };
    for &function in &analysis.analyzed_functions {
        rewriter.rewrite_statements(&mut strict.functions[function].body);
    }
    for rule in &mut strict.rules {
        rewriter.rewrite_header(&mut rule.header);
        if let Some(guard) = &mut rule.guard {
            rewriter.rewrite_expression(guard);
        }
        rewriter.rewrite_statements(&mut rule.body);
    }
    let covers = strict.cover_properties.iter_mut().map(|entry| &mut entry.1);
    let properties = [
        &mut strict.invariants,
        &mut strict.assumptions,
        &mut strict.liveness,
        &mut strict.terminals,
    ];
    let leadsto =
        (strict.leadsto.iter_mut()).flat_map(|leadsto| [&mut leadsto.premise, &mut leadsto.goal]);
    for property in properties
        .into_iter()
        .flatten()
        .chain(covers)
        .chain(leadsto)
    {
        rewriter.rewrite_header(&mut property.header);
        rewriter.rewrite_expression(&mut property.condition);
    }
    strict
}

struct Rewriter<'model> {
    model: &'model TypedModel,
    scalarsets: &'model [TypeId],
}

impl Rewriter<'_> {
    fn is_permuted(&self, quantifier: &Quantifier) -> bool {
        let type_id = self.model.variables[quantifier.variable].type_id;
        let members = self.model.types.list_members(type_id);
        members
            .iter()
            .any(|(member, _)| self.scalarsets.contains(member))
    }

    fn rewrite_header(&self, header: &mut Header) {
        for alias in &mut header.aliases {
            self.rewrite_expression(&mut alias.value);
        }
    }

    /// Rewrites `exists q do body end` as `forall q do body | true end & exists q do body end`,
    /// and `forall` likewise.
    fn rewrite_expression(&self, expression: &mut Expression) {
        let span = expression.span;
        let create_boolean = |kind| Expression::new(kind, TypeId::BOOLEAN, span);
        match &expression.kind {
            ExpressionKind::Forall(quantifier, body) | ExpressionKind::Exists(quantifier, body)
                if self.is_permuted(quantifier) =>
            {
                let mut body = (**body).clone();
                ensure_stack(|| self.rewrite_expression(&mut body));
                let always = create_boolean(ExpressionKind::Constant(1));
                let tautology = create_boolean(ExpressionKind::Or(vec![body, always]));
                let check = ExpressionKind::Forall(quantifier.clone(), Box::new(tautology));
                let original = std::mem::replace(&mut expression.kind, ExpressionKind::Constant(1));
                expression.kind = ExpressionKind::And([check, original].map(create_boolean).into());
            }
            _ => {
                for operand in expression.kind.list_operands_mut() {
                    ensure_stack(|| self.rewrite_expression(operand));
                }
            }
        }
    }

    /// Precedes each loop that returns early with a copy of it that does not.
    fn rewrite_statements(&self, statements: &mut Vec<Statement>) {
        for mut statement in std::mem::take(statements) {
            if matches!(&statement.kind, StatementKind::For { quantifier, .. } if self.is_permuted(quantifier))
            {
                let mut check = statement.clone();
                if remove_returns(&mut check) {
                    self.rewrite_parts(&mut check);
                    statements.extend([check, statement]);
                    continue;
                }
            }
            self.rewrite_parts(&mut statement);
            statements.push(statement);
        }
    }

    fn rewrite_parts(&self, statement: &mut Statement) {
        let (expressions, blocks) = statement.kind.list_parts_mut();
        for expression in expressions {
            self.rewrite_expression(expression);
        }
        for block in blocks {
            ensure_stack(|| self.rewrite_statements(block));
        }
    }
}

/// Removes the `return` statements within `statement`, and returns whether there was one.
fn remove_returns(statement: &mut Statement) -> bool {
    let mut has_return = false;
    for block in statement.kind.list_parts_mut().1 {
        block.retain_mut(|inner| {
            let is_return = matches!(inner.kind, StatementKind::Return(_));
            has_return |= is_return || ensure_stack(|| remove_returns(inner));
            !is_return
        });
    }
    has_return
}
