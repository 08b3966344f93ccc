//! How evenly the states are spread.

use fleetcheck_engine::{Hook, Problem, Summary, Tuning};

use fleetcheck_testkit::members::models::{HOT_CORE, create_problem};
use fleetcheck_testkit::members::{Cluster, search_alone};

fn search_on_members(problem: &Problem, member_count: usize) -> Summary {
    Cluster::new(problem, member_count).expect_result(&search_alone(problem))
}

#[track_caller]
fn assert_balanced(summary: &Summary) {
    let states = &summary.member_states;
    let fullest = states.iter().max().unwrap() * states.len() as u128;
    assert!(4 * fullest <= 5 * summary.states.count, "{states:?}");
}

#[test]
fn a_skewed_hash_ends_balanced() {
    let tuning = Tuning {
        rebalance_threshold: Some(100),
        ..Tuning::default()
    };
    for member_count in [2, 5, 8] {
        let mut problem = create_problem(HOT_CORE, tuning.clone());
        problem.hooks.enabled.push(Hook::SkewedHash);
        assert_balanced(&search_on_members(&problem, member_count));
    }
}

/// The threads sample the oversized shards and transfer their blocks together.
#[test]
fn saved_shards_of_a_skewed_hash_end_balanced_on_several_threads() {
    let tuning = Tuning {
        space: Some(fleetcheck_engine::Space::Flat),
        rebalance_threshold: Some(100),
        checkpoint_interval_ms: Some(0),
        ignore_speeds: true,
        ..Tuning::default()
    };
    let mut problem = create_problem(HOT_CORE, tuning);
    (problem.hooks.enabled).extend([Hook::SkewedHash, Hook::FewShards]);
    let mut cluster = Cluster::new(&problem, 0);
    for _ in 0..3 {
        cluster.add_member(|resources| resources.thread_count = 4);
    }
    assert_balanced(&cluster.expect_result(&search_alone(&problem)));
}

#[test]
fn states_that_share_one_core_end_balanced() {
    let tuning = Tuning {
        rebalance_threshold: Some(100),
        ..Tuning::default()
    };
    assert_balanced(&search_on_members(&create_problem(HOT_CORE, tuning), 6));
}

#[test]
fn a_member_with_more_threads_owns_more_states() {
    let tuning = Tuning {
        space: Some(fleetcheck_engine::Space::Flat),
        ..Tuning::default()
    };
    let problem = create_problem(HOT_CORE, tuning);
    let mut cluster = Cluster::new(&problem, 1);
    cluster.add_member(|resources| resources.thread_count = 3);
    let states = cluster.expect_result(&search_alone(&problem)).member_states;
    assert!(states[1] > 2 * states[0], "{states:?}");
}

#[test]
fn states_of_all_zero_and_all_one_bits_are_stored() {
    let text = "
        var words: array [0 .. 7] of 0 .. 65534;
        startstate undefine words; end;
        ruleset i: 0 .. 7 do rule isundefined(words[i]) ==> words[i] := 65534; end; end;";
    for hooks in [vec![], vec![Hook::SkewedHash]] {
        let tuning = Tuning {
            rebalance_threshold: Some(1),
            ..Tuning::default()
        };
        let mut problem = create_problem(text, tuning);
        problem.hooks.enabled = hooks;
        let level_counts = search_on_members(&problem, 3).level_counts.unwrap();
        assert_eq!(level_counts, [1, 8, 28, 56, 70, 56, 28, 8, 1]);
    }
}
