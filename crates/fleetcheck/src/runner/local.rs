//! A search in this process.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use fleetcheck_engine::{
    EngineError, LedgerEntry, MemoryPool, Participant, Resources, extend_time_slice, run_alone,
};
use fleetcheck_job::{
    EarlyViolation, Execution, JobError, MODEL_STACK_BYTES, RunResult, RunSpec,
    get_default_memory_limit, get_default_thread_count,
};

use super::directory::{Attempt, RunDirectory};
use super::stop::StopCondition;
use crate::progress::ProgressDisplay;

/// How often the search updates its progress and tests its [`StopCondition`].
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Searches until there is a verdict, a resource is exhausted, or `stop` applies.
pub fn search_locally(
    spec: &RunSpec,
    data_directory: &Path,
    directory: &RunDirectory,
    stop: &StopCondition,
) -> Result<Attempt> {
    let (options, run_token) = (&spec.options, stop.create_run_token());
    let memory_limit = (options.memory_limit).unwrap_or_else(get_default_memory_limit);
    let memory_lease = MemoryPool::new(memory_limit).create_lease(memory_limit, &run_token);
    let describe_stop = || {
        let reason = stop.get_reason().map(|reason| reason.to_string());
        (memory_lease.describe_exhaustion().or(reason)).unwrap_or_default()
    };
    let job = match fleetcheck_job::prepare_until(spec, &run_token) {
        Err(JobError::Stopped) => {
            let result = RunResult::create_incomplete(spec, &[], describe_stop());
            let early_violation = spec.adjustments.early_violation.as_ref();
            let mut result = result.adopt_walks(early_violation.map(EarlyViolation::to_result));
            result.restore_trace(spec)?;
            return Ok(Attempt::from(result));
        }
        job => job?,
    };
    let resources = Resources {
        thread_count: (options.thread_count).unwrap_or_else(get_default_thread_count),
        memory_limit,
        memory_lease: Some(memory_lease.clone()),
        directory: Some(directory.get_engine_directory()),
        identity: directory.compute_search_identity(spec),
        disk_limit: options.disk_limit,
        plan_directory: Some(data_directory.join("plans")),
        zone: None,
    };
    let execution = match Execution::new(job, resources) {
        Err(EngineError::Exhausted(reason)) => {
            let result = RunResult::create_incomplete(spec, &[], reason);
            return Ok(Attempt::Resumable(result));
        }
        execution => execution?,
    };
    let mut ledger = Vec::new();
    let outcome = supervise_search(&execution, &mut ledger, stop);
    let is_limit_reached = matches!(outcome, Err(EngineError::LimitReached(_)));
    let reason = match (outcome, stop.get_reason()) {
        (Ok(Err(JobError::Stopped)), _) => describe_stop(),
        (Ok(result), _) => return Ok(Attempt::Ended(result?)),
        (Err(EngineError::Aborted), Some(reason)) => reason.to_string(),
        (
            Err(
                EngineError::Exhausted(message)
                | EngineError::UnreliableDisk(message)
                | EngineError::LimitReached(message),
            ),
            _,
        ) => message,
        (Err(error), _) => return Err(error.into()),
    };
    let result = execution.describe_stop(&ledger, reason);
    let Some(walks) = execution.get_progress().walks else {
        // More memory or disk space would not let such a run continue.
        return Ok(match is_limit_reached {
            true => Attempt::Ended(result),
            false => Attempt::Resumable(result),
        });
    };
    let mut result = result.adopt_walks(RunResult::from_walk_progress(&walks));
    result.restore_trace(spec)?;
    Ok(match stop.will_resume() {
        true => Attempt::Resumable(result),
        false => Attempt::from(result),
    })
}

/// Runs the search and creates its result on another thread. This one shows progress and watches `stop`.
fn supervise_search(
    node: &Execution,
    ledger: &mut Vec<LedgerEntry>,
    stop: &StopCondition,
) -> Result<Result<RunResult, JobError>, EngineError> {
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        let run_search = move || {
            let outcome = run_alone(node, &[], |update| {
                ledger.truncate(update.first_level as usize);
                ledger.extend(update.levels);
            });
            if matches!(outcome, Err(EngineError::Aborted)) {
                node.save_checkpoint();
            }
            sender
                .send(outcome.map(|summary| node.finish(summary)))
                .expect("the receiver outlives the search");
        };
        (std::thread::Builder::new().stack_size(MODEL_STACK_BYTES))
            .spawn_scoped(scope, run_search)
            .map_err(|error| EngineError::Exhausted(format!("cannot start a thread: {error}")))?;
        let mut display = ProgressDisplay::new();
        loop {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) if stop.will_resume() && extend_time_slice(node) => {
                }
                Err(RecvTimeoutError::Timeout) if stop.get_reason().is_some() => node.abort_epoch(),
                Err(RecvTimeoutError::Timeout) => display.update(&node.get_progress(), None),
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(EngineError::Internal(
                        "the search thread panicked".to_owned(),
                    ));
                }
            }
        }
    })
}
