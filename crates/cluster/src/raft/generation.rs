//! Fences the logs that lack an addition or a removal of nodes.
//!
//! An old disk holds an old list of voters, and a quorum of that list can be less than a third of
//! the current nodes. So each change of the nodes starts a *generation*, whose number is kept
//! outside the log too, in the cluster file. A log of an earlier generation is *outdated*: its node
//! never campaigns, nobody follows it, and it is replaced by an empty log.
//!
//! `journal/restarted-members.md` has the argument.

use std::sync::atomic::Ordering::Relaxed;

use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};

use super::Member;

/// What a node knows of the generations. Every request carries it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Generations {
    /// The generation of the last membership in the node's log.
    pub stored: u64,
    /// A committed generation that every member has stored, except those that were down.
    pub settled: u64,
}

impl Generations {
    pub fn is_outdated_by(self, other: Self) -> bool {
        self.stored < other.settled
    }
}

/// The cause with which a member stops so that its log can be replaced.
#[derive(Debug, thiserror::Error)]
#[error("the log lacks an addition or a removal of nodes")]
pub struct OutdatedLog;

impl Member {
    pub fn get_generations(&self) -> Generations {
        Generations {
            stored: self.get_membership().membership().generation,
            settled: self.transport.generations.borrow().settled,
        }
    }

    pub(super) fn settle_generation(&self, generation: u64) {
        self.transport.generations.send_if_modified(|current| {
            let is_later = generation > current.settled;
            current.settled = current.settled.max(generation);
            is_later
        });
    }

    /// Adopts the settled generation of `sender`. If it shows that this node's log is outdated, the
    /// member stops instead: that log may hold entries which a quorum of outdated nodes committed.
    pub(super) fn adopt_generation(&self, sender: Generations) -> Result<(), OutdatedLog> {
        // Only the sender's log is evidence, because its cluster file may have been edited.
        let settled = sender.settled.min(sender.stored);
        if self.get_last_log_id().is_none() {
            self.joined_generation.fetch_max(settled, Relaxed);
        }
        let stored = self.get_generations().stored;
        if settled > stored.max(self.joined_generation.load(Relaxed)) {
            self.log_outdated.notify_one();
            return Err(OutdatedLog);
        }
        self.settle_generation(settled);
        Ok(())
    }

    /// Keeps the generations of outgoing requests and of the cluster file current. Returns once the
    /// log is known to be outdated.
    pub(super) async fn track_generations(&self) -> anyhow::Error {
        let mut server_metrics = self.raft.server_metrics();
        let mut generations = self.transport.generations.subscribe();
        let mut saved_generation = self.config.generation;
        loop {
            let Generations { stored, settled } = self.get_generations();
            self.transport.generations.send_if_modified(|current| {
                current.stored = stored;
                false
            });
            if std::mem::replace(&mut saved_generation, settled) < settled {
                let config = self.config.clone();
                tokio::task::spawn_blocking(move || {
                    if let Err(error) = config.record_change(settled, &[]) {
                        tracing::warn!("{error:#}; copy the current cluster file to this node");
                    }
                });
            }
            tokio::select! {
                Ok(()) = server_metrics.changed() => {}
                Ok(()) = generations.changed() => {}
                () = self.log_outdated.notified() => return OutdatedLog.into(),
            }
        }
    }
}
