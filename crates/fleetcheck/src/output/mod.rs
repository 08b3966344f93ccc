//! Results as text, JSON, ITF and HTML.

pub mod facts;
pub mod html;
mod itf;
mod report;
pub mod status;
pub mod text;

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use fleetcheck_job::{RunResult, escape_controls};
use serde::Serialize;

use crate::arguments::OutputArguments;
use crate::exit::{CommandError, ExitStatus};

const MAX_INPUT_BYTES: u64 = 256 << 20;

/// Prints `result`, writes the files that `output` names, and returns the verdict's exit status.
pub fn emit_result(result: &RunResult, output: &OutputArguments) -> Result<ExitStatus> {
    if output.json {
        print_json(result)?;
    } else {
        print_stdout(&text::format_result(result, output))?;
    }
    write_artifacts(result, output)?;
    Ok(result.verdict.into())
}

/// Writes the schedule, the ITF trace and the report, each if `output` names a file for it.
pub fn write_artifacts(result: &RunResult, output: &OutputArguments) -> Result<()> {
    if let Some(violation) = &result.violation
        && let Some(schedule) = &violation.schedule
    {
        if let Some(path) = &output.schedule_out {
            write_file(path, schedule)?;
        }
        if let Some(path) = &output.itf_out {
            write_file(
                path,
                &format!("{:#}\n", itf::create_trace(result, violation)),
            )?;
        }
    }
    if let Some(path) = &output.report {
        write_file(path, &report::render_report(result).into_string())?;
    }
    Ok(())
}

/// Writes `content` to `path` and creates missing parent directories.
pub fn write_file(path: &Path, content: &str) -> Result<()> {
    path.parent()
        .map_or(Ok(()), std::fs::create_dir_all)
        .and_then(|()| std::fs::write(path, content))
        .with_context(|| CommandError::Invalid(format!("cannot write {}", path.display())))
}

/// Reads a file that the user named. A byte order mark selects the encoding, invalid sequences are
/// replaced, and CRLF becomes LF.
pub fn read_text_file(path: &Path) -> Result<String> {
    let read_bytes = || {
        let mut bytes = Vec::new();
        let length = File::open(path)?
            .take(MAX_INPUT_BYTES + 1)
            .read_to_end(&mut bytes)?;
        ensure!(
            length as u64 <= MAX_INPUT_BYTES,
            "it exceeds the limit of {} MiB",
            MAX_INPUT_BYTES >> 20
        );
        Ok(bytes)
    };
    let bytes = read_bytes()
        .with_context(|| CommandError::Invalid(format!("cannot read {}", path.display())))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.replace("\r\n", "\n"))
}

/// Prints `value` as one line of JSON on stdout.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    write_stdout(&serde_json::to_string(value)?)
}

/// Prints `text` and a newline on stdout, with control characters escaped.
pub fn print_stdout(text: &str) -> Result<()> {
    write_stdout(&escape_controls(text))
}

/// Prints `text` and a newline on stderr, with control characters escaped.
pub fn print_stderr(text: &str) {
    // A failure to write to stderr cannot be reported anywhere.
    let _ = writeln!(std::io::stderr(), "{}", escape_controls(text));
}

fn write_stdout(text: &str) -> Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        // The reader, such as `head`, has exited; the exit code still carries the verdict.
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to stdout"),
    }
}
