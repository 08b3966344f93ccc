use std::cell::Cell;
use std::collections::BTreeMap;

use fastrand::Rng;

use super::merge::{PLANTED_FAULT, PlantedFault};
use super::*;

/// The rows by their reversed states.
type Reference = BTreeMap<Vec<u64>, Vec<u64>>;

/// Decoded rows, perhaps with their bounds, and a counter of the blocks that a merge uses.
struct TestBlock<'a>(RankedRows, Option<BlockBounds>, &'a Cell<usize>);

impl SortedBlock for TestBlock<'_> {
    type Error = ();

    fn get_bounds(&self) -> Option<&BlockBounds> {
        self.1.as_ref()
    }

    fn decode_rows(self) -> Result<RankedRows, ()> {
        self.2.update(|count| count + 1);
        Ok(self.0)
    }
}

fn create_codec(word_count: usize, random: &mut Rng) -> Codec {
    let mut bounds =
        Vec::from_iter((0..random.usize(..7)).map(|_| random.usize(..=64 * word_count)));
    bounds.sort_unstable();
    bounds.dedup();
    let ranges = bounds.windows(2).map(|pair| pair[0]..pair[1]);
    Codec::new(&[], word_count).derive_codec(&Vec::from_iter(ranges.filter(|_| random.u8(..4) > 0)))
}

/// Returns for each word the values that it can have.
fn create_domains(word_count: usize, random: &mut Rng) -> Vec<Vec<u64>> {
    let create_domain = |_| {
        let mask = create_mask(random.u32(..=64)) << (random.u32(..64) * random.u32(..2));
        let value_count = 1 + (random.usize(..200) >> random.u8(..12));
        Vec::from_iter((0..value_count).map(|_| random.u64(..) & mask))
    };
    (0..word_count).map(create_domain).collect()
}

fn create_rows(domains: &[Vec<u64>], payload_length: usize, random: &mut Rng) -> Reference {
    let row_count = random.usize(..1500) >> random.u8(..10);
    let create_row = |_| {
        let state = Vec::from_iter(domains.iter().map(|it| it[random.usize(..it.len())]));
        let payload = (0..payload_length).map(|_| random.u64(..) >> random.u8(..64));
        let row = state.iter().copied().chain(payload).collect();
        (state.into_iter().rev().collect(), row)
    };
    (0..row_count).map(create_row).collect()
}

/// Returns the key in `codec` and the payload of each of `rows`, in `stride` words.
fn encode_keys(rows: &[&Vec<u64>], codec: &Codec, stride: usize) -> Vec<u64> {
    let mut keys = Vec::new();
    for row in rows {
        let mut key = vec![0; stride];
        let (state, target) = (
            Rows::new(&row[..], row.len()),
            Rows::new(&mut key[..], stride),
        );
        codec.encode_states(state, target, &mut Vec::new(), &mut Default::default());
        key[codec.get_column_count()..].copy_from_slice(&row[codec.get_word_count()..]);
        keys.extend(key);
    }
    keys
}

/// Sorts `reference` from a random order, in a random codec, and returns blocks with their row counts.
fn encode_blocks(
    reference: &Reference,
    format: &RowFormat,
    random: &mut Rng,
) -> Vec<(Vec<u8>, usize)> {
    let (codec, mut rows) = (
        create_codec(format.word_count, random),
        Vec::from_iter(reference.values()),
    );
    random.shuffle(&mut rows);
    let stride = codec.get_column_count() + format.payload_length;
    let keys = encode_keys(&rows, &codec, stride);
    let (ranked, indexes) = RankedRows::sort_keys(&codec, Rows::new(&keys, stride));
    assert!((indexes.iter().map(|&it| rows[it as usize])).eq(reference.values()));
    let (mut sorted_keys, mut expected_keys) = (Vec::new(), Vec::new());
    ranked.append_keys(&codec, format.payload_length, &mut sorted_keys);
    Rows::new(&keys[..], stride).gather_rows(&indexes, &mut expected_keys);
    assert_eq!(sorted_keys, expected_keys);
    let (length, mut block_codec) = (
        1 + (random.usize(..600) >> random.u8(..5)),
        BlockCodec::default(),
    );
    let ranges = (0..rows.len())
        .step_by(length)
        .map(|it| it..rows.len().min(it + length));
    (ranges.map(|range| {
        (
            block_codec.encode_block(&ranked, range.clone()),
            range.len(),
        )
    }))
    .collect()
}

