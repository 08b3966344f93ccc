//! Tables that the threads of a member share.

mod cache;
mod interner;
mod nodes;

pub use cache::{Cache, Operation};
pub use interner::Interner;
pub use nodes::{Edge, Edges, NodeStore, SetId, Span};

use crossbeam_utils::CachePadded;
use hashbrown::HashTable;
use parking_lot::Mutex;

/// Mixes the bits of `value`, so that the high and the low bits of the result can both index a table.
#[inline(always)]
pub fn mix_bits(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// Each entry is the low half of a hash, and an id.
type Shard = HashTable<(u32, u32)>;

/// Finds the id of a value from the value's hash. Each shard has its own lock.
struct UniqueTable {
    shards: Box<[CachePadded<Mutex<Shard>>]>,
}

impl UniqueTable {
    /// The bytes per entry at the mean load of a shard.
    const ENTRY_BYTES: u64 = 14;

    fn new(shard_count: usize) -> Self {
        let shards = (0..shard_count.next_power_of_two()).map(|_| CachePadded::default());
        Self {
            shards: shards.collect(),
        }
    }

    /// Returns the id with `hash` that satisfies `is_equal`, or adds the result of `create_id`.
    #[inline]
    fn find_or_insert<E>(
        &self,
        hash: u64,
        is_equal: impl Fn(u32) -> bool,
        create_id: impl FnOnce() -> Result<u32, E>,
    ) -> Result<u32, E> {
        let widen_hash = |tag: u32| u64::from(tag) << 32 | u64::from(tag);
        let tag = hash as u32;
        let mut shard = self.shards[(hash >> 32) as usize & (self.shards.len() - 1)].lock();
        let found = shard.find(widen_hash(tag), |entry| entry.0 == tag && is_equal(entry.1));
        if let Some(&(_, id)) = found {
            return Ok(id);
        }
        let id = create_id()?;
        shard.insert_unique(widen_hash(tag), (tag, id), |entry| widen_hash(entry.0));
        Ok(id)
    }
}
