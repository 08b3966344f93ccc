//! The visited set of one shard of the flat space.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

/// Hashes a state. The high bits place it, and the others index the table.
#[inline]
pub fn hash_state(state: &[u64]) -> u64 {
    let mix = |value: u64| {
        let product = u128::from(value) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    mix(state
        .iter()
        .fold(0x243f_6a88_85a3_08d3, |hash, word| mix(hash ^ word)))
}

/// A shard's states share their leading hash bits, which `HashTable` uses as a tag.
#[inline]
fn compute_table_hash(state: &[u64]) -> u64 {
    hash_state(state).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

pub struct StateTable {
    word_count: usize,
    /// In the order of insertion.
    states: Vec<u64>,
    indexes: HashTable<u32>,
    /// The prefix of `states` that belongs to closed levels.
    closed_length: usize,
}

impl StateTable {
    pub fn new(word_count: usize) -> Self {
        Self {
            word_count,
            states: Vec::new(),
            indexes: HashTable::new(),
            closed_length: 0,
        }
    }

    pub fn get_states(&self) -> &[u64] {
        &self.states
    }

    pub fn get_byte_count(&self) -> usize {
        8 * self.states.capacity() + self.indexes.allocation_size()
    }

    pub fn reserve_words(&mut self, count: usize) {
        if self.states.capacity() - self.states.len() < count {
            self.states.reserve_exact(count.max(self.states.len() / 4));
        }
    }

    pub fn insert_states(&mut self, new_states: &[u64]) {
        let word_count = self.word_count;
        self.reserve_words(new_states.len());
        for state in new_states.chunks_exact(word_count) {
            let index = u32::try_from(self.indexes.len()).expect("a shard has under 2^32 states");
            let get_stored = |&index: &u32| get_state(&self.states, word_count, index);
            if let Entry::Vacant(entry) = self.indexes.entry(
                compute_table_hash(state),
                |index| get_stored(index).iter().eq(state),
                |index| compute_table_hash(get_stored(index)),
            ) {
                entry.insert(index);
                self.states.extend(state);
            }
        }
    }

    pub fn close_level(&mut self) -> &[u64] {
        &self.states[std::mem::replace(&mut self.closed_length, self.states.len())..]
    }

    /// Removes the open level, and the last `length` words of the closed ones.
    pub fn remove_last_states(&mut self, length: usize) {
        self.closed_length -= length;
        let removed = self.states[self.closed_length..].chunks_exact(self.word_count);
        for (index, state) in ((self.closed_length / self.word_count) as u32..).zip(removed) {
            let entry =
                (self.indexes).find_entry(compute_table_hash(state), |&other| other == index);
            entry.expect("every state is indexed").remove();
        }
        self.states.truncate(self.closed_length);
    }
}

#[inline]
fn get_state(states: &[u64], word_count: usize, index: u32) -> &[u64] {
    &states[index as usize * word_count..][..word_count]
}
