//! Levels that are expanded in several pieces, with the faults and the defects of `models/protocol.m`.

use std::sync::atomic::AtomicUsize;

use fleetcheck_engine::{EngineError, Hook, Participant, Problem, StealReply, Summary, Tuning};
use fleetcheck_testkit::members::models::{FAILING_INVARIANT, add_plans, create_counters};
use fleetcheck_testkit::members::{Cluster, assert_same_result, search_alone};

use crate::distribution_tests::FaultyOutbox;
use crate::flat_tests::{create_viewed_problem, generate_viewed_problem};
use crate::loss_tests::lose_members_in_every_round;

pub fn cut_levels(mut problem: Problem) -> Problem {
    (problem.hooks.enabled).extend([Hook::RandomPieces, Hook::FewShards]);
    problem.tuning.ignore_speeds = true;
    problem
}

fn create_cut_counters(property: &str) -> Problem {
    cut_levels(create_counters(property, Tuning::default()))
}

fn get_step_name(cluster: &Cluster) -> &'static str {
    cluster.members[0].engine.get_step_name()
}

/// Returns the name of each round of a search without faults.
fn list_steps(problem: &Problem, member_count: usize) -> Vec<&'static str> {
    let mut cluster = Cluster::new(problem, member_count);
    let mut steps = vec![get_step_name(&cluster)];
    while cluster.run_round().unwrap().is_none() {
        steps.push(get_step_name(&cluster));
    }
    steps
}

fn run_rounds(problem: &Problem, member_count: usize, round_count: usize) -> Cluster {
    let mut cluster = Cluster::new(problem, member_count);
    cluster.run_until(|cluster| cluster.phases.len() == round_count);
    cluster
}

fn compare_result(cluster: &mut Cluster, expected: &Summary) -> Result<(), String> {
    let actual = cluster.finish_search().map_err(|error| error.to_string())?;
    let get_counts = |it: &Summary| (it.states, it.level_counts.clone(), it.rule_counts.clone());
    match get_counts(&actual) == get_counts(expected) {
        true => Ok(()),
        false => Err("the result differs".into()),
    }
}

/// Ends the epoch during each round in turn, with and without a lost batch or member.
fn abort_every_round(problem: &Problem) -> Result<(), String> {
    let (expected, steps) = (
        search_alone(problem),
        list_steps(&create_cut_counters(""), 3),
    );
    for round in 1..steps.len() - 1 {
        let mut cluster = Cluster::new(problem, 3);
        for _ in 0..round {
            cluster.run_round().map_err(|error| error.to_string())?;
        }
        let outbox = FaultyOutbox {
            cluster: &cluster,
            copy_count: usize::from(round % 3 != 0),
            batch_count: AtomicUsize::new(0),
        };
        let report = cluster.compute_round_through(&outbox).unwrap();
        // The ledger has the piece, and the next round would notice the lost batch.
        if round % 3 == 0 {
            cluster.close_round(&report).unwrap();
            cluster.compute_round().map_err(|error| error.to_string())?;
        }
        match round % 5 {
            0 => drop(cluster.remove_member(round % 3)),
            _ => cluster.begin_epoch(),
        }
        compare_result(&mut cluster, &expected)?;
        let is_committed = steps[round - 1] == "commit" && round % 3 != 0 && round % 5 != 0;
        if is_committed && cluster.count_rounds("rebuilding") > 0 {
            return Err("a committed piece was repeated".into());
        }
    }
    Ok(())
}

#[test]
fn an_epoch_keeps_the_committed_pieces_and_nothing_unchecked() {
    let steps = list_steps(&create_cut_counters(""), 3);
    assert!(steps.iter().filter(|step| **step == "commit").count() > 19);
    assert!(steps.windows(2).any(|pair| pair == ["level", "level"]));
    assert_eq!(abort_every_round(&create_cut_counters("")), Ok(()));
}

