//! The engine's view of a specification that runs on memoized evaluation.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use fleetcheck_model::{
    Description, Expander, Expansion, FailureId, Learner, Model, Outcome, PropertyKind, Transition,
    add_checksums,
};

use crate::digest::Digest;
use crate::learning::TreeLearner;
use crate::machine::Machine;

/// A thread discards its caches when they grow by this many bytes.
const CACHE_BYTES: usize = 256 << 20;

pub struct TlaModel {
    description: Description,
    start_outcomes: Vec<Outcome>,
    /// `word_count` words per start state.
    start_states: Vec<u64>,
    /// Each thread starts with a copy.
    template: Arc<Machine>,
    pub digest: Arc<Digest>,
    has_learner: bool,
    /// Serves the calls that are made outside a search.
    shared: Mutex<TlaExpander>,
}

impl TlaModel {
    pub fn new(
        description: Description,
        start_outcomes: Vec<Outcome>,
        start_states: Vec<u64>,
        machine: Machine,
        digest: Arc<Digest>,
        has_learner: bool,
    ) -> Self {
        let template = Arc::new(machine);
        Self {
            description,
            start_outcomes,
            start_states,
            shared: Mutex::new(TlaExpander::new(&template, &digest)),
            template,
            digest,
            has_learner,
        }
    }

    pub fn lock_expander(&self) -> MutexGuard<'_, TlaExpander> {
        self.shared.lock().expect("evaluation does not panic")
    }
}

impl Model for TlaModel {
    fn get_description(&self) -> &Description {
        &self.description
    }

    fn has_learner(&self) -> bool {
        self.has_learner
    }

    fn create_learner(&self) -> Option<Box<dyn Learner>> {
        (self.has_learner).then(|| Box::new(TreeLearner::new(self.template.runner.clone())) as _)
    }

    fn run_start_state(&self, index: usize, state: &mut [u64], _covers: &mut [u8]) -> Outcome {
        state.copy_from_slice(&self.start_states[index * state.len()..][..state.len()]);
        self.start_outcomes[index]
    }

    /// Of several successors, this returns only the first.
    fn fire_rule(
        &self,
        rule: usize,
        state: &[u64],
        successor: &mut [u64],
        _covers: &mut [u8],
    ) -> Outcome {
        let mut expansion = Expansion::default();
        expansion.reset(state.len());
        let mut expander = self.lock_expander();
        let machine = expander.get_machine();
        machine.load_state(state, false);
        machine.fire_rule(
            Transition {
                source: 0,
                rule: rule as u32,
            },
            &mut expansion,
        );
        match (
            expansion.failures.first(),
            expansion.get_successors().get(..state.len()),
        ) {
            (Some(&(_, failure)), _) => Outcome::Failed(failure),
            (_, Some(first)) => {
                successor.copy_from_slice(first);
                Outcome::Fired
            }
            _ if expansion.pruned.is_empty() => Outcome::Disabled,
            _ => Outcome::Pruned,
        }
    }

    fn evaluate_property(
        &self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.lock_expander().evaluate_property(kind, index, state)
    }

    fn create_expander(self: Arc<Self>) -> Box<dyn Expander> {
        Box::new(TlaExpander::new(&self.template, &self.digest))
    }
}

pub struct TlaExpander {
    template: Arc<Machine>,
    digest: Arc<Digest>,
    /// Copied on first use, since a narrow search leaves most threads idle.
    machine: Option<Machine>,
    call_count: u32,
    stop: Arc<AtomicBool>,
}

impl TlaExpander {
    fn new(template: &Arc<Machine>, digest: &Arc<Digest>) -> Self {
        Self {
            template: template.clone(),
            digest: digest.clone(),
            machine: None,
            call_count: 0,
            stop: template.runner.evaluator.stop.clone(),
        }
    }

