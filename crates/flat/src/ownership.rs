//! Chooses the bits of a state whose hash selects its owner. See `journal/design/flat-scale-out.md`.
//!
//! A good *key* is rarely changed by a step, so that most successors stay on their member, and has
//! enough values within a level to load all members evenly.

use fleetcheck_model::iterate_bits;
use serde::{Deserialize, Serialize};

use crate::Rows;
use crate::hash::hash_words;

/// Bits are added until the predicted relative standard deviation of the members' loads is this.
const MAX_LOAD_DEVIATION: f64 = 0.15;
/// Bits are also added until no value of the key has more than this share of a member's load, or more than the
/// count, which a sample has by chance. Among many members, the deviation hardly shows a single such value.
const MAX_VALUE_SHARE: f64 = 0.35;
const MAX_CHANCE_COUNT: usize = 6;
/// The fullest member of a level is about this many deviations above the mean.
const FULLEST_MEMBER_DEVIATIONS: f64 = 2.5;
/// The cost of a successor that leaves its member, relative to the local cost of a state.
const CROSSING_COST: f64 = 0.8;
/// Without a key a member meets every value of every field, so its dictionaries and caches work worse, by this factor.
const WHOLE_STATE_COST: f64 = 2.0;
/// One of this many states stands for a successor. Many steps can lead to few states, such as those with empty
/// channels, whose owner then receives several times its share.
const TARGET_STRIDE: usize = 3;
/// The low bits of a hash stay those of the whole state, so that a shard can split within one key.
const STATE_HASH_WIDTH: u32 = 40;

/// The words that have key bits, each with its mask. The default places by the whole state.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyBits(Vec<(usize, u64)>);

impl KeyBits {
    pub fn is_whole_state(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn hash_key(&self, state: &[u64]) -> u64 {
        hash_words(self.0.iter().map(|&(word, mask)| state[word] & mask))
    }

    /// Turns the `hashes` of whole `states` into hashes whose high bits depend on the key alone.
    #[inline]
    pub fn apply_key(&self, states: Rows<&[u64]>, hashes: &mut [u64]) {
        if self.is_whole_state() {
            return;
        }
        for (hash, state) in (hashes.iter_mut()).zip(states.words.chunks_exact(states.stride)) {
            *hash = self.hash_key(state) >> STATE_HASH_WIDTH << STATE_HASH_WIDTH
                | *hash >> (64 - STATE_HASH_WIDTH);
        }
    }
}

/// Distinct states of one level, and the steps from some of them.
pub struct StepSample<'a> {
    states: Rows<&'a [u64]>,
    /// Only bits of the first words can be in a key.
    word_count: usize,
    /// By the index of a state, the number of its steps and the target of a random one.
    targets: Vec<(u32, Vec<u64>)>,
    random: fastrand::Rng,
    /// Per step, the bits that it changes.
    steps: Vec<Vec<u32>>,
    /// The states whose steps have been added.
    pub expanded_count: usize,
}

fn iterate_differences<'a>(left: &'a [u64], right: &'a [u64]) -> impl Iterator<Item = usize> + 'a {
    (left.iter().zip(right).enumerate()).flat_map(|(word, (left, right))| {
        iterate_bits(left ^ right).map(move |shift| 64 * word + shift)
    })
}

fn count_pairs(length: usize) -> f64 {
    (length * length.saturating_sub(1) / 2) as f64
}

impl<'a> StepSample<'a> {
    pub fn new(states: Rows<&'a [u64]>, word_count: usize) -> Self {
        Self {
            states,
            word_count,
            targets: vec![Default::default(); states.get_row_count()],
            random: fastrand::Rng::with_seed(0),
            steps: Vec::new(),
            expanded_count: 0,
        }
    }

    pub fn add_step(&mut self, source_index: usize, target: &[u64]) {
        let source = &self.states.words[source_index * self.states.stride..][..self.word_count];
        let (step_count, selected) = &mut self.targets[source_index];
        *step_count += 1;
        if source_index.is_multiple_of(TARGET_STRIDE) && self.random.u32(..*step_count) == 0 {
            target.clone_into(selected);
        }
        let bits = iterate_differences(source, target);
        self.steps.push(bits.map(|bit| bit as u32).collect());
    }

    /// Iterates over a sample of the work: states that are expanded, and successors that are received.
    fn iterate_states(&self) -> impl Iterator<Item = &[u64]> {
        let states = self.states.words.chunks_exact(self.states.stride);
        (states.zip(&self.targets)).map(|(state, (_, target))| {
            target
                .get(..self.word_count)
                .unwrap_or(&state[..self.word_count])
        })
    }

    fn predict_deviation(&self, colliding_count: f64, member_count: usize) -> f64 {
        let pair_count = count_pairs(self.states.get_row_count()).max(1.0);
        (colliding_count / pair_count * (member_count - 1) as f64).sqrt()
    }

    fn get_max_value_count(&self, member_count: usize) -> usize {
        let member_load = self.states.get_row_count() as f64 / member_count as f64;
        MAX_CHANCE_COUNT.max((MAX_VALUE_SHARE * member_load) as usize)
    }

