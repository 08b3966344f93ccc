//! How permutations of scalarsets act on fields and rule instances.

/// The scalarsets that a symmetry reduction permutes, and where they occur.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScalarsetLayout {
    /// The number of values of each scalarset.
    pub sizes: Vec<usize>,
    /// Per field, its array subscripts of scalarset type, outermost first.
    pub field_coordinates: Vec<Vec<Coordinate>>,
    /// Per field, the scalarset whose values it holds.
    pub field_scalarsets: Vec<Option<usize>>,
    /// Per rule instance, its ruleset parameters of scalarset type.
    pub rule_coordinates: Vec<Vec<Coordinate>>,
}

/// A scalarset value that contributes `value * stride` to the index of a field or rule instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coordinate {
    /// Index into [`ScalarsetLayout::sizes`].
    pub scalarset: usize,
    pub value: usize,
    pub stride: usize,
}

impl ScalarsetLayout {
    /// Bound on the sum of `sizes`.
    pub const MAX_VALUE_COUNT: usize = 255;
}
