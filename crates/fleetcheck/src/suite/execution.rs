//! Executes the cases of a suite concurrently.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, Once, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use fleetcheck_cluster::client::ClientError;
use fleetcheck_job::{
    EarlyViolation, MODEL_STACK_BYTES, RunResult, RunSpec, get_default_thread_count,
};

use super::{Case, CaseReport, CaseStatus};
use crate::arguments::{ResourceArguments, TargetArguments};
use crate::console::print_stderr;
use crate::exit::{ExitStatus, classify_error};
use crate::runner::{Runner, StopCondition};

/// The most runs that a suite has on a cluster at once. Each needs a connection.
const MAX_SUBMITTED_COUNT: usize = 128;
/// On one machine, a run that needs longer than this continues alone, with all cores and memory.
const TIME_SLICE: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// A retry of a refused submission waits this long for each `RETRY_BYTES` of its model.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_BYTES: usize = 512 << 10;

pub struct Execution<'a> {
    pub cases: &'a [Case],
    pub target: &'a TargetArguments,
    pub resources: &'a ResourceArguments,
    pub stop: &'a StopCondition,
}

impl Execution<'_> {
    /// Calls `handle_report` with the index of each case, as soon as it has ended.
    pub fn execute_cases(
        &self,
        runner: &mut Runner,
        mut handle_report: impl FnMut(usize, CaseReport) -> Result<()>,
    ) -> Result<()> {
        // Each case has the report of its time slice, if it had one.
        let mut remaining = BTreeMap::from_iter((0..self.cases.len()).map(|index| (index, None)));
        let core_count =
            (self.resources.node.thread_count).unwrap_or_else(get_default_thread_count);
        let is_remote = self.target.log.cluster.is_some();
        let max_count = match self.target.local_cluster {
            _ if is_remote => MAX_SUBMITTED_COUNT,
            Some(_) => 1,
            None => core_count,
        };
        let concurrent_count = max_count.min(self.cases.len());
        if concurrent_count > 1 {
            remaining.clear();
            let thread_count = (!is_remote).then_some(core_count / concurrent_count);
            self.execute_together(concurrent_count, thread_count, |index, report| {
                let must_continue = match (report.status, &report.result) {
                    (_, Some(result)) if result.is_in_doubt => false,
                    (CaseStatus::Incomplete, _) => self.stop.get_reason().is_none(),
                    (_, result) => result.as_ref().is_some_and(|result| !result.saved),
                };
                if must_continue && !is_remote {
                    remaining.insert(index, Some(report));
                    return Ok(());
                }
                handle_report(index, report)
            })?;
        }
        for (index, slice_report) in remaining {
            let case = &self.cases[index];
            let report = match slice_report {
                Some(slice_report) => continue_case(runner, case, slice_report, self.stop),
                None => execute_case(runner, case, &case.create_spec(), self.stop),
            };
            handle_report(index, report)?;
        }
        Ok(())
    }

    /// With `thread_count`, each case gets that many threads and one time slice.
    fn execute_together(
        &self,
        concurrent_count: usize,
        thread_count: Option<usize>,
        mut handle_report: impl FnMut(usize, CaseReport) -> Result<()>,
    ) -> Result<()> {
        let next_index = AtomicUsize::new(0);
        let execute_next_cases = |mut runner: Runner, sender: mpsc::Sender<_>| {
            crate::progress::hide_thread_progress();
            loop {
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                let Some(case) = self.cases.get(index) else {
                    return;
                };
                let (mut spec, mut stop) = (case.create_spec(), self.stop.clone());
                if thread_count.is_some() {
                    (spec.options.thread_count, stop) =
                        (thread_count, stop.add_time_slice(TIME_SLICE));
                }
                if sender
                    .send((index, execute_case(&mut runner, case, &spec, &stop)))
                    .is_err()
                {
                    return;
                }
            }
        };
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel();
            for _ in 0..concurrent_count {
                let (runner, sender) = (
                    Runner::new(self.target, self.resources, self.stop)?,
                    sender.clone(),
                );
                (std::thread::Builder::new().stack_size(MODEL_STACK_BYTES))
                    .spawn_scoped(scope, || execute_next_cases(runner, sender))?;
            }
            drop(sender);
            let mut open_count = self.cases.len();
            loop {
                match receiver.recv_timeout(PROGRESS_INTERVAL) {
                    Ok((index, report)) => {
                        open_count -= 1;
                        handle_report(index, report)?;
                    }
                    Err(mpsc::RecvTimeoutError::Timeout) => {
                        print_stderr(&format!("{open_count} runs are running or queued"));
                    }
                    Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
        })
    }
}

/// Executes `case` after its time slice. If `stop` ends it, the report keeps what the slice found.
fn continue_case(
    runner: &mut Runner,
    case: &Case,
    slice_report: CaseReport,
    stop: &StopCondition,
) -> CaseReport {
    let mut spec = case.create_spec();
    spec.adjustments.early_violation =
        (slice_report.result.clone()).and_then(EarlyViolation::from_result);
    let mut report = execute_case(runner, case, &spec, stop);
    report.duration += slice_report.duration;
    let measure_progress = |result: &RunResult| {
        let walk_count = result.simulation.as_ref().map(|it| it.walks);
        let has_violation = (result.violation.is_some(), result.has_unconfirmed_violation);
        (has_violation, result.states, walk_count)
    };
    if let Some((result, mut earlier)) = report.result.as_mut().zip(slice_report.result)
        && report.status == CaseStatus::Incomplete
        && measure_progress(&earlier) > measure_progress(result)
    {
        earlier.incomplete_reason = earlier
            .incomplete_reason
            .and(result.incomplete_reason.take());
        earlier.elapsed_seconds = report.duration.as_secs_f64();
        *result = earlier;
        (report.status, report.message) = case.expectation.compare_result(result);
    }
    report
}

/// Executes `spec`, and submits it again while the cluster's queue is full and `stop` does not apply.
fn execute_with_retries(
    runner: &mut Runner,
    spec: &RunSpec,
    stop: &StopCondition,
) -> Result<RunResult> {
    /// Serializes the delays of all threads, which bounds the rate of refused submissions.
    static DELAY_LOCK: Mutex<()> = Mutex::new(());
    static MESSAGE: Once = Once::new();
    loop {
        let error = match runner.execute_run(spec, stop) {
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Overloaded(_))) => error,
            outcome => return outcome,
        };
        MESSAGE.call_once(|| print_stderr(&format!("Waiting: {error}")));
        let byte_count: usize = spec.list_texts().map(str::len).sum();
        let _guard = DELAY_LOCK.lock();
        for _ in 0..=byte_count / RETRY_BYTES {
            if stop.get_reason().is_some() {
                return Err(error);
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

fn execute_case(
    runner: &mut Runner,
    case: &Case,
    spec: &RunSpec,
    stop: &StopCondition,
) -> CaseReport {
    let start_time = Instant::now();
    let outcome = execute_with_retries(runner, spec, stop);
    let (status, message) = match &outcome {
        Ok(result) => case.expectation.compare_result(result),
        Err(error) => {
            let status = match classify_error(error) {
                ExitStatus::Invalid => CaseStatus::Invalid,
                ExitStatus::Incomplete => CaseStatus::Incomplete,
                _ => CaseStatus::Error,
            };
            (status, format!("{error:#}"))
        }
    };
    CaseReport {
        name: case.name.clone(),
        status,
        message,
        duration: start_time.elapsed(),
        result: outcome.ok(),
    }
}
