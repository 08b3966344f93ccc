//! Withholds an answer until it would survive the loss of a third of all disks.
//!
//! If every node votes, a commit implies that. A majority of the coordinators may be fewer.

use std::time::Duration;

use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, timeout_at};

use super::membership_manager::MembershipManager;
use super::replica::Replica;
use super::types::{LogId, Types};
use crate::config::VoterPolicy;

/// The wait while too few nodes are up. It is below the time after which a client repeats its request.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the number of nodes that have stored `log_id`, and that of all nodes.
fn count_copies(metrics: &RaftMetrics<Types>, log_id: Option<LogId>) -> (usize, usize) {
    let nodes = || metrics.replication.iter().flatten();
    let copy_count = nodes().filter(|&(_, &matched)| matched >= log_id).count();
    (
        copy_count,
        metrics.membership_config.membership().nodes().count(),
    )
}

pub async fn wait_for_copies(
    replica: &Replica,
    membership: &MembershipManager,
) -> Result<(), String> {
    if replica.config.voters == VoterPolicy::All {
        return Ok(());
    }
    let applied_log_id = replica.disk.history.applied.lock().get_last_log_id();
    let (mut metrics, mut deadline) = (replica.raft.metrics(), Instant::now() + COPY_TIMEOUT);
    loop {
        let (copy_count, node_count) = count_copies(&metrics.borrow_watched(), applied_log_id);
        if copy_count > node_count / 3 {
            return Ok(());
        }
        if let Ok(result) = timeout_at(deadline, metrics.changed()).await {
            result.map_err(|_| "the log has stopped")?;
        }
        if Instant::now() >= deadline {
            let members = membership.list_members();
            if replica.is_leader()
                && members.iter().filter(|member| member.is_up).count() > node_count / 3
            {
                deadline = Instant::now() + COPY_TIMEOUT;
                continue;
            }
            return Err(format!(
                "only {copy_count} of {node_count} nodes hold the current log, but more than a third \
                 must; start the workers that are down, or remove them"
            ));
        }
    }
}
