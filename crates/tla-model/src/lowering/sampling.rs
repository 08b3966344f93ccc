//! Collects reachable states by seeded random walks. The result depends on the specification and on
//! the given roots alone, so every member of a search infers the same layout.

use std::cell::RefCell;

use rustc_hash::FxHashMap;

use crate::code::{Closure, Code};
use crate::evaluator::Evaluator;
use crate::evaluator::actions::visit_successors;
use crate::fault::{Fallible, Fault, MAX_SET_SIZE};
use crate::layout::Samples;
use crate::system::System;
use crate::value::Value;

const MAX_WALK_LENGTH: usize = 160;
/// Every thread copies the values of the sample, so walks end when those take this much memory.
const MAX_SAMPLE_BYTES: usize = 6 << 20;
/// They also end after this many new states, whose bookkeeping and codes take far more than small values.
const MAX_SAMPLED_STATE_COUNT: usize = 1 << 15;
/// At most this many new successors of one state count, so that they are not the whole sample.
const MAX_COUNTED_SUCCESSOR_COUNT: usize = 1 << 12;
/// The elements that the expansion of one state may enumerate. The search may never reach that state,
/// if a `VIEW` hides it or a violation precedes it.
const MAX_ELEMENT_COUNT: u64 = 1 << 20;
/// Beyond this many, each of those elements counts as an evaluated node.
const FREE_ELEMENT_COUNT: u64 = 1 << 12;
/// The work for one successor besides evaluation, in evaluated nodes.
const SUCCESSOR_STEP_COUNT: u64 = 16;
/// Until one fails, invariants are tested only in this many first states, up to this depth, and once
/// in each interval.
const MIN_TESTED_STATE_COUNT: usize = 256;
pub const MAX_TRIVIAL_DEPTH: u32 = 4;
const TEST_INTERVAL: usize = 8;

/// A *state* here is the tuple of the values of its variables.
struct SampledState {
    /// The variables, then the derived variables.
    values: Value,
    /// The number of expansions before its discovery.
    discovery_time: usize,
    /// The length of the shortest known path from a root.
    depth: u32,
    /// Per successor, the rule and the index. `None` until the state is expanded.
    successors: Option<Vec<(u32, u32)>>,
}

pub struct Sampler<'a> {
    system: &'a System,
    pub evaluator: Evaluator,
    states: Vec<SampledState>,
    indexes: FxHashMap<Value, usize>,
    /// Walks start in these states, or in one of `frontier`.
    roots: Vec<usize>,
    /// Includes every state that is not expanded.
    frontier: Vec<usize>,
    pub expansion_count: usize,
    /// A state is expanded only once a path of fewer steps is known to reach it.
    pub max_depth: Option<u32>,
    /// The least depths of a state with a failed invariant or step, and of one without a successor.
    failure_depth: u32,
    deadlock_depth: u32,
    /// The first rule whose evaluation has failed.
    pub failed_rule: Option<usize>,
    /// The work of the last test of the invariants.
    test_step_count: u64,
    /// By rule, a dense index of the action of which it is an instance.
    action_indexes: Vec<usize>,
    /// By that index, the weight in the current walk. 0 until it is drawn.
    action_weights: Vec<u64>,
    random: fastrand::Rng,
    byte_limit: usize,
    state_limit: usize,
    /// An expansion has exceeded [`MAX_ELEMENT_COUNT`], or a state was too deep for one.
    has_abandoned_state: bool,
    /// The evaluator before the first expansion, unless it is large.
    base: Option<Evaluator>,
}

/// Returns the successors of `state` as tuples, up to a fault if there is one. An initial predicate
/// needs no state.
pub fn list_successors(
    evaluator: &mut Evaluator,
    action: &Closure,
    state: Option<Value>,
) -> (Vec<Value>, Fallible<()>) {
    load_state(evaluator, state, action.bindings.as_slice());
    let successors = RefCell::new(Vec::new());
    let result = visit_successors(evaluator, &action.code, &|evaluator| {
        evaluator.step_count += SUCCESSOR_STEP_COUNT;
        if successors.borrow().len() >= MAX_SET_SIZE {
            return Err(Fault::SetSize);
        }
        let store = evaluator.reader.get_store();
        let start = store.stack.len();
        store.stack.extend(&evaluator.primed);
        successors.borrow_mut().push(store.finish_sequence(start));
        Ok(())
    });
    (successors.into_inner(), result)
}