fn append_states(rows: &RankedRows, format: &RowFormat, states: &mut Vec<u64>) {
    let codec = Codec::new(&[], format.word_count);
    rows.append_keys(&codec, format.payload_length, states);
}

#[test]
fn a_merge_of_blocks_of_any_codecs_equals_that_of_maps() {
    compare_random_merges();
}

/// Either fault shows only where two streams are subtracted from one window.
#[test]
fn planted_faults_in_the_subtraction_of_several_streams_are_caught() {
    for fault in [PlantedFault::SkippedLevels, PlantedFault::UnshiftedFlags] {
        PLANTED_FAULT.set(Some(fault));
        let panic = std::panic::catch_unwind(compare_random_merges).unwrap_err();
        let message = panic.downcast::<String>().unwrap();
        assert!(
            message.contains("the merged rows differ"),
            "{fault:?}: {message}"
        );
    }
}

fn compare_random_merges() {
    let (mut replaced_count, mut excluded_count, mut window_count) = (0, 0, 0);
    let (block_count, decoded_count) = (Cell::new(0), Cell::new(0));
    for seed in 0..1000 {
        let random = &mut Rng::with_seed(seed);
        let (word_count, payload_length) = (
            1 + (random.usize(..12) >> random.u8(..3)),
            random.usize(..4),
        );
        let format = RowFormat::new(&create_codec(word_count, random), payload_length);
        let (domains, rank_length) = (create_domains(word_count, random), payload_length);
        let references = [(); 2].map(|()| {
            Vec::from_iter(
                (0..random.usize(..5)).map(|_| create_rows(&domains, payload_length, random)),
            )
        });
        let mut expected = Reference::new();
        for (state, row) in references[0].iter().flatten() {
            let least = expected.entry(state.clone()).or_insert_with(|| row.clone());
            replaced_count += usize::from(row < least);
            *least = row.min(least).clone();
        }
        for state in references[1].iter().flat_map(Reference::keys) {
            excluded_count += usize::from(expected.remove(state).is_some());
        }
        let streams = [0, 1].map(|side| {
            let decoded_format = RowFormat {
                payload_length: [payload_length, 0][side],
                ..format.clone()
            };
            let decode_block = |(mut bytes, row_count): (Vec<u8>, usize)| {
                if decoded_format.payload_length == 0 {
                    bytes.truncate(BlockCodec::measure_states(&bytes).unwrap());
                }
                let rows = BlockCodec::default()
                    .decode_block(&bytes, row_count, &decoded_format)
                    .unwrap();
                let bounds = (bytes.len() % 8 > 0).then(|| BlockBounds::new(&rows));
                block_count.update(|count| count + 1);
                TestBlock(rows, bounds, &decoded_count)
            };
            Vec::from_iter(references[side].iter().map(|reference| {
                let blocks = encode_blocks(reference, &format, random);
                Vec::from_iter(blocks.into_iter().map(decode_block)).into_iter()
            }))
        });
        let window_length = random.usize(4..500);
        let mut merger = Merger::new(format.clone(), rank_length, window_length, streams);
        let (mut actual, mut input_hashes) = (Vec::new(), Vec::new());
        while let Some(window) = merger
            .merge_window(|rows| input_hashes.extend(rows.hash_states()))
            .unwrap()
        {
            append_states(&window, &format, &mut actual);
            window_count += 1;
            assert!(window.get_row_count() <= window_length, "seed {seed}");
            if let row_count @ 1.. = window.get_row_count() {
                let (mut codec, mut decoded) = (BlockCodec::default(), Vec::new());
                let bytes = codec.encode_block(&window, 0..row_count);
                append_states(
                    &codec.decode_block(&bytes, row_count, &format).unwrap(),
                    &format,
                    &mut decoded,
                );
                assert!(actual.ends_with(&decoded), "seed {seed}");
            }
        }
        let states = Vec::from_iter(
            references[0]
                .iter()
                .flat_map(Reference::values)
                .flatten()
                .copied(),
        );
        let mut expected_hashes = Vec::new();
        Codec::new(&[], word_count).hash_keys(
            Rows::new(&states, word_count + payload_length),
            &mut expected_hashes,
        );
        input_hashes.sort_unstable();
        expected_hashes.sort_unstable();
        assert_eq!(input_hashes, expected_hashes, "seed {seed}");
        assert!(
            actual.into_iter().eq(expected.into_values().flatten()),
            "seed {seed}: the merged rows differ"
        );
    }
    assert!(replaced_count > 1000 && excluded_count > 1000 && window_count > 1000);
    assert!(block_count.get() > decoded_count.get() + 1000);
}

