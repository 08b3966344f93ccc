//! Remembers some pairs of values with a small result for each.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Value;
use crate::fault::Fallible;

const INDEX_WIDTH: u32 = 11;

/// Its cells are atomic only so that a check needs no exclusive borrow. A copy starts empty.
pub struct PairCache(Box<[AtomicU64; 1 << INDEX_WIDTH]>);

#[inline(always)]
fn create_key(left: Value, right: Value) -> u64 {
    u64::from(left.0) << 32 | u64::from(right.0)
}

impl Default for PairCache {
    fn default() -> Self {
        Self(Box::new(std::array::from_fn(|_| u64::MAX.into())))
    }
}

impl Clone for PairCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PairCache {
    /// Returns the result of `compute`, which is below 16, for two entries of a store.
    #[inline(always)]
    pub fn get_result(&self, left: Value, right: Value, compute: impl FnOnce() -> u8) -> u8 {
        // The index of an entry has 29 bits.
        let key = u64::from(left.0) << 29 | u64::from(right.0);
        let cell = self.get_cell(key);
        match cell.load(Relaxed) ^ key << 4 {
            result @ ..16 => result as u8,
            _ => {
                let result = compute();
                cell.store(key << 4 | u64::from(result), Relaxed);
                result
            }
        }
    }

    #[inline(always)]
    fn get_cell(&self, key: u64) -> &AtomicU64 {
        &self.0[(key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - INDEX_WIDTH)) as usize]
    }

    /// Runs `check`, unless it is known to succeed for the pair.
    #[inline(always)]
    pub fn check_pair(
        &self,
        left: Value,
        right: Value,
        check: impl FnOnce() -> Fallible<()>,
    ) -> Fallible<()> {
        let key = create_key(left, right);
        let cell = self.get_cell(key);
        if cell.load(Relaxed) != key {
            check()?;
            cell.store(key, Relaxed);
        }
        Ok(())
    }
}
