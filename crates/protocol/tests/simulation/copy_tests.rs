//! The real engine with pieces, chains and their copies, and with the defects of `models/protocol.m`.

use std::collections::BTreeSet;
use std::time::Duration;

use fleetcheck_engine::{Hook, Summary, Tuning};
use fleetcheck_testkit::members::models::create_counters;
use fleetcheck_testkit::seeds::check_seeds;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::engine::EngineWorkload;
use crate::fault_generator::generate_faults;
use crate::faults::{DiskFault, Fault, PlantedFault};
use crate::network::Host;
use crate::world::{Scenario, World};

const SECOND: Duration = Duration::from_secs(1);

fn create_counter_workload() -> EngineWorkload {
    let tuning = Tuning {
        stealing: Some(false),
        checkpoint_interval_ms: Some(0),
        rebalance_threshold: Some(20),
        ignore_speeds: true,
        ..Tuning::default()
    };
    let mut problem = create_counters("", tuning);
    problem.hooks.enabled.push(Hook::FewShards);
    EngineWorkload::from_problem(problem).add_copies()
}

/// Searches the counters on 6 workers, which takes about a minute. The faults are at the given seconds.
fn run_counters(faults: impl IntoIterator<Item = (u32, Fault)>) -> World {
    let workload = create_counter_workload();
    let (expected, _) = workload.search_alone();
    let world = World::run_scenario(Scenario {
        unit_time: SECOND / 5,
        faults: Vec::from_iter(
            faults
                .into_iter()
                .map(|(time, fault)| (SECOND * time, fault)),
        ),
        ..Scenario::new(6, workload)
    });
    assert_eq!(world.check_outcome(&expected), Ok(()));
    world
}

fn count_replayed_levels(world: &World) -> usize {
    let status = world.leaders[&world.term]
        .scheduler
        .get_status(world.now, None);
    let levels = status.run.unwrap().levels.into_iter();
    BTreeSet::from_iter(
        levels
            .filter(|it| it.phase == "rebuilding")
            .map(|it| it.depth),
    )
    .len()
}

fn create_crash(host: Host) -> Fault {
    let is_power_loss = false;
    Fault::Crash {
        host,
        is_power_loss,
    }
}

fn create_start(host: Host, disk_fault: Option<DiskFault>) -> Fault {
    Fault::Start { host, disk_fault }
}

#[test]
fn drains_and_joins_abort_no_round_and_repeat_no_piece() {
    let faults = (0..3).flat_map(|index| {
        let (time, host) = (8 + 12 * index, 2 * index as Host);
        [
            (time, Fault::Terminate { host }),
            (time + 6, create_start(host, Some(DiskFault::Wipe))),
        ]
    });
    let world = run_counters(faults);
    assert_eq!((world.count_epochs(), world.list_evictions()), (7, vec![]));
    assert!(
        world
            .interrupted_steps
            .is_subset(&["stop", "starting"].into()),
        "{:?}",
        world.interrupted_steps
    );
    assert_eq!(world.count_rounds("rebuilding"), 0);
    assert!(world.count_rounds("move") >= 3);
}

#[test]
fn a_loss_repeats_at_most_a_level_at_any_age() {
    for (time, hosts) in [(10, &[1][..]), (30, &[0]), (30, &[2, 5])] {
        let world = run_counters(hosts.iter().map(|&host| (time, create_crash(host))));
        assert_eq!(world.count_epochs(), 2);
        assert!(count_replayed_levels(&world) <= 1, "{hosts:?} at {time} s");
    }
}

#[test]
fn workers_that_return_with_their_disks_repeat_at_most_a_level() {
    let faults = (0..6).flat_map(|host| [(30, create_crash(host)), (31, create_start(host, None))]);
    assert!(count_replayed_levels(&run_counters(faults)) <= 1);
}

#[test]
fn a_slow_holder_slows_no_round() {
    let (host, extra_latency) = (3, 20 * SECOND);
    let [healthy, slow] = [
        None,
        Some((
            0,
            Fault::SlowDisk {
                host,
                extra_latency,
            },
        )),
    ]
    .map(run_counters);
    assert!(
        slow.now < healthy.now.mul_f64(1.05),
        "{:?} instead of {:?}",
        slow.now,
        healthy.now
    );
}

/// Adds drains, slow disks and the loss of several disks at once to the usual faults.
fn generate_scenario(random: &mut ChaCha8Rng, workload: EngineWorkload) -> (Scenario, Summary) {
    let (expected, round_count) = workload.search_alone();
    let (worker_count, duration) = (random.random_range(2..=7), 30 * SECOND);
    let mut faults = generate_faults(random, worker_count, duration);
    for _ in 0..random.random_range(1..4) {
        let time = duration.mul_f64(random.random());
        let (kind, host_count) = (
            random.random_range(0..3),
            random.random_range(1..worker_count),
        );
        for host in (0..worker_count).choose_multiple(random, host_count) {
            let extra_latency = SECOND.mul_f64(random.random_range(0.0..4.0));
            let (fault, downtime) = match kind {
                0 => (Fault::Terminate { host }, 25 * SECOND),
                1 => (
                    Fault::SlowDisk {
                        host,
                        extra_latency,
                    },
                    SECOND,
                ),
                _ => (create_crash(host), extra_latency),
            };
            let disk_fault =
                [None, Some(DiskFault::Wipe), Some(DiskFault::FlipBit)][random.random_range(0..3)];
            faults.extend([
                (time, fault),
                (time + downtime, create_start(host, disk_fault)),
            ]);
        }
    }
    let scenario = Scenario {
        seed: random.random(),
        unit_time: duration / (8 * round_count),
        faults,
        ..Scenario::new(worker_count, workload)
    };
    (scenario, expected)
}

#[test]
fn faults_and_damaged_copies_never_change_the_result() {
    let statistics = check_seeds(100, |seed, statistics| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let workload = EngineWorkload::generate(random).add_copies();
        let (scenario, expected) = generate_scenario(random, workload);
        World::run_scenario(scenario).assert_outcome(&expected, statistics);
    });
    statistics.assert_cases_occur(&["join", "rebuilding round", "stop round", "move round"]);
}

/// The others need a dropped batch as well, so only the tests of the engine have them.
#[test]
#[ignore = "takes minutes"]
fn each_planted_defect_of_the_model_is_caught() {
    for hook in [
        Hook::KeepStaleBatches,
        Hook::KeepCounters,
        Hook::CountReplays,
        Hook::SkipReplay,
        Hook::ForgetAbortedInserts,
        Hook::IgnoreRestoredLevels,
        Hook::SkipRollback,
    ] {
        let error = (0..200).find_map(|seed| {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut scenario, expected) = generate_scenario(random, create_counter_workload());
            scenario.planted_fault = Some(PlantedFault::Engine(hook));
            let result = World::run_scenario(scenario).check_outcome(&expected);
            result.err().map(|error| format!("seed {seed}: {error}"))
        });
        println!(
            "{hook:?}: {:.200}",
            error.unwrap_or_else(|| panic!("{hook:?} was not caught"))
        );
    }
}