    /// Returns the time of a state under `key`, relative to that on one machine.
    pub fn estimate_cost(&self, key: &KeyBits, member_count: usize) -> f64 {
        let has_bit = |&bit: &u32| {
            let mut words = key.0.iter();
            words.any(|&(word, mask)| word == bit as usize / 64 && mask >> (bit % 64) & 1 == 1)
        };
        let is_crossing = |step: &&Vec<u32>| key.is_whole_state() || step.iter().any(has_bit);
        let crossing_count = self.steps.iter().filter(is_crossing).count() as f64
            / self.expanded_count.max(1) as f64
            * (1.0 - 1.0 / member_count as f64);
        let mean_cost = 1.0 + CROSSING_COST * crossing_count;
        if key.is_whole_state() {
            return mean_cost * WHOLE_STATE_COST;
        }
        let mut hashes = Vec::from_iter(self.iterate_states().map(|state| key.hash_key(state)));
        hashes.sort_unstable();
        let groups = hashes.chunk_by(u64::eq);
        let largest_count = groups.clone().map(<[u64]>::len).max().unwrap_or(0) as f64;
        // The largest of many counts exceeds its expectation.
        let expected_count = largest_count - largest_count.sqrt();
        let excess = (expected_count - self.get_max_value_count(member_count) as f64).max(0.0)
            * member_count as f64
            / self.states.get_row_count().max(1) as f64;
        let colliding_count = groups.map(|group| count_pairs(group.len())).sum();
        let deviation = self.predict_deviation(colliding_count, member_count);
        mean_cost * (1.0 + FULLEST_MEMBER_DEVIATIONS * deviation + excess)
    }

    /// Adds bits one by one: the one that most reduces the logarithm of the collisions, per step that it
    /// makes cross. Returns the whole state if that costs no more.
    pub fn select_key(&self, member_count: usize) -> KeyBits {
        let bit_count = 64 * self.word_count;
        let (mut masks, mut local_steps) = (vec![0; self.word_count], Vec::from_iter(&self.steps));
        // The states that the key does not tell apart.
        let mut groups = vec![Vec::from_iter(self.iterate_states())];
        let smoothing = 1.0 + 1e-3 * self.steps.len() as f64;
        loop {
            let colliding_count: f64 = groups.iter().map(|group| count_pairs(group.len())).sum();
            if self.predict_deviation(colliding_count, member_count) <= MAX_LOAD_DEVIATION {
                groups.retain(|group| group.len() > self.get_max_value_count(member_count));
                if groups.is_empty() {
                    break;
                }
            }
            let colliding_count: f64 = groups.iter().map(|group| count_pairs(group.len())).sum();
            let mut change_counts = vec![0u32; bit_count];
            (local_steps.iter().copied().flatten())
                .for_each(|&bit| change_counts[bit as usize] += 1);
            let split_counts = count_split_pairs(&groups, bit_count);
            let get_score = |bit: usize| {
                -(1.0 - split_counts[bit] / (colliding_count + 1.0)).ln()
                    / (f64::from(change_counts[bit]) + smoothing)
            };
            let candidates = (0..bit_count).filter(|&bit| split_counts[bit] > 0.0);
            let scores = candidates.map(|bit| (get_score(bit), bit));
            let Some((_, bit)) = scores.max_by(|left, right| left.0.total_cmp(&right.0)) else {
                break;
            };
            masks[bit / 64] |= 1 << (bit % 64);
            local_steps.retain(|step| !step.contains(&(bit as u32)));
            let halves = groups.into_iter().flat_map(|group| {
                let is_set = |state: &&[u64]| state[bit / 64] >> (bit % 64) & 1 == 1;
                <[Vec<_>; 2]>::from(group.into_iter().partition(is_set))
            });
            groups = halves.filter(|half| half.len() > 1).collect();
        }
        let words = masks.into_iter().enumerate();
        let key = KeyBits(words.filter(|&(_, mask)| mask != 0).collect());
        let whole_state_cost = self.estimate_cost(&KeyBits::default(), member_count);
        match self.estimate_cost(&key, member_count) < whole_state_cost {
            true => key,
            false => KeyBits::default(),
        }
    }
}

/// Returns for each bit the pairs of states within a group that differ in it.
fn count_split_pairs(groups: &[Vec<&[u64]>], bit_count: usize) -> Vec<f64> {
    let (mut split_counts, mut counts) = (vec![0.0; bit_count], vec![0; bit_count]);
    let mut varying_bits = Vec::new();
    for group in groups {
        for state in group {
            iterate_differences(group[0], state).for_each(|bit| {
                varying_bits.extend((counts[bit] == 0).then_some(bit));
                counts[bit] += 1;
            });
        }
        for bit in varying_bits.drain(..) {
            let count: usize = std::mem::take(&mut counts[bit]);
            split_counts[bit] += (count * (group.len() - count)) as f64;
        }
    }
    split_counts
}
