//! Creates the engine for a run, and owns the run's directory.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fleetcheck_engine::{MemoryLease, Participant, Resources, Summary};
use fleetcheck_job::{Execution, Job, JobError};
use fleetcheck_protocol::message::{Outcome, encode_message};
use fleetcheck_protocol::{Backend, RunId, Search};

use super::WorkerContext;
use crate::log::remove_long_trace;
use crate::wire::{MAX_FRAME_BYTES, convert_job_error, decode_spec};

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
        stop: &Arc<AtomicBool>,
    ) -> Result<Arc<dyn Search>, Outcome> {
        let mut spec = decode_spec(spec)?;
        // The compiler uses the thread count too.
        let thread_count = *spec
            .options
            .thread_count
            .get_or_insert(self.context.thread_count);
        let memory_limit = (spec.options.memory_limit).unwrap_or(self.context.memory_limit);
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
            identity: spec.compute_identity(&format!("{name} {}", self.context.log.get_build_id())),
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
        let bytes = encode_message(&remove_long_trace(result));
        if bytes.len() > MAX_RESULT_BYTES {
            return Err(Outcome::Incomplete(format!(
                "the search found a violation whose result takes {} bytes, but the log accepts at \
                 most {MAX_RESULT_BYTES}; check the model on one machine",
                bytes.len()
            )));
        }
        Ok(bytes)
    }
}
