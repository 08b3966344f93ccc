//! A shard's exact visited set: interned cores, each with a set of leaves.

use super::Frontier;
use super::leaf_set::{LeafSets, SetHandle};
use crate::bits::are_equal;
use crate::checksum::{CoreHash, StateHasher};
use crate::cpu::prefetch_element;
use crate::space::EntryFormat;

const MIN_INDEX_LENGTH: usize = 16;
const WORDS_PER_CACHE_LINE: usize = 8;
const PREFETCH_DISTANCE: usize = 8;

/// Groups are numbered in order of insertion.
pub struct GroupTable {
    word_count: usize,
    group_count: u32,
    /// Linear probing. A slot holds 32 hash bits above the group number plus 1; 0 is empty.
    index: Vec<u64>,
    /// For each group, its core and then the handle of its leaf set.
    records: Vec<u64>,
    sets: LeafSets,
}

impl GroupTable {
    pub fn new(word_count: usize) -> Self {
        Self {
            word_count,
            group_count: 0,
            index: vec![0; MIN_INDEX_LENGTH],
            records: Vec::new(),
            sets: LeafSets::default(),
        }
    }

    pub fn get_group_count(&self) -> u32 {
        self.group_count
    }

    pub fn get_byte_count(&self) -> usize {
        8 * (self.index.capacity() + self.records.capacity()) + 4 * self.sets.arena.capacity()
    }

    #[inline(always)]
    fn get_record_offset(&self, group: u32) -> usize {
        group as usize * (self.word_count + 1)
    }

    #[inline(always)]
    pub fn get_core(&self, group: u32) -> &[u64] {
        &self.records[self.get_record_offset(group)..][..self.word_count]
    }

    #[inline(always)]
    fn get_handle(&self, group: u32) -> SetHandle {
        self.records[self.get_record_offset(group) + self.word_count].into()
    }

    #[inline(always)]
    fn get_home_slot(&self, hash_bits: u32) -> usize {
        hash_bits as usize & (self.index.len() - 1)
    }

    /// Returns the first group that has `hash_bits` and satisfies `accept`, or else an empty slot.
    #[inline(always)]
    fn probe_index(&self, hash_bits: u32, accept: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let mut position = self.get_home_slot(hash_bits);
        loop {
            let slot = self.index[position];
            if slot == 0 {
                return Err(position);
            }
            if (slot >> 32) as u32 == hash_bits && accept(slot as u32 - 1) {
                return Ok(slot as u32 - 1);
            }
            position = (position + 1) & (self.index.len() - 1);
        }
    }

    #[inline(always)]
    fn probe_core(&self, core: &[u64], hash: CoreHash) -> Result<u32, usize> {
        self.probe_index(hash.get_table_bits(), |group| {
            are_equal(core, self.get_core(group))
        })
    }

    pub fn find_group(&self, core: &[u64], hash: CoreHash) -> Option<u32> {
        self.probe_core(core, hash).ok()
    }

    #[inline(always)]
    pub fn intern_core(&mut self, core: &[u64], hash: CoreHash) -> u32 {
        match self.probe_core(core, hash) {
            Ok(group) => group,
            Err(position) => self.add_group(core, hash, position),
        }
    }

    #[inline(always)]
    fn add_group(&mut self, core: &[u64], hash: CoreHash, position: usize) -> u32 {
        super::reserve_gradually(&mut self.records, core.len() + 1);
        self.records.extend_from_slice(core);
        self.records.push(SetHandle::default().into());
        self.group_count += 1;
        self.index[position] = u64::from(hash.get_table_bits()) << 32 | u64::from(self.group_count);
        if self.group_count as usize > self.index.len() / 8 * 5 {
            self.rebuild_index(2 * self.index.len());
        }
        self.group_count - 1
    }

    /// Reinserts the slots of the existing groups into an index of `length` slots.
    #[cold]
    fn rebuild_index(&mut self, length: usize) {
        for slot in std::mem::replace(&mut self.index, vec![0; length]) {
            if (1..=self.group_count).contains(&(slot as u32)) {
                let position = self
                    .probe_index((slot >> 32) as u32, |_| false)
                    .unwrap_err();
                self.index[position] = slot;
            }
        }
    }

    /// The first stage of a pipelined lookup.
    #[inline(always)]
    pub fn prefetch_slot(&self, hash: CoreHash) {
        prefetch_element(&self.index, self.get_home_slot(hash.get_table_bits()));
    }

