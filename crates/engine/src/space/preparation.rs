//! Prepares the separate model of a search on sets on its own thread, beside the flat search.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fleetcheck_model::Throttle;

use super::CompiledProblem;
use crate::{EngineError, Problem, STACK_SIZE, SetModelFactory, catch_panic};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The outcome depends on the problem alone. Dropping this ends the thread.
#[derive(Default)]
pub struct SetPreparation {
    start: OnceLock<()>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    throttle: Arc<Throttle>,
    stop: Arc<AtomicBool>,
    outcome: OnceLock<Result<Prepared, String>>,
}

#[derive(Clone)]
pub struct Prepared {
    pub compiled: Arc<CompiledProblem>,
    /// The time that the first version of its rules took.
    pub learning_time: Duration,
}

impl SetPreparation {
    /// Lets the preparation for `flat` take `budget` in all, and returns at once.
    pub fn set_budget(&self, flat: &CompiledProblem, budget: Duration) {
        let Some(factory) = &flat.problem.set_model else {
            return;
        };
        self.shared.throttle.set_budget(budget);
        self.start.get_or_init(|| {
            let (shared, factory) = (Arc::clone(&self.shared), factory.clone());
            let template = flat.replace_problem(Problem {
                set_model: None,
                ..flat.problem.clone()
            });
            let builder = std::thread::Builder::new().name("preparation".to_owned());
            let thread = builder.stack_size(STACK_SIZE).spawn(move || {
                let prepare = || Ok::<_, EngineError>(shared.prepare_problem(&template, &factory));
                shared.finish(catch_panic(prepare).unwrap_or_else(|error| Err(error.to_string())));
            });
            if let Err(error) = thread {
                (self.shared).finish(Err(format!("cannot start a thread: {error}")));
            }
        });
    }

    /// Waits until the preparation has ended or has used its budget.
    pub fn wait_until_idle(&self, flat: &CompiledProblem) -> Result<(), EngineError> {
        while !self.shared.throttle.wait_until_idle(POLL_INTERVAL) {
            flat.check_abort()?;
        }
        Ok(())
    }

    /// The error says why the model does not suit sets.
    pub fn get_outcome(&self) -> Option<&Result<Prepared, String>> {
        self.shared.outcome.get()
    }
}

impl Drop for SetPreparation {
    fn drop(&mut self) {
        (self.shared.stop).store(self.get_outcome().is_none(), Relaxed);
        self.shared.throttle.set_budget(Duration::MAX);
    }
}

impl Shared {
    fn prepare_problem(
        &self,
        template: &CompiledProblem,
        factory: &SetModelFactory,
    ) -> Result<Prepared, String> {
        self.throttle.wait_for_budget();
        let (model, oracle) = (factory.create_model)(&self.stop, &self.throttle)?;
        let compiled = template.replace_problem(Problem {
            model,
            oracle: template.problem.oracle.as_ref().map(|_| oracle),
            ..template.problem.clone()
        });
        self.throttle.wait_for_budget();
        let start = std::time::Instant::now();
        compiled.set_symbolic_model(compiled.problem.create_symbolic_model(&self.stop)?);
        Ok(Prepared {
            compiled: compiled.into(),
            learning_time: start.elapsed(),
        })
    }

    fn finish(&self, outcome: Result<Prepared, String>) {
        let (spent_time, obstacle) = (self.throttle.get_spent_time(), outcome.as_ref().err());
        tracing::debug!(?spent_time, obstacle, "prepared the model for sets");
        _ = self.outcome.set(outcome);
        self.throttle.mark_finished();
    }
}
