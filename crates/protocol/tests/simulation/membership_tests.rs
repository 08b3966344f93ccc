//! A run changes its members only if that pays, and waits for those that it needs.

use std::time::Duration;

use fleetcheck_protocol::message::Outcome;

use crate::faults::Fault;
use crate::synthetic::SyntheticWorkload;
use crate::world::{Scenario, World};

const SECOND: Duration = Duration::from_secs(1);

/// A chunk takes 10 ms. The faults are at the given seconds.
fn run_workload(
    worker_count: usize,
    workload: SyntheticWorkload,
    faults: impl IntoIterator<Item = (u32, Fault)>,
) -> World {
    let faults = faults
        .into_iter()
        .map(|(time, fault)| (SECOND * time, fault));
    World::run_scenario(Scenario {
        unit_time: SECOND / 100,
        faults: faults.collect(),
        ..Scenario::new(worker_count, workload)
    })
}

fn create_crash(host: usize) -> Fault {
    Fault::Crash {
        host,
        is_power_loss: true,
    }
}

/// Unlike a crashed host, it resets no connection.
fn create_silent_loss(host: usize) -> Fault {
    Fault::Pause {
        host,
        duration: 3600 * SECOND,
    }
}

fn create_start(host: usize) -> Fault {
    Fault::Start {
        host,
        disk_fault: None,
    }
}

fn create_slowdown(extra_compute_factor: u32) -> Fault {
    Fault::Slow {
        host: 4,
        extra_compute_factor,
        extra_latency: Duration::ZERO,
    }
}

/// Returns a minute of work for `worker_count` workers, in levels of `level_seconds`.
fn create_workload(worker_count: u64, level_seconds: f64) -> SyntheticWorkload {
    let chunks_per_level = (100.0 * level_seconds) as u64 * worker_count;
    SyntheticWorkload {
        has_forecast: true,
        ..SyntheticWorkload::new((60.0 / level_seconds) as u64, chunks_per_level)
    }
}

#[test]
fn a_run_that_lost_its_memory_waits_for_the_workers() {
    let workload = SyntheticWorkload {
        min_member_count: 6,
        ..create_workload(6, 0.5)
    };
    let crashes = || [(10, create_crash(0)), (10, create_crash(3))].into_iter();
    let starts = [(40, create_start(0)), (100, create_start(3))];
    let pauses = [0, 3].map(|host| {
        (
            10,
            Fault::Pause {
                host,
                duration: 12 * SECOND,
            },
        )
    });
    let leader_crash = (
        10,
        Fault::CrashLeader {
            election_time: 2 * SECOND,
        },
    );
    let fault_lists: [Vec<_>; 3] = [
        crashes().chain(starts.clone()).collect(),
        crashes().chain(starts).chain([leader_crash]).collect(),
        pauses.into(),
    ];
    for faults in fault_lists {
        let world = run_workload(6, workload, faults);
        assert_eq!(world.check_outcome(&workload.compute_summary()), Ok(()));
        assert!(world.now < 170 * SECOND, "{:?}", world.now);
    }
}

#[test]
fn a_run_without_enough_memory_ends_once_its_lost_worker_is_removed() {
    let workload = SyntheticWorkload {
        min_member_count: 6,
        ..create_workload(6, 0.5)
    };
    let mut world = run_workload(6, workload, [(10, create_crash(0))]);
    assert_eq!(world.runs[&1].saved_outcome, None);
    for leader in world.leaders.values_mut() {
        leader
            .scheduler
            .set_nodes((1..6).collect(), Default::default());
    }
    world.run_until(world.now + SECOND * 20);
    assert!(matches!(
        world.runs[&1].saved_outcome,
        Some(Outcome::Exhausted(_))
    ));
}

