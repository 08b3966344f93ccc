//! A hash index over a list that only grows. A search misses the cache once, and growth is sequential.

use fleetcheck_flat::prefetch_element;
use fleetcheck_flat::slots::{HASH_MASK, find_slot, get_home};

const MIN_SLOT_COUNT: usize = 16;

/// Only the high half of a hash counts.
#[derive(Clone)]
pub struct HashIndex {
    slots: Vec<u64>,
    entry_count: usize,
}

impl Default for HashIndex {
    fn default() -> Self {
        Self {
            slots: vec![0; MIN_SLOT_COUNT],
            entry_count: 0,
        }
    }
}

/// Moves the entropy of the low half of `hash` to the high half. That is a bijection on 32 bits.
#[inline(always)]
pub fn spread_hash(hash: u32) -> u64 {
    u64::from(hash.wrapping_mul(0x9e37_79b9)) << 32
}

impl HashIndex {
    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// Returns the number of entries at which the index grows.
    pub fn get_capacity(&self) -> usize {
        self.slots.len() / 8 * 5
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, hash: u64) {
        prefetch_element(&self.slots, get_home(&self.slots, hash));
    }

    /// Returns the index of the first entry with `hash` for which `is_match` holds.
    #[inline(always)]
    pub fn find_entry(&self, hash: u64, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let position = find_slot(&self.slots, hash, |slot| is_match(slot as u32 - 1));
        (self.slots[position] as u32).checked_sub(1)
    }

    /// Adds an entry, whose index is the number of earlier ones.
    #[inline]
    pub fn push_entry(&mut self, hash: u64) {
        if self.entry_count >= self.get_capacity() {
            self.grow_until(|| false);
        }
        self.entry_count += 1;
        let position = find_slot(&self.slots, hash, |_| false);
        self.slots[position] = hash & HASH_MASK | self.entry_count as u64;
    }

    /// Doubles the capacity, unless `should_stop` returns true meanwhile.
    pub fn grow_until(&mut self, should_stop: impl Fn() -> bool) {
        let mut slots = vec![0; 2 * self.slots.len()];
        for &slot in self.slots.iter().filter(|&&slot| slot != 0) {
            if should_stop() {
                return;
            }
            let position = find_slot(&slots, slot, |_| false);
            slots[position] = slot;
        }
        self.slots = slots;
    }
}
