//! Lets a thread expand the states that it has inserted, in the order in which it generated them.
//!
//! The history of a level is in the order of its shards, so a task of it has unrelated states, and every
//! thread of a memoizing model would evaluate everything. A thread's *frontier* is a second copy of its new
//! entries. The frontiers replace the history only if they hold the whole level. See `journal/design/thread-scaling.md`.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::space::StateSpace;
use crate::store::chunk::{ChunkSlice, ChunkSource};
use crate::store::memory::MemoryAccount;

const TASK_LENGTH: usize = 256;
/// The order is restored, which needs all buffers to be flushed, after this many successors.
const MAX_RUN_LENGTH: usize = 1 << 16;
/// The same while the flush would wait for a busy shard.
const MAX_DEFERRED_RUN_LENGTH: usize = 1 << 19;

pub struct Frontier {
    pub level: u32,
    /// By local shard, the position in the current run of each successor in the router's buffer.
    positions: Vec<Vec<u32>>,
    /// By position, 1 plus the index into `entries`, or 0 if the successor was not new.
    entry_numbers: Vec<u32>,
    entries: Vec<u64>,
    pub tasks: Vec<ChunkSlice>,
    packed_bytes: usize,
    memory: MemoryAccount,
}

impl Frontier {
    pub fn new(level: u32, shard_count: usize, memory: MemoryAccount) -> Self {
        Self {
            level,
            positions: vec![Vec::new(); shard_count],
            entry_numbers: Vec::new(),
            entries: Vec::new(),
            tasks: Vec::new(),
            packed_bytes: 0,
            memory,
        }
    }

    /// Records successors that are queued for the local shards with `shard_indexes`.
    pub fn record_successors(&mut self, shard_indexes: &[u32]) {
        let start = self.entry_numbers.len();
        for (&shard, position) in shard_indexes.iter().zip(start as u32..) {
            self.positions[shard as usize].push(position);
        }
        self.entry_numbers.resize(start + shard_indexes.len(), 0);
    }

    /// Records that of the queued `rows` of a shard, those with the indexes `new_rows` were new.
    pub fn record_insertion(&mut self, shard_index: usize, rows: &[u64], new_rows: &[u32]) {
        let positions = &mut self.positions[shard_index];
        let rows = fleetcheck_flat::Rows::new(rows, rows.len() / positions.len());
        let first_number = (self.entries.len() / rows.stride) as u32 + 1;
        for (&row, number) in new_rows.iter().zip(first_number..) {
            self.entry_numbers[positions[row as usize] as usize] = number;
        }
        rows.gather_rows(new_rows, &mut self.entries);
        positions.clear();
    }

    pub fn is_run_full(&self, has_busy_shard: bool) -> bool {
        self.entry_numbers.len()
            >= match has_busy_shard {
                true => MAX_DEFERRED_RUN_LENGTH,
                false => MAX_RUN_LENGTH,
            }
    }

    /// Turns the new entries into tasks. No successor may be queued.
    pub fn finish_run<S: StateSpace>(&mut self, space: &S, context: &mut S::Context) {
        self.entry_numbers.retain_mut(|number| {
            *number = number.wrapping_sub(1);
            *number != u32::MAX
        });
        let rows = fleetcheck_flat::Rows::new(&self.entries[..], space.get_entry_length());
        let mut entries = Vec::new();
        for indexes in self.entry_numbers.chunks(TASK_LENGTH) {
            entries.clear();
            rows.gather_rows(indexes, &mut entries);
            let packed = space.pack_entries(context, &entries);
            self.packed_bytes += size_of_val(&*packed);
            self.tasks.push(ChunkSlice {
                source: ChunkSource::Packed(packed.into()),
                range: 0..indexes.len(),
            });
        }
        self.entry_numbers.clear();
        self.entries.clear();
        (self.memory).set_bytes(self.packed_bytes + 8 * self.entries.capacity());
    }
}

/// One queue of tasks per thread.
pub struct TaskQueues<T>(Vec<Mutex<VecDeque<T>>>);

impl<T> TaskQueues<T> {
    pub fn new(lists: impl Iterator<Item = Vec<T>>) -> Self {
        Self(lists.map(|tasks| Mutex::new(tasks.into())).collect())
    }

    /// Returns the next task of a thread. If it has none, it takes the second half of the longest queue.
    pub fn pop_task(&self, thread_index: usize) -> Option<T> {
        loop {
            if let Some(task) = self.0[thread_index].lock().pop_front() {
                return Some(task);
            }
            let queues = self.0.iter().map(|queue| (queue.lock().len(), queue));
            let (1.., longest) = queues.max_by_key(|&(length, _)| length)? else {
                return None;
            };
            let mut longest = longest.lock();
            let middle = longest.len() / 2;
            let stolen = longest.split_off(middle);
            drop(longest);
            *self.0[thread_index].lock() = stolen;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_runs_its_own_tasks_and_then_halves_of_the_longest_queue() {
        let queues = TaskQueues::new([vec![0, 1], vec![2, 3, 4, 5], vec![6]].into_iter());
        let tasks = Vec::from_iter((0..4).map_while(|_| queues.pop_task(0)));
        assert_eq!(tasks, [0, 1, 4, 5]);
        let tasks = Vec::from_iter(std::iter::from_fn(|| queues.pop_task(1)));
        assert_eq!(tasks, [2, 3, 6]);
    }
}
