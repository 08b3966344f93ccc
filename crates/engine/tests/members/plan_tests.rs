//! The layered space: changes of plan and order, faults, and the memory of sets.

use std::collections::BTreeSet;

use fleetcheck_engine::{
    EngineError, Hook, LedgerEntry, Participant, Problem, SearchOrder, Strategy, Tuning,
};
use fleetcheck_testkit::members::models::{
    FAILING_INVARIANT, FAILING_LIVENESS, HOLDING_LIVENESS, HOT_CORE, add_plans, create_counters,
    create_problem,
};
use fleetcheck_testkit::members::{Cluster, assert_same_result, search_alone};

use crate::disk_tests::{DAMAGES, damage_files, resume_search, save_levels};
use crate::loss_tests::lose_members_in_every_round;

const ORDERS: [SearchOrder; 2] = [SearchOrder::Closure, SearchOrder::Levels];

/// Returns a problem that adopts a random plan before its first level.
fn create_layered_problem(property: &str, order: SearchOrder, seed: u64) -> Problem {
    let tuning = Tuning {
        stealing: Some(false),
        checkpoint_interval_ms: Some(u64::MAX),
        ..Tuning::default()
    };
    let problem = add_plans(create_counters(property, tuning), seed, 0, 1);
    Problem { order, ..problem }
}

fn list_strategies(cluster: &Cluster) -> Vec<Strategy> {
    let strategies = cluster.committed.iter().filter_map(|entry| match entry {
        LedgerEntry::Strategy(strategy) => Some(Strategy::clone(strategy)),
        LedgerEntry::Level(_) | LedgerEntry::Page(_) => None,
    });
    strategies.collect()
}

#[test]
fn a_loss_in_any_round_of_a_search_that_changes_plans_keeps_the_result() {
    for (seed, property) in (0..).zip([FAILING_INVARIANT, HOLDING_LIVENESS]) {
        let problem = create_layered_problem(property, SearchOrder::Closure, seed);
        let phases = lose_members_in_every_round(&add_plans(problem, seed, 1, 2));
        assert!(phases.contains("planning"));
    }
}

#[test]
fn a_violation_in_closure_order_is_searched_again_in_level_order_with_the_same_plan() {
    for seed in 0..3 {
        let problem = create_layered_problem(FAILING_INVARIANT, SearchOrder::Closure, seed);
        let mut cluster = Cluster::new(&problem, 2);
        let summary = cluster.expect_result(&search_alone(&problem));
        assert!(summary.level_counts.is_some());
        let [_, closure, levels] = &list_strategies(&cluster)[..] else {
            panic!("{:?}", cluster.committed);
        };
        assert_eq!([closure.order, levels.order], ORDERS);
        assert!(closure.plan.is_some() && closure.plan == levels.plan);
    }
}

#[test]
fn new_members_continue_with_the_logged_plan() {
    let problem = create_layered_problem("", SearchOrder::Levels, 0);
    let mut cluster = Cluster::new(&problem, 2);
    cluster.run_levels(5);
    let strategies = list_strategies(&cluster);
    // No checkpoint was saved, and these members would never plan.
    let mut successor = Cluster::new(&add_plans(problem.clone(), 0, 0, 0), 3);
    successor.committed = cluster.committed;
    successor.begin_epoch();
    successor.expect_result(&search_alone(&problem));
    assert_eq!(list_strategies(&successor), strategies);
}

#[test]
fn checkpoints_of_sets_resume_unless_they_are_damaged() {
    for seed in 0..4 {
        let problem = create_layered_problem(HOLDING_LIVENESS, SearchOrder::Levels, seed);
        assert_eq!(resume_search(&mut save_levels(&problem, 10), &problem), 1);
        let mut cluster = save_levels(&problem, 10);
        damage_files(&cluster, ".levels", DAMAGES[seed as usize]);
        assert!(resume_search(&mut cluster, &problem) > 1);
    }
}

#[test]
fn sets_that_spill_move_and_lose_their_garbage_give_the_same_result() {
    for (seed, order) in (0..4).zip(ORDERS.into_iter().cycle()) {
        let mut problem = create_layered_problem(FAILING_LIVENESS, order, seed);
        problem.hooks.spill_threshold = (seed < 2).then_some(0);
        problem.tuning.rebalance_threshold = Some(1);
        problem.hooks.enabled = vec![Hook::SkewedHash, Hook::CollectGarbage];
        let mut cluster = Cluster::new(&problem, 1);
        cluster.add_member(|resources| resources.thread_count = 3);
        cluster.expect_result(&search_alone(&problem));
    }
}

