//! A specification as the language-neutral interface sees it, apart from lowering.

mod causes;
mod deferred_checks;
mod evaluation;
mod graph;
mod handlers;
mod logged_values;
mod mutations;
mod normalization;
mod oracle;
mod outline;
mod possibilities;
mod printing;
mod ranges;
mod refusal;
mod sequential_search;
mod values;
mod view_graph;
mod walks;
mod widening;

use std::sync::OnceLock;

use fleetcheck_frontend::{Oracle, Outline, PropertyKind, SourceError, Sources, Violation};
use fleetcheck_model::CancellationToken;
use indexmap::IndexSet;

pub use self::evaluation::evaluate_expression;
pub use self::graph::GraphEdge;
pub use self::ranges::DefinitionRanges;
pub use self::refusal::{Refusal, explain_refusal};
pub use self::values::{export_value, import_value};
pub use self::view_graph::REPRESENTATIVE_STEP;
use crate::load::load_sources;
use crate::{ActionId, Diagnostic, Interpreter, Named, SearchCounts, Specification, State, Value};

/// A specification with its outline.
pub struct CheckedSpecification {
    pub specification: Specification,
    pub outline: Outline,
    /// Parallel to `outline.rules`.
    /// By the index of `Outline::get_action`.
    actions: Vec<ActionId>,
    /// What the assumptions have printed, once they are known to hold.
    assumption_lines: OnceLock<IndexSet<String>>,
    /// What the postconditions have printed, once they were evaluated.
    postcondition_lines: OnceLock<IndexSet<String>>,
}

fn find_false_postcondition(
    specification: &Specification,
    interpreter: &Interpreter,
) -> crate::Result<Option<Violation>> {
    let failure = (specification.postconditions.iter())
        .map(|Named { name, formula }| (name, interpreter.evaluate_predicate(formula, None, None)))
        .find(|(_, result)| *result != Ok(true));
    let (name, detail) = match failure {
        None => return Ok(None),
        Some((_, Err(error))) if error.is_limit() => return Err(error),
        Some((name, result)) => (name, result.err().map(|error| error.message)),
    };
    let location = outline::declare_property(specification, name).location;
    Ok(Some(Violation {
        kind: PropertyKind::Assertion,
        property: format!("the postcondition {name} does not hold"),
        file: location.file,
        line: Some(location.line),
        detail,
        ..Violation::default()
    }))
}

impl CheckedSpecification {
    pub fn load(sources: &Sources, stop: &CancellationToken) -> Result<Self, SourceError> {
        let specification =
            load_sources(sources, stop).map_err(|error| SourceError(error.report))?;
        Ok(Self::new(specification, stop))
    }

    pub(crate) fn new(specification: Specification, stop: &CancellationToken) -> Self {
        let interpreter = Interpreter::with_cancellation_token(&specification, stop.clone());
        let behavior = specification.behavior.as_ref();
        let actions = behavior.map(|it| Interpreter::list_actions(&specification, &it.next));
        let enclosing =
            behavior.map(|it| Interpreter::list_enclosing_actions(&specification, &it.next));
        let (actions, enclosing) = (actions.unwrap_or_default(), enclosing.unwrap_or_default());
        Self {
            outline: outline::create_outline(&specification, &interpreter, &actions, &enclosing),
            specification,
            actions: [actions, enclosing].concat(),
            assumption_lines: OnceLock::new(),
            postcondition_lines: OnceLock::new(),
        }
    }

    pub fn create_oracle(&self, stop: &CancellationToken) -> Box<dyn Oracle + '_> {
        Box::new(oracle::TlaOracle::new(self, stop))
    }

    /// Returns `None` unless `values` has one TLA+ value per variable.
    pub fn import_state(&self, values: &[fleetcheck_frontend::Value]) -> Option<State> {
        let state = values
            .iter()
            .map(|it| import_value(it, &self.specification.symbols));
        state
            .collect::<Option<State>>()
            .filter(|it| it.len() == self.specification.variables.len())
    }

    /// Evaluates the assumptions, unless an earlier call has succeeded.
    pub fn check_assumptions(&self, stop: &CancellationToken) -> Result<(), SourceError> {
        if self.assumption_lines.get().is_none() {
            let interpreter =
                Interpreter::with_cancellation_token(&self.specification, stop.clone())
                    .record_output(IndexSet::new());
            (interpreter.check_assumptions())
                .map_err(|error| self.specification.report_error(&error))?;
            _ = self.assumption_lines.set(interpreter.take_output());
        }
        Ok(())
    }

    /// Fails if the initial predicate has an error other than a limit.
    pub fn check_initial_predicate(&self, stop: &CancellationToken) -> Result<(), SourceError> {
        let interpreter = Interpreter::with_cancellation_token(&self.specification, stop.clone());
        match interpreter.visit_initial_states(&mut |_| Ok(())) {
            Err(error) if !error.is_limit() => Err(self.specification.report_error(&error)),
            _ => Ok(()),
        }
    }

    /// Returns the first postcondition that does not hold after a search with `counts`.
    pub fn check_postconditions(
        &self,
        counts: SearchCounts,
        stop: &CancellationToken,
    ) -> Result<Option<Violation>, SourceError> {
        let specification = &self.specification.bind_counts(counts);
        let interpreter = Interpreter::with_cancellation_token(specification, stop.clone())
            .record_output(IndexSet::new());
        let result = find_false_postcondition(specification, &interpreter);
        _ = self.postcondition_lines.set(interpreter.take_output());
        result.map_err(|error| specification.report_error(&error))
    }

    /// Returns the first error in the initial predicate, or in a property of an initial state.
    pub fn find_initial_error(&self, stop: &CancellationToken) -> Option<SourceError> {
        let errors = oracle::TlaOracle::new(self, stop).list_errors(None);
        Some(self.specification.report_error(errors.first()?))
    }

    /// Returns a limit or an unsupported feature that is met in `state` or its successors or, if
    /// there is no `state`, in the initial states.
    pub fn find_limit(
        &self,
        state: Option<&[Value]>,
        stop: &CancellationToken,
    ) -> Option<SourceError> {
        let errors = oracle::TlaOracle::new(self, stop).list_errors(state);
        Some(
            self.specification
                .report_error(errors.iter().find(|it| it.is_limit())?),
        )
    }
}

impl Specification {
    pub fn report_error(&self, diagnostic: &Diagnostic) -> SourceError {
        SourceError(self.render_diagnostic(diagnostic).report)
    }
}
