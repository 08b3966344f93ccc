//! The expression tree.

use std::fmt;
use std::sync::Arc;

use super::{Access, Interval, Location, Operator};
use crate::FailureId;

/// Names a [`Kind::Block`]. An exit refers to the innermost enclosing block with its label.
pub type Label = u32;

bitflags::bitflags! {
    /// What evaluation may do besides computing a value.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
    pub struct Effects: u8 {
        const FAIL = 1;
        const WRITE_STATE = 1 << 1;
        const WRITE_LOCAL = 1 << 2;
        const COVER = 1 << 3;
        const ABANDON = 1 << 4;
        /// Exits a block that encloses the expression.
        const EXIT = 1 << 5;
        /// Contains a loop or a call.
        const REPEAT = 1 << 6;
    }
}

/// An operation and its operands. Build one with the constructor of [`Expr`] that documents it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Constant(i64),
    /// The failure is `None` if the operation cannot fail.
    Binary(Operator, Expr, Expr, Option<FailureId>),
    Check(Expr, Interval, FailureId),
    Not(Expr),
    All(Vec<Expr>),
    Any(Vec<Expr>),
    If(Expr, Expr, Expr),
    Sequence(Vec<Expr>),
    Block(Label, Expr),
    Exit(Label, Expr),
    Loop(Expr, FailureId),
    Call(usize, Vec<Expr>, FailureId),
    Fail(FailureId),
    Abandon,
    Cover(usize),
    Load(Location),
    Store(Location, Expr),
    Undefine(Location, usize),
    /// The target, the source and the length.
    Copy(Location, Location, usize),
    Compare(Location, Location, usize),
    /// The location, the length and whether the callee may write.
    Address(Location, usize, bool),
}

impl Kind {
    /// Returns the accesses of the operation itself, in evaluation order.
    pub fn get_accesses(&self) -> impl Iterator<Item = Access<'_>> {
        let access = |location, length, is_read, is_write| {
            Some(Access {
                location,
                length,
                is_read,
                is_write,
            })
        };
        let pair = match self {
            Self::Load(location) => [access(location, 1, true, false), None],
            Self::Store(location, _) => [access(location, 1, false, true), None],
            Self::Undefine(location, length) => [access(location, *length, false, true), None],
            Self::Copy(target, source, length) => [
                access(target, *length, false, true),
                access(source, *length, true, false),
            ],
            Self::Compare(left, right, length) => [
                access(left, *length, true, false),
                access(right, *length, true, false),
            ],
            Self::Address(location, length, is_mutable) => {
                [access(location, *length, true, *is_mutable), None]
            }
            _ => [None, None],
        };
        pair.into_iter().flatten()
    }

    /// Calls `visit` on each direct operand, indexes included, in evaluation order.
    pub fn visit_operands<'a>(&'a self, mut visit: impl FnMut(&'a Expr)) {
        for access in self.get_accesses() {
            access
                .location
                .indexes
                .iter()
                .for_each(|index| visit(&index.value));
        }
        match self {
            Self::Binary(_, left, right, _) => [left, right].into_iter().for_each(visit),
            Self::If(condition, then, otherwise) => {
                [condition, then, otherwise].into_iter().for_each(visit);
            }
            Self::Check(operand, ..)
            | Self::Not(operand)
            | Self::Block(_, operand)
            | Self::Exit(_, operand)
            | Self::Loop(operand, _)
            | Self::Store(_, operand) => visit(operand),
            Self::All(items)
            | Self::Any(items)
            | Self::Sequence(items)
            | Self::Call(_, items, _) => {
                items.iter().for_each(visit);
            }
            _ => {}
        }
    }
}

/// An immutable expression that is cheap to clone. Its constructors fold constants and drop the
/// checks that cannot fail.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Expr(Arc<Node>);

#[derive(PartialEq, Eq, Hash)]
struct Node {
    range: Interval,
    effects: Effects,
    size: u32,
    kind: Kind,
}

impl Expr {
    /// Creates a node whose effects are `effects` plus those of its operands.
    pub(super) fn new(kind: Kind, range: Interval, mut effects: Effects) -> Self {
        let mut size = 1u32;
        kind.visit_operands(|operand| {
            effects |= operand.get_effects();
            size = size.saturating_add(operand.0.size);
        });
        if let Kind::Block(label, body) = &kind {
            effects.set(Effects::EXIT, body.has_other_exit(*label));
        }
        match range.get_constant() {
            Some(value) if effects.is_empty() => Self::constant(value),
            _ => Self(Arc::new(Node {
                range,
                effects,
                size,
                kind,
            })),
        }
    }

