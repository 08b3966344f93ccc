//! Interns runs of bits for all threads of a process.
//!
//! Lookups take no lock. An entry never changes, so a thread that still reads a table from before
//! a resize gets right ids, and misses only the newest entries, which it then finds under the lock.

use std::hint::select_unpredictable;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};

use arc_swap::ArcSwap;
use bytemuck::zeroed_slice_box;
use parking_lot::Mutex;

use crate::hash::{add_linear_hashes, compute_linear_hash};
use crate::processor::{prefetch_element, run_vectorized};
use crate::specialize_constant;

/// Up to this capacity, a table has 8 slots per entry instead of 2, which avoids most collisions.
const MAX_SPARSE_CAPACITY: usize = 1 << 14;
const INITIAL_CAPACITY: usize = 16;
/// A table stores at least this many words per value, if a value has them.
const MIN_STORED_LENGTH: usize = 4;
/// From this many entries on, a longer value halves the number of unstored words, so that few copies follow.
const MIN_LARGE_ENTRY_COUNT: u32 = 1 << 20;
/// While a table grows, the slot of an entry is prefetched this many entries ahead.
const PREFETCH_DISTANCE: usize = 32;

pub struct Dictionary {
    /// A value is the bits under `masks` of the words of a state from `first_word`.
    first_word: usize,
    masks: Box<[u64]>,
    word_keys: Box<[u64]>,
    table: ArcSwap<Table>,
    entry_count: AtomicUsize,
    insertion_lock: Mutex<()>,
}

/// A hash table with linear probing.
struct Table {
    /// 0 if empty. Otherwise the id under `id_mask`, and hash bits above it.
    slots: Box<[AtomicU32]>,
    /// By id, `length` words. Id 0 is unused.
    values: Box<[AtomicU64]>,
    /// The later words of every value are 0, and are not stored. The overflow area of a TLA+ state is mostly unused.
    length: usize,
    linear_hashes: Box<[AtomicU64]>,
    /// The capacity minus 1.
    id_mask: u32,
    slot_shift: u32,
}

#[derive(Default)]
pub struct DictionaryScratch {
    hashes: Vec<u64>,
    /// The result of `intern_values`.
    pub(crate) ids: Vec<u32>,
    missed_rows: Vec<u32>,
}

/// The words of a value.
trait Value: ExactSizeIterator<Item = u64> + Clone {}
impl<T: ExactSizeIterator<Item = u64> + Clone> Value for T {}

/// Differs from the hash of a state even if the value is all of it. A visited set is converted in
/// the order of that hash, in which linear probing into a growing table takes quadratic time.
#[inline(always)]
fn compute_slot_hash(linear_hash: u64) -> u64 {
    (linear_hash ^ linear_hash >> 32).wrapping_mul(0x2545_f491_4f6c_dd1d)
}

#[inline(always)]
fn are_equal(stored: &[AtomicU64], value: impl Value) -> bool {
    let pairs = stored.iter().zip(value);
    pairs.fold(0, |difference, (stored, word)| {
        difference | stored.load(Relaxed) ^ word
    }) == 0
}

impl Table {
    fn new(capacity: usize, length: usize) -> Self {
        let slot_count = capacity
            * if capacity <= MAX_SPARSE_CAPACITY {
                8
            } else {
                2
            };
        Self {
            slots: zeroed_slice_box(slot_count),
            values: zeroed_slice_box(capacity * length),
            length,
            linear_hashes: zeroed_slice_box(capacity),
            id_mask: u32::try_from(capacity - 1).expect("a dictionary has at most 2^32 entries"),
            slot_shift: 64 - slot_count.ilog2(),
        }
    }

    #[inline(always)]
    fn get_value(&self, id: usize, length: usize) -> &[AtomicU64] {
        &self.values[id * length..][..length]
    }

    /// Returns the id of `value`, or else the index of the empty slot for it.
    #[inline(always)]
    fn find_value(&self, hash: u64, value: impl Value) -> Result<u32, usize> {
        let mut index = (hash >> self.slot_shift) as usize;
        loop {
            let slot = self.slots[index].load(Acquire);
            let id = slot & self.id_mask;
            if slot == 0 {
                return Err(index);
            } else if (slot ^ hash as u32) <= self.id_mask
                && are_equal(self.get_value(id as usize, value.len()), value.clone())
            {
                return Ok(id);
            }
            index = (index + 1) & (self.slots.len() - 1);
        }
    }

