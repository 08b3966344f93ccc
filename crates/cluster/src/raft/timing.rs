//! The intervals and timeouts of the log.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Changes of the term count towards the backoff for this long.
const CHURN_WINDOW: Duration = Duration::from_secs(60);
const MAX_BACKOFF_FACTOR: usize = 5;

pub struct Timing {
    pub heartbeat: Duration,
    /// A follower that has not heard from its leader for this long may vote for another.
    pub lease: Duration,
    /// The last few terms, and when this node first saw each.
    recent_terms: Mutex<VecDeque<(u64, Instant)>>,
}

impl Timing {
    /// `nodes_per_core` counts the nodes that share this machine. They delay each other.
    pub fn new(node_count: usize, nodes_per_core: usize) -> Self {
        let contention_ms = (15 * nodes_per_core).min(1000);
        let heartbeat = Duration::from_millis((200 + node_count / 2 + contention_ms) as u64);
        Self {
            heartbeat,
            lease: 6 * heartbeat,
            recent_terms: Mutex::default(),
        }
    }

    pub fn record_term(&self, term: u64) {
        let mut terms = self.recent_terms.lock();
        if terms.back().is_none_or(|&(last_term, _)| last_term != term) {
            terms.push_back((term, Instant::now()));
            if terms.len() > MAX_BACKOFF_FACTOR + 2 {
                terms.pop_front();
            }
        }
    }

    /// Returns the time after which silence counts as a failure. It is one lease, and grows while
    /// terms change often, so that overloaded machines settle on a leader.
    pub fn get_failure_timeout(&self) -> Duration {
        let terms = self.recent_terms.lock();
        let recent = terms
            .iter()
            .filter(|(_, time)| time.elapsed() < CHURN_WINDOW);
        self.lease * recent.count().saturating_sub(2).max(1) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_grows_with_new_terms_up_to_a_limit() {
        let timing = Timing::new(0, 0);
        let factors = [0, 1, 1, 2, 3, 4, 5, 6, 7, 8].map(|term| {
            timing.record_term(term);
            timing.get_failure_timeout().as_millis() / timing.lease.as_millis()
        });
        assert_eq!(factors, [1, 1, 1, 1, 2, 3, 4, 5, 5, 5]);
    }
}
