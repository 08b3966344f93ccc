//! Confirms the expected results in the suites of `models/` with Rumur.

use std::fs;
use std::path::Path;

use fleetcheck_murphi::{export_model, parse_model};
use fleetcheck_testkit::rumur::{DeadlockMode, run_rumur};
use rayon::prelude::*;
use regex::Regex;
use serde::Deserialize;

#[derive(Deserialize)]
struct Suite {
    run: Vec<Run>,
}

#[derive(Deserialize)]
struct Run {
    name: String,
    model: String,
    #[serde(default)]
    constants: toml::Table,
    witness: Option<String>,
    property: Option<String>,
    length: Option<usize>,
    states: Option<u64>,
}

fn read_library_file(name: &str) -> String {
    fs::read_to_string(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../models")
            .join(name),
    )
    .unwrap()
}

/// Applies the constants of `run`. Rumur has no witnesses, so their cover becomes an assertion
/// of its negation.
fn create_model_text(run: &Run) -> String {
    let constants: Vec<_> = (run.constants.iter())
        .map(|(name, value)| (name.clone(), value.to_string()))
        .collect();
    let text =
        export_model(&parse_model(&run.model, read_library_file(&run.model), &constants).unwrap())
            .unwrap();
    let Some(name) = &run.witness else {
        return text;
    };
    let cover = Regex::new(&format!(r#"cover ("{}") ([^;]*);"#, regex::escape(name))).unwrap();
    cover.replace(&text, "assert $1 !($2);").into_owned()
}

fn confirm_run(run: &Run) {
    let text = create_model_text(run);
    let result = run_rumur(&text, DeadlockMode::Stuck);
    let context = format!("{}: {result:?}", run.name);
    let Some(property) = run.property.as_ref().or(run.witness.as_ref()) else {
        assert!(
            result.errors.is_empty() && result.missed_covers.is_empty(),
            "{context}"
        );
        assert_eq!(Some(result.state_count), run.states, "{context}");
        return;
    };
    // Rumur has no `leadsto`, and the properties that it has accept a livelock.
    if !text.contains(property) && property != "deadlock" {
        return assert!(result.errors.is_empty(), "{context}");
    }
    let error = result.errors.first().expect(&context);
    assert!(error.contains(property), "{context}");
    // Rumur's liveness traces are not shortest.
    if error.starts_with("liveness") {
        assert!(result.trace_length >= run.length, "{context}");
    } else {
        assert_eq!(result.trace_length, run.length, "{context}");
    }
}

#[test]
#[ignore = "needs rumur and a C compiler"]
fn rumur_confirms_every_expected_result() {
    for name in ["suite.toml", "protocols.toml"] {
        let suite: Suite = toml::from_str(&read_library_file(name)).unwrap();
        // Rumur needs minutes for the runs with a higher FAULT_LIMIT than the default.
        (suite.run.par_iter())
            .filter(|run| run.model.ends_with(".m") && !run.constants.contains_key("FAULT_LIMIT"))
            .for_each(confirm_run);
    }
}
