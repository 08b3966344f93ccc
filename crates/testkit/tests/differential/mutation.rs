//! Seeded mutation fuzzing of whole runs and of schedule files.

use fleetcheck_job::{JobError, RunOptions, Schedule, replay_schedule};
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::mutation::mutate_text;
use fleetcheck_testkit::seeds::check_seeds;

use crate::product::run_product;

const MUTANTS_PER_SEED: u64 = 8;
const SCHEDULE_MUTANTS_PER_SEED: u64 = 200;

/// The depth bound keeps the search short, however a mutation enlarges the model.
fn create_bounded_options(max_depth: u32) -> RunOptions {
    RunOptions {
        max_depth: Some(max_depth),
        thread_count: Some(1),
        ..RunOptions::default()
    }
}

/// A counterexample that the interpreter does not confirm is an internal error too.
#[test]
fn a_mutated_model_is_refused_or_has_a_result() {
    let statistics = check_seeds(40, |seed, statistics| {
        let text = generate_model(seed, Profile::Full).text;
        for index in 0..MUTANTS_PER_SEED {
            let mutant = mutate_text(&text, seed * MUTANTS_PER_SEED + index);
            let mutant = String::from_utf8_lossy(&mutant);
            match run_product(&mutant, &create_bounded_options(2)) {
                Ok(result) => statistics.count_case(format!("{:?}", result.verdict)),
                Err(JobError::Invalid(_)) => statistics.count_case("Invalid"),
                Err(error) => panic!("{error}\n{mutant}"),
            }
        }
    });
    statistics.assert_cases_occur(&["Invalid", "Verified", "Violation"]);
}

#[test]
fn a_mutated_schedule_is_refused_or_has_an_outcome() {
    let statistics = check_seeds(20, |seed, statistics| {
        let text = generate_model(seed, Profile::Full).text;
        let violation = match run_product(&text, &create_bounded_options(8)) {
            Err(JobError::Invalid(message)) if message.contains("discards every start state") => {
                None
            }
            result => result.unwrap().violation,
        };
        let Some(original) = violation.and_then(|violation| violation.schedule) else {
            return;
        };
        for index in 0..SCHEDULE_MUTANTS_PER_SEED {
            let mutant = mutate_text(&original, seed * SCHEDULE_MUTANTS_PER_SEED + index);
            let Ok(schedule) = Schedule::parse_json(&mutant) else {
                statistics.count_case("Malformed");
                continue;
            };
            match replay_schedule("model.m", &text, &schedule, 100) {
                Ok(report) => statistics.count_case(format!("{:?}", report.outcome)),
                Err(JobError::Invalid(_)) => statistics.count_case("Invalid"),
                Err(error) => panic!("{error}\n{}", schedule.to_json()),
            }
        }
    });
    statistics.assert_cases_occur(&["Malformed", "NotApplicable", "Reproduced"]);
}
