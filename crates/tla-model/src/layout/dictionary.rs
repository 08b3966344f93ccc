//! The codes of the values of a slot.

use std::cmp::Ordering;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::bit_stream::Encoding;
use super::format::Formats;
use crate::tables::MaskedTable;
use crate::value::{Store, Value};

/// The codes below `size` are part of the layout. The others are local to one thread: they cache
/// the encodings of escaped values, and never occur in a state.
#[derive(Clone)]
pub struct Dictionary {
    pub size: u32,
    pub(super) format: usize,
    values: Vec<Value>,
    codes: FxHashMap<Value, u32>,
    /// By local code, from `size`.
    encodings: Vec<Encoding>,
    /// From the hash of an encoding to its code, plus 1. The tag counts the encodings with that hash.
    encoding_codes: MaskedTable,
}

impl Dictionary {
    pub(super) fn new(values: Vec<Value>, format: usize) -> Self {
        Self {
            size: values.len() as u32,
            format,
            codes: values.iter().copied().zip(0..).collect(),
            values,
            encodings: Vec::new(),
            encoding_codes: MaskedTable::new(&[u64::MAX]),
        }
    }

    #[inline]
    pub fn get_value(&self, code: u32) -> Value {
        self.values[code as usize]
    }

    #[inline]
    pub fn find_code(&self, value: Value) -> Option<u32> {
        self.codes.get(&value).copied()
    }

    /// Returns the encoding of a local code.
    #[inline]
    pub fn get_encoding(&self, code: u32) -> &[u8] {
        &self.encodings[(code - self.size) as usize]
    }

    /// Reads the encodings of local `codes`, so that their cache misses overlap.
    #[inline]
    pub fn preload_encodings(&self, codes: impl Iterator<Item = u32>) {
        let lengths = codes.map(|code| self.encodings[(code - self.size) as usize].len());
        std::hint::black_box(lengths.sum::<usize>());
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
        self.encodings.len() * 96
    }

    /// Returns the code of a value that has none yet.
    pub(super) fn add_value(&mut self, formats: &Formats, store: &Store, value: Value) -> u32 {
        self.add_entry(value, formats.encode_value(store, self.format, value))
    }

    /// Returns the local code of an encoding, or else the first free tag of its hash.
    #[inline]
    fn find_encoding(&self, bytes: &[u8]) -> Result<u32, u32> {
        let (hash, mut tag) = (FxBuildHasher.hash_one(bytes), 0);
        loop {
            let code = (self.encoding_codes.find_value(tag, &[hash]).checked_sub(1)).ok_or(tag)?;
            if self.get_encoding(code) == bytes {
                return Ok(code);
            }
            tag += 1;
        }
    }

    /// Reads what `intern_bytes` will probably read, without a branch on it.
    #[inline]
    pub(super) fn preload_bytes(&self, bytes: &[u8]) -> usize {
        let hash = FxBuildHasher.hash_one(bytes);
        let value = (self.encoding_codes).guess_value(0, &[hash], hash);
        let index = value.saturating_sub(self.size + 1) as usize;
        self.encodings.get(index).map_or(0, Encoding::capacity)
    }

    /// Returns the local code of an encoding.
    #[inline]
    pub(super) fn intern_bytes(
        &mut self,
        formats: &Formats,
        store: &mut Store,
        bytes: &[u8],
    ) -> u32 {
        match self.find_encoding(bytes) {
            Ok(code) => code,
            Err(_) => self.add_entry(
                formats.decode_value(store, self.format, bytes),
                bytes.into(),
            ),
        }
    }

    fn add_entry(&mut self, value: Value, encoding: Encoding) -> u32 {
        let code = self.values.len() as u32;
        self.values.push(value);
        self.codes.insert(value, code);
        let tag = self
            .find_encoding(&encoding)
            .expect_err("the encoding is new");
        (self.encoding_codes).insert_value(tag, &[FxBuildHasher.hash_one(&encoding[..])], code + 1);
        self.encodings.push(encoding);
        code
    }
}
