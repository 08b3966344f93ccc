//! Executes runs in this process or on a cluster, and reads saved results.

mod concurrent;
mod directory;
mod local;
mod local_cluster;
mod machine;
mod remote;
mod saved;
mod stop;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fleetcheck_cluster::client::{Client, DEFAULT_TIMEOUT};
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_engine::MemoryPool;
use fleetcheck_job::{JobError, RunResult, RunSpec, get_default_memory_limit};
use fleetcheck_protocol::status::WorkerState;

pub use self::concurrent::{execute_concurrently, retry_submission};
use self::machine::{execute_on_machine, execute_without_log};
pub use self::remote::{RunFollower, connect_client};
pub use self::saved::{RunReference, load_run};
pub use self::stop::{StopCondition, StopReason};
use crate::arguments::{LogArguments, ResourceArguments, TargetArguments};
use crate::build_id::BUILD_ID;
use crate::exit::{CommandError, mark_invalid};

/// The most runs that a command has on a cluster at once. Each needs a connection.
pub const MAX_SUBMITTED_COUNT: usize = 128;
/// A client that is alive ends its run so much earlier than the leader does, and can then say how far it got.
const DEADLINE_MARGIN: Duration = Duration::from_secs(2);

pub struct Runner {
    target: Target,
    resources: ResourceArguments,
    reuses_runs: bool,
}

enum Target {
    /// This process, or a local cluster of `worker_count` workers for each run.
    Machine {
        data_directory: PathBuf,
        worker_count: Option<usize>,
    },
    Cluster {
        client: Box<Client>,
        file: PathBuf,
    },
}

impl Runner {
    pub fn new(
        arguments: &TargetArguments,
        resources: &ResourceArguments,
        stop: &StopCondition,
    ) -> Result<Self> {
        let target = match &arguments.log.cluster {
            Some(file) => Target::Cluster {
                client: Box::new(connect_client(file, DEFAULT_TIMEOUT)?),
                file: file.clone(),
            },
            None => Target::Machine {
                data_directory: prepare_data_directory(&arguments.log, stop)?,
                worker_count: arguments.local_cluster,
            },
        };
        Ok(Self {
            target,
            resources: resources.clone(),
            reuses_runs: arguments.reuse,
        })
    }

    /// Executes a run. The result is saved unless it is incomplete, or a time slice ended the run.
    pub fn execute_run(&mut self, spec: &RunSpec, stop: &StopCondition) -> Result<RunResult> {
        if let Some(reason) = stop.get_reason()
            && spec.adjustments.early_violation.is_none()
        {
            return Ok(RunResult::create_incomplete(spec, &[], reason.to_string()));
        }
        if let Some(result) = self.reuse_run(spec, stop)? {
            return Ok(RunResult {
                reused: true,
                ..result
            });
        }
        let mut submission = self.resources.create_submission(spec.clone());
        match &mut self.target {
            Target::Machine {
                data_directory,
                worker_count,
            } => execute_on_machine(submission, data_directory, *worker_count, stop),
            Target::Cluster { client, file } => {
                let start_time = Instant::now();
                submission.deadline = (stop.get_remaining_time()).map(|it| it + DEADLINE_MARGIN);
                let mut result =
                    RunFollower::Remote(client, file).execute_run(&submission, stop)?;
                if !result.saved {
                    result.elapsed_seconds = start_time.elapsed().as_secs_f64();
                }
                Ok(result)
            }
        }
    }

    /// Another client may be waiting for a reused run, so `stop` does not end it.
    fn reuse_run(&mut self, spec: &RunSpec, stop: &StopCondition) -> Result<Option<RunResult>> {
        match &mut self.target {
            _ if !self.reuses_runs => Ok(None),
            Target::Machine { data_directory, .. } => {
                let log = LocalLog::new(data_directory).with_cancellation_token(stop.get_token());
                let run = log.find_reusable_run(&spec.compute_request_hash(), BUILD_ID)?;
                Ok(run.map(|run| run.get_result()).transpose()?)
            }
            Target::Cluster { client, file } => {
                RunFollower::Remote(client, file).reuse_run(spec, stop)
            }
        }
    }

    /// As [`Self::execute_run`], but leaves nothing of the run on this machine.
    pub fn execute_transient_run(
        &mut self,
        spec: &RunSpec,
        stop: &StopCondition,
    ) -> Result<RunResult> {
        match &self.target {
            Target::Machine {
                data_directory,
                worker_count,
            } if stop.get_reason().is_none() => {
                let submission = self.resources.create_submission(spec.clone());
                execute_without_log(submission, data_directory, *worker_count, stop)
            }
            _ => self.execute_run(spec, stop),
        }
    }

    /// Returns the number of runs that the target's workers can start at once, or `None` for this process.
    pub fn count_workers(&mut self) -> Result<Option<usize>> {
        Ok(match &mut self.target {
            Target::Machine { worker_count, .. } => worker_count.map(|_| 1),
            Target::Cluster { client, .. } => {
                let workers = client.get_status()?.live.workers.into_iter();
                let count = workers
                    .filter(|it| it.state != WorkerState::Disconnected)
                    .count();
                Some(count.min(MAX_SUBMITTED_COUNT))
            }
        })
    }
}

/// Reports invalid input before any node starts, and returns the number of fields of a state. If
/// `stop` or the memory limit ends the check, it returns `None`: the run meets the same cause and
/// reports it.
pub fn validate_input(spec: &RunSpec, stop: &StopCondition) -> Result<Option<usize>> {
    if stop.get_token().is_cancelled() {
        return Ok(None);
    }
    let run_token = stop.create_run_token();
    let memory_limit = (spec.options.memory_limit).unwrap_or_else(get_default_memory_limit);
    let _lease = MemoryPool::new(memory_limit).create_lease(memory_limit, &run_token);
    match fleetcheck_job::validate_until(spec, &run_token) {
        Err(JobError::Stopped) => Ok(None),
        result => Ok(Some(result?)),
    }
}

fn prepare_data_directory(log: &LogArguments, stop: &StopCondition) -> Result<PathBuf> {
    let directory = log.get_data_directory()?;
    std::fs::create_dir_all(&directory).with_context(|| {
        CommandError::Invalid(format!(
            "cannot create the data directory {}",
            directory.display()
        ))
    })?;
    // An unusable log would otherwise be found only when the search has finished.
    match (LocalLog::new(&directory).with_cancellation_token(stop.get_token())).list_runs(1) {
        Err(error) if stop.get_reason().is_none() => Err(mark_invalid(error)),
        _ => Ok(directory),
    }
}
