//! Ownership keys and agreed ids on seeded random states.

use fastrand::Rng;
use fleetcheck_flat::*;

/// Three words that each take one of `value_count` values, and a word of payload.
fn draw_rows(random: &mut Rng, row_count: usize, value_count: u64) -> Vec<u64> {
    let mut draw_row = || {
        let mut draw_word = || Rng::with_seed(random.u64(..value_count)).u64(..);
        [draw_word(), draw_word(), draw_word(), random.u64(..16)]
    };
    (0..row_count).flat_map(|_| draw_row()).collect()
}

fn sort_rows(words: &[u64]) -> Vec<&[u64]> {
    let mut rows = Vec::from_iter(words.chunks_exact(4));
    rows.sort_unstable();
    rows
}

#[test]
fn rows_survive_with_and_without_ids_and_shrink_once_their_values_are_agreed() {
    let random = &mut Rng::with_seed(0);
    let mut agreed = AgreedParts::from_sample(Rows::new(&draw_rows(random, 4000, 200), 4), 3);
    let (mut sender, mut receiver) = (WireCodec::default(), WireCodec::default());
    let rows = draw_rows(random, 500, 300);
    let sizes = [0, 1].map(|_| {
        let (mut bytes, mut new_values) = (Vec::new(), NewValues::default());
        sender.add_values(&agreed);
        sender.write_rows(Rows::new(&rows, 4), &mut bytes, &mut new_values);
        agreed.add_values(new_values);
        receiver.add_values(&agreed);
        let received = receiver.read_rows(&bytes, 4).unwrap();
        assert_eq!(sort_rows(&received), sort_rows(&rows));
        assert_eq!(receiver.read_rows(&bytes[..bytes.len() - 1], 4), None);
        bytes.len()
    });
    assert!(sizes[1] < 500 * 8 && sizes[0] > 2 * sizes[1], "{sizes:?}");
}

#[test]
fn an_id_that_the_receiver_lacks_is_malformed() {
    let random = &mut Rng::with_seed(1);
    let mut agreed = AgreedParts::from_sample(Rows::new(&draw_rows(random, 4000, 200), 4), 3);
    let (mut sender, mut receiver) = (WireCodec::default(), WireCodec::default());
    sender.add_values(&agreed);
    receiver.add_values(&agreed);
    let (rows, mut new_values) = (draw_rows(random, 500, 300), NewValues::default());
    sender.write_rows(Rows::new(&rows, 4), &mut Vec::new(), &mut new_values);
    agreed.add_values(new_values);
    sender.add_values(&agreed);
    let mut bytes = Vec::new();
    sender.write_rows(Rows::new(&rows, 4), &mut bytes, &mut NewValues::default());
    assert_eq!(receiver.read_rows(&bytes, 4), None);
}

#[test]
fn a_key_has_the_bits_that_steps_keep_and_spreads_the_states() {
    let random = &mut Rng::with_seed(2);
    let states = Vec::from_iter((0..2 * 4096).map(|_| random.u64(..1 << 20)));
    let mut sample = StepSample::new(Rows::new(&states, 2), 2);
    let mut successors = states.clone();
    for (index, successor) in successors.chunks_exact_mut(2).enumerate() {
        successor[0] ^= 1 << random.u32(..20);
        sample.add_step(index, successor);
        sample.expanded_count += 1;
    }
    let key = sample.select_key(8);
    let find_owners = |states: &[u64]| {
        let mut hashes = Vec::from_iter((0..4096).map(|row| states[2 * row] << 44));
        key.apply_key(Rows::new(states, 2), &mut hashes);
        Vec::from_iter(hashes.iter().map(|hash| hash >> 61))
    };
    let owners = find_owners(&states);
    assert_eq!(owners, find_owners(&successors));
    for member in 0..8 {
        let state_count = owners.iter().filter(|&&owner| owner == member).count();
        assert!((350..700).contains(&state_count), "{state_count}");
    }
}

#[test]
fn a_key_spreads_the_successors_of_steps_that_reset_a_field() {
    let random = &mut Rng::with_seed(3);
    let states = Vec::from_iter((0..2 * 4096).map(|_| random.u64(..1 << 20)));
    let mut sample = StepSample::new(Rows::new(&states, 2), 2);
    let mut successors = states.clone();
    for (index, successor) in successors.chunks_exact_mut(2).enumerate() {
        // The second word changes less often, but then always to the same value.
        match random.u8(..20) {
            0 => successor[1] = 0,
            _ => successor[0] ^= 1 << random.u32(..20),
        }
        sample.add_step(index, successor);
        sample.expanded_count += 1;
    }
    let mut hashes = Vec::from_iter((0..4096).map(|_| random.u64(..)));
    (sample.select_key(64)).apply_key(Rows::new(&successors, 2), &mut hashes);
    let mut message_counts = [0; 64];
    hashes
        .iter()
        .for_each(|hash| message_counts[(hash >> 58) as usize] += 1);
    assert!(
        message_counts.iter().all(|&count| count < 160),
        "{message_counts:?}"
    );
}

#[test]
fn the_filter_drops_only_successors_that_its_batch_already_has() {
    let (random, mut filter) = (&mut Rng::with_seed(4), DuplicateFilter::default());
    let (mut duplicate_count, mut dropped_count) = (0, 0);
    for _ in 0..200 {
        let stride = random.usize(1..9);
        let [states, successors] = [100, 600].map(|max_count| {
            Vec::from_iter((0..stride * random.usize(..max_count)).map(|_| random.u64(..3) << 62))
        });
        let (kept, indexes) =
            (filter.filter_successors(Rows::new(&states, stride), &successors, 0.0)).unwrap();
        let mut kept = indexes
            .iter()
            .copied()
            .zip(kept.chunks_exact(stride))
            .peekable();
        let mut known = std::collections::HashSet::<&[u64]>::from_iter(states.chunks_exact(stride));
        for (index, row) in (0..).zip(successors.chunks_exact(stride)) {
            let (is_new, is_kept) = (known.insert(row), kept.next_if_eq(&(index, row)).is_some());
            assert!(is_kept || !is_new, "row {index} was lost");
            duplicate_count += usize::from(!is_new);
            dropped_count += usize::from(!is_kept);
        }
        assert_eq!(kept.next(), None);
    }
    assert!(dropped_count > duplicate_count * 9 / 10);
}
