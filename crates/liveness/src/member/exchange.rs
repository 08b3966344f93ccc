//! Applies the batches of other members, and keeps their replicas up to date.

use std::sync::atomic::Ordering::Relaxed;

use super::graph::Subscriptions;
use super::host::Record;
use super::node::is_empty;
use super::outbox::{Channel, MessageBatch};
use super::threads::{Threads, Worker};
use super::{Round, pruning, search};
use crate::operation::Register;
use crate::space::Column;
use crate::{NodeSpace, Result, create_internal_error};

/// Applies a batch of another member. Successors count only if the path search `continues`.
pub fn receive_batch<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    bytes: &[u8],
    continues: bool,
) -> Result {
    let create_error = || create_internal_error("a batch is malformed");
    let (channel, bytes) = postcard::take_from_bytes(bytes).map_err(|_| create_error())?;
    if let Channel::Pruning(channel) = channel {
        return pruning::receive_batch(worker, round, channel, bytes);
    }
    let MessageBatch::<Vec<u8>> {
        mut numbers,
        cores,
        sets,
    } = postcard::from_bytes(bytes).map_err(|_| create_error())?;
    if channel == Channel::Successors && !continues {
        return Ok(());
    }
    let (graph, word_count) = (round.graph, round.word_count);
    let sets = round.space.decode_sets(&mut worker.context, &sets)?;
    let lengths = match channel {
        Channel::Successors => [word_count, 1],
        Channel::Subscriptions(_) => [word_count, 0],
        _ => [0, 2],
    };
    if graph.index.slots.is_empty()
        || lengths.map(|length| length * numbers.len()) != [cores.len(), sets.len()]
    {
        return Err(create_error());
    }
    (1..numbers.len())
        .for_each(|index| numbers[index] = numbers[index].wrapping_add(numbers[index - 1]));
    match channel {
        Channel::Subscriptions(member) => {
            let nodes = round.find_nodes(cores.chunks_exact(word_count))?;
            let pairs = Vec::from_iter(nodes.into_iter().zip(numbers).map(<[u32; 2]>::from));
            let pairs = Record::new(&pairs, round.host)?;
            graph
                .subscriptions
                .lock()
                .push(Subscriptions { member, pairs });
        }
        Channel::Updates => {
            for (&replica, sets) in numbers.iter().zip(sets.chunks_exact(2)) {
                if !(graph.get_own_count()..graph.node_count as u32).contains(&replica) {
                    return Err(create_error());
                }
                graph.update_node(replica, sets[0], sets[1]);
            }
        }
        _ => search::receive_states(worker, round, &cores, &sets)?,
    }
    Ok(())
}

/// Sends the region and the open states of the changed nodes to their replicas. If the replicas
/// `were_cleared` in this round, those are the nodes with a region.
pub fn update_replicas<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    were_cleared: bool,
) -> Result {
    let graph = round.graph;
    let Some(changed_nodes) = &graph.changed_nodes else {
        return Ok(());
    };
    if !(graph.has_changed_nodes.swap(false, Relaxed) || were_cleared) {
        return Ok(());
    }
    let subscriptions = &*graph.subscriptions.lock();
    threads.run_tasks(round, subscriptions.len(), |worker, index| {
        let Subscriptions { member, pairs } = &subscriptions[index];
        for &[node, replica] in pairs.load(round.host)?.iter() {
            let is_outdated = match were_cleared {
                true => !is_empty(graph.load_set(Register::Region, node)),
                false => changed_nodes.load(node),
            };
            if is_outdated {
                let sets = [Register::Region, Register::Open].map(|it| graph.load_set(it, node));
                let address = (*member, Channel::Updates);
                (worker.outbox).send_message(
                    &mut worker.context,
                    round,
                    address,
                    (replica, &[], &sets),
                )?;
            }
        }
        Ok(())
    })?;
    changed_nodes.copy_nodes(None, 0..graph.get_own_count());
    Ok(())
}
