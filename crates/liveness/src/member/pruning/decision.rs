//! Computes the facts of the vertices that reach only expanded ones, component by component.

use super::SharedState;
use super::fairness::FairCycleFinder;
use super::subgraph::Subgraph;
use crate::evaluator::PredicateEvaluator;
use crate::member::facts::DECIDED;
use crate::operation::PruningFindings;
use crate::{PruningCounts, Result};

pub(super) struct Decider<'a> {
    pub shared: SharedState<'a>,
    pub subgraph: Subgraph,
    pub evaluator: &'a mut PredicateEvaluator,
    pub counts: &'a mut PruningCounts,
    /// The facts that the other members lack.
    pub messages: Vec<u64>,
}

impl Decider<'_> {
    #[inline]
    pub fn publish_facts(&mut self, vertex: u32) {
        let (
            vertex,
            SharedState {
                table, pass, peers, ..
            },
        ) = (&mut self.subgraph.vertices[vertex as usize], self.shared);
        vertex.facts |= DECIDED;
        table.add_findings(PruningFindings {
            entered_queries: vertex.facts & vertex.entered_queries,
            misses_goals: !vertex.facts & pass.goal_mask != 0,
            is_abandoned: false,
        });
        if let Some(slot) = vertex.get_slot() {
            table.store_facts(slot, vertex.facts);
            (self.messages).extend(
                (!peers.is_empty()).then(|| vertex.fingerprint.create_message(vertex.facts)),
            );
        }
    }

    /// Decides the vertices that reach no unexpanded one.
    pub fn decide_components(&mut self) -> Result {
        let (mut expanded_vertices, mut is_postponed) = (Vec::new(), Vec::new());
        for (vertex, index) in self.subgraph.vertices.iter_mut().zip(0..) {
            let is_decided = vertex.is_decided() || vertex.adopt_facts(self.shared.table);
            is_postponed.push(!vertex.is_expanded);
            expanded_vertices.extend((vertex.is_expanded && !is_decided).then_some(index));
        }
        #[cfg(feature = "planted-faults")]
        if self.shared.problem.planted_fault == Some(crate::PlantedFault::IgnoreUnexpandedStates) {
            is_postponed.fill(false);
        }
        let components = self
            .subgraph
            .list_components(&expanded_vertices, |_, _| true);
        for component in components.iterate_components() {
            let has_postponed_target = |&vertex: &u32| {
                (self.subgraph.iterate_edges(vertex))
                    .any(|(_, edge)| is_postponed[edge.target as usize])
            };
            if component.iter().any(has_postponed_target) {
                (component.iter()).for_each(|&vertex| is_postponed[vertex as usize] = true);
                self.counts.postponed_count += component.len() as u64;
            } else {
                self.decide_component(component)?;
            }
        }
        Ok(())
    }

    /// All successors outside `component` must be decided.
    #[inline]
    pub fn decide_component(&mut self, component: &[u32]) -> Result {
        let is_unfair = match *component {
            [vertex] => (self.shared.fairness).must_move(self.subgraph.get_step_classes(vertex)),
            _ => (self.shared.fairness).starves_weak_action(&self.subgraph, component),
        };
        if !(is_unfair || self.shared.pass.queries.is_empty()) {
            self.mark_fair_cycles(component)?;
        }
        for &vertex in component {
            self.inherit_facts(vertex);
        }
        if component.len() > 1 {
            self.counts.component_count += 1;
            self.propagate_facts(component);
        }
        component
            .iter()
            .for_each(|&vertex| self.publish_facts(vertex));
        Ok(())
    }

    #[inline]
    fn inherit_facts(&mut self, vertex: u32) {
        let edges = self.subgraph.iterate_edges(vertex);
        let facts = edges.map(|(_, edge)| {
            self.subgraph.vertices[edge.target as usize].facts & edge.inheritable_facts
        });
        let union = facts.fold(0, |union, it| union | it);
        self.subgraph.vertices[vertex as usize].facts |= union;
    }

    /// Passes the facts of the vertices of `component` to their predecessors in it, until none changes.
    fn propagate_facts(&mut self, component: &[u32]) {
        #[cfg(feature = "planted-faults")]
        if self.shared.problem.planted_fault == Some(crate::PlantedFault::SkipPropagation) {
            return;
        }
        let (vertices, goal_mask) = (&mut self.subgraph.vertices, self.shared.pass.goal_mask);
        let union = (component.iter()).fold(0, |union, &it| union | vertices[it as usize].facts);
        let mut missing_facts = 0;
        for &vertex in component {
            let vertex = &mut vertices[vertex as usize];
            vertex.facts |= union & goal_mask;
            missing_facts |= union & vertex.inheritable_facts & !vertex.facts;
        }
        if missing_facts == 0 {
            return;
        }
        let mut reverse_edges = Vec::from_iter(component.iter().flat_map(|&source| {
            (self.subgraph.iterate_edges(source))
                .map(move |(_, edge)| (edge.target, source, edge.inheritable_facts & missing_facts))
        }));
        let (vertices, mut changed_vertices) = (&mut self.subgraph.vertices, component.to_vec());
        reverse_edges.retain(|edge| edge.2 & !vertices[edge.1 as usize].facts != 0);
        reverse_edges.sort_unstable_by_key(|edge| edge.0);
        while let Some(target) = changed_vertices.pop() {
            let edges = &reverse_edges[reverse_edges.partition_point(|edge| edge.0 < target)..];
            for &(_, source, inheritable_facts) in edges.iter().take_while(|edge| edge.0 == target)
            {
                let new_facts = vertices[target as usize].facts
                    & inheritable_facts
                    & !vertices[source as usize].facts;
                vertices[source as usize].facts |= new_facts;
                changed_vertices.extend((new_facts != 0).then_some(source));
            }
        }
    }

    /// Makes the vertices of `component` that lie on a fair cycle of a query its candidates.
    #[cold]
    fn mark_fair_cycles(&mut self, component: &[u32]) -> Result {
        let (problem, queries) = (self.shared.problem, &self.shared.pass.queries);
        let goal_mask = self.shared.pass.goal_mask;
        let mut finder = FairCycleFinder {
            problem,
            masks: self.shared.fairness,
            subgraph: &mut self.subgraph,
            evaluator: self.evaluator,
        };
        let constraints = &queries[0].obligations[..problem.get_description().fairness.len()];
        let is_source =
            |it: &u32| finder.subgraph.vertices[*it as usize].inheritable_facts & !goal_mask != 0;
        let sources = component.iter().copied().filter(is_source).collect();
        // The cycles of each query lie within those that meet the constraints alone.
        for vertices in finder.list_fair_sets(sources, &[], constraints)? {
            for query in queries {
                let (invariant, mut region) = (&query.loop_invariant, Vec::new());
                for &vertex in &vertices {
                    if finder.subgraph.vertices[vertex as usize].inheritable_facts & query.bit != 0
                        && (invariant.source == query.path_invariant.source
                            || finder.test_condition(vertex, &invariant.source)?)
                    {
                        region.push(vertex);
                    }
                }
                for fair_set in
                    finder.list_fair_sets(region, &invariant.forbidden, &query.obligations)?
                {
                    let vertices = &mut finder.subgraph.vertices;
                    (fair_set.iter())
                        .for_each(|&vertex| vertices[vertex as usize].facts |= query.bit);
                }
            }
        }
        problem.check_stop()
    }
}
