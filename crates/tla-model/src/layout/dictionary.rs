//! The codes of the values of a slot.

use std::cmp::Ordering;

use rustc_hash::FxHashMap;

use super::bit_stream::Encoding;
use super::format::Formats;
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
    encoding_codes: FxHashMap<Encoding, u32>,
}

impl Dictionary {
    pub(super) fn new(values: Vec<Value>, format: usize) -> Self {
        Self {
            size: values.len() as u32,
            format,
            codes: values.iter().copied().zip(0..).collect(),
            values,
            encodings: Vec::new(),
            encoding_codes: FxHashMap::default(),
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
        self.encodings.len() * 128
    }

    /// Returns the code of a value that has none yet.
    pub(super) fn add_value(&mut self, formats: &Formats, store: &Store, value: Value) -> u32 {
        self.add_entry(value, formats.encode_value(store, self.format, value))
    }

    /// Returns the local code of an encoding.
    #[inline]
    pub(super) fn intern_bytes(
        &mut self,
        formats: &Formats,
        store: &mut Store,
        bytes: &[u8],
    ) -> u32 {
        match self.encoding_codes.get(bytes) {
            Some(&code) => code,
            None => self.add_entry(
                formats.decode_value(store, self.format, bytes),
                bytes.into(),
            ),
        }
    }

    fn add_entry(&mut self, value: Value, encoding: Encoding) -> u32 {
        let code = self.values.len() as u32;
        self.values.push(value);
        self.codes.insert(value, code);
        self.encodings.push(encoding.clone());
        self.encoding_codes.insert(encoding, code);
        code
    }
}
