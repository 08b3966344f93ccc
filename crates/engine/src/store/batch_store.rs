//! The batches of other members that wait for the next round, in memory or on disk.
//!
//! The network delivers them, so storing one never waits for the disk: a thread of its own spills.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Storage;
use super::directory::Importance;
use super::memory::{MemoryAccount, Pressure, describe_spill_error};
use super::record_file::RecordFile;
use crate::EngineError;

/// Inserting this much takes a few milliseconds, by which it can delay a stolen chunk.
const MAX_EARLY_BYTES: usize = 64 << 10;

/// The batches that were sent in one round.
pub struct RoundBatches {
    resident: Mutex<(Vec<Vec<u8>>, MemoryAccount)>,
    /// Locked while a batch moves from memory to the file.
    spilled: Mutex<(Vec<u64>, Option<RecordFile>)>,
}

impl RoundBatches {
    fn pop_resident_batch(&self) -> Option<Vec<u8>> {
        let (batches, memory) = &mut *self.resident.lock();
        let batch = batches.pop()?;
        memory.set_bytes(memory.get_bytes() - batch.capacity());
        Some(batch)
    }

    fn push_resident_batch(&self, batch: Vec<u8>) {
        let (batches, memory) = &mut *self.resident.lock();
        memory.set_bytes(memory.get_bytes() + batch.capacity());
        batches.push(batch);
    }

    pub fn count_batches(&self) -> usize {
        let spilled = self.spilled.lock();
        spilled.0.len() + self.resident.lock().0.len()
    }

    pub fn pop_batch(&self) -> io::Result<Option<Vec<u8>>> {
        let (offsets, file) = &mut *self.spilled.lock();
        if let Some(batch) = self.pop_resident_batch() {
            return Ok(Some(batch));
        }
        let (Some(mut offset), Some(file)) = (offsets.pop(), file) else {
            return Ok(None);
        };
        let batch = file.read_record(&mut offset);
        // Otherwise the thread that spills could delete the file at any later time.
        if offsets.is_empty() {
            file.remove();
        }
        batch.map(Some)
    }

    /// Returns whether there was a batch to spill. After an error it stays in memory.
    fn spill_batch(&self) -> io::Result<bool> {
        let (offsets, Some(file)) = &mut *self.spilled.lock() else {
            return Ok(false);
        };
        let Some(batch) = self.pop_resident_batch() else {
            return Ok(false);
        };
        let offset = file.append_record(&batch, Importance::Required);
        offsets.push(offset.inspect_err(|_| self.push_resident_batch(batch))?);
        Ok(true)
    }
}

impl Drop for RoundBatches {
    fn drop(&mut self) {
        self.spilled
            .get_mut()
            .1
            .iter_mut()
            .for_each(RecordFile::remove);
    }
}

pub struct BatchStore {
    storage: Storage,
    rounds: Mutex<BTreeMap<u64, Arc<RoundBatches>>>,
    is_spilling: AtomicBool,
}

impl BatchStore {
    pub fn new(storage: Storage) -> Arc<Self> {
        Arc::new(Self {
            storage,
            rounds: Mutex::default(),
            is_spilling: AtomicBool::new(false),
        })
    }

    pub fn push_batch(self: &Arc<Self>, round: u64, batch: Vec<u8>) {
        let create_batches = || {
            // The thread that spills may outlive an epoch, whose round numbers the next one reuses.
            let name = format!("{round}-{:08x}.batches", fastrand::u32(..));
            Arc::new(RoundBatches {
                resident: Mutex::new((Vec::new(), MemoryAccount::new(&self.storage.budget))),
                spilled: Mutex::new((Vec::new(), self.storage.create_temporary_file(&name))),
            })
        };
        (self
            .rounds
            .lock()
            .entry(round)
            .or_insert_with(create_batches))
        .push_resident_batch(batch);
        if self.storage.budget.get_pressure() == Pressure::Inboxes
            && !self.is_spilling.swap(true, Relaxed)
        {
            let store = Arc::clone(self);
            std::thread::spawn(move || {
                // The computing thread reports a failure, when it spills before the next round.
                let is_healthy = store.spill_if_over_budget().is_ok();
                store.is_spilling.store(!is_healthy, Relaxed);
            });
        }
    }

    pub fn spill_if_over_budget(&self) -> Result<(), EngineError> {
        let rounds = Vec::from_iter(self.rounds.lock().values().cloned());
        for batches in rounds {
            while self.storage.budget.get_pressure() == Pressure::Inboxes
                && batches.spill_batch().map_err(describe_spill_error)?
            {}
        }
        Ok(())
    }

    /// Removes and returns some batches of the open `round`.
    pub fn take_early_batches(&self, round: u64) -> Vec<Vec<u8>> {
        let source = self.rounds.lock().get(&round).cloned();
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_EARLY_BYTES
            && let Some(batch) = source.as_ref().and_then(|it| it.pop_resident_batch())
        {
            byte_count += batch.len();
            batches.push(batch);
        }
        batches
    }

    /// Removes and returns the batches of the rounds before `round`.
    pub fn take_batches_before(&self, round: u64) -> Vec<Arc<RoundBatches>> {
        let mut rounds = self.rounds.lock();
        let later = rounds.split_off(&round);
        std::mem::replace(&mut *rounds, later)
            .into_values()
            .collect()
    }
}
