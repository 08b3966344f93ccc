//! Compares each structure with a naive one on seeded random data.

use std::collections::{BTreeMap, HashSet};

use fastrand::Rng;
use fleetcheck_flat::planted::{PLANTED_FAULT, PlantedFault};
use fleetcheck_flat::*;
use fleetcheck_model::ir::Domain;
use fleetcheck_model::{Layout, StateChecksum, add_checksums};

fn draw_value(random: &mut Rng, width: u32) -> u64 {
    random.u64(..).unbounded_shr(64 - width)
}

#[test]
fn table_agrees_with_a_hash_set_while_it_grows_widens_and_shrinks() {
    for seed in 0..80 {
        let random = &mut Rng::with_seed(seed);
        let widths: Vec<_> = (0..random.usize(1..7))
            .map(|_| random.u32(0..=64).max(60 * u32::from(seed % 4 == 0)) >> (seed % 3))
            .collect();
        let mut table = KeyTable::new(vec![0; widths.len()], 0);
        let (mut expected, mut drawn) = (HashSet::new(), Vec::<Vec<u64>>::new());
        let scratch = &mut TableScratch::default();
        for round in 1..=24 {
            let first = drawn.len();
            for _ in 0..random.usize(0..1500) {
                let mut key = Vec::from_iter(
                    widths
                        .iter()
                        .map(|&width| draw_value(random, width.min(4 * round))),
                );
                if let Some(earlier) = random.choice(&drawn).filter(|_| random.u8(..3) != 0) {
                    // Either a duplicate, or a key that differs in one bit.
                    let column = random.usize(..widths.len());
                    key.clone_from(earlier);
                    key[column] ^= u64::from(random.bool() && widths[column] > 0)
                        << random.u32(..widths[column].max(1));
                }
                drawn.push(key);
            }
            let (batch, words) = (&drawn[first..], drawn[first..].concat());
            let hints = std::iter::repeat(0);
            let rows = table.insert_keys(Rows::new(&words, widths.len()), hints, scratch);
            let (mut inserted, indexes) = (rows.to_vec(), 0..batch.len() as u32);
            let new =
                Vec::from_iter(indexes.filter(|&row| expected.insert(batch[row as usize].clone())));
            inserted.sort_unstable();
            assert_eq!(inserted, new, "seed {seed}");
            for key in batch.iter().step_by(7) {
                assert_eq!(
                    table.remove_keys(Rows::new(key, key.len()), scratch),
                    expected.remove(key),
                    "seed {seed}"
                );
            }
            assert_eq!(table.get_key_count(), expected.len());
        }
        let mut visited = Vec::new();
        table
            .visit_keys(|keys| visited.extend(keys.words.chunks(keys.stride).map(<[u64]>::to_vec)));
        assert_eq!(visited.len(), expected.len());
        assert_eq!(HashSet::from_iter(visited), expected, "seed {seed}");
        for key in &drawn {
            let is_removed = table.remove_keys(Rows::new(key, key.len()), scratch);
            assert_eq!(is_removed, expected.remove(key), "seed {seed}");
        }
        assert_eq!(table.get_key_count(), 0);
    }
}

#[test]
fn a_table_of_dense_keys_takes_one_bit_per_possible_key_until_it_widens() {
    let (mut table, scratch) = (KeyTable::new(vec![20], 0), &mut TableScratch::default());
    let mut keys = Vec::from_iter((0..1 << 20).step_by(3));
    for batch in keys.chunks(1000) {
        let words = batch.repeat(2);
        let new_rows = table.insert_keys(Rows::new(&words, 1), [0].into_iter(), scratch);
        assert_eq!(new_rows.len(), batch.len());
    }
    assert_eq!(table.get_used_bytes(), 1 << 17);
    let removed = [keys.pop().unwrap()];
    assert_eq!(
        [(); 2].map(|()| table.remove_keys(Rows::new(&removed, 1), scratch)),
        [true, false]
    );
    keys.push(1 << 40);
    assert_eq!(
        table.insert_keys(Rows::new(&[3, 1 << 40], 1), [0].into_iter(), scratch),
        [1]
    );
    let mut visited = Vec::new();
    table.visit_keys(|batch| visited.extend_from_slice(batch.words));
    visited.sort_unstable();
    assert_eq!((table.get_key_count(), visited), (keys.len(), keys));
}

