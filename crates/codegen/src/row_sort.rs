//! Native code that sorts the rows of small tables whose cells are scattered over a state.
//!
//! Each row is gathered into a key of a few registers, with the row's index in the lowest bits,
//! which makes the sort stable. A sorting network orders the keys without branches.

use fleetcheck_model::CompileError;
use fleetcheck_model::ir::Program;

use crate::backend::create_thread_pool;
use crate::native::{Compiler, NativeRowSorter};
use crate::row_table::RowTable;

/// Bound on the rows of all tables together, so that their ranks fit in one word.
const MAX_ROW_COUNT: usize = 16;

/// Bound on the columns of a table times its rows, which limits the compilation time.
const MAX_CELL_COUNT: usize = 512;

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
