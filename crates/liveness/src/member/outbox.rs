//! The batches that a thread sends to other members.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Round;
use crate::operation::PruningFindings;
use crate::{NodeSpace, Result};

/// The messages in a batch. A thread buffers one batch per member.
const BATCH_LENGTH: usize = 1024;
/// A batch of wide cores ends after this many words instead.
const BATCH_WORDS: usize = 1 << 15;

/// A message has one number, and perhaps a core and sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// The index of a replica on the given member, and its core.
    Subscriptions(u32),
    /// The index of a replica, its region and its open states.
    Updates,
    /// 0, a core and states for the next level of the path search.
    Successors,
    /// These batches have a format of their own.
    Pruning(PruningChannel),
}

/// The content of a batch of the pruning, which consists of words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PruningChannel {
    /// The fingerprints of new states.
    States,
    /// Fingerprints with the facts of their decided states. The findings cover those.
    Facts(PruningFindings),
    /// Pairs of slots from this index on, for a new table.
    Slots(usize, PruningFindings),
}

/// Returns the first bytes of a batch.
pub fn encode_channel(channel: Channel) -> Vec<u8> {
    postcard::to_stdvec(&channel).expect("a channel is serializable")
}

#[derive(Default, Serialize, Deserialize)]
pub struct MessageBatch<Sets> {
    /// In a sent batch, each is the difference from the previous one.
    pub numbers: Vec<u32>,
    pub cores: Vec<u64>,
    pub sets: Sets,
}

#[derive(Default)]
pub struct Outbox<Set> {
    batches: FxHashMap<(u32, Channel), MessageBatch<Vec<Set>>>,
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
        match batch.numbers.len() < BATCH_LENGTH && batch.cores.len() < BATCH_WORDS {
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
    batch: MessageBatch<Vec<S::Set>>,
) -> Result {
    let MessageBatch {
        mut numbers,
        cores,
        sets,
    } = batch;
    (1..numbers.len())
        .rev()
        .for_each(|index| numbers[index] = numbers[index].wrapping_sub(numbers[index - 1]));
    let sets = round.space.encode_sets(context, &sets)?;
    let bytes = postcard::to_extend(
        &MessageBatch {
            numbers,
            cores,
            sets,
        },
        encode_channel(channel),
    );
    (round.host).send_batch(&[member], bytes.expect("a batch is serializable"));
    Ok(())
}
