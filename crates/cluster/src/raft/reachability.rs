//! Compares how many workers two nodes reach directly.
//!
//! A session with the scheduler is a direct connection. So a leader can keep its quorum, through the
//! other coordinators or through relays, and still be unable to start a run.

use futures::future::join_all;

use super::messages::{Reply, Request};
use super::replica::Replica;
use crate::NodeId;
use crate::api::MemberStatus;
use crate::config::Role;
use crate::net::PING_BYTES;

/// The number of workers that one comparison probes.
const SAMPLE_SIZE: usize = 48;

/// Returns how many of `nodes` have direct connections with this node in both directions.
pub async fn count_reachable_nodes(replica: &Replica, nodes: &[NodeId]) -> usize {
    let transport = &replica.transport;
    let message = transport.create_message(Request::CallBack(replica.node_id, vec![0; PING_BYTES]));
    let calls = nodes.iter().map(|&node| {
        let target = transport.create_target(node);
        (transport.router.links).call_directly(target, message.clone(), 2 * replica.timing.lease)
    });
    let replies = join_all(Vec::from_iter(calls)).await;
    replies
        .iter()
        .filter(|reply| matches!(reply, Some(Reply::Done)))
        .count()
}

/// Returns `None` unless `node` answers a call of this node.
pub async fn call_back(replica: &Replica, node: NodeId) -> Option<Reply> {
    let request = Request::Ping(vec![0; PING_BYTES]);
    replica.call_directly(node, request).await
}

/// How many workers of one random sample this node reaches, and how many each candidate does.
pub struct Reachability {
    sample_size: usize,
    pub own_count: usize,
    /// In the order of the candidates, without those that did not answer.
    pub candidate_counts: Vec<(NodeId, usize)>,
}

impl Reachability {
    pub async fn measure(
        replica: &Replica,
        members: &[MemberStatus],
        candidates: &[&MemberStatus],
    ) -> Self {
        let workers = members.iter().filter(|member| member.role == Role::Worker);
        let workers = workers.map(|worker| worker.node_id);
        let sample = fastrand::choose_multiple(workers, SAMPLE_SIZE);
        let message = replica
            .transport
            .create_message(Request::Probe(sample.clone()));
        let ask_candidate = async |candidate: &&MemberStatus| {
            let call = replica.call(candidate.node_id, message.clone(), 4 * replica.timing.lease);
            match call.await? {
                Reply::ReachableCount(count) => Some((candidate.node_id, count)),
                _ => None,
            }
        };
        let counts = join_all(Vec::from_iter(candidates.iter().map(ask_candidate))).await;
        Self {
            sample_size: sample.len(),
            // This is last, so that workers which are starting count in favor of this node.
            own_count: count_reachable_nodes(replica, &sample).await,
            candidate_counts: counts.into_iter().flatten().collect(),
        }
    }

    /// Whether a node that reaches `count` workers misses more than a third of the sample, and one that
    /// reaches `other_count` does clearly better. Otherwise those workers are the ones that have failed.
    pub fn is_partitioned(&self, count: usize, other_count: usize) -> bool {
        3 * count < 2 * self.sample_size && other_count > count + self.sample_size / 8
    }
}