    pub fn constant(value: i64) -> Self {
        Self(Arc::new(Node {
            range: Interval::from_value(value),
            effects: Effects::empty(),
            size: 1,
            kind: Kind::Constant(value),
        }))
    }

    pub fn boolean(value: bool) -> Self {
        Self::constant(value.into())
    }

    /// The statement that does nothing. Like every statement, it has the value 0.
    pub fn skip() -> Self {
        Self::constant(0)
    }

    pub fn get_kind(&self) -> &Kind {
        &self.0.kind
    }

    pub fn get_range(&self) -> Interval {
        self.0.range
    }

    /// Returns a superset of the effects. A call is assumed to have all of them.
    pub fn get_effects(&self) -> Effects {
        self.0.effects
    }

    /// Returns the number of nodes, counting a shared node once per use.
    pub fn get_size(&self) -> usize {
        self.0.size as usize
    }

    /// Returns the value if it is known and evaluation has no effect.
    pub fn get_constant(&self) -> Option<i64> {
        match self.0.kind {
            Kind::Constant(value) => Some(value),
            _ => None,
        }
    }

    /// Returns whether evaluation never completes: it fails, exits or abandons the rule.
    pub fn is_divergent(&self) -> bool {
        self.0.range.is_empty()
    }

    /// Returns the operands of a conjunction, nothing for `true`, and otherwise `self`.
    pub fn get_conjuncts(&self) -> &[Expr] {
        match &self.0.kind {
            Kind::All(conjuncts) => conjuncts,
            Kind::Constant(1) => &[],
            _ => std::slice::from_ref(self),
        }
    }

    /// Returns the node rebuilt from the images of its direct operands under `transform`, which is
    /// called in evaluation order. Operands after a divergent one may be skipped.
    pub fn map_operands(&self, mut transform: impl FnMut(&Self) -> Self) -> Self {
        let transform = &mut transform;
        match self.get_kind() {
            Kind::Constant(_) | Kind::Fail(_) | Kind::Abandon | Kind::Cover(_) => self.clone(),
            Kind::Binary(operator, left, right, failure) => {
                Self::build_binary(*operator, transform(left), transform(right), *failure)
            }
            Kind::Check(value, allowed, failure) => {
                transform(value).check_range(*allowed, *failure)
            }
            Kind::Not(operand) => !transform(operand),
            Kind::All(items) => Self::all(items.iter().map(transform)),
            Kind::Any(items) => Self::any(items.iter().map(transform)),
            Kind::If(condition, then, otherwise) => {
                Self::branch(transform(condition), transform(then), transform(otherwise))
            }
            Kind::Sequence(items) => Self::sequence(items.iter().map(transform)),
            Kind::Block(label, body) => Self::block(*label, transform(body)),
            Kind::Exit(label, value) => Self::exit(*label, transform(value)),
            Kind::Loop(body, limit) => Self::repeat(transform(body), *limit),
            Kind::Call(function, arguments, limit) => Self::call(
                *function,
                arguments.iter().map(transform).collect(),
                self.get_range(),
                *limit,
            ),
            Kind::Load(location) => Self::load(location.map_indexes(transform), self.get_range()),
            Kind::Store(location, value) => {
                Self::store(location.map_indexes(transform), transform(value))
            }
            Kind::Undefine(location, length) => {
                Self::undefine(location.map_indexes(transform), *length)
            }
            Kind::Copy(target, source, length) => Self::copy(
                target.map_indexes(transform),
                source.map_indexes(transform),
                *length,
            ),
            Kind::Compare(left, right, length) => Self::compare(
                left.map_indexes(transform),
                right.map_indexes(transform),
                *length,
            ),
            Kind::Address(location, length, is_mutable) => {
                Self::address(location.map_indexes(transform), *length, *is_mutable)
            }
        }
    }

    /// Calls `visit` on each access of this node and of the nodes below it.
    pub fn visit_accesses<'a>(&'a self, mut visit: impl FnMut(Access<'a>)) {
        self.visit_nodes(&mut |node| node.get_kind().get_accesses().for_each(&mut visit));
    }

    /// Calls `visit` on this node and on every node below it.
    pub fn visit_nodes<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        visit(self);
        self.0
            .kind
            .visit_operands(|operand| operand.visit_nodes(visit));
    }
}

impl fmt::Debug for Expr {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.kind.fmt(formatter)
    }
}
