//! A run on this machine: its directory, its search, and its entry in the local log.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use fleetcheck_cluster::local::LocalLog;
use fleetcheck_cluster::log::{Outcome, Submission, remove_long_trace};
use fleetcheck_job::{RunResult, RunSpec};
use indicatif::HumanBytes;

use super::directory::{Attempt, RunDirectory, measure_directory};
use super::local::search_locally;
use super::local_cluster::search_on_local_cluster;
use super::stop::StopCondition;
use crate::build_id::BUILD_ID;
use crate::console::print_stderr;
use crate::exit::CommandError;

/// Searches in this process, or on `worker_count` local workers. The run's directory remains only
/// if the run can resume or cannot be saved.
pub fn execute_on_machine(
    mut submission: Submission,
    data_directory: &Path,
    worker_count: Option<usize>,
    stop: &StopCondition,
) -> Result<RunResult> {
    let start_time = Instant::now();
    let (directory, attempt) =
        search_on_machine(&mut submission, data_directory, worker_count, stop)?;
    let log = &LocalLog::new(data_directory).with_cancellation_token(stop.get_token());
    let add_elapsed_time = |result| RunResult {
        elapsed_seconds: start_time.elapsed().as_secs_f64(),
        ..result
    };
    let outcome = match attempt {
        Ok(Attempt::Resumable(result)) if stop.will_resume() => return Ok(result),
        Ok(Attempt::Resumable(result)) => {
            print_resumption(
                &directory,
                stop.get_reason().is_none() && worker_count.is_none(),
            );
            return Ok(record_incomplete(log, submission, add_elapsed_time(result)));
        }
        Ok(Attempt::Ended(result)) => Ok(save_result(log, submission, add_elapsed_time(result))?),
        Err(error) => Err(error),
    };
    directory.remove();
    outcome
}

/// As [`execute_on_machine`], for a run that is neither saved nor resumed.
pub fn execute_without_log(
    mut submission: Submission,
    data_directory: &Path,
    worker_count: Option<usize>,
    stop: &StopCondition,
) -> Result<RunResult> {
    let (directory, attempt) =
        search_on_machine(&mut submission, data_directory, worker_count, stop)?;
    directory.remove();
    let (Attempt::Ended(result) | Attempt::Resumable(result)) = attempt?;
    Ok(result)
}

fn search_on_machine(
    submission: &mut Submission,
    data_directory: &Path,
    worker_count: Option<usize>,
    stop: &StopCondition,
) -> Result<(RunDirectory, Result<Attempt>)> {
    let target = describe_target(submission, worker_count);
    let directory = RunDirectory::acquire(data_directory, &submission.spec, &target)?;
    let attempt = match worker_count {
        None => search_with_restarts(&mut submission.spec, data_directory, &directory, stop),
        Some(count) => search_on_local_cluster(submission, count, &directory, stop),
    };
    Ok((directory, attempt))
}

/// Searches in this process, and restarts as long as the search asks for that. `spec` receives the
/// last adjustments. The log of a cluster restarts a run itself.
fn search_with_restarts(
    spec: &mut RunSpec,
    data_directory: &Path,
    directory: &RunDirectory,
    stop: &StopCondition,
) -> Result<Attempt> {
    if let Some(mut stored) = directory.load_adjustments() {
        stored.early_violation = stored
            .early_violation
            .or(spec.adjustments.early_violation.take());
        spec.adjustments = stored;
    }
    loop {
        match search_locally(spec, data_directory, directory, stop)? {
            Attempt::Ended(RunResult {
                restart: Some(adjustments),
                ..
            }) => {
                directory.record_restart(&adjustments);
                spec.adjustments = adjustments;
            }
            attempt => return Ok(attempt),
        }
    }
}

/// Returns what, besides the identity of the specification, must be equal for a run to resume.
/// The log of a local cluster holds the whole submission, so all of it must match.
fn describe_target(submission: &Submission, worker_count: Option<usize>) -> String {
    let Submission { spec, options, .. } = submission;
    worker_count.map_or("process".to_owned(), |count| {
        format!("{:?}", (count, spec, options))
    })
}

fn print_resumption(directory: &RunDirectory, is_exhausted: bool) {
    let action = if is_exhausted {
        "raise --memory-limit or --disk-limit, or free disk space, and run the command again"
    } else {
        "run the same command again"
    };
    let (path, size) = (
        directory.path.display(),
        HumanBytes(measure_directory(&directory.path)),
    );
    print_stderr(&format!(
        "To resume, {action}. To discard the run, delete {path} ({size})"
    ));
}

/// Lists the incomplete `result` in the log of this machine. It is no verdict, so a failure to do
/// so is a warning.
fn record_incomplete(log: &LocalLog, submission: Submission, result: RunResult) -> RunResult {
    let outcome = Outcome::Result(Arc::new(result.clone()));
    let run = (log.save_run(submission, outcome, BUILD_ID))
        .inspect_err(|error| print_stderr(&format!("warning: cannot list the run: {error:#}")));
    RunResult {
        run_id: run.as_ref().ok().map(|run| run.id),
        handle: run.ok().map(|run| run.get_handle().to_string()),
        ..result
    }
}

/// Saves `result` in the log of this machine.
fn save_result(log: &LocalLog, submission: Submission, result: RunResult) -> Result<RunResult> {
    if !result.is_conclusive() {
        return Ok(record_incomplete(log, submission, result));
    }
    let run = log
        .save_run(
            submission,
            Outcome::Result(Arc::new(remove_long_trace(result))),
            BUILD_ID,
        )
        .context(CommandError::Incomplete(
            "the search finished, but its result cannot be saved".to_owned(),
        ))?;
    Ok(run.get_result()?)
}
