//! Ranked rows as bytes, which need nothing else to be decoded.
//!
//! A block is a [`BlockHeader`], the compressed states, and the compressed payloads. The states are the values of each
//! ranked column and then the keys. Values and payloads are cut into byte planes, each of which compresses by itself.

use std::hint::select_unpredictable;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use super::bit_selector::BitSelector;
use super::order::compress_varying_bits;
use super::{Column, RankedRows, RowFormat};
use crate::{create_mask, get_width, run_vectorized};

const COMPRESSION_LEVEL: i32 = 1;
/// A shorter part does not repay entropy tables of its own. The planes of payloads differ more from each other.
const MIN_FRAME_BYTES: usize = 16 << 10;
const MIN_PAYLOAD_FRAME_BYTES: usize = 2 << 10;
/// The low 3 bits of a word of a key are the number of its further bytes. With this number, 8 whole bytes follow.
const LONG_WORD_TAG: u64 = 7;
const MAX_WORD_BYTES: usize = 9;

#[derive(Serialize, Deserialize)]
struct BlockHeader {
    row_count: usize,
    has_payloads: bool,
    ranked_bits: Vec<Range<usize>>,
    /// For each column, the number of its values if it is ranked, and otherwise its width.
    column_sizes: Vec<u32>,
    /// Of the states and of the payloads.
    uncompressed_lengths: [usize; 2],
    compressed_state_length: usize,
}

/// Writes `value` to the start of `bytes`, and returns its length. Unlike a varint, it needs no unpredictable branch.
#[inline(always)]
fn write_word(value: u64, bytes: &mut [u8]) -> usize {
    let tag = u64::from(get_width(value) + 2) / 8;
    if tag >= LONG_WORD_TAG {
        bytes[0] = LONG_WORD_TAG as u8;
        bytes[1..].copy_from_slice(&value.to_le_bytes());
        return MAX_WORD_BYTES;
    }
    bytes[..8].copy_from_slice(&(value << 3 | tag).to_le_bytes());
    tag as usize + 1
}

/// The inverse of [`write_word`].
#[inline(always)]
fn read_word(bytes: &[u8; MAX_WORD_BYTES]) -> (u64, usize) {
    let [tagged, long] = [&bytes[..8], &bytes[1..]]
        .map(bytemuck::pod_read_unaligned)
        .map(u64::from_le);
    match tagged & 7 {
        LONG_WORD_TAG => (long, MAX_WORD_BYTES),
        tag => ((tagged & u64::MAX >> (56 - 8 * tag)) >> 3, tag as usize + 1),
    }
}

/// Reads a word from the start of `bytes`, and removes it.
fn take_word(bytes: &mut &[u8]) -> Option<u64> {
    let (word, length) = read_word(bytes.first_chunk()?);
    *bytes = &bytes[length..];
    Some(word)
}

/// Compresses consecutive parts, in one frame for each that is large.
struct FrameWriter<'a> {
    compressor: &'a mut Compressor<'static>,
    pending: Vec<u8>,
    uncompressed_length: usize,
    frames: Vec<u8>,
}

impl FrameWriter<'_> {
    fn end_part(&mut self, min_length: usize) {
        if self.pending.len() >= min_length {
            let frame = self.compressor.compress(&self.pending);
            (self.frames).extend(frame.expect("the buffer has the greatest size of a frame"));
            self.uncompressed_length += self.pending.len();
            self.pending.clear();
        }
    }

    fn push_word(&mut self, word: u64) {
        let mut bytes = [0; MAX_WORD_BYTES];
        let length = write_word(word, &mut bytes);
        self.pending.extend_from_slice(&bytes[..length]);
    }

    /// Writes a mask of the byte planes of `words` that are not 0, and those planes.
    fn write_planes(&mut self, words: &[u64], min_frame_bytes: usize) {
        let used_bytes = words.iter().fold(0, |bits, word| bits | word).to_le_bytes();
        let planes = (0..8).filter(|&plane| used_bytes[plane] != 0);
        (self.pending).push(planes.clone().fold(0, |mask, plane| mask | 1 << plane));
        for plane in planes {
            let start = self.pending.len();
            self.pending.resize(start + words.len(), 0);
            let pairs = self.pending[start..].iter_mut().zip(words);
            run_vectorized(
                #[inline(always)]
                || pairs.for_each(|(byte, word)| *byte = (word >> (8 * plane)) as u8),
            );
            self.end_part(min_frame_bytes);
        }
    }

    /// Writes for each word of the values of `column` that of the first value, and the bits in which the others differ from
    /// it. Those bits of each value follow, after an XOR with the previous value.
    fn write_values(&mut self, column: &Column) {
        let (values, mut words) = (column.view_values(), Vec::new());
        for index in 0..values.stride {
            words.clear();
            words.extend(values.iterate_column(index));
            self.push_word(words[0]);
            self.push_word(compress_varying_bits(&mut words).get_mask());
            let mut previous = words[0];
            (words.iter_mut()).for_each(|word| *word ^= std::mem::replace(&mut previous, *word));
            self.write_planes(&words, MIN_FRAME_BYTES);
        }
    }

    /// Writes each word of the keys. Up to the first word that differs from the previous key, that is the difference.
    fn write_keys(&mut self, keys: &[Vec<u64>]) {
        let mut is_tied = vec![true; keys[0].len()];
        let mut bytes = vec![0; MAX_WORD_BYTES * is_tied.len()];
        for words in keys {
            let (mut previous, mut end) = (0, 0);
            for (&word, is_tied) in words.iter().zip(&mut is_tied) {
                let value = word - select_unpredictable(*is_tied, previous, 0);
                (previous, *is_tied) = (word, *is_tied & (value == 0));
                end += write_word(value, &mut bytes[end..end + MAX_WORD_BYTES]);
            }
            self.pending.extend_from_slice(&bytes[..end]);
            self.end_part(MIN_FRAME_BYTES);
        }
        // It lets the reader load the longest form of each word.
        self.pending.extend([0; MAX_WORD_BYTES]);
    }

    /// Returns the frames so far, and the length of their contents.
    fn take_frames(&mut self) -> (Vec<u8>, usize) {
        self.end_part(1);
        let frames = std::mem::take(&mut self.frames);
        (frames, std::mem::take(&mut self.uncompressed_length))
    }
}

