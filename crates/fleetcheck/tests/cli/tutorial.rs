//! Runs the README's main job, and follows the tutorials. The info string of each of their code blocks says what to do with it:
//!
//! - `console [exit=N]`: run each `$ ` line. The lines after it, except `...`, must start lines of
//!   its output, in that order.
//! - `LANGUAGE quote=FILE`: the file must contain the block.
//! - `LANGUAGE create=FILE`: write the block to the file.
//! - `LANGUAGE append=FILE`: append the block to the file.
//! - `diff file=FILE`: apply the block as one hunk.

use pulldown_cmark::{CodeBlockKind, Event, Parser, Tag};

use crate::conformance::create_lease_sandbox;
use crate::support::{Sandbox, assert_contains};

const README: &str = include_str!("../../../../README.md");
const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const TLA_TUTORIAL: &str = include_str!("../../../../docs/tutorial-tla.md");
const SERVICE_TUTORIAL: &str = include_str!("../../../../docs/tutorial-service.md");

/// Returns the info string and the text of each fenced code block.
fn extract_code_blocks(markdown: &str) -> Vec<(String, String)> {
    let mut blocks = Vec::new();
    let mut events = Parser::new(markdown);
    while let Some(event) = events.next() {
        if let Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(info))) = event {
            let text = events.by_ref().map_while(|event| match event {
                Event::Text(text) => Some(text.into_string()),
                _ => None,
            });
            blocks.push((info.into_string(), text.collect()));
        }
    }
    blocks
}

fn run_transcript(sandbox: &Sandbox, transcript: &str, expected_exit_code: i32) {
    for entry in format!("\n{transcript}").split("\n$ ").skip(1) {
        let mut lines = entry.lines();
        let arguments = lines.next().unwrap().strip_prefix("fleetcheck ").unwrap();
        let stdout = sandbox.run_command(arguments, expected_exit_code).stdout;
        let mut output_lines = stdout.lines();
        for expected in lines.filter(|&line| line != "...") {
            assert!(
                output_lines.any(|line| line.starts_with(expected)),
                "{arguments}: expected {expected:?} in:\n{stdout}"
            );
        }
    }
}

fn apply_hunk(text: &str, hunk: &str) -> String {
    let select_side = |other_marker: char| -> String {
        let lines = hunk.split_inclusive('\n');
        lines
            .filter(|line| !line.starts_with(other_marker))
            .map(|line| &line[1..])
            .collect()
    };
    let (old, new) = (select_side('+'), select_side('-'));
    assert_eq!(
        text.matches(&old).count(),
        1,
        "expected one match of:\n{old}"
    );
    text.replace(&old, &new)
}

fn follow_tutorial(markdown: &str, sandbox: Sandbox) -> Sandbox {
    for (info, block) in extract_code_blocks(markdown) {
        match info.split([' ', '=']).collect::<Vec<_>>()[..] {
            ["console"] => run_transcript(&sandbox, &block, 0),
            ["console", "exit", code] => run_transcript(&sandbox, &block, code.parse().unwrap()),
            [_, "quote", file] => assert_contains(&sandbox.read_file(file), &block),
            [_, "create", file] => sandbox.write_file(file, block),
            [_, "append", file] => sandbox.write_file(file, sandbox.read_file(file) + &block),
            ["diff", "file", file] => {
                sandbox.write_file(file, apply_hunk(&sandbox.read_file(file), &block));
            }
            _ => panic!("code block with unknown info string {info:?}"),
        }
    }
    sandbox
}

#[test]
fn the_main_job_of_the_readme_is_verified_on_a_cluster_in_both_languages() {
    let sandbox = Sandbox::new("");
    let models = concat!(env!("CARGO_MANIFEST_DIR"), "/../../models");
    std::os::unix::fs::symlink(models, sandbox.get_path("models")).unwrap();
    let commands = (README.lines()).filter_map(|line| line.strip_prefix("cargo run --release -- "));
    let model_files = Vec::from_iter(commands.map(|arguments| {
        let result = (sandbox.run_command(&format!("{arguments} --json"), 0)).parse_json();
        assert_eq!(result["verdict"], "verified");
        assert_eq!(result["saved"], true);
        assert_eq!(result["execution"]["workers_available"], 2);
        result["model_file"].clone()
    }));
    assert_eq!(model_files, ["models/outbox.m", "models/Outbox.tla"]);
}

#[test]
fn tla_commands_and_edits_give_the_documented_output() {
    let sandbox = follow_tutorial(TLA_TUTORIAL, Sandbox::new(""));
    assert_contains(&sandbox.read_file("late-copy.html"), "Expire(u) ==");
}

#[test]
fn commands_and_edits_give_the_documented_output() {
    let sandbox = follow_tutorial(TUTORIAL, Sandbox::new(""));
    assert_contains(
        &sandbox.read_file("late-copy.html"),
        "receiver expires record",
    );
    assert_contains(
        &sandbox.read_file("junit.xml"),
        "expiry after the last copy is safe",
    );
}

#[test]
#[ignore = "needs Python"]
fn service_commands_and_edits_give_the_documented_output() {
    let sandbox = follow_tutorial(SERVICE_TUTORIAL, create_lease_sandbox());
    assert_contains(&sandbox.read_file("release.ndjson"), "Release");
}
