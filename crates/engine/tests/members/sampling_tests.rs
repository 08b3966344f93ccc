//! Planted faults in native code and in sets, which only the sampled comparison can notice.

use std::sync::Arc;

use fleetcheck_engine::{Engine, EngineError, Problem, Resources, SearchOrder, Tuning, run_alone};
use fleetcheck_model::ir::Program;
use fleetcheck_model::{Description, Expander, FailureId, Model, Oracle, Outcome, PropertyKind};
use fleetcheck_testkit::members::models::{add_plans, create_counters};

/// The native code of one model, with the program of another.
struct MismatchedModel {
    native: Arc<dyn Model>,
    symbolic: Arc<dyn Model>,
}

impl Model for MismatchedModel {
    fn get_description(&self) -> &Description {
        self.native.get_description()
    }

    fn get_program(&self) -> Option<&Program> {
        self.symbolic.get_program()
    }

    fn run_start_state(&self, index: usize, state: &mut [u64], covers: &mut [u8]) -> Outcome {
        self.native.run_start_state(index, state, covers)
    }

    fn create_expander(self: Arc<Self>) -> Box<dyn Expander> {
        Arc::clone(&self.native).create_expander()
    }

    fn fire_rule(
        &self,
        rule: usize,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        self.native.fire_rule(rule, state, successor, covers)
    }

    fn evaluate_property(
        &self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.native.evaluate_property(kind, index, state)
    }
}

/// Returns the error of a search whose sets follow `planted` where the model has `declaration`.
fn search_mismatched_sets(declaration: &str, planted: &str, seed: u64) -> String {
    let problem = add_plans(create_counters(declaration, Tuning::default()), seed, 0, 1);
    let model = Arc::new(MismatchedModel {
        native: Arc::clone(&problem.model),
        symbolic: create_counters(planted, Tuning::default()).model,
    });
    let order = [SearchOrder::Closure, SearchOrder::Levels][seed as usize % 2];
    expect_internal_error(Problem {
        model,
        order,
        ..problem
    })
}

fn expect_internal_error(problem: Problem) -> String {
    let engine = Engine::new(problem, Resources::new(1, 1 << 40)).unwrap();
    match run_alone(&engine, &[], drop) {
        Err(EngineError::Internal(message)) => message,
        result => panic!("{result:?}"),
    }
}

/// Stands for an interpreter that disagrees with the compiled model in every state. The tests of
/// `fleetcheck-job` plant each kind of miscompilation before the real one.
struct DisagreeingOracle;

impl Oracle for DisagreeingOracle {
    fn compare_state(&self, _state: &[u64]) -> Result<(), String> {
        Err("planted difference".into())
    }
}

#[test]
fn a_difference_from_the_interpreter_ends_the_search_in_both_spaces() {
    for plan_count in [0, 1] {
        let mut problem = add_plans(create_counters("", Tuning::default()), 0, 0, plan_count);
        assert!(
            problem
                .oracle
                .replace(Arc::new(DisagreeingOracle))
                .is_some()
        );
        assert_eq!(expect_internal_error(problem), "planted difference");
    }
}

#[test]
fn a_wrong_image_of_a_set_is_caught() {
    let [declaration, planted] =
        [2, 3].map(|value| format!("rule true ==> counters[0] := {value}; end;"));
    for seed in 0..4 {
        let message = search_mismatched_sets(&declaration, &planted, seed);
        assert!(message.contains("successor"), "{message}");
    }
}

#[test]
fn an_invariant_that_the_sets_miss_is_caught() {
    for seed in 0..4 {
        let message = search_mismatched_sets(
            "invariant counters[0] > 3;",
            "invariant counters[0] < 4;",
            seed,
        );
        assert!(message.contains("disagree on the violation"), "{message}");
    }
}
