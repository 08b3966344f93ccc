//! Chooses the core: a key if the model has one, and otherwise some of the order's top fields.
//!
//! On one member the work hardly depends on this. More cores divide it among more threads, but each
//! visit of a core has a cost of its own.

use itertools::Itertools;
use rustc_hash::FxHashSet;

use super::key::KeyStep;
use super::probe::Probe;
use crate::plan::FieldParts;
use crate::store::mix_bits;
use crate::{Plan, SymbolicModel};

/// Walks see few values, so a prefix for more threads can have billions of them.
const MAX_PREFIX_THREAD_COUNT: usize = 32;
/// Without a core, a search is one closure, which shows no progress and gives no sample for a tuning.
const MIN_PREFIX_VALUE_COUNT: usize = 3;
/// A search waits for about this many mean slices, one after another.
const SERIAL_SLICE_COUNT: f64 = 8.0;
/// Further threads count half, since a diagram does not show the residual rules that each core repeats.
const MAX_EFFICIENT_THREAD_COUNT: usize = 24;
/// A key must make at least this many members faster than one.
const MIN_KEY_MEMBER_COUNT: usize = 16;

/// Returns the fields of the key that suits `thread_count` threads, if one divides the states of `probe` and `states` well.
pub fn select_key(
    probe: &mut Probe,
    states: &[&[u64]],
    thread_count: Option<usize>,
) -> Option<Vec<u32>> {
    let thread_count = thread_count?;
    let estimate_time = |step: &KeyStep, count: usize| {
        step.duplication / count as f64 + SERIAL_SLICE_COUNT * step.slice_share
    };
    let member_count = thread_count.max(MIN_KEY_MEMBER_COUNT);
    let steps = probe.rank_key_fields(states, 0.1 / SERIAL_SLICE_COUNT / member_count as f64);
    tracing::debug!(?steps, "ranked the fields of a key");
    (steps.iter()).find(|step| estimate_time(step, member_count) < 1.0)?;
    let thread_count = thread_count.min(thread_count.midpoint(MAX_EFFICIENT_THREAD_COUNT));
    let times = steps.iter().map(|step| estimate_time(step, thread_count));
    let last = times.position_min_by(f64::total_cmp)?;
    Some(steps[..=last].iter().map(|step| step.field).collect())
}

/// Returns `plan` with the shortest core that has enough distinct values in the `sample`.
pub fn split_core(
    model: &SymbolicModel,
    plan: &Plan,
    sample: &[Vec<u64>],
    thread_count: usize,
) -> Plan {
    let share = 0.008 + 0.052 * (thread_count.clamp(1, MAX_PREFIX_THREAD_COUNT) as f64).log2();
    let target =
        ((share * sample.len() as f64) as usize).max(MIN_PREFIX_VALUE_COUNT.min(sample.len() / 4));
    let mut hashes = vec![0; sample.len()];
    let mut layers = plan.layers.clone();
    let (mut split, parts) = (None, FieldParts::new(model, &layers));
    'search: for (index, layer) in layers.iter().enumerate() {
        for (position, &field) in layer.iter().enumerate() {
            split = Some((index, position));
            if FxHashSet::from_iter(&hashes).len() >= target || !parts.is_whole(field) {
                break 'search;
            }
            for (hash, state) in hashes.iter_mut().zip(sample) {
                *hash = mix_bits(*hash ^ model.fields[field as usize].get_code(state));
            }
        }
    }
    let (mut core_layer_count, position) = split.unwrap_or_default();
    if position > 0 {
        let lower = layers[core_layer_count].split_off(position);
        core_layer_count += 1;
        layers.insert(core_layer_count, lower);
    }
    Plan {
        layers,
        core_layer_count,
        has_key: false,
    }
}
