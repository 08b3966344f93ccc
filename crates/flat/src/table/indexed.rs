//! A set of long records: a list of them, and a hash index with linear probing. Growth moves only
//! the index, and recent records, which have the most duplicates, are adjacent.

use std::ops::ControlFlow;

use super::records::{RecordBatch, RecordSet, RecordShape, SCAN_BATCH_WORDS};
use crate::processor::prefetch_element;
use crate::slots::{HASH_MASK, find_slot, get_home, reserve_slots};

const BLOCK_LENGTH: usize = 256;
const MAX_LOAD_PERCENT: usize = 75;

pub struct IndexedSet {
    length: usize,
    record_count: usize,
    blocks: Vec<Vec<u64>>,
    slots: Vec<u64>,
}

impl IndexedSet {
    pub fn new(shape: RecordShape, capacity: usize) -> Self {
        let mut set = Self {
            length: shape.get_length(),
            record_count: 0,
            blocks: Vec::new(),
            slots: vec![0; 2],
        };
        set.reserve_records(capacity);
        set
    }

    #[inline(always)]
    fn get_record(&self, slot: u64) -> &[u64] {
        let index = slot as u32 as usize - 1;
        &self.blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH * self.length..][..self.length]
    }

    #[inline(always)]
    fn find_record(&self, record: &[u64]) -> usize {
        find_slot(&self.slots, record[0], |slot| {
            self.get_record(slot) == record
        })
    }

    fn reserve_records(&mut self, additional_count: usize) {
        let slot_count = (self.record_count + additional_count) * 100 / MAX_LOAD_PERCENT + 1;
        reserve_slots(&mut self.slots, slot_count);
    }

    /// Calls `on_new` with the index in `records` of each that was new.
    fn add_records(&mut self, records: &[u64], mut on_new: impl FnMut(usize)) {
        self.reserve_records(records.len() / self.length);
        let records = records.chunks_exact(self.length);
        (records.clone())
            .for_each(|record| prefetch_element(&self.slots, get_home(&self.slots, record[0])));
        // Candidates are loaded ahead only where the batch is long enough to hide their latency.
        for record in records.clone().filter(|_| records.len() > 2 * BLOCK_LENGTH) {
            let slot = self.slots[find_slot(&self.slots, record[0], |_| true)];
            if slot != 0 {
                prefetch_element(self.get_record(slot), self.length / 2);
            }
        }
        for (index, record) in records.enumerate() {
            let position = self.find_record(record);
            if self.slots[position] == 0 {
                if self.record_count == self.blocks.len() * BLOCK_LENGTH {
                    let capacity = self.record_count.min(BLOCK_LENGTH) * self.length;
                    self.blocks.push(Vec::with_capacity(capacity));
                }
                self.blocks[self.record_count / BLOCK_LENGTH].extend_from_slice(record);
                self.record_count += 1;
                self.slots[position] = record[0] & HASH_MASK | self.record_count as u64;
                on_new(index);
            }
        }
    }

    /// Empties the slot at `hole`, and moves back the later ones that it separated from their homes.
    fn clear_slot(&mut self, mut hole: usize) {
        let (mask, mut position) = (self.slots.len() - 1, hole);
        loop {
            position = (position + 1) & mask;
            let slot = self.slots[position];
            if slot == 0 {
                return self.slots[hole] = 0;
            } else if position.wrapping_sub(get_home(&self.slots, slot)) & mask
                >= position.wrapping_sub(hole) & mask
            {
                self.slots[std::mem::replace(&mut hole, position)] = slot;
            }
        }
    }
}

impl RecordSet for IndexedSet {
    fn get_record_count(&self) -> usize {
        self.record_count
    }

    fn get_used_bytes(&self) -> usize {
        8 * (self.slots.len() + self.record_count * self.length)
    }

    fn insert_records(&mut self, batch: &mut RecordBatch, new_rows: &mut Vec<u32>) {
        self.add_records(&batch.words, |index| new_rows.push(batch.rows[index]));
    }

    fn append_records(&mut self, records: &[u64]) {
        self.add_records(records, drop);
    }

    /// The last record of the list takes the index of the removed one.
    fn remove_record(&mut self, record: &mut [u64]) -> bool {
        let position = self.find_record(record);
        let Some(index) = (self.slots[position] as u32 as usize).checked_sub(1) else {
            return false;
        };
        record.copy_from_slice(self.get_record(self.record_count as u64));
        let last_position = self.find_record(record);
        self.slots[last_position] = record[0] & HASH_MASK | (index as u64 + 1);
        self.blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH * self.length..][..self.length]
            .copy_from_slice(record);
        self.clear_slot(position);
        self.record_count -= 1;
        self.blocks[self.record_count / BLOCK_LENGTH]
            .truncate(self.record_count % BLOCK_LENGTH * self.length);
        self.blocks
            .truncate(self.record_count.div_ceil(BLOCK_LENGTH));
        true
    }

    fn try_visit_records(
        &self,
        visit: &mut dyn FnMut(&mut [u64]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut copy = Vec::new();
        for records in (self.blocks.iter())
            .flat_map(|block| block.chunks(SCAN_BATCH_WORDS.next_multiple_of(self.length)))
        {
            records.clone_into(&mut copy);
            visit(&mut copy)?;
        }
        ControlFlow::Continue(())
    }

    fn drain_records(self: Box<Self>, visit: &mut dyn FnMut(&mut [u64])) {
        drop(self.slots);
        let batch_length = SCAN_BATCH_WORDS.next_multiple_of(self.length);
        for mut block in self.blocks {
            block.chunks_mut(batch_length).for_each(&mut *visit);
        }
    }
}
