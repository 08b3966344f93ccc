//! Executes runs in this process or on a cluster, and reads saved results.

mod directory;
mod local;
mod local_cluster;
mod remote;
mod saved;
mod stop;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::launcher::LaunchOptions;
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_cluster::log::{Outcome, Submission};
use fleetcheck_job::{RunResult, RunSpec, Verdict};

use self::directory::RunDirectory;
use self::local::search_locally;
use self::local_cluster::search_on_local_cluster;
pub use self::remote::{RunFollower, connect_client};
pub use self::saved::{load_result, load_run};
pub use self::stop::StopCondition;
use self::stop::StopReason;
use crate::arguments::{LogArguments, ResourceArguments, TargetArguments};
use crate::exit::CommandError;
use crate::output::print_stderr;

/// How often a waiting command updates its progress and tests its [`StopCondition`].
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Runner {
    target: Target,
    resources: ResourceArguments,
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

/// How a search on this machine stopped.
enum Attempt {
    Ended(RunResult),
    /// The same command can continue from the run's directory.
    Resumable(RunResult),
}

impl Runner {
    pub fn new(arguments: &TargetArguments, resources: &ResourceArguments) -> Result<Self> {
        let target = match &arguments.log.cluster {
            Some(file) => Target::Cluster {
                client: Box::new(connect_client(file)?),
                file: file.clone(),
            },
            None => Target::Machine {
                data_directory: create_data_directory(&arguments.log)?,
                worker_count: arguments.local_cluster.map(usize::from),
            },
        };
        Ok(Self {
            target,
            resources: resources.clone(),
        })
    }

    /// Executes a run, and repeats it without symmetry if only that can decide it. The result is
    /// saved unless it is incomplete.
    pub fn execute_run(&mut self, spec: &RunSpec, stop: &StopCondition) -> Result<RunResult> {
        let result = self.execute_attempt(spec, stop)?;
        if !result.needs_run_without_symmetry() {
            return Ok(result);
        }
        // Only a search in this process gets here. The log of a cluster restarts the run itself.
        self.execute_attempt(&spec.disable_undecided_symmetry(), stop)
    }

    fn execute_attempt(&mut self, spec: &RunSpec, stop: &StopCondition) -> Result<RunResult> {
        if let Some(reason) = stop.get_reason() {
            return Ok(RunResult::create_incomplete(spec, &[], reason.to_string()));
        }
        let submission = self.resources.create_submission(spec.clone());
        match &mut self.target {
            Target::Machine {
                data_directory,
                worker_count,
            } => execute_on_machine(submission, data_directory, *worker_count, stop),
            Target::Cluster { client, file } => {
                let start_time = Instant::now();
                let mut result =
                    RunFollower::Remote(client, file).execute_run(&submission, stop)?;
                if !result.saved {
                    result.elapsed_seconds = start_time.elapsed().as_secs_f64();
                }
                Ok(result)
            }
        }
    }
}

/// Searches in a run directory, which remains only if the run can resume or cannot be saved.
fn execute_on_machine(
    submission: Submission,
    data_directory: &Path,
    worker_count: Option<usize>,
    stop: &StopCondition,
) -> Result<RunResult> {
    let start_time = Instant::now();
    let spec = &submission.spec;
    let (thread_count, memory_limit) = (spec.options.thread_count, spec.options.memory_limit);
    // The log of a cluster holds the whole submission, so all of it must match for a resumption.
    let target = worker_count.map_or("process".to_owned(), |count| {
        let (file_name, options) = (&spec.file_name, &submission.options);
        format!(
            "{:?}",
            (count, file_name, thread_count, memory_limit, options)
        )
    });
    let directory = RunDirectory::acquire(data_directory, spec, &target)?;
    let attempt = match worker_count {
        None => search_locally(spec, &directory, stop),
        Some(worker_count) => {
            let options = LaunchOptions {
                data_directory: data_directory.to_owned(),
                nodes_directory: directory.path.join("cluster"),
                thread_count,
                memory_limit,
            };
            search_on_local_cluster(&submission, worker_count, &options, stop)
        }
    };
    let add_elapsed_time = |result| RunResult {
        elapsed_seconds: start_time.elapsed().as_secs_f64(),
        ..result
    };
    let outcome = match attempt {
        Ok(Attempt::Resumable(result)) => {
            print_stderr(&format!(
                "To resume, run the same command again. To discard the run, delete {}",
                directory.path.display()
            ));
            return Ok(add_elapsed_time(result));
        }
        Ok(Attempt::Ended(result)) => Ok(save_result(
            data_directory,
            submission,
            add_elapsed_time(result),
        )?),
        Err(error) => Err(error),
    };
    directory.remove();
    outcome
}

fn create_data_directory(log: &LogArguments) -> Result<PathBuf> {
    let directory = log.get_data_directory()?;
    std::fs::create_dir_all(&directory).with_context(|| {
        CommandError::Invalid(format!(
            "cannot create the data directory {}",
            directory.display()
        ))
    })?;
    Ok(directory)
}

/// Saves `result` in the log of this machine, unless it is incomplete.
fn save_result(
    data_directory: &Path,
    submission: Submission,
    result: RunResult,
) -> Result<RunResult> {
    if result.verdict == Verdict::Incomplete {
        return Ok(result);
    }
    let run = LocalLog::new(data_directory)
        .save_run(submission, Outcome::Result(Arc::new(result)))
        .context(CommandError::Incomplete(
            "the search finished, but its result cannot be saved".to_owned(),
        ))?;
    Ok(run.get_result()?)
}
