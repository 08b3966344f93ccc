//! One connection per pair of neighbors. The worker with the lower id opens it.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_protocol::message::{Envelope, Peer, WorkerId};
use futures::future::ready;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::{CONNECT_TIMEOUT, Driver, State};
use crate::net::{
    FrameReader, FrameWriter, MessageSender, Principal, Service, Stream, create_message_queue,
    split_into_frames,
};
use crate::session_messages::TOKEN_WORKER_IDS;
use crate::wire::MAX_FRAME_BYTES;

/// An unused link stays open for this long, because its peer may already be in a later epoch.
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(60);

type Connection = (FrameReader, FrameWriter);

/// The first message on a link.
#[derive(Serialize, Deserialize)]
struct Handshake {
    sender: WorkerId,
    receiver: WorkerId,
}

struct Link {
    /// Distinguishes successive links to one peer.
    generation: u64,
    sender: MessageSender<Envelope>,
    /// `Some` while the link waits for the peer to connect.
    connection_slot: Option<oneshot::Sender<Connection>>,
    unused_since: Option<Duration>,
}

#[derive(Default)]
pub(super) struct LinkTable {
    links: HashMap<WorkerId, Link>,
    last_generation: u64,
}

impl LinkTable {
    /// A link is missing only after its closure was reported to the state machine.
    pub fn send_envelope(&self, peer: WorkerId, envelope: Envelope) {
        if let Some(link) = self.links.get(&peer) {
            link.sender.send_message(envelope);
        }
    }

    pub fn close_link(&mut self, peer: WorkerId) {
        self.links.remove(&peer);
    }

    pub fn close_unused_links(&mut self, now: Duration) {
        self.links.retain(|_, link| {
            link.unused_since
                .is_none_or(|since| now < since + UNUSED_LINK_TIMEOUT)
        });
    }

    pub fn set_peers(&mut self, driver: &Arc<Driver>, peers: Vec<Peer>, now: Duration) {
        for link in self.links.values_mut() {
            link.unused_since.get_or_insert(now);
        }
        for peer in peers {
            if let Some(link) = self.links.get_mut(&peer.id) {
                link.unused_since = None;
            } else if driver.id < peer.id {
                self.open_link(driver, peer.id, connect_to_peer(driver.clone(), peer));
            } else {
                let (slot, connection) = oneshot::channel();
                let connection = async { connection.await.map_err(io::Error::other) };
                self.open_link(driver, peer.id, connection).connection_slot = Some(slot);
            }
        }
    }

    /// Starts the task of a link, which replaces any other link to `peer`.
    fn open_link(
        &mut self,
        driver: &Arc<Driver>,
        peer: WorkerId,
        connection: impl Future<Output = io::Result<Connection>> + Send + 'static,
    ) -> &mut Link {
        self.last_generation += 1;
        let (generation, (sender, queue)) = (self.last_generation, create_message_queue());
        let is_current = move |state: &State| {
            state
                .links
                .links
                .get(&peer)
                .is_some_and(|link| link.generation == generation)
        };
        let task_driver = driver.clone();
        driver.runtime.spawn(async move {
            let handle_envelope = |envelope| {
                task_driver
                    .handle_input(|state, now| state.machine.handle_envelope(now, peer, envelope));
            };
            let error = queue.exchange_messages(connection, handle_envelope).await;
            tracing::debug!(peer = peer.node, %error, "a link closed");
            task_driver.handle_input(|state, now| {
                if is_current(state) {
                    state.links.close_link(peer);
                    state.machine.handle_link_closed(now, peer);
                }
            });
        });
        let link = Link {
            generation,
            sender,
            connection_slot: None,
            unused_since: None,
        };
        self.links.entry(peer).insert_entry(link).into_mut()
    }
}

async fn connect_to_peer(driver: Arc<Driver>, peer: Peer) -> io::Result<Connection> {
    let server = match TOKEN_WORKER_IDS.contains(&peer.id.node) {
        true => Principal::TokenWorker,
        false => Principal::Node,
    };
    let connection = (driver.context.network).connect_to(server, &peer.address, Service::Exchange);
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connection).await??;
    let (reader, mut writer) = split_into_frames(stream, MAX_FRAME_BYTES);
    writer
        .send_message(&Handshake {
            sender: driver.id,
            receiver: peer.id,
        })
        .await?;
    Ok((reader, writer))
}

pub(super) async fn accept_link(driver: Arc<Driver>, stream: Stream) {
    let (mut reader, writer) = split_into_frames(stream, MAX_FRAME_BYTES);
    let peer = match tokio::time::timeout(CONNECT_TIMEOUT, reader.receive_message()).await {
        Ok(Ok(Handshake { sender, receiver })) if receiver == driver.id => sender,
        _ => return tracing::debug!("closed a link without a handshake for this process"),
    };
    driver.handle_input(|state, now| {
        let mut unused_since = Some(now);
        if let Some(link) = state.links.links.get_mut(&peer) {
            if let Some(slot) = link.connection_slot.take() {
                // The task of the link holds the receiver for as long as the link is in the table.
                return drop(slot.send((reader, writer)));
            }
            unused_since = link.unused_since;
            state.machine.handle_link_closed(now, peer);
        }
        state
            .links
            .open_link(&driver, peer, ready(Ok((reader, writer))))
            .unused_since = unused_since;
    });
}
