//! The workers that are about to join a run.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::message::WorkerId;

/// Once one newcomer has compiled the model, the next epoch waits this long for the others.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(1);

/// A newcomer compiles the model before it joins, so that the members do not wait for that.
#[derive(Default)]
pub struct Resizing {
    /// The workers that were asked to compile the model.
    pub requested: BTreeSet<WorkerId>,
    prepared: BTreeSet<WorkerId>,
    first_prepared_at: Option<Duration>,
}

impl Resizing {
    pub fn record_preparation(&mut self, worker: WorkerId) {
        self.prepared.insert(worker);
    }

    pub fn forget_worker(&mut self, worker: WorkerId) {
        self.requested.remove(&worker);
        self.prepared.remove(&worker);
    }

    pub fn restart_timeout(&mut self) {
        self.first_prepared_at = None;
    }

    pub fn list_prepared_workers(&self, newcomers: &BTreeSet<WorkerId>) -> BTreeSet<WorkerId> {
        newcomers & &self.prepared
    }

    /// Returns the `newcomers` that have compiled the model, or none while the others are awaited.
    pub fn list_ready_workers(
        &mut self,
        newcomers: &BTreeSet<WorkerId>,
        now: Duration,
    ) -> BTreeSet<WorkerId> {
        let ready = self.list_prepared_workers(newcomers);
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
