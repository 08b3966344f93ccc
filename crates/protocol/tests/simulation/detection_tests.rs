//! Whom the leader evicts, and when.

use std::time::Duration;

use fleetcheck_protocol::status::{EventKind, EvictionCause};

use crate::faults::{Fault, create_partitions};
use crate::synthetic::SyntheticWorkload;
use crate::world::{COORDINATOR_COUNT, Scenario, World};

const SECOND: Duration = Duration::from_secs(1);

/// Runs about a minute of work on `worker_count` workers, with faults at the given seconds.
fn run_with_faults(worker_count: usize, faults: impl IntoIterator<Item = (u32, Fault)>) -> World {
    let faults = faults.into_iter();
    run_with_timed_faults(
        worker_count,
        faults.map(|(time, fault)| (SECOND * time, fault)),
    )
}

fn run_with_timed_faults(
    worker_count: usize,
    faults: impl IntoIterator<Item = (Duration, Fault)>,
) -> World {
    let workload = SyntheticWorkload::new(200, 3 * worker_count as u64);
    let faults = faults.into_iter().collect();
    let world = World::run_scenario(Scenario {
        unit_time: SECOND / 10,
        faults,
        ..Scenario::new(worker_count, workload)
    });
    world.check_outcome(&workload.compute_summary()).unwrap();
    world
}

fn find_second_epoch_time(world: &World) -> Duration {
    let mut epochs = world
        .scheduler_events
        .iter()
        .filter(|(_, event)| matches!(event.kind, EventKind::EpochStarted { .. }));
    epochs.nth(1).expect("a second epoch started").0
}

#[test]
fn simultaneous_crashes_cost_one_epoch_and_no_timeout() {
    let world = run_with_faults(
        24,
        (0..8).map(|index| {
            (
                10,
                Fault::Crash {
                    host: 3 * index,
                    is_power_loss: false,
                },
            )
        }),
    );
    assert_eq!(
        (world.count_epochs(), world.runs[&1].record.members.len()),
        (2, 16)
    );
    assert!(find_second_epoch_time(&world) < SECOND * 41 / 4);
}

#[test]
fn a_paused_worker_is_evicted_and_rejoins() {
    let world = run_with_faults(
        6,
        [(
            10,
            Fault::Pause {
                host: 0,
                duration: 20 * SECOND,
            },
        )],
    );
    assert_eq!(
        world.list_evictions(),
        [(0, EvictionCause::HeartbeatTimeout)]
    );
    assert!(find_second_epoch_time(&world) < SECOND * 117 / 10);
    assert_eq!(
        (world.count_epochs(), world.runs[&1].record.members.len()),
        (3, 6)
    );
}

#[test]
fn a_worker_that_stalls_repeatedly_is_suspected_once() {
    let (host, duration) = (2, 2 * SECOND);
    let pauses = (1..6).map(|index| (10 * index, Fault::Pause { host, duration }));
    let world = run_with_faults(6, pauses);
    assert_eq!(
        world.list_evictions(),
        [(2, EvictionCause::HeartbeatTimeout)]
    );
    assert_eq!(
        (world.count_epochs(), world.runs[&1].record.members.len()),
        (3, 6)
    );
}

#[test]
fn a_leader_whose_links_stall_suspects_nobody() {
    let partitions = create_partitions((0..6).collect(), (6..6 + COORDINATOR_COUNT).collect());
    let faults = (partitions.into_iter())
        .flat_map(|it| [(10, Fault::Partition(it.clone())), (12, Fault::Heal(it))]);
    assert_eq!(run_with_faults(6, faults).count_epochs(), 1);
}

#[test]
fn a_pause_of_every_host_evicts_nobody() {
    let pauses = (0..6 + COORDINATOR_COUNT).map(|host| {
        (
            10,
            Fault::Pause {
                host,
                duration: 30 * SECOND,
            },
        )
    });
    assert_eq!(run_with_faults(6, pauses).count_epochs(), 1);
}

#[test]
fn the_next_epoch_waits_briefly_when_most_members_are_gone() {
    let world = run_with_faults(
        6,
        (0..4).map(|host| {
            (
                10,
                Fault::Pause {
                    host,
                    duration: 8 * SECOND,
                },
            )
        }),
    );
    assert_eq!(world.list_evictions().len(), 4);
    assert!(find_second_epoch_time(&world) >= 18 * SECOND);
    assert_eq!(world.runs[&1].record.members.len(), 6);
}

#[test]
fn a_partition_between_workers_evicts_the_minority() {
    for worker_count in [6, 36] {
        for direction_count in 1..=2 {
            let boundary = worker_count / 3;
            let partitions =
                create_partitions((0..boundary).collect(), (boundary..worker_count).collect());
            let faults = partitions
                .into_iter()
                .take(direction_count)
                .map(|partition| (10, Fault::Partition(partition)));
            let world = run_with_faults(worker_count, faults);
            let mut members = world.runs[&1].record.members.clone();
            members.sort_unstable();
            assert_eq!(
                members,
                Vec::from_iter(boundary as u64..worker_count as u64)
            );
        }
    }
}

#[test]
fn a_link_that_closes_once_evicts_nobody() {
    let world = run_with_faults(
        6,
        [(
            10,
            Fault::ResetLink {
                host: 2,
                is_silent: false,
            },
        )],
    );
    assert_eq!((world.count_epochs(), world.list_evictions()), (2, vec![]));
}

