//! Union types, the conversions to and from them, and `ismember`.

use super::Checker;
use crate::error::{Diagnostic, Result};
use crate::limits::MAX_UNION_SIZE;
use crate::syntax::ast;
use crate::typed::{Expression, ExpressionKind, Span, TypeId, TypeKind};

impl Checker<'_> {
    pub(super) fn check_union(&mut self, syntax: &[ast::Type], span: Span) -> Result<TypeId> {
        self.model.has_cmurphi_semantics = true;
        self.record_cmurphi_construct("a union type", span);
        let mut members = Vec::new();
        for syntax in syntax {
            let type_id = self.check_type(syntax)?;
            let types = &self.model.types;
            let added = self.list_member_types(type_id);
            let create_error = |message| Err(Diagnostic::new(syntax.span, message));
            if added.is_empty() || types.is_scalarset(type_id) && types[type_id].name.is_none() {
                let found = self.describe_type(type_id);
                return create_error(format!(
                    "a member of a union must be an enum or a named scalarset, found {found}"
                ));
            }
            if let Some(&member) = added.iter().find(|member| members.contains(*member)) {
                let member = self.describe_type(member);
                return create_error(format!("the union already contains {member}"));
            }
            members.extend(added);
        }
        self.add_union(members, span)
    }

    fn add_union(&mut self, members: Vec<TypeId>, span: Span) -> Result<TypeId> {
        let bounds = members
            .iter()
            .filter_map(|&it| self.model.types.get_bounds(it));
        if bounds
            .map(|(_, high)| high + 1)
            .fold(0, i64::saturating_add)
            > MAX_UNION_SIZE
        {
            let message = format!("the union exceeds the limit of {MAX_UNION_SIZE} values");
            return Err(Diagnostic::new(span, message));
        }
        self.add_type(TypeKind::Union { members }, 1, span)
    }

    fn list_member_types(&self, type_id: TypeId) -> Vec<TypeId> {
        let members = self.model.types.list_members(type_id).into_iter();
        members.map(|(member, _)| member).collect()
    }

    /// Whether the types differ, one is a union, and they have a common member.
    fn needs_conversion(&self, left: TypeId, right: TypeId) -> bool {
        let types = &self.model.types;
        left != right
            && (types.is_union(left) || types.is_union(right))
            && (self.list_member_types(left).into_iter())
                .any(|member| types.find_member(right, member).is_some())
    }

    /// Returns `value` as an expression that can be assigned to a target of type `expected`.
    pub(super) fn convert_expression(
        &mut self,
        expected: TypeId,
        value: Expression,
    ) -> Result<Expression> {
        if !self.needs_conversion(expected, value.type_id) {
            self.require_type(expected, &value)?;
            return Ok(value);
        }
        let (types, span) = (&self.model.types, value.span);
        let constant = match value.kind {
            ExpressionKind::Constant(constant) if !types.is_scalarset(value.type_id) => {
                types.convert_value(constant, value.type_id, expected)
            }
            _ => None,
        };
        let kind = constant.map_or_else(
            || ExpressionKind::Convert(value.into()),
            ExpressionKind::Constant,
        );
        Ok(Expression::new(kind, expected, span))
    }

    /// Returns a type to which every value of `left` and of `right` converts. It is `left` if the two
    /// need no conversion or have none.
    pub(super) fn unify_types(
        &mut self,
        left: TypeId,
        right: TypeId,
        span: Span,
    ) -> Result<TypeId> {
        if !self.needs_conversion(left, right) {
            return Ok(left);
        }
        let [left_members, right_members] = [left, right].map(|it| self.list_member_types(it));
        let missing = right_members.iter().filter(|it| !left_members.contains(it));
        let members = Vec::from_iter(left_members.iter().chain(missing).copied());
        if members.len() == right_members.len() && self.model.types.is_union(right) {
            return Ok(right);
        }
        self.add_union(members, span)
    }

    pub(super) fn check_is_member(&mut self, call: &ast::Call) -> Result<ExpressionKind> {
        self.record_cmurphi_construct("`ismember`", call.name.span);
        let [value, member] = super::calls::split_arguments(call)?;
        let value = self.check_expression(value)?;
        let member_type = match member.get_name() {
            Some(name) => self.resolve_type(name)?,
            None => return Err(Diagnostic::new(member.span, "expected the name of a type")),
        };
        if self
            .model
            .types
            .find_member(value.type_id, member_type)
            .is_none()
        {
            let [member_type, union] =
                [member_type, value.type_id].map(|it| self.describe_type(it));
            let message = format!("{member_type} is not an enum or a scalarset within {union}");
            return Err(Diagnostic::new(member.span, message));
        }
        Ok(ExpressionKind::IsMember(value.into(), member_type))
    }
}
