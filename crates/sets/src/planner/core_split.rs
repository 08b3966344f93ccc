//! Chooses how many of a plan's top fields form the core.
//!
//! The work on sets hardly depends on this. More cores divide it among more threads and members,
//! but each visit of a core has a cost of its own.

use rustc_hash::FxHashSet;

use crate::store::mix_bits;
use crate::{Plan, SymbolicModel};

/// Returns `plan` with the shortest core that has enough distinct values in the `sample`.
pub fn split_core(
    model: &SymbolicModel,
    plan: &Plan,
    sample: &[Vec<u64>],
    thread_count: usize,
) -> Plan {
    let share = 0.008 + 0.052 * (thread_count.max(1) as f64).log2();
    let target = (share.min(0.7) * sample.len() as f64) as usize;
    let mut hashes = vec![0; sample.len()];
    let mut layers = plan.layers.clone();
    let mut split = None;
    'search: for (index, layer) in layers.iter().enumerate() {
        for (position, &field) in layer.iter().enumerate() {
            split = Some((index, position));
            if FxHashSet::from_iter(&hashes).len() >= target {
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
    }
}
