//! The leaf dictionary: dense ids for packed leaves.
//!
//! Ids belong to one member and one generation. They never travel between members.

use std::sync::Arc;

use foldhash::HashMap;

use super::Space;
use crate::error::Interruption;

/// Entries and leaf sets have room for ids of nearly 20 bits. This lower limit bounds the size of a
/// group and of each thread's memo, and makes a search abandon a bad split early.
pub const MAX_LEAF_COUNT: usize = 1 << 18;

#[derive(Clone, Copy)]
pub struct Leaf {
    pub prehash: u128,
    pub value: u64,
    /// Bit `i` is set once this leaf has passed the state checks in context `i`.
    pub passed_contexts: u64,
}

/// One thread's copy of the dictionary. It takes the lock only for a leaf that it has not seen.
pub struct LeafTable {
    space: Arc<Space>,
    ids: HashMap<u64, u32>,
    leaves: Vec<Leaf>,
}

impl LeafTable {
    pub fn new(space: Arc<Space>) -> Self {
        Self {
            space,
            ids: HashMap::default(),
            leaves: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn intern_leaf(&mut self, value: u64) -> Result<u32, Interruption> {
        match self.ids.get(&value) {
            Some(&id) => Ok(id),
            None => self.insert_leaf(value),
        }
    }

    #[inline(always)]
    pub fn get_leaf(&mut self, id: u32) -> &mut Leaf {
        if id as usize >= self.leaves.len() {
            self.synchronize();
        }
        &mut self.leaves[id as usize]
    }

    #[cold]
    fn insert_leaf(&mut self, value: u64) -> Result<u32, Interruption> {
        let mut values = self.space.dictionary.write();
        if !values[self.leaves.len()..].contains(&value) {
            if values.len() >= self.space.leaf_limit {
                return Err(Interruption::LeafOverflow);
            }
            values.push(value);
        }
        let new_values = values[self.leaves.len()..].to_vec();
        drop(values);
        self.add_leaves(new_values);
        Ok(self.ids[&value])
    }

    #[cold]
    fn synchronize(&mut self) {
        let new_values = self.space.dictionary.read()[self.leaves.len()..].to_vec();
        self.add_leaves(new_values);
    }

    /// Takes a copy of the values, because hashing them under the lock would block other threads.
    fn add_leaves(&mut self, new_values: Vec<u64>) {
        let (empty_core, mut state) = (self.space.create_state(), self.space.create_state());
        for value in new_values {
            self.space.split.join_state(&empty_core, value, &mut state);
            self.ids.insert(value, self.leaves.len() as u32);
            self.leaves.push(Leaf {
                prehash: self.space.hasher.compute_prehash(&state),
                value,
                passed_contexts: 0,
            });
        }
    }
}
