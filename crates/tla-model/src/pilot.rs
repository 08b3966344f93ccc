//! Looks for unsampled values by random walks on decision trees, which are about ten times as fast
//! as those of the sampler. The result is deterministic.

use fleetcheck_model::{Expansion, Transition};
use fleetcheck_tla::State;

use crate::layout::Dictionary;
use crate::machine::Machine;
use crate::value::export_value;

const EXPANSION_COUNT: usize = 1 << 16;
const MAX_STEP_COUNT: u64 = 1 << 22;
const MAX_WALK_LENGTH: usize = 128;
const MAX_FINDING_COUNT: usize = 1 << 11;

fn measure_dictionaries(machine: &mut Machine) -> usize {
    machine
        .get_codec()
        .dictionaries
        .iter()
        .map(Dictionary::count_bytes)
        .sum()
}

/// Returns states with escaped values, each with whether the first half of the walks found it.
/// Returns `None` if there are too many, a rule fails, or the walks are too slow.
pub fn find_unsampled_states(
    mut machine: Machine,
    start_states: &[&[u64]],
) -> Option<Vec<(State, bool)>> {
    machine.runner.evaluator.step_limit = machine.runner.evaluator.step_count + MAX_STEP_COUNT;
    let (mut random, mut expansion) = (fastrand::Rng::with_seed(0), Expansion::default());
    let (mut findings, mut state, mut weights) = (Vec::new(), Vec::new(), Vec::new());
    let (mut remaining_length, mut dictionary_bytes) = (0, 0);
    for expansion_index in 0..EXPANSION_COUNT {
        if remaining_length == 0 {
            state = random.choice(start_states)?.to_vec();
            weights = (machine
                .runner
                .tasks
                .rules
                .clone()
                .map(|_| 1u64 << (20 + random.u32(0..5))))
            .collect();
            remaining_length = MAX_WALK_LENGTH;
        }
        expansion.reset(state.len());
        machine.load_state(&state, false);
        for rule in 0..weights.len() as u32 {
            machine.fire_rule(Transition { source: 0, rule }, &mut expansion);
        }
        if !expansion.failures.is_empty() || findings.len() > MAX_FINDING_COUNT {
            return None;
        }
        let successors = expansion.get_successors().chunks(state.len());
        if dictionary_bytes != measure_dictionaries(&mut machine) {
            dictionary_bytes = measure_dictionaries(&mut machine);
            for successor in successors.clone() {
                let values = machine.decode_state(successor);
                let values = values
                    .into_iter()
                    .map(|value| export_value(&machine.get_codec().store, value));
                findings.push((values.collect(), expansion_index < EXPANSION_COUNT / 2));
            }
        }
        let steps = successors
            .zip(expansion.get_transitions())
            .filter(|step| step.0 != state);
        match steps.max_by_key(|step| random.u64(..weights[step.1.rule as usize])) {
            Some((successor, _)) => {
                state.copy_from_slice(successor);
                remaining_length -= 1;
            }
            None => remaining_length = 0,
        }
    }
    Some(findings)
}
