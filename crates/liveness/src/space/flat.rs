//! One state per node.

use std::sync::Arc;

use fleetcheck_model::{Expander, FailureId, PropertyKind, StepClass};
use fleetcheck_sets::SymbolicModel;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{BitColumn, NodeSpace, Usage};
use crate::evaluator::{
    BATCH_LENGTH, LabeledStep, PredicateEvaluator, StepLabel, list_rule_labels,
};
use crate::operation::Steps;
use crate::{LeastState, Problem, Result};

type LabelIndex = FxHashMap<Box<[u64]>, u32>;

/// The label of an edge is an index into `labels`, which begins with those of the rules.
pub struct FlatNodes {
    problem: Problem,
    /// Gives the cyclic steps. Without it, every step is cyclic.
    symbolic: Option<Arc<SymbolicModel>>,
    has_step_predicates: bool,
    labels: boxcar::Vec<Box<[u64]>>,
    label_index: Mutex<LabelIndex>,
    spare_expanders: Mutex<Vec<Box<dyn Expander>>>,
}

pub struct FlatContext {
    evaluator: PredicateEvaluator,
    /// A cache of the shared index.
    label_index: LabelIndex,
}

impl FlatNodes {
    /// If there are cycle queries, `symbolic` must be given whenever the model has that form,
    /// because it takes part in the choice of a counterexample.
    /// The threads take `expanders`, whose caches are warm, before they create new ones.
    pub fn new(
        problem: Problem,
        symbolic: Option<Arc<SymbolicModel>>,
        expanders: Vec<Box<dyn Expander>>,
    ) -> Self {
        Self {
            spare_expanders: expanders.into(),
            symbolic,
            has_step_predicates: problem.get_description().step_predicate_count > 0,
            labels: list_rule_labels(problem.get_description())
                .into_iter()
                .collect(),
            label_index: Mutex::default(),
            problem,
        }
    }

    #[inline]
    fn intern_label(&self, cache: &mut LabelIndex, step: &LabeledStep) -> u32 {
        if !self.has_step_predicates {
            return step.rule;
        }
        let StepLabel(label) = step.label;
        if let Some(&index) = cache.get(label) {
            return index;
        }
        let add_label = || self.labels.push(label.into()) as u32;
        let index = *(self.label_index.lock().entry(label.into())).or_insert_with(add_label);
        cache.insert(label.into(), index);
        index
    }

    #[inline]
    fn test_label(&self, label: u32, steps: &Steps, classes: &[StepClass]) -> bool {
        if steps.forbidden.is_empty() && classes.is_empty() {
            return true;
        }
        let label = StepLabel(&self.labels[label as usize]);
        !label.has_any_predicate(&steps.forbidden)
            && label.has_classes(self.problem.get_description(), classes)
    }

    /// Calls `visit` with the steps of `states`, whose successors are the cores of nodes.
    #[inline]
    fn visit_steps(
        &self,
        evaluator: &mut PredicateEvaluator,
        states: &[u64],
        mut visit: impl FnMut(LabeledStep),
    ) -> Result {
        let batches = states.chunks(BATCH_LENGTH * self.problem.get_description().word_count);
        for (index, batch) in batches.enumerate() {
            evaluator.visit_steps(batch, |mut step| {
                self.problem.canonicalize_state(step.successor);
                step.source += index * BATCH_LENGTH;
                visit(step);
            })?;
        }
        Ok(())
    }
}

impl NodeSpace for FlatNodes {
    type Context = FlatContext;
    type Set = bool;
    type Column = BitColumn;

    const IS_FLAT: bool = true;

    fn get_problem(&self) -> &Problem {
        &self.problem
    }

    fn create_context(&self) -> FlatContext {
        FlatContext {
            evaluator: match self.spare_expanders.lock().pop() {
                Some(expander) => PredicateEvaluator::with_expander(&self.problem, expander),
                None => PredicateEvaluator::new(&self.problem),
            },
            label_index: LabelIndex::default(),
        }
    }

    fn split_state(&self, _: &mut FlatContext, state: &mut [u64]) -> Result<bool> {
        self.problem.canonicalize_state(state);
        Ok(true)
    }

    #[inline]
    fn unite_sets(&self, _: &mut FlatContext, left: bool, right: bool) -> Result<bool> {
        Ok(left | right)
    }

    #[inline]
    fn subtract_sets(&self, _: &mut FlatContext, left: bool, right: bool) -> Result<bool> {
        Ok(left & !right)
    }

    #[inline]
    fn intersect_sets(&self, _: &mut FlatContext, left: bool, right: bool) -> Result<bool> {
        Ok(left & right)
    }

