//! Small tables whose cells are scattered over a state.

/// Bits of a row index or rank.
pub(crate) const INDEX_BITS: u32 = 4;
pub(crate) const INDEX_MASK: u64 = (1 << INDEX_BITS) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BitPosition {
    pub word: usize,
    pub shift: u32,
}

#[derive(Clone, Debug)]
pub enum Column {
    /// `width` bits at one position per row.
    Bits {
        positions: Vec<BitPosition>,
        width: u32,
    },
    /// One field that holds 0, or 1 plus the index of a row. It sorts as a flag in each row, and
    /// refers to the same row afterwards.
    Reference { position: BitPosition, width: u32 },
}

/// Rows are ordered by the columns, the first being the most significant.
#[derive(Clone, Debug)]
pub struct RowTable {
    pub row_count: usize,
    pub columns: Vec<Column>,
}

impl Column {
    pub(crate) fn get_positions(&self) -> &[BitPosition] {
        match self {
            Self::Bits { positions, .. } => positions,
            Self::Reference { position, .. } => std::slice::from_ref(position),
        }
    }
}
