//! One table in front of some subtrees, and the choice of the subtrees that share one.

use std::ops::Range;

use super::MaskedTable;
use crate::layout::{Bits, Comparability, RowLayout, ValueCodec};
use crate::memo::Tracer;
use crate::planted::PlantedFault;
use crate::value::Value;

/// With fewer lookups per miss, or more entries, following the trees is faster.
const MIN_LOOKUPS_PER_MISS: u64 = 3;
const MAX_ENTRY_COUNT: usize = 1 << 16;
/// The elements of a set of more bits get tables of their own, once a table has more entries.
const MAX_INLINE_SET_WIDTH: u32 = 8;
const MAX_INLINE_ENTRY_COUNT: usize = 1 << 10;
/// A table with more entries is cut: its paths end once they have read this many bits.
const MAX_UNCUT_ENTRY_COUNT: usize = 1 << 15;
/// Both limits grow to one entry for so many lookups, by at most the factor. A prefetched miss of the
/// processor's cache costs far less than following a tree.
const LOOKUPS_PER_ENTRY: u64 = 32;
const MAX_LIMIT_FACTOR: u64 = 8;
const CUT_WIDTH: u32 = 8;
/// A wider key would rarely stay folded, and its lookup costs more than several folded ones.
const MAX_MERGED_WIDTH: u32 = 56;

/// How much of its subtrees a table leaves to inner groups. Each step shortens its key, and costs lookups.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deferral {
    #[default]
    Nothing,
    /// The elements of large sets. It lists them itself where their fork is a root.
    Elements,
    /// Those lists too.
    Lists,
    /// Also the queries after the first few.
    Queries,
}

/// A subtree of the decision tree of a task.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Root {
    /// The roots of a list of tasks are evaluated in this order.
    pub index: u32,
    pub task: u32,
    pub cell: usize,
}

#[derive(Clone, Default)]
pub struct Group {
    /// Its mask covers everything that `roots` have read for its entries.
    pub table: MaskedTable,
    pub roots: Vec<Root>,
    /// The table is not used.
    pub is_direct: bool,
    /// Its root is a fork over a set, and its items are the groups of the elements.
    pub lists_elements: bool,
    pub deferral: Deferral,
    /// Its traversals have met a fork over a large set.
    pub has_forks: bool,
    /// Its mask has flags that a fork may since have found irrelevant.
    pub has_flag_masks: bool,
    /// Its table has listed the elements of a fork.
    pub has_lists: bool,
    /// Its table alone has shown that its predicates hold in all sources of the current expansion.
    pub holds_in_sources: bool,
    pub lookup_count: u64,
    /// The part of `lookup_count` that the policies of the trees know.
    pub reported_count: u64,
    window_start: u64,
    miss_count: u64,
}

impl Group {
    pub fn new(roots: Vec<Root>, mask: &[u64]) -> Self {
        Self {
            table: MaskedTable::new(mask),
            roots,
            ..Self::default()
        }
    }

    /// Lists the task of each root.
    #[inline]
    pub fn list_tasks(&self) -> impl Iterator<Item = u32> + Clone {
        self.roots.iter().map(|root| root.task)
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.table.count_bytes()
    }

    /// The table is judged by its size, and after `miss_window` misses. Tests lower the limits on the size by
    /// `limit_divisor`.
    pub fn count_miss(&mut self, miss_window: u64, limit_divisor: usize) {
        self.miss_count += 1;
        let (entry_count, mut is_thrashing) = (self.table.count_entries(), false);
        if self.miss_count >= miss_window {
            is_thrashing =
                self.lookup_count - self.window_start < MIN_LOOKUPS_PER_MISS * miss_window;
            (self.window_start, self.miss_count) = (self.lookup_count, 0);
        }
        let exceeds = |limit: usize| entry_count > limit / limit_divisor;
        let factor = (self.lookup_count / LOOKUPS_PER_ENTRY / MAX_ENTRY_COUNT as u64)
            .clamp(1, MAX_LIMIT_FACTOR) as usize;
        let is_large = exceeds(MAX_INLINE_ENTRY_COUNT) || !self.table.is_folded();
        self.deferral = match self.deferral {
            Deferral::Nothing if self.has_forks && (is_thrashing || is_large) => Deferral::Elements,
            Deferral::Elements
                if self.has_lists && (is_thrashing || exceeds(MAX_UNCUT_ENTRY_COUNT)) =>
            {
                Deferral::Lists
            }
            _ if is_thrashing || entry_count > factor * MAX_ENTRY_COUNT => {
                (self.is_direct, self.table) = (true, MaskedTable::default());
                self.window_start = self.lookup_count;
                return;
            }
            deferral
                if deferral < Deferral::Queries
                    && !self.lists_elements
                    && exceeds(factor * MAX_UNCUT_ENTRY_COUNT) =>
            {
                Deferral::Queries
            }
            _ => return,
        };
        self.has_lists = false;
        self.reset_table();
    }

