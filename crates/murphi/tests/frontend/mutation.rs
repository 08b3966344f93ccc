//! Seeded mutation fuzzing: no input makes the front end panic or misplace an error.

use fastrand::Rng;

use crate::{DIALECT, compile_source};

const SEED: u64 = 0x5eed;
const MUTANT_COUNT: usize = 10_000;

const EXTREME_VALUES: &[&str] = &[
    "0",
    "-1",
    "64",
    "9223372036854775806",
    "9223372036854775807",
    "(-9223372036854775807 - 1)",
];

/// Splits the source into runs of word characters, of whitespace and of anything else.
fn split_chunks(source: &str) -> Vec<&[u8]> {
    let classify = |byte: &u8| {
        (
            byte.is_ascii_alphanumeric() || *byte == b'_',
            byte.is_ascii_whitespace(),
        )
    };
    source
        .as_bytes()
        .chunk_by(|left, right| classify(left) == classify(right))
        .collect()
}

fn create_mutant(original: &[&[u8]], rng: &mut Rng) -> Vec<u8> {
    let mut chunks = original.to_vec();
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

#[test]
fn accepts_or_locates_every_mutant() {
    let (chunks, mut rng) = (split_chunks(DIALECT), Rng::with_seed(SEED));
    let mut accepted_count = 0;
    for _ in 0..MUTANT_COUNT {
        let mutant = create_mutant(&chunks, &mut rng);
        let Err(error) = compile_source(&mutant) else {
            accepted_count += 1;
            continue;
        };
        let (line, column) = error.position.expect("the error has a position");
        let text = String::from_utf8_lossy(&mutant);
        let source_line = text
            .split(['\n', '\r'])
            .nth(line as usize - 1)
            .expect("the line exists");
        assert!(
            column as usize <= source_line.chars().count() + 1,
            "{error}"
        );
        assert!(
            error.report.contains(&format!("model.m:{line}:{column}")),
            "{error}"
        );
        assert!(
            !error
                .report
                .contains(|character: char| character.is_control() && character != '\n'),
            "{error:?}"
        );
    }
    // Enough mutants must pass the type checker to exercise the lowering.
    assert!(
        (MUTANT_COUNT / 10..MUTANT_COUNT).contains(&accepted_count),
        "{accepted_count} accepted"
    );
}
