//! Chains, manifests and spill files, intact and damaged.

use std::fs;
use std::path::Path;

use fleetcheck_engine::{EngineError, Hook, LedgerEntry, Problem, Summary, Tuning};

use fleetcheck_testkit::members::models::{
    FAILING_INVARIANT, FAILING_LIVENESS, HOLDING_LIVENESS, create_counters, create_problem,
};
use fleetcheck_testkit::members::{Cluster, assert_same_result, search_alone};

const SAVED_LEVEL_COUNT: usize = 10;

/// A member deletes replaced deltas in the background, so a listed file may be missing.
pub const DAMAGES: [fn(&Path); 4] = [
    |path| assert!(fs::remove_file(path).is_ok() || !path.exists()),
    |path| edit_file(path, |bytes| bytes.truncate(bytes.len() / 2)),
    |path| edit_file(path, |bytes| bytes.fill(0)),
    |path| {
        edit_file(path, |bytes| {
            let index = bytes.len() / 2;
            bytes[index] ^= 1;
        })
    },
];

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let Ok(mut bytes) = fs::read(path) else {
        return assert!(!path.exists());
    };
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub fn damage_files(cluster: &Cluster, pattern: &str, damage: fn(&Path)) {
    let members = 0..cluster.members.len();
    let paths = Vec::from_iter(members.flat_map(|member| cluster.list_files(member, pattern)));
    assert!(!paths.is_empty(), "no file name contains {pattern}");
    paths.iter().for_each(|path| damage(path));
}

fn copy_files(source: &Cluster, target: &Cluster, pattern: &str, member_shift: usize) {
    for member in 0..source.members.len() {
        let directory = target.get_directory((member + member_shift) % target.members.len());
        for path in source.list_files(member, pattern) {
            fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap();
        }
    }
}

fn create_plain_problem() -> Problem {
    let tuning = Tuning {
        stealing: Some(false),
        checkpoint_interval_ms: Some(u64::MAX),
        ..Tuning::default()
    };
    create_counters(HOLDING_LIVENESS, tuning)
}

pub fn save_levels(problem: &Problem, level_count: usize) -> Cluster {
    let mut cluster = Cluster::new(problem, 3);
    cluster.run_levels(level_count);
    (cluster.members.iter()).for_each(|member| member.engine.save_checkpoint());
    cluster
}

/// Restarts every member and finishes the search. Returns the number of repeated levels.
pub fn resume_search(cluster: &mut Cluster, problem: &Problem) -> usize {
    cluster.restart_members();
    cluster.expect_result(&search_alone(problem));
    cluster.count_rounds("rebuilding")
}

#[test]
fn a_restart_repeats_only_the_last_saved_level() {
    let problem = create_plain_problem();
    let mut cluster = save_levels(&problem, SAVED_LEVEL_COUNT);
    cluster.run_levels(SAVED_LEVEL_COUNT + 2);
    assert_eq!(resume_search(&mut cluster, &problem), 1);
}

#[test]
fn a_checkpoint_that_becomes_due_during_liveness_saves_the_last_level() {
    let problem = create_plain_problem();
    let mut cluster = Cluster::new(&problem, 3);
    cluster.run_until(|cluster| cluster.get_phase() == "liveness");
    assert!(cluster.list_files(0, "manifest").is_empty());
    (cluster.members.iter()).for_each(|member| member.engine.clear_checkpoint_interval());
    assert_eq!(cluster.run_round().unwrap(), None);
    assert_eq!(cluster.get_phase(), "liveness");
    assert_eq!(resume_search(&mut cluster, &problem), 0);
}

#[test]
fn damaged_chains_and_manifests_are_recomputed() {
    let problem = create_plain_problem();
    for damage in DAMAGES {
        let mut cluster = save_levels(&problem, SAVED_LEVEL_COUNT);
        damage_files(&cluster, "levels", damage);
        assert!(resume_search(&mut cluster, &problem) > 1);

        let mut cluster = save_levels(&problem, SAVED_LEVEL_COUNT);
        damage(&cluster.list_files(1, "manifest")[0]);
        assert!(resume_search(&mut cluster, &problem) <= 1);
    }
}