#[test]
fn each_planted_defect_of_a_recovery_is_caught() {
    for (hook, symptom) in [
        (Hook::KeepStaleBatches, "internal error"),
        (Hook::KeepCounters, "ledger imbalance"),
        (Hook::CountReplays, "the result differs"),
        (Hook::CommitEarly, ""),
        (Hook::SkipReplay, ""),
        (Hook::SkipRollback, ""),
        (Hook::DiscardOpenLevels, "a committed piece was repeated"),
    ] {
        let mut problem = create_cut_counters("");
        problem.hooks.enabled.push(hook);
        let result = abort_every_round(&problem);
        assert!(
            result
                .as_ref()
                .is_err_and(|message| message.contains(symptom)),
            "{hook:?}: {result:?}"
        );
    }
}

/// Runs a round in which the first stolen chunk is expanded `copy_count` times. Returns whether one was stolen.
fn run_stealing_round(cluster: &mut Cluster, copy_count: usize) -> Result<bool, EngineError> {
    let engines = Vec::from_iter(cluster.members.iter().map(|member| &member.engine));
    engines
        .iter()
        .try_for_each(|engine| engine.run_round(cluster))?;
    let mut has_stolen = false;
    for (index, victim) in engines.iter().enumerate() {
        while let StealReply::Chunk(chunk) = victim.take_deferred_chunk() {
            for _ in 0..if has_stolen { 1 } else { copy_count } {
                engines[(index + 1) % engines.len()].run_chunk(&chunk, cluster)?;
            }
            has_stolen = true;
        }
    }
    let reports = Vec::from_iter(engines.iter().map(|engine| engine.take_report()));
    let report = engines[0].merge_reports(&reports)?;
    cluster.close_round(&report).map(|_| has_stolen)
}

/// Another parent may supply each successor of the task, so no later tally need show the fault.
#[test]
fn a_dropped_or_doubled_task_fails_its_own_piece_also_in_a_replay() {
    let mut problem = create_cut_counters("");
    problem.hooks.enabled.push(Hook::DeferChunks);
    problem.tuning.stealing = Some(true);
    for (phase, copy_count) in [
        ("exploring", 0),
        ("exploring", 2),
        ("rebuilding", 0),
        ("rebuilding", 2),
    ] {
        let mut cluster = Cluster::new(&problem, 3);
        while cluster.count_levels() < 10 {
            run_stealing_round(&mut cluster, 1).unwrap();
        }
        if phase == "rebuilding" {
            cluster.remove_member(1);
            while cluster.count_rounds(phase) < 8 {
                run_stealing_round(&mut cluster, 1).unwrap();
            }
        }
        while get_step_name(&cluster) == "commit" {
            run_stealing_round(&mut cluster, 1).unwrap();
        }
        assert_eq!(cluster.get_phase(), phase);
        let error = run_stealing_round(&mut cluster, copy_count)
            .unwrap_err()
            .to_string();
        assert!(error.contains("the shards listed"), "{phase}: {error}");
    }
}

#[test]
fn a_loss_in_any_piece_keeps_the_counterexample() {
    let mut problem = create_cut_counters(FAILING_INVARIANT);
    problem.tuning.rebalance_threshold = Some(50);
    (problem.hooks.enabled).extend([Hook::SkewedHash, Hook::RandomCodecs]);
    assert!(lose_members_in_every_round(&problem).contains("counterexample"));
}

#[test]
fn a_loss_in_any_piece_keeps_the_least_origins() {
    let mut problem = cut_levels(create_viewed_problem(18));
    problem.hooks.enabled.push(Hook::ChangeKeys);
    assert!(list_steps(&problem, 4).contains(&"ranking"));
    lose_members_in_every_round(&problem);
}

