//! The product against Rumur's recorded results on public models, and those that their authors state.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Mutex;

use fleetcheck_engine::DeadlockMode;
use fleetcheck_job::{
    JobError, PartialOrderReduction, PropertyKind, RunOptions, RunResult, Verdict,
};

use fleetcheck_testkit::product::{create_plain_options, run_product};
use fleetcheck_testkit::seeds::run_in_parallel;

/// The models on which `docs/language.md` documents another verdict than Rumur's.
const VERDICT_DIFFERENCES: [(&str, &str); 3] = [
    ("rumur-tests/for-step-1.m", "verified"),
    ("rumur-tests/for-step-neg-1.m", "verified"),
    ("rumur-tests/read-slice.m", "rejected"),
];

type Row = HashMap<String, String>;

fn read_table(path: &Path) -> Vec<Row> {
    let text = std::fs::read_to_string(path).unwrap();
    let mut lines = text.lines().map(|line| line.split('\t').map(str::to_owned));
    let header = lines.next().unwrap();
    lines
        .map(|cells| header.clone().zip(cells).collect())
        .collect()
}

fn format_verdict(result: &Result<RunResult, JobError>) -> String {
    match result {
        Ok(result) => format!("{:?}", result.verdict).to_lowercase(),
        Err(JobError::Invalid(_)) => "rejected".to_owned(),
        Err(error) => error.to_string(),
    }
}

/// Returns the product's value for each column of `expected.tsv` that applies to the model.
fn measure_columns(text: &str, row: &Row) -> Vec<(&'static str, String)> {
    let plain = run_product(text, &create_plain_options());
    let reduced_options = RunOptions {
        por: PartialOrderReduction::Closure,
        ..create_plain_options()
    };
    let mut columns = vec![("verdict", format_verdict(&plain))];
    let Ok(plain) = plain else { return columns };
    if plain.verdict == Verdict::Verified {
        columns.push(("states", plain.states.to_string()));
        columns.push(("rules_fired", plain.transitions.unwrap().to_string()));
    }
    if let Some(violation) = plain
        .violation
        .filter(|violation| violation.kind != PropertyKind::Liveness)
    {
        columns.push((
            "trace_length",
            violation
                .length
                .map_or("-".to_owned(), |length| length.to_string()),
        ));
    }
    let deadlock_options = RunOptions {
        deadlock: Some(DeadlockMode::Stuttering),
        ..reduced_options.clone()
    };
    columns.push((
        "deadlock_verdict",
        format_verdict(&run_product(text, &deadlock_options)),
    ));
    if row["symmetric_states"] != "-" {
        let symmetric = run_product(
            text,
            &RunOptions {
                symmetry: Some(true),
                ..reduced_options
            },
        )
        .unwrap();
        assert_eq!(
            symmetric.concrete_states,
            Some(plain.states),
            "{}",
            row["file"]
        );
        columns.push(("symmetric_states", symmetric.states.to_string()));
    }
    columns
}

fn compare_model(corpus: &Path, row: &Row) -> Vec<String> {
    let file = &row["file"];
    let bytes = std::fs::read(corpus.join(file)).unwrap();
    let describe_problem = |(column, actual): (&str, String)| {
        let difference = (VERDICT_DIFFERENCES.iter())
            .find(|entry| entry.0 == file && column.ends_with("verdict"));
        let expected = difference.map_or(row[column].as_str(), |entry| entry.1);
        let is_equal = expected == actual || expected == "-";
        (!is_equal).then(|| format!("{file}: {column} is {actual}, expected {expected}"))
    };
    measure_columns(&String::from_utf8_lossy(&bytes), row)
        .into_iter()
        .filter_map(describe_problem)
        .collect()
}

/// These figures are in the comments of the models. Where only orbits are given, an unreduced search takes long.
#[test]
#[ignore = "needs FLEETCHECK_SHARED"]
fn published_counts_of_models_with_unions_agree() {
    let corpus = Path::new(&std::env::var_os("FLEETCHECK_SHARED").unwrap()).join("corpus");
    let rows = read_table(&corpus.join("expected.tsv")).into_iter();
    let rows = Vec::from_iter(rows.zip(read_table(&corpus.join("details.tsv"))).filter(
        |(row, details)| details["note"].contains("uses union") && row["symmetric_states"] != "-",
    ));
    assert!(!rows.is_empty());
    for (row, _) in rows {
        let options = RunOptions {
            symmetry: Some(true),
            ..create_plain_options()
        };
        let bytes = std::fs::read(corpus.join(&row["file"])).unwrap();
        let result = run_product(&String::from_utf8_lossy(&bytes), &options).unwrap();
        assert_eq!(
            result.states.to_string(),
            row["symmetric_states"],
            "{row:?}"
        );
        let concrete_count = result.concrete_states.unwrap().to_string();
        assert!(["-", &concrete_count].contains(&&*row["states"]), "{row:?}");
    }
}

#[test]
#[ignore = "needs FLEETCHECK_SHARED"]
fn every_result_that_rumur_measured_agrees() {
    let corpus = Path::new(&std::env::var_os("FLEETCHECK_SHARED").unwrap()).join("corpus");
    let rows = read_table(&corpus.join("expected.tsv"))
        .into_iter()
        .zip(read_table(&corpus.join("details.tsv")));
    let rows: Vec<_> = rows
        .inspect(|(row, details)| assert_eq!(row["file"], details["file"]))
        .filter_map(|(row, details)| (details["origin"] == "rumur").then_some(row))
        .collect();
    assert!(!rows.is_empty());
    let problems = Mutex::new(Vec::new());
    run_in_parallel(rows.iter(), |row| {
        let model_problems = compare_model(&corpus, row);
        problems.lock().unwrap().extend(model_problems);
    });
    let problems = problems.into_inner().unwrap();
    println!("compared {} models", rows.len());
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}
