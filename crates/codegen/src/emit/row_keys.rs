//! The keys that a row sort compares, and the order of its comparisons.

use crate::row_table::{BitPosition, Column, INDEX_BITS, RowTable};

/// Where the columns of a table lie in its keys.
pub struct KeyLayout<'a> {
    pub row_count: usize,
    /// Most significant first. The last key word ends with the row index.
    pub columns: Vec<(&'a Column, BitPosition)>,
    pub word_count: usize,
}

impl<'a> KeyLayout<'a> {
    pub fn new(table: &'a RowTable) -> Self {
        let mut position = BitPosition { word: 0, shift: 64 };
        let mut allocate_bits = |width: u32| {
            position = match position.shift.checked_sub(width) {
                Some(shift) => BitPosition { shift, ..position },
                None => BitPosition {
                    word: position.word + 1,
                    shift: 64 - width,
                },
            };
            position
        };
        let columns: Vec<_> = table
            .columns
            .iter()
            .map(|column| (column, allocate_bits(column.get_key_width())))
            .collect();
        Self {
            row_count: table.row_count,
            columns,
            word_count: allocate_bits(INDEX_BITS).word + 1,
        }
    }
}

impl Column {
    pub(crate) fn get_key_width(&self) -> u32 {
        match self {
            Self::Bits { width, .. } => *width,
            Self::Reference { .. } => 1,
        }
    }
}

/// Lists the comparators of Batcher's merge exchange network for `count` inputs.
pub fn list_comparators(count: usize) -> Vec<(usize, usize)> {
    let mut comparators = Vec::new();
    let top = count.next_power_of_two() / 2;
    for bit in std::iter::successors(Some(top), |bit| Some(bit / 2)).take_while(|&bit| bit > 0) {
        let (mut span, mut selected, mut distance) = (top, 0, bit);
        while distance > 0 {
            let lows = (0..count - distance).filter(|low| low & bit == selected);
            comparators.extend(lows.map(|low| (low, low + distance)));
            (distance, span, selected) = (span - bit, span / 2, bit);
        }
    }
    comparators
}
