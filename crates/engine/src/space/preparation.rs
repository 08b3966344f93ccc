//! Prepares the separate model of a search on sets on its own thread, beside the flat search.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fleetcheck_model::{CancellationToken, Throttle};
use parking_lot::Mutex;

use super::CompiledProblem;
use crate::{EngineError, Problem, STACK_SIZE, SetModelFactory, catch_panic};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(2);

/// Unless it is cancelled, the outcome depends on the problem alone. Dropping this ends the thread.
#[derive(Default)]
pub struct SetPreparation {
    attempt: Mutex<Arc<Shared>>,
}

struct Shared {
    start: OnceLock<()>,
    cancellation: CancellationToken,
    is_cancellation_forbidden: Mutex<bool>,
    throttle: Arc<Throttle>,
    /// A child of `cancellation` until that is forbidden. A prepared model still reads it.
    stop: CancellationToken,
    outcome: OnceLock<Result<Prepared, String>>,
}

impl Default for Shared {
    fn default() -> Self {
        let cancellation = CancellationToken::default();
        Self {
            start: OnceLock::new(),
            stop: cancellation.create_child(),
            cancellation,
            is_cancellation_forbidden: Mutex::default(),
            throttle: Arc::default(),
            outcome: OnceLock::new(),
        }
    }
}

#[derive(Clone)]
pub struct Prepared {
    pub compiled: Arc<CompiledProblem>,
    /// The time that the first version of its rules took.
    pub learning_time: Duration,
}

impl SetPreparation {
    fn get_attempt(&self) -> Arc<Shared> {
        Arc::clone(&self.attempt.lock())
    }

    /// Lets the preparation for `flat` take `budget` in all, and returns at once.
    pub fn set_budget(&self, flat: &CompiledProblem, budget: Duration) {
        let Some(factory) = &flat.problem.set_model else {
            return;
        };
        let attempt = self.get_attempt();
        attempt.throttle.set_budget(budget);
        attempt.start.get_or_init(|| {
            let (shared, factory) = (Arc::clone(&attempt), factory.clone());
            let template = flat.replace_problem(Problem {
                set_model: None,
                ..flat.problem.clone()
            });
            attempt.spawn_thread(move || {
                let prepare = || Ok::<_, EngineError>(shared.prepare_problem(&template, &factory));
                shared.finish(catch_panic(prepare).unwrap_or_else(|error| Err(error.to_string())));
            });
            let shared = Arc::clone(&attempt);
            attempt.spawn_thread(move || shared.resume_after_cancellation());
        });
    }

    pub fn has_started(&self) -> bool {
        self.get_attempt().start.get().is_some()
    }

    /// Returns the token that ends an unfinished preparation, unless it is [required](Self::require_outcome).
    pub fn get_cancellation_token(&self) -> CancellationToken {
        self.get_attempt().cancellation.clone()
    }

    /// Rules out a cancellation. After an earlier one, the next [`Self::set_budget`] starts again.
    pub fn require_outcome(&self) {
        let attempt = &mut *self.attempt.lock();
        if !attempt.forbid_cancellation() {
            *attempt = Arc::default();
            attempt.forbid_cancellation();
        }
    }

    /// Waits until the preparation has ended or has used its budget.
    pub fn wait_until_idle(&self, flat: &CompiledProblem) -> Result<(), EngineError> {
        while !self.get_attempt().throttle.wait_until_idle(POLL_INTERVAL) {
            flat.check_abort()?;
        }
        Ok(())
    }

    /// The error says why the model does not suit sets.
    pub fn get_outcome(&self) -> Option<Result<Prepared, String>> {
        self.get_attempt().outcome.get().cloned()
    }
}

impl Drop for SetPreparation {
    fn drop(&mut self) {
        let attempt = self.attempt.get_mut();
        if attempt.outcome.get().is_none() {
            attempt.stop.cancel();
        }
        attempt.throttle.set_budget(Duration::MAX);
    }
}

impl Shared {
    fn spawn_thread(&self, work: impl FnOnce() + Send + 'static) {
        let builder = std::thread::Builder::new().name("preparation".to_owned());
        if let Err(error) = builder.stack_size(STACK_SIZE).spawn(work) {
            self.finish(Err(format!("cannot start a thread: {error}")));
        }
    }

    /// Resumes a paused attempt once it is cancelled, so that it frees its memory.
    fn resume_after_cancellation(&self) {
        while self.outcome.get().is_none() {
            std::thread::sleep(CANCELLATION_INTERVAL);
            if self.stop.is_cancelled() {
                self.throttle.set_budget(Duration::MAX);
            }
        }
    }

    /// Returns false if the attempt is already cancelled.
    fn forbid_cancellation(&self) -> bool {
        let is_forbidden = &mut *self.is_cancellation_forbidden.lock();
        *is_forbidden |= !self.stop.is_cancelled() && self.cancellation.release_children();
        *is_forbidden
    }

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
        let outcome = match self.forbid_cancellation() {
            true => outcome,
            false => Err("the memory limit leaves no room to prepare them".to_owned()),
        };
        let (spent_time, obstacle) = (self.throttle.get_spent_time(), outcome.as_ref().err());
        tracing::debug!(?spent_time, obstacle, "prepared the model for sets");
        _ = self.outcome.set(outcome);
        self.throttle.mark_finished();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancellation_resumes_and_stops_an_attempt_until_its_outcome_is_required() {
        let preparation = SetPreparation::default();
        let attempt = preparation.get_attempt();
        std::thread::scope(|scope| {
            scope.spawn(|| attempt.resume_after_cancellation());
            preparation.get_cancellation_token().cancel();
            assert!(attempt.stop.is_cancelled());
            attempt.throttle.wait_for_budget();
            attempt.finish(Err("stopped".to_owned()));
        });
        assert!(attempt.stop.is_cancelled());
        assert!(matches!(preparation.get_outcome(), Some(Err(it)) if it.contains("memory limit")));
        preparation.require_outcome();
        assert!(preparation.get_outcome().is_none());
        preparation.get_cancellation_token().cancel();
        assert!(!preparation.get_attempt().stop.is_cancelled());
    }
}
