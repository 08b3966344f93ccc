//! The operations on one own node.

use std::sync::atomic::Ordering::Relaxed;

use fleetcheck_model::{PredicateId, PropertyKind};

use super::Round;
use super::graph::Node;
use super::threads::Worker;
use crate::operation::{Action, Scope, Steps, Target};
use crate::{NodeSpace, Result};

/// A thread's access to one node.
pub struct Visitor<'a, S: NodeSpace> {
    worker: &'a mut Worker<S>,
    round: Round<'a, S>,
    index: u32,
    pub node: &'a Node<S::Set>,
    core: &'a [u64],
}

#[inline]
pub fn is_empty<Set: Default + Eq>(set: Set) -> bool {
    set == Set::default()
}

impl<'a, S: NodeSpace> Visitor<'a, S> {
    #[inline]
    pub fn new(worker: &'a mut Worker<S>, round: Round<'a, S>, index: u32) -> Self {
        let (node, core) = (
            round.graph.get_node(index),
            round.graph.index.get_core(index),
        );
        Self {
            worker,
            round,
            index,
            node,
            core,
        }
    }

    #[inline]
    fn remove_subset(&mut self, whole: S::Set, subset: S::Set) -> Result<S::Set> {
        (self.round.space).remove_subset(&mut self.worker.context, whole, subset)
    }

    #[inline]
    fn intersect_sets(&mut self, left: S::Set, right: S::Set) -> Result<S::Set> {
        (self.round.space).intersect_sets(&mut self.worker.context, left, right)
    }

    /// Changes the working sets, and returns whether `region` is a change.
    #[inline]
    fn update_node(&mut self, region: S::Set, open: S::Set) -> bool {
        let (node, graph) = (self.node, self.round.graph);
        let is_new_region = node.region.load() != region;
        if is_new_region || node.open.load() != open {
            node.region.store(region);
            node.open.store(open);
            node.version.store(graph.version, Relaxed);
            self.worker.has_changed = true;
            if !graph.subscriptions.is_empty() {
                self.worker.changed_nodes.push(self.index);
            }
        }
        is_new_region
    }

    #[inline]
    fn select_property(&mut self, set: S::Set, kind: PropertyKind, index: usize) -> Result<S::Set> {
        (self.round.space).select_property(&mut self.worker.context, self.core, set, (kind, index))
    }

    #[inline]
    fn select_enabled(&mut self, set: S::Set, fairness: usize) -> Result<S::Set> {
        let labels = self
            .round
            .graph
            .get_edges(self.index)
            .iter()
            .map(|edge| edge.label);
        (self.round.space).select_enabled(
            &mut self.worker.context,
            self.core,
            set,
            fairness,
            labels,
        )
    }

    /// Returns the states of `set` without a cyclic step, of `action` if given, into `scope`.
    #[inline]
    fn exclude_sources(
        &mut self,
        mut set: S::Set,
        filter: (Steps, Option<Action>),
        scope: Scope,
    ) -> Result<S::Set> {
        let (graph, space) = (self.round.graph, self.round.space);
        let edges = graph
            .get_edges(self.index)
            .iter()
            .filter(|edge| edge.is_followed(filter.0));
        let targets = edges.map(|edge| (Some(edge.label), edge.get_target()));
        for (label, target) in (!S::IS_FLAT)
            .then_some((None, self.index))
            .into_iter()
            .chain(targets)
        {
            if is_empty(set) {
                break;
            }
            let targets = graph.get_node(target).get_scope(scope);
            if !is_empty(targets) {
                let target_core = if S::IS_FLAT {
                    &[]
                } else {
                    graph.index.get_core(target)
                };
                let context = &mut self.worker.context;
                let sources = space.select_cyclic_sources(
                    context,
                    label,
                    filter,
                    (self.core, set),
                    (target_core, targets),
                )?;
                set = self.remove_subset(set, sources)?;
            }
        }
        Ok(set)
    }

    /// Returns the states of `set` that do not meet `target`.
    #[inline]
    fn exclude_target(
        &mut self,
        set: S::Set,
        target: &Target,
        steps: Steps,
        scope: Scope,
    ) -> Result<S::Set> {
        let selected = match *target {
            Target::Takes(action) => {
                return self.exclude_sources(set, (steps, Some(action)), scope);
            }
            Target::Satisfies(fairness) => {
                let enabled = self.select_enabled(set, fairness)?;
                let filter = (steps, Some(Action::Fairness(fairness)));
                let unmet = self.exclude_sources(enabled, filter, scope)?;
                self.worker.report.is_enabled |= !is_empty(enabled);
                self.worker.report.is_taken |= unmet != enabled;
                return Ok(unmet);
            }
            Target::Any => set,
            Target::State(ref state) => {
                let mut core = state.clone();
                let singleton =
                    (self.round.space).split_state(&mut self.worker.context, &mut core)?;
                if core == self.core {
                    self.intersect_sets(set, singleton)?
                } else {
                    S::Set::default()
                }
            }
            Target::Goal(index)
                if self.node.reached_goals.load(Relaxed) >> (index % 8) & 1 == 1 =>
            {
                set
            }
            Target::Goal(index) => self.select_property(set, PropertyKind::Liveness, index)?,
            Target::Predicate(index) => {
                self.select_property(set, PropertyKind::Predicate, index)?
            }
            Target::Open => self.intersect_sets(set, self.node.open.load())?,
            Target::Cycles => self.intersect_sets(set, self.node.cycles.load())?,
            Target::Closed(premise) => {
                let closed = self.remove_subset(self.node.region.load(), self.node.open.load())?;
                let closed = self.intersect_sets(set, closed)?;
                self.select_predicates(closed, premise.as_slice())?
            }
        };
        self.remove_subset(set, selected)
    }

