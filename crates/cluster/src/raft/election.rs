//! What a member does without a leader: it polls the others, and campaigns if they would elect it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::election_timer::ElectionTimer;
use super::leader_exit::detect_leader_exit;
use super::messages::{PollResponse, Reply, Request};
use super::poll::{Decision, Poll};
use super::recovery::Recovery;
use super::recovery_rounds::complete_recovery;
use super::replica::Replica;
use crate::config::Role;
use crate::log::Leader;

/// The number of members that a worker without a log asks for the leader at a time.
const SAMPLE_SIZE: usize = 3;

/// Looks for a leader or campaigns whenever none is heard. Never returns.
pub async fn run_elections(replica: &Replica) -> anyhow::Error {
    let mut timer = ElectionTimer::new(replica);
    loop {
        tokio::select! {
            biased;
            () = replica.campaign_requested.notified() => {}
            () = timer.wait_for_turn() => {}
            () = detect_leader_exit(replica) => continue,
        }
        let is_abstaining = replica.leadership.get_contact().abstains_until > Some(Instant::now());
        if replica.create_poll_response().leader.is_none()
            && !is_abstaining
            && !replica.is_disk_stalled()
        {
            // Otherwise hundreds of empty workers would poll each other until the first client arrives.
            let leader = match replica.has_log() || replica.get_own_node().role == Role::Coordinator
            {
                true => campaign(replica).await,
                false => sample_leader(replica).await,
            };
            if let Some(leader) = leader {
                let request = Request::ResumeReplication(replica.node_id);
                replica.call_directly(leader.node_id, request).await;
            }
        }
        timer.record_attempt();
    }
}

/// Polls the members and acts on the result. Returns a leader that one of them hears.
async fn campaign(replica: &Replica) -> Option<Leader> {
    let poll = poll_members(replica).await?;
    let decision = poll.decide();
    (replica.leadership).set_isolated(decision != Decision::Elect && poll.is_isolated());
    let (answer_count, member_count) = (poll.responses.len(), poll.member_count);
    tracing::info!(?decision, answer_count, member_count, "polled the members");
    match decision {
        Decision::Elect | Decision::Recover => hold_election(replica, &poll, decision).await,
        Decision::Defer(node) => {
            if replica.get_legacy_summary().is_some() && replica.get_last_log_id().is_none() {
                let cause = format!(
                    "node {node} has the log of a previous upgrade, and this node has not; if node {node} \
                     has missed a return to the earlier release, restart it with an empty data directory"
                );
                replica.report_wait(cause, &[]);
            }
            replica.call_directly(node, Request::Campaign).await;
            // Members with different views may defer to each other.
            sleep(replica.timing.heartbeat).await;
        }
        Decision::Wait(cause) => {
            let missing_nodes =
                (replica.iter_peers()).filter(|node| !poll.responses.contains_key(node));
            replica.report_wait(cause, &Vec::from_iter(missing_nodes));
            let leaders = poll
                .responses
                .into_values()
                .filter_map(|response| response.leader);
            return leaders.max_by_key(|leader| leader.term);
        }
    }
    None
}

async fn poll_members(replica: &Replica) -> Option<Poll> {
    let own = replica.create_poll_response();
    let history = replica.transport.read_summary().await?.history;
    if history.get_last_log_id() != own.last_log_id {
        return None;
    }
    let mut poll = Poll {
        candidate: replica.node_id,
        member_count: replica.config.count_members(),
        responses: BTreeMap::from([(replica.node_id, own)]),
    };
    let message = &replica
        .transport
        .create_message(Request::Poll(Some(history)));
    let ask_member = async |node| {
        let call_timeout = replica.timing.get_failure_timeout();
        (
            node,
            replica.call(node, message.clone(), call_timeout).await,
        )
    };
    let answers: FuturesUnordered<_> = replica.iter_peers().map(ask_member).collect();
    let mut answers = answers.ready_chunks(poll.member_count);
    while !poll.can_elect()
        && let Some(chunk) = answers.next().await
    {
        for (node, reply) in chunk {
            if let Some(Reply::Poll(response)) = reply {
                poll.responses.insert(node, response);
            }
        }
    }
    Some(poll)
}

async fn hold_election(replica: &Replica, poll: &Poll, decision: Decision) {
    let (own, current) = (poll.get_own_response(), replica.create_poll_response());
    if (current.term, current.last_log_id) != (own.term, own.last_log_id)
        || current.leader.is_some()
    {
        return;
    }
    let terms = poll.responses.values().map(|response| response.term);
    let max_term = terms.max().unwrap_or_default();
    if own.term.get_counter() < max_term.get_counter() {
        // A member with an old disk has forgotten terms that only the others remember.
        replica.abandon_term(max_term).await;
    }
    let vote = replica.read_vote().await;
    let Some(term) = vote.map(|vote| vote.leader_id.term) else {
        return;
    };
    if term.get_counter() != max_term.get_counter() {
        return;
    }
    let recovery = (decision == Decision::Recover)
        .then(|| Arc::new(Recovery::new(poll.create_electorate(), term)));
    replica.leadership.record_vote();
    replica.transport.begin_candidacy(recovery.clone());
    _ = replica.raft.trigger().elect(false).await;
    if let Some(recovery) = recovery {
        complete_recovery(replica, &recovery).await;
    }
    let is_new = |leader: &Option<Leader>| {
        (leader.as_ref()).is_some_and(|leader| leader.term > term.get_counter())
    };
    let mut leader = replica.watch_leader();
    _ = timeout(
        replica.timing.get_failure_timeout(),
        leader.wait_for(is_new),
    )
    .await;
}

/// Asks a few members for the leader.
async fn sample_leader(replica: &Replica) -> Option<Leader> {
    let coordinators =
        (replica.config.iter_nodes()).filter(|(_, node)| node.role == Role::Coordinator);
    let mut sample = fastrand::choose_multiple(replica.iter_peers(), SAMPLE_SIZE - 1);
    sample.extend(fastrand::choose_multiple(coordinators.map(|(id, _)| id), 1));
    let ask_member = |node| replica.call_directly(node, Request::Poll(None));
    let mut answers: FuturesUnordered<_> = sample.into_iter().map(ask_member).collect();
    while let Some(answer) = answers.next().await {
        if let Some(Reply::Poll(PollResponse {
            leader: leader @ Some(_),
            ..
        })) = answer
        {
            return leader;
        }
    }
    None
}
