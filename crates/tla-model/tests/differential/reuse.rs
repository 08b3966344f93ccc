//! Random specifications whose search on sets reuses earlier work: the hints of another run, and the part of a closure
//! that was found before an interruption.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fleetcheck_tla_model::{PLANTED_FAULT, PlantedFault};

use crate::assignments::{generate_specification, is_different};
use crate::learning::Scenario;
use crate::{Coverage, load_specification};

const QUICK_SEEDS: Range<u64> = 0..40;
const MORE_SEEDS: Range<u64> = QUICK_SEEDS.end..600;

/// Returns the first seed on which a comparison fails, or else the coverage. Each specification is searched `run_count` times.
fn compare_seeds(seeds: Range<u64>, run_count: usize, scenario: Scenario) -> Result<Coverage, u64> {
    let mut coverage = Coverage {
        scenario: Arc::new(scenario),
        ..Coverage::default()
    };
    for seed in seeds {
        let (module, config) = generate_specification(seed);
        let specification = load_specification(&module, &config);
        if (0..run_count).any(|_| is_different(&specification, seed, &mut coverage)) {
            return Err(seed);
        }
    }
    println!("{coverage:?}");
    Ok(coverage)
}

/// The first run of a specification has the hints of another one with the same variables, and the second its own.
fn compare_with_hints(seeds: Range<u64>, scrambles_hints: bool) -> Result<Coverage, u64> {
    let directory = tempfile::tempdir().unwrap();
    let scenario = Scenario {
        hint_directory: Some(directory.path().to_owned()),
        scrambles_hints,
        ..Scenario::default()
    };
    compare_seeds(seeds, 2, scenario)
}

fn assert_hints_change_nothing(seeds: Range<u64>) {
    for scrambles_hints in [false, true] {
        let coverage = compare_with_hints(seeds.clone(), scrambles_hints).unwrap();
        let hinted_count = coverage.scenario.hinted_count.load(Relaxed);
        assert!(hinted_count > 2 * seeds.clone().count(), "{coverage:?}");
        assert!(
            coverage.exhaustive_count > seeds.clone().count(),
            "{coverage:?}"
        );
    }
}

fn assert_interruptions_change_nothing(seeds: Range<u64>) {
    let scenario = Scenario {
        interrupts_closures: true,
        ..Scenario::default()
    };
    let coverage = compare_seeds(seeds.clone(), 1, scenario).unwrap();
    let resumed_count = coverage.scenario.resumed_count.load(Relaxed);
    assert!(10 * resumed_count > seeds.count(), "{coverage:?}");
}

#[test]
fn own_foreign_and_scrambled_hints_change_no_step() {
    assert_hints_change_nothing(QUICK_SEEDS);
}

#[test]
fn a_resumed_closure_has_the_same_states() {
    assert_interruptions_change_nothing(QUICK_SEEDS);
}

#[test]
#[ignore = "takes a minute"]
fn many_hints_and_resumed_closures_change_nothing() {
    assert_hints_change_nothing(MORE_SEEDS);
    assert_interruptions_change_nothing(MORE_SEEDS);
}

#[test]
fn an_ignored_failure_on_a_hint_is_caught() {
    PLANTED_FAULT.set(Some(PlantedFault::IgnoredHiddenFailure));
    let result = compare_with_hints(QUICK_SEEDS, false);
    PLANTED_FAULT.set(None);
    assert!(result.is_err());
}
