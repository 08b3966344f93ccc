//! Runs Debian's `rumur`, an independent Murphi checker, with no reduction on one thread.

use std::path::Path;
use std::process::Command;

pub use fleetcheck_engine::DeadlockMode;

#[derive(Debug)]
pub struct RumurResult {
    pub state_count: u64,
    pub transition_count: u64,
    /// Error messages, such as `invariant "name" failed`. A missed cover has none.
    pub errors: Vec<String>,
    /// The names of the covers that were never hit.
    pub missed_covers: Vec<String>,
    /// Rule firings in the first trace.
    pub trace_length: Option<usize>,
}

/// Checks the model `text`. Panics if `rumur` or the C compiler is missing or rejects it.
pub fn run_rumur(text: &str, deadlock: DeadlockMode) -> RumurResult {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let directory = directory.path();
    std::fs::write(directory.join("model.m"), text).expect("the model file can be written");
    let deadlock = format!("{deadlock:?}").to_lowercase();
    let options = "--symmetry-reduction off --threads 1 --output-format machine-readable";
    run_command(
        directory,
        "rumur",
        &format!("{options} --deadlock-detection {deadlock} -o model.c model.m"),
    );
    run_command(
        directory,
        "cc",
        "-w -O1 -mcx16 model.c -o model -lpthread -latomic",
    );
    let output = Command::new(directory.join("model"))
        .output()
        .expect("the verifier starts");
    let xml = String::from_utf8_lossy(&output.stdout);
    parse_output(&xml).unwrap_or_else(|| panic!("unexpected verifier output: {xml}"))
}

fn run_command(directory: &Path, program: &str, arguments: &str) {
    let mut command = Command::new(program);
    command.args(arguments.split(' ')).current_dir(directory);
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("cannot run {program}: {error}"));
    assert!(
        output.status.success(),
        "{program} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
}

fn parse_output(xml: &str) -> Option<RumurResult> {
    let document = roxmltree::Document::parse(xml).ok()?;
    let select_elements = |tag: &'static str| {
        document
            .descendants()
            .filter(move |node| node.has_tag_name(tag))
    };
    let summary = select_elements("summary").next()?;
    let missed_covers =
        select_elements("cover_result").filter(|node| node.attribute("count") == Some("0"));
    let first_error = select_elements("error").next();
    let transitions = first_error.into_iter().flat_map(|error| error.children());
    Some(RumurResult {
        state_count: summary.attribute("states")?.parse().ok()?,
        transition_count: summary.attribute("rules_fired")?.parse().ok()?,
        errors: select_elements("message")
            .filter_map(|node| Some(node.text()?.to_owned()))
            .collect(),
        missed_covers: missed_covers
            .filter_map(|node| Some(node.attribute("message")?.to_owned()))
            .collect(),
        trace_length: transitions
            .filter(|node| node.has_tag_name("transition"))
            .count()
            .checked_sub(1),
    })
}
