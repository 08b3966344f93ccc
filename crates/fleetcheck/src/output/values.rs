//! Parameters, constants and options as text.

use std::collections::BTreeMap;

use fleetcheck_job::{Binding, DEFAULT_MAX_DEPTH, RunOptions, WalkOptions};
use itertools::Itertools;
use serde_json::{Value, json};

pub fn format_bindings(bindings: &[Binding]) -> String {
    bindings.iter().join(", ")
}

/// Formats each override of a constant as `NAME=VALUE`.
pub fn format_overrides(constants: &BTreeMap<String, String>) -> impl Iterator<Item = String> {
    (constants.iter()).map(|(name, value)| format!("{name}={value}"))
}

/// Lists the options that can change a result and differ from their defaults, as on the command line.
pub fn list_changed_options(options: &RunOptions) -> Vec<String> {
    let [values, defaults] = [options, &RunOptions::default()].map(|options| json!(options));
    let names = [
        "search",
        "por",
        "symmetry",
        "view",
        "deadlock",
        "skip_liveness",
        "max_depth",
        "witness",
        "allow",
    ];
    let format_option = |name: &str| match (name, &values[name]) {
        ("symmetry" | "view", Value::Bool(true)) => format!("--{name} on"),
        ("symmetry" | "view", _) => format!("--{name} off"),
        ("allow", _) => format!("--allow {}", options.allow.iter().format(",")),
        (_, Value::Bool(_)) => format!("--{}", name.replace('_', "-")),
        (_, Value::String(text)) if name != "witness" => format!("--{name} {text}"),
        (_, value) => format!("--{} {value}", name.replace('_', "-")),
    };
    let changed = (names.into_iter()).filter(|name| values[name] != defaults[name]);
    let Some(walks) = &options.simulation else {
        return changed.map(format_option).collect();
    };
    let changed = changed.filter(|name| ["deadlock", "skip_liveness"].contains(name));
    Vec::from_iter(iterate_walk_options(walks).chain(changed.map(format_option)))
}

fn iterate_walk_options(walks: &WalkOptions) -> impl Iterator<Item = String> {
    let options = [
        walks.walk_count.map(|count| format!("--walks {count}")),
        Some(format!("--seed {}", walks.seed)),
        (walks.max_depth != DEFAULT_MAX_DEPTH).then(|| format!("--max-depth {}", walks.max_depth)),
    ];
    options.into_iter().flatten()
}
