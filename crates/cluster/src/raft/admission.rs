//! Keeps a restarted node out of every quorum until its log is known to be current.
//!
//! A node cannot tell whether its disk was wiped or rolled back, so it distrusts its log after
//! every start. It acknowledges nothing until it is *admitted*, and it does not vote until it has
//! then caught up, which makes it *confirmed*.
//!
//! A leader admits an incarnation by learning of it and then committing an entry. Whatever an earlier
//! incarnation acknowledged precedes that entry, and no election in which an earlier incarnation voted
//! can still succeed. The `recovery` module commits such an entry when too few members are confirmed.
//!
//! `journal/design/replicated-log.md` has the argument.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::messages::{Admission, Incarnation};
use super::state_machine::Raft;
use super::term::LogId;
use crate::NodeId;

/// The admission of this process.
pub struct Gate {
    pub incarnation: Incarnation,
    admission: OnceLock<Admission>,
}

impl Gate {
    pub fn new() -> Self {
        Self {
            incarnation: rand::random(),
            admission: OnceLock::new(),
        }
    }

    /// Returns `admission` if it is for this incarnation.
    pub fn validate(&self, admission: Option<Admission>) -> Option<Admission> {
        admission.filter(|admission| admission.incarnation == self.incarnation)
    }

    /// Records a valid `admission`, unless it is a permit. The node must have stored the vote of its issuer.
    pub fn admit(&self, admission: Option<Admission>) {
        if let Some(admission) = self.validate(admission)
            && admission.catch_up_log_id.is_some()
        {
            _ = self.admission.set(admission);
        }
    }

    pub fn is_admitted(&self) -> bool {
        self.admission.get().is_some()
    }

    pub fn is_confirmed(&self, last_log_id: Option<LogId>) -> bool {
        (self.admission.get()).is_some_and(|admission| last_log_id >= admission.catch_up_log_id)
    }
}

/// The admissions that this node has issued since its last candidacy began.
#[derive(Default)]
pub struct Issuer {
    issued: Mutex<BTreeMap<NodeId, Admission>>,
    waiting: Mutex<BTreeMap<NodeId, Incarnation>>,
    has_waiting: Notify,
}

impl Issuer {
    pub fn get_admission(&self, node: NodeId) -> Option<Admission> {
        self.issued.lock().get(&node).copied()
    }

    pub fn issue(
        &self,
        nodes: impl IntoIterator<Item = (NodeId, Incarnation)>,
        catch_up_log_id: LogId,
    ) {
        let create_admission = |incarnation| Admission {
            incarnation,
            catch_up_log_id: Some(catch_up_log_id),
        };
        let admissions = (nodes.into_iter()).map(|(node, id)| (node, create_admission(id)));
        self.issued.lock().extend(admissions);
    }

    pub fn revoke_all(&self) {
        self.issued.lock().clear();
    }

    /// Records that `incarnation` of `node` refused a request.
    pub fn add_waiting(&self, node: NodeId, incarnation: Incarnation) {
        self.waiting.lock().insert(node, incarnation);
        self.has_waiting.notify_one();
    }

    /// Admits restarted nodes, all that are waiting with one entry.
    pub async fn admit_nodes(&self, raft: &Raft) -> anyhow::Error {
        loop {
            let waiting = self.take_waiting().await;
            if let Ok(response) = raft.write_blank().await {
                let nodes: Vec<NodeId> = waiting.keys().copied().collect();
                tracing::info!(node_count = nodes.len(), "admitted restarted nodes");
                self.issue(waiting, response.log_id);
                _ = raft.trigger().reset_backoff(nodes).await;
                _ = raft.trigger().heartbeat().await;
            }
        }
    }

    /// Returns the waiting incarnations that have no admission yet, once there are any.
    async fn take_waiting(&self) -> BTreeMap<NodeId, Incarnation> {
        loop {
            self.has_waiting.notified().await;
            let mut waiting = std::mem::take(&mut *self.waiting.lock());
            waiting.retain(|&node, &mut incarnation| {
                (self.get_admission(node)).is_none_or(|issued| issued.incarnation != incarnation)
            });
            if !waiting.is_empty() {
                return waiting;
            }
        }
    }
}
