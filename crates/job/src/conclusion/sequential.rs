//! The result of a model whose meaning depends on the order of the search.

use fleetcheck_frontend::{PrintedText, SequentialOptions};

use crate::conclusion::sources::add_sources;
use crate::records::result::compute_depth;
use crate::{Job, JobError, RuleCoverage, RunResult, Verdict};

impl Job {
    /// Searches in the reference interpreter, on this thread. The compiled model of such a job has no state.
    pub(crate) fn search_sequentially(&self, cause: &str) -> Result<RunResult, JobError> {
        let (settings, outline) = (&self.settings, self.model.get_outline());
        let options = SequentialOptions {
            thread_count: (self.spec.options.thread_count)
                .unwrap_or_else(crate::get_default_thread_count),
            allowed_doubts: self.spec.options.allow.clone(),
            deadlock: settings.deadlock,
            max_depth: self.spec.options.max_depth,
            checks_liveness: settings.checks_liveness(),
            uses_symmetry: settings.symmetry_off_reason.is_none(),
            is_depth_first: self.spec.options.is_depth_first && !settings.has_depth_bound,
        };
        let outcome = self
            .model
            .get_source()
            .search_sequentially(&options, &self.stop);
        if self.stop.is_cancelled() {
            return Err(JobError::Stopped);
        }
        let (mut outcome, mut result) = (outcome?, self.create_incomplete(&[], ""));
        (result.properties_checked, result.properties_not_checked) =
            settings.classify_properties(outline, &[], outcome.violation.as_ref());
        if outcome.reached_max_depth {
            let reason = "--max-depth has cut off the search";
            (result.properties_not_checked).extend(self.list_unchecked_postconditions(reason));
        }
        if let Some(violation) = &mut outcome.violation {
            add_sources(violation, &self.spec, outline);
        }
        let rule_coverage = Vec::from_iter(outline.rules.iter().zip(&outcome.rule_counts).map(
            |(rule, &fired)| RuleCoverage {
                name: rule.name.clone(),
                line: rule.location.line,
                fired,
            },
        ));
        let unfired_rules = rule_coverage.iter().filter(|it| it.fired == 0);
        result.rules_never_fired = unfired_rules.map(|it| it.name.clone()).collect();
        result.add_handler_coverage(outcome.handlers);
        result.bounds.reached_max_depth = outcome.reached_max_depth;
        result.warnings.push(format!(
            "{cause} depends on the order of the search, so one thread has searched in TLC's order, \
             and the result has no digest and no schedule"
        ));
        if outcome.has_merged_trace {
            let warning = "the trace passes through states that the VIEW or the SYMMETRY merges, so it assumes that those hold";
            result.warnings.push(warning.to_owned());
        }
        let printed = PrintedText {
            lines: outcome.printed_lines,
            ..PrintedText::default()
        };
        let mut result = RunResult {
            verdict: match outcome.violation {
                Some(_) => Verdict::Violation,
                None => Verdict::Verified,
            },
            incomplete_reason: None,
            states: outcome.level_counts.iter().sum(),
            transitions: Some(outcome.rule_counts.iter().sum()),
            depth: Some(compute_depth(&outcome.level_counts)),
            level_counts: Some(outcome.level_counts),
            is_digest_partial: true,
            violation: outcome.violation,
            rule_coverage,
            doubts: (self.spec.options)
                .mark_doubts(outcome.doubts.into_iter().chain(result.doubts)),
            printed: Some(printed).filter(|it| !it.lines.is_empty()),
            ..result
        };
        result.apply_doubts();
        Ok(result)
    }
}