/// Member 0 learns of the reset only after the leader has received its next ledger update.
#[test]
fn a_lost_ledger_update_closes_the_session() {
    let [outgoing, incoming] = create_partitions([0].into(), (6..6 + COORDINATOR_COUNT).collect());
    // The leader would suspect a member that is silent for longer.
    let faults = [
        (10_000, Fault::Partition(outgoing.clone())),
        (10_000, Fault::Partition(incoming.clone())),
        (10_550, Fault::ResetSession { host: 0 }),
        (10_600, Fault::Heal(outgoing)),
        (11_200, Fault::Heal(incoming)),
    ];
    let faults = faults.map(|(time, fault)| (Duration::from_millis(time), fault));
    let world = run_with_timed_faults(6, faults);
    assert_eq!(
        world.list_evictions(),
        [(0, EvictionCause::ConnectionClosed)]
    );
    // Before the member learns of the reset, only the gap in its ledger can close the session.
    assert!(find_second_epoch_time(&world) < Duration::from_millis(11_200));
}

#[test]
fn a_worker_that_keeps_restarting_is_excluded() {
    let restarts = (1..100).flat_map(|index| {
        [
            Fault::Crash {
                host: 1,
                is_power_loss: false,
            },
            Fault::Start {
                host: 1,
                disk_fault: None,
            },
        ]
        .map(|fault| (3 * index, fault))
    });
    let world = run_with_faults(6, restarts);
    assert!(world.count_epochs() <= 5, "{:?}", world.scheduler_events);
}

#[test]
fn a_very_slow_worker_is_evicted() {
    for (extra_compute_factor, extra_latency) in [(50, Duration::ZERO), (0, 2 * SECOND)] {
        let world = run_with_faults(
            6,
            [(
                10,
                Fault::Slow {
                    host: 4,
                    extra_compute_factor,
                    extra_latency,
                },
            )],
        );
        // The onset of the latency looks like silence.
        let first_cause = match extra_latency.is_zero() {
            true => EvictionCause::Straggler,
            false => EvictionCause::HeartbeatTimeout,
        };
        let evictions = world.list_evictions();
        assert_eq!(evictions[0], (4, first_cause));
        assert!(evictions.len() > 1, "it was not evicted after its backoff");
        let expected = vec![(4, EvictionCause::Straggler); evictions.len() - 1];
        assert_eq!(evictions[1..], expected);
    }
}

#[test]
fn one_slow_worker_costs_little_and_no_other_is_evicted() {
    let latency = Duration::from_millis(100);
    for (worker_count, is_stealing_enabled) in [(6, false), (6, true), (40, false), (40, true)] {
        let workload = SyntheticWorkload {
            is_stealing_enabled,
            ..SyntheticWorkload::new(600, 5 * worker_count as u64)
        };
        let run_scenario = |extra_compute_factor, extra_latency| {
            let fault = Fault::Slow {
                host: 4,
                extra_compute_factor,
                extra_latency,
            };
            World::run_scenario(Scenario {
                unit_time: SECOND / 100,
                faults: vec![(SECOND, fault)],
                ..Scenario::new(worker_count, workload)
            })
        };
        let healthy = run_scenario(0, Duration::ZERO);
        assert_eq!(healthy.list_evictions(), []);
        for (factor, latency) in [
            (19, Duration::ZERO),
            (9, Duration::ZERO),
            (3, Duration::ZERO),
            (1, Duration::ZERO),
            (0, latency),
        ] {
            let world = run_scenario(factor, latency);
            world.check_outcome(&workload.compute_summary()).unwrap();
            let case = format!(
                "{worker_count} {is_stealing_enabled} {factor}: {:?} instead of {:?}",
                world.now, healthy.now
            );
            assert!(
                world.list_evictions().iter().all(|&(node, _)| node == 4),
                "{case}"
            );
            assert!(world.now <= healthy.now.mul_f64(1.5) + 5 * SECOND, "{case}");
        }
    }
}

#[test]
fn a_worker_that_computes_alone_for_minutes_is_not_evicted() {
    let workload = SyntheticWorkload {
        skewed_chunk_count: 300,
        ..SyntheticWorkload::new(1, 300)
    };
    let world = World::run_scenario(Scenario {
        unit_time: SECOND,
        ..Scenario::new(6, workload)
    });
    world.check_outcome(&workload.compute_summary()).unwrap();
    assert_eq!(world.count_epochs(), 1);
}

#[test]
fn a_new_leader_continues_the_epoch() {
    let faults = [
        (
            10,
            Fault::CrashLeader {
                election_time: 8 * SECOND,
            },
        ),
        (
            30,
            Fault::PauseLeader {
                duration: 10 * SECOND,
            },
        ),
    ];
    let mut world = run_with_faults(6, faults);
    let adoptions = world
        .scheduler_events
        .iter()
        .filter(|(_, event)| matches!(event.kind, EventKind::EpochAdopted { .. }));
    assert_eq!(
        (adoptions.count(), world.runs[&1].record.epoch >> 32),
        (2, 1)
    );
    let now = world.read_clock(world.find_leader_host(world.term));
    let status = world.leaders[&world.term].scheduler.get_status(now, None);
    assert!(status.run.unwrap().elapsed.abs_diff(world.now) < SECOND);
}
