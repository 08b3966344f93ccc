//! Keeps a cancellation from being reported as a difference.

use fleetcheck_model::{CancellationToken, Oracle};

/// Ignores the differences that `oracle` reports once `stop` has ended its evaluations.
pub(crate) struct CancellableOracle<T> {
    pub oracle: T,
    pub stop: CancellationToken,
}

impl<T: Oracle> Oracle for CancellableOracle<T> {
    fn compare_state(&self, state: &[u64]) -> Result<(), String> {
        match self.oracle.compare_state(state) {
            Err(_) if self.stop.is_cancelled() => Ok(()),
            result => result,
        }
    }

    fn reserve_comparisons(&self, state_count: u128) -> bool {
        self.oracle.reserve_comparisons(state_count)
    }
}
