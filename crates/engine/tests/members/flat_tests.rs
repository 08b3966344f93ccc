//! The forms in which the flat space stores states.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use fleetcheck_engine::{DeadlockMode, Hook, Problem, RandomPlans, SearchOrder, Summary, Tuning};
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

/// Returns the level sizes of a sequential search in which the first word of a state is its key.
fn count_sequential_levels(model: &dyn Model) -> Vec<u128> {
    let mut state = vec![0; model.get_description().word_count];
    model.run_start_state(0, &mut state, &mut []);
    let (mut keys, mut counts) = (HashSet::from([state[0]]), Vec::new());
    let mut level = vec![state.clone()];
    while !level.is_empty() {
        counts.push(level.len() as u128);
        for source in std::mem::take(&mut level) {
            for rule in 0..model.get_description().rules.len() {
                if model.fire_rule(rule, &source, &mut state, &mut []) == Outcome::Fired
                    && keys.insert(state[0])
                {
                    level.push(state.clone());
                }
            }
        }
    }
    counts
}

pub fn create_viewed_problem(depth: u32) -> Problem {
    // `path` is outside the view, and decides the successors. Every few levels are ranked.
    let text = &format!(
        "
        var x: 0 .. 70; y: 0 .. 199; path: 0 .. 1000000000000000000;
        startstate x := 0; y := 0; path := 0; end;
        ruleset step: 0 .. 29 do rule x < {depth} & (path + step) % 15 = 0 | x = 0 ==>
            x := x + 1; y := (y + path + step) % 200; path := (path * 31 + step + y) % 1000003;
        end; end;"
    );
    add_view(create_problem(text, Tuning::default()))
}

fn add_view(problem: Problem) -> Problem {
    let description = Description {
        key_word_count: Some(1),
        ..problem.model.get_description().clone()
    };
    Problem {
        model: Arc::new(ViewedModel(problem.model.clone(), description)),
        deadlock: DeadlockMode::Off,
        order: SearchOrder::Levels,
        ..problem
    }
}

/// Returns a random problem with a view and 15 levels, and its result. `width_range` bounds the states of a level.
pub fn generate_viewed_problem(
    random: &mut fastrand::Rng,
    width_range: Range<u32>,
) -> (Problem, Summary) {
    let [width, factor, divisor] = [width_range, 2..1000, 2..5].map(|it| random.u32(it));
    let text = format!(
        "var x: 0 .. 70; y: 0 .. 9000; path: 0 .. 1000000000000000000;
        startstate x := 0; y := 0; path := 0; end;
        ruleset step: 0 .. 15 do rule x < 14 & (path + step) % {divisor} = 0 | x = 0 ==>
            x := x + 1; y := (y + path + step * step) % {width};
            path := (path * {factor} + step + y) % 1000003;
        end; end;"
    );
    let problem = add_view(create_problem(&text, Tuning::default()));
    let expected = search_alone(&problem);
    let level_counts = count_sequential_levels(&*problem.model);
    assert_eq!(expected.level_counts, Some(level_counts), "{text}");
    (problem, expected)
}

/// The levels have thousands of states, and so several runs and buckets. A low threshold cuts them into windows.
#[test]
fn wide_levels_keep_the_first_state_of_each_key_in_any_order_of_expansion() {
    for seed in 0..12 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (mut problem, expected) = generate_viewed_problem(random, 3000..9000);
        let level_counts = expected.level_counts.as_ref().unwrap();
        assert!(level_counts[14] > 2000, "seed {seed}: {level_counts:?}");
        (problem.hooks.enabled).extend((seed % 2 == 0).then_some(Hook::RandomPieces));
        problem.hooks.spill_threshold = (seed % 3 == 0).then_some(256 << 10);
        (problem.full_width, problem.tuning.stealing) = (true, Some(random.bool()));
        let mut cluster = Cluster::new(&problem, random.usize(..3));
        cluster.add_member(|resources| resources.thread_count = 3);
        cluster.expect_result(&expected);
    }
}

#[test]
fn a_sole_owner_of_several_shards_ranks_as_a_sequential_search_does() {
    let mut problem = create_viewed_problem(70);
    let expected = Some(count_sequential_levels(&*problem.model));
    for is_faulty in [false, true] {
        (problem.hooks.enabled).extend(is_faulty.then_some(Hook::ReverseRanks));
        let mut cluster = Cluster::new(&problem, 0);
        cluster.add_member(|resources| resources.thread_count = 3);
        let level_counts = cluster.finish_search().unwrap().level_counts;
        assert_eq!(level_counts != expected, is_faulty);
    }
}

#[test]
fn a_level_that_exceeds_the_memory_is_ranked_in_slices() {
    let mut problem = create_viewed_problem(70);
    let expected = search_alone(&problem);
    let mut unsliced = Cluster::new(&problem, 2);
    unsliced.expect_result(&expected);
    problem.hooks.spill_threshold = Some(2 << 10);
    Cluster::new(&problem, 1).expect_result(&expected);
    let mut sliced = Cluster::new(&problem, 2);
    sliced.expect_result(&expected);
    assert!(
        sliced.phases.len() > unsliced.phases.len() + 20,
        "no level has several slices"
    );
    for round_count in [6, 9, 12, 15] {
        problem.tuning.stealing = Some(round_count % 2 == 0);
        let mut cluster = Cluster::new(&problem, 3);
        cluster.run_until(|cluster| cluster.count_rounds("exploring") >= round_count);
        cluster.remove_member(1);
        cluster.expect_result(&expected);
    }
}

#[test]
fn a_view_keeps_the_first_state_of_each_key_at_any_depth_on_any_members() {
    let mut problem = create_viewed_problem(70);
    let expected = search_alone(&problem);
    let level_counts = count_sequential_levels(&*problem.model);
    assert_eq!(level_counts.len(), 71);
    assert_eq!(expected.level_counts, Some(level_counts));
    (problem.hooks.enabled).extend([
        Hook::RandomCodecs,
        Hook::ChangeKeys,
        Hook::ClearDictionaries,
    ]);
    problem.full_width = true;
    // The fault hits each ranking round.
    for round_count in 5..13 {
        problem.tuning.stealing = Some(round_count % 2 == 0);
        let mut cluster = Cluster::new(&problem, 4);
        cluster.run_until(|cluster| cluster.count_rounds("exploring") >= round_count);
        cluster.remove_member(1);
        cluster.expect_result(&expected);
    }
}
