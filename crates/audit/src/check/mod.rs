//! Checks a history against the promises. It runs no command.

mod deletions;
mod full_disks;
mod log;
mod order;
mod results;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde_json::Value;

use self::deletions::Deletions;
use self::full_disks::FullDisks;
use crate::history::{
    Entry, Event, Exit, Request, Response, RunId, get_phase, get_run_id, is_deletion_error,
    is_final_phase,
};
use crate::workload::References;

/// The promises of `docs/audit.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    SameResult,
    ScheduleReplays,
    SavedBeforeReported,
    Durability,
    Deletion,
    OneRunPerKey,
    SubmissionOrder,
    Termination,
    ExitCodes,
    /// A promise of the audit itself: its faults hit the phase that the scenario names.
    FaultCoverage,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    /// The 1-based line of the history that shows the violation.
    pub line: usize,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "line {}: {:?}: {}",
            self.line, self.promise, self.message
        )
    }
}

#[derive(Debug, Default)]
pub struct AuditReport {
    pub violations: Vec<Violation>,
    /// What the history covers: commands, runs by final phase, and faults by kind.
    pub counts: BTreeMap<String, usize>,
}

impl AuditReport {
    fn add_violation(&mut self, promise: Promise, line: usize, message: String) {
        self.violations.push(Violation {
            promise,
            line,
            message,
        });
    }

    fn add_count(&mut self, name: &str, count: usize) {
        *self.counts.entry(name.into()).or_default() += count;
    }
}

/// A command of the history.
struct Operation<'a> {
    line: usize,
    start: Duration,
    end: Duration,
    request: &'a Request,
    response: &'a Response,
}

impl<'a> Operation<'a> {
    /// Returns the run that the request names.
    fn get_requested_run(&self) -> Option<RunId> {
        match *self.request {
            Request::Status { run } | Request::Wait { run } | Request::Cancel { run } => Some(run),
            _ => None,
        }
    }

    /// Whether one of `operations` began to cancel `run` before this operation ended.
    fn follows_cancellation(&self, run: RunId, operations: &[Operation]) -> bool {
        (operations.iter())
            .any(|cancel| *cancel.request == Request::Cancel { run } && cancel.start < self.end)
    }

    /// Returns the phase that the response states for each run.
    fn get_phases(&self) -> BTreeMap<RunId, &'a str> {
        let rows = match &self.response.output {
            Value::Array(rows) => rows.as_slice(),
            output => std::slice::from_ref(output),
        };
        rows.iter()
            .filter_map(|row| get_run_id(row).zip(get_phase(row)))
            .collect()
    }
}

/// All attempts to submit one key.
struct Submission<'a> {
    workload: &'a str,
    first_attempt: &'a Operation<'a>,
    /// The run and the operation of the first acknowledgement.
    acknowledgement: Option<(RunId, &'a Operation<'a>)>,
}

/// Submissions by key.
type Submissions<'a> = BTreeMap<&'a str, Submission<'a>>;

/// Returns the first acknowledgement of each run.
fn list_acknowledgements<'a>(submissions: &Submissions<'a>) -> BTreeMap<RunId, &'a Operation<'a>> {
    let acknowledgements = submissions
        .values()
        .map(|submission| submission.acknowledgement);
    acknowledgements.flatten().collect()
}

pub fn check_history(entries: &[Entry], references: &References) -> AuditReport {
    let mut report = AuditReport::default();
    let operations = collect_operations(entries);
    let submissions = log::collect_submissions(&operations, &mut report);
    results::check_results(&operations, &submissions, references, &mut report);
    let full_disks = FullDisks::collect(entries);
    let out_of_disk_runs = full_disks.list_out_of_disk_runs(&operations, &submissions);
    let deletions = Deletions::collect(&operations);
    log::check_log(
        &operations,
        &submissions,
        &deletions,
        &out_of_disk_runs,
        &mut report,
    );
    for operation in &operations {
        check_exit_code(operation, &mut report);
        deletions.check_operation(operation, &mut report);
    }
    check_events(entries, &submissions, &full_disks, &mut report);
    count_runs(entries, &operations, &submissions, &mut report);
    report.violations.sort_by_key(|violation| violation.line);
    report
}