/// The inverse of [`FrameWriter::write_planes`].
fn read_planes(bytes: &mut &[u8], word_count: usize) -> Option<Vec<u64>> {
    let (mask, mut words) = (*bytes.split_off_first()?, vec![0; word_count]);
    for plane in (0..8).filter(|plane| mask >> plane & 1 == 1) {
        let pairs = words.iter_mut().zip(bytes.split_off(..word_count)?);
        run_vectorized(
            #[inline(always)]
            || pairs.for_each(|(word, &byte)| *word |= u64::from(byte) << (8 * plane)),
        );
    }
    Some(words)
}

/// The inverse of [`FrameWriter::write_keys`]. Returns `None` unless the keys ascend strictly.
fn read_keys(bytes: &[u8], keys: &mut [Vec<u64>]) -> Option<()> {
    let (mut is_tied, mut has_overflow, mut end) = (vec![true; keys[0].len()], false, 0);
    for words in keys {
        let mut previous = 0;
        for (word, is_tied) in words.iter_mut().zip(&mut is_tied) {
            let (value, length) = read_word(bytes.get(end..)?.first_chunk()?);
            *word = value.wrapping_add(select_unpredictable(*is_tied, previous, 0));
            has_overflow |= *word < value;
            (previous, *is_tied, end) = (*word, *is_tied & (value == 0), end + length);
        }
    }
    (bytes.len() == end + MAX_WORD_BYTES && !has_overflow && !is_tied[1..].contains(&true))
        .then_some(())
}

/// Reads the `size` values or the width of `column`. Returns `None` unless the values ascend.
fn read_column(bytes: &mut &[u8], column: &mut Column, size: u32, row_count: usize) -> Option<()> {
    if !column.is_ranked {
        column.width = size;
        return (size as usize <= column.bits.len()).then_some(());
    }
    let (length, value_count) = (column.get_words().len(), size as usize);
    if !(1..=row_count).contains(&value_count) {
        return None;
    }
    let (mut values, mut is_tied) = (vec![0; value_count * length], vec![true; value_count - 1]);
    let mut is_sorted = true;
    for (index, mask) in column.iterate_masks().enumerate() {
        let (first, varying_bits) = (take_word(bytes)? & mask, take_word(bytes)? & mask);
        let (mut words, mut previous) = (read_planes(bytes, value_count)?, 0);
        for word in &mut words {
            previous ^= *word;
            *word = previous;
        }
        let selector = BitSelector::new(varying_bits);
        run_vectorized(
            #[inline(always)]
            || {
                (words.iter_mut()).for_each(|word| *word = first ^ selector.expand_word(*word));
                for (is_tied, (left, right)) in
                    is_tied.iter_mut().zip(words.iter().zip(&words[1..]))
                {
                    is_sorted &= !*is_tied | (left <= right);
                    *is_tied &= left == right;
                }
            },
        );
        (values.chunks_exact_mut(length).zip(words)).for_each(|(value, word)| value[index] = word);
    }
    column.set_values(values);
    (is_sorted && !is_tied.contains(&true)).then_some(())
}

/// The compression contexts of one thread, which allocate at their first use.
#[derive(Default)]
pub struct BlockCodec {
    compressor: Option<Compressor<'static>>,
    decompressor: Option<Decompressor<'static>>,
}