#[test]
fn files_of_another_time_or_member_never_change_the_result() {
    let problem = create_plain_problem();
    for other_level_count in [4, SAVED_LEVEL_COUNT, 14] {
        let other = save_levels(&problem, other_level_count);
        for (pattern, member_shift) in [
            ("levels", 0),
            ("deltas", 0),
            ("deltas", 1),
            ("manifest", 0),
            ("manifest", 1),
            ("", 1),
        ] {
            let mut cluster = save_levels(&problem, SAVED_LEVEL_COUNT);
            copy_files(&other, &cluster, pattern, member_shift);
            resume_search(&mut cluster, &problem);
        }
    }
}

#[test]
fn files_of_another_run_are_ignored() {
    let problem = create_plain_problem();
    let mut cluster = save_levels(&problem, SAVED_LEVEL_COUNT);
    (cluster.members.iter_mut()).for_each(|member| member.resources.identity = [2; 32]);
    let other_problem = create_counters(
        "rule counters[0] = 0 ==> counters[0] := 2; end;",
        problem.tuning,
    );
    let mut other = Cluster::new(&other_problem, 0);
    other.members = std::mem::take(&mut cluster.members);
    assert_eq!(resume_search(&mut other, &other_problem), 0);
}

#[test]
fn a_rebuilt_level_that_differs_from_the_log_is_an_internal_error() {
    let mut cluster = Cluster::new(&create_plain_problem(), 3);
    cluster.run_levels(SAVED_LEVEL_COUNT);
    let LedgerEntry::Level(count_checksum) = &mut cluster.committed[4] else {
        panic!("the ledger has several strategies");
    };
    count_checksum.checksum ^= 1;
    cluster.remove_member(0);
    let result = cluster.finish_search();
    assert!(
        matches!(result, Err(EngineError::Internal(_))),
        "{result:?}"
    );
}

fn create_spilling_problem() -> Problem {
    let mut problem = create_counters(FAILING_LIVENESS, create_plain_problem().tuning);
    problem.hooks.spill_threshold = Some(0);
    problem
}

#[test]
fn a_search_that_spills_everything_has_the_same_result() {
    let mut problem = create_spilling_problem();
    problem
        .hooks
        .enabled
        .extend([Hook::SkewedHash, Hook::RandomCodecs]);
    problem.tuning.rebalance_threshold = Some(50);
    let mut cluster = Cluster::new(&problem, 2);
    cluster.add_member(|resources| resources.thread_count = 3);
    cluster.run_levels(SAVED_LEVEL_COUNT);
    cluster.remove_member(0);
    cluster.expect_result(&search_alone(&problem));
}

#[test]
fn a_directory_that_is_removed_during_the_search_is_created_again() {
    let problem = create_spilling_problem();
    let mut cluster = Cluster::new(&problem, 2);
    cluster.run_levels(SAVED_LEVEL_COUNT);
    fs::remove_dir_all(cluster.get_directory(1)).unwrap();
    cluster.expect_result(&search_alone(&problem));
}

#[test]
fn damaged_spill_files_are_recomputed() {
    let problem = create_spilling_problem();
    let expected = search_alone(&problem);
    for (index, pattern) in ["levels", "blocks"].into_iter().enumerate() {
        for damage in [DAMAGES[0], DAMAGES[1 + index]] {
            let mut cluster = Cluster::new(&problem, 2);
            cluster.run_levels(SAVED_LEVEL_COUNT);
            damage_files(&cluster, pattern, damage);
            cluster.expect_result(&expected);
            // Summaries are merged again.
            assert!(
                cluster.count_rounds("rebuilding") > 0 || pattern == "blocks",
                "{pattern}"
            );
        }
    }
}

/// Batches wait for any round, and inboxes for the installation of a transfer.
#[test]
fn damaged_batches_and_inboxes_are_recomputed() {
    let mut problem = create_spilling_problem();
    problem
        .hooks
        .enabled
        .extend([Hook::SkewedHash, Hook::FewShards]);
    (
        problem.tuning.rebalance_threshold,
        problem.tuning.ignore_speeds,
    ) = (Some(20), true);
    let expected = search_alone(&problem);
    for pattern in ["inbox", "batches"] {
        for damage in DAMAGES {
            let mut cluster = Cluster::new(&problem, 2);
            cluster.run_levels(4);
            cluster.run_until(|cluster| !cluster.list_files(0, pattern).is_empty());
            damage_files(&cluster, pattern, damage);
            cluster.run_round().unwrap();
            assert_eq!(
                cluster.members[0].engine.get_step_name(),
                "starting",
                "{pattern}"
            );
            cluster.expect_result(&expected);
        }
    }
}

