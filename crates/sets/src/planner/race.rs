//! Successive halving: all plans get a little work, and the best ones get more.

use rayon::prelude::*;

use super::trial::{Trial, TrialSetup};
use crate::Plan;

/// Each heat has this many times fewer trials than the one before, with as many times more work.
pub const REDUCTION_FACTOR: usize = 3;

/// Starts a trial for each plan that `create_plan` gives for `0..count`, with `work_limit` each.
pub fn start_trials(
    setup: &TrialSetup,
    count: usize,
    work_limit: u64,
    create_plan: impl Fn(usize) -> Plan + Sync,
) -> Vec<Trial> {
    let trials = (0..count)
        .into_par_iter()
        .with_max_len(1)
        .filter_map(|index| {
            let mut trial = Trial::new(setup, &create_plan(index)).ok()?;
            trial.advance_search(work_limit).ok().map(|()| trial)
        });
    trials.collect()
}

/// Keeps the best `count` of `trials`, the best first. Plans that differ only in the order of the
/// fields within their layers behave alike, and count once.
pub fn retain_best(trials: &mut Vec<Trial>, count: usize) {
    trials.sort_by(|left, right| {
        (right.is_complete.cmp(&left.is_complete))
            .then(right.compute_score().total_cmp(&left.compute_score()))
    });
    trials.dedup_by_key(|trial| (trial.state_count, trial.get_work() >> 6));
    trials.truncate(count);
}

/// Advances every trial to `work_limit`. One that fails keeps its states, so its score falls.
pub fn advance_trials(trials: &mut [Trial], work_limit: u64) {
    (trials.par_iter_mut().with_max_len(1)).for_each(|trial| _ = trial.advance_search(work_limit));
}
