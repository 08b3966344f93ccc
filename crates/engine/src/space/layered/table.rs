//! The visited set of one shard of the layered space: a set for each core.

use fleetcheck_flat::RowTally;
use fleetcheck_sets::{SetContext, SetId, SetResult};
use hashbrown::HashTable;

#[inline]
pub fn hash_core(core: &[u64]) -> u64 {
    let mix = |value: u64| {
        let product = u128::from(value) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    mix(core
        .iter()
        .fold(0x243f_6a88_85a3_08d3, |hash, word| mix(hash ^ word)))
}

/// A shard's cores share their leading hash bits, which `HashTable` uses as a tag.
#[inline]
fn compute_table_hash(core: &[u64]) -> u64 {
    hash_core(core).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// An entry is a core followed by a set id.
#[inline]
pub fn split_entry(entry: &[u64]) -> (&[u64], SetId) {
    let (set, core) = entry.split_last().expect("an entry is not empty");
    (core, SetId::from_bits(*set as u32))
}

#[inline]
pub fn push_entry(entries: &mut Vec<u64>, core: &[u64], set: SetId) {
    entries.extend_from_slice(core);
    entries.push(set.to_bits().into());
}

pub struct CoreTable {
    entry_length: usize,
    /// One entry per core. Its last word holds the visited set in the low half, and in the high
    /// half the union of what has arrived for the open level.
    entries: Vec<u64>,
    indexes: HashTable<u32>,
    /// The cores that have arrivals.
    open_indexes: Vec<u32>,
    /// The first of them whose arrivals are closed already, and include the visited set.
    closed_count: usize,
    /// For each core, whether its arrivals have changed since they were saved.
    is_unsaved: Vec<bool>,
    /// See [`StateSpace::take_insertion_tally`](crate::space::StateSpace::take_insertion_tally).
    pub insertion_tally: RowTally,
}

impl CoreTable {
    pub fn new(entry_length: usize) -> Self {
        Self {
            entry_length,
            entries: Vec::new(),
            indexes: HashTable::new(),
            open_indexes: Vec::new(),
            closed_count: 0,
            is_unsaved: Vec::new(),
            insertion_tally: RowTally::default(),
        }
    }

    /// Returns each core with its visited set, which may be empty.
    pub fn get_entries(&self) -> &[u64] {
        &self.entries
    }

    pub fn get_byte_count(&self) -> usize {
        8 * self.entries.capacity()
            + 4 * self.open_indexes.capacity()
            + self.is_unsaved.capacity()
            + self.indexes.allocation_size()
    }

    #[inline]
    fn get_core(&self, index: u32) -> &[u64] {
        &self.entries[index as usize * self.entry_length..][..self.entry_length - 1]
    }

    /// Returns the visited set and the arrivals of a core.
    #[inline]
    fn get_sets(&self, index: u32) -> [SetId; 2] {
        let word = self.entries[(index as usize + 1) * self.entry_length - 1];
        [word as u32, (word >> 32) as u32].map(SetId::from_bits)
    }

    #[inline]
    fn store_sets(&mut self, index: u32, sets: [SetId; 2]) {
        let [visited, arrivals] = sets.map(|set| u64::from(set.to_bits()));
        self.entries[(index as usize + 1) * self.entry_length - 1] = arrivals << 32 | visited;
    }

    #[inline]
    pub fn find_core(&self, core: &[u64]) -> Option<(u32, SetId)> {
        let is_equal = |&index: &u32| self.get_core(index).iter().eq(core);
        let index = *self.indexes.find(compute_table_hash(core), is_equal)?;
        Some((index, self.get_sets(index)[0]))
    }

    /// Adds `core`, which the table lacks, and returns its index.
    pub fn add_core(&mut self, core: &[u64], visited: SetId) -> u32 {
        let index = u32::try_from(self.indexes.len()).expect("a shard has under 2^32 cores");
        push_entry(&mut self.entries, core, visited);
        self.is_unsaved.push(false);
        let (entries, length) = (&self.entries, self.entry_length);
        self.indexes
            .insert_unique(compute_table_hash(core), index, |&index| {
                compute_table_hash(&entries[index as usize * length..][..length - 1])
            });
        index
    }

    pub fn insert_entries(&mut self, sets: &mut SetContext, entries: &[u64]) -> SetResult<()> {
        self.closed_count = 0;
        for (core, set) in entries.chunks_exact(self.entry_length).map(split_entry) {
            let index = match self.find_core(core) {
                Some((index, _)) => index,
                None => self.add_core(core, SetId::EMPTY),
            };
            let [visited, arrivals] = self.get_sets(index);
            if set == visited || set == arrivals {
                continue;
            }
            if arrivals.is_empty() {
                self.open_indexes.push(index);
                self.replace_arrivals(index, set);
            } else {
                self.replace_arrivals(index, sets.unite(arrivals, set)?);
            }
        }
        Ok(())
    }

    /// Makes `arrivals` those of the open core `index`, which is unsaved if that changes them.
    #[inline]
    fn replace_arrivals(&mut self, index: u32, arrivals: SetId) {
        let ([visited, previous], mut tally) = (self.get_sets(index), self.insertion_tally);
        if arrivals == previous {
            return;
        }
        let iterate_entry =
            |set: SetId| (self.get_core(index).iter().copied()).chain([set.to_bits().into()]);
        if self.is_unsaved[index as usize] && !previous.is_empty() {
            tally.remove_row(iterate_entry(previous));
        }
        tally.add_row(iterate_entry(arrivals));
        (self.insertion_tally, self.is_unsaved[index as usize]) = (tally, true);
        self.store_sets(index, [visited, arrivals]);
    }

    /// Returns each core whose arrivals have changed, with all of them.
    pub fn list_unsaved_entries(&self) -> Vec<u64> {
        let mut entries = Vec::new();
        for &index in (self.open_indexes.iter()).filter(|&&index| self.is_unsaved[index as usize]) {
            push_entry(&mut entries, self.get_core(index), self.get_sets(index)[1]);
        }
        entries
    }

    pub fn mark_entries_saved(&mut self) {
        (self.open_indexes.iter()).for_each(|&index| self.is_unsaved[index as usize] = false);
    }

    /// Closes the arrivals of the next open core under the steps within it. Returns false if none is left.
    pub fn close_next_core(&mut self, sets: &mut SetContext) -> SetResult<bool> {
        let Some(&index) = self.open_indexes.get(self.closed_count) else {
            return Ok(false);
        };
        let [visited, arrivals] = self.get_sets(index);
        let mut union = sets.unite(visited, arrivals)?;
        if union != visited {
            union = sets.close_set(self.get_core(index), union)?;
        }
        match self.is_unsaved[index as usize] {
            true => self.replace_arrivals(index, union),
            false => self.store_sets(index, [visited, union]),
        }
        self.closed_count += 1;
        Ok(true)
    }

    /// Returns the new states. With `is_closure` they include all that steps within a core reach.
    pub fn close_level(&mut self, sets: &mut SetContext, is_closure: bool) -> SetResult<Vec<u64>> {
        while is_closure && self.close_next_core(sets)? {}
        let mut entries = Vec::new();
        self.closed_count = 0;
        for index in std::mem::take(&mut self.open_indexes) {
            let [visited, mut union] = self.get_sets(index);
            if !is_closure {
                union = sets.unite(visited, union)?;
            }
            if union != visited {
                push_entry(
                    &mut entries,
                    self.get_core(index),
                    sets.subtract(union, visited)?,
                );
            }
            self.store_sets(index, [union, SetId::EMPTY]);
        }
        Ok(entries)
    }

    pub fn discard_open_level(&mut self) {
        self.closed_count = 0;
        for index in std::mem::take(&mut self.open_indexes) {
            self.store_sets(index, [self.get_sets(index)[0], SetId::EMPTY]);
        }
    }

    pub fn remove_entries(&mut self, sets: &mut SetContext, entries: &[u64]) -> SetResult<()> {
        for (core, set) in entries.chunks_exact(self.entry_length).map(split_entry) {
            let (index, visited) = self.find_core(core).expect("a closed entry is stored");
            self.store_sets(index, [sets.subtract(visited, set)?, SetId::EMPTY]);
        }
        Ok(())
    }

    pub fn iterate_sets(&self) -> impl Iterator<Item = SetId> {
        (0..self.indexes.len() as u32).flat_map(|index| self.get_sets(index))
    }
}
