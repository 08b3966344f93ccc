//! Shows that the checks of the randomized tests fail when a bug is planted.

use crate::faults::PlantedFault;
use crate::random_tests::generate_synthetic_scenario;
use crate::world::{Scenario, World};

/// Returns the errors of the first seeds that fail with `fault` planted.
fn collect_errors(fault: PlantedFault) -> Vec<String> {
    let errors = (0..200).filter_map(|seed| {
        let (scenario, workload) = generate_synthetic_scenario(seed);
        let world = World::run_scenario(Scenario {
            planted_fault: Some(fault),
            ..scenario
        });
        world.check_outcome(&workload.compute_summary()).err()
    });
    let errors: Vec<_> = errors.take(3).collect();
    assert!(!errors.is_empty(), "{fault:?} was not caught");
    errors
}

#[test]
fn accepting_a_stale_epoch_is_caught() {
    collect_errors(PlantedFault::AcceptStaleEpoch);
}

#[test]
fn reporting_before_the_commit_is_caught() {
    assert!(collect_errors(PlantedFault::ReportBeforeCommit)[0].contains("the log lacks"));
}
