//! A set of short records in buckets. Those that find their bucket full go, rehashed, to a smaller set.

use std::ops::ControlFlow;

use super::buckets::Geometry;
use super::records::{RecordBatch, RecordSet, RecordShape, SCAN_BATCH_WORDS};
use crate::processor::prefetch_element;
use crate::specialize_constant;

const MAX_LOAD_PERCENT: usize = 85;
/// Below this many records, a set grows by a factor of 3 instead of 1.5.
const MAX_SMALL_COUNT: usize = 4096;
/// How many probes ahead a bucket is prefetched.
const PREFETCH_DISTANCE: usize = 32;

pub struct QuotientedSet {
    geometry: Geometry,
    bytes: Vec<u8>,
    offset: usize,
    /// Includes the records of `overflow`.
    record_count: usize,
    overflow: Option<Box<Self>>,
}

macro_rules! specialize_remainder {
    ($set:expr, $name:ident => $body:expr) => {
        specialize_constant!($set.geometry.remainder_bytes, $name in 1 | 2 | 3 | 4 | 5 | 6 | 7 => $body)
    };
}

impl QuotientedSet {
    pub fn new(shape: RecordShape, capacity: usize) -> Self {
        Self::from_geometry(Geometry::new(shape, capacity * 100 / MAX_LOAD_PERCENT + 1))
    }

    fn from_geometry(geometry: Geometry) -> Self {
        let (bytes, offset) = geometry.allocate_bytes();
        Self {
            geometry,
            bytes,
            offset,
            record_count: 0,
            overflow: None,
        }
    }

    /// Leaves in `batch` the rehashed records that belong to the overflow.
    fn probe_short_records<const REMAINDER: usize>(
        &mut self,
        batch: &mut RecordBatch,
        new_rows: &mut Vec<u32>,
    ) {
        let (geometry, bytes) = (
            self.geometry.specialize::<REMAINDER>(),
            &mut self.bytes[self.offset..],
        );
        let (hashes, first) = (&mut batch.words[..], new_rows.len());
        let rows = &mut batch.rows[..hashes.len()];
        new_rows.resize(first + hashes.len(), 0);
        let (inserted, mut new_count, mut overflow_count) = (&mut new_rows[first..], 0, 0);
        for &hash in hashes.iter().take(PREFETCH_DISTANCE) {
            geometry.prefetch_bucket(bytes, geometry.find_bucket(hash));
        }
        for index in 0..hashes.len() {
            if let Some(&hash) = hashes.get(index + PREFETCH_DISTANCE) {
                geometry.prefetch_bucket(bytes, geometry.find_bucket(hash));
            }
            let hash = hashes[index];
            let is_new = (geometry.try_insert_hash::<REMAINDER>(bytes, hash)).or_else(|| {
                std::hint::cold_path();
                geometry.insert_record::<REMAINDER>(bytes, &[hash])
            });
            if let Some(is_new) = is_new {
                inserted[new_count] = rows[index];
                new_count += usize::from(is_new);
            } else {
                (hashes[overflow_count], rows[overflow_count]) =
                    (geometry.shape.mixer.mix_value(!hash), rows[index]);
                overflow_count += 1;
            }
        }
        new_rows.truncate(first + new_count);
        batch.words.truncate(overflow_count);
        batch.rows.truncate(overflow_count);
    }

    /// The same for records with a tail, whose slot may lie in another cache line than their tag.
    fn probe_long_records<const REMAINDER: usize>(
        &mut self,
        batch: &mut RecordBatch,
        new_rows: &mut Vec<u32>,
    ) {
        let (geometry, bytes) = (self.geometry, &mut self.bytes[self.offset..]);
        let (length, words, rows) = (
            geometry.shape.get_length(),
            &mut batch.words[..],
            &mut batch.rows[..],
        );
        for record in words.chunks_exact(length) {
            geometry.prefetch_bucket(bytes, geometry.find_bucket(record[0]));
        }
        let find_candidate = |bytes: &[u8], hash| {
            let bucket = geometry.find_bucket(hash);
            let matches = geometry.match_tag(bytes, bucket, hash);
            // Without a match the candidate is the slot that the record will get.
            let slot = (matches | 1 << geometry.get_free_slot(bytes, bucket)).trailing_zeros();
            (bucket, slot as usize, matches != 0)
        };
        for record in words.chunks_exact(length) {
            let (bucket, slot, _) = find_candidate(bytes, record[0]);
            prefetch_element(
                bytes,
                geometry.locate_slot::<REMAINDER>(bucket, slot + 1) - 1,
            );
        }
        // Whether a record is a duplicate is unpredictable, so this pass drops most without a branch.
        let mut count = 0;
        for index in 0..rows.len() {
            let record = &words[index * length..][..length];
            let (bucket, slot, has_match) = find_candidate(bytes, record[0]);
            let is_duplicate =
                has_match & geometry.has_record::<REMAINDER>(bytes, bucket, slot, record);
            move_record(words, rows, length, index, count);
            count += usize::from(!is_duplicate);
        }
        let mut overflow_count = 0;
        for index in 0..count {
            let record = &mut words[index * length..][..length];
            if let Some(is_new) = geometry.insert_record::<REMAINDER>(bytes, record) {
                new_rows.extend(is_new.then_some(rows[index]));
            } else {
                record[0] = geometry.shape.mixer.mix_value(!record[0]);
                move_record(words, rows, length, index, overflow_count);
                overflow_count += 1;
            }
        }
        batch.words.truncate(overflow_count * length);
        batch.rows.truncate(overflow_count);
    }

