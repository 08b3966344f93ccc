//! Fences the logs that lack an addition or a removal of nodes.
//!
//! An old disk holds an old list of voters, and a quorum of that list can be less than a third of
//! the current nodes. So each change of the nodes starts a *generation*, which is kept outside
//! the log too, in the cluster file. A log that lacks it is *outdated*: its node never campaigns,
//! nobody follows it, and it is replaced by an empty log. Nodes whose generations conflict ignore
//! each other, because nothing shows which of them is current.
//!
//! `journal/restarted-members.md` has the argument.

use std::sync::{Arc, Once};

use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::messages::Generations;
use super::replica::Replica;
use crate::Generation;

/// The cause with which a member stops so that its log can be replaced.
#[derive(Debug, thiserror::Error)]
#[error("the log lacks an addition or a removal of nodes")]
pub struct OutdatedLog;

pub struct GenerationFence {
    replica: Arc<Replica>,
    /// The settled generation that this process learned while its log was empty.
    joined_generation: Mutex<Generation>,
    conflict_warning: Once,
    log_outdated: Notify,
}

impl GenerationFence {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self {
            replica,
            joined_generation: Mutex::default(),
            conflict_warning: Once::new(),
            log_outdated: Notify::new(),
        }
    }

    /// Adopts the settled generation of `sender`. If it shows that this node's log is outdated, the
    /// member stops instead: that log may hold entries which a quorum of outdated nodes committed.
    /// Returns whether the member may answer the sender.
    pub fn try_adopt_generation(&self, sender: &Generations) -> bool {
        // Only the sender's log is evidence, because its cluster file may have been edited.
        let settled = sender.settled.find_common_ancestor(&sender.stored);
        // Held to the end, so that concurrent requests cannot adopt conflicting generations.
        let mut joined = self.joined_generation.lock();
        let own = self.replica.get_generations();
        if settled.conflicts_with(&own.settled) {
            self.conflict_warning.call_once(|| {
                tracing::warn!(
                    "another node has a conflicting generation, so the cluster has split; copy the \
                     current cluster file to the nodes that were restored, and restart them"
                );
            });
            return false;
        }
        if self.replica.get_last_log_id().is_none() {
            joined.advance_to(&settled);
        }
        self.replica.settle_generation(&settled);
        let is_current = own.stored.includes(&settled) || joined.includes(&settled);
        if !is_current {
            self.log_outdated.notify_one();
        }
        is_current
    }

    /// Keeps the generations of outgoing requests and of the cluster file current. Returns once the
    /// log is known to be outdated.
    pub async fn track_generations(&self) -> anyhow::Error {
        let mut server_metrics = self.replica.raft.server_metrics();
        let mut generations = self.replica.transport.generations.subscribe();
        let mut saved_generation = self.replica.config.generation.clone();
        loop {
            let Generations { stored, settled } = self.replica.get_generations();
            self.replica
                .transport
                .generations
                .send_if_modified(|current| {
                    current.stored = stored;
                    false
                });
            if saved_generation.advance_to(&settled) {
                self.spawn_file_update(settled);
            }
            tokio::select! {
                biased;
                Ok(()) = server_metrics.changed() => {}
                Ok(()) = generations.changed() => {}
                () = self.log_outdated.notified() => break,
            }
        }
        // With an empty log and the old file, this node could form the old cluster again.
        _ = self
            .spawn_file_update(self.replica.get_generations().settled)
            .await;
        OutdatedLog.into()
    }

    fn spawn_file_update(&self, settled: Generation) -> JoinHandle<()> {
        let config = self.replica.config.clone();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = config.record_change(&settled, &[]) {
                tracing::warn!("{error:#}; copy the current cluster file to this node");
            }
        })
    }
}
