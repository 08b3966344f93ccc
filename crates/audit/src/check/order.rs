//! Checks the order in which runs get their ids, and the order in which they start.

use std::collections::BTreeMap;

use super::{AuditReport, Operation, Promise, Submissions, list_acknowledgements};
use crate::history::get_run_id;

pub(super) fn check_id_order(submissions: &Submissions, report: &mut AuditReport) {
    let acknowledgements = list_acknowledgements(submissions);
    for later in submissions.values() {
        let Some((later_run, later_reply)) = later.acknowledgement else {
            continue;
        };
        for (&run, reply) in &acknowledgements {
            if reply.end < later.first_attempt.start && run > later_run {
                let message =
                    format!("run {later_run} was submitted after run {run} was acknowledged");
                report.add_violation(Promise::SubmissionOrder, later_reply.line, message);
            }
        }
    }
}

/// Runs with the same submitter, priority and `--full-width` start in the order of their ids. So no
/// listing shows one that has started, or that has an earlier queue position, after one that waits
/// for its first epoch.
pub(super) fn check_start_order(
    listing: &Operation,
    submissions: &Submissions,
    report: &mut AuditReport,
) {
    let acknowledgements = list_acknowledgements(submissions);
    let rows = listing.response.output.as_array().into_iter().flatten();
    let rows: BTreeMap<_, _> = rows
        .filter_map(|row| Some((get_run_id(row)?, row)))
        .collect();
    let mut last_waiting = BTreeMap::new();
    for (run, row) in rows {
        let Some(submission) = acknowledgements.get(&run) else {
            continue;
        };
        let mut arguments = submission.response.arguments.iter();
        let is_full_width = arguments.any(|argument| argument == "--full-width");
        let class = (
            row["submitter"].as_str(),
            row["priority"].as_i64(),
            is_full_width,
        );
        let has_started = !row["started_at_ms"].is_null()
            || !matches!(row["phase"].as_str(), Some("queued" | "cancelled"));
        let position = row["queue_position"].as_u64();
        if let Some(&(earlier_run, earlier_position)) = last_waiting.get(&class)
            && (has_started
                || position
                    .zip(earlier_position)
                    .is_some_and(|(own, other)| own <= other))
        {
            let message = format!("run {run} has overtaken run {earlier_run}, which is queued");
            report.add_violation(Promise::SubmissionOrder, listing.line, message);
        }
        if !has_started && row["phase"] == "queued" {
            last_waiting.insert(class, (run, position));
        }
    }
}
