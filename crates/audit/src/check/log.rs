//! Checks that the responses are those of one durable, linearizable log of runs.

use std::collections::{BTreeMap, BTreeSet};

use super::deletions::Deletions;
use super::{
    AuditReport, Operation, Promise, Submission, Submissions, list_acknowledgements, order,
};
use crate::history::{Entry, Request, RunId, get_run_id, is_final_phase};

/// Groups the attempts by key, and checks that keys and runs correspond one to one.
pub(super) fn collect_submissions<'a>(
    operations: &'a [Operation<'a>],
    report: &mut AuditReport,
) -> Submissions<'a> {
    let mut submissions = Submissions::new();
    let mut keys = BTreeMap::new();
    for operation in operations {
        let Request::Submit { key, workload } = operation.request else {
            continue;
        };
        let submission = submissions.entry(key).or_insert(Submission {
            workload,
            first_attempt: operation,
            acknowledgement: None,
        });
        let Some(run) = get_run_id(&operation.response.output) else {
            continue;
        };
        let (first_run, _) = *submission.acknowledgement.get_or_insert((run, operation));
        let first_key = *keys.entry(run).or_insert(key);
        if (first_run, first_key) != (run, key) {
            let message = format!(
                "key {key} has runs {first_run} and {run}, and run {run} has key {first_key}"
            );
            report.add_violation(Promise::OneRunPerKey, operation.line, message);
        }
    }
    submissions
}

pub(super) fn check_log(
    operations: &[Operation],
    submissions: &Submissions,
    deletions: &Deletions,
    out_of_disk_runs: &BTreeSet<RunId>,
    report: &mut AuditReport,
) {
    let final_phases = check_final_phases(operations, report);
    let listings: Vec<_> = operations
        .iter()
        .filter(|operation| operation.response.output.is_array())
        .collect();
    // The first listing precedes all submissions, and holds the runs of earlier sessions.
    let earlier_runs = listings
        .first()
        .map(|listing| listing.get_phases())
        .unwrap_or_default();
    for (&run, &(phase, operation)) in &final_phases {
        let is_out_of_disk = phase == "incomplete" && out_of_disk_runs.contains(&run);
        if !earlier_runs.contains_key(&run) && !is_out_of_disk {
            check_end_cause(run, phase, operation, operations, report);
        }
    }
    for (key, submission) in submissions {
        if !submission
            .acknowledgement
            .is_some_and(|(run, _)| final_phases.contains_key(&run))
        {
            let message = format!("the run with key {key} never ended");
            report.add_violation(Promise::Termination, submission.first_attempt.line, message);
        }
    }
    order::check_id_order(submissions, report);
    check_listings(
        &listings,
        submissions,
        deletions,
        earlier_runs.into_keys().collect(),
        report,
    );
}

/// Checks that a run ends once, and that every read that starts afterwards shows that end.
/// Returns the final phase of each run, with the first operation that showed it.
fn check_final_phases<'a>(
    operations: &'a [Operation<'a>],
    report: &mut AuditReport,
) -> BTreeMap<RunId, (&'a str, &'a Operation<'a>)> {
    let mut final_phases: BTreeMap<RunId, (&str, &Operation)> = BTreeMap::new();
    for operation in operations {
        for (run, phase) in operation.get_phases() {
            if let Some(&(final_phase, first)) = final_phases.get(&run) {
                if phase != final_phase && (is_final_phase(phase) || first.end < operation.start) {
                    let message = format!(
                        "run {run} is {phase}, but was {final_phase} in line {}",
                        first.line
                    );
                    report.add_violation(Promise::Durability, operation.line, message);
                }
            } else if is_final_phase(phase) {
                final_phases.insert(run, (phase, operation));
            }
        }
    }
    final_phases
}

/// A fault may only delay a run, so it ends with a verdict unless a client cancelled it.
fn check_end_cause(
    run: RunId,
    phase: &str,
    operation: &Operation,
    operations: &[Operation],
    report: &mut AuditReport,
) {
    let is_expected = match phase {
        "verified" | "violation" | "witness" => true,
        "cancelled" => operation.follows_cancellation(run, operations),
        _ => false,
    };
    if !is_expected {
        let message = format!("run {run} ended as {phase} without a client's request");
        report.add_violation(Promise::SameResult, operation.line, message);
    }
}

/// Checks that `runs` lists every acknowledged run that is not deleted, and no other.
fn check_listings(
    listings: &[&Operation],
    submissions: &Submissions,
    deletions: &Deletions,
    mut known_runs: BTreeSet<RunId>,
    report: &mut AuditReport,
) {
    let acknowledgements = list_acknowledgements(submissions);
    known_runs.extend(acknowledgements.keys());
    for listing in listings {
        let phases = listing.get_phases();
        for (run, reply) in &acknowledgements {
            if reply.end < listing.start
                && !phases.contains_key(run)
                && !deletions.may_precede(*run, listing)
            {
                let message = format!("run {run} of line {} is not listed", reply.line);
                report.add_violation(Promise::Durability, listing.line, message);
            }
        }
        for &run in phases.keys() {
            if known_runs.insert(run) {
                let message = format!("run {run} is listed, but no submission returned it");
                report.add_violation(Promise::OneRunPerKey, listing.line, message);
            }
        }
        order::check_start_order(listing, submissions, report);
    }
}

/// Checks that no submission began and was acknowledged within an interval without a quorum.
pub(super) fn check_quorum(interval: &Entry, submissions: &Submissions, report: &mut AuditReport) {
    for submission in submissions.values() {
        if let Some((run, reply)) = submission.acknowledgement
            && interval.start < submission.first_attempt.start
            && reply.end < interval.end
        {
            let message = format!("run {run} was acknowledged without a quorum");
            report.add_violation(Promise::SavedBeforeReported, reply.line, message);
        }
    }
}
