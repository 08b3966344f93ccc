//! Buffers that wait for the next round, in memory or on disk: a shard's runs, or a member's
//! undecoded batches.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use bytemuck::Pod;

use super::memory::{MemoryBudget, Pressure, describe_spill_error};
use super::record_file::RecordFile;
use crate::EngineError;

pub struct Inbox<T: Pod = u64> {
    buffers: Vec<Vec<T>>,
    spill_file: Option<RecordFile>,
    spilled_offsets: Vec<u64>,
    budget: Arc<MemoryBudget>,
    accounted_bytes: usize,
    /// The total length of all buffers, spilled ones included.
    pub word_count: usize,
}

impl<T: Pod> Inbox<T> {
    pub fn new(spill_file: Option<RecordFile>, budget: Arc<MemoryBudget>) -> Self {
        Self {
            buffers: Vec::new(),
            spill_file,
            spilled_offsets: Vec::new(),
            budget,
            accounted_bytes: 0,
            word_count: 0,
        }
    }

    pub fn push_buffer(&mut self, buffer: Vec<T>) -> Result<(), EngineError> {
        self.word_count += buffer.len();
        let bytes = self.accounted_bytes + size_of::<T>() * buffer.capacity();
        self.budget.update_usage(&mut self.accounted_bytes, bytes);
        self.buffers.push(buffer);
        if self.budget.get_pressure()? == Pressure::Inboxes
            && let Some(file) = &mut self.spill_file
        {
            for buffer in self.buffers.drain(..) {
                let offset = file.append_record(&buffer).map_err(describe_spill_error)?;
                self.spilled_offsets.push(offset);
            }
            self.budget.update_usage(&mut self.accounted_bytes, 0);
        }
        Ok(())
    }

    pub fn count_buffers(&self) -> usize {
        self.spilled_offsets.len() + self.buffers.len()
    }

    /// Returns the buffer with `index` below [`Self::count_buffers`].
    pub fn read_buffer(&self, index: usize) -> io::Result<Cow<'_, [T]>> {
        Ok(match (self.spilled_offsets.get(index), &self.spill_file) {
            (Some(offset), Some(file)) => file.read_record(&mut offset.clone())?.into(),
            _ => (&self.buffers[index - self.spilled_offsets.len()]).into(),
        })
    }

    /// Removes and returns all buffers.
    pub fn take_buffers(&mut self) -> io::Result<Vec<Vec<T>>> {
        for index in 0..self.spilled_offsets.len() {
            self.buffers.push(self.read_buffer(index)?.into_owned());
        }
        let buffers = std::mem::take(&mut self.buffers);
        self.clear();
        Ok(buffers)
    }

    pub fn clear(&mut self) {
        self.buffers.clear();
        self.spilled_offsets.clear();
        self.word_count = 0;
        self.spill_file.iter_mut().for_each(RecordFile::remove);
        self.budget.update_usage(&mut self.accounted_bytes, 0);
    }
}

impl<T: Pod> Drop for Inbox<T> {
    fn drop(&mut self) {
        self.clear();
    }
}
