//! Parameters, constants and options as text.

use std::collections::BTreeMap;

use fleetcheck_job::{Binding, RunOptions};
use itertools::Itertools;
use serde_json::{Value, json};

pub fn format_bindings(bindings: &[Binding]) -> String {
    bindings.iter().join(", ")
}

/// Formats each override of a constant as `NAME=VALUE`.
pub fn format_overrides(constants: &BTreeMap<String, String>) -> impl Iterator<Item = String> {
    (constants.iter()).map(|(name, value)| format!("{name}={value}"))
}

/// Lists the options that can change a result and differ from their defaults, as `check` takes them.
pub fn list_changed_options(options: &RunOptions) -> Vec<String> {
    let [values, defaults] = [options, &RunOptions::default()].map(|options| json!(options));
    let names = [
        "search",
        "por",
        "symmetry",
        "deadlock",
        "skip_liveness",
        "max_depth",
        "witness",
    ];
    let format_option = |name: &str| match (name, &values[name]) {
        ("symmetry", Value::Bool(true)) => "--symmetry on".to_owned(),
        ("symmetry", _) => "--symmetry off".to_owned(),
        (_, Value::Bool(_)) => format!("--{}", name.replace('_', "-")),
        (_, Value::String(text)) if name != "witness" => format!("--{name} {text}"),
        (_, value) => format!("--{} {value}", name.replace('_', "-")),
    };
    let changed = (names.into_iter()).filter(|name| values[name] != defaults[name]);
    changed.map(format_option).collect()
}
