//! Fair cycles by recursive decomposition into strongly connected components. The queries have no
//! step predicates, and their obligations are weak and without an action.

use std::collections::BTreeSet;
use std::convert::Infallible;

use fleetcheck_model::{CycleQuery, FairnessKind, Instance, QueryKind, Stage, StateCondition};
use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;

use super::StateGraph;

/// Returns the nodes in which `stages` can end. `test_node` evaluates a condition in a node.
fn follow_stages(
    stages: &[Stage],
    mut nodes: BTreeSet<usize>,
    test_node: impl Fn(&StateCondition, usize) -> bool,
    list_successors: impl Fn(usize) -> Vec<usize>,
) -> BTreeSet<usize> {
    for stage in stages {
        match stage {
            Stage::Test(condition) => nodes.retain(|&node| test_node(condition, node)),
            Stage::Step { .. } => {
                nodes.extend(nodes.clone().into_iter().flat_map(&list_successors))
            }
            Stage::Repeat(invariant) => {
                let mut pending = Vec::from_iter(nodes.clone());
                while let Some(node) = pending.pop() {
                    if test_node(&invariant.source, node) {
                        pending.extend(
                            list_successors(node)
                                .into_iter()
                                .filter(|&it| nodes.insert(it)),
                        );
                    }
                }
            }
        }
    }
    nodes
}

impl StateGraph<'_> {
    /// Lists the queries of the `leadsto` instances. Instance `i` has the premise `2 * i` and the
    /// negated goal `2 * i + 1` as predicates.
    pub fn list_leadsto_queries(&self) -> Vec<CycleQuery> {
        (0..self.interpreter.leadsto.len())
            .map(|index| CycleQuery::create_leads_to(Instance::default(), 2 * index, 2 * index + 1))
            .collect()
    }

    fn test_condition(&self, condition: &StateCondition, state: usize) -> bool {
        let mut test_atom = |atom: &StateCondition| match *atom {
            StateCondition::Predicate(index) => {
                Ok::<_, Infallible>(self.nodes[state].predicates[index] == Ok(true))
            }
            _ => unreachable!("a query has only predicates"),
        };
        condition.evaluate(&mut test_atom) == Ok(true)
    }

    /// Lists the rule and the successor of each step that changes `state`.
    fn list_steps(&self, state: usize) -> impl Iterator<Item = (usize, usize)> {
        let expansion = &self.nodes[state].expansion;
        let steps = (expansion.rules.iter().copied()).zip(expansion.successors.iter().copied());
        steps.filter(move |step| step.1 != state)
    }

    /// Whether a fair behaviour matches `query`. The graph must be complete.
    pub fn has_fair_behaviour(&self, query: &CycleQuery) -> bool {
        let follow = |stages: &[Stage], states| {
            let list_successors = |state| self.list_steps(state).map(|step| step.1).collect();
            follow_stages(
                stages,
                states,
                |it, state| self.test_condition(it, state),
                list_successors,
            )
        };
        let states = follow(
            &query.stages,
            self.origin.successors.iter().copied().collect(),
        );
        if query.kind == QueryKind::FinitePrefix {
            return !states.is_empty();
        }
        let loop_test = Stage::Test(query.suffix.conjoin(&query.loop_invariant).source);
        let states = follow(&[Stage::Repeat(query.suffix.clone()), loop_test], states);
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
        (query.obligations.iter()).all(|it| {
            states
                .iter()
                .any(|&state| !self.test_condition(&it.due, state))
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
        let get_next = |index: usize| match index + 1 < path.len() {
            true => vec![index + 1],
            false => vec![(loop_start + 1).min(index)],
        };
        let test_index =
            |condition: &StateCondition, index: usize| self.test_condition(condition, path[index]);
        let indexes = follow_stages(&query.stages, [0].into(), test_index, get_next);
        if query.kind == QueryKind::FinitePrefix {
            return assert!(indexes.contains(&(path.len() - 1)));
        }
        let holds_from = |condition, index: usize| {
            (index.min(loop_start)..path.len()).all(|it| test_index(condition, it))
        };
        assert!(
            indexes
                .into_iter()
                .any(|index| holds_from(&query.suffix.source, index))
        );
        assert!(
            holds_from(&query.loop_invariant.source, loop_start)
                && self.has_recurring_states(query, states)
        );
        let is_step = |source, successor| states.windows(2).any(|pair| pair == [source, successor]);
        assert_eq!(self.find_unfair_rule(states, is_step), None);
    }
}