    /// Returns the id of `value`, which is `next_id` if it is new. Only one thread may insert.
    fn insert_value(&self, linear_hash: u64, value: impl Value, next_id: u32) -> u32 {
        let hash = compute_slot_hash(linear_hash);
        self.find_value(hash, value.clone())
            .unwrap_or_else(|index| {
                for (stored, word) in self
                    .get_value(next_id as usize, value.len())
                    .iter()
                    .zip(value)
                {
                    stored.store(word, Relaxed);
                }
                self.linear_hashes[next_id as usize].store(linear_hash, Relaxed);
                self.slots[index].store(hash as u32 & !self.id_mask | next_id, Release);
                next_id
            })
    }

    /// Returns a copy of the `entry_count` entries with `length` words per value, and with room for another.
    fn grow_table(&self, entry_count: u32, length: usize) -> Self {
        let capacity = (self.id_mask as usize + 1) << u32::from(entry_count == self.id_mask);
        let table = Self::new(capacity, length);
        // All threads with a new value wait meanwhile. The values are distinct, so none is compared.
        let get_hash = |id: usize| compute_slot_hash(self.linear_hashes[id].load(Relaxed));
        for id in 1..=entry_count as usize {
            let later_hash = get_hash((id + PREFETCH_DISTANCE).min(entry_count as usize));
            prefetch_element(&table.slots, (later_hash >> table.slot_shift) as usize);
            let (hash, targets) = (get_hash(id), table.get_value(id, length));
            let mut index = (hash >> table.slot_shift) as usize;
            while table.slots[index].load(Relaxed) != 0 {
                index = (index + 1) & (table.slots.len() - 1);
            }
            table.slots[index].store(hash as u32 & !table.id_mask | id as u32, Relaxed);
            table.linear_hashes[id].store(self.linear_hashes[id].load(Relaxed), Relaxed);
            for (target, word) in targets.iter().zip(self.get_value(id, self.length)) {
                target.store(word.load(Relaxed), Relaxed);
            }
        }
        table
    }
}

/// Returns the table of an empty dictionary whose values have `word_count` words.
fn create_first_table(word_count: usize) -> Arc<Table> {
    Arc::new(Table::new(
        INITIAL_CAPACITY,
        word_count.min(MIN_STORED_LENGTH),
    ))
}

impl Dictionary {
    pub fn new(first_word: usize, masks: Vec<u64>, word_keys: &[u64]) -> Self {
        Self {
            word_keys: word_keys[first_word..][..masks.len()].into(),
            first_word,
            table: ArcSwap::new(create_first_table(masks.len())),
            masks: masks.into(),
            entry_count: AtomicUsize::new(0),
            insertion_lock: Mutex::new(()),
        }
    }

