//! The frontier of a search that prefers novel states.
//!
//! An *atom* is a slot with one of its codes. The states with a new atom come first, and then those
//! whose step has produced the rarest pair of atoms. The order is deterministic.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::layout::Layout;

/// Pairs with equal hashes share a counter.
const PAIR_COUNTER_BITS: u32 = 19;
/// The visited states are a Bloom filter. One false positive can end the ascent of a counter.
const VISITED_BITS: u32 = 23;
const BITS_PER_STATE: u32 = 5;
/// A state is dropped if its rarest pair has occurred this often.
const MAX_PAIR_COUNT: u8 = 127;
const MAX_QUEUE_WORDS: usize = 1 << 19;

pub struct Frontier {
    word_count: usize,
    /// By bit of a state, the slot that has it.
    bit_slots: Vec<Option<u32>>,
    atoms: FxHashSet<u32>,
    pair_counts: Vec<u8>,
    visited: Vec<u64>,
    /// Concatenated states: the urgent ones, then by the bit length of their least pair count.
    queues: [VecDeque<u64>; 9],
    source: Vec<u64>,
    /// The atoms of `source` whose code is not 0. The others are common.
    source_atoms: Vec<u32>,
    changed_atoms: Vec<u32>,
    layout: Arc<Layout>,
}

fn hash_atom((slot, code): (u32, u32)) -> u32 {
    FxBuildHasher.hash_one(u64::from(slot) << 32 | u64::from(code)) as u32 | 1
}

impl Frontier {
    /// `layout` is closed.
    pub fn new(layout: Arc<Layout>) -> Self {
        let mut bit_slots = vec![None; 64 * layout.word_count];
        for (slot, index) in layout.slots[..layout.count_slots()].iter().zip(0..) {
            let first_bit = (64 * slot.bits.word + slot.bits.shift) as usize;
            bit_slots[first_bit..][..slot.bits.width as usize].fill(Some(index));
        }
        Self {
            word_count: layout.word_count,
            bit_slots,
            atoms: FxHashSet::default(),
            pair_counts: vec![0; 1 << PAIR_COUNTER_BITS],
            visited: vec![0; 1 << (VISITED_BITS - 6)],
            queues: Default::default(),
            source: vec![0; layout.word_count],
            source_atoms: Vec::new(),
            changed_atoms: Vec::new(),
            layout,
        }
    }

    /// Overwrites `states` with at most `max_count` of the most novel ones. Returns their number.
    pub fn pop_states(&mut self, max_count: usize, states: &mut Vec<u64>) -> usize {
        states.clear();
        if let Some(queue) = self.queues.iter_mut().find(|queue| !queue.is_empty()) {
            states.extend(queue.drain(..queue.len().min(max_count * self.word_count)));
        }
        states.len() / self.word_count
    }

    /// Sets the state whose successors follow.
    pub fn set_source(&mut self, state: &[u64]) {
        self.source.fill(0);
        self.list_changed_atoms(state);
        self.source.copy_from_slice(state);
        std::mem::swap(&mut self.source_atoms, &mut self.changed_atoms);
    }

    fn list_changed_atoms(&mut self, state: &[u64]) {
        self.changed_atoms.clear();
        for (word, (old, new)) in self.source.iter().zip(state).enumerate() {
            let mut changes = old ^ new;
            while changes != 0
                && let Some(index) = self.bit_slots[64 * word + changes.trailing_zeros() as usize]
            {
                let bits = self.layout.slots[index as usize].bits;
                self.changed_atoms
                    .push(hash_atom((index, bits.read_code(state))));
                changes &= !bits.get_mask();
            }
        }
    }

    /// Adds a successor of the source. Returns whether it has a new atom.
    pub fn push_state(&mut self, state: &[u64], is_urgent: bool) -> bool {
        let hash = xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(state));
        let word = &mut self.visited[(hash >> (64 + 6 - VISITED_BITS)) as usize];
        let mask =
            (0..BITS_PER_STATE).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        if *word & mask == mask && !is_urgent {
            return false;
        }
        *word |= mask;
        self.list_changed_atoms(state);
        let (mut has_new_atom, mut least_count) = (false, MAX_PAIR_COUNT);
        for &atom in &self.changed_atoms {
            has_new_atom |= self.atoms.insert(atom);
            for &other in self.source_atoms.iter().chain(&self.changed_atoms) {
                let count = &mut self.pair_counts
                    [(atom.wrapping_mul(other) >> (32 - PAIR_COUNTER_BITS)) as usize];
                least_count = least_count.min(*count);
                *count = count.saturating_add(1);
            }
        }
        let rank = match has_new_atom || is_urgent {
            true => 0,
            false => 9 - least_count.leading_zeros() as usize,
        };
        if (rank == 0 || least_count < MAX_PAIR_COUNT) && self.queues[rank].len() < MAX_QUEUE_WORDS
        {
            self.queues[rank].extend(state);
        }
        has_new_atom
    }
}
