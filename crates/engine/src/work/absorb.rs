//! Inserts the runs of one level into a shard's visited set.
//!
//! The entries are first sorted by group. Each group's leaf set is then touched once, and in an
//! order that is known early enough to prefetch it.

use crate::Tally;
use crate::bits::{fix_length, specialize_length};
use crate::space::Space;
use crate::store::{Frontier, GroupTable, Run};

/// Lookups that are in flight together.
const BATCH_LENGTH: usize = 32;
/// How many groups ahead a leaf set is prefetched. Its record is prefetched twice as far ahead.
const PREFETCH_DISTANCE: usize = 6;

#[derive(Default)]
pub struct Absorber {
    /// The group of each run.
    run_groups: Vec<u32>,
    /// The groups that have runs.
    active_groups: Vec<u32>,
    /// For each group: its entry count, then its end in `sorted_entries`; all 0 between calls.
    positions: Vec<u32>,
    sorted_entries: Vec<u32>,
    /// For each leaf, 1 plus its greatest tag in the current group; all 0 between groups.
    best_tags: Vec<u16>,
}

impl Absorber {
    /// Overwrites `frontier` with the new states, each with the greatest tag that arrived for it.
    /// Returns the tally of the runs.
    pub fn absorb_runs<'a>(
        &mut self,
        space: &Space,
        table: &mut GroupTable,
        runs: impl Iterator<Item = Run<'a>> + Clone,
        frontier: &mut Frontier,
    ) -> Tally {
        let received = specialize_length!(space.word_count, W in 1 | 2 | 3 | 4 => {
            self.intern_cores::<W>(space, table, runs.clone())
        });
        self.sort_entries(runs, received.count);
        self.best_tags.resize(space.dictionary.read().len(), 0);
        frontier.clear();
        let mut start = 0;
        for (index, &group) in self.active_groups.iter().enumerate() {
            if let Some(&group) = self.active_groups.get(index + 2 * PREFETCH_DISTANCE) {
                table.prefetch_record(group);
            }
            if let Some(&group) = self.active_groups.get(index + PREFETCH_DISTANCE) {
                table.prefetch_leaves(group);
            }
            let end = std::mem::take(&mut self.positions[group as usize]) as usize;
            let entries = &mut self.sorted_entries[start..end];
            let new_count = insert_entries(space, table, group, entries, &mut self.best_tags);
            if new_count > 0 {
                frontier.groups.push(group);
                frontier.counts.push(new_count as u32);
                match entries[..new_count] {
                    [entry] => frontier.entries.push(entry),
                    ref entries => frontier.entries.extend_from_slice(entries),
                }
            }
            start = end;
        }
        received
    }

    /// Finds the group of each run, and counts the entries of each group.
    fn intern_cores<'a, const W: usize>(
        &mut self,
        space: &Space,
        table: &mut GroupTable,
        runs: impl Iterator<Item = Run<'a>>,
    ) -> Tally {
        self.run_groups.clear();
        self.active_groups.clear();
        let mut received = Tally::default();
        let mut batch = Vec::with_capacity(BATCH_LENGTH);
        let mut intern_batch = |table: &mut GroupTable, batch: &mut Vec<(&[u64], _, u32)>| {
            batch
                .iter()
                .for_each(|&(_, hash, _)| table.prefetch_match(hash));
            let group_limit = table.get_group_count() as usize + BATCH_LENGTH;
            self.positions
                .resize(group_limit.max(self.positions.len()), 0);
            for (core, hash, entry_count) in batch.drain(..) {
                let group = table.intern_core(fix_length::<W, _>(core), hash);
                let total = &mut self.positions[group as usize];
                if *total == 0 {
                    self.active_groups.push(group);
                }
                *total += entry_count;
                self.run_groups.push(group);
            }
        };
        runs.for_each(|run| {
            let hash = space.hasher.hash_core(fix_length::<W, _>(run.core));
            table.prefetch_slot(hash);
            received += run.compute_tally(hash);
            batch.push((run.core, hash, run.entries.len() as u32));
            if batch.len() == BATCH_LENGTH {
                intern_batch(table, &mut batch);
            }
        });
        intern_batch(table, &mut batch);
        received
    }

    /// A counting sort, in the order of `active_groups`.
    fn sort_entries<'a>(&mut self, runs: impl Iterator<Item = Run<'a>>, entry_count: u64) {
        let entry_count =
            u32::try_from(entry_count).expect("a shard receives 2^32 entries in a level");
        self.sorted_entries
            .resize(self.sorted_entries.len().max(entry_count as usize), 0);
        let mut start = 0;
        for &group in &self.active_groups {
            start += std::mem::replace(&mut self.positions[group as usize], start);
        }
        runs.enumerate().for_each(|(index, run)| {
            let position = &mut self.positions[self.run_groups[index] as usize];
            let target = &mut self.sorted_entries[*position as usize..][..run.entries.len()];
            match run.entries {
                [entry] => target[0] = *entry,
                entries => target.copy_from_slice(entries),
            }
            *position += run.entries.len() as u32;
        });
    }
}

/// Moves the new states to the front of `entries`, and returns their number.
///
/// Both loops store unconditionally and advance conditionally, to avoid a branch that would be
/// mispredicted for every other entry.
#[inline(always)]
fn insert_entries(
    space: &Space,
    table: &mut GroupTable,
    group: u32,
    entries: &mut [u32],
    best_tags: &mut [u16],
) -> usize {
    let format = space.format;
    let mut distinct_count = 0;
    for index in 0..entries.len() {
        let entry = entries[index];
        let best_tag = &mut best_tags[format.get_leaf(entry) as usize];
        entries[distinct_count] = format.get_leaf(entry);
        distinct_count += usize::from(*best_tag == 0);
        *best_tag = (*best_tag).max(format.get_tag(entry) as u16 + 1);
    }
    let mut new_count = 0;
    table.update_leaves(group, |sets, handle| {
        for index in 0..distinct_count {
            let leaf = entries[index];
            let tag = std::mem::take(&mut best_tags[leaf as usize]) - 1;
            entries[new_count] = format.create_entry(leaf, tag.into());
            new_count += usize::from(sets.insert_leaf(handle, leaf));
        }
    });
    new_count
}
