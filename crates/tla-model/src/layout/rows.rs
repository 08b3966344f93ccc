//! The working form of states, in which every slot has a code of a fixed width.
//!
//! A *row* has the words of the slots, and then an *extension* for each slot whose dictionary has
//! local codes. It is 0 unless the slot is escaped, and otherwise counts the local codes from 1.
//! Like local codes, rows are
//! meaningful only on one thread.

use fleetcheck_flat::specialize_constant;

use super::escapes::write_escape;
use super::{Bits, Escape, ValueCodec};
use crate::buffer::reserve_buffer;
use crate::fault::Fault;

/// An extension gets this many bits more than it needs.
const SPARE_WIDTH: u32 = 4;

/// The values of this many local codes stay in the processor's cache.
const MAX_CACHED_CODE_COUNT: usize = 1 << 11;

/// Why an operation on rows ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    Fault(Fault),
    /// A decision tree does not cover the row.
    Unknown,
    /// A local code does not fit its extension. The operation can be repeated with wider rows.
    Narrow,
}

impl From<Fault> for Halt {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

#[derive(Clone, Copy)]
pub struct RowSlot {
    pub bits: Bits,
    pub extension: Bits,
    pub escape_code: u32,
    pub dictionary: u32,
}

impl RowSlot {
    #[inline]
    pub fn get_code(&self, row: &[u64]) -> u32 {
        self.bits.read_code(row) + self.extension.read_code(row).saturating_sub(1)
    }

    /// Returns the bits and the extension, each with its part of `code`.
    #[inline]
    pub fn split_code(&self, code: u32) -> Result<[(Bits, u32); 2], Halt> {
        match (code + 1).saturating_sub(self.escape_code) {
            extension if u64::from(extension) >> self.extension.width != 0 => Err(Halt::Narrow),
            extension => Ok([
                (self.bits, code.min(self.escape_code)),
                (self.extension, extension),
            ]),
        }
    }

    #[inline]
    pub fn set_code(&self, row: &mut [u64], code: u32) -> Result<(), Halt> {
        for (bits, code) in self.split_code(code)? {
            bits.write_code(row, code);
        }
        Ok(())
    }

    #[inline]
    pub fn is_escaped(&self, row: &[u64]) -> bool {
        self.extension.read_code(row) != 0
    }

    /// Sets the bits of the slot in `mask`.
    #[inline]
    pub fn add_to_mask(&self, mask: &mut [u64]) {
        for bits in [self.bits, self.extension] {
            mask[bits.word as usize] |= bits.get_mask();
        }
    }
}

/// The buffers for writing the overflow areas of a batch, slot by slot.
#[derive(Clone, Default)]
pub struct EscapeWriter {
    /// Per row, the bytes that are written.
    lengths: Vec<u32>,
    /// Each row in which the current slot is escaped, with its code.
    escapes: Vec<(u32, u32)>,
    /// The union of the extensions of all rows.
    used_bits: Vec<u64>,
}

#[derive(Clone)]
pub struct RowLayout {
    /// The slots of one state.
    pub slots: Vec<RowSlot>,
    /// The slots that have an extension, in ascending order.
    pub extended_slots: Vec<u32>,
    /// For each word of a row before the extensions, its index in a state.
    pub state_words: Vec<usize>,
    /// The inverse of `state_words`.
    pub row_words: Vec<u32>,
    pub word_count: usize,
    /// The bits of a row that the key of its state depends on.
    pub key_mask: Vec<u64>,
    /// By bit of a row, its slot, and the bits of the slot that are adjacent to it.
    pub bit_slots: Vec<(u32, u64)>,
}

impl RowLayout {
    /// The rows have room for all codes of `codec`.
    pub fn new(codec: &ValueCodec) -> Self {
        let layout = &*codec.layout;
        let is_slot_word = |word: &usize| {
            layout.permutation_word != Some(*word)
                && !(layout.segments.iter()).any(|segment| segment.overflow_words.contains(word))
        };
        let state_words = Vec::from_iter((0..layout.word_count).filter(is_slot_word));
        let mut row_words = vec![0; layout.word_count];
        (state_words.iter().zip(0..)).for_each(|(&word, index)| row_words[word] = index);
        let (mut bit_index, mut extended_slots) = (64 * state_words.len() as u32, Vec::new());
        let mut slots = Vec::new();
        for (slot, index) in layout.slots[..layout.count_slots()].iter().zip(0..) {
            let mut extension = Bits::default();
            if let Some(width) = codec.dictionaries[slot.dictionary]
                .count_local_codes()
                .checked_ilog2()
            {
                let width = (width + 1 + SPARE_WIDTH).min(u32::BITS);
                if bit_index % 64 + width > 64 {
                    bit_index = bit_index.next_multiple_of(64);
                }
                let (word, shift) = (bit_index / 64, bit_index % 64);
                extension = Bits { word, shift, width };
                bit_index += width;
                extended_slots.push(index);
            }
            slots.push(RowSlot {
                bits: Bits {
                    word: row_words[slot.bits.word as usize],
                    ..slot.bits
                },
                extension,
                escape_code: slot.escape_code,
                dictionary: slot.dictionary as u32,
            });
        }
        let mut bit_slots = vec![(0, 0); bit_index.next_multiple_of(64) as usize];
        for (slot, index) in slots.iter().zip(0..) {
            for bits in [slot.bits, slot.extension] {
                bit_slots[(64 * bits.word + bits.shift) as usize..][..bits.width as usize]
                    .fill((index, bits.get_mask()));
            }
        }
        let mut key_mask = vec![0; bit_slots.len() / 64];
        (slots[layout.segments[0].slots.clone()].iter())
            .for_each(|slot| slot.add_to_mask(&mut key_mask));
        Self {
            key_mask,
            bit_slots,
            slots,
            extended_slots,
            state_words,
            row_words,
            word_count: bit_index.div_ceil(64) as usize,
        }
    }

