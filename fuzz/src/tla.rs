//! TLA+ modules and their configurations.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use fleetcheck_frontend::{SourceFile, Sources};
use fleetcheck_job::CancellationToken;
use fleetcheck_tla::frontend::CheckedSpecification;

use crate::{Target, describe_acceptance};

/// A module that uses every construct of the language.
const DIALECT: &str = include_str!("../../crates/tla/tests/modules/Dialect.tla");
const DIALECT_CONFIG: &str = include_str!("../../crates/tla/tests/modules/Dialect.cfg");
/// A valid assumption can take arbitrarily long.
const EVALUATION_TIMEOUT: Duration = Duration::from_millis(200);

/// A specification is loaded, or refused with a position. An input is the configuration, a zero
/// byte and the module.
pub const TLA: Target = Target {
    name: "tla",
    generate_input: |_| format!("{DIALECT_CONFIG}\0{DIALECT}").into(),
    check_input: check_specification,
};

fn check_specification(input: &[u8]) -> String {
    let input = String::from_utf8_lossy(input);
    let (config, text) = input.split_once('\0').unwrap_or(("", &input));
    let sources = Sources {
        witness: None,
        file_name: "Dialect.tla",
        text,
        config: Some(&SourceFile {
            name: "Dialect.cfg".to_owned(),
            text: config.to_owned(),
        }),
        modules: &[],
        constants: &BTreeMap::new(),
        environment: &BTreeMap::new(),
        java_operators: &[],
    };
    let stop = &CancellationToken::default();
    let result = std::thread::scope(|scope| {
        let (_running, receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            if receiver.recv_timeout(EVALUATION_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
                stop.cancel();
            }
        });
        CheckedSpecification::load(&sources, stop).map(|checked| {
            checked.normalize_definitions();
            (checked.check_assumptions(stop).err()).or_else(|| checked.find_initial_error(stop))
        })
    });
    if let Err(error) | Ok(Some(error)) = &result {
        let is_unsafe = |character: char| character.is_control() && character != '\n';
        assert!(!error.0.contains(is_unsafe), "{error:?}");
        let has_timed_out = stop.is_cancelled() && error.0.ends_with("stopped");
        assert!(
            has_timed_out || error.0.contains("╭─["),
            "no position: {error}"
        );
    }
    describe_acceptance(result.is_ok())
}
