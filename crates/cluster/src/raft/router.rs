//! Routes the calls of a leader or a candidate through relays.
//!
//! Raft sends nearly the same request to every member. In a large cluster, equal requests for one
//! group of members travel as one frame to a relay in that group, which forwards them and returns
//! the replies together. A relay only carries messages, so it adds nothing to what Raft trusts.
//! See `journal/design/wide-voter-set.md`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::link::{CallBatch, Links, ReplySender, wait_for_reply};
use super::messages::{Message, Reply, Request, Target};
use crate::NodeId;

/// Near the square root of the largest intended cluster.
const GROUP_SIZE: u64 = 24;
/// Smaller clusters use no relays.
const MIN_RELAYED_NODE_COUNT: usize = 2 * GROUP_SIZE as usize;
/// A relay that stays silent for this long is replaced. The time doubles with each attempt.
const RELAY_TIMEOUT: Duration = Duration::from_millis(300);
/// A large message may first have to wait for a saturated link.
const LARGE_MESSAGE_RELAY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RELAY_ATTEMPTS: u32 = 5;
/// The time for which a failure affects the choice between the relayed and the direct route.
const PENALTY_TIME: Duration = Duration::from_secs(10);
/// Calls are collected until none has arrived for this long, at most `MAX_LINGER_COUNT` times.
const BATCH_LINGER: Duration = Duration::from_millis(1);
const MAX_LINGER_COUNT: usize = 10;

struct Call {
    target: Target,
    message: Arc<Message>,
    timeout: Duration,
    reply: ReplySender,
    /// Receives the relay that carries the call.
    relay: oneshot::Sender<NodeId>,
}

#[derive(Default)]
struct Routes {
    /// By group.
    relays: HashMap<u64, NodeId>,
    failed_as_relay_at: HashMap<NodeId, Instant>,
    missed_by_relay_at: HashMap<NodeId, Instant>,
    missed_directly_at: HashMap<NodeId, Instant>,
}

fn is_penalized(times: &HashMap<NodeId, Instant>, node: NodeId) -> bool {
    (times.get(&node)).is_some_and(|time| time.elapsed() < PENALTY_TIME)
}

pub struct RelayRouter {
    pub links: Arc<Links>,
    pub uses_relays: bool,
    routes: Arc<Mutex<Routes>>,
    calls: mpsc::UnboundedSender<Call>,
}

impl RelayRouter {
    pub fn start(links: Links, member_count: usize) -> Self {
        let (links, routes) = (Arc::new(links), Arc::<Mutex<Routes>>::default());
        let (calls, receiver) = mpsc::unbounded_channel();
        tokio::spawn(send_batches(receiver, links.clone(), routes.clone()));
        Self {
            links,
            uses_relays: member_count >= MIN_RELAYED_NODE_COUNT,
            routes,
            calls,
        }
    }

    /// Sends `message` to `target`, perhaps more than once. Returns `None` without a reply in
    /// `call_timeout`.
    pub async fn call(
        &self,
        target: Target,
        message: Arc<Message>,
        call_timeout: Duration,
    ) -> Option<Reply> {
        let node = target.node_id;
        if self.uses_relays && !self.routes.lock().prefers_direct(node) {
            // A timeout here may come from this node's own load, so it changes no route.
            let call = self.call_through_relay(target, message.clone(), call_timeout);
            return wait_for_reply(&message, call_timeout, call).await?;
        }
        let reply = (self.links.call_directly(target, message, call_timeout)).await;
        if reply.is_none() {
            self.routes
                .lock()
                .missed_directly_at
                .insert(node, Instant::now());
        }
        reply
    }

    async fn call_through_relay(
        &self,
        target: Target,
        message: Arc<Message>,
        call_timeout: Duration,
    ) -> Option<Reply> {
        let relay_timeout = match message.is_large {
            true => LARGE_MESSAGE_RELAY_TIMEOUT,
            false => RELAY_TIMEOUT,
        };
        for attempt in 0..MAX_RELAY_ATTEMPTS {
            let (reply_sender, mut reply) = oneshot::channel();
            let (relay_sender, relay) = oneshot::channel();
            _ = self.calls.send(Call {
                target,
                message: message.clone(),
                // The relay reports a silent target before this call times out.
                timeout: call_timeout * 3 / 4,
                reply: reply_sender,
                relay: relay_sender,
            });
            let relay = relay.await.ok()?;
            let sent_at = Instant::now();
            let result = match timeout(relay_timeout * (1 << attempt), &mut reply).await {
                Ok(result) => result.ok(),
                Err(_) if self.links.has_heard_from(relay, sent_at) => reply.await.ok(),
                Err(_) => None,
            };
            let (mut routes, now) = (self.routes.lock(), Instant::now());
            match result {
                Some(Some(reply)) => return Some(reply),
                Some(None) => {
                    routes.missed_by_relay_at.insert(target.node_id, now);
                    return None;
                }
                None => routes.record_relay_failure(relay),
            }
        }
        None
    }
}