    /// Overwrites `rows`. Each of `states` has `length` words, and their overflow areas are decoded in
    /// `escapes`.
    pub fn write_rows(
        &self,
        states: &[u64],
        length: usize,
        escapes: &[Escape],
        rows: &mut Vec<u64>,
    ) -> Result<(), Halt> {
        let stride = self.word_count;
        rows.clear();
        rows.resize(states.len() / length * stride, 0);
        for (index, &word) in self
            .state_words
            .iter()
            .enumerate()
            .filter(|it| *it.1 < length)
        {
            (rows
                .chunks_exact_mut(stride)
                .zip(states.chunks_exact(length)))
            .for_each(|(row, state)| row[index] = state[word]);
        }
        escapes.iter().try_for_each(|escape| {
            let row = &mut rows[escape.row as usize * stride..][..stride];
            self.slots[escape.slot as usize].set_code(row, escape.code)
        })
    }

    /// Writes `rows` to `states`, whose overflow areas are 0. Returns the rows that do not fit those,
    /// in ascending order.
    pub fn write_states(
        &self,
        codec: &ValueCodec,
        rows: &[u64],
        writer: &mut EscapeWriter,
        states: &mut [u64],
    ) -> Vec<usize> {
        let (length, mut overflows) = (codec.layout.word_count, Vec::new());
        let EscapeWriter {
            lengths,
            escapes,
            used_bits,
        } = writer;
        used_bits.clear();
        used_bits.resize(self.word_count, 0);
        specialize_constant!(self.state_words.len(), COUNT in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 => {
            let fixed: [usize; COUNT] = std::array::from_fn(|index| self.state_words[index]);
            let words = if COUNT == 0 { &self.state_words[..] } else { &fixed };
            for (state, row) in states.chunks_exact_mut(length).zip(rows.chunks_exact(self.word_count)) {
                (words.iter().zip(&row[..words.len()])).for_each(|(&word, &bits)| state[word] = bits);
            }
        });
        let rows = rows.chunks_exact(self.word_count);
        for word in self.state_words.len()..self.word_count {
            used_bits[word] = rows.clone().fold(0, |bits, row| bits | row[word]);
        }
        let slots = self.extended_slots.iter().map(|&slot| slot as usize);
        let mut slots = slots
            .filter(|&slot| self.slots[slot].is_escaped(used_bits))
            .peekable();
        for segment in &codec.layout.segments {
            lengths.clear();
            while let Some(slot) = slots.next_if(|&slot| slot < segment.slots.end) {
                lengths.resize(rows.len(), 0);
                let (slot, escapes, mut count) =
                    (self.slots[slot], reserve_buffer(escapes, rows.len()), 0);
                for (row, index) in rows.clone().zip(0..) {
                    let extension = slot.extension.read_code(row);
                    escapes[count] = (index, (slot.escape_code + extension).wrapping_sub(1));
                    count += usize::from(extension != 0);
                }
                let dictionary = &codec.dictionaries[slot.dictionary as usize];
                (escapes[..count].iter()).for_each(|escape| dictionary.prefetch_encoding(escape.1));
                for &(row, code) in &escapes[..count] {
                    let (row, area) = (row as usize, segment.overflow_words.clone());
                    let bytes: &mut [u8] =
                        bytemuck::cast_slice_mut(&mut states[row * length..][area]);
                    match write_escape(
                        &mut bytes[lengths[row] as usize..],
                        dictionary.get_encoding(code),
                    ) {
                        Some(length) => lengths[row] += length as u32,
                        None => overflows.push(row),
                    }
                }
            }
        }
        overflows.sort_unstable();
        overflows.dedup();
        overflows
    }

    /// Starts loading the values that the trees will read in the first state of each of `rows`, where
    /// those are too many to be cached.
    pub fn prefetch_values<'a>(
        &self,
        codec: &ValueCodec,
        rows: impl Iterator<Item = &'a [u64]> + Clone,
    ) {
        for slot in self
            .extended_slots
            .iter()
            .map(|&slot| &self.slots[slot as usize])
        {
            let dictionary = &codec.dictionaries[slot.dictionary as usize];
            if dictionary.count_local_codes() > MAX_CACHED_CODE_COUNT {
                let codes = rows.clone().map(|row| slot.get_code(row));
                codes
                    .clone()
                    .for_each(|code| dictionary.prefetch_value(code));
                codec
                    .store
                    .prefetch_items(codes.map(|code| dictionary.get_value(code)));
            }
        }
    }
}
