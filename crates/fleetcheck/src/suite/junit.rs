//! Suite results as JUnit XML.

use anyhow::Result;
use fleetcheck_job::escape_controls;
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};

use super::{CaseReport, CaseStatus};
use crate::arguments::LogArguments;
use crate::output::text::{ScheduleSource, format_result};

/// Formats one test case per report. An incomplete run is an error, so that it fails the gate.
/// `log` holds the runs.
pub fn format_junit(
    suite_name: &str,
    reports: &[CaseReport],
    duration: std::time::Duration,
    log: &LogArguments,
) -> Result<String> {
    let suite_name = &escape_controls(suite_name);
    let mut suite = TestSuite::new(suite_name);
    suite.add_test_cases((reports.iter()).map(|report| create_test_case(suite_name, report, log)));
    let mut junit = Report::new("fleetcheck");
    junit.set_time(duration);
    junit.add_test_suite(suite);
    Ok(junit.to_string()?)
}

fn create_test_case(suite_name: &str, report: &CaseReport, log: &LogArguments) -> TestCase {
    let mut status = match report.status {
        CaseStatus::Passed => TestCaseStatus::success(),
        CaseStatus::Failed => TestCaseStatus::non_success(NonSuccessKind::Failure),
        _ => TestCaseStatus::non_success(NonSuccessKind::Error),
    };
    status.set_type(report.status.get_label());
    status.set_message(escape_controls(&report.message));
    let mut case = TestCase::new(escape_controls(&report.name), status);
    case.set_classname(suite_name).set_time(report.duration);
    if let Some(result) = &report.result {
        let text = format_result(result, ScheduleSource::Log(log));
        case.set_system_out(escape_controls(&text));
        let properties = [
            (
                "submitter",
                result.submitter.as_deref().map(escape_controls),
            ),
            (
                "queue_position",
                result.queue_position.map(|position| position.to_string()),
            ),
            ("queued_ms", result.queued_ms.map(|time| time.to_string())),
        ];
        case.add_properties(
            properties
                .into_iter()
                .filter_map(|(name, value)| Some((name.to_owned(), value?))),
        );
    }
    case
}
