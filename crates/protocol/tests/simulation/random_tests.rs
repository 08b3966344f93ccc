//! Random faults from a seed.

use std::time::Duration;

use fleetcheck_engine::Summary;
use fleetcheck_testkit::seeds::check_seeds;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::engine::EngineWorkload;
use crate::fault_generator::generate_faults;
use crate::process::Workload;
use crate::synthetic::SyntheticWorkload;
use crate::world::{Scenario, World};

/// Returns a scenario with a random grid, window size and faults. `unit_count` is the workload's
/// approximate work, which is scaled to take between 0.3 and 30 s.
fn generate_scenario(
    random: &mut ChaCha8Rng,
    worker_count: usize,
    workload: impl Workload + 'static,
    unit_count: u32,
) -> Scenario {
    let duration = Duration::from_millis(300).mul_f64(100f64.powf(random.random()));
    let mut scenario = Scenario {
        seed: random.random(),
        unit_time: duration * worker_count as u32 / unit_count,
        faults: generate_faults(random, worker_count, duration.mul_f64(1.2)),
        ..Scenario::new(worker_count, workload)
    };
    scenario.options.grid_dimensions = Some(random.random_range(1..=3));
    scenario.options.packet_bytes = random.random::<bool>().then(|| random.random_range(1..500));
    scenario
}

pub fn generate_synthetic_scenario(seed: u64) -> (Scenario, SyntheticWorkload) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let workload = SyntheticWorkload {
        skewed_chunk_count: random.random_range(0..30),
        batch_bytes: random.random_range(8..200),
        is_stealing_enabled: random.random(),
        ..SyntheticWorkload::new(20, 100)
    };
    let worker_count = random.random_range(1..=20);
    (
        generate_scenario(random, worker_count, workload, 2000),
        workload,
    )
}

/// Returns a scenario with the real engine, and the summary of a search on one thread.
pub fn generate_engine_scenario(seed: u64) -> (Scenario, Summary) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let workload = EngineWorkload::generate(random);
    let (expected, round_count) = workload.search_alone();
    let worker_count = random.random_range(1..=9);
    (
        generate_scenario(
            random,
            worker_count,
            workload,
            2 * round_count * worker_count as u32,
        ),
        expected,
    )
}

const EXPECTED_CASES: &[&str] = &[
    "connection closed",
    "heartbeat timeout",
    "link to another worker failed",
    "join",
    "adopted epoch",
    "stolen chunk",
];

#[test]
fn faults_never_lose_or_duplicate_a_batch() {
    let statistics = check_seeds(500, |seed, statistics| {
        let (scenario, workload) = generate_synthetic_scenario(seed);
        World::run_scenario(scenario).assert_outcome(&workload.compute_summary(), statistics);
    });
    statistics.assert_cases_occur(EXPECTED_CASES);
}

#[test]
fn faults_never_change_the_result_of_the_engine() {
    let statistics = check_seeds(300, |seed, statistics| {
        let (scenario, expected) = generate_engine_scenario(seed);
        World::run_scenario(scenario).assert_outcome(&expected, statistics);
        statistics.count_case(if expected.counterexample.is_some() {
            "violation"
        } else {
            "verified"
        });
    });
    statistics.assert_cases_occur(EXPECTED_CASES);
    statistics.assert_cases_occur(&["violation", "verified"]);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        let [first, second] =
            [(); 2].map(|()| World::run_scenario(generate_engine_scenario(seed).0));
        assert_eq!(
            (first.now, first.scheduler_events),
            (second.now, second.scheduler_events),
            "seed {seed}"
        );
    }
}
