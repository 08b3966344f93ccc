//! Executes runs in this process or on a cluster, and reads saved results.

mod local;
mod remote;
mod stop;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::launcher::{LaunchOptions, LocalCluster};
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_cluster::log::{Outcome, Submission};
use fleetcheck_job::{RunResult, RunSpec, Verdict, check_format_version};

use self::local::{SegmentDirectory, search_locally};
pub use self::remote::{RunFollower, connect_client};
pub use self::stop::StopCondition;
use self::stop::StopReason;
use crate::arguments::{LogArguments, ResourceArguments, TargetArguments};
use crate::exit::CommandError;
use crate::output::read_text_file;

/// How often a waiting command updates its progress and tests its [`StopCondition`].
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Runner {
    target: Target,
    resources: ResourceArguments,
}

enum Target {
    Process {
        data_directory: PathBuf,
    },
    /// Its log ends with it, so results are copied to the log in `data_directory`.
    LocalCluster {
        cluster: Box<LocalCluster>,
        data_directory: PathBuf,
    },
    Cluster {
        client: Box<Client>,
        file: PathBuf,
    },
}

impl Runner {
    /// Connects to the cluster that `arguments` names, or starts it.
    pub fn start(arguments: &TargetArguments, resources: &ResourceArguments) -> Result<Self> {
        let target = match (&arguments.log.cluster, arguments.local_cluster) {
            (Some(file), _) => Target::Cluster {
                client: Box::new(connect_client(file)?),
                file: file.clone(),
            },
            (None, Some(worker_count)) => {
                let options = LaunchOptions {
                    data_directory: create_data_directory(&arguments.log)?,
                    thread_count: resources.threads.map(usize::from),
                    memory_limit: resources.memory_limit.map(|size| size.as_u64()),
                };
                let cluster = LocalCluster::start_temporary(worker_count.into(), &options)
                    .context(CommandError::Incomplete(
                        "cannot start the local cluster".to_owned(),
                    ))?;
                Target::LocalCluster {
                    cluster: Box::new(cluster),
                    data_directory: options.data_directory,
                }
            }
            (None, None) => Target::Process {
                data_directory: create_data_directory(&arguments.log)?,
            },
        };
        Ok(Self {
            target,
            resources: resources.clone(),
        })
    }

    /// Executes a run. The result is saved unless it is incomplete.
    pub fn execute_run(&mut self, spec: &RunSpec, stop: &StopCondition) -> Result<RunResult> {
        if let Some(reason) = stop.get_reason() {
            return Ok(RunResult::create_incomplete(spec, &[], reason.to_string()));
        }
        let start_time = Instant::now();
        let mut submission = self.resources.create_submission(spec.clone());
        let add_elapsed_time = |result| RunResult {
            elapsed_seconds: start_time.elapsed().as_secs_f64(),
            ..result
        };
        match &mut self.target {
            Target::Process { data_directory } => {
                let segments = SegmentDirectory::acquire(data_directory, spec)?;
                let outcome = search_locally(spec, &segments, stop).map(add_elapsed_time);
                let is_resumable =
                    (outcome.as_ref()).is_ok_and(|result| result.verdict == Verdict::Incomplete);
                let outcome = match outcome {
                    Ok(result) => Ok(save_result(data_directory, submission, result)?),
                    error => error,
                };
                if !is_resumable {
                    segments.remove();
                }
                outcome
            }
            Target::LocalCluster {
                cluster,
                data_directory,
            } => {
                submission.options.min_workers = cluster.count_workers();
                let result = RunFollower::Local(cluster).execute_run(&submission, stop)?;
                save_result(
                    data_directory,
                    submission,
                    add_elapsed_time(RunResult {
                        run_id: None,
                        ..result
                    }),
                )
            }
            Target::Cluster { client, file } => {
                let result = RunFollower::Remote(client, file).execute_run(&submission, stop)?;
                Ok(if result.saved {
                    result
                } else {
                    add_elapsed_time(result)
                })
            }
        }
    }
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

/// Returns the result that `reference` names: a run id in `log`, or else a file with the output
/// of `--json`.
pub fn load_result(reference: &str, log: &LogArguments) -> Result<RunResult> {
    let Ok(run_id) = reference.parse() else {
        return parse_result(&read_text_file(Path::new(reference))?).with_context(|| {
            CommandError::Invalid(format!("{reference} does not hold the result of a run"))
        });
    };
    let run = match &log.cluster {
        Some(file) => {
            let status = connect_client(file)?.wait_for_run(run_id, Duration::ZERO);
            status?.run
        }
        None => {
            let directory = log.get_data_directory()?;
            LocalLog::new(&directory)
                .get_run(run_id)?
                .with_context(|| {
                    CommandError::Invalid(format!(
                        "the log in {} has no run {run_id}",
                        directory.display()
                    ))
                })?
        }
    };
    Ok(run.get_result()?)
}

fn parse_result(text: &str) -> Result<RunResult> {
    #[derive(serde::Deserialize)]
    struct Header {
        format_version: u32,
    }
    check_format_version(
        "result",
        serde_json::from_str::<Header>(text)?.format_version,
    )?;
    Ok(serde_json::from_str(text)?)
}
