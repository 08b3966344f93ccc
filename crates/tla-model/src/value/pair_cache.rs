//! Remembers some pairs of values that have passed a check.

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
        let key = create_key(Value::NONE, Value::NONE);
        Self(Box::new(std::array::from_fn(|_| key.into())))
    }
}

impl Clone for PairCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PairCache {
    /// Runs `check`, unless it is known to succeed for the pair.
    #[inline(always)]
    pub fn check_pair(
        &self,
        left: Value,
        right: Value,
        check: impl FnOnce() -> Fallible<()>,
    ) -> Fallible<()> {
        let key = create_key(left, right);
        let cell =
            &self.0[(key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - INDEX_WIDTH)) as usize];
        if cell.load(Relaxed) != key {
            check()?;
            cell.store(key, Relaxed);
        }
        Ok(())
    }
}
