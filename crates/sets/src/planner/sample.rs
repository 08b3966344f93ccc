//! Reachable states from random walks, and what they show about the fields.

use std::time::Instant;

use fleetcheck_model::{CancellationToken, Field, Model};
use rustc_hash::FxHashSet;

use crate::SymbolicModel;
use crate::store::mix_bits;

/// Consecutive states of a walk are nearly equal, so only one in this many is kept.
const STRIDE: usize = 6;
/// A walk ends after this many steps in a row that return to its own states.
const MAX_REPEAT_COUNT: usize = 12;
/// The first walk takes this many steps even past the deadline.
const MIN_WALK_LENGTH: usize = 32;
const MAX_WALK_LENGTH: usize = 400;
/// Codes beyond this many share classes.
const MAX_CLASS_COUNT: usize = 8;

/// Walks beyond this many are not kept.
const MAX_WALK_COUNT: usize = 32;

/// A state, and the rule that a walk fired in it.
pub type WalkStep = (Vec<u64>, usize);

pub struct Sample {
    walks: Vec<Vec<WalkStep>>,
    pub states: Vec<Vec<u64>>,
    /// Per rule, the steps that fired it.
    pub firing_counts: Vec<u32>,
}

impl Sample {
    /// Collects up to `state_count` states before `deadline`.
    pub fn collect_states(
        (native, model): (&dyn Model, &SymbolicModel),
        start_states: &[Vec<u64>],
        state_count: usize,
        random: &mut fastrand::Rng,
        (deadline, stop): (Instant, &CancellationToken),
    ) -> Self {
        let description = native.get_description();
        let mut sample = Self {
            walks: Vec::new(),
            states: Vec::new(),
            firing_counts: vec![0; model.rules.len()],
        };
        let mut rules = Vec::from_iter(0..model.rules.len());
        let (mut covers, mut successor) =
            (vec![0; description.covers.len()], start_states[0].clone());
        let mut seen = FxHashSet::default();
        let is_due = |walk, step| {
            (walk > 0 || step >= MIN_WALK_LENGTH) && Instant::now() > deadline
                || stop.is_cancelled()
        };
        for walk in 0..state_count {
            sample
                .walks
                .resize_with(MAX_WALK_COUNT.min(walk + 1), Vec::new);
            let mut state = start_states[random.usize(..start_states.len())].clone();
            // A rule that is always enabled, such as a crash, would otherwise always come early.
            let rates = Vec::from_iter(model.rules.iter().map(|_| 255 >> random.u32(..5)));
            let mut repeat_count = 0;
            seen.clear();
            for step in 0..MAX_WALK_LENGTH {
                if sample.states.len() == state_count || step % 16 == 0 && is_due(walk, step) {
                    return sample;
                }
                let mut choice = None;
                for index in 0..rules.len() {
                    let other = random.usize(index..rules.len());
                    rules.swap(index, other);
                    let rule = rules[index];
                    if model.fire_rule(native, rule, (&state, &mut successor), &mut covers)
                        && successor != state
                    {
                        choice = Some(rule);
                        if random.u8(..) <= rates[rule] {
                            break;
                        }
                    }
                }
                let Some(rule) = choice.filter(|_| repeat_count < MAX_REPEAT_COUNT) else {
                    break;
                };
                model.fire_rule(native, rule, (&state, &mut successor), &mut covers);
                if let Some(walk) = sample.walks.get_mut(walk) {
                    walk.push((state.clone(), rule));
                }
                state.copy_from_slice(&successor);
                sample.firing_counts[rule] += 1;
                repeat_count += 1;
                if seen.insert(state.iter().fold(0, |hash, word| mix_bits(hash ^ word))) {
                    repeat_count = 0;
                    if random.usize(..STRIDE) == 0 {
                        sample.states.push(state.clone());
                    }
                }
            }
        }
        sample
    }

    /// Lists the first states of each walk. In later ones, most counters have reached their bounds.
    pub fn list_early_states(&self) -> Vec<&[u64]> {
        let steps = (self.walks.iter()).flat_map(|walk| walk.iter().take(MIN_WALK_LENGTH));
        Vec::from_iter(steps.map(|step| &step.0[..]))
    }

    /// Iterates over the steps of all walks from a random one on. With `is_late`, it may skip up to
    /// half of that walk.
    pub fn iterate_steps(
        &self,
        is_late: bool,
        random: &mut fastrand::Rng,
    ) -> impl Iterator<Item = &WalkStep> + use<'_> {
        let (earlier, later) = self.walks.split_at(random.usize(..self.walks.len()));
        let skipped_count = random.usize(..=usize::from(is_late) * later[0].len() / 2);
        later.iter().chain(earlier).flatten().skip(skipped_count)
    }

    /// Returns the matrix of the mutual information of `fields`, in bits. Its diagonal holds their
    /// entropies.
    pub fn compute_information(&self, fields: &[Field]) -> Vec<Vec<f32>> {
        let classes = Vec::from_iter(fields.iter().map(|field| self.list_classes(field)));
        let total = self.states.len().max(1) as f32;
        let terms = (0..=self.states.len()).map(|count| match count as f32 / total {
            0.0 => 0.0,
            share => -share * share.log2(),
        });
        let terms = Vec::from_iter(terms);
        let compute_joint_entropy = |left: usize, right: usize| {
            let mut entropy = 0.0;
            for first in &classes[left] {
                for second in &classes[right] {
                    let common = first
                        .iter()
                        .zip(second)
                        .map(|(first, second)| (first & second).count_ones());
                    entropy += terms[common.sum::<u32>() as usize];
                }
            }
            entropy
        };
        let entropies =
            Vec::from_iter((0..fields.len()).map(|field| compute_joint_entropy(field, field)));
        let mut information = vec![vec![0.0; fields.len()]; fields.len()];
        for left in (0..fields.len()).filter(|&field| entropies[field] > 0.0) {
            for right in (0..=left).filter(|&field| entropies[field] > 0.0) {
                let shared =
                    entropies[left] + entropies[right] - compute_joint_entropy(left, right);
                information[left][right] = shared.max(0.0);
                information[right][left] = shared.max(0.0);
            }
        }
        information
    }

    /// Returns, for each class of the codes of `field`, the bit set of the states that have it.
    fn list_classes(&self, field: &Field) -> Vec<Vec<u64>> {
        let mut classes = vec![vec![0_u64; self.states.len().div_ceil(64)]; MAX_CLASS_COUNT];
        for (index, state) in self.states.iter().enumerate() {
            let class = match field.get_code(state) as usize {
                code if code < MAX_CLASS_COUNT => code,
                code => 1 + code % (MAX_CLASS_COUNT - 1),
            };
            classes[class][index / 64] |= 1 << (index % 64);
        }
        classes.retain(|class| class.iter().any(|&word| word != 0));
        classes
    }
}
