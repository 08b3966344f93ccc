//! The engine's view of a specification that runs on memoized evaluation.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use fleetcheck_model::{
    CancellationToken, Description, Expander, Expansion, FailureId, Learner, MemoryAccount, Model,
    Outcome, PropertyKind, convert_to_rank,
};
use smallvec::SmallVec;

use super::machine::Machine;
use crate::digest::Digest;
use crate::evaluator::BudgetPurpose;
use crate::learning::TreeLearner;
use crate::value::MAX_COUNTED_ORDER;

/// The limit on the caches of an expander that has no memory account.
const DEFAULT_CACHE_BYTES: u64 = 64 << 20;
/// With less, a thread would spend its time on copying the template.
const MIN_CACHE_BYTES: u64 = 2 << 20;
/// In an open layout every state may have a new value. A thread then fills and discards its caches
/// continually, and its allocator holds about this much even if they have the least size.
const OPEN_LAYOUT_BYTES: usize = 8 << 20;
/// The caches are measured after this many calls, or this many evaluated nodes.
const CALLS_PER_CHECK: u32 = 1 << 6;
const STEPS_PER_CHECK: u64 = 1 << 15;
/// Also before a checksum, if the values have grown by this much.
const STORE_BYTES_PER_CHECK: usize = 64 << 10;
/// The profile is updated after this many expanded states and evaluated nodes together.
const PROFILE_INTERVAL: u64 = 1 << 18;

pub struct TlaModel {
    description: Description,
    start_outcomes: Vec<Outcome>,
    /// `word_count` words per start state.
    start_states: Vec<u64>,
    /// Each thread starts with a copy.
    template: Arc<Machine>,
    pub digest: Arc<Digest>,
    /// The states from which learning begins, or why the model has no learner.
    seeds: Result<Vec<u64>, String>,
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
        seeds: Result<Vec<u64>, String>,
    ) -> Self {
        let template = Arc::new(machine);
        Self {
            description,
            start_outcomes,
            start_states,
            shared: Mutex::new(TlaExpander::new(&template, &digest, false)),
            template,
            digest,
            seeds,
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
        self.seeds.is_ok()
    }

    fn create_learner(&self) -> Result<Box<dyn Learner>, String> {
        let seeds = self.seeds.clone()?;
        Ok(Box::new(TreeLearner::new(
            self.template.runner.clone(),
            seeds,
        )))
    }

    fn list_learned_remarks(&self) -> Vec<(String, bool)> {
        self.template
            .runner
            .evaluator
            .mistakes
            .list_shared_remarks()
    }

    fn count_expander_bytes(&self) -> usize {
        let is_open = self.template.runner.evaluator.reader.get_layout().is_open;
        2 * self.template.count_bytes() + usize::from(is_open) * OPEN_LAYOUT_BYTES
    }

    fn list_slow_paths(&self) -> Vec<String> {
        self.template.runner.tasks.profile.list_slow_paths()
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
        machine.load_states(state);
        machine.fire_rule(rule, &mut expansion);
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
        Box::new(TlaExpander::new(&self.template, &self.digest, true))
    }
}

pub struct TlaExpander {
    template: Arc<Machine>,
    digest: Arc<Digest>,
    /// Copied on first use, since a narrow search leaves most threads idle.
    machine: Option<Machine>,
    template_bytes: usize,
    memory: Option<MemoryAccount>,
    call_count: u32,
    checked_step_count: u64,
    checked_store_bytes: usize,
    /// The expanded states that the profile lacks, and the step count at its last update.
    unprofiled_state_count: u64,
    profiled_step_count: u64,
    /// Those of discarded machines.
    remarks: Vec<String>,
    stop: CancellationToken,
    /// The step counts at which the budget of `machine` begins and ends.
    budget: Option<Range<u64>>,
    /// Whether a new machine runs in [strict mode](crate::evaluator::Evaluator::enable_strict_mode).
    is_strict: bool,
    ignores_asymmetries: bool,
}

impl TlaExpander {
    fn new(template: &Arc<Machine>, digest: &Arc<Digest>, is_strict: bool) -> Self {
        Self {
            template: template.clone(),
            digest: digest.clone(),
            machine: None,
            template_bytes: 2 * template.count_bytes(),
            memory: None,
            call_count: 0,
            checked_step_count: 0,
            checked_store_bytes: 0,
            unprofiled_state_count: 0,
            profiled_step_count: 0,
            remarks: Vec::new(),
            stop: template.runner.evaluator.stop.clone(),
            budget: None,
            is_strict,
            ignores_asymmetries: false,
        }
    }

