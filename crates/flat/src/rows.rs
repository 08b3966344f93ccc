//! Views of batches.

use crate::specialize_constant;

/// A batch has at most this many rows, and about this many words, so that it stays in the cache.
const MAX_BATCH_LENGTH: usize = 2048;
const MAX_BATCH_WORDS: usize = 2048;

/// Rows of `stride` words. A key or a state is the start of its row, and the rest is the caller's.
#[derive(Clone, Copy)]
pub struct Rows<Words> {
    pub words: Words,
    pub stride: usize,
}

impl<Words: AsRef<[u64]>> Rows<Words> {
    #[inline]
    pub fn new(words: Words, stride: usize) -> Self {
        Self { words, stride }
    }

    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.words.as_ref().len() / self.stride
    }

    #[inline]
    pub fn iterate_column(&self, column: usize) -> impl Iterator<Item = u64> + Clone {
        assert!(column < self.stride, "column {column} is outside a row");
        self.words
            .as_ref()
            .chunks_exact(self.stride)
            .map(move |row| row[column])
    }
}

impl Rows<&[u64]> {
    /// Splits the rows into batches of a multiple of 64, for work on `word_count` words per row.
    #[inline]
    pub fn split_batches(self, word_count: usize) -> impl Iterator<Item = Self> {
        let length = (MAX_BATCH_WORDS / word_count)
            .clamp(1, MAX_BATCH_LENGTH)
            .next_multiple_of(64);
        self.words
            .chunks(length * self.stride)
            .map(move |words| Self { words, ..self })
    }

    /// Appends the rows with `indexes` to `output`.
    pub fn gather_rows(self, indexes: &[u32], output: &mut Vec<u64>) {
        output.reserve(indexes.len() * self.stride);
        specialize_constant!(self.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 => {
            let stride = if STRIDE == 0 { self.stride } else { STRIDE };
            for &index in indexes {
                output.extend_from_slice(&self.words[index as usize * stride..][..stride]);
            }
        });
    }
}

impl Rows<&mut [u64]> {
    /// Overwrites the first `length` words of each row with those of `source`.
    #[inline]
    pub(crate) fn copy_columns(&mut self, source: Rows<&[u64]>, length: usize) {
        if self.stride == length && source.stride == length {
            return self.words.copy_from_slice(source.words);
        }
        specialize_constant!(length, LENGTH in 1 | 2 | 3 | 4 => {
            let length = if LENGTH == 0 { length } else { LENGTH };
            for (row, source) in self.words.chunks_exact_mut(self.stride).zip(source.words.chunks_exact(source.stride)) {
                row[..length].copy_from_slice(&source[..length]);
            }
        });
    }
}
