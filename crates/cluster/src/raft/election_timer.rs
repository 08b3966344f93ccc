//! Decides when a node that hears no leader campaigns, in place of openraft's timer.
//!
//! With hundreds of voters, uniformly random timeouts start dozens of elections at once. Here the
//! coordinators go first, in order. Workers follow with exponentially distributed delays, and a
//! poll postpones the nodes that would vote for its sender.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::replica::Replica;
use crate::config::Role;

/// Coordinators beyond this rank share one time slot.
const MAX_COORDINATOR_RANK: u32 = 4;
/// The polls of others stretch a node's delay by at most this factor, because their sender may be
/// unable to win.
const MAX_POSTPONEMENT_FACTOR: u32 = 4;

pub struct ElectionTimer<'a> {
    replica: &'a Replica,
    /// When this node's last campaign or search for a leader ended.
    attempted_at: Option<Instant>,
}

impl<'a> ElectionTimer<'a> {
    pub fn new(replica: &'a Replica) -> Self {
        Self {
            replica,
            attempted_at: None,
        }
    }

    pub fn record_attempt(&mut self) {
        self.attempted_at = Some(Instant::now());
    }

    pub async fn wait_for_turn(&self) {
        let Replica {
            leadership, timing, ..
        } = self.replica;
        let draw = fastrand::f64();
        loop {
            let contact = leadership.get_contact();
            let failure_timeout = timing.get_failure_timeout();
            // A voter refuses to vote for one lease after it heard from a leader or restarted.
            let is_leased = contact.term.is_some() || self.replica.get_last_log_id().is_some();
            let lease = if is_leased {
                failure_timeout
            } else {
                Duration::ZERO
            };
            let last_attempt = contact.postponed_at.max(self.attempted_at);
            let retry_at = last_attempt.map(|time| time + failure_timeout / 2);
            let start = contact.heard_at + lease;
            let start = retry_at.map_or(start, |time| time.max(start));
            let delay = self.compute_delay(draw);
            let postponed = (contact.polled_at).map_or(start, |time| time + failure_timeout / 2);
            let latest = start + failure_timeout + delay * (MAX_POSTPONEMENT_FACTOR - 1);
            let deadline = postponed.clamp(start, latest) + delay;
            if deadline <= Instant::now() {
                return;
            }
            let wake_at = deadline.min(Instant::now() + timing.lease);
            sleep_until(wake_at).await;
            // After a pause, every resumed node's delay would have passed at once.
            if wake_at.elapsed() > timing.lease {
                leadership.postpone_candidacy();
            }
        }
    }

    /// `draw` is uniform in `0.0..1.0`.
    fn compute_delay(&self, draw: f64) -> Duration {
        let Replica { config, timing, .. } = self.replica;
        let slot = timing.heartbeat / 2;
        let has_log = self.replica.has_log();
        let rank = (config.iter_nodes())
            .filter(|(id, node)| *id < self.replica.node_id && node.role == Role::Coordinator);
        let rank = (rank.count() as u32).min(MAX_COORDINATOR_RANK);
        match (self.replica.get_own_node().role, has_log) {
            (Role::Coordinator, false) => timing.lease * rank,
            (Role::Coordinator, true) => slot * rank + slot.mul_f64(0.5 + draw / 2.0),
            (Role::Worker, false) => timing.lease.mul_f64(1.0 + draw),
            (Role::Worker, true) => {
                // The expected number of workers whose delay has passed doubles with each slot.
                let position = 1.0 + draw * config.count_members() as f64;
                // Slots widen while no leader emerges, so that slow polls cause no further ones.
                let leaderless_time = self.replica.leadership.get_contact().heard_at.elapsed();
                let stretch =
                    (leaderless_time.div_duration_f64(timing.lease) - 0.5).clamp(1.0, 8.0);
                slot.mul_f64(f64::from(MAX_COORDINATOR_RANK + 2) + stretch * position.log2())
            }
        }
    }
}