    /// Charges the caches to the run, or discards them if they exceed the thread's share. Their
    /// vectors and tables may have twice the capacity that they use. A budget bounds their growth instead.
    #[cold]
    fn limit_caches(&mut self) {
        let (Some(machine), None) = (&self.machine, &self.budget) else {
            return;
        };
        let (mut bytes, memory) = (2 * machine.count_bytes(), self.memory.as_ref());
        let limit = memory.map_or(DEFAULT_CACHE_BYTES, |it| it.budget.get_thread_cache_limit());
        self.checked_step_count = machine.runner.evaluator.step_count;
        self.checked_store_bytes =
            (machine.runner.evaluator.reader.inputs.codec.store).count_bytes();
        // After a stop, the caches may hold a partial result.
        if machine.runner.evaluator.was_stopped
            || bytes.saturating_sub(self.template_bytes) as u64 > limit.max(MIN_CACHE_BYTES)
        {
            self.remarks = self.take_remarks();
            (self.machine, self.checked_store_bytes, bytes) = (None, 0, 0);
            self.checked_step_count = self.template.runner.evaluator.step_count;
        }
        (self.memory.iter_mut()).for_each(|memory| memory.set_bytes(bytes));
    }

    fn update_profile(&mut self, expanded_states: &[u64]) {
        let Some(Machine { runner, .. }) = &mut self.machine else {
            return;
        };
        let (codec, step_count) = (
            &runner.evaluator.reader.inputs.codec,
            runner.evaluator.step_count,
        );
        self.unprofiled_state_count += (expanded_states.len() / codec.layout.word_count) as u64;
        if self.unprofiled_state_count + step_count.abs_diff(self.profiled_step_count)
            >= PROFILE_INTERVAL
        {
            let state_count = std::mem::take(&mut self.unprofiled_state_count);
            (runner.tasks.profile).add_counts(state_count, &mut runner.task_work, codec);
            self.profiled_step_count = step_count;
        }
    }

    fn expand_batch(
        &mut self,
        states: &[u64],
        expansion: &mut Expansion,
        omits_repeats: bool,
        numbers: Option<&[u64]>,
    ) {
        self.run_evaluation((0, 0), |machine| {
            expansion.reset(machine.get_codec().layout.word_count);
            machine.load_states(states);
            machine.fire_rules(expansion, omits_repeats, numbers);
            // A view turns the failure of an invariant into a value, which must not come from strict mode.
            (expansion.failures.len(), machine.count_refuted_views())
        });
        self.update_profile(states);
    }

    /// Returns the result that `evaluate` has in TLC's order. It is `success` if nothing fails. Another result
    /// in strict mode shows an asymmetry, and ends that mode.
    #[inline]
    fn run_evaluation<T: PartialEq>(
        &mut self,
        success: T,
        mut evaluate: impl FnMut(&mut Machine) -> T,
    ) -> T {
        let machine = self.get_machine();
        let strict_result = evaluate(machine);
        if strict_result == success || !machine.get_codec().store.strict_mode.has_failed() {
            return strict_result;
        }
        self.replace_machine(false);
        let machine = self.get_machine();
        let result = evaluate(machine);
        let evaluator = &mut machine.runner.evaluator;
        match result == strict_result || evaluator.check_stop().is_err() {
            true => self.replace_machine(true),
            false => evaluator.asymmetries.add_unnamed_remark(),
        }
        result
    }

    /// The new machine gets the rest of the budget.
    #[cold]
    fn replace_machine(&mut self, is_strict: bool) {
        let (work, budget) = (self.count_budget_work(), self.budget.take());
        self.remarks = self.take_remarks();
        (self.machine, self.is_strict) = (None, is_strict);
        if let Some(budget) = budget {
            self.begin_budget((budget.end - budget.start).saturating_sub(work));
            self.budget = (self.budget.take()).map(|it| it.start.saturating_sub(work)..it.end);
        }
    }

