//! The leader that this node knows, and its last contact with it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::NodeId;
use crate::log::Leader;

#[derive(Clone, Copy)]
pub struct Contact {
    /// The time of the last message of a leader, or else of this node's start.
    pub heard_at: Instant,
    /// The same for a leader that was ready.
    pub ready_at: Instant,
    /// The term of the last leader.
    pub term: Option<u64>,
    /// The time of this node's last vote or pause.
    pub postponed_at: Option<Instant>,
    /// The time of the last poll of a candidate that this node would vote for.
    pub polled_at: Option<Instant>,
    /// This node does not campaign before then.
    pub abstains_until: Option<Instant>,
    /// This node's last poll reached too few nodes for a recovery.
    pub is_isolated: bool,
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
                ready_at: Instant::now(),
                term: None,
                postponed_at: None,
                polled_at: None,
                abstains_until: None,
                is_isolated: false,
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
        contact.is_isolated = false;
        if is_ready {
            contact.ready_at = contact.heard_at;
            self.publish_leader(Some(leader));
        }
    }

    /// Counts the leader of `term` as silent for `failure_timeout`, unless a later one has been heard.
    pub fn record_exit(&self, term: u64, failure_timeout: Duration) {
        let mut contact = self.contact.lock();
        if contact.term == Some(term)
            && let Some(time) = Instant::now().checked_sub(failure_timeout)
        {
            contact.heard_at = contact.heard_at.min(time);
            self.publish_leader(None);
        }
    }

    pub fn postpone_candidacy(&self) {
        self.contact.lock().postponed_at = Some(Instant::now());
    }

    pub fn abstain(&self, duration: Duration) {
        self.contact.lock().abstains_until = Some(Instant::now() + duration);
    }

    pub fn record_poll(&self) {
        self.contact.lock().polled_at = Some(Instant::now());
    }

    pub fn set_isolated(&self, is_isolated: bool) {
        self.contact.lock().is_isolated = is_isolated;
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
    pub fn expire_leader(&self, follower: NodeId) {
        let contact = self.contact.lock();
        let leader_id = self.leader.borrow().as_ref().map(|leader| leader.node_id);
        if leader_id == Some(follower) || contact.heard_at.elapsed() >= self.lease {
            self.publish_leader(None);
        }
    }
}
