//! Hash-consed expressions over the fields of a state.
//!
//! Terms are total: an operation that fails has the value 0, and a separate term says when that
//! happens. An *action* is a term that denotes a step: [`TermId::FALSE`], a condition that leaves
//! the state unchanged, or a [`Shape::Guarded`] list of writes. Substituting the values of one layer
//! after another leaves a *residual* action, which equal residuals of other paths share.

mod construction;
mod pattern;
mod substitution;

use fleetcheck_model::ir::{Interval, Operator};
use pattern::Pattern;
pub use substitution::Substitution;

use crate::store::Interner;

/// The bits of a layer's label. Every label and every code is thus an immediate [`TermId`].
pub const MAX_LAYER_WIDTH: u32 = 31;
/// The layer of a term that neither reads nor writes a field.
pub const NO_LAYER: usize = u16::MAX as usize;

const IMMEDIATE: u32 = 1 << MAX_LAYER_WIDTH;

/// The index of a stored term, or a small constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TermId(pub u32);

impl TermId {
    pub const FALSE: Self = Self(IMMEDIATE);
    /// Also the empty list of writes.
    pub const TRUE: Self = Self(IMMEDIATE | 1);

    /// `code` has at most `MAX_LAYER_WIDTH` bits.
    #[inline(always)]
    pub fn from_code(code: u32) -> Self {
        Self(IMMEDIATE | code)
    }

    #[inline(always)]
    pub fn is_immediate(self) -> bool {
        self.0 & IMMEDIATE != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Shape {
    Constant(i64),
    /// The code of a field.
    Field(u32),
    Binary(Operator, TermId, TermId),
    Not(TermId),
    And(TermId, TermId),
    Or(TermId, TermId),
    /// A condition, the value where it holds, and the value elsewhere.
    Select(TermId, TermId, TermId),
    /// A field, its new code, and the remaining writes, none of which is in a higher layer.
    Write(u32, TermId, TermId),
    /// A condition, and the writes that are made where it holds.
    Guarded(TermId, TermId),
    /// A condition, and a value that is of interest where it holds.
    Query(TermId, TermId),
}

impl Shape {
    #[inline(always)]
    pub fn map_operands(self, mut map: impl FnMut(TermId) -> TermId) -> Self {
        match self {
            Self::Constant(_) | Self::Field(_) => self,
            Self::Binary(operator, left, right) => Self::Binary(operator, map(left), map(right)),
            Self::Not(operand) => Self::Not(map(operand)),
            Self::And(left, right) => Self::And(map(left), map(right)),
            Self::Or(left, right) => Self::Or(map(left), map(right)),
            Self::Select(test, then, other) => Self::Select(map(test), map(then), map(other)),
            Self::Write(field, value, rest) => Self::Write(field, map(value), map(rest)),
            Self::Guarded(guard, body) => Self::Guarded(map(guard), map(body)),
            Self::Query(guard, value) => Self::Query(map(guard), map(value)),
        }
    }

    #[inline(always)]
    pub fn visit_operands(self, mut visit: impl FnMut(TermId)) {
        self.map_operands(|operand| {
            visit(operand);
            operand
        });
    }
}

/// Where a field lies in the labels of a plan.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    pub layer: u16,
    pub shift: u32,
    /// The field's bits in the label.
    pub mask: u32,
    pub max_code: u32,
}

/// The highest layer that a term touches, and the bits that it touches there.
#[derive(Clone, Copy, Debug)]
pub struct Support {
    pub layer: u16,
    pub read_mask: u32,
    pub write_mask: u32,
    /// The term is [`TermId::FALSE`] for every label of that layer that does not match.
    pub pattern: Pattern,
}

impl Support {
    const NONE: Self = Self {
        layer: NO_LAYER as u16,
        read_mask: 0,
        write_mask: 0,
        pattern: Pattern::ANY,
    };

    #[inline(always)]
    fn merge(&mut self, other: Self) {
        if other.layer < self.layer {
            *self = other;
        } else if other.layer == self.layer {
            self.read_mask |= other.read_mask;
            self.write_mask |= other.write_mask;
        }
    }
}

struct Term {
    shape: Shape,
    range: Interval,
    support: Support,
}

pub struct Terms {
    positions: Vec<Position>,
    interner: Interner<Term>,
}

impl Terms {
    pub fn new(positions: Vec<Position>, shard_count: usize) -> Self {
        Self {
            positions,
            interner: Interner::new(shard_count),
        }
    }

    #[inline(always)]
    pub fn get_position(&self, field: u32) -> Position {
        self.positions[field as usize]
    }

    #[inline(always)]
    pub fn get_shape(&self, term: TermId) -> Shape {
        match term.is_immediate() {
            true => Shape::Constant((term.0 - IMMEDIATE).into()),
            false => self.interner.get_value(term.0).shape,
        }
    }

    #[inline(always)]
    pub fn get_constant(&self, term: TermId) -> Option<i64> {
        match self.get_shape(term) {
            Shape::Constant(value) => Some(value),
            _ => None,
        }
    }

    /// Returns a superset of the term's values.
    #[inline(always)]
    pub fn get_range(&self, term: TermId) -> Interval {
        match term.is_immediate() {
            true => Interval::from_value((term.0 - IMMEDIATE).into()),
            false => self.interner.get_value(term.0).range,
        }
    }

    #[inline(always)]
    pub fn get_support(&self, term: TermId) -> Support {
        match term.is_immediate() {
            true => Support::NONE,
            false => self.interner.get_value(term.0).support,
        }
    }

    pub fn count_terms(&self) -> usize {
        self.interner.count_values()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.interner.get_used_bytes()
    }

    /// Stores `shape` without simplification.
    fn intern_term(&self, shape: Shape, range: Interval) -> TermId {
        let create_term = || {
            let mut support = Support::NONE;
            if let Shape::Field(field) | Shape::Write(field, ..) = shape {
                let Position { layer, mask, .. } = self.get_position(field);
                support.layer = layer;
                match shape {
                    Shape::Field(_) => support.read_mask = mask,
                    _ => support.write_mask = mask,
                }
            }
            shape.visit_operands(|operand| support.merge(self.get_support(operand)));
            support.pattern = self.compute_pattern(shape, support.layer);
            Term {
                shape,
                range,
                support,
            }
        };
        let id = (self.interner).intern_value(shape, |term| term.shape == shape, create_term);
        assert!(id < IMMEDIATE, "the number of terms exceeds 2^31");
        TermId(id)
    }
}
