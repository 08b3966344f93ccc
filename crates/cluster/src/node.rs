//! One coordinator or worker process.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use fleetcheck_engine::MemoryPool;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{sleep, timeout};

use crate::NodeId;
use crate::config::{ClusterConfig, Role};
use crate::net::{Acceptor, BuildCheck, Network, PeerKind, Principal, Service};
use crate::raft::{Disk, LogMember, OutdatedLog, rename_outdated_log, report_loading};
use crate::scheduler::{Scheduler, can_lose_every_worker};
use crate::server::Server;
use crate::store::{ForeignLog, Store};
use crate::worker::{WorkerContext, WorkerHandle};

const LOG_FILE_NAME: &str = "log.redb";
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Connections wait for a log that opens within this time.
const LOADING_REPORT_DELAY: Duration = Duration::from_millis(300);

pub struct NodeOptions {
    pub config: ClusterConfig,
    pub node_id: NodeId,
    /// Identifies the sources of this binary. Nodes connect only to nodes of the same build.
    pub build_id: &'static str,
    pub data_directory: PathBuf,
    pub listener: std::net::TcpListener,
    pub thread_count: usize,
    /// In bytes.
    pub memory_limit: u64,
}

/// The context of an error with which a node cannot read or write its own log.
#[derive(Debug, thiserror::Error)]
#[error("the log has failed")]
pub struct LogFailure;

/// Adds [`LogFailure`] to `error`, unless the cause is a wrong data directory.
fn mark_log_failure(error: anyhow::Error) -> anyhow::Error {
    let is_in_use = matches!(
        error.downcast_ref(),
        Some(redb::DatabaseError::DatabaseAlreadyOpen)
    );
    match is_in_use || error.is::<ForeignLog>() {
        true => error,
        false => error.context(LogFailure),
    }
}

/// The receivers of a node's connections.
struct Services {
    acceptor: Arc<Acceptor>,
    server: Server,
    worker: WorkerHandle,
}

/// A node that has loaded its log and accepts connections.
pub struct ClusterNode {
    runtime: Runtime,
    member: Arc<LogMember>,
    /// The node stops if one of them panics. Without it, the node would look healthy and do no work.
    tasks: JoinSet<()>,
    log_path: PathBuf,
}

impl ClusterNode {
    pub fn start(options: NodeOptions) -> Result<Self> {
        let memory_pool = MemoryPool::new(options.memory_limit);
        let runtime = create_runtime(options.thread_count, memory_pool.clone())?;
        let log_path = options.data_directory.join(LOG_FILE_NAME);
        let mut tasks = JoinSet::new();
        let member =
            runtime.block_on(start_services(options, &log_path, memory_pool, &mut tasks))?;
        Ok(Self {
            runtime,
            member,
            tasks,
            log_path,
        })
    }

    /// Runs until the log fails, a task panics or the leader refuses this node, and returns the cause. If the log is
    /// outdated, the process executes its command line again.
    pub fn run(self) -> anyhow::Error {
        let (runtime, member, mut tasks) = (self.runtime, self.member, self.tasks);
        let running_member = member.clone();
        let log_task = runtime.spawn(async move { running_member.run().await });
        let result = runtime.block_on(async {
            tokio::select! {
                result = log_task => result,
                error = wait_for_panic(&mut tasks) => Err(error),
            }
        });
        let error = result.unwrap_or_else(anyhow::Error::new);
        if !error.is::<OutdatedLog>() {
            runtime.shutdown_background();
            return error;
        }
        let runs = runtime.block_on(member.read_store(Store::list_checksums));
        runtime.shutdown_background();
        let run_count = runs.ok().map(|runs| runs.len());
        let Err(restart_error) = restart_without_log(&self.log_path, run_count, &error);
        anyhow::Error::new(restart_error).context(format!("{error}, and cannot be replaced"))
    }
}

/// Returns the runtime of a process that searches with `thread_count` threads.
pub(crate) fn create_runtime(
    thread_count: usize,
    memory_pool: Arc<MemoryPool>,
) -> io::Result<Runtime> {
    raise_file_limit();
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads((thread_count / 4).clamp(1, 4))
        .on_thread_park(move || memory_pool.release_thread_memory())
        .enable_all()
        .build()
}

pub(crate) async fn wait_for_panic(tasks: &mut JoinSet<()>) -> JoinError {
    while let Some(result) = tasks.join_next().await {
        if let Err(error) = result {
            return error;
        }
    }
    std::future::pending().await
}

/// Renames the log, because it may hold results that no other node has.
fn restart_without_log(
    log_path: &Path,
    run_count: Option<usize>,
    cause: &anyhow::Error,
) -> io::Result<Infallible> {
    let new_path = rename_outdated_log(log_path)?;
    tracing::warn!(path = %new_path.display(), run_count, "{cause}; renamed it, and restarting");
    Err(restart_process())
}

fn restart_process() -> io::Error {
    // The path of a binary that was replaced no longer exists.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()));
    command.arg0(std::env::args_os().next().unwrap_or_default());
    command.args(std::env::args_os().skip(1)).exec()
}

