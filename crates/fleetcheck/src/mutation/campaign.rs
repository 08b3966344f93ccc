//! Checks the mutants of a verified model. See `journal/design/mutation.md`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fleetcheck_engine::{DeadlockMode, MemoryPool};
use fleetcheck_job::{
    ComparedMutant, ComparisonLimit, DoubtName, JobError, Mutation, MutationKind, MutationList,
    RunResult, RunSpec, Verdict, get_default_memory_limit, get_default_thread_count,
    validate_until,
};
use itertools::Itertools;

use super::{MutantReport, Outcome};
use crate::arguments::{ResourceArguments, TargetArguments};
use crate::exit::{ExitStatus, classify_error};
use crate::runner::{Runner, StopCondition, execute_concurrently, retry_submission};

/// By default a mutant may take this many times as long as the model, and at least `MIN_TIMEOUT`.
const TIMEOUT_FACTOR: f64 = 5.0;
const MIN_TIMEOUT: Duration = Duration::from_secs(4);
/// A model that takes longer gains from more threads than one.
const SMALL_MODEL_SECONDS: f64 = 2.0;
/// The steps of a mutant with the model's states are compared in at most so many of them.
const COMPARED_STATE_COUNT: usize = 20_000;

pub struct Campaign<'a> {
    pub spec: &'a RunSpec,
    /// The result of `spec`.
    pub original: &'a RunResult,
    pub list: &'a MutationList,
    pub timeout: Option<Duration>,
    pub target: &'a TargetArguments,
    pub resources: &'a ResourceArguments,
    pub stop: &'a StopCondition,
}

/// The result of a mutant, or why it has none.
type MutantResult = Result<RunResult, String>;

