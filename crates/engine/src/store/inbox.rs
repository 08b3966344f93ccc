//! Messages that wait at a shard for the next round, in memory or on disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytemuck::{cast_slice, pod_collect_to_vec};
use serde::{Deserialize, Serialize};

use super::directory::Importance;
use super::memory::{MemoryAccount, MemoryBudget, Pressure, describe_spill_error};
use super::record_file::RecordFile;
use crate::error::RoundResult;
use crate::space::StateSpace;

/// The meaning of a message, which is one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Channel {
    /// A successor for this level. It waits only if its shard cannot insert it at once.
    Successors(u32),
    /// An entry of this level of a shard that moves.
    Transfers(u32),
}

#[derive(Default)]
struct Queue {
    /// The entries of the block that is being filled.
    entries: Vec<u64>,
    /// Packed blocks, each with its entry count.
    blocks: Vec<(Box<[u64]>, usize)>,
    /// The offset and the entry count of each spilled block.
    spilled_blocks: Vec<(u64, usize)>,
}

pub struct Inbox {
    queues: BTreeMap<Channel, Queue>,
    spill_file: Option<RecordFile>,
    memory: MemoryAccount,
}

impl Inbox {
    pub fn new(spill_file: Option<RecordFile>, budget: &Arc<MemoryBudget>) -> Self {
        Self {
            queues: BTreeMap::new(),
            spill_file,
            memory: MemoryAccount::new(budget),
        }
    }

    pub fn push_buffer<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        channel: Channel,
        entries: &[u64],
    ) -> RoundResult {
        let (queue, memory) = (self.queues.entry(channel).or_default(), &mut self.memory);
        let block_bytes = memory.budget.get_block_bytes();
        let other_bytes = memory.get_bytes() - 8 * queue.entries.capacity();
        queue.entries.extend_from_slice(entries);
        memory.set_bytes(other_bytes + 8 * queue.entries.capacity());
        if 8 * (queue.entries.len() + entries.len()) as u64 <= block_bytes {
            return Ok(());
        }
        let entry_count = queue.entries.len() / space.get_entry_length();
        let is_full = memory.budget.update_pressure()? == Pressure::Inboxes;
        if let Some(file) = self.spill_file.as_mut().filter(|_| is_full) {
            let mut bytes = Vec::new();
            match S::CAN_SPILL_PACKED {
                true => bytes.extend(cast_slice(&space.pack_entries(context, &queue.entries))),
                false => space.encode_entries(context, &queue.entries, &mut bytes)?,
            }
            let offset = file.append_record(&bytes, Importance::Required);
            (queue.spilled_blocks).push((offset.map_err(describe_spill_error)?, entry_count));
        } else {
            let packed = space.pack_entries(context, &queue.entries);
            memory.set_bytes(memory.get_bytes() + size_of_val(&*packed));
            queue.blocks.push((packed, entry_count));
        }
        queue.entries.clear();
        Ok(())
    }

    /// Returns the least channel that has had messages since it was last emptied.
    pub fn get_first_channel(&self) -> Option<Channel> {
        self.queues.keys().next().copied()
    }

    /// Removes and returns any buffer of `channel`.
    pub fn pop_buffer<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        channel: Channel,
    ) -> RoundResult<Option<Vec<u64>>> {
        let Some(queue) = self.queues.get_mut(&channel) else {
            return Ok(None);
        };
        let (memory, mut entries) = (&mut self.memory, std::mem::take(&mut queue.entries));
        memory.set_bytes(memory.get_bytes() - 8 * entries.capacity());
        if !entries.is_empty() {
            return Ok(Some(entries));
        }
        if let Some((packed, entry_count)) = queue.blocks.pop() {
            memory.set_bytes(memory.get_bytes() - size_of_val(&*packed));
            space.unpack_entries(context, &packed, 0..entry_count, &mut entries);
            return Ok(Some(entries));
        }
        if let Some(((mut offset, entry_count), file)) =
            queue.spilled_blocks.pop().zip(self.spill_file.as_ref())
        {
            let bytes = file.read_record(&mut offset)?;
            if S::CAN_SPILL_PACKED {
                let packed = pod_collect_to_vec(&bytes);
                space.unpack_entries(context, &packed, 0..entry_count, &mut entries);
            } else {
                space.decode_entries(context, &bytes, &mut entries)?;
            }
            return Ok(Some(entries));
        }
        self.queues.remove(&channel);
        if self.queues.is_empty() {
            self.clear();
        }
        Ok(None)
    }

    /// Appends the sets of the entries in memory.
    pub fn list_sets<S: StateSpace>(
        &self,
        space: &S,
        context: &mut S::Context,
        sets: &mut Vec<S::Set>,
    ) {
        for queue in self.queues.values() {
            let mut entries = queue.entries.clone();
            for (packed, entry_count) in &queue.blocks {
                space.unpack_entries(context, packed, 0..*entry_count, &mut entries);
            }
            let entries = entries.chunks_exact(space.get_entry_length());
            sets.extend(entries.map(|entry| space.get_set(entry)));
        }
    }

    pub fn clear(&mut self) {
        self.queues.clear();
        self.spill_file.iter_mut().for_each(RecordFile::remove);
        self.memory.set_bytes(0);
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.clear();
    }
}
