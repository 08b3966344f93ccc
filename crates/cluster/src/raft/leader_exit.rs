//! Ends the lease of a leader whose process has exited, so that the election does not wait for a timeout.
//!
//! The lease only prevents needless elections: reads and commits ask a quorum. A wrong diagnosis therefore
//! costs at most one election, and only if a majority shares it.

use std::io::ErrorKind;
use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use tokio::time::{sleep, timeout};

use super::replica::Replica;
use crate::NodeId;

/// An exiting process resets the connections that it has not accepted, before it refuses new ones.
const PROBE_COUNT: usize = 3;
const PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// Returns once the leader has closed a connection and refused a new one, and its lease has been ended.
pub async fn detect_leader_exit(replica: &Replica) {
    // Behind relays, too few members have a connection from the leader to elect its successor.
    if replica.transport.router.uses_relays {
        return std::future::pending().await;
    }
    loop {
        replica.leader_connection_closed.notified().await;
        let leader = replica.leadership.leader.borrow().clone();
        if let Some(leader) = leader.filter(|leader| leader.node_id != replica.node_id)
            && let Some(vote) = replica.read_vote().await
            && vote.leader_id.node_id == leader.node_id
            && let Ok(true) = timeout(
                replica.timing.heartbeat,
                is_port_closed(replica, &leader.address),
            )
            .await
        {
            // A transfer to a node that does not exist ends openraft's lease, and starts no election.
            let request = TransferLeaderRequest::new(vote, NodeId::MAX, None);
            _ = replica.raft.handle_transfer_leader(request).await;
            (replica.leadership).record_exit(leader.term, replica.timing.get_failure_timeout());
            return;
        }
    }
}

async fn is_port_closed(replica: &Replica, address: &str) -> bool {
    let network = &replica.transport.router.links.network;
    for _ in 0..PROBE_COUNT {
        match network.connect_to_log(address).await {
            Ok(_) => break,
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return true,
            Err(_) => sleep(PROBE_INTERVAL).await,
        }
    }
    false
}
