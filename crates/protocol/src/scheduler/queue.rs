//! The order in which waiting runs get a worker.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claim::Class;
use super::context::SchedulerContext;
use super::run::{ActiveRun, Runs};
use super::shares::compute_weight;
use crate::RunId;

/// In the queue, one step of the priority is worth this much waiting.
const PRIORITY_STEP: Duration = Duration::from_secs(60);

/// Returns the runs of the selected classes that wait for a worker, in the order in which they get
/// one. Submitters take turns, in proportion to the weights of their runs.
pub fn list_queue(
    runs: &Runs,
    context: &SchedulerContext,
    is_selected: fn(Class) -> bool,
) -> Vec<RunId> {
    let mut turn_counts = BTreeMap::<&str, usize>::new();
    let mut waiting = Vec::new();
    for run in runs.values().filter(|run| is_selected(run.claim.class)) {
        if run.is_waiting(context) {
            waiting.push(run);
        } else if !run.claim.workers.is_empty() {
            *turn_counts.entry(&run.record.submitter).or_default() += 1;
        }
    }
    waiting.sort_by_key(|run| compute_queue_time(run));
    let mut turns: Vec<_> = (waiting.into_iter())
        .map(|run| {
            let count = turn_counts.entry(&run.record.submitter).or_default();
            *count += 1;
            let turn = *count as f64 / compute_weight(run.record.options.priority);
            (turn, run.record.run)
        })
        .collect();
    turns.sort_by(|left, right| left.0.total_cmp(&right.0));
    turns.into_iter().map(|(_, id)| id).collect()
}

/// Returns the time of the run's arrival in milliseconds, less what its priority is worth.
pub fn compute_queue_time(run: &ActiveRun) -> i128 {
    let advantage = PRIORITY_STEP.as_millis() as i128 * i128::from(run.record.options.priority);
    run.epochs.activated_at.as_millis() as i128 - advantage
}
