//! The workers that are about to join or leave a run.

use std::collections::BTreeSet;
use std::time::Duration;

use super::claim::{Class, select_demand};
use super::context::Context;
use super::epochs::Phase;
use super::run::Runs;
use crate::message::WorkerId;

/// Once one newcomer has compiled the model, the next epoch waits this long for the others.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(1);
/// The minimum age of an epoch that ends only for a small gain of members. It doubles with each
/// such epoch, which bounds their share of the run time.
const MIN_JOIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_JOIN_INTERVAL: Duration = Duration::from_secs(64);

/// A run that ends sooner makes no other worker compile its model.
const MIN_SPECULATION_AGE: Duration = Duration::from_millis(50);
/// Bounds the delay that invitations cause to the leader's other messages.
const MAX_INVITATIONS_PER_TICK: usize = 32;

/// Makes the workers that the only run may ask for next compile its model now.
pub fn prepare_idle_workers(runs: &mut Runs, context: &mut Context) {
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
    workers.retain(|worker| !run.holders.contains(worker));
    for worker in workers.into_iter().take(MAX_INVITATIONS_PER_TICK) {
        run.invite_worker(worker, context);
    }
}

/// A newcomer compiles the model before it joins, so that the members do not wait for that.
#[derive(Default)]
pub struct Resizing {
    /// The workers that were asked to compile the model.
    pub invited: BTreeSet<WorkerId>,
    /// The members that were asked to hand over in this epoch, and those that have.
    pub leaving: BTreeSet<WorkerId>,
    pub handed_over: BTreeSet<WorkerId>,
    prepared: BTreeSet<WorkerId>,
    first_prepared_at: Option<Duration>,
    small_join_count: u32,
}

impl Resizing {
    pub fn record_preparation(&mut self, worker: WorkerId) {
        self.prepared.insert(worker);
    }

    pub fn forget_worker(&mut self, worker: WorkerId) {
        self.invited.remove(&worker);
        self.prepared.remove(&worker);
    }

    /// Returns the `newcomers` that should join `member_count` members now. `is_useful` takes
    /// their number.
    pub fn take_joiners(
        &mut self,
        newcomers: &BTreeSet<WorkerId>,
        member_count: usize,
        is_useful: impl Fn(usize) -> bool,
        epoch_age: Duration,
        now: Duration,
    ) -> BTreeSet<WorkerId> {
        let ready = newcomers & &self.prepared;
        if ready.is_empty() {
            self.first_prepared_at = None;
            return ready;
        }
        let deadline = *self.first_prepared_at.get_or_insert(now) + PREPARE_TIMEOUT;
        let interval = MIN_JOIN_INTERVAL * (1 << self.small_join_count.min(8));
        let is_small_gain = ready.len() < member_count;
        if ready.len() < newcomers.len() && now < deadline
            || is_small_gain && epoch_age < interval.min(MAX_JOIN_INTERVAL)
            || !is_useful(ready.len())
        {
            return BTreeSet::new();
        }
        self.small_join_count += u32::from(is_small_gain);
        self.first_prepared_at = None;
        ready
    }
}
