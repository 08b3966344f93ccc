//! The interface of a set of records.

use std::ops::ControlFlow;

use crate::hash::Mixer;

/// Scans deliver about this many words at a time.
pub const SCAN_BATCH_WORDS: usize = 512;

#[derive(Clone, Copy)]
pub struct RecordShape {
    pub mixer: Mixer,
    pub tail_bytes: usize,
}

impl RecordShape {
    /// Returns the length of a record in words.
    #[inline(always)]
    pub fn get_length(self) -> usize {
        1 + self.tail_bytes.div_ceil(8)
    }
}

#[derive(Default)]
pub struct RecordBatch {
    /// The concatenated records.
    pub words: Vec<u64>,
    /// Per record, the caller's index of it.
    pub rows: Vec<u32>,
}

pub trait RecordSet: Send {
    fn get_record_count(&self) -> usize;
    fn get_used_bytes(&self) -> usize;
    /// Appends to `new_rows` the row of each record that was new, and destroys `batch`.
    fn insert_records(&mut self, batch: &mut RecordBatch, new_rows: &mut Vec<u32>);
    /// Adds `records`, which are distinct and absent.
    fn append_records(&mut self, records: &[u64]);
    /// Returns whether `record` was present, and destroys it.
    fn remove_record(&mut self, record: &mut [u64]) -> bool;
    /// Calls `visit` on batches of records, which it may destroy.
    fn try_visit_records(
        &self,
        visit: &mut dyn FnMut(&mut [u64]) -> ControlFlow<()>,
    ) -> ControlFlow<()>;
    /// The same, for a visitor that never breaks.
    fn visit_records(&self, visit: &mut dyn FnMut(&mut [u64])) {
        let _ = self.try_visit_records(&mut |records| {
            visit(records);
            ControlFlow::Continue(())
        });
    }
    /// The same, but it may free each batch afterwards.
    fn drain_records(self: Box<Self>, visit: &mut dyn FnMut(&mut [u64])) {
        self.visit_records(visit);
    }
}
