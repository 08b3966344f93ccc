//! Creates the edges of one block.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_model::PropertyKind;
use indexmap::IndexSet;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::Round;
use super::exchange::Channel;
use super::graph::{Edge, EdgeList, MAX_NODE_COUNT, Node, Subscription};
use super::index::NO_NODE;
use super::threads::Worker;
use crate::space::Usage;
use crate::{Error, NodeSpace, Result};

/// The value of [`Node::reached_goals`] in a node that needs no edges.
const ALL_GOALS: u8 = u8::MAX;

/// What the blocks of a member add up while they are linked.
#[derive(Default)]
pub struct Totals {
    /// Own nodes and replicas.
    pub node_count: AtomicUsize,
    pub byte_count: AtomicUsize,
    /// In the layered space, the first replica of each block with the cores of all its replicas.
    pub replica_cores: Mutex<Vec<(usize, Vec<u64>)>>,
}

/// An edge whose target has not been looked up yet.
#[derive(Clone, Copy)]
struct Step {
    /// The index of the source in the block.
    source: u32,
    /// The index of the target core in [`Steps::cores`].
    core: u32,
    label: u32,
    usage: Usage,
    /// An own node, or `NO_NODE`.
    target: u32,
}

/// The steps of a block, sorted by source.
struct Steps {
    steps: Vec<Step>,
    /// The index of each source's first step, and the step count.
    offsets: Vec<u32>,
    cores: Vec<u64>,
    word_count: usize,
}

impl Steps {
    /// Lists the steps of the nodes from `first` on, except those that reach all goals.
    fn new<S: NodeSpace>(
        context: &mut S::Context,
        round: Round<S>,
        first: u32,
        nodes: &[Node<S::Set>],
    ) -> Result<Self> {
        let (mut sources, mut source_cores, mut sets) = (Vec::new(), Vec::new(), Vec::new());
        for (node, source) in nodes.iter().zip(0..) {
            if node.states.load() != S::Set::default()
                && node.reached_goals.load(Relaxed) != ALL_GOALS
            {
                sources.push(source);
                source_cores.extend_from_slice(round.graph.index.get_core(first + source));
                sets.push(node.states.load());
            }
        }
        let (mut unsorted, mut cores) = (
            Vec::with_capacity(8 * sets.len()),
            Vec::with_capacity(8 * source_cores.len()),
        );
        let mut offsets = vec![0; nodes.len() + 1];
        round.space.list_edges(
            context,
            &source_cores,
            &sets,
            |index, target_core, label, usage| {
                let (source, core) = (sources[index], unsorted.len() as u32);
                unsorted.push(Step {
                    source,
                    core,
                    label,
                    usage,
                    target: NO_NODE,
                });
                cores.extend(target_core.iter().copied());
                offsets[source as usize] += 1;
            },
        )?;
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut steps = unsorted.clone();
        for step in unsorted {
            offsets[step.source as usize] -= 1;
            steps[offsets[step.source as usize] as usize] = step;
        }
        Ok(Self {
            steps,
            offsets,
            cores,
            word_count: round.get_word_count(),
        })
    }

    #[inline]
    fn get_core(&self, step: &Step) -> &[u64] {
        &self.cores[step.core as usize * self.word_count..][..self.word_count]
    }

    #[inline]
    fn get_range(&self, source: usize) -> std::ops::Range<usize> {
        self.offsets[source] as usize..self.offsets[source + 1] as usize
    }

    /// Looks up the targets of the steps at `indexes` that this member owns.
    fn find_targets<S: NodeSpace>(
        &mut self,
        round: Round<S>,
        indexes: impl Iterator<Item = usize>,
    ) -> Result {
        let is_own = |&index: &usize| {
            round
                .find_remote_owner(self.get_core(&self.steps[index]))
                .is_none()
        };
        let indexes = Vec::from_iter(indexes.filter(is_own));
        let nodes = (round.graph.index).find_nodes(
            indexes
                .iter()
                .map(|&index| self.get_core(&self.steps[index])),
        );
        if nodes.contains(&NO_NODE) {
            return Err(super::create_missing_node_error());
        }
        (indexes.into_iter().zip(nodes)).for_each(|(index, node)| self.steps[index].target = node);
        Ok(())
    }

    /// Looks up one step of each source after another, until the source inherits all goals. Blocks
    /// are linked against the order of the search, so most successors have their goals already.
    fn inherit_goals<S: NodeSpace>(&mut self, round: Round<S>, nodes: &[Node<S::Set>]) -> Result {
        let inherit = |step: &Step| {
            let goals = &nodes[step.source as usize].reached_goals;
            let target = round.graph.nodes.get(step.target as usize);
            let union =
                goals.load(Relaxed) | target.map_or(0, |target| target.reached_goals.load(Relaxed));
            goals.store(union, Relaxed);
            union
        };
        let ranges = (0..nodes.len()).map(|source| self.get_range(source));
        let mut ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
        while !ranges.is_empty() {
            self.find_targets(round, ranges.iter().map(|range| range.start))?;
            let goals =
                Vec::from_iter(ranges.iter().map(|range| inherit(&self.steps[range.start])));
            let mut goals = goals.into_iter();
            ranges.retain_mut(|range| {
                range.start += 1;
                goals.next() != Some(ALL_GOALS) && range.start < range.end
            });
        }
        // Within the block, a successor may have gained goals after its source looked at it.
        for source in (0..nodes.len()).rev() {
            if nodes[source].reached_goals.load(Relaxed) != ALL_GOALS {
                self.steps[self.get_range(source)]
                    .iter()
                    .for_each(|step| _ = inherit(step));
            }
        }
        Ok(())
    }
}

