//! Type expressions and type compatibility, which is structural.

use std::collections::{HashMap, HashSet};

use super::Checker;
use super::scope::Symbol;
use crate::error::{Diagnostic, Result};
use crate::limits::{MAX_NESTING_DEPTH, MAX_SCALAR_COUNT};
use crate::syntax::ast;
use crate::typed::{Expression, RecordField, Span, Type, TypeId, TypeKind};

/// Interns types, so that comparing two takes constant time.
#[derive(Default)]
pub struct TypeTable {
    /// Every declared type but the scalarsets, each of which is distinct.
    ids: HashMap<TypeKind, TypeId>,
    /// The first type of each shape. A shape identifies scalarsets by their size.
    shape_ids: HashMap<TypeKind, TypeId>,
    shapes: HashMap<TypeId, TypeId>,
    depths: HashMap<TypeId, usize>,
}

impl TypeTable {
    fn get_shape(&self, type_id: TypeId) -> TypeId {
        self.shapes.get(&type_id).copied().unwrap_or(type_id)
    }

    /// Registers a new type and returns its nesting depth.
    fn insert_type(&mut self, type_id: TypeId, kind: &TypeKind) -> usize {
        let mut shape = kind.clone();
        let parts = match &mut shape {
            TypeKind::Record { fields } => {
                fields.iter_mut().map(|field| &mut field.type_id).collect()
            }
            TypeKind::Array { index, element } => vec![index, element],
            TypeKind::Multiset { element, .. } => vec![element],
            _ => Vec::new(),
        };
        let mut depth = 0;
        for part in parts {
            depth = depth.max(1 + self.depths.get(part).unwrap_or(&0));
            *part = self.get_shape(*part);
        }
        self.depths.insert(type_id, depth);
        self.shapes
            .insert(type_id, *self.shape_ids.entry(shape).or_insert(type_id));
        if !matches!(kind, TypeKind::Scalarset { .. }) {
            self.ids.insert(kind.clone(), type_id);
        }
        depth
    }
}

