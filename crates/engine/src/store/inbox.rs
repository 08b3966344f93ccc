//! The transferred entries that wait at a new shard for the next round, in memory or on disk.

use std::collections::BTreeMap;
use std::io;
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
    /// A successor for this level. Its shard inserts it at once.
    Successors(u32),
    /// An entry of this level of a shard that moves.
    Transfers(u32),
}

/// The memory of an open channel besides its entries.
const CHANNEL_BYTES: usize = 64;
/// While a shard is installed, this many blocks of later levels may be unpacked.
const MAX_UNPACKED_BLOCK_COUNT: usize = 16;

/// The channel and the number of consecutive entries of a block.
type Run = (Channel, usize);

/// The entries of one or several channels.
enum Block {
    Packed(Box<(Vec<Run>, Box<[u64]>)>),
    /// The offset of a record with the runs and the entries.
    Spilled(u64),
}

/// The channels of transfers must be emptied in ascending order, because they share blocks.
pub struct Inbox {
    /// The entries that are in no block.
    open_entries: BTreeMap<Channel, Vec<u64>>,
    open_bytes: usize,
    /// The key of a block is its least channel and its sequence number.
    blocks: BTreeMap<(Channel, u64), Block>,
    next_sequence: u64,
    packed_bytes: usize,
    spill_file: Option<RecordFile>,
    memory: MemoryAccount,
}

impl Inbox {
    pub fn new(spill_file: Option<RecordFile>, budget: &Arc<MemoryBudget>) -> Self {
        Self {
            open_entries: BTreeMap::new(),
            open_bytes: 0,
            blocks: BTreeMap::new(),
            next_sequence: 0,
            packed_bytes: 0,
            spill_file,
            memory: MemoryAccount::new(budget),
        }
    }

    fn account_memory(&mut self) {
        self.memory.set_bytes(self.open_bytes + self.packed_bytes);
    }

    fn append_open_entries(&mut self, channel: Channel, entries: &[u64]) {
        let open = self.open_entries.entry(channel).or_insert_with(|| {
            self.open_bytes += CHANNEL_BYTES;
            Vec::new()
        });
        self.open_bytes -= 8 * open.capacity();
        open.extend_from_slice(entries);
        self.open_bytes += 8 * open.capacity();
    }

    fn remove_open_entries(&mut self, channel: Channel) -> Option<Vec<u64>> {
        let entries = self.open_entries.remove(&channel)?;
        self.open_bytes -= CHANNEL_BYTES + 8 * entries.capacity();
        Some(entries)
    }

