//! A hash table whose key is the bits of a row under a mask.

use fleetcheck_flat::{prefetch_element, specialize_constant};
use smallvec::SmallVec;

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const TAG_MULTIPLIER: u64 = 0xd6e8_feb8_6659_fd93;
const MIN_CAPACITY: usize = 8;
/// Up to each capacity, the buckets per entry. Most lookups should end in their first bucket.
const LOAD_DIVISORS: [(usize, usize); 3] = [(1 << 9, 8), (1 << 12, 4), (usize::MAX, 2)];

/// The buckets of a larger table are prefetched.
const MAX_CACHED_WORD_COUNT: usize = 1 << 10;

/// Some bits of a row that belong to the key.
#[derive(Clone, Copy)]
struct Part {
    mask: u64,
    word: u32,
    /// In a folded key, it moves the bits to where no other part has any.
    rotation: u32,
}

impl Part {
    #[inline(always)]
    fn read_bits(self, row: &[u64]) -> u64 {
        (row[self.word as usize] & self.mask).rotate_left(self.rotation)
    }
}

#[inline(always)]
fn fold_key(parts: &[Part], row: &[u64]) -> u64 {
    parts.iter().fold(0, |key, part| key | part.read_bits(row))
}

/// Returns parts that put the bits of `mask` into one word, if it finds any.
fn fold_mask(mask: &[u64]) -> Option<Vec<Part>> {
    if mask.iter().map(|word| word.count_ones()).sum::<u32>() > u64::BITS {
        return None;
    }
    let (mut parts, mut used_bits) = (Vec::new(), 0);
    let mut pending = Vec::from_iter(mask.iter().copied().zip(0..).filter(|it| it.0 != 0));
    pending.sort_by_key(|it| it.0.count_ones());
    while let Some((mask, word)) = pending.pop() {
        if let Some(rotation) = (0..u64::BITS).find(|&it| mask.rotate_left(it) & used_bits == 0) {
            used_bits |= mask.rotate_left(rotation);
            parts.push(Part {
                mask,
                word,
                rotation,
            });
            continue;
        }
        let middle = (mask.trailing_zeros() + mask.ilog2()).div_ceil(2);
        let high_bits = Some(mask >> middle << middle).filter(|&bits| bits != mask)?;
        pending.extend([(high_bits, word), (mask ^ high_bits, word)]);
    }
    Some(parts)
}

/// Only the high bits of the result depend on all bits of the input.
#[inline(always)]
fn hash_words(tag: u32, words: impl Iterator<Item = u64>) -> u64 {
    words.fold(u64::from(tag).wrapping_mul(TAG_MULTIPLIER), |hash, word| {
        (hash.rotate_left(32) ^ word).wrapping_mul(MULTIPLIER)
    })
}

/// Returns the first `length` elements of `buffer`, which never shrinks.
#[inline(always)]
pub fn reserve_buffer<T: Copy + Default>(buffer: &mut Vec<T>, length: usize) -> &mut [T] {
    if buffer.len() < length {
        buffer.resize(length, T::default());
    }
    &mut buffer[..length]
}

/// The buckets and the shift of a table with folded keys, which a loop keeps in registers.
#[derive(Clone, Copy)]
struct FoldedBuckets<'a>(&'a [[u64; 2]], u32);

impl FoldedBuckets<'_> {
    #[inline(always)]
    fn find_home(self, tag: u32, key: u64) -> usize {
        (hash_words(tag, [key].into_iter()) >> self.1) as usize
    }

    #[inline(always)]
    fn prefetch_bucket(self, tag: u32, key: u64) {
        prefetch_element(self.0, self.find_home(tag, key));
    }

    /// Searches the first `COUNT` buckets of `key`.
    #[inline(always)]
    fn guess_value<const COUNT: usize>(self, tag: u32, key: u64) -> u32 {
        let buckets = &self.0.as_chunks::<COUNT>().0[self.find_home(tag, key) / COUNT];
        buckets.iter().fold(0, |value, &[header, stored]| {
            let difference = stored ^ key | header >> 32 ^ u64::from(tag);
            value | std::hint::select_unpredictable(difference == 0, header as u32, 0)
        })
    }
}