#[test]
fn a_level_that_is_ranked_in_slices_is_expanded_and_resumed_in_pieces() {
    let mut problem = cut_levels(create_viewed_problem(70));
    let expected = search_alone(&problem);
    problem.hooks.spill_threshold = Some(2 << 10);
    for member_count in [1, 3] {
        let (mut cluster, mut resumed_count) = (Cluster::new(&problem, member_count), 0);
        let summary = (0..10_000).find_map(|_| {
            let has_cells = !cluster.list_files(0, "ranks").is_empty();
            if has_cells && get_step_name(&cluster) == "commit" {
                cluster.run_round().unwrap();
                cluster.begin_epoch();
                resumed_count += 1;
            }
            cluster.run_round().unwrap()
        });
        assert_same_result(&summary.unwrap(), &expected);
        assert!(resumed_count > 0, "{member_count} members");
    }
}

#[test]
fn a_join_and_a_move_within_a_ranked_level_fetch_the_known_ranks() {
    let mut problem = cut_levels(create_viewed_problem(70));
    problem
        .hooks
        .enabled
        .retain(|hook| *hook != Hook::FewShards);
    let (expected, steps) = (search_alone(&problem), list_steps(&problem, 2));
    let mut moved_count = 0;
    let windows = steps.windows(4).enumerate();
    for (round, _) in windows.filter(|it| it.1 == ["ranking", "level", "commit", "level"]) {
        let mut cluster = run_rounds(&problem, 2, round + 3);
        let level_count = cluster.count_levels();
        let is_within_level = run_rounds(&problem, 2, round + 1).count_levels() == level_count;
        cluster.is_copying = true;
        cluster.add_member(|_| {});
        let mut later_steps = Vec::new();
        while cluster.count_levels() == level_count {
            later_steps.push(get_step_name(&cluster));
            cluster.run_round().unwrap();
        }
        // A new ranking takes three rounds.
        let is_ranked_again = later_steps.windows(3).any(|it| it == ["ranking"; 3]);
        assert!(!is_ranked_again || !is_within_level, "{later_steps:?}");
        let has_fetched = |it: &[&str]| it == ["move", "ranking", "ranking", "level"];
        moved_count += usize::from(later_steps.windows(4).any(has_fetched));
        cluster.expect_result(&expected);
    }
    assert!(moved_count > 0);
}

/// Replaces a member during the second piece of each ranked level, and requires that the others fetch its ranks.
/// Returns the number of those losses, and the summary.
fn lose_ranked_pieces(problem: &Problem) -> (usize, Summary) {
    let mut cluster = Cluster::new(problem, 4);
    cluster.is_copying = true;
    let (mut steps, mut loss_count) = (Vec::new(), 0);
    loop {
        steps.push(get_step_name(&cluster));
        // The fourth round of a ranking sends the backup, unless the level has only one piece.
        if steps.ends_with(&[&["ranking"; 4][..], &["level", "commit", "level"]].concat()) {
            for member in &cluster.members {
                member.engine.abort_epoch();
                assert!(member.engine.run_round(&cluster).is_err());
            }
            cluster.exchange_copies();
            cluster.remove_member(loss_count % 4);
            let later_steps = [(); 4].map(|()| {
                let step = get_step_name(&cluster);
                cluster.run_round().unwrap();
                step
            });
            assert_eq!(later_steps[..3], ["starting", "ranking", "ranking"]);
            assert_ne!(later_steps[3], "ranking");
            cluster.add_member(|_| {});
            loss_count += 1;
        } else if let Some(summary) = cluster.run_round().unwrap() {
            return (loss_count, summary);
        }
    }
}

#[test]
fn a_loss_within_a_ranked_level_fetches_the_ranks_from_their_backup() {
    let mut problem = cut_levels(create_viewed_problem(70));
    problem.tuning.checkpoint_interval_ms = Some(0);
    let (expected, (loss_count, summary)) = (search_alone(&problem), lose_ranked_pieces(&problem));
    assert!(loss_count > 0);
    assert_same_result(&summary, &expected);
    problem.hooks.enabled.push(Hook::HalveBackupRanks);
    let check = || assert_same_result(&lose_ranked_pieces(&problem).1, &expected);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(check));
    assert!(result.is_err(), "the planted fault was not caught");
}

