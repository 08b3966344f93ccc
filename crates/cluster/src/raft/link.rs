//! Multiplexed calls over one connection per peer, and a second one for large messages.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::messages::{CallFrame, CallId, MAX_FRAME_BYTES, Message, Reply, ReplyFrame, Target};
use crate::NodeId;
use crate::net::{FrameReader, FrameWriter, Network, Service, Stream, split_into_frames};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection is closed once it has been silent for this long beyond the timeout of its calls.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Receives the reply of a call. `None` means that a relay did not reach the target; the sender is
/// dropped if the connection fails.
pub type ReplySender = oneshot::Sender<Option<Reply>>;

pub struct CallBatch {
    pub message: Arc<Message>,
    pub calls: Vec<(Target, ReplySender)>,
    pub timeout: Duration,
}

#[derive(Default)]
struct LinkState {
    pending: BTreeMap<CallId, ReplySender>,
    received_at: Option<Instant>,
    /// The time by which the peer must send a frame.
    deadline: Option<Instant>,
    /// For large messages, the time within which the peer must report further progress.
    progress_timeout: Option<Duration>,
}

/// A connection. Once it fails, the next call creates another.
#[derive(Clone)]
struct Link {
    /// Each with the `may_relay` of its frame.
    batches: mpsc::UnboundedSender<(CallBatch, bool)>,
    state: Arc<Mutex<LinkState>>,
}

pub trait Connector: Send + Sync {
    fn connect_to_log<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;
}

impl Connector for Network {
    fn connect_to_log<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(self.connect(address, Service::Log))
    }
}

/// Returns `None` if `message` is small and `reply` takes longer than `call_timeout`. The connection
/// of a large message fails instead, once the peer has reported no progress for that time.
pub async fn wait_for_reply<T>(
    message: &Message,
    call_timeout: Duration,
    reply: impl Future<Output = T>,
) -> Option<T> {
    match message.is_large {
        true => Some(reply.await),
        false => timeout(call_timeout, reply).await.ok(),
    }
}

pub struct Links {
    pub network: Arc<dyn Connector>,
    addresses: HashMap<NodeId, String>,
    /// Indexed by [`Message::is_large`].
    by_node: [Mutex<HashMap<NodeId, Link>>; 2],
}

impl Links {
    pub fn new(network: Arc<dyn Connector>, addresses: HashMap<NodeId, String>) -> Self {
        Self {
            network,
            addresses,
            by_node: Default::default(),
        }
    }

    /// Sends `message` to `target` itself. Returns `None` without a reply in `call_timeout`.
    pub async fn call_directly(
        &self,
        target: Target,
        message: Arc<Message>,
        call_timeout: Duration,
    ) -> Option<Reply> {
        let (sender, receiver) = oneshot::channel();
        let batch = CallBatch {
            message: message.clone(),
            calls: vec![(target, sender)],
            timeout: call_timeout,
        };
        self.queue_batch(target.node_id, batch, false);
        wait_for_reply(&message, call_timeout, receiver)
            .await?
            .ok()?
    }

    pub fn send_batch(&self, relay: NodeId, batch: CallBatch) {
        self.queue_batch(relay, batch, true);
    }

    fn queue_batch(&self, node: NodeId, batch: CallBatch, may_relay: bool) {
        let Some(address) = self.addresses.get(&node) else {
            return;
        };
        let mut links = self.by_node[usize::from(batch.message.is_large)].lock();
        let open_link = links.get(&node).filter(|link| !link.batches.is_closed());
        let link = open_link.cloned().unwrap_or_else(|| {
            let link = self.open_link(address.clone());
            links.insert(node, link.clone());
            link
        });
        _ = link.batches.send((batch, may_relay));
    }

    /// Whether a frame has arrived from `node` since `time`.
    pub fn has_heard_from(&self, node: NodeId, time: Instant) -> bool {
        self.by_node.iter().any(|links| {
            (links.lock().get(&node))
                .is_some_and(|link| link.state.lock().received_at >= Some(time))
        })
    }

    fn open_link(&self, address: String) -> Link {
        let (batches, receiver) = mpsc::unbounded_channel();
        let state = Arc::<Mutex<LinkState>>::default();
        let (network, task_state) = (self.network.clone(), state.clone());
        tokio::spawn(async move {
            let result = run_link(&*network, &address, receiver, &task_state).await;
            tracing::debug!(address, ?result, "log connection closed");
            task_state.lock().pending.clear();
        });
        Link { batches, state }
    }
}

async fn run_link(
    network: &dyn Connector,
    address: &str,
    batches: mpsc::UnboundedReceiver<(CallBatch, bool)>,
    state: &Mutex<LinkState>,
) -> io::Result<()> {
    let stream = timeout(CONNECT_TIMEOUT, network.connect_to_log(address)).await??;
    let (reader, writer) = split_into_frames(stream, MAX_FRAME_BYTES);
    tokio::select! {
        biased;
        result = receive_replies(reader, state) => result,
        result = send_calls(writer, batches, state) => result,
    }
}

async fn send_calls(
    mut writer: FrameWriter,
    mut batches: mpsc::UnboundedReceiver<(CallBatch, bool)>,
    state: &Mutex<LinkState>,
) -> io::Result<()> {
    let mut call_ids = 0..;
    while let Some((batch, may_relay)) = batches.recv().await {
        let mut calls = Vec::new();
        {
            let mut state = state.lock();
            for ((target, sender), call_id) in batch.calls.into_iter().zip(&mut call_ids) {
                if !sender.is_closed() {
                    state.pending.insert(call_id, sender);
                    calls.push((call_id, target));
                }
            }
            if calls.is_empty() {
                continue;
            }
            state.progress_timeout = batch.message.is_large.then_some(batch.timeout);
            let deadline = Instant::now() + batch.timeout;
            state.deadline = Some(
                state
                    .deadline
                    .map_or(deadline, |earlier| earlier.min(deadline)),
            );
        }
        let frame = CallFrame {
            message: batch.message,
            calls,
            timeout: batch.timeout,
            may_relay,
        };
        writer.send_message(&frame).await?;
    }
    Ok(())
}

/// Fails when the peer is silent: TCP alone would retransmit at ever longer intervals, and would
/// notice the end of a partition late.
async fn receive_replies(mut reader: FrameReader, state: &Mutex<LinkState>) -> io::Result<()> {
    loop {
        let frame = timeout(IDLE_TIMEOUT, reader.receive_message::<ReplyFrame>()).await;
        let mut state = state.lock();
        let now = Instant::now();
        match frame {
            Ok(frame) => {
                (state.received_at, state.deadline) = (Some(now), None);
                for (call_id, reply) in frame? {
                    if let Some(sender) = state.pending.remove(&call_id) {
                        _ = sender.send(reply);
                    }
                }
                if !state.pending.is_empty() {
                    state.deadline = state.progress_timeout.map(|timeout| now + timeout);
                }
            }
            Err(elapsed) => {
                state.pending.retain(|_, sender| !sender.is_closed());
                if state.pending.is_empty() && state.deadline.is_none()
                    || state.deadline.is_some_and(|deadline| deadline < now)
                {
                    return Err(elapsed.into());
                }
            }
        }
    }
}