#[test]
fn levels_that_overrun_are_repeated() {
    for order in ORDERS {
        // Whether a timeout interrupts a level depends on the scheduling of its thread.
        let is_interrupted = |seed| {
            let mut problem = create_layered_problem(FAILING_INVARIANT, order, seed);
            problem.hooks.enabled.push(Hook::InterruptLevels);
            let mut cluster = Cluster::new(&problem, 2);
            cluster.expect_result(&search_alone(&problem));
            cluster.count_rounds("rebuilding") > 0
        };
        assert!((0..100).any(is_interrupted));
    }
}

#[test]
fn a_plan_whose_sets_do_not_fit_gives_way_to_the_flat_space() {
    let mut problem = create_layered_problem(HOLDING_LIVENESS, SearchOrder::Closure, 0);
    problem.hooks.set_memory_limit = Some(1);
    let mut cluster = Cluster::new(&problem, 2);
    cluster.expect_result(&search_alone(&problem));
    let strategies = list_strategies(&cluster);
    let is_layered = strategies.iter().map(|strategy| strategy.plan.is_some());
    assert_eq!(Vec::from_iter(is_layered), [false, true, false]);
}

#[test]
fn a_garbage_collection_that_forgets_roots_is_caught() {
    let mut error_count = 0;
    for seed in 0..6 {
        let mut problem = create_layered_problem(FAILING_INVARIANT, SearchOrder::Levels, seed);
        problem.hooks.enabled = vec![Hook::CollectGarbage, Hook::ForgetRoots];
        // The fault is harmless until the memory of a freed node is used again.
        match Cluster::new(&problem, 2).finish_search() {
            Ok(summary) => assert_same_result(&summary, &search_alone(&problem)),
            Err(EngineError::Internal(_)) => error_count += 1,
            Err(error) => panic!("{error}"),
        }
    }
    assert!(error_count > 0);
}

/// Under some plans nearly all states are one set of one core, which no rebalancing can cut.
#[test]
fn a_single_huge_set_among_hot_shards_ends_and_survives_its_owner() {
    let tuning = Tuning {
        rebalance_threshold: Some(1),
        ..Tuning::default()
    };
    let mut problem = create_problem(HOT_CORE, tuning);
    problem.order = SearchOrder::Closure;
    problem.hooks.enabled.push(Hook::SkewedHash);
    let expected = search_alone(&problem);
    let phases = (0..200).find_map(|seed| {
        let mut cluster = Cluster::new(&add_plans(problem.clone(), seed, 0, 1), 4);
        cluster.run_until(|cluster| cluster.get_phase() == "auditing");
        let phases = BTreeSet::from_iter(cluster.phases.clone());
        let members = cluster.members.iter();
        let mut counts = members.map(|member| member.engine.get_progress().owned_state_count);
        let owner = counts
            .position(|count| count >= 27_000)
            .filter(|_| phases.contains("rebalancing"))?;
        cluster.remove_member(owner);
        cluster.expect_result(&expected);
        Some(phases)
    });
    assert!(
        phases.is_some(),
        "no plan had a huge set beside other cores"
    );
}

#[test]
fn a_closure_that_never_ends_hides_no_shallow_violation() {
    let model = "
        var flags: array [0 .. 3] of boolean; time: 0 .. 4000000000000;
        startstate clear flags; time := 0; end;
        rule time := time + 1; end;
        ruleset index: 0 .. 3 do rule flags[index] := true; end; end;
        invariant time < 5;";
    for seed in 0..4 {
        let mut problem = add_plans(create_problem(model, Tuning::default()), seed, 0, 1);
        problem.order = SearchOrder::Closure;
        problem.hooks.enabled.push(Hook::InterruptLevels);
        problem.hooks.set_memory_limit = Some(256 << 20);
        let mut cluster = Cluster::new(&problem, 2);
        cluster.expect_result(&search_alone(&problem));
        // Sets that run out of memory give way to the flat space.
        assert!(list_strategies(&cluster).last().unwrap().plan.is_some());
    }
}

#[test]
fn every_member_holds_states_of_a_fixed_plan_after_a_loss() {
    // Some random plans have a single core.
    let is_spread = |seed| {
        let problem = create_layered_problem(HOLDING_LIVENESS, SearchOrder::Levels, seed);
        let mut cluster = Cluster::new(&problem, 4);
        cluster.run_until(|cluster| cluster.get_phase() == "liveness");
        cluster.remove_member(1);
        let counts = cluster.expect_result(&search_alone(&problem)).member_states;
        assert!(list_strategies(&cluster).last().unwrap().plan.is_some());
        !counts.contains(&0)
    };
    assert!((0..8).any(is_spread));
}