    pub fn push_buffer<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        channel: Channel,
        entries: &[u64],
    ) -> RoundResult {
        self.append_open_entries(channel, entries);
        if (self.open_bytes + size_of_val(entries)) as u64 > self.memory.budget.get_block_bytes() {
            self.create_blocks(space, context, 0)?;
        }
        self.account_memory();
        Ok(())
    }

    /// Moves the greatest open channels into blocks, until the others take at most `max_open_bytes`.
    fn create_blocks<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        max_open_bytes: usize,
    ) -> RoundResult {
        let block_bytes = self.memory.budget.get_block_bytes() as usize;
        while self.open_bytes > max_open_bytes {
            let (mut runs, mut entries, previous_bytes) = (Vec::new(), Vec::new(), self.open_bytes);
            while let Some(&channel) = self.open_entries.keys().next_back() {
                let run = self.remove_open_entries(channel).expect("it is open");
                runs.push((channel, run.len() / space.get_entry_length()));
                entries.extend(run);
                if previous_bytes - self.open_bytes > 2 * block_bytes {
                    break;
                }
            }
            self.push_block(space, context, runs, &entries)?;
        }
        Ok(())
    }

    /// `runs` describes `entries`, and descends by channel.
    fn push_block<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        runs: Vec<Run>,
        entries: &[u64],
    ) -> RoundResult {
        let &(least_channel, _) = runs.last().expect("a block has a run");
        let is_full = self.memory.budget.update_pressure()? == Pressure::Inboxes;
        let block = if let Some(file) = self.spill_file.as_mut().filter(|_| is_full) {
            let mut bytes = postcard::to_stdvec(&runs).expect("runs are serializable");
            match S::CAN_SPILL_PACKED {
                true => bytes.extend(cast_slice(&space.pack_entries(context, entries))),
                false => space.encode_entries(context, entries, &mut bytes)?,
            }
            let offset = file.append_record(&bytes, Importance::Required);
            Block::Spilled(offset.map_err(describe_spill_error)?)
        } else {
            let packed = space.pack_entries(context, entries);
            self.packed_bytes += size_of_val(&*runs) + size_of_val(&*packed);
            Block::Packed(Box::new((runs, packed)))
        };
        (self.blocks).insert((least_channel, self.next_sequence), block);
        self.next_sequence += 1;
        Ok(())
    }

    fn unpack_block<S: StateSpace>(
        &self,
        space: &S,
        context: &mut S::Context,
        block: &Block,
    ) -> RoundResult<(Vec<Run>, Vec<u64>)> {
        let mut offset = match block {
            Block::Packed(block) => {
                let (runs, packed) = &**block;
                return Ok((runs.clone(), unpack_runs(space, context, runs, packed)));
            }
            Block::Spilled(offset) => *offset,
        };
        let file = (self.spill_file.as_ref()).expect("a spilled block has a file");
        let record = file.read_record(&mut offset)?;
        let (runs, bytes): (Vec<Run>, _) =
            postcard::take_from_bytes(&record).map_err(io::Error::other)?;
        let mut entries = Vec::new();
        match S::CAN_SPILL_PACKED {
            true => entries = unpack_runs(space, context, &runs, &pod_collect_to_vec(bytes)),
            false => space.decode_entries(context, bytes, &mut entries)?,
        }
        Ok((runs, entries))
    }

    /// Returns the least channel that has messages.
    pub fn get_first_channel(&self) -> Option<Channel> {
        let block_channel = self.blocks.keys().next().map(|(channel, _)| channel);
        let channels = self.open_entries.keys().take(1).chain(block_channel);
        channels.min().copied()
    }

    /// Removes and returns any buffer of `channel`.
    pub fn pop_buffer<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        channel: Channel,
    ) -> RoundResult<Option<Vec<u64>>> {
        let mut buffer = self.remove_open_entries(channel);
        let keys = (channel, 0)..=(channel, u64::MAX);
        if buffer.is_none() {
            let Some((&key, block)) = self.blocks.range(keys).next() else {
                return Ok(None);
            };
            let (runs, mut entries) = self.unpack_block(space, context, block)?;
            if let Some(Block::Packed(block)) = self.blocks.remove(&key) {
                self.packed_bytes -= size_of_val(&*block.0) + size_of_val(&*block.1);
            }
            let mut start = 0;
            for &(later_channel, entry_count) in &runs[..runs.len() - 1] {
                let length = entry_count * space.get_entry_length();
                self.append_open_entries(later_channel, &entries[start..start + length]);
                start += length;
            }
            entries.drain(..start);
            buffer = Some(entries);
            let block_bytes = self.memory.budget.get_block_bytes() as usize;
            self.create_blocks(space, context, MAX_UNPACKED_BLOCK_COUNT * block_bytes)?;
        }
        match self.get_first_channel() {
            Some(_) => self.account_memory(),
            None => self.clear(),
        }
        Ok(buffer)
    }

    /// Appends the sets of the entries in memory.
    pub fn list_sets<S: StateSpace>(
        &self,
        space: &S,
        context: &mut S::Context,
        sets: &mut Vec<S::Set>,
    ) {
        let mut append_sets = |entries: &Vec<u64>| {
            let entries = entries.chunks_exact(space.get_entry_length());
            sets.extend(entries.map(|entry| space.get_set(entry)));
        };
        self.open_entries.values().for_each(&mut append_sets);
        for block in self.blocks.values() {
            if let Block::Packed(block) = block {
                append_sets(&unpack_runs(space, context, &block.0, &block.1));
            }
        }
    }

    pub fn clear(&mut self) {
        self.open_entries.clear();
        self.blocks.clear();
        (self.open_bytes, self.packed_bytes) = (0, 0);
        self.spill_file.iter_mut().for_each(RecordFile::remove);
        self.memory.set_bytes(0);
    }
}

fn unpack_runs<S: StateSpace>(
    space: &S,
    context: &mut S::Context,
    runs: &[Run],
    packed: &[u64],
) -> Vec<u64> {
    let (entry_count, mut entries) = (runs.iter().map(|run| run.1).sum(), Vec::new());
    space.unpack_entries(context, packed, 0..entry_count, &mut entries);
    entries
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.clear();
    }
}
