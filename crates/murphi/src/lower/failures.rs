//! The table of run-time failures, with one entry per cause and source line.

use fleetcheck_model::{Failure, FailureId};

use super::Lowerer;
use crate::limits::{MAX_CALL_DEPTH, MAX_RECURSION_BYTES, MAX_STEP_COUNT};
use crate::typed::Span;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    /// The interpreter describes it when it replays the counterexample.
    Violation,
    Witness,
    LoopLimit,
    CallLimit,
}

impl Lowerer<'_> {
    pub(super) fn intern_failure(&mut self, cause: Cause, span: Span) -> FailureId {
        self.failures.insert_full((cause, span.line)).0 as FailureId
    }

    pub(super) fn intern_violation(&mut self, span: Span) -> FailureId {
        self.intern_failure(Cause::Violation, span)
    }

    pub(super) fn list_failures(&self) -> Vec<Failure> {
        let describe_failure = |&(cause, line)| Failure {
            message: describe_cause(cause),
            line,
            is_limit: matches!(cause, Cause::LoopLimit | Cause::CallLimit),
        };
        self.failures.iter().map(describe_failure).collect()
    }
}

fn describe_cause(cause: Cause) -> String {
    match cause {
        Cause::Violation => "run-time failure".to_owned(),
        Cause::Witness => "hit of the witness cover".to_owned(),
        Cause::LoopLimit => format!("more than {MAX_STEP_COUNT} loop iterations and calls"),
        Cause::CallLimit => format!(
            "more than {MAX_CALL_DEPTH} nested calls, or {MAX_STEP_COUNT} loop iterations and calls, \
             or {} MiB of stack for the local variables of nested calls",
            MAX_RECURSION_BYTES >> 20
        ),
    }
}
