//! Standard output and standard error. Control characters in text are escaped.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use fleetcheck_job::escape_controls;
use serde::Serialize;
use tracing_subscriber::EnvFilter;

static HAS_PRINTED_JSON: AtomicBool = AtomicBool::new(false);

/// Logs to standard error what `FLEETCHECK_LOG` selects, or without it `default_filter`.
pub fn start_logging(default_filter: &str) {
    let filter = std::env::var("FLEETCHECK_LOG");
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter.as_deref().unwrap_or(default_filter)))
        .with_writer(std::io::stderr)
        // The report of a failed write uses `eprintln!`, which then panics.
        .log_internal_errors(false)
        .with_ansi(std::io::stderr().is_terminal())
        .init();
}

/// Prints an object for a failure if the command line has `--json`, unless one was printed before.
pub fn print_json_error(message: &str, exit_code: u8) {
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    if options.any(|option| option == "--json") && !HAS_PRINTED_JSON.load(Ordering::Relaxed) {
        _ = write_json(&serde_json::json!({"error": message, "exit_code": exit_code}));
    }
}

/// Displays a count of any width with thousands separators.
pub struct HumanCount<T>(pub T);

impl<T: Copy + Into<u128>> std::fmt::Display for HumanCount<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.0.into() {
            count @ ..1000 => write!(formatter, "{count}"),
            count => write!(
                formatter,
                "{},{:03}",
                HumanCount(count / 1000),
                count % 1000
            ),
        }
    }
}

/// Prints `value` as JSON if `is_json`, and otherwise the text that `format_text` returns.
pub fn print_value<T: Serialize>(
    value: T,
    is_json: bool,
    format_text: impl FnOnce(T) -> String,
) -> Result<()> {
    if is_json {
        HAS_PRINTED_JSON.store(true, Ordering::Relaxed);
        write_json(&value)
    } else {
        print_stdout(&format_text(value))
    }
}

/// Prints `text` and a newline on stdout.
pub fn print_stdout(text: &str) -> Result<()> {
    check_stdout_write(writeln!(std::io::stdout(), "{}", escape_controls(text)))
}

/// Prints `text` and a newline on stderr.
pub fn print_stderr(text: &str) {
    // A failure to write to stderr cannot be reported anywhere.
    let _ = writeln!(std::io::stderr(), "{}", escape_controls(text));
}

/// JSON allows DEL and the C1 controls in strings, but a terminal interprets them.
fn write_json(value: &impl Serialize) -> Result<()> {
    let mut writer = BufWriter::new(std::io::stdout().lock());
    let mut serializer = serde_json::Serializer::with_formatter(&mut writer, ControlEscaper);
    let outcome = value.serialize(&mut serializer).map_err(io::Error::from);
    check_stdout_write(
        outcome
            .and_then(|()| writeln!(writer))
            .and_then(|()| writer.flush()),
    )
}

/// Also escapes the control characters that JSON allows in a string.
struct ControlEscaper;

impl serde_json::ser::Formatter for ControlEscaper {
    fn write_string_fragment<W: Write + ?Sized>(
        &mut self,
        writer: &mut W,
        fragment: &str,
    ) -> io::Result<()> {
        fragment
            .chars()
            .try_for_each(|character| match character.is_control() {
                true => write!(writer, "\\u{:04x}", u32::from(character)),
                false => writer.write_all(character.encode_utf8(&mut [0; 4]).as_bytes()),
            })
    }
}

fn check_stdout_write(outcome: io::Result<()>) -> Result<()> {
    match outcome {
        // The reader, such as `head`, has exited; the exit code still carries the verdict.
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to stdout"),
    }
}
