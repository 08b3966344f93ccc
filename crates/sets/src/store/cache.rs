//! Memos that may forget. Keys are compared in full, so a result is never wrong.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};

use super::mix_bits;

/// Names the function that an entry memoizes. 0 marks an unused entry.
#[derive(Clone, Copy)]
pub enum Operation {
    Unite = 1,
    Subtract,
    Intersect,
    ApplyAction,
    ListValues,
    ApplyEvents,
    Saturate,
    SelectAny,
    SelectNone,
    Step,
    Query,
    Constrain,
    Dispatch,
    Count,
    Checksum,
    LabelTerm,
    SelectSources,
    SelectPredecessors,
    CloseBackward,
}

const MIN_INDEX_BITS: usize = 10;

// The fields of an entry's header, above the 32 bits of its result.
const OPERATION_SHIFT: u32 = 32;
const OPERATION_MASK: u64 = 31 << OPERATION_SHIFT;
const LOCKED: u64 = 1 << 37;
const VERSION_MASK: u64 = u64::MAX << 38;

/// A sequence lock around a key and `N` further words.
#[repr(C, align(16))]
struct Entry<const N: usize> {
    header: AtomicU64,
    key: AtomicU64,
    words: [AtomicU64; N],
}

impl<const N: usize> Entry<N> {
    /// Returns the header, the key and the words, unless they are being written.
    #[inline(always)]
    fn read_entry(&self) -> Option<(u64, u64, [u64; N])> {
        let header = self.header.load(Acquire);
        let key = self.key.load(Relaxed);
        let words = std::array::from_fn(|index| self.words[index].load(Relaxed));
        fence(Acquire);
        (header & LOCKED == 0 && self.header.load(Relaxed) == header)
            .then_some((header, key, words))
    }

    /// Does nothing if another thread is writing.
    #[inline(always)]
    fn write_entry(&self, header: u64, key: u64, words: [u64; N]) {
        let old = self.header.load(Relaxed) & !LOCKED;
        if (self
            .header
            .compare_exchange(old, old | LOCKED, Acquire, Relaxed))
        .is_err()
        {
            return;
        }
        fence(Release);
        self.key.store(key, Relaxed);
        for (target, word) in self.words.iter().zip(words) {
            target.store(word, Relaxed);
        }
        let version = (old | !VERSION_MASK).wrapping_add(1);
        self.header.store(version | header, Release);
    }
}

/// A direct-mapped table from an operation and a 64-bit key to 32 bits and `N` words.
pub struct Cache<const N: usize> {
    /// Indexed by the logarithm of the length. Smaller tables stay, since other threads may read them.
    tables: [OnceLock<Box<[Entry<N>]>>; 32],
    index_bits: AtomicUsize,
    max_index_bits: usize,
    is_growing: AtomicBool,
}

impl<const N: usize> Cache<N> {
    /// The tables never take more than `max_bytes` in all, or the minimum.
    pub fn new(max_bytes: u64) -> Self {
        let max_length = (max_bytes / 2 / size_of::<Entry<N>>() as u64).max(1);
        let cache = Self {
            tables: Default::default(),
            index_bits: MIN_INDEX_BITS.into(),
            max_index_bits: (max_length.ilog2() as usize).clamp(MIN_INDEX_BITS, 30),
            is_growing: false.into(),
        };
        cache.create_table(MIN_INDEX_BITS);
        cache
    }

    fn create_table(&self, index_bits: usize) -> &[Entry<N>] {
        self.tables[index_bits].get_or_init(|| {
            let create_entry = |_| Entry {
                header: 0.into(),
                key: 0.into(),
                words: std::array::from_fn(|_| 0.into()),
            };
            (0..1_usize << index_bits).map(create_entry).collect()
        })
    }

    #[inline(always)]
    fn get_table(&self) -> &[Entry<N>] {
        let table = self.tables[self.index_bits.load(Acquire) % 32].get();
        table.expect("a table is created before its size is published")
    }

    #[inline(always)]
    fn find_entry(table: &[Entry<N>], header: u64, key: u64) -> &Entry<N> {
        let hash = mix_bits(key).wrapping_add((header & OPERATION_MASK) >> 29);
        &table[hash as usize & (table.len() - 1)]
    }

    #[inline(always)]
    pub fn get_result(&self, operation: Operation, key: u64) -> Option<(u32, [u64; N])> {
        let tag = (operation as u64) << OPERATION_SHIFT;
        let (header, stored, words) = Self::find_entry(self.get_table(), tag, key).read_entry()?;
        (stored == key && header & OPERATION_MASK == tag).then_some((header as u32, words))
    }

    #[inline(always)]
    pub fn insert_result(&self, operation: Operation, key: u64, result: u32, words: [u64; N]) {
        let header = (operation as u64) << OPERATION_SHIFT | u64::from(result);
        Self::find_entry(self.get_table(), header, key).write_entry(header, key, words);
    }

    /// Doubles the table if it is too small for `insertion_count` results.
    pub fn grow_table(&self, insertion_count: u64) {
        let index_bits = self.index_bits.load(Acquire);
        if insertion_count < 1 << (index_bits - 1)
            || index_bits == self.max_index_bits
            || self.is_growing.swap(true, Acquire)
        {
            return;
        }
        if self.index_bits.load(Acquire) == index_bits {
            let larger = self.create_table(index_bits + 1);
            let entries = self.get_table().iter().filter_map(Entry::read_entry);
            for (header, key, words) in entries.filter(|entry| entry.0 != 0) {
                Self::find_entry(larger, header, key).write_entry(
                    header & !VERSION_MASK,
                    key,
                    words,
                );
            }
            self.index_bits.store(index_bits + 1, Release);
        }
        self.is_growing.store(false, Release);
    }

    pub fn get_used_bytes(&self) -> u64 {
        2 * size_of_val(self.get_table()) as u64
    }
}
