//! Passes the leadership from a worker to a coordinator, which has its core to itself, and from a
//! node that is cut off from the workers to one that reaches them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::membership_manager::MembershipManager;
use super::reachability::Reachability;
use super::replica::Replica;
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

/// Hands over when the oldest run ends, so that an unreliable coordinator disturbs a run at most once.
pub async fn hand_over_leadership(
    replica: &Replica,
    membership: &MembershipManager,
    mut states: watch::Receiver<Arc<LogState>>,
) -> anyhow::Error {
    let mut leader = replica.watch_leader();
    loop {
        let is_worker = replica.get_own_node().role == Role::Worker;
        _ = (leader.wait_for(|leader| is_worker && replica.is_self(leader))).await;
        sleep(HANDOVER_DELAY).await;
        let has_coordinator = || {
            !select_candidates(replica, &membership.list_members(), Role::Coordinator).is_empty()
        };
        while replica.is_leader() && !has_coordinator() {
            sleep(replica.timing.heartbeat).await;
        }
        let coordinators = list_connected_coordinators(replica, membership).await;
        let active_run = states.borrow().queue.front().map(|run| run.id);
        if let Some(run) = active_run {
            _ = states.wait_for(|state| state.get_run(run).is_none()).await;
        }
        let successor = (membership.list_members().into_iter())
            .find(|member| coordinators.contains(&member.node_id) && is_candidate(member));
        if let Some(successor) = successor {
            _ = replica
                .raft
                .trigger()
                .transfer_leader(successor.node_id)
                .await;
        }
    }
}

/// Returns coordinators that would not give the leadership back in [`hand_over_if_partitioned`].
async fn list_connected_coordinators(
    replica: &Replica,
    membership: &MembershipManager,
) -> Vec<NodeId> {
    let members = membership.list_members();
    let candidates = select_candidates(replica, &members, Role::Coordinator);
    if candidates.is_empty() {
        return Vec::new();
    }
    let reachability = Reachability::measure(replica, &members, &candidates).await;
    let counts = (reachability.candidate_counts.iter())
        .filter(|&&(_, count)| !reachability.is_partitioned(count, reachability.own_count));
    counts.map(|&(node, _)| node).collect()
}

/// Hands over if more than a third of the workers get no session, and another voter reaches them.
pub async fn hand_over_if_partitioned(
    replica: &Replica,
    membership: &MembershipManager,
) -> anyhow::Error {
    let mut leader = replica.watch_leader();
    let count_sessions = || replica.worker_session_count.load(Ordering::Relaxed);
    loop {
        _ = leader.wait_for(|leader| replica.is_self(leader)).await;
        let (term, previous_count) = (replica.get_term(), count_sessions());
        sleep(SESSION_CHECK_FACTOR * replica.timing.get_failure_timeout()).await;
        let (members, session_count) = (membership.list_members(), count_sessions());
        let workers = members.iter().filter(|member| member.role == Role::Worker);
        let is_same_leadership = || replica.is_leader() && replica.get_term() == term;
        if 3 * session_count >= 2 * workers.count()
            || session_count > previous_count
            || !is_same_leadership()
        {
            continue;
        }
        let candidates = [Role::Coordinator, Role::Worker]
            .map(|role| select_candidates(replica, &members, role));
        let reachability = Reachability::measure(replica, &members, &candidates.concat()).await;
        let successor = (reachability.candidate_counts.iter())
            .find(|&&(_, count)| reachability.is_partitioned(reachability.own_count, count));
        if let Some(&(successor, _)) = successor.filter(|_| is_same_leadership()) {
            tracing::warn!(
                successor,
                "handing over, because this node does not reach the workers"
            );
            _ = replica.raft.trigger().transfer_leader(successor).await;
        }
    }
}

/// It is false for every other member unless this node leads.
fn is_candidate(member: &MemberStatus) -> bool {
    member.is_voter && member.is_current()
}

/// Returns a few random candidates with `role`, in the order of their ids.
fn select_candidates<'a>(
    replica: &Replica,
    members: &'a [MemberStatus],
    role: Role,
) -> Vec<&'a MemberStatus> {
    let candidates = members.iter().filter(|member| {
        member.role == role && member.node_id != replica.node_id && is_candidate(member)
    });
    let mut candidates = fastrand::choose_multiple(candidates, CANDIDATE_COUNT);
    candidates.sort_by_key(|member| member.node_id);
    candidates
}