    /// Gives a direct group another table once its lookups have grown by half. A longer trial may then fill it.
    #[inline]
    pub fn retry_table(&mut self) {
        if self.is_direct && self.lookup_count > self.window_start + self.window_start / 2 {
            self.reset_table();
        }
    }

    /// Starts again with an empty mask.
    pub fn reset_table(&mut self) {
        (self.is_direct, self.table) = (false, MaskedTable::default());
        self.holds_in_sources = false;
        (self.window_start, self.miss_count) = (self.lookup_count, 0);
    }
}

/// The mask of a group, and its expected entries.
type Estimate = (Vec<u64>, usize);

/// Gives each root of a direct or unfolded group a new table. Merges each other group with one of the
/// `max_distance` before it, if their table is expected to have at most `max_entry_count` entries.
pub fn regroup_roots(
    groups: Vec<Group>,
    word_count: usize,
    max_distance: usize,
    max_entry_count: usize,
) -> Vec<Group> {
    let mut merged: Vec<(Group, Option<Estimate>)> = Vec::new();
    for group in groups {
        let (mut mask, count) = (vec![0; word_count], group.table.count_entries());
        group.table.add_to_mask(&mut mask);
        if group.is_direct || group.roots.len() > 1 && !group.table.is_folded() {
            merged.extend(
                group
                    .roots
                    .iter()
                    .map(|&root| (Group::new(vec![root], &[]), None)),
            );
            continue;
        }
        let candidates = merged
            .iter_mut()
            .rev()
            .take(max_distance)
            .filter_map(|(other, known)| {
                let (other_mask, other_count) = known.as_ref().filter(|_| count > 0)?;
                let union = Vec::from_iter(
                    mask.iter()
                        .zip(other_mask)
                        .map(|(left, right)| left | right),
                );
                let width: u32 = union.iter().map(|word| word.count_ones()).sum();
                let is_nested = union == mask || union == *other_mask;
                let estimate = match is_nested {
                    true => count.max(*other_count),
                    false => (count * other_count).min(1 << width.min(31)),
                };
                (width <= MAX_MERGED_WIDTH && (is_nested || estimate <= max_entry_count)).then_some(
                    (
                        estimate - estimate.min(*other_count),
                        other,
                        known,
                        (union, estimate),
                    ),
                )
            });
        match candidates.min_by_key(|candidate| candidate.0) {
            Some((_, other, known, union)) => {
                let mut roots = [&other.roots[..], &group.roots].concat();
                roots.sort_unstable();
                let group = Group {
                    deferral: other.deferral.max(group.deferral),
                    ..Group::new(roots, &union.0)
                };
                (*other, *known) = (group, Some(union));
            }
            None => merged.push((group, (count > 0).then_some((mask, count)))),
        }
    }
    merged.into_iter().map(|(group, _)| group).collect()
}

/// Collects the bits of a row, or of a pair of rows, that a traversal reads.
pub struct ReadMask<'a> {
    pub layout: &'a RowLayout,
    pub mask: &'a mut [u64],
    pub comparability: &'a mut Comparability,
    pub deferral: Deferral,
    /// The bits of all queries so far.
    pub read_width: u32,
    pub has_forks: bool,
    pub has_flag_masks: bool,
}

impl Tracer for ReadMask<'_> {
    const IS_ACTIVE: bool = true;

    fn read_bits(&mut self, bits: Bits, mask: u32) {
        let (word, row_words) = (bits.word as usize, &self.layout.row_words);
        let side = usize::from(word >= row_words.len());
        let word =
            side * self.layout.word_count + row_words[word - side * row_words.len()] as usize;
        let mask = u64::from(mask) << bits.shift & bits.get_mask();
        self.mask[word] |= mask;
        self.read_width += mask.count_ones();
    }

    fn read_slot(&mut self, slot: usize) {
        if PlantedFault::MissingRead.is_planted() {
            return;
        }
        let (slots, side) = (
            &self.layout.slots,
            usize::from(slot >= self.layout.slots.len()),
        );
        let slot = &slots[slot - side * slots.len()];
        slot.add_to_mask(&mut self.mask[side * self.layout.word_count..]);
        self.read_width += slot.bits.width + slot.extension.width;
    }

    fn read_comparability(&mut self, codec: &ValueCodec, slot: usize, element: Value) {
        let dictionary = codec.layout.slots[slot].dictionary;
        if !(self.comparability).assume_comparable(codec, dictionary, element) {
            self.read_slot(slot);
        }
    }

    fn defers_elements(&mut self, slots: Range<usize>) -> bool {
        let last = &self.layout.slots[(slots.end - 1) % self.layout.slots.len()];
        let is_large =
            slots.len() as u32 - 1 + last.bits.width + last.extension.width > MAX_INLINE_SET_WIDTH;
        self.has_forks |= is_large;
        is_large && self.deferral >= Deferral::Elements
    }

    fn read_flags_of_fork(&mut self) {
        self.has_flag_masks = true;
    }

    fn defers_query(&self) -> bool {
        self.deferral == Deferral::Queries && self.read_width >= CUT_WIDTH
    }
}
