//! Suite results as JUnit XML.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use fleetcheck_job::escape_controls;
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};

use super::{CaseReport, CaseStatus};
use crate::file_replacement::discard_file;
use crate::files::create_write_error;

/// The root element begins within so many bytes of a file.
const HEADER_BYTES: u64 = 100;

/// Removes the JUnit file of an earlier suite run at `path`. Any other file may be an input, and stays.
pub fn remove_stale_junit(path: &Path) -> Result<()> {
    let mut header = Vec::new();
    // Reading a pipe would block.
    if path.is_file() {
        _ = File::open(path).and_then(|file| file.take(HEADER_BYTES).read_to_end(&mut header));
    }
    let header = String::from_utf8_lossy(&header);
    if header.starts_with("<?xml") && header.contains("<testsuites name=\"fleetcheck\"") {
        discard_file(path).with_context(|| create_write_error(path))?;
    }
    Ok(())
}

/// Formats one test case per report. An incomplete run is an error, so that it fails the gate.
/// `result_texts` has the formatted result of each report.
pub fn format_junit(
    suite_name: &str,
    reports: &[CaseReport],
    duration: std::time::Duration,
    result_texts: Vec<String>,
) -> Result<String> {
    let suite_name = &escape_controls(suite_name);
    let mut suite = TestSuite::new(suite_name);
    suite.add_test_cases(
        (reports.iter().zip(result_texts))
            .map(|(report, text)| create_test_case(suite_name, report, &text)),
    );
    let mut junit = Report::new("fleetcheck");
    junit.set_time(duration);
    junit.add_test_suite(suite);
    Ok(junit.to_string()?)
}

fn create_test_case(suite_name: &str, report: &CaseReport, result_text: &str) -> TestCase {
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
        case.set_system_out(escape_controls(result_text));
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
