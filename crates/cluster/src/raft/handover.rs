//! Passes the leadership from a worker to a coordinator, which has its core to itself, and from a
//! node that is cut off from the workers or from a client to one that reaches them.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::member_status::list_members;
use super::quorum::RECOVERY_GRACE;
use super::reachability::Reachability;
use super::replica::Replica;
use super::term::Vote;
use crate::NodeId;
use crate::api::MemberStatus;
use crate::config::Role;
use crate::log::LogState;

/// A worker leads for at least this long before each attempt.
const HANDOVER_DELAY: Duration = Duration::from_secs(5);
/// The interval at which a leader counts the sessions of its workers, in failure timeouts.
const SESSION_CHECK_FACTOR: u32 = 4;
/// The number of candidates of each role in one attempt.
const CANDIDATE_COUNT: usize = 5;
/// A node that has asked for the leadership on behalf of a client gives it up neither to a coordinator
/// nor for another client within this time. Otherwise it would move back and forth, and slow the runs.
const CLIENT_BACKOFF: Duration = Duration::from_secs(300);
/// A node that must hand over again within this time has been elected in place of its successor.
const REPEATED_HANDOVER_WINDOW: Duration = Duration::from_secs(60);
/// In the order of preference.
const ROLES: [Role; 2] = [Role::Coordinator, Role::Worker];

/// Hands over when the oldest run ends, so that an unreliable coordinator disturbs a run at most once.
pub async fn hand_over_leadership(
    replica: &Replica,
    mut states: watch::Receiver<Arc<LogState>>,
) -> anyhow::Error {
    let mut leader = replica.watch_leader();
    loop {
        let is_worker = replica.get_own_node().role == Role::Worker;
        _ = (leader.wait_for(|leader| is_worker && replica.is_self(leader))).await;
        sleep(HANDOVER_DELAY).await;
        let has_coordinator =
            || !select_candidates(replica, &list_members(replica), Role::Coordinator).is_empty();
        while replica.is_leader() && (!has_coordinator() || is_in_client_backoff(replica)) {
            sleep(replica.timing.heartbeat).await;
        }
        let members = list_members(replica);
        let candidates = select_candidates(replica, &members, Role::Coordinator);
        let coordinators = list_connected_nodes(replica, &members, &candidates).await;
        let active_run = states.borrow().queue.front().map(|run| run.id);
        if let Some(run) = active_run {
            _ = states.wait_for(|state| state.get_run(run).is_none()).await;
        }
        let successor = (list_members(replica).into_iter())
            .find(|member| coordinators.contains(&member.node_id) && member.is_current());
        if let Some(successor) = successor {
            _ = replica
                .raft
                .trigger()
                .transfer_leader(successor.node_id)
                .await;
        }
    }
}

/// Returns the `candidates` that would not give the leadership back for lack of workers.
async fn list_connected_nodes(
    replica: &Replica,
    members: &[MemberStatus],
    candidates: &[&MemberStatus],
) -> Vec<NodeId> {
    if candidates.is_empty() {
        return Vec::new();
    }
    let reachability = Reachability::measure(replica, members, candidates).await;
    let counts = (reachability.candidate_counts.iter())
        .filter(|&&(_, count)| !reachability.is_partitioned(count, reachability.own_count));
    counts.map(|&(node, _)| node).collect()
}