#[derive(Clone)]
pub struct MaskedTable {
    parts: Vec<Part>,
    /// A key is *folded* into one word if it fits, which saves cache misses. Otherwise it has one
    /// word per part.
    key_length: usize,
    /// Per bucket: the tag and the value in one word, which is 0 if the bucket is free, and the key.
    /// A search visits its first index exclusive-or 0, 1, 2 and so on, so it begins within a cache line.
    buckets: Vec<u64>,
    /// Turns a hash into the index of a bucket.
    shift: u32,
    entry_count: usize,
}

impl Default for MaskedTable {
    fn default() -> Self {
        Self::new(&[])
    }
}

impl MaskedTable {
    pub fn new(mask: &[u64]) -> Self {
        let (key_length, parts) = fold_mask(mask).map_or_else(
            || {
                let words = mask.iter().zip(0..).filter(|it| *it.0 != 0);
                let parts = Vec::from_iter(words.map(|(&mask, word)| Part {
                    mask,
                    word,
                    rotation: 0,
                }));
                (parts.len(), parts)
            },
            |parts| (1, parts),
        );
        let mut table = Self {
            parts,
            key_length,
            buckets: Vec::new(),
            shift: 0,
            entry_count: 0,
        };
        table.clear();
        table
    }

    /// Removes all entries, and returns the old buckets.
    fn replace_buckets(&mut self, capacity: usize) -> Vec<u64> {
        (self.shift, self.entry_count) = (u64::BITS - capacity.ilog2(), 0);
        std::mem::replace(&mut self.buckets, vec![0; capacity * (self.key_length + 1)])
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.buckets[..]) + size_of_val(&self.parts[..])
    }

    /// Removes the entries, and keeps the mask.
    pub fn clear(&mut self) {
        self.replace_buckets(MIN_CAPACITY);
    }

    /// Sets the bits of the table's mask in `mask`.
    pub fn add_to_mask(&self, mask: &mut [u64]) {
        (self.parts.iter()).for_each(|part| mask[part.word as usize] |= part.mask);
    }

    /// Adds `mask` to the table's. If that changes it, all entries are removed.
    pub fn extend_mask(&mut self, mask: &mut [u64]) {
        self.add_to_mask(mask);
        let width: u32 = self.parts.iter().map(|part| part.mask.count_ones()).sum();
        if mask.iter().map(|word| word.count_ones()).sum::<u32>() > width {
            *self = Self::new(mask);
        }
    }

    /// Whether the table's mask has a bit of `mask`.
    #[inline]
    pub fn intersects_mask(&self, mask: &[u64]) -> bool {
        (self.parts.iter()).any(|part| mask[part.word as usize] & part.mask != 0)
    }

    /// Starts loading the first bucket of `tag` and `row`. Returns the key for `guess_value`.
    #[inline(always)]
    pub fn prefetch_bucket(&self, tag: u32, row: &[u64]) -> u64 {
        let key = fold_key(&self.parts, row);
        self.get_folded_buckets().prefetch_bucket(tag, key);
        key
    }

    /// Like `find_value`, but returns 0 unless the entry is in one of its first buckets. That needs no branch
    /// on loaded data. `key` is the result of `prefetch_bucket`.
    #[inline(always)]
    pub fn guess_value(&self, tag: u32, row: &[u64], key: u64) -> u32 {
        match self.key_length {
            1 => self.get_folded_buckets().guess_value::<2>(tag, key),
            _ => self.find_value(tag, row),
        }
    }

    /// Overwrites `values` with the result of `guess_value` for each pair of a tag and a row.
    #[inline(never)]
    pub fn guess_values<'a>(
        &self,
        queries: impl ExactSizeIterator<Item = (u32, &'a [u64])> + Clone,
        keys: &mut Vec<u64>,
        values: &mut [u32],
    ) {
        if self.key_length != 1 {
            let pairs = values.iter_mut().zip(queries);
            return pairs.for_each(|(value, (tag, row))| *value = self.find_value(tag, row));
        }
        let (keys, buckets) = (
            reserve_buffer(keys, queries.len()),
            self.get_folded_buckets(),
        );
        specialize_constant!(self.parts.len(), COUNT in 1 | 2 | 3 | 4 | 5 | 6 => {
            let fixed: [Part; COUNT] = std::array::from_fn(|index| self.parts[index]);
            let parts = if COUNT == 0 { &self.parts[..] } else { &fixed };
            if self.buckets.len() <= MAX_CACHED_WORD_COUNT {
                for (value, (tag, row)) in values.iter_mut().zip(queries) {
                    *value = buckets.guess_value::<1>(tag, fold_key(parts, row));
                }
                return;
            }
            for (key, (tag, row)) in keys.iter_mut().zip(queries.clone()) {
                *key = fold_key(parts, row);
                buckets.prefetch_bucket(tag, *key);
            }
        });
        for ((value, &key), (tag, _)) in values.iter_mut().zip(&*keys).zip(queries) {
            *value = buckets.guess_value::<2>(tag, key);
        }
    }

    #[inline(always)]
    fn get_folded_buckets(&self) -> FoldedBuckets<'_> {
        FoldedBuckets(self.buckets.as_chunks().0, self.shift)
    }

    #[inline(always)]
    fn find_home(&self, tag: u32, key: impl Iterator<Item = u64>) -> usize {
        (hash_words(tag, key) >> self.shift) as usize
    }

    /// Returns the first word of a bucket, and whether it has `tag` and `key`.
    #[inline(always)]
    fn read_bucket(
        &self,
        index: usize,
        tag: u32,
        key: impl ExactSizeIterator<Item = u64>,
    ) -> (u64, bool) {
        let bucket = &self.buckets[index * (key.len() + 1)..][..key.len() + 1];
        let differences = key.zip(&bucket[1..]).map(|(left, right)| left ^ right);
        let tag_difference = bucket[0] >> 32 ^ u64::from(tag);
        (
            bucket[0],
            differences.fold(tag_difference, |sum, bits| sum | bits) == 0,
        )
    }

    /// Returns 0 if there is no entry for `tag` and `row`.
    #[inline]
    pub fn find_value(&self, tag: u32, row: &[u64]) -> u32 {
        match self.key_length {
            1 => self.find_key(tag, [fold_key(&self.parts, row)].into_iter()),
            _ => self.find_key(tag, self.parts.iter().map(|part| part.read_bits(row))),
        }
    }

    #[inline(always)]
    fn find_key(&self, tag: u32, key: impl ExactSizeIterator<Item = u64> + Clone) -> u32 {
        let (home, mut distance) = (self.find_home(tag, key.clone()), 0);
        loop {
            match self.read_bucket(home ^ distance, tag, key.clone()) {
                (header, true) | (header @ 0, _) => return header as u32,
                _ => distance += 1,
            }
        }
    }

    /// `value` is not 0, and there is no entry for `tag` and `row`.
    pub fn insert_value(&mut self, tag: u32, row: &[u64], value: u32) {
        let capacity = 1 << (u64::BITS - self.shift);
        let load = LOAD_DIVISORS.iter().find(|load| capacity <= load.0);
        if load.is_some_and(|load| self.entry_count * load.1 >= capacity) {
            let buckets = self.replace_buckets(2 * capacity);
            let buckets = buckets.chunks_exact(self.key_length + 1);
            (buckets.filter(|bucket| bucket[0] != 0)).for_each(|bucket| self.insert_bucket(bucket));
        }
        let mut bucket =
            SmallVec::<[u64; 8]>::from_slice(&[u64::from(tag) << 32 | u64::from(value)]);
        match self.key_length {
            1 => bucket.push(fold_key(&self.parts, row)),
            _ => bucket.extend(self.parts.iter().map(|part| part.read_bits(row))),
        }
        self.insert_bucket(&bucket);
    }

    fn insert_bucket(&mut self, bucket: &[u64]) {
        let home = self.find_home((bucket[0] >> 32) as u32, bucket[1..].iter().copied());
        let mut indexes = (0..).map(|distance| home ^ distance);
        let index = (indexes.find(|index| self.buckets[index * bucket.len()] == 0))
            .expect("a bucket is free");
        self.buckets[index * bucket.len()..][..bucket.len()].copy_from_slice(bucket);
        self.entry_count += 1;
    }
}
