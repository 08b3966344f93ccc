//! One table in front of some subtrees, and the choice of the subtrees that share one.

use super::MaskedTable;
use super::composites::Composite;
use super::flags::FlagReader;
use super::narrowing::{MIN_SAMPLE_LENGTH, RowSampler, count_bits};

/// A table gets a narrower key once its misses exceed the sum of a constant, a large share of its first lookups, and a
/// small share of all. A miss costs as much as about 30 lookups in an inner table.
const FREE_MISS_COUNT: u64 = 128;
const EARLY_LOOKUPS_PER_MISS: u64 = 8;
const MAX_EARLY_MISS_COUNT: u64 = 1 << 11;
const LOOKUPS_PER_MISS: u64 = 64;
/// A root with an inner lookup in at least one of so many rows has a table of its own.
const MAX_ROWS_PER_INNER_LOOKUP: u64 = 5;
/// With fewer lookups per miss, or more entries, following the trees is faster than the narrowest table.
const MIN_LOOKUPS_PER_MISS: u64 = 3;
const MAX_ENTRY_COUNT: u64 = 1 << 16;
/// That limit grows to one entry for so many lookups, by at most the factor. A prefetched miss of the
/// processor's cache costs far less than following a tree.
const LOOKUPS_PER_ENTRY: u64 = 32;
const MAX_LIMIT_FACTOR: u64 = 8;
/// A wider key would rarely stay folded, and its lookup costs more than several folded ones.
const MAX_MERGED_WIDTH: u32 = 56;

#[derive(Clone, Default)]
pub enum Mode {
    #[default]
    Table,
    /// The key has only what the root reads, so it cannot become narrower.
    NarrowestTable,
    /// The trees are followed in each row.
    Direct,
    /// The same, for the rows in which the table of the same cell defers its root.
    Fallback,
    Composite(Composite),
}

/// What a table that has missed needs.
#[derive(PartialEq, Eq)]
pub enum Judgment {
    Nothing,
    NarrowerKey,
    /// Even its narrowest key misses too often.
    Removal,
}

/// Where a cell is.
#[derive(Clone, Copy, Default)]
pub struct Site {
    pub task: u32,
    /// In the nested tree of a condition or a collection.
    pub is_nested: bool,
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
    pub mode: Mode,
    /// That of its first root.
    pub site: Site,
    /// The bag whose size is the tag of the table. Only an outer group has one.
    pub sized_bag: Option<Box<FlagReader>>,
    /// A node that reads another bit is left to an inner group.
    pub allowed_bits: Option<Vec<u64>>,
    /// The rows of the last misses before its key is narrowed.
    pub sample: Vec<u64>,
    /// Its work is the inner lookups of an outer group.
    pub sampler: RowSampler,
    /// Those since the last revision.
    pub recent_inner_count: u64,
    /// Its mask has flags that a fork may since have found irrelevant.
    pub has_flag_masks: bool,
    /// Its table alone has shown that its predicates hold in all sources of the current expansion.
    pub holds_in_sources: bool,
    pub lookup_count: u64,
    /// The part of `lookup_count` that the policies of the trees know.
    pub reported_count: u64,
    window_start: u64,
    miss_count: u64,
    /// Further misses that its key may have, because it has been widened.
    pub granted_count: u64,
}

impl Group {
    pub fn new(roots: Vec<Root>, mask: &[u64]) -> Self {
        Self {
            table: MaskedTable::new(mask),
            site: Site {
                task: roots[0].task,
                is_nested: false,
            },
            roots,
            ..Self::default()
        }
    }

    /// Lists the task of each root.
    #[inline]
    pub fn list_tasks(&self) -> impl Iterator<Item = u32> + Clone {
        self.roots.iter().map(|root| root.task)
    }

    /// Whether its table gives the same value in rows that differ only in `changed_bits`.
    #[inline]
    pub fn ignores_bits(&self, changed_bits: &[u64]) -> bool {
        self.has_table()
            && !self.table.intersects_mask(changed_bits)
            && (self.sized_bag.as_ref()).is_none_or(|it| !it.intersects_mask(changed_bits))
    }

    #[inline]
    pub fn has_table(&self) -> bool {
        matches!(self.mode, Mode::Table | Mode::NarrowestTable)
    }

    #[inline]
    pub fn is_direct(&self) -> bool {
        matches!(self.mode, Mode::Direct | Mode::Fallback)
    }

    pub fn count_bytes(&self) -> usize {
        let composite_bytes = match &self.mode {
            Mode::Composite(composite) => composite.count_bytes(),
            _ => 0,
        };
        size_of::<Self>()
            + self.table.count_bytes()
            + 8 * (self.sample.capacity() + self.allowed_bits.as_ref().map_or(0, Vec::len))
            + self.sampler.count_bytes()
            + composite_bytes
    }