#[test]
fn a_run_without_enough_memory_ends_only_after_it_has_had_every_worker() {
    let outage = vec![(10, create_crash(0)), (1000, create_start(0))];
    for (min_member_count, faults, expected_seconds) in [
        (7, vec![], 0..5),
        (
            7,
            vec![(0, create_crash(0)), (1000, create_start(0))],
            1000..1010,
        ),
        (6, outage, 1000..1070),
    ] {
        let workload = SyntheticWorkload {
            min_member_count,
            ..create_workload(6, 0.5)
        };
        let world = run_workload(6, workload, faults);
        match min_member_count {
            6 => assert_eq!(world.check_outcome(&workload.compute_summary()), Ok(())),
            _ => assert!(matches!(
                world.runs[&1].saved_outcome,
                Some(Outcome::Exhausted(_))
            )),
        }
        assert!(
            expected_seconds.contains(&world.now.as_secs()),
            "{:?}",
            world.now
        );
    }
}

#[test]
fn a_worker_that_returns_joins_only_if_it_adds_more_than_it_costs() {
    for (worker_count, memory_bytes, return_time, is_admitted) in [
        (6, 0, 20, true),
        (6, 0, 77, false),
        (60, 0, 20, true),
        (60, 0, 62, false),
        (60, 1, 62, true),
    ] {
        let workload = SyntheticWorkload {
            memory_bytes,
            ..create_workload(worker_count as u64, 1.0)
        };
        let faults = [(5, create_crash(2)), (return_time, create_start(2))];
        let world = run_workload(worker_count, workload, faults);
        assert_eq!(world.check_outcome(&workload.compute_summary()), Ok(()));
        assert!(world.now > SECOND * (return_time + 3));
        let member_count = world.runs[&1].record.members.len();
        assert_eq!(
            member_count == worker_count,
            is_admitted,
            "{worker_count} workers, return_time {return_time}, end {:?}",
            world.now
        );
    }
}

#[test]
fn workers_that_fall_silent_together_cost_one_epoch() {
    // Restarts give the heartbeats different phases.
    let restarts = [
        (SECOND * 11 / 10, 1),
        (SECOND * 13 / 10, 2),
        (SECOND * 15 / 10, 3),
    ];
    let restarts = (restarts.into_iter())
        .flat_map(|(time, host)| [(time, create_crash(host)), (time, create_start(host))]);
    let world = World::run_scenario(Scenario {
        unit_time: SECOND / 100,
        faults: restarts
            .chain([1, 2, 3].map(|host| (20 * SECOND, create_silent_loss(host))))
            .collect(),
        ..Scenario::new(9, create_workload(9, 0.1))
    });
    let mut epoch_times = world.list_epoch_times();
    epoch_times.retain(|&time| time > 20 * SECOND);
    assert_eq!((epoch_times.len(), world.list_evictions().len()), (1, 6));
}

#[test]
fn stalls_of_some_seconds_evict_nobody() {
    let stalls = (0..3).flat_map(|index| {
        [
            (5 + 20 * index, create_slowdown(19)),
            (8 + 20 * index, create_slowdown(0)),
        ]
    });
    let world = run_workload(40, create_workload(40, 0.05), stalls);
    assert_eq!(world.count_epochs(), 1);
}

#[test]
fn a_worker_that_is_late_in_one_long_level_is_not_evicted() {
    let faults = [(25, create_slowdown(1)), (35, create_slowdown(0))];
    let world = run_workload(12, create_workload(12, 10.0), faults);
    assert_eq!(world.count_epochs(), 1);
}

#[test]
fn a_slow_worker_is_evicted_only_while_enough_work_remains() {
    for (slowdown_time, eviction_count) in [(5, 1), (64, 0)] {
        let world = run_workload(
            12,
            create_workload(12, 0.1),
            [(slowdown_time, create_slowdown(2))],
        );
        assert!(
            world.runs[&1].ended_at > SECOND * slowdown_time,
            "the run ended before the slowdown"
        );
        assert_eq!(world.list_evictions().len(), eviction_count);
    }
}

#[test]
fn a_silent_loss_among_600_workers_costs_about_two_seconds() {
    let world = run_workload(
        600,
        SyntheticWorkload::new(12, 60_000),
        [(5, create_silent_loss(77))],
    );
    assert_eq!(world.list_evictions().len(), 1);
    assert!(world.list_epoch_times()[1] < 7 * SECOND + SECOND / 2);
}