    /// Values and local codes are valid only until the next call.
    #[inline]
    pub fn get_machine(&mut self) -> &mut Machine {
        self.call_count = self.call_count.wrapping_add(1);
        if self.call_count.is_multiple_of(1024) {
            (self.machine).take_if(|machine| {
                machine.count_bytes() > self.template.count_bytes() + CACHE_BYTES
            });
        }
        (self.machine).take_if(|machine| machine.runner.evaluator.was_stopped);
        self.machine.get_or_insert_with(|| {
            let mut machine = Machine::clone(&self.template);
            machine.runner.evaluator.stop = self.stop.clone();
            machine
        })
    }
}

impl Expander for TlaExpander {
    fn expand_states(
        &mut self,
        states: &[u64],
        selected: Option<&[u64]>,
        expansion: &mut Expansion,
        _covers: &mut [u8],
    ) {
        let layout = self.template.runner.evaluator.reader.get_layout();
        let word_count = layout.word_count;
        let rule_count = self.template.runner.tasks.rules.end;
        expansion.reset(word_count);
        for (source, state) in states.chunks_exact(word_count).enumerate() {
            if self.stop.load(Ordering::Relaxed) {
                return;
            }
            let machine = self.get_machine();
            machine.load_state(state, false);
            let rule_set = selected.map(|sets| &sets[source * rule_count.div_ceil(64)..]);
            for rule in 0..rule_count {
                if rule_set.is_none_or(|set| set[rule / 64] >> (rule % 64) & 1 != 0) {
                    machine.fire_rule(
                        Transition {
                            source: source as u32,
                            rule: rule as u32,
                        },
                        expansion,
                    );
                }
            }
        }
    }

    fn fire_first_rule(
        &mut self,
        state: &[u64],
        rules: &mut dyn Iterator<Item = usize>,
        expansion: &mut Expansion,
        _covers: &mut [u8],
    ) {
        expansion.reset(state.len());
        let machine = self.get_machine();
        machine.load_state(state, false);
        for rule in rules {
            let (first, rule) = (expansion.get_transitions().len(), rule as u32);
            machine.fire_rule(Transition { source: 0, rule }, expansion);
            if expansion.has_left_state(state, first) {
                return;
            }
        }
    }

    fn set_stop_flag(&mut self, stop: Arc<AtomicBool>) {
        (self.stop, self.machine) = (stop, None);
    }

    fn take_remarks(&mut self) -> Vec<String> {
        let machine = self.machine.as_mut();
        machine.map_or(Vec::new(), |it| {
            std::mem::take(&mut it.runner.evaluator.asymmetries.remarks)
        })
    }

    fn compute_checksum(&mut self, keys: &[u64]) -> Option<u128> {
        let (digest, machine) = (self.digest.clone(), self.get_machine());
        let keys = keys.chunks_exact(machine.get_codec().layout.count_key_words());
        Some(
            keys.map(|key| machine.compute_checksum(&digest, key))
                .fold(0, add_checksums),
        )
    }

    fn check_state(&mut self, state: &[u64], _covers: &mut [u8]) -> Result<bool, FailureId> {
        let machine = self.get_machine();
        machine.load_state(state, false);
        Ok(machine
            .runner
            .test_predicates(machine.runner.tasks.invariant_groups.clone())
            == Ok(true))
    }

    fn evaluate_property(
        &mut self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        let machine = self.get_machine();
        machine.load_state(state, false);
        let task = index
            + match kind {
                PropertyKind::Invariant => machine.runner.tasks.invariants.start,
                _ => machine.runner.tasks.state_predicates.start,
            };
        (machine.runner.test_predicates(task..task + 1)).map_err(|fault| fault as FailureId)
    }

    fn label_step(
        &mut self,
        state: &[u64],
        successor: &[u64],
        labels: &mut [u64],
    ) -> Result<(), FailureId> {
        let machine = self.get_machine();
        machine.load_state(state, false);
        machine.load_state(successor, true);
        labels.fill(0);
        for (index, task) in machine.runner.tasks.step_predicates.clone().enumerate() {
            let is_true = (machine.runner.test_predicates(task..task + 1))
                .map_err(|fault| fault as FailureId)?;
            labels[index / 64] |= u64::from(is_true) << (index % 64);
        }
        Ok(())
    }
}