    /// Values and local codes are valid only until the next call.
    #[inline]
    pub fn get_machine(&mut self) -> &mut Machine {
        self.call_count = self.call_count.wrapping_add(1);
        if let Some(evaluator) = self
            .machine
            .as_ref()
            .map(|machine| &machine.runner.evaluator)
            && (self.call_count.is_multiple_of(CALLS_PER_CHECK)
                || evaluator.step_count > self.checked_step_count + STEPS_PER_CHECK
                || evaluator.was_stopped)
        {
            self.limit_caches();
        }
        self.machine.get_or_insert_with(|| {
            let mut machine = Machine::clone(&self.template);
            machine.runner.evaluator.stop = self.stop.clone();
            machine.runner.evaluator.unshare_references();
            if self.ignores_asymmetries {
                machine.runner.evaluator.asymmetries.ignore_sites();
            } else if self.is_strict {
                machine.runner.evaluator.enable_strict_mode();
            }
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
        assert!(selected.is_none(), "only native code has stubborn sets");
        self.expand_batch(states, expansion, false, None);
    }

    fn expand_without_repeats(
        &mut self,
        states: &[u64],
        expansion: &mut Expansion,
        _covers: &mut [u8],
    ) {
        self.expand_batch(states, expansion, true, None);
    }

    fn expand_numbered_states(
        &mut self,
        states: &[u64],
        numbers: &[u64],
        expansion: &mut Expansion,
        _covers: &mut [u8],
    ) {
        self.expand_batch(states, expansion, true, Some(numbers));
        // Each state with a successor that does not fit the layout has that failure, whatever its batch.
        if !expansion.failures.is_empty() {
            self.expand_batch(states, expansion, true, None);
            expansion.index_successors(numbers.len());
        }
    }

    fn fire_first_rule(
        &mut self,
        state: &[u64],
        rules: &mut dyn Iterator<Item = usize>,
        expansion: &mut Expansion,
        _covers: &mut [u8],
    ) {
        let mut tried_rules = SmallVec::<[usize; 32]>::new();
        self.run_evaluation(0, |machine| {
            let rules = std::mem::take(&mut tried_rules)
                .into_iter()
                .chain(&mut *rules);
            let rules = &mut rules.inspect(|&rule| tried_rules.push(rule));
            expansion.reset(state.len());
            machine.load_states(state);
            let mut first = 0;
            while machine.fire_enabled_rule(rules, expansion)
                && !expansion.has_left_state(state, first)
            {
                first = expansion.get_transitions().len();
            }
            expansion.failures.len()
        });
    }

    fn has_level_variable(&self) -> bool {
        self.template.runner.evaluator.routines.has_level_variable
    }

    fn changes_only_level(&mut self, state: &[u64], successor: &[u64]) -> bool {
        if !self.has_level_variable() {
            return false;
        }
        let machine = self.get_machine();
        let (old, new) = (machine.decode_state(state), machine.decode_state(successor));
        old[..old.len() - 1] == new[..new.len() - 1]
    }

    fn ignore_asymmetries(&mut self) {
        (self.ignores_asymmetries, self.machine) = (true, None);
    }

    fn set_cancellation_token(&mut self, stop: CancellationToken) {
        (self.stop, self.machine) = (stop, None);
    }

    fn set_memory_account(&mut self, account: MemoryAccount) {
        self.memory = Some(account);
    }

    fn begin_budget(&mut self, max_work: u64) {
        if let (Some(_), Some(machine)) = (self.budget.take(), &mut self.machine) {
            let evaluator = &mut machine.runner.evaluator;
            evaluator.was_stopped |= evaluator.end_budget();
        }
        self.limit_caches();
        let evaluator = &mut self.get_machine().runner.evaluator;
        evaluator.begin_budget(max_work, BudgetPurpose::Walk);
        self.budget = Some(evaluator.step_count..evaluator.step_count + max_work);
    }

    fn count_budget_work(&mut self) -> u64 {
        let (Some(budget), Some(machine)) = (&self.budget, &mut self.machine) else {
            return 0;
        };
        let evaluator = &mut machine.runner.evaluator;
        (evaluator.check_stop()).map_or(budget.end, |()| evaluator.step_count) - budget.start
    }

    fn take_remarks(&mut self) -> Vec<String> {
        if let Some(machine) = &mut self.machine {
            (self.remarks).append(&mut machine.runner.evaluator.asymmetries.remarks);
            self.remarks.append(&mut machine.runner.remarks);
            self.remarks
                .extend(machine.runner.evaluator.mistakes.take_remarks());
        }
        std::mem::take(&mut self.remarks)
    }

    fn compute_checksum(&mut self, keys: &[u64]) -> Option<u128> {
        // A batch can have as many new values as a whole interval of calls.
        if self.get_machine().get_codec().store.count_bytes()
            > self.checked_store_bytes + STORE_BYTES_PER_CHECK
        {
            self.limit_caches();
        }
        let digest = self.digest.clone();
        Some(self.get_machine().compute_checksum(&digest, keys))
    }

    fn compute_rank(&mut self, state: &[u64]) -> i64 {
        let layout = self.template.runner.evaluator.reader.get_layout();
        // Under a view or a symmetry there is only one encoding.
        if layout.count_key_words() < layout.word_count {
            return 0;
        }
        let digest = self.digest.clone();
        convert_to_rank(self.get_machine().compute_rank_exponent(&digest, state))
    }

    fn find_least_image(
        &mut self,
        state: &[u64],
        step: Option<[&[u64]; 2]>,
    ) -> Option<(i64, Vec<u64>)> {
        let evaluator = &self.template.runner.evaluator;
        let (layout, asymmetries) = (evaluator.reader.get_layout(), &evaluator.asymmetries);
        let has_all_images = layout.permutation_word == Some(layout.word_count - 1)
            && layout.segments.len() == 1
            && asymmetries.is_proved()
            && asymmetries.get_group().permutations.len() <= MAX_COUNTED_ORDER;
        let length = layout.word_count - usize::from(has_all_images);
        step.is_none_or(|[successor, target]| successor[..length] == target[..length])
            .then_some(())?;
        let digest = self.digest.clone();
        match has_all_images {
            true => self.search_orbit(&digest, state, step),
            false => Some((self.compute_rank(state), state.to_vec())),
        }
    }

    fn permute_state(&mut self, state: &[u64], permutation: usize) -> Option<Vec<u64>> {
        self.get_machine().permute_state(state, permutation)
    }

    fn check_state(&mut self, state: &[u64], _covers: &mut [u8]) -> Result<bool, FailureId> {
        Ok(self.run_evaluation(true, |machine| {
            machine.load_states(state);
            machine.check_invariants()
        }))
    }

    fn check_batch(&mut self, states: &[u64]) -> bool {
        let machine = self.get_machine();
        machine.load_states(states);
        machine.check_invariants()
            && (0..machine.runner.tasks.state_predicates.len()).all(|index| {
                machine
                    .test_state_predicate(index)
                    .iter()
                    .all(Result::is_ok)
            })
    }

    fn evaluate_property(
        &mut self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        let result = self.run_evaluation(Ok(true), |machine| {
            machine.load_states(state);
            match kind {
                PropertyKind::Invariant => machine.test_invariant(index, state),
                _ => machine.test_state_predicate(index)[0],
            }
        });
        result.map_err(|fault| fault as FailureId)
    }

    fn evaluate_batch(
        &mut self,
        kind: PropertyKind,
        index: usize,
        states: &[u64],
        results: &mut [bool],
    ) -> Result<(), FailureId> {
        assert_eq!(
            kind,
            PropertyKind::Predicate,
            "TLA+ has no liveness instances"
        );
        self.run_evaluation(Ok(()), |machine| {
            machine.load_states(states);
            let values = machine.test_state_predicate(index);
            (results.iter_mut().zip(values))
                .try_for_each(|(result, value)| value.map(|it| *result = it))
        })
        .map_err(|fault| fault as FailureId)
    }

    fn label_steps(
        &mut self,
        states: &[u64],
        expansion: &Expansion,
        labels: &mut [u64],
    ) -> Vec<(usize, FailureId)> {
        self.run_evaluation(Vec::new(), |machine| {
            machine.load_states(states);
            machine.label_steps(expansion, labels)
        })
    }

    fn label_step(
        &mut self,
        state: &[u64],
        successor: &[u64],
        labels: &mut [u64],
    ) -> Result<(), FailureId> {
        self.run_evaluation(Ok(()), |machine| {
            machine.load_states(&[state, successor].concat());
            labels.fill(0);
            (machine.label_step(labels)).map_err(|fault| fault as FailureId)
        })
    }
}
