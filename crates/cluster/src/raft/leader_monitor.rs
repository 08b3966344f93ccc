//! Tracks who leads, and makes a leader without a quorum or a working disk step down.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{RaftMetrics, ServerState};
use tokio::time::{Instant, sleep, timeout};

use super::messages::Admission;
use super::replica::Replica;
use super::types::{Types, Vote};
use crate::log::Leader;

/// Keeps `Leadership` current. Returns when openraft has stopped.
pub async fn track_leadership(replica: &Replica) -> anyhow::Error {
    let mut server_metrics = replica.raft.server_metrics();
    let mut apply_progress = replica.raft.watch_apply_progress();
    let mut elected: Option<(Vote, Instant)> = None;
    loop {
        let metrics = replica.raft.metrics().borrow_watched().clone();
        if let Err(error) = metrics.running_state {
            return anyhow::Error::new(error).context("the log has stopped");
        }
        let node_count = metrics.membership_config.membership().nodes().count();
        let router = &replica.transport.router;
        router.set_node_count(node_count.max(replica.config.nodes.len()));

        replica
            .timing
            .record_term(metrics.current_term.get_counter());
        let vote = metrics.vote;
        if metrics.state == ServerState::Leader && vote.leader_id.node_id == replica.node_id {
            elected.take_if(|(elected_vote, _)| *elected_vote != vote);
            let tenure = elected.get_or_insert((vote, Instant::now())).1.elapsed();
            update_own_leadership(replica, &metrics, tenure).await;
        } else {
            replica.leadership.expire_leader(replica.node_id);
        }
        tokio::select! {
            biased;
            Ok(()) = server_metrics.changed() => {}
            Ok(()) = apply_progress.changed() => {}
            () = sleep(replica.timing.heartbeat) => {}
        }
    }
}

async fn update_own_leadership(replica: &Replica, metrics: &RaftMetrics<Types>, tenure: Duration) {
    let leader_id = metrics.vote.leader_id;
    let term = leader_id.term;
    let is_only_voter = metrics.membership_config.voter_ids().eq([replica.node_id]);
    let quorum_silence = match metrics.last_quorum_acked {
        _ if is_only_voter => Duration::ZERO,
        Some(time) => openraft::Instant::elapsed(&*time).min(tenure),
        None => tenure,
    };
    let resigned_vote = &replica.transport.resigned_vote;
    let has_quorum = quorum_silence <= 3 * replica.timing.get_failure_timeout();
    let is_disk_slow = replica.is_disk_stalled() || replica.is_disk_slower_than_quorum();
    if (!has_quorum || is_disk_slow && !is_only_voter)
        && resigned_vote.lock().replace(metrics.vote) != Some(metrics.vote)
    {
        let disk_delay = (replica.disk.get_task_time()).max(replica.disk.get_append_time());
        replica.disk.clear_append_times();
        match has_quorum {
            true => tracing::warn!(?disk_delay, "stepping down because the disk has stalled"),
            false => tracing::warn!(?quorum_silence, "stepping down without a quorum"),
        }
    }
    if *resigned_vote.lock() == Some(metrics.vote) {
        replica.leadership.expire_leader(replica.node_id);
        // openraft refuses this until its lease has expired, and then waits for the disk.
        _ = timeout(replica.timing.heartbeat, replica.abandon_term(term)).await;
        return;
    }
    // A leader's log holds every committed entry.
    replica.gate.admit(Some(Admission {
        incarnation: replica.gate.incarnation,
        catch_up_log_id: replica.get_last_log_id(),
    }));
    let leader = Leader {
        node_id: replica.node_id,
        address: replica.transport.own_address.clone(),
        term: term.get_counter(),
    };
    let is_ready = (metrics.last_applied).is_some_and(|log_id| log_id.leader_id == leader_id);
    replica.leadership.record_contact(leader, is_ready);
}
