//! The workers that are about to join or leave a run.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::message::WorkerId;

/// Once one newcomer has compiled the model, the next epoch waits this long for the others.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(1);
/// The minimum age of an epoch that ends only for a small gain of members. It doubles with each
/// such epoch, which bounds their share of the run time.
const MIN_JOIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_JOIN_INTERVAL: Duration = Duration::from_secs(64);

/// A newcomer compiles the model before it joins, so that the members do not wait for that.
#[derive(Default)]
pub struct Resizing {
    /// The workers that were asked to compile the model.
    pub requested: BTreeSet<WorkerId>,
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
        self.requested.remove(&worker);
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
        let ready = self.list_ready_workers(newcomers, now);
        let interval = MIN_JOIN_INTERVAL * (1 << self.small_join_count.min(8));
        let is_small_gain = ready.len() < member_count;
        if ready.is_empty()
            || is_small_gain && epoch_age < interval.min(MAX_JOIN_INTERVAL)
            || !is_useful(ready.len())
        {
            return BTreeSet::new();
        }
        self.small_join_count += u32::from(is_small_gain);
        self.first_prepared_at = None;
        ready
    }

    /// As [`Self::take_joiners`], whatever their number and the age of the epoch.
    pub fn take_replacements(
        &mut self,
        newcomers: &BTreeSet<WorkerId>,
        now: Duration,
    ) -> BTreeSet<WorkerId> {
        let ready = self.list_ready_workers(newcomers, now);
        self.first_prepared_at.take_if(|_| !ready.is_empty());
        ready
    }

    /// Returns the `newcomers` that have compiled the model, or none while the others are awaited.
    fn list_ready_workers(
        &mut self,
        newcomers: &BTreeSet<WorkerId>,
        now: Duration,
    ) -> BTreeSet<WorkerId> {
        let ready = newcomers & &self.prepared;
        if ready.is_empty() {
            self.first_prepared_at = None;
            return ready;
        }
        let deadline = *self.first_prepared_at.get_or_insert(now) + PREPARE_TIMEOUT;
        match ready.len() < newcomers.len() && now < deadline {
            true => BTreeSet::new(),
            false => ready,
        }
    }
}
