//! Evaluates the model on single states.

use std::sync::Arc;

use fleetcheck_model::{
    BatchExpander, Description, Expander, FailureId, Firing, MemoryAccount, PropertyKind,
    StateCondition, StepClass, StepPredicateId,
};

use crate::{Error, Problem, Result, create_internal_error};

/// The states that one call of the expander takes.
pub(crate) const BATCH_LENGTH: usize = StateMask::BITS as usize;

/// One bit for each state of a batch.
pub(crate) type StateMask = u128;

/// The classes of a step as a bit set: the step predicates, one bit for their failure, and the
/// fairness constraints that have the rule of the step.
#[derive(Clone, Copy)]
pub(crate) struct StepLabel<'a>(pub &'a [u64]);

/// Returns the predicate that holds on the steps on which a step predicate of the model fails.
pub(crate) fn get_failure_predicate(description: &Description) -> StepPredicateId {
    description.step_predicate_count
}

pub(crate) fn get_bit_index(description: &Description, class: StepClass) -> usize {
    match class {
        StepClass::Predicate(predicate) => predicate,
        StepClass::Fairness(index) => get_failure_predicate(description) + 1 + index,
    }
}

pub(crate) fn count_label_words(description: &Description) -> usize {
    get_bit_index(description, StepClass::Fairness(description.fairness.len())).div_ceil(64)
}

/// Returns the label of each rule's steps on which no step predicate holds.
pub(crate) fn list_rule_labels(description: &Description) -> Vec<Box<[u64]>> {
    let mut labels =
        vec![Box::from(vec![0; count_label_words(description)]); description.rules.len()];
    for (index, fairness) in description.fairness.iter().enumerate() {
        let bit = get_bit_index(description, StepClass::Fairness(index));
        for &rule in &fairness.rules {
            let label: &mut Box<[u64]> = &mut labels[rule];
            label[bit / 64] |= 1 << (bit % 64);
        }
    }
    labels
}

impl StepLabel<'_> {
    #[inline]
    pub fn has_bit(self, bit: usize) -> bool {
        self.0[bit / 64] >> (bit % 64) & 1 == 1
    }

    #[inline]
    pub fn has_any_predicate(self, predicates: &[StepPredicateId]) -> bool {
        predicates.iter().any(|&predicate| self.has_bit(predicate))
    }

    #[inline]
    pub fn has_classes(self, description: &Description, classes: &[StepClass]) -> bool {
        (classes.iter()).all(|&class| self.has_bit(get_bit_index(description, class)))
    }
}

/// A step that changes its state.
pub(crate) struct LabeledStep<'a> {
    /// The index of the source among the expanded states.
    pub source: usize,
    /// The index of the successor in [`PredicateEvaluator::get_successors`].
    pub index: usize,
    pub rule: u32,
    pub label: StepLabel<'a>,
    pub successor: &'a mut [u64],
}

/// Evaluates the model on one thread.
pub struct PredicateEvaluator {
    problem: Problem,
    batch: BatchExpander,
    rule_labels: Vec<Box<[u64]>>,
    label: Vec<u64>,
    /// The step predicates of each step of a batch.
    step_labels: Vec<u64>,
    results: Vec<bool>,
    /// The least failure of a step predicate so far.
    pub(crate) failure: Option<FailureId>,
}

impl PredicateEvaluator {
    pub(crate) fn compute_rank(&mut self, state: &[u64]) -> i64 {
        self.batch.expander.compute_rank(state)
    }

    pub(crate) fn new(problem: &Problem) -> Self {
        let mut expander = Arc::clone(&problem.model).create_expander();
        expander.set_cancellation_token(problem.stop.clone());
        if let Some(memory) = &problem.memory {
            expander.set_memory_account(MemoryAccount::new(memory));
        }
        Self::with_expander(problem, expander)
    }

