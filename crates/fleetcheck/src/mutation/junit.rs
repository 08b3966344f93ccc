//! A mutation report as JUnit XML.

use std::time::Duration;

use anyhow::Result;
use fleetcheck_job::escape_controls;
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};

use super::text::describe_outcome;
use super::{MutantReport, MutationReport, Outcome};

/// Formats one test case per mutant and premise. An accepted one is skipped.
pub fn format_junit(report: &MutationReport) -> Result<String> {
    let create_case = |mutant: &MutantReport| {
        let mut status = match mutant.outcome {
            _ if mutant.is_accepted => TestCaseStatus::skipped(),
            Outcome::Survived => TestCaseStatus::non_success(NonSuccessKind::Failure),
            Outcome::Undecided => TestCaseStatus::non_success(NonSuccessKind::Error),
            Outcome::Killed | Outcome::Equivalent => TestCaseStatus::success(),
        };
        let text = escape_controls(&describe_outcome(mutant, report, true));
        let summary = text.lines().next().unwrap_or_default();
        status.set_type(mutant.outcome.to_string());
        status.set_message(format!("line {}: {summary}", mutant.line));
        let mut case = TestCase::new(escape_controls(&mutant.id), status);
        case.set_classname(escape_controls(&mutant.file))
            .set_system_out(text);
        case
    };
    let mut suite = TestSuite::new(escape_controls(&report.model_file));
    suite.add_test_cases(report.iter_entries().map(create_case));
    let mut junit = Report::new("fleetcheck");
    junit.set_time(Duration::from_secs_f64(report.elapsed_seconds));
    junit.add_test_suite(suite);
    Ok(junit.to_string()?)
}
