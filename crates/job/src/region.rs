//! Decides with the engine whether one state leads to the goal of a "stays possible" property.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};

use fleetcheck_engine::{
    DeadlockMode, Engine, MemoryPool, Participant, Problem, Resources, Summary, ViolationKind,
    run_alone,
};
use fleetcheck_frontend::{
    Binding, Executable, LowerRequest, RegionAnswer, RegionQuery, SourceModel,
};
use fleetcheck_model::Instance;
use fleetcheck_model::ir::{Base, Command, Condition, Expr, Location, Operator, Program};

use crate::compile::Compiled;
use crate::stop::{POLL_INTERVAL, run_until_stopped};
use crate::{
    MODEL_STACK_BYTES, ReplayLimits, RunSpec, get_default_memory_limit, get_default_thread_count,
};

pub(crate) struct RegionSearch<'a> {
    pub spec: &'a RunSpec,
    pub model: &'a dyn SourceModel,
    pub limits: &'a ReplayLimits,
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
        let summary = self.run_search(problem, thread_count)?;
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

    fn run_search(&self, problem: Problem, thread_count: usize) -> Result<Summary, String> {
        let state_limit = self
            .limits
            .state_limit
            .map_or(u128::MAX, |limit| limit as u128);
        let describe_excess =
            || format!("more than {state_limit} states are reachable from the last state");
        let directory = self.limits.data_directory.as_ref().and_then(|parent| {
            (std::fs::create_dir_all(parent)
                .and_then(|()| tempfile::TempDir::with_prefix_in("replay-", parent)))
            .ok()
        });
        let memory_limit =
            (self.spec.options.memory_limit).unwrap_or_else(get_default_memory_limit);
        let resources = Resources {
            thread_count,
            memory_limit,
            memory_lease: Some(
                MemoryPool::new(memory_limit).create_lease(memory_limit, &Default::default()),
            ),
            directory: directory
                .as_ref()
                .map(|directory| directory.path().to_owned()),
            disk_limit: self.spec.options.disk_limit,
            plan_directory: None,
            identity: [0; 32],
        };
        let node = &Engine::new(problem, resources).map_err(|error| error.to_string())?;
        let has_excess = || node.get_progress().state_count > state_limit;
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel();
            let search = move || _ = sender.send(run_alone(node, &[], |_| {}));
            let thread = std::thread::Builder::new().stack_size(MODEL_STACK_BYTES);
            (thread.spawn_scoped(scope, search))
                .map_err(|error| format!("cannot start a thread: {error}"))?;
            loop {
                match receiver.recv_timeout(POLL_INTERVAL) {
                    Ok(Ok(summary)) if summary.counterexample.is_some() => return Ok(summary),
                    Ok(Ok(summary)) if summary.states.count <= state_limit => {
                        return Ok(summary);
                    }
                    Ok(Err(_)) if self.limits.stop.load(Relaxed) => {
                        return Err("interrupted".to_owned());
                    }
                    Ok(Err(error)) if !has_excess() => return Err(error.to_string()),
                    Ok(_) => return Err(describe_excess()),
                    Err(RecvTimeoutError::Disconnected) => {
                        return Err("the search panicked".to_owned());
                    }
                    Err(_) if self.limits.stop.load(Relaxed) || has_excess() => node.abort_epoch(),
                    Err(_) => {}
                }
            }
        })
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
