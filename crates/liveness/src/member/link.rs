//! Creates the edges of the blocks. In the flat space, a node that no property leaves gets none.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_model::{PropertyKind, StateCondition};
use indexmap::IndexMap;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::block::{BlockView, MAX_NODE_COUNT, PredicateBits};
use super::edges::{Edge, EdgeKind, encode_edges};
use super::host::Record;
use super::index::NO_NODE;
use super::node::Visitor;
use super::outbox::Channel;
use super::selector::{BlockSelector, Selector};
use super::steps::{ALL_GOALS, BlockSteps};
use super::threads::Worker;
use super::{Entries, Round};
use crate::check::pattern::Pattern;
use crate::operation::{LinkScope, Register};
use crate::space::{Column, Usage};
use crate::{Error, NodeSpace, Problem, Result};

/// What the blocks of a member share while they are linked.
pub struct Linker {
    /// Select the flat nodes that need edges whatever their goals are.
    edge_conditions: Vec<(Register, Selector)>,
    /// Own nodes and replicas.
    pub node_count: AtomicUsize,
    /// In the layered space, the first replica of each block with the cores of all its replicas.
    pub replica_cores: Mutex<Vec<(usize, Vec<u64>)>>,
}

/// Lists a condition for each register. The nodes in the register that satisfy it need edges for a cycle query.
fn list_edge_conditions(problem: &Problem, scope: &LinkScope) -> Vec<(Register, StateCondition)> {
    let description = problem.get_description();
    let indexes = (0..problem.count_flat_queries())
        .filter(|it| scope.needs_edges(description.liveness.len() + it));
    let mut conditions = Vec::new();
    for index in indexes {
        let pattern = Pattern::new(problem, index, None);
        conditions.extend(
            pattern
                .list_source_conditions()
                .into_iter()
                .map(|it| (Register::States, it)),
        );
        conditions.extend(
            (pattern.get_final_invariant())
                .map(|it| (Register::Candidates(index), it.source.clone())),
        );
    }
    // A step predicate must not fail on any step.
    match description.step_predicate_count > 0 && !scope.has_tested_steps {
        true => vec![(Register::States, StateCondition::TRUE)],
        false => conditions,
    }
}

/// Returns the goals that hold in the state of the node itself.
fn evaluate_goals<S: NodeSpace>(
    visitor: &mut Visitor<S>,
    set: S::Set,
    goal_count: usize,
) -> Result<u8> {
    let mut goals = ALL_GOALS;
    for index in 0..goal_count {
        let bit = 1 << (index % 8);
        if goals & bit != 0 && visitor.select_property(set, PropertyKind::Liveness, index)? != set {
            goals &= !bit;
        }
    }
    Ok(goals)
}

impl Linker {
    pub fn new<S: NodeSpace>(round: Round<S>, scope: &LinkScope) -> Self {
        Self {
            edge_conditions: (list_edge_conditions(round.space.get_problem(), scope).iter())
                .map(|(register, condition)| (*register, Selector::new(round.space, condition)))
                .collect(),
            node_count: round.graph.node_count.into(),
            replica_cores: Mutex::default(),
        }
    }

