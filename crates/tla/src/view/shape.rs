//! What all values of an expression have in common, as far as that decides whether an operator fails on them.

use std::collections::BTreeMap;

use crate::{Builtin, Expr, ExprKind, Value};

#[derive(Clone, Default, PartialEq)]
pub enum Shape<'a> {
    #[default]
    Any,
    Integer,
    Boolean,
    Set,
    Sequence,
    /// A function whose domain varies.
    Function,
    /// A record or a tuple that always has these keys.
    Fields(BTreeMap<Value, Self>),
    /// A function with this constant domain, and the shape of its items.
    Table(&'a Expr, Box<Self>),
}

/// Whether two expressions of one scope differ only in their spans. It may miss that they do.
pub fn is_same_expression(left: &Expr, right: &Expr) -> bool {
    match (&left.kind, &right.kind) {
        (ExprKind::Builtin(left, left_operands), ExprKind::Builtin(right, right_operands)) => {
            left == right
                && left_operands.len() == right_operands.len()
                && (left_operands.iter().zip(right_operands))
                    .all(|it| is_same_expression(it.0, it.1))
        }
        (left, right) => left == right,
    }
}

impl Shape<'_> {
    pub fn from_value(value: &Value) -> Self {
        match value {
            Value::Int(_) => Self::Integer,
            Value::Bool(_) => Self::Boolean,
            Value::Set(_) => Self::Set,
            Value::Tuple(items) => Self::from_items(items.iter().map(Self::from_value)),
            Value::Function(function) => {
                let items = function.values.iter().map(Self::from_value);
                Self::Fields(function.keys.iter().cloned().zip(items).collect())
            }
            Value::Model(_) | Value::String(_) => Self::Any,
        }
    }

    /// Returns the shape of the elements of `set`, as far as its outermost node tells.
    pub fn from_elements(set: &Expr) -> Self {
        let shapes = match &set.kind {
            ExprKind::Builtin(Builtin::Range, _) => return Self::Integer,
            ExprKind::Builtin(Builtin::PowerSet, _) => return Self::Set,
            ExprKind::Constant(Value::Set(elements)) => {
                Vec::from_iter(elements.iter().map(Self::from_value))
            }
            ExprKind::Builtin(Builtin::SetLiteral, elements) => {
                Vec::from_iter(elements.iter().map(|element| match &element.kind {
                    ExprKind::Constant(value) => Self::from_value(value),
                    _ => Self::Any,
                }))
            }
            _ => Vec::new(),
        };
        (shapes.into_iter().reduce(|left, right| left.join(&right))).unwrap_or_default()
    }

    pub fn from_items(items: impl Iterator<Item = Self>) -> Self {
        Self::Fields((1..).map(Value::Int).zip(items).collect())
    }

    /// Whether every value of this shape has the shape `expected`, which has no parts.
    pub fn is_within(&self, expected: &Self) -> bool {
        match (self, expected) {
            (Self::Fields(fields), Self::Sequence) => {
                (fields.keys().zip(1..)).all(|(key, index)| *key == Value::Int(index))
            }
            (Self::Sequence | Self::Fields(_) | Self::Table(..), Self::Function)
            | (_, Self::Any) => true,
            _ => self == expected,
        }
    }

    /// Returns a shape that the values of both have.
    pub fn join(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Fields(left), Self::Fields(right)) if left.keys().eq(right.keys()) => {
                let fields = left.iter().zip(right.values());
                Self::Fields(
                    (fields.map(|((key, left), right)| (key.clone(), left.join(right)))).collect(),
                )
            }
            (Self::Table(domain, left), Self::Table(other_domain, right))
                if is_same_expression(domain, other_domain) =>
            {
                Self::Table(domain, left.join(right).into())
            }
            _ => [
                Self::Integer,
                Self::Boolean,
                Self::Set,
                Self::Sequence,
                Self::Function,
            ]
            .into_iter()
            .find(|shape| self.is_within(shape) && other.is_within(shape))
            .unwrap_or_default(),
        }
    }

    /// Lists the shapes of the items that `key` may select, or returns `None` if the domain varies.
    pub fn select_items(&mut self, key: &Expr) -> Option<Vec<&mut Self>> {
        match (self, &key.kind) {
            (Self::Fields(fields), ExprKind::Constant(key)) => {
                Some(Vec::from_iter(fields.get_mut(key)))
            }
            (Self::Fields(fields), _) => Some(fields.values_mut().collect()),
            (Self::Table(_, item), _) => Some(vec![item]),
            _ => None,
        }
    }
}
