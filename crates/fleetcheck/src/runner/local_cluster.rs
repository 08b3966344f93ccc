//! A search on node processes that this command starts and ends.

use std::fs;

use anyhow::{Context, Result};
use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::launcher::{LaunchOptions, LocalCluster};
use fleetcheck_cluster::log::Submission;
use fleetcheck_job::RunResult;

use super::directory::{Attempt, RunDirectory};
use super::remote::RunFollower;
use super::stop::StopCondition;
use crate::console::print_stderr;
use crate::exit::CommandError;

/// Exists in the directory of the nodes once all of them have joined the cluster.
const FORMED_MARKER: &str = "formed";

/// Executes `submission` on a cluster that serves only this run.
pub fn search_on_local_cluster(
    submission: &Submission,
    worker_count: usize,
    directory: &RunDirectory,
    stop: &StopCondition,
) -> Result<Attempt> {
    let options = LaunchOptions {
        data_directory: directory.path.clone(),
        nodes_directory: directory.path.join("cluster"),
        thread_count: submission.spec.options.thread_count,
        memory_limit: submission.spec.options.memory_limit,
    };
    let mut cluster = start_cluster(worker_count, &options).context(CommandError::Incomplete(
        "cannot start the local cluster".to_owned(),
    ))?;
    // A restarted cluster resumes its run, and the constant key selects that run.
    let mut submission = submission.clone();
    submission.key = "local-cluster".to_owned();
    submission.options.min_workers = worker_count;
    let result = RunResult {
        // The id belongs to a log that ends with this command.
        run_id: None,
        handle: None,
        ..RunFollower::Local(&mut cluster).execute_run(&submission, stop)?
    };
    let is_stopped = stop.get_reason().is_some() || cluster.find_fatal_loss().is_some();
    Ok(if is_stopped {
        Attempt::from(result)
    } else {
        Attempt::Ended(result)
    })
}

/// Restarts the cluster that an earlier command left in `options.nodes_directory`, or creates one.
fn start_cluster(worker_count: usize, options: &LaunchOptions) -> Result<LocalCluster> {
    let directory = &options.nodes_directory;
    let marker = directory.join(FORMED_MARKER);
    if marker.exists() {
        // This fails if another process has taken one of the ports.
        match ClusterConfig::load(directory).and_then(|config| LocalCluster::start(config, options))
        {
            Ok(cluster) => return Ok(cluster),
            Err(error) => print_stderr(&format!(
                "warning: cannot resume, so the run starts again: {error:#}"
            )),
        }
    }
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    let cluster = LocalCluster::create(worker_count, options)?;
    fs::write(marker, "")?;
    Ok(cluster)
}
