//! Looks for the values that sampling has missed, by a deterministic search on decision trees.
//!
//! Only a step that extends a tree can write a new value. So the search returns to the states
//! around such steps, and follows a new value at once.

use fleetcheck_model::Expansion;
use fleetcheck_tla::State;
use rustc_hash::FxHashSet;

use crate::fault::Fault;
use crate::layout::{Codec, ShapeKind};
use crate::machine::Machine;
use crate::value::{Value, export_value};

/// The pilot ends after this many expansions without a value that the layout lacks.
const QUIET_EXPANSION_COUNT: usize = 1 << 15;
const MAX_EXPANSION_COUNT: usize = 1 << 16;
/// In evaluated nodes.
const MAX_STEP_COUNT: u64 = 1 << 22;
const MAX_WALK_LENGTH: usize = 64;
const MAX_FINDING_COUNT: usize = 1 << 12;

pub struct Findings {
    /// Together they have every value that was met, and that the layout lacks.
    pub states: Vec<State>,
    /// A successor has such a value, or did not fit the layout at all.
    pub has_escape: bool,
}

struct Pilot {
    machine: Machine,
    random: fastrand::Rng,
    expansion: Expansion,
    /// The values and elements that the layout lacks, each with the dictionary of its slot.
    known_values: FxHashSet<(usize, Value)>,
    findings: Findings,
    /// The states at which walks begin.
    corpus: Vec<Vec<u64>>,
    /// Those of them that had a new value first.
    novel_states: Vec<Vec<u64>>,
    /// The successors of steps that extended a tree.
    pending: Vec<Vec<u64>>,
    expansion_count: usize,
    last_finding_time: usize,
}

/// Returns `None` if new values keep appearing, or if the search meets a violation. `effort`
/// multiplies the budgets.
pub fn find_values(machine: Machine, seeds: Vec<Vec<u64>>, effort: usize) -> Option<Findings> {
    let mut pilot = Pilot {
        machine,
        random: fastrand::Rng::with_seed(0),
        expansion: Expansion::default(),
        known_values: FxHashSet::default(),
        findings: Findings {
            states: Vec::new(),
            has_escape: false,
        },
        corpus: seeds.clone(),
        novel_states: seeds,
        pending: Vec::new(),
        expansion_count: 0,
        last_finding_time: 0,
    };
    let evaluator = &mut pilot.machine.runner.evaluator;
    evaluator.step_limit = evaluator.step_count + MAX_STEP_COUNT * effort as u64;
    let is_complete = pilot.search_values(effort).is_some();
    tracing::debug!(
        is_complete,
        pilot.expansion_count,
        pilot.last_finding_time,
        pilot.findings.has_escape,
        value_count = pilot.known_values.len(),
        corpus_size = pilot.corpus.len(),
        "ran a pilot"
    );
    is_complete.then_some(pilot.findings)
}

impl Pilot {
    fn search_values(&mut self, effort: usize) -> Option<()> {
        while self.expansion_count
            < (MAX_EXPANSION_COUNT * effort)
                .min(self.last_finding_time + QUIET_EXPANSION_COUNT * effort)
        {
            match self.pending.pop() {
                Some(state) => self.expand_state(&state)?,
                None => self.run_walk()?,
            }
            if self.findings.states.len() > MAX_FINDING_COUNT * effort {
                return None;
            }
        }
        Some(())
    }

    /// Each walk weights the rules differently, so that some avoid those that end a protocol early.
    fn run_walk(&mut self) -> Option<()> {
        let states = [&self.corpus, &self.novel_states][self.random.usize(..2)];
        let mut state = self.random.choice(states)?.clone();
        let rules = self.machine.runner.tasks.rules.clone();
        let weights = Vec::from_iter(rules.map(|_| 1u64 << (20 + self.random.u32(0..5))));
        for _ in 0..MAX_WALK_LENGTH >> self.random.u32(0..4) {
            self.expand_state(&state)?;
            let successors = self.expansion.get_successors().chunks(state.len());
            let steps = successors
                .zip(self.expansion.get_transitions())
                .filter(|step| step.0 != state);
            match steps.max_by_key(|step| self.random.u64(..weights[step.1.rule as usize])) {
                Some((successor, _)) => state.copy_from_slice(successor),
                None => break,
            }
        }
        Some(())
    }

    fn expand_state(&mut self, state: &[u64]) -> Option<()> {
        self.expansion_count += 1;
        self.expansion.reset(state.len());
        self.machine.load_states(state);
        let first_pending = self.pending.len();
        for rule in self.machine.runner.tasks.rules.clone() {
            let first_step = self.machine.runner.evaluator.step_count;
            let first_word = self.expansion.get_successors().len();
            self.machine.fire_rule(rule, &mut self.expansion);
            if self.machine.runner.evaluator.step_count != first_step {
                let successors = self.expansion.get_successors()[first_word..].chunks(state.len());
                self.pending.extend(successors.map(<[u64]>::to_vec));
            }
        }
        for &(_, failure) in &self.expansion.failures {
            (failure == Fault::Overflow as u32).then_some(())?;
            self.findings.has_escape = true;
        }
        for index in first_pending..self.pending.len() {
            let successor = self.pending[index].clone();
            self.record_values(&successor);
            self.corpus.push(successor);
        }
        Some(())
    }

    fn record_values(&mut self, state: &[u64]) {
        let values = self.machine.decode_state(state);
        let (codec, known_count) = (&*self.machine.get_codec(), self.known_values.len());
        for (&shape, &value) in codec.layout.roots.iter().zip(&values) {
            collect_values(codec, shape, value, &mut self.known_values);
        }
        if self.known_values.len() > known_count {
            self.last_finding_time = self.expansion_count;
            self.findings.has_escape = true;
            self.novel_states.push(state.to_vec());
            let state = values
                .iter()
                .map(|&value| export_value(&codec.store, value));
            self.findings.states.push(state.collect());
        }
    }
}

fn collect_values(
    codec: &Codec,
    shape: usize,
    value: Value,
    values: &mut FxHashSet<(usize, Value)>,
) {
    let shape = &codec.layout.shapes[shape];
    let get_dictionary = || codec.layout.slots[shape.slots.end - 1].dictionary;
    match &shape.kind {
        ShapeKind::Function { children, .. } => (children.iter().zip(codec.store.get_items(value)))
            .for_each(|(&child, &item)| collect_values(codec, child, item, values)),
        ShapeKind::Set { universe, .. } if *universe != Value::EMPTY_SET => {
            let elements = codec.store.get_items(value).iter();
            let unflagged =
                elements.filter(|&&it| codec.store.find_element(*universe, it).is_none());
            values.extend(unflagged.map(|&it| (get_dictionary(), it)));
        }
        _ => {
            let dictionary = &codec.dictionaries[get_dictionary()];
            if dictionary
                .find_code(value)
                .is_none_or(|code| code >= dictionary.size)
            {
                values.insert((get_dictionary(), value));
            }
        }
    }
}
