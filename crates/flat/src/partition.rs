//! Chooses, from a sample of the states, the runs of fields that a codec interns.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::codec::split_at_words;
use crate::hash::hash_word;
use crate::{Codec, StateSample, create_mask};

/// Runs start and end at no more than this many bits, which bounds the time of a choice.
const MAX_BOUNDARY_COUNT: usize = 16;

// Costs are in bytes per state.
/// A bit of a key is stored in the history and, at a load factor of 0.7, in the table.
const KEY_BIT_COST: f64 = 2.4 / 8.0;
/// The price of the time of one lookup per successor.
const LOOKUP_COST: f64 = 1.5;
/// The price of the time of moving one column.
const COLUMN_COST: f64 = 0.5;
/// The price of the time of a lookup in a dictionary that is much larger than `CACHE_BYTES`.
const CACHE_MISS_COST: f64 = 6.0;
const CACHE_BYTES: f64 = 4e6;
/// The price of the time of an insertion, for which other threads wait.
const INSERTION_COST: f64 = 30.0;
/// Estimates fall short by up to about this factor where almost no value of the sample recurs.
const MAX_SKEW_FACTOR: f64 = 8.0;
/// The growth until the next choice of a dictionary that the last choice created.
const DEFAULT_GROWTH: f64 = 2.0;
/// The slots and the hash of a dictionary entry.
const SLOT_BYTES: f64 = 20.0;
/// A new codec re-encodes every table, so it must cost at most this share of the current one.
const MAX_COST_RATIO: f64 = 0.85;

/// Returns a codec that is markedly cheaper than `current` for states like `sample`, if there is
/// one. Its dictionaries are expected to fit `max_bytes`. `previous_counts` are the dictionaries that the
/// last choice found.
pub fn propose_codec(
    current: &Codec,
    previous_counts: &[(Range<usize>, usize)],
    sample: &StateSample,
    max_bytes: u64,
) -> Option<Codec> {
    let estimator = Estimator::new(current, previous_counts, sample, max_bytes);
    let boundaries = &estimator.boundaries;
    // Per boundary, the cheapest way to encode the bits before it.
    let mut best: Vec<(f64, Vec<Range<usize>>)> = vec![(0.0, Vec::new())];
    for (index, &end) in boundaries.iter().enumerate().skip(1) {
        let mut choice = (f64::INFINITY, Vec::new());
        for ((cost, ranges), &start) in best.iter().zip(&boundaries[..index]) {
            let raw_cost = cost + estimator.get_raw_cost(start..end);
            let interned_cost = cost + estimator.estimate_interned_cost(start..end);
            if raw_cost.min(interned_cost) < choice.0 {
                choice = (raw_cost.min(interned_cost), ranges.clone());
                choice
                    .1
                    .extend((interned_cost < raw_cost).then_some(start..end));
            }
        }
        best.push(choice);
    }
    let (cost, ranges) = best.pop()?;
    let changes = (current.list_dictionaries()).map(|(bits, _)| {
        estimator.estimate_interned_cost(bits.clone()) - estimator.get_raw_cost(bits)
    });
    let current_cost =
        estimator.get_raw_cost(0..64 * current.get_word_count()) + changes.sum::<f64>();
    (cost < MAX_COST_RATIO * current_cost).then(|| current.derive_codec(&ranges))
}

struct Estimator<'a> {
    codec: &'a Codec,
    previous_counts: &'a [(Range<usize>, usize)],
    sample: &'a StateSample,
    max_bytes: f64,
    /// Ascending bit positions, from 0 to the end of the state.
    boundaries: Vec<usize>,
    /// Per boundary and per state of the sample, a sum of hashes of the bits before the boundary.
    prefix_sums: Vec<Vec<u64>>,
    /// The factor by which the sample underestimates the unseen entries of existing dictionaries.
    correction: f64,
    /// The diversity of the largest dictionary in the sample, and its extrapolated entry count.
    reference: Option<(f64, f64)>,
}

/// What a sample tells about the values of some bits.
struct ValueCounts {
    seen: f64,
    /// The greater of Chao's and the guaranteed-error estimator, which each fall short on some distributions.
    unseen: f64,
    /// Chao's estimate of all values, without bounds. It still orders runs of which hardly a value recurs.
    diversity: f64,
}

