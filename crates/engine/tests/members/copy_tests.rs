//! Losses and drains of members whose chains have copies.

use std::fs;

use fleetcheck_engine::{Engine, Hook, Participant, Problem, Tuning};
use fleetcheck_testkit::members::models::{
    FAILING_INVARIANT, HOLDING_LIVENESS, add_plans, create_counters,
};
use fleetcheck_testkit::members::{Cluster, search_alone};

use crate::flat_tests::create_viewed_problem;

fn save_every_piece(mut problem: Problem) -> Problem {
    (problem.hooks.enabled).extend([Hook::RandomPieces, Hook::WriteSynchronously]);
    problem.tuning.ignore_speeds = true;
    problem.tuning.checkpoint_interval_ms = Some(0);
    problem
}

fn create_problem(property: &str) -> Problem {
    save_every_piece(create_counters(property, Tuning::default()))
}

fn run_levels(problem: &Problem, member_count: usize, level_count: usize) -> Cluster {
    let mut cluster = Cluster::new(problem, member_count);
    cluster.is_copying = true;
    cluster.run_levels(level_count);
    cluster
}

#[test]
fn a_drained_member_leaves_without_a_replay() {
    let mut narrow = create_problem(HOLDING_LIVENESS);
    (narrow.full_width, narrow.tuning.widening_threshold) = (false, Some(u64::MAX));
    let sets = add_plans(create_problem(HOLDING_LIVENESS), 3, 1, 1);
    let viewed = save_every_piece(create_viewed_problem(18));
    for (name, problem) in [
        ("flat", create_problem(FAILING_INVARIANT)),
        ("narrow", narrow),
        ("sets", sets),
        ("viewed", viewed),
    ] {
        for leaving_members in [&[0][..], &[2, 0, 1]] {
            let mut cluster = run_levels(&problem, 4, 6 * usize::from(problem.full_width));
            cluster.drain_members(leaving_members);
            cluster.expect_result(&search_alone(&problem));
            assert_eq!(
                cluster.count_rounds("rebuilding"),
                0,
                "{name}: {leaving_members:?}"
            );
        }
    }
}

#[test]
fn one_failed_read_finds_all_damaged_copies_of_a_member() {
    let problem = create_problem("");
    let mut cluster = run_levels(&problem, 4, 8);
    (cluster.list_files(0, "levels").iter()).for_each(|path| fs::remove_file(path).unwrap());
    // The first drain may give the member a shard whose copy is damaged.
    cluster.drain_members(&[3]);
    cluster.run_levels(10);
    cluster.drain_members(&[2, 1]);
    cluster.expect_result(&search_alone(&problem));
    assert_eq!(cluster.count_rounds("rebuilding"), 0);
}

#[test]
fn a_drain_ends_although_no_member_can_hold_a_copy() {
    let problem = create_problem("");
    let mut cluster = Cluster::new(&problem, 1);
    cluster.add_member(|resources| resources.disk_limit = Some(0));
    cluster.is_copying = true;
    cluster.run_levels(6);
    cluster.drain_members(&[0]);
    cluster.expect_result(&search_alone(&problem));
    assert!(cluster.count_rounds("rebuilding") >= 6);
}

#[test]
fn a_replacement_in_every_few_rounds_repeats_no_earlier_level() {
    let viewed = save_every_piece(create_viewed_problem(18));
    for problem in [create_problem(FAILING_INVARIANT), viewed] {
        let (mut cluster, expected) = (run_levels(&problem, 4, 2), search_alone(&problem));
        for index in 0.. {
            cluster.run_round().unwrap();
            let depth = cluster.members[0].engine.get_progress().depth as usize;
            assert!(depth + 2 >= cluster.count_levels(), "depth {depth}");
            let summary = (0..12 + index % 3).find_map(|_| cluster.run_round().unwrap());
            if let Some(summary) = summary {
                fleetcheck_testkit::members::assert_same_result(&summary, &expected);
                assert!(index > 2, "{index} losses");
                break;
            }
            cluster.compute_round().unwrap();
            cluster.remove_member(index % 4);
            cluster.add_member(|_| {});
        }
    }
}

/// Each of these has all three copies of the open level of a shard, but none has all four of its closed levels.
#[test]
fn a_third_of_eight_members_repeats_only_the_last_level() {
    let problem = create_problem("");
    let expected = search_alone(&problem);
    for mask in [0b0000_0111, 0b1001_0010] {
        let mut cluster = run_levels(&problem, 8, 6);
        for member in (0..8).rev().filter(|member| mask >> member & 1 == 1) {
            cluster.remove_member(member);
        }
        cluster.run_round().unwrap();
        assert_eq!(cluster.get_phase(), "rebuilding");
        assert!(cluster.members[0].engine.get_progress().depth >= 4);
        cluster.is_copying = false;
        cluster.expect_result(&expected);
    }
}

#[test]
fn further_losses_during_a_restore_change_nothing() {
    let problem = create_problem(FAILING_INVARIANT);
    let expected = search_alone(&problem);
    for round_count in 0..5 {
        let mut cluster = run_levels(&problem, 5, 7);
        for is_copying in [true, false, false, true] {
            cluster.remove_member(0);
            cluster.is_copying = is_copying;
            cluster.run_until(|cluster| cluster.phases.len() == round_count);
            cluster.compute_round().unwrap();
        }
        cluster.expect_result(&expected);
    }
}

/// The holders have verified the runs, so only their new owners can find the damage.
#[test]
fn copies_that_are_damaged_after_their_arrival_are_not_used() {
    let problem = create_problem("");
    let expected = search_alone(&problem);
    for (pattern, is_truncated) in [
        (".levels", false),
        (".levels", true),
        (".deltas", false),
        (".deltas", true),
    ] {
        let mut cluster = run_levels(&problem, 3, 10);
        cluster.run_until(|cluster| cluster.members[0].engine.get_step_name() == "commit");
        (0..2).for_each(|_| _ = cluster.run_round().unwrap());
        let paths = [1, 2]
            .map(|member| cluster.list_files(member, pattern))
            .concat();
        assert!(!paths.is_empty());
        for path in paths {
            let mut bytes = fs::read(&path).unwrap();
            match is_truncated {
                true => bytes.truncate(bytes.len() / 2),
                false => bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1),
            }
            fs::write(path, bytes).unwrap();
        }
        cluster.remove_member(0);
        cluster.expect_result(&expected);
    }
}

#[test]
fn a_stale_disk_saves_the_levels_that_it_has() {
    let problem = create_problem("");
    let mut cluster = run_levels(&problem, 3, 10);
    let mut stale = cluster.remove_member(2);
    stale.engine.save_checkpoint();
    cluster.run_levels(14);
    stale.engine = Engine::new(problem.clone(), stale.resources.clone()).unwrap();
    cluster.members = vec![stale];
    cluster.begin_epoch();
    cluster.run_round().unwrap();
    assert!(cluster.members[0].engine.get_progress().depth >= 8);
    cluster.expect_result(&search_alone(&problem));
}
