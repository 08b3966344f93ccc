//! Members that are lost, return or join.

use std::collections::BTreeSet;

use fleetcheck_engine::{
    Engine, Hook, Participant, Problem, RandomPlans, Reduction, Tuning, ViolationKind,
};

use fleetcheck_testkit::members::models::{
    FAILING_INVARIANT, FAILING_LIVENESS, HOLDING_LIVENESS, create_counters, create_problem,
};
use fleetcheck_testkit::members::{Cluster, search_alone};

fn create_tuning() -> Tuning {
    Tuning {
        rebalance_threshold: Some(50),
        stealing: Some(false),
        ..Tuning::default()
    }
}

/// Loses a member at the end of each round in turn, and another during the recovery. Returns the
/// phases of those rounds.
pub fn lose_members_in_every_round(problem: &Problem) -> BTreeSet<String> {
    &lose_members(problem, true) | &lose_members(problem, false)
}

fn lose_members(problem: &Problem, is_copying: bool) -> BTreeSet<String> {
    let (expected, mut problem) = (search_alone(problem), problem.clone());
    problem.hooks.enabled.push(Hook::FewShards);
    problem.tuning.ignore_speeds = true;
    let create_cluster = || {
        let mut cluster = Cluster::new(&problem, 4);
        cluster.is_copying = is_copying;
        cluster
    };
    let mut fault_free = create_cluster();
    fault_free.expect_result(&expected);
    for round in 0..fault_free.phases.len() {
        let mut cluster = create_cluster();
        cluster.run_until(|cluster| cluster.phases.len() == round);
        let report = cluster.compute_round().unwrap();
        // One member closes the round, and the others never learn of it.
        let advanced = &cluster.members[round / 2 % 4].engine;
        advanced.advance_round(&report).unwrap();
        cluster.remove_member(round % 4);
        if round % 3 == 0 && (0..round % 7).all(|_| cluster.run_round().unwrap().is_none()) {
            cluster.compute_round().unwrap();
        }
        if round % 3 == 0 {
            cluster.remove_member(round / 3 % 3);
        }
        cluster.expect_result(&expected);
    }
    fault_free.phases.into_iter().collect()
}

#[test]
fn a_loss_in_any_round_of_a_skewed_search_keeps_the_counterexample() {
    let mut problem = create_counters(FAILING_INVARIANT, create_tuning());
    problem
        .hooks
        .enabled
        .extend([Hook::SkewedHash, Hook::RandomCodecs]);
    let phases = lose_members_in_every_round(&problem);
    let expected = ["rebalancing", "auditing", "counterexample"];
    assert!(expected.iter().all(|&phase| phases.contains(phase)));
}

#[test]
fn a_loss_in_any_round_keeps_the_liveness_verdict() {
    for (property, holds) in [(HOLDING_LIVENESS, true), (FAILING_LIVENESS, false)] {
        let problem = create_counters(property, create_tuning());
        assert_eq!(search_alone(&problem).counterexample.is_none(), holds);
        assert!(lose_members_in_every_round(&problem).contains("liveness"));
    }
}

/// The first two properties hold, and the third has a lasso.
const RING: &str = "
    var position, spins: 0 .. 2; is_done: boolean;
    startstate position := 0; spins := 0; is_done := false; end;
    fair rule position := (position + 1) % 3; end;
    rule spins := (spins + 1) % 3; end;
    strong fair rule position = 1 & spins = 1 ==> is_done := true; end;
    liveness is_done;
    liveness position = 1 leadsto position = 0;
    liveness spins = 2 leadsto is_done;";

#[test]
fn a_loss_in_any_round_keeps_the_lasso() {
    for plan_count in [0, 1] {
        let mut problem = create_problem(RING, create_tuning());
        problem.hooks.random_plans = Some(RandomPlans {
            seed: 1,
            level_count: 1,
            plan_count,
        });
        let kind = search_alone(&problem).counterexample.unwrap().kind;
        assert!(matches!(kind, ViolationKind::FairCycle { query: 1, .. }));
        let phases = lose_members_in_every_round(&problem);
        assert!(phases.contains("liveness") && phases.contains("counterexample"));
    }
}