impl<'a> Estimator<'a> {
    fn new(
        codec: &'a Codec,
        previous_counts: &'a [(Range<usize>, usize)],
        sample: &'a StateSample,
        max_bytes: u64,
    ) -> Self {
        let boundaries = choose_boundaries(codec, sample);
        let mut prefix_sums = vec![vec![0u64; sample.iterate_states().len()]];
        for (index, pair) in boundaries.windows(2).enumerate() {
            let mut sums = prefix_sums[index].clone();
            for bits in split_at_words(pair[0]..pair[1]) {
                let mask = create_mask(bits.len() as u32) << (bits.start % 64);
                for (sum, state) in sums.iter_mut().zip(sample.iterate_states()) {
                    *sum = sum.wrapping_add(hash_word(bits.start, state[bits.start / 64] & mask));
                }
            }
            prefix_sums.push(sums);
        }
        let mut estimator = Self {
            codec,
            previous_counts,
            sample,
            max_bytes: max_bytes as f64,
            boundaries,
            prefix_sums,
            correction: 1.0,
            reference: None,
        };
        if let Some((bits, _)) = codec.list_dictionaries().max_by_key(|(_, count)| *count)
            && let Some([_, entry_count]) = estimator.extrapolate_entry_count(&bits)
        {
            let ValueCounts {
                seen,
                unseen,
                diversity,
            } = estimator.count_values(&bits);
            estimator.correction = ((entry_count - seen) / unseen.max(seen)).max(1.0);
            estimator.reference = Some((diversity, entry_count));
        }
        estimator
    }

    fn get_raw_cost(&self, bits: Range<usize>) -> f64 {
        let get_cost =
            |bits| COLUMN_COST + KEY_BIT_COST * f64::from(self.codec.get_raw_width(&bits));
        split_at_words(bits).map(get_cost).sum()
    }

    fn estimate_interned_cost(&self, bits: Range<usize>) -> f64 {
        let entry_bytes = SLOT_BYTES + 8.0 * split_at_words(bits.clone()).count() as f64;
        let (counts, state_count) = (self.count_values(&bits), self.sample.estimate_state_count());
        let (entry_count, max_bytes) = match self.extrapolate_entry_count(&bits) {
            Some([current, future]) => (
                future.max(counts.seen),
                self.max_bytes + current * entry_bytes,
            ),
            None => (
                self.predict_entry_count(&counts),
                self.max_bytes * bits.len() as f64 / (64 * self.codec.get_word_count()) as f64,
            ),
        };
        let bytes = entry_count * entry_bytes;
        if bytes > max_bytes {
            return f64::INFINITY;
        }
        let time_cost = LOOKUP_COST + COLUMN_COST + CACHE_MISS_COST * bytes / (bytes + CACHE_BYTES);
        time_cost
            + KEY_BIT_COST * (1.0 + entry_count.log2())
            + (bytes + INSERTION_COST * entry_count) / state_count
    }

    /// Returns the entry count of a new dictionary, at the time for which those of existing ones are extrapolated.
    fn predict_entry_count(&self, counts: &ValueCounts) -> f64 {
        let estimate = counts.seen + counts.unseen * self.correction;
        match self.reference {
            Some((diversity, entry_count)) if counts.diversity > diversity => {
                estimate.max(entry_count * counts.diversity / diversity)
            }
            _ => estimate,
        }
    }

    /// Returns the size of the dictionary of `bits`, if there is one, and the size that it reaches if it grows as it did since the
    /// last choice. A sample of a long search cannot tell thousands of values from millions.
    fn extrapolate_entry_count(&self, bits: &Range<usize>) -> Option<[f64; 2]> {
        let (_, count) = self
            .codec
            .list_dictionaries()
            .find(|(other, _)| other == bits)?;
        let previous = self.previous_counts.iter().find(|(other, _)| other == bits);
        let growth = previous.map_or(DEFAULT_GROWTH, |(_, previous)| {
            count as f64 / (*previous).max(1) as f64
        });
        let count = count as f64;
        Some([
            count,
            (count * growth).min(count + self.sample.estimate_state_count()),
        ])
    }

