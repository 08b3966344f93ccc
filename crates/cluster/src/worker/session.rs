//! Keeps a connection to the current leader.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::ready;

use super::{CONNECT_TIMEOUT, Driver};
use crate::log::Leader;
use crate::net::{Service, create_message_queue, split_into_frames};
use crate::wire::MAX_FRAME_BYTES;

/// The minimum time between two connection attempts to the same leader.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(300);

pub(super) async fn maintain_session(driver: Arc<Driver>) {
    let mut leaders = driver.context.log.watch_leader();
    while let Ok(Some(leader)) = leaders
        .wait_for(Option::is_some)
        .await
        .map(|leader| leader.clone())
    {
        let retry_at = Instant::now() + RECONNECT_INTERVAL;
        let session = async {
            if let Err(error) = run_session(&driver, &leader).await {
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

async fn run_session(driver: &Arc<Driver>, leader: &Leader) -> io::Result<()> {
    let connection = driver
        .context
        .network
        .connect(&leader.address, Service::Scheduler);
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connection).await??;
    let (reader, mut writer) = split_into_frames(stream, MAX_FRAME_BYTES);
    writer
        .send_message(&driver.context.log.get_generations())
        .await?;
    let (sender, queue) = create_message_queue();
    driver.handle_input(|state, now| {
        state.session = Some(sender);
        state.machine.open_session(now);
    });
    let handle_message = |message| {
        driver.handle_input(|state, now| state.machine.handle_leader_message(now, message));
    };
    let connection = ready(Ok((reader, writer)));
    Err(queue.exchange_messages(connection, handle_message).await)
}
