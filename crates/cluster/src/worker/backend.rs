//! Creates the engine for a run, and owns the run's directory.

use std::sync::Arc;

use fleetcheck_engine::{MemoryLease, Participant, Resources, Summary};
use fleetcheck_job::{CancellationToken, Execution, Job, JobError, RunResult};
use fleetcheck_protocol::message::{Outcome, encode_message};
use fleetcheck_protocol::{Backend, RunId, Search};

use super::WorkerContext;
use crate::log::remove_long_trace;
use crate::wire::{MAX_FRAME_BYTES, compress_schedule, convert_job_error, decode_spec};

/// A result must fit in one frame, or its worker would resend it forever.
const MAX_RESULT_BYTES: usize = MAX_FRAME_BYTES - (1 << 10);

pub(super) struct EngineBackend {
    context: WorkerContext,
}

impl EngineBackend {
    pub fn new(context: WorkerContext) -> Self {
        Self { context }
    }

    /// Returns the runs of which an earlier process left files.
    pub fn list_stored_runs(&self) -> Vec<RunId> {
        let entries = self.context.segment_directory.read_dir();
        let parse_name = |entry: std::fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let run = name.rsplit_once('-')?.1.parse().ok()?;
            (name == self.format_directory_name(run)).then_some(run)
        };
        entries
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(parse_name)
            .collect()
    }

    fn format_directory_name(&self, run: RunId) -> String {
        format!("{}-run-{run}", self.context.cluster_id)
    }
}

impl Backend for EngineBackend {
    fn prepare_search(
        &self,
        run: RunId,
        spec: &[u8],
        stop: &CancellationToken,
    ) -> Result<Arc<dyn Search>, Outcome> {
        let mut spec = decode_spec(spec)?;
        // The compiler uses the thread count too.
        let thread_count = *spec
            .options
            .thread_count
            .get_or_insert(self.context.thread_count);
        let memory_limit =
            (spec.options.memory_limit.unwrap_or(u64::MAX)).min(self.context.memory_limit);
        let memory = self.context.memory_pool.create_lease(memory_limit, stop);
        let job = Job::prepare_with_lease(&spec, stop, memory.clone());
        let job = job.map_err(|error| convert_error(error, &memory))?;
        let name = self.format_directory_name(run);
        let resources = Resources {
            thread_count,
            memory_limit,
            memory_lease: Some(memory.clone()),
            disk_limit: spec.options.disk_limit,
            plan_directory: Some(self.context.segment_directory.with_file_name("plans")),
            identity: spec.compute_identity(&format!(
                "{name} {}",
                self.context.network.builds.get_build_id()
            )),
            zone: self.context.zone.clone(),
            directory: Some(self.context.segment_directory.join(name)),
        };
        let execution = Execution::new(job, resources)?;
        Ok(Arc::new(EngineSearch { execution, memory }))
    }

    fn remove_files(&self, run: RunId) {
        let path = self
            .context
            .segment_directory
            .join(self.format_directory_name(run));
        if let Err(error) = std::fs::remove_dir_all(&path)
            && error.kind() != std::io::ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %error, "cannot remove the segments of a run");
        }
    }
}

struct EngineSearch {
    execution: Execution,
    /// Last, so that it returns the memory of the others to the system.
    memory: Arc<MemoryLease>,
}

fn convert_error(error: JobError, memory: &MemoryLease) -> Outcome {
    (memory.describe_exhaustion()).map_or_else(|| convert_job_error(error), Outcome::Exhausted)
}

impl Search for EngineSearch {
    fn get_participant(&self) -> &dyn Participant {
        &self.execution
    }

    fn encode_result(&self, summary: Summary) -> Result<Vec<u8>, Outcome> {
        let result =
            (self.execution.finish(summary)).map_err(|error| convert_error(error, &self.memory))?;
        encode_within_limit(result, MAX_RESULT_BYTES)
    }
}

/// Encodes `result`. If it exceeds `max_bytes`, its schedule is compressed. If it still does, its violation
/// loses the schedule and keeps the verdict.
fn encode_within_limit(result: RunResult, max_bytes: usize) -> Result<Vec<u8>, Outcome> {
    let mut result = remove_long_trace(result);
    let mut bytes = encode_message(&result);
    if bytes.len() > max_bytes {
        compress_schedule(&mut result)
            .map_err(|error| Outcome::Internal(format!("cannot compress the schedule: {error}")))?;
        bytes = encode_message(&result);
    }
    let excess = format!(
        "the result takes {} bytes, but the log accepts at most {max_bytes}; check the model on one machine",
        bytes.len()
    );
    if bytes.len() > max_bytes
        && let Some(violation) = &mut result.violation
    {
        (result.compressed_schedule, violation.trace) = (None, Vec::new());
        (violation.loop_start, violation.explanation) = (None, None);
        (result.warnings).push(format!("the schedule is omitted: {excess}"));
        bytes = encode_message(&result);
    }
    match bytes.len() <= max_bytes {
        true => Ok(bytes),
        false => Err(Outcome::Incomplete(excess)),
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::{RunSpec, Verdict, Violation};

    use super::*;
    use crate::log::{self, Run, Submission};

    const MAX_BYTES: usize = 1 << 16;

    /// Returns what a client reads of a violation with `schedule`.
    fn transfer_violation(schedule: &str) -> RunResult {
        let spec = RunSpec::new("model.m", "");
        let result = RunResult {
            verdict: Verdict::Violation,
            violation: Some(Violation {
                schedule: Some(schedule.to_owned()),
                ..Violation::default()
            }),
            ..RunResult::create_incomplete(&spec, &[], "")
        };
        let bytes = encode_within_limit(result, MAX_BYTES).unwrap();
        assert!(bytes.len() <= MAX_BYTES);
        let run = Run {
            outcome: Some(log::Outcome::Result(postcard::from_bytes(&bytes).unwrap())),
            ..Run::new(1, Submission::new(spec).into())
        };
        run.get_result().unwrap()
    }

    fn transfer_incompressible_violation() -> RunResult {
        let mut random = fastrand::Rng::with_seed(1);
        transfer_violation(&String::from_iter(
            (0..MAX_BYTES).map(|_| random.alphanumeric()),
        ))
    }

    #[test]
    fn an_oversized_violation_keeps_its_schedule() {
        let schedule = "    {\n      \"name\": \"increment\"\n    },\n".repeat(MAX_BYTES);
        let result = transfer_violation(&schedule);
        assert!(result.get_schedule() == Some(&schedule));
        assert!(result.compressed_schedule.is_none() && result.warnings.is_empty());
    }

    #[test]
    fn an_incompressible_violation_keeps_its_verdict() {
        let result = transfer_incompressible_violation();
        assert_eq!(result.verdict, Verdict::Violation);
        assert!(result.warnings[0].starts_with("the schedule is omitted"));
    }

    #[test]
    #[should_panic(expected = "the schedule is missing")]
    fn known_issue_an_incompressible_violation_keeps_its_schedule() {
        let violation = transfer_incompressible_violation().violation.unwrap();
        assert!(violation.schedule.is_some(), "the schedule is missing");
    }
}