    #[inline]
    fn count_states(&self, _: &mut FlatContext, set: bool) -> Result<u128> {
        Ok(set.into())
    }

    fn find_least_state(
        &self,
        context: &mut FlatContext,
        core: &[u64],
        _: bool,
        _: bool,
        least: &mut LeastState,
    ) -> Result {
        let rank = context.evaluator.compute_rank(core);
        least.merge(LeastState::new(Some((rank, core.to_vec()))));
        Ok(())
    }

    #[inline]
    fn list_edges(
        &self,
        context: &mut FlatContext,
        cores: &[u64],
        _: &[bool],
        mut emit: impl FnMut(usize, &[u64], u32, Usage),
    ) -> Result {
        let classes = self
            .symbolic
            .as_ref()
            .map(|model| model.get_cycle_classes());
        self.visit_steps(&mut context.evaluator, cores, |step| {
            let (source, successor) = (step.source, &*step.successor);
            let state = &cores[source * successor.len()..][..successor.len()];
            let is_cyclic = classes.is_none_or(|classes| classes.is_cyclic(state, successor));
            let usage = if is_cyclic {
                Usage::Both
            } else {
                Usage::General
            };
            emit(
                source,
                successor,
                self.intern_label(&mut context.label_index, &step),
                usage,
            );
        })
    }

    fn expand_states(
        &self,
        context: &mut FlatContext,
        cores: &[u64],
        _: &[bool],
        steps: &Steps,
        mut emit: impl FnMut(&[u64], bool),
    ) -> Result {
        self.visit_steps(&mut context.evaluator, cores, |step| {
            if !step.label.has_any_predicate(&steps.forbidden) {
                emit(step.successor, true);
            }
        })
    }

    fn select_predecessors(
        &self,
        context: &mut FlatContext,
        core: &[u64],
        _: bool,
        steps: &Steps,
        successor: &[u64],
    ) -> Result<bool> {
        let mut is_found = false;
        self.expand_states(context, core, &[true], steps, |state, _| {
            is_found |= state == successor
        })?;
        Ok(is_found)
    }

    #[inline]
    fn select_property(
        &self,
        context: &mut FlatContext,
        core: &[u64],
        set: bool,
        (kind, index): (PropertyKind, usize),
    ) -> Result<bool> {
        Ok(set && context.evaluator.test_property(kind, index, core)?)
    }

    #[inline]
    fn select_enabled(
        &self,
        _: &mut FlatContext,
        _: &[u64],
        set: bool,
        fairness: usize,
        mut labels: impl Iterator<Item = u32>,
    ) -> Result<bool> {
        let (steps, classes) = (Steps::default(), [StepClass::Fairness(fairness)]);
        Ok(set && labels.any(|label| self.test_label(label, &steps, &classes)))
    }

    #[inline]
    fn select_sources(
        &self,
        _: &mut FlatContext,
        label: u32,
        steps: &Steps,
        sources: bool,
        targets: bool,
    ) -> Result<bool> {
        Ok(sources && targets && self.test_label(label, steps, &[]))
    }

    #[inline]
    fn select_class_sources(
        &self,
        _: &mut FlatContext,
        label: Option<u32>,
        (steps, classes): (&Steps, &[StepClass]),
        source: (&[u64], bool),
        target: (&[u64], bool),
    ) -> Result<bool> {
        Ok(source.1
            && target.1
            && label.is_some_and(|label| self.test_label(label, steps, classes)))
    }

    #[inline]
    fn close_backward(
        &self,
        _: &mut FlatContext,
        _: &[u64],
        _: &Steps,
        _: bool,
        open: bool,
    ) -> Result<bool> {
        Ok(open)
    }

    fn test_labels(&self, steps: &Steps, classes: &[StepClass]) -> Vec<bool> {
        Vec::from_iter(
            (0..self.labels.count() as u32).map(|label| self.test_label(label, steps, classes)),
        )
    }

    fn get_evaluator(context: &mut FlatContext) -> Option<&mut PredicateEvaluator> {
        Some(&mut context.evaluator)
    }

    fn get_failure(&self, context: &FlatContext) -> Option<FailureId> {
        context.evaluator.failure
    }

    fn encode_sets(&self, _: &mut FlatContext, sets: &[bool]) -> Result<Vec<u8>> {
        Ok(sets.iter().map(|&set| set.into()).collect())
    }

    fn decode_sets(&self, _: &mut FlatContext, bytes: &[u8]) -> Result<Vec<bool>> {
        Ok(bytes.iter().map(|&byte| byte != 0).collect())
    }
}
