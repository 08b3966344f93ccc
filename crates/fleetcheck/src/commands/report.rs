//! `fleetcheck report`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use clap::Args;
use fleetcheck_cluster::client::DEFAULT_TIMEOUT;

use crate::arguments::LogArguments;
use crate::exit::{CommandError, ExitStatus};
use crate::model_files::list_source_paths;
use crate::output::OutputArguments;
use crate::output::sources::write_sources;
use crate::output::text::ScheduleSource;
use crate::runner::{RunReference, load_run};

#[derive(Args, Debug)]
#[command(after_help = "\
Examples:
  fleetcheck report 12 --report run.html
  fleetcheck report 12 --cluster cluster.toml --schedule-out schedule.json
  fleetcheck report result.json --itf-out trace.itf.json")]
pub struct ReportArguments {
    /// A run id, or a file that holds the output of --json
    run: RunReference,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    log: LogArguments,
    /// Write the exact model, configuration, modules and options of the run to this directory
    #[arg(long, value_name = "DIR")]
    sources_out: Option<PathBuf>,
    /// Memory for deriving the trace of a run in a log [default: 80% of the machine or cgroup]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| text.parse().map(|ByteSize(bytes)| bytes))]
    memory_limit: Option<u64>,
}

pub fn run_report(arguments: &ReportArguments) -> Result<ExitStatus> {
    let ReportArguments {
        run,
        output,
        log,
        sources_out,
        memory_limit,
    } = arguments;
    match (sources_out, run) {
        (Some(directory), RunReference::Handle(handle)) => {
            write_sources(
                &load_run(*handle, log, DEFAULT_TIMEOUT)?.run.submission.spec,
                directory,
            )?;
        }
        (Some(_), _) => bail!(CommandError::Invalid(
            "--sources-out needs the handle of a run; a result file has no sources".to_owned()
        )),
        _ => {}
    }
    let result = run.load_result_within(log, *memory_limit)?;
    output.validate_paths(&[])?;
    let sources = list_source_paths(&result, output.list_paths());
    let mut inputs = Vec::from_iter(sources.iter().map(PathBuf::as_path));
    let source = match run {
        RunReference::Handle(_) => ScheduleSource::Log(log),
        RunReference::File(path) => {
            inputs.push(path);
            ScheduleSource::ResultFile(path)
        }
    };
    output.validate_paths(&inputs)?;
    output.emit_result(&result, source)?;
    Ok(ExitStatus::Success)
}
