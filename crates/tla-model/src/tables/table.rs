//! A hash table whose key is the bits of a row under a mask.

use fleetcheck_flat::{prefetch_element, run_vectorized, specialize_constant};
use smallvec::SmallVec;

use super::RowBatch;
use crate::buffer::reserve_buffer;

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const TAG_MULTIPLIER: u64 = 0xd6e8_feb8_6659_fd93;
const MIN_CAPACITY: usize = 8;
/// Up to each capacity, the buckets per entry. Most lookups should end in their first bucket.
const LOAD_DIVISORS: [(usize, usize); 3] = [(1 << 8, 8), (1 << 13, 4), (usize::MAX, 2)];

/// The buckets of a larger table are prefetched.
const MAX_CACHED_WORD_COUNT: usize = 1 << 11;
/// Fewer rows are looked up one by one.
const MIN_COLUMN_LENGTH: usize = 6;

/// Some bits of a row that belong to the key.
#[derive(Clone, Copy, Default)]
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

/// Returns parts that put the bits of `mask` into two words, and the number of those of the first.
fn fold_halves(mask: &[u64]) -> Option<(Vec<Part>, usize)> {
    let mut remaining_count = mask.iter().map(|word| word.count_ones()).sum::<u32>() / 2;
    let take_bits = |&word: &u64| {
        let mut rest = word;
        while rest != 0 && remaining_count > 0 {
            (rest, remaining_count) = (rest & (rest - 1), remaining_count - 1);
        }
        (word ^ rest, rest)
    };
    let (first, second): (Vec<_>, Vec<_>) = mask.iter().map(take_bits).unzip();
    let (first, second) = (fold_mask(&first)?, fold_mask(&second)?);
    Some(([&first[..], &second].concat(), first.len()))
}

/// Only the high bits of the result depend on all bits of the input.
#[inline(always)]
fn hash_words(tag: u32, words: impl Iterator<Item = u64>) -> u64 {
    words.fold(u64::from(tag).wrapping_mul(TAG_MULTIPLIER), |hash, word| {
        (hash.rotate_left(32) ^ word).wrapping_mul(MULTIPLIER)
    })
}

/// Returns the value in `bucket` if that has `key`, and otherwise `other`. A table without tags needs
/// no `tag`.
#[inline(always)]
fn select_value(bucket: &[u64], tag: Option<u32>, key: &[u64], other: u32) -> u32 {
    let difference = tag.map_or(0, |tag| bucket[0] >> 32 ^ u64::from(tag));
    let difference = (0..key.len()).fold(difference, |bits, index| {
        bits | key[index] ^ bucket[1 + index]
    });
    std::hint::select_unpredictable(difference == 0, bucket[0] as u32, other)
}

/// Returns the value of a folded `key` in a pair of buckets, or 0. A free bucket matches the key 0, but
/// it never precedes a used one.
#[inline(always)]
fn search_pair(pair: &[u64; 4], tag: Option<u32>, key: u64) -> u32 {
    select_value(
        &pair[..2],
        tag,
        &[key],
        select_value(&pair[2..], tag, &[key], 0),
    )
}

/// The buffers for lookups in one batch.
#[derive(Clone, Default)]
pub struct Lookups {
    /// Per word of a row, its value in each row. They are loaded on first use.
    columns: Vec<u64>,
    has_columns: bool,
    keys: Vec<u64>,
    pair_indexes: Vec<u32>,
    pub values: Vec<u32>,
}

impl Lookups {
    /// Must be called before the first lookup in another batch.
    #[inline]
    pub fn begin_batch(&mut self) {
        self.has_columns = false;
    }

    pub fn count_bytes(&self) -> usize {
        8 * (self.columns.len() + 2 * self.keys.len())
    }

    /// Returns the words of `batch`, column by column.
    #[inline(always)]
    pub fn load_columns(&mut self, batch: RowBatch, row_count: usize) -> &[u64] {
        let columns = reserve_buffer(&mut self.columns, batch.words.len());
        if !std::mem::replace(&mut self.has_columns, true) {
            transpose_rows(batch, row_count, columns);
        }
        columns
    }

