//! The operations on a reference interpreter, with its state type erased.

use std::io::Read;

use fleetcheck_model::CancellationToken;

use crate::replay::{self, ReplayOptions, ReplayReport, SearchStep, Target};
use crate::{
    Comparison, Exchange, Fairness, Interpreter, Property, Schedule, StateFacts, Step, Streams,
    TestContext, TestOutcome, TestStep, TraceStep, ValidationError, ValidationOptions,
    ValidationReport, Value, Variant, conformance, difference, inspection, validate,
};

/// Implemented by every [`Interpreter`].
pub trait Oracle: Send + Sync {
    fn list_properties(&self) -> &[Property];

    fn list_fairness(&self) -> &[Fairness];

    /// Returns the schedule of a search's path, without constants, configuration and options. An error says where the
    /// interpreter disagrees with the search.
    fn name_path(
        &self,
        steps: &mut dyn Iterator<Item = SearchStep>,
        target: Target,
    ) -> Result<Schedule, String>;

    /// Runs `schedule` on a model that may have been edited since the schedule was written. The
    /// violation of the report has no sources.
    fn replay_schedule(&self, schedule: &Schedule, options: &ReplayOptions) -> ReplayReport;

    /// Returns the trace of `schedule` on the model that it was written for.
    fn create_trace(&self, schedule: &Schedule) -> Result<Vec<TraceStep>, String>;

    /// Evaluates every rule and property in the state with `values`. Returns `None` at a limit.
    fn inspect_state(
        &self,
        values: &[Value],
        checks_liveness: bool,
    ) -> Result<Option<StateFacts>, String>;

    /// Lists the steps of the selected rules from `values` or, without those, of the selected start states. Returns
    /// `None` at a limit.
    fn list_steps(
        &self,
        values: Option<&[Value]>,
        is_selected: &dyn Fn(usize) -> bool,
    ) -> Option<Vec<Step>> {
        self.list_bounded_steps(values, is_selected, None)
    }

    /// The same, but successors with more than `max_value_count` values in all, parts included, are a limit too.
    fn list_bounded_steps(
        &self,
        values: Option<&[Value]>,
        is_selected: &dyn Fn(usize) -> bool,
        max_value_count: Option<usize>,
    ) -> Option<Vec<Step>>;

    /// Runs `steps` on an implementation, until it diverges from this model. The error describes invalid input or an invalid reply.
    fn run_test(
        &self,
        steps: &[TestStep],
        context: &TestContext,
        exchange: Exchange,
    ) -> Result<TestOutcome, String>;

    /// Returns a trace through `states`, unless they are no behaviour.
    fn trace_states(&self, states: &[Vec<Value>]) -> Option<Vec<TraceStep>>;

    /// Finds, for each variant, a shortest behaviour that only it or only this model has.
    fn compare_variants(&self, variants: &[Variant]) -> Vec<Comparison>;

    /// Decides whether `log` is a behaviour of the model. The interpreter also runs on the global
    /// pool of `rayon`, whose threads need as large a stack as the caller. `stop` is the flag with which this
    /// oracle was created. Only this call may use it, to cancel speculative evaluations.
    fn validate_log(
        &self,
        log: &mut dyn Read,
        options: &ValidationOptions,
        stop: &CancellationToken,
    ) -> Result<ValidationReport, ValidationError>;

    /// Returns a report for each of `behaviours`. A line may precede one of another stream that is at most `max_skew` earlier.
    fn validate_behaviours(
        &self,
        behaviours: &[Streams],
        max_skew: f64,
        options: &ValidationOptions,
    ) -> Result<Vec<ValidationReport>, ValidationError>;
}

impl<I: Interpreter> Oracle for I {
    fn list_properties(&self) -> &[Property] {
        self.get_properties()
    }

    fn list_fairness(&self) -> &[Fairness] {
        self.get_fairness()
    }

    fn name_path(
        &self,
        steps: &mut dyn Iterator<Item = SearchStep>,
        target: Target,
    ) -> Result<Schedule, String> {
        replay::name_path(self, steps, target)
    }

    fn replay_schedule(&self, schedule: &Schedule, options: &ReplayOptions) -> ReplayReport {
        replay::replay_schedule(self, schedule, options)
    }

    fn create_trace(&self, schedule: &Schedule) -> Result<Vec<TraceStep>, String> {
        replay::create_trace(self, schedule)
    }

    fn inspect_state(
        &self,
        values: &[Value],
        checks_liveness: bool,
    ) -> Result<Option<StateFacts>, String> {
        let state = self
            .create_state(values)
            .ok_or("the interpreter has no such state")?;
        Ok(inspection::inspect_state(self, &state, checks_liveness))
    }

    fn list_bounded_steps(
        &self,
        values: Option<&[Value]>,
        is_selected: &dyn Fn(usize) -> bool,
        max_value_count: Option<usize>,
    ) -> Option<Vec<Step>> {
        difference::list_steps(self, values, is_selected, max_value_count)
    }

    fn run_test(
        &self,
        steps: &[TestStep],
        context: &TestContext,
        exchange: Exchange,
    ) -> Result<TestOutcome, String> {
        conformance::execution::run_test(self, steps, context, exchange)
    }

    fn trace_states(&self, states: &[Vec<Value>]) -> Option<Vec<TraceStep>> {
        difference::trace_states(self, states)
    }

    fn compare_variants(&self, variants: &[Variant]) -> Vec<Comparison> {
        difference::compare_variants(self, variants)
    }

    fn validate_log(
        &self,
        log: &mut dyn Read,
        options: &ValidationOptions,
        stop: &CancellationToken,
    ) -> Result<ValidationReport, ValidationError> {
        validate::validate_log(self, log, options, stop)
    }

    fn validate_behaviours(
        &self,
        behaviours: &[Streams],
        max_skew: f64,
        options: &ValidationOptions,
    ) -> Result<Vec<ValidationReport>, ValidationError> {
        validate::interleaving::validate_behaviours(self, behaviours, max_skew, options)
    }
}
