//! Recognizes the files that fleetcheck keeps, whichever directory or cluster they belong to.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, bail};
use fleetcheck_cluster::config::ClusterConfig;

/// Fails if `path`, or the target of that link, has the name or the content of a kept file.
pub fn refuse_kept_file(path: &Path) -> Result<()> {
    let resolved = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    let kind = (classify_path(path).or_else(|| classify_path(&resolved)))
        .or_else(|| classify_content(path));
    match kind {
        Some(kind) => bail!("fleetcheck keeps {kind} there; choose another path"),
        None => Ok(()),
    }
}

/// The file need not exist: an output with such a name would make its directory unusable.
fn classify_path(path: &Path) -> Option<&'static str> {
    let has_sibling = |path: &Path, name: &str| path.with_file_name(name).exists();
    let is_in_data_directory = |path: &Path| {
        ["log.redb", "runs.redb", "segments"]
            .iter()
            .any(|name| has_sibling(path, name))
    };
    let is_run_directory = |directory: &Path| {
        let prefix = directory
            .file_name()
            .and_then(|name| name.to_str()?.get(..16));
        directory.with_file_name("").ends_with("segments")
            && prefix.is_some_and(|prefix| u64::from_str_radix(prefix, 16).is_ok())
    };
    let is_plan_directory =
        |directory: &Path| directory.ends_with("plans") && is_in_data_directory(directory);
    Some(match path.file_name()?.to_string_lossy().as_ref() {
        name if name.ends_with(".redb") || name == "runs.lock" => "a log",
        "cluster.toml" => "a cluster file",
        "bootstrap" if has_sibling(path, "cluster.toml") => "the bootstrap file of a cluster",
        "ca.pem" | "ca-key.pem" | "node.pem" | "client.pem" => "a credential",
        name if name.starts_with("node-") && name.ends_with(".pem") => "a credential",
        "nodes.json" => "the list of a local cluster's processes",
        "node.log" | "log.reserve" | "log.used" if is_in_data_directory(path) => "a file of a node",
        _ if path.ancestors().any(is_run_directory) => "the segments of a run",
        _ if path.ancestors().any(is_plan_directory) => "search plans",
        _ => return None,
    })
}

/// Finds copies and hard links, which have other names.
fn classify_content(path: &Path) -> Option<&'static str> {
    let mut header = [0; 11];
    // Reading a pipe would block.
    File::open(Some(path).filter(|path| path.is_file())?)
        .ok()?
        .read_exact(&mut header)
        .ok()?;
    match &header {
        [b'r', b'e', b'd', b'b', 0x1a, ..] => Some("a log"),
        b"-----BEGIN " => Some("a credential"),
        [b'<' | b'{', ..] => None,
        _ => ClusterConfig::load(path)
            .is_ok()
            .then_some("a cluster file"),
    }
}
