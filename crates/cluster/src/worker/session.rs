//! Keeps a connection to the current leader.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_protocol::message::LeaderMessage;
use futures::future::ready;
use tokio::net::UdpSocket;

use super::{CONNECT_TIMEOUT, Driver, disk_probe};
use crate::log::Leader;
use crate::net::{Service, create_message_queue, split_into_frames};
use crate::session_messages::{SessionAccepted, SessionMessage, SessionRequest};
use crate::wire::MAX_FRAME_BYTES;

/// The minimum time between two connection attempts to the same leader.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(300);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn maintain_session(driver: Arc<Driver>) {
    let mut leaders = driver.context.leaders.clone();
    let mut stall_timeout = disk_probe::INITIAL_STALL_TIMEOUT;
    while let Ok(Some(leader)) = leaders
        .wait_for(Option::is_some)
        .await
        .map(|leader| leader.clone())
    {
        let retry_at = Instant::now() + RECONNECT_INTERVAL;
        let session = async {
            if let Err(error) = run_session(&driver, &leader, &mut stall_timeout).await {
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
    driver.log_status.send_replace(None);
    driver.session_closed.notify_waiters();
}

/// Returns `address`, with the source address of the route to `leader` in place of an unspecified host.
async fn resolve_own_address(address: &str, leader: &Leader) -> io::Result<String> {
    match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_unspecified() => {
            // Connecting a UDP socket selects a route, and sends nothing.
            let socket = UdpSocket::bind((address.ip(), 0)).await?;
            socket.connect(&leader.address).await.inspect_err(|error| {
                tracing::warn!(%error, "no route leads from {address} to the leader at {}; change --listen or pass --advertise", leader.address);
            })?;
            let host = socket.local_addr()?.ip().to_canonical();
            Ok(SocketAddr::new(host, address.port()).to_string())
        }
        _ => Ok(address.to_owned()),
    }
}

async fn run_session(
    driver: &Arc<Driver>,
    leader: &Leader,
    stall_timeout: &mut Duration,
) -> io::Result<()> {
    disk_probe::probe_segments(driver).await?;
    let connection = driver
        .context
        .network
        .connect(&leader.address, Service::Scheduler);
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connection).await??;
    let (mut reader, mut writer) = split_into_frames(stream, MAX_FRAME_BYTES);
    let address = resolve_own_address(&driver.context.address, leader).await?;
    let last_epoch = driver.state.lock().machine.get_last_epoch();
    (writer.send_message(&SessionRequest::OpenSession { last_epoch })).await?;
    let SessionAccepted { is_rolled_back } =
        tokio::time::timeout(HANDSHAKE_TIMEOUT, reader.receive_message()).await??;
    let (sender, queue) = create_message_queue();
    driver.handle_input(|state, now| {
        if is_rolled_back {
            tracing::warn!(last_epoch, "the log was rolled back; leaving all runs");
            state.machine.reset_epochs();
        }
        state.session = Some(sender);
        state.machine.set_address(address);
        state.machine.open_session(now);
    });
    let handle_message = |message| match message {
        SessionMessage::Scheduler(message) => {
            driver.handle_input(|state, now| state.machine.handle_leader_message(now, message))
        }
        SessionMessage::LogStatus(status) => {
            (driver.context.network.revocations)
                .revoke_credentials(status.revoked_credentials.clone());
            driver.log_status.send_replace(Some(status));
        }
    };
    let connection = ready(Ok((reader, writer)));
    let handle_progress = || handle_message(SessionMessage::Scheduler(LeaderMessage::Keepalive));
    let probe = || disk_probe::probe_segments(driver);
    let report = |free_bytes| disk_probe::report_free_space(driver, free_bytes);
    tokio::select! {
        error = queue.exchange_with_progress(connection, handle_message, Some(handle_progress)) => Err(error),
        error = disk_probe::monitor_disk(probe, report, stall_timeout) => Err(error),
    }
}
