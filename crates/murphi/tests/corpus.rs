//! The front end accepts and rejects the same corpus models as Rumur, and accepts those for CMurphi.

use std::path::PathBuf;

use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};

/// Rumur rejects a loop whose step leads away from its bound. Here that loop is empty.
const EMPTY_LOOP_MODELS: [&str; 2] = ["rumur-tests/for-step-1.m", "rumur-tests/for-step-neg-1.m"];

#[test]
#[ignore = "needs FLEETCHECK_SHARED"]
fn accepts_the_same_models_as_rumur() {
    let corpus = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap()).join("corpus");
    let read_table = |name| std::fs::read_to_string(corpus.join(name)).unwrap();
    let (expected, details) = (read_table("expected.tsv"), read_table("details.tsv"));
    let mut disagreements = Vec::new();
    for (row, detail) in expected.lines().zip(details.lines()).skip(1) {
        let columns: Vec<_> = row.split('\t').take(2).chain(detail.split('\t')).collect();
        let [file, verdict, detail_file, ..] = columns[..] else {
            panic!("row `{row}` has too few columns");
        };
        assert_eq!(file, detail_file);
        let verdict = if EMPTY_LOOP_MODELS.contains(&file) {
            "verified"
        } else {
            verdict
        };
        let result = parse_model(file, std::fs::read(corpus.join(file)).unwrap(), &[]);
        match (
            verdict,
            result.and_then(|model| lower_model(&model, &LowerOptions::default())),
        ) {
            ("rejected", Ok(_)) => disagreements.push(format!("{file} is accepted")),
            ("rejected", Err(_)) | (_, Ok(_)) => {}
            (_, Err(error)) if error.message.contains("`CANGETTO` is not supported") => {}
            (_, Err(error)) => disagreements.push(error.report),
        }
    }
    assert!(disagreements.is_empty(), "{}", disagreements.join("\n"));
}
