//! The table of run-time failures. Instances of a rule share their entries.

use std::collections::HashMap;

use fleetcheck_model::{Failure, FailureId};

use crate::limits::{MAX_CALL_DEPTH, MAX_STEP_COUNT};
use crate::typed::{CoverId, FunctionId, Span, TypedModel};

/// Characters of source text that a message quotes.
const QUOTE_CHARACTERS: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    Undefined,
    IndexRange,
    ValueRange,
    Overflow,
    Division,
    LoopStep,
    MissingReturn(FunctionId),
    Witness(CoverId),
    LoopLimit,
    CallLimit,
    /// An `assert` or `error` statement.
    Statement,
}

pub struct FailureTable<'m> {
    model: &'m TypedModel,
    ids: HashMap<(Cause, Span), FailureId>,
    failures: Vec<Failure>,
}

impl<'m> FailureTable<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        Self {
            model,
            ids: HashMap::new(),
            failures: Vec::new(),
        }
    }

    pub fn into_failures(self) -> Vec<Failure> {
        self.failures
    }

    pub fn intern_failure(&mut self, cause: Cause, span: Span) -> FailureId {
        let model = self.model;
        self.intern_entry(cause, span, || describe_cause(model, cause, span))
    }

    /// Interns the failure of the statement at `span`. Without `message`, it quotes `condition`.
    pub fn intern_statement(
        &mut self,
        span: Span,
        message: Option<&String>,
        condition: Span,
    ) -> FailureId {
        let model = self.model;
        self.intern_entry(Cause::Statement, span, || {
            message
                .cloned()
                .unwrap_or_else(|| describe_cause(model, Cause::Statement, condition))
        })
    }

    fn intern_entry(
        &mut self,
        cause: Cause,
        span: Span,
        create_message: impl FnOnce() -> String,
    ) -> FailureId {
        *self.ids.entry((cause, span)).or_insert_with(|| {
            self.failures.push(Failure {
                message: create_message(),
                line: span.line,
                is_limit: matches!(cause, Cause::LoopLimit | Cause::CallLimit),
            });
            (self.failures.len() - 1) as FailureId
        })
    }
}

fn describe_cause(model: &TypedModel, cause: Cause, span: Span) -> String {
    let prefix: String = model
        .get_text(span)
        .chars()
        .take(QUOTE_CHARACTERS)
        .collect();
    let source = prefix.split_whitespace().collect::<Vec<_>>().join(" ");
    match cause {
        Cause::Undefined => format!("read of undefined value `{source}`"),
        Cause::IndexRange => format!("index out of range in `{source}`"),
        Cause::ValueRange => format!("value out of range in `{source}`"),
        Cause::Overflow => format!("integer overflow in `{source}`"),
        Cause::Division => format!("division by zero or overflow in `{source}`"),
        Cause::LoopStep => format!("the loop step does not lead to the bound in `{source}`"),
        Cause::MissingReturn(function) => format!(
            "function {} ends without a return value",
            model.functions[function].name
        ),
        Cause::Witness(cover) => model.covers[cover].name.clone(),
        Cause::LoopLimit => format!("more than {MAX_STEP_COUNT} loop iterations and calls"),
        Cause::CallLimit => format!(
            "more than {MAX_CALL_DEPTH} nested calls, or {MAX_STEP_COUNT} loop iterations and calls"
        ),
        Cause::Statement => format!("assertion `{source}` failed"),
    }
}
