//! One state per node.

use std::sync::Arc;

use fleetcheck_model::PropertyKind;
use fleetcheck_sets::SymbolicModel;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{NodeSpace, Usage};
use crate::operation::{Action, Steps};
use crate::problem::{Evaluator, StepLabel};
use crate::{Problem, Result};

/// The states that one call of the expander takes.
const BATCH_LENGTH: usize = 128;

type LabelIndex = FxHashMap<Box<[u64]>, u32>;

/// The label of an edge is its rule or, if the model has step predicates, an index into `labels`.
pub struct FlatNodes {
    problem: Problem,
    /// Gives the cyclic steps. Without it, every step is cyclic.
    symbolic: Option<Arc<SymbolicModel>>,
    /// Whether nodes are the representatives of orbits.
    is_symmetric: bool,
    has_step_predicates: bool,
    labels: boxcar::Vec<Box<[u64]>>,
    label_index: Mutex<LabelIndex>,
}

pub struct FlatContext {
    evaluator: Evaluator,
    /// A cache of the shared index.
    label_index: LabelIndex,
}

impl FlatNodes {
    /// If there are cycle queries, `symbolic` must be given whenever the model has that form,
    /// because it takes part in the choice of a counterexample.
    pub fn new(problem: Problem, symbolic: Option<Arc<SymbolicModel>>) -> Self {
        Self {
            symbolic: symbolic.filter(|_| problem.needs_concrete_states()),
            is_symmetric: problem.symmetry.is_some() && !problem.needs_concrete_states(),
            has_step_predicates: problem.get_description().step_predicate_count > 0,
            labels: boxcar::Vec::new(),
            label_index: Mutex::default(),
            problem,
        }
    }

    #[inline]
    fn intern_label(&self, cache: &mut LabelIndex, StepLabel(label): StepLabel) -> u32 {
        if !self.has_step_predicates {
            return label[0] as u32;
        }
        if let Some(&index) = cache.get(label) {
            return index;
        }
        let add_label = || self.labels.push(label.into()) as u32;
        let index = *(self.label_index.lock().entry(label.into())).or_insert_with(add_label);
        cache.insert(label.into(), index);
        index
    }

    #[inline]
    fn test_label(&self, label: u32, steps: Steps, action: Option<Action>) -> bool {
        let rule = [label.into()];
        let label = StepLabel(match self.has_step_predicates {
            true => &self.labels[label as usize],
            false => &rule,
        });
        !label.is_forbidden(steps.forbidden)
            && action
                .is_none_or(|action| label.takes_action(self.problem.get_description(), action))
    }

    /// Calls `visit` with the index of the source in `states`, the label and the target node of
    /// each step.
    #[inline]
    fn visit_steps(
        &self,
        evaluator: &mut Evaluator,
        states: &[u64],
        mut visit: impl FnMut(usize, StepLabel, &[u64]),
    ) -> Result {
        let batches = states.chunks(BATCH_LENGTH * self.problem.get_description().word_count);
        for (index, batch) in batches.enumerate() {
            evaluator.visit_steps(batch, |source, label, successor| {
                if self.is_symmetric {
                    self.problem.canonicalize_state(successor);
                }
                visit(index * BATCH_LENGTH + source, label, successor);
            })?;
        }
        Ok(())
    }
}

impl NodeSpace for FlatNodes {
    type Context = FlatContext;
    type Set = bool;

    const IS_FLAT: bool = true;

    fn get_problem(&self) -> &Problem {
        &self.problem
    }

    fn create_context(&self) -> FlatContext {
        FlatContext {
            evaluator: Evaluator::new(&self.problem),
            label_index: LabelIndex::default(),
        }
    }

    fn split_state(&self, _: &mut FlatContext, state: &mut [u64]) -> Result<bool> {
        if self.is_symmetric {
            self.problem.canonicalize_state(state);
        }
        Ok(true)
    }

    fn visit_cores(&self, core: &[u64], mut emit: impl FnMut(&[u64])) {
        match &self.problem.symmetry {
            Some((group, _)) if !self.is_symmetric => {
                group.list_orbit(core).iter().for_each(|state| emit(state))
            }
            _ => emit(core),
        }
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
        _: &mut FlatContext,
        core: &[u64],
        _: bool,
        is_symmetric: bool,
    ) -> Result<Vec<u64>> {
        let mut state = core.to_vec();
        if is_symmetric {
            self.problem.canonicalize_state(&mut state);
        }
        Ok(state)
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
        self.visit_steps(&mut context.evaluator, cores, |source, label, successor| {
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
                self.intern_label(&mut context.label_index, label),
                usage,
            );
        })
    }

    fn expand_states(
        &self,
        context: &mut FlatContext,
        cores: &[u64],
        _: &[bool],
        steps: Steps,
        mut emit: impl FnMut(&[u64], bool),
    ) -> Result {
        self.visit_steps(&mut context.evaluator, cores, |_, label, successor| {
            if !label.is_forbidden(steps.forbidden) {
                emit(successor, true);
            }
        })
    }

    fn select_predecessors(
        &self,
        context: &mut FlatContext,
        core: &[u64],
        _: bool,
        steps: Steps,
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
        context: &mut FlatContext,
        core: &[u64],
        set: bool,
        fairness: usize,
        mut labels: impl Iterator<Item = u32>,
    ) -> Result<bool> {
        let action = Some(Action::Fairness(fairness));
        match self.problem.get_description().fairness[fairness].predicates {
            Some((enabled, _)) => {
                self.select_property(context, core, set, (PropertyKind::Predicate, enabled))
            }
            None => Ok(set && labels.any(|label| self.test_label(label, Steps::default(), action))),
        }
    }

    #[inline]
    fn select_sources(
        &self,
        _: &mut FlatContext,
        label: u32,
        steps: Steps,
        sources: bool,
        targets: bool,
    ) -> Result<bool> {
        Ok(
            sources
                && targets
                && (steps.forbidden.is_none() || self.test_label(label, steps, None)),
        )
    }

    #[inline]
    fn select_cyclic_sources(
        &self,
        _: &mut FlatContext,
        label: Option<u32>,
        (steps, action): (Steps, Option<Action>),
        source: (&[u64], bool),
        target: (&[u64], bool),
    ) -> Result<bool> {
        Ok(
            source.1
                && target.1
                && label.is_some_and(|label| self.test_label(label, steps, action)),
        )
    }

    #[inline]
    fn close_backward(
        &self,
        _: &mut FlatContext,
        _: &[u64],
        _: Steps,
        _: bool,
        open: bool,
    ) -> Result<bool> {
        Ok(open)
    }

    fn encode_sets(&self, _: &mut FlatContext, sets: &[bool]) -> Result<Vec<u8>> {
        Ok(sets.iter().map(|&set| set.into()).collect())
    }

    fn decode_sets(&self, _: &mut FlatContext, bytes: &[u8]) -> Result<Vec<bool>> {
        Ok(bytes.iter().map(|&byte| byte != 0).collect())
    }
}
