//! A worker that joins with a token. It holds no log and no vote, so it may come and go at any time.

mod locator;

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use fleetcheck_engine::MemoryPool;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::locator::LeaderLocator;
pub use self::locator::WorkerRefused;
use crate::net::{Acceptor, Service};
use crate::node::{
    HANDSHAKE_TIMEOUT, accept_socket, create_runtime, lock_directory, wait_for_panic,
};
use crate::session_messages::TOKEN_WORKER_IDS;
use crate::token::Token;
use crate::worker::{WorkerContext, WorkerHandle};

pub struct TokenWorkerOptions {
    pub token: Token,
    pub build_id: &'static str,
    pub data_directory: PathBuf,
    pub listener: std::net::TcpListener,
    /// Replaces the address of `listener` for other workers.
    pub advertised_address: Option<String>,
    pub thread_count: usize,
    /// In bytes.
    pub memory_limit: u64,
    pub zone: Option<String>,
}

/// Dropping it ends the worker without a drain.
pub struct TokenWorker {
    worker: Arc<WorkerHandle>,
    locator: LeaderLocator,
    tasks: JoinSet<()>,
    _directory_lock: File,
}

impl TokenWorker {
    /// Starts the worker on the current runtime.
    pub fn start(options: TokenWorkerOptions, memory_pool: Arc<MemoryPool>) -> Result<Self> {
        let directory_lock = lock_directory(&options.data_directory)?;
        let (network, acceptor) = options.token.create_endpoints(options.build_id)?;
        let (leader_sender, leaders) = watch::channel(None);
        let local_address = options.listener.local_addr()?.to_string();
        let context = WorkerContext {
            // It is not stored, so copies of a data directory do not share it.
            node_id: rand::random_range(TOKEN_WORKER_IDS),
            address: options.advertised_address.unwrap_or(local_address),
            cluster_id: options.token.cluster_id,
            segment_directory: options.data_directory.join("segments"),
            thread_count: options.thread_count,
            memory_limit: options.memory_limit,
            zone: options.zone,
            memory_pool,
            network: network.clone(),
            leaders,
        };
        tracing::info!(node_id = context.node_id, token = %options.token.id, address = context.address, build = options.build_id, "started");
        options.listener.set_nonblocking(true)?;
        let (listener, mut tasks) = (TcpListener::from_std(options.listener)?, JoinSet::new());
        let worker = Arc::new(WorkerHandle::start(context, &mut tasks));
        tasks.spawn(accept_links(listener, Arc::new(acceptor), worker.clone()));
        Ok(Self {
            worker,
            locator: LeaderLocator {
                network,
                addresses: options.token.addresses,
                leaders: leader_sender,
            },
            tasks,
            _directory_lock: directory_lock,
        })
    }

    /// Follows the leaders until the cluster refuses this worker or a task panics, and returns the cause.
    pub async fn follow_leaders(&mut self) -> anyhow::Error {
        tokio::select! {
            error = wait_for_panic(&mut self.tasks) => error.into(),
            refusal = self.locator.track_leader(self.worker.watch_log_status()) => refusal.into(),
        }
    }

    /// Returns once the worker is drained, or cannot be.
    pub async fn leave_cluster(&self) {
        self.worker.leave_cluster().await;
    }
}

/// The context of an error with which a worker cannot start.
#[derive(Debug, thiserror::Error)]
#[error("cannot start the worker")]
pub struct StartFailure;

/// Returns `Ok` once the worker has left after SIGTERM or SIGINT. A second signal ends the drain.
pub fn run_token_worker(
    options: TokenWorkerOptions,
    publish_probe: impl FnOnce(crate::node::ReadinessProbe),
) -> Result<()> {
    let memory_pool = MemoryPool::new(options.memory_limit);
    let runtime = create_runtime(options.thread_count, memory_pool.clone())?;
    let result = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut wait_for_signal = async || {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        let mut worker = TokenWorker::start(options, memory_pool).context(StartFailure)?;
        let log_status = worker.worker.watch_log_status();
        publish_probe(Box::new(move || {
            log_status.borrow().as_ref().is_some_and(|it| it.has_quorum)
        }));
        tokio::select! {
            () = wait_for_signal() => {}
            error = worker.follow_leaders() => return Err(error),
        }
        tokio::select! {
            () = worker.leave_cluster() => {}
            () = wait_for_signal() => {}
        }
        Ok(())
    });
    runtime.shutdown_background();
    result
}

async fn accept_links(listener: TcpListener, acceptor: Arc<Acceptor>, worker: Arc<WorkerHandle>) {
    loop {
        let (socket, _) = accept_socket(&listener).await;
        let (acceptor, worker) = (acceptor.clone(), worker.clone());
        tokio::spawn(async move {
            let handshake = acceptor.accept_connection(socket);
            if let (Service::Exchange, stream, _) = timeout(HANDSHAKE_TIMEOUT, handshake).await?? {
                worker.serve_exchange(stream);
            }
            io::Result::Ok(())
        });
    }
}
