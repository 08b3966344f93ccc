//! Keeps the table of facts of each member up to date.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::{BLOCKS_PER_TASK, get_table, prefetch_states};
use crate::member::block::BlockView;
use crate::member::facts::{AMBIGUOUS, FactTable, Fingerprint};
use crate::member::outbox::{Channel, PruningChannel, encode_channel};
use crate::member::threads::{Threads, Worker};
use crate::member::{Environment, Round};
use crate::{NodeSpace, Result, create_internal_error};

/// The words of a batch of slots.
const COPIED_WORD_COUNT: usize = 1 << 14;
/// The slots of this many states are loaded at once.
const PREFETCH_COUNT: usize = 256;

pub(super) fn send_words<S: NodeSpace>(
    environment: Environment<S>,
    members: &[u32],
    channel: PruningChannel,
    words: &[u64],
) {
    if !(members.is_empty() || words.is_empty()) {
        let mut bytes = encode_channel(Channel::Pruning(channel));
        bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        environment.host.send_batch(members, bytes);
    }
}

fn insert_fingerprints<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    table: &FactTable,
    fingerprints: impl Iterator<Item = Fingerprint>,
) {
    let marks_ambiguity = match round.space.get_problem().planted_fault {
        #[cfg(feature = "planted-faults")]
        Some(crate::PlantedFault::IgnoreAmbiguity) => false,
        _ => true,
    };
    let ambiguous_count = fingerprints
        .filter(|&it| table.insert_state(it, marks_ambiguity))
        .count();
    worker.report.pruning.counts.ambiguous_count += ambiguous_count as u64;
}

/// Adds the states of `blocks` to the tables of this member and of `peers`.
pub(super) fn insert_states<S: NodeSpace>(
    threads: &mut Threads<S>,
    round: Round<S>,
    blocks: Range<usize>,
    peers: &[u32],
) -> Result {
    let (table, blocks) = (get_table(round.graph)?, Vec::from_iter(blocks));
    let tasks = Vec::from_iter(blocks.chunks(BLOCKS_PER_TASK));
    threads.run_tasks(round, tasks.len(), |worker, task| {
        let mut words = Vec::new();
        for &block in tasks[task] {
            let view = BlockView::new(round, round.graph.get_block_range(block).start);
            let fingerprints = prefetch_states(table, view.get_cores()?, round.word_count);
            words.extend(fingerprints.iter().map(|it| it.0));
            insert_fingerprints(worker, round, table, fingerprints.into_iter());
        }
        send_words(round.environment, peers, PruningChannel::States, &words);
        Ok(())
    })
}

pub(super) fn send_table<S: NodeSpace>(
    environment: Environment<S>,
    table: &FactTable,
    receivers: &[u32],
) {
    let chunks = table
        .slots
        .chunks(2 * COPIED_WORD_COUNT)
        .filter(|_| !receivers.is_empty());
    for (index, slots) in chunks.enumerate() {
        let pairs = slots.chunks(2).map(|pair| {
            (pair.iter().rev()).fold(0, |word, slot| word << 32 | u64::from(slot.load(Relaxed)))
        });
        let channel = PruningChannel::Slots(2 * COPIED_WORD_COUNT * index, table.get_findings());
        send_words(environment, receivers, channel, &Vec::from_iter(pairs));
    }
}

pub fn receive_batch<S: NodeSpace>(
    worker: &mut Worker<S>,
    round: Round<S>,
    channel: PruningChannel,
    bytes: &[u8],
) -> Result {
    let (table, create_error) = (get_table(round.graph)?, || {
        create_internal_error("a batch of the pruning is malformed")
    });
    let (words, []) = bytes.as_chunks::<8>() else {
        return Err(create_error());
    };
    for (chunk_index, words) in words.chunks(PREFETCH_COUNT).enumerate() {
        let words = words.iter().map(|&word| u64::from_le_bytes(word));
        let messages = words.clone().map(Fingerprint::split_message);
        if !matches!(channel, PruningChannel::Slots(..)) {
            table.prefetch_slots(messages.clone().map(|message| message.0));
        }
        match channel {
            PruningChannel::States => {
                insert_fingerprints(worker, round, table, messages.map(|it| it.0))
            }
            PruningChannel::Facts(findings) => {
                table.add_findings(findings);
                for (fingerprint, facts) in messages {
                    // The order of the insertions, which differs between members, decides what is ambiguous.
                    let (slot, old_facts) = table.find_state(fingerprint)?;
                    if old_facts != AMBIGUOUS {
                        table.store_facts(slot, facts);
                    }
                }
            }
            PruningChannel::Slots(first_slot, findings) => {
                table.add_findings(findings);
                let slots = table
                    .slots
                    .get(first_slot + 2 * PREFETCH_COUNT * chunk_index..)
                    .ok_or_else(create_error)?;
                let contents = words.flat_map(|word| [word as u32, (word >> 32) as u32]);
                (slots.iter().zip(contents))
                    .for_each(|(slot, content)| slot.store(content, Relaxed));
            }
        }
    }
    Ok(())
}
