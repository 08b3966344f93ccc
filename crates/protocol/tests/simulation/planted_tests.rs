//! Shows that the checks of the randomized tests fail when a bug is planted.

use fleetcheck_engine::Hook;

use crate::faults::PlantedFault;
use crate::random_tests::generate_engine_scenario;
use crate::world::{Scenario, World};

/// Returns the error of the first seed that fails with `fault` planted.
fn find_first_error(fault: PlantedFault) -> String {
    let error = (0..300).find_map(|seed| {
        let (scenario, expected) = generate_engine_scenario(seed);
        let world = World::run_scenario(Scenario {
            planted_fault: Some(fault),
            ..scenario
        });
        world.check_outcome(&expected).err()
    });
    let error = error.unwrap_or_else(|| panic!("{fault:?} was not caught"));
    println!("{fault:?}: {error}");
    error
}

#[test]
fn the_ledger_catches_a_dropped_stolen_chunk() {
    assert!(find_first_error(PlantedFault::DropStolenChunk).contains("Internal"));
}

#[test]
fn the_ledger_catches_the_inserts_of_an_aborted_level() {
    assert!(find_first_error(PlantedFault::Engine(Hook::SkipRollback)).contains("Internal"));
}

#[test]
fn accepting_a_stale_epoch_is_caught() {
    assert!(find_first_error(PlantedFault::AcceptStaleEpoch).contains("Internal"));
}

#[test]
fn reporting_before_the_commit_is_caught() {
    assert!(find_first_error(PlantedFault::ReportBeforeCommit).contains("the log lacks"));
}