fn collect_operations(entries: &[Entry]) -> Vec<Operation<'_>> {
    let mut operations = Vec::new();
    for (entry, line) in entries.iter().zip(1..) {
        if let Event::Command { request, response } = &entry.event {
            operations.push(Operation {
                line,
                start: entry.start,
                end: entry.end,
                request,
                response,
            });
        }
    }
    operations.sort_by_key(|operation| operation.end);
    operations
}

fn check_exit_code(operation: &Operation, report: &mut AuditReport) {
    let Response {
        exit,
        output,
        stderr,
        ..
    } = operation.response;
    let expected_code = match (operation.request, output["verdict"].as_str()) {
        (Request::Replay { .. }, _) | (_, Some("violation")) => 1,
        (_, Some("verified" | "witness")) => 0,
        (_, None) if is_deletion_error(output) => 2,
        (_, None) if output["error"].is_string() => 3,
        (_, None) if output.is_object() || output.is_array() => 0,
        _ => 3,
    };
    if ![Exit::Code(expected_code), Exit::Interrupted].contains(exit) {
        let request = operation.request;
        let message =
            format!("{request:?} ended with {exit:?}, expected {expected_code}: {stderr}");
        report.add_violation(Promise::ExitCodes, operation.line, message);
    }
}

fn check_events(
    entries: &[Entry],
    submissions: &Submissions,
    full_disks: &FullDisks,
    report: &mut AuditReport,
) {
    for (entry, line) in entries.iter().zip(1..) {
        match &entry.event {
            Event::NodeExited { node, status }
                if full_disks.is_exit_expected(*node, status, entry.end) =>
            {
                report.add_count("nodes that stopped on a full disk", 1);
            }
            Event::NodeExited { node, status } => {
                report.add_violation(
                    Promise::Termination,
                    line,
                    format!("node {node} ended with {status}"),
                );
            }
            Event::RecoveryTimedOut { .. } => {
                report.add_violation(
                    Promise::Termination,
                    line,
                    "the nodes did not recover".into(),
                );
            }
            Event::PhaseMissed { target } => {
                let message = format!("no run reached {target:?}; the workloads are too short");
                report.add_violation(Promise::FaultCoverage, line, message);
            }
            Event::Backup {
                known_run_count,
                run_count,
            } if run_count < known_run_count => {
                let message = format!("the backup has {run_count} of {known_run_count} runs");
                report.add_violation(Promise::Durability, line, message);
            }
            Event::Backup { .. } => report.add_count("backups", 1),
            Event::NoQuorum => log::check_quorum(entry, submissions, report),
            Event::Fault {
                kind, search_phase, ..
            } => {
                report.add_count(&format!("faults: {kind}"), 1);
                if let Some(phase) = search_phase {
                    report.add_count(&format!("faults by search phase: {phase}"), 1);
                }
            }
            Event::SegmentsDamaged { file_count } => {
                report.add_count("damaged segment files", *file_count)
            }
            Event::Command {
                request: Request::Delete { .. },
                ..
            } => report.add_count("deletions", 1),
            Event::Command { .. } => report.add_count("commands", 1),
            Event::Header { .. } | Event::FaultsRemoved | Event::DiskFull { .. } => {}
        }
    }
}

fn count_runs(
    entries: &[Entry],
    operations: &[Operation],
    submissions: &Submissions,
    report: &mut AuditReport,
) {
    let affected_runs: BTreeSet<_> = entries
        .iter()
        .filter_map(|entry| match entry.event {
            Event::Fault { active_run, .. } => active_run,
            _ => None,
        })
        .collect();
    let phases: BTreeMap<_, _> = operations
        .iter()
        .flat_map(Operation::get_phases)
        .filter(|(_, phase)| is_final_phase(phase))
        .collect();
    for run in list_acknowledgements(submissions).into_keys() {
        let phase = phases.get(&run).unwrap_or(&"unfinished");
        report.add_count(&format!("runs: {phase}"), 1);
        if affected_runs.contains(&run) {
            report.add_count(&format!("runs active at a fault: {phase}"), 1);
        }
    }
}
