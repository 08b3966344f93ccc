//! One member on a simulated network, clock and disk queue, and the client that runs beside it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::RunSpec;
use futures::future::{BoxFuture, LocalBoxFuture};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use turmoil::net::{TcpListener, TcpStream};

use crate::config::ClusterConfig;
use crate::log::{Command, Submission};
use crate::net::Stream;
use crate::raft::link::Connector;
use crate::raft::{Disk, LogMember};
use crate::store::Store;
use crate::{NodeId, RunId};

pub const PORT: u16 = 7400;
const MTU_BYTES: usize = 1400;

#[derive(Default)]
pub struct SimulatedNetwork {
    link_bytes_per_second: Option<usize>,
    /// Connections to these addresses stall at the first write that exceeds [`MTU_BYTES`].
    low_mtu_addresses: Vec<String>,
    blocked_address: Option<String>,
}

impl Connector for SimulatedNetwork {
    fn connect_to_log<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            if self.blocked_address.as_deref() == Some(address) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            let stream = TcpStream::connect(address).await?;
            Ok(match self.link_bytes_per_second {
                Some(bytes_per_second) => limit_send_rate(stream, bytes_per_second),
                None if self.low_mtu_addresses.iter().any(|it| it == address) => {
                    let is_delivered = |length| length <= MTU_BYTES;
                    relay_writes(stream, 2 * MTU_BYTES, Duration::ZERO, is_delivered)
                }
                None => Box::new(stream),
            })
        })
    }
}

fn limit_send_rate(stream: TcpStream, bytes_per_second: usize) -> Stream {
    relay_writes(
        stream,
        bytes_per_second / 50,
        Duration::from_secs(1) / 50,
        |_| true,
    )
}

/// Sends at most `buffer_bytes` per `interval`, and nothing from the first write that is not delivered.
fn relay_writes(
    stream: TcpStream,
    buffer_bytes: usize,
    interval: Duration,
    is_delivered: fn(usize) -> bool,
) -> Stream {
    let mut buffer = vec![0; buffer_bytes];
    let (caller, relay) = tokio::io::duplex(buffer.len());
    let (mut relay_reader, mut relay_writer) = tokio::io::split(relay);
    let (mut reader, mut writer) = tokio::io::split(stream);
    tokio::spawn(async move {
        let send_bytes = async {
            while let Ok(length @ 1..) = relay_reader.read(&mut buffer).await {
                if !is_delivered(length) {
                    std::future::pending::<()>().await;
                }
                if writer.write_all(&buffer[..length]).await.is_err() {
                    break;
                }
                sleep(interval).await;
            }
        };
        tokio::select! {
            () = send_bytes => {}
            _ = tokio::io::copy(&mut reader, &mut relay_writer) => {}
        }
    });
    Box::new(caller)
}

type LeaderTask = Box<dyn FnOnce(Arc<LogMember>) -> LocalBoxFuture<'static, ()>>;

/// What the hosts share with the test.
#[derive(Default)]
pub struct Observations {
    pub members: BTreeMap<NodeId, Arc<LogMember>>,
    /// The key of each run that a leader acknowledged.
    pub acknowledged: BTreeMap<RunId, String>,
    pub submission_count: usize,
    /// The clients request a bootstrap, until one has seen a leader.
    pub has_bootstrap_file: bool,
    /// The nodes that have stopped because of a fork. If it is `None`, that fails the test.
    pub forked_nodes: Option<Vec<NodeId>>,
    /// The node whose process does not start, so that its host refuses connections.
    pub exited_node: Option<NodeId>,
    /// The node whose disk completes no task.
    pub stalled_node: Option<NodeId>,
    /// The time that each disk task of a node takes.
    pub disk_delays: BTreeMap<NodeId, Duration>,
    pub are_clients_paused: bool,
    /// Every node is polled again and again by a candidate that never starts an election.
    pub has_continuous_polls: bool,
    /// The node that closes every connection that it accepts, so that it can only connect outwards.
    pub unreachable_node: Option<NodeId>,
    /// Clients tell these nodes that they cannot reach the leader, whichever node that is.
    pub reported_nodes: Vec<NodeId>,
    /// The limit on what the caller of each connection sends.
    pub link_bytes_per_second: Option<usize>,
    /// The addresses to which each node can send only small messages.
    pub low_mtu_addresses: BTreeMap<NodeId, Vec<String>>,
    /// The address to which each node cannot connect, although it accepts connections from there.
    pub blocked_addresses: BTreeMap<NodeId, String>,
    /// The model text of the next submission.
    pub next_model: String,
    /// The client beside the leader runs it once.
    pub leader_task: Option<LeaderTask>,
}

