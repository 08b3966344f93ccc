//! Token workers that come and go.

use std::rc::Rc;
use std::time::Duration;

use fleetcheck_protocol::ClusterOptions;
use fleetcheck_protocol::message::Outcome;
use fleetcheck_protocol::status::{EventKind, EvictionCause, LiveStatus};
use fleetcheck_testkit::seeds::check_seeds;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::engine::EngineWorkload;
use crate::fault_generator::generate_faults;
use crate::faults::Fault;
use crate::synthetic::SyntheticWorkload;
use crate::world::{OtherRun, Scenario, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a scenario of `worker_count` token workers, of which a random one is replaced after each
/// `interval`. A third of them vanish without closing their connections. A chunk takes 1 s.
fn create_turnover(
    worker_count: usize,
    interval: Duration,
    workload: SyntheticWorkload,
) -> Scenario {
    let mut scenario = Scenario {
        token_worker_count: worker_count,
        unit_time: SECOND,
        ..Scenario::new(worker_count, workload)
    };
    scenario.options.min_workers = 0;
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let times = (1..).map(|index| interval * index);
    for time in times.take_while(|&time| time < scenario.deadline) {
        let (host, is_power_loss) = (
            random.random_range(0..worker_count),
            random.random_ratio(1, 3),
        );
        let disk_fault = None;
        scenario.faults.extend([
            (
                time,
                Fault::Crash {
                    host,
                    is_power_loss,
                },
            ),
            (time + SECOND, Fault::Start { host, disk_fault }),
        ]);
    }
    scenario
}

fn get_status(world: &mut World) -> LiveStatus {
    let now = world.read_clock(world.find_leader_host(world.term));
    world.leaders[&world.term].scheduler.get_status(now, None)
}

fn count_events(world: &World, is_selected: impl Fn(&EventKind) -> bool) -> usize {
    let events = world.scheduler_events.iter();
    events.filter(|(_, event)| is_selected(&event.kind)).count()
}

/// No epoch on all of them would last for one level.
#[test]
fn a_run_ends_among_2000_workers_of_which_five_are_replaced_per_second() {
    let workload = SyntheticWorkload::new(200, 200);
    let run = OtherRun {
        submitted_at: 60 * SECOND,
        submitter: "first",
        options: ClusterOptions::default(),
        workload: Rc::new(workload),
    };
    let mut world = World::run_scenario(Scenario {
        other_runs: vec![run],
        unit_time: SECOND / 10,
        deadline: 60 * SECOND,
        ..create_turnover(2000, SECOND / 5, SyntheticWorkload::new(1, 1))
    });
    while world
        .runs
        .get(&2)
        .is_none_or(|it| it.saved_outcome.is_none())
    {
        assert!(world.now < 600 * SECOND, "the run makes no progress");
        let previous_count = world.leader_message_count;
        world.run_until(world.now + 30 * SECOND);
        let status = get_status(&mut world);
        assert!(status.workers.len() < 2050 && status.events.len() <= 1000);
        assert!(world.leader_message_count - previous_count < 30 * 1200);
        assert!((30..100).contains(&world.runs[&2].record.members.len()));
    }
    assert_eq!(world.check_run(2, &workload.compute_summary()), Ok(()));
}

/// A level takes longer than the interval between losses, and each restart has a new id.
#[test]
fn token_workers_in_a_crash_loop_do_not_starve_a_run() {
    for (looping_count, lifetime) in [(4, 2 * SECOND), (2, 3 * SECOND), (4, 8 * SECOND)] {
        let (workload, worker_count) = (SyntheticWorkload::new(10, 24), 2 + looping_count);
        let mut scenario = Scenario {
            token_worker_count: worker_count,
            unit_time: SECOND,
            deadline: 240 * SECOND,
            ..Scenario::new(worker_count, workload)
        };
        let times = (1..).map(|index| SECOND + lifetime * index / looping_count as u32);
        let times = times.take_while(|&time| time < 240 * SECOND);
        for (time, host) in times.zip((2..worker_count).cycle()) {
            let (is_power_loss, disk_fault) = (false, None);
            let crash = Fault::Crash {
                host,
                is_power_loss,
            };
            (scenario.faults).extend([(time, crash), (time, Fault::Start { host, disk_fault })]);
        }
        let world = World::run_scenario(scenario);
        assert_eq!(world.check_outcome(&workload.compute_summary()), Ok(()));
        let eviction_count = world.list_evictions().len();
        assert!(eviction_count <= 3 * looping_count, "{eviction_count}");
    }
}

#[test]
fn a_run_that_fits_no_allocation_ends_despite_constant_turnover() {
    let workload = SyntheticWorkload {
        min_member_count: 100,
        ..SyntheticWorkload::new(10, 100)
    };
    let world = World::run_scenario(create_turnover(40, 5 * SECOND, workload));
    let outcome = &world.runs[&1].saved_outcome;
    assert!(
        matches!(outcome, Some(Outcome::Exhausted(_))),
        "{outcome:?}"
    );
    let retry_count = count_events(&world, |kind| matches!(kind, EventKind::RunRepeated { .. }));
    assert!(retry_count <= 4, "{retry_count}");
}

#[test]
fn a_run_does_not_wait_for_a_minimum_of_workers_that_turnover_never_reaches() {
    let workload = SyntheticWorkload::new(5, 10);
    let mut scenario = create_turnover(20, 2 * SECOND, workload);
    scenario.options.min_workers = 5000;
    let world = World::run_scenario(scenario);
    assert!(world.list_epoch_times()[0] < 90 * SECOND);
}

#[test]
fn failure_detection_is_fast_again_after_most_workers_have_left() {
    let crashes = (10..2000).map(|host| {
        let is_power_loss = false;
        (
            10 * SECOND,
            Fault::Crash {
                host,
                is_power_loss,
            },
        )
    });
    let (host, duration) = (3, 3600 * SECOND);
    let pause = (30 * SECOND, Fault::Pause { host, duration });
    let mut scenario = Scenario {
        token_worker_count: 2000,
        unit_time: SECOND,
        faults: crashes.chain([pause]).collect(),
        ..Scenario::new(2000, SyntheticWorkload::new(60, 10))
    };
    scenario.options.min_workers = 0;
    let mut world = World::run_scenario(scenario);
    let timeouts = world.scheduler_events.iter().filter(|(_, event)| {
        matches!(
            event.kind,
            EventKind::WorkerEvicted {
                cause: EvictionCause::HeartbeatTimeout,
                ..
            }
        )
    });
    assert_eq!(
        Vec::from_iter(timeouts.map(|(time, _)| time.as_secs())),
        [31]
    );
    assert_eq!(get_status(&mut world).workers.len(), 9);
}

/// Their heartbeats are 4 s apart, so some member has always been silent for seconds.
#[test]
fn a_loss_among_2000_workers_delays_the_next_epoch_by_under_a_second() {
    let starts = (0..2000).flat_map(|host| {
        let (time, is_power_loss, disk_fault) = (SECOND * host as u32 / 500, false, None);
        [
            (
                time,
                Fault::Crash {
                    host,
                    is_power_loss,
                },
            ),
            (time, Fault::Start { host, disk_fault }),
        ]
    });
    let (host, is_power_loss) = (1000, false);
    let crash = (
        30 * SECOND,
        Fault::Crash {
            host,
            is_power_loss,
        },
    );
    let world = World::run_scenario(Scenario {
        token_worker_count: 2000,
        unit_time: 20 * SECOND,
        deadline: 31 * SECOND,
        faults: starts.chain([crash]).collect(),
        ..Scenario::new(2000, SyntheticWorkload::new(9, 2000))
    });
    assert!(world.list_epoch_times().last() > Some(&(30 * SECOND)));
}

#[test]
fn a_terminated_worker_hands_over_unless_it_is_the_only_member() {
    for (worker_count, expected_evictions) in [(4, &[][..]), (1, &[EvictionCause::Shutdown])] {
        let (workload, host, disk_fault) = (SyntheticWorkload::new(40, 4), 0, None);
        let world = World::run_scenario(Scenario {
            token_worker_count: worker_count,
            unit_time: SECOND,
            faults: vec![
                (10 * SECOND, Fault::Terminate { host }),
                (20 * SECOND, Fault::Start { host, disk_fault }),
            ],
            ..Scenario::new(worker_count, workload)
        });
        assert_eq!(world.check_outcome(&workload.compute_summary()), Ok(()));
        let causes = world.list_evictions().into_iter().map(|(_, cause)| cause);
        assert_eq!(Vec::from_iter(causes), expected_evictions);
        assert!(
            world.processes[host]
                .as_ref()
                .is_some_and(|it| !it.is_leaving)
        );
    }
}

/// Each restart has another id, and may have the files of its predecessor or of another worker.
#[test]
fn faults_of_token_workers_change_no_result() {
    let statistics = check_seeds(100, |seed, statistics| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let worker_count = random.random_range(2..=9);
        let workload = EngineWorkload::generate(random);
        let (expected, unit_count) = workload.search_alone();
        let mut faults = generate_faults(random, worker_count, 15 * SECOND);
        let (time, host) = (SECOND * random.random_range(0..15), worker_count - 1);
        let disk_fault = None;
        faults.extend([
            (time, Fault::Terminate { host }),
            (time + 20 * SECOND, Fault::Start { host, disk_fault }),
        ]);
        let world = World::run_scenario(Scenario {
            seed,
            token_worker_count: random.random_range(1..=worker_count),
            unit_time: 20 * SECOND * worker_count as u32 / unit_count.max(1),
            faults,
            ..Scenario::new(worker_count, workload)
        });
        world.assert_outcome(&expected, statistics);
    });
    statistics.assert_cases_occur(&["join", "adopted epoch", "connection closed", "shut down"]);
}
