//! Inserts the runs of one level into a shard's visited set.

use crate::Tally;
use crate::checksum::CoreHash;
use crate::space::Space;
use crate::store::{Frontier, GroupTable, Run};

/// Lookups that are in flight together.
const BATCH_LENGTH: usize = 32;
/// How many groups ahead a leaf set is prefetched. Its record is prefetched twice as far ahead.
const PREFETCH_DISTANCE: usize = 4;

#[derive(Default)]
pub struct Absorber {
    /// For each group, 1 plus the index of its last run; all 0 between calls.
    last_runs: Vec<u32>,
    /// The groups that have runs.
    active_groups: Vec<u32>,
    /// For each leaf, 1 plus its greatest tag in the current group; all 0 between groups.
    best_tags: Vec<u16>,
    distinct_leaves: Vec<u32>,
}

/// The entries of a run, and 1 plus the index of the previous run of its group.
type LinkedRun<'a> = (&'a [u32], u32);

impl Absorber {
    /// Overwrites `frontier` with the new states, each with the greatest tag that arrived for it.
    /// Returns the tally of the runs.
    pub fn absorb_runs<'a>(
        &mut self,
        space: &Space,
        table: &mut GroupTable,
        runs: impl Iterator<Item = Run<'a>>,
        frontier: &mut Frontier,
    ) -> Tally {
        let (linked, received) = self.link_runs(space, table, runs);
        self.best_tags.resize(space.dictionary.read().len(), 0);
        frontier.clear();
        for index in 0..self.active_groups.len() {
            if let Some(&group) = self.active_groups.get(index + 2 * PREFETCH_DISTANCE) {
                table.prefetch_record(group);
            }
            if let Some(&group) = self.active_groups.get(index + PREFETCH_DISTANCE) {
                table.prefetch_leaves(group);
            }
            let group = self.active_groups[index];
            let previous_length = frontier.entries.len();
            self.absorb_group(space, table, group, &linked, &mut frontier.entries);
            if frontier.entries.len() > previous_length {
                frontier.groups.push(group);
                frontier
                    .counts
                    .push((frontier.entries.len() - previous_length) as u32);
            }
        }
        self.active_groups.clear();
        received
    }

    /// Interns the cores of the runs, and links the runs of each group.
    fn link_runs<'a>(
        &mut self,
        space: &Space,
        table: &mut GroupTable,
        mut runs: impl Iterator<Item = Run<'a>>,
    ) -> (Vec<LinkedRun<'a>>, Tally) {
        let mut linked = Vec::new();
        let mut received = Tally::default();
        let mut batch = Vec::<(Run, CoreHash)>::with_capacity(BATCH_LENGTH);
        loop {
            batch.extend(runs.by_ref().take(BATCH_LENGTH).map(|run| {
                let hash = space.hasher.hash_core(run.core);
                table.prefetch_slot(hash);
                received += run.compute_tally(hash);
                (run, hash)
            }));
            if batch.is_empty() {
                return (linked, received);
            }
            batch
                .iter()
                .for_each(|&(_, hash)| table.prefetch_match(hash));
            let group_limit = table.get_group_count() as usize + BATCH_LENGTH;
            self.last_runs
                .resize(group_limit.max(self.last_runs.len()), 0);
            for (run, hash) in batch.drain(..) {
                let group = table.intern_core(run.core, hash);
                let last_run = &mut self.last_runs[group as usize];
                if *last_run == 0 {
                    self.active_groups.push(group);
                }
                linked.push((run.entries, *last_run));
                *last_run = linked.len() as u32;
            }
        }
    }

    #[inline]
    fn absorb_group(
        &mut self,
        space: &Space,
        table: &mut GroupTable,
        group: u32,
        linked: &[LinkedRun],
        new_entries: &mut Vec<u32>,
    ) {
        let format = space.format;
        let best_tags = &mut self.best_tags[..];
        // Both loops store unconditionally and advance conditionally, to avoid a branch that
        // would be mispredicted for every other entry.
        let mut distinct_count = 0;
        let mut link = std::mem::take(&mut self.last_runs[group as usize]);
        while link != 0 {
            let entries;
            (entries, link) = linked[link as usize - 1];
            if self.distinct_leaves.len() < distinct_count + entries.len() {
                self.distinct_leaves
                    .resize(distinct_count + entries.len(), 0);
            }
            let distinct_leaves = &mut self.distinct_leaves[..];
            for &entry in entries {
                let leaf = format.get_leaf(entry);
                let best_tag = &mut best_tags[leaf as usize];
                distinct_leaves[distinct_count] = leaf;
                distinct_count += usize::from(*best_tag == 0);
                *best_tag = (*best_tag).max(format.get_tag(entry) as u16 + 1);
            }
        }
        let distinct_leaves = &mut self.distinct_leaves[..distinct_count];
        let mut new_count = 0;
        table.update_leaves(group, |sets, handle| {
            for index in 0..distinct_count {
                let leaf = distinct_leaves[index];
                let tag = std::mem::take(&mut best_tags[leaf as usize]) - 1;
                distinct_leaves[new_count] = format.create_entry(leaf, tag.into());
                new_count += usize::from(sets.insert_leaf(handle, leaf));
            }
        });
        new_entries.extend(&distinct_leaves[..new_count]);
    }
}
