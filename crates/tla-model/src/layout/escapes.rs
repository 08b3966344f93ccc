//! The overflow areas of states.

use super::{Layout, Segment, ValueCodec};

/// Finds the escaped slots of one word of a state, all at once.
#[derive(Clone, Debug)]
pub struct EscapeDetector {
    word: usize,
    /// The escape code of each slot.
    codes: u64,
    /// The highest bit of each slot that has an escape code, and its other bits.
    high_bits: u64,
    low_bits: u64,
    /// By its highest bit.
    slots: [u32; 64],
}

impl EscapeDetector {
    /// Returns the detectors for the `slots` of `layout`, in order.
    pub fn list_detectors(layout: &Layout, slots: std::ops::Range<usize>) -> Vec<Self> {
        let mut detectors: Vec<Self> = Vec::new();
        for index in slots.filter(|&slot| layout.slots[slot].escape_code != u32::MAX) {
            let (slot, word) = (&layout.slots[index], layout.slots[index].bits.word as usize);
            if detectors.last().is_none_or(|last| last.word != word) {
                detectors.push(Self {
                    word,
                    codes: 0,
                    high_bits: 0,
                    low_bits: 0,
                    slots: [0; 64],
                });
            }
            let (detector, high_bit) = (detectors.len() - 1, slot.bits.get_mask().ilog2());
            let detector = &mut detectors[detector];
            detector.codes |= u64::from(slot.escape_code) << slot.bits.shift;
            detector.high_bits |= 1 << high_bit;
            detector.low_bits |= slot.bits.get_mask() ^ 1 << high_bit;
            detector.slots[high_bit as usize] = index as u32;
        }
        detectors
    }

    /// Returns the highest bit of each escaped slot.
    #[inline(always)]
    fn find_escapes(&self, state: &[u64]) -> u64 {
        let difference = state[self.word] ^ self.codes;
        !(((difference & self.low_bits) + self.low_bits) | difference) & self.high_bits
    }
}

/// An escaped slot of one state of a batch.
#[derive(Clone, Copy)]
pub struct Escape {
    pub row: u32,
    pub slot: u32,
    pub code: u32,
    dictionary: u32,
    /// The bytes of the encoding in the batch.
    start: u32,
    end: u32,
    hash: u64,
}

impl Escape {
    /// In place of the code of an encoding that was not found.
    pub const NO_CODE: u32 = u32::MAX;

    #[inline(always)]
    pub fn get_encoding<'a>(&self, states: &'a [u64]) -> &'a [u8] {
        &bytemuck::cast_slice(states)[self.start as usize..self.end as usize]
    }
}

impl ValueCodec {
    /// Overwrites `escapes` with those of `states`. Each has `length` words, and may end after its key.
    pub fn decode_escapes(&mut self, states: &[u64], length: usize, escapes: &mut Vec<Escape>) {
        self.find_escapes(states, length, escapes);
        for escape in escapes.iter_mut().filter(|it| it.code == Escape::NO_CODE) {
            let (formats, encoding) = (&self.layout.formats, escape.get_encoding(states));
            escape.code = self.dictionaries[escape.dictionary as usize].intern_bytes(
                formats,
                &mut self.store,
                encoding,
            );
        }
    }

    /// Like `decode_escapes`, but adds no code, and may miss one. Each pass prefetches what the next one reads.
    pub fn find_escapes(&self, states: &[u64], length: usize, escapes: &mut Vec<Escape>) {
        escapes.clear();
        let (layout, bytes) = (&*self.layout, bytemuck::cast_slice::<_, u8>(states));
        let is_present =
            |it: &&Segment| !it.detectors.is_empty() && it.overflow_words.end <= length;
        for segment in layout.segments.iter().filter(is_present) {
            for (state, row) in states.chunks_exact(length).zip(0..) {
                let mut end = 8 * (row as usize * length + segment.overflow_words.start);
                for detector in &segment.detectors {
                    let mut bits = detector.find_escapes(state);
                    while bits != 0 {
                        let slot = detector.slots[bits.trailing_zeros() as usize];
                        let (dictionary, start) = (layout.slots[slot as usize].dictionary, end);
                        let (prefix_length, encoding_length) = read_varint(&bytes[start..]);
                        end += prefix_length + encoding_length;
                        let start = start + prefix_length;
                        escapes.push(Escape {
                            row,
                            slot,
                            code: 0,
                            dictionary: dictionary as u32,
                            start: start as u32,
                            end: end as u32,
                            hash: self.dictionaries[dictionary].prefetch_bytes(&bytes[start..end]),
                        });
                        bits &= bits - 1;
                    }
                }
            }
        }
        for escape in &mut *escapes {
            escape.code = self.dictionaries[escape.dictionary as usize].guess_code(escape.hash);
        }
        for escape in escapes {
            let dictionary = &self.dictionaries[escape.dictionary as usize];
            if !dictionary.has_encoding(escape.code, escape.get_encoding(states)) {
                escape.code = Escape::NO_CODE;
            }
        }
    }
}

/// Returns the length and the value of the varint at the start of `bytes`.
#[inline(always)]
fn read_varint(bytes: &[u8]) -> (usize, usize) {
    let (mut length, mut value) = (0, 0);
    loop {
        value |= usize::from(bytes[length] & 0x7f) << (7 * length);
        length += 1;
        if bytes[length - 1] < 0x80 {
            return (length, value);
        }
    }
}

/// Writes the length of `encoding` as a varint and then `encoding` to the start of `bytes`. Returns
/// the length of both, unless they do not fit.
#[inline(always)]
pub(super) fn write_escape(bytes: &mut [u8], encoding: &[u8]) -> Option<usize> {
    let (mut value, mut length) = (encoding.len(), 0);
    while value != 0 {
        *bytes.get_mut(length)? = value as u8 & 0x7f | u8::from(value >= 0x80) << 7;
        (value, length) = (value >> 7, length + 1);
    }
    (bytes.get_mut(length..length + encoding.len())?).copy_from_slice(encoding);
    Some(length + encoding.len())
}