/// The least level of an inbox is read from its first record on. No earlier sharding has a chain.
#[test]
fn an_interrupted_installation_leaves_no_candidates_in_an_earlier_level() {
    let model = "var lane: 0 .. 20000; startstate lane := 0; end;
        ruleset i: 1 .. 20000 do rule lane = 0 ==> lane := i; end; end;
        rule lane = 1 ==> lane := 0; end;";
    let mut problem = create_problem(model, create_plain_problem().tuning);
    (problem.tuning.widening_threshold, problem.full_width) = (Some(100), false);
    problem.hooks.enabled.push(Hook::FewShards);
    problem.hooks.spill_threshold = Some(0);
    let mut cluster = Cluster::new(&problem, 1);
    cluster.run_until(|cluster| !cluster.list_files(0, "inbox").is_empty());
    damage_files(&cluster, "inbox", |path| {
        edit_file(path, |bytes| _ = bytes.pop())
    });
    damage_files(&cluster, "-1000000000000.", DAMAGES[0]);
    cluster.run_round().unwrap();
    assert_eq!(cluster.members[0].engine.get_step_name(), "starting");
    cluster.expect_result(&search_alone(&problem));
}

#[test]
fn damaged_deltas_of_cold_shards_are_recomputed() {
    let mut problem = create_spilling_problem();
    problem.hooks.enabled.push(Hook::RandomPieces);
    let (expected, mut recovered_count) = (search_alone(&problem), 0);
    for (round_count, damage) in (16..24).zip(DAMAGES.into_iter().cycle()) {
        let mut cluster = Cluster::new(&problem, 2);
        cluster.run_until(|cluster| cluster.phases.len() == round_count);
        damage_files(&cluster, "deltas", damage);
        cluster.expect_result(&expected);
        recovered_count += usize::from(cluster.count_rounds("rebuilding") > 0);
    }
    assert!(recovered_count > 2, "{recovered_count} recoveries");
}

#[test]
fn a_damaged_file_of_the_liveness_graph_is_recomputed() {
    let problem = create_spilling_problem();
    for damage in &DAMAGES[..3] {
        let mut cluster = Cluster::new(&problem, 2);
        cluster.run_until(|cluster| cluster.count_rounds("liveness") == 1);
        damage_files(&cluster, "liveness", *damage);
        cluster.expect_result(&search_alone(&problem));
        assert_eq!(cluster.count_rounds("auditing"), 2);
        // A member keeps its graph until its engine is dropped.
        let paths = cluster.list_files(0, "liveness");
        cluster.members.clear();
        assert_eq!(Vec::from_iter(paths.iter().map(|it| it.exists())), [false]);
    }
}

#[test]
fn a_wiped_directory_in_any_phase_is_recomputed() {
    for (phase, property) in [
        ("auditing", FAILING_LIVENESS),
        ("liveness", FAILING_LIVENESS),
        ("counterexample", FAILING_INVARIANT),
    ] {
        let mut problem = create_counters(property, create_plain_problem().tuning);
        problem.hooks = create_spilling_problem().hooks;
        // A slow level would have several rounds.
        problem.tuning.ignore_speeds = true;
        let mut cluster = Cluster::new(&problem, 2);
        cluster.run_until(|cluster| cluster.get_phase() == phase);
        damage_files(&cluster, "", DAMAGES[0]);
        cluster.expect_result(&search_alone(&problem));
        assert_eq!(cluster.count_rounds("rebuilding"), cluster.count_levels());
    }
}

/// Only an audit reads the files of the cold shards here.
#[test]
fn a_new_epoch_does_not_audit_a_shard_again() {
    let mut problem = create_counters("", create_plain_problem().tuning);
    problem.hooks = create_spilling_problem().hooks;
    for is_audited in [true, false] {
        let mut cluster = Cluster::new(&problem, 2);
        cluster.run_until(|cluster| cluster.get_phase() == "auditing");
        if is_audited {
            cluster.compute_round().unwrap();
        }
        damage_files(&cluster, "levels", DAMAGES[2]);
        cluster.begin_epoch();
        cluster.expect_result(&search_alone(&problem));
        assert_eq!(cluster.count_rounds("rebuilding") == 0, is_audited);
    }
}

