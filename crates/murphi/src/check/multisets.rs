//! Multiset types and their operations. An index variable is no value: it only selects an element,
//! or is compared with another, so a model cannot observe the position of an element.

use super::Checker;
use super::calls::split_arguments;
use super::scope::Symbol;
use crate::error::{Diagnostic, Result};
use crate::syntax::ast;
use crate::typed::{
    BinaryOperator, Domain, Expression, ExpressionKind, Quantifier, Span, Statement, StatementKind,
    TypeId, TypeKind, UnaryOperator, VariableId, VariableKind,
};

impl Checker<'_> {
    pub(super) fn check_multiset(
        &mut self,
        capacity: &ast::Expression,
        element: &ast::Type,
        span: Span,
    ) -> Result<TypeId> {
        self.model.has_cmurphi_semantics = true;
        self.record_cmurphi_construct("a multiset type", span);
        let capacity = self.check_integer_constant(capacity)?;
        if capacity < 1 {
            let message =
                format!("the capacity of a multiset must be at least 1, found {capacity}");
            return Err(Diagnostic::new(span, message));
        }
        let element = self.check_type(element)?;
        if self.model.types[element].has_multiset {
            let message = "a multiset within the elements of a multiset is not supported";
            return Err(Diagnostic::new(span, message));
        }
        let index = self.add_type(
            TypeKind::Range {
                low: 0,
                high: capacity - 1,
            },
            1,
            span,
        )?;
        let flag = self.add_type(TypeKind::Range { low: 0, high: 0 }, 1, span)?;
        let scalar_count =
            (capacity as usize).saturating_mul(1 + self.model.types[element].scalar_count);
        self.add_type(
            TypeKind::Multiset {
                index,
                flag,
                element,
            },
            scalar_count,
            span,
        )
    }

    /// Declares the index variable in the current scope.
    pub(super) fn check_selection(&mut self, syntax: &ast::Selection) -> Result<Quantifier> {
        let multiset = self.check_expression(&syntax.multiset)?;
        let quantifier = self.create_selection(&syntax.name.node, syntax.name.span, multiset)?;
        (self.scopes).declare_symbol(&syntax.name, Symbol::Variable(quantifier.variable))?;
        Ok(quantifier)
    }

    fn create_selection(
        &mut self,
        name: &str,
        span: Span,
        multiset: Expression,
    ) -> Result<Quantifier> {
        let TypeKind::Multiset { index, .. } = self.model.types[multiset.type_id].kind else {
            return Err(self.create_mismatch("a multiset", &multiset));
        };
        if !multiset.is_designator() {
            let message = "expected a multiset variable, found a computed value";
            return Err(Diagnostic::new(multiset.span, message));
        }
        let span = span.extend_to(multiset.span);
        let variable = self.add_variable(name, span, index, VariableKind::Quantifier);
        let source = self.create_alias(name, span, multiset);
        self.model.index_sources.insert(variable, source.variable);
        Ok(Quantifier {
            variable,
            domain: Domain::Multiset(source),
            span,
        })
    }

    /// Returns the index variable of which `syntax` consists, if it does.
    fn find_index(&self, syntax: &ast::Expression) -> Option<VariableId> {
        let variable = self.resolve_value(syntax.get_name()?).ok()?.find_variable();
        variable.filter(|variable| self.model.index_sources.contains_key(variable))
    }

    /// Whether the index `variable` ranges over a multiset of `type_id` within the variable `root`.
    fn may_range_over(
        &self,
        variable: VariableId,
        type_id: TypeId,
        root: Option<VariableId>,
    ) -> bool {
        let source = self.model.index_sources[&variable];
        self.model.variables[source].type_id == type_id
            && Some(self.model.alias_roots[&source]) == root
    }

    /// Checks `multiset[index]`.
    pub(super) fn check_element(
        &mut self,
        multiset: Expression,
        index: &ast::Expression,
        span: Span,
    ) -> Result<Expression> {
        let root = self.model.find_root(&multiset);
        match self.find_index(index) {
            Some(variable) if self.may_range_over(variable, multiset.type_id, root) => {
                Ok(self.create_element(multiset, variable, span))
            }
            _ => Err(Diagnostic::new(
                index.span,
                "expected the index of a `choose`, `MultisetCount` or `MultisetRemovePred` over this multiset",
            )),
        }
    }

    fn create_element(&self, multiset: Expression, index: VariableId, span: Span) -> Expression {
        let element = self.model.types.get_entries(multiset.type_id).element;
        let kind = ExpressionKind::Index {
            array: multiset.into(),
            index: self.create_variable_use(index, span).into(),
        };
        Expression::new(kind, element, span)
    }

    fn create_variable_use(&self, variable: VariableId, span: Span) -> Expression {
        let type_id = self.model.variables[variable].type_id;
        Expression::new(ExpressionKind::Variable(variable), type_id, span)
    }

    /// Checks `left = right` or `left != right` if both are index variables.
    pub(super) fn check_index_comparison(
        &self,
        left: &ast::Expression,
        (operator, right): &(ast::Operator, ast::Expression),
    ) -> Result<Option<Expression>> {
        use BinaryOperator::{Equal, NotEqual};
        let span = left.span.extend_to(right.span);
        let (ast::Operator::Binary(operator @ (Equal | NotEqual)), false) =
            (*operator, self.model.index_sources.is_empty())
        else {
            return Ok(None);
        };
        let (Some(left), Some(right)) = (self.find_index(left), self.find_index(right)) else {
            return Ok(None);
        };
        let source = self.create_variable_use(self.model.index_sources[&right], span);
        if !self.may_range_over(left, source.type_id, self.model.find_root(&source)) {
            let message = "the two indexes range over different multisets";
            return Err(Diagnostic::new(span, message));
        }
        let create_boolean = |kind| Expression::new(kind, TypeId::BOOLEAN, span);
        let is_same = create_boolean(ExpressionKind::SameEntry(left, right));
        Ok(Some(match operator {
            Equal => is_same,
            _ => create_boolean(ExpressionKind::Unary(UnaryOperator::Not, is_same.into())),
        }))
    }

    pub(super) fn check_filter(
        &mut self,
        selection: &ast::Selection,
        predicate: &ast::Expression,
    ) -> Result<(Quantifier, Expression)> {
        self.with_scope(|checker| {
            let quantifier = checker.check_selection(selection)?;
            Ok((
                quantifier,
                checker.check_expression_as(TypeId::BOOLEAN, predicate)?,
            ))
        })
    }

    pub(super) fn check_add(&mut self, call: &ast::Call) -> Result<StatementKind> {
        let [value, multiset] = split_arguments(call)?;
        let multiset = self.check_target(multiset)?;
        let type_id = multiset.type_id;
        let entries = self
            .create_selection(&call.name.node, call.name.span, multiset)?
            .into();
        let element = self.model.types.get_entries(type_id).element;
        let value = self.check_expression_as(element, value)?;
        Ok(StatementKind::Add { value, entries })
    }

    pub(super) fn check_remove(&mut self, call: &ast::Call, span: Span) -> Result<StatementKind> {
        let [index, multiset] = split_arguments(call)?;
        let multiset = self.check_target(multiset)?;
        if !self.model.types.is_multiset(multiset.type_id) {
            return Err(self.create_mismatch("a multiset", &multiset));
        }
        Ok(StatementKind::Remove(
            self.check_element(multiset, index, span)?,
        ))
    }

    pub(super) fn check_remove_matching(
        &mut self,
        selection: &ast::Selection,
        predicate: &ast::Expression,
        span: Span,
    ) -> Result<StatementKind> {
        let (quantifier, predicate) = self.check_filter(selection, predicate)?;
        let source = self.model.index_sources[&quantifier.variable];
        let multiset = self.create_variable_use(source, selection.multiset.span);
        self.require_writable(&multiset, "be modified")?;
        let create_block = |kind| vec![Statement { kind, span }];
        let element = self.create_element(multiset, quantifier.variable, span);
        Ok(StatementKind::For {
            quantifier: quantifier.into(),
            body: create_block(StatementKind::If {
                branches: vec![(predicate, create_block(StatementKind::Remove(element)))],
                otherwise: Vec::new(),
            }),
        })
    }
}
