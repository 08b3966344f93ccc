//! Compares the first expanded states, and a sample of the others, with an independent evaluation, so
//! that a fault in the compiler or in the sets ends the run instead of changing its verdict.

use std::time::{Duration, Instant};

use crate::error::RoundResult;
use crate::space::{StateSpace, Visit};
use crate::{EngineError, Hook};

/// The expansion runs this many times as long as the comparisons.
const COST_DIVISOR: u32 = 100;
/// The time that the first thread may spend before it has earned any, so that a small search has
/// several samples too.
const INITIAL_CREDIT: Duration = Duration::from_micros(200);
/// A sample is one of this many first states of a set, because selecting it visits those before it.
const MAX_SAMPLE_INDEX: u64 = 256;

pub struct Sampler {
    earned: Duration,
    spent: Duration,
    random: fastrand::Rng,
    /// The oracle has not declined a comparison of all states.
    is_search_small: bool,
}

impl Sampler {
    pub fn new(is_first_thread: bool) -> Self {
        Self {
            earned: INITIAL_CREDIT * u32::from(is_first_thread),
            // The first comparison of a thread fills caches, so it costs more than later ones.
            spent: INITIAL_CREDIT * u32::from(!is_first_thread),
            random: fastrand::Rng::with_seed(0),
            is_search_small: true,
        }
    }

    /// Compares all `state_count` states of `entries`, while the oracle regards the search as small.
    #[inline]
    pub fn compare_small_search<S: StateSpace>(
        &mut self,
        space: &S,
        context: &mut S::Context,
        entries: &[u64],
        visit: Visit,
        state_count: u128,
    ) -> RoundResult {
        let oracle = space.get_compiled().problem.oracle.as_ref();
        let reserve_comparisons = |count| oracle.is_some_and(|it| it.reserve_comparisons(count));
        self.is_search_small = self.is_search_small && reserve_comparisons(state_count);
        if !self.is_search_small {
            return Ok(());
        }
        for entry in entries.chunks_exact(space.get_entry_length()) {
            for index in 0..space.checksum_entries(context, entry)?.count as u64 {
                if !reserve_comparisons(0) {
                    return Ok(());
                }
                compare_entry(space, context, entry, visit, index)?;
            }
        }
        Ok(())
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
        let index = self.random.u64(..MAX_SAMPLE_INDEX);
        compare_entry(space, context, entry, visit, index)?;
        self.spent += start.elapsed();
        Ok(())
    }
}

/// Compares the state of `entry` at `index`, modulo the number of its states.
fn compare_entry<S: StateSpace>(
    space: &S,
    context: &mut S::Context,
    entry: &[u64],
    visit: Visit,
    index: u64,
) -> RoundResult {
    let (state, compiled) = (
        space.select_sample(context, entry, visit, index)?,
        space.get_compiled(),
    );
    let result = (compiled.problem.oracle.as_ref()).map_or(Ok(()), |it| it.compare_state(&state));
    compiled.check_abort()?;
    Ok(result.map_err(EngineError::Internal)?)
}
