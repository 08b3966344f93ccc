//! Keeps the dictionaries of a member within their share of the memory.
//!
//! They can be cleared only while no task runs. So a piece that could make them outgrow their share is expanded in
//! *intervals* of its fractions. See `journal/bugs/engine/dictionaries-grow-within-piece.md`.

use std::ops::Range;

use fleetcheck_model::memory_shares;

use super::owned_shards::OwnedShards;
use super::round::Round;
use super::router::Destinations;
use crate::Hook;
use crate::error::RoundResult;
use crate::search::position::WHOLE;
use crate::space::StateSpace;

/// Other runs can lower the available memory to 0, which must not clear the dictionaries in every piece.
const MIN_CLEARED_BYTES: u64 = 4 << 20;
/// Until it is measured, an entry and its successors are assumed to add this many whole states to empty dictionaries.
const INITIAL_STATES_PER_ENTRY: usize = 16;
/// Dictionaries that have held more than this part of the stored states hardly compress. Unlike states they cannot spill.
const INCOMPRESSIBLE_DIVISOR: u64 = 4;
/// An interval is at most this many times as long as the one before it.
const MAX_INTERVAL_GROWTH: f64 = 4.0;

/// Returns the size above which the dictionaries are cleared.
pub fn compute_max_dictionary_bytes(available_bytes: u64) -> u64 {
    (memory_shares::CLEARED_DICTIONARIES.compute_bytes(available_bytes)).max(MIN_CLEARED_BYTES)
}

/// A deep search would have to rebuild its archive.
pub fn can_clear_dictionaries<S: StateSpace>(shards: &OwnedShards<S>) -> bool {
    shards.storage.directory.is_some() && shards.map.shards.len() > 1
}

fn is_clearing_forced(space: &impl StateSpace, level: u32) -> bool {
    (space.get_compiled().problem.hooks).contains(Hook::ClearDictionaries) && level % 3 == 2
}

/// Returns the bytes of the dictionaries and their bound, if there are any and they can be cleared.
fn measure_dictionaries<S: StateSpace>(destinations: &Destinations<S>) -> Option<(u64, u64)> {
    let (shards, bytes) = (
        destinations.shards,
        destinations.space.get_dictionary_bytes() as u64,
    );
    let max_bytes = compute_max_dictionary_bytes(destinations.budget.get_available_bytes());
    (bytes > 0 && can_clear_dictionaries(shards) && shards.retired.is_empty())
        .then_some((bytes, max_bytes))
}

/// How fast the dictionaries of a member grow.
#[derive(Default)]
pub struct DictionaryGrowth {
    /// For each expanded entry. `None` until an interval has been expanded since they were empty.
    bytes_per_entry: Option<f64>,
    /// Summed over all clearings.
    cleared_bytes: u64,
}

impl DictionaryGrowth {
    /// Clears the dictionaries if they have outgrown their share. They then hold only the values of later intervals,
    /// or none if the values hardly recur.
    pub fn bound_dictionaries<S: StateSpace>(
        &mut self,
        round: &mut Round<S>,
        level: u32,
    ) -> RoundResult {
        let space = round.destinations.space;
        if let Some((bytes, max_bytes)) = measure_dictionaries(round.destinations)
            && (bytes > max_bytes || is_clearing_forced(space, level))
        {
            tracing::debug!(level, bytes, "clearing the dictionaries");
            round.visit_shards(|state, shard| {
                shard.states.lock().release_entries(&mut state.context)
            })?;
            (round.threads.pool.iterate_states()).for_each(|state| state.frontier = None);
            space.clear_dictionaries();
            self.forget_rate();
            self.cleared_bytes += bytes;
            round.destinations.budget.record_cleared_dictionaries();
            let entry_count: u64 = round.destinations.shards.measure_shards().0.iter().sum();
            let state_bytes =
                entry_count * 8 * space.get_compiled().get_description().word_count as u64;
            let is_forced = is_clearing_forced(space, level) && level.is_multiple_of(2);
            if is_forced
                || bytes > max_bytes && self.cleared_bytes > state_bytes / INCOMPRESSIBLE_DIVISOR
            {
                tracing::debug!(self.cleared_bytes, state_bytes, "no longer compressing");
                space.stop_compressing();
            }
        }
        Ok(())
    }

    /// Must follow a change that leaves the dictionaries empty.
    pub fn forget_rate(&mut self) {
        self.bytes_per_entry = None;
    }

    fn estimate_entry_bytes(&self, space: &impl StateSpace) -> f64 {
        let word_count = space.get_compiled().get_description().word_count;
        (self.bytes_per_entry).unwrap_or((INITIAL_STATES_PER_ENTRY * 8 * word_count) as f64)
    }

    /// Returns the first interval of `fractions`. The member has `entry_count` entries in the whole `level`.
    pub fn select_interval<S: StateSpace>(
        &self,
        destinations: &Destinations<S>,
        (level, entry_count): (u32, u64),
        fractions: Range<u32>,
    ) -> Range<u32> {
        let length = match measure_dictionaries(destinations) {
            None => WHOLE,
            Some(_) if is_clearing_forced(destinations.space, level) => WHOLE / 3,
            Some((bytes, max_bytes)) => {
                let free_bytes = max_bytes.saturating_sub(bytes).max(max_bytes / 2);
                let max_count =
                    (free_bytes as f64 / self.estimate_entry_bytes(destinations.space)).max(1.0);
                (max_count / entry_count as f64 * f64::from(WHOLE)).ceil() as u32
            }
        };
        fractions.start..fractions.end.min(fractions.start.saturating_add(length))
    }

    /// Records that `entry_count` entries were expanded since the dictionaries had `previous_bytes`.
    pub fn record_interval(
        &mut self,
        space: &impl StateSpace,
        previous_bytes: usize,
        entry_count: u64,
    ) {
        if previous_bytes > 0 && entry_count > 0 {
            let added_bytes = space.get_dictionary_bytes().saturating_sub(previous_bytes);
            let min_bytes = self.estimate_entry_bytes(space) / MAX_INTERVAL_GROWTH;
            self.bytes_per_entry = Some(min_bytes.max(added_bytes as f64 / entry_count as f64));
        }
    }
}
