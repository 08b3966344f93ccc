//! A temporary directory in which the binary runs.

use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

pub const OUTBOX: &str = include_str!("../../../../models/outbox.m");
pub const TINY: &str = "--const PROCESS_COUNT=2 --const DOCUMENT_COUNT=2 --const UPDATE_COUNT=1";
pub const DEEP_DEFECT: &str =
    "--const PROCESS_COUNT=2 --const DOCUMENT_COUNT=2 --const RETAIN_AGED_RECORDS=false";
pub const SMALL: &str = "--const UPDATE_COUNT=1 --symmetry off";
/// The same with every state stored, so that a run lasts long enough to meet a fault.
pub const SMALL_FLAT: &str = "--const UPDATE_COUNT=1 --symmetry off --search levels --space flat";

/// Counts to `LIMIT` and wraps. The invariant fails once `LIMIT` exceeds 5.
pub const COUNTER: &str = r#"
const LIMIT: 3;
var count: 0 .. LIMIT;
startstate "zero" begin count := 0; end;
rule "counter increments" count < LIMIT ==> begin count := count + 1; end;
rule "clock resets" count = LIMIT ==> begin count := 0; end;
invariant "count stays small" count <= 5;
"#;

/// The server is not fair, so the clock may tick forever while a request waits.
pub const LASSO: &str = r#"
var is_waiting, is_odd: boolean;
startstate "idle" begin is_waiting := false; is_odd := false; end;
rule "client requests" !is_waiting ==> begin is_waiting := true; end;
rule "server responds" is_waiting ==> begin is_waiting := false; end;
fair rule "clock ticks" begin is_odd := !is_odd; end;
liveness "request is served" is_waiting leadsto !is_waiting;
"#;

/// Has 2^31 states without structure, and each one is slow to expand.
pub const LONG_RUNNING: &str = r#"
const MULTIPLIER: 48271;
var value: 0 .. 2147483646;
startstate begin value := 1; end;
ruleset offset: 1 .. 2 do rule "mix"
var round: 0 .. 1000;
begin
  round := 0;
  while round < 500 + value % 7 do
    value := (value * MULTIPLIER + offset) % 2147483647;
    round := round + 1;
  end;
end; end;
"#;

/// Returns the outbox model without its last property. The fairness check would triple the time of
/// a flat search.
pub fn remove_leadsto(outbox: &str) -> String {
    let (text, _) = outbox
        .split_once("  liveness \"update is eventually delivered\"")
        .unwrap();
    format!("{text}end;\n")
}

pub struct Sandbox {
    directory: TempDir,
}

#[derive(Debug)]
pub struct Output {
    pub exit_code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Sandbox {
    /// Creates a directory that holds `model_text` as `model.m`.
    pub fn new(model_text: impl AsRef<[u8]>) -> Self {
        let sandbox = Self {
            directory: TempDir::new().unwrap(),
        };
        sandbox.write_file("model.m", model_text);
        sandbox
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// Creates a command from `arguments`, which are split as a shell splits them.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_fleetcheck"));
        command
            .args(shlex::split(arguments).unwrap())
            .current_dir(self.directory.path())
            .env("FLEETCHECK_BREAKPOINT_DIR", self.directory.path())
            .env("FLEETCHECK_DATA_DIR", self.get_path("data"));
        command
    }

    /// Runs the binary and asserts its exit code.
    #[track_caller]
    pub fn run_command(&self, arguments: &str, expected_exit_code: i32) -> Output {
        let output = Output::from(self.create_command(arguments).output().unwrap());
        assert_eq!(
            output.exit_code, expected_exit_code,
            "{arguments}: {output:#?}"
        );
        output
    }

    /// Runs `check model.m --json`, asserts its exit code and returns the result.
    #[track_caller]
    pub fn check_model(&self, options: &str, expected_exit_code: i32) -> Value {
        self.run_command(
            &format!("check model.m --json {options}"),
            expected_exit_code,
        )
        .parse_json()
    }
}

impl From<std::process::Output> for Output {
    fn from(output: std::process::Output) -> Self {
        Self {
            exit_code: output.status.code().expect("a signal ended the process"),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }
}

impl Output {
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }

    pub fn get_first_line(&self) -> &str {
        self.stdout.lines().next().unwrap_or_default()
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// Encodes `text` as editors on Windows do: with CRLF, as UTF-8 and as UTF-16, each with a BOM.
pub fn encode_for_windows(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let utf16 = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    [text.into_bytes(), utf16]
}

/// A child process that is killed when this is dropped.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Reads `stream` up to a line that contains `marker`, and returns the rest of that line. The
/// remaining output is discarded in the background.
pub fn read_after_marker(stream: impl Read + Send + 'static, marker: &str) -> String {
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    let rest = lines.find_map(|line| Some(line.split_once(marker)?.1.to_owned()));
    std::thread::spawn(move || lines.for_each(drop));
    rest.unwrap_or_else(|| panic!("the output ended without {marker:?}"))
}

/// Polls `condition`. The timeout only keeps a broken test from hanging.
#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(
            start_time.elapsed() < Duration::from_secs(300),
            "the condition never held"
        );
        std::thread::sleep(Duration::from_millis(5));
    }
}
