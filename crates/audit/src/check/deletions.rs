//! Checks that a run disappears only on request, and then for good.

use super::{AuditReport, Operation, Promise};
use crate::history::{Request, RunId, is_deletion_error};

pub(super) struct Deletions<'a>(Vec<&'a Operation<'a>>);

impl<'a> Deletions<'a> {
    pub fn collect(operations: &'a [Operation<'a>]) -> Self {
        let is_deletion =
            |operation: &&Operation| matches!(operation.request, Request::Delete { .. });
        Self(operations.iter().filter(is_deletion).collect())
    }

    fn iterate_attempts(&self, run: RunId) -> impl Iterator<Item = &Operation<'a>> {
        let attempts = self.0.iter().copied();
        attempts.filter(move |attempt| *attempt.request == Request::Delete { run })
    }

    /// Whether a deletion of `run` may have taken effect before `operation` ended.
    pub fn may_precede(&self, run: RunId, operation: &Operation) -> bool {
        (self.iterate_attempts(run)).any(|attempt| attempt.start < operation.end)
    }

    pub fn check_operation(&self, operation: &Operation, report: &mut AuditReport) {
        if is_deletion_error(&operation.response.output)
            && !(operation.get_requested_run()).is_some_and(|run| self.may_precede(run, operation))
        {
            let message = "the run was deleted without a client's request".to_owned();
            report.add_violation(Promise::Durability, operation.line, message);
        }
        for run in operation.get_phases().into_keys() {
            let is_earlier = |attempt: &&Operation| {
                attempt.response.output["deleted"].is_array() && attempt.end < operation.start
            };
            if let Some(deletion) = self.iterate_attempts(run).find(is_earlier) {
                let message = format!("run {run} exists, but line {} deleted it", deletion.line);
                report.add_violation(Promise::Deletion, operation.line, message);
            }
        }
    }
}
