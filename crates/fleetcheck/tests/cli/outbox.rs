//! The outbox model against `models/expected/sizes.tsv` and `models/suite.toml`.

use itertools::Itertools;
use serde_json::Value;

use crate::support::{DEEP_DEFECT, OUTBOX, Sandbox, TINY, assert_contains};

const SIZES: &str = include_str!("../../../../models/expected/sizes.tsv");
const SUITE: &str = include_str!("../../../../models/suite.toml");

fn parse_number(text: &str) -> Value {
    text.parse::<u64>().unwrap().into()
}

/// Checks the row `name` of the size table with and without each reduction.
fn check_size(name: &str) {
    let mut rows = SIZES.lines().map(|line| line.split('\t').collect_vec());
    let row = rows.find(|row| row[0] == name).unwrap();
    let constants = row[1]
        .split(' ')
        .map(|constant| format!("--const {constant}"))
        .join(" ");
    let sandbox = Sandbox::new(OUTBOX);
    let check = |options: &str| sandbox.check_model(&format!("{constants} {options}"), 0);

    let unreduced = check("--symmetry off --skip-liveness --por none --search levels --threads 3");
    assert_eq!(unreduced["verdict"], "verified");
    assert_eq!(unreduced["saved"], true);
    assert_eq!(unreduced["states"], parse_number(row[2]));
    assert_eq!(unreduced["transitions"], parse_number(row[3]));
    assert_eq!(unreduced["depth"], parse_number(row[4]));

    let closure = check("--symmetry off --skip-liveness --threads 1");
    for field in ["states", "transitions", "rule_coverage", "state_digest"] {
        assert_eq!(closure[field], unreduced[field], "{field}");
    }
    assert!(closure["depth"].is_null() && closure["level_counts"].is_null());

    let default = check("");
    assert_eq!(default["bounds"]["safety_only"], false);
    assert_eq!(default["concrete_states"], unreduced["states"]);
    if row[5] != "-" {
        assert_eq!(default["states"], parse_number(row[5]));
    }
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
fn medium_has_the_expected_counts() {
    check_size("medium");
}

/// Returns the constant, the property and the schedule length of each defect of the outbox model.
fn list_defects() -> Vec<(String, String, i64)> {
    let suite: toml::Value = toml::from_str(SUITE).unwrap();
    let runs = suite["run"].as_array().unwrap().iter();
    let runs = runs.filter(|run| run["model"].as_str() == Some("outbox.m"));
    let defects = runs.filter_map(|run| {
        let mut constants = run["constants"].as_table()?.iter();
        let (constant, _) = constants.find(|(_, value)| value.is_bool())?;
        let property = run.get("property")?.as_str()?;
        Some((
            constant.clone(),
            property.to_owned(),
            run["length"].as_integer()?,
        ))
    });
    defects.collect()
}

/// Checks each defect at the size that `size_options` selects.
fn check_defects(size_options: &str, include_liveness: bool) {
    let sandbox = Sandbox::new(OUTBOX);
    let mut defects = list_defects();
    assert_eq!(defects.len(), 9);
    defects.retain(|(constant, ..)| include_liveness || constant != "SCAN_OUTBOX");
    for (constant, property, length) in defects {
        let options = format!("{size_options} --const {constant}=false --schedule-out");
        let result = sandbox.check_model(&format!("{options} first.json"), 1);
        assert_eq!(result["violation"]["property"], property, "{constant}");
        assert_eq!(result["violation"]["length"], length, "{constant}");
        sandbox.check_model(&format!("{options} second.json --threads 1"), 1);
        assert_eq!(
            sandbox.read_file("first.json"),
            sandbox.read_file("second.json")
        );

        let replay = sandbox.run_command("replay model.m first.json", 1);
        let parameter = if property.starts_with("document") {
            "d"
        } else {
            "u"
        };
        assert_contains(
            replay.get_first_line(),
            &format!("{property:?} fails for {parameter} = "),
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
    let result = sandbox.check_model(&format!("{DEEP_DEFECT} --schedule-out deep.json"), 1);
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
