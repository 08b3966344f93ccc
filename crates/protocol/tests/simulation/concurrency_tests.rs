//! Several runs on one set of workers.

use std::rc::Rc;
use std::time::Duration;

use fleetcheck_protocol::status::EventKind;
use fleetcheck_protocol::{ClusterOptions, RunId};
use fleetcheck_testkit::seeds::check_seeds;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::engine::EngineWorkload;
use crate::fault_generator::generate_faults;
use crate::process::Workload;
use crate::synthetic::SyntheticWorkload;
use crate::world::{OtherRun, Scenario, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a workload of `seconds` on one worker, at 1 ms per chunk.
fn create_workload(seconds: f64) -> SyntheticWorkload {
    let chunk_count = (1000.0 * seconds) as u64;
    let chunks_per_level = (chunk_count / 10).clamp(1, 640);
    SyntheticWorkload::new(chunk_count.div_ceil(chunks_per_level), chunks_per_level)
}

fn create_run(
    submitted_at: Duration,
    submitter: &'static str,
    workload: impl Workload + 'static,
) -> OtherRun {
    OtherRun {
        submitted_at,
        submitter,
        options: ClusterOptions::default(),
        workload: Rc::new(workload),
    }
}

/// Runs `first` and `others`, none of which starts wide.
fn run_together(worker_count: usize, first: SyntheticWorkload, others: Vec<OtherRun>) -> World {
    let world = World::run_scenario(Scenario {
        options: ClusterOptions::default(),
        other_runs: others,
        ..Scenario::new(worker_count, first)
    });
    world.check_outcome(&first.compute_summary()).unwrap();
    world
}

/// Returns the member count of the epoch that `run` was in at `time`.
fn count_members(world: &World, run: RunId, time: Duration) -> usize {
    let events = world.scheduler_events.iter().rev();
    let mut events = events.filter(|(at, event)| *at <= time && event.run == Some(run));
    let count = events.find_map(|(_, event)| match event.kind {
        EventKind::EpochStarted { member_count } => Some(member_count),
        EventKind::RunSuspended => Some(0),
        _ => None,
    });
    count.unwrap_or(0)
}

fn get_latency(world: &World, run: RunId) -> Duration {
    world.runs[&run].ended_at - world.scenario.other_runs[run as usize - 2].submitted_at
}

#[test]
fn a_run_takes_only_the_workers_that_it_can_use() {
    let narrow = SyntheticWorkload::new(20_000, 1);
    for (workload, expected_count) in [
        (create_workload(0.1), 1),
        (narrow, 16),
        (create_workload(200.0), 64),
    ] {
        let world = run_together(64, workload, Vec::new());
        assert_eq!(count_members(&world, 1, world.now), expected_count);
    }
}

#[test]
fn small_runs_never_wait_for_large_ones() {
    for worker_count in [1, 4] {
        let large = (0..12).map(|_| create_run(SECOND, "nightly", create_workload(30.0)));
        let small =
            (0..20).map(|index| create_run(SECOND * (40 + index), "nightly", create_workload(0.1)));
        let world = run_together(
            worker_count,
            create_workload(60.0),
            large.chain(small).collect(),
        );
        for run in 14..34 {
            assert!(get_latency(&world, run) < SECOND, "run {run}");
        }
    }
}

#[test]
fn submitters_take_turns_in_the_queue() {
    let suite = (0..200).map(|_| create_run(SECOND, "nightly", create_workload(0.2)));
    let check = create_run(2 * SECOND, "developer", create_workload(0.2));
    let mut urgent = create_run(2 * SECOND, "nightly", create_workload(0.2));
    urgent.options.priority = 1;
    let world = run_together(
        2,
        create_workload(0.1),
        suite.chain([check, urgent]).collect(),
    );
    assert!(get_latency(&world, 201) > 5 * SECOND);
    assert!(get_latency(&world, 202) < SECOND && get_latency(&world, 203) < SECOND);
}

#[test]
fn a_large_run_gets_its_share_from_one_that_has_every_worker() {
    let mut second = create_run(10 * SECOND, "second", create_workload(200.0));
    second.options.priority = 1;
    let world = run_together(12, create_workload(600.0), vec![second]);
    let count_both = |seconds| [1, 2].map(|run| count_members(&world, run, SECOND * seconds));
    assert_eq!(count_both(9), [12, 0]);
    assert_eq!(count_both(20), [4, 8]);
    assert_eq!(count_members(&world, 1, world.now), 12);
}

#[test]
fn a_higher_priority_takes_workers_from_a_run_that_fills_them() {
    for min_member_count in [1, 3] {
        let first = SyntheticWorkload {
            memory_bytes: 1,
            min_member_count,
            ..create_workload(900.0)
        };
        let mut urgent = create_run(20 * SECOND, "first", create_workload(24.0));
        urgent.options.priority = 10;
        let world = run_together(3, first, vec![urgent]);
        assert!(count_members(&world, 2, 27 * SECOND) >= 2);
        assert!(get_latency(&world, 2) < 18 * SECOND);
    }
}

#[test]
fn a_higher_priority_that_needs_every_worker_suspends_the_others() {
    let workload = SyntheticWorkload {
        min_member_count: 3,
        ..create_workload(24.0)
    };
    let mut urgent = create_run(20 * SECOND, "first", workload);
    urgent.options.priority = 1;
    let world = run_together(3, create_workload(900.0), vec![urgent]);
    assert_eq!(world.check_run(2, &workload.compute_summary()), Ok(()));
    assert!(get_latency(&world, 2) < 30 * SECOND);
}

#[test]
fn checks_of_some_seconds_never_wait_for_long_runs() {
    for (long_count, check_count) in [(2, 1), (8, 1), (8, 12)] {
        let long = (0..long_count).map(|_| create_run(SECOND, "first", create_workload(600.0)));
        let checks =
            (0..check_count).map(|_| create_run(100 * SECOND, "first", create_workload(5.0)));
        let world = run_together(3, create_workload(600.0), checks.chain(long).collect());
        let max_latency = SECOND * (20 + 10 * check_count as u32);
        for run in 2..2 + check_count {
            assert!(get_latency(&world, run) < max_latency, "run {run}");
        }
    }
}

#[test]
fn a_run_reaches_600_workers_in_two_steps() {
    let world = run_together(600, SyntheticWorkload::new(300, 1200), Vec::new());
    let started_at = world.list_epoch_times()[0];
    assert_eq!(world.count_epochs(), 3);
    assert_eq!(count_members(&world, 1, started_at + 2 * SECOND), 600);
}

#[test]
fn faults_change_the_result_of_no_concurrent_run() {
    let statistics = check_seeds(100, |seed, statistics| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let worker_count = random.random_range(1..=9);
        let first = create_workload(2.0);
        let mut scenario = Scenario {
            seed,
            unit_time: 10 * SECOND / 1000,
            options: ClusterOptions::default(),
            faults: generate_faults(random, worker_count, 15 * SECOND),
            ..Scenario::new(worker_count, first)
        };
        let mut expected = vec![first.compute_summary()];
        for _ in 0..8 {
            let submitted_at = SECOND.mul_f64(10.0 * random.random::<f64>());
            let submitter = ["a", "b"][random.random_range(0..2)];
            let mut run = if random.random_ratio(1, 4) {
                let workload = EngineWorkload::generate(random);
                expected.push(workload.search_alone().0);
                create_run(submitted_at, submitter, workload)
            } else {
                let workload = create_workload(0.002 * 1000f64.powf(random.random()));
                expected.push(workload.compute_summary());
                create_run(submitted_at, submitter, workload)
            };
            run.options.priority = random.random_range(-1..=1);
            run.options.min_workers = random.random_ratio(1, 4).into();
            scenario.other_runs.push(run);
        }
        let world = World::run_scenario(scenario);
        world.assert_outcome(&expected[0], statistics);
        for (run, expected) in (1..).zip(&expected) {
            assert_eq!(world.check_run(run, expected), Ok(()), "run {run}");
        }
    });
    statistics.assert_cases_occur(&["join", "adopted epoch", "suspension", "connection closed"]);
}

#[test]
fn large_runs_of_one_submitter_start_in_order() {
    // They arrive before the first run may lose workers, and only some of them will get a share.
    let others = (0..6).map(|_| {
        let mut run = create_run(SECOND, "nightly", create_workload(1.0));
        run.options.min_workers = 1;
        run
    });
    let world = World::run_scenario(Scenario {
        other_runs: others.collect(),
        ..Scenario::new(4, create_workload(20.0))
    });
    let get_start_time = |run| {
        let mut events = world.scheduler_events.iter();
        let start = events.find(|(_, event)| {
            event.run == Some(run) && matches!(event.kind, EventKind::EpochStarted { .. })
        });
        start.unwrap().0
    };
    let start_times = Vec::from_iter((2..8).map(get_start_time));
    assert!(start_times.is_sorted(), "{start_times:?}");
}
