//! The forms in which the flat space stores states.

use std::sync::Arc;

use fleetcheck_engine::{Hook, Problem, RandomPlans, Tuning};
use fleetcheck_model::{Description, Expander, FailureId, Model, Outcome, PropertyKind};
use fleetcheck_testkit::members::models::create_problem;
use fleetcheck_testkit::members::{Cluster, search_alone};

/// The layered space shares no code with keys, constant words and tabulated checksum terms.
#[test]
fn compressed_states_with_constant_words_give_the_result_of_the_layered_space() {
    let text = "
        var flags: array [0 .. 999] of boolean; cells: array [0 .. 6] of array [0 .. 2] of 0 .. 1000000;
        startstate clear flags; clear cells; end;
        ruleset i: 0 .. 6 do
          rule cells[i][0] < 4 ==> for j: 0 .. 2 do cells[i][j] := cells[i][j] + 1 + 1000 * j; end; end;
        end;
        ruleset i: 0 .. 999 do rule flags[i] ==> flags[i] := false; end; end;";
    let mut problem = create_problem(text, Tuning::default());
    assert!(!problem.model.get_description().constant_words.is_empty());
    let expected = search_alone(&problem);
    assert_eq!(expected.states.count, 5u128.pow(7));
    let plans = RandomPlans {
        plan_count: 1,
        ..RandomPlans::default()
    };
    problem.hooks.random_plans = Some(plans);
    Cluster::new(&problem, 1).expect_result(&expected);
}

/// Gives a model a view of its first word.
struct ViewedModel(Arc<dyn Model>, Description);

impl Model for ViewedModel {
    fn get_description(&self) -> &Description {
        &self.1
    }

    fn run_start_state(&self, index: usize, state: &mut [u64], covers: &mut [u8]) -> Outcome {
        self.0.run_start_state(index, state, covers)
    }

    fn fire_rule(
        &self,
        rule: usize,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        self.0.fire_rule(rule, state, successor, covers)
    }

    fn evaluate_property(
        &self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.0.evaluate_property(kind, index, state)
    }

    fn create_expander(self: Arc<Self>) -> Box<dyn Expander> {
        self.0.clone().create_expander()
    }
}

#[test]
fn a_view_keeps_the_least_state_of_each_key_on_any_members() {
    // `cost` is outside the view. It is least on the paths that raise `y` only after `x`.
    let text = "
        var x, y: 0 .. 30; cost: 0 .. 1000000000000000000;
        startstate x := 0; y := 0; cost := 0; end;
        rule x < 30 ==> x := x + 1; cost := cost + y; end;
        rule y < 30 ==> y := y + 1; end;
        invariant cost = 0;";
    let problem = create_problem(text, Tuning::default());
    let description = Description {
        key_word_count: Some(1),
        ..problem.model.get_description().clone()
    };
    let mut problem = Problem {
        model: Arc::new(ViewedModel(problem.model.clone(), description)),
        ..problem
    };
    let expected = search_alone(&problem);
    assert!(expected.counterexample.is_none());
    assert_eq!(expected.states.count, 31 * 31);
    problem.hooks.enabled.push(Hook::RandomCodecs);
    let mut cluster = Cluster::new(&problem, 3);
    cluster.run_levels(20);
    cluster.remove_member(1);
    cluster.expect_result(&expected);
}
