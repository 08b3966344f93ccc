//! The models in `models/` give the results that their suites list.

use std::path::Path;

use crate::support::{Sandbox, assert_contains};

const SUITE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../models/suite.toml");
const BUG_KIND_COUNT: usize = 11;

#[test]
fn suite_passes_and_has_a_defect_of_each_kind() {
    let arguments = format!("suite {}", shlex::try_quote(SUITE_PATH).unwrap());
    let stdout = Sandbox::new("").run_command(&arguments, 0).stdout;
    for kind in 1..=BUG_KIND_COUNT {
        assert_contains(&stdout, &format!(" K{kind}: "));
    }
}

#[test]
#[ignore = "explores 10 million states"]
fn protocols_are_verified_and_each_defect_and_witness_is_found() {
    let path = Path::new(SUITE_PATH).with_file_name("protocols.toml");
    let path = shlex::try_quote(path.to_str().unwrap()).unwrap();
    Sandbox::new("").run_command(&format!("suite {path}"), 0);
}

#[test]
fn shrunk_schedule_of_each_defect_is_at_most_half_longer_than_the_shortest() {
    let suite: toml::Table = std::fs::read_to_string(SUITE_PATH)
        .unwrap()
        .parse()
        .unwrap();
    let runs = suite["run"].as_array().unwrap().iter();
    let defects = Vec::from_iter(runs.filter(|run| run.get("property").is_some()));
    assert!(defects.len() >= BUG_KIND_COUNT);
    for defect in defects {
        let path = Path::new(SUITE_PATH).with_file_name(defect["model"].as_str().unwrap());
        let path = shlex::try_quote(path.to_str().unwrap()).unwrap();
        let mut arguments = format!("{path} --json --threads 1");
        for (name, value) in defect
            .get("constants")
            .and_then(toml::Value::as_table)
            .into_iter()
            .flatten()
        {
            arguments += &format!(" --const {name}={value}");
        }
        let find_length = |command: &str| {
            let output = Sandbox::new("").run_command(&format!("{command} {arguments}"), 1);
            output.parse_json()["violation"]["length"].as_i64().unwrap()
        };
        let length = find_length("simulate --walks 10000000");
        // The suite lists no length for a TLA+ lasso.
        let shortest_length = defect
            .get("length")
            .map_or_else(|| find_length("check"), |it| it.as_integer().unwrap());
        assert!(
            2 * length <= 3 * shortest_length,
            "{length} steps for {defect}"
        );
    }
}
