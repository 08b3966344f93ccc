//! Native code that sorts the rows of small tables whose cells are scattered over a state.
//!
//! Each row is gathered into a key of a few registers, with the row's index in the lowest bits,
//! which makes the sort stable. A sorting network orders the keys without branches.

use fleetcheck_model::CompileError;
use fleetcheck_model::ir::Program;

use crate::backend::create_thread_pool;
use crate::native::{Compiler, NativeRowSorter};

/// Bits of a row index or rank.
pub(crate) const INDEX_BITS: u32 = 4;
pub(crate) const INDEX_MASK: u64 = (1 << INDEX_BITS) - 1;

/// Bound on the rows of all tables together, so that their ranks fit in one word.
pub(crate) const MAX_ROW_COUNT: usize = 16;

/// Bound on the columns of a table times its rows, which limits the compilation time.
const MAX_CELL_COUNT: usize = 512;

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

/// Sorts the tables of a state in place.
pub struct RowSorter(NativeRowSorter);

impl RowSorter {
    /// Whether `tables` are within the limits on rows and cells.
    pub fn is_supported(tables: &[RowTable]) -> bool {
        let count_cells = |table: &RowTable| table.columns.len() * table.row_count;
        tables.iter().map(|table| table.row_count).sum::<usize>() <= MAX_ROW_COUNT
            && tables
                .iter()
                .all(|table| count_cells(table) <= MAX_CELL_COUNT)
    }

    /// `tables` must be supported, and their cells disjoint.
    pub fn new(tables: &[RowTable]) -> Result<Self, CompileError> {
        assert!(Self::is_supported(tables), "the tables exceed the limits");
        create_thread_pool(1)?
            .install(|| Compiler::new(&Program::default())?.compile_row_sorter(tables))
            .map(Self)
    }

    #[inline]
    pub fn sort_rows(&self, state: &mut [u64]) {
        self.0.sort_rows(state);
    }

    /// Bit `i` tells whether row `i` equals row `i - 1` of the same table. The rows of all tables
    /// are numbered consecutively.
    #[inline]
    pub fn find_ties(&self, state: &[u64]) -> u16 {
        self.0.find_ties(state) as u16
    }
}

impl Column {
    pub(crate) fn get_positions(&self) -> &[BitPosition] {
        match self {
            Self::Bits { positions, .. } => positions,
            Self::Reference { position, .. } => std::slice::from_ref(position),
        }
    }
}
