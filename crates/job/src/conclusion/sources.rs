//! Adds source text to a violation, and derives its trace from its schedule.

use std::collections::{BTreeMap, BTreeSet};

use fleetcheck_engine::{MemoryPool, measure_anonymous_bytes};
use fleetcheck_frontend::{Outline, Schedule};
use fleetcheck_model::CancellationToken;

use crate::compilation::language::LoadedModel;
use crate::{JobError, RunResult, RunSpec, Violation, get_default_memory_limit};

/// Adds, for the line of `violation` and of each step, the declarations that start on it, or else
/// the line itself.
pub(crate) fn add_sources(violation: &mut Violation, spec: &RunSpec, outline: &Outline) {
    let mut lines_by_file = BTreeMap::<Option<String>, BTreeMap<u32, usize>>::new();
    let locations = violation.trace.iter().map(|step| (&step.file, step.line));
    let locations = locations.chain(violation.line.map(|line| (&violation.file, line)));
    for (file, line) in BTreeSet::from_iter(locations) {
        lines_by_file
            .entry(file.clone())
            .or_default()
            .insert(line, 1);
    }
    let Outline {
        start_states,
        rules,
        invariants,
        liveness,
        covers,
        ..
    } = outline;
    for declaration in [start_states, rules, invariants, liveness, covers]
        .into_iter()
        .flatten()
    {
        let lines = lines_by_file.get_mut(&declaration.location.file);
        if let Some(count) = lines.and_then(|lines| lines.get_mut(&declaration.location.line)) {
            *count = split_lines(&declaration.text).count().max(*count);
        }
    }
    for (file, line_counts) in lines_by_file {
        let (text, sources) = match file {
            None => (Some(&spec.model_text), &mut violation.sources),
            Some(name) => {
                let module = spec
                    .modules
                    .iter()
                    .chain(&spec.config)
                    .find(|module| module.name == name);
                (
                    module.map(|module| &module.text),
                    violation.module_sources.entry(name).or_default(),
                )
            }
        };
        let lines = Vec::from_iter(text.into_iter().flat_map(|text| split_lines(text)));
        sources.extend(line_counts.into_iter().map(|(line, count)| {
            let selected = lines
                .iter()
                .skip((line as usize).saturating_sub(1))
                .take(count);
            (line, itertools::join(selected, "\n"))
        }));
    }
}

pub(crate) fn split_lines(text: &str) -> impl Iterator<Item = &str> {
    (text.trim_start_matches('\u{feff}').lines()).flat_map(|line| line.split('\r'))
}

impl RunResult {
    /// Removes what [`Self::restore_trace`] can derive from the schedule and the model.
    pub fn remove_trace(&mut self) {
        if let Some(violation) = &mut self.violation {
            violation.trace = Vec::new();
        }
    }

    /// Undoes [`Self::remove_trace`]. `spec` is the specification of the run.
    pub fn restore_trace(&mut self, spec: &RunSpec) -> Result<(), JobError> {
        self.restore_trace_until(spec, &CancellationToken::default())
    }

    /// As [`Self::restore_trace`], in a process that may use `memory_limit` bytes, or else the default
    /// limit. An error says why there is no trace.
    pub fn restore_trace_within(
        &mut self,
        spec: &RunSpec,
        memory_limit: Option<u64>,
    ) -> Result<(), String> {
        if (self.violation.as_ref()).is_none_or(|it| it.schedule.is_none() || !it.trace.is_empty())
        {
            return Ok(());
        }
        let memory_limit = memory_limit.unwrap_or_else(get_default_memory_limit);
        // Half of the free memory is for the text of the trace.
        let trace_limit = memory_limit - memory_limit.saturating_sub(measure_anonymous_bytes()) / 2;
        let stop = CancellationToken::default();
        let lease = MemoryPool::new(trace_limit).create_lease(trace_limit, &stop);
        (self.restore_trace_until(spec, &stop)).map_err(|error| match lease.describe_exhaustion() {
            Some(_) => format!("out of memory, with a memory limit of {memory_limit} bytes"),
            None => error.to_string(),
        })
    }

    fn restore_trace_until(
        &mut self,
        spec: &RunSpec,
        stop: &CancellationToken,
    ) -> Result<(), JobError> {
        let Some(Violation {
            schedule: Some(schedule),
            trace,
            ..
        }) = &mut self.violation
        else {
            return Ok(());
        };
        if trace.is_empty() {
            let describe =
                |cause| JobError::Internal(format!("the saved schedule does not replay: {cause}"));
            let schedule = Schedule::parse_json_until(schedule.as_bytes(), stop)
                .map_err(|error| describe(error.to_string()))?;
            let model = LoadedModel::load(spec, stop)?;
            *trace = (model.get_oracle().create_trace(&schedule)).map_err(describe)?;
        }
        Ok(())
    }
}
