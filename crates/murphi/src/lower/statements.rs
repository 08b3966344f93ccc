//! Statements.

use fleetcheck_model::ir::{Expr, Location, Operator};

use super::Lowerer;
use super::constructors::convert_code;
use super::failures::Cause;
use super::loops::LoopKind;
use super::storage::{Capture, LoweredBinding, copy_slots, undefine_slots};
use crate::typed::{Domain, Expression, Span, Statement, StatementKind, TypeId};

/// Branches of an `if` or `switch` that are nested. More become a flat list with exits, which
/// bounds the depth of the IR.
const MAX_NESTED_BRANCHES: usize = 32;

/// The code of the lowest value of any scalar type.
const LOWEST_CODE: i64 = 1;

impl Lowerer<'_> {
    pub(super) fn lower_block(&mut self, block: &[Statement]) -> Expr {
        Expr::sequence(
            block
                .iter()
                .map(|statement| self.lower_statement(statement)),
        )
    }

    fn lower_statement(&mut self, statement: &Statement) -> Expr {
        let span = statement.span;
        match &statement.kind {
            StatementKind::Assign { target, value } => self.lower_assignment(target, value),
            StatementKind::Clear(target) => self.lower_clear(target),
            StatementKind::Undefine(target) => undefine_slots(
                self.lower_location(target),
                self.count_slots(target.type_id),
            ),
            StatementKind::If {
                branches,
                otherwise,
            } => self.lower_branches(branches, otherwise, Self::lower_scalar),
            StatementKind::Switch {
                value,
                cases,
                otherwise,
            } => self.lower_switch(value, cases, otherwise),
            StatementKind::Add { value, entries } => self.lower_add(value, entries, span),
            StatementKind::Remove(element) => self.lower_remove(element),
            StatementKind::For { quantifier, body }
                if matches!(quantifier.domain, Domain::Multiset(_)) =>
            {
                let summary = self.summaries.summarize_block(body);
                self.lower_selection(LoopKind::For, quantifier, summary, |lowerer| {
                    lowerer.lower_block(body)
                })
            }
            StatementKind::For { quantifier, body } => {
                let size = self.summaries.summarize_block(body).size;
                self.lower_quantifier(LoopKind::For, quantifier, size, |lowerer| {
                    lowerer.lower_block(body)
                })
            }
            StatementKind::While { condition, body } => self.lower_while(condition, body, span),
            StatementKind::Alias { aliases, body } => {
                let mut statements = Vec::new();
                self.bind_aliases(aliases, Capture::Store, &mut statements);
                statements.push(self.lower_block(body));
                Expr::sequence(statements)
            }
            StatementKind::Call(call) => {
                let types = &self.model.types;
                let aggregate = self.model.functions[call.function]
                    .return_type
                    .filter(|&result| !types.is_scalar(result));
                let result = aggregate.map(|result| self.allocate_locals(self.count_slots(result)));
                Expr::sequence([self.lower_call(call, result, span), Expr::skip()])
            }
            StatementKind::Return(value) => self.lower_return(value.as_ref()),
            StatementKind::Assert { condition, .. } => {
                let failure = self.intern_violation(span);
                Expr::branch(
                    self.lower_scalar(condition),
                    Expr::skip(),
                    Expr::fail(failure),
                )
            }
            StatementKind::Assume(condition) => {
                Expr::branch(self.lower_scalar(condition), Expr::skip(), Expr::abandon())
            }
            StatementKind::Cover { cover, condition } => Expr::branch(
                self.lower_scalar(condition),
                self.lower_cover_hit(*cover),
                Expr::skip(),
            ),
            StatementKind::Error(_) => Expr::fail(self.intern_violation(span)),
        }
    }

    /// Murphi evaluates `value` before the indexes of `target`, and the IR after them.
    fn lower_assignment(&mut self, target: &Expression, value: &Expression) -> Expr {
        let mut statements = Vec::new();
        let location = self.lower_location(target);
        let source = if self.model.types.is_scalar(target.type_id) {
            let source = match self.model.has_cmurphi_semantics {
                true => self.lower_optional(value),
                false => LoweredBinding::Value(self.lower_scalar(value)),
            };
            let is_direct = location.indexes.is_empty();
            match source {
                LoweredBinding::Value(value) if !is_direct => LoweredBinding::Value(
                    self.capture_value(value, Capture::Store, &mut statements),
                ),
                LoweredBinding::Code(code) if !is_direct || value.type_id != target.type_id => {
                    LoweredBinding::Code(self.capture_value(code, Capture::Store, &mut statements))
                }
                source => source,
            }
        } else {
            let may_change = self.summaries.summarize_expression(target).has_writes;
            let source = self.capture_aggregate(value, may_change, Capture::Store, &mut statements);
            LoweredBinding::Location(source)
        };
        statements.push(self.write_source(location, target.type_id, source, value, target.span));
        Expr::sequence(statements)
    }

    /// Writes `source`, the result of `value`, to `location` of `type_id`. A scalar out of range fails at `span`.
    pub(super) fn write_source(
        &mut self,
        location: Location,
        type_id: TypeId,
        source: LoweredBinding,
        value: &Expression,
        span: Span,
    ) -> Expr {
        let types = &self.model.types;
        let code = match source {
            LoweredBinding::Location(source) => {
                return copy_slots(location, source, self.count_slots(type_id));
            }
            LoweredBinding::Value(value) => {
                (types.get_domain(type_id)).encode_value(value, self.intern_violation(span))
            }
            LoweredBinding::Code(code) => {
                let [source, target] = [value.type_id, type_id].map(|it| types.get_domain(it));
                convert_code(code, source, target, self.intern_violation(span))
            }
        };
        Expr::store(location, code)
    }

    fn lower_clear(&mut self, target: &Expression) -> Expr {
        let mut statements = Vec::new();
        let location = self.lower_location(target);
        let location = self.capture_location(location, Capture::Store, &mut statements);
        let mut codes = vec![LOWEST_CODE; self.count_slots(target.type_id)];
        for (offset, entries) in self.model.types.list_multisets(target.type_id) {
            codes[offset..][..entries.count_scalars()].fill(0);
        }
        let stores = codes.into_iter().enumerate().map(|(offset, code)| {
            Expr::store(location.clone().add_offset(offset), Expr::constant(code))
        });
        Expr::sequence(statements.into_iter().chain(stores).chain([Expr::skip()]))
    }

    fn lower_switch(
        &mut self,
        value: &Expression,
        cases: &[(Vec<Expression>, Vec<Statement>)],
        otherwise: &[Statement],
    ) -> Expr {
        let mut statements = Vec::new();
        let value = self.store_scalar(value, &mut statements);
        statements.push(self.lower_branches(cases, otherwise, |lowerer, labels| {
            Expr::any(labels.iter().map(|label| {
                Expr::binary(Operator::Equal, value.clone(), lowerer.lower_scalar(label))
            }))
        }));
        Expr::sequence(statements)
    }

    /// Runs the first branch whose condition holds. Unreachable branches are not lowered.
    fn lower_branches<T>(
        &mut self,
        branches: &[(T, Vec<Statement>)],
        otherwise: &[Statement],
        lower_condition: impl Fn(&mut Self, &T) -> Expr,
    ) -> Expr {
        let mut lowered = Vec::new();
        let mut is_exhaustive = false;
        for (condition, body) in branches {
            let condition = lower_condition(self, condition);
            let body = if condition.get_range().contains(1) {
                &body[..]
            } else {
                &[]
            };
            is_exhaustive = !condition.get_range().contains(0);
            lowered.push((condition, self.lower_block(body)));
            if is_exhaustive {
                break;
            }
        }
        let otherwise = self.lower_block(if is_exhaustive { &[] } else { otherwise });
        if lowered.len() <= MAX_NESTED_BRANCHES {
            return lowered
                .into_iter()
                .rfold(otherwise, |rest, (condition, body)| {
                    Expr::branch(condition, body, rest)
                });
        }
        let label = self.create_label();
        let tests = lowered.into_iter().map(|(condition, body)| {
            Expr::branch(
                condition,
                Expr::sequence([body, Expr::exit(label, Expr::skip())]),
                Expr::skip(),
            )
        });
        Expr::block(label, Expr::sequence(tests.chain([otherwise])))
    }

    fn lower_while(&mut self, condition: &Expression, body: &[Statement], span: Span) -> Expr {
        let label = self.create_label();
        let iteration = Expr::branch(
            self.lower_scalar(condition),
            self.lower_block(body),
            Expr::exit(label, Expr::skip()),
        );
        let limit = self.intern_failure(Cause::LoopLimit, span);
        Expr::block(label, Expr::repeat(iteration, limit))
    }
}
