//! The runs that wait for a shard's next round.

use std::io;
use std::sync::Arc;

use super::memory::{MemoryBudget, Pressure, describe_spill_error};
use super::record_file::RecordFile;
use crate::EngineError;

pub struct Inbox {
    buffers: Vec<Vec<u64>>,
    spill_file: Option<RecordFile>,
    budget: Arc<MemoryBudget>,
    accounted_bytes: usize,
    /// The size of all buffers, spilled ones included.
    pub word_count: usize,
}

impl Inbox {
    pub fn new(spill_file: Option<RecordFile>, budget: Arc<MemoryBudget>) -> Self {
        Self {
            buffers: Vec::new(),
            spill_file,
            budget,
            accounted_bytes: 0,
            word_count: 0,
        }
    }

    pub fn push_buffer(&mut self, buffer: Vec<u64>) -> Result<(), EngineError> {
        self.word_count += buffer.len();
        let bytes = self.accounted_bytes + 8 * buffer.capacity();
        self.budget.update_usage(&mut self.accounted_bytes, bytes);
        self.buffers.push(buffer);
        if self.budget.get_pressure()? == Pressure::Inboxes
            && let Some(file) = &mut self.spill_file
        {
            for buffer in self.buffers.drain(..) {
                file.append_record(&buffer).map_err(describe_spill_error)?;
            }
            self.budget.update_usage(&mut self.accounted_bytes, 0);
        }
        Ok(())
    }

    /// Removes and returns all buffers.
    pub fn take_buffers(&mut self) -> io::Result<Vec<Vec<u64>>> {
        let mut offset = 0;
        while let Some(file) = self.spill_file.as_ref().filter(|file| offset < file.length) {
            self.buffers.push(file.read_record(&mut offset)?);
        }
        let buffers = std::mem::take(&mut self.buffers);
        self.clear();
        Ok(buffers)
    }

    pub fn clear(&mut self) {
        self.buffers.clear();
        self.word_count = 0;
        self.spill_file.iter_mut().for_each(RecordFile::remove);
        self.budget.update_usage(&mut self.accounted_bytes, 0);
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.clear();
    }
}
