//! Seeded mutations for fuzz tests.

use fastrand::Rng;

/// The encoding of the greatest 64-bit integer, which is also the greatest length.
const MAX_VARINT: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];

const EXTREME_VALUES: &[&str] = &[
    "0",
    "-1",
    "64",
    "9223372036854775806",
    "9223372036854775807",
    "(-9223372036854775807 - 1)",
];

/// Splits the source into runs of word characters, of whitespace and of anything else.
fn split_chunks(source: &[u8]) -> Vec<&[u8]> {
    let classify = |byte: &u8| {
        (
            byte.is_ascii_alphanumeric() || *byte == b'_',
            byte.is_ascii_whitespace(),
        )
    };
    source
        .chunk_by(|left, right| classify(left) == classify(right))
        .collect()
}

/// Deletes, inserts or replaces up to two tokens of `source`, and sometimes damages its bytes.
pub fn mutate_text(source: &[u8], seed: u64) -> Vec<u8> {
    let (original, mut rng) = (split_chunks(source), Rng::with_seed(seed));
    let mut chunks = original.clone();
    for _ in 0..rng.usize(1..=2) {
        let index = rng.usize(..chunks.len());
        let donor = original[rng.usize(..original.len())];
        match rng.u8(..6) {
            0 => chunks[index] = b"",
            1 => chunks.insert(index, donor),
            2 => chunks[index] = donor,
            _ => {
                if let Some(number) = chunks[index..]
                    .iter_mut()
                    .find(|chunk| chunk.first().is_some_and(u8::is_ascii_digit))
                {
                    *number = EXTREME_VALUES[rng.usize(..EXTREME_VALUES.len())].as_bytes();
                }
            }
        }
    }
    let mut bytes = chunks.concat();
    let index = rng.usize(..bytes.len());
    match rng.u8(..10) {
        0 => bytes[index] = rng.u8(..),
        1 => bytes.truncate(index),
        _ => {}
    }
    bytes
}

/// Damages a non-empty binary encoding at one index.
pub fn mutate_bytes(original: &[u8], seed: u64) -> Vec<u8> {
    let mut bytes = original.to_vec();
    let mut rng = Rng::with_seed(seed);
    let index = rng.usize(..bytes.len());
    match rng.u8(..6) {
        0 => bytes.truncate(index),
        1 => bytes[index] ^= 1 << rng.u8(..8),
        2 => bytes[index] = rng.u8(..4),
        3 => drop(bytes.splice(index..=index, MAX_VARINT)),
        4 => drop(bytes.splice(index..=index, [0xff, 0xff, 0xff, 0xff, 0x0f])),
        _ => rng.fill(&mut bytes[index..]),
    }
    bytes
}
