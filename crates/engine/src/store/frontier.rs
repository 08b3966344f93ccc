//! The states of one shard at one level, and their packed form.

/// Entries, grouped by core.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    pub groups: Vec<u32>,
    /// The number of entries of each element of `groups`.
    pub counts: Vec<u32>,
    pub entries: Vec<u32>,
}

impl Frontier {
    pub fn clear(&mut self) {
        self.groups.clear();
        self.counts.clear();
        self.entries.clear();
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = (u32, &[u32])> {
        let mut remaining = &self.entries[..];
        self.groups
            .iter()
            .zip(&self.counts)
            .map(move |(&group, &count)| {
                let entries;
                (entries, remaining) = remaining.split_at(count as usize);
                (group, entries)
            })
    }

    /// Stores each array with as few bytes per element as its greatest element needs.
    pub fn pack(&self) -> Box<[u8]> {
        let arrays = [&self.groups, &self.counts, &self.entries].map(|array| {
            let union = array.iter().fold(1, |union, value| union | value);
            (array, union.ilog2() as usize / 8 + 1)
        });
        let sizes = arrays
            .iter()
            .map(|(array, width)| HEADER_SIZE + array.len() * width);
        let mut bytes = vec![0; sizes.sum::<usize>() + PADDING_SIZE];
        let mut offset = 0;
        for (array, width) in arrays {
            bytes[offset] = width as u8;
            bytes[offset + 1..][..4].copy_from_slice(&(array.len() as u32).to_le_bytes());
            offset += HEADER_SIZE;
            for value in array {
                bytes[offset..offset + 4].copy_from_slice(&value.to_le_bytes());
                offset += width;
            }
        }
        bytes.into()
    }

    /// Overwrites `self` from the result of [`Self::pack`].
    pub fn unpack(&mut self, bytes: &[u8]) {
        let read_word =
            |offset: usize| u32::from_le(bytemuck::pod_read_unaligned(&bytes[offset..offset + 4]));
        self.clear();
        let mut offset = 0;
        for array in [&mut self.groups, &mut self.counts, &mut self.entries] {
            let (width, length) = (usize::from(bytes[offset]), read_word(offset + 1) as usize);
            let mask = u32::MAX >> (32 - 8 * width);
            offset += HEADER_SIZE;
            array.extend((0..length).map(|index| read_word(offset + index * width) & mask));
            offset += length * width;
        }
    }
}

/// The element width and the length of an array.
const HEADER_SIZE: usize = 5;
/// Lets the last element be accessed as 4 bytes.
const PADDING_SIZE: usize = 3;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packing_is_lossless_at_every_width() {
        for value in [0, 255, 256, 65_536, 1 << 24, u32::MAX] {
            let original = Frontier {
                groups: vec![value, 0],
                counts: vec![1, 2],
                entries: vec![7, value, value / 2],
            };
            let mut unpacked = Frontier::default();
            unpacked.unpack(&original.pack());
            assert_eq!(unpacked, original);
        }
    }
}