    fn select_needed_nodes<'r, S: NodeSpace>(
        &self,
        worker: &mut Worker<S>,
        round: Round<'r, S>,
        view: &BlockView<'r, S>,
    ) -> Result<PredicateBits> {
        if !S::IS_FLAT {
            return Ok(PredicateBits::default().map(|_| u64::MAX));
        }
        let (mut selector, mut nodes) = (
            BlockSelector::new(round, view, &mut worker.context),
            PredicateBits::default(),
        );
        for (word, offset) in nodes.iter_mut().zip((0..view.block.node_count).step_by(64)) {
            for (register, condition) in &self.edge_conditions {
                let column = round
                    .graph
                    .get_column(*register)
                    .as_bits()
                    .expect("the space is flat");
                let mask = column.load_bits(
                    view.first_node + offset,
                    (view.block.node_count - offset).min(64),
                );
                *word |= selector.select_nodes(condition, offset, mask & !*word)?;
            }
        }
        Ok(nodes)
    }

    pub fn link_block<S: NodeSpace>(
        &self,
        worker: &mut Worker<S>,
        round: Round<S>,
        block: usize,
    ) -> Result {
        let (graph, range) = (round.graph, round.graph.get_block_range(block));
        let (view, states) = (
            BlockView::new(round, range.start),
            graph.get_column(Register::States),
        );
        let goal_count = round.space.get_problem().get_description().liveness.len();
        let lacks_goal = |node: u32| {
            (graph.reached_goals.get(node as usize))
                .is_some_and(|goals| goals.load(Relaxed) != ALL_GOALS)
        };
        let (mut sources, mut entries, mut needs_edges) =
            (Vec::new(), Entries::default(), Vec::new());
        let (needed_nodes, mut state_count) =
            (self.select_needed_nodes(worker, round, &view)?, 0_u128);
        for node in states.iterate_nodes(range.clone()) {
            let set = states.load(node);
            state_count =
                state_count.saturating_add(round.space.count_states(&mut worker.context, set)?);
            let mut visitor = Visitor::new(worker, round, &view, node);
            if lacks_goal(node) {
                let goals = &graph.reached_goals[node as usize];
                goals.store(
                    goals.load(Relaxed) | evaluate_goals(&mut visitor, set, goal_count)?,
                    Relaxed,
                );
            }
            let offset = (node - range.start) as usize;
            let is_needed = needed_nodes[offset / 64] >> (offset % 64) & 1 == 1;
            if is_needed || lacks_goal(node) {
                sources.push(node);
                needs_edges.push(is_needed);
                entries.push_entry(&view.get_core(node)?, set);
            }
        }
        let mut steps = BlockSteps::new(&mut worker.context, round, sources, &entries)?;
        if !graph.reached_goals.is_empty() {
            steps.inherit_goals(round)?;
        }
        let kept = (0..needs_edges.len())
            .filter(|&source| needs_edges[source] || lacks_goal(steps.sources[source]));
        let kept =
            Vec::from_iter(kept.map(|source| (steps.sources[source], steps.get_range(source))));
        steps.find_targets(round, kept.iter().flat_map(|entry| entry.1.clone()))?;
        self.create_replicas(worker, round, &mut steps, &kept)?;

        let (mut offsets, mut edges, mut kept) = (vec![0], Vec::new(), kept.into_iter().peekable());
        for node in range {
            for step in kept
                .next_if(|entry| entry.0 == node)
                .map_or(&[][..], |entry| &steps.steps[entry.1])
            {
                let (kind, target) = (EdgeKind::new(step.label, step.usage), step.target);
                edges.push(Edge { kind, target });
                if step.usage != Usage::General {
                    let report = &mut worker.report.graph;
                    report.has_cyclic_edges = true;
                    report.has_remote_cyclic_edges |= step.target >= graph.get_own_count();
                }
            }
            offsets.push(edges.len() as u32);
        }
        let record = Record::new(&encode_edges(&offsets, &edges), round.host)?;
        graph.blocks[block].edges.get_or_init(|| record);
        let report = &mut worker.report.graph;
        report.state_count = report.state_count.saturating_add(state_count);
        Ok(())
    }

    /// Gives each target of the `kept` steps that is on another member a replica, and subscribes
    /// to it.
    fn create_replicas<S: NodeSpace>(
        &self,
        worker: &mut Worker<S>,
        round: Round<S>,
        steps: &mut BlockSteps,
        kept: &[(u32, std::ops::Range<usize>)],
    ) -> Result {
        let (mut replicas, mut targets) = (IndexMap::<_, _, FxBuildHasher>::default(), Vec::new());
        for index in kept.iter().flat_map(|entry| entry.1.clone()) {
            let step = &steps.steps[index];
            if let (NO_NODE, Some(owner)) = (step.target, steps.get_owner(step)) {
                targets.push((index, replicas.insert_full(steps.get_core(step), owner).0));
            }
        }
        let first_replica = self.node_count.fetch_add(replicas.len(), Relaxed);
        check_node_count(first_replica + replicas.len())?;
        for ((core, &owner), replica) in replicas.iter().zip(first_replica as u32..) {
            let address = (owner, Channel::Subscriptions(round.member));
            (worker.outbox).send_message(
                &mut worker.context,
                round,
                address,
                (replica, core, &[]),
            )?;
        }
        if !S::IS_FLAT && !replicas.is_empty() {
            let cores = replicas.keys().copied().flatten().copied().collect();
            self.replica_cores.lock().push((first_replica, cores));
        }
        for (index, offset) in targets {
            steps.steps[index].target = (first_replica + offset) as u32;
        }
        Ok(())
    }
}

pub fn check_node_count(node_count: usize) -> Result {
    match node_count <= MAX_NODE_COUNT {
        true => Ok(()),
        false => Err(Error::Exhausted(format!(
            "the liveness graph exceeds {MAX_NODE_COUNT} nodes on one worker; use more workers"
        ))),
    }
}
