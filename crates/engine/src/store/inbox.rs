//! Messages that wait at a shard for the next round, in memory or on disk.

use std::collections::BTreeMap;
use std::sync::Arc;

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

/// Buffers of entries, and the offsets of those that are spilled.
#[derive(Default)]
struct Queue {
    buffers: Vec<Vec<u64>>,
    offsets: Vec<u64>,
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
        let queue = self.queues.entry(channel).or_default();
        queue.buffers.push(entries.to_vec());
        self.memory
            .set_bytes(self.memory.get_bytes() + size_of_val(entries));
        if self.memory.budget.update_pressure()? == Pressure::Inboxes
            && let Some(file) = &mut self.spill_file
        {
            for buffer in queue.buffers.drain(..) {
                let mut bytes = Vec::new();
                space.encode_entries(context, &buffer, &mut bytes)?;
                let offset = file.append_record(&bytes, Importance::Required);
                queue.offsets.push(offset.map_err(describe_spill_error)?);
                self.memory
                    .set_bytes(self.memory.get_bytes() - 8 * buffer.len());
            }
        }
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
        if let Some(buffer) = queue.buffers.pop() {
            self.memory
                .set_bytes(self.memory.get_bytes() - 8 * buffer.len());
            return Ok(Some(buffer));
        }
        if let (Some(mut offset), Some(file)) = (queue.offsets.pop(), &self.spill_file) {
            let mut entries = Vec::new();
            space.decode_entries(context, &file.read_record(&mut offset)?, &mut entries)?;
            return Ok(Some(entries));
        }
        self.queues.remove(&channel);
        if self.queues.is_empty() {
            self.clear();
        }
        Ok(None)
    }

    pub fn iterate_buffers(&self) -> impl Iterator<Item = &Vec<u64>> {
        self.queues.values().flat_map(|queue| &queue.buffers)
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
