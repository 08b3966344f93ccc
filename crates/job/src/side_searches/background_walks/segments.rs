//! Divides the required walks into *segments*, each a sequence of walks with its own seed and caches.
//!
//! The segments lie one after another on an axis of steps, and the *quota* of a search is a prefix of that
//! axis. Their outcomes are independent, so any thread of any member can run one.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A search of at most this many states has no walks.
const MIN_STATE_COUNT: u128 = 1 << 12;
/// Each of the next `INITIAL_STATE_COUNT` states adds `INITIAL_STEPS_PER_STATE` steps to the quota.
const INITIAL_STATE_COUNT: u128 = 1 << 13;
const INITIAL_STEPS_PER_STATE: u128 = 4;
/// So many states add one more step. Beyond `LINEAR_STATE_COUNT`, the quota grows with the square root of the states.
const STATES_PER_STEP: u128 = 64;
const LINEAR_STATE_COUNT: u128 = 1 << 28;
/// The steps of the first segment. Each further one has `SEGMENT_GROWTH` more, so that its walks get deeper.
const FIRST_SEGMENT_STEPS: u64 = 1 << 15;
const SEGMENT_GROWTH: u64 = 1 << 12;
/// A quota can end within one of the first segments, which member 0 runs. It includes a later one as a whole.
const DIVISIBLE_SEGMENT_COUNT: u32 = 8;

/// Returns the steps of `segment` on the axis.
pub fn get_steps(segment: u32) -> Range<u64> {
    let get_start = |index: u64| {
        index * FIRST_SEGMENT_STEPS + index * index.saturating_sub(1) / 2 * SEGMENT_GROWTH
    };
    get_start(segment.into())..get_start(u64::from(segment) + 1)
}

/// Returns the bound on the start of a walk, for a search of `state_count` states.
pub fn compute_quota(state_count: u128) -> u64 {
    let state_count = state_count.saturating_sub(MIN_STATE_COUNT);
    let weight = state_count.min(state_count.saturating_mul(LINEAR_STATE_COUNT).isqrt());
    let initial_steps = INITIAL_STEPS_PER_STATE * state_count.min(INITIAL_STATE_COUNT);
    let quota = (initial_steps + weight / STATES_PER_STEP) as u64;
    let last = iterate_segments(quota)
        .skip(DIVISIBLE_SEGMENT_COUNT as usize)
        .last();
    last.map_or(quota, |segment| get_steps(segment).end)
}

/// Iterates over the segments that begin within `quota`.
pub fn iterate_segments(quota: u64) -> impl Iterator<Item = u32> {
    (0..).take_while(move |&segment| get_steps(segment).start < quota)
}

/// Returns the member that runs `segment` beside the search.
pub fn select_member(segment: u32, member_count: usize) -> usize {
    let shared_index = (segment + 1).saturating_sub(DIVISIBLE_SEGMENT_COUNT);
    shared_index as usize % member_count
}

/// The segments that have run to their end without a violation. That holds for the whole run, whichever member has shown it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PassedSegments {
    /// All segments below this index have passed, and this one has not.
    prefix_length: u32,
    others: BTreeSet<u32>,
}

impl PassedSegments {
    pub fn contains(&self, segment: u32) -> bool {
        segment < self.prefix_length || self.others.contains(&segment)
    }

    pub fn insert(&mut self, segment: u32) {
        self.others.insert(segment);
        self.extend_prefix();
    }

    pub fn merge(&mut self, other: &Self) {
        self.prefix_length = self.prefix_length.max(other.prefix_length);
        self.others.extend(&other.others);
        self.extend_prefix();
    }

    fn extend_prefix(&mut self) {
        while self.others.contains(&self.prefix_length) {
            self.prefix_length += 1;
        }
        self.others.retain(|&segment| segment > self.prefix_length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_never_falls_and_ends_a_segment_that_another_member_may_run() {
        let quotas = Vec::from_iter((0..2000).map(|it| compute_quota(1.015_f64.powi(it) as u128)));
        assert!(quotas.is_sorted());
        for quota in quotas {
            let is_shared = |&segment: &u32| select_member(segment, usize::MAX) > 0;
            let mut shared_segments = iterate_segments(quota).filter(is_shared);
            assert!(shared_segments.all(|segment| get_steps(segment).end <= quota));
        }
    }

    #[test]
    fn merged_segments_are_the_union() {
        let [mut left, right] = [&[0, 1, 4][..], &[2, 6]].map(|segments| {
            let mut passed = PassedSegments::default();
            segments.iter().for_each(|&segment| passed.insert(segment));
            passed
        });
        left.merge(&right);
        assert_eq!(
            Vec::from_iter((0..9).filter(|&it| left.contains(it))),
            [0, 1, 2, 4, 6]
        );
    }
}
