//! Turns the reachable states into a graph.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use super::exchange::Channel;
use super::graph::{Block, Graph, Node};
use super::link::{Totals, check_node_count, link_block};
use super::threads::Threads;
use super::{Entries, Environment, Round};
use crate::{NodeSpace, Result};

/// A flat block amortizes its buffers, and few edges lie between the blocks that threads link at
/// the same time.
const FLAT_BLOCK_SHIFT: u32 = 9;
/// One layered node can take seconds, so each thread gets many blocks.
const LAYERED_BLOCKS_PER_THREAD: usize = 64;

/// Sends each of `graph.entries` to the owner of its node.
pub fn distribute_states<S: NodeSpace>(threads: &mut Threads<S>, round: Round<S>) -> Result {
    let space = round.space;
    if round.is_alone && !(S::IS_FLAT && space.get_problem().symmetry.is_some()) {
        return Ok(());
    }
    let chunk_count = round.graph.entries.lock().len();
    threads.run_tasks(round, chunk_count, |worker, chunk| {
        // Nothing here allocates a set, so the task is never repeated.
        let entries = std::mem::take(&mut round.graph.entries.lock()[chunk]);
        let mut own = Entries {
            level: entries.level,
            ..Entries::default()
        };
        let mut result = Ok(());
        for (core, &set) in entries
            .cores
            .chunks_exact(round.get_word_count())
            .zip(&entries.sets)
        {
            space.visit_cores(core, |core| match round.find_remote_owner(core) {
                None => {
                    own.cores.extend_from_slice(core);
                    own.sets.push(set);
                }
                Some(owner) if result.is_ok() => {
                    let message = (entries.level, core, &[set][..]);
                    result = (worker.outbox).send_message(
                        &mut worker.context,
                        round,
                        (owner, Channel::States),
                        message,
                    );
                }
                Some(_) => {}
            });
            space.get_problem().check_stop()?;
        }
        round.graph.entries.lock()[chunk] = own;
        result
    })
}

pub fn build_graph<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S::Set>,
) -> Result {
    let totals = Totals::default();
    create_nodes(threads, environment, graph, &totals)?;
    let round = environment.open_round(graph);
    merge_duplicates(threads, round)?;
    let block_count = graph.blocks.len();
    threads.run_tasks(round, block_count, |worker, index| {
        link_block(worker, round, block_count - 1 - index, &totals)
    })?;
    let (node_count, mut replica_cores) = (
        totals.node_count.into_inner(),
        totals.replica_cores.into_inner(),
    );
    let byte_count = totals.byte_count.into_inner();
    tracing::debug!(
        graph.own_count,
        node_count,
        byte_count,
        "linked the liveness graph"
    );
    replica_cores.sort_unstable_by_key(|(first_replica, _)| *first_replica);
    (graph.index.cores).extend(replica_cores.into_iter().flat_map(|(_, cores)| cores));
    threads.extend_vector(&mut graph.nodes, node_count)
}

/// Gives each of `graph.entries` a node, by ascending level.
fn create_nodes<S: NodeSpace>(
    threads: &mut Threads<S>,
    environment: Environment<S>,
    graph: &mut Graph<S::Set>,
    totals: &Totals,
) -> Result {
    let word_count = environment.get_word_count();
    let chunks = graph.entries.get_mut();
    chunks.sort_by_key(|entries| entries.level);
    let lengths = Vec::from_iter(chunks.iter().map(|entries| entries.sets.len()));
    let node_count: usize = lengths.iter().sum();
    check_node_count(node_count)?;
    let slot_count = node_count + node_count / 2 + 1;
    // The last term is for the two lists of a block.
    let node_bytes =
        size_of::<Node<S::Set>>() + size_of::<u64>() * word_count + 2 * size_of::<u32>();
    totals.node_count.store(node_count, Relaxed);
    totals.byte_count.store(
        node_count * node_bytes + slot_count * size_of::<AtomicU64>(),
        Relaxed,
    );
    environment
        .host
        .reserve_memory(totals.byte_count.load(Relaxed))?;

    graph.own_count = node_count;
    graph.block_shift = match S::IS_FLAT {
        true => FLAT_BLOCK_SHIFT,
        false => (node_count / (LAYERED_BLOCKS_PER_THREAD * threads.get_thread_count()))
            .clamp(1, 1 << FLAT_BLOCK_SHIFT)
            .ilog2(),
    };
    (graph.blocks).resize_with(node_count.div_ceil(1 << graph.block_shift), Block::default);
    threads.extend_vector(&mut graph.nodes, node_count)?;
    let mut cores = vec![0; node_count * word_count];
    let (mut remaining_cores, mut remaining_nodes) = (&mut cores[..], &graph.nodes[..]);
    let targets = Vec::from_iter(lengths.iter().map(|&length| {
        let cores = remaining_cores.split_off_mut(..length * word_count);
        Mutex::new(
            cores
                .zip(remaining_nodes.split_off(..length))
                .expect("the lengths add up"),
        )
    }));
    threads.run_tasks(environment.open_round(graph), targets.len(), |_, chunk| {
        let entries = std::mem::take(&mut graph.entries.lock()[chunk]);
        let (cores, nodes) = &mut *targets[chunk].lock();
        cores.copy_from_slice(&entries.cores);
        (nodes.iter().zip(entries.sets)).for_each(|(node, set)| node.states.store(set));
        Ok(())
    })?;
    drop(targets);
    *graph.entries.get_mut() = Vec::new();
    (graph.index.word_count, graph.index.cores) = (word_count, cores);
    threads.extend_vector(&mut graph.index.slots, slot_count)
}

/// Fills the index. Of several nodes with one core, the first to be inserted takes all states.
fn merge_duplicates<S: NodeSpace>(threads: &mut Threads<S>, round: Round<S>) -> Result {
    let (graph, duplicates) = (round.graph, Mutex::new(Vec::new()));
    threads.run_tasks(round, graph.blocks.len(), |_, block| {
        let pairs = graph.index.insert_nodes(graph.get_block_range(block));
        if !pairs.is_empty() {
            duplicates.lock().extend(pairs);
        }
        Ok(())
    })?;
    let mut duplicates = duplicates.into_inner();
    duplicates.sort_unstable_by_key(|&(duplicate, first)| (first, duplicate));
    let groups = Vec::from_iter(duplicates.chunk_by(|left, right| left.1 == right.1));
    let tasks = Vec::from_iter(groups.chunks(1 << graph.block_shift));
    threads.run_tasks(round, tasks.len(), |worker, task| {
        for &(duplicate, first) in tasks[task].iter().copied().flatten() {
            let [duplicate, first] = [duplicate, first].map(|node| &graph.get_node(node).states);
            first.store(round.space.unite_sets(
                &mut worker.context,
                first.load(),
                duplicate.load(),
            )?);
            duplicate.take();
        }
        Ok(())
    })
}
