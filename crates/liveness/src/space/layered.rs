//! One core per node, with decision diagrams as its sets.

use std::sync::Arc;

use fleetcheck_model::{PropertyKind, StepClass};
use fleetcheck_sets::{
    Predicate, RuleSelection, SetContext, SetDecoder, SetEncoder, SetId, SetSpace,
};

use super::column::SetColumn;
use super::{NodeSpace, Usage};
use crate::operation::Steps;
use crate::{LeastState, Problem, Result, create_internal_error};

/// The label of an edge is its action in the sense of [`SetContext::list_edges`]. A model with this
/// form has no step predicates.
pub struct LayeredNodes {
    problem: Problem,
    sets: Arc<SetSpace>,
    core_mask: Vec<u64>,
}

impl LayeredNodes {
    pub fn new(problem: Problem, sets: Arc<SetSpace>, core_mask: Vec<u64>) -> Self {
        Self {
            problem,
            sets,
            core_mask,
        }
    }

    fn zip_entries<'a>(
        &self,
        cores: &'a [u64],
        sets: &'a [SetId],
    ) -> impl Iterator<Item = (&'a [u64], SetId)> {
        cores
            .chunks_exact(self.core_mask.len())
            .zip(sets.iter().copied())
    }
}

impl NodeSpace for LayeredNodes {
    type Context = SetContext;
    type Set = SetId;
    type Column = SetColumn<SetId>;

    const IS_FLAT: bool = false;

    fn get_problem(&self) -> &Problem {
        &self.problem
    }

    fn create_context(&self) -> SetContext {
        self.sets.create_context()
    }

    fn split_state(&self, context: &mut SetContext, state: &mut [u64]) -> Result<SetId> {
        let set = context.create_singleton(state)?;
        (state.iter_mut().zip(&self.core_mask)).for_each(|(word, mask)| *word &= mask);
        Ok(set)
    }

    #[inline]
    fn unite_sets(&self, context: &mut SetContext, left: SetId, right: SetId) -> Result<SetId> {
        match (left, right) {
            (SetId::EMPTY, set) | (set, SetId::EMPTY) => Ok(set),
            _ => Ok(context.unite(left, right)?),
        }
    }

    #[inline]
    fn subtract_sets(&self, context: &mut SetContext, left: SetId, right: SetId) -> Result<SetId> {
        match (left, right) {
            (SetId::EMPTY, _) | (_, SetId::EMPTY) => Ok(left),
            _ if left == right => Ok(SetId::EMPTY),
            _ => Ok(context.subtract(left, right)?),
        }
    }

    fn intersect_sets(&self, context: &mut SetContext, left: SetId, right: SetId) -> Result<SetId> {
        Ok(context.intersect(left, right)?)
    }

    fn count_states(&self, context: &mut SetContext, set: SetId) -> Result<u128> {
        Ok(context.count_states(set)?)
    }

    fn select_sorted_states(
        &self,
        context: &mut SetContext,
        core: &[u64],
        set: SetId,
    ) -> Result<SetId> {
        Ok(context.select_sorted_states(core, set)?)
    }

    fn find_least_state(
        &self,
        context: &mut SetContext,
        core: &[u64],
        set: SetId,
        is_symmetric: bool,
        least: &mut LeastState,
    ) -> Result {
        let canonicalizer = (self.problem.canonicalizer.as_deref()).filter(|_| is_symmetric);
        let count = least.get_state_count();
        least.merge(LeastState::find_in_set(
            context,
            (core, set),
            canonicalizer,
            count,
        )?);
        Ok(())
    }

    fn list_edges(
        &self,
        context: &mut SetContext,
        cores: &[u64],
        sets: &[SetId],
        mut emit: impl FnMut(usize, &[u64], u32, Usage),
    ) -> Result {
        let cyclic = (self.problem.has_cycle_queries())
            .then_some((RuleSelection::Cyclic(None), Usage::Cyclic));
        for (source, (core, set)) in self.zip_entries(cores, sets).enumerate() {
            for (rules, usage) in [(RuleSelection::All, Usage::General)]
                .into_iter()
                .chain(cyclic)
            {
                context.list_edges(rules, core, set, |target, label| {
                    emit(source, target, label, usage)
                })?;
            }
        }
        Ok(())
    }

