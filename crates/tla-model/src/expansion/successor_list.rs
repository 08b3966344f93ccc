//! The successors of a batch, as rows.

use fleetcheck_flat::{run_vectorized, specialize_constant};
use fleetcheck_model::{Expansion, FailureId, Transition};

use super::duplicates::KeyFilter;
use crate::buffer::reserve_buffer;
use crate::fault::{Fallible, Fault};
use crate::tables::RowBatch;

/// Rows, each with the transition that leads to it. The buffers never shrink.
#[derive(Clone, Default)]
pub struct Successors {
    pub transitions: Vec<Transition>,
    rows: Vec<u64>,
    pub count: usize,
    pub stride: usize,
}

impl Successors {
    /// Returns the successors from index `start` on.
    #[inline(always)]
    pub fn get_suffix(&mut self, start: usize) -> (&mut [Transition], &mut [u64]) {
        (
            &mut reserve_buffer(&mut self.transitions, self.count)[start..],
            &mut reserve_buffer(&mut self.rows, self.count * self.stride)[start * self.stride..],
        )
    }

    pub fn get_batch(&self, start: usize) -> RowBatch<'_> {
        RowBatch {
            words: &self.rows[start * self.stride..self.count * self.stride],
            stride: self.stride,
        }
    }

    /// Returns the growth for `count` more rows.
    #[inline]
    pub fn count_missing_bytes(&self, count: usize) -> usize {
        8 * ((self.count + count) * self.stride).saturating_sub(self.rows.len())
    }

    pub fn count_bytes(&self) -> usize {
        8 * (self.transitions.len() + self.rows.len())
    }

    /// Removes the successors at `start` plus the ascending indexes of `faults`, and reports them.
    pub fn remove_faults(
        &mut self,
        start: usize,
        faults: &[(usize, Fault)],
        expansion: &mut Expansion,
    ) {
        let (stride, end) = (self.stride, self.count);
        let Some(first) = faults.first() else {
            return;
        };
        self.count = start + first.0;
        for index in self.count..end {
            let transition = self.transitions[index];
            if let Ok(position) = faults.binary_search_by_key(&(index - start), |fault| fault.0) {
                (expansion.failures).push((transition, faults[position].1 as FailureId));
                continue;
            }
            self.transitions[self.count] = transition;
            (self.rows).copy_within(index * stride..(index + 1) * stride, self.count * stride);
            self.count += 1;
        }
    }

    /// From index `start` on, keeps the successors whose result is true. Those with false move to
    /// `rejected`.
    pub fn filter_rows(
        &mut self,
        start: usize,
        results: &mut Vec<Fallible<bool>>,
        rejected: &mut Self,
        expansion: &mut Expansion,
    ) {
        if results
            .iter()
            .fold(false, |has_fault, result| has_fault | result.is_err())
        {
            let faults = results
                .iter()
                .enumerate()
                .filter_map(|(index, it)| Some((index, it.err()?)));
            self.remove_faults(start, &Vec::from_iter(faults), expansion);
            results.retain(Result::is_ok);
        }
        let (stride, first_rejected, mut count) = (self.stride, rejected.count, 0);
        rejected.count += results.len();
        let (transitions, rows) = self.get_suffix(start);
        let (other_transitions, other_rows) = rejected.get_suffix(first_rejected);
        specialize_constant!(stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 => {
            let stride = if STRIDE == 0 { stride } else { STRIDE };
            for (index, &result) in results.iter().enumerate() {
                let words = index * stride..(index + 1) * stride;
                other_rows[(index - count) * stride..][..stride].copy_from_slice(&rows[words.clone()]);
                rows.copy_within(words, count * stride);
                (other_transitions[index - count], transitions[count]) = (transitions[index], transitions[index]);
                count += usize::from(result == Ok(true));
            }
        });
        (self.count, rejected.count) = (start + count, rejected.count - count);
    }

    /// Overwrites `order` with the indexes of the successors, by the position of their source in `sources`, and keeps the
    /// order of those of one. Overwrites `counts` with the successors of each source, and `indexes` with the index of each
    /// successor among those.
    pub fn sort_by_source(
        &self,
        sources: &[u32],
        counts: &mut Vec<u32>,
        indexes: &mut Vec<u32>,
        order: &mut Vec<u32>,
    ) {
        let transitions = &self.transitions[..self.count];
        counts.clear();
        counts.resize(sources.len(), 0);
        indexes.clear();
        indexes.extend(transitions.iter().map(|transition| {
            counts[transition.source as usize] += 1;
            counts[transition.source as usize] - 1
        }));
        let mut starts = vec![0; sources.len()];
        sources.iter().fold(0, |start, &source| {
            starts[source as usize] = start;
            start + counts[source as usize]
        });
        order.resize(transitions.len(), 0);
        for ((transition, index), position) in transitions.iter().zip(&*indexes).zip(0..) {
            order[(starts[transition.source as usize] + index) as usize] = position;
        }
    }

    /// Keeps the successors with the indexes `order`, in that order. With a `filter`, it removes from both those that
    /// repeat an earlier key. The buffers of `spare` are overwritten.
    pub fn select_rows(
        &mut self,
        order: &mut Vec<u32>,
        filter: Option<(&mut KeyFilter, &[u64])>,
        spare: &mut Self,
    ) {
        (spare.count, spare.stride) = (order.len(), self.stride);
        let (batch, (transitions, rows)) = (self.get_batch(0), spare.get_suffix(0));
        match filter {
            Some((filter, key_mask)) => filter.filter_rows(batch, key_mask, order, rows),
            None => specialize_constant!(batch.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 => {
                let stride = if STRIDE == 0 { batch.stride } else { STRIDE };
                for (row, &index) in rows.chunks_exact_mut(stride).zip(&*order) {
                    row.copy_from_slice(&batch.words[index as usize * stride..][..stride]);
                }
            }),
        }
        for (transition, &index) in transitions.iter_mut().zip(&*order) {
            *transition = self.transitions[index as usize];
        }
        spare.count = order.len();
        std::mem::swap(self, spare);
    }

    /// Overwrites `changed_bits` with those in which a successor from index `start` on differs from its
    /// source. If `omits_repeats`, it removes those that equal their source or the previous successor
    /// of the same transition, and counts them by rule.
    pub fn compare_with_sources(
        &mut self,
        start: usize,
        sources: RowBatch,
        omits_repeats: bool,
        changed_bits: &mut [u64],
        omitted_counts: &mut [u32],
    ) {
        let (transitions, rows) = self.get_suffix(start);
        let count = run_vectorized(
            #[inline(always)]
            || {
                specialize_constant!(sources.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 => {
                    let omitted_counts = omits_repeats.then_some(omitted_counts);
                    compare_rows::<STRIDE>(transitions, rows, sources, changed_bits, omitted_counts)
                })
            },
        );
        self.count = start + count;
    }
}

