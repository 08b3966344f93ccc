//! Routing, flow control and stealing, without faults.

use std::time::Duration;

use fleetcheck_job::RunSpec;

use crate::engine::EngineWorkload;
use crate::synthetic::SyntheticWorkload;
use crate::world::{Scenario, World};

fn run_without_faults(scenario: Scenario, workload: SyntheticWorkload) -> World {
    let world = World::run_scenario(scenario);
    world.check_outcome(&workload.compute_summary()).unwrap();
    assert_eq!(world.count_epochs(), 1);
    world
}

#[test]
fn windows_bound_the_bytes_in_transit_without_deadlock() {
    let workload = SyntheticWorkload {
        batch_bytes: 100,
        ..SyntheticWorkload::new(3, 4000)
    };
    for worker_count in [1, 2, 3, 5, 7, 13, 29] {
        for dimensions in 1..=4 {
            let mut scenario = Scenario::new(worker_count, workload);
            scenario.options.grid_dimensions = Some(dimensions);
            scenario.options.packet_bytes = Some(200);
            let world = run_without_faults(scenario, workload);
            // Four packets per window, and the last packet may start just below the limit.
            assert!(
                world.network.max_channel_bytes <= 5 * 200 + 100,
                "{worker_count} workers, {dimensions} dimensions"
            );
        }
    }
}

#[test]
fn stealing_shortens_a_run_with_a_skewed_frontier() {
    let [without_stealing, with_stealing] = [false, true].map(|is_stealing_enabled| {
        let workload = SyntheticWorkload {
            skewed_chunk_count: 320,
            is_stealing_enabled,
            ..SyntheticWorkload::new(10, 400)
        };
        let scenario = Scenario {
            unit_time: Duration::from_millis(5),
            ..Scenario::new(8, workload)
        };
        run_without_faults(scenario, workload)
    });
    println!(
        "{:?} without stealing, {:?} with it",
        without_stealing.now, with_stealing.now
    );
    assert_eq!(
        without_stealing.sum_metric(|metrics| metrics.stolen_chunk_count),
        0
    );
    assert!(with_stealing.sum_metric(|metrics| metrics.stolen_chunk_count) > 2000);
    assert!(4 * with_stealing.now < without_stealing.now);
}

/// Returns the messages that each worker sends per round, and those of the leader in the whole run.
fn measure_messages(worker_count: usize, dimensions: Option<u8>, level_count: u64) -> (f64, u64) {
    let workload = SyntheticWorkload::new(level_count, 4 * worker_count as u64);
    let mut scenario = Scenario::new(worker_count, workload);
    scenario.options.grid_dimensions = dimensions;
    let world = run_without_faults(scenario, workload);
    let message_count = world.sum_metric(|metrics| metrics.sent_message_count);
    (
        message_count as f64 / (worker_count as u64 * (level_count + 1)) as f64,
        world.leader_message_count,
    )
}

#[test]
fn a_small_round_takes_one_message_per_link_and_none_of_the_leader() {
    for (dimensions, link_count) in [(1, 63.0), (2, 14.0), (3, 9.0)] {
        let (per_round, leader_message_count) = measure_messages(64, Some(dimensions), 4);
        assert_eq!(per_round, link_count);
        // Start-up, and a heartbeat with its acknowledgment in each interval.
        assert!(
            leader_message_count <= 6 * 64 + 10,
            "{leader_message_count}"
        );
    }
}

#[test]
fn messages_per_worker_grow_with_the_cube_root_of_the_worker_count() {
    for worker_count in [1000, 10_000] {
        let (per_round, leader_message_count) = measure_messages(worker_count, None, 1);
        println!(
            "{worker_count} workers: {per_round:.1} messages per worker and round, {leader_message_count} of the leader"
        );
        assert!(per_round < 3.0 * (worker_count as f64).cbrt());
    }
}

/// tlaplus/tlaplus commit 65bcb92a3: worker ids from 128 up were misread in traces.
#[test]
fn a_counterexample_on_600_workers_equals_that_of_one_thread() {
    let mut spec = RunSpec::new("model.m", include_str!("../../../../models/outbox.m"));
    let constants = [("UPDATE_COUNT", "1"), ("DEDUPLICATE", "false")];
    (spec.constants).extend(constants.map(|(name, value)| (name.into(), value.into())));
    spec.options.thread_count = Some(1);
    spec.options.full_width = true;
    spec.options.tuning.space = Some(fleetcheck_engine::Space::Flat);
    let workload = EngineWorkload::new(&spec);
    let (expected, _) = workload.search_alone();
    assert!(expected.counterexample.is_some());
    let world = World::run_scenario(Scenario::new(600, workload));
    world.check_outcome(&expected).unwrap();
}
