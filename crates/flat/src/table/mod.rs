//! An exact set of keys that stores, of a short key, only the bits that its position does not imply.
//!
//! The columns of a key are concatenated. The first 64 bits, scrambled by a bijection, are its
//! *hash*, and any others its *tail*. Together they are a *record*.

mod buckets;
mod dense;
mod indexed;
mod layout;
mod quotiented;
mod records;

use std::ops::ControlFlow;

use self::dense::DenseSet;
use self::indexed::IndexedSet;
use self::layout::KeyLayout;
use self::quotiented::QuotientedSet;
use self::records::{RecordBatch, RecordSet};
use crate::Rows;

/// Beyond this, quotienting saves little, and growth would copy a lot.
const MAX_QUOTIENTED_TAIL_BYTES: usize = 16;

pub struct KeyTable {
    layout: KeyLayout,
    records: Box<dyn RecordSet>,
    is_dense: bool,
    /// Wider columns keep it.
    capacity: usize,
}

#[derive(Default)]
pub struct TableScratch {
    batch: RecordBatch,
    new_rows: Vec<u32>,
}

impl KeyTable {
    /// Creates a table whose columns have `widths` bits. They widen on demand.
    pub fn new(widths: Vec<u32>, capacity: usize) -> Self {
        let layout = KeyLayout::new(widths);
        let is_dense = DenseSet::is_suitable(layout.get_shape(), capacity);
        Self {
            is_dense,
            capacity,
            records: match layout.get_shape() {
                shape if is_dense => Box::new(DenseSet::new(shape)),
                shape if shape.tail_bytes > MAX_QUOTIENTED_TAIL_BYTES => {
                    Box::new(IndexedSet::new(shape, capacity))
                }
                shape => Box::new(QuotientedSet::new(shape, capacity)),
            },
            layout,
        }
    }

    /// Whether the table has a bit for every key of its column widths.
    pub fn is_dense(&self) -> bool {
        self.is_dense
    }

    pub fn get_key_count(&self) -> usize {
        self.records.get_record_count()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.records.get_used_bytes()
    }

    /// Inserts `keys`. Returns, in any order, the
    /// index of the first row of each key that was new. If a key is too wide, each column grows to at least its
    /// `width_hints`.
    pub fn insert_keys<'a>(
        &mut self,
        keys: Rows<&[u64]>,
        width_hints: impl Iterator<Item = u32>,
        scratch: &'a mut TableScratch,
    ) -> &'a [u32] {
        let should_be_dense = DenseSet::is_suitable(self.layout.get_shape(), self.get_key_count());
        if should_be_dense && !self.is_dense
            || !self.layout.encode_keys(keys, &mut scratch.batch.words)
        {
            let widths = self.layout.widen_columns(keys, width_hints);
            // All tables widen together. A random phase keeps them from growing together too.
            let wider = Self::new(
                widths,
                (self.get_key_count() * fastrand::usize(105..155) / 100).max(self.capacity),
            );
            std::mem::replace(self, wider).drain_keys(|keys| {
                self.layout.encode_keys(keys, &mut scratch.batch.words);
                self.records.append_records(&scratch.batch.words);
            });
            self.layout.encode_keys(keys, &mut scratch.batch.words);
        }
        scratch.new_rows.clear();
        scratch.batch.rows.clear();
        scratch.batch.rows.extend(0..keys.get_row_count() as u32);
        self.records
            .insert_records(&mut scratch.batch, &mut scratch.new_rows);
        &scratch.new_rows
    }

    /// Returns whether all `keys` were present. Otherwise it may remove only some.
    pub fn remove_keys(&mut self, keys: Rows<&[u64]>, scratch: &mut TableScratch) -> bool {
        let (records, length) = (
            &mut scratch.batch.words,
            self.layout.get_shape().get_length(),
        );
        keys.split_batches(length).all(|keys| {
            self.layout.encode_keys(keys, records)
                && (records.chunks_exact_mut(length))
                    .all(|record| self.records.remove_record(record))
        })
    }

    /// Calls `visit` on batches of keys, which together are the set.
    pub fn visit_keys(&self, visit: impl FnMut(Rows<&[u64]>)) {
        self.records
            .visit_records(&mut create_record_visitor(&self.layout, visit));
    }

    /// The same, until `visit` breaks.
    pub fn try_visit_keys(
        &self,
        visit: impl FnMut(Rows<&[u64]>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.records
            .try_visit_records(&mut create_record_visitor(&self.layout, visit))
    }

    /// Like [`Self::visit_keys`], but it frees long keys as it goes, so that a copy of them needs no more memory.
    pub fn drain_keys(self, visit: impl FnMut(Rows<&[u64]>)) {
        self.records
            .drain_records(&mut create_record_visitor(&self.layout, visit));
    }
}

fn create_record_visitor<R>(
    layout: &KeyLayout,
    mut visit: impl FnMut(Rows<&[u64]>) -> R,
) -> impl FnMut(&mut [u64]) -> R {
    let mut keys = Vec::new();
    move |records| {
        layout.decode_records(records, &mut keys);
        visit(Rows::new(&keys, layout.get_column_count()))
    }
}
