//! Exact, compact storage for sets of whole states.
//!
//! A [`Codec`] turns a state into a *key* of a few columns: each is a run of bits of the state, or the id
//! of a run of fields in a dictionary. A [`KeyTable`] is a set of keys, and [`pack_rows`] stores a list
//! of them. [`RankedRows`] are sorted states in a form that needs no codec, for files and merges. Every operation works on a batch, so that its cache misses overlap.

mod agreed;
mod byte_rows;
mod codec;
mod dictionary;
mod duplicates;
mod hash;
mod least_rows;
mod ownership;
mod packed_rows;
mod partition;
pub mod planted;
mod portable;
mod processor;
mod ranked;
mod rows;
mod sample;
pub mod slots;
mod sorted_rows;
mod summary;
mod table;
mod tally;
mod terms;

pub use agreed::{AgreedParts, NewValues, WireCodec};
pub use codec::Codec;
pub use dictionary::DictionaryScratch;
pub use duplicates::DuplicateFilter;
pub use least_rows::{LeastRowScratch, LeastRows};
pub use ownership::{KeyBits, StepSample};
pub use packed_rows::{pack_rows, unpack_rows};
pub use partition::propose_codec;
pub use portable::{read_rows, write_rows};
#[cfg(feature = "planted-faults")]
pub use processor::ALLOWS_AVX512;
pub use processor::{prefetch_element, run_vectorized};
pub use ranked::{BlockBounds, BlockCodec, Merger, RankedRows, RowFormat, RowSorter, SortedBlock};
pub use rows::Rows;
pub use sample::StateSample;
pub use summary::CodecSummary;
pub use table::{KeyTable, TableScratch};
pub use tally::RowTally;
pub use terms::{TermCache, TermTables};

/// Returns the mask of the lowest `width` bits, for a `width` in `0..=64`.
#[inline(always)]
fn create_mask(width: u32) -> u64 {
    !u64::MAX.unbounded_shl(width)
}

/// Returns the least width that holds `value`.
#[inline(always)]
fn get_width(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Evaluates `$body` with the constant `$name` equal to `$value` if that is one of `$fixed`, and
/// otherwise to 0.
#[macro_export]
macro_rules! specialize_constant {
    ($value:expr, $name:ident in $($fixed:literal)|+ => $body:expr) => {
        match $value {
            $($fixed => {
                const $name: usize = $fixed;
                $body
            })+
            _ => {
                const $name: usize = 0;
                $body
            }
        }
    };
}
