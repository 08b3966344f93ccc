//! Canonical forms by sorting, for layouts in which no field relates two elements.
//!
//! The *row* of an element consists of the fields that it indexes and of one bit per field that may
//! hold it. Elements with equal rows are interchangeable, so the sorted state is canonical.

use std::sync::Arc;

use fleetcheck_codegen::{Column, Ranks, RowSorter, RowTable};
use fleetcheck_model::{Canonicalizer, CompileError};

use super::family::{Family, FamilySet};
use super::{Action, ScalarsetGroup, count_assignments};

pub(super) struct RowCanonicalizer {
    action: Arc<Action>,
    sorter: RowSorter,
    /// The orbit size for each value of [`Ties::rows`](fleetcheck_codegen::Ties::rows).
    orbit_sizes: Vec<u64>,
}

impl RowCanonicalizer {
    /// Returns `None` if `group` has a relation or exceeds the limits of [`RowSorter`].
    pub fn new(group: &ScalarsetGroup, leaf_mask: &[u64]) -> Result<Option<Self>, CompileError> {
        let (action, parts) = (&group.action, group.split_families(leaf_mask));
        if (parts.iter().flat_map(|part| &part.families)).any(Family::is_relation) {
            return Ok(None);
        }
        let tables: Vec<RowTable> = (action.layout.sizes.iter().enumerate())
            .map(|(scalarset, &row_count)| RowTable {
                row_count,
                major_columns: list_columns(&parts[0], scalarset),
                minor_columns: list_columns(&parts[1], scalarset),
            })
            .collect();
        if !RowSorter::is_supported(&tables) {
            return Ok(None);
        }
        let count_orbit =
            |ties: usize| count_assignments(action, |element| ties >> element & 1 != 0) as u64;
        Ok(Some(Self {
            action: action.clone(),
            sorter: RowSorter::new(&tables)?,
            orbit_sizes: (0..1 << action.count_elements()).map(count_orbit).collect(),
        }))
    }

    #[inline]
    pub fn sort_rows(&self, state: &mut [u64]) -> Ranks {
        self.sorter.sort_rows(state)
    }

    #[inline]
    pub fn permute_rule(&self, rule: usize, ranks: Ranks) -> usize {
        (self.action).permute_rule(rule, |element| ranks.get_rank(element))
    }
}

fn list_columns(part: &FamilySet, scalarset: usize) -> Vec<Column> {
    let columns = part.families.iter().filter_map(|family| {
        let width = family.width;
        if family.value_scalarset == Some(scalarset) {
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
    fn canonicalize_state(&self, state: &mut [u64], rule: Option<usize>) -> Option<usize> {
        let ranks = self.sort_rows(state);
        Some(self.permute_rule(rule?, ranks))
    }

    fn count_orbit(&self, state: &[u64]) -> u128 {
        self.orbit_sizes[usize::from(self.sorter.find_ties(state).rows)].into()
    }

    /// The sort is stable, so it permutes a leaf only by the ties of the sorted core.
    fn classify_core(&self, core: &[u64]) -> Option<u64> {
        Some(self.sorter.find_ties(core).major_columns.into())
    }
}
