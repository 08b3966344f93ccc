//! Detects a search that ends too soon to repay a pilot or more sampling.

use fleetcheck_model::{Expansion, FailureId};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::fault::Fault;
use crate::machine::Machine;

const BATCH_LENGTH: usize = 64;
/// Bound on the words of the queued states.
const MAX_QUEUE_WORDS: usize = 1 << 20;

/// Returns whether a breadth-first search from the concatenated `start_states` ends without an
/// overflow before it has more than `max_state_count` states. That selects only a layout, so states
/// are compared by their hashes.
pub fn is_search_short(
    machine: &mut Machine,
    start_states: &[u64],
    word_count: usize,
    max_state_count: usize,
) -> bool {
    let (mut visited, mut queue) = (FxHashSet::default(), Vec::new());
    let mut enqueue_states = |states: &[u64], queue: &mut Vec<u64>| {
        let is_new = |state: &&[u64]| visited.insert(xxh3_64(bytemuck::cast_slice(state)));
        queue.extend(states.chunks(word_count).filter(is_new).flatten());
    };
    enqueue_states(start_states, &mut queue);
    let (mut start, mut expansion) = (0, Expansion::default());
    while start < queue.len() {
        if queue.len() > MAX_QUEUE_WORDS.min(max_state_count * word_count) {
            return false;
        }
        let states = &queue[start..queue.len().min(start + BATCH_LENGTH * word_count)];
        start += states.len();
        machine.load_states(states);
        let are_invariants_true = machine.check_invariants();
        expansion.reset(word_count);
        machine.fire_rules(&mut expansion, true);
        if !are_invariants_true || !expansion.failures.is_empty() {
            return machine.runner.evaluator.check_stop().is_ok()
                && (expansion.failures.iter()).all(|it| it.1 != Fault::Overflow as FailureId);
        }
        enqueue_states(expansion.get_successors(), &mut queue);
    }
    true
}