    /// Returns the states of `set` that meet `target`.
    pub fn select_target(
        &mut self,
        set: S::Set,
        target: &Target,
        steps: Steps,
        scope: Scope,
    ) -> Result<S::Set> {
        let others = self.exclude_target(set, target, steps, scope)?;
        self.remove_subset(set, others)
    }

    #[inline]
    fn select_predicates(&mut self, set: S::Set, predicates: &[PredicateId]) -> Result<S::Set> {
        (predicates.iter()).try_fold(set, |set, &index| {
            self.select_property(set, PropertyKind::Predicate, index)
        })
    }

    #[inline]
    pub fn restrict_region(&mut self, predicates: &[PredicateId]) -> Result {
        let region = self.select_predicates(self.node.states.load(), predicates)?;
        self.update_node(region, S::Set::default());
        Ok(())
    }

    #[inline]
    pub fn open_states(&mut self, target: &Target, steps: Steps) -> Result {
        let region = self.node.region.load();
        let open = self.exclude_target(region, target, steps, Scope::Region)?;
        self.update_node(region, open);
        Ok(())
    }

    /// Follows the edges whose target has changed in or after `min_version`. If that is 0, it is
    /// the first visit since the states were opened.
    #[inline]
    pub fn close_states(&mut self, steps: Steps, min_version: u32) -> Result {
        let (graph, space) = (self.round.graph, self.round.space);
        let (region, mut open) = (self.node.region.load(), self.node.open.load());
        if min_version == 0 {
            open =
                space.close_backward(&mut self.worker.context, self.core, steps, region, open)?;
        }
        let locally_closed = open;
        for edge in graph
            .get_edges(self.index)
            .iter()
            .filter(|edge| edge.is_followed(steps))
        {
            let target = graph.get_node(edge.get_target());
            if is_empty(open) {
                break;
            } else if target.version.load(Relaxed) < min_version {
                continue;
            }
            let targets = self.remove_subset(target.region.load(), target.open.load())?;
            if !is_empty(targets) {
                let sources = space.select_sources(
                    &mut self.worker.context,
                    edge.label,
                    steps,
                    open,
                    targets,
                )?;
                open = self.remove_subset(open, sources)?;
            }
        }
        if open != locally_closed {
            open =
                space.close_backward(&mut self.worker.context, self.core, steps, region, open)?;
        }
        self.update_node(region, open);
        Ok(())
    }

    #[inline]
    pub fn remove_states(&mut self, fairness: Option<usize>) -> Result {
        let open = self.node.open.load();
        let removed = fairness.map_or(Ok(open), |fairness| self.select_enabled(open, fairness))?;
        let region = self.remove_subset(self.node.region.load(), removed)?;
        self.worker.report.has_removed |= self.update_node(region, S::Set::default());
        Ok(())
    }

    /// Does nothing unless the node or a successor has changed in or after `min_version`.
    pub fn trim_states(&mut self, steps: Steps, may_stutter: bool, min_version: u32) -> Result {
        let graph = self.round.graph;
        let targets = graph
            .get_edges(self.index)
            .iter()
            .map(|edge| edge.get_target());
        if targets
            .chain([self.index])
            .all(|node| graph.get_node(node).version.load(Relaxed) < min_version)
        {
            return Ok(());
        }
        let region = self.node.region.load();
        let dead_ends = self.exclude_sources(region, (steps, None), Scope::Region)?;
        let mut stuttering = if may_stutter {
            dead_ends
        } else {
            S::Set::default()
        };
        for fairness in 0..self
            .round
            .space
            .get_problem()
            .get_description()
            .fairness
            .len()
        {
            if is_empty(stuttering) {
                break;
            }
            let enabled = self.select_enabled(stuttering, fairness)?;
            stuttering = self.remove_subset(stuttering, enabled)?;
        }
        let removed = self.remove_subset(dead_ends, stuttering)?;
        let region = self.remove_subset(region, removed)?;
        self.update_node(region, S::Set::default());
        Ok(())
    }
}
