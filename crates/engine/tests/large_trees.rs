//! A search on sets whose decision trees outgrow their limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, ThreadId};

use fleetcheck_engine::{Engine, Problem, RandomPlans, Resources, Space, run_alone};
use fleetcheck_job::{RunSpec, SourceFile, prepare};
use fleetcheck_model::{
    DecisionTrees, Description, Expander, FailureId, Learner, LearningError, Model, Outcome,
    PropertyKind,
};

/// `Sum` reads every counter, so its tree grows throughout the search.
const SUMS: &str = r"---- MODULE Sums ----
EXTENDS Integers
VARIABLES c, isLarge
Init == c = [p \in 1..6 |-> 0] /\ isLarge = FALSE
Step(p) == c[p] < 6 /\ c' = [c EXCEPT ![p] = @ + 1] /\ UNCHANGED isLarge
Sum == c[1] + c[2] + c[3] + c[4] + c[5] + c[6] > 33 /\ isLarge' = TRUE /\ UNCHANGED c
Next == Sum \/ \E p \in 1..6 : Step(p)
====";

/// A model or its learner. Learning fails on the thread of the search, and not on those that plan it.
struct Limited<T> {
    inner: T,
    search_thread: ThreadId,
    has_failed: Arc<AtomicBool>,
}

impl<T> Limited<T> {
    fn wrap_value<U>(&self, inner: U) -> Limited<U> {
        Limited {
            inner,
            search_thread: self.search_thread,
            has_failed: self.has_failed.clone(),
        }
    }
}

impl Learner for Limited<Box<dyn Learner>> {
    fn list_code_counts(&self) -> Vec<u32> {
        self.inner.list_code_counts()
    }

    fn learn_states(
        &mut self,
        states: &[u64],
        stop: &Arc<AtomicBool>,
    ) -> Result<bool, LearningError> {
        if thread::current().id() == self.search_thread {
            self.has_failed.store(true, Relaxed);
            return Err(LearningError::TooLarge);
        }
        self.inner.learn_states(states, stop)
    }

    fn export_trees(&mut self) -> DecisionTrees {
        self.inner.export_trees()
    }
}

impl Model for Limited<Arc<dyn Model>> {
    fn get_description(&self) -> &Description {
        self.inner.get_description()
    }

    fn has_learner(&self) -> bool {
        self.inner.has_learner()
    }

    fn create_learner(&self) -> Result<Box<dyn Learner>, String> {
        Ok(Box::new(self.wrap_value(self.inner.create_learner()?)))
    }

    fn run_start_state(&self, index: usize, state: &mut [u64], covers: &mut [u8]) -> Outcome {
        self.inner.run_start_state(index, state, covers)
    }

    fn fire_rule(
        &self,
        rule: usize,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        self.inner.fire_rule(rule, state, successor, covers)
    }

    fn evaluate_property(
        &self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.inner.evaluate_property(kind, index, state)
    }

    fn create_expander(self: Arc<Self>) -> Box<dyn Expander> {
        self.inner.clone().create_expander()
    }
}

#[test]
fn a_search_whose_trees_grow_too_large_finishes_in_the_flat_space() {
    let mut spec = RunSpec::new("Sums.tla", SUMS);
    spec.config = Some(SourceFile {
        name: "Sums.cfg".into(),
        text: "INIT Init NEXT Next".into(),
    });
    // That makes the search move to sets at once.
    spec.adjustments.set_state_count = Some(u64::MAX.into());
    let job = prepare(&spec).unwrap();
    let search_problem = |problem: Problem| {
        let engine = Engine::new(problem, Resources::new(1, u64::MAX)).unwrap();
        job.finish(run_alone(&engine, &[], drop).unwrap()).unwrap()
    };
    let expected = search_problem(Problem {
        set_model: None,
        ..job.get_problem()
    });

    let (mut problem, has_failed) = (job.get_problem(), Arc::<AtomicBool>::default());
    let limit = Limited {
        inner: (),
        search_thread: thread::current().id(),
        has_failed: has_failed.clone(),
    };
    problem.hooks.random_plans = Some(RandomPlans {
        seed: 0,
        level_count: 1,
        plan_count: 1,
    });
    let factory = problem.set_model.as_mut().unwrap();
    let create_model = factory.create_model.clone();
    factory.create_model = Arc::new(move |stop, throttle| {
        let (model, oracle) = create_model(stop, throttle)?;
        Ok((Arc::new(limit.wrap_value(model)), oracle))
    });
    let actual = search_problem(problem);
    assert!(
        has_failed.load(Relaxed),
        "the search on sets has learned nothing"
    );
    assert_eq!(actual.execution.unwrap().space, Space::Flat);
    assert_eq!(
        (actual.verdict, actual.states, actual.state_digest),
        (expected.verdict, expected.states, expected.state_digest)
    );
}