    /// Overwrites the word `key_index` of the key of each row, in the column of `keys` with that index.
    #[inline(always)]
    fn fold_keys(&mut self, parts: &[Part], batch: RowBatch, row_count: usize, key_index: usize) {
        self.load_columns(batch, row_count);
        let columns = &self.columns[..];
        let keys = &mut reserve_buffer(&mut self.keys, (key_index + 1) * row_count)
            [key_index * row_count..];
        keys.fill(0);
        for part in parts {
            let column = &columns[part.word as usize * row_count..][..row_count];
            for index in 0..row_count {
                keys[index] |= (column[index] & part.mask).rotate_left(part.rotation);
            }
        }
    }
}

#[inline(never)]
fn transpose_rows(batch: RowBatch, row_count: usize, columns: &mut [u64]) {
    for (word, column) in columns.chunks_exact_mut(row_count).enumerate() {
        assert!(word < batch.stride);
        (column.iter_mut().zip(batch.iterate_rows())).for_each(|(value, row)| *value = row[word]);
    }
}

#[derive(Clone)]
pub struct MaskedTable {
    parts: Vec<Part>,
    /// Those of a folded key with few parts, so that no branch depends on their number.
    padded_parts: Option<[Part; 4]>,
    /// A key is *folded* into one word if it fits, which saves cache misses. Otherwise it has two
    /// folded halves, or else one word per part.
    key_length: usize,
    /// In a key of two words, the parts of the first.
    first_part_count: usize,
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
        let (key_length, first_part_count, parts) = if let Some(parts) = fold_mask(mask) {
            (1, 0, parts)
        } else if let Some((parts, first_part_count)) = fold_halves(mask) {
            (2, first_part_count, parts)
        } else {
            let words = mask.iter().zip(0..).filter(|it| *it.0 != 0);
            let parts = Vec::from_iter(words.map(|(&mask, word)| Part {
                mask,
                word,
                rotation: 0,
            }));
            (parts.len(), 1, parts)
        };
        let get_part = |index| parts.get(index).copied().unwrap_or_default();
        let mut table = Self {
            padded_parts: (key_length == 1 && parts.len() <= 4)
                .then(|| std::array::from_fn(get_part)),
            parts,
            key_length,
            first_part_count,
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

    pub fn is_folded(&self) -> bool {
        self.key_length == 1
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

    /// Like `find_value` in a table without tags, but may return 0 unless the entry is in one of its
    /// first two buckets. That needs no branch on loaded data.
    #[inline(always)]
    pub fn guess_value(&self, row: &[u64]) -> u32 {
        let Some(parts) = &self.padded_parts else {
            return self.find_value(0, row);
        };
        let key = fold_key(parts, row);
        search_pair(
            &self.buckets.as_chunks().0[self.find_home(0, [key].into_iter()) / 2],
            None,
            key,
        )
    }

    /// Overwrites the start of `lookups.values` with the result of `guess_value` in each row of `batch`.
    pub fn guess_values(&self, batch: RowBatch, row_count: usize, lookups: &mut Lookups) {
        if self.key_length > 2 || row_count < MIN_COLUMN_LENGTH {
            return self.search_rows(batch.iterate_rows().map(|row| (0, row)), lookups);
        }
        run_vectorized(
            #[inline(always)]
            || {
                if self.key_length == 2 {
                    return self.search_halves(batch, row_count, lookups);
                }
                lookups.fold_keys(&self.parts, batch, row_count, 0);
                self.search_keys::<false>(row_count, &[], lookups);
            },
        );
    }

    /// Like `guess_values`, for the ascending `rows` with one of `tags` each.
    pub fn guess_tagged_values(
        &self,
        batch: RowBatch,
        rows: &[u32],
        tags: &[u32],
        lookups: &mut Lookups,
    ) {
        let row_count = batch.count_rows();
        if self.key_length != 1 || rows.len() < MIN_COLUMN_LENGTH.max(row_count / 32) {
            let queries = tags
                .iter()
                .zip(rows)
                .map(|(&tag, &row)| (tag, batch.get_row(row)));
            return self.search_rows(queries, lookups);
        }
        run_vectorized(
            #[inline(always)]
            || {
                lookups.fold_keys(&self.parts, batch, row_count, 0);
                if rows.len() < row_count {
                    let keys = &mut lookups.keys[..];
                    (rows.iter().enumerate())
                        .for_each(|(index, &row)| keys[index] = keys[row as usize]);
                }
                self.search_keys::<true>(rows.len(), tags, lookups);
            },
        );
    }

    /// Overwrites the start of `lookups.values` with guesses for the pairs of a tag and a row.
    fn search_rows<'a>(
        &self,
        queries: impl ExactSizeIterator<Item = (u32, &'a [u64])> + Clone,
        lookups: &mut Lookups,
    ) {
        let values = reserve_buffer(&mut lookups.values, queries.len());
        specialize_constant!(self.key_length, LENGTH in 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 => {
            if LENGTH == 0 {
                return (values.iter_mut().zip(queries)).for_each(|(value, (tag, row))| *value = self.find_value(tag, row));
            }
            let (parts, buckets): ([Part; LENGTH], _) = (std::array::from_fn(|index| self.parts[index]), &self.buckets[..]);
            let read_key = |row: &[u64]| -> [u64; LENGTH] { std::array::from_fn(|index| row[parts[index].word as usize] & parts[index].mask) };
            for (value, (tag, row)) in values.iter_mut().zip(queries.clone()) {
                let home = self.find_home(tag, read_key(row).into_iter());

                prefetch_element(buckets, home * (LENGTH + 1));
                prefetch_element(buckets, (home + 2) * (LENGTH + 1) - 1);
                *value = home as u32;
            }
            for (value, (tag, row)) in values.iter_mut().zip(queries) {
                let (pair, key) = (&buckets[*value as usize * (LENGTH + 1)..][..2 * (LENGTH + 1)], read_key(row));
                *value = select_value(&pair[..=LENGTH], Some(tag), &key, select_value(&pair[LENGTH + 1..], Some(tag), &key, 0));
            }
        })
    }

    #[inline(always)]
    fn fold_halves(&self, row: &[u64]) -> [u64; 2] {
        let (first, second) = self.parts.split_at(self.first_part_count);
        [fold_key(first, row), fold_key(second, row)]
    }

    /// Does the work of `guess_values` for keys of two words.
    #[inline(always)]
    fn search_halves(&self, batch: RowBatch, count: usize, lookups: &mut Lookups) {
        let (first_parts, second_parts) = self.parts.split_at(self.first_part_count);
        lookups.fold_keys(first_parts, batch, count, 0);
        lookups.fold_keys(second_parts, batch, count, 1);
        let (first, second) = (&lookups.keys[..count], &lookups.keys[count..][..count]);
        let (pairs, shift) = (self.buckets.as_chunks::<6>().0, self.shift + 1);
        let indexes = reserve_buffer(&mut lookups.pair_indexes, count);
        let values = reserve_buffer(&mut lookups.values, count);
        for index in 0..count {
            indexes[index] =
                (hash_words(0, [first[index], second[index]].into_iter()) >> shift) as u32;
        }
        if self.buckets.len() > MAX_CACHED_WORD_COUNT {
            for &index in &*indexes {
                prefetch_element(&self.buckets, 6 * index as usize);
                prefetch_element(&self.buckets, 6 * index as usize + 5);
            }
        }
        for index in 0..count {
            let (pair, key) = (
                &pairs[indexes[index] as usize],
                [first[index], second[index]],
            );
            values[index] = select_value(
                &pair[..3],
                None,
                &key,
                select_value(&pair[3..], None, &key, 0),
            );
        }
    }

    /// Overwrites the first `count` of `lookups.values` with guesses for those of `lookups.keys`.
    #[inline(always)]
    fn search_keys<const HAS_TAGS: bool>(&self, count: usize, tags: &[u32], lookups: &mut Lookups) {
        let (keys, tags) = (
            &lookups.keys[..count],
            if HAS_TAGS { &tags[..count] } else { tags },
        );
        let (pairs, shift) = (self.buckets.as_chunks::<4>().0, self.shift + 1);
        let indexes = reserve_buffer(&mut lookups.pair_indexes, count);
        let values = reserve_buffer(&mut lookups.values, count);
        let get_tag = |index: usize| if HAS_TAGS { tags[index] } else { 0 };
        for index in 0..count {
            indexes[index] =
                (hash_words(get_tag(index), [keys[index]].into_iter()) >> shift) as u32;
        }
        if self.buckets.len() > MAX_CACHED_WORD_COUNT {
            (indexes.iter()).for_each(|&index| prefetch_element(pairs, index as usize));
        }
        for index in 0..count {
            values[index] = search_pair(
                &pairs[indexes[index] as usize],
                HAS_TAGS.then(|| tags[index]),
                keys[index],
            );
        }
    }

    /// Returns the first bucket of a key, which is the first of a pair.
    #[inline(always)]
    fn find_home(&self, tag: u32, key: impl Iterator<Item = u64>) -> usize {
        (hash_words(tag, key) >> self.shift) as usize & !1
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
            2 => self.find_key(tag, self.fold_halves(row).into_iter()),
            _ => self.find_key(tag, self.parts.iter().map(|part| part.read_bits(row))),
        }
    }

    /// Like `find_value`, in a table whose mask is one whole word.
    #[inline(always)]
    pub fn find_word(&self, tag: u32, word: u64) -> u32 {
        self.find_key(tag, [word].into_iter())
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
            2 => bucket.extend(self.fold_halves(row)),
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn a_guess_is_the_value_of_its_key_or_0_and_most_find_their_entry() {
        let random = &mut fastrand::Rng::with_seed(0);
        for (stride, tag_count) in itertools::iproduct!(1..7, [1, 3]) {
            for shift in [0, 25, 50] {
                let mask = Vec::from_iter((0..stride).map(|_| random.u64(..) >> shift));
                let words =
                    Vec::from_iter((0..stride * 3000).map(|_| random.u64(..3) << random.u8(..12)));
                let (batch, rows) = (
                    RowBatch {
                        words: &words,
                        stride,
                    },
                    Vec::from_iter((0..3000).step_by(tag_count)),
                );
                let tags = Vec::from_iter(rows.iter().map(|_| random.u32(..tag_count as u32)));
                let keys = Vec::from_iter(rows.iter().zip(&tags).map(|(&row, &tag)| {
                    (
                        tag,
                        Vec::from_iter(
                            batch
                                .get_row(row)
                                .iter()
                                .zip(&mask)
                                .map(|(word, mask)| word & mask),
                        ),
                    )
                }));
                let (mut table, mut expected) = (MaskedTable::new(&mask), HashMap::new());
                for (key, value) in keys.iter().step_by(2).zip(1..) {
                    expected.entry(key).or_insert_with(|| {
                        table.insert_value(key.0, &key.1, value);
                        value
                    });
                }
                let lookups = &mut Lookups::default();
                match tag_count {
                    1 => table.guess_values(batch, rows.len(), lookups),
                    _ => table.guess_tagged_values(batch, &rows, &tags, lookups),
                }
                let mut miss_count = 0;
                for (key, &guess) in keys.iter().zip(&lookups.values) {
                    let value = expected.get(key).copied().unwrap_or(0);
                    assert_eq!(table.find_value(key.0, &key.1), value);
                    assert!(guess == value || guess == 0, "mask {mask:x?}, key {key:x?}");
                    miss_count += usize::from(guess != value);
                }
                assert!(
                    miss_count < rows.len() / 4,
                    "mask {mask:x?}: {miss_count} misses"
                );
            }
        }
    }
}
