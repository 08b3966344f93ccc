//! Compares a sample of the expanded states with an independent evaluation, so that a fault in the
//! compiler or in the sets ends the run instead of changing its verdict.

use std::time::{Duration, Instant};

use crate::error::RoundResult;
use crate::space::{StateSpace, Visit};
use crate::{EngineError, Hook};

/// The expansion runs this many times as long as the comparisons.
const COST_DIVISOR: u32 = 100;
/// The time that the first thread may spend before it has earned any, so that a small search has
/// several samples too.
const INITIAL_CREDIT: Duration = Duration::from_micros(200);

pub struct Sampler {
    earned: Duration,
    spent: Duration,
    random: fastrand::Rng,
}

impl Sampler {
    pub fn new(is_first_thread: bool) -> Self {
        Self {
            earned: INITIAL_CREDIT * u32::from(is_first_thread),
            // The first comparison of a thread fills caches, so it costs more than later ones.
            spent: INITIAL_CREDIT * u32::from(!is_first_thread),
            random: fastrand::Rng::with_seed(0),
        }
    }

    /// Compares one state of the non-empty `entries` if `expansion_time` in all has paid for it.
    #[inline]
    pub fn sample_entries<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        entries: &[u64],
        visit: Visit,
        expansion_time: Duration,
    ) -> RoundResult {
        let problem = &space.get_compiled().problem;
        if self.spent * COST_DIVISOR >= self.earned * COST_DIVISOR + expansion_time
            && !problem.hooks.contains(Hook::SampleEveryBatch)
        {
            return Ok(());
        }
        let (start, length) = (Instant::now(), space.get_entry_length());
        let entry = &entries[length * self.random.usize(..entries.len() / length)..][..length];
        let state = space.select_sample(context, entry, visit, self.random.u64(..))?;
        let result =
            (problem.oracle.as_ref()).map_or(Ok(()), |oracle| oracle.compare_state(&state));
        space.get_compiled().check_abort()?;
        self.spent += start.elapsed();
        Ok(result.map_err(EngineError::Internal)?)
    }
}
