//! Executes the cases of a suite concurrently.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use fleetcheck_job::{EarlyViolation, RunResult, RunSpec, get_default_thread_count};

use super::{Case, CaseReport, CaseStatus};
use crate::arguments::{ResourceArguments, TargetArguments};
use crate::exit::{ExitStatus, classify_error};
use crate::runner::{
    MAX_SUBMITTED_COUNT, Runner, StopCondition, execute_concurrently, retry_submission,
};

/// On one machine, a run that needs longer than this continues alone, with all cores and memory.
const TIME_SLICE: Duration = Duration::from_secs(3);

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
                    (_, Some(result)) if result.is_in_doubt || result.has_missed_cover() => false,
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
                None => execute_case(runner, case, &case.create_spec(), self.stop, Duration::ZERO),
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
        handle_report: impl FnMut(usize, CaseReport) -> Result<()>,
    ) -> Result<()> {
        let execute = |runner: &mut Runner, index: usize| {
            let case = &self.cases[index];
            let (mut spec, mut stop) = (case.create_spec(), self.stop.clone());
            if thread_count.is_some() {
                (spec.options.thread_count, stop) = (thread_count, stop.add_time_slice(TIME_SLICE));
            }
            execute_case(runner, case, &spec, &stop, Duration::ZERO)
        };
        let runners =
            (0..concurrent_count).map(|_| Runner::new(self.target, self.resources, self.stop));
        execute_concurrently(
            runners.collect::<Result<_>>()?,
            self.cases.len(),
            execute,
            handle_report,
        )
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
    let mut report = execute_case(runner, case, &spec, stop, slice_report.duration);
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

fn execute_case(
    runner: &mut Runner,
    case: &Case,
    spec: &RunSpec,
    stop: &StopCondition,
    earlier_duration: Duration,
) -> CaseReport {
    let start_time = Instant::now();
    let stop = &case.deadline.map_or(stop.clone(), |it| {
        stop.add_timeout(it.saturating_sub(earlier_duration))
    });
    let outcome = retry_submission(spec, stop, || runner.execute_run(spec, stop));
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
