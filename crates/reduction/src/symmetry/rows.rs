//! Canonical forms by sorting, for layouts in which no field relates two elements.
//!
//! The *row* of an element consists of the fields that it indexes and of one bit per field that may
//! hold it. Elements with equal rows are interchangeable, so the sorted state is canonical.

use fleetcheck_codegen::{Column, RowSorter, RowTable};
use fleetcheck_model::{Canonicalizer, CompileError, FieldValues};

use super::family::{Family, FamilySet};
use super::{ScalarsetGroup, count_assignments, large_rows};

struct RowCanonicalizer {
    sorter: RowSorter,
    /// The orbit size for each result of [`RowSorter::find_ties`].
    orbit_sizes: Vec<u64>,
}

/// Returns `None` if `group` has a relation, or rows of over a thousand bits.
pub(super) fn create_canonicalizer(
    group: &ScalarsetGroup,
) -> Result<Option<Box<dyn Canonicalizer>>, CompileError> {
    let (action, families) = (&group.action, &group.families);
    if families.families.iter().any(Family::is_relation) {
        return Ok(None);
    }
    let tables: Vec<RowTable> = (action.layout.sizes.iter().enumerate())
        .map(|(scalarset, &row_count)| RowTable {
            row_count,
            columns: list_columns(families, scalarset),
        })
        .collect();
    if !RowSorter::is_supported(&tables) {
        return Ok(large_rows::create_canonicalizer(action, tables));
    }
    let count_orbit =
        |ties: usize| count_assignments(action, |element| ties >> element & 1 != 0) as u64;
    Ok(Some(Box::new(RowCanonicalizer {
        sorter: RowSorter::new(&tables)?,
        orbit_sizes: (0..1 << action.count_elements()).map(count_orbit).collect(),
    })))
}

fn list_columns(families: &FamilySet, scalarset: usize) -> Vec<Column> {
    let columns = families.families.iter().filter_map(|family| {
        let width = family.width;
        if family.values == FieldValues::Scalarset(scalarset) {
            let position = family.positions[0];
            Some(Column::Reference { position, width })
        } else if family.subscript_scalarsets == [scalarset] {
            let positions = family.positions.clone();
            Some(Column::Bits { positions, width })
        } else {
            None
        }
    });
    columns.collect()
}

impl Canonicalizer for RowCanonicalizer {
    #[inline]
    fn canonicalize_state(&self, state: &mut [u64]) {
        self.sorter.sort_rows(state);
    }

    fn count_orbit(&self, state: &[u64]) -> u128 {
        self.orbit_sizes[usize::from(self.sorter.find_ties(state))].into()
    }
}
