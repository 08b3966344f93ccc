//! A growing list of rows that can be overwritten, in which a column takes only the bytes that its values need.

use std::ops::Range;

use crate::planted::PlantedFault;
use crate::processor::prefetch_single_use;
use crate::{Rows, create_mask, get_width};

/// Blocks of equal size are never copied, and the allocator can reuse them.
const BLOCK_LENGTH: usize = 1 << 10;
/// It follows the rows of a block, so that every access can touch a whole word.
const PADDING_BYTES: usize = 8;

#[derive(Clone, Copy)]
struct Column {
    offset: usize,
    mask: u64,
}

impl Column {
    #[inline(always)]
    fn load_word(self, row: &[u8]) -> u64 {
        u64::from_le_bytes(bytemuck::pod_read_unaligned(&row[self.offset..][..8]))
    }
}

#[derive(Default)]
pub struct ByteRows {
    columns: Vec<Column>,
    /// Those that take any bytes, each with its index. Most words of an overflow area are always 0.
    used_columns: Vec<(usize, Column)>,
    row_bytes: usize,
    /// All but the last are full.
    blocks: Vec<Vec<u8>>,
    row_count: usize,
}

impl ByteRows {
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_used_bytes(&self) -> usize {
        let last_bytes = self.blocks.last().map_or(0, Vec::capacity);
        last_bytes + self.blocks.len().saturating_sub(1) * BLOCK_LENGTH * self.row_bytes
    }

    /// Widens the columns until they hold each of `rows`.
    #[inline]
    pub fn reserve_columns(&mut self, rows: Rows<&[u64]>, used_bits: &mut Vec<u64>) {
        used_bits.clear();
        used_bits.extend(self.columns.iter().map(|column| column.mask));
        used_bits.resize(rows.stride, 0);
        for row in rows.words.chunks_exact(rows.stride) {
            (used_bits.iter_mut().zip(row)).for_each(|(bits, value)| *bits |= value);
        }
        if !self.columns.iter().map(|it| &it.mask).eq(&*used_bits) {
            self.widen_columns(used_bits);
        }
    }

    #[cold]
    fn widen_columns(&mut self, used_bits: &[u64]) {
        let mut wider = Self::default();
        for &bits in used_bits {
            let (offset, width) = (wider.row_bytes, get_width(bits).next_multiple_of(8));
            let mask = create_mask(width);
            let (index, column) = (wider.columns.len(), Column { offset, mask });
            wider.columns.push(column);
            wider
                .used_columns
                .extend((width > 0).then_some((index, column)));
            wider.row_bytes += width as usize / 8;
        }
        std::mem::replace(self, wider).drain_rows(|rows| {
            (rows.words.chunks_exact(rows.stride)).for_each(|row| self.push_row(row));
        });
    }

    /// The columns must hold `row`.
    #[inline(always)]
    pub fn push_row(&mut self, row: &[u64]) {
        let start = self.row_count % BLOCK_LENGTH * self.row_bytes;
        if self.row_count.is_multiple_of(BLOCK_LENGTH) {
            self.blocks.push(Vec::new());
        }
        let block = &mut self.blocks[self.row_count / BLOCK_LENGTH];
        if block.len() < start + self.row_bytes + PADDING_BYTES {
            // Only the first block starts short.
            let length = (self.row_count + 1).next_power_of_two().min(BLOCK_LENGTH);
            block.reserve_exact(length * self.row_bytes + PADDING_BYTES - block.len());
            block.resize(length * self.row_bytes + PADDING_BYTES, 0);
        }
        write_row(&self.used_columns, &mut block[start..], row);
        self.row_count += 1;
    }

    /// The columns must hold `row`.
    #[inline(always)]
    pub fn replace_row(&mut self, index: usize, row: &[u64]) {
        let bytes = &mut self.blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH * self.row_bytes..];
        let following: [u8; PADDING_BYTES] =
            bytemuck::pod_read_unaligned(&bytes[self.row_bytes..][..PADDING_BYTES]);
        write_row(&self.used_columns, bytes, row);
        if !PlantedFault::OverwrittenRow.is_planted() {
            bytes[self.row_bytes..][..PADDING_BYTES].copy_from_slice(&following);
        }
    }

    #[inline(always)]
    pub fn prefetch_row(&self, index: usize) {
        let (block, start) = (
            &self.blocks[index / BLOCK_LENGTH],
            index % BLOCK_LENGTH * self.row_bytes,
        );
        prefetch_single_use(block, start);
        prefetch_single_use(block, start + self.row_bytes + PADDING_BYTES - 1);
    }

    /// Returns the bytes from the start of a row on.
    #[inline(always)]
    fn get_bytes(&self, index: usize) -> &[u8] {
        &self.blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH * self.row_bytes..]
    }

    /// Iterates over the values in `columns` of one row.
    #[inline(always)]
    pub fn iterate_values(&self, index: usize, columns: Range<usize>) -> impl Iterator<Item = u64> {
        let row = self.get_bytes(index);
        (self.columns[columns].iter()).map(move |column| column.load_word(row) & column.mask)
    }

    /// Appends the rows with `indexes` to `words`.
    pub fn read_rows(&self, indexes: impl ExactSizeIterator<Item = usize>, words: &mut Vec<u64>) {
        let (start, stride) = (words.len(), self.columns.len().max(1));
        words.resize(start + indexes.len() * stride, 0);
        for (row, index) in words[start..].chunks_exact_mut(stride).zip(indexes) {
            let bytes = self.get_bytes(index);
            for &(index, column) in &self.used_columns {
                row[index] = column.load_word(bytes) & column.mask;
            }
        }
    }

    /// Calls `visit` on the rows of each block, and frees that.
    fn drain_rows(mut self, mut visit: impl FnMut(Rows<&[u64]>)) {
        let mut words = Vec::new();
        for start in (0..self.row_count).step_by(BLOCK_LENGTH) {
            words.clear();
            self.read_rows(start..self.row_count.min(start + BLOCK_LENGTH), &mut words);
            self.blocks[start / BLOCK_LENGTH] = Vec::new();
            visit(Rows::new(&words, self.columns.len()));
        }
    }
}

/// Also overwrites up to [`PADDING_BYTES`] after the row.
#[inline(always)]
fn write_row(columns: &[(usize, Column)], bytes: &mut [u8], row: &[u64]) {
    for &(index, column) in columns {
        bytes[column.offset..][..8].copy_from_slice(&row[index].to_le_bytes());
    }
}
