//! Shards and levels that exceed the memory.

use std::fs;

use fleetcheck_engine::{Hook, Participant, Problem, Space, Tuning};
use fleetcheck_testkit::members::models::{FAILING_LIVENESS, create_counters, create_problem};
use fleetcheck_testkit::members::{Cluster, search_alone};

use crate::disk_tests::{DAMAGES, damage_files, resume_search, save_levels};
use crate::flat_tests::create_viewed_problem;
use crate::loss_tests::lose_members_in_every_round;

/// 2^18 states of 6 words, of which each depends on one counter.
const WIDE_COUNTERS: &str = "
    var cells: array [0 .. 5] of record counter: 0 .. 7; values: array [0 .. 2] of 0 .. 1000000; end;
    startstate clear cells; end;
    ruleset i: 0 .. 5 do rule cells[i].counter < 7 ==>
      cells[i].counter := cells[i].counter + 1;
      for j: 0 .. 2 do cells[i].values[j] := cells[i].counter * 123457 + j; end;
    end; end;";

/// Puts 15 of 16 states into one shard, which is never split.
fn skew_shards(mut problem: Problem) -> Problem {
    problem.hooks.enabled.push(Hook::SkewedHash);
    problem.tuning = Tuning {
        space: Some(Space::Flat),
        rebalance_threshold: Some(u64::MAX),
        ignore_speeds: true,
        ..Tuning::default()
    };
    problem
}

/// Counts the files of summaries, which only cold shards have.
fn count_summary_files(cluster: &Cluster) -> usize {
    let members = 0..cluster.members.len();
    members
        .map(|member| cluster.list_files(member, "blocks").len())
        .sum()
}

#[test]
fn a_shard_larger_than_the_memory_limit_is_searched_within_it() {
    let problem = skew_shards(create_problem(WIDE_COUNTERS, Tuning::default()));
    let mut cluster = Cluster::new(&problem, 0);
    (0..2).for_each(|_| cluster.add_member(|resources| resources.memory_limit = 4 << 20));
    cluster.expect_result(&search_alone(&problem));
    assert!(count_summary_files(&cluster) > 0);
}

#[test]
fn a_restored_shard_that_exceeds_an_equal_share_of_the_memory_becomes_warm() {
    let mut problem = skew_shards(create_problem(WIDE_COUNTERS, Tuning::default()));
    problem.hooks.spill_threshold = Some(64 << 20);
    let mut cluster = save_levels(&problem, 26);
    cluster.restart_members();
    cluster.run_until(|cluster| cluster.get_phase() == "auditing");
    assert_eq!(count_summary_files(&cluster), 0);
    cluster.expect_result(&search_alone(&problem));
}

fn create_cold_problem() -> Problem {
    let mut problem = skew_shards(create_counters(FAILING_LIVENESS, Tuning::default()));
    problem.hooks.spill_threshold = Some(32 << 10);
    (problem.hooks.enabled).extend([Hook::RandomCodecs, Hook::ClearDictionaries]);
    problem
}

#[test]
fn a_loss_in_any_round_keeps_the_result_of_cold_shards() {
    let mut problem = create_cold_problem();
    lose_members_in_every_round(&problem);
    problem.tuning.rebalance_threshold = Some(200);
    assert!(lose_members_in_every_round(&problem).contains("rebalancing"));
}

/// Each insertion becomes a delta, so the merge alone finds the duplicates and their least origins.
#[test]
fn cold_shards_keep_the_least_origins() {
    let mut problem = create_viewed_problem(18);
    let expected = search_alone(&problem);
    problem.hooks.spill_threshold = Some(0);
    (problem.hooks.enabled).extend([
        Hook::RandomPieces,
        Hook::RandomCodecs,
        Hook::ClearDictionaries,
    ]);
    problem.full_width = true;
    let mut cluster = Cluster::new(&problem, 3);
    cluster.is_copying = true;
    cluster.run_levels(12);
    cluster.remove_member(1);
    cluster.expect_result(&expected);
    assert!(count_summary_files(&cluster) > 0);
}

#[test]
fn a_cold_shard_is_restored_from_its_checkpoint() {
    let problem = create_cold_problem();
    let mut cluster = save_levels(&problem, 12);
    assert!(count_summary_files(&cluster) > 0);
    assert_eq!(resume_search(&mut cluster, &problem), 1);
}

#[test]
fn damaged_summaries_are_recomputed() {
    let problem = create_cold_problem();
    let mut intact = Cluster::new(&problem, 2);
    intact.finish_search().unwrap();
    for damage in &DAMAGES[..3] {
        let mut cluster = Cluster::new(&problem, 2);
        cluster.run_levels(10);
        damage_files(&cluster, "blocks", *damage);
        cluster.expect_result(&search_alone(&problem));
        assert!(cluster.phases.len() > intact.phases.len());
    }
}

/// Returns a cluster whose third member has just joined.
fn join_wide_counters(spill_threshold: Option<u64>) -> Cluster {
    let mut problem = create_problem(WIDE_COUNTERS, Tuning::default());
    problem.tuning = Tuning {
        space: Some(Space::Flat),
        rebalance_threshold: Some(10_000),
        stealing: Some(false),
        ignore_speeds: true,
        ..Tuning::default()
    };
    problem.hooks.spill_threshold = spill_threshold;
    let mut cluster = Cluster::new(&problem, 2);
    cluster.run_levels(26);
    cluster.add_member(|_| {});
    cluster.is_copying = true;
    cluster
}

#[test]
fn a_joining_member_compresses_the_states_in_its_memory() {
    let mut cluster = join_wide_counters(None);
    cluster.run_until(|cluster| cluster.get_phase() == "auditing");
    let engine = &cluster.members[2].engine;
    let state_count = engine.get_progress().owned_state_count as u64;
    let bytes = engine.get_charged_bytes();
    // A visited set takes at least 1 byte for a state, and 48 without compression.
    assert!(
        (state_count..16 * state_count).contains(&bytes),
        "{bytes} bytes for {state_count} states"
    );
    cluster.expect_result(&search_alone(&cluster.problem));
}

#[test]
fn a_joining_member_receives_compressed_states() {
    let mut cluster = join_wide_counters(Some(256 << 10));
    cluster.run_until(|cluster| cluster.members[2].engine.get_progress().owned_state_count > 0);
    // These include the copies that it holds.
    let paths = cluster.list_files(2, "levels");
    let file_bytes: u64 = paths
        .iter()
        .map(|path| fs::metadata(path).unwrap().len())
        .sum();
    let state_count = cluster.members[2].engine.get_progress().state_count as u64;
    // An uncompressed state takes 48 bytes.
    assert!(
        (1..8 * state_count).contains(&file_bytes),
        "{file_bytes} bytes for {state_count} states"
    );
    cluster.expect_result(&search_alone(&cluster.problem));
}
