//! Suspects a silent member long before its session times out, because its eviction costs only a piece.
//! See `journal/design/failure-detection.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use super::registry::{Entry, WorkerRegistry};
use crate::message::WorkerId;

/// A member is suspected once its heartbeat is this late.
const MIN_TOLERANCE: Duration = Duration::from_secs(1);
/// After a false suspicion, only the session timeout applies for this long.
const BACKOFF: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Suspicion {
    disabled_until: Duration,
}

impl Suspicion {
    /// A suspect that is heard again shows that the machines or the network stall at times.
    pub fn record_message(&mut self, entry: &mut Entry, now: Duration) {
        entry.last_received_at = now;
        if std::mem::take(&mut entry.is_suspected) {
            self.disabled_until = now + BACKOFF;
        }
    }

    /// Returns the silent `members`. If over a third are late, the leader's own links may be the cause.
    pub fn list_suspects(
        &mut self,
        members: &BTreeSet<WorkerId>,
        registry: &WorkerRegistry,
        now: Duration,
    ) -> Vec<WorkerId> {
        let get_entry = |worker: &WorkerId| &registry.entries[&worker.node];
        let mut late =
            Vec::from_iter((members.iter().copied()).filter(|it| get_entry(it).is_overdue(now)));
        if late.len() > (members.len() + 1) / 3 {
            self.disabled_until = self.disabled_until.max(now + MIN_TOLERANCE);
        }
        if now < self.disabled_until {
            return Vec::new();
        }
        late.retain(|worker| {
            let entry = get_entry(worker);
            now >= entry.last_received_at + entry.timeouts.heartbeat_interval + MIN_TOLERANCE
        });
        late
    }
}
