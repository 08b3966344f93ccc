//! Tracks who leads, and makes a leader without a quorum step down.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{RaftMetrics, ServerState};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Member;
use super::messages::Admission;
use super::types::{Types, Vote};
use crate::NodeId;
use crate::log::Leader;

#[derive(Clone, Copy)]
pub struct Contact {
    /// The time of the last message of a leader, or else of this node's start.
    pub heard_at: Instant,
    /// The term of that leader.
    pub term: Option<u64>,
    /// The time of the last survey or vote of another candidate.
    pub postponed_at: Option<Instant>,
    /// The time of this node's last vote, until a leader is heard.
    pub voted_at: Option<Instant>,
}

pub struct Leadership {
    /// Names only a leader that has committed an entry of its own term.
    pub leader: watch::Sender<Option<Leader>>,
    contact: Mutex<Contact>,
    lease: Duration,
}

impl Leadership {
    pub fn new(lease: Duration) -> Self {
        Self {
            leader: watch::Sender::new(None),
            contact: Mutex::new(Contact {
                heard_at: Instant::now(),
                term: None,
                postponed_at: None,
                voted_at: None,
            }),
            lease,
        }
    }

    pub fn get_contact(&self) -> Contact {
        *self.contact.lock()
    }

    /// Records a sign of life of `leader`, unless a later leader is alive.
    pub fn record_contact(&self, leader: Leader, is_ready: bool) {
        let mut contact = self.contact.lock();
        if contact.term > Some(leader.term) && contact.heard_at.elapsed() < self.lease {
            return;
        }
        contact.heard_at = Instant::now();
        contact.term = Some(leader.term);
        contact.voted_at = None;
        if is_ready {
            self.publish_leader(Some(leader));
        }
    }

    pub fn postpone_candidacy(&self) {
        self.contact.lock().postponed_at = Some(Instant::now());
    }

    pub fn record_vote(&self) {
        self.postpone_candidacy();
        self.contact.lock().voted_at = Some(Instant::now());
    }

    fn publish_leader(&self, leader: Option<Leader>) {
        self.leader.send_if_modified(|current| {
            let is_changed = *current != leader;
            if is_changed {
                tracing::info!(?leader, "the leader changed");
                *current = leader;
            }
            is_changed
        });
    }

    /// Forgets a leader that is silent, or that is `follower`.
    fn expire_leader(&self, follower: NodeId) {
        let contact = self.contact.lock();
        let leader_id = self.leader.borrow().as_ref().map(|leader| leader.node_id);
        if leader_id == Some(follower) || contact.heard_at.elapsed() >= self.lease {
            self.publish_leader(None);
        }
    }
}

impl Member {
    /// Keeps `Leadership` current. Returns when openraft has stopped.
    pub(super) async fn track_leadership(&self) -> anyhow::Error {
        let mut server_metrics = self.raft.server_metrics();
        let mut apply_progress = self.raft.watch_apply_progress();
        let mut elected: Option<(Vote, Instant)> = None;
        loop {
            let metrics = self.raft.metrics().borrow_watched().clone();
            if let Err(error) = metrics.running_state {
                return anyhow::Error::new(error).context("the log has stopped");
            }
            let node_count = metrics.membership_config.membership().nodes().count();
            let router = &self.transport.router;
            router.set_node_count(node_count.max(self.config.nodes.len()));

            self.timing.record_term(metrics.current_term);
            let vote = metrics.vote;
            if metrics.state == ServerState::Leader && vote.leader_id.node_id == self.node_id {
                elected.take_if(|(elected_vote, _)| *elected_vote != vote);
                let tenure = elected.get_or_insert((vote, Instant::now())).1.elapsed();
                self.update_own_leadership(&metrics, tenure).await;
            } else {
                self.leadership.expire_leader(self.node_id);
            }
            tokio::select! {
                biased;
                Ok(()) = server_metrics.changed() => {}
                Ok(()) = apply_progress.changed() => {}
                () = sleep(self.timing.heartbeat) => {}
            }
        }
    }

    async fn update_own_leadership(&self, metrics: &RaftMetrics<Types>, tenure: Duration) {
        let leader_id = metrics.vote.leader_id;
        let term = leader_id.term;
        let is_only_voter = metrics.membership_config.voter_ids().eq([self.node_id]);
        let quorum_silence = match metrics.last_quorum_acked {
            _ if is_only_voter => Duration::ZERO,
            Some(time) => openraft::Instant::elapsed(&*time).min(tenure),
            None => tenure,
        };
        if quorum_silence > 3 * self.timing.get_failure_timeout() {
            tracing::warn!(?quorum_silence, "stepping down without a quorum");
            self.abandon_term(term).await;
            return;
        }
        // A leader's log holds every committed entry.
        self.gate.admit(Some(Admission {
            incarnation: self.gate.incarnation,
            catch_up_log_id: self.get_last_log_id(),
        }));
        let leader = Leader {
            node_id: self.node_id,
            address: self.transport.own_address.clone(),
            term,
        };
        let is_ready = (metrics.last_applied).is_some_and(|log_id| log_id.leader_id == leader_id);
        self.leadership.record_contact(leader, is_ready);
    }

    /// Votes for a node that does not exist, which outranks every real leader of `term` and none of
    /// a later term. A leader steps down, and the next candidacy has a term above `term`.
    pub(super) async fn abandon_term(&self, term: u64) {
        let request = VoteRequest::new(Vote::new(term, NodeId::MAX), self.get_last_log_id());
        _ = self.raft.vote(request).await;
    }
}
