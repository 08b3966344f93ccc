//! Executes runs in this process or on a cluster, and reads saved results.

mod directory;
mod local;
mod local_cluster;
mod machine;
mod remote;
mod saved;
mod stop;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use fleetcheck_cluster::client::{Client, DEFAULT_TIMEOUT};
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_job::{RunResult, RunSpec};

use self::machine::execute_on_machine;
pub use self::remote::{RunFollower, connect_client};
pub use self::saved::{RunReference, load_run};
pub use self::stop::StopCondition;
use crate::arguments::{LogArguments, ResourceArguments, TargetArguments};
use crate::exit::{CommandError, mark_invalid};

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

impl Runner {
    pub fn new(arguments: &TargetArguments, resources: &ResourceArguments) -> Result<Self> {
        let target = match &arguments.log.cluster {
            Some(file) => Target::Cluster {
                client: Box::new(connect_client(file, DEFAULT_TIMEOUT)?),
                file: file.clone(),
            },
            None => Target::Machine {
                data_directory: prepare_data_directory(&arguments.log)?,
                worker_count: arguments.local_cluster,
            },
        };
        Ok(Self {
            target,
            resources: resources.clone(),
        })
    }

    /// Executes a run, and restarts it as long as its search asks for that. The result is saved
    /// unless it is incomplete.
    pub fn execute_run(&mut self, spec: &RunSpec, stop: &StopCondition) -> Result<RunResult> {
        let mut result = self.execute_attempt(spec, stop)?;
        // Only a search in this process gets here. The log of a cluster restarts the run itself.
        while let Some(adjustments) = result.restart {
            result = self.execute_attempt(&spec.replace_adjustments(adjustments), stop)?;
        }
        Ok(result)
    }

    fn execute_attempt(&mut self, spec: &RunSpec, stop: &StopCondition) -> Result<RunResult> {
        if let Some(reason) = stop.get_reason()
            && spec.adjustments.announcement.is_none()
        {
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

fn prepare_data_directory(log: &LogArguments) -> Result<PathBuf> {
    let directory = log.get_data_directory()?;
    std::fs::create_dir_all(&directory).with_context(|| {
        CommandError::Invalid(format!(
            "cannot create the data directory {}",
            directory.display()
        ))
    })?;
    // An unusable log would otherwise be found only when the search has finished.
    (LocalLog::new(&directory).list_runs(1)).map_err(mark_invalid)?;
    Ok(directory)
}
