//! The outbox model against the tables in `models/expected`.

use itertools::Itertools;
use serde_json::Value;

use crate::support::{OUTBOX, Sandbox, TINY, assert_contains};

const SIZES: &str = include_str!("../../../../models/expected/sizes.tsv");
const DEFECTS: &str = include_str!("../../../../models/expected/defects.tsv");

fn parse_rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
    table.lines().skip(1).map(|line| line.split('\t').collect())
}

fn parse_number(text: &str) -> Value {
    text.parse::<u64>().unwrap().into()
}

fn assert_same_states(actual: &Value, expected: &Value) {
    for field in ["states", "depth", "level_counts", "state_digest"] {
        assert_eq!(actual[field], expected[field], "{field}");
    }
}

/// Checks the row `name` of the size table with and without each reduction, and returns the
/// result of edge-lean without symmetry.
fn check_size(name: &str) -> Value {
    let row = parse_rows(SIZES).find(|row| row[0] == name).unwrap();
    let constants = row[1]
        .split(' ')
        .map(|constant| format!("--const {constant}"))
        .join(" ");
    let sandbox = Sandbox::new(OUTBOX);
    let check = |options: &str| sandbox.check_model(&format!("{constants} {options}"), 0);

    let unreduced = check("--symmetry off --skip-liveness --por none --threads 3");
    assert_eq!(unreduced["verdict"], "verified");
    assert_eq!(unreduced["saved"], true);
    assert_eq!(unreduced["states"], parse_number(row[2]));
    assert_eq!(unreduced["transitions"], parse_number(row[3]));
    assert_eq!(unreduced["depth"], parse_number(row[4]));

    let edge_lean = check("--symmetry off --skip-liveness --threads 1");
    assert_same_states(&edge_lean, &unreduced);

    let default = check("");
    assert_eq!(default["bounds"]["safety_only"], false);
    assert_eq!(default["concrete_states"], unreduced["states"]);
    if row[5] != "-" {
        assert_eq!(default["states"], parse_number(row[5]));
    }
    edge_lean
}

#[test]
fn tiny_has_the_expected_counts() {
    check_size("tiny");
}

#[test]
fn small_has_the_expected_counts() {
    check_size("small");
}

#[test]
#[ignore = "explores 40 million states three times"]
fn medium_has_the_expected_counts_and_few_transitions() {
    let edge_lean = check_size("medium");
    let ratio = edge_lean["transitions"].as_f64().unwrap() / edge_lean["states"].as_f64().unwrap();
    assert!(ratio <= 2.3, "{ratio} transitions per state");
}

/// Checks each row of the defect table at the size that `size_options` selects.
fn check_defects(size_options: &str, include_liveness: bool) {
    let sandbox = Sandbox::new(OUTBOX);
    for row in parse_rows(DEFECTS).filter(|row| include_liveness || row[3] != "-") {
        let options = format!("{size_options} --const {}=false", row[0]);
        let result = sandbox.check_model(&format!("{options} --schedule-out first.json"), 1);
        assert_eq!(result["violation"]["property"], row[2], "{}", row[0]);
        if row[3] != "-" {
            assert_eq!(
                result["violation"]["length"],
                parse_number(row[3]),
                "{}",
                row[0]
            );
        }
        sandbox.check_model(
            &format!("{options} --threads 1 --schedule-out second.json"),
            1,
        );
        assert_eq!(
            sandbox.read_file("first.json"),
            sandbox.read_file("second.json")
        );

        let replay = sandbox.run_command("replay model.m first.json", 1);
        assert_contains(replay.get_first_line(), row[2]);
        assert_contains(
            replay.get_first_line(),
            if row[2].starts_with("document") {
                "d = "
            } else {
                "u = "
            },
        );
    }
}

#[test]
fn each_defect_is_found_and_replays_at_tiny() {
    check_defects(TINY, true);
}

#[test]
fn each_safety_defect_is_found_and_replays_at_typical() {
    check_defects("", false);
}

#[test]
#[ignore = "explores about 30 million states"]
fn deep_defect_takes_37_steps_at_medium() {
    let sandbox = Sandbox::new(OUTBOX);
    let constants =
        "--const PROCESS_COUNT=2 --const DOCUMENT_COUNT=2 --const RETAIN_AGED_RECORDS=false";
    let result = sandbox.check_model(&format!("{constants} --schedule-out deep.json"), 1);
    assert_eq!(result["violation"]["length"], 37);
    sandbox.run_command("replay model.m deep.json", 1);
}

#[test]
fn replay_against_the_corrected_model_says_that_the_violation_is_gone() {
    let sandbox = Sandbox::new(OUTBOX.replace("DEDUPLICATE: true", "DEDUPLICATE: false"));
    sandbox.check_model(&format!("{TINY} --schedule-out doubled.json"), 1);
    sandbox.write_file("corrected.m", OUTBOX);
    let replay = sandbox.run_command("replay corrected.m doubled.json --json", 0);
    assert_eq!(replay.parse_json()["outcome"], "gone");
}