    /// Counts a miss in `row`. The narrowest table is judged after `miss_window` misses. Tests lower the other
    /// limits by `limit_divisor`.
    pub fn count_miss(&mut self, row: &[u64], miss_window: u64, limit_divisor: u64) -> Judgment {
        self.miss_count += 1;
        let factor =
            (self.lookup_count / LOOKUPS_PER_ENTRY / MAX_ENTRY_COUNT).clamp(1, MAX_LIMIT_FACTOR);
        let is_full = self.table.count_entries() as u64 > factor * MAX_ENTRY_COUNT;
        if let Mode::NarrowestTable = self.mode {
            let mut is_thrashing = false;
            if self.miss_count >= miss_window {
                is_thrashing =
                    self.lookup_count - self.window_start < MIN_LOOKUPS_PER_MISS * miss_window;
                (self.window_start, self.miss_count) = (self.lookup_count, 0);
            }
            return if is_thrashing || is_full {
                Judgment::Removal
            } else {
                Judgment::Nothing
            };
        }
        let allowance = FREE_MISS_COUNT
            + self.granted_count
            + (self.lookup_count / EARLY_LOOKUPS_PER_MISS).min(MAX_EARLY_MISS_COUNT)
            + self.lookup_count / LOOKUPS_PER_MISS;
        if self.miss_count * limit_divisor <= allowance.min(factor * MAX_ENTRY_COUNT / 2) {
            return Judgment::Nothing;
        }
        self.sample.extend(row);
        match self.sample.len() / row.len() >= (MIN_SAMPLE_LENGTH / limit_divisor).max(3) as usize {
            true => Judgment::NarrowerKey,
            false => Judgment::Nothing,
        }
    }

    /// Gives a direct group another table once its lookups have grown by half. A longer trial may then fill it.
    #[inline]
    pub fn retry_table(&mut self) {
        if self.lookup_count > self.window_start + self.window_start / 2 {
            self.reset_table(Mode::NarrowestTable);
        }
    }

    /// Starts again with an empty mask.
    pub fn reset_table(&mut self, mode: Mode) {
        (self.mode, self.table) = (mode, MaskedTable::default());
        (self.holds_in_sources, self.sample, self.sized_bag) = (false, Vec::new(), None);
        (self.window_start, self.miss_count) = (self.lookup_count, 0);
    }

    /// The mask of a fork over a set shrinks once its tree knows which flags do not matter.
    pub fn reset_flag_masks(&mut self) {
        if self.has_flag_masks && self.has_table() {
            self.reset_table(self.mode.clone());
        }
    }
}

/// The mask of a group, and its expected entries.
type Estimate = (Vec<u64>, usize);

/// Gives each root of a direct, unfolded or busy group a table of its own. Merges each other group with one of the
/// `max_distance` before it, if their table is expected to have at most `max_entry_count` entries. The groups have
/// had `row_count` rows.
pub fn regroup_roots(
    groups: Vec<Group>,
    word_count: usize,
    max_distance: usize,
    max_entry_count: usize,
    row_count: u64,
) -> Vec<Group> {
    let mut merged: Vec<(Group, Option<Estimate>)> = Vec::new();
    for mut group in groups {
        // Its key may become wider, which other roots would prevent.
        let has_busy_roots = group.allowed_bits.is_some()
            && MAX_ROWS_PER_INNER_LOOKUP * std::mem::take(&mut group.recent_inner_count)
                > row_count * group.roots.len() as u64;
        if has_busy_roots && group.roots.len() > 1 {
            let create_group = |&root| Group {
                allowed_bits: group.allowed_bits.clone(),
                lookup_count: group.lookup_count,
                reported_count: group.lookup_count,
                sampler: group.sampler.clone(),
                ..Group::new(vec![root], &[])
            };
            merged.extend(group.roots.iter().map(|root| (create_group(root), None)));
            continue;
        }
        let (mut mask, count) = (vec![0; word_count], group.table.count_entries());
        group.table.add_to_mask(&mut mask);
        if group.is_direct() || group.roots.len() > 1 && !group.table.is_folded() {
            let create_group = |&root| (Group::new(vec![root], &[]), None);
            merged.extend(group.roots.iter().map(create_group));
            continue;
        }
        if group.sized_bag.is_some() || has_busy_roots {
            merged.push((group, None));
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
                let width = count_bits(&union);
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
                let is_narrowed = other.allowed_bits.is_some() || group.allowed_bits.is_some();
                let group = Group {
                    sampler: std::mem::take(&mut other.sampler),
                    allowed_bits: is_narrowed.then(|| union.0.clone()),
                    lookup_count: group.lookup_count,
                    reported_count: group.lookup_count,
                    window_start: group.lookup_count,
                    ..Group::new(roots, &union.0)
                };
                (*other, *known) = (group, Some(union));
            }
            None => merged.push((group, (count > 0).then_some((mask, count)))),
        }
    }
    merged.into_iter().map(|(group, _)| group).collect()
}
