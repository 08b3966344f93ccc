//! Keeps a connection to the current leader.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_protocol::message::LeaderMessage;
use futures::future::ready;

use super::{CONNECT_TIMEOUT, Driver, disk_probe};
use crate::log::Leader;
use crate::net::{Service, create_message_queue, split_into_frames};
use crate::raft::{SessionTerm, WorkerLineage};
use crate::scheduler::{can_lose_every_worker, list_nodes_by_role};
use crate::wire::MAX_FRAME_BYTES;

/// The minimum time between two connection attempts to the same leader.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(300);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_secs(5);

pub(super) async fn maintain_session(driver: Arc<Driver>) {
    let mut leaders = driver.context.log.watch_leader();
    let mut stall_timeout = disk_probe::INITIAL_STALL_TIMEOUT;
    let mut last_term = None;
    while let Ok(Some(leader)) = leaders
        .wait_for(Option::is_some)
        .await
        .map(|leader| leader.clone())
    {
        let retry_at = Instant::now() + RECONNECT_INTERVAL;
        let session = async {
            if let Err(error) =
                run_session(&driver, &leader, &mut stall_timeout, &mut last_term).await
            {
                tracing::debug!(leader = leader.node_id, %error, "the session with the leader closed");
            }
            close_session(&driver);
            tokio::time::sleep_until(retry_at.into()).await;
        };
        // While no leader is known, the session continues until its own timeout.
        let replacement =
            leaders.wait_for(|current| current.as_ref().is_some_and(|current| *current != leader));
        tokio::select! {
            () = session => {}
            () = async { drop(replacement.await) } => close_session(&driver),
        }
    }
}

fn close_session(driver: &Arc<Driver>) {
    driver.handle_input(|state, _| {
        state.session = None;
        state.machine.handle_session_closed();
    });
}

/// A coordinator offers to search only if a failed third of the nodes can hold every worker. One that has
/// a search needs a session in any case, through which the leader releases it.
fn may_search(driver: &Driver) -> bool {
    let (workers, coordinators) = list_nodes_by_role(&driver.context.log);
    can_lose_every_worker(workers.len(), coordinators.len())
        || driver.state.lock().machine.iterate_active_runs().count() > 0
}

async fn run_session(
    driver: &Arc<Driver>,
    leader: &Leader,
    stall_timeout: &mut Duration,
    last_term: &mut Option<SessionTerm>,
) -> io::Result<()> {
    while driver.context.is_coordinator && !may_search(driver) {
        tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL).await;
    }
    disk_probe::probe_segments(driver).await?;
    let connection = driver
        .context
        .network
        .connect(&leader.address, Service::Scheduler);
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connection).await??;
    let (mut reader, mut writer) = split_into_frames(stream, MAX_FRAME_BYTES);
    let log = &driver.context.log;
    let lineage = WorkerLineage {
        last_term: *last_term,
        last_run: driver.state.lock().machine.iterate_active_runs().max(),
    };
    writer
        .send_message(&(log.get_generations(), lineage))
        .await?;
    let Some(term) = tokio::time::timeout(HANDSHAKE_TIMEOUT, reader.receive_message()).await??
    else {
        log.request_worker_restart();
        return Err(io::Error::other(
            "the leader's log lacks the lineage of this worker",
        ));
    };
    *last_term = Some(term);
    let (sender, queue) = create_message_queue();
    driver.handle_input(|state, now| {
        state.session = Some(sender);
        state.machine.open_session(now);
    });
    let handle_message = |message| {
        driver.handle_input(|state, now| state.machine.handle_leader_message(now, message));
    };
    let connection = ready(Ok((reader, writer)));
    let handle_progress = || handle_message(LeaderMessage::Keepalive);
    let probe = || disk_probe::probe_segments(driver);
    let report = |free_bytes| disk_probe::report_free_space(driver, free_bytes);
    tokio::select! {
        error = queue.exchange_with_progress(connection, handle_message, Some(handle_progress)) => Err(error),
        error = disk_probe::monitor_disk(probe, report, stall_timeout) => Err(error),
    }
}
