//! Memos that may forget. Keys are compared in full, so a result is never wrong.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize, fence};

use parking_lot::Mutex;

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

const MIN_INDEX_BITS: u32 = 12;
const MIN_LENGTH: usize = 1 << MIN_INDEX_BITS;
/// A table below this length grows sooner, because its memory costs little.
const SMALL_LENGTH: usize = 1 << 18;
/// The entries that one call copies while the table grows. Copying gigabytes at once would keep a thread
/// from its task and from the cancellation token for seconds.
const GROWTH_STEP_LENGTH: usize = 1 << 16;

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
    fn new(content: Option<(u64, u64, [u64; N])>) -> Self {
        let (header, key, words) = content.unwrap_or((0, 0, [0; N]));
        Self {
            header: header.into(),
            key: key.into(),
            words: words.map(AtomicU64::new),
        }
    }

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

/// A direct-mapped table from an operation and a 64-bit key to 32 bits and `N` words. It doubles
/// while other threads use it.
pub struct Cache<const N: usize> {
    /// Segment `i` holds the entries whose index has `MIN_INDEX_BITS + i` bits, and the first one
    /// all with fewer too.
    segments: [OnceLock<Box<[Entry<N>]>>; 32],
    index_mask: AtomicUsize,
    max_length: usize,
    /// The part of the next segment that has been filled.
    next_segment: Mutex<Vec<Entry<N>>>,
}

impl<const N: usize> Cache<N> {
    /// The table never takes more than `max_bytes`, or the minimum.
    pub fn new(max_bytes: u64) -> Self {
        let segments: [OnceLock<_>; 32] = Default::default();
        segments[0].get_or_init(|| (0..MIN_LENGTH).map(|_| Entry::new(None)).collect());
        Self {
            segments,
            index_mask: (MIN_LENGTH - 1).into(),
            max_length: (max_bytes / size_of::<Entry<N>>() as u64).min(1 << 32) as usize,
            next_segment: Mutex::default(),
        }
    }

    /// Returns the segment of an entry's index.
    #[inline(always)]
    fn get_segment(&self, index: usize) -> &OnceLock<Box<[Entry<N>]>> {
        &self.segments[((index | (MIN_LENGTH - 1)).ilog2() + 1 - MIN_INDEX_BITS) as usize % 32]
    }

    #[inline(always)]
    fn find_entry(&self, tag: u64, key: u64) -> &Entry<N> {
        let index = mix_bits(key).wrapping_add(tag >> 29) as usize & self.index_mask.load(Acquire);
        self.get_entry(index)
    }

    #[inline(always)]
    fn get_entry(&self, index: usize) -> &Entry<N> {
        let segment = self.get_segment(index).get();
        let segment = segment.expect("a segment is created before the mask includes it");
        &segment[index & (segment.len() - 1)]
    }

    #[inline(always)]
    pub fn get_result(&self, operation: Operation, key: u64) -> Option<(u32, [u64; N])> {
        let tag = (operation as u64) << OPERATION_SHIFT;
        let (header, stored, words) = self.find_entry(tag, key).read_entry()?;
        (stored == key && header & OPERATION_MASK == tag).then_some((header as u32, words))
    }

    #[inline(always)]
    pub fn insert_result(&self, operation: Operation, key: u64, result: u32, words: [u64; N]) {
        let tag = (operation as u64) << OPERATION_SHIFT;
        self.find_entry(tag, key)
            .write_entry(tag | u64::from(result), key, words);
    }

    /// Continues to double the table if it is too small for `insertion_count` results. The new half is a
    /// copy of the old one, so every entry from before the first step is still found.
    pub fn grow_table(&self, insertion_count: u64) {
        let Some(mut copy) = self.next_segment.try_lock() else {
            return;
        };
        let length = self.get_length();
        let capacity = if length < SMALL_LENGTH {
            length / 3
        } else {
            length + length / 2
        };
        if insertion_count < capacity as u64 || 2 * length > self.max_length {
            return;
        }
        let indexes = copy.len()..length.min(copy.len() + GROWTH_STEP_LENGTH);
        copy.reserve_exact(length - indexes.start);
        copy.extend(indexes.map(|index| Entry::new(self.get_entry(index).read_entry())));
        if copy.len() == length {
            (self.get_segment(length)).get_or_init(|| std::mem::take(&mut *copy).into());
            self.index_mask.store(2 * length - 1, Release);
        }
    }

    fn get_length(&self) -> usize {
        self.index_mask.load(Acquire) + 1
    }

    pub fn get_used_bytes(&self) -> u64 {
        (self.get_length() * size_of::<Entry<N>>()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_grows_in_bounded_steps_and_keeps_its_results() {
        let max_length = 8 * GROWTH_STEP_LENGTH;
        let cache = Cache::<0>::new((max_length * size_of::<Entry<0>>()) as u64);
        (0..1000).for_each(|key| cache.insert_result(Operation::Unite, key, key as u32, []));
        let list_results =
            || Vec::from_iter((0..1000).filter_map(|key| cache.get_result(Operation::Unite, key)));
        let count_entries = || cache.get_length() + cache.next_segment.lock().len();
        let expected = list_results();
        assert!(expected.len() > 500);
        for _ in 0..20 {
            let previous_count = count_entries();
            cache.grow_table(u64::MAX);
            assert!(count_entries() <= previous_count + GROWTH_STEP_LENGTH);
            assert_eq!(list_results(), expected);
        }
        assert_eq!(cache.get_length(), max_length);
    }
}
