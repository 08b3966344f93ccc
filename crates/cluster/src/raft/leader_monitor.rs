//! Tracks who leads, and makes a leader without a quorum or a working disk step down.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{RaftMetrics, ServerState};
use tokio::time::{Instant, sleep, timeout};

use super::replica::Replica;
use super::term::Vote;
use super::types::Types;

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
    let term = metrics.vote.leader_id.term;
    let is_only_voter = replica.config.count_members() == 1;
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
    let is_ready = replica.has_applied_own_entry() && !replica.is_migration_pending();
    replica.record_leader(metrics.vote, is_ready);
}
