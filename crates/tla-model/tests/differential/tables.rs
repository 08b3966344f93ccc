//! Compares an expander whose tables grow over a search with new ones, which have no entries.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use fleetcheck_model::{Expander, Expansion, FailureId, Instance, Model, Outcome};
use fleetcheck_tla_model::{LoweringOptions, PLANTED_FAULT, PlantedFault, lower_specification};
use itertools::Itertools;

use crate::load_specification;

const MAX_BATCH_LENGTH: usize = 40;
const OVERFLOW_FAILURE: FailureId = 1;

thread_local! {
    /// The successors that were dropped for one with a lesser origin.
    pub static DROPPED_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

#[derive(Debug, Default, PartialEq)]
struct Firings {
    /// Each with its rule.
    successors: Vec<(u32, Vec<u64>)>,
    pruned_rules: Vec<u32>,
    failures: Vec<(u32, FailureId)>,
}

fn expand_batch(
    model: &dyn Model,
    expander: &mut dyn Expander,
    states: &[Vec<u64>],
    omits_repeats: bool,
) -> Vec<Firings> {
    let (description, mut expansion) = (model.get_description(), Expansion::default());
    match omits_repeats {
        true => expander.expand_without_repeats(&states.concat(), &mut expansion, &mut []),
        false => expander.expand_states(&states.concat(), None, &mut expansion, &mut []),
    }
    let mut lists = states.iter().map(|_| Firings::default()).collect_vec();
    let successors = expansion.get_successors().chunks(description.word_count);
    for (step, successor) in expansion.get_transitions().iter().zip(successors) {
        (lists[step.source as usize].successors).push((step.rule, successor.to_vec()));
    }
    for step in expansion.pruned.iter().sorted() {
        lists[step.source as usize].pruned_rules.push(step.rule);
    }
    for (step, failure) in expansion.failures.iter().sorted() {
        (lists[step.source as usize].failures).push((step.rule, *failure));
    }
    if description.key_word_count.is_none() {
        lists.iter_mut().for_each(|list| list.successors.sort());
    }
    lists
}

/// Returns whether `reduced` lacks only successors of `full` that equal `state` or an earlier one.
fn has_all_new_successors(state: &[u64], full: &Firings, reduced: &Firings) -> bool {
    let list_new = |firings: &Firings| {
        let successors = firings.successors.iter().map(|step| step.1.clone());
        successors.filter(|it| it != state).unique().collect_vec()
    };
    list_new(full) == list_new(reduced) && full.failures.is_empty() == reduced.failures.is_empty()
}

/// Returns whether the labels of the steps of a batch are those of each step by itself.
fn compare_labels(model: &dyn Model, expander: &mut dyn Expander, states: &[Vec<u64>]) -> bool {
    let (description, mut expansion) = (model.get_description(), Expansion::default());
    let length = description.step_predicate_count.div_ceil(64);
    if length == 0 {
        return true;
    }
    expander.expand_states(&states.concat(), None, &mut expansion, &mut []);
    let mut labels = vec![0; length * expansion.get_transitions().len()];
    let failures = expander.label_steps(&states.concat(), &expansion, &mut labels);
    let successors = expansion.get_successors().chunks(description.word_count);
    let steps = itertools::izip!(
        expansion.get_transitions(),
        successors,
        labels.chunks(length)
    );
    steps
        .enumerate()
        .all(|(index, (transition, successor, actual))| {
            let (state, mut expected) = (&states[transition.source as usize], vec![0; length]);
            state == successor
                || expander
                    .label_step(state, successor, &mut expected)
                    .is_err()
                || expected == actual && failures.iter().all(|failure| failure.0 != index)
        })
}

/// Returns whether each key keeps its least origin, and each rule its count, if the `states` have random numbers.
fn compare_origins(
    model: &dyn Model,
    expander: &mut dyn Expander,
    states: &[Vec<u64>],
    random: &mut fastrand::Rng,
) -> bool {
    let (description, mut expansion) = (model.get_description(), Expansion::default());
    let Some(key_length) = description.key_word_count else {
        return true;
    };
    let numbers = states.iter().map(|_| random.u64(..)).collect_vec();
    let describe = |expansion: &Expansion| {
        let successors = expansion.get_successors().chunks(description.word_count);
        let steps = itertools::izip!(
            expansion.get_transitions(),
            &expansion.successor_indexes,
            successors
        );
        let origins = steps.map(|(step, &index, state)| {
            (
                state[..key_length].to_vec(),
                (numbers[step.source as usize], index, state.to_vec()),
            )
        });
        let rules = expansion
            .get_transitions()
            .iter()
            .map(|it| (it.rule as usize, 1));
        let counts = rules.chain(expansion.skipped_counts.iter().copied());
        let failures = expansion.failures.iter().copied().sorted().collect_vec();
        (
            origins.into_grouping_map().min(),
            counts.into_grouping_map().sum(),
            expansion.successor_counts.clone(),
            failures,
        )
    };
    expander.expand_without_repeats(&states.concat(), &mut expansion, &mut []);
    // An overflow restarts the search, unless the successor is dropped before it is encoded.
    let overflows = (expansion.failures.iter()).filter(|failure| failure.1 == OVERFLOW_FAILURE);
    let sources = overflows.map(|it| it.0.source as usize).collect_vec();
    if !sources.is_empty() {
        let others = (0..states.len()).filter(|index| !sources.contains(index));
        let others = others.map(|index| states[index].clone()).collect_vec();
        return compare_origins(model, expander, &others, random);
    }
    expansion.index_successors(states.len());
    let (expected, full_count) = (describe(&expansion), expansion.get_transitions().len());
    expander.expand_numbered_states(&states.concat(), &numbers, &mut expansion, &mut []);
    DROPPED_COUNT.set(DROPPED_COUNT.get() + full_count - expansion.get_transitions().len());
    describe(&expansion) == expected
}

/// Returns whether `states`, and then only some of them, have the checksums that a new expander computes.
fn compare_checksums(
    model: &Arc<dyn Model>,
    expander: &mut dyn Expander,
    states: &[Vec<u64>],
) -> bool {
    let Some(key_length) = model.get_description().key_word_count else {
        return true;
    };
    let keys = states
        .iter()
        .flat_map(|it| &it[..key_length])
        .copied()
        .collect_vec();
    expander.check_batch(&states.concat());
    [&keys[..], &keys[states.len() / 2 * key_length..]]
        .into_iter()
        .all(|keys| {
            let fault = PLANTED_FAULT.take();
            let expected = model.clone().create_expander().compute_checksum(keys);
            PLANTED_FAULT.set(fault);
            expander.compute_checksum(keys) == expected
        })
}

/// Returns whether the expanders agree on the first `state_count` states of a search.
pub fn compare_tables(model: &Arc<dyn Model>, state_count: usize) -> bool {
    let description = model.get_description();
    let start_states = (0..description.start_states.len()).filter_map(|index| {
        let mut state = vec![0; description.word_count];
        (model.run_start_state(index, &mut state, &mut []) == Outcome::Fired).then_some(state)
    });
    let (mut pending, mut known) = (VecDeque::from_iter(start_states), HashSet::new());
    let (mut expander, mut random) = (model.clone().create_expander(), fastrand::Rng::with_seed(0));
    let mut expanded_count = 0;
    while !pending.is_empty() && expanded_count < state_count {
        let length = random.usize(1..=MAX_BATCH_LENGTH).min(pending.len());
        let (states, mut are_all_safe) = (pending.drain(..length).collect_vec(), true);
        expanded_count += length;
        let is_batch_safe = expander.check_batch(&states.concat());
        let omits_repeats = length % 2 == 0;
        let batch_firings = expand_batch(&**model, &mut *expander, &states, omits_repeats);
        for (state, actual) in states.chunks(1).zip(batch_firings) {
            let mut new_expander = model.clone().create_expander();
            let full = expand_batch(&**model, &mut *new_expander, state, false).remove(0);
            let expected = expand_batch(&**model, &mut *new_expander, state, omits_repeats);
            are_all_safe &= new_expander.check_batch(&state[0]);
            if expected[0] != actual || !has_all_new_successors(&state[0], &full, &actual) {
                println!("expected {expected:x?}, or {full:x?} with repeats, got {actual:x?}");
                return false;
            }
            let successors = actual
                .successors
                .into_iter()
                .map(|(_, successor)| successor);
            pending.extend(successors.filter(|successor| known.insert(successor.clone())));
        }
        if is_batch_safe != are_all_safe
            || !compare_origins(&**model, &mut *expander, &states, &mut random)
            || !compare_checksums(model, &mut *expander, &states)
            || !compare_labels(&**model, &mut *expander, &states)
        {
            return false;
        }
    }
    true
}

/// The sample is so small that most values get local codes, and rows widen several times.
fn compare_messages(config: &str, miss_window: Option<u64>) -> bool {
    let config = format!("CONSTANT P = {{a, b, c}} {config}");
    let options = LoweringOptions {
        uses_symmetry: true,
        checks_liveness: true,
        sampling_steps: Some(if config.contains(MIXED) { 50 } else { 3_000 }),
        miss_window,
        skips_overflow_search: true,
        ..LoweringOptions::default()
    };
    let specification = load_specification(include_str!("Messages.tla"), &config);
    let lowered = lower_specification(&specification, &options, &|_| Instance::default());
    compare_tables(&lowered.unwrap().get_model(), 2_000)
}

const BOUNDED: &str = "INIT Init NEXT Next INVARIANT Invariant CONSTRAINT Bound";
/// Some messages are incomparable with later ones.
const MIXED: &str = "INIT Init NEXT MixedNext";
/// Its fairness has actions that are no rules, and one that assigns only some variables.
const FAIR: &str = "SPECIFICATION FairSpec PROPERTY Drains CONSTRAINT Bound";

#[test]
fn tables_agree_with_evaluation_without_avx512() {
    fleetcheck_flat::ALLOWS_AVX512.set(false);
    tables_agree_with_evaluation_on_message_sets();
    crate::compare_random_specifications(0..90);
    fleetcheck_flat::ALLOWS_AVX512.set(true);
}

#[test]
fn tables_agree_with_evaluation_on_message_sets() {
    let reduced = format!("{BOUNDED} SYMMETRY Symmetry VIEW View ACTION_CONSTRAINT StepBound");
    for config in [BOUNDED, MIXED, FAIR, &reduced] {
        for miss_window in [None, Some(16), Some(200)] {
            assert!(
                compare_messages(config, miss_window),
                "{config}, {miss_window:?}"
            );
        }
    }
}

#[test]
fn planted_faults_in_tables_and_filters_are_caught() {
    for (fault, config) in [
        (PlantedFault::StaleEntry, MIXED),
        (PlantedFault::MissingRead, BOUNDED),
        (
            PlantedFault::IgnoredNumber,
            &format!("{BOUNDED} SYMMETRY Symmetry"),
        ),
    ] {
        PLANTED_FAULT.set(Some(fault));
        assert!(!compare_messages(config, None), "{fault:?}");
    }
    PLANTED_FAULT.set(None);
}

#[test]
fn planted_faults_in_the_rows_of_a_checksum_are_caught_by_random_specifications() {
    for fault in [PlantedFault::MissingKeyRow, PlantedFault::HiddenKeyRows] {
        PLANTED_FAULT.set(Some(fault));
        let result = std::panic::catch_unwind(|| crate::compare_random_specifications(0..90));
        PLANTED_FAULT.set(None);
        assert!(result.is_err(), "{fault:?}");
    }
}

#[test]
fn a_planted_unchecked_excluded_successor_is_caught_by_random_specifications() {
    PLANTED_FAULT.set(Some(PlantedFault::KeptViolation));
    let result = std::panic::catch_unwind(|| crate::compare_random_specifications(0..90));
    PLANTED_FAULT.set(None);
    assert!(result.is_err());
}