impl Campaign<'_> {
    fn get_timeout(&self) -> Duration {
        let default = Duration::from_secs_f64(self.original.elapsed_seconds * TIMEOUT_FACTOR);
        self.timeout.unwrap_or(default.max(MIN_TIMEOUT))
    }

    fn get_thread_count(&self) -> usize {
        (self.resources.node.thread_count).unwrap_or_else(get_default_thread_count)
    }

    fn create_spec(&self, report: &MutantReport) -> RunSpec {
        self.spec.create_mutant(self.list, &[&report.mutation])
    }

    /// Sets the outcome of each report, and removes those whose edit gives no valid model.
    pub fn check_mutants(&self, reports: &mut Vec<MutantReport>) -> Result<()> {
        let mut validities = vec![true; reports.len()];
        let validate = |_: &mut (), index| {
            validate_until(&self.create_spec(&reports[index]), &self.stop.get_token())
        };
        execute_concurrently(
            vec![(); self.get_thread_count()],
            reports.len(),
            validate,
            |index, result| {
                validities[index] = !matches!(result, Err(JobError::Invalid(_)));
                Ok(())
            },
        )?;
        let mut validities = validities.into_iter();
        reports.retain(|_| validities.next() == Some(true));
        let results = self.execute_specs(reports.len(), self.get_timeout(), |it| {
            self.create_spec(&reports[it])
        })?;
        for (report, result) in reports.iter_mut().zip(results) {
            self.record_result(report, result);
        }
        Ok(())
    }

    fn record_result(&self, report: &mut MutantReport, result: MutantResult) {
        match result {
            Ok(RunResult {
                violation: Some(violation),
                ..
            }) => {
                (report.outcome, report.property) =
                    (Outcome::Killed, Some(violation.property.clone()));
                report.violation = Some(violation);
            }
            Ok(result) if result.verdict == Verdict::Verified => {
                let original = self.original;
                let has_equal_states = (result.states, &result.state_digest)
                    == (original.states, &original.state_digest);
                report.states = Some(result.states);
                report.outcome = match changes_steps(report) && has_equal_states {
                    true => Outcome::Equivalent,
                    false => Outcome::Survived,
                };
            }
            Ok(result) => report.undecided_reason = result.incomplete_reason,
            Err(message) => report.undecided_reason = Some(message),
        }
    }

    /// Executes `count` runs. Most mutants of a large model fail early too, so all begin side by side, on one thread each.
    fn execute_specs(
        &self,
        count: usize,
        timeout: Duration,
        create_spec: impl Fn(usize) -> RunSpec + Sync,
    ) -> Result<Vec<MutantResult>> {
        let create_runner = || Runner::new(self.target, self.resources, self.stop);
        let mut runner = create_runner()?;
        let is_local = self.target.log.cluster.is_none() && self.target.local_cluster.is_none();
        let concurrent_count = runner
            .count_workers()?
            .unwrap_or(self.get_thread_count())
            .clamp(1, count.max(1));
        let is_small = self.original.elapsed_seconds < SMALL_MODEL_SECONDS || concurrent_count == 1;
        let first_timeout = if is_small {
            timeout
        } else {
            timeout.min(MIN_TIMEOUT)
        };
        let execute_first = |runner: &mut Runner, index| {
            let mut spec = create_spec(index);
            if is_local {
                spec.options.thread_count = Some(self.get_thread_count() / concurrent_count);
            }
            self.execute_spec(runner, &spec, first_timeout)
        };
        let runners = (0..concurrent_count)
            .map(|_| create_runner())
            .try_collect()?;
        let mut results = vec![Err(String::new()); count];
        execute_concurrently(runners, count, execute_first, |index, result| {
            results[index] = result?;
            Ok(())
        })?;
        for (index, result) in results.iter_mut().enumerate() {
            if !is_small && result.as_ref().is_ok_and(|it| !it.is_conclusive()) {
                *result = self.execute_spec(&mut runner, &create_spec(index), timeout)?;
            }
        }
        Ok(results)
    }

    fn execute_spec(
        &self,
        runner: &mut Runner,
        spec: &RunSpec,
        timeout: Duration,
    ) -> Result<MutantResult> {
        let stop = self.stop.add_timeout(timeout);
        match retry_submission(spec, &stop, || runner.execute_transient_run(spec, &stop)) {
            Err(error) if classify_error(&error) != ExitStatus::Internal => {
                Ok(Err(format!("{error:#}")))
            }
            result => Ok(Ok(result.context("the check of a mutant has failed")?)),
        }
    }

    /// Finds the shortest behaviour that tells each verified mutant from the model. One that has such a behaviour has survived.
    pub fn compare_mutants(&self, reports: &mut [MutantReport]) -> Result<()> {
        let is_compared = |it: &&mut MutantReport| it.states.is_some() && changes_steps(it);
        let mut reports = reports.iter_mut().filter(is_compared).collect_vec();
        let deadline =
            Instant::now() + self.get_timeout().min(Duration::from_secs(u32::MAX.into()));
        let mutants = reports.iter().map(|report| ComparedMutant {
            spec: self.create_spec(report),
            rules: &report.mutation.rules,
            limit: match report.outcome {
                Outcome::Equivalent => ComparisonLimit::StateCount(COMPARED_STATE_COUNT),
                _ => ComparisonLimit::Deadline(deadline),
            },
        });
        let token = self.stop.create_run_token();
        let memory_limit =
            (self.spec.options.memory_limit).unwrap_or_else(get_default_memory_limit);
        let _lease = MemoryPool::new(memory_limit).create_lease(memory_limit, &token);
        let comparisons =
            match self
                .spec
                .compare_mutants(&mutants.collect_vec(), self.get_thread_count(), &token)
            {
                Err(_) if token.is_cancelled() => vec![Default::default(); reports.len()],
                comparisons => comparisons?,
            };
        for (report, comparison) in reports.iter_mut().zip(comparisons) {
            if comparison.difference.is_some() {
                report.outcome = Outcome::Survived;
            } else if report.outcome == Outcome::Equivalent
                && !comparison.is_exhaustive
                && comparison.compared_states + 1 < COMPARED_STATE_COUNT
            {
                report.outcome = Outcome::Undecided;
                report.undecided_reason = Some(
                    "it has the same states, but the comparison of its steps was stopped"
                        .to_owned(),
                );
            }
            report.comparison = Some(comparison);
        }
        Ok(())
    }

    /// Lists the properties that no mutant violates. A check reports one violation, so the killed mutants are
    /// checked again without the properties that have killed one, as long as that finds another.
    pub fn list_idle_properties(&self, reports: &[MutantReport]) -> Result<Vec<String>> {
        let properties =
            || (self.list.mutations.iter()).filter(|it| it.kind == MutationKind::Property);
        let is_checked = |name: &&String| {
            self.original
                .properties_checked
                .iter()
                .any(|it| it.name == **name)
        };
        let mut idle_names =
            BTreeSet::from_iter(properties().map(|it| &it.declaration).filter(is_checked));
        let mut kills = Vec::from_iter(
            reports
                .iter()
                .filter_map(|it| Some((&it.mutation, it.property.clone()?))),
        );
        while !kills.is_empty() {
            idle_names.retain(|name| kills.iter().all(|(_, property)| property != *name));
            if idle_names.is_empty() {
                break;
            }
            let disabled =
                Vec::from_iter(properties().filter(|it| !idle_names.contains(&it.declaration)));
            let create_spec = |index: usize| {
                let mutations: Vec<&Mutation> = [&disabled[..], &[kills[index].0]].concat();
                let mut spec = self.spec.create_mutant(self.list, &mutations);
                spec.options.deadlock = Some(DeadlockMode::Off);
                spec.options.allow.extend(DoubtName::ALL);
                spec
            };
            let results = self.execute_specs(kills.len(), self.get_timeout() / 2, create_spec)?;
            let find_kill = |((mutation, _), result): (_, MutantResult)| {
                let property = result.ok()?.violation?.property;
                idle_names
                    .contains(&property)
                    .then_some((mutation, property))
            };
            kills = kills
                .into_iter()
                .zip(results)
                .filter_map(find_kill)
                .collect();
        }
        Ok(idle_names.into_iter().cloned().collect())
    }
}

fn changes_steps(report: &MutantReport) -> bool {
    matches!(report.kind, MutationKind::Guard | MutationKind::Effect)
}
