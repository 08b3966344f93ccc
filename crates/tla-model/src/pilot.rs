//! Looks for the values that sampling has missed, by a search for [novel](crate::novelty) states.

use fleetcheck_model::{Expander, Expansion};
use fleetcheck_tla::State;
use rustc_hash::FxHashSet;

use crate::fault::Fault;
use crate::layout::{Codec, ShapeKind};
use crate::model::TlaExpander;
use crate::novelty::Frontier;
use crate::value::{Value, export_value};

const BATCH_LENGTH: usize = 32;
/// Bound on the encoded size of the findings.
const MAX_FINDING_WORDS: usize = 1 << 16;
/// The search runs for this fraction of its budget, and this many times as long as its last finding took.
const QUIET_FACTOR: usize = 8;
/// A set that gains more records than this after that fraction will keep gaining some.
const MAX_LATE_RECORD_COUNT: usize = 3;
/// Values that are more frequent than this until the end cannot be predicted.
const MIN_EXPANSIONS_PER_VALUE: usize = 256;

#[derive(Default)]
pub struct Findings {
    /// Together they have every value that was met, and that the layout lacks.
    pub states: Vec<State>,
    /// The budget has ended soon after a finding, or some successors did not fit the layout at all.
    pub is_partial: bool,
}

/// What the layout lacks, each with the dictionary of its slot.
#[derive(Default)]
struct LateValues {
    values: FxHashSet<(usize, Value)>,
    /// How many of them are functions that are elements of sets, such as messages.
    record_count: usize,
}

/// Expands about `budget` states at most. Returns `None` if a step fails, or if new values keep
/// appearing.
pub fn find_values(
    expander: &mut TlaExpander,
    seeds: &[Vec<u64>],
    budget: usize,
) -> Option<Findings> {
    let codec = expander.get_machine().get_codec();
    let (mut frontier, word_count) = (Frontier::new(&codec.layout), codec.layout.word_count);
    for seed in seeds {
        frontier.push_state(codec, seed, true);
    }
    let (mut findings, mut late) = (Findings::default(), LateValues::default());
    let (mut states, mut expansion) = (Vec::new(), Expansion::default());
    let (mut time, mut last_finding_time) = (0, 0);
    while time < budget.min(budget / QUIET_FACTOR + QUIET_FACTOR * last_finding_time)
        && let state_count @ 1.. = frontier.pop_states(BATCH_LENGTH, &mut states)
    {
        time += state_count;
        expander.expand_states(&states, None, &mut expansion, &mut []);
        for &(_, failure) in &expansion.failures {
            (failure == Fault::Overflow as u32).then_some(())?;
            findings.is_partial = true;
        }
        let (machine, mut source) = (expander.get_machine(), None);
        let successors = expansion.get_successors().chunks(word_count);
        for (successor, transition) in successors.zip(expansion.get_transitions()) {
            if source.replace(transition.source) != Some(transition.source) {
                let state = &states[transition.source as usize * word_count..][..word_count];
                frontier.set_source(machine.get_codec(), state);
            }
            if frontier.push_state(machine.get_codec(), successor, false) {
                let values = machine.decode_state(successor);
                let codec = machine.get_codec();
                if late.add_state(codec, &values) {
                    findings.states.push(
                        values
                            .iter()
                            .map(|&it| export_value(&codec.store, it))
                            .collect(),
                    );
                    last_finding_time = time;
                }
            }
        }
        if time < budget / QUIET_FACTOR {
            late.record_count = 0;
        }
        if findings.states.len() * word_count > MAX_FINDING_WORDS
            || late.record_count > MAX_LATE_RECORD_COUNT
        {
            return None;
        }
    }
    let is_still_finding = 2 * last_finding_time > time;
    if is_still_finding && late.values.len() * MIN_EXPANSIONS_PER_VALUE > time {
        return None;
    }
    findings.is_partial |= is_still_finding && time >= budget;
    tracing::debug!(
        time,
        last_finding_time,
        value_count = late.values.len(),
        findings.is_partial,
        "ran a pilot"
    );
    Some(findings)
}

impl LateValues {
    /// Returns whether the variables with `values` add something.
    fn add_state(&mut self, codec: &Codec, values: &[Value]) -> bool {
        let known_count = self.values.len();
        (codec.layout.roots.iter().zip(values))
            .for_each(|(&shape, &value)| self.add_value(codec, shape, value));
        self.values.len() > known_count
    }

    fn add_value(&mut self, codec: &Codec, shape: usize, value: Value) {
        let (shape, store) = (&codec.layout.shapes[shape], &codec.store);
        let get_dictionary = || codec.layout.slots[shape.slots.end - 1].dictionary;
        match &shape.kind {
            ShapeKind::Function { children, .. } => (children.iter().zip(store.get_items(value)))
                .for_each(|(&child, &item)| self.add_value(codec, child, item)),
            ShapeKind::Set { universe, .. } if *universe != Value::EMPTY_SET => {
                for &element in store.get_items(value) {
                    let is_new = store.find_element(*universe, element).is_none()
                        && self.values.insert((get_dictionary(), element));
                    self.record_count += usize::from(is_new && store.get_domain(element).is_ok());
                }
            }
            _ => {
                let dictionary = &codec.dictionaries[get_dictionary()];
                if dictionary
                    .find_code(value)
                    .is_none_or(|code| code >= dictionary.size)
                {
                    self.values.insert((get_dictionary(), value));
                }
            }
        }
    }
}
