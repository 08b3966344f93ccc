//! How far the walks beside a search go if they can find a violation that the search cannot.
//!
//! Those walks are one fixed sequence, and the states of the finished search determine a prefix of
//! it. No walk beyond that prefix ever runs, and all of it runs before the verdict "verified".

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// A search of at most this many states has no walks, and so compiles no second model.
const MIN_SEARCH_STATES: u128 = 1 << 16;
/// The walks have one thread, so their states grow only with the square root of the search's.
const ROOT_FACTOR: u128 = 32;

#[derive(Default)]
pub(super) struct WalkQuota {
    limit: Mutex<Limit>,
    became_final: Condvar,
}

#[derive(Default)]
struct Limit {
    /// A walk begins if the walks before it have visited fewer states.
    state_count: u128,
    is_final: bool,
}

impl WalkQuota {
    fn lock_limit(&self) -> MutexGuard<'_, Limit> {
        self.limit.lock().expect("no holder of the lock panics")
    }

    /// `search_state_count` must not exceed the states of the finished search.
    pub fn raise_limit(&self, search_state_count: u128) {
        let root = (search_state_count.isqrt()).saturating_sub(MIN_SEARCH_STATES.isqrt());
        let mut limit = self.lock_limit();
        limit.state_count = limit.state_count.max(ROOT_FACTOR * root);
    }

    /// Records that the search has finished with `search_state_count` states.
    pub fn finalize_limit(&self, search_state_count: u128) {
        self.raise_limit(search_state_count);
        self.lock_limit().is_final = true;
        self.became_final.notify_all();
    }

    pub fn is_final(&self) -> bool {
        self.lock_limit().is_final
    }

    /// Returns whether another walk follows those that have visited `visited_count` states. If that is
    /// not known yet, waits for at most `timeout` and returns `None`.
    pub fn poll_next_walk(&self, visited_count: u64, timeout: Duration) -> Option<bool> {
        let limit = self.lock_limit();
        let is_within_limit = u128::from(visited_count) < limit.state_count;
        if is_within_limit || limit.is_final {
            return Some(is_within_limit);
        }
        drop(self.became_final.wait_timeout(limit, timeout));
        None
    }
}
