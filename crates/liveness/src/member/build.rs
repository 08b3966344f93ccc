//! Turns the reachable states into a graph.

use parking_lot::Mutex;

use super::block::{Block, BlockView, FRACTION_BITS, MAX_BLOCK_SHIFT};
use super::facts::FactTable;
use super::graph::Graph;
use super::host::{Host, Record};
use super::index::CoreIndex;
use super::link::{Linker, check_node_count};
use super::pruning::{self, Pruning};
use super::threads::Threads;
use super::{Environment, Round};
use crate::operation::{LinkScope, Register};
use crate::space::{BitColumn, Column};
use crate::{NodeSpace, Result};

/// A thread holds the states of a flat block and all their successors, so wide states get smaller blocks.
const MAX_FLAT_BLOCK_WORDS: usize = 1 << 15;
/// One layered node can take seconds, so each thread gets many blocks.
const LAYERED_BLOCKS_PER_THREAD: usize = 64;
/// The index, the goals, and the sets of a pending block.
const BYTES_PER_NODE: usize = 12;

/// A block whose position among the others is not known yet.
pub struct PendingBlock<Set> {
    rank: usize,
    level: u32,
    block: Block,
    /// In the flat space, only the set that all nodes have.
    sets: Vec<Set>,
}

/// Returns the bytes that the first operations on `entry_count` nodes need in memory. A flat graph may never get edges.
pub fn count_initial_bytes<S: NodeSpace>(entry_count: usize) -> usize {
    match S::IS_FLAT {
        true => FactTable::count_slots(entry_count) * size_of::<u32>(),
        false => entry_count * BYTES_PER_NODE,
    }
}

pub fn create_graph<S: NodeSpace>(space: &S, entry_count: usize, thread_count: usize) -> Graph<S> {
    let word_count = space.get_problem().get_description().word_count;
    Graph::new(match S::IS_FLAT {
        true => MAX_BLOCK_SHIFT.min(MAX_FLAT_BLOCK_WORDS.div_ceil(word_count).ilog2()),
        false => (entry_count / (LAYERED_BLOCKS_PER_THREAD * thread_count))
            .clamp(1, 1 << MAX_BLOCK_SHIFT)
            .ilog2(),
    })
}

pub fn create_block<S: NodeSpace>(
    (rank, level): (usize, u32),
    cores: &[u64],
    sets: Vec<S::Set>,
    host: &dyn Host<S::Set>,
) -> Result<PendingBlock<S::Set>> {
    let cores = match S::IS_FLAT {
        true => Record::new(cores, host)?,
        false => {
            (host.reserve_memory(size_of_val(cores))).map(|()| Record::Resident(cores.into()))?
        }
    };
    let block = Block {
        node_count: sets.len() as u32,
        position: 0,
        cores,
        edges: Default::default(),
        predicates: Default::default(),
    };
    let sets = if S::IS_FLAT { sets[..1].to_vec() } else { sets };
    Ok(PendingBlock {
        rank,
        level,
        block,
        sets,
    })
}

/// Moves `pending_blocks` to `graph`, and returns the sets of each.
pub fn order_blocks<S: NodeSpace>(
    graph: &mut Graph<S>,
    mut pending_blocks: Vec<PendingBlock<S::Set>>,
) -> Vec<Vec<S::Set>> {
    pending_blocks.sort_by_key(|pending| (pending.level, pending.rank));
    for blocks in pending_blocks.chunk_by_mut(|left, right| left.level == right.level) {
        let block_count = blocks.len() as u64;
        for (pending, index) in blocks.iter_mut().zip(0..) {
            pending.block.position = (u64::from(pending.level) << FRACTION_BITS)
                + (index << FRACTION_BITS) / block_count;
        }
    }
    let sets;
    (graph.blocks, sets) = (pending_blocks.into_iter())
        .map(|it| (it.block, it.sets))
        .unzip();
    sets
}

/// Frees all but the blocks' cores and the table of facts. Returns the bytes that remain charged.
pub fn remove_edges<S: NodeSpace>(graph: &mut Graph<S>) -> usize {
    let (blocks, facts) = (std::mem::take(&mut graph.blocks), graph.facts.take());
    *graph = Graph {
        blocks,
        facts,
        ..Graph::new(graph.block_shift)
    };
    (graph.blocks.iter_mut())
        .for_each(|block| (block.edges, block.predicates) = Default::default());
    let core_bytes = graph
        .blocks
        .iter()
        .filter_map(|block| block.cores.get_resident())
        .map(size_of_val);
    core_bytes.sum::<usize>() + graph.facts.as_ref().map_or(0, |table| table.count_bytes())
}

