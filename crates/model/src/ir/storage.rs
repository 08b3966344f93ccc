//! Locations, the encoding of scalars, and the constructors that access slots.

use super::{Effects, Expr, Interval, Kind, Operator};
use crate::FailureId;

/// The values of a scalar type: `low..=high`, at most `i64::MAX` of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Domain {
    low: i64,
    high: i64,
}

impl Domain {
    pub const BOOLEAN: Self = Self { low: 0, high: 1 };

    /// Returns `None` if the range is empty or has more than `i64::MAX` values.
    pub fn new(low: i64, high: i64) -> Option<Self> {
        (high.checked_sub(low)?.checked_add(1)? > 0).then_some(Self { low, high })
    }

    pub fn get_values(self) -> Interval {
        Interval::new(self.low, self.high)
    }

    /// Returns the codes, from 0 for undefined to the number of values.
    pub fn get_codes(self) -> Interval {
        Interval::new(0, self.high - self.low + 1)
    }

    /// Returns the 0-based offset of `value`, and fails if it is out of range.
    pub fn compute_offset(self, value: Expr, out_of_range: FailureId) -> Expr {
        let value = value.check_range(self.get_values(), out_of_range);
        Expr::binary(Operator::Subtract, value, Expr::constant(self.low))
    }

    /// Returns the code of `value`, and fails if it is out of range.
    pub fn encode_value(self, value: Expr, out_of_range: FailureId) -> Expr {
        self.compute_offset(value, out_of_range).add_constant(1)
    }

    /// Returns the value of `code`, and fails if it is undefined.
    pub fn decode_value(self, code: Expr, undefined: FailureId) -> Expr {
        let defined = Interval::new(1, self.get_codes().high);
        code.check_range(defined, undefined)
            .add_constant(-1)
            .add_constant(self.low)
    }
}

/// The array of slots that a location lies in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Base {
    State,
    Local,
    /// The slots from the [`Expr::address`] that this parameter of a
    /// [`Function`](super::Function) holds.
    Reference(usize),
}

/// One dynamic term of a location.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Index {
    /// 0-based. Every value in its range is within the array.
    pub value: Expr,
    /// Slots per element.
    pub stride: usize,
}

/// The slot `offset + sum(value * stride)` of `base`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Location {
    pub base: Base,
    pub offset: usize,
    pub indexes: Vec<Index>,
}

impl Location {
    pub fn new(base: Base, offset: usize) -> Self {
        Self {
            base,
            offset,
            indexes: Vec::new(),
        }
    }

    /// Selects the record field that starts `offset` slots further.
    pub fn add_offset(mut self, offset: usize) -> Self {
        self.offset += offset;
        self
    }

    /// Selects an array element. `value` comes from [`Domain::compute_offset`].
    pub fn add_index(mut self, value: Expr, stride: usize) -> Self {
        match value.get_constant() {
            Some(index) => self.offset += index as usize * stride,
            None => self.indexes.push(Index { value, stride }),
        }
        self
    }

    /// Returns every slot that the location may denote.
    pub fn list_slots(&self) -> Vec<usize> {
        self.indexes.iter().fold(vec![self.offset], |slots, index| {
            let range = index.value.get_range();
            let expand = |slot| {
                (range.low..=range.high).map(move |value| slot + value as usize * index.stride)
            };
            slots.into_iter().flat_map(expand).collect()
        })
    }

    /// Returns whether the location denotes one slot that is known at compile time.
    pub fn is_static(&self) -> bool {
        self.indexes.is_empty() && !matches!(self.base, Base::Reference(_))
    }

    pub(super) fn map_indexes(&self, transform: &mut impl FnMut(&Expr) -> Expr) -> Self {
        let add_index = |location: Self, index: &Index| {
            location.add_index(transform(&index.value), index.stride)
        };
        self.indexes
            .iter()
            .fold(Self::new(self.base, self.offset), add_index)
    }

    fn get_write_effects(&self) -> Effects {
        match self.base {
            Base::State => Effects::WRITE_STATE,
            Base::Local => Effects::WRITE_LOCAL,
            Base::Reference(_) => Effects::WRITE_STATE | Effects::WRITE_LOCAL,
        }
    }
}

/// A use of the `length` slots from `location`.
#[derive(Clone, Copy, Debug)]
pub struct Access<'a> {
    pub location: &'a Location,
    pub length: usize,
    pub is_read: bool,
    pub is_write: bool,
}

impl Access<'_> {
    /// Returns every slot that the access may touch.
    pub fn list_slots(self) -> impl Iterator<Item = usize> {
        let length = self.length;
        self.location
            .list_slots()
            .into_iter()
            .flat_map(move |first| first..first + length)
    }
}

const STATEMENT_RANGE: Interval = Interval::from_value(0);

impl Expr {
    /// Has the content of a slot, which must lie in the non-empty `range`. For a slot that holds a
    /// code, `range` is [`Domain::get_codes`].
    pub fn load(location: Location, range: Interval) -> Self {
        Self::build_access(Kind::Load(location), range, Effects::empty())
    }

    /// Evaluates `location`, then `value`, and stores it. A state slot takes only its own codes.
    pub fn store(location: Location, value: Self) -> Self {
        let effects = location.get_write_effects();
        Self::build_access(Kind::Store(location, value), STATEMENT_RANGE, effects)
    }

    /// Sets `length` slots to 0.
    pub fn undefine(location: Location, length: usize) -> Self {
        let effects = location.get_write_effects();
        Self::build_access(Kind::Undefine(location, length), STATEMENT_RANGE, effects)
    }

    /// Evaluates `target`, then `source`, and copies `length` slots. The two runs have the same
    /// domains, and are disjoint or identical.
    pub fn copy(target: Location, source: Location, length: usize) -> Self {
        let effects = target.get_write_effects();
        Self::build_access(Kind::Copy(target, source, length), STATEMENT_RANGE, effects)
    }

    /// Tests whether two runs of `length` slots with the same domains have equal contents.
    pub fn compare(left: Location, right: Location, length: usize) -> Self {
        Self::build_access(
            Kind::Compare(left, right, length),
            Interval::BOOLEAN,
            Effects::empty(),
        )
    }

    /// An opaque reference to `length` slots, valid only as an argument of [`Expr::call`]. The
    /// callee reaches them through [`Base::Reference`], and writes them only if `is_mutable`.
    pub fn address(location: Location, length: usize, is_mutable: bool) -> Self {
        Self::build_access(
            Kind::Address(location, length, is_mutable),
            Interval::FULL,
            Effects::empty(),
        )
    }

    /// Reduces an access with a divergent operand to its operands.
    fn build_access(kind: Kind, range: Interval, effects: Effects) -> Self {
        let mut is_divergent = false;
        kind.visit_operands(|operand| is_divergent |= operand.is_divergent());
        if !is_divergent {
            return Self::new(kind, range, effects);
        }
        let mut operands = Vec::new();
        kind.visit_operands(|operand| operands.push(operand.clone()));
        Self::sequence(operands)
    }
}
