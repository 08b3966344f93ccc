//! Ranked rows as bytes, which need nothing else to be decoded.
//!
//! A block is a [`BlockHeader`], the compressed states, and the compressed payloads. The states are the values of each
//! ranked column and then the keys. Values and payloads are cut into byte planes, each of which compresses by itself.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use super::{Column, RankedRows, RowFormat};
use crate::codec::split_at_words;
use crate::{Rows, create_mask};

const COMPRESSION_LEVEL: i32 = 1;
/// A shorter part does not repay entropy tables of its own.
const MIN_FRAME_BYTES: usize = 1024;
const MAX_VARINT_BYTES: usize = 10;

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

    /// Writes each column of `rows` as a mask of the planes that are not 0, and those planes. With `is_sorted`, a
    /// word is replaced by its XOR with the one above it.
    fn write_planes(&mut self, rows: Rows<&[u64]>, is_sorted: bool) {
        let mut words = Vec::new();
        for column in 0..rows.stride {
            let mut previous = 0;
            words.clear();
            words.extend(rows.iterate_column(column).map(|word| {
                word ^ std::mem::replace(&mut previous, if is_sorted { word } else { 0 })
            }));
            let used_bytes = words.iter().fold(0, |bits, word| bits | word).to_le_bytes();
            let planes = (0..8).filter(|&plane| used_bytes[plane] != 0);
            (self.pending).push(planes.clone().fold(0, |mask, plane| mask | 1 << plane));
            for plane in planes {
                (self.pending).extend(words.iter().map(|word| (word >> (8 * plane)) as u8));
                self.end_part(MIN_FRAME_BYTES);
            }
        }
    }

    /// Writes the words of each key as varints: differences from the previous key up to the first that is not 0.
    fn write_keys(&mut self, keys: Rows<&[u64]>) {
        let mut previous = &vec![0; keys.stride][..];
        for key in keys.words.chunks_exact(keys.stride) {
            let mut is_tied = true;
            for (&word, &previous) in key.iter().zip(previous) {
                let mut value = if is_tied { word - previous } else { word };
                is_tied &= value == 0;
                while value >= 0x80 {
                    self.pending.push(value as u8 | 0x80);
                    value >>= 7;
                }
                self.pending.push(value as u8);
            }
            previous = key;
        }
    }

    /// Returns the frames so far, and the length of their contents.
    fn take_frames(&mut self) -> (Vec<u8>, usize) {
        self.end_part(1);
        let frames = std::mem::take(&mut self.frames);
        (frames, std::mem::take(&mut self.uncompressed_length))
    }
}

/// The inverse of [`FrameWriter::write_planes`].
fn read_planes(
    bytes: &mut &[u8],
    (row_count, stride): (usize, usize),
    is_sorted: bool,
) -> Option<Vec<u64>> {
    let (mut rows, mut words) = (vec![0; row_count * stride], vec![0; row_count]);
    for column in 0..stride {
        let mask = *bytes.split_off_first()?;
        words.fill(0);
        for plane in (0..8).filter(|plane| mask >> plane & 1 == 1) {
            for (word, &byte) in words.iter_mut().zip(bytes.split_off(..row_count)?) {
                *word |= u64::from(byte) << (8 * plane);
            }
        }
        let mut previous = 0;
        for (row, word) in rows.chunks_exact_mut(stride).zip(&words) {
            row[column] = word ^ previous;
            previous = if is_sorted { row[column] } else { 0 };
        }
    }
    Some(rows)
}

#[inline(always)]
fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// The inverse of [`FrameWriter::write_keys`]. Returns `None` unless the keys ascend strictly.
fn read_keys(mut bytes: &[u8], keys: Rows<&mut [u64]>) -> Option<()> {
    let mut previous = vec![0_u64; keys.stride];
    for (index, key) in keys.words.chunks_exact_mut(keys.stride).enumerate() {
        let mut is_tied = true;
        for (word, previous) in key.iter_mut().zip(&mut previous) {
            let value = read_varint(&mut bytes)?;
            *word = value.checked_add(if is_tied { *previous } else { 0 })?;
            is_tied &= value == 0;
            *previous = *word;
        }
        if is_tied && index > 0 {
            return None;
        }
    }
    bytes.is_empty().then_some(())
}

/// Reads the `size` values or the width of `column`. Returns `None` unless the values ascend and lie in its bits.
fn read_column(bytes: &mut &[u8], column: &mut Column, size: u32, row_count: usize) -> Option<()> {
    if !column.is_ranked {
        column.width = size;
        return (size as usize <= column.bits.len()).then_some(());
    }
    let (length, value_count) = (column.get_words().len(), size as usize);
    if !(1..=row_count).contains(&value_count) {
        return None;
    }
    column.set_values(read_planes(bytes, (value_count, length), true)?);
    let values = column.view_values();
    let is_masked =
        (split_at_words(column.bits.clone()).zip((0..length).rev())).all(|(bits, it)| {
            let used_bits = values.iterate_column(it).fold(0, |used, word| used | word);
            used_bits & !(create_mask(bits.len() as u32) << (bits.start % 64)) == 0
        });
    let is_sorted = (values.words.chunks_exact(length)).is_sorted_by(|left, right| left < right);
    (is_masked && is_sorted).then_some(())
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
            writer.write_planes(column.view_values(), true);
        }
        writer.end_part(MIN_FRAME_BYTES);
        writer.write_keys(Rows::new(&rows.keys, rows.key_length));
        let (states, state_length) = writer.take_frames();
        writer.write_planes(Rows::new(&rows.payloads, rows.format.payload_length), false);
        let (payloads, payload_length) = writer.take_frames();
        let get_size = |column: &Column| match column.is_ranked {
            true => column.view_values().get_row_count() as u32,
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
        let max_word_bytes = MAX_VARINT_BYTES * (row_count + 1);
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
        read_keys(states, Rows::new(&mut rows.keys, rows.key_length))?;
        if let stride @ 1.. = rows.format.payload_length {
            let length = Some(payload_length).filter(|&it| it <= max_word_bytes * stride)?;
            let payloads = &mut &self.decompress_frames(payloads, length)?[..];
            rows.payloads = read_planes(payloads, (row_count, stride), false)?;
        }
        rows.has_valid_codes().then_some(rows)
    }
}

impl RankedRows {
    /// Whether every code has a value, and no key has other bits.
    fn has_valid_codes(&self) -> bool {
        let keys = Rows::new(&self.keys[..], self.key_length);
        let mut words = self.columns.chunk_by(|left, right| left.word == right.word);
        words.all(|columns| {
            let mask = create_mask(columns.iter().map(|column| column.width).sum());
            (keys.iterate_column(columns[0].word)).fold(0, |bits, word| bits | word) <= mask
        }) && self.columns.iter().filter(|it| it.is_ranked).all(|column| {
            let value_count = column.view_values().get_row_count() as u64;
            (column.iterate_codes(keys)).fold(true, |is_valid, it| is_valid & (it < value_count))
        })
    }
}
