//! Turns the reachable states into a graph.

use parking_lot::Mutex;

use super::block::{Block, BlockView};
use super::graph::Graph;
use super::host::{Host, Record};
use super::index::CoreIndex;
use super::link::{Linker, check_node_count};
use super::threads::Threads;
use super::{Entries, Environment, Round};
use crate::operation::Register;
use crate::space::{BitColumn, Column};
use crate::{NodeSpace, Result};

/// A flat block amortizes its buffers, and few edges lie between the blocks that threads link at
/// the same time.
const FLAT_BLOCK_SHIFT: u32 = 9;
/// A thread holds the states of a flat block and all their successors, so wide states get smaller blocks.
const MAX_FLAT_BLOCK_WORDS: usize = 1 << 15;
/// One layered node can take seconds, so each thread gets many blocks.
const LAYERED_BLOCKS_PER_THREAD: usize = 64;
/// The index, the goals, and the sets of a pending block.
const BYTES_PER_NODE: usize = 12;

/// A block whose position among the others is not known yet.
pub struct PendingBlock<Set> {
    rank: usize,
    block: Block,
    sets: Vec<Set>,
}

/// Reserves the memory that `entry_count` nodes cannot do without.
pub fn create_graph<S: NodeSpace>(
    space: &S,
    entry_count: usize,
    thread_count: usize,
    host: &dyn Host<S::Set>,
) -> Result<Graph<S>> {
    host.reserve_memory(entry_count * BYTES_PER_NODE)?;
    let word_count = space.get_problem().get_description().word_count;
    Ok(Graph::new(match S::IS_FLAT {
        true => FLAT_BLOCK_SHIFT.min(MAX_FLAT_BLOCK_WORDS.div_ceil(word_count).ilog2()),
        false => (entry_count / (LAYERED_BLOCKS_PER_THREAD * thread_count))
            .clamp(1, 1 << FLAT_BLOCK_SHIFT)
            .ilog2(),
    }))
}

pub fn create_blocks<S: NodeSpace>(
    graph: &Graph<S>,
    rank: usize,
    entries: &Entries<S::Set>,
    host: &dyn Host<S::Set>,
) -> Result<Vec<PendingBlock<S::Set>>> {
    let word_count = (entries.cores.len() / entries.sets.len().max(1)).max(1);
    let chunks = (entries.cores.chunks(word_count << graph.block_shift))
        .zip(entries.sets.chunks(1 << graph.block_shift));
    let create_block = |(cores, sets): (&[u64], &[S::Set])| {
        let cores = match S::IS_FLAT {
            true => Record::new(cores, host)?,
            false => (host.reserve_memory(size_of_val(cores)))
                .map(|()| Record::Resident(cores.into()))?,
        };
        let (edges, sets) = (Default::default(), sets.to_vec());
        let block = Block { cores, edges };
        Ok(PendingBlock { rank, block, sets })
    };
    chunks.map(create_block).collect()
}

pub fn build_graph<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S>,
    pending_blocks: Vec<PendingBlock<S::Set>>,
) -> Result {
    create_nodes(threads, environment, graph, pending_blocks)?;
    fill_index(threads, environment, graph)?;
    let round = environment.open_round(graph);
    let (linker, block_count) = (Linker::new(round), graph.blocks.len());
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
    mut pending_blocks: Vec<PendingBlock<S::Set>>,
) -> Result {
    pending_blocks.sort_by_key(|pending| pending.rank);
    let node_count = pending_blocks.len() << graph.block_shift;
    check_node_count(node_count)?;
    let sets: Vec<_>;
    (graph.blocks, sets) = (pending_blocks.into_iter())
        .map(|it| (it.block, it.sets))
        .unzip();
    (environment.host).reserve_memory(graph.extend_columns(Register::Cycles, node_count))?;
    if !environment.is_single_member {
        (graph.changed_nodes.insert(BitColumn::default())).extend_nodes(node_count);
    }
    if S::IS_FLAT && !(environment.space.get_problem().get_description().liveness).is_empty() {
        threads.extend_vector(&mut graph.reached_goals, node_count)?;
    }
    // No garbage collection may run before the column holds every set.
    let column = graph.get_column(Register::States);
    for (block, sets) in sets.iter().enumerate() {
        column.store_sets(graph.get_block_range(block).start, sets);
    }
    let slot_count = CoreIndex::count_slots(sets.iter().map(Vec::len).sum());
    threads.extend_vector(&mut graph.index.slots, slot_count)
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
                first = *collisions.lock().entry(Box::from(core)).or_insert(node);
            }
            pairs
                .lock()
                .extend((first != node).then_some((first, node)));
        }
        Ok(())
    })?;
    merge_duplicates(threads, round, pairs.into_inner())?;
    graph.index.collisions = collisions.into_inner();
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
