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

/// The members of each set can replace each other without a syntax error.
const INTERCHANGEABLE_TOKENS: &[&[&str]] = &[
    &["+", "-", "*", "/", "%", "<<", ">>", "^"],
    &["=", "!=", "<", "<=", ">", ">="],
    &["&", "|", "->"],
    &["0", "1", "2", "3", "7"],
    &["true", "false"],
    &["forall", "exists"],
    &["clear", "undefine"],
    &["assert", "assume"],
    &["invariant", "liveness"],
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
    let index = rng.usize(..=bytes.len());
    match rng.u8(..10) {
        0 => bytes.insert(index, rng.u8(..)),
        1 => bytes.truncate(index),
        _ => {}
    }
    bytes
}

/// Changes one line or token of a non-empty model, in a way that often leaves the model valid.
pub fn mutate_model(source: &[u8], seed: u64) -> Vec<u8> {
    let mut rng = Rng::with_seed(seed);
    let mut lines = Vec::from_iter(source.split_inclusive(|&byte| byte == b'\n'));
    let [index, other_index] = [(); 2].map(|()| rng.usize(..lines.len()));
    let edited_line = replace_token(lines[index], lines[other_index], &mut rng);
    match rng.u8(..10) {
        0 => return mutate_text(source, seed),
        1 => lines[index] = b"",
        2 => lines.insert(index, lines[other_index]),
        3 => lines.swap(index, index.saturating_sub(1)),
        _ => lines[index] = &edited_line,
    }
    lines.concat()
}

/// Replaces a token by an interchangeable one, or a word by one of `donor` with the same initial.
fn replace_token(line: &[u8], donor: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (mut tokens, donor_tokens) = (split_chunks(line), split_chunks(donor));
    let mut replacements = Vec::new();
    for (index, &token) in tokens.iter().enumerate() {
        let contains_token = |set: &&&[&str]| set.iter().any(|member| member.as_bytes() == token);
        let members = INTERCHANGEABLE_TOKENS.iter().find(contains_token);
        let members = members
            .into_iter()
            .copied()
            .flatten()
            .map(|member| member.as_bytes());
        let has_same_initial = |word: &&[u8]| word[0].is_ascii_alphabetic() && word[0] == token[0];
        let words = donor_tokens.iter().copied().filter(has_same_initial);
        let others = members.chain(words).filter(|&other| other != token);
        replacements.extend(others.map(|other| (index, other)));
    }
    if let Some((index, replacement)) = rng.choice(replacements) {
        tokens[index] = replacement;
    }
    tokens.concat()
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
