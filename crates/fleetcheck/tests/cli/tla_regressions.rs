//! Runs the tables of `fixtures/tla-regressions`, whose README describes the columns.

use std::path::Path;

use regex::Regex;

use crate::support::{Output, Sandbox};
use crate::tla_corpus::{Row, get_shared_directory, read_rows};

const DIRECTORY: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/tla-regressions"
);

fn get_cell<'a>(row: &'a Row, column: &str) -> Option<&'a str> {
    Some(row[column].as_str()).filter(|&cell| cell != "-")
}

fn check_row(row: &Row, output_option: &str) -> Output {
    let mut options = get_cell(row, "options").unwrap_or_default().to_owned();
    if options.contains("COMMUNITY_MODULES") {
        let directory = get_shared_directory("tla/tlaplus_CommunityModules");
        options = options.replace("COMMUNITY_MODULES", directory.to_str().unwrap());
    }
    Sandbox::new("")
        .create_command(&format!("check {} {options} {output_option}", row["spec"]))
        .current_dir(DIRECTORY)
        .output()
        .unwrap()
        .into()
}

/// Returns a description of the first column of `row` that the binary contradicts.
fn find_mismatch(row: &Row) -> Option<String> {
    let output = check_row(row, "");
    let text = format!("{}{}", output.stdout, output.stderr);
    let exit_code = output.exit_code.to_string();
    if !row["exit_codes"].split(' ').any(|it| it == exit_code) {
        return Some(format!("unexpected exit code {exit_code}:\n{text}"));
    }
    if let Some(pattern) = get_cell(row, "output_pattern")
        && !Regex::new(pattern).unwrap().is_match(&text)
    {
        return Some(format!("expected a match of {pattern:?} in:\n{text}"));
    }
    let expected_states = get_cell(row, "states")?;
    let states = check_row(row, "--json").parse_json()["states"].to_string();
    (states != expected_states).then(|| format!("expected {expected_states} states, got {states}"))
}

fn check_table(file_name: &str) {
    let mismatches: Vec<String> = read_rows(&Path::new(DIRECTORY).join(file_name))
        .iter()
        .filter_map(|row| Some(format!("{}: {}", row["spec"], find_mismatch(row)?)))
        .collect();
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

#[test]
fn evaluation_cases_give_their_expected_results() {
    check_table("evaluation.tsv");
}

#[test]
fn loading_cases_give_their_expected_results() {
    check_table("loading.tsv");
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn community_cases_give_their_expected_results() {
    check_table("community.tsv");
}

#[test]
fn temporal_cases_give_their_expected_results() {
    check_table("temporal.tsv");
}

#[test]
fn reduction_cases_give_their_expected_results() {
    check_table("reduction.tsv");
}

#[test]
fn interruption_cases_give_their_expected_results() {
    check_table("interruption.tsv");
}

#[test]
fn large_value_cases_give_their_expected_results() {
    check_table("large_values.tsv");
}

#[test]
fn a_digest_depends_on_the_states_alone() {
    let compute_digest = |arguments: &str| {
        let mut command = Sandbox::new("").create_command(&format!("check {arguments} --json"));
        let output = Output::from(command.current_dir(DIRECTORY).output().unwrap());
        assert_eq!(output.exit_code, 0, "{}", output.stderr);
        output.parse_json()["state_digest"].to_string()
    };
    assert_ne!(
        compute_digest("digest_low.tla"),
        compute_digest("digest_high.tla")
    );
    let expected = compute_digest("digest_layouts.tla");
    for options in ["--symmetry off", "--config digest_layouts_liveness.cfg"] {
        assert_eq!(
            compute_digest(&format!("digest_layouts.tla {options}")),
            expected,
            "{options}"
        );
    }
}
