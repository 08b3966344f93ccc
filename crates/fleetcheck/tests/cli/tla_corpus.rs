//! The TLA+ corpus and the fairness cases give TLC's results.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use rayon::prelude::*;
use serde_json::Value;

use crate::support::{Output, Sandbox};

pub type Row = HashMap<String, String>;

/// A row is checked if TLC took at most this long on one worker, including its start.
const MAX_TLC_SECONDS: f64 = 10.0;

pub fn get_shared_directory(name: &str) -> PathBuf {
    let shared = std::env::var_os("FLEETCHECK_SHARED").expect("FLEETCHECK_SHARED is set");
    Path::new(&shared).join(name)
}

pub fn read_rows(path: &Path) -> Vec<Row> {
    let text = std::fs::read_to_string(path).unwrap();
    let mut lines = text.lines().map(|line| line.split('\t').map(str::to_owned));
    let header = lines.next().unwrap();
    lines
        .map(|cells| header.clone().zip(cells).collect())
        .collect()
}

fn check_files(directory: &Path, module: &str, config: &str, libraries: &[&str]) -> Output {
    let sandbox = Sandbox::new("");
    let mut command =
        sandbox.create_command("check --json --threads 1 --memory-limit 2GiB --allow all");
    command
        .arg(directory.join(module))
        .arg("--config")
        .arg(directory.join(config));
    for library in libraries {
        command.arg("--library").arg(directory.join(library));
    }
    command.output().unwrap().into()
}

fn agrees_with_row(row: &Row, output: &Output) -> bool {
    let result: Value = serde_json::from_str(&output.stdout).unwrap_or_default();
    let violation = &result["violation"];
    // TLC counts the states of a trace, of which a failing step has none.
    let has_trace = |kind: &str, state_count: u64| {
        let length = violation["length"].as_u64();
        violation["kind"] == kind
            && length.map(|it| it + state_count) == row["trace_length"].parse().ok()
    };
    match (row["verdict"].as_str(), output.exit_code) {
        ("verified", 0) => result["states"].as_u64() == row["distinct_states"].parse().ok(),
        ("invariant_violation" | "action_property_violation", 1) => has_trace("invariant", 1),
        ("deadlock", 1) => has_trace("deadlock", 1),
        ("assertion_failure", 1) => has_trace("assertion", 0),
        ("liveness_violation", 1) => violation["kind"] == "liveness",
        ("assumption_failure", 2) => output.stderr.contains("assumption is false"),
        ("error", 1) => violation["kind"] == "assertion" || violation["detail"].is_string(),
        ("error", 2) => !output.stderr.contains("not supported"),
        _ => false,
    }
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn the_quick_rows_of_the_corpus_agree_with_tlc() {
    let directory = get_shared_directory("tla");
    let mut rows = read_rows(&directory.join("expected.tsv"));
    rows.retain(|row| {
        row["tlc_seconds"]
            .parse()
            .is_ok_and(|it: f64| it <= MAX_TLC_SECONDS)
    });
    assert!(rows.len() > 200, "{} rows", rows.len());
    let disagreements = rows.par_iter().filter_map(|row| {
        let libraries = ["tlaplus_CommunityModules", "tlaplus_tlapm"];
        let output = check_files(&directory, &row["spec"], &row["config"], &libraries);
        let (config, verdict) = (&row["config"], &row["verdict"]);
        let summary = output
            .stdout
            .lines()
            .take(8)
            .chain(output.stderr.lines())
            .join(" ");
        (!agrees_with_row(row, &output)).then(|| format!("{config}: not {verdict}: {summary}"))
    });
    assert_eq!(disagreements.collect::<Vec<_>>(), [""; 0]);
}

#[test]
#[ignore = "needs the corpus in FLEETCHECK_SHARED"]
fn the_fairness_cases_agree_with_tlc() {
    let directory = get_shared_directory("fairness");
    let rows = read_rows(&directory.join("expected.tsv"));
    assert_eq!(rows.len(), 84);
    rows.par_iter().for_each(|row| {
        let output = check_files(&directory, &format!("{}.tla", row["name"]), "Fair.cfg", &[]);
        let is_verified = row["verdict"] == "verified";
        assert_eq!(
            output.exit_code,
            i32::from(!is_verified),
            "{row:?}: {output:?}"
        );
        let result = output.parse_json();
        match is_verified {
            true => assert_eq!(result["states"].to_string(), row["states"], "{row:?}"),
            false => assert_eq!(result["violation"]["kind"], "liveness", "{row:?}"),
        }
    });
}