#[test]
fn a_disk_that_keeps_losing_files_ends_the_search() {
    let mut cluster = Cluster::new(&create_spilling_problem(), 2);
    let error = (0..1000).find_map(|_| {
        (cluster.list_files(0, "").iter()).for_each(|path| DAMAGES[0](path));
        cluster.run_round().err()
    });
    assert!(
        matches!(error, Some(EngineError::UnreliableDisk(_))),
        "{error:?}"
    );
}

#[track_caller]
fn assert_exhausted(error: Option<EngineError>, cause: &str) {
    let names_cause = matches!(&error, Some(EngineError::Exhausted(text)) if text.contains(cause));
    assert!(names_cause, "{error:?}");
}

/// Makes every further read and write of member 0 fail.
fn break_disk(cluster: &Cluster) {
    let path = cluster.get_directory(0);
    // A thread that writes a chain may create a file, or the directory again.
    while fs::remove_dir_all(&path)
        .and_then(|()| fs::write(&path, ""))
        .is_err()
    {
        assert!(path.is_dir(), "cannot replace {} by a file", path.display());
    }
}

#[test]
fn failed_writes_do_not_stop_a_search_that_fits_in_memory() {
    let mut problem = create_plain_problem();
    problem.tuning.checkpoint_interval_ms = Some(0);
    let mut cluster = Cluster::new(&problem, 3);
    cluster.run_levels(4);
    break_disk(&cluster);
    cluster.run_levels(SAVED_LEVEL_COUNT);
    cluster.remove_member(1);
    cluster.expect_result(&search_alone(&problem));
}

#[test]
fn a_failed_spill_names_the_disk() {
    let mut cluster = Cluster::new(&create_spilling_problem(), 2);
    cluster.run_levels(4);
    break_disk(&cluster);
    assert_exhausted(cluster.finish_search().err(), "disk");
}

/// Returns two members that have `disk_limit` each.
fn create_limited_cluster(problem: &Problem, disk_limit: u64) -> Cluster {
    let mut cluster = Cluster::new(problem, 0);
    (0..2).for_each(|_| cluster.add_member(|resources| resources.disk_limit = Some(disk_limit)));
    cluster
}

/// Finishes the search, and asserts after each round that member 0 keeps `disk_limit`.
fn finish_within_limit(cluster: &mut Cluster, disk_limit: u64) -> Result<Summary, EngineError> {
    loop {
        let result = cluster.run_round();
        let paths = cluster.list_files(0, "");
        let sizes = paths
            .iter()
            .filter_map(|path| Some(path.metadata().ok()?.len()));
        assert!(sizes.sum::<u64>() <= disk_limit);
        if let Some(summary) = result? {
            return Ok(summary);
        }
    }
}

#[test]
fn the_disk_limit_first_stops_checkpoints_and_then_ends_the_search() {
    const DISK_LIMIT: u64 = 12_000;
    let mut problem = create_plain_problem();
    problem.tuning.checkpoint_interval_ms = Some(0);
    let mut cluster = create_limited_cluster(&problem, DISK_LIMIT);
    cluster.run_levels(3);
    assert!(!cluster.list_files(0, "levels").is_empty());
    let summary = finish_within_limit(&mut cluster, DISK_LIMIT).unwrap();
    assert_same_result(&summary, &search_alone(&problem));

    let mut cluster = create_limited_cluster(&create_spilling_problem(), DISK_LIMIT);
    assert_exhausted(
        finish_within_limit(&mut cluster, DISK_LIMIT).err(),
        "--disk-limit",
    );
}

/// 1,600 levels of 40 wide states, with steps back to the first, a middle and the previous level.
const DEEP_MODEL: &str = "
    var depth: 0 .. 1599; lane: 0 .. 39; noise: array [0 .. 3] of 0 .. 1000002;
    procedure move(target: 0 .. 1599); begin
      depth := target;
      for i: 0 .. 3 do noise[i] := (target * 40 + lane) * (7919 + i) % 1000003; end;
    end;
    ruleset i: 0 .. 39 do startstate lane := i; move(0); end; end;
    rule begin move((depth + 1) % 1600); end;
    rule begin move(depth / 2); end;
    rule depth > 0 ==> move(depth - 1); end;
    liveness depth = 1599;";

