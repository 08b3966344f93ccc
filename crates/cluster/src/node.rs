//! One coordinator or worker process.

use std::fs::{File, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use fleetcheck_engine::MemoryPool;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{sleep, timeout};

use crate::NodeId;
use crate::config::{ClusterConfig, LegacyConfig, Role};
use crate::net::{Acceptor, BuildCheck, Network, Principal, Service};
use crate::node_logs::{NodeLogs, fetch_removed_nodes};
use crate::raft::{Disk, LogMember};
use crate::scheduler::{Scheduler, can_lose_every_worker};
use crate::server::Server;
use crate::store::ForeignLog;
use crate::worker::{WorkerContext, WorkerHandle};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const REVOCATION_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct NodeOptions {
    pub config: ClusterConfig,
    pub node_id: NodeId,
    /// Identifies the sources of this binary. Only nodes of one build search together.
    pub build_id: &'static str,
    /// Nodes with equal values share a log.
    pub log_schema_id: &'static str,
    pub data_directory: PathBuf,
    pub listener: std::net::TcpListener,
    pub thread_count: usize,
    /// In bytes.
    pub memory_limit: u64,
    pub zone: Option<String>,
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
    acceptor: Acceptor,
    server: Server,
    worker: Arc<WorkerHandle>,
}

/// A node that has loaded its log and accepts connections.
pub struct ClusterNode {
    runtime: Runtime,
    member: Arc<LogMember>,
    worker: Arc<WorkerHandle>,
    /// The node stops if one of them panics. Without it, the node would look healthy and do no work.
    tasks: JoinSet<()>,
    _directory_lock: File,
}

impl ClusterNode {
    pub fn start(options: NodeOptions) -> Result<Self> {
        let directory_lock = lock_directory(&options.data_directory)?;
        let memory_pool = MemoryPool::new(options.memory_limit);
        let runtime = create_runtime(options.thread_count, memory_pool.clone())?;
        let mut tasks = JoinSet::new();
        let (member, worker) =
            runtime.block_on(start_services(options, memory_pool, &mut tasks))?;
        Ok(Self {
            runtime,
            member,
            worker,
            tasks,
            _directory_lock: directory_lock,
        })
    }

    /// Runs until the log fails or a task panics. Returns `Ok` once the node has been drained after
    /// SIGTERM. A second signal ends the drain.
    pub fn run(self) -> Result<()> {
        let (runtime, member, mut tasks) = (self.runtime, self.member, self.tasks);
        let log_task = runtime.spawn(async move { member.run().await });
        let leave_on_signal = async {
            let mut terminate = signal(SignalKind::terminate())?;
            terminate.recv().await;
            tokio::select! {
                () = self.worker.leave_cluster() => {}
                _ = terminate.recv() => {}
            }
            Ok(())
        };
        let result = runtime.block_on(async {
            tokio::select! {
                error = log_task => Err(error.unwrap_or_else(anyhow::Error::new)),
                error = wait_for_panic(&mut tasks) => Err(error.into()),
                result = leave_on_signal => result,
            }
        });
        runtime.shutdown_background();
        result
    }
}

/// Returns whether the process does its work, so that the next one may be restarted.
pub type ReadinessProbe = Box<dyn Fn() -> bool + Send + Sync>;

impl ClusterNode {
    pub fn create_readiness_probe(&self) -> ReadinessProbe {
        let member = self.member.clone();
        Box::new(move || member.is_voting())
    }
}

/// Two processes in one directory would overwrite each other's segments.
pub(crate) fn lock_directory(directory: &Path) -> Result<File> {
    let path = directory.display();
    let file = std::fs::create_dir_all(directory)
        .and_then(|()| File::open(directory))
        .with_context(|| format!("cannot use the data directory {path}"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another process uses the data directory {path}; give each its own --data-dir")
        }
        result => result.with_context(|| format!("cannot lock {path}"))?,
    }
    Ok(file)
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

async fn start_services(
    options: NodeOptions,
    memory_pool: Arc<MemoryPool>,
    tasks: &mut JoinSet<()>,
) -> Result<(Arc<LogMember>, Arc<WorkerHandle>)> {
    let (mut config, node_id) = (options.config, options.node_id);
    let principal = Principal::select_for_node(config.get_directory(), node_id);
    // A node without its credential must not create a log.
    let client_network = config.create_network(principal)?;
    let logs =
        NodeLogs::open(&config, node_id, &options.data_directory).map_err(mark_log_failure)?;
    let known_removals = logs.find_removed_nodes(&config.get_member_list())?;
    if let Some(legacy) = (config.legacy.clone()).filter(|legacy| legacy.removed_nodes.is_none()) {
        let removed_nodes = Some(match known_removals {
            Some(nodes) => nodes,
            None => fetch_removed_nodes(&config, &client_network).await?,
        });
        config.legacy = Some(LegacyConfig {
            removed_nodes,
            ..legacy
        });
    }
    logs.record_members(&config.get_member_list())
        .map_err(mark_log_failure)?;
    let mut network = config.create_network(principal)?;
    network.builds =
        Arc::new(BuildCheck::new(options.build_id).with_log_schema(options.log_schema_id));
    let acceptor = Acceptor::load(config.get_directory(), principal, network.clone())?;
    options.listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(options.listener)?;
    let node = (config.get_node(node_id).cloned())
        .with_context(|| format!("node {node_id} is no member of the cluster"))?;
    tasks.spawn(track_revocations(config.clone(), network.clone()));
    let cluster_id = config.cluster_id.clone();
    let may_search = node.role == Role::Worker
        || can_lose_every_worker(
            config.count_nodes(Role::Worker),
            config.count_nodes(Role::Coordinator),
        );
    let (disk, builds) = (Disk::start(logs.store)?, network.builds.clone());
    let member = LogMember::load(
        node_id,
        config,
        disk,
        Arc::new(network.clone()),
        builds,
        logs.legacy_log,
    )
    .await
    .map_err(mark_log_failure)?;
    tracing::info!(node_id, role = %node.role, address = node.address, build = options.build_id, "started");

    let revocations = network.revocations.clone();
    tasks.spawn(remove_copied_bootstrap_file(member.clone()));

    let context = WorkerContext {
        node_id,
        address: node.address,
        cluster_id,
        segment_directory: options.data_directory.join("segments"),
        thread_count: options.thread_count,
        memory_limit: options.memory_limit,
        zone: options.zone,
        memory_pool,
        network,
        leaders: match may_search {
            true => member.watch_leader(),
            false => tokio::sync::watch::channel(None).1,
        },
    };
    let worker = Arc::new(WorkerHandle::start(context, tasks));
    let services = Services {
        acceptor,
        worker: worker.clone(),
        server: Server {
            member: member.clone(),
            scheduler: Scheduler::start(member.clone(), revocations, tasks),
        },
    };
    tasks.spawn(accept_connections(listener, Arc::new(services)));
    Ok((member, worker))
}

/// Operators often copy the whole directory of `cluster init` to each machine.
async fn remove_copied_bootstrap_file(member: Arc<LogMember>) {
    if (member.watch_leader().wait_for(Option::is_some).await).is_ok() {
        tokio::task::spawn_blocking(move || member.get_cluster_config().remove_bootstrap_file());
    }
}

/// Applies the revocations that the operator adds to the cluster file.
async fn track_revocations(config: ClusterConfig, network: Network) {
    let (config, mut last_error) = (Arc::new(config), None);
    loop {
        sleep(REVOCATION_POLL_INTERVAL).await;
        let config = config.clone();
        let Ok(result) = tokio::task::spawn_blocking(move || config.reload()).await else {
            return;
        };
        let error = (result
            .map(|current| current.apply_revocations(&network))
            .err())
        .map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::warn!("cannot read new revocations: {error}");
        }
        last_error = error;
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
    let deadline_services = services.clone();
    tokio::spawn(async move { deadline_services.server.enforce_deadlines().await });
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
        let handshake = self.acceptor.accept_connection(socket);
        let (service, stream, peer_kind) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        match service {
            Service::Client => self.server.serve_connection(stream).await?,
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
    use crate::config::NodeConfig;

    #[test]
    fn a_panic_in_a_task_stops_the_node() {
        let directory = tempfile::tempdir().unwrap();
        let listener = bind_listener("127.0.0.1:0").unwrap();
        let nodes = vec![NodeConfig {
            role: Role::Coordinator,
            address: listener.local_addr().unwrap().to_string(),
        }];
        let mut node = ClusterNode::start(NodeOptions {
            config: ClusterConfig::create(directory.path(), nodes, true).unwrap(),
            node_id: 0,
            build_id: "test",
            log_schema_id: "test",
            data_directory: directory.path().to_owned(),
            listener,
            thread_count: 1,
            zone: None,
            memory_limit: 1 << 30,
        })
        .unwrap();
        (node.tasks).spawn_on(async { panic!("planted") }, node.runtime.handle());
        let error = node.run().unwrap_err();
        assert!(error.to_string().contains("planted"), "{error}");
    }
}
