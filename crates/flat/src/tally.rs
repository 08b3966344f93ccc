//! An additive checksum of rows.

use std::ops::AddAssign;

use crate::Rows;
use crate::hash::hash_words;

/// The count and the sum of the hashes of a multiset of rows. It covers every word of a row, so it is comparable
/// only while the ids in those words keep their meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowTally {
    count: u64,
    checksum: u64,
}

impl RowTally {
    pub fn from_rows(rows: Rows<&[u64]>) -> Self {
        let mut tally = Self::default();
        (rows.words.chunks_exact(rows.stride)).for_each(|row| tally.add_row(row.iter().copied()));
        tally
    }

    #[inline(always)]
    pub fn add_row(&mut self, words: impl IntoIterator<Item = u64>) {
        self.count = self.count.wrapping_add(1);
        self.checksum = self.checksum.wrapping_add(hash_words(words));
    }

    #[inline(always)]
    pub fn remove_row(&mut self, words: impl IntoIterator<Item = u64>) {
        self.count = self.count.wrapping_sub(1);
        self.checksum = self.checksum.wrapping_sub(hash_words(words));
    }

    /// Adds the `rows` with `indexes`.
    pub fn add_selected_rows(&mut self, rows: Rows<&[u64]>, indexes: &[u32]) {
        crate::specialize_constant!(rows.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 => {
            let stride = if STRIDE == 0 { rows.stride } else { STRIDE };
            for &index in indexes {
                self.add_row(rows.words[index as usize * stride..][..stride].iter().copied());
            }
        });
    }
}

impl AddAssign for RowTally {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}
