//! Adapts the key of each table to its misses, and to the inner lookups that it causes.

use itertools::Itertools;

use super::composites::{Composite, create_composite_mode};
use super::flags::FlagReader;
use super::group::{Judgment, Mode};
use super::items::GroupId;
use super::learning::Groups;
use super::narrowing::{count_bits, list_first_reads, select_allowed_bits};
use super::reads::{add_reads, is_one_slot};
use super::{RowBatch, TableContext};

/// The sample for a wider key has one row per this many inner lookups. Those of one batch have the distance.
const LOOKUPS_PER_SAMPLED_ROW: u64 = 128;
const SAMPLED_ROW_DISTANCE: usize = 32;
const MISSES_PER_SAMPLED_ROW: usize = 2;
const ROWS_PER_TRIAL_MISS: u64 = 16;

impl Groups {
    /// Counts a miss of a group in `row`. Returns whether that has changed its key or its mode.
    pub fn count_miss(&mut self, id: GroupId, context: &mut TableContext, row: &[u64]) -> bool {
        let tree_miss_window = context.runner.miss_window;
        // A new table misses until it is filled, which a long search can afford.
        let miss_window = match id.0 & 1 {
            0 => (self.row_count / ROWS_PER_TRIAL_MISS).max(tree_miss_window),
            _ => (self[id].lookup_count / ROWS_PER_TRIAL_MISS).max(tree_miss_window / 8),
        };
        let limit_divisor = context.get_limit_divisor();
        let judgment = self[id].count_miss(row, miss_window, limit_divisor);
        let mode = match judgment {
            Judgment::Nothing => return false,
            Judgment::NarrowerKey => self.narrow_key(id, context, row),
            Judgment::Removal => {
                match create_composite_mode(self[id].site, self[id].roots[0].cell, context) {
                    Some(mode @ Mode::Composite(Composite::Fork(_))) => mode,
                    _ => Mode::Direct,
                }
            }
        };
        self[id].reset_table(mode);
        true
    }

    /// Replaces the allowed bits of a group that has missed in `row`, and returns its new mode.
    #[cold]
    fn narrow_key(&mut self, id: GroupId, context: &mut TableContext, row: &[u64]) -> Mode {
        let words = &std::mem::take(&mut self[id].sample);
        let mut allowed_bits = self.select_key(
            id,
            context,
            RowBatch {
                words,
                stride: row.len(),
            },
        );
        let group = &mut self[id];
        if let Some(old_bits) = &group.allowed_bits {
            (allowed_bits.iter_mut().zip(old_bits)).for_each(|(bits, old)| *bits &= old);
            // Each narrowing removes a bit, so they end.
            if allowed_bits == *old_bits {
                allowed_bits.fill(0);
            }
        }
        let mut mode = Mode::Table;
        if let [root] = group.roots[..]
            && count_bits(&allowed_bits) == 0
        {
            let reads = list_first_reads(context, root, row);
            mode = match create_composite_mode(group.site, root.cell, context) {
                Some(mode @ Mode::Composite(Composite::FlagFork(_))) => mode,
                // The parts of a node that reads one slot would all have that key.
                Some(mode) if !is_one_slot(context.layout, &reads) => mode,
                _ => {
                    add_reads(&reads, &mut allowed_bits);
                    Mode::NarrowestTable
                }
            };
        }
        group.allowed_bits = Some(allowed_bits);
        mode
    }

    /// Gives an outer group a wider key if it has caused many inner lookups, of which `lookup_count` were in `batch`.
    #[inline]
    pub fn count_inner_lookups(
        &mut self,
        id: GroupId,
        lookup_count: u64,
        context: &mut TableContext,
        batch: RowBatch,
    ) {
        self[id].recent_inner_count += lookup_count;
        if self[id].allowed_bits.is_none() || !self[id].has_table() {
            return;
        }
        let work = lookup_count * context.get_limit_divisor();
        let rows = batch.iterate_rows().step_by(SAMPLED_ROW_DISTANCE);
        let work = work.div_ceil(rows.len() as u64);
        for row in rows {
            if let Some(sample) = self[id]
                .sampler
                .offer_row(row, work, LOOKUPS_PER_SAMPLED_ROW)
            {
                let bits = self.select_key(
                    id,
                    context,
                    RowBatch {
                        words: &sample,
                        ..batch
                    },
                );
                let group = &mut self[id];
                if group
                    .allowed_bits
                    .as_ref()
                    .is_some_and(|it| count_bits(it) < count_bits(&bits))
                {
                    group.allowed_bits = Some(bits);
                    group.reset_table(Mode::Table);
                    group.granted_count =
                        (sample.len() / batch.stride * MISSES_PER_SAMPLED_ROW) as u64;
                }
            }
        }
    }

    /// See [`select_allowed_bits`].
    #[cold]
    fn select_key(
        &mut self,
        id: GroupId,
        context: &mut TableContext,
        sample: RowBatch,
    ) -> Vec<u64> {
        self.loaded_row = None;
        let (group, rows) = (&self[id], 0..sample.count_rows() as u32);
        let nodes = rows.cartesian_product(group.roots.iter().map(|root| root.cell));
        let size_query = group.sized_bag.as_ref().map(|it| it.get_size_query());
        select_allowed_bits(context, nodes.collect(), sample, size_query)
    }

    /// Makes the size of `bag` the tag of a table. Without flags, no size becomes that.
    #[cold]
    pub fn adopt_size(
        &mut self,
        id: GroupId,
        bag: Option<FlagReader>,
        context: &mut TableContext,
        batch: RowBatch,
    ) {
        // The mask lacks what the last row has read.
        self[id].holds_in_sources = false;
        let Some(bag) = bag else {
            self.may_tag_tables = false;
            return;
        };
        self.loaded_row = None;
        self.tags = Vec::from_iter(batch.iterate_rows().map(|row| {
            context.load_inputs(row);
            bag.measure_loaded_row(context)
        }));
        self[id].table.clear();
        self[id].sized_bag = Some(bag.into());
    }
}
