//! The blocks of sorted states that chains hold.

use fleetcheck_flat::{BlockCodec, Codec, RankedRows, RowFormat, Rows};

use crate::{Target, describe_acceptance};

const WORD_COUNT: usize = 3;
const STRIDE: usize = WORD_COUNT + 1;

/// A block is refused, or has ascending states that survive another encoding. An input is the number of rows in one
/// byte, and the block.
pub const BLOCK: Target = Target {
    name: "block",
    generate_input: generate_block,
    check_input: check_block,
};

fn create_plain_codec() -> Codec {
    Codec::new(&[], WORD_COUNT)
}

/// Encodes the states of `rows`, each of which has a payload of one word, with dictionaries that depend on `seed`.
fn encode_rows(rows: &[u64], seed: u64) -> Vec<u8> {
    let start = seed as usize % 100;
    let codec =
        create_plain_codec().derive_codec(&[start..start + 20, 130..190][..seed as usize % 3]);
    let (stride, states) = (codec.get_column_count() + 1, Rows::new(rows, STRIDE));
    let mut keys = Vec::from_iter(
        states
            .iterate_column(WORD_COUNT)
            .flat_map(|it| vec![it; stride]),
    );
    codec.encode_states(
        states,
        Rows::new(&mut keys, stride),
        &mut Vec::new(),
        &mut Default::default(),
    );
    let (sorted, _) = RankedRows::sort_keys(&codec, Rows::new(&keys, stride));
    BlockCodec::default().encode_block(&sorted, 0..sorted.get_row_count())
}

fn decode_rows(bytes: &[u8], row_count: usize) -> Option<Vec<u64>> {
    let (codec, mut rows) = (create_plain_codec(), Vec::new());
    let block = BlockCodec::default().decode_block(bytes, row_count, &RowFormat::new(&codec, 1))?;
    block.append_keys(&codec, 1, &mut rows);
    Some(rows)
}

fn generate_block(seed: u64) -> Vec<u8> {
    let row_count = 1 + seed * 37 % 255;
    let rows = (0..row_count).flat_map(|row| [row << (seed % 57), row % 7 * seed, row % 3, row]);
    [
        vec![row_count as u8],
        encode_rows(&Vec::from_iter(rows), seed),
    ]
    .concat()
}

fn check_block(input: &[u8]) -> String {
    let (&row_count, bytes) = input.split_first().unwrap_or((&0, &[]));
    let rows = decode_rows(bytes, row_count.into());
    if let Some(rows) = &rows {
        let states = rows
            .chunks(STRIDE)
            .map(|row| row[..WORD_COUNT].iter().rev());
        assert!(states.is_sorted_by(|left, right| left.clone().lt(right.clone())));
        let bytes = encode_rows(rows, bytes.len() as u64);
        assert_eq!(decode_rows(&bytes, row_count.into()).as_ref(), Some(rows));
    }
    describe_acceptance(rows.is_some())
}
