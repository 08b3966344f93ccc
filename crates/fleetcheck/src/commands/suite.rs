//! `fleetcheck suite`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use fleetcheck_job::{RunResult, Verdict};
use itertools::Itertools;
use serde_json::value::RawValue;

use crate::arguments::{ResourceArguments, TargetArguments};
use crate::console::{print_stdout, print_value};
use crate::exit::ExitStatus;
use crate::files::{remove_output, validate_outputs, write_file};
use crate::output::OutputArguments;
use crate::output::facts::list_caveats;
use crate::output::text::{ScheduleSource, format_result};
use crate::runner::{Runner, StopCondition};
use crate::suite::execution::Execution;
use crate::suite::spool::TextSpool;
use crate::suite::sweep::{SmallestFailure, find_smallest_failures};
use crate::suite::{Case, CaseReport, CaseStatus, file, junit};

#[derive(Args, Debug)]
#[command(after_help = "\
Examples:
  fleetcheck suite suite.toml
  fleetcheck suite suite.toml --deadline 10m --junit junit.xml --artifact-dir artifacts
  fleetcheck suite nightly.toml --cluster cluster.toml")]
pub struct SuiteArguments {
    /// The TOML file that lists models, constants and expected verdicts
    #[arg(value_name = "SUITE.toml")]
    suite: PathBuf,
    /// Run only the runs whose name contains this text
    #[arg(long, value_name = "TEXT")]
    filter: Option<String>,
    /// Time for the whole suite, such as 10m; runs that it stops are incomplete
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// Write JUnit XML
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// Write each run's JSON result, HTML report and schedule to this directory
    #[arg(long, value_name = "DIR")]
    artifact_dir: Option<PathBuf>,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    resources: ResourceArguments,
    #[command(flatten)]
    target: TargetArguments,
}

/// The extensions of a run's files in `--artifact-dir`.
const ARTIFACT_EXTENSIONS: [&str; 3] = ["json", "schedule.json", "html"];

pub fn run_suite(arguments: &SuiteArguments) -> Result<ExitStatus> {
    let stop = StopCondition::new(arguments.deadline)?;
    let filter = arguments.filter.as_deref().unwrap_or_default();
    // However this command ends, no file of an earlier one may pass for its result.
    (arguments.junit.as_deref()).map_or(Ok(()), junit::remove_stale_junit)?;
    // With a cluster, `--memory-limit` applies to its nodes.
    let memory_limit = (arguments.resources.node.memory_limit)
        .filter(|_| {
            arguments.target.log.cluster.is_none() && arguments.target.local_cluster.is_none()
        })
        .unwrap_or_else(fleetcheck_job::get_default_memory_limit);
    let selection =
        file::select_runs(&arguments.suite, filter, &arguments.resources, memory_limit)?;
    let get_artifact_paths = |stem: &String| {
        let directory = arguments.artifact_dir.as_ref()?;
        Some(ARTIFACT_EXTENSIONS.map(|extension| directory.join(format!("{stem}.{extension}"))))
    };
    let stems = selection.artifact_stems.iter();
    let artifacts = stems.filter_map(get_artifact_paths).flatten().collect_vec();
    let outputs = arguments.junit.iter().chain(&artifacts);
    let inputs = Vec::from_iter(selection.input_paths.iter().map(PathBuf::as_path));
    validate_outputs(outputs.map(PathBuf::as_path), &inputs)?;
    artifacts.iter().try_for_each(|path| remove_output(path))?;
    let cases = (selection.cases)
        .and_then(|cases| file::validate_cases(cases, &stop))
        .with_context(|| file::create_suite_error(&arguments.suite))?;

    let log = &arguments.target.log;
    let mut runner = Runner::new(&arguments.target, &arguments.resources, &stop)?;
    // An output that fails must not suppress the others.
    let mut output_errors = Vec::new();
    let mut reports = BTreeMap::new();
    let [mut json_spool, mut text_spool] = [cases.len(); 2].map(TextSpool::new);
    let start_time = Instant::now();
    let execution = Execution {
        cases: &cases,
        target: &arguments.target,
        resources: &arguments.resources,
        stop: &stop,
    };
    execution.execute_cases(&mut runner, |index, mut report| {
        if !arguments.json {
            output_errors.extend(print_stdout(&format_case(&report)).err());
        }
        let paths = get_artifact_paths(&cases[index].artifact_stem);
        if let Some((paths, result)) = paths.zip(report.result.as_ref()) {
            output_errors.extend(write_artifacts(paths, result).err());
        }
        if arguments.json {
            let json = serde_json::to_string(&report)?;
            json_spool.write_text(index, json);
        }
        if let Some(result) = &mut report.result {
            if arguments.junit.is_some() {
                let text = format_result(result, ScheduleSource::Log(log));
                text_spool.write_text(index, text);
            }
            result.remove_trace();
            result
                .violation
                .iter_mut()
                .for_each(|it| it.schedule = None);
        }
        reports.insert(index, report);
        Ok(())
    })?;
    let reports = reports.into_values().collect_vec();
    if let Some(path) = &arguments.junit {
        let suite_name = arguments.suite.to_string_lossy();
        write_file(
            path,
            &junit::format_junit(
                &suite_name,
                &reports,
                start_time.elapsed(),
                text_spool.read_texts()?,
            )?,
        )?;
    }
    output_errors.into_iter().next().map_or(Ok(()), Err)?;
    print_summary(&cases, &reports, arguments.json.then_some(json_spool))
}

