//! Fences the logs that lack an addition or a removal of nodes.
//!
//! An old disk holds an old list of voters, and a quorum of that list can be less than a third of
//! the current nodes. So each change of the nodes starts a *generation*, which is kept outside
//! the log too, in the cluster file. A log that lacks it is *outdated*: its node never campaigns,
//! and nobody follows it. Nodes whose generations conflict ignore each other,
//! because nothing shows which of them is current.
//!
//! `journal/design/restarted-members.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Once};

use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Duration, Instant};

use super::lost_removals::record_listed_removals;
use super::membership_manager::MembershipManager;
use super::messages::{Announcement, Generations};
use super::replica::Replica;
use super::term::Term;
use crate::config::NodeConfig;
use crate::store::Store;
use crate::{Generation, NodeId};

const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(60);

/// The cause with which a member stops so that its log can be replaced.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum OutdatedLog {
    #[error("the log lacks an addition or a removal of nodes")]
    Generation,
    #[error(
        "the log has committed entries that the cluster lacks, because the cluster was restored or \
         formed again without them"
    )]
    Fork,
    #[error("the log has no run, and another node has restored a log that has runs")]
    EmptyFormation,
}

/// The settled generation, with its nodes if this node's log has them.
#[derive(Clone, Default, PartialEq)]
struct FileUpdate {
    generation: Generation,
    nodes: BTreeMap<NodeId, NodeConfig>,
    removed_nodes: BTreeSet<NodeId>,
}

pub struct GenerationFence {
    replica: Arc<Replica>,
    conflict_warning: Once,
    /// The proven generation of each node that has announced one that this log lacks, and when.
    announcements: Mutex<BTreeMap<NodeId, (Generation, Instant)>>,
    /// The last term in which this node led and got such an announcement, and the time of the first.
    first_announcement: Mutex<Option<(Term, Instant)>>,
}

impl GenerationFence {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self {
            replica,
            conflict_warning: Once::new(),
            announcements: Mutex::default(),
            first_announcement: Mutex::default(),
        }
    }

    /// Whether the member may answer a node that has the generations `sender`.
    pub fn may_answer(&self, sender: &Generations) -> bool {
        if (sender.get_proven()).conflicts_with(&self.replica.get_generations().settled) {
            self.conflict_warning.call_once(|| {
                tracing::warn!(
                    "another node has a conflicting generation, so the cluster has split; copy the \
                     current cluster file to the nodes that were restored, and restart them"
                );
            });
            return false;
        }
        self.replica.replacement_cause.borrow().is_none()
    }

    /// Adopts the settled generation of `sender`. If it shows that this node leads an outdated log,
    /// the member stops: that log may hold entries which a quorum of outdated nodes committed.
    pub fn adopt_generation(&self, sender: &Generations) {
        self.replica.settle_generation(&sender.get_proven());
        if self.replica.is_leader() && self.replica.is_outdated() {
            self.replica.replace_log(OutdatedLog::Generation);
        }
    }

    /// Adopts the generation of `sender`, unless that node may have missed a restore. Not every restore
    /// is recorded, so one node suffices only if this log's nodes can be the old third of its generation.
    /// Otherwise more than a third must announce it.
    pub fn record_announcement(
        &self,
        announcement: &Announcement,
        sender: &Generations,
        membership: &MembershipManager,
    ) {
        // Only a leader is certain to know of the last restore.
        if !self.replica.is_leader()
            || self.replica.is_backup()
            || self.replica.get_position().has_discarded_sender(sender)
        {
            return;
        }
        let generation = sender.get_proven();
        let mut announcements = self.announcements.lock();
        announcements.insert(announcement.node_id, (generation.clone(), Instant::now()));
        let holders = announcements.values().filter(|(other, time)| {
            other.includes(&generation) && time.elapsed() < ANNOUNCEMENT_LIFETIME
        });
        let own_count = self.replica.config.nodes.len();
        let node_count = generation.get_node_count().max(own_count);
        if own_count <= node_count / 3
            || holders.count() > node_count / 3
            || self.leads_old_third(announcement, node_count, membership)
        {
            self.adopt_generation(sender);
        }
    }

    /// Whether this leader's log is an old copy of the announced one, and the nodes that have followed
    /// it are at most a third of that log's members. A restore starts all of its nodes instead.
    fn leads_old_third(
        &self,
        announcement: &Announcement,
        node_count: usize,
        membership: &MembershipManager,
    ) -> bool {
        // A new leader has not reached all of its followers yet.
        let (term, mut first) = (self.replica.get_term(), self.first_announcement.lock());
        first.take_if(|(first_term, _)| *first_term != term);
        let elapsed = first.get_or_insert((term, Instant::now())).1.elapsed();
        let removed_nodes = &announcement.removed_nodes;
        let followers = (membership.list_members().into_iter())
            .filter(|member| member.silence.is_some() && !removed_nodes.contains(&member.node_id));
        let history = self.replica.disk.history.applied.lock();
        elapsed >= 2 * self.replica.timing.get_failure_timeout()
            && history.find_common_length(&announcement.history) > 0
            && followers.count() <= node_count.saturating_sub(removed_nodes.len()) / 3
    }

    /// Keeps the generations of outgoing requests and the cluster file current. Returns once the log
    /// must be replaced.
    pub async fn track_generations(&self, membership: &MembershipManager) -> anyhow::Error {
        let mut server_metrics = self.replica.raft.server_metrics();
        let mut generations = self.replica.transport.generations.subscribe();
        let mut retired_nodes = membership.retired_nodes.clone();
        let mut replacement_cause = self.replica.replacement_cause.subscribe();
        let mut last_update = FileUpdate::default();
        let cause = loop {
            if let Some(cause) = *replacement_cause.borrow_and_update() {
                break cause;
            }
            self.replica.publish_stored_generation();
            let update = self.create_file_update(membership);
            if update != last_update {
                last_update = update.clone();
                self.spawn_file_update(update);
            }
            tokio::select! {
                biased;
                Ok(()) = server_metrics.changed() => {}
                Ok(()) = generations.changed() => {}
                Ok(()) = retired_nodes.changed() => {}
                Ok(()) = replacement_cause.changed() => {}
            }
        };
        // With an empty log and the old file, this node could form the old cluster again.
        _ = (self.spawn_file_update(self.create_file_update(membership))).await;
        cause.into()
    }

    fn create_file_update(&self, membership: &MembershipManager) -> FileUpdate {
        let mut update = FileUpdate {
            generation: self.replica.get_generations().settled,
            ..FileUpdate::default()
        };
        let stored = self.replica.get_membership();
        let stored = stored.membership();
        if stored.generation == update.generation && update.generation != Generation::default() {
            update.nodes = stored
                .nodes()
                .map(|(&id, node)| (id, node.clone()))
                .collect();
            update.removed_nodes = membership.list_removed_nodes();
        }
        update
    }

    fn spawn_file_update(&self, update: FileUpdate) -> JoinHandle<()> {
        let (config, disk) = (self.replica.config.clone(), self.replica.disk.clone());
        tokio::task::spawn_blocking(move || {
            let FileUpdate {
                generation,
                nodes,
                removed_nodes,
            } = update;
            if let Err(error) = config.record_change(&generation, &nodes, &removed_nodes) {
                tracing::warn!("{error:#}; copy the current cluster file to this node");
            } else if !removed_nodes.is_empty() {
                let record = move |store: &Store| record_listed_removals(store, &removed_nodes);
                tokio::spawn(async move { disk.run_task(record).await });
            }
        })
    }
}
