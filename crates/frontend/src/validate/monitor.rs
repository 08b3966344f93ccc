//! The states in which the model can be after the lines that were read.

use indexmap::{IndexMap, IndexSet};
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;

use super::event::Event;
use super::{Candidate, ValidationOptions};
use crate::{Effect, Firing, Interpreter};

/// The states in which a rejected line is examined, and the candidates that are reported.
const MAX_EXAMINED_STATES: usize = 1_000;
const MAX_CANDIDATES: usize = 12;

type StateSet<State> = IndexSet<State, FxBuildHasher>;

pub(super) struct Monitor<'a, I: Interpreter> {
    interpreter: &'a I,
    options: &'a ValidationOptions,
    unlogged_rules: Vec<usize>,
    /// Those that need fewer unlogged steps come first.
    states: StateSet<I::State>,
    /// The bound that first kept a possible state out of `states`.
    pub exhausted_bound: Option<String>,
    pub max_state_count: usize,
}

impl<'a, I: Interpreter> Monitor<'a, I> {
    pub fn new(
        interpreter: &'a I,
        options: &'a ValidationOptions,
        unlogged_rules: Vec<usize>,
    ) -> Self {
        let mut monitor = Self {
            interpreter,
            options,
            unlogged_rules,
            states: StateSet::default(),
            exhausted_bound: None,
            max_state_count: 0,
        };
        for declaration in 0..interpreter.get_outline().start_states.len() {
            for firing in interpreter.fire_declaration(declaration, &[], None) {
                monitor
                    .take_successor(firing)
                    .map(|state| monitor.insert_state(state));
            }
        }
        monitor
    }

    /// Advances by `events`, each of which has an index. If no state explains one, returns its
    /// index and why each candidate fails.
    pub fn apply_events(
        &mut self,
        events: &[(usize, &Event)],
    ) -> Result<(), (usize, Vec<Candidate>)> {
        let interpreter = self.interpreter;
        let snapshot = (self.states.clone(), self.exhausted_bound.clone());
        // An only successor is assumed to fit its line, and all of them are compared in parallel.
        let mut assumed = Vec::new();
        let has_advanced = events.iter().all(|&(_, event)| {
            self.advance(event, |state| {
                assumed.extend(event.has_fields().then(|| (event, state.clone())));
                true
            });
            !self.states.is_empty()
        });
        if has_advanced
            && (assumed.into_par_iter())
                .all(|(event, state)| event.find_difference(interpreter, &state).is_none())
        {
            return Ok(());
        }
        (self.states, self.exhausted_bound) = snapshot;
        for &(index, event) in events {
            let sources = self.advance(event, |state| {
                event.find_difference(interpreter, state).is_none()
            });
            if self.states.is_empty() {
                return Err((index, list_candidates(interpreter, event, &sources)));
            }
        }
        unreachable!("the same events failed before")
    }

    /// Replaces the states by their successors that fit `event`, and returns the old ones.
    /// `accepts_only_successor` decides that if there is exactly one.
    fn advance(
        &mut self,
        event: &Event,
        accepts_only_successor: impl FnOnce(&I::State) -> bool,
    ) -> StateSet<I::State> {
        let interpreter = self.interpreter;
        if event.is_start {
            self.exhausted_bound = None;
        } else {
            self.add_unlogged_steps();
        }
        let sources = std::mem::take(&mut self.states);
        let (mut first, mut count) = (None, 0);
        let mut add_successor = |monitor: &mut Self, state| {
            count += 1;
            if count == 1 {
                first = Some(state);
                return;
            }
            for state in first.take().into_iter().chain([state]) {
                if event.find_difference(interpreter, &state).is_none() {
                    monitor.insert_state(state);
                }
            }
        };
        for state in sources.iter().filter(|_| event.may_stutter) {
            add_successor(self, state.clone());
        }
        visit_firings(interpreter, event, sources.iter(), |_, _, firing| {
            if let Some(state) = self.take_successor(firing) {
                add_successor(self, state);
            }
        });
        if let Some(state) = first.filter(accepts_only_successor) {
            self.insert_state(state);
        }
        sources
    }