impl BlockCodec {
    fn create_writer(&mut self) -> FrameWriter<'_> {
        let create = || Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
        FrameWriter {
            compressor: self.compressor.get_or_insert_with(create),
            pending: Vec::new(),
            uncompressed_length: 0,
            frames: Vec::new(),
        }
    }

    fn decompress_frames(&mut self, frames: &[u8], length: usize) -> Option<Vec<u8>> {
        let (decompressor, mut bytes) = (
            self.decompressor.get_or_insert_default(),
            Vec::with_capacity(length),
        );
        decompressor.decompress_to_buffer(frames, &mut bytes).ok()?;
        (bytes.len() == length).then_some(bytes)
    }

    /// Returns a block of the rows in `range`, which is not empty. Their states must be distinct.
    pub fn encode_block(&mut self, rows: &RankedRows, range: Range<usize>) -> Vec<u8> {
        let rows = RankedRows::concatenate(&[(rows, range)], &rows.format);
        let mut writer = self.create_writer();
        for column in rows.columns.iter().filter(|column| column.is_ranked) {
            writer.write_values(column);
        }
        writer.end_part(MIN_FRAME_BYTES);
        writer.write_keys(&rows.keys);
        let (states, state_length) = writer.take_frames();
        rows.payloads
            .iter()
            .for_each(|words| writer.write_planes(words, MIN_PAYLOAD_FRAME_BYTES));
        let (payloads, payload_length) = writer.take_frames();
        let get_size = |column: &Column| match column.is_ranked {
            true => column.get_value_count() as u32,
            false => column.width,
        };
        let header = BlockHeader {
            row_count: rows.get_row_count(),
            has_payloads: rows.format.payload_length > 0,
            column_sizes: rows.columns.iter().map(get_size).collect(),
            ranked_bits: rows.format.ranked_bits,
            uncompressed_lengths: [state_length, payload_length],
            compressed_state_length: states.len(),
        };
        let header = postcard::to_stdvec(&header).expect("a header is serializable");
        [header, states, payloads].concat()
    }

    /// Returns the length of the part of the encoded block `bytes` that suffices to decode it without payloads.
    pub fn measure_states(bytes: &[u8]) -> Option<usize> {
        let (header, frames) = postcard::take_from_bytes::<BlockHeader>(bytes).ok()?;
        (bytes.len() - frames.len()).checked_add(header.compressed_state_length)
    }

    /// Decodes a block of `row_count` rows with the words of `format`, in the columns that it was written with. The
    /// payloads are skipped if `format` has none. Returns `None` if `bytes` is malformed.
    pub fn decode_block(
        &mut self,
        bytes: &[u8],
        row_count: usize,
        format: &RowFormat,
    ) -> Option<RankedRows> {
        let (header, bytes) = postcard::take_from_bytes::<BlockHeader>(bytes).ok()?;
        let (states, payloads) = bytes.split_at_checked(header.compressed_state_length)?;
        let bounds = header.ranked_bits.iter().flat_map(|it| [it.start, it.end]);
        if header.row_count != row_count
            || row_count == 0
            || !bounds.chain([64 * format.word_count]).is_sorted()
            || header.ranked_bits.iter().any(Range::is_empty)
            || format.payload_length > 0 && !header.has_payloads
        {
            return None;
        }
        let format = RowFormat {
            ranked_bits: header.ranked_bits,
            ..*format
        };
        let (mut columns, [state_length, payload_length]) =
            (format.list_columns(), header.uncompressed_lengths);
        let max_word_bytes = MAX_WORD_BYTES * (row_count + 3);
        if header.column_sizes.len() != columns.len()
            || state_length > max_word_bytes * (format.word_count + 2 * columns.len())
        {
            return None;
        }
        let states = &mut &self.decompress_frames(states, state_length)?[..];
        for (column, size) in columns.iter_mut().zip(header.column_sizes) {
            read_column(states, column, size, row_count)?;
        }
        let mut rows = RankedRows::new(format, columns, row_count);
        read_keys(states, &mut rows.keys)?;
        if let stride @ 1.. = rows.format.payload_length {
            let length = Some(payload_length).filter(|&it| it <= max_word_bytes * stride)?;
            let payloads = &mut &self.decompress_frames(payloads, length)?[..];
            for words in &mut rows.payloads {
                *words = read_planes(payloads, row_count)?;
            }
        }
        rows.has_valid_codes().then_some(rows)
    }
}

impl RankedRows {
    /// Whether every code has a value, and no key has other bits.
    fn has_valid_codes(&self) -> bool {
        run_vectorized(
            #[inline(always)]
            || {
                let mut is_valid = true;
                for (words, width) in self.keys.iter().zip(self.list_key_widths()) {
                    is_valid &=
                        words.iter().fold(0, |bits, word| bits | word) <= create_mask(width);
                }
                for column in self.columns.iter().filter(|column| column.is_ranked) {
                    let codes = column.iterate_codes((self, 0..self.get_row_count()));
                    is_valid &= codes.fold(0, u64::max) < column.get_value_count() as u64;
                }
                is_valid
            },
        )
    }
}
