//! `fleetcheck suite`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use fleetcheck_job::RunResult;
use itertools::Itertools;

use crate::arguments::{OutputArguments, ResourceArguments, TargetArguments};
use crate::exit::{ExitStatus, classify_error};
use crate::output::{print_json, print_stdout, write_artifacts, write_file};
use crate::runner::{Runner, StopCondition};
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

pub fn run_suite(arguments: &SuiteArguments) -> Result<ExitStatus> {
    let stop = StopCondition::new(arguments.deadline)?;
    let filter = arguments.filter.as_deref().unwrap_or_default();
    let cases = file::load_cases(&arguments.suite, filter, &arguments.resources)?;
    let mut runner = Runner::new(&arguments.target, &arguments.resources)?;
    let mut reports = Vec::new();
    for (index, case) in cases.iter().enumerate() {
        let report = run_case(&mut runner, case, &stop);
        if !arguments.json {
            print_stdout(&format_case(&report))?;
        }
        if let (Some(directory), Some(result)) = (&arguments.artifact_dir, &report.result) {
            write_case_artifacts(directory, &create_file_stem(index, &case.name), result)?;
        }
        reports.push(report);
    }
    if let Some(path) = &arguments.junit {
        write_file(
            path,
            &junit::format_junit(&arguments.suite.to_string_lossy(), &reports)?,
        )?;
    }
    let statuses = reports.iter().map(|report| report.status).sorted();
    let status = statuses.clone().next_back().unwrap_or(CaseStatus::Passed);
    if arguments.json {
        print_json(&SuiteReport {
            status,
            runs: &reports,
        })?;
    } else {
        let mut counts = (statuses.dedup_with_count())
            .map(|(count, status)| format!("{count} {}", status.get_label()));
        print_stdout(&format!("\n{}", counts.join(", ")))?;
    }
    Ok(status.into())
}

#[derive(serde::Serialize)]
struct SuiteReport<'a> {
    status: CaseStatus,
    runs: &'a [CaseReport],
}

fn run_case(runner: &mut Runner, case: &Case, stop: &StopCondition) -> CaseReport {
    let start_time = Instant::now();
    let outcome = runner.execute_run(&case.spec, stop);
    let (status, message) = match &outcome {
        Ok(result) => case.expectation.judge_result(result),
        Err(error) => {
            let status = match classify_error(error) {
                ExitStatus::Invalid => CaseStatus::Invalid,
                ExitStatus::Incomplete => CaseStatus::Incomplete,
                _ => CaseStatus::Error,
            };
            (status, format!("{error:#}"))
        }
    };
    CaseReport {
        name: case.name.clone(),
        status,
        message,
        duration: start_time.elapsed(),
        result: outcome.ok(),
    }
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

/// Derives a portable file name from a case name. `index` keeps similar names distinct.
fn create_file_stem(index: usize, name: &str) -> String {
    let words = name.split(|character: char| !character.is_ascii_alphanumeric());
    format!(
        "{:02}-{:.100}",
        index + 1,
        words.filter(|word| !word.is_empty()).join("-")
    )
}

fn write_case_artifacts(directory: &Path, stem: &str, result: &RunResult) -> Result<()> {
    write_file(
        &directory.join(format!("{stem}.json")),
        &serde_json::to_string(result)?,
    )?;
    let output = OutputArguments {
        schedule_out: Some(directory.join(format!("{stem}.schedule.json"))),
        report: Some(directory.join(format!("{stem}.html"))),
        ..OutputArguments::default()
    };
    write_artifacts(result, &output)
}
