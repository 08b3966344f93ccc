//! The visited set of a shard that is too large to be loaded at once.
//!
//! It is divided by the hashes of its states. Entries wait in a queue per partition, and then one
//! partition at a time is loaded. So memory depends on the size of neither the shard nor its level.

use std::sync::Arc;

use super::directory::Importance;
use super::inbox::{Channel, Inbox};
use super::memory::{MemoryBudget, describe_spill_error};
use super::record_file::RecordFile;
use crate::error::RoundResult;
use crate::space::StateSpace;

/// A queue holds the entries of one operation, so its channel has no meaning.
const CHANNEL: Channel = Channel::Successors(0);

struct Partition {
    /// Has the table, unless that is empty.
    file: RecordFile,
    queue: Inbox,
}

/// Their number is a power of two. No table has an open level.
pub struct Partitions(Vec<Partition>);

impl Partitions {
    /// Creates at least `min_count` empty partitions, whose files are named after `table_file`.
    pub fn new(min_count: u64, table_file: &RecordFile, budget: &Arc<MemoryBudget>) -> Self {
        let create_partition = |index| Partition {
            file: table_file.create_sibling(&format!("-{index}")),
            queue: Inbox::new(
                Some(table_file.create_sibling(&format!("-{index}-queue"))),
                budget,
            ),
        };
        Self(
            (0..min_count.next_power_of_two())
                .map(create_partition)
                .collect(),
        )
    }

    pub fn get_count(&self) -> u64 {
        self.0.len() as u64
    }

    /// Adds each of `entries` to the queue of its partition.
    pub fn queue_entries<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        entries: &[u64],
    ) -> RoundResult {
        let (mut hashes, mut buffers) = (Vec::new(), vec![Vec::new(); self.0.len()]);
        space.hash_states(context, entries, &mut hashes);
        // The high bits of a hash select the shard.
        for (entry, hash) in entries.chunks_exact(space.get_entry_length()).zip(hashes) {
            buffers[hash as usize & (self.0.len() - 1)].extend_from_slice(entry);
        }
        for (partition, buffer) in self.0.iter_mut().zip(buffers) {
            if !buffer.is_empty() {
                (partition.queue).push_buffer(space, context, CHANNEL, &buffer)?;
            }
        }
        Ok(())
    }

    pub fn clear_queues(&mut self) {
        self.0
            .iter_mut()
            .for_each(|partition| partition.queue.clear());
    }

    /// Empties the queues. Calls `update` with the table of a partition and each buffer of its queue,
    /// and then `finish`, which must close any open level. An error invalidates the partitions.
    pub fn update_tables<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        update: impl Fn(&mut S::Context, &mut S::Table, &[u64]) -> RoundResult,
        mut finish: impl FnMut(&mut S::Context, &mut S::Table) -> RoundResult,
    ) -> RoundResult {
        for Partition { file, queue } in &mut self.0 {
            if queue.get_entry_count() == 0 {
                continue;
            }
            let mut table = read_table(space, context, file)?;
            while let Some(entries) = queue.pop_buffer(space, context, CHANNEL)? {
                space.get_compiled().check_abort()?;
                update(context, &mut table, &entries)?;
            }
            finish(context, &mut table)?;
            write_table(space, context, &table, file)?;
        }
        Ok(())
    }

    pub fn visit_tables<S: StateSpace>(
        &self,
        space: &S,
        context: &mut S::Context,
        mut visit: impl FnMut(&mut S::Context, &S::Table) -> RoundResult,
    ) -> RoundResult {
        for partition in &self.0 {
            let table = read_table(space, context, &partition.file)?;
            visit(context, &table)?;
        }
        Ok(())
    }

    pub fn has_lost_file(&self) -> bool {
        !self.0.iter().all(|partition| partition.file.is_present())
    }
}

impl Drop for Partition {
    fn drop(&mut self) {
        self.file.remove();
    }
}

/// Returns the table that [`write_table`] has stored in `file`, or else an empty one.
pub fn read_table<S: StateSpace>(
    space: &S,
    context: &mut S::Context,
    file: &RecordFile,
) -> RoundResult<S::Table> {
    match file.length {
        0 => Ok(space.create_table()),
        _ => space.decode_table(context, &file.read_record(&mut 0)?),
    }
}

/// Overwrites `file` with `table`, which has no open level.
pub fn write_table<S: StateSpace>(
    space: &S,
    context: &mut S::Context,
    table: &S::Table,
    file: &mut RecordFile,
) -> RoundResult {
    let bytes = space.encode_table(context, table)?;
    file.length = 0;
    (file.append_record(&bytes, Importance::Required)).map_err(describe_spill_error)?;
    Ok(())
}
