//! Keeps many token workers of one process connected to a cluster on loopback, and replaces them at
//! a fixed rate. It measures nothing itself: watch the leader. See `journal/design/token-workers.md`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use fleetcheck_cluster::node::bind_listener;
use fleetcheck_cluster::token::Token;
use fleetcheck_cluster::token_worker::{TokenWorker, TokenWorkerOptions};
use fleetcheck_engine::MemoryPool;
use tokio::sync::oneshot;

const MEMORY_LIMIT: u64 = 4 << 30;

/// Each worker needs three file descriptors.
#[derive(Parser)]
struct Arguments {
    token_file: PathBuf,
    /// From `fleetcheck --version`
    build_id: String,
    #[arg(long, default_value_t = 2000)]
    worker_count: usize,
    /// Half of the replaced workers leave as after SIGTERM, and the others close their connections
    #[arg(long, default_value_t = 20.0)]
    replacements_per_second: f64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (build_id, memory_pool) = (&*arguments.build_id.leak(), MemoryPool::new(MEMORY_LIMIT));
    // The worker ends when the returned sender is used or dropped.
    let start_worker = || -> Result<oneshot::Sender<()>> {
        let directory = tempfile::tempdir()?;
        let options = TokenWorkerOptions {
            token: Token::load(&arguments.token_file)?,
            build_id,
            data_directory: directory.path().to_owned(),
            listener: bind_listener("127.0.0.1:0")?,
            advertised_address: None,
            thread_count: 1,
            zone: None,
            memory_limit: MEMORY_LIMIT,
        };
        let mut worker = TokenWorker::start(options, memory_pool.clone())?;
        let (sender, stop) = oneshot::channel();
        tokio::spawn(async move {
            tokio::select! {
                error = worker.follow_leaders() => eprintln!("{error:#}"),
                result = stop => if result.is_ok() { worker.leave_cluster().await },
            }
            drop(directory);
        });
        Ok(sender)
    };
    let workers = (0..arguments.worker_count).map(|_| start_worker());
    let mut workers: Vec<_> = workers.collect::<Result<_>>()?;
    let interval = Duration::from_secs_f64(1.0 / arguments.replacements_per_second);
    let mut ticks = tokio::time::interval(interval);
    loop {
        ticks.tick().await;
        let index = fastrand::usize(..workers.len());
        let previous = std::mem::replace(&mut workers[index], start_worker()?);
        if fastrand::bool() {
            _ = previous.send(());
        }
    }
}