#[test]
fn a_deep_search_looks_its_old_states_up_on_disk() {
    let mut problem = create_problem(DEEP_MODEL, create_plain_problem().tuning);
    (problem.tuning.widening_threshold, problem.full_width) = (Some(u64::MAX), false);
    let expected = search_alone(&problem);
    assert_eq!(expected.states.count, 64_000);
    problem.hooks.spill_threshold = Some(0);
    problem.hooks.enabled.extend([Hook::RandomCodecs]);
    let faults: [fn(&mut Cluster); 5] = [
        |_| {},
        |cluster| damage_files(cluster, "archive", DAMAGES[0]),
        |cluster| damage_files(cluster, "archive", DAMAGES[2]),
        |cluster| {
            cluster.members[0].engine.save_checkpoint();
            cluster.restart_members();
        },
        // Some of these epochs roll a new generation back.
        |cluster| {
            for level_count in 1001..1100 {
                cluster.compute_round().unwrap();
                cluster.begin_epoch();
                cluster.run_levels(level_count);
            }
        },
    ];
    for inject_fault in faults {
        let mut cluster = Cluster::new(&problem, 1);
        cluster.run_levels(1000);
        assert_eq!(cluster.list_files(0, "archive").len(), 1);
        inject_fault(&mut cluster);
        cluster.expect_result(&expected);
    }
}

#[test]
fn a_deep_search_restores_its_checkpoint_beyond_the_first_archive_generation() {
    let mut problem = create_problem(DEEP_MODEL, create_plain_problem().tuning);
    (problem.tuning.widening_threshold, problem.full_width) = (Some(u64::MAX), false);
    let expected = search_alone(&problem);
    problem.hooks.spill_threshold = Some(0);
    let mut cluster = Cluster::new(&problem, 1);
    cluster.run_levels(1000);
    cluster.members[0].engine.clear_checkpoint_interval();
    cluster.run_round().unwrap();
    cluster.restart_members();
    cluster.expect_result(&expected);
    let rebuilt_count = cluster.count_rounds("rebuilding");
    assert!(rebuilt_count <= 1, "{rebuilt_count} levels were rebuilt");
}

/// Its cold shards would scan all levels, and add a section to their indexes, in every level.
#[test]
fn a_deep_search_that_has_widened_returns_to_one_shard_when_it_spills() {
    let model = "var depth: 0 .. 1599; lane: 0 .. 9999; noise: array [0 .. 3] of 0 .. 1000002;
        procedure move(target: 0 .. 1599); begin
          depth := target;
          for i: 0 .. 3 do noise[i] := (target * 40 + lane) * (7919 + i) % 1000003; end;
        end;
        ruleset i: 0 .. 9999 do startstate lane := i; move(0); end; end;
        rule lane < 40 ==> move((depth + 1) % 1600); end;
        rule lane < 40 ==> move(depth / 2); end;";
    let mut problem = create_problem(model, create_plain_problem().tuning);
    problem.full_width = false;
    problem.hooks.spill_threshold = Some(64 << 10);
    problem.hooks.enabled.push(Hook::FewShards);
    let mut cluster = Cluster::new(&problem, 1);
    cluster.run_until(|cluster| cluster.get_phase() == "auditing");
    assert!(cluster.count_rounds("rebalancing") >= 2);
    assert_eq!(cluster.list_files(0, "archive").len(), 1);
    cluster.expect_result(&search_alone(&problem));
}

#[test]
fn a_memory_limit_below_the_charged_bytes_names_the_memory() {
    let mut cluster = Cluster::new(&create_plain_problem(), 0);
    cluster.add_member(|resources| resources.memory_limit = 1);
    assert_exhausted(cluster.finish_search().err(), "memory limit");
}

#[test]
fn a_sole_shard_of_few_levels_becomes_cold() {
    let mut problem = create_spilling_problem();
    (problem.tuning.widening_threshold, problem.full_width) = (Some(u64::MAX), false);
    let mut cluster = Cluster::new(&problem, 1);
    cluster.run_until(|cluster| cluster.get_phase() == "liveness");
    let file_counts = ["levels", "blocks", "archive"].map(|it| cluster.list_files(0, it).len());
    assert!(matches!(file_counts, [1, (1..), 0]), "{file_counts:?}");
    cluster.expect_result(&search_alone(&problem));
}

#[test]
fn a_memory_limit_below_the_resident_size_names_the_memory() {
    let mut cluster = Cluster::new(&create_plain_problem(), 0);
    cluster.add_member(|resources| {
        resources.memory_lease =
            Some(fleetcheck_engine::MemoryPool::new(1).create_lease(1, &Default::default()));
    });
    assert_exhausted(cluster.finish_search().err(), "memory limit");
}
