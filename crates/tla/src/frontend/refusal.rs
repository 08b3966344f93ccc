//! Tells apart the causes for which a specification is refused before its search.

use fleetcheck_frontend::Sources;
use fleetcheck_model::CancellationToken;
use indexmap::IndexSet;

use crate::load::load_sources;
use crate::{Diagnostic, Interpreter, TlaError};

pub enum Refusal {
    /// The modules and the configuration cannot be loaded together.
    Loading(TlaError),
    /// An `ASSUME` is false or cannot be evaluated.
    Assumption(TlaError),
    /// The initial predicate is false, and there is no postcondition and no `_POSSIBLE`.
    NoInitialState,
    Other,
}

/// Returns the first cause, and what the assumptions have printed.
pub fn explain_refusal(sources: &Sources, stop: &CancellationToken) -> (Refusal, Vec<String>) {
    let specification = match load_sources(sources, stop) {
        Ok(specification) => specification.bind_registers(),
        Err(error) => return (Refusal::Loading(error), Vec::new()),
    };
    let interpreter = Interpreter::with_cancellation_token(&specification, stop.clone())
        .record_output(IndexSet::new());
    let is_empty = || {
        let abort_search = &mut |_| Err(Diagnostic::invalid(None, "an initial state exists"));
        specification.behavior.is_some() && interpreter.visit_initial_states(abort_search).is_ok()
    };
    let refusal = match interpreter.check_assumptions() {
        Err(error) => Refusal::Assumption(specification.render_diagnostic(&error)),
        Ok(())
            if specification.postconditions.is_empty()
                && specification.possibilities.is_empty()
                && is_empty() =>
        {
            Refusal::NoInitialState
        }
        Ok(()) => Refusal::Other,
    };
    (refusal, interpreter.take_output().into_iter().collect())
}