    fn expand_states(
        &self,
        context: &mut SetContext,
        cores: &[u64],
        sets: &[SetId],
        _: &Steps,
        mut emit: impl FnMut(&[u64], SetId),
    ) -> Result {
        for (core, set) in self.zip_entries(cores, sets) {
            context.expand_set(core, set, false, &mut emit)?;
        }
        Ok(())
    }

    fn select_predecessors(
        &self,
        context: &mut SetContext,
        core: &[u64],
        set: SetId,
        _: &Steps,
        successor: &[u64],
    ) -> Result<SetId> {
        let mut target_core = successor.to_vec();
        let target = self.split_state(context, &mut target_core)?;
        Ok(context.select_predecessors(RuleSelection::All, core, set, &target_core, target)?)
    }

    fn select_property(
        &self,
        context: &mut SetContext,
        core: &[u64],
        set: SetId,
        (kind, index): (PropertyKind, usize),
    ) -> Result<SetId> {
        Ok(context.select_states(core, set, Predicate::Property(kind, index))?)
    }

    fn select_enabled(
        &self,
        context: &mut SetContext,
        core: &[u64],
        set: SetId,
        fairness: usize,
        _: impl Iterator<Item = u32>,
    ) -> Result<SetId> {
        let predicate = Predicate::RuleChangesState(RuleSelection::Fairness(fairness));
        Ok(context.select_states(core, set, predicate)?)
    }

    #[inline]
    fn select_sources(
        &self,
        context: &mut SetContext,
        label: u32,
        _: &Steps,
        sources: SetId,
        targets: SetId,
    ) -> Result<SetId> {
        Ok(context.select_sources(label, sources, targets)?)
    }

    fn select_class_sources(
        &self,
        context: &mut SetContext,
        label: Option<u32>,
        (steps, classes): (&Steps, &[StepClass]),
        (core, sources): (&[u64], SetId),
        (target_core, targets): (&[u64], SetId),
    ) -> Result<SetId> {
        let rules = match (classes, label, steps.is_cyclic) {
            ([], Some(label), _) => return Ok(context.select_sources(label, sources, targets)?),
            ([], None, false) => RuleSelection::All,
            ([], None, true) => RuleSelection::Cyclic(None),
            (&[StepClass::Fairness(index)], _, true) => RuleSelection::Cyclic(Some(index)),
            _ => {
                return Err(create_internal_error(
                    "a model on sets has a step predicate",
                ));
            }
        };
        Ok(context.select_predecessors(rules, core, sources, target_core, targets)?)
    }

    fn close_backward(
        &self,
        context: &mut SetContext,
        core: &[u64],
        steps: &Steps,
        region: SetId,
        open: SetId,
    ) -> Result<SetId> {
        if open.is_empty() || open == region {
            return Ok(open);
        }
        let rules = match steps.is_cyclic {
            true => RuleSelection::Cyclic(None),
            false => RuleSelection::All,
        };
        let targets = context.remove_subset(region, open)?;
        match context.close_backward(rules, core, region, targets)? {
            reached if reached == targets => Ok(open),
            reached => self.remove_subset(context, region, reached),
        }
    }

    fn encode_sets(&self, context: &mut SetContext, sets: &[SetId]) -> Result<Vec<u8>> {
        let (mut encoder, mut bytes) = (SetEncoder::default(), Vec::new());
        for &set in sets {
            encoder.encode_set(context, set, &mut bytes)?;
        }
        Ok(bytes)
    }

    fn decode_sets(&self, context: &mut SetContext, mut bytes: &[u8]) -> Result<Vec<SetId>> {
        let (mut decoder, mut sets) = (SetDecoder::default(), Vec::new());
        while !bytes.is_empty() {
            sets.push(decoder.decode_set(context, &mut bytes)?);
        }
        Ok(sets)
    }

    #[inline]
    fn remove_subset(
        &self,
        context: &mut SetContext,
        whole: SetId,
        subset: SetId,
    ) -> Result<SetId> {
        match subset.is_empty() || subset == whole {
            true => self.subtract_sets(context, whole, subset),
            false => Ok(context.remove_subset(whole, subset)?),
        }
    }

    fn list_fairness_depths(&self) -> Vec<usize> {
        let indexes = 0..self.problem.get_description().fairness.len();
        indexes
            .map(|index| self.sets.find_highest_layer(RuleSelection::Fairness(index)))
            .collect()
    }

    fn get_work(&self, context: &SetContext) -> u64 {
        context.get_work()
    }
}