    /// Ids lie in `1..=get_entry_count()`.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count.load(Relaxed)
    }

    /// Frees all entries. No thread may use the dictionary meanwhile, or one of its ids afterwards.
    pub fn clear_entries(&self) {
        (self.table).store(create_first_table(self.masks.len()));
        self.entry_count.store(0, Relaxed);
    }

    pub fn get_used_bytes(&self) -> usize {
        let table = self.table.load();
        size_of_val(&*table.slots) + 8 * (1 + table.length) * self.get_entry_count()
    }

    /// Returns the first `length` words of the value in `state`.
    #[inline(always)]
    fn get_value(&self, state: &[u64], length: usize) -> impl Value {
        let (words, masks) = (&state[self.first_word..][..length], &self.masks[..length]);
        (0..length).map(|index| words[index] & masks[index])
    }

    /// Returns the number of words of the value in `state` up to its last one that is not 0, or `min_length` if that is more.
    fn measure_value(&self, state: &[u64], min_length: usize) -> usize {
        let words = &state[self.first_word..][..self.masks.len()];
        let mut indexes = min_length..words.len();
        (indexes.rfind(|&index| words[index] & self.masks[index] != 0))
            .map_or(min_length, |index| index + 1)
    }

    #[inline(always)]
    fn hash_value(&self, state: &[u64], length: usize) -> u64 {
        compute_linear_hash((self.get_value(state, length)).zip(self.word_keys.iter().copied()))
    }

    /// Adds the linear hash of the value of each id to `totals`.
    pub fn add_hashes(&self, ids: impl Iterator<Item = u64>, totals: &mut [u64]) {
        let linear_hashes = &self.table.load().linear_hashes[..];
        for (id, total) in ids.zip(totals) {
            *total = add_linear_hashes(*total, linear_hashes[id as usize].load(Relaxed));
        }
    }

    /// Appends the words of the value of each of `ids` to `values`, from the last to the first.
    pub fn append_reversed_values(&self, ids: &[u32], values: &mut Vec<u64>) {
        let table = self.table.load();
        for &id in ids {
            let words = table.get_value(id as usize, table.length);
            values.resize(values.len() + self.masks.len() - table.length, 0);
            values.extend(words.iter().rev().map(|word| word.load(Relaxed)));
        }
    }

    /// Sets `scratch.ids` to the id of the value in each of the concatenated `states`, and adds
    /// its linear hash to `totals`.
    pub fn intern_values(
        &self,
        states: &[u64],
        word_count: usize,
        totals: &mut [u64],
        scratch: &mut DictionaryScratch,
    ) {
        self.find_ids(states, word_count, totals, scratch);
        if !scratch.missed_rows.is_empty() {
            self.insert_missed_values(states, word_count, scratch);
        }
    }

    /// Like [`Self::intern_values`], but an unknown value gets the id 0.
    #[inline]
    pub fn find_ids(
        &self,
        states: &[u64],
        word_count: usize,
        totals: &mut [u64],
        scratch: &mut DictionaryScratch,
    ) {
        let table = self.table.load();
        specialize_constant!(table.length, LENGTH in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 => {
            self.find_values::<LENGTH>(&table, states, word_count, totals, scratch)
        });
        if table.length < self.masks.len() {
            self.add_long_values(table.length, states, word_count, totals, scratch);
        }
        for &row in &scratch.missed_rows {
            scratch.ids[row as usize] = 0;
        }
    }

    /// Completes [`Self::find_values`] in a table of `length` words per value: each longer value is a miss, and the rest of
    /// its hash is added to `totals`.
    #[inline(never)]
    fn add_long_values(
        &self,
        length: usize,
        states: &[u64],
        word_count: usize,
        totals: &mut [u64],
        scratch: &mut DictionaryScratch,
    ) {
        let (masks, keys) = (&self.masks[length..], &self.word_keys[length..]);
        let states = states.chunks_exact(word_count).zip(totals).zip(0..);
        run_vectorized(
            #[inline(always)]
            || {
                for ((state, total), row) in states {
                    let words = state[self.first_word + length..].iter().zip(masks);
                    let words = words.map(|(word, mask)| word & mask);
                    if words.clone().fold(0, |bits, word| bits | word) != 0 {
                        let hash = compute_linear_hash(words.zip(keys.iter().copied()));
                        *total = add_linear_hashes(*total, hash);
                        scratch.missed_rows.push(row);
                    }
                }
            },
        );
    }

    /// Looks up the first `table.length` words of each value, which is `LENGTH` unless that is 0. Each pass prefetches for
    /// the next, and the first three branch only for a rare miss.
    #[inline(never)]
    fn find_values<const LENGTH: usize>(
        &self,
        table: &Table,
        states: &[u64],
        word_count: usize,
        totals: &mut [u64],
        scratch: &mut DictionaryScratch,
    ) {
        let (slots, values) = (&*table.slots, &*table.values);
        let (id_mask, slot_shift) = (table.id_mask, table.slot_shift);
        // Copies stay in registers, whereas every store could change what `self` points to.
        let [mask_copy, key_copy] = [&self.masks, &self.word_keys]
            .map(|words| std::array::from_fn::<_, LENGTH, _>(|index| words[index]));
        let (masks, keys) = match LENGTH {
            0 => (&self.masks[..table.length], &*self.word_keys),
            _ => (&mask_copy[..], &key_copy[..]),
        };
        let (first, length, slot_mask) = (self.first_word, masks.len(), slots.len() - 1);
        assert!(first < word_count && first + length <= word_count && slot_mask < slots.len());
        let list_values = || {
            states.chunks_exact(word_count).map(|state| {
                let words = &state[first..first + length];
                (0..length).map(move |index| words[index] & masks[index])
            })
        };
        let DictionaryScratch {
            hashes,
            ids,
            missed_rows,
        } = scratch;
        let row_count = totals.len();
        hashes.resize(row_count, 0);
        ids.resize(row_count, 0);
        missed_rows.resize(row_count, 0);
        for ((hash, total), value) in hashes.iter_mut().zip(totals).zip(list_values()) {
            let linear_hash = compute_linear_hash(value.zip(keys.iter().copied()));
            (*hash, *total) = (
                compute_slot_hash(linear_hash),
                add_linear_hashes(*total, linear_hash),
            );
            prefetch_element(slots, (*hash >> slot_shift) as usize);
        }
        for (id, &hash) in ids.iter_mut().zip(&*hashes) {
            let index = (hash >> slot_shift) as usize;
            let [first, second] =
                [index, index + 1].map(|index| slots[index & slot_mask].load(Acquire));
            *id = select_unpredictable((first ^ hash as u32) <= id_mask, first, second) & id_mask;
            prefetch_element(values, *id as usize * length);
            if length > 2 {
                prefetch_element(values, (*id as usize + 1) * length - 1);
            }
        }
        let (mut missed_count, missed) = (0, &mut missed_rows[..]);
        for (row, (&id, value)) in ids.iter().zip(list_values()).enumerate() {
            let start = id as usize * length;
            if id == 0 || !are_equal(&values[start..start + length], value) {
                std::hint::cold_path();
                missed[missed_count] = row as u32;
                missed_count += 1;
            }
        }
        missed_rows.truncate(missed_count);
        missed_rows.retain(|&row| {
            let row = row as usize;
            let value = self.get_value(&states[row * word_count..], length);
            table
                .find_value(hashes[row], value)
                .map(|id| ids[row] = id)
                .is_err()
        });
    }

    fn insert_missed_values(
        &self,
        states: &[u64],
        word_count: usize,
        scratch: &mut DictionaryScratch,
    ) {
        let _lock = self.insertion_lock.lock();
        let (mut table, mut entry_count) = (self.table.load(), self.get_entry_count() as u32);
        for row in scratch.missed_rows.iter().map(|&row| row as usize) {
            let state = &states[row * word_count..];
            let mut length = self.measure_value(state, table.length);
            if length > table.length && entry_count >= MIN_LARGE_ENTRY_COUNT {
                length = length.midpoint(self.masks.len());
            }
            if entry_count == table.id_mask || length > table.length {
                (self.table).store(Arc::new(table.grow_table(entry_count, length)));
                table = self.table.load();
            }
            scratch.ids[row] = table.insert_value(
                self.hash_value(state, length),
                self.get_value(state, length),
                entry_count + 1,
            );
            entry_count = entry_count.max(scratch.ids[row]);
        }
        self.entry_count.store(entry_count as usize, Relaxed);
    }

    /// Writes the value of each id into its state.
    pub fn resolve_ids(
        &self,
        ids: impl Iterator<Item = u64> + Clone,
        states: &mut [u64],
        word_count: usize,
    ) {
        let table = self.table.load();
        if let masks @ [_, ..] = &self.masks[table.length..] {
            for (_, state) in ids.clone().zip(states.chunks_exact_mut(word_count)) {
                let words = state[self.first_word + table.length..].iter_mut();
                words.zip(masks).for_each(|(word, mask)| *word &= !mask);
            }
        }
        specialize_constant!(table.length, LENGTH in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 => {
            let masks = &self.masks[..if LENGTH == 0 { table.length } else { LENGTH }];
            for id in ids.clone() {
                prefetch_element(&table.values, id as usize * masks.len());
                prefetch_element(&table.values, (id as usize + 1) * masks.len() - 1);
            }
            for (id, state) in ids.zip(states.chunks_exact_mut(word_count)) {
                let words = state[self.first_word..][..masks.len()].iter_mut().zip(masks);
                for ((word, mask), stored) in words.zip(table.get_value(id as usize, masks.len())) {
                    *word = *word & !mask | stored.load(Relaxed);
                }
            }
        });
    }
}
