//! The model of a check, and its evaluation on single states.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fleetcheck_model::{
    Canonicalizer, Description, Expander, Expansion, Model, Outcome, PropertyKind, StepPredicateId,
    StubbornSets, Symmetry,
};

use crate::operation::Action;
use crate::{Error, Result};

/// What to check. Identical on every member.
#[derive(Clone)]
pub struct Problem {
    pub model: Arc<dyn Model>,
    pub symmetry: Option<(Arc<dyn Symmetry>, Arc<dyn Canonicalizer>)>,
    /// The reduction under which the states were found. It must be `None` if there are cycle queries.
    pub stubborn_sets: Option<Arc<dyn StubbornSets>>,
    pub stop: Arc<AtomicBool>,
    /// A planted fault, with which tests show that they notice a wrong fixpoint.
    pub weakens_fairness: bool,
}

impl Problem {
    pub fn get_description(&self) -> &Description {
        self.model.get_description()
    }

    /// Whether the graph must hold every concrete state. A cycle of orbits does not tell which
    /// rule instances it takes.
    pub fn needs_concrete_states(&self) -> bool {
        !self.get_description().cycle_queries.is_empty()
    }

    pub(crate) fn check_stop(&self) -> Result {
        match self.stop.load(Relaxed) {
            true => Err(Error::Stopped),
            false => Ok(()),
        }
    }

    #[inline]
    pub(crate) fn canonicalize_state(&self, state: &mut [u64]) {
        if let Some((_, canonicalizer)) = &self.symmetry {
            canonicalizer.canonicalize_state(state);
        }
    }

    pub(crate) fn list_start_states(&self) -> Result<Vec<Vec<u64>>> {
        let description = self.get_description();
        let (mut states, mut covers) = (Vec::new(), vec![0; description.covers.len()]);
        for index in 0..description.start_states.len() {
            self.check_stop()?;
            let mut state = vec![0; description.word_count];
            if self.model.run_start_state(index, &mut state, &mut covers) == Outcome::Fired {
                states.push(state);
            }
        }
        Ok(states)
    }
}

/// The rule of a step, followed by the bit set of its step predicates.
#[derive(Clone, Copy)]
pub(crate) struct StepLabel<'a>(pub &'a [u64]);

impl StepLabel<'_> {
    #[inline]
    pub fn has_predicate(self, predicate: StepPredicateId) -> bool {
        self.0[1 + predicate / 64] >> (predicate % 64) & 1 == 1
    }

    #[inline]
    pub fn is_forbidden(self, forbidden: Option<StepPredicateId>) -> bool {
        forbidden.is_some_and(|predicate| self.has_predicate(predicate))
    }

    #[inline]
    pub fn takes_action(self, description: &Description, action: Action) -> bool {
        match action {
            Action::Predicate(predicate) => self.has_predicate(predicate),
            Action::Fairness(index) => {
                let fairness = &description.fairness[index];
                match fairness.predicates {
                    Some((_, taken)) => self.has_predicate(taken),
                    None => fairness.rules.binary_search(&(self.0[0] as usize)).is_ok(),
                }
            }
        }
    }
}

/// Evaluates the model on one thread.
pub struct Evaluator {
    problem: Problem,
    expander: Box<dyn Expander>,
    expansion: Expansion,
    covers: Vec<u8>,
    selected_rules: Vec<u64>,
    label: Vec<u64>,
}

impl Evaluator {
    pub(crate) fn new(problem: &Problem) -> Self {
        let description = problem.get_description();
        let mut expander = Arc::clone(&problem.model).create_expander();
        expander.set_stop_flag(Arc::clone(&problem.stop));
        Self {
            expander,
            expansion: Expansion::default(),
            covers: vec![0; description.covers.len()],
            selected_rules: Vec::new(),
            label: vec![0; 1 + description.step_predicate_count.div_ceil(64)],
            problem: problem.clone(),
        }
    }

    /// The search has found no failure of the property in a reachable state.
    #[inline]
    pub(crate) fn test_property(
        &mut self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool> {
        let result = self.expander.evaluate_property(kind, index, state);
        result.map_err(|failure| describe_failure(&self.problem, failure))
    }

    /// Calls `visit` with the index of the source in the concatenated `states`, the label and the
    /// successor of each step that changes its state.
    #[inline]
    pub(crate) fn visit_steps(
        &mut self,
        states: &[u64],
        mut visit: impl FnMut(usize, StepLabel, &mut [u64]),
    ) -> Result {
        let description = self.problem.get_description();
        let word_count = description.word_count;
        let selected = self.problem.stubborn_sets.as_ref().map(|sets| {
            let length = description.rules.len().div_ceil(64);
            self.selected_rules
                .resize(length * states.len() / word_count, 0);
            for (index, state) in states.chunks_exact(word_count).enumerate() {
                sets.select_rules(state, &mut self.selected_rules[index * length..][..length]);
            }
            &self.selected_rules[..]
        });
        (self.expander).expand_states(states, selected, &mut self.expansion, &mut self.covers);
        self.problem.check_stop()?;
        for index in 0..self.expansion.get_transitions().len() {
            let transition = self.expansion.get_transitions()[index];
            let source = transition.source as usize;
            let state = &states[source * word_count..][..word_count];
            let successor =
                &mut self.expansion.get_successors_mut()[index * word_count..][..word_count];
            if state.iter().eq(successor.iter()) {
                continue;
            }
            self.label[0] = transition.rule.into();
            if self.label.len() > 1 {
                (self
                    .expander
                    .label_step(state, successor, &mut self.label[1..]))
                .map_err(|failure| describe_failure(&self.problem, failure))?;
            }
            visit(source, StepLabel(&self.label), successor);
        }
        Ok(())
    }
}

#[cold]
fn describe_failure(problem: &Problem, failure: u32) -> Error {
    if let Err(error) = problem.check_stop() {
        return error;
    }
    let failure = &problem.get_description().failures[failure as usize];
    Error::Exhausted(format!(
        "a temporal property or fairness condition cannot be evaluated: {} (line {})",
        failure.message, failure.line
    ))
}