#[test]
fn table_stores_fewer_bits_than_its_keys_have() {
    let (mut table, scratch) = (KeyTable::new(vec![32], 0), &mut TableScratch::default());
    for batch in Vec::from_iter((0..1 << 20).map(|key| key << 12)).chunks(1024) {
        table.insert_keys(Rows::new(batch, 1), [0].into_iter(), scratch);
    }
    assert!(
        table.get_used_bytes() < 4 << 20,
        "{} bytes",
        table.get_used_bytes()
    );
}

#[test]
fn any_range_of_packed_rows_unpacks() {
    let random = &mut Rng::with_seed(1);
    for _ in 0..2000 {
        let widths: Vec<_> = (0..random.usize(1..16))
            .map(|_| random.u32(0..=64) >> random.u8(..4))
            .collect();
        let (row_count, base) = (random.usize(..200), random.u64(..));
        let rows = Vec::from_iter(
            (0..row_count)
                .flat_map(|_| &widths)
                .map(|&width| base ^ draw_value(random, width)),
        );
        let packed = pack_rows(&[7], Rows::new(&rows, widths.len()));
        let start = random.usize(..=row_count);
        let (end, mut unpacked) = (random.usize(start..=row_count), Vec::new());
        unpack_rows(&packed[1..], widths.len(), start..end, &mut unpacked);
        assert_eq!(
            (packed[0], &unpacked[..]),
            (7, &rows[start * widths.len()..end * widths.len()])
        );
    }
}

#[test]
fn each_open_key_keeps_its_row_with_the_least_rank() {
    let random = &mut Rng::with_seed(1);
    for key_count in [3, 50, 5000] {
        let (mut least_rows, mut expected) = (LeastRows::<2>::default(), BTreeMap::new());
        let mut tally = RowTally::default();
        for batch in 0..40 {
            let (mut words, mut new_rows) = (Vec::new(), Vec::new());
            for index in 0..random.u32(..200) {
                let key = random.u64(..key_count);
                // The first batches and some later ones are in order.
                let rank = match batch % 20 < 10 {
                    true => [70 * (batch / 20) + batch, index.into()],
                    false => [random.u64(..60) + batch - 10, random.u64(..)],
                };
                let row = [key % 7, key << 40, random.u64(..), rank[0], rank[1]];
                words.extend(row);
                // The other keys belong to a closed level.
                if !key.is_multiple_of(3) {
                    let least = expected.entry(row[..2].to_vec()).or_insert_with(|| {
                        new_rows.push(index);
                        row
                    });
                    *least = std::cmp::min_by_key(*least, row, |row| (row[3], row[4]));
                }
            }
            tally.add_selected_rows(Rows::new(&words, 5), &new_rows);
            least_rows.merge_rows(
                Rows::new(&words, 5),
                &new_rows,
                2,
                &mut tally,
                &mut Default::default(),
            );
            let changed_rows = least_rows.list_changed_rows();
            assert_eq!(tally, RowTally::from_rows(Rows::new(&changed_rows, 5)));
            if batch % 3 == 0 {
                least_rows.mark_rows_unchanged();
                tally = RowTally::default();
            }
        }
        let mut words = least_rows.into_words();
        let rows = words.as_chunks_mut::<5>().0;
        rows.sort_unstable();
        assert_eq!(rows, Vec::from_iter(expected.into_values()));
    }
}

/// Enough keys share the bits of their hash that the index keeps, and the columns widen while rows are replaced.
/// Returns whether the list ends with the least row of each key.
fn merge_widening_rows() -> bool {
    let random = &mut Rng::with_seed(2);
    let (mut least_rows, mut expected) = (LeastRows::<2>::new(5000), BTreeMap::new());
    let (mut tally, mut scratch, mut buffer) = Default::default();
    let (mut visited_keys, mut replaced_count, mut indexed_count) = (HashSet::new(), 0, 0);
    for batch in 0..2000 {
        let mut words = Vec::new();
        for index in 0..200 {
            let key = random.u64(..200 + 150 * batch);
            let hidden = random.u64(..) >> 63_u64.saturating_sub(batch / 20);
            let rank = [random.u64(..1 << (2 + batch / 50)), 200 * batch + index];
            let row = [key / 100, 0, key % 100, hidden, 0, rank[0], rank[1]];
            words.extend(row);
            let least = expected.entry(key).or_insert(row);
            if row[5..] < least[5..] {
                *least = row;
                replaced_count += 1;
            }
        }
        let mut rows = Rows::new(&words[..], 7);
        if batch % 3 != 0 {
            rows = least_rows.merge_indexed_rows(rows, 3, &mut tally, (&mut scratch, &mut buffer));
            indexed_count += 200 - rows.get_row_count();
        }
        let new_rows = (rows.words.chunks_exact(7).zip(0..))
            .filter_map(|(row, index)| visited_keys.insert([row[0], row[2]]).then_some(index));
        let new_rows = Vec::from_iter(new_rows);
        least_rows.merge_rows(rows, &new_rows, 3, &mut tally, &mut scratch);
    }
    assert!(
        replaced_count > 10_000 && indexed_count > 50_000,
        "{replaced_count} rows were replaced, and {indexed_count} were found in the index first"
    );
    assert!(least_rows.get_used_bytes() < 32 * expected.len());
    let mut words = least_rows.into_words();
    let rows = words.as_chunks_mut::<7>().0;
    rows.sort_unstable();
    rows.iter().eq(expected.values())
}

