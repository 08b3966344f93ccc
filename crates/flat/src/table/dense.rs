//! A set of records as one bit per possible key. Similar keys then share a cache line, and the set
//! never grows.

use std::ops::ControlFlow;

use super::records::{RecordBatch, RecordSet, RecordShape, SCAN_BATCH_WORDS};
use crate::hash::Mixer;

/// A set becomes dense once that takes at most this many bits per record.
const MAX_BITS_PER_RECORD: u128 = 64;

pub struct DenseSet {
    mixer: Mixer,
    words: Vec<u64>,
    record_count: usize,
}

impl DenseSet {
    pub fn is_suitable(shape: RecordShape, record_count: usize) -> bool {
        shape.tail_bytes == 0
            && 1 << shape.mixer.width <= MAX_BITS_PER_RECORD * record_count as u128
    }

    pub fn new(shape: RecordShape) -> Self {
        Self {
            mixer: shape.mixer,
            words: vec![0; 1 << (shape.mixer.width - 6)],
            record_count: 0,
        }
    }

    /// Returns the word that holds the bit of `record`, and the mask of that bit.
    #[inline(always)]
    fn find_bit(&mut self, record: u64) -> (&mut u64, u64) {
        let key = self.mixer.unmix_value(record);
        (&mut self.words[key as usize / 64], 1 << (key % 64))
    }
}

impl RecordSet for DenseSet {
    fn get_record_count(&self) -> usize {
        self.record_count
    }

    fn get_used_bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }

    fn insert_records(&mut self, batch: &mut RecordBatch, new_rows: &mut Vec<u32>) {
        let mut new_count = 0;
        for (index, &record) in batch.words.iter().enumerate() {
            let (word, mask) = self.find_bit(record);
            batch.rows[new_count] = batch.rows[index];
            new_count += usize::from(*word & mask == 0);
            *word |= mask;
        }
        new_rows.extend(&batch.rows[..new_count]);
        self.record_count += new_count;
    }

    fn append_records(&mut self, records: &[u64]) {
        for &record in records {
            let (word, mask) = self.find_bit(record);
            *word |= mask;
        }
        self.record_count += records.len();
    }

    fn remove_record(&mut self, record: &mut [u64]) -> bool {
        let (word, mask) = self.find_bit(record[0]);
        let is_present = *word & mask != 0;
        *word &= !mask;
        self.record_count -= usize::from(is_present);
        is_present
    }

    fn try_visit_records(
        &self,
        visit: &mut dyn FnMut(&mut [u64]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut records = Vec::new();
        for (index, &word) in self.words.iter().enumerate() {
            let keys = fleetcheck_model::iterate_bits(word).map(|bit| (64 * index + bit) as u64);
            records.extend(keys.map(|key| self.mixer.mix_value(key)));
            if records.len() >= SCAN_BATCH_WORDS || index + 1 == self.words.len() {
                visit(&mut records)?;
                records.clear();
            }
        }
        ControlFlow::Continue(())
    }
}
