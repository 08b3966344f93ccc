//! Gives equal values the same id, on all threads.

use std::convert::Infallible;
use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

use super::{UniqueTable, mix_bits};

pub struct Interner<T> {
    values: boxcar::Vec<T>,
    ids: UniqueTable,
}

impl<T> Interner<T> {
    pub fn new(shard_count: usize) -> Self {
        Self {
            values: boxcar::Vec::new(),
            ids: UniqueTable::new(shard_count),
        }
    }

    /// Returns the id of the value that satisfies `has_key`, which `create_value` makes if needed.
    /// `create_value` must not intern another value.
    #[inline]
    pub fn intern_value(
        &self,
        key: impl Hash,
        has_key: impl Fn(&T) -> bool,
        create_value: impl FnOnce() -> T,
    ) -> u32 {
        let Ok(id) = self.ids.find_or_insert(
            mix_bits(FxBuildHasher.hash_one(key)),
            |id| has_key(self.get_value(id)),
            || Ok::<_, Infallible>(self.values.push(create_value()) as u32),
        );
        id
    }

    #[inline(always)]
    pub fn get_value(&self, id: u32) -> &T {
        &self.values[id as usize]
    }

    pub fn count_values(&self) -> usize {
        self.values.count()
    }

    /// Excludes what the values own on the heap.
    pub fn get_used_bytes(&self) -> u64 {
        self.count_values() as u64 * (size_of::<T>() as u64 + 8 + UniqueTable::ENTRY_BYTES)
    }
}