#[test]
fn open_rows_keep_their_values_while_their_columns_widen() {
    assert!(merge_widening_rows());
}

#[test]
fn planted_faults_in_the_open_rows_are_caught() {
    for fault in [PlantedFault::UncomparedKey, PlantedFault::OverwrittenRow] {
        PLANTED_FAULT.set(Some(fault));
        assert!(!merge_widening_rows(), "{fault:?}");
    }
}

#[test]
fn portable_rows_are_compact_and_malformed_ones_never_panic() {
    let (layout, states) = draw_states(18, 4, 1000);
    let (stride, mut bytes) = (layout.get_word_count(), Vec::new());
    write_rows(Rows::new(&states, stride), &mut bytes);
    assert!(
        bytes.len() < size_of_val(&states[..]) / 8,
        "{} bytes",
        bytes.len()
    );
    assert_eq!(read_rows(&bytes, stride), Some(states));
    let random = &mut Rng::with_seed(2);
    for _ in 0..500 {
        let (stride, width) = (random.usize(1..4), random.u32(0..=64));
        let values = Vec::from_iter((0..random.usize(1..60)).map(|_| draw_value(random, width)));
        let rows = Vec::from_iter(
            (0..stride * random.usize(..100)).map(|_| values[random.usize(..values.len())]),
        );
        bytes.clear();
        write_rows(Rows::new(&rows, stride), &mut bytes);
        assert_eq!(read_rows(&bytes, stride), Some(rows));
        assert_eq!(read_rows(&bytes[..bytes.len() - 8], stride), None);
        let index = random.usize(..bytes.len() / 8);
        bytes[8 * index + 7 * random.usize(..2)] = random.u8(..);
        assert!(read_rows(&bytes, stride).is_none_or(|rows| rows.len() % stride == 0));
    }
}

/// Returns states of `record_count` records of 40 bits, each with one of `value_count` values.
fn draw_states(record_count: usize, value_count: u64, state_count: usize) -> (Layout, Vec<u64>) {
    let (mut layout, mut random) = (Layout::default(), Rng::with_seed(value_count));
    for index in 0..4 * record_count {
        layout.add_field(
            format!("records[{}].f{}", index / 4, index % 4),
            Domain::new(0, 1000).unwrap(),
        );
    }
    let mut draw_state = || {
        let records = (0..record_count).map(|_| Rng::with_seed(random.u64(..value_count)));
        layout
            .pack_state(records.flat_map(|mut record| [(); 4].map(|()| Some(record.i64(0..=1000)))))
    };
    let states = (0..state_count).flat_map(|_| draw_state()).collect();
    (layout, states)
}

fn encode_states(codec: &Codec, states: &[u64]) -> (Vec<u64>, Vec<u64>) {
    let (mut keys, mut hashes) = (Vec::new(), Vec::new());
    for batch in states.chunks(100 * codec.get_word_count()) {
        let (batch, stride) = (
            Rows::new(batch, codec.get_word_count()),
            codec.get_column_count(),
        );
        let (mut rows, mut batch_hashes) = (vec![0; batch.get_row_count() * stride], Vec::new());
        codec.encode_states(
            batch,
            Rows::new(&mut rows, stride),
            &mut batch_hashes,
            &mut <_>::default(),
        );
        keys.extend(rows);
        hashes.extend(batch_hashes);
    }
    (keys, hashes)
}

