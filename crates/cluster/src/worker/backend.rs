//! Creates the engine for a run, and owns the run's directory.

use std::sync::Arc;

use fleetcheck_protocol::message::Outcome;
use fleetcheck_protocol::{Backend, RunId, Search};

use crate::context::NodeContext;
use crate::scheduler::decode_spec;

pub(super) struct EngineBackend {
    context: NodeContext,
}

impl EngineBackend {
    pub fn new(context: NodeContext) -> Self {
        Self { context }
    }

    fn format_directory_name(&self, run: RunId) -> String {
        format!("{}-run-{run}", self.context.cluster_id)
    }
}

impl Backend for EngineBackend {
    fn prepare_search(&self, _run: RunId, spec: &[u8]) -> Result<Arc<dyn Search>, Outcome> {
        decode_spec(spec)?;
        Err(Outcome::Internal("this build has no search engine".into()))
    }

    fn remove_ended_runs(&self, active_run: Option<RunId>) {
        let active_name = active_run.map(|run| self.format_directory_name(run));
        for entry in std::fs::read_dir(&self.context.segment_directory)
            .into_iter()
            .flatten()
            .flatten()
        {
            if entry.file_name().to_str() != active_name.as_deref()
                && let Err(error) = std::fs::remove_dir_all(entry.path())
            {
                tracing::warn!(path = %entry.path().display(), %error, "cannot remove the segments of an ended run");
            }
        }
    }
}