#[test]
fn a_sort_of_batches_counts_the_copies_of_each_state_and_keeps_the_least() {
    let (mut replaced_count, mut long_key_count) = (0, 0);
    for seed in 0..1000 {
        let random = &mut Rng::with_seed(seed);
        let (word_count, payload_length) = (
            1 + (random.usize(..12) >> random.u8(..3)),
            random.usize(..3),
        );
        let (codec, domains) = (
            create_codec(word_count, random),
            create_domains(word_count, random),
        );
        let mut rows = Vec::from_iter(create_rows(&domains, payload_length, random).into_values());
        for _ in 0..random.usize(..=2 * rows.len()) {
            let mut copy = rows[random.usize(..rows.len())].clone();
            copy[word_count..].fill_with(|| random.u64(..3));
            rows.push(copy);
        }
        random.shuffle(&mut rows);
        let mut expected = BTreeMap::new();
        for row in &rows {
            let state = Vec::from_iter(row[..word_count].iter().rev());
            let (least, copy_count) = expected.entry(state).or_insert((row, 0));
            replaced_count += usize::from(row < *least);
            (*least, *copy_count) = (row.min(*least), *copy_count + 1);
        }
        let (mut sorter, stride) = (
            RowSorter::new(&codec, payload_length, 0),
            codec.get_column_count() + payload_length,
        );
        for batch in Vec::from_iter(&rows).chunks(random.usize(1..300)) {
            sorter.append_rows(&encode_keys(batch, &codec, stride));
        }
        let ((sorted, copy_counts), mut actual) =
            (sorter.sort_distinct_rows(payload_length), Vec::new());
        append_states(
            &sorted,
            &RowFormat::new(&codec, payload_length),
            &mut actual,
        );
        long_key_count += usize::from(sorted.keys.len() > 2);
        let actual = actual.chunks(word_count + payload_length).zip(copy_counts);
        let expected = expected.into_values().map(|(row, count)| (&row[..], count));
        assert_eq!(
            Vec::from_iter(actual),
            Vec::from_iter(expected),
            "seed {seed}"
        );
    }
    assert!(replaced_count > 1000 && long_key_count > 20);
}

#[test]
fn a_damaged_block_is_refused_or_has_ascending_states() {
    let mut accepted_count = 0;
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let word_count = random.usize(1..5);
        let format = RowFormat::new(&Codec::new(&[], word_count), random.usize(..3));
        let reference = create_rows(
            &create_domains(word_count, random),
            format.payload_length,
            random,
        );
        let Some((bytes, row_count)) = encode_blocks(&reference, &format, random).pop() else {
            continue;
        };
        let mut codec = BlockCodec::default();
        assert!((codec.decode_block(&bytes[..bytes.len() - 1], row_count, &format)).is_none());
        for _ in 0..100 {
            let mut damaged = bytes.clone();
            damaged[random.usize(..bytes.len()) >> random.u8(..6)] ^= 1 << random.u8(..8);
            if let Some(rows) = codec.decode_block(&damaged, row_count, &format) {
                let states = (0..row_count).map(|index| rows.get_reversed_state(index));
                assert!(
                    states.is_sorted_by(|left, right| left < right),
                    "seed {seed}"
                );
                append_states(&rows, &format, &mut Vec::new());
                accepted_count += 1;
            }
        }
    }
    assert!(accepted_count > 100);
}
