//! Decides with the engine whether one state leads to the goal of a "stays possible" property.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{DeadlockMode, MemoryLease, Space, ViolationKind};
use fleetcheck_frontend::{
    Binding, Executable, LowerRequest, Lowered, LoweredSymmetry, RegionAnswer, RegionQuery,
    SourceModel,
};
use fleetcheck_model::Instance;
use fleetcheck_model::ir::{Base, Command, Condition, Expr, Location, Operator, Program};

use crate::compilation::compile::Compiled;
use crate::replay::search::run_search;
use crate::{MODEL_STACK_BYTES, ReplayLimits, RunSpec, get_default_thread_count};

/// The orbits that are searched before a search without a limit, which may be far faster on sets.
const MAX_ORBIT_COUNT: usize = 1_000_000;
/// See [`RegionQuery::is_secondary`]. No number of states bounds the work on sets.
const SECONDARY_TIMEOUT: Duration = Duration::from_secs(30);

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
        if self.is_reachable_under_symmetry(query) {
            return Ok(RegionAnswer::Reachable);
        }
        let compiled = self.compile_query(self.lower_goals(false)?, query)?;
        let problem = compiled.create_problem(DeadlockMode::Off, false, &self.spec.options);
        let timeout = self.get_timeout(query);
        let summary = run_search(problem, &self.spec.options, self.limits, timeout, self.lease)?
            .ok_or_else(|| match self.limits.state_limit {
                Some(limit) => format!("more than {limit} states are reachable from the last state"),
                None => format!(
                    "the search did not end within {SECONDARY_TIMEOUT:?}; --state-limit replaces that timeout"
                ),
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

    /// Whether a bounded search of orbits meets the goal. That preserves the goal, whatever the start
    /// state is. Any other outcome needs the concrete states: a failure may be one of strict iteration,
    /// and an explanation names rule instances.
    fn is_reachable_under_symmetry(&self, query: &RegionQuery) -> bool {
        let lowered = self.lower_goals(true).ok();
        let Some(compiled) = lowered
            .filter(|it| !matches!(it.symmetry, LoweredSymmetry::None))
            .and_then(|it| self.compile_query(it, query).ok())
        else {
            return false;
        };
        let mut problem = compiled.create_problem(DeadlockMode::Off, false, &self.spec.options);
        // Sets count orbits only if their states are closed under permutation.
        problem.tuning.space = Some(Space::Flat);
        let mut limits = self.limits.clone();
        if !query.is_secondary {
            limits.state_limit =
                Some(MAX_ORBIT_COUNT.min(limits.state_limit.unwrap_or(usize::MAX)));
        }
        let timeout = self.get_timeout(query);
        let summary = run_search(problem, &self.spec.options, &limits, timeout, self.lease);
        (summary.ok().flatten().and_then(|it| it.counterexample)).is_some_and(|it| {
            matches!(it.kind, ViolationKind::Invariant(_)) && compiled.find_failure(&it).is_none()
        })
    }

    fn get_timeout(&self, query: &RegionQuery) -> Option<Duration> {
        (query.is_secondary && self.limits.state_limit.is_none()).then_some(SECONDARY_TIMEOUT)
    }

    fn lower_goals(&self, uses_symmetry: bool) -> Result<Lowered, String> {
        let request = LowerRequest {
            checks_liveness: true,
            uses_symmetry,
            ..LowerRequest::default()
        };
        (self.model.lower_model(&request, &self.limits.stop)).map_err(|error| error.0)
    }

    fn compile_query(&self, mut lowered: Lowered, query: &RegionQuery) -> Result<Compiled, String> {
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
        (self.limits.stop)
            .run_until_cancelled(MODEL_STACK_BYTES, move |stop| {
                Compiled::new(lowered, thread_count, stop)
            })
            .map_err(|error| error.to_string())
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
