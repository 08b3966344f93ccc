//! Runs each target on seeded mutations of its valid inputs, without coverage feedback.

use fleetcheck_fuzz::{
    BATCH, BLOCK, CHECKPOINT, FRAMES, FRONT_END, JAVA_CLASS, JSON, PLUSCAL, REPORT, SCHEDULE,
    SEARCH, TLA, TUNING, Target,
};
use fleetcheck_testkit::mutation::{mutate_bytes, mutate_model, mutate_text};
use fleetcheck_testkit::seeds::{Statistics, check_seeds};

fn check_mutants(
    target: &Target,
    mutate_input: fn(&[u8], u64) -> Vec<u8>,
    seed_count: u64,
    mutants_per_seed: u64,
) -> Statistics {
    check_seeds(seed_count, |seed, statistics| {
        let input = (target.generate_input)(seed);
        for index in 0..mutants_per_seed {
            let mutant = mutate_input(&input, seed * mutants_per_seed + index);
            statistics.count_case((target.check_input)(&mutant));
        }
    })
}

#[test]
fn a_mutated_model_is_lowered_or_has_a_located_error() {
    check_mutants(&FRONT_END, mutate_text, 100, 100).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn enough_mutants_of_the_whole_dialect_reach_the_lowering() {
    let dialect = (FRONT_END.generate_input)(0);
    let statistics = check_seeds(10_000, |seed, statistics| {
        statistics.count_case((FRONT_END.check_input)(&mutate_text(&dialect, seed)));
    });
    let [accepted_count, refused_count] =
        ["Accepted", "Refused"].map(|case| statistics.get_count(case));
    assert!(
        (1..=9 * accepted_count).contains(&refused_count),
        "{accepted_count} accepted, {refused_count} refused"
    );
}

#[test]
fn a_mutated_model_is_refused_or_has_the_reference_result() {
    let statistics = check_mutants(&SEARCH, mutate_model, 40, 8);
    statistics.assert_cases_occur(&["Invalid", "Verified", "Violation"]);
}

#[test]
fn a_mutated_schedule_is_refused_or_has_an_outcome() {
    // A mutated model could spend the whole step limit in every state of a replay.
    let mutate_schedule = |input: &[u8], seed| {
        let (schedule, model) = input.split_at(input.iter().position(|&byte| byte == 0).unwrap());
        [&mutate_text(schedule, seed), model].concat()
    };
    let statistics = check_mutants(&SCHEDULE, mutate_schedule, 20, 200);
    statistics.assert_cases_occur(&["Malformed", "Undecided", "Reproduced"]);
    // Those models still have their violations. A schedule is not applicable to a fixed one.
    let fixed_model = Target {
        generate_input: |_| {
            let model = r#"var x: 0..3; startstate x := 0 end;
                rule "increment" x < 2 ==> x := x + 1 end; invariant "bound" x < 3; terminal x = 2;"#;
            format!("{}\0{model}", include_str!("counter_schedule.json")).into()
        },
        ..SCHEDULE
    };
    check_mutants(&fixed_model, mutate_schedule, 20, 200).assert_cases_occur(&["NotApplicable"]);
}

#[test]
fn a_mutated_tla_specification_is_loaded_or_has_a_located_error() {
    check_mutants(&TLA, mutate_text, 20, 100).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn a_mutated_algorithm_is_translated_or_refused() {
    check_mutants(&PLUSCAL, mutate_text, 20, 300).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn a_mutated_json_file_has_a_value_or_a_printable_error() {
    for mutate_input in [mutate_text, mutate_bytes] {
        check_mutants(&JSON, mutate_input, 10, 50).assert_cases_occur(&["Accepted", "Refused"]);
    }
}

#[test]
fn a_mutated_class_file_is_indexed_or_damaged() {
    check_mutants(&JAVA_CLASS, mutate_bytes, 10, 500).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn a_mutated_frame_is_refused_or_decoded() {
    check_mutants(&FRAMES, mutate_bytes, 70, 1000).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn a_mutated_batch_stops_the_search_or_changes_nothing() {
    check_mutants(&BATCH, mutate_bytes, 80, 2).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn a_mutated_block_is_refused_or_has_ascending_states() {
    check_mutants(&BLOCK, mutate_bytes, 100, 200).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn a_mutated_report_is_refused_or_decoded() {
    check_mutants(&REPORT, mutate_bytes, 80, 250).assert_cases_occur(&["Accepted", "Refused"]);
}

#[test]
fn a_mutated_checkpoint_changes_nothing() {
    check_mutants(&CHECKPOINT, mutate_bytes, 20, 2).assert_cases_occur(&["Refused"]);
}

#[test]
fn a_mutated_tuning_is_refused_or_changes_nothing() {
    check_mutants(&TUNING, mutate_bytes, 20, 2).assert_cases_occur(&["Accepted", "Refused"]);
}
