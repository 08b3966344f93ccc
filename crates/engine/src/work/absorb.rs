//! Inserts the runs of one level into a shard's visited set.
//!
//! The entries are first sorted by group. Each group's leaf set is then touched once, and in an
//! order that is known early enough to prefetch it.

use crate::Tally;
use crate::bits::{fix_length, specialize_length};
use crate::checksum::CoreHash;
use crate::cpu::prefetch_element;
use crate::space::{EntryFormat, Space};
use crate::store::{Frontier, GroupTable, Run, iterate_runs};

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
    /// For each leaf, 1 plus its greatest entry in the current group; all 0 between groups.
    best_entries: Vec<u32>,
}

impl Absorber {
    /// Overwrites `frontier` with the new states, each with the greatest tag that arrived for it.
    /// Returns the tally of the runs.
    pub fn absorb_runs(
        &mut self,
        space: &Space,
        table: &mut GroupTable,
        buffers: &[Vec<u64>],
        level: u32,
        frontier: &mut Frontier,
    ) -> Tally {
        let received = specialize_length!(space.word_count, W in 1 | 2 | 3 | 4 => {
            let received = self.intern_cores::<W>(space, table, buffers, level);
            self.sort_entries::<W>(space, buffers, received.count);
            received
        });
        self.best_entries.resize(space.dictionary.read().len(), 0);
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
            let entries = merge_duplicates(entries, &mut self.best_entries, space.format);
            let new_count = table.insert_entries(group, entries, space.format);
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
    #[inline(never)]
    fn intern_cores<const W: usize>(
        &mut self,
        space: &Space,
        table: &mut GroupTable,
        buffers: &[Vec<u64>],
        level: u32,
    ) -> Tally {
        self.run_groups.clear();
        self.active_groups.clear();
        let mut received = Tally::default();
        let mut batch = [(&[][..], CoreHash(0), 0); BATCH_LENGTH];
        let mut length = 0;
        for buffer in buffers {
            for run in iterate_runs(buffer, get_core_length::<W>(space)) {
                let hash = space.hasher.hash_core(run.core);
                table.prefetch_slot(hash);
                // A run that was sent for another level unbalances the ledger.
                received += Run {
                    key: level.into(),
                    ..run
                }
                .compute_tally(hash);
                batch[length] = (run.core, hash, run.entries.len() as u32);
                length += 1;
                if length == BATCH_LENGTH {
                    self.intern_batch::<W>(table, &batch[..std::mem::take(&mut length)]);
                }
            }
        }
        self.intern_batch::<W>(table, &batch[..length]);
        received
    }

    #[inline(never)]
    fn intern_batch<const W: usize>(
        &mut self,
        table: &mut GroupTable,
        batch: &[(&[u64], CoreHash, u32)],
    ) {
        batch
            .iter()
            .for_each(|&(_, hash, _)| table.prefetch_match(hash));
        let group_limit = table.get_group_count() as usize + BATCH_LENGTH;
        self.positions
            .resize(group_limit.max(self.positions.len()), 0);
        let first_run = self.run_groups.len();
        for &(core, hash, _) in batch {
            let group = table.intern_core(fix_length::<W, _>(core), hash);
            prefetch_element(&self.positions, group as usize);
            self.run_groups.push(group);
        }
        for (&group, &(_, _, entry_count)) in self.run_groups[first_run..].iter().zip(batch) {
            let total = &mut self.positions[group as usize];
            if *total == 0 {
                self.active_groups.push(group);
            }
            *total += entry_count;
        }
    }

    /// A counting sort, in the order of `active_groups`.
    #[inline(never)]
    fn sort_entries<const W: usize>(
        &mut self,
        space: &Space,
        buffers: &[Vec<u64>],
        entry_count: u64,
    ) {
        let entry_count =
            u32::try_from(entry_count).expect("a shard receives 2^32 entries in a level");
        self.sorted_entries
            .resize(self.sorted_entries.len().max(entry_count as usize), 0);
        let (positions, sorted_entries) = (&mut self.positions[..], &mut self.sorted_entries[..]);
        let mut start = 0;
        for &group in &self.active_groups {
            start += std::mem::replace(&mut positions[group as usize], start);
        }
        let mut groups = self.run_groups.iter();
        for buffer in buffers {
            for (run, &group) in iterate_runs(buffer, get_core_length::<W>(space)).zip(&mut groups)
            {
                let position = &mut positions[group as usize];
                let start =
                    std::mem::replace(position, *position + run.entries.len() as u32) as usize;
                match run.entries {
                    [entry] => sorted_entries[start] = *entry,
                    entries => sorted_entries[start..][..entries.len()].copy_from_slice(entries),
                }
            }
        }
    }
}

#[inline(always)]
fn get_core_length<const W: usize>(space: &Space) -> usize {
    if W == 0 { space.word_count } else { W }
}

/// Keeps one entry per leaf, with the greatest tag, and returns those entries.
#[inline(always)]
fn merge_duplicates<'a>(
    entries: &'a mut [u32],
    best_entries: &mut [u32],
    format: EntryFormat,
) -> &'a mut [u32] {
    if entries.len() == 1 {
        return entries;
    }
    let mut distinct_count = 0;
    for index in 0..entries.len() {
        let (entry, leaf) = (entries[index], format.get_leaf(entries[index]));
        let best = &mut best_entries[leaf as usize];
        // An unconditional store avoids a branch that is mispredicted every other time.
        entries[distinct_count] = leaf;
        distinct_count += usize::from(*best == 0);
        *best = (*best).max(entry + 1);
    }
    let entries = &mut entries[..distinct_count];
    for leaf in entries.iter_mut() {
        *leaf = std::mem::take(&mut best_entries[*leaf as usize]) - 1;
    }
    entries
}