fn load_state(evaluator: &mut Evaluator, state: Option<Value>, bindings: &[(usize, Value)]) {
    evaluator.begin_evaluation(None, bindings);
    match state {
        Some(state) => {
            (evaluator.variables).copy_from_slice(evaluator.reader.get_store().get_items(state))
        }
        None => evaluator.variables.fill(Value::NONE),
    }
}

/// Tests whether all of `predicates` hold in `state`.
pub fn test_predicates(
    evaluator: &mut Evaluator,
    predicates: &[Code],
    state: Value,
) -> Fallible<bool> {
    load_state(evaluator, Some(state), &[]);
    for predicate in predicates {
        if !evaluator.evaluate_condition(predicate)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Appends the values of the derived variables to the tuple `state`.
pub fn add_derived_values(
    evaluator: &mut Evaluator,
    system: &System,
    state: Value,
) -> Fallible<Value> {
    let Some(view) = &system.view else {
        return Ok(state);
    };
    load_state(evaluator, Some(state), &[]);
    evaluator
        .reader
        .get_store()
        .stack
        .extend(&evaluator.variables);
    for expression in &view.expressions {
        let value = evaluator.evaluate(expression)?;
        evaluator.get_store().stack.push(value);
    }
    Ok(evaluator.get_store().finish_sequence(0))
}

impl<'a> Sampler<'a> {
    /// Each of `witnesses` is expanded, and as many walks start there as in `initial_states`.
    pub fn new(
        system: &'a System,
        evaluator: Evaluator,
        initial_states: &[Value],
        witnesses: &[Value],
    ) -> Self {
        let mut actions = FxHashMap::default();
        let action_indexes = system.rules.iter().map(|rule| {
            let next_index = actions.len();
            *actions.entry(rule.definitions.last()).or_insert(next_index)
        });
        let mut sampler = Self {
            action_indexes: action_indexes.collect(),
            action_weights: vec![0; actions.len()],
            test_step_count: 0,
            system,
            base: (evaluator.count_bytes() < MAX_SAMPLE_BYTES).then(|| evaluator.clone()),
            evaluator,
            states: Vec::new(),
            indexes: FxHashMap::default(),
            roots: Vec::new(),
            frontier: Vec::new(),
            expansion_count: 0,
            max_depth: None,
            failure_depth: u32::MAX,
            failed_rule: None,
            deadlock_depth: u32::MAX,
            random: fastrand::Rng::with_seed(0),
            byte_limit: 0,
            state_limit: 0,
            has_abandoned_state: false,
        };
        sampler.roots = (initial_states.iter())
            .filter_map(|&state| sampler.add_state(state, 0))
            .collect();
        let copy_count = sampler.roots.len().div_ceil(witnesses.len().max(1));
        for &witness in witnesses {
            if let Some(index) = sampler.add_state(witness, 0) {
                sampler.roots.extend(std::iter::repeat_n(index, copy_count));
                sampler.expand_state(index, true);
            }
        }
        sampler.byte_limit =
            sampler.evaluator.count_bytes() + (MAX_SAMPLE_BYTES << witnesses.len().min(2));
        sampler.state_limit =
            sampler.states.len() + (MAX_SAMPLED_STATE_COUNT << witnesses.len().min(2));
        sampler
    }

    pub fn is_full(&self) -> bool {
        self.evaluator.count_bytes() > self.byte_limit || self.states.len() > self.state_limit
    }

    /// Returns an upper bound on the depth of the first violation, which is `u32::MAX` if none is known.
    pub fn get_violation_depth(&self, checks_deadlock: bool) -> u32 {
        match checks_deadlock {
            true => self.failure_depth.min(self.deadlock_depth),
            false => self.failure_depth,
        }
    }

    /// Where the view fails, `state` gets the derived values of the first state, if there is one.
    fn add_state(&mut self, state: Value, depth: u32) -> Option<usize> {
        if let Some(&index) = self.indexes.get(&state) {
            self.states[index].depth = self.states[index].depth.min(depth);
            return Some(index);
        }
        let index = self.states.len();
        let values = add_derived_values(&mut self.evaluator, self.system, state)
            .ok()
            .or_else(|| {
                let (first, store) = (self.states.first()?.values, self.evaluator.get_store());
                let (start, length) = (store.stack.len(), store.get_items(state).len());
                store.push_items(state, 0..length);
                store.push_items(first, length..store.get_items(first).len());
                Some(store.finish_sequence(start))
            })?;
        self.states.push(SampledState {
            values,
            discovery_time: self.expansion_count,
            depth,
            successors: None,
        });
        self.indexes.insert(state, index);
        self.frontier.push(index);
        Some(index)
    }

    /// Samples `target` in any case. Returns its index if the action constraints admit the step.
    fn add_successor(&mut self, source: Value, target: Value, depth: u32) -> Option<usize> {
        let (constraints, evaluator) = (&self.system.action_constraints, &mut self.evaluator);
        if constraints.is_empty() {
            return self.add_state(target, depth);
        }
        load_state(evaluator, Some(source), &[]);
        (evaluator.primed).copy_from_slice(evaluator.reader.get_store().get_items(target));
        let is_admitted =
            (constraints.iter()).all(|it| evaluator.evaluate_condition(it) == Ok(true));
        let frontier_length = self.frontier.len();
        let index = self
            .add_state(target, if is_admitted { depth } else { u32::MAX })
            .filter(|_| is_admitted);
        self.frontier.truncate(frontier_length);
        self.frontier.extend(index);
        index
    }

    /// Tests the invariants in some of the states. A skipped test is charged like the last one, so that
    /// a budget buys the same sample in less time.
    fn detect_violation(&mut self, state: Value, depth: u32) -> bool {
        if self.expansion_count >= MIN_TESTED_STATE_COUNT
            && !self.expansion_count.is_multiple_of(TEST_INTERVAL)
            && depth > MAX_TRIVIAL_DEPTH
            && self.failure_depth == u32::MAX
        {
            self.evaluator.step_count += self.test_step_count;
            return false;
        }
        let first_step = self.evaluator.step_count;
        let result = test_predicates(&mut self.evaluator, &self.system.invariants, state);
        self.test_step_count = self.evaluator.step_count - first_step;
        !matches!(result, Ok(true) | Err(Fault::Stopped))
    }

    /// The search ends at a state that violates an invariant, so such a state gets no successors.
    fn expand_state(&mut self, index: usize, is_forced: bool) {
        let (system, variable_count) = (self.system, self.evaluator.variables.len());
        let store = self.evaluator.get_store();
        store.stack.clear();
        store.push_items(self.states[index].values, 0..variable_count);
        let state = store.finish_sequence(0);
        let (mut successors, depth) = (Vec::new(), self.states[index].depth);
        let is_kept = is_forced
            || test_predicates(&mut self.evaluator, &system.constraints, state) == Ok(true);
        let mut has_failed = is_kept && !is_forced && self.detect_violation(state, depth);
        if is_kept && !has_failed {
            self.expansion_count += 1;
            let mut is_deadlock = true;
            for (rule, rule_index) in system.rules.iter().zip(0..) {
                let (targets, result) =
                    list_successors(&mut self.evaluator, &rule.action, Some(state));
                has_failed |= result == Err(Fault::Evaluation);
                self.failed_rule = self
                    .failed_rule
                    .or(has_failed.then_some(rule_index as usize));
                is_deadlock &= result.is_ok() && targets.is_empty();
                for target in targets.into_iter().filter(|&target| target != state) {
                    let index = self.add_successor(state, target, depth + 1);
                    successors.extend(index.map(|index| (rule_index, index as u32)));
                }
            }
            if is_deadlock {
                self.deadlock_depth = self.deadlock_depth.min(depth);
            }
        }
        if has_failed {
            self.failure_depth = self.failure_depth.min(depth);
        }
        self.states[index].successors = Some(successors);
    }

    fn expand_within_limits(&mut self, index: usize) {
        if (self.max_depth).is_some_and(|max_depth| self.states[index].depth >= max_depth) {
            self.has_abandoned_state = true;
            return;
        }
        self.evaluator.element_allowance = Some(MAX_ELEMENT_COUNT);
        let state_count = self.states.len();
        self.expand_state(index, false);
        self.state_limit +=
            (self.states.len() - state_count).saturating_sub(MAX_COUNTED_SUCCESSOR_COUNT);
        let allowance = self.evaluator.element_allowance.take().unwrap_or_default();
        self.has_abandoned_state |= allowance == 0;
        self.evaluator.step_count +=
            (MAX_ELEMENT_COUNT - allowance).saturating_sub(FREE_ELEMENT_COUNT);
    }

    /// Returns a random state that is not expanded.
    fn pop_frontier(&mut self) -> Option<usize> {
        while !self.frontier.is_empty() {
            let index = self
                .frontier
                .swap_remove(self.random.usize(..self.frontier.len()));
            if self.states[index].successors.is_none() {
                return Some(index);
            }
        }
        None
    }

    /// Walks until the evaluator has made `step_count` steps. An expansion is abandoned at
    /// `step_limit`. Returns whether all reachable states are sampled.
    pub fn sample_states(&mut self, step_count: u64, step_limit: u64) -> Fallible<bool> {
        self.evaluator.step_limit = step_limit;
        let is_exhaustive = self.run_walks(step_count);
        self.evaluator.step_limit = u64::MAX;
        self.evaluator.check_stop()?;
        self.discard_temporary_values();
        self.evaluator.check_stop()?;
        Ok(is_exhaustive)
    }

    /// Ends the sampling if one expansion has far exceeded `byte_limit`, and keeps only the values
    /// of the states. Every thread would copy the others, and no cancellation token interrupts a copy.
    fn discard_temporary_values(&mut self) {
        if self.evaluator.count_bytes() > self.byte_limit + MAX_SAMPLE_BYTES / 2
            && let Some(base) = self.base.take()
        {
            let roots = self.states.iter_mut().map(|state| &mut state.values);
            self.evaluator.revert_to(base, roots);
            self.indexes.clear();
            self.byte_limit = 0;
        }
    }

    fn run_walks(&mut self, step_count: u64) -> bool {
        while self.evaluator.step_count < step_count
            && !self.is_full()
            && self.evaluator.check_stop().is_ok()
        {
            let Some(unexpanded) = self.pop_frontier() else {
                return !self.has_abandoned_state;
            };
            self.expand_within_limits(unexpanded);
            let start = match self.random.bool() {
                true => unexpanded,
                false => self.roots[self.random.usize(..self.roots.len())],
            };
            self.run_walk(start, step_count);
        }
        false
    }

    /// Each walk weights the actions differently, so that some avoid those that end a protocol early.
    fn run_walk(&mut self, mut index: usize, step_count: u64) {
        self.action_weights.fill(0);
        for _ in 0..MAX_WALK_LENGTH >> self.random.u32(0..4) {
            if self.evaluator.step_count >= step_count || self.is_full() {
                return;
            }
            if self.states[index].successors.is_none() {
                self.expand_within_limits(index);
            }
            // The draw visits every successor.
            let successor_count = self.states[index].successors.as_ref().map_or(0, Vec::len);
            self.evaluator.step_count += SUCCESSOR_STEP_COUNT.max(successor_count as u64 / 8);
            let draw_priority = |&&(rule, target): &&(u32, u32)| {
                let weight = &mut self.action_weights[self.action_indexes[rule as usize]];
                if *weight == 0 {
                    *weight = 1 << (4 * self.random.u32(0..3));
                }
                let is_new = self.states[target as usize].successors.is_none();
                self.random.u64(..*weight << (20 + usize::from(is_new)))
            };
            match self.states[index]
                .successors
                .iter()
                .flatten()
                .max_by_key(draw_priority)
            {
                Some(&(_, target)) => index = target as usize,
                None => return,
            }
        }
    }

    /// Returns the samples of each variable. With `are_all_early`, no value counts as late.
    pub fn collect_samples(&mut self, variable_count: usize, are_all_early: bool) -> Vec<Samples> {
        let (mut samples, mut previous) = (vec![FxHashMap::default(); variable_count], &[][..]);
        let store = &*self.evaluator.get_store();
        // The early states come first, so the first occurrence of a value decides.
        for state in &self.states {
            let is_early = are_all_early || state.discovery_time * 2 <= self.expansion_count;
            let values = store.get_items(state.values);
            for (variable, (samples, value)) in samples.iter_mut().zip(values).enumerate() {
                if previous.get(variable) != Some(value) {
                    samples.entry(*value).or_insert(is_early);
                }
            }
            previous = values;
        }
        samples.into_iter().map(Samples::from).collect()
    }
}
