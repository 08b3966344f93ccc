//! The searches that `replay` leaves to the engine.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use fleetcheck_engine::{
    DeadlockMode, Engine, MemoryLease, Participant, Problem, Resources, Summary, run_alone,
};
use fleetcheck_frontend::{Claim, Notation, Outline, Schedule};
use fleetcheck_model::CANCELLATION_POLL_INTERVAL;

use crate::{
    DoubtName, MODEL_STACK_BYTES, PropertyKind, ReplayLimits, RunOptions, RunSpec,
    get_default_memory_limit, get_default_thread_count, prepare_until,
};

/// The states of [`exclude_violation`] without [`ReplayLimits::state_limit`].
const DEFAULT_STATE_LIMIT: usize = 20_000_000;

/// Shows by a check of `spec` that no path as long as `schedule` has the violation that it claims.
/// An error says why the check does not show that.
pub(crate) fn exclude_violation(
    spec: &RunSpec,
    outline: &Outline,
    schedule: &Schedule,
    limits: &ReplayLimits,
    lease: &Arc<MemoryLease>,
) -> Result<(), String> {
    let mut spec = RunSpec {
        options: select_check_options(&spec.options, outline, schedule)?,
        ..spec.clone()
    };
    let state_limit = limits.state_limit.unwrap_or(DEFAULT_STATE_LIMIT);
    let limits = &ReplayLimits {
        state_limit: Some(state_limit),
        ..limits.clone()
    };
    let describe_error = |error: &dyn ToString| format!("a check fails: {}", error.to_string());
    let result = loop {
        let job = prepare_until(&spec, &limits.stop).map_err(|it| describe_error(&it))?;
        let summary = (run_search(job.get_problem(), &spec.options, limits, None, lease))
            .map_err(|it| describe_error(&it))?
            .ok_or_else(|| {
                format!("a check needs more than {state_limit} states (--state-limit)")
            })?;
        let mut result = job.finish(summary).map_err(|it| describe_error(&it))?;
        match result.restart.take() {
            Some(adjustments) => spec.adjustments = adjustments,
            None => break result,
        }
    };
    // The search for a witness is in level order, but has no depth bound.
    let is_beyond_schedule =
        |length| spec.options.witness.is_some() && length > schedule.steps.len();
    if let Some(violation) = &result.violation
        && result.get_schedule().is_some()
        && !violation.length.is_some_and(is_beyond_schedule)
    {
        return Err(format!("a check finds a violation: {violation}"));
    }
    let mut unchecked = result.properties_not_checked.iter();
    match unchecked.find(|it| it.kind == PropertyKind::Liveness && !spec.options.skip_liveness) {
        Some(property) => Err(format!(
            "a check omits {:?}: {}",
            property.name, property.reason
        )),
        None => Ok(()),
    }
}

/// Returns the options of a check that finds the claim of `schedule` on any path of its length.
fn select_check_options(
    options: &RunOptions,
    outline: &Outline,
    schedule: &Schedule,
) -> Result<RunOptions, String> {
    let length = u32::try_from(schedule.steps.len()).ok();
    let mut options = RunOptions {
        deadlock: Some(DeadlockMode::Off),
        skip_liveness: true,
        // A TLA+ `VIEW` or `SYMMETRY` may hide the very path of the schedule.
        merges_no_states: true,
        allow: DoubtName::ALL.iter().copied().collect(),
        symmetry: (outline.notation == Notation::Tla).then_some(false),
        ..options.clone()
    };
    match &schedule.violation {
        Claim::Liveness(_) | Claim::Lasso { .. } => options.skip_liveness = false,
        // The condition of a liveness property may be what fails.
        Claim::Failure { .. } if !schedule.skip_liveness && !outline.liveness.is_empty() => {
            options.skip_liveness = false
        }
        Claim::Failure { .. } if options.witness.is_some() => {}
        Claim::Failure { .. } | Claim::Invariant(_) => options.max_depth = length,
        Claim::Deadlock { stuttering } => {
            options.deadlock = Some(match stuttering {
                true => DeadlockMode::Stuttering,
                false => DeadlockMode::Stuck,
            });
            // The last state must be expanded.
            options.max_depth = length.and_then(|it| it.checked_add(1));
        }
        Claim::Cover(cover) if cover.checksum.is_some() => {
            return Err(format!(
                "the name {:?} does not identify its cover",
                cover.name
            ));
        }
        Claim::Cover(cover) => options.witness = Some(cover.name.clone()),
    }
    Ok(options)
}

/// Returns `None` if `problem` has more than [`ReplayLimits::state_limit`] states and no violation
/// among them, or after `timeout`. An error says why the search did not end.
pub(crate) fn run_search(
    problem: Problem,
    options: &RunOptions,
    limits: &ReplayLimits,
    timeout: Option<Duration>,
    lease: &Arc<MemoryLease>,
) -> Result<Option<Summary>, String> {
    let state_limit = limits.state_limit.map_or(u128::MAX, |limit| limit as u128);
    let directory = limits.data_directory.as_ref().and_then(|parent| {
        (std::fs::create_dir_all(parent)
            .and_then(|()| tempfile::TempDir::with_prefix_in("replay-", parent)))
        .ok()
    });
    let memory_limit = (options.memory_limit).unwrap_or_else(get_default_memory_limit);
    let resources = Resources {
        thread_count: (options.thread_count).unwrap_or_else(get_default_thread_count),
        memory_limit,
        memory_lease: Some(Arc::clone(lease)),
        directory: directory
            .as_ref()
            .map(|directory| directory.path().to_owned()),
        disk_limit: options.disk_limit,
        plan_directory: None,
        identity: [0; 32],
        zone: None,
    };
    let node = &Engine::new(problem, resources).map_err(|error| error.to_string())?;
    let started_at = Instant::now();
    let has_excess = || {
        node.get_progress().state_count > state_limit
            || timeout.is_some_and(|timeout| started_at.elapsed() > timeout)
    };
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        let search = move || _ = sender.send(run_alone(node, &[], |_| {}));
        let thread = std::thread::Builder::new().stack_size(MODEL_STACK_BYTES);
        (thread.spawn_scoped(scope, search))
            .map_err(|error| format!("cannot start a thread: {error}"))?;
        loop {
            match receiver.recv_timeout(CANCELLATION_POLL_INTERVAL) {
                Ok(Ok(summary)) if summary.counterexample.is_some() => return Ok(Some(summary)),
                Ok(Ok(summary)) if summary.states.count <= state_limit => {
                    return Ok(Some(summary));
                }
                Ok(Err(_)) if limits.stop.is_cancelled() => {
                    return Err("interrupted".to_owned());
                }
                Ok(Err(error)) if !has_excess() => return Err(error.to_string()),
                Ok(_) => return Ok(None),
                Err(RecvTimeoutError::Disconnected) => {
                    return Err("the search panicked".to_owned());
                }
                Err(_) if limits.stop.is_cancelled() || has_excess() => node.abort_epoch(),
                Err(_) => {}
            }
        }
    })
}
