//! A member's shards.

mod checkpoint;
mod frontier;
mod groups;
mod history;
mod inbox;
mod leaf_set;
mod marks;
mod memory;
mod record_file;
mod runs;
mod sender_log;
mod shard;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

pub use checkpoint::{Checkpointer, Manifest};
pub use frontier::Frontier;
pub use groups::GroupTable;
pub use history::History;
pub use inbox::Inbox;
pub use marks::Marks;
pub use memory::{MemoryBudget, allow_huge_pages, get_resident_bytes};
pub use record_file::RunDirectory;
pub use runs::{Run, iterate_runs};
pub use sender_log::{Replay, SenderLog};
pub use shard::Shard;

use crate::space::Space;

/// A shard with everything that belongs to it on its owner.
pub struct OwnedShard {
    pub range: Range<u64>,
    /// The shard holds all its states of the levels below this. It may hold one more level, of a
    /// round that has not closed.
    pub level_count: AtomicU32,
    pub state_count: AtomicU64,
    pub states: Mutex<Shard>,
    /// One inbox is read in a round while the other is filled for the next.
    pub inboxes: [Mutex<Inbox>; 2],
    pub marks: Mutex<Marks>,
}

impl OwnedShard {
    /// Updates `state_count` from `states`, which the caller has locked.
    pub fn publish_state_count(&self, states: &Shard) {
        let state_count = states.history.get_total().count;
        self.state_count.store(state_count, Relaxed);
    }

    /// Empties the shard and deletes its files.
    pub fn clear(&self) {
        self.states.lock().clear();
        self.level_count.store(0, Relaxed);
        self.state_count.store(0, Relaxed);
    }
}

/// Creates everything that has a file or counts towards the memory budget.
#[derive(Clone)]
pub struct Storage {
    pub budget: Arc<MemoryBudget>,
    pub directory: Option<RunDirectory>,
}

impl Storage {
    fn get_temporary_file(&self, name: &str) -> Option<record_file::RecordFile> {
        Some(self.directory.as_ref()?.get_temporary_file(name))
    }

    pub fn create_sender_log(&self, space: &Space) -> SenderLog {
        let file = self.get_temporary_file("sent");
        SenderLog::new(file.filter(|_| !space.problem.tuning.no_sender_log))
    }

    /// Creates the inbox for the batches that other members send in `round`.
    pub fn create_batch_inbox(&self, round: u64) -> Inbox<u8> {
        let file = self.get_temporary_file(&format!("{round}.batches"));
        Inbox::new(file, Arc::clone(&self.budget))
    }

    pub fn create_shard(&self, space: &Arc<Space>, range: Range<u64>) -> Arc<OwnedShard> {
        let stem = format!("{:012x}-{:012x}", range.start, range.end);
        let get_file = |extension: &str| self.get_temporary_file(&format!("{stem}.{extension}"));
        let segment = (self.directory.as_ref())
            .map(|directory| directory.get_file(&format!("{stem}.segment"), space.generation));
        let states = Shard::new(
            Arc::clone(space),
            Arc::clone(&self.budget),
            segment,
            get_file("table"),
        );
        Arc::new(OwnedShard {
            level_count: AtomicU32::new(0),
            state_count: AtomicU64::new(0),
            states: Mutex::new(states),
            inboxes: ["inbox0", "inbox1"]
                .map(|name| Mutex::new(Inbox::new(get_file(name), Arc::clone(&self.budget)))),
            marks: Mutex::default(),
            range,
        })
    }
}

/// Reserves room with a growth factor of 1.25, so that little memory lies unused.
#[inline]
fn reserve_gradually<T>(vector: &mut Vec<T>, additional: usize) {
    if vector.capacity() - vector.len() < additional {
        vector.reserve_exact(additional.max(vector.len() / 4).max(64));
    }
}