#[test]
fn the_backup_of_ranks_keeps_the_result_of_random_models() {
    let (mut loss_count, mut detected_count) = (0, 0);
    for seed in 0..24 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (problem, expected) = generate_viewed_problem(random, 50..600);
        let mut problem = cut_levels(problem);
        problem.tuning.checkpoint_interval_ms = Some(0);
        let (count, summary) = lose_ranked_pieces(&problem);
        assert_same_result(&summary, &expected);
        loss_count += count;
        problem.hooks.enabled.push(Hook::HalveBackupRanks);
        let check = || assert_same_result(&lose_ranked_pieces(&problem).1, &expected);
        let is_detected = || std::panic::catch_unwind(std::panic::AssertUnwindSafe(check)).is_err();
        detected_count += usize::from(count > 0 && is_detected());
    }
    println!(
        "{loss_count} losses fetched a backup; {detected_count} models showed the planted fault"
    );
    assert!(loss_count >= 8 && detected_count >= 4);
}

#[test]
#[should_panic(expected = "the ranking started again")]
fn known_issue_a_loss_keeps_the_finished_rounds_of_a_ranking() {
    let mut problem = cut_levels(create_viewed_problem(18));
    problem.tuning.checkpoint_interval_ms = Some(0);
    let steps = list_steps(&problem, 4);
    let first_round = steps.iter().position(|&step| step == "ranking").unwrap();
    let mut cluster = Cluster::new(&problem, 4);
    cluster.is_copying = true;
    cluster.run_until(|cluster| cluster.phases.len() == first_round + 2);
    cluster.remove_member(1);
    cluster.run_until(|cluster| get_step_name(cluster) == "ranking");
    let start_round = cluster.phases.len();
    cluster.run_until(|cluster| get_step_name(cluster) != "ranking");
    let round_count = cluster.phases.len() - start_round;
    assert!(round_count < 3, "the ranking started again");
}

#[test]
fn a_sole_survivor_moves_shards_to_a_replacement_within_a_level() {
    let problem = cut_levels(create_viewed_problem(30));
    let expected = search_alone(&problem);
    for round_count in 20..32 {
        let mut cluster = run_rounds(&problem, 2, round_count);
        cluster.is_copying = true;
        cluster.remove_member(1);
        cluster.run_until(|cluster| cluster.phases.len() > 1 && cluster.get_phase() == "exploring");
        cluster.add_member(|_| {});
        let states = cluster.expect_result(&expected).member_states;
        assert!(4 * states[1] > states[0], "{states:?}");
    }
}

/// The holders then restore deltas, which must have the aborted insertions and the lowered origins.
#[test]
fn a_loss_in_any_piece_of_copied_chains_keeps_the_result() {
    let sets = add_plans(create_cut_counters(""), 3, 1, 1);
    for mut problem in [cut_levels(create_viewed_problem(6)), sets] {
        problem.tuning.checkpoint_interval_ms = Some(0);
        lose_members_in_every_round(&problem);
    }
}

#[test]
fn a_loss_in_any_piece_of_sets_keeps_the_result() {
    lose_members_in_every_round(&add_plans(create_cut_counters(""), 3, 1, 1));
}

/// Each epoch has a fixed number of rounds, which is far less than a rebuild or the trace needs.
#[test]
fn a_rebuild_and_a_counterexample_advance_under_frequent_epochs() {
    let problem = create_cut_counters(FAILING_INVARIANT);
    let mut cluster = run_rounds(&problem, 3, 20);
    cluster.remove_member(1);
    let mut percentages = Vec::new();
    let summary = (0..1000).find_map(|round| {
        if round % 7 == 0 {
            cluster.begin_epoch();
        }
        let progress = cluster.members[0].engine.get_progress();
        percentages.extend(
            progress
                .phase_percentage
                .filter(|_| progress.phase == "counterexample"),
        );
        cluster.run_round().unwrap()
    });
    assert_eq!(
        summary.unwrap().counterexample,
        search_alone(&problem).counterexample
    );
    assert!(
        percentages.is_sorted() && percentages.last() > Some(&90),
        "{percentages:?}"
    );
}