#[test]
fn threads_agree_on_keys_whose_hashes_and_checksums_are_those_of_the_states() {
    let (layout, states) = draw_states(18, 300, 5000);
    let (raw, word_count) = (
        Codec::new(layout.get_fields(), layout.get_word_count()),
        layout.get_word_count(),
    );
    let checksum = StateChecksum::new(layout.get_fields(), None);
    let expected_checksum = states
        .chunks(word_count)
        .map(|state| checksum.compute_term(state))
        .fold(0, add_checksums);
    for ranges in [
        vec![0..40, 40..768],
        vec![10..30, 64..128, 148..700],
        vec![0..704, 714..768],
    ] {
        let codec = raw.derive_codec(&ranges);
        let results = std::thread::scope(|scope| {
            [(); 4]
                .map(|()| scope.spawn(|| encode_states(&codec, &states)))
                .map(|thread| thread.join().unwrap())
        });
        assert!(results.iter().all(|result| *result == results[0]));
        let (keys, mut hashes) = (
            Rows::new(&results[0].0[..], codec.get_column_count()),
            Vec::new(),
        );
        let mut decoded = vec![u64::MAX; states.len()];
        codec.decode_keys(keys, Rows::new(&mut decoded, word_count));
        codec.hash_keys(keys, &mut hashes);
        assert!(
            decoded == states && hashes == results[0].1 && hashes == encode_states(&raw, &states).1
        );
        assert_eq!(
            TermTables::new(&codec, |state| checksum.compute_term(state))
                .unwrap()
                .compute_checksum((&codec, &mut Default::default()), keys, |state| checksum
                    .compute_term(state)),
            expected_checksum
        );
    }
}

#[test]
fn values_keep_their_keys_while_later_ones_use_more_words() {
    let (mut random, word_count) = (Rng::with_seed(0), 24);
    let draw_state = |index: usize| {
        let used_count = random.usize(..=2 + index / 200);
        let words = (0..word_count).map(|word| random.u64(..2) * u64::from(word < used_count));
        Vec::from_iter(words.map(|bit| bit << (index % 2 * 63)))
    };
    let states = Vec::from_iter((0..4600).flat_map(draw_state));
    let raw = Codec::new(&[], word_count);
    let codec = raw.derive_codec(&[5..64 * word_count - 5, 64 * word_count - 5..64 * word_count]);
    let results = std::thread::scope(|scope| {
        [(); 4]
            .map(|()| scope.spawn(|| encode_states(&codec, &states)))
            .map(|thread| thread.join().unwrap())
    });
    let (keys, hashes) = encode_states(&codec, &states);
    assert!(results.iter().all(|it| it.0 == keys && it.1 == hashes));
    let mut decoded = vec![u64::MAX; states.len()];
    let keys = Rows::new(&keys[..], codec.get_column_count());
    codec.decode_keys(keys, Rows::new(&mut decoded, word_count));
    assert!(decoded == states && hashes == encode_states(&raw, &states).1);
}

#[test]
fn only_recurring_parts_are_interned_and_only_within_the_budget() {
    for (value_count, max_bytes, is_interned) in [
        (20, 1 << 30, true),
        (1 << 40, 1 << 30, false),
        (20, 100, false),
    ] {
        let (layout, states) = draw_states(6, value_count, 30_000);
        let (mut sample, mut index) = (StateSample::new(layout.get_word_count()), 0);
        while let Some(state) = states.chunks(layout.get_word_count()).nth(index) {
            index += sample.add_state(state) as usize;
        }
        let raw = Codec::new(layout.get_fields(), layout.get_word_count());
        let codec = propose_codec(&raw, &[], &sample, max_bytes);
        assert_eq!(
            codec.is_some(),
            is_interned,
            "{value_count} values in {max_bytes} bytes"
        );
        if let Some(codec) = codec {
            encode_states(&codec, &states);
            assert!(codec.estimate_column_widths().sum::<u32>() <= 40);
        }
    }
}

#[test]
fn a_scan_ends_at_the_first_break() {
    // A dense, a quotiented and an indexed table.
    for widths in [vec![17], vec![60], vec![64; 5]] {
        let column_count = widths.len();
        let words = Vec::from_iter((0..100_000).flat_map(|key| vec![key; column_count]));
        let mut table = KeyTable::new(widths.clone(), 100_000);
        let keys = Rows::new(&words[..], column_count);
        table.insert_keys(keys, widths.into_iter(), &mut TableScratch::default());
        let mut batch_count = 0;
        let scan = table.try_visit_keys(|_| {
            batch_count += 1;
            std::ops::ControlFlow::Break(())
        });
        assert_eq!((scan.is_break(), batch_count), (true, 1));
    }
}
