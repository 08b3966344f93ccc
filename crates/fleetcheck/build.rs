//! Sets two hashes, which are the same on every platform:
//!
//! - `FLEETCHECK_BUILD_ID`, of the sources of all crates and of their dependencies' versions.
//! - `FLEETCHECK_LOG_SCHEMA_ID`, of the definitions of all types that the messages and entries of the log contain.
//!   Builds with equal ids can share a log. See `journal/design/rolling-upgrades.md`.

use std::collections::BTreeSet;
use std::path::Path;

use sha2::{Digest, Sha256};

/// In the crate `cluster`.
const LOG_ROOTS: [&str; 5] = [
    "LOG_REVISION",
    "CallFrame",
    "ReplyFrame",
    "Payload",
    "LogState",
];

/// A top-level item, without its comments.
struct Definition {
    crate_name: String,
    name: String,
    text: String,
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_')
}

/// Lists the serializable types, the aliases and the constants of `source`, which `rustfmt` has formatted.
fn list_definitions(crate_name: &str, source: &str) -> Vec<Definition> {
    let lines = source
        .lines()
        .filter(|line| !line.trim_start().starts_with("//"));
    let lines = Vec::from_iter(lines);
    let items =
        lines.split_inclusive(|line| !line.starts_with([' ', '#']) && line.ends_with(['}', ';']));
    let parse_item = |lines: &[&str]| {
        let header = lines
            .iter()
            .find(|line| line.starts_with(char::is_alphabetic))?;
        let mut words =
            split_words(header).skip_while(|it| !["struct", "enum", "type", "const"].contains(it));
        let (keyword, name, text) = (words.next()?, words.next()?.to_owned(), lines.concat());
        let crate_name = crate_name.to_owned();
        (matches!(keyword, "type" | "const") || text.contains("Serialize")).then_some(Definition {
            crate_name,
            name,
            text,
        })
    };
    items.filter_map(parse_item).collect()
}

/// A name denotes the definitions in the crate of its use or, if that has none, those in all crates.
fn compute_schema_id(definitions: &[Definition]) -> String {
    let mut pending = Vec::from(LOG_ROOTS.map(|name| ("cluster", name)));
    let is_defined = |&(crate_name, name): &(&str, &str)| {
        definitions
            .iter()
            .any(|it| it.crate_name == crate_name && it.name == name)
    };
    assert!(
        pending.iter().all(is_defined),
        "one of {LOG_ROOTS:?} is not defined"
    );
    let mut texts = BTreeSet::new();
    while let Some((crate_name, name)) = pending.pop() {
        let is_local = is_defined(&(crate_name, name));
        for definition in definitions
            .iter()
            .filter(|it| it.name == name && (!is_local || it.crate_name == crate_name))
        {
            if texts.insert(definition.text.as_str()) {
                pending.extend(
                    split_words(&definition.text).map(|it| (definition.crate_name.as_str(), it)),
                );
            }
        }
    }
    hex::encode(&Sha256::digest(String::from_iter(texts))[..8])
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (mut hasher, mut definitions) = (Sha256::new(), Vec::new());
    let sources = glob::glob("../*/src")?.collect::<Result<Vec<_>, _>>()?;
    for root in sources
        .iter()
        .map(|path| &**path)
        .chain([Path::new("../../Cargo.lock")])
    {
        println!("cargo::rerun-if-changed={}", root.display());
        let crate_name = root.iter().nth(1).unwrap_or_default().to_string_lossy();
        for entry in walkdir::WalkDir::new(root).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                let bytes = std::fs::read(entry.path())?;
                hasher.update(Sha256::digest(&bytes));
                // The log holds no type of these crates.
                if !["audit", "fleetcheck", "testkit"].contains(&&*crate_name) {
                    definitions.extend(list_definitions(
                        &crate_name,
                        &String::from_utf8_lossy(&bytes),
                    ));
                }
            }
        }
    }
    let id = hex::encode(&hasher.finalize()[..8]);
    println!("cargo::rustc-env=FLEETCHECK_BUILD_ID={id}");
    println!(
        "cargo::rustc-env=FLEETCHECK_LOG_SCHEMA_ID={}",
        compute_schema_id(&definitions)
    );
    Ok(())
}
