//! Variable-length bit strings.

use smallvec::SmallVec;

pub type Encoding = SmallVec<[u8; 24]>;

/// Returns the number of bits that distinguish `count` values.
pub fn count_index_bits(count: usize) -> u32 {
    count.next_power_of_two().ilog2()
}

pub struct BitWriter {
    pub bytes: Encoding,
    bit_count: usize,
    byte_limit: usize,
}

impl BitWriter {
    pub fn new(byte_limit: usize) -> Self {
        Self {
            bytes: Encoding::new(),
            bit_count: 0,
            byte_limit,
        }
    }

    /// Whether more than `byte_limit` bytes are written.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.bit_count / 8 > self.byte_limit
    }

    /// `width` is at most 56.
    pub fn write_bits(&mut self, value: u64, width: u32) {
        let (first_byte, shift) = (self.bit_count / 8, self.bit_count % 8);
        self.bit_count += width as usize;
        self.bytes.resize(self.bit_count.div_ceil(8), 0);
        let new_bytes = ((value & ((1 << width) - 1)) << shift).to_le_bytes();
        for (byte, new_byte) in self.bytes[first_byte..].iter_mut().zip(new_bytes) {
            *byte |= new_byte;
        }
    }

    /// `value` is at most 55.
    pub fn write_unary(&mut self, value: usize) {
        self.write_bits(1 << value, value as u32 + 1);
    }

    /// Writes the Elias gamma code of `value + 1`.
    pub fn write_gamma(&mut self, value: u64) {
        let width = (value + 1).ilog2();
        self.write_unary(width as usize);
        self.write_bits(value + 1, width);
    }
}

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

    pub fn read_bit(&mut self) -> bool {
        let bit = self.bytes[self.bit_index / 8] >> (self.bit_index % 8) & 1;
        self.bit_index += 1;
        bit != 0
    }

    pub fn read_bits(&mut self, width: u32) -> u64 {
        (0..width).fold(0, |value, index| {
            value | u64::from(self.read_bit()) << index
        })
    }

    pub fn read_unary(&mut self) -> usize {
        std::iter::repeat_with(|| self.read_bit())
            .take_while(|&bit| !bit)
            .count()
    }

    pub fn read_gamma(&mut self) -> u64 {
        let width = self.read_unary() as u32;
        (self.read_bits(width) | 1 << width) - 1
    }
}