    fn count_values(&self, bits: &Range<usize>) -> ValueCounts {
        let [starts, ends] = [bits.start, bits.end]
            .map(|bit| &self.prefix_sums[self.boundaries.partition_point(|&other| other < bit)]);
        let mut frequencies =
            FxHashMap::<u64, u32>::with_capacity_and_hasher(starts.len(), <_>::default());
        for (start, end) in starts.iter().zip(ends) {
            *frequencies.entry(end.wrapping_sub(*start)).or_default() += 1;
        }
        let [singles, doubles] = [1, 2].map(|count| {
            frequencies
                .values()
                .filter(|&&other| other == count)
                .count() as f64
        });
        let interval = self.sample.get_interval() as f64;
        let unseen_ratio =
            (singles / (2.0 * doubles + 1.0)).clamp(interval.sqrt() - 1.0, interval - 1.0);
        let skew_factor = 1.0 + MAX_SKEW_FACTOR * singles / starts.len().max(1) as f64;
        let unseen_ratio = (skew_factor * unseen_ratio).min(interval - 1.0);
        let seen = frequencies.len().max(1) as f64;
        ValueCounts {
            seen,
            unseen: singles * unseen_ratio,
            diversity: seen + singles * singles / (2.0 * doubles + 1.0),
        }
    }
}

/// Divides the fields that vary in `sample` into windows, and takes the outermost start of a
/// variable, element or record in each. Adds the boundaries of `codec`.
fn choose_boundaries(codec: &Codec, sample: &StateSample) -> Vec<usize> {
    let varying_bits = sample.find_varying_bits();
    let fields = codec.get_fields();
    let varying_fields: Vec<_> = (0..fields.len())
        .filter(|&index| fields[index].get_code(&varying_bits) != 0)
        .collect();
    let get_depth = |&index: &usize| {
        let pairs = fields[index - 1]
            .name
            .bytes()
            .zip(fields[index].name.bytes());
        pairs
            .take_while(|(left, right)| left == right)
            .filter(|(byte, _)| b".[".contains(byte))
            .count()
    };
    let window_length = varying_fields.len().div_ceil(MAX_BOUNDARY_COUNT).max(1);
    let ends: Vec<_> = varying_fields
        .chunks(window_length)
        .map(|window| window[window.len() - 1] + 1)
        .collect();
    let inner = ends
        .windows(2)
        .filter_map(|pair| (pair[0]..pair[1]).min_by_key(get_depth));
    let outer = varying_fields
        .first()
        .into_iter()
        .chain(ends.last())
        .copied();
    let starts = inner.chain(outer).filter_map(|index| fields.get(index));
    let mut boundaries: Vec<_> = starts
        .map(|field| 64 * field.word + field.shift as usize)
        .collect();
    boundaries.extend(
        codec
            .list_dictionaries()
            .flat_map(|(bits, _)| [bits.start, bits.end]),
    );
    boundaries.extend([0, 64 * codec.get_word_count()]);
    boundaries.sort_unstable();
    boundaries.dedup();
    boundaries
}

#[cfg(test)]
mod tests {
    use fleetcheck_model::Field;

    use super::*;
    use crate::Rows;

    /// The first 4 words have a few frequent values and many rare ones. Each other word multiplies them by 4.
    #[test]
    fn a_large_dictionary_is_not_replaced_by_one_with_more_values() {
        let fields = Vec::from_iter((0..6).map(|word| Field {
            name: format!("x{word}"),
            word,
            shift: 0,
            width: 64,
            code_exponents: None,
        }));
        let codec = Codec::new(&fields, 6).derive_codec(&[0..256, 256..320, 320..384]);
        let (mut sample, mut random) = (StateSample::new(6), fastrand::Rng::with_seed(0));
        let (mut keys, mut hashes, mut scratch) = ([0; 3], Vec::new(), Default::default());
        let mut next_sample = 0;
        for index in 0..4_000_000 {
            let value_count = 1 << random.u32(..20);
            let value = random.u64(..value_count);
            let values = [value, value, value, value, random.u64(..4), random.u64(..4)];
            let state = values.map(|value| hash_word(0, value));
            let rows = Rows::new(&mut keys[..], 3);
            codec.encode_states(Rows::new(&state, 6), rows, &mut hashes, &mut scratch);
            if index == next_sample {
                next_sample += sample.add_state(&state);
            }
        }
        let previous_counts = [(0..256, 100_000), (256..320, 4), (320..384, 4)];
        let proposal = propose_codec(&codec, &previous_counts, &sample, 1 << 30);
        let ranges = proposal.map(|it| Vec::from_iter(it.list_dictionaries().map(|it| it.0)));
        assert!(
            ranges
                .iter()
                .flatten()
                .all(|it| it.start >= 256 || it.end <= 256),
            "{ranges:?}"
        );
    }
}
