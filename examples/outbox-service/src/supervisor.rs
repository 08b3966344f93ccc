//! Queues deposits, and kills and pauses the workers that apply them.

use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};

use crate::database::{INITIAL_ROWS, SCHEMA, query_integer, queue_deposit};

const WORKER_COUNT: usize = 3;
const MIN_ROUND_COUNT: usize = 10;
const MAX_ROUND_COUNT: usize = 100;
const DEPOSITS_PER_FAULT: usize = 3;
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// A worker process, which is killed when this is dropped.
struct WorkerProcess(Child);

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

struct Supervisor {
    client: Client,
    workers: [Option<WorkerProcess>; WORKER_COUNT],
}

/// In each round, kills the holder of the lease at a random time, and pauses the next one until it
/// has lost the lease. Ends once some pause has fallen between a read and its commit.
pub fn run_supervisor(connection_string: &str) -> Result<()> {
    let mut supervisor = Supervisor {
        client: Client::connect(connection_string, NoTls)?,
        workers: Default::default(),
    };
    supervisor.client.batch_execute(SCHEMA)?;
    supervisor.client.batch_execute(INITIAL_ROWS)?;
    let mut generator = StdRng::seed_from_u64(1);
    let (mut round_count, mut has_stale_commit) = (0, false);
    while round_count < MIN_ROUND_COUNT || !has_stale_commit {
        ensure!(
            round_count < MAX_ROUND_COUNT,
            "no pause delayed a commit in {MAX_ROUND_COUNT} rounds"
        );
        round_count += 1;
        for is_kill in [true, false] {
            supervisor.wait_for_row("SELECT holder FROM lease WHERE expires_at > now()")?;
            supervisor.queue_deposits(DEPOSITS_PER_FAULT)?;
            sleep(Duration::from_millis(generator.random_range(10..50)));
            let lease = supervisor
                .client
                .query_one("SELECT holder, epoch FROM lease", &[])?;
            let (holder, epoch): (i32, i32) = (lease.get(0), lease.get(1));
            if is_kill {
                supervisor.workers[holder as usize] = None;
                supervisor.wait_for_takeover(epoch)?;
            } else {
                has_stale_commit |= supervisor.pause_holder(holder as usize, epoch)?;
            }
        }
    }
    supervisor.wait_for_row(
        "SELECT 0 WHERE NOT EXISTS (SELECT FROM outbox)
         AND (SELECT count(*) FROM deliveries) = (SELECT count(*) FROM deposits)",
    )?;
    supervisor.workers = Default::default();
    for row in (supervisor.client).query("SELECT line::text FROM events ORDER BY sequence", &[])? {
        println!("{}", row.get::<_, &str>(0));
    }
    Ok(())
}

impl Supervisor {
    fn queue_deposits(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            let deposit =
                query_integer(&mut self.client, "SELECT count(*)::integer FROM deposits")?;
            queue_deposit(&mut self.client, deposit.unwrap_or_default())?;
        }
        Ok(())
    }

    /// Pauses `holder` until another worker has the lease. Returns whether it then tried to commit.
    fn pause_holder(&mut self, holder: usize, epoch: i32) -> Result<bool> {
        let process = self.workers[holder]
            .as_ref()
            .context("the holder is not running")?;
        let process_id = Pid::from_child(&process.0);
        kill_process(process_id, Signal::STOP)?;
        self.wait_for_takeover(epoch)?;
        let select_steps = format!(
            "SELECT line->>'rule' FROM events WHERE line->'token' = '{epoch}' ORDER BY sequence"
        );
        let steps = self.client.query(&select_steps, &[])?;
        kill_process(process_id, Signal::CONT)?;
        if steps
            .last()
            .is_none_or(|row| row.get::<_, &str>(0) != "worker reads balance")
        {
            return Ok(false);
        }
        // If the pause fell within the commit, the server has closed the worker's connection.
        let is_running = |workers: &[Option<WorkerProcess>]| {
            (workers[holder].as_ref())
                .is_some_and(|process| Pid::from_child(&process.0) == process_id)
        };
        self.wait_until(|supervisor| {
            let has_continued = supervisor.client.query(&select_steps, &[])?.len() > steps.len();
            Ok((has_continued || !is_running(&supervisor.workers)).then_some(has_continued))
        })
    }

    fn wait_for_takeover(&mut self, epoch: i32) -> Result<()> {
        self.wait_for_row(&format!("SELECT epoch FROM lease WHERE epoch > {epoch}"))
    }

    fn wait_for_row(&mut self, query: &str) -> Result<()> {
        self.wait_until(|supervisor| Ok(query_integer(&mut supervisor.client, query)?.map(drop)))
    }

    /// Polls until `poll` returns a value. Meanwhile starts each worker that is not running.
    fn wait_until<T>(&mut self, mut poll: impl FnMut(&mut Self) -> Result<Option<T>>) -> Result<T> {
        let start_time = Instant::now();
        loop {
            for (id, worker) in self.workers.iter_mut().enumerate() {
                if worker
                    .as_mut()
                    .is_none_or(|process| !matches!(process.0.try_wait(), Ok(None)))
                {
                    // The options precede the subcommand.
                    let child = Command::new(std::env::current_exe()?)
                        .args(std::env::args().skip(1).take_while(|it| it != "supervise"))
                        .args(["worker", &id.to_string()])
                        .spawn()?;
                    *worker = Some(WorkerProcess(child));
                }
            }
            if let Some(value) = poll(self)? {
                return Ok(value);
            }
            ensure!(
                start_time.elapsed() < WAIT_TIMEOUT,
                "the service made no progress in {WAIT_TIMEOUT:?}"
            );
            sleep(Duration::from_millis(5));
        }
    }
}