/// See [`Successors::compare_with_sources`]. Returns the remaining count. `STRIDE` is that of `sources`, or 0.
#[inline(always)]
fn compare_rows<const STRIDE: usize>(
    transitions: &mut [Transition],
    rows: &mut [u64],
    sources: RowBatch,
    changed_bits: &mut [u64],
    omitted_counts: Option<&mut [u32]>,
) -> usize {
    let (stride, mut fixed_bits) = (
        if STRIDE == 0 { sources.stride } else { STRIDE },
        [0; STRIDE],
    );
    changed_bits.fill(0);
    let union = if STRIDE == 0 {
        &mut changed_bits[..stride]
    } else {
        &mut fixed_bits
    };
    let (omitted_counts, mut previous, mut count) = (omitted_counts.unwrap_or_default(), None, 0);
    for index in 0..transitions.len() {
        let (transition, row) = (transitions[index], &rows[index * stride..][..stride]);
        let source = &sources.words[transition.source as usize * stride..][..stride];
        let mut difference = 0;
        for word in 0..stride {
            union[word] |= row[word] ^ source[word];
            difference |= row[word] ^ source[word];
        }
        let Some(omitted_count) = omitted_counts.get_mut(transition.rule as usize) else {
            count += 1;
            continue;
        };
        if previous.replace(transition) == Some(transition) {
            let neighbor = &rows[(index - 1) * stride..][..stride];
            let other = (0..stride).fold(0, |bits, word| bits | row[word] ^ neighbor[word]);
            difference = difference.min(other);
        }
        *omitted_count += u32::from(difference == 0);
        rows.copy_within(index * stride..(index + 1) * stride, count * stride);
        transitions[count] = transition;
        count += usize::from(difference != 0);
    }
    changed_bits[..STRIDE].copy_from_slice(&fixed_bits);
    count
}
