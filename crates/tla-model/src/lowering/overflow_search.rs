//! Looks for the states that overflow a closed layout, by a search for [novel](crate::learning::novelty) states.

use fleetcheck_model::{Expander, Expansion};
use fleetcheck_tla::State;

use crate::expansion::model::TlaExpander;
use crate::fault::Fault;
use crate::learning::novelty::Frontier;
use crate::value::export_value;

const BATCH_LENGTH: usize = 32;
/// The search ends after this many overflows, or this many times as late as the first.
const MAX_OVERFLOW_COUNT: usize = 256;
const TIME_FACTOR: usize = 2;
/// It expands this fraction of its budget, and `TIME_FACTOR` times what its last new atom took.
const QUIET_FACTOR: usize = 8;
/// Bound on the encoded size of `Findings::novel_states`.
const MAX_NOVEL_WORDS: usize = 1 << 15;
/// A formula may read all of a bag with at most this many cells.
const MAX_WHOLE_BAG_CELL_COUNT: usize = 4;

pub struct Findings {
    /// Some successor of each does not fit the layout.
    pub overflowing_states: Vec<State>,
    /// Together they have the codes that were met.
    pub novel_states: Vec<State>,
    pub expansion_count: usize,
    /// The evaluator has reached its step limit.
    pub is_cut_off: bool,
    /// Names a formula whose tree would need a path for each of the many values of a bag.
    pub bag_obstacle: Option<String>,
}

/// Expands about `budget` states at most. Returns `None` if a step reaches a limit, or a rule that
/// only sets have fails.
pub fn find_overflows(
    expander: &mut TlaExpander,
    seeds: &[Vec<u64>],
    budget: usize,
) -> Option<Findings> {
    let layout = expander.get_machine().get_codec().layout.clone();
    let (mut frontier, word_count) = (Frontier::new(layout.clone()), layout.word_count);
    for seed in seeds {
        frontier.push_state(seed, true);
    }
    let declared_count = expander.get_machine().runner.tasks.excluded_rules.start;
    let (mut overflowing, mut novel) = (Vec::<u64>::new(), Vec::<u64>::new());
    let (mut states, mut expansion) = (Vec::new(), Expansion::default());
    let (mut time, mut last_atom_time, mut end_time) = (0, 0, budget);
    let mut is_cut_off = false;
    while time < end_time.min(budget / QUIET_FACTOR + TIME_FACTOR * last_atom_time)
        && overflowing.len() < MAX_OVERFLOW_COUNT * word_count
        && let state_count @ 1.. = frontier.pop_states(BATCH_LENGTH, &mut states)
    {
        time += state_count;
        expander.expand_states(&states, None, &mut expansion, &mut []);
        is_cut_off = (expansion.failures.iter()).any(|it| it.1 == Fault::Stopped as u32);
        if is_cut_off {
            break;
        }
        let get_state = |index: u32| &states[index as usize * word_count..][..word_count];
        for &(transition, failure) in &expansion.failures {
            match Fault::OUTCOMES[failure as usize] {
                Fault::Overflow => {}
                // Sets may be the only way to reach such a violation.
                Fault::Evaluation | Fault::Refuted
                    if (transition.rule as usize) < declared_count =>
                {
                    continue;
                }
                _ => return None,
            }
            overflowing.extend(get_state(transition.source));
            end_time = end_time.min((TIME_FACTOR * time).max(budget / QUIET_FACTOR));
        }
        let (successors, mut source) = (expansion.get_successors().chunks(word_count), None);
        for (successor, transition) in successors.zip(expansion.get_transitions()) {
            if source.replace(transition.source) != Some(transition.source) {
                frontier.set_source(get_state(transition.source));
            }
            if frontier.push_state(successor, false) && novel.len() < MAX_NOVEL_WORDS {
                novel.extend(successor);
                last_atom_time = time;
            }
        }
    }
    // The search has evaluated the invariants only in excluded successors.
    for state in novel.chunks(word_count).filter(|_| layout.has_bags) {
        _ = expander.check_state(state, &mut []);
    }
    let [overflowing_states, novel_states] = [overflowing, novel].map(|states| {
        let machine = expander.get_machine();
        let export_state = |state| {
            let values = machine.decode_state(state).into_iter();
            values
                .map(|it| export_value(&machine.get_codec().store, it))
                .collect()
        };
        Vec::from_iter(states.chunks(word_count).map(export_state))
    });
    let (overflow_count, slot_count) = (overflowing_states.len(), layout.count_slots());
    tracing::debug!(
        time,
        last_atom_time,
        overflow_count,
        slot_count,
        "ran an overflow search"
    );
    let runner = &expander.get_machine().runner;
    let mut reads = runner.whole_bag_readers.iter();
    let read = reads.find(|it| layout.shapes[*it.0].slots.len() > MAX_WHOLE_BAG_CELL_COUNT);
    let bag_obstacle = read.map(|(&shape, &task)| {
        let label = runner.tasks.profile.get_task_label(task);
        let cell_name = &layout.slot_names[layout.shapes[shape].slots.start];
        let name = cell_name.split('[').next().unwrap_or_default();
        format!("{label} needs all entries of `{name}` at once, as a fold or a comparison does")
    });
    Some(Findings {
        bag_obstacle,
        overflowing_states,
        novel_states,
        expansion_count: time,
        is_cut_off,
    })
}