/// Returns the value of [`Node::reached_goals`] for the goals that hold in the state `core` itself.
fn evaluate_goals<S: NodeSpace>(
    context: &mut S::Context,
    round: Round<S>,
    core: &[u64],
    set: S::Set,
) -> Result<u8> {
    let mut goals = ALL_GOALS;
    for index in 0..round.space.get_problem().get_description().liveness.len() {
        let bit = 1 << (index % 8);
        if goals & bit != 0
            && round
                .space
                .select_property(context, core, set, (PropertyKind::Liveness, index))?
                != set
        {
            goals &= !bit;
        }
    }
    Ok(goals)
}

pub fn link_block<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    block: usize,
    totals: &Totals,
) -> Result {
    let (graph, context) = (round.graph, &mut worker.context);
    let range = graph.get_block_range(block);
    let nodes = &graph.nodes[range.start as usize..range.end as usize];
    let inherits_goals = S::IS_FLAT && !round.space.get_problem().needs_concrete_states();
    let mut state_count: u128 = 0;
    for (node, index) in nodes.iter().zip(range.clone()) {
        let states = node.states.load();
        state_count = state_count.saturating_add(round.space.count_states(context, states)?);
        if inherits_goals && states != S::Set::default() {
            let goals = evaluate_goals(context, round, graph.index.get_core(index), states)?;
            node.reached_goals.store(goals, Relaxed);
        }
    }
    let mut steps = Steps::new(context, round, range.start, nodes)?;
    match inherits_goals {
        true => steps.inherit_goals(round, nodes)?,
        false => steps.find_targets(round, 0..steps.steps.len())?,
    }
    let list = create_edges(worker, round, nodes, &steps, totals)?;
    let byte_count = size_of_val(&*list.offsets) + size_of_val(&*list.edges);
    round
        .host
        .reserve_memory(totals.byte_count.fetch_add(byte_count, Relaxed) + byte_count)?;
    graph.blocks[block].edges.get_or_init(|| list);
    worker.report.state_count = worker.report.state_count.saturating_add(state_count);
    Ok(())
}

/// Gives each target on another member a replica, and subscribes to it.
fn create_edges<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    nodes: &[Node<S::Set>],
    steps: &Steps,
    totals: &Totals,
) -> Result<EdgeList> {
    let list_steps = |source: usize| match nodes[source].reached_goals.load(Relaxed) {
        ALL_GOALS => &[],
        _ => &steps.steps[steps.get_range(source)],
    };
    let remote_steps = (0..nodes.len())
        .flat_map(list_steps)
        .filter(|step| step.target == NO_NODE);
    let replicas =
        IndexSet::<_, FxBuildHasher>::from_iter(remote_steps.map(|step| steps.get_core(step)));
    let first_replica = totals.node_count.fetch_add(replicas.len(), Relaxed);
    check_node_count(first_replica + replicas.len())?;
    // A member serves about as many replicas as it holds.
    let replica_bytes = size_of::<Node<S::Set>>() + size_of::<Subscription>();
    totals
        .byte_count
        .fetch_add(replicas.len() * replica_bytes, Relaxed);
    for (core, replica) in replicas.iter().zip(first_replica as u32..) {
        let address = (
            round.host.find_owner(core),
            Channel::Subscriptions(round.member),
        );
        (worker.outbox).send_message(&mut worker.context, round, address, (replica, core, &[]))?;
    }
    if !S::IS_FLAT && !replicas.is_empty() {
        let cores = replicas.iter().copied().flatten().copied().collect();
        totals.replica_cores.lock().push((first_replica, cores));
    }
    let (mut offsets, mut edges) = (vec![0], Vec::new());
    for source in 0..nodes.len() {
        edges.extend(list_steps(source).iter().map(|step| {
            let replica =
                (step.target == NO_NODE).then(|| replicas.get_index_of(steps.get_core(step)));
            let target = replica
                .flatten()
                .map_or(step.target, |index| (first_replica + index) as u32);
            Edge::new(target, step.usage, step.label)
        }));
        offsets.push(edges.len() as u32);
    }
    Ok(match edges.is_empty() {
        true => EdgeList::default(),
        false => EdgeList {
            offsets: offsets.into(),
            edges: edges.into(),
        },
    })
}

pub fn check_node_count(node_count: usize) -> Result {
    match node_count <= MAX_NODE_COUNT {
        true => Ok(()),
        false => Err(Error::Exhausted(format!(
            "the liveness graph exceeds {MAX_NODE_COUNT} nodes on one worker; use more workers"
        ))),
    }
}
