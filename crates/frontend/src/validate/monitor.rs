//! The states in which the model can be after the lines that were read.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use indexmap::IndexMap;
use indexmap::map::Entry;
use itertools::Itertools;
use rustc_hash::FxBuildHasher;

use super::diagnosis::list_candidates;
use super::event::Event;
use super::prediction::Predictor;
use super::{CHUNK_LINES, Candidate, ValidationOptions};
use crate::{Effect, Firing, Interpreter};

/// Maps each state to its *cost*: the unlogged steps that it needs since the start state.
type Costs<State> = IndexMap<State, u64, FxBuildHasher>;

pub(super) struct Monitor<'a, I: Interpreter> {
    interpreter: &'a I,
    options: &'a ValidationOptions,
    unlogged_rules: Vec<usize>,
    /// By ascending cost.
    states: Costs<I::State>,
    pub losses: Losses,
    pub max_state_count: usize,
    /// Why the event that no state explains cannot be judged, if it cannot.
    pub event_error: Option<String>,
    /// Present until the first line of a log that starts in mid-run, whose snapshot it reads.
    start_predictor: Option<Arc<Predictor>>,
}

impl<I: Interpreter> Clone for Monitor<'_, I> {
    fn clone(&self) -> Self {
        Self {
            unlogged_rules: self.unlogged_rules.clone(),
            states: self.states.clone(),
            losses: self.losses.clone(),
            event_error: self.event_error.clone(),
            start_predictor: self.start_predictor.clone(),
            ..*self
        }
    }
}

/// What has kept a possible state from being tracked.
#[derive(Clone, Default)]
pub(super) struct Losses {
    /// The first bound that did.
    pub exhausted_bound: Option<String>,
    pub has_exceeded_max_states: bool,
}

impl<'a, I: Interpreter> Monitor<'a, I> {
    pub fn new(
        interpreter: &'a I,
        options: &'a ValidationOptions,
        unlogged_rules: Vec<usize>,
    ) -> Self {
        let mut monitor = Self::create_empty(interpreter, options, unlogged_rules);
        for declaration in 0..interpreter.get_outline().start_states.len() {
            for firing in interpreter.fire_declaration(declaration, &[], None) {
                if let Some(state) = monitor.losses.take_successor(firing) {
                    monitor.insert_state(state, 0);
                }
            }
        }
        if options.starts_mid_run {
            let predictor = Predictor::learn_from_walks(interpreter, monitor.states.keys());
            monitor.start_predictor = Some(predictor.into());
        }
        monitor
    }

    pub fn iter_states(&self) -> impl ExactSizeIterator<Item = &I::State> {
        self.states.keys()
    }

    pub fn retain_states(&mut self, mut is_kept: impl FnMut(&I::State) -> bool) {
        self.states.retain(|state, _| is_kept(state));
    }

    /// Advances by `event`, and returns the states before it.
    pub fn apply_event(&mut self, event: &Event) -> Vec<I::State> {
        let interpreter = self.interpreter;
        let sources = self.advance(event, |state| {
            event.find_difference(interpreter, state).is_none()
        });
        sources.into_keys().collect()
    }

    /// Replaces the start states by those in which a log may begin with `event`. Returns `true` if that is a snapshot,
    /// whose own state is then the only one.
    fn begin_mid_run(&mut self, event: &Event, predictor: &Predictor) -> bool {
        let (interpreter, outline) = (self.interpreter, self.interpreter.get_outline());
        let values = event
            .is_snapshot(outline.variables.len())
            .then(|| predictor.predict_state(event));
        let snapshot = values
            .flatten()
            .and_then(|it| interpreter.create_state(&it));
        if let Some(state) = snapshot.filter(|it| event.find_difference(interpreter, it).is_none())
        {
            self.states = Costs::from_iter([(state, 0)]);
            return true;
        }
        let options = ValidationOptions {
            unlogged_rules: Vec::new(),
            max_unlogged_steps: None,
            ..self.options.clone()
        };
        let mut search =
            Monitor::create_empty(interpreter, &options, (0..outline.rules.len()).collect());
        (search.states, search.losses) = (std::mem::take(&mut self.states), self.losses.clone());
        search.add_unlogged_steps();
        (self.states, self.losses) = (search.states, search.losses);
        false
    }

    fn create_empty(
        interpreter: &'a I,
        options: &'a ValidationOptions,
        unlogged_rules: Vec<usize>,
    ) -> Self {
        Self {
            interpreter,
            options,
            unlogged_rules,
            states: Costs::default(),
            losses: Losses::default(),
            max_state_count: 0,
            event_error: None,
            start_predictor: None,
        }
    }

