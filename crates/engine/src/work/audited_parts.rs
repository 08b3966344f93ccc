//! The results of a member's audit, which outlast an epoch. See `journal/design/cost-of-recovery.md`.

use std::sync::{Arc, Weak};

use crate::search::position::Position;
use crate::search::report::AuditReport;
use crate::space::StateSpace;
use crate::store::OwnedShard;

/// The result of one task.
pub struct AuditedPart<S: StateSpace> {
    /// Each with its position after the task.
    shards: Vec<(Weak<OwnedShard<S>>, Position)>,
    has_violation: bool,
    pub report: AuditReport,
}

impl<S: StateSpace> AuditedPart<S> {
    pub fn new(shards: &[Arc<OwnedShard<S>>], has_violation: bool, report: AuditReport) -> Self {
        let describe_shard = |shard: &Arc<OwnedShard<S>>| {
            (Arc::downgrade(shard), shard.states.lock().get_position())
        };
        Self {
            shards: shards.iter().map(describe_shard).collect(),
            has_violation,
            report,
        }
    }

    /// Whether the part has `shard` at its current position.
    pub fn has_shard(&self, shard: &Arc<OwnedShard<S>>) -> bool {
        self.shards.iter().any(|(audited, position)| {
            audited.as_ptr() == Arc::as_ptr(shard)
                && *position == shard.states.lock().get_position()
        })
    }
}

pub struct AuditedParts<S: StateSpace> {
    /// They are disjoint.
    pub parts: Vec<AuditedPart<S>>,
    /// The rounds in which the member has begun to audit.
    pub attempt_count: u32,
}

impl<S: StateSpace> Default for AuditedParts<S> {
    fn default() -> Self {
        Self {
            parts: Vec::new(),
            attempt_count: 0,
        }
    }
}

impl<S: StateSpace> AuditedParts<S> {
    /// Keeps the parts all of whose shards are unchanged and still `owned`.
    pub fn retain_current_parts(&mut self, owned: &[Arc<OwnedShard<S>>], has_violation: bool) {
        self.parts.retain(|part| {
            let current_count = owned.iter().filter(|shard| part.has_shard(shard)).count();
            current_count == part.shards.len() && part.has_violation == has_violation
        });
    }
}