    /// The second stage of a pipelined lookup.
    #[inline(always)]
    pub fn prefetch_match(&self, hash: CoreHash) {
        // Most matches are in the first two slots. Looking no further needs no branch.
        let home = self.get_home_slot(hash.get_table_bits());
        let [first, second] =
            [home, (home + 1) & (self.index.len() - 1)].map(|position| self.index[position]);
        let slot = if (first >> 32) as u32 == hash.get_table_bits() {
            first
        } else {
            second
        };
        let is_match = (slot >> 32) as u32 == hash.get_table_bits();
        self.prefetch_record(if is_match {
            (slot as u32).saturating_sub(1)
        } else {
            0
        });
    }

    #[inline(always)]
    pub fn prefetch_record(&self, group: u32) {
        let offset = self.get_record_offset(group);
        prefetch_element(&self.records, offset);
        for line in 0..self.word_count / WORDS_PER_CACHE_LINE {
            prefetch_element(&self.records, offset + (line + 1) * WORDS_PER_CACHE_LINE);
        }
        prefetch_element(&self.records, offset + self.word_count);
    }

    /// Iterates over the groups of `frontier` with their cores, which it prefetches, and entries.
    #[inline(always)]
    pub fn iterate_frontier<'a>(
        &'a self,
        frontier: &'a Frontier,
    ) -> impl Iterator<Item = (u32, &'a [u64], &'a [u32])> {
        frontier
            .iterate_groups()
            .enumerate()
            .map(|(index, (group, entries))| {
                if let Some(&later) = frontier.groups.get(index + PREFETCH_DISTANCE) {
                    self.prefetch_record(later);
                }
                (group, self.get_core(group), entries)
            })
    }

    #[inline(always)]
    pub fn prefetch_leaves(&self, group: u32) {
        self.sets.prefetch_set(self.get_handle(group));
    }

    /// Adds states to `group`. Moves the new ones to the front of `entries`, and returns their
    /// number.
    #[inline(always)]
    pub fn insert_entries(
        &mut self,
        group: u32,
        entries: &mut [u32],
        format: EntryFormat,
    ) -> usize {
        let offset = self.get_record_offset(group) + self.word_count;
        let mut handle = self.records[offset].into();
        let new_count = self.sets.insert_entries(&mut handle, entries, format);
        self.records[offset] = handle.into();
        new_count
    }

    pub fn remove_entries(&mut self, group: u32, entries: &[u32], format: EntryFormat) {
        let offset = self.get_record_offset(group) + self.word_count;
        let mut handle = self.records[offset].into();
        for &entry in entries {
            self.sets.remove_leaf(&mut handle, format.get_leaf(entry));
        }
        self.records[offset] = handle.into();
    }

    #[inline(always)]
    pub fn for_each_leaf(&self, group: u32, visit: impl FnMut(u32)) {
        self.sets.for_each_leaf(self.get_handle(group), visit);
    }

    pub fn has_one_leaf(&self, group: u32) -> bool {
        self.get_handle(group).is_inline() && self.count_leaves(group) == 1
    }

    pub fn count_leaves(&self, group: u32) -> u64 {
        self.sets.count_leaves(self.get_handle(group))
    }

    /// Removes the groups from `group_count` on.
    pub fn truncate_groups(&mut self, group_count: u32) {
        if group_count < self.group_count {
            for group in group_count..self.group_count {
                self.sets.free_set(self.get_handle(group));
            }
            self.group_count = group_count;
            self.records.truncate(self.get_record_offset(group_count));
            self.rebuild_index(self.index.len());
        }
    }

    /// Interns consecutive cores.
    pub fn append_cores(&mut self, cores: &[u64], hasher: &StateHasher) {
        for core in cores.chunks_exact(self.word_count) {
            self.intern_core(core, hasher.hash_core(core));
        }
    }

    /// Returns the table's memory, for [`Self::from_arrays`].
    pub fn get_arrays(&self) -> (&[u64], &[u64], &[u32]) {
        (&self.index, &self.records, &self.sets.arena)
    }

    pub fn from_arrays(
        word_count: usize,
        index: Vec<u64>,
        records: Vec<u64>,
        arena: Vec<u32>,
    ) -> Self {
        Self {
            word_count,
            group_count: (records.len() / (word_count + 1)) as u32,
            index,
            records,
            sets: LeafSets { arena },
        }
    }
}
