//! Fair cycles by recursive decomposition into strongly connected components.

use fleetcheck_model::{CycleQuery, FairnessKind, PredicateId};
use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;

use super::StateGraph;

impl StateGraph<'_> {
    /// Lists the queries of the `leadsto` instances. Instance `i` has the premise `2 * i` and the
    /// negated goal `2 * i + 1` as predicates.
    pub fn list_leadsto_queries(&self) -> Vec<CycleQuery> {
        let create_query = |index| CycleQuery {
            premise: Some(2 * index),
            suffix: Some(2 * index + 1),
            ..CycleQuery::default()
        };
        (0..self.interpreter.leadsto.len())
            .map(create_query)
            .collect()
    }

    fn test_predicate(&self, predicate: Option<PredicateId>, state: usize) -> bool {
        predicate.is_none_or(|index| self.nodes[state].predicates[index] == Ok(true))
    }

    /// Lists the rule and the successor of each step that changes `state`.
    fn list_steps(&self, state: usize) -> impl Iterator<Item = (usize, usize)> {
        let expansion = &self.nodes[state].expansion;
        let steps = (expansion.rules.iter().copied()).zip(expansion.successors.iter().copied());
        steps.filter(move |step| step.1 != state)
    }

    /// Whether a fair behaviour matches `query`. The graph must be complete.
    pub fn has_fair_behaviour(&self, query: &CycleQuery) -> bool {
        let first_states = match query.is_initial {
            true => self.origin.successors.clone(),
            false => (0..self.nodes.len()).collect(),
        };
        let mut pending = first_states;
        pending.retain(|&state| self.test_predicate(query.premise, state));
        let mut is_reached = vec![false; self.nodes.len()];
        while let Some(state) = pending.pop() {
            if self.test_predicate(query.suffix, state)
                && !std::mem::replace(&mut is_reached[state], true)
            {
                pending.extend(self.list_steps(state).map(|step| step.1));
            }
        }
        let states = (0..self.nodes.len())
            .filter(|&state| is_reached[state] && self.test_predicate(query.loop_invariant, state));
        self.has_fair_cycle(query, &Vec::from_iter(states))
    }

    /// Every state can stutter, so a component of one state is a cycle too.
    fn has_fair_cycle(&self, query: &CycleQuery, states: &[usize]) -> bool {
        let mut graph = DiGraphMap::<usize, ()>::new();
        states.iter().for_each(|&state| _ = graph.add_node(state));
        for &state in states {
            for (_, successor) in self.list_steps(state) {
                if graph.contains_node(successor) {
                    graph.add_edge(state, successor, ());
                }
            }
        }
        kosaraju_scc(&graph).into_iter().any(|mut component| {
            component.sort_unstable();
            let is_inside = |_, successor| component.binary_search(&successor).is_ok();
            match self.find_unfair_rule(&component, is_inside) {
                None => self.has_recurring_states(query, &component),
                Some((_, FairnessKind::Weak)) => false,
                Some((rule, FairnessKind::Strong)) => {
                    component.retain(|&state| self.list_steps(state).all(|step| step.0 != rule));
                    self.has_fair_cycle(query, &component)
                }
            }
        })
    }

    fn has_recurring_states(&self, query: &CycleQuery, states: &[usize]) -> bool {
        (query.recurring.iter()).all(|&index| {
            states
                .iter()
                .any(|&state| self.test_predicate(Some(index), state))
        })
    }

    /// Finds a rule to which a loop is unfair that visits `states` and makes the steps for which
    /// `is_step` holds of the source and the successor.
    fn find_unfair_rule(
        &self,
        states: &[usize],
        is_step: impl Fn(usize, usize) -> bool,
    ) -> Option<(usize, FairnessKind)> {
        let rule_count = self.interpreter.rules.len();
        let (mut enabled_counts, mut is_taken) = (vec![0; rule_count], vec![false; rule_count]);
        for &state in states {
            for (rule, successor) in self.list_steps(state) {
                enabled_counts[rule] += 1;
                is_taken[rule] |= is_step(state, successor);
            }
        }
        (0..rule_count)
            .filter(|&rule| !is_taken[rule])
            .find_map(|rule| {
                let kind = self.interpreter.rules[rule].declaration.fairness?;
                let is_unfair = match kind {
                    FairnessKind::Weak => enabled_counts[rule] == states.len(),
                    FairnessKind::Strong => enabled_counts[rule] > 0,
                };
                is_unfair.then_some((rule, kind))
            })
    }

    /// Panics unless the states with the indexes `path`, repeated from `loop_start` on, are a fair
    /// behaviour that matches `query`.
    pub fn check_lasso(&self, query: &CycleQuery, path: &[usize], loop_start: usize) {
        assert!(self.origin.successors.contains(&path[0]));
        for pair in path.windows(2) {
            assert!(
                self.list_steps(pair[0]).any(|step| step.1 == pair[1]),
                "no step {pair:?}"
            );
        }
        let states = &path[loop_start..];
        assert_eq!(states.first(), states.last(), "the loop is open");
        let holds_from = |predicate, index: usize| {
            path[index.min(loop_start)..]
                .iter()
                .all(|&state| self.test_predicate(predicate, state))
        };
        let mut premise_indexes = 0..if query.is_initial { 1 } else { path.len() };
        assert!(
            premise_indexes.any(|index| self.test_predicate(query.premise, path[index])
                && holds_from(query.suffix, index))
        );
        assert!(
            holds_from(query.loop_invariant, loop_start)
                && self.has_recurring_states(query, states)
        );
        let is_step = |source, successor| states.windows(2).any(|pair| pair == [source, successor]);
        assert_eq!(self.find_unfair_rule(states, is_step), None);
    }
}