/// Prints the count of each status, or the reports of `json_spool`, and returns the exit status.
fn print_summary(
    cases: &[Case],
    reports: &[CaseReport],
    json_spool: Option<TextSpool>,
) -> Result<ExitStatus> {
    let is_json = json_spool.is_some();
    let run_texts = json_spool.map_or(Ok(Vec::new()), TextSpool::read_texts)?;
    let statuses = reports.iter().map(|report| report.status).sorted();
    let status = statuses.clone().max().unwrap_or(CaseStatus::Passed);
    let failures = cases.iter().zip(reports).filter_map(|(case, report)| {
        let result = report
            .result
            .as_ref()
            .filter(|result| result.verdict == Verdict::Violation)?;
        let violation = case.expectation.find_violation(result)?;
        let key = (case.entry_name.as_str(), violation.property.as_str());
        (!case.point.ranks.is_empty()).then_some((key, &case.point))
    });
    let summary = SuiteReport {
        smallest_failures: find_smallest_failures(failures),
        status,
        runs: run_texts
            .into_iter()
            .map(RawValue::from_string)
            .try_collect()?,
    };
    print_value(summary, is_json, |summary| {
        let lines = summary.smallest_failures.iter().map(
            |SmallestFailure {
                 name,
                 property,
                 point,
                 ..
             }| {
                format!(
                    "{name}: {property:?} first fails at {}\n",
                    point.format_constants()
                )
            },
        );
        let mut counts = (statuses.dedup_with_count())
            .map(|(count, status)| format!("{count} {}", status.get_label()));
        format!("\n{}{}", lines.format(""), counts.join(", "))
    })?;
    Ok(status.into())
}

#[derive(serde::Serialize)]
struct SuiteReport<'a> {
    status: CaseStatus,
    runs: Vec<Box<RawValue>>,
    smallest_failures: Vec<SmallestFailure<'a>>,
}

fn format_case(report: &CaseReport) -> String {
    let caveats = report.result.iter().flat_map(list_caveats);
    let lines = std::iter::once(report.message.clone()).chain(caveats);
    format!(
        "{:<10} {:>7.2} s  {}\n{}",
        report.status.get_label(),
        report.duration.as_secs_f64(),
        report.name,
        lines.format_with("\n", |line, write| write(&format_args!("{:22}{line}", "")))
    )
}

fn write_artifacts([json, schedule, report]: [PathBuf; 3], result: &RunResult) -> Result<()> {
    write_file(&json, &serde_json::to_string(result)?)?;
    let output = OutputArguments {
        schedule_out: Some(schedule),
        report: Some(report),
        ..OutputArguments::default()
    };
    output.write_files(result)
}
