//! Closes a set of nodes under conflicts and necessary enabling sets.

use fixedbitset::{Block, FixedBitSet};

use super::graph::{Graph, Node};

/// The values of all predicates in one state, as disjoint bit sets.
#[derive(Default)]
pub(super) struct Valuation {
    pub false_set: Vec<u64>,
    pub failing_set: Vec<u64>,
}

impl Valuation {
    fn is_false(&self, predicate: usize) -> bool {
        self.false_set[predicate / 64] >> (predicate % 64) & 1 != 0
    }

    fn is_failing(&self, predicate: usize) -> bool {
        self.failing_set[predicate / 64] >> (predicate % 64) & 1 != 0
    }

    /// Whether a false conjunct ends the evaluation of the guard of `node`.
    pub fn is_blocked(&self, node: &Node) -> bool {
        (node.conjuncts.iter())
            .take_while(|conjunct| !self.is_failing(conjunct.predicate))
            .any(|conjunct| self.is_false(conjunct.predicate))
    }
}

/// The state-dependent input of a closure.
pub(super) struct ClosureInput<'a> {
    pub graph: &'a Graph,
    pub valuation: &'a Valuation,
    /// The rules that are not blocked.
    pub active_rules: &'a FixedBitSet,
    /// Per active rule, the nodes that can distinguish its successor from the state.
    pub affected_nodes: &'a [FixedBitSet],
}

/// A stubborn set under construction. Its buffers are reused.
#[derive(Default)]
pub(super) struct Closure {
    pub members: FixedBitSet,
    /// The number of active rules in `members`.
    pub active_count: usize,
    /// Members whose requirements have not been added, active rules and others. Active rules go
    /// first: they leave no choice, and the choices of the others are better with more members.
    pending: [Vec<usize>; 2],
    /// The writers of the conjuncts so far that can fail.
    failure_writers: FixedBitSet,
    candidate: FixedBitSet,
    enabling_set: FixedBitSet,
}

impl Closure {
    /// Builds a stubborn set that contains the active rule `seed`. Returns false, early, if it has
    /// `active_limit` or more active rules, or one of `earlier_seeds`: it then seldom improves on
    /// the set of that seed.
    pub fn close_seed(
        &mut self,
        context: &ClosureInput,
        seed: usize,
        earlier_seeds: &[usize],
        active_limit: usize,
    ) -> bool {
        reset_set(&mut self.members, context.graph.nodes.len());
        self.pending.iter_mut().for_each(Vec::clear);
        self.members.insert(seed);
        self.pending[0].push(seed);
        self.active_count = 1;
        while self.active_count < active_limit {
            let Some(index) = self.pending.iter_mut().find_map(Vec::pop) else {
                return true;
            };
            if context.active_rules.contains(index) && earlier_seeds.contains(&index) {
                return false;
            }
            let node = &context.graph.nodes[index];
            if self.choose_enabling_set(context, node) {
                let enabling_set = std::mem::take(&mut self.enabling_set);
                self.add_members(context, &enabling_set);
                self.enabling_set = enabling_set;
            } else {
                self.add_members(context, &node.writers);
                if let Some(affected_nodes) = context.affected_nodes.get(index) {
                    self.add_members(context, affected_nodes);
                }
            }
        }
        false
    }

    /// Sets `enabling_set` to the cheapest set of rules of which one must fire before `node` is
    /// enabled or fails. Returns false if `node` is not blocked.
    fn choose_enabling_set(&mut self, context: &ClosureInput, node: &Node) -> bool {
        reset_set(&mut self.failure_writers, self.members.len());
        let mut best_cost = None;
        for conjunct in &node.conjuncts {
            if context.valuation.is_failing(conjunct.predicate) {
                break;
            }
            let writers = &context.graph.predicate_writers[conjunct.predicate];
            if context.valuation.is_false(conjunct.predicate) {
                self.candidate.clone_from(writers);
                self.candidate.union_with(&self.failure_writers);
                self.candidate.difference_with(&self.members);
                let active_count = self.candidate.intersection_count(context.active_rules);
                let cost = (active_count, self.candidate.count_ones(..));
                if best_cost.is_none_or(|best| cost < best) {
                    best_cost = Some(cost);
                    std::mem::swap(&mut self.candidate, &mut self.enabling_set);
                }
                if cost == (0, 0) {
                    break;
                }
            }
            if conjunct.can_fail {
                self.failure_writers.union_with(writers);
            }
        }
        best_cost.is_some()
    }

    fn add_members(&mut self, context: &ClosureInput, nodes: &FixedBitSet) {
        let blocks = self.members.as_mut_slice().iter_mut().zip(nodes.as_slice());
        for (block_index, (members, &nodes)) in blocks.enumerate() {
            let mut added = nodes & !*members;
            *members |= nodes;
            while added != 0 {
                let node = block_index * Block::BITS as usize + added.trailing_zeros() as usize;
                added &= added - 1;
                let is_active = context.active_rules.contains(node);
                self.active_count += usize::from(is_active);
                self.pending[usize::from(!is_active)].push(node);
            }
        }
    }
}

/// Makes `set` an empty set of exactly `length` bits, and reuses its buffer if it has that length.
pub(super) fn reset_set(set: &mut FixedBitSet, length: usize) {
    if set.len() == length {
        set.clear();
    } else {
        *set = FixedBitSet::with_capacity(length);
    }
}