/// `sets` is the result of [`order_blocks`]. `pruning` is the pass that has ended with `scope`, if there was one.
pub fn build_graph<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    sets: &[Vec<S::Set>],
    (scope, pruning): (&LinkScope, Option<Pruning>),
) -> Result {
    create_nodes(threads, environment, graph, sets, scope)?;
    pruning::record_facts(threads, environment, graph, (scope, pruning))?;
    let entry_count: usize = graph.blocks.iter().map(|it| it.node_count as usize).sum();
    let (host, node_bytes) = (environment.host, entry_count * BYTES_PER_NODE);
    // The table only saves work after a fault.
    if !host.try_reserve_memory(node_bytes) {
        graph.discard_facts(host);
        let has_room = || {
            let is_reserved = host.try_reserve_memory(node_bytes);
            host.release_memory(node_bytes * usize::from(is_reserved));
            is_reserved
        };
        graph.spill_cores(host, has_room)?;
        host.reserve_memory(node_bytes)?;
    }
    threads.extend_vector(&mut graph.index.slots, CoreIndex::count_slots(entry_count))?;
    fill_index(threads, environment, graph)?;
    let round = environment.open_round(graph);
    let (linker, block_count) = (Linker::new(round, scope), graph.blocks.len());
    threads.run_tasks(round, block_count, |worker, index| {
        linker.link_block(worker, round, block_count - 1 - index)
    })?;
    let (node_count, mut replica_cores) = (
        linker.node_count.into_inner(),
        linker.replica_cores.into_inner(),
    );
    tracing::debug!(block_count, node_count, "linked the liveness graph");
    replica_cores.sort_unstable_by_key(|(first_replica, _)| *first_replica);
    graph.replica_cores = replica_cores
        .into_iter()
        .flat_map(|(_, cores)| cores)
        .collect();
    for worker in threads.iterate_workers() {
        worker.report.graph.failure = environment.space.get_failure(&worker.context);
        worker.report.graph.fairness_depths = environment.space.list_fairness_depths();
        graph.has_cyclic_edges |= worker.report.graph.has_cyclic_edges;
    }
    let byte_count = graph.extend_columns(Register::Cycles, node_count);
    (environment.host).reserve_memory(byte_count + size_of_val(&*graph.replica_cores))
}

fn create_nodes<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    sets: &[Vec<S::Set>],
    scope: &LinkScope,
) -> Result {
    let node_count = graph.blocks.len() << graph.block_shift;
    check_node_count(node_count)?;
    (environment.host).reserve_memory(graph.extend_columns(Register::Cycles, node_count))?;
    if !environment.is_single_member {
        (graph.changed_nodes.insert(BitColumn::default())).extend_nodes(node_count);
    }
    let goal_count = environment
        .space
        .get_problem()
        .get_description()
        .liveness
        .len();
    if S::IS_FLAT && (0..goal_count).any(|goal| scope.needs_edges(goal)) {
        threads.extend_vector(&mut graph.reached_goals, node_count)?;
    }
    // No garbage collection may run before the column holds every set.
    let column = graph.get_column(Register::States);
    for (index, (block, sets)) in graph.blocks.iter().zip(sets).enumerate() {
        let sets = sets.repeat(block.node_count as usize / sets.len());
        column.store_sets(graph.get_block_range(index).start, &sets);
    }
    Ok(())
}

/// Of several nodes with one core, one takes all states.
fn fill_index<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
) -> Result {
    let (round, pairs) = (environment.open_round(graph), Mutex::new(Vec::new()));
    let collisions = Mutex::new(rustc_hash::FxHashMap::default());
    threads.run_tasks(round, graph.blocks.len(), |_, block| {
        let view = BlockView::new(round, graph.get_block_range(block).start);
        let cores = view.get_cores()?.chunks_exact(round.word_count);
        for (node, mut first) in graph.index.insert_nodes(view.first_node, cores) {
            let core = view.get_core(node)?;
            if BlockView::new(round, first).get_core(first)? != core {
                first = *collisions.lock().entry(Box::from(&*core)).or_insert(node);
            }
            pairs
                .lock()
                .extend((first != node).then_some((first, node)));
        }
        Ok(())
    })?;
    merge_duplicates(threads, round, pairs.into_inner())?;
    graph.index.set_collisions(collisions.into_inner());
    Ok(())
}

/// Moves the states of the second node of each of `pairs` to the first.
fn merge_duplicates<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    mut pairs: Vec<(u32, u32)>,
) -> Result {
    pairs.sort_unstable();
    let groups = Vec::from_iter(pairs.chunk_by(|left, right| left.0 == right.0));
    let tasks = Vec::from_iter(groups.chunks(1 << round.graph.block_shift));
    let column = round.graph.get_column(Register::States);
    threads.run_tasks(round, tasks.len(), |worker, task| {
        for &(first, duplicate) in tasks[task].iter().copied().flatten() {
            let [left, right] = [first, duplicate].map(|node| column.load(node));
            column.store(
                first,
                round.space.unite_sets(&mut worker.context, left, right)?,
            );
            column.store(duplicate, S::Set::default());
        }
        Ok(())
    })
}