    /// `expander` must have the cancellation token and the memory of `problem`.
    pub(crate) fn with_expander(problem: &Problem, expander: Box<dyn Expander>) -> Self {
        let description = problem.get_description();
        let rule_labels = list_rule_labels(description);
        Self {
            batch: BatchExpander::new(expander, description, problem.stubborn_sets.clone()),
            label: rule_labels
                .first()
                .map_or(Vec::new(), |label| label.to_vec()),
            rule_labels,
            step_labels: Vec::new(),
            results: Vec::new(),
            failure: None,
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
        let result = self.batch.expander.evaluate_property(kind, index, state);
        result.map_err(|failure| describe_failure(&self.problem, failure))
    }

    /// Like [`Self::test_property`], for at most [`BATCH_LENGTH`] concatenated `states`.
    pub(crate) fn select_property(
        &mut self,
        kind: PropertyKind,
        index: usize,
        states: &[u64],
    ) -> Result<StateMask> {
        let state_count = states.len() / self.problem.get_description().word_count;
        self.results.resize(state_count, false);
        (self
            .batch
            .expander
            .evaluate_batch(kind, index, states, &mut self.results))
        .map_err(|failure| describe_failure(&self.problem, failure))?;
        self.problem.check_stop()?;
        Ok((self.results.iter().rev()).fold(0, |mask, &holds| mask << 1 | StateMask::from(holds)))
    }

    /// Returns those of a batch of `states` that satisfy `condition`, whose atoms are predicates. Bits beyond
    /// the batch are unspecified. `cache` has the predicates that are known for this batch.
    pub(crate) fn select_condition(
        &mut self,
        condition: &StateCondition,
        states: &[u64],
        cache: &mut [Option<StateMask>],
    ) -> Result<StateMask> {
        let mut select = |operand| self.select_condition(operand, states, cache);
        match *condition {
            StateCondition::Not(ref operand) => Ok(!select(operand)?),
            StateCondition::All(ref operands) => {
                (operands.iter()).try_fold(StateMask::MAX, |mask, it| Ok(mask & select(it)?))
            }
            StateCondition::Any(ref operands) => {
                (operands.iter()).try_fold(0, |mask, it| Ok(mask | select(it)?))
            }
            StateCondition::Predicate(index) => match cache[index] {
                Some(mask) => Ok(mask),
                None => Ok(*cache[index].insert(self.select_property(
                    PropertyKind::Predicate,
                    index,
                    states,
                )?)),
            },
            StateCondition::Enabled(_) => Err(create_internal_error(
                "a stage of a query tests a fairness constraint",
            )),
        }
    }

    /// Returns the concatenated successors of the last call of [`Self::visit_steps`].
    #[inline]
    pub(crate) fn get_successors(&self) -> &[u64] {
        self.batch.expansion.get_successors()
    }

    /// Calls `visit` with the steps of the concatenated `states`.
    #[inline]
    pub(crate) fn visit_steps(
        &mut self,
        states: &[u64],
        mut visit: impl FnMut(LabeledStep),
    ) -> Result {
        let description = self.problem.get_description();
        let word_count = description.word_count;
        self.batch.fire_rules(states, Firing::Reduced, None);
        let (label_length, mut failures) =
            (description.step_predicate_count.div_ceil(64), Vec::new());
        if label_length > 0 {
            (self.step_labels).resize(
                label_length * self.batch.expansion.get_transitions().len(),
                0,
            );
            failures = (self.batch.expander).label_steps(
                states,
                &self.batch.expansion,
                &mut self.step_labels,
            );
        }
        self.problem.check_stop()?;
        for index in 0..self.batch.expansion.get_transitions().len() {
            let transition = self.batch.expansion.get_transitions()[index];
            let source = transition.source as usize;
            let state = &states[source * word_count..][..word_count];
            let successor =
                &mut self.batch.expansion.get_successors_mut()[index * word_count..][..word_count];
            if state.iter().eq(successor.iter()) {
                continue;
            }
            let mut label = &*self.rule_labels[transition.rule as usize];
            if label_length > 0 {
                let mut words = self.step_labels[index * label_length..][..label_length].iter();
                (self.label).fill_with(|| words.next().copied().unwrap_or(0));
                if let Ok(position) = failures.binary_search_by_key(&index, |it| it.0) {
                    let failure = failures[position].1;
                    // A limit also gets a path, on which the interpreter locates it.
                    let bit = get_failure_predicate(description);
                    self.label[bit / 64] |= 1 << (bit % 64);
                    self.failure = Some(self.failure.map_or(failure, |least| least.min(failure)));
                }
                (self.label.iter_mut().zip(label)).for_each(|(word, rule_word)| *word |= rule_word);
                label = &self.label;
            }
            visit(LabeledStep {
                source,
                index,
                rule: transition.rule,
                label: StepLabel(label),
                successor,
            });
        }
        Ok(())
    }
}

#[cold]
fn describe_failure(problem: &Problem, failure: FailureId) -> Error {
    if let Err(error) = problem.check_stop() {
        return error;
    }
    let failure = &problem.get_description().failures[failure as usize];
    Error::Exhausted(format!(
        "a temporal property or fairness condition cannot be evaluated: {} (line {})",
        failure.message, failure.line
    ))
}
