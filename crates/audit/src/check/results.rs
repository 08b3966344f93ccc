//! Checks the content of each result against the fault-free one.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::{AuditReport, Operation, Promise, Submissions};
use crate::history::{Request, RunId, get_run_id};
use crate::workload::References;

/// Fields that may differ between two runs of one workload. Every other field must be equal.
const RUN_SPECIFIC_FIELDS: [&str; 9] = [
    "handle",
    "submitter",
    "queued_ms",
    "run_id",
    "model_file",
    "worker_states",
    "stolen_chunks",
    "execution",
    "elapsed_seconds",
];

/// Fields that do not depend on whether the search or a random walk found the violation.
const EARLY_VIOLATION_FIELDS: [&str; 5] = [
    "verdict",
    "run_id",
    "model_hash",
    "constants",
    "declaration_hashes",
];

/// Fields that `status` adds to a result.
const STATUS_FIELDS: [&str; 3] = ["phase", "live", "priority"];

pub(super) fn check_results(
    operations: &[Operation],
    submissions: &Submissions,
    references: &References,
    report: &mut AuditReport,
) {
    let workloads: BTreeMap<RunId, &str> = submissions
        .values()
        .filter_map(|submission| Some((submission.acknowledgement?.0, submission.workload)))
        .collect();
    let mut first_results: BTreeMap<RunId, &Operation> = BTreeMap::new();
    for operation in operations {
        let output = &operation.response.output;
        let (Some(run), Some(verdict)) =
            (operation.get_requested_run(), output["verdict"].as_str())
        else {
            continue;
        };
        let Some((workload, reference)) = workloads
            .get(&run)
            .and_then(|&name| references.get_key_value(name))
        else {
            report.add_violation(
                Promise::SameResult,
                operation.line,
                format!("run {run} has no reference"),
            );
            continue;
        };
        if verdict == "incomplete" {
            check_progress(operation, reference, report);
            continue;
        }
        let is_cancelled = operation.follows_cancellation(run, operations);
        check_result(operation, run, is_cancelled, reference, report);
        check_schedule(operation, workload, operations, report);
        let first = first_results.entry(run).or_insert(operation);
        let fields = list_different_fields(output, &first.response.output, &[]);
        if !fields.is_empty() {
            let message = format!("{fields:?} of run {run} differ from line {}", first.line);
            report.add_violation(Promise::Durability, operation.line, message);
        }
    }
}

fn check_result(
    operation: &Operation,
    run: RunId,
    is_cancelled: bool,
    reference: &Value,
    report: &mut AuditReport,
) {
    let output = &operation.response.output;
    if output["saved"] != true {
        let message = format!(
            "run {run} has the verdict {} but is not saved",
            output["verdict"]
        );
        report.add_violation(Promise::SavedBeforeReported, operation.line, message);
    }
    let mut fields = list_different_fields(output, reference, &RUN_SPECIFIC_FIELDS);
    if get_run_id(output) != Some(run) {
        fields.insert("run_id");
    }
    if output["states"] != get_numbers(&output["worker_states"]).iter().sum::<u64>() {
        fields.insert("worker_states");
    }
    // A cancelled run saves the violation that its random walks have announced. Its schedule must
    // replay like any other.
    let violation = &output["violation"];
    let is_from_walk = violation["is_shortest"] == false && output["simulation"].is_object();
    if is_cancelled && is_from_walk && violation["schedule"].is_string() {
        fields.retain(|field| EARLY_VIOLATION_FIELDS.contains(field));
    }
    if !fields.is_empty() {
        let message = format!("{fields:?} of run {run} differ from the fault-free result");
        report.add_violation(Promise::SameResult, operation.line, message);
    }
}

/// The levels that an incomplete run has finished are those of the fault-free run.
fn check_progress(operation: &Operation, reference: &Value, report: &mut AuditReport) {
    let level_counts = get_numbers(&operation.response.output["level_counts"]);
    if !get_numbers(&reference["level_counts"]).starts_with(&level_counts) {
        let message =
            format!("level_counts {level_counts:?} is not a prefix of the fault-free one");
        report.add_violation(Promise::SameResult, operation.line, message);
    }
}

fn check_schedule(
    operation: &Operation,
    workload: &str,
    operations: &[Operation],
    report: &mut AuditReport,
) {
    let response = operation.response;
    let schedule = response.output["violation"]["schedule"].as_str();
    if matches!(operation.request, Request::Wait { .. })
        && response.schedule_file.as_deref() != schedule
    {
        let message = "the file of --schedule-out differs from the result's schedule".into();
        report.add_violation(Promise::SameResult, operation.line, message);
    }
    let Some(schedule) = schedule else { return };
    let request = Request::Replay {
        workload: workload.into(),
        schedule: schedule.into(),
    };
    let is_reproduced = operations.iter().any(|replay| {
        let output = &replay.response.output;
        *replay.request == request
            && output["outcome"] == "reproduced"
            && output["violation"]["property"] == response.output["violation"]["property"]
    });
    if !is_reproduced {
        let message = format!("no replay reproduces the schedule of {workload}");
        report.add_violation(Promise::ScheduleReplays, operation.line, message);
    }
}

fn list_different_fields<'a>(
    left: &'a Value,
    right: &'a Value,
    ignored_fields: &[&str],
) -> BTreeSet<&'a str> {
    [left, right]
        .into_iter()
        .filter_map(Value::as_object)
        .flat_map(|object| object.keys().map(String::as_str))
        .filter(|field| !ignored_fields.contains(field) && !STATUS_FIELDS.contains(field))
        .filter(|field| left[field] != right[field])
        .collect()
}

fn get_numbers(array: &Value) -> Vec<u64> {
    array
        .as_array()
        .into_iter()
        .flatten()
        .filter_map(Value::as_u64)
        .collect()
}