pub async fn run_host(
    node: NodeId,
    log_path: PathBuf,
    config: ClusterConfig,
    observations: Rc<RefCell<Observations>>,
) -> turmoil::Result {
    if observations.borrow().exited_node == Some(node) {
        return std::future::pending().await;
    }
    let (disk, mut tasks) = Disk::new(Store::open(&log_path, "test")?);
    let (store, faults) = (disk.store.clone(), observations.clone());
    tokio::task::spawn_local(async move {
        while let Some(task) = tasks.recv().await {
            while faults.borrow().stalled_node == Some(node) {
                sleep(Duration::from_millis(100)).await;
            }
            let delay = faults.borrow().disk_delays.get(&node).copied();
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            if fastrand::u8(..8) == 0 {
                sleep(Duration::from_millis(fastrand::u64(..30))).await;
            }
            task(&store);
        }
    });
    let network = Arc::new(SimulatedNetwork {
        blocked_address: observations.borrow().blocked_addresses.get(&node).cloned(),
        link_bytes_per_second: observations.borrow().link_bytes_per_second,
        low_mtu_addresses: (observations.borrow().low_mtu_addresses.get(&node).cloned())
            .unwrap_or_default(),
    });
    let member = LogMember::load(node, config, disk, network, Arc::default(), None).await?;
    (observations.borrow_mut().members).insert(node, member.clone());
    let (listener, server) = (
        TcpListener::bind(("0.0.0.0", PORT)).await?,
        member.service.clone(),
    );
    let faults = observations.clone();
    tokio::task::spawn_local(async move {
        while let Ok((stream, _)) = listener.accept().await {
            if faults.borrow().unreachable_node != Some(node) {
                tokio::spawn(server.clone().serve_connection(Box::new(stream)));
            }
        }
    });
    let error = tokio::select! {
        biased;
        error = member.run() => error,
        error = run_client(&member, &observations) => error,
    };
    match &mut observations.borrow_mut().forked_nodes {
        Some(nodes) if error.to_string().contains("cluster restore") => nodes.push(node),
        _ => return Err(format!("node {node}: {error:#}").into()),
    }
    Ok(())
}

/// Uses the member whenever it leads. Returns if an answer contradicts an earlier one.
async fn run_client(
    member: &Arc<LogMember>,
    observations: &RefCell<Observations>,
) -> anyhow::Error {
    loop {
        sleep(Duration::from_millis(fastrand::u64(..400))).await;
        observations.borrow_mut().has_bootstrap_file &= !member.is_leader();
        if observations.borrow().has_bootstrap_file {
            member.request_bootstrap();
        }
        if observations.borrow().has_continuous_polls {
            member.replica.leadership.record_poll();
        }
        if let Some(leader) = member.replica.create_poll_response().leader
            && (observations.borrow().reported_nodes).contains(&member.replica.node_id)
        {
            member.request_leadership(&leader.address);
        }
        let task = observations
            .borrow_mut()
            .leader_task
            .take_if(|_| member.is_leader());
        if let Some(task) = task {
            task(member.clone()).await;
        }
        if member.is_leader()
            && !observations.borrow().are_clients_paused
            && let Ok(Err(error)) =
                timeout(Duration::from_secs(2), use_leader(member, observations)).await
        {
            return error;
        }
    }
}

async fn use_leader(
    member: &LogMember,
    observations: &RefCell<Observations>,
) -> anyhow::Result<()> {
    let model = std::mem::take(&mut observations.borrow_mut().next_model);
    let acknowledged = observations.borrow().acknowledged.clone();
    let mut submission = Submission::new(RunSpec::new("model.m", model));
    observations.borrow_mut().submission_count += 1;
    let key = observations.borrow().submission_count.to_string();
    submission.key.clone_from(&key);
    let command = Command::create_submit(submission);
    if let Ok(run) = member.propose_command(command).await {
        let previous = observations.borrow_mut().acknowledged.insert(run, key);
        let last_run = acknowledged.keys().next_back();
        anyhow::ensure!(
            previous.is_none() && last_run < Some(&run),
            "run {run} was acknowledged after run {last_run:?}"
        );
        _ = member
            .propose_command(Command::Cancel { run, ending: None })
            .await;
    }
    Ok(())
}