#[test]
fn decided_properties_are_not_repeated_after_a_loss() {
    // The properties that hold need several passes, each with rounds of its own.
    let copies = "ruleset copy: 1 .. 150 do liveness position = 1 leadsto position = 0; end;";
    let text = RING.replace("liveness position = 1 leadsto position = 0;", copies);
    let problem = create_problem(&text, create_tuning());
    let mut cluster = Cluster::new(&problem, 6);
    cluster.run_until(|cluster| cluster.get_phase() == "counterexample");
    let round_count = cluster.count_rounds("liveness");
    cluster.remove_member(1);
    cluster.remove_member(3);
    cluster.phases.clear();
    cluster.expect_result(&search_alone(&problem));
    assert!(cluster.count_rounds("liveness") < round_count * 2 / 3);
}

#[test]
fn a_loss_in_any_round_of_a_widening_search_keeps_the_result() {
    let tuning = Tuning {
        widening_threshold: Some(40),
        ..create_tuning()
    };
    let problem = Problem {
        full_width: false,
        ..create_counters("", tuning)
    };
    lose_members_in_every_round(&problem);
}

#[test]
fn added_and_returning_members_take_load() {
    let tuning = Tuning {
        space: Some(fleetcheck_engine::Space::Flat),
        ..create_tuning()
    };
    let problem = create_counters("", tuning);
    let mut cluster = Cluster::new(&problem, 3);
    cluster.run_levels(5);
    let returning = cluster.remove_member(1);
    cluster.run_levels(7);
    cluster.members.push(returning);
    cluster.is_copying = true;
    cluster.add_member(|_| {});
    let summary = cluster.expect_result(&search_alone(&problem));
    let mean = summary.states.count / 4;
    let is_loaded = |&state_count: &u128| state_count > mean / 2;
    assert!(summary.member_states.iter().all(is_loaded), "{summary:?}");
}

#[test]
fn a_replacement_gets_the_lost_share_before_or_after_the_rebuild_begins() {
    for member_count in [4, 17] {
        for (spill_threshold, rebuilding_round_count) in
            [(None, 0), (None, 5), (Some(0), 0), (Some(0), 5)]
        {
            let mut problem = create_counters("", create_tuning());
            problem.hooks.spill_threshold = spill_threshold;
            problem.tuning.ignore_speeds = true;
            let mut cluster = Cluster::new(&problem, member_count);
            cluster.run_levels(10);
            cluster.remove_member(1);
            cluster
                .run_until(|cluster| cluster.count_rounds("rebuilding") == rebuilding_round_count);
            cluster.is_copying = true;
            cluster.add_member(|_| {});
            let summary = cluster.expect_result(&search_alone(&problem));
            let mean = summary.states.count / member_count as u128;
            let state_count = summary.member_states[member_count - 1];
            assert!(
                (mean * 3 / 4..mean * 5 / 4).contains(&state_count),
                "{state_count} states with {member_count} members, spill_threshold {spill_threshold:?} and {rebuilding_round_count} rounds"
            );
        }
    }
}

/// The member that runs the start states need not own any state.
#[test]
fn a_cover_in_a_start_state_is_hit_on_any_member_count() {
    let text = "var is_set: boolean; startstate is_set := true; cover \"started\" is_set; end;";
    let problem = create_problem(text, Tuning::default());
    for member_count in 1..=8 {
        let summary = Cluster::new(&problem, member_count)
            .finish_search()
            .unwrap();
        assert_eq!(summary.covers_hit, [true], "{member_count} members");
    }
}

#[test]
fn a_member_with_another_program_stops_the_search() {
    let problem = create_counters("", Tuning::default());
    let mut cluster = Cluster::new(&problem, 2);
    let other_problem = Problem {
        reduction: Reduction::None,
        ..problem
    };
    cluster.members[1].engine =
        Engine::new(other_problem, cluster.members[1].resources.clone()).unwrap();
    cluster.begin_epoch();
    let error = cluster.finish_search().unwrap_err().to_string();
    assert!(error.contains("different programs"), "{error}");
}
