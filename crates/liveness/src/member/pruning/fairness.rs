//! Finds the vertices of a strongly connected component that lie on a fair cycle. A stuttering step is a cycle too.

use fleetcheck_model::{
    FairnessKind, Obligation, PropertyKind, StateCondition, StepClass, StepPredicateId,
};

use super::subgraph::Subgraph;
use crate::evaluator::{PredicateEvaluator, StepLabel, count_label_words, get_bit_index};
use crate::{Problem, Result};

/// The bits of a label that stand for the actions of the fairness constraints. Such a constraint is due in every
/// state that has a step of its action, which decides most components without an evaluation.
pub struct FairnessMasks {
    weak: Vec<u64>,
    strong: Vec<u64>,
}

impl FairnessMasks {
    pub fn new(problem: &Problem) -> Self {
        let description = problem.get_description();
        let [mut weak, mut strong] = [(); 2].map(|()| vec![0; count_label_words(description)]);
        for obligation in problem.list_obligations(&Default::default()) {
            let bit = get_bit_index(
                description,
                obligation.action.expect("a constraint has an action"),
            );
            let mask = match obligation.kind {
                FairnessKind::Weak => &mut weak,
                FairnessKind::Strong => &mut strong,
            };
            mask[bit / 64] |= 1 << (bit % 64);
        }
        Self { weak, strong }
    }

    /// Whether a state whose steps have `classes` cannot stutter forever.
    #[inline]
    pub fn must_move(&self, classes: StepLabel) -> bool {
        let masks = self.weak.iter().zip(&self.strong);
        (classes.0.iter().zip(masks)).any(|(word, (weak, strong))| word & (weak | strong) != 0)
    }

    /// Whether no cycle within `component` is weakly fair. It must be the only undecided one that it reaches.
    #[inline]
    pub fn starves_weak_action(&self, subgraph: &Subgraph, component: &[u32]) -> bool {
        self.weak.iter().enumerate().any(|(word, &weak)| {
            let classes = component
                .iter()
                .map(|&it| subgraph.get_step_classes(it).0[word]);
            let mut starved = classes.fold(weak, |intersection, it| intersection & it);
            for (index, edge) in component.iter().flat_map(|&it| subgraph.iterate_edges(it)) {
                if !subgraph.vertices[edge.target as usize].is_decided() {
                    starved &= !subgraph.get_label(index).0[word];
                }
            }
            starved != 0
        })
    }
}

pub struct FairCycleFinder<'a> {
    pub problem: &'a Problem,
    pub masks: &'a FairnessMasks,
    pub subgraph: &'a mut Subgraph,
    pub evaluator: &'a mut PredicateEvaluator,
}

impl FairCycleFinder<'_> {
    pub fn test_condition(&mut self, vertex: u32, condition: &StateCondition) -> Result<bool> {
        condition.evaluate(&mut |atom| match *atom {
            StateCondition::Predicate(index) => (self.evaluator).test_property(
                PropertyKind::Predicate,
                index,
                self.subgraph.get_state(vertex),
            ),
            StateCondition::Enabled(index) => Ok((self.subgraph.get_step_classes(vertex))
                .has_classes(
                    self.problem.get_description(),
                    &[StepClass::Fairness(index)],
                )),
            _ => unreachable!("{atom:?} is no atom"),
        })
    }

    /// Lists the greatest strongly connected sets of `vertices` whose states and steps meet all `obligations`, which
    /// begin with the fairness constraints. They have no step that is `forbidden`.
    pub fn list_fair_sets(
        &mut self,
        vertices: Vec<u32>,
        forbidden: &[StepPredicateId],
        obligations: &[Obligation],
    ) -> Result<Vec<Vec<u32>>> {
        let is_followed =
            |subgraph: &Subgraph, edge| !subgraph.get_label(edge).has_any_predicate(forbidden);
        let (mut pending_sets, mut fair_sets) = (vec![vertices], Vec::new());
        while let Some(vertices) = pending_sets.pop() {
            self.problem.check_stop()?;
            for component in
                (self.subgraph.list_components(&vertices, is_followed)).iterate_components()
            {
                if let [vertex] = *component
                    && self.masks.must_move(self.subgraph.get_step_classes(vertex))
                {
                    continue;
                }
                let mut component = component.to_vec();
                component.sort_unstable();
                let mut taken = vec![0; self.subgraph.label_length];
                for (index, edge) in component
                    .iter()
                    .flat_map(|&it| self.subgraph.iterate_edges(it))
                {
                    if is_followed(self.subgraph, index)
                        && component.binary_search(&edge.target).is_ok()
                    {
                        let label = self.subgraph.get_label(index).0;
                        (taken.iter_mut().zip(label)).for_each(|(word, other)| *word |= other);
                    }
                }
                match self.remove_unfair_vertices(&component, StepLabel(&taken), obligations)? {
                    remaining if remaining.len() == component.len() => fair_sets.push(remaining),
                    remaining if remaining.is_empty() => {}
                    #[cfg(feature = "planted-faults")]
                    _ if self.problem.planted_fault
                        == Some(crate::PlantedFault::SkipRefinement) => {}
                    remaining => pending_sets.push(remaining),
                }
            }
        }
        Ok(fair_sets)
    }

    /// Returns `component`, whose edges have the classes `taken`, if it meets all `obligations`. Otherwise returns a proper
    /// subset that has all of its fair cycles.
    fn remove_unfair_vertices(
        &mut self,
        component: &[u32],
        taken: StepLabel,
        obligations: &[Obligation],
    ) -> Result<Vec<u32>> {
        let (description, mut remaining) = (self.problem.get_description(), component.to_vec());
        for (word, taken) in taken.0.iter().enumerate() {
            let get_untaken =
                |vertex: &u32| self.subgraph.get_step_classes(*vertex).0[word] & !taken;
            let untaken = component.iter().map(get_untaken);
            if untaken.fold(self.masks.weak[word], |intersection, it| intersection & it) != 0 {
                return Ok(Vec::new());
            }
            remaining.retain(|vertex| get_untaken(vertex) & self.masks.strong[word] == 0);
        }
        let is_taken = |obligation: &&Obligation| {
            (obligation.action).is_some_and(|action| taken.has_classes(description, &[action]))
        };
        for obligation in obligations.iter().filter(|it| !is_taken(it)) {
            if remaining.len() < component.len() {
                break;
            }
            let mut idle_vertices = Vec::new();
            for &vertex in component {
                if !self.test_condition(vertex, &obligation.due)? {
                    idle_vertices.push(vertex);
                    if obligation.kind == FairnessKind::Weak {
                        break;
                    }
                }
            }
            if obligation.kind == FairnessKind::Strong || idle_vertices.is_empty() {
                remaining = idle_vertices;
            }
        }
        Ok(remaining)
    }
}
