//! `fleetcheck suite`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use fleetcheck_job::{RunResult, Verdict};
use itertools::Itertools;

use crate::arguments::{ResourceArguments, TargetArguments};
use crate::console::{print_stdout, print_value};
use crate::exit::ExitStatus;
use crate::files::{remove_output, validate_outputs, write_file};
use crate::model_files::list_model_paths;
use crate::output::OutputArguments;
use crate::runner::{Runner, StopCondition};
use crate::suite::execution::Execution;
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
    let cases = file::load_cases(&arguments.suite, filter, &arguments.resources)?;
    let artifacts = (arguments.artifact_dir.iter())
        .flat_map(|directory| list_artifact_paths(directory, &cases))
        .collect_vec();
    let outputs = arguments.junit.iter().chain(artifacts.iter().flatten());
    let models = cases.iter().flat_map(|case| list_model_paths(&case.spec));
    let log = &arguments.target.log;
    let inputs = models.chain([&*arguments.suite]).collect_vec();
    validate_outputs(outputs.map(PathBuf::as_path), &inputs)?;

    let mut runner = Runner::new(&arguments.target, &arguments.resources)?;
    // A case without a schedule or a result must not keep the files of an earlier suite run.
    (artifacts.iter().flatten()).try_for_each(|path| remove_output(path))?;
    let mut reports = BTreeMap::new();
    let start_time = Instant::now();
    let execution = Execution {
        cases: &cases,
        target: &arguments.target,
        resources: &arguments.resources,
        stop: &stop,
    };
    execution.execute_cases(&mut runner, |index, report| {
        if !arguments.json {
            print_stdout(&format_case(&report))?;
        }
        if let (Some(paths), Some(result)) = (artifacts.get(index), &report.result) {
            write_artifacts(paths.clone(), result)?;
        }
        reports.insert(index, report);
        Ok(())
    })?;
    let reports = reports.into_values().collect_vec();
    if let Some(path) = &arguments.junit {
        let suite_name = arguments.suite.to_string_lossy();
        write_file(
            path,
            &junit::format_junit(&suite_name, &reports, start_time.elapsed(), log)?,
        )?;
    }
    print_summary(&cases, &reports, arguments.json)
}

/// Prints the count of each status, or all `reports` as JSON, and returns the exit status.
fn print_summary(cases: &[Case], reports: &[CaseReport], is_json: bool) -> Result<ExitStatus> {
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
        runs: reports,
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
    runs: &'a [CaseReport],
    smallest_failures: Vec<SmallestFailure<'a>>,
}

fn format_case(report: &CaseReport) -> String {
    format!(
        "{:<10} {:>7.2} s  {}\n{:22}{}",
        report.status.get_label(),
        report.duration.as_secs_f64(),
        report.name,
        "",
        report.message
    )
}

/// Derives portable file names from the case names. A number keeps similar names distinct.
fn list_artifact_paths(directory: &Path, cases: &[Case]) -> Vec<[PathBuf; 3]> {
    let list_paths = |case: &Case| {
        let number = match case.point.ranks.is_empty() {
            true => format!("{:02}", case.number),
            false => format!("{:02}.{}", case.number, case.point_number),
        };
        let words = (case.name).split(|character: char| !character.is_ascii_alphanumeric());
        let stem = words.filter(|word| !word.is_empty()).join("-");
        ARTIFACT_EXTENSIONS
            .map(|extension| directory.join(format!("{number}-{stem:.100}.{extension}")))
    };
    cases.iter().map(list_paths).collect()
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
