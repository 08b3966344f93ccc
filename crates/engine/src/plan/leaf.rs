//! The choice of the fields that form the leaf.
//!
//! A rule whose whole footprint is in the leaf is *local*: its effect is memoized and its
//! successors stay in their group. The leaf grows greedily by rule footprints, for the most local
//! firings per bit of entropy, while it has few values and leaves enough cores to balance shards.

use std::collections::BTreeMap;

use fleetcheck_model::{Field, Model};

use super::sample::Sample;
use crate::Problem;
use crate::bits::{compute_union, count_bits, intersects, is_subset};

/// A leaf is packed into one word.
const MAX_LEAF_BITS: u32 = 64;
const MAX_FOOTPRINT_COUNT: usize = 256;
const MIN_CORE_COUNT: usize = 512;
/// Each leaf value must occur this often in the sample, on average.
const MIN_LEAF_REPETITION: usize = 3;
const MAX_REJECTED_COUNT: usize = 12;
/// A leaf with more values than this would push each thread's memo out of its cache.
const MAX_EXPLORED_LEAF_COUNT: usize = 20_000;
/// The leaf values times the squared leaf bits at which the memo is taken to double the cost of a
/// state. The bits count because the wider a leaf is, the more of its values the estimate misses.
const DOUBLING_LEAF_SIZE: u128 = 25_000_000;

/// Returns ever narrower leaf masks. The last is empty. They do not depend on `thread_count`.
pub fn choose_leaf_masks(problem: &Problem, thread_count: usize) -> Vec<Vec<u64>> {
    let empty = vec![0; problem.model.get_description().word_count];
    let units = collect_units(problem);
    let mut steps = match problem.tuning.random_leaf_seed {
        Some(seed) => choose_random_steps(&units, &empty, seed),
        None => Chooser::new(problem, units).choose_steps(&empty, thread_count),
    };
    let mut masks = Vec::new();
    while let Some(mask) = steps.pop() {
        let is_much_narrower = |last: &Vec<u64>| 4 * count_bits(&mask) <= 3 * count_bits(last);
        if masks.last().is_none_or(is_much_narrower) {
            masks.push(mask);
        }
    }
    masks.push(empty);
    masks
}

/// A set of fields that joins the leaf as a whole: an orbit under symmetry, otherwise one field.
type Unit<'a> = Vec<&'a Field>;

fn collect_units(problem: &Problem) -> Vec<Unit<'_>> {
    let mut units = BTreeMap::<usize, Unit>::new();
    for (index, field) in problem.model.get_description().fields.iter().enumerate() {
        let symmetry = problem.symmetry.as_ref();
        let orbit = symmetry.map_or(index, |group| group.get_field_orbit(index));
        units.entry(orbit).or_default().push(field);
    }
    units.into_values().collect()
}

fn add_unit(mask: &mut [u64], unit: &Unit) {
    unit.iter()
        .for_each(|field| mask[field.word] |= field.get_mask());
}

fn touches_unit(mask: &[u64], unit: &Unit) -> bool {
    unit.iter().any(|field| field.get_code(mask) != 0)
}

fn choose_random_steps(units: &[Unit], empty: &[u64], seed: u64) -> Vec<Vec<u64>> {
    let mut random = fastrand::Rng::with_seed(seed);
    let percentage = random.u32(20..100);
    let mut mask = empty.to_vec();
    let chosen = units.iter().filter(|_| random.u32(0..100) < percentage);
    let steps = chosen.map(|unit| {
        add_unit(&mut mask, unit);
        mask.clone()
    });
    steps
        .take_while(|mask| count_bits(mask) <= MAX_LEAF_BITS)
        .collect()
}

struct Chooser<'a> {
    model: &'a dyn Model,
    sample: Sample,
    /// Each unit with an estimate of its entropy, in 1/16 bits.
    units: Vec<(Unit<'a>, u64)>,
    /// The footprints that fit in a leaf, each with the firings of its rules.
    footprints: Vec<(Vec<u64>, u64)>,
    rejected_count: usize,
}

impl<'a> Chooser<'a> {
    fn new(problem: &'a Problem, units: Vec<Unit<'a>>) -> Self {
        let sample = Sample::collect(&*problem.model);
        let mut weights = BTreeMap::<Vec<u64>, u64>::new();
        let rules = &problem.model.get_description().rules;
        for (rule, &weight) in rules.iter().zip(&sample.rule_weights) {
            let mut footprint = compute_union(&rule.read_mask, &rule.write_mask);
            if weight == 0 || !(1..=MAX_LEAF_BITS).contains(&count_bits(&footprint)) {
                continue;
            }
            for unit in &units {
                if touches_unit(&footprint, unit) {
                    add_unit(&mut footprint, unit);
                }
            }
            *weights.entry(footprint).or_default() += u64::from(weight);
        }
        let mut footprints = Vec::from_iter(weights);
        footprints.sort_by_key(|(_, weight)| std::cmp::Reverse(*weight));
        footprints.truncate(MAX_FOOTPRINT_COUNT);
        let units = units.into_iter().map(|unit| {
            let entropies = unit.iter().map(|field| estimate_entropy(&sample, field));
            let entropy = entropies.sum();
            (unit, entropy)
        });
        Self {
            units: units.collect(),
            model: &*problem.model,
            sample,
            footprints,
            rejected_count: 0,
        }
    }

