//! The firings that edge-lean reduction skips.
//!
//! In a state that rule `last` led to from the previous level, a lesser rule that is independent of
//! `last` is skipped. Its successor is reached by firing the two in the other order, which ends
//! with a greater rule; so the greatest rule that leads to a new state is never skipped.

use fleetcheck_model::analysis::intersect_masks;
use fleetcheck_model::{Description, Rule};

use crate::filter::FusedFilters;

/// Bounds tags times rules times state width, which is the cost of the matrix. Beyond it only the
/// greatest rules get a tag, which loses reduction, never states.
const MAX_MATRIX_COST: usize = 1 << 22;

pub struct SkipMatrix {
    /// Per rule, the index of its row. Row 0 is empty.
    pub tags: Vec<u32>,
    set_length: usize,
    /// Sets of live rules.
    rows: Vec<u64>,
}

impl SkipMatrix {
    /// Only rules that `filters` decide exactly are skipped, since they are counted without firing.
    pub fn new(description: &Description, filters: &FusedFilters) -> Self {
        let (word_count, is_exact) = (description.word_count, &filters.is_exact);
        let rules = Vec::from_iter(
            filters
                .live_rules
                .iter()
                .map(|&rule| &description.rules[rule]),
        );
        let set_length = rules.len().div_ceil(64);
        let max_tag = MAX_MATRIX_COST / (rules.len() * word_count).max(1);
        let (mut tags, mut rows) = (vec![0; description.rules.len()], vec![0; set_length]);
        for last in rules.len().saturating_sub(max_tag)..rules.len() {
            let mut row = vec![0u64; set_length];
            for rule in (0..last)
                .filter(|&rule| is_exact[rule] && are_independent(rules[rule], rules[last]))
            {
                row[rule / 64] |= 1 << (rule % 64);
            }
            if row.iter().any(|&word| word != 0) {
                tags[filters.live_rules[last]] = (rows.len() / set_length) as u32;
                rows.extend(row);
            }
        }
        Self {
            tags,
            set_length,
            rows,
        }
    }

    /// Returns word `word` of the set of rules that are skipped under `tag`.
    #[inline]
    pub fn get_skipped_rules(&self, tag: u32, word: usize) -> u64 {
        self.rows[tag as usize * self.set_length + word]
    }
}

fn are_independent(left: &Rule, right: &Rule) -> bool {
    !(intersect_masks(&left.write_mask, &right.write_mask)
        || intersect_masks(&left.write_mask, &right.read_mask)
        || intersect_masks(&left.read_mask, &right.write_mask))
}
