//! Compiles the model of a run on idle workers before the run asks for them.

use std::time::Duration;

use super::claim::{Class, select_demand};
use super::context::SchedulerContext;
use super::epochs::Phase;
use super::run::Runs;

/// A run that ends sooner makes no other worker compile its model.
const MIN_SPECULATION_AGE: Duration = Duration::from_millis(50);
/// Bounds the delay that compilation requests cause to the leader's other messages.
const MAX_REQUESTS_PER_TICK: usize = 32;

/// Makes the workers that the only run may ask for next compile its model now.
pub fn prepare_idle_workers(runs: &mut Runs, context: &mut SchedulerContext) {
    let run_count = runs.len();
    let Some(run) = runs.values_mut().next().filter(|run| {
        run_count == 1
            && run.epochs.phase == Phase::Running
            && run.is_computing()
            && context.now >= run.claim.started_at + MIN_SPECULATION_AGE
    }) else {
        return;
    };
    let mut workers = context.registry.list_candidates(context.now);
    if run.claim.class == Class::Small {
        workers.truncate(select_demand(1, &run.status.progress));
    }
    // Twice the width leaves replacements ready.
    let spare_count = (run.claim.max_width.saturating_mul(2)).saturating_sub(run.holders.len());
    workers.retain(|worker| !run.holders.contains(worker));
    for worker in workers
        .into_iter()
        .take(spare_count.min(MAX_REQUESTS_PER_TICK))
    {
        run.request_compilation(worker, context);
    }
}