    /// Returns the state, if exactly one is possible and every step is logged.
    pub fn get_only_state(&self) -> Option<&I::State> {
        let is_exact = self.start_predictor.is_none()
            && self.unlogged_rules.is_empty()
            && self.losses.exhausted_bound.is_none();
        self.states.keys().exactly_one().ok().filter(|_| is_exact)
    }

    /// Returns the monitor that follows `events` from the only state `start`, if it explains them.
    pub fn apply_from<'e, 'line: 'e>(
        &self,
        start: I::State,
        events: impl Iterator<Item = &'e Event<'line>>,
    ) -> Option<Self> {
        let mut monitor = Self::create_empty(self.interpreter, self.options, Vec::new());
        monitor.insert_state(start, 0);
        let steps = monitor.assume_steps(events);
        (!monitor.states.is_empty() && check_steps(self.interpreter, &steps)).then_some(monitor)
    }

    /// Takes the result of [`Self::apply_from`] on the only state.
    pub fn continue_with(&mut self, end: Self) {
        let max_state_count = self.max_state_count.max(end.max_state_count);
        *self = Self {
            max_state_count,
            ..end
        };
    }

    /// Advances by `events`, each of which has an index. If no state explains one, returns its
    /// index and why each candidate fails.
    pub fn apply_events<'e, 'line: 'e>(
        &mut self,
        events: impl Iterator<Item = (usize, &'e Event<'line>)> + Clone,
    ) -> Result<(), (usize, Vec<Candidate>)> {
        let interpreter = self.interpreter;
        if self.unlogged_rules.is_empty() {
            let snapshot = self.clone();
            if self.apply_optimistically(events.clone().map(|(_, event)| event)) {
                return Ok(());
            }
            *self = snapshot;
        }
        for (index, event) in events {
            let sources = self.apply_event(event);
            if self.states.is_empty() {
                self.event_error = (event.find_unknown_component(interpreter)).or_else(|| {
                    (sources.iter())
                        .find_map(|it| event.find_incomparable_parameter(interpreter, it))
                });
                return Err((index, list_candidates(interpreter, event, sources.iter())));
            }
        }
        Ok(())
    }

    /// Assumes that an only successor fits its event, which other threads check meanwhile. Returns
    /// whether `events` are explained. If not, the states have no meaning.
    fn apply_optimistically<'e, 'line: 'e>(
        &mut self,
        events: impl Iterator<Item = &'e Event<'line>>,
    ) -> bool {
        let (interpreter, mut events) = (self.interpreter, events.peekable());
        let has_mismatch = &AtomicBool::new(false);
        // This thread frees the states, which keeps their memory in its own cache.
        let mut chunks = Vec::new();
        rayon::in_place_scope(|scope| {
            while events.peek().is_some() && !has_mismatch.load(Relaxed) {
                let steps = Arc::new(self.assume_steps(events.by_ref().take(CHUNK_LINES)));
                has_mismatch.fetch_or(self.states.is_empty(), Relaxed);
                chunks.push(steps.clone());
                scope.spawn(move |_| {
                    has_mismatch.fetch_or(!check_steps(interpreter, &steps), Relaxed);
                });
                chunks.retain(|chunk| Arc::strong_count(chunk) > 1);
            }
        });
        !has_mismatch.load(Relaxed)
    }

    /// Advances by `events`, until no state is left. Returns the steps that are yet to be checked.
    fn assume_steps<'e, 'line>(
        &mut self,
        events: impl Iterator<Item = &'e Event<'line>>,
    ) -> Vec<(&'e Event<'line>, I::State)> {
        let mut steps = Vec::with_capacity(CHUNK_LINES);
        for event in events {
            self.advance(event, |state| {
                steps.extend((!event.fields.is_empty()).then(|| (event, state.clone())));
                true
            });
            if self.states.is_empty() {
                break;
            }
        }
        steps
    }

    /// Replaces the states by their successors that fit `event`, and returns the old ones.
    /// `accepts_only_successor` decides that if there is exactly one.
    fn advance(
        &mut self,
        event: &Event,
        accepts_only_successor: impl FnOnce(&I::State) -> bool,
    ) -> Costs<I::State> {
        let interpreter = self.interpreter;
        if let Some(predictor) = self.start_predictor.take().filter(|_| !event.is_start)
            && self.begin_mid_run(event, &predictor)
        {
            return Costs::default();
        }
        if event.is_start {
            self.losses = Losses::default();
            self.states.clear();
        }
        self.add_unlogged_steps();
        let old_states = std::mem::take(&mut self.states);
        let (mut first, mut count) = (None, 0);
        let mut add_successor = |monitor: &mut Self, state, cost| {
            count += 1;
            if count == 1 {
                first = Some((state, cost));
                return;
            }
            for (state, cost) in first.take().into_iter().chain([(state, cost)]) {
                if event.find_difference(interpreter, &state).is_none() {
                    monitor.insert_state(state, cost);
                }
            }
        };
        let sources = old_states.iter().map(|(state, &cost)| (Some(state), cost));
        for (source, cost) in sources.chain(event.has_start_state().then_some((None, 0))) {
            if let Some(state) = source.filter(|_| event.may_stutter) {
                add_successor(self, state.clone(), cost);
            }
            event.visit_firings(interpreter, source, |_, firing| {
                if let Some(state) = self.losses.take_successor(firing) {
                    add_successor(self, state, cost);
                }
            });
        }
        if let Some((state, cost)) = first.filter(|(state, _)| accepts_only_successor(state)) {
            self.insert_state(state, cost);
        }
        old_states
    }

    /// Adds up to `max_states` states that unlogged steps lead to, the cheapest first.
    fn add_unlogged_steps(&mut self) {
        if self.unlogged_rules.is_empty() {
            return;
        }
        let max_depth = self.options.max_unlogged_steps;
        let capacity = self.states.len() + self.options.max_states;
        // The fewest unlogged steps to each state since the last line, if those are bounded.
        let mut depths = vec![0; self.states.len()];
        let mut queue: BinaryHeap<_> =
            (self.states.values().copied().zip(0..).map(Reverse)).collect();
        while let Some(Reverse((cost, index))) = queue.pop() {
            if Some(depths[index]) == max_depth {
                continue;
            }
            let depth = max_depth.map_or(0, |_| depths[index] + 1);
            for successor in self.list_unlogged_successors(index) {
                match self.states.entry(successor) {
                    Entry::Occupied(mut entry) if depth < depths[entry.index()] => {
                        depths[entry.index()] = depth;
                        *entry.get_mut() = (cost + 1).min(*entry.get());
                        queue.push(Reverse((*entry.get(), entry.index())));
                    }
                    Entry::Occupied(_) => {}
                    Entry::Vacant(_) if depths.len() == capacity => {
                        self.losses.note_excess(self.options.max_states);
                        queue.clear();
                    }
                    Entry::Vacant(entry) => {
                        queue.push(Reverse((cost + 1, entry.index())));
                        entry.insert(cost + 1);
                        depths.push(depth);
                    }
                }
            }
        }
        for (index, depth) in depths.into_iter().enumerate() {
            if Some(depth) == max_depth
                && self.losses.exhausted_bound.is_none()
                && (self.list_unlogged_successors(index).iter())
                    .any(|next| !self.states.contains_key(next))
            {
                self.losses.exhausted_bound = Some(format!("--max-unlogged-steps {depth}"));
            }
        }
        self.states.sort_by(|_, left, _, right| left.cmp(right));
    }

    fn list_unlogged_successors(&mut self, index: usize) -> Vec<I::State> {
        let state = self.states.get_index(index).map(|(state, _)| state);
        let includes_nested = !self.options.unlogged_rules.is_empty();
        (self.unlogged_rules.iter())
            .flat_map(|&rule| {
                self.interpreter.fire_instances(
                    rule,
                    &[],
                    &|_| true,
                    &|_| None,
                    includes_nested,
                    state,
                )
            })
            .filter_map(|firing| self.losses.take_successor(firing))
            .collect()
    }

    fn insert_state(&mut self, state: I::State, cost: u64) {
        if self.states.len() < self.options.max_states {
            self.states.entry(state).or_insert(cost);
            self.max_state_count = self.max_state_count.max(self.states.len());
        } else if !self.states.contains_key(&state) {
            self.losses.note_excess(self.options.max_states);
        }
    }
}

