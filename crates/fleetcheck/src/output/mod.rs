//! Results as text, JSON, ITF and HTML.

pub mod explanation;
pub mod facts;
pub mod html;
mod itf;
pub mod report;
mod schedule_viewer;
pub mod sources;
pub mod status;
pub mod text;
pub mod trace;
pub mod values;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use fleetcheck_job::{RunResult, Violation};

use self::text::ScheduleSource;
use crate::console::{print_stderr, print_value};
use crate::exit::{CommandError, ExitStatus};
use crate::files::{stream_file, validate_outputs, write_file};

/// How a result is shown and exported.
#[derive(Args, Clone, Debug, Default)]
pub struct OutputArguments {
    /// Write the schedule of a violation or witness, for `replay`
    #[arg(long, value_name = "FILE")]
    pub schedule_out: Option<PathBuf>,
    /// Write the trace of a violation or witness in the Informal Trace Format
    #[arg(long, value_name = "FILE")]
    pub itf_out: Option<PathBuf>,
    /// Write a self-contained HTML report
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Print one JSON object on stdout; progress goes to stderr
    #[arg(long)]
    pub json: bool,
}

impl OutputArguments {
    /// Lists the files that the options name.
    pub fn list_paths(&self) -> impl Iterator<Item = &Path> {
        let outputs = [&self.schedule_out, &self.itf_out, &self.report];
        outputs.into_iter().flatten().map(PathBuf::as_path)
    }

    /// See [`validate_outputs`].
    pub fn validate_paths(&self, inputs: &[&Path]) -> Result<()> {
        validate_outputs(self.list_paths(), inputs)
    }

    /// Writes the files, prints `result`, and returns the verdict's exit status. `source` says
    /// where the schedule is if this command does not write it.
    pub fn emit_result(&self, result: &RunResult, source: ScheduleSource) -> Result<ExitStatus> {
        let source = (self.schedule_out.as_deref()).map_or(source, ScheduleSource::File);
        // Neither a full stdout nor a failed file may suppress the other output.
        let printed = print_value(result, self.json, |result| {
            text::format_result(result, source)
        });
        self.write_files(result)?;
        printed?;
        if result.get_schedule().is_none() {
            for path in [&self.schedule_out, &self.itf_out].into_iter().flatten() {
                let path = path.display();
                print_stderr(&format!(
                    "The result has no schedule, so {path} was not written."
                ));
            }
        }
        Ok(result.verdict.into())
    }

    /// Writes the report, and the schedule and the ITF trace if `result` has them. A failure does not
    /// prevent the other files.
    pub fn write_files(&self, result: &RunResult) -> Result<()> {
        let violation = (result.violation.as_ref()).filter(|_| result.get_schedule().is_some());
        let write_trace = |(path, violation): (&PathBuf, &Violation)| {
            let message = format!(
                "the result has no trace, so {} was not written",
                path.display()
            );
            ensure!(
                !violation.trace.is_empty(),
                CommandError::Incomplete(message)
            );
            stream_file(path, |writer| itf::write_trace(writer, result, violation))
        };
        let outcomes = [
            (self.schedule_out.as_ref().zip(result.get_schedule()))
                .map(|(path, schedule)| write_file(path, schedule)),
            self.itf_out.as_ref().zip(violation).map(write_trace),
            (self.report.as_ref())
                .map(|path| stream_file(path, |writer| report::write_report(writer, result))),
        ];
        outcomes.into_iter().flatten().collect()
    }
}