/// Hands over to a voter that the workers or a client can reach, if they cannot reach this node.
pub async fn hand_over_if_partitioned(replica: &Replica) -> anyhow::Error {
    let (mut leader, mut handed_over_at) = (replica.watch_leader(), None);
    loop {
        _ = leader.wait_for(|leader| replica.is_self(leader)).await;
        let (term, previous_count) = (replica.get_term(), count_usable_workers(replica));
        sleep(SESSION_CHECK_FACTOR * replica.timing.get_failure_timeout()).await;
        let is_same_leadership = || replica.is_leader() && replica.get_term() == term;
        if !is_same_leadership() {
            continue;
        }
        let members = list_members(replica);
        let (successor, cause) =
            match find_worker_successor(replica, &members, previous_count).await {
                None => (find_client_successor(replica, &members).await, "a client"),
                successor => (successor, "the workers"),
            };
        if let Some(successor) = successor.filter(|_| is_same_leadership()) {
            tracing::warn!(
                successor,
                "handing over, because {cause} cannot reach this node"
            );
            let previous = handed_over_at.replace(Instant::now());
            if previous.is_some_and(|time| time.elapsed() < REPEATED_HANDOVER_WINDOW) {
                // The successor may need members that this node cannot admit, and so the grace period.
                let margin = 2 * SESSION_CHECK_FACTOR * replica.timing.get_failure_timeout();
                replica.leadership.abstain(RECOVERY_GRACE + margin);
            }
            _ = replica.raft.trigger().transfer_leader(successor).await;
        }
    }
}

/// Returns the number of workers that have a session and receive entries.
fn count_usable_workers(replica: &Replica) -> usize {
    let failed_nodes = replica.transport.failed_appends.lock();
    let workers = replica.connected_workers.lock();
    workers
        .iter()
        .filter(|node| !failed_nodes.contains(node))
        .count()
}

/// Returns a voter that reaches more workers, if over a third are unusable and that does not improve.
async fn find_worker_successor(
    replica: &Replica,
    members: &[MemberStatus],
    previous_count: usize,
) -> Option<NodeId> {
    let workers = members.iter().filter(|member| member.role == Role::Worker);
    let usable_count = count_usable_workers(replica);
    if 3 * usable_count >= 2 * workers.count() || usable_count > previous_count {
        return None;
    }
    let candidates = ROLES.map(|role| select_candidates(replica, members, role));
    let reachability = Reachability::measure(replica, members, &candidates.concat()).await;
    let successor = (reachability.candidate_counts.iter())
        .find(|&&(_, count)| reachability.is_partitioned(reachability.own_count, count));
    successor.map(|&(node, _)| node)
}

/// Returns a voter to which a client has reported that it cannot reach this node.
async fn find_client_successor(replica: &Replica, members: &[MemberStatus]) -> Option<NodeId> {
    let nodes = replica
        .transport
        .list_reporters(|report| report.requests_leadership);
    if is_in_client_backoff(replica) {
        return None;
    }
    let requesters = members
        .iter()
        .filter(|member| nodes.contains(&member.node_id));
    let requesters = Vec::from_iter(requesters.cloned());
    let candidates = ROLES.map(|role| select_candidates(replica, &requesters, role));
    let nodes = list_connected_nodes(replica, members, &candidates.concat()).await;
    nodes.first().copied()
}

fn is_in_client_backoff(replica: &Replica) -> bool {
    (replica.leadership_request.lock()).is_some_and(|(_, time)| time.elapsed() < CLIENT_BACKOFF)
}

/// Whether a client has recently reported that it cannot reach the leader `vote`.
pub fn has_leadership_request(replica: &Replica, vote: Vote) -> bool {
    replica
        .leadership_request
        .lock()
        .is_some_and(|(term, time)| {
            let lifetime = 2 * SESSION_CHECK_FACTOR * replica.timing.get_failure_timeout();
            term == vote.leader_id.term && time.elapsed() < lifetime
        })
}

/// Returns a few random candidates with `role`, in the order of their ids.
fn select_candidates<'a>(
    replica: &Replica,
    members: &'a [MemberStatus],
    role: Role,
) -> Vec<&'a MemberStatus> {
    let candidates = members.iter().filter(|member| {
        member.role == role && member.node_id != replica.node_id && member.is_current()
    });
    let mut candidates = fastrand::choose_multiple(candidates, CANDIDATE_COUNT);
    candidates.sort_by_key(|member| member.node_id);
    candidates
}
