//! A hash table whose key is the bits of a row under a mask.

use super::Batch;

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const MIN_CAPACITY: usize = 8;
/// Up to each capacity, the buckets per entry. Most lookups should end in their first bucket.
const LOAD_DIVISORS: [(usize, usize); 3] = [(1 << 11, 8), (1 << 14, 4), (usize::MAX, 2)];

#[derive(Clone)]
pub struct MaskedTable {
    /// The index and the mask of each word that the key has bits of.
    parts: Vec<(usize, u64)>,
    /// Per bucket: the tag and the value in one word, which is 0 if the bucket is free, and then the
    /// masked words.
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

#[inline(always)]
fn hash_words(tag: u32, words: impl Iterator<Item = u64>) -> u64 {
    let mix = |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(MULTIPLIER);
    words.fold(u64::from(tag).wrapping_mul(MULTIPLIER), mix)
}

impl MaskedTable {
    pub fn new(mask: &[u64]) -> Self {
        let parts = mask.iter().copied().enumerate().filter(|part| part.1 != 0);
        Self::with_capacity(parts.collect(), MIN_CAPACITY)
    }

    fn with_capacity(parts: Vec<(usize, u64)>, capacity: usize) -> Self {
        Self {
            buckets: vec![0; capacity * (parts.len() + 1)],
            shift: u64::BITS - capacity.ilog2(),
            entry_count: 0,
            parts,
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.buckets[..]) + size_of_val(&self.parts[..])
    }

    /// Removes the entries, and keeps the mask.
    pub fn clear(&mut self) {
        *self = Self::with_capacity(std::mem::take(&mut self.parts), MIN_CAPACITY);
    }

    /// Sets the bits of the table's mask in `mask`.
    pub fn add_to_mask(&self, mask: &mut [u64]) {
        (self.parts.iter()).for_each(|&(word, bits)| mask[word] |= bits);
    }

    /// Adds `mask` to the table's. If that changes it, all entries are removed.
    pub fn extend_mask(&mut self, mask: &mut [u64]) {
        self.add_to_mask(mask);
        let parts = mask.iter().copied().enumerate().filter(|part| part.1 != 0);
        if parts.ne(self.parts.iter().copied()) {
            *self = Self::new(mask);
        }
    }

    /// Like `find_value`, but returns 0 unless the entry is in its first bucket. That needs no branch
    /// on loaded data, so the cache misses of consecutive calls overlap.
    #[inline(always)]
    pub fn guess_value(&self, tag: u32, row: &[u64]) -> u32 {
        self.guess_with_parts(&self.parts, tag, row)
    }

    /// Overwrites `values` with the result of `guess_value` for each row and the tag 0.
    pub fn guess_values(&self, batch: Batch, values: &mut Vec<u32>) {
        values.resize(batch.count_rows(), 0);
        match self.parts[..] {
            [a] => self.guess_batch(&[a], batch, values),
            [a, b] => self.guess_batch(&[a, b], batch, values),
            [a, b, c] => self.guess_batch(&[a, b, c], batch, values),
            [a, b, c, d] => self.guess_batch(&[a, b, c, d], batch, values),
            _ => self.guess_batch(&self.parts, batch, values),
        }
    }

    #[inline(always)]
    fn guess_batch(&self, parts: &[(usize, u64)], batch: Batch, values: &mut [u32]) {
        for (value, row) in values
            .iter_mut()
            .zip(batch.words.chunks_exact(batch.stride))
        {
            *value = self.guess_with_parts(parts, 0, row);
        }
    }

    #[inline(always)]
    fn guess_with_parts(&self, parts: &[(usize, u64)], tag: u32, row: &[u64]) -> u32 {
        let (header, is_match) =
            self.read_bucket(parts, self.find_bucket(parts, tag, row), tag, row);
        std::hint::select_unpredictable(is_match, header as u32, 0)
    }

    #[inline(always)]
    fn find_bucket(&self, parts: &[(usize, u64)], tag: u32, row: &[u64]) -> usize {
        (hash_words(tag, parts.iter().map(|&(word, mask)| row[word] & mask)) >> self.shift) as usize
    }

    /// Returns the first word of a bucket, and whether it has the key of `tag` and `row`.
    #[inline(always)]
    fn read_bucket(
        &self,
        parts: &[(usize, u64)],
        index: usize,
        tag: u32,
        row: &[u64],
    ) -> (u64, bool) {
        let bucket = &self.buckets[index * (parts.len() + 1)..][..parts.len() + 1];
        let differences =
            (parts.iter().zip(&bucket[1..])).map(|(&(word, mask), key)| row[word] & mask ^ key);
        let tag_difference = bucket[0] >> 32 ^ u64::from(tag);
        (
            bucket[0],
            differences.fold(tag_difference, |sum, bits| sum | bits) == 0,
        )
    }

    /// Returns 0 if there is no entry for `tag` and `row`.
    #[inline]
    pub fn find_value(&self, tag: u32, row: &[u64]) -> u32 {
        let mut index = self.find_bucket(&self.parts, tag, row);
        loop {
            match self.read_bucket(&self.parts, index, tag, row) {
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
            let old =
                std::mem::replace(self, Self::with_capacity(self.parts.clone(), 2 * capacity));
            let buckets = old.buckets.chunks_exact(old.parts.len() + 1);
            (buckets.filter(|bucket| bucket[0] != 0)).for_each(|bucket| self.insert_bucket(bucket));
        }
        let key = self.parts.iter().map(|&(word, mask)| row[word] & mask);
        let bucket = [u64::from(tag) << 32 | u64::from(value)]
            .into_iter()
            .chain(key);
        self.insert_bucket(&smallvec::SmallVec::<[u64; 8]>::from_iter(bucket));
    }

    fn insert_bucket(&mut self, bucket: &[u64]) {
        let hash = hash_words((bucket[0] >> 32) as u32, bucket[1..].iter().copied());
        let mut start = (hash >> self.shift) as usize * bucket.len();
        while self.buckets[start] != 0 {
            start = (start + bucket.len()) % self.buckets.len();
        }
        self.buckets[start..][..bucket.len()].copy_from_slice(bucket);
        self.entry_count += 1;
    }
}
