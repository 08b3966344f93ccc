//! The batches between members.

use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::graph::Subscription;
use super::index::NO_NODE;
use super::threads::Worker;
use super::{Entries, Round, search};
use crate::{NodeSpace, Result, create_internal_error};

/// The messages in a batch. A thread buffers one batch per member.
const BATCH_LENGTH: usize = 1024;

/// A message has one number, and perhaps a core and sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// A level, a core and its reachable states.
    States,
    /// The index of a replica on the given member, and its core.
    Subscriptions(u32),
    /// The index of a replica, its region and its open states.
    Updates,
    /// 0, a core and states for the next level of the path search.
    Successors,
}

#[derive(Default, Serialize, Deserialize)]
struct Batch<Sets> {
    numbers: Vec<u32>,
    cores: Vec<u64>,
    sets: Sets,
}

#[derive(Default)]
pub struct Outbox<Set> {
    batches: FxHashMap<(u32, Channel), Batch<Vec<Set>>>,
}

impl<Set: Copy + Default> Outbox<Set> {
    pub fn send_message<S: NodeSpace<Set = Set>>(
        &mut self,
        context: &mut S::Context,
        round: Round<S>,
        address: (u32, Channel),
        (number, core, sets): (u32, &[u64], &[Set]),
    ) -> Result {
        let batch = self.batches.entry(address).or_default();
        batch.numbers.push(number);
        batch.cores.extend_from_slice(core);
        batch.sets.extend_from_slice(sets);
        match batch.numbers.len() < BATCH_LENGTH {
            true => Ok(()),
            false => send_batch(context, round, address, std::mem::take(batch)),
        }
    }

    pub fn send_all_batches<S: NodeSpace<Set = Set>>(
        &mut self,
        context: &mut S::Context,
        round: Round<S>,
    ) -> Result {
        let mut batches = self
            .batches
            .drain()
            .filter(|(_, batch)| !batch.numbers.is_empty());
        batches.try_for_each(|(address, batch)| send_batch(context, round, address, batch))
    }
}

fn send_batch<S: NodeSpace>(
    context: &mut S::Context,
    round: Round<S>,
    (member, channel): (u32, Channel),
    batch: Batch<Vec<S::Set>>,
) -> Result {
    let Batch {
        numbers,
        cores,
        sets,
    } = batch;
    let sets = round.space.encode_sets(context, &sets)?;
    let bytes = postcard::to_stdvec(&(
        channel,
        Batch {
            numbers,
            cores,
            sets,
        },
    ));
    round
        .host
        .send_batch(member, bytes.expect("a batch is serializable"));
    Ok(())
}

/// Applies a batch of another member. Successors count only if the path search `continues`.
pub fn receive_batch<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    bytes: &[u8],
    continues: bool,
) -> Result {
    let create_error = || create_internal_error("a batch is malformed");
    let (
        channel,
        Batch::<Vec<u8>> {
            numbers,
            cores,
            sets,
        },
    ) = postcard::from_bytes(bytes).map_err(|_| create_error())?;
    if channel == Channel::Successors && !continues {
        return Ok(());
    }
    let (graph, word_count) = (round.graph, round.get_word_count());
    let sets = round.space.decode_sets(&mut worker.context, &sets)?;
    let lengths = match channel {
        Channel::States | Channel::Successors => [word_count, 1],
        Channel::Subscriptions(_) => [word_count, 0],
        Channel::Updates => [0, 2],
    };
    let is_linked = channel == Channel::States || !graph.index.slots.is_empty();
    if !is_linked
        || numbers.is_empty()
        || lengths.map(|length| length * numbers.len()) != [cores.len(), sets.len()]
    {
        return Err(create_error());
    }
    match channel {
        Channel::States => {
            let level = numbers[0];
            graph.entries.lock().push(Entries { level, cores, sets });
        }
        Channel::Subscriptions(member) => {
            let nodes = graph.index.find_nodes(cores.chunks_exact(word_count));
            if nodes.contains(&NO_NODE) {
                return Err(super::create_missing_node_error());
            }
            let create_subscription = |(node, replica)| Subscription {
                node,
                member,
                replica,
            };
            (worker.subscriptions).extend(nodes.into_iter().zip(numbers).map(create_subscription));
        }
        Channel::Updates => {
            for (&replica, sets) in numbers.iter().zip(sets.chunks_exact(2)) {
                let node = graph.nodes.get(replica as usize);
                let node = node
                    .filter(|_| replica as usize >= graph.own_count)
                    .ok_or_else(create_error)?;
                node.region.store(sets[0]);
                node.open.store(sets[1]);
                node.version.store(graph.version, Relaxed);
            }
        }
        Channel::Successors => search::receive_states(worker, round, &cores, &sets)?,
    }
    Ok(())
}

/// Sends the region and the open states of the ascending `nodes` to their replicas.
pub fn update_replicas<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    nodes: &[u32],
) -> Result {
    let mut subscriptions = &round.graph.subscriptions[..];
    let end = nodes.last().map_or(0, |&last| {
        subscriptions.partition_point(|entry| entry.node <= last)
    });
    subscriptions = &subscriptions[..end];
    for &index in nodes {
        subscriptions = &subscriptions[subscriptions.partition_point(|entry| entry.node < index)..];
        let node = round.graph.get_node(index);
        let sets = [node.region.load(), node.open.load()];
        for entry in subscriptions.iter().take_while(|entry| entry.node == index) {
            let address = (entry.member, Channel::Updates);
            (worker.outbox).send_message(
                &mut worker.context,
                round,
                address,
                (entry.replica, &[], &sets),
            )?;
        }
    }
    Ok(())
}
