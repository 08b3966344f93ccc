//! Lets a run that cannot be time-sliced take workers from runs that have computed for much longer.

use super::claim::Class;
use super::context::SchedulerContext;
use super::run::{ActiveRun, Runs};
use super::time_slicing::{PREEMPTION_FACTOR, compute_rank};

/// A suspension can lose work, so a run first waits for this part of the owner's current turn.
const WAIT_DIVISOR: u32 = 16;

/// Orders runs by priority. A run that has preempted others lies just above their priority.
pub fn get_precedence(run: &ActiveRun) -> (i8, bool) {
    let preempted = (run.claim.preempted_priority).map(|priority| (priority, true));
    preempted.unwrap_or((run.record.options.priority, false))
}

/// Gives precedence to at most one run. It keeps it until it ends or is preempted itself.
pub fn select_preempting_run(runs: &mut Runs, context: &SchedulerContext) {
    let now = context.now;
    let owners = Vec::from_iter(runs.values().filter(|run| run.claim.has_share));
    let iterate_owners = || owners.iter().copied();
    let may_preempt = |run: &&ActiveRun| {
        let is_much_longer = |owner: &ActiveRun| {
            compute_rank(owner, now) > PREEMPTION_FACTOR * compute_rank(run, now)
                && now
                    >= run.claim.suspended_at
                        + now.saturating_sub(owner.claim.started_at) / WAIT_DIVISOR
        };
        // The previous preempting run would lose its precedence, and with it its workers.
        let would_be_suspended = |owner: &&ActiveRun| {
            run.claim.class == Class::Exclusive || owner.claim.preempted_priority.is_some()
        };
        let prevents_turns = |owner: &ActiveRun| owner.exhaustion.excludes_time_sliced_runs();
        run.claim.class != Class::Small
            && (run.claim.needs_share || iterate_owners().any(prevents_turns))
            && run.is_waiting(context)
            && iterate_owners().any(is_much_longer)
            && iterate_owners()
                .filter(would_be_suspended)
                .all(is_much_longer)
    };
    // The bits of a positive float have its order.
    let get_rank = |run: &&ActiveRun| compute_rank(run, now).to_bits();
    let Some(selected) = runs.values().filter(may_preempt).min_by_key(get_rank) else {
        return;
    };
    let priorities = (iterate_owners().chain([selected])).map(|run| run.record.options.priority);
    let (selected_id, priority) = (selected.record.run, priorities.max());
    for (&id, run) in runs {
        run.claim.preempted_priority = priority.filter(|_| id == selected_id);
    }
}
