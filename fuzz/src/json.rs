//! The JSON and NDJSON files that a TLA+ specification reads.

use fleetcheck_tla::{Inputs, Interpreter, SourceFile, load_specification};

use crate::{Target, describe_acceptance};

const RECORD: &str = r#"{"step": 1, "time": 1712329729.6, "name": "aé\n", "items": [true, -2, [], {"step": 0, "step": 2e1}]}"#;

/// A file is refused with a printable message, or has a value that equals itself. An input is read in both formats.
pub const JSON: Target = Target {
    name: "json",
    generate_input: |seed| vec![RECORD; 1 + seed as usize % 2].join("\n").into(),
    check_input: |input| {
        let text = String::from_utf8_lossy(input);
        let outcomes = ["JsonDeserialize", "ndJsonDeserialize"].map(|it| check_file(it, &text));
        describe_acceptance(outcomes.contains(&true))
    },
};

/// Returns whether `operator` accepts `text`. The module names the key `step`, so its numbers must be exact.
fn check_file(operator: &str, text: &str) -> bool {
    let create_file = |name: &str, text: &str| SourceFile {
        name: name.to_owned(),
        text: text.to_owned(),
    };
    let module = format!(
        r#"---- MODULE Main ---- EXTENDS Json ASSUME [step |-> {operator}("data")].step = {operator}("data") ===="#
    );
    let inputs = Inputs {
        data_files: vec![create_file("data", text)],
        ..Inputs::default()
    };
    let (root, config) = (create_file("Main.tla", &module), SourceFile::default());
    match load_specification(
        root,
        config,
        &inputs,
        &mut |_| Ok(None),
        &Default::default(),
    ) {
        Ok(specification) => {
            assert_eq!(Interpreter::new(&specification).check_assumptions(), Ok(()));
            true
        }
        Err(error) => {
            let is_unsafe = |character: char| character.is_control() && character != '\n';
            assert!(!error.report.contains(is_unsafe), "{error:?}");
            assert!(error.message.starts_with("cannot read data: "), "{error:?}");
            false
        }
    }
}