impl Checker<'_> {
    pub(super) fn check_type(&mut self, syntax: &ast::Type) -> Result<TypeId> {
        let span = syntax.span;
        match &syntax.node {
            ast::TypeKind::Boolean => Ok(TypeId::BOOLEAN),
            ast::TypeKind::Named(name) => self.resolve_type(name),
            ast::TypeKind::Range(bounds) => self.check_range(bounds, span),
            ast::TypeKind::Enum(names) => {
                let members = names.iter().map(|name| name.node.clone()).collect();
                let type_id = self.add_type(TypeKind::Enum { members }, 1, span)?;
                for (name, value) in names.iter().zip(0..) {
                    self.scopes
                        .declare_symbol(name, Symbol::Constant(type_id, value))?;
                }
                Ok(type_id)
            }
            ast::TypeKind::Scalarset(size) => match self.check_integer_constant(size)? {
                size @ 1.. => self.add_type(TypeKind::Scalarset { size }, 1, span),
                size => Err(Diagnostic::new(
                    span,
                    format!("the size of a scalarset must be at least 1, found {size}"),
                )),
            },
            ast::TypeKind::Record(bindings) => self.check_record(bindings, span),
            ast::TypeKind::Array { index, element } => {
                let (index, low, high) = self.check_scalar_type(index)?;
                let element = self.check_type(element)?;
                let length = high.abs_diff(low) as usize + 1;
                let scalar_count = length.saturating_mul(self.model.types[element].scalar_count);
                self.add_type(TypeKind::Array { index, element }, scalar_count, span)
            }
            ast::TypeKind::Union(members) => self.check_union(members, span),
            ast::TypeKind::Multiset { capacity, element } => {
                self.check_multiset(capacity, element, span)
            }
        }
    }

    pub(super) fn resolve_type(&self, name: &ast::Name) -> Result<TypeId> {
        self.scopes
            .resolve_name(name, "type", |symbol| match symbol {
                Symbol::Type(type_id) => Some(type_id),
                _ => None,
            })
    }

    /// Returns the type and its bounds.
    pub(super) fn check_scalar_type(&mut self, syntax: &ast::Type) -> Result<(TypeId, i64, i64)> {
        let type_id = self.check_type(syntax)?;
        let (low, high) = self.model.types.get_bounds(type_id).ok_or_else(|| {
            let found = self.describe_type(type_id);
            Diagnostic::new(
                syntax.span,
                format!("expected a boolean, range, enum or scalarset type, found {found}"),
            )
        })?;
        Ok((type_id, low, high))
    }

    fn check_range(&mut self, [low, high]: &[ast::Expression; 2], span: Span) -> Result<TypeId> {
        let low = self.check_integer_constant(low)?;
        let high = self.check_integer_constant(high)?;
        if high < low {
            return Err(Diagnostic::new(
                span,
                format!("the range {low}..{high} is empty"),
            ));
        }
        if high.abs_diff(low) >= i64::MAX as u64 {
            return Err(Diagnostic::new(
                span,
                format!("the range {low}..{high} exceeds the limit of 2^63 - 1 values"),
            ));
        }
        self.add_type(TypeKind::Range { low, high }, 1, span)
    }

    fn check_record(
        &mut self,
        bindings: &[ast::NameGroup<ast::Type>],
        span: Span,
    ) -> Result<TypeId> {
        let mut fields = Vec::new();
        let mut names = HashSet::new();
        let mut offset = 0;
        for binding in bindings {
            let type_id = self.check_type(&binding.value)?;
            for name in &binding.names {
                if !names.insert(&name.node) {
                    return Err(Diagnostic::new(
                        name.span,
                        format!("the record already has a field `{}`", name.node),
                    ));
                }
                fields.push(RecordField {
                    name: name.node.clone(),
                    type_id,
                    offset,
                });
                offset += self.model.types[type_id].scalar_count;
            }
        }
        self.add_type(TypeKind::Record { fields }, offset, span)
    }

    pub(super) fn add_type(
        &mut self,
        kind: TypeKind,
        scalar_count: usize,
        span: Span,
    ) -> Result<TypeId> {
        if let Some(&type_id) = self.type_table.ids.get(&kind) {
            return Ok(type_id);
        }
        if scalar_count > MAX_SCALAR_COUNT {
            return Err(Diagnostic::new(
                span,
                format!("the type exceeds the limit of {MAX_SCALAR_COUNT} scalars"),
            ));
        }
        let type_id = TypeId(self.model.types.0.len());
        if self.type_table.insert_type(type_id, &kind) > MAX_NESTING_DEPTH {
            return Err(Diagnostic::new(
                span,
                format!("the type exceeds the nesting limit of {MAX_NESTING_DEPTH} levels"),
            ));
        }
        let types = &self.model.types;
        let has_multiset = match &kind {
            TypeKind::Record { fields } => fields.iter().any(|it| types[it.type_id].has_multiset),
            &TypeKind::Array { element, .. } => types[element].has_multiset,
            kind => matches!(kind, TypeKind::Multiset { .. }),
        };
        self.model.types.0.push(Type {
            has_multiset,
            name: None,
            kind,
            scalar_count,
        });
        Ok(type_id)
    }

    pub(super) fn describe_type(&self, type_id: TypeId) -> String {
        let Type { name, kind, .. } = &self.model.types[type_id];
        match (kind, name) {
            (TypeKind::Boolean, _) => "a boolean".to_owned(),
            (TypeKind::Integer, _) => "an integer".to_owned(),
            (TypeKind::Range { low, high }, _) => format!("an integer in {low}..{high}"),
            (TypeKind::Scalarset { .. }, Some(name)) => format!("scalarset `{name}`"),
            (_, Some(name)) => format!("type `{name}`"),
            (TypeKind::Enum { members }, None) => format!("enum {{ {} }}", members.join(", ")),
            (TypeKind::Scalarset { size }, None) => format!("scalarset({size})"),
            (TypeKind::Record { fields }, None) => {
                let names: Vec<_> = fields.iter().map(|field| field.name.as_str()).collect();
                format!("a record with fields {{ {} }}", names.join(", "))
            }
            (TypeKind::Union { members }, None) => {
                let members = members.iter().map(|&member| self.describe_type(member));
                format!("a union of {}", Vec::from_iter(members).join(" and "))
            }
            (&TypeKind::Multiset { element, .. }, None) => {
                let capacity = self.model.types.get_entries(type_id).count;
                format!("multiset [{capacity}] of {}", self.describe_type(element))
            }
            (&TypeKind::Array { index, element }, None) => {
                format!(
                    "an array from {} to {}",
                    self.describe_type(index),
                    self.describe_type(element)
                )
            }
        }
    }

    pub(super) fn create_mismatch(&self, expected: &str, found: &Expression) -> Diagnostic {
        let description = self.describe_type(found.type_id);
        Diagnostic::new(
            found.span,
            format!("expected {expected}, found {description}"),
        )
    }

    /// Requires that `value` has the shape and the bounds of `expected`.
    pub(super) fn require_same_shape(
        &mut self,
        expected: TypeId,
        value: &Expression,
    ) -> Result<()> {
        if self.type_table.get_shape(expected) != self.type_table.get_shape(value.type_id) {
            return Err(self.create_mismatch(&self.describe_type(expected), value));
        }
        if expected != value.type_id {
            self.model.scalarset_conversion.get_or_insert(value.span);
        }
        Ok(())
    }

    /// Requires that `value` can be assigned to, or compared with, a value of type `expected`.
    pub(super) fn require_type(&mut self, expected: TypeId, value: &Expression) -> Result<()> {
        if self.model.types.is_integer(expected) && self.model.types.is_integer(value.type_id) {
            return Ok(());
        }
        self.require_same_shape(expected, value)
    }

    pub(super) fn require_scalar(&self, value: &Expression) -> Result<()> {
        if self.model.types.is_scalar(value.type_id) {
            return Ok(());
        }
        Err(self.create_mismatch("a boolean, integer, enum or scalarset value", value))
    }
}
