//! The unit of all traffic between shards.
//!
//! A *run* is a core, a key and some entries. In exploration the key is the level of the states.
//! In a buffer, a run is the core's words followed by 32-bit values, padded to whole words: the
//! two halves of the key, the entry count and the entries.

use crate::Tally;
use crate::checksum::CoreHash;

const HEADER_LENGTH: usize = 3;

#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub core: &'a [u64],
    pub key: u64,
    pub entries: &'a [u32],
}

impl Run<'_> {
    #[inline(always)]
    pub fn append_to(self, buffer: &mut Vec<u64>) {
        let (first, rest) = self.entries.split_first().expect("a run is not empty");
        buffer.extend_from_slice(self.core);
        buffer.extend_from_slice(&[
            self.key,
            bytemuck::cast([self.entries.len() as u32, *first]),
        ]);
        if !rest.is_empty() {
            let start = buffer.len();
            buffer.resize(start + rest.len().div_ceil(2), 0);
            bytemuck::cast_slice_mut(&mut buffer[start..])[..rest.len()].copy_from_slice(rest);
        }
    }

    /// Returns the run's share of the tallies of sent and received entries on one member.
    #[inline(always)]
    pub fn compute_tally(self, hash: CoreHash) -> Tally {
        let get_term = |&entry: &u32| u64::from(entry) * u64::from(entry | 1) + 1;
        let sum = match self.entries {
            [entry] => get_term(entry),
            entries => entries.iter().map(get_term).fold(0, u64::wrapping_add),
        };
        let factor = hash.0 ^ u128::from(self.key);
        Tally {
            count: self.entries.len() as u64,
            checksum: factor.wrapping_mul(sum.into()),
        }
    }
}

/// Iterates over the runs of a buffer.
#[inline(always)]
pub fn iterate_runs(mut buffer: &[u64], word_count: usize) -> impl Iterator<Item = Run<'_>> {
    std::iter::from_fn(move || {
        let (core, rest) = buffer.split_at_checked(word_count)?;
        let values: &[u32] = bytemuck::cast_slice(rest);
        let entries = &values[HEADER_LENGTH..][..values[2] as usize];
        buffer = &rest[(HEADER_LENGTH + entries.len()).div_ceil(2)..];
        Some(Run {
            core,
            key: rest[0],
            entries,
        })
    })
}