    fn get_overflow(&mut self) -> &mut Self {
        self.overflow
            .get_or_insert_with(|| Box::new(Self::new(self.geometry.shape, 0)))
    }

    /// Buckets are in the order of their hashes, so growth reads and writes sequentially.
    fn reserve_records(&mut self, additional_count: usize) {
        let count = self.record_count + additional_count;
        if 100 * count > MAX_LOAD_PERCENT * self.geometry.get_slot_count() {
            // Tables fill at the same rate. A random phase keeps them from growing at the same time.
            let percent = match count {
                ..MAX_SMALL_COUNT => fastrand::usize(200..400),
                _ => 150,
            };
            let mut larger = Self::new(self.geometry.shape, count * percent / 100);
            self.visit_records(&mut |records| larger.append_records(records));
            *self = larger;
        }
    }
}

impl RecordSet for QuotientedSet {
    fn get_record_count(&self) -> usize {
        self.record_count
    }

    fn get_used_bytes(&self) -> usize {
        self.bytes.len() + self.overflow.as_ref().map_or(0, |set| set.get_used_bytes())
    }

    fn insert_records(&mut self, batch: &mut RecordBatch, new_rows: &mut Vec<u32>) {
        // Most records of a batch are duplicates, and the overflow takes any excess.
        self.reserve_records(batch.rows.len() / 2);
        let previous_count = new_rows.len();
        specialize_remainder!(self, REMAINDER => if self.geometry.shape.tail_bytes == 0 {
            self.probe_short_records::<REMAINDER>(batch, new_rows)
        } else {
            self.probe_long_records::<REMAINDER>(batch, new_rows)
        });
        if !batch.rows.is_empty() {
            self.get_overflow().insert_records(batch, new_rows);
        }
        self.record_count += new_rows.len() - previous_count;
    }

    fn append_records(&mut self, records: &[u64]) {
        let length = self.geometry.shape.get_length();
        self.reserve_records(records.len() / length);
        self.record_count += records.len() / length;
        let (geometry, bytes) = (self.geometry, &mut self.bytes[self.offset..]);
        let mut overflowing = Vec::new();
        specialize_remainder!(self, REMAINDER => match length {
            1 => push_records::<REMAINDER>(geometry.specialize::<REMAINDER>(), bytes, records, &mut overflowing),
            _ => push_records::<REMAINDER>(geometry, bytes, records, &mut overflowing),
        });
        if !overflowing.is_empty() {
            self.get_overflow().append_records(&overflowing);
        }
    }

    fn remove_record(&mut self, record: &mut [u64]) -> bool {
        let (geometry, bytes) = (self.geometry, &mut self.bytes[self.offset..]);
        let bucket = geometry.find_bucket(record[0]);
        let is_removed = specialize_remainder!(self, REMAINDER => {
            let slot = geometry.find_slot::<REMAINDER>(bytes, bucket, record);
            slot.map(|slot| geometry.remove_slot::<REMAINDER>(bytes, bucket, slot)).is_some()
        }) || self.overflow.as_mut().is_some_and(|overflow| {
            record[0] = geometry.shape.mixer.mix_value(!record[0]);
            overflow.remove_record(record)
        });
        self.record_count -= usize::from(is_removed);
        is_removed
    }

    fn try_visit_records(
        &self,
        visit: &mut dyn FnMut(&mut [u64]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let (geometry, bytes) = (self.geometry, &self.bytes[self.offset..]);
        let mut records = Vec::new();
        specialize_remainder!(self, REMAINDER => for bucket in 0..geometry.bucket_count {
            geometry.read_bucket::<REMAINDER>(bytes, bucket, &mut records);
            if records.len() >= SCAN_BATCH_WORDS || bucket + 1 == geometry.bucket_count {
                visit(&mut records)?;
                records.clear();
            }
        });
        if let Some(overflow) = &self.overflow {
            let RecordShape { mixer, .. } = geometry.shape;
            overflow.try_visit_records(&mut |records| {
                for record in records.chunks_exact_mut(geometry.shape.get_length()) {
                    record[0] = mixer.unmix_value(record[0]) ^ crate::create_mask(mixer.width);
                }
                visit(records)
            })?;
        }
        ControlFlow::Continue(())
    }
}

/// Appends the rehashed records that find their bucket full to `overflowing`.
#[inline(always)]
fn push_records<const REMAINDER: usize>(
    geometry: Geometry,
    bytes: &mut [u8],
    records: &[u64],
    overflowing: &mut Vec<u64>,
) {
    let records = records.chunks_exact(geometry.shape.get_length());
    // Records that were widened or converted come in no order.
    for record in records.clone() {
        geometry.prefetch_bucket(bytes, geometry.find_bucket(record[0]));
    }
    for record in records {
        if !geometry.push_record::<REMAINDER>(bytes, geometry.find_bucket(record[0]), record) {
            overflowing.push(geometry.shape.mixer.mix_value(!record[0]));
            overflowing.extend(&record[1..]);
        }
    }
}

#[inline(always)]
fn move_record(words: &mut [u64], rows: &mut [u32], length: usize, source: usize, target: usize) {
    rows[target] = rows[source];
    for word in 0..length {
        words[target * length + word] = words[source * length + word];
    }
}