/// Whether the state of each of `steps` fits its event.
fn check_steps<I: Interpreter>(interpreter: &I, steps: &[(&Event, I::State)]) -> bool {
    let mut previous = None;
    (steps.iter()).all(|(event, state)| match previous.replace((*event, state)) {
        Some(previous) => event.fits_after(interpreter, state, previous),
        None => event.find_difference(interpreter, state).is_none(),
    })
}

impl Losses {
    pub fn add_losses(&mut self, other: &Self) {
        self.has_exceeded_max_states |= other.has_exceeded_max_states;
        if self.exhausted_bound.is_none() {
            self.exhausted_bound.clone_from(&other.exhausted_bound);
        }
    }

    pub fn note_excess(&mut self, max_states: usize) {
        self.has_exceeded_max_states = true;
        (self.exhausted_bound).get_or_insert_with(|| format!("--max-states {max_states}"));
    }

    fn take_successor<State>(&mut self, firing: Firing<State>) -> Option<State> {
        match firing.effect {
            Effect::Fired(state) | Effect::Pruned(Some(state)) => return Some(state),
            Effect::Failed(error) if error.is_limit => {
                let describe = || format!("an evaluation limit ({})", error.describe_limit());
                self.exhausted_bound.get_or_insert_with(describe);
            }
            _ => {}
        }
        None
    }
}