    /// Adds the states that unlogged steps lead to, breadth-first.
    fn add_unlogged_steps(&mut self) {
        if self.unlogged_rules.is_empty() {
            return;
        }
        let (mut index, mut level_end, mut depth) = (0, self.states.len(), 0);
        while let Some(state) = self.states.get_index(index).cloned() {
            if index == level_end {
                (level_end, depth) = (self.states.len(), depth + 1);
            }
            index += 1;
            for position in 0..self.unlogged_rules.len() {
                for firing in (self.interpreter).fire_declaration(
                    self.unlogged_rules[position],
                    &[],
                    Some(&state),
                ) {
                    let Some(successor) = self
                        .take_successor(firing)
                        .filter(|next| !self.states.contains(next))
                    else {
                        continue;
                    };
                    if Some(depth) == self.options.max_unlogged_steps {
                        return self.note_bound(|| format!("--max-unlogged-steps {depth}"));
                    }
                    if !self.insert_state(successor) {
                        return;
                    }
                }
            }
        }
    }

    fn take_successor(&mut self, firing: Firing<I::State>) -> Option<I::State> {
        match firing.effect {
            Effect::Fired(state) | Effect::Pruned(Some(state)) => return Some(state),
            Effect::Failed(error) if error.is_limit => {
                self.note_bound(|| format!("an evaluation limit ({})", error.describe_limit()));
            }
            _ => {}
        }
        None
    }

    /// Returns false if the set is full.
    fn insert_state(&mut self, state: I::State) -> bool {
        let limit = self.options.max_states;
        if self.states.len() >= limit && !self.states.contains(&state) {
            self.note_bound(|| format!("--max-states {limit}"));
            return false;
        }
        self.states.insert(state);
        self.max_state_count = self.max_state_count.max(self.states.len());
        true
    }

    fn note_bound(&mut self, describe: impl FnOnce() -> String) {
        self.exhausted_bound.get_or_insert_with(describe);
    }
}

/// Calls `visit` with the source state, the declaration and each firing that `event` selects.
fn visit_firings<'s, I: Interpreter<State: 's>>(
    interpreter: &I,
    event: &Event,
    states: impl Iterator<Item = &'s I::State>,
    mut visit: impl FnMut(Option<&I::State>, usize, Firing<I::State>),
) {
    let sources = (event.is_start.then_some(None).into_iter())
        .chain(states.take_while(|_| !event.is_start).map(Some));
    for source in sources {
        for action in &event.actions {
            for firing in
                interpreter.fire_declaration(action.declaration, &action.selection, source)
            {
                if action.matches_arguments(&firing.arguments, interpreter.get_outline()) {
                    visit(source, action.declaration, firing);
                }
            }
        }
    }
}

/// Lists the instances that `event` selects, each with the cause from the state in which it gets
/// furthest. Those that get furthest come first.
fn list_candidates<I: Interpreter>(
    interpreter: &I,
    event: &Event,
    states: &StateSet<I::State>,
) -> Vec<Candidate> {
    let outline = interpreter.get_outline();
    let declarations = if event.is_start {
        &outline.start_states
    } else {
        &outline.rules
    };
    let mut candidates = IndexMap::new();
    visit_firings(
        interpreter,
        event,
        states.iter().take(MAX_EXAMINED_STATES),
        |source, index, firing| {
            let declaration = &declarations[index];
            let (mut location, mut conjunct) = (declaration.location.clone(), None);
            let (progress, cause) = match firing.effect {
                Effect::Disabled => match source.and_then(|state| {
                    interpreter.find_false_conjunct(index, &firing.arguments, state)
                }) {
                    Some(found) => {
                        let cause = format!("`{}` is false", found.text);
                        (location, conjunct) = (found.location, Some(found.text));
                        ((0, found.index), cause)
                    }
                    None => ((0, usize::MAX), "it is not enabled".to_owned()),
                },
                Effect::Failed(error) => {
                    location = error.location;
                    ((1, 0), format!("it fails: {}", error.message))
                }
                Effect::Pruned(None) => ((2, 0), "an assumption excludes its successor".to_owned()),
                Effect::Fired(state) | Effect::Pruned(Some(state)) => {
                    let (field, difference) = event
                        .find_difference(interpreter, &state)
                        .unwrap_or_default();
                    ((3, field), format!("after it, {difference}"))
                }
            };
            let candidate = Candidate {
                rule: declaration.name.clone(),
                parameters: declaration.bind_parameters(&firing.arguments, outline.notation),
                file: location.file,
                line: location.line,
                conjunct,
                cause,
            };
            let best = (candidates.entry((index, firing.arguments)))
                .or_insert_with(|| (progress, candidate.clone()));
            if progress > best.0 {
                *best = (progress, candidate);
            }
        },
    );
    candidates.sort_by(|_, left, _, right| right.0.cmp(&left.0));
    (candidates
        .into_values()
        .take(MAX_CANDIDATES)
        .map(|(_, candidate)| candidate))
    .collect()
}
