//! One member's part of a round, and the threads that do it.

mod absorb;
mod check;
mod expand;
mod holdings;
mod level;
mod member;
mod predecessor;
mod round;
mod router;
mod sinks;
mod stealing;
mod sweep;
mod threads;
mod transfer;
mod wire;

use std::sync::Arc;

pub use member::{Link, Member};
pub use stealing::ChunkQueue;

use crate::search::{Report, Statistics};
use crate::space::{LeafTable, RowCache, Space};
use crate::store::Frontier;

/// The caches, buffers and results of one thread. The modules beside this one add its tasks.
struct Worker {
    space: Arc<Space>,
    leaves: LeafTable,
    rows: RowCache,
    sinks: sinks::SinkCache,
    absorber: absorb::Absorber,
    checker: check::Checker,
    expander: expand::Expander,
    router: router::Router,
    frontier: Frontier,
    state: Vec<u64>,
    successor: Vec<u64>,
    /// The least state in which a rule reached an evaluation limit. Greater states are then not
    /// expanded: each could take as long, and the model is invalid anyway.
    limit_state: Option<Vec<u64>>,
    /// Covers accumulate over all rounds, because a memoized evaluation hits them only once.
    statistics: Statistics,
    report: Report,
}

impl Worker {
    fn new(space: &Arc<Space>) -> Self {
        Self {
            space: Arc::clone(space),
            leaves: LeafTable::new(Arc::clone(space)),
            rows: RowCache::new(Arc::clone(space)),
            sinks: sinks::SinkCache::default(),
            absorber: absorb::Absorber::default(),
            checker: check::Checker::new(space),
            expander: expand::Expander::new(space),
            router: router::Router::new(Arc::clone(space)),
            frontier: Frontier::default(),
            state: space.create_state(),
            successor: space.create_state(),
            limit_state: None,
            statistics: Statistics {
                concrete_state_count: 0,
                rule_counts: vec![0; space.get_description().rules.len()],
                covers: space.create_covers(),
            },
            report: Report::default(),
        }
    }

    /// Moves the results since the last call into `report`.
    fn drain_results(&mut self, report: &mut Report) {
        report.merge(std::mem::take(&mut self.report));
        report.sent += std::mem::take(&mut self.router.sent);
        report.statistics.merge(&self.statistics);
        self.statistics.concrete_state_count = 0;
        self.statistics.rule_counts.fill(0);
        self.limit_state = None;
    }
}
