//! A hash table whose key is the bits of a row under a mask.

use smallvec::SmallVec;

use super::Batch;

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const MIN_CAPACITY: usize = 8;
/// Up to each capacity, the buckets per entry. Most lookups should end in their first bucket.
const LOAD_DIVISORS: [(usize, usize); 3] = [(1 << 9, 8), (1 << 12, 4), (usize::MAX, 2)];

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

#[inline(always)]
fn hash_words(tag: u32, words: impl Iterator<Item = u64>) -> u64 {
    let mix = |hash: u64, word: u64| {
        let product = u128::from(hash ^ word) * u128::from(MULTIPLIER);
        product as u64 ^ (product >> 64) as u64
    };
    words
        .fold(u64::from(tag).wrapping_mul(MULTIPLIER), mix)
        .wrapping_mul(MULTIPLIER)
}

#[derive(Clone)]
pub struct MaskedTable {
    parts: Vec<Part>,
    /// A key is *folded* into one word if it fits, which saves cache misses. Otherwise it has one
    /// word per part.
    key_length: usize,
    /// Per bucket: the tag and the value in one word, which is 0 if the bucket is free, and the key.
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

    /// Like `find_value`, but returns 0 unless the entry is in its first bucket. That needs no branch
    /// on loaded data, so the cache misses of consecutive calls overlap.
    #[inline(always)]
    pub fn guess_value(&self, tag: u32, row: &[u64]) -> u32 {
        match self.key_length {
            1 => self.guess_key(tag, [fold_key(&self.parts, row)].into_iter()),
            _ => self.guess_key(tag, self.parts.iter().map(|part| part.read_bits(row))),
        }
    }

    /// Overwrites `values` with the result of `guess_value` for each row and the tag 0.
    pub fn guess_values(&self, batch: Batch, values: &mut Vec<u32>, keys: &mut Vec<u64>) {
        let rows = batch.words.chunks_exact(batch.stride);
        values.clear();
        if self.key_length != 1 {
            return values.extend(rows.map(|row| self.guess_value(0, row)));
        }
        // The shorter the loop that reads the buckets, the more of its misses overlap.
        keys.clear();
        keys.resize(rows.len(), 0);
        for &part in &self.parts {
            (keys.iter_mut().zip(rows.clone())).for_each(|(key, row)| *key |= part.read_bits(row));
        }
        values.extend(keys.iter().map(|&key| self.guess_key(0, [key].into_iter())));
    }

    #[inline(always)]
    fn guess_key(&self, tag: u32, key: impl ExactSizeIterator<Item = u64> + Clone) -> u32 {
        let index = (hash_words(tag, key.clone()) >> self.shift) as usize;
        let (header, is_match) = self.read_bucket(index, tag, key);
        std::hint::select_unpredictable(is_match, header as u32, 0)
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
        let mut index = (hash_words(tag, key.clone()) >> self.shift) as usize;
        loop {
            match self.read_bucket(index, tag, key.clone()) {
                (header, true) | (header @ 0, _) => return header as u32,
                _ => index = (index + 1) & usize::MAX >> self.shift,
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
        let hash = hash_words((bucket[0] >> 32) as u32, bucket[1..].iter().copied());
        let mut index = (hash >> self.shift) as usize;
        while self.buckets[index * bucket.len()] != 0 {
            index = (index + 1) & usize::MAX >> self.shift;
        }
        self.buckets[index * bucket.len()..][..bucket.len()].copy_from_slice(bucket);
        self.entry_count += 1;
    }
}
