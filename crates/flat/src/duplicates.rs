//! Drops the successors of a batch that equal one of its states or an earlier successor. Neighbors in a
//! level often have successors in common, and a comparison here costs much less than a message.

use std::hint::select_unpredictable;

use crate::hash::hash_words;
use crate::{Rows, specialize_constant};

const SLOT_WIDTH: u32 = 13;
/// Larger batches pass unfiltered, so a slot can hold the index of any row.
const MAX_WORD_COUNT: usize = 1 << u16::BITS;
/// The share of dropped successors is measured over this many. If it is too low, the filter pauses for the second count.
const TRIAL_LENGTH: usize = 1 << 14;
const PAUSE_LENGTH: usize = 1 << 19;
/// The cost of the filter grows faster with the words of a state than its gain, so wider states need a larger share.
const TYPICAL_STRIDE: f64 = 3.0;

#[derive(Default)]
pub struct DuplicateFilter {
    /// By hash, the index of a row in `words`. One from an earlier batch is harmless, since rows are compared.
    slots: Vec<u16>,
    /// The states of the batch, and then their successors.
    words: Vec<u64>,
    kept_words: Vec<u64>,
    kept_indexes: Vec<u32>,
    tried_count: usize,
    dropped_count: usize,
    remaining_pause: usize,
}

impl DuplicateFilter {
    /// Returns the remaining `successors` of `states` with their indexes, or `None` if the filter recently
    /// dropped less than `min_dropped_share`.
    pub fn filter_successors(
        &mut self,
        states: Rows<&[u64]>,
        successors: &[u64],
        min_dropped_share: f64,
    ) -> Option<(&[u64], &[u32])> {
        let successors = Rows::new(successors, states.stride);
        let (state_count, successor_count) = (states.get_row_count(), successors.get_row_count());
        if self.remaining_pause > 0 || states.words.len() + successors.words.len() > MAX_WORD_COUNT
        {
            self.remaining_pause = self.remaining_pause.saturating_sub(successor_count);
            return None;
        }
        self.slots.resize(1 << SLOT_WIDTH, 0);
        states.words.clone_into(&mut self.words);
        self.words.extend_from_slice(successors.words);
        self.kept_indexes.resize(successor_count, 0);
        specialize_constant!(states.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 => {
            self.select_distinct_rows::<STRIDE>(states.stride, state_count)
        });
        self.kept_words.clear();
        successors.gather_rows(&self.kept_indexes, &mut self.kept_words);
        self.tried_count += successor_count;
        self.dropped_count += successor_count - self.kept_indexes.len();
        if self.tried_count >= TRIAL_LENGTH {
            let min_share =
                min_dropped_share * (states.stride as f64 / TYPICAL_STRIDE).sqrt().max(1.0);
            if (self.dropped_count as f64) < min_share * self.tried_count as f64 {
                self.remaining_pause = PAUSE_LENGTH;
            }
            (self.tried_count, self.dropped_count) = (0, 0);
        }
        Some((&self.kept_words, &self.kept_indexes))
    }

    /// Whether a successor is kept is unpredictable, so no branch depends on it.
    #[inline(never)]
    fn select_distinct_rows<const STRIDE: usize>(&mut self, stride: usize, state_count: usize) {
        let stride = if STRIDE == 0 { stride } else { STRIDE };
        let (slots, words) = (&mut self.slots[..1 << SLOT_WIDTH], &self.words[..]);
        let find_slot =
            |row: &[u64]| (hash_words(row.iter().copied()) >> (64 - SLOT_WIDTH)) as usize;
        let (states, successors) = words.split_at(state_count * stride);
        for (index, row) in states.chunks_exact(stride).enumerate() {
            slots[find_slot(row)] = index as u16;
        }
        let (kept_indexes, mut kept_count) = (&mut self.kept_indexes[..], 0);
        for (index, row) in successors.chunks_exact(stride).enumerate() {
            let row_index = state_count + index;
            let candidate = usize::from(std::mem::replace(
                &mut slots[find_slot(row)],
                row_index as u16,
            ));
            let is_earlier = candidate < row_index;
            let start = select_unpredictable(is_earlier, candidate, 0) * stride;
            let pairs = words[start..][..stride].iter().zip(row);
            let difference = pairs.fold(0, |bits, (left, right)| bits | left ^ right);
            kept_indexes[kept_count] = index as u32;
            kept_count += usize::from((difference != 0) | !is_earlier);
        }
        self.kept_indexes.truncate(kept_count);
    }
}
