//! Decides with the engine whether one state leads to the goal of a "stays possible" property.

use std::sync::Arc;

use fleetcheck_engine::{DeadlockMode, MemoryLease, ViolationKind};
use fleetcheck_frontend::{
    Binding, Executable, LowerRequest, RegionAnswer, RegionQuery, SourceModel,
};
use fleetcheck_model::Instance;
use fleetcheck_model::ir::{Base, Command, Condition, Expr, Location, Operator, Program};

use crate::compile::Compiled;
use crate::replay_search::run_search;
use crate::stop::run_until_stopped;
use crate::{ReplayLimits, RunSpec, get_default_thread_count};

pub(crate) struct RegionSearch<'a> {
    pub spec: &'a RunSpec,
    pub model: &'a dyn SourceModel,
    pub limits: &'a ReplayLimits,
    pub lease: &'a Arc<MemoryLease>,
}

impl RegionSearch<'_> {
    /// Searches a model that starts in the query's state, and whose invariant is that the goal
    /// does not hold. An error says why that did not decide.
    pub fn answer_query(&self, query: &RegionQuery) -> Result<RegionAnswer, String> {
        let stop = &self.limits.stop;
        let request = LowerRequest {
            checks_liveness: true,
            ..LowerRequest::default()
        };
        let mut lowered = (self.model.lower_model(&request, stop)).map_err(|error| error.0)?;
        match (
            &mut lowered.executable,
            lowered.encoding.encode_state(query.state),
        ) {
            (Executable::Program(program), Some(state)) => {
                restrict_program(program, &state, query)?
            }
            _ => return Err("the last state cannot be searched from".to_owned()),
        }
        let thread_count =
            (self.spec.options.thread_count).unwrap_or_else(get_default_thread_count);
        let flag = stop.clone();
        let compiled = run_until_stopped(stop, move || Compiled::new(lowered, thread_count, &flag));
        let compiled = compiled.map_err(|error| error.to_string())?;
        let problem = compiled.create_problem(DeadlockMode::Off, false, &self.spec.options);
        let summary = run_search(problem, &self.spec.options, self.limits, self.lease)?
            .ok_or_else(|| {
                let state_limit = self.limits.state_limit.unwrap_or(usize::MAX);
                format!("more than {state_limit} states are reachable from the last state")
            })?;
        let description = compiled.model.get_description();
        let Some(counterexample) = &summary.counterexample else {
            let rules = description.rules.iter().zip(&summary.rule_counts);
            let fired_rules = rules.filter(|(_, count)| **count > 0).map(|(rule, _)| {
                let values = rule
                    .instance
                    .parameters
                    .iter()
                    .map(|(_, value)| value.clone());
                (rule.instance.declaration as usize, values.collect())
            });
            return Ok(RegionAnswer::Unreachable {
                state_count: summary.states.count,
                fired_rules: fired_rules.collect(),
            });
        };
        match (counterexample.kind, compiled.find_failure(counterexample)) {
            (ViolationKind::Invariant(_), None) => Ok(RegionAnswer::Reachable),
            (_, failure) => {
                let message = failure.map_or("", |id| &description.failures[id as usize].message);
                Err(format!(
                    "the run-time failure {message:?} is reachable from the last state"
                ))
            }
        }
    }
}

/// Makes `state` the only start state of `program`, and the negated goal its only property.
fn restrict_program(
    program: &mut Program,
    state: &[u64],
    query: &RegionQuery,
) -> Result<(), String> {
    let is_goal = |instance: &Instance| {
        let parameters = instance.parameters.iter().cloned().map(Binding::from);
        instance.declaration as usize == query.declaration
            && parameters.eq(query.parameters.iter().cloned())
    };
    let goal = program.liveness.iter().find(|goal| is_goal(&goal.instance));
    let Condition {
        instance, value, ..
    } = goal.ok_or("the lowered model lacks the property")?.clone();
    let stores = program
        .layout
        .get_fields()
        .iter()
        .enumerate()
        .map(|(slot, field)| {
            Expr::store(
                Location::new(Base::State, slot),
                Expr::constant(field.get_code(state) as i64),
            )
        });
    let start_state = Command {
        instance: Instance::default(),
        guard: Expr::boolean(true),
        body: Expr::sequence(stores),
    };
    let value = Expr::binary(Operator::Equal, value, Expr::boolean(false));
    let original = std::mem::take(program);
    *program = Program {
        start_states: vec![start_state],
        invariants: vec![Condition::new(instance, value)],
        layout: original.layout,
        functions: original.functions,
        rules: original.rules,
        assumptions: original.assumptions,
        covers: original.covers,
        failures: original.failures,
        ..Program::default()
    };
    Ok(())
}
