//! Reads the names in a Java class file, which may implement an operator of a model.

use std::collections::HashMap;

/// Returns the index of each text in the constant pool of `class`, or `None` if that is damaged.
pub fn index_constant_pool(class: &[u8]) -> Option<HashMap<Vec<u8>, u16>> {
    let read_u16 = |offset| Some(u16::from_be_bytes(*class.get(offset..)?.first_chunk()?));
    let (mut indexes, mut index, mut offset) = (HashMap::new(), 1, 10);
    while index < read_u16(8)? {
        let (byte_count, index_count) = match class.get(offset)? {
            1 => {
                let length = usize::from(read_u16(offset + 1)?);
                indexes.insert(class.get(offset + 3..offset + 3 + length)?.to_vec(), index);
                (2 + length, 1)
            }
            7 | 8 | 16 | 19 | 20 => (2, 1),
            15 => (3, 1),
            5 | 6 => (8, 2),
            _ => (4, 1),
        };
        (offset, index) = (offset + 1 + byte_count, index.saturating_add(index_count));
    }
    Some(indexes)
}
