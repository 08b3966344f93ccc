//! What a member needs from its surroundings, and the data that it may move to disk there.

use std::borrow::Cow;
use std::ops::Range;

use bytemuck::Pod;

use crate::Result;

pub trait Host<Set>: Sync {
    /// Returns the index of this member.
    fn get_member(&self) -> u32;
    /// Whether this member owns every node.
    fn is_single_member(&self) -> bool;
    /// Returns the member that owns each of the concatenated `cores`. All members agree, in every
    /// round.
    fn find_owners(&self, cores: &[u64]) -> Vec<u32>;
    /// Returns the concatenated states with the indexes `range` in `packed`, which is a block of the flat
    /// space that [`Member::add_block`](crate::Member::add_block) has got.
    fn unpack_states(&self, packed: &[u64], range: Range<usize>) -> Vec<u64>;
    /// Delivers `batch` to each of the other `members`, exactly once, as an input of its next round.
    fn send_batch(&self, members: &[u32], batch: Vec<u8>);
    /// Returns one of the batches of the previous round that no call has returned yet.
    fn receive_batch(&self) -> Result<Option<Vec<u8>>>;
    /// Charges memory that the graph cannot do without. Returns
    /// [`Error::Exhausted`](crate::Error::Exhausted) if that is too much.
    fn reserve_memory(&self, byte_count: usize) -> Result;
    /// Charges memory only if the run has it to spare, and returns whether it had.
    fn try_reserve_memory(&self, byte_count: usize) -> bool;
    /// Returns the bytes that can still be charged.
    fn get_free_bytes(&self) -> usize;
    /// Like [`Self::get_free_bytes`], after it has discarded what can be rebuilt if `byte_count` more would be scarce.
    fn free_memory(&self, byte_count: usize) -> usize;
    /// Replaces all charges so far.
    fn set_charged_bytes(&self, byte_count: usize);
    fn release_memory(&self, byte_count: usize);
    /// Releases the free memory that the calling thread caches, if the process needs it.
    fn release_thread_memory(&self) {}
    /// Whether the host has a disk for [`Self::write_record`].
    fn can_spill(&self) -> bool;
    /// Writes `bytes` to disk, and returns their address.
    fn write_record(&self, bytes: &[u8]) -> Result<u64>;
    fn read_record(&self, address: u64) -> Result<Vec<u8>>;
    /// Whether to call `collect_garbage` once the running tasks have ended.
    fn should_collect_garbage(&self) -> bool;
    /// Frees the sets that neither `roots` nor the host refer to, but keeps the labels of edges
    /// valid. No other thread runs meanwhile.
    fn collect_garbage(&self, roots: Vec<Set>);
}

/// An immutable array, which is on disk if memory was scarce when it was created, or was needed later.
pub enum Record<T> {
    Resident(Box<[T]>),
    Spilled(u64),
}

impl<T: Pod> Record<T> {
    pub fn new<Set>(values: &[T], host: &dyn Host<Set>) -> Result<Self> {
        match values.is_empty() || host.try_reserve_memory(size_of_val(values)) {
            true => Ok(Self::Resident(values.into())),
            false => host
                .write_record(bytemuck::cast_slice(values))
                .map(Self::Spilled),
        }
    }

    /// Moves a resident array to disk.
    pub fn spill_values<Set>(&mut self, host: &dyn Host<Set>) -> Result {
        if let Self::Resident(values) = self {
            let bytes: &[u8] = bytemuck::cast_slice(values);
            let address = host.write_record(bytes)?;
            host.release_memory(bytes.len());
            *self = Self::Spilled(address);
        }
        Ok(())
    }

    #[inline]
    pub fn get_resident(&self) -> Option<&[T]> {
        match self {
            Self::Resident(values) => Some(values),
            Self::Spilled(_) => None,
        }
    }

    #[inline]
    pub fn load<Set>(&self, host: &dyn Host<Set>) -> Result<Cow<'_, [T]>> {
        Ok(match self {
            Self::Resident(values) => Cow::Borrowed(values),
            Self::Spilled(address) => {
                bytemuck::pod_collect_to_vec(&host.read_record(*address)?).into()
            }
        })
    }
}
