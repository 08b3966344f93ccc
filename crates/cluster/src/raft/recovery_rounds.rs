//! Completes the two rounds of a [`Recovery`], and then admits its participants.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::messages::{Reply, Request};
use super::recovery::{Electorate, Recovery, Round};
use super::replica::Replica;
use super::term::Vote;
use crate::NodeId;

/// The timeout of a repeated question, in failure timeouts. The answer may wait for an fsync.
const REPEAT_TIMEOUT_FACTOR: u32 = 4;

/// Call this after the start of the election. If a round fails, this node resigns the term.
pub async fn complete_recovery(replica: &Replica, recovery: &Recovery) {
    let vote = (replica.read_vote().await)
        .filter(|vote| vote.leader_id.node_id == replica.node_id && recovery.has_term(*vote));
    let complete = async |round| match vote {
        Some(vote) => complete_round(replica, &recovery.electorate, round, vote).await,
        None => false,
    };
    let is_elected = complete(&recovery.votes).await;
    _ = recovery.electorate.elected_at.set(Instant::now());
    recovery.votes.outcome.send_replace(Some(is_elected));
    let is_committed = is_elected
        && complete(&recovery.first_entry).await
        && admit_participants(replica, &recovery.electorate).await;
    if !is_committed {
        tracing::info!(is_elected, "abandoned a recovery without a quorum");
        *replica.transport.resigned_vote.lock() =
            vote.map(|vote| Vote::new_committed(vote.leader_id.term, replica.node_id));
    }
    (recovery.first_entry.outcome).send_replace(Some(is_committed));
}

/// Returns `false` once no quorum can accept the request of `round` any more.
async fn complete_round(
    replica: &Replica,
    electorate: &Electorate,
    round: &Round,
    vote: Vote,
) -> bool {
    round.record_reply(replica.node_id, true);
    let mut receiver = round.replies.subscribe();
    loop {
        let wait = receiver.wait_for(|replies| {
            electorate.is_quorum(|node| replies.get(&node) == Some(&true))
                || !electorate.is_quorum(|node| replies.get(&node) != Some(&false))
        });
        drop(timeout(replica.timing.get_failure_timeout(), wait).await);
        let replies = receiver.borrow().clone();
        let has_accepted = |node| replies.get(&node) == Some(&true);
        if is_quorum_in_term(replica, electorate, vote, has_accepted).await {
            return true;
        }
        // A member that must catch up first may take any time.
        let may_accept = |node| replies.get(&node) != Some(&false);
        if !is_quorum_in_term(replica, electorate, vote, may_accept).await {
            return false;
        }
        sleep(replica.timing.heartbeat / 8).await;
    }
}

/// Asks the participants that satisfy `predicate` whether they are the polled incarnations and hold `vote`.
///
/// If a quorum that had accepted a request answers so, then all of it was in the term at one instant.
/// A single answer does not show that, because its author may lose its disk before the next arrives.
async fn is_quorum_in_term(
    replica: &Replica,
    electorate: &Electorate,
    vote: Vote,
    predicate: impl Fn(NodeId) -> bool,
) -> bool {
    // This node counts itself, so its own vote and entry must be on its disk.
    if !electorate.is_quorum(&predicate) || replica.disk.run_task(|_| Ok(())).await.is_err() {
        return false;
    }
    let message = &replica.transport.create_message(Request::GetVote);
    let call_timeout = REPEAT_TIMEOUT_FACTOR * replica.timing.get_failure_timeout();
    let ask_participant = async |node: NodeId| {
        let reply = replica.call(node, message.clone(), call_timeout).await;
        let is_in_term = matches!(reply, Some(Reply::CurrentVote(incarnation, current))
            if incarnation == electorate.participants[&node].incarnation
                && current.leader_id == vote.leader_id);
        (node, is_in_term)
    };
    let nodes = electorate.participants.keys().copied();
    let mut pending = BTreeSet::from_iter(nodes.filter(|&node| predicate(node)));
    let mut in_term = BTreeSet::from_iter(pending.take(&replica.node_id));
    let mut answers = FuturesUnordered::from_iter(pending.clone().into_iter().map(ask_participant));
    while !electorate.is_quorum(|node| in_term.contains(&node)) {
        if !electorate.is_quorum(|node| in_term.contains(&node) || pending.contains(&node)) {
            return false;
        }
        if let Some((node, is_in_term)) = answers.next().await {
            pending.remove(&node);
            in_term.extend(is_in_term.then_some(node));
        }
    }
    (replica.read_vote().await).is_some_and(|own| own.leader_id == vote.leader_id)
}

/// The leader knew these incarnations before it appended its first entry, which is now committed.
async fn admit_participants(replica: &Replica, electorate: &Electorate) -> bool {
    let read_last_log_id = (replica.raft).with_raft_state(|state| state.log_ids.last().copied());
    let Ok(Some(log_id)) = read_last_log_id.await else {
        return false;
    };
    let participants = electorate.participants.iter();
    let incarnations = participants.map(|(&node, participant)| (node, participant.incarnation));
    let issuer = &replica.transport.issuer;
    issuer.issue(incarnations, log_id);
    (replica.transport.gate).admit(issuer.get_admission(replica.node_id));
    true
}