    /// Returns the leaf mask after each greedy step.
    fn choose_steps(mut self, empty: &[u64], thread_count: usize) -> Vec<Vec<u64>> {
        let mut steps = vec![empty.to_vec()];
        let mut candidates = Vec::from_iter(self.footprints.iter().map(|(mask, _)| mask.clone()));
        while let Some(extended) =
            self.take_best_extension(&steps[steps.len() - 1], &mut candidates)
        {
            if self.is_acceptable(&extended) {
                steps.push(extended);
            }
        }
        let total_weight: u64 = self.sample.rule_weights.iter().map(|&w| u64::from(w)).sum();
        let value_counts = self.explore_steps(&steps, thread_count);
        let cheapest = (0..value_counts.len()).min_by_key(|&index| {
            let remote_weight = u128::from(total_weight - self.get_local_weight(&steps[index]));
            let size = value_counts[index] as u128 * u128::from(count_bits(&steps[index]).pow(2));
            // Cubed, because under edge-lean reduction local firings also suppress remote ones.
            remote_weight.pow(3) * (DOUBLING_LEAF_SIZE + size)
        });
        steps.truncate(cheapest.unwrap_or(0) + 1);
        if 4 * self.get_local_weight(&steps[steps.len() - 1]) < total_weight {
            self.add_varying_units(&mut steps);
            steps.truncate(self.explore_steps(&steps, thread_count).len());
        }
        steps.split_off(1)
    }

    /// Without locality to protect, any varying field makes groups larger and storage denser.
    fn add_varying_units(&mut self, steps: &mut Vec<Vec<u64>>) {
        self.rejected_count = 0;
        let mut units = self.units.clone();
        units.sort_by_key(|(_, entropy)| std::cmp::Reverse(*entropy));
        for (unit, _) in units.iter().filter(|(_, entropy)| *entropy > 0) {
            let mut extended = steps[steps.len() - 1].clone();
            if !touches_unit(&extended, unit) {
                add_unit(&mut extended, unit);
                if self.is_acceptable(&extended) {
                    steps.push(extended);
                }
            }
        }
    }

    /// Estimates the number of leaf values of each step, up to the first that has too many.
    fn explore_steps(&self, steps: &[Vec<u64>], thread_count: usize) -> Vec<usize> {
        let explore = |mask: &Vec<u64>| {
            (self.sample).explore_values(self.model, mask, MAX_EXPLORED_LEAF_COUNT)
        };
        let value_counts = steps.chunks(thread_count).flat_map(|masks| {
            std::thread::scope(|scope| {
                let threads = Vec::from_iter(masks[1..].iter().map(|mask| {
                    let builder = std::thread::Builder::new().stack_size(crate::STACK_SIZE);
                    (builder.spawn_scoped(scope, || explore(mask)), mask)
                }));
                let mut value_counts = vec![explore(&masks[0])];
                value_counts.extend(threads.into_iter().map(|(thread, mask)| {
                    let joined = thread.ok().and_then(|thread| thread.join().ok());
                    joined.unwrap_or_else(|| explore(mask))
                }));
                value_counts
            })
        });
        value_counts
            .take_while(|&count| count <= MAX_EXPLORED_LEAF_COUNT)
            .collect()
    }

    /// Removes the candidate that adds the most local firings per bit, and adds it to `mask`.
    fn take_best_extension(
        &self,
        mask: &[u64],
        candidates: &mut Vec<Vec<u64>>,
    ) -> Option<Vec<u64>> {
        candidates.retain(|candidate| {
            !is_subset(candidate, mask)
                && count_bits(&compute_union(candidate, mask)) <= MAX_LEAF_BITS
        });
        let (weight, entropy) = (self.get_local_weight(mask), self.get_entropy(mask));
        let best = (0..candidates.len()).max_by_key(|&index| {
            let extended = compute_union(&candidates[index], mask);
            let gain = self.get_local_weight(&extended) - weight;
            // Fields that interact with the leaf are correlated with it, so they cost less.
            let penalty = if intersects(&candidates[index], mask) {
                1
            } else {
                2
            };
            1024 * gain / (penalty * (self.get_entropy(&extended) - entropy) + 4)
        })?;
        Some(compute_union(&candidates.swap_remove(best), mask))
    }

    fn get_local_weight(&self, mask: &[u64]) -> u64 {
        let footprints = self.footprints.iter();
        let local = footprints.filter(|(footprint, _)| is_subset(footprint, mask));
        local.map(|(_, weight)| weight).sum()
    }

    fn get_entropy(&self, mask: &[u64]) -> u64 {
        let units = self.units.iter();
        let included = units.filter(|(unit, _)| touches_unit(mask, unit));
        included.map(|(_, entropy)| entropy).sum()
    }

    fn is_acceptable(&mut self, mask: &[u64]) -> bool {
        if count_bits(mask) > MAX_LEAF_BITS || self.rejected_count >= MAX_REJECTED_COUNT {
            return false;
        }
        let state_count = self.sample.get_state_count();
        let core_mask = Vec::from_iter(mask.iter().map(|word| !word));
        let is_acceptable = self.sample.count_values(mask) * MIN_LEAF_REPETITION <= state_count
            && self.sample.count_values(&core_mask) >= MIN_CORE_COUNT.min(state_count / 4);
        self.rejected_count += usize::from(!is_acceptable);
        is_acceptable
    }
}

/// Returns the collision entropy of a field in 1/16 bits. It uses integers only, because members
/// on different processors must derive the same plan.
fn estimate_entropy(sample: &Sample, field: &Field) -> u64 {
    let mut counts = [0_u64; 256];
    for state in sample.iterate_states().step_by(8) {
        counts[usize::from(field.get_code(state) as u8)] += 1;
    }
    let total: u64 = counts.iter().sum();
    let collisions: u64 = counts.iter().map(|count| count * count).sum();
    // The inverse collision probability with 4 fractional bits, and its interpolated logarithm.
    let perplexity = (16 * total * total / collisions.max(1)).max(16);
    let exponent = perplexity.ilog2() - 4;
    16 * u64::from(exponent) + (perplexity >> exponent) - 16
}