async fn start_services(
    options: NodeOptions,
    log_path: &Path,
    memory_pool: Arc<MemoryPool>,
    tasks: &mut JoinSet<()>,
) -> Result<Arc<LogMember>> {
    let (config, node_id) = (options.config, options.node_id);
    let node = (config.get_node(node_id).cloned())
        .with_context(|| format!("the cluster file has no node {node_id}"))?;
    let owner = config.format_log_owner(node_id);
    let principal = Principal::select_for_node(config.get_directory(), node_id);
    let mut network = Network::load(config.get_directory(), principal)?;
    network.builds = Arc::new(BuildCheck::new(options.build_id));
    let acceptor = Arc::new(Acceptor::load(
        config.get_directory(),
        principal,
        network.clone(),
    )?);
    let removed_nodes = config.read_removed_nodes()?;
    for &node in &removed_nodes {
        network.revocations.revoke_node(node);
    }
    options.listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(options.listener)?;
    let (has_log, path) = (log_path.exists(), log_path.to_owned());
    let store = tokio::select! {
        store = tokio::task::spawn_blocking(move || Store::open(&path, &owner)) => store?.map_err(mark_log_failure)?,
        never = answer_while_loading(&listener, &acceptor, &removed_nodes), if has_log => match never {},
    };
    let cluster_id = config.cluster_id.clone();
    let may_search = node.role == Role::Worker
        || can_lose_every_worker(
            config.count_nodes(Role::Worker),
            config.count_nodes(Role::Coordinator),
        );
    let (disk, builds) = (Disk::start(store)?, network.builds.clone());
    let member = LogMember::load(node_id, config, disk, Arc::new(network.clone()), builds)
        .await
        .map_err(mark_log_failure)?;
    tracing::info!(node_id, role = %node.role, address = node.address, build = options.build_id, "started");
    tasks.spawn(
        member
            .membership
            .clone()
            .revoke_removed_nodes(network.revocations.clone()),
    );

    let context = WorkerContext {
        node_id,
        address: node.address,
        cluster_id,
        segment_directory: options.data_directory.join("segments"),
        thread_count: options.thread_count,
        memory_limit: options.memory_limit,
        memory_pool,
        network,
        leaders: match may_search {
            true => member.watch_leader(),
            false => tokio::sync::watch::channel(None).1,
        },
    };
    let services = Services {
        acceptor,
        worker: WorkerHandle::start(context, tasks),
        server: Server {
            member: member.clone(),
            scheduler: Scheduler::start(member.clone(), tasks),
        },
    };
    tasks.spawn(accept_connections(listener, Arc::new(services)));
    Ok(member)
}

/// Tells the other nodes that this one has a log, for as long as it verifies that log.
async fn answer_while_loading(
    listener: &TcpListener,
    acceptor: &Arc<Acceptor>,
    removed_nodes: &BTreeSet<NodeId>,
) -> Infallible {
    sleep(LOADING_REPORT_DELAY).await;
    let mut connections = JoinSet::new();
    loop {
        let (socket, _) = accept_socket(listener).await;
        let (acceptor, removed_nodes) = (acceptor.clone(), removed_nodes.clone());
        connections.spawn(async move {
            let handshake = acceptor.accept_connection(socket, &removed_nodes);
            match timeout(HANDSHAKE_TIMEOUT, handshake).await?? {
                (Service::Log, stream, _) => report_loading(stream).await,
                _ => Ok(()),
            }
        });
        while connections.try_join_next().is_some() {}
    }
}

pub(crate) async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn accept_connections(listener: TcpListener, services: Arc<Services>) {
    loop {
        let (socket, peer) = accept_socket(&listener).await;
        let services = services.clone();
        tokio::spawn(async move {
            let result = services.serve_connection(socket).await;
            tracing::debug!(%peer, ?result, "connection closed");
        });
    }
}

impl Services {
    async fn serve_connection(&self, socket: TcpStream) -> io::Result<()> {
        let removed_nodes = self.server.member.membership.list_removed_nodes();
        let handshake = self.acceptor.accept_connection(socket, &removed_nodes);
        let (service, stream, peer_kind) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        match service {
            Service::Client => {
                self.server
                    .serve_connection(stream, peer_kind == PeerKind::Member)
                    .await?
            }
            Service::Log => {
                let log_service = self.server.member.service.clone();
                log_service.serve_connection(stream).await?
            }
            Service::Scheduler => {
                self.server
                    .scheduler
                    .serve_connection(stream, peer_kind)
                    .await?
            }
            Service::Exchange => self.worker.serve_exchange(stream),
        }
        Ok(())
    }
}

/// Raises the soft limit on open files to the hard limit. A leader has a socket for every node.
pub(crate) fn raise_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Listens on `address`, with a backlog for every node of a large cluster connecting at once.
pub fn bind_listener(address: &str) -> Result<std::net::TcpListener> {
    let bind = || -> io::Result<_> {
        let listener = std::net::TcpListener::bind(address)?;
        rustix::net::listen(&listener, 4096)?;
        Ok(listener)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{NodeConfig, VoterPolicy};

    #[test]
    fn a_panic_in_a_task_stops_the_node() {
        let directory = tempfile::tempdir().unwrap();
        let listener = bind_listener("127.0.0.1:0").unwrap();
        let nodes = vec![NodeConfig {
            role: Role::Coordinator,
            address: listener.local_addr().unwrap().to_string(),
        }];
        let mut node = ClusterNode::start(NodeOptions {
            config: ClusterConfig::create(directory.path(), nodes, VoterPolicy::All, true).unwrap(),
            node_id: 0,
            build_id: "test",
            data_directory: directory.path().to_owned(),
            listener,
            thread_count: 1,
            memory_limit: 1 << 30,
        })
        .unwrap();
        (node.tasks).spawn_on(async { panic!("planted") }, node.runtime.handle());
        let error = node.run();
        assert!(error.to_string().contains("planted"), "{error}");
    }
}
