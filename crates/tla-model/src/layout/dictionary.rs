//! The codes of the values of a slot.

use std::cmp::Ordering;
use std::hash::BuildHasher;

use fleetcheck_flat::prefetch_element;
use rustc_hash::FxBuildHasher;

use super::bit_stream::Encoding;
use super::format::Formats;
use crate::hash_index::{HashIndex, spread_hash};
use crate::planted::PlantedFault;
use crate::value::{Store, Value};

/// The codes below `size` are part of the layout. The others are local to one thread: they cache
/// the encodings of escaped values, and never occur in a state.
#[derive(Clone)]
pub struct Dictionary {
    pub size: u32,
    pub format: usize,
    /// Every value is a sequence. Any other one overflows the layout, so `Append` cannot fail on the slot.
    pub holds_sequences: bool,
    values: Vec<Value>,
    /// The greatest handle in `values`. A value that the store has just created has a greater one.
    max_value: Option<Value>,
    /// Of `values`. Equal hashes imply equal values. Both indexes lack the last local code, whose slots
    /// are still being prefetched.
    codes: HashIndex,
    /// By local code, from `size`.
    encodings: Vec<Encoding>,
    encoding_index: HashIndex,
    last_encoding_hash: u64,
}

#[inline(always)]
fn hash_encoding(bytes: &[u8]) -> u64 {
    spread_hash(FxBuildHasher.hash_one(bytes) as u32)
}

impl Dictionary {
    pub(super) fn new(values: Vec<Value>, format: usize) -> Self {
        let mut codes = HashIndex::default();
        (values.iter()).for_each(|value| codes.push_entry(spread_hash(value.0)));
        Self {
            size: values.len() as u32,
            format,
            holds_sequences: false,
            codes,
            max_value: values.iter().copied().max(),
            last_encoding_hash: 0,
            values,
            encodings: Vec::new(),
            encoding_index: HashIndex::default(),
        }
    }

    #[inline]
    pub fn get_value(&self, code: u32) -> Value {
        self.values[code as usize]
    }

    #[inline]
    pub fn prefetch_value(&self, code: u32) {
        prefetch_element(&self.values, code as usize);
    }

    #[inline]
    pub fn find_code(&self, value: Value) -> Option<u32> {
        if Some(value) > self.max_value {
            return None;
        }
        (self.codes.find_entry(spread_hash(value.0), |_| true))
            .or_else(|| (self.values.last() == Some(&value)).then(|| self.get_last_code()))
    }

    #[inline]
    fn get_last_code(&self) -> u32 {
        (self.values.len() as u32).wrapping_sub(1)
    }

    /// Returns the encoding of a local code.
    #[inline]
    pub fn get_encoding(&self, code: u32) -> &[u8] {
        &self.encodings[(code - self.size) as usize]
    }

    #[inline]
    pub fn prefetch_encoding(&self, code: u32) {
        prefetch_element(&self.encodings, code.wrapping_sub(self.size) as usize);
    }

    pub fn count_local_codes(&self) -> usize {
        self.encodings.len()
    }

    /// A total order that is the same on all threads, unlike that of local codes.
    #[inline]
    pub fn compare_codes(&self, left: u32, right: u32) -> Ordering {
        match left.min(right) >= self.size && left != right {
            true => self.get_encoding(left).cmp(self.get_encoding(right)),
            false => left.cmp(&right),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.encodings.len() * 48 + self.encoding_index.count_bytes()
    }

    /// Returns the code of a value that has none yet, unless it is too large to encode, or violates `holds_sequences`.
    pub(super) fn add_value(
        &mut self,
        formats: &Formats,
        store: &Store,
        value: Value,
    ) -> Option<u32> {
        if self.holds_sequences
            && store.get_sequence(value).is_err()
            && !PlantedFault::UncheckedSequence.is_planted()
        {
            return None;
        }
        Some(self.add_entry(
            value,
            formats.encode_small_value(store, self.format, value)?,
        ))
    }

    /// Returns the hash of an encoding, and prefetches what `guess_code` reads.
    #[inline(always)]
    pub(super) fn prefetch_bytes(&self, bytes: &[u8]) -> u64 {
        let hash = hash_encoding(bytes);
        self.encoding_index.prefetch_slot(hash);
        hash
    }

    /// Returns the probable code of the encoding with `hash`, and prefetches what `has_encoding` reads.
    #[inline(always)]
    pub(super) fn guess_code(&self, hash: u64) -> u32 {
        let code = (self.encoding_index.find_entry(hash, |_| true))
            .map_or(u32::MAX, |index| self.size + index);
        self.prefetch_encoding(code);
        code
    }

    #[inline(always)]
    pub(super) fn has_encoding(&self, code: u32, bytes: &[u8]) -> bool {
        (self.encodings.get(code.wrapping_sub(self.size) as usize))
            .is_some_and(|it| it[..] == *bytes)
    }

    /// Returns the local code of an encoding.
    #[inline]
    pub(super) fn intern_bytes(
        &mut self,
        formats: &Formats,
        store: &mut Store,
        bytes: &[u8],
    ) -> u32 {
        let is_match = |index| self.has_encoding(self.size + index, bytes);
        match self
            .encoding_index
            .find_entry(hash_encoding(bytes), is_match)
        {
            Some(index) => self.size + index,
            None if self.has_encoding(self.get_last_code(), bytes) => self.get_last_code(),
            None => self.add_entry(
                formats.decode_value(store, self.format, bytes),
                bytes.into(),
            ),
        }
    }

    fn add_entry(&mut self, value: Value, encoding: Encoding) -> u32 {
        if !self.encodings.is_empty() {
            let previous = self.get_value(self.get_last_code());
            self.codes.push_entry(spread_hash(previous.0));
            self.encoding_index.push_entry(self.last_encoding_hash);
        }
        self.codes.prefetch_slot(spread_hash(value.0));
        self.last_encoding_hash = self.prefetch_bytes(&encoding);
        self.max_value = self.max_value.max(Some(value));
        self.values.push(value);
        self.encodings.push(encoding);
        self.get_last_code()
    }
}
