//! One coordinator or worker process.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use crate::NodeId;
use crate::config::{ClusterConfig, Role};
use crate::context::NodeContext;
use crate::net::{Acceptor, Principal, Service, TlsNetwork};
use crate::raft::Member;
use crate::scheduler::Scheduler;
use crate::server::Server;
use crate::store::Store;
use crate::worker::Worker;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct NodeOptions {
    pub config: ClusterConfig,
    pub node_id: NodeId,
    pub data_directory: PathBuf,
    pub listener: std::net::TcpListener,
    pub thread_count: usize,
    /// In bytes.
    pub memory_limit: u64,
}

/// The receivers of a node's connections.
struct Services {
    acceptor: Acceptor,
    server: Server,
    worker: Option<Worker>,
}

/// A node that has loaded its log and accepts connections.
pub struct Node {
    runtime: Runtime,
    member: Arc<Member>,
}

impl Node {
    pub fn start(options: NodeOptions) -> Result<Self> {
        raise_file_limit();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads((options.thread_count / 4).clamp(1, 4))
            .enable_all()
            .build()?;
        let member = runtime.block_on(start_services(options))?;
        Ok(Self { runtime, member })
    }

    /// Runs until the log fails or the leader refuses this node, and returns the cause.
    pub fn run(self) -> anyhow::Error {
        let Self { runtime, member } = self;
        let result = runtime.block_on(runtime.spawn(async move { member.run().await }));
        runtime.shutdown_background();
        result.unwrap_or_else(anyhow::Error::new)
    }
}

async fn start_services(options: NodeOptions) -> Result<Arc<Member>> {
    let (config, node_id) = (options.config, options.node_id);
    let node = (config.get_node(node_id).cloned())
        .with_context(|| format!("the cluster file has no node {node_id}"))?;
    let owner = format!("node {node_id} of cluster {}", config.cluster_id);
    let store = Store::open(&options.data_directory.join("log.redb"), &owner)?;
    let acceptor = Acceptor::load(&config.directory)?;
    let network = Arc::new(TlsNetwork::load(&config.directory, Principal::Node)?);
    let cluster_id = config.cluster_id.clone();
    let member = Member::load(node_id, config, store, network.clone()).await?;
    tracing::info!(node_id, role = %node.role, address = node.address, "started");

    let context = NodeContext {
        node_id,
        address: node.address,
        cluster_id,
        segment_directory: options.data_directory.join("segments"),
        thread_count: options.thread_count,
        memory_limit: options.memory_limit,
        network,
        log: member.clone(),
    };
    let services = Services {
        acceptor,
        worker: (node.role == Role::Worker).then(|| Worker::start(context.clone())),
        server: Server {
            member: member.clone(),
            scheduler: Scheduler::start(context),
        },
    };
    options.listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(options.listener)?;
    tokio::spawn(accept_connections(listener, Arc::new(services)));
    Ok(member)
}

async fn accept_connections(listener: TcpListener, services: Arc<Services>) {
    loop {
        match listener.accept().await {
            Ok((socket, peer)) => {
                let services = services.clone();
                tokio::spawn(async move {
                    let result = services.serve_connection(socket).await;
                    tracing::debug!(%peer, ?result, "connection closed");
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

impl Services {
    async fn serve_connection(&self, socket: TcpStream) -> io::Result<()> {
        let handshake = self.acceptor.accept_connection(socket);
        let (service, stream) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        match (service, &self.worker) {
            (Service::Client, _) => self.server.serve_connection(stream).await?,
            (Service::Log, _) => self.server.member.clone().serve_connection(stream).await?,
            (Service::Scheduler, _) => self.server.scheduler.serve_session(stream),
            (Service::Exchange, Some(worker)) => worker.serve_exchange(stream),
            (Service::Exchange, None) => return Err(io::ErrorKind::Unsupported.into()),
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
