//! Selects states of one own node.

use std::sync::atomic::Ordering::Relaxed;

use fleetcheck_model::{PropertyKind, StateCondition, StepClass};

use super::Round;
use super::block::BlockView;
use super::threads::Worker;
use crate::operation::{Register, Steps, Target};
use crate::{NodeSpace, Result};

/// A thread's access to one node.
pub struct Visitor<'a, 'r, S: NodeSpace> {
    pub worker: &'a mut Worker<S>,
    pub round: Round<'r, S>,
    pub view: &'a BlockView<'r, S>,
    pub node: u32,
}

#[inline]
pub fn is_empty<Set: Default + Eq>(set: Set) -> bool {
    set == Set::default()
}

impl<'a, 'r, S: NodeSpace> Visitor<'a, 'r, S> {
    /// `view` is that of the block of `node`.
    #[inline]
    pub fn new(
        worker: &'a mut Worker<S>,
        round: Round<'r, S>,
        view: &'a BlockView<'r, S>,
        node: u32,
    ) -> Self {
        Self {
            worker,
            round,
            view,
            node,
        }
    }

    #[inline]
    pub fn load_set(&self, register: Register) -> S::Set {
        self.round.graph.load_set(register, self.node)
    }

    #[inline]
    pub fn get_layered_core(&self, node: u32) -> &'r [u64] {
        (self.round.graph).get_layered_core(node, self.round.word_count)
    }

    #[inline]
    pub fn remove_subset(&mut self, whole: S::Set, subset: S::Set) -> Result<S::Set> {
        (self.round.space).remove_subset(&mut self.worker.context, whole, subset)
    }

    #[inline]
    fn intersect_sets(&mut self, left: S::Set, right: S::Set) -> Result<S::Set> {
        (self.round.space).intersect_sets(&mut self.worker.context, left, right)
    }

    #[inline]
    pub fn select_property(
        &mut self,
        set: S::Set,
        kind: PropertyKind,
        index: usize,
    ) -> Result<S::Set> {
        let core = self.view.get_core(self.node)?;
        (self.round.space).select_property(&mut self.worker.context, &core, set, (kind, index))
    }

    /// Returns the states of `set` that satisfy `condition`.
    pub fn select_condition(&mut self, set: S::Set, condition: &StateCondition) -> Result<S::Set> {
        match condition {
            _ if is_empty(set) => Ok(set),
            StateCondition::Predicate(index) => {
                self.select_property(set, PropertyKind::Predicate, *index)
            }
            StateCondition::Enabled(fairness) => {
                let core = self.get_layered_core(self.node);
                let labels = self
                    .view
                    .iterate_edges(self.node)?
                    .map(|edge| edge.kind.get_label());
                (self.round.space).select_enabled(
                    &mut self.worker.context,
                    core,
                    set,
                    *fairness,
                    labels,
                )
            }
            StateCondition::Not(operand) => {
                let selected = self.select_condition(set, operand)?;
                self.remove_subset(set, selected)
            }
            StateCondition::All(operands) => {
                (operands.iter()).try_fold(set, |set, operand| self.select_condition(set, operand))
            }
            StateCondition::Any(operands) => {
                let mut others = set;
                for operand in operands {
                    let selected = self.select_condition(others, operand)?;
                    others = self.remove_subset(others, selected)?;
                    if is_empty(others) {
                        break;
                    }
                }
                self.remove_subset(set, others)
            }
        }
    }

    /// Returns the states of `set` without a step into `scope` that belongs to all given classes.
    #[inline]
    pub fn exclude_sources(
        &mut self,
        mut set: S::Set,
        filter: (&Steps, &[StepClass]),
        scope: Register,
    ) -> Result<S::Set> {
        let edges = self
            .view
            .iterate_edges(self.node)?
            .filter(|edge| edge.kind.is_followed(filter.0));
        let targets = edges.map(|edge| (Some(edge.kind.get_label()), edge.target));
        for (label, target) in (!S::IS_FLAT)
            .then_some((None, self.node))
            .into_iter()
            .chain(targets)
        {
            if is_empty(set) {
                break;
            }
            let targets = self.round.graph.load_set(scope, target);
            if !is_empty(targets) {
                let source = (self.get_layered_core(self.node), set);
                let target = (self.get_layered_core(target), targets);
                let context = &mut self.worker.context;
                let sources = (self.round.space)
                    .select_class_sources(context, label, filter, source, target)?;
                set = self.remove_subset(set, sources)?;
            }
        }
        Ok(set)
    }

    /// Returns the states of `set` that do not meet `target`.
    #[inline]
    pub fn exclude_target(
        &mut self,
        set: S::Set,
        target: &Target,
        steps: &Steps,
    ) -> Result<S::Set> {
        let selected = match *target {
            Target::Takes(ref classes, scope) => {
                return self.exclude_sources(set, (steps, classes), scope);
            }
            Target::Satisfies(ref obligation, scope) => {
                let due = self.select_condition(set, &obligation.due)?;
                let unmet = match obligation.action {
                    Some(action) if !is_empty(due) => {
                        self.exclude_sources(due, (steps, &[action]), scope)?
                    }
                    _ => due,
                };
                self.worker.report.is_due |= !is_empty(due);
                self.worker.report.is_taken |= unmet != due;
                return Ok(unmet);
            }
            Target::State(ref state) => {
                let mut core = state.clone();
                let singleton =
                    (self.round.space).split_state(&mut self.worker.context, &mut core)?;
                match core == *self.view.get_core(self.node)? {
                    true => self.intersect_sets(set, singleton)?,
                    false => S::Set::default(),
                }
            }
            Target::Goal(index) => match self.round.graph.reached_goals.get(self.node as usize) {
                Some(goals) if goals.load(Relaxed) >> (index % 8) & 1 == 1 => set,
                _ => self.select_property(set, PropertyKind::Liveness, index)?,
            },
            Target::In(register) => self.intersect_sets(set, self.load_set(register))?,
        };
        self.remove_subset(set, selected)
    }
}
