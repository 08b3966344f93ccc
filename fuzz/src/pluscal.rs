//! PlusCal algorithms.

use fleetcheck_frontend::SourceFile;
use fleetcheck_tla::translate_source;

use crate::{Target, describe_acceptance};

const ALGORITHMS: [&str; 3] = [
    include_str!("../../crates/fleetcheck/tests/fixtures/labeling_rules.tla"),
    include_str!("../../crates/fleetcheck/tests/fixtures/shared_procedure.tla"),
    include_str!("../../crates/fleetcheck/tests/fixtures/translated_algorithm.tla"),
];

/// An algorithm is translated, or refused with a printable message. An input is a module.
pub const PLUSCAL: Target = Target {
    name: "pluscal",
    generate_input: |seed| {
        let text = ALGORITHMS[seed as usize % ALGORITHMS.len()];
        let (algorithm, _) = text.split_once(r"\* BEGIN").expect("it has a translation");
        format!("{algorithm}====\n").into()
    },
    check_input: |input| {
        let source = SourceFile {
            name: "Main.tla".to_owned(),
            text: String::from_utf8_lossy(input).into_owned(),
        };
        let result = translate_source(source, &[]);
        if let Err(error) = &result {
            let is_unsafe = |character: char| character.is_control() && character != '\n';
            assert!(!error.report.contains(is_unsafe), "{error:?}");
        }
        describe_acceptance(result.is_ok())
    },
};
