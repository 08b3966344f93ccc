//! A search on sets whose decision trees outgrow their limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::{self, ThreadId};

use fleetcheck_engine::{
    Engine, LedgerEntry, Problem, RandomPlans, Resources, SearchOrder, Space, run_alone,
};
use fleetcheck_job::{Job, RunSpec, SourceFile, prepare};
use fleetcheck_model::{
    CancellationToken, DecisionTrees, Description, Expander, FailureId, Learner, LearningError,
    Model, Outcome, PropertyKind,
};
use fleetcheck_testkit::members::Cluster;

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
    /// The calls on that thread that succeed.
    max_call_count: u32,
    call_count: Arc<AtomicU32>,
}

impl<T> Limited<T> {
    fn wrap_value<U>(&self, inner: U) -> Limited<U> {
        Limited {
            inner,
            search_thread: self.search_thread,
            max_call_count: self.max_call_count,
            call_count: self.call_count.clone(),
        }
    }
}

impl Learner for Limited<Box<dyn Learner>> {
    fn compute_tree_utilization(&self) -> f64 {
        self.inner.compute_tree_utilization()
    }

    fn list_code_counts(&self) -> Vec<u32> {
        self.inner.list_code_counts()
    }

    fn learn_states(
        &mut self,
        states: &[u64],
        stop: &CancellationToken,
    ) -> Result<bool, LearningError> {
        if thread::current().id() == self.search_thread
            && self.call_count.fetch_add(1, Relaxed) >= self.max_call_count
        {
            return Err(LearningError::TooLarge);
        }
        self.inner.learn_states(states, stop)
    }

    fn is_state_known(&mut self, state: &[u64], trees: std::ops::Range<usize>) -> bool {
        self.inner.is_state_known(state, trees)
    }

    fn explore_states(&mut self, stop: &CancellationToken) -> Result<(), LearningError> {
        self.inner.explore_states(stop)
    }

    fn export_trees(&mut self, stop: &CancellationToken) -> DecisionTrees {
        self.inner.export_trees(stop)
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

fn prepare_sums() -> Job {
    let mut spec = RunSpec::new("Sums.tla", SUMS);
    spec.config = Some(SourceFile {
        name: "Sums.cfg".into(),
        text: "INIT Init NEXT Next".into(),
    });
    // That makes the search move to sets at once.
    spec.adjustments.set_state_count = Some(u64::MAX.into());
    prepare(&spec).unwrap()
}

/// Returns a problem whose learning fails after `max_call_count` calls, and the counter of the calls.
fn create_limited_problem(job: &Job, max_call_count: u32) -> (Problem, Arc<AtomicU32>) {
    let (mut problem, call_count) = (job.get_problem(), Arc::<AtomicU32>::default());
    let limit = Limited {
        inner: (),
        search_thread: thread::current().id(),
        max_call_count,
        call_count: call_count.clone(),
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
    (problem, call_count)
}

#[test]
fn a_search_whose_trees_grow_too_large_finishes_in_the_flat_space() {
    let job = prepare_sums();
    let search_problem = |problem: Problem| {
        let engine = Engine::new(problem, Resources::new(1, u64::MAX)).unwrap();
        job.finish(run_alone(&engine, &[], drop).unwrap()).unwrap()
    };
    let expected = search_problem(Problem {
        set_model: None,
        ..job.get_problem()
    });

    let (problem, call_count) = create_limited_problem(&job, 0);
    let actual = search_problem(problem);
    assert!(
        call_count.load(Relaxed) > 0,
        "the search on sets has learned nothing"
    );
    assert_eq!(actual.execution.unwrap().space, Space::Flat);
    assert_eq!(
        (actual.verdict, actual.states, actual.state_digest),
        (expected.verdict, expected.states, expected.state_digest)
    );
}

/// The leader logs such levels while their round runs, so the next strategy must follow them.
#[test]
fn the_levels_of_a_strategy_that_a_sole_owner_abandons_are_logged() {
    let (mut problem, _) = create_limited_problem(&prepare_sums(), 4);
    problem.order = SearchOrder::Levels;
    let mut cluster = Cluster::new(&problem, 2);
    cluster.finish_search().unwrap();
    let is_strategy = |entry: &LedgerEntry| matches!(entry, LedgerEntry::Strategy(_));
    let level_counts = Vec::from_iter(cluster.committed.split(is_strategy).map(<[_]>::len));
    assert!(
        matches!(level_counts[..], [0, _, set_level_count, _] if set_level_count > 0),
        "{level_counts:?}"
    );
}
