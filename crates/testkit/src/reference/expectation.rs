//! The result that a search with given options must have.

use std::collections::BTreeSet;

use fleetcheck_engine::DeadlockMode;
use fleetcheck_murphi::typed::{Cover, CoverId, TypeId};
use itertools::Itertools;

use super::{Node, StateGraph};

#[derive(Clone, Debug)]
pub struct Options {
    pub deadlock: DeadlockMode,
    /// Must be false if `max_depth` is set.
    pub check_liveness: bool,
    pub max_depth: Option<usize>,
    /// The scalarsets under whose permutations states are counted.
    pub permuted_scalarsets: Vec<TypeId>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            deadlock: DeadlockMode::Off,
            check_liveness: false,
            max_depth: None,
            permuted_scalarsets: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The index of the invariant instance.
    Invariant(usize),
    /// A run-time failure in a step, a cover declaration or a liveness condition.
    Failure,
    Deadlock,
    /// The index of the liveness instance.
    Liveness(usize),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExpectedViolation {
    /// Rule firings in a shortest counterexample.
    pub length: usize,
    /// The causes of the counterexamples of that length.
    pub causes: BTreeSet<Cause>,
}

/// The counts are those of a complete search, so they apply only if no safety property is violated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expectation {
    pub violation: Option<ExpectedViolation>,
    /// The first `leadsto` instance that is violated, if nothing else is.
    pub violated_leadsto: Option<usize>,
    /// Orbits per level.
    pub level_counts: Vec<u64>,
    pub concrete_state_count: u64,
    /// Firings from one state per orbit.
    pub transition_count: u64,
    /// The covers of which every instance is hit.
    pub covers_hit: BTreeSet<CoverId>,
    /// The covers of which some instance is hit.
    pub covers_partly_hit: BTreeSet<CoverId>,
    pub reached_depth_bound: bool,
}

impl StateGraph<'_> {
    pub fn compute_expectation(&self, options: &Options) -> Expectation {
        let max_depth = options.max_depth.unwrap_or(usize::MAX);
        let checked = &self.nodes[..self.nodes.partition_point(|node| node.level <= max_depth)];
        let expanded = &self.nodes[..self.nodes.partition_point(|node| node.level < max_depth)];
        let mut violation =
            select_shortest(self.list_safety_violations(checked, expanded, options));
        let mut representatives = Vec::new();
        if violation.is_none() {
            representatives =
                self.list_representatives(checked.len(), &options.permuted_scalarsets);
            if options.check_liveness {
                violation = self.find_liveness_violation();
            }
        }
        let levels = representatives.iter().map(|&index| self.nodes[index].level);
        let expansions = representatives
            .iter()
            .filter_map(|&index| Some(&expanded.get(index)?.expansion));
        let statement_covers = expanded
            .iter()
            .map(|node| &node.expansion)
            .chain([&self.origin]);
        let covers = &self.interpreter.model.covers;
        let instances_hit: BTreeSet<_> = statement_covers
            .flat_map(|expansion| &expansion.covers_hit)
            .map(|&cover| covers[cover].instances.start)
            .chain(checked.iter().flat_map(|node| &node.covers_hit).copied())
            .collect();
        let count_hits = |cover: &Cover| instances_hit.range(cover.instances.clone()).count();
        let checks_leadsto = options.check_liveness && violation.is_none();
        Expectation {
            violated_leadsto: (self.list_leadsto_queries().iter())
                .position(|query| checks_leadsto && self.has_fair_behaviour(query)),
            violation,
            level_counts: levels
                .dedup_with_count()
                .map(|(count, _)| count as u64)
                .collect(),
            concrete_state_count: checked.len() as u64,
            transition_count: expansions
                .map(|expansion| (expansion.successors.len() + expansion.pruned_count) as u64)
                .sum(),
            covers_hit: covers
                .iter()
                .positions(|cover| count_hits(cover) == cover.instances.len())
                .collect(),
            covers_partly_hit: covers
                .iter()
                .positions(|cover| count_hits(cover) > 0)
                .collect(),
            reached_depth_bound: expanded.len() < checked.len(),
        }
    }

    fn list_safety_violations(
        &self,
        checked: &[Node],
        expanded: &[Node],
        options: &Options,
    ) -> Vec<(usize, Cause)> {
        let mut violations = Vec::from_iter(self.origin.has_failure.then_some((0, Cause::Failure)));
        for node in checked {
            violations.extend(
                node.violated_invariant
                    .map(|index| (node.level, Cause::Invariant(index))),
            );
            let has_failing_liveness = options.check_liveness
                && node
                    .liveness
                    .iter()
                    .chain(&node.predicates)
                    .any(Result::is_err);
            violations.extend(
                (node.has_failing_cover || has_failing_liveness)
                    .then_some((node.level, Cause::Failure)),
            );
        }
        for (index, node) in expanded.iter().enumerate() {
            let (level, expansion) = (node.level, &node.expansion);
            let has_no_exit = match options.deadlock {
                DeadlockMode::Off => false,
                DeadlockMode::Stuck => expansion.successors.is_empty(),
                DeadlockMode::Stuttering => expansion
                    .successors
                    .iter()
                    .all(|&successor| successor == index),
            };
            if expansion.has_failure {
                violations.push((level + 1, Cause::Failure));
            } else if has_no_exit && expansion.pruned_count == 0 && !node.is_terminal {
                violations.push((level, Cause::Deadlock));
            }
        }
        violations
    }

    fn find_liveness_violation(&self) -> Option<ExpectedViolation> {
        let mut predecessors = vec![Vec::new(); self.nodes.len()];
        for (index, node) in self.nodes.iter().enumerate() {
            node.expansion
                .successors
                .iter()
                .for_each(|&successor| predecessors[successor].push(index));
        }
        let violations = (0..self.interpreter.liveness.len()).filter_map(|property| {
            let mut reaches_goal: Vec<_> = self
                .nodes
                .iter()
                .map(|node| node.liveness[property] == Ok(true))
                .collect();
            let mut stack: Vec<_> = reaches_goal.iter().positions(|&holds| holds).collect();
            while let Some(index) = stack.pop() {
                let is_new = |predecessor: &&usize| {
                    !std::mem::replace(&mut reaches_goal[**predecessor], true)
                };
                stack.extend(predecessors[index].iter().filter(is_new));
            }
            let first_index = reaches_goal.iter().position(|&holds| !holds)?;
            Some((self.nodes[first_index].level, Cause::Liveness(property)))
        });
        select_shortest(violations.collect())
    }
}

fn select_shortest(violations: Vec<(usize, Cause)>) -> Option<ExpectedViolation> {
    let shortest = violations.into_iter().min_set_by_key(|(length, _)| *length);
    Some(ExpectedViolation {
        length: shortest.first()?.0,
        causes: shortest.into_iter().map(|(_, cause)| cause).collect(),
    })
}