impl Routes {
    /// A node that neither route reaches is left to its relay, which spares the leader.
    fn prefers_direct(&self, node: NodeId) -> bool {
        is_penalized(&self.missed_by_relay_at, node)
            && !is_penalized(&self.missed_directly_at, node)
    }

    fn record_relay_failure(&mut self, relay: NodeId) {
        self.failed_as_relay_at.insert(relay, Instant::now());
        self.relays.retain(|_, node| *node != relay);
    }

    /// Keeps the group's relay until it fails. Its successor is a target or another group's relay:
    /// one that never failed, or else the one that failed first. `calls` is not empty.
    fn select_relay(&mut self, calls: &[Call]) -> NodeId {
        let group = calls[0].target.node_id / GROUP_SIZE;
        if let Some(&relay) = self.relays.get(&group) {
            return relay;
        }
        // Nodes with adjacent ids often fail together, so the order is random.
        let mut targets = Vec::from_iter(calls.iter().map(|call| call.target.node_id));
        fastrand::shuffle(&mut targets);
        let get_last_failure = |node: &NodeId| {
            let failures = [&self.failed_as_relay_at, &self.missed_by_relay_at];
            failures.map(|times| times.get(node)).into_iter().max()
        };
        let candidates = targets.into_iter().chain(self.relays.values().copied());
        let relay = candidates.min_by_key(get_last_failure);
        let relay = relay.expect("there is a target");
        self.relays.insert(group, relay);
        relay
    }
}

/// Whether one frame can carry both messages. Entries with equal log ids are equal.
fn are_equivalent(first: &Arc<Message>, second: &Arc<Message>) -> bool {
    match (&first.request, &second.request) {
        (Request::Append(a), Request::Append(b)) => {
            (a.vote, a.prev_log_id, a.last_log_id(), a.leader_commit)
                == (b.vote, b.prev_log_id, b.last_log_id(), b.leader_commit)
        }
        (Request::Vote(a), Request::Vote(b)) => a == b,
        (Request::TransferLeader(a), Request::TransferLeader(b)) => a == b,
        (Request::VerifyLeader(a), Request::VerifyLeader(b)) => {
            (first.leader, a) == (second.leader, b)
        }
        _ => Arc::ptr_eq(first, second),
    }
}

async fn send_batches(
    mut receiver: mpsc::UnboundedReceiver<Call>,
    links: Arc<Links>,
    routes: Arc<Mutex<Routes>>,
) {
    let mut calls = Vec::new();
    while receiver.recv_many(&mut calls, usize::MAX).await > 0 {
        for _ in 0..MAX_LINGER_COUNT {
            sleep(BATCH_LINGER).await;
            if receiver.is_empty() {
                break;
            }
            receiver.recv_many(&mut calls, usize::MAX).await;
        }
        for calls in partition_calls(calls.drain(..)) {
            let relay = routes.lock().select_relay(&calls);
            let mut batch = CallBatch {
                message: calls[0].message.clone(),
                calls: Vec::new(),
                timeout: calls[0].timeout,
            };
            for call in calls {
                _ = call.relay.send(relay);
                batch.calls.push((call.target, call.reply));
            }
            links.send_batch(relay, batch);
        }
    }
}

/// Partitions `calls` by group and request.
fn partition_calls(calls: impl Iterator<Item = Call>) -> impl Iterator<Item = Vec<Call>> {
    let mut groups = HashMap::<u64, Vec<Vec<Call>>>::new();
    for call in calls {
        let batches = groups.entry(call.target.node_id / GROUP_SIZE).or_default();
        let is_match = |batch: &&mut Vec<Call>| are_equivalent(&batch[0].message, &call.message);
        match batches.iter_mut().find(is_match) {
            Some(batch) => batch.push(call),
            None => batches.push(vec![call]),
        }
    }
    groups.into_values().flatten()
}
