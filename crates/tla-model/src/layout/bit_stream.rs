//! Variable-length bit strings.

use smallvec::SmallVec;

pub type Encoding = SmallVec<[u8; 24]>;

/// Returns the number of bits that distinguish `count` values.
pub fn count_index_bits(count: usize) -> u32 {
    count.next_power_of_two().ilog2()
}

pub struct BitWriter {
    bytes: Encoding,
    /// The bits after `bytes`, and their number, which is below 64.
    word: u64,
    word_width: u32,
    byte_limit: usize,
}

impl BitWriter {
    pub fn new(byte_limit: usize) -> Self {
        Self {
            bytes: Encoding::new(),
            word: 0,
            word_width: 0,
            byte_limit,
        }
    }

    /// Returns true only if more than `byte_limit` bytes are written, and at most 8 bytes late.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.bytes.len() > self.byte_limit
    }

    pub fn into_bytes(mut self) -> Encoding {
        let length = self.bytes.len() + self.word_width.div_ceil(8) as usize;
        if self.word_width > 0 {
            self.append_word();
        }
        self.bytes.truncate(length);
        self.bytes
    }

    fn append_word(&mut self) {
        self.bytes.extend_from_slice(&self.word.to_le_bytes());
    }

    /// `width` is at most 56.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        let value = value & ((1 << width) - 1);
        self.word |= value << self.word_width;
        self.word_width += width;
        if self.word_width >= u64::BITS {
            self.append_word();
            self.word_width -= u64::BITS;
            self.word = value >> (width - self.word_width);
        }
    }

    /// `value` is at most 55.
    #[inline]
    pub fn write_unary(&mut self, value: usize) {
        self.write_bits(1 << value, value as u32 + 1);
    }

    /// Writes the Elias gamma code of `value + 1`.
    #[inline]
    pub fn write_gamma(&mut self, value: u64) {
        let width = (value + 1).ilog2();
        self.write_unary(width as usize);
        self.write_bits(value + 1, width);
    }
}

#[derive(Clone)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    bit_index: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            bit_index: 0,
        }
    }

    /// Returns at least the next 57 bits. Those past the end are 0.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        let bytes = &self.bytes[self.bit_index / 8..];
        let word = match bytes.first_chunk() {
            Some(&chunk) => u64::from_le_bytes(chunk),
            None => (bytes.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.bit_index % 8)
    }

    /// `width` is at most 56.
    #[inline]
    pub fn read_bits(&mut self, width: u32) -> u64 {
        let value = self.peek_bits() & ((1 << width) - 1);
        self.bit_index += width as usize;
        value
    }

    #[inline]
    pub fn read_unary(&mut self) -> usize {
        let value = self.peek_bits().trailing_zeros() as usize;
        self.bit_index += value + 1;
        value
    }

    #[inline]
    pub fn read_gamma(&mut self) -> u64 {
        let width = self.read_unary() as u32;
        (self.read_bits(width) | 1 << width) - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bits_are_packed_from_the_lowest_and_read_back() {
        let random = &mut fastrand::Rng::with_seed(0);
        for field_count in (0..2000).map(|it| it % 12) {
            let fields = Vec::from_iter((0..field_count).map(|_| {
                let width = random.u32(..=56);
                (random.u64(..1 << width), width)
            }));
            let (mut writer, mut bits) = (BitWriter::new(usize::MAX), Vec::new());
            for &(value, width) in &fields {
                writer.write_unary(width as usize);
                writer.write_bits(value, width);
                bits.extend((0..=width).map(|index| u8::from(index == width)));
                bits.extend((0..width).map(|index| (value >> index & 1) as u8));
            }
            let pack_byte = |bits: &[u8]| bits.iter().rev().fold(0, |byte, bit| byte << 1 | bit);
            let bytes = writer.into_bytes();
            assert_eq!(bytes[..], Vec::from_iter(bits.chunks(8).map(pack_byte)));
            let mut reader = BitReader::new(&bytes);
            for &(value, width) in &fields {
                assert_eq!(reader.read_unary(), width as usize);
                assert_eq!(reader.read_bits(width), value);
            }
        }
    }
}
