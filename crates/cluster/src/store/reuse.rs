//! Finds a run that already answers a request.

use anyhow::Result;
use redb::ReadableMultimapTable;

use super::Store;
use super::tables::KEYS;
use crate::log::{LogState, Outcome, Run};

/// Returns the entry of [`KEYS`] for the runs whose request has `request_hash`.
pub(super) fn format_request_key(request_hash: &str) -> String {
    format!("\0{request_hash}")
}

impl Store {
    /// Returns the last run with `request_hash` that `build_id` has decided, or else one that has not ended.
    pub fn find_reusable_run(
        &self,
        state: &LogState,
        request_hash: &str,
        build_id: &str,
    ) -> Result<Option<Run>> {
        let has_request = |run: &Run| run.submission.spec.compute_request_hash() == request_hash;
        // The read must end before the next one begins; see `shrink_file`.
        let ids = {
            let keys = self.begin_read()?.open_multimap_table(KEYS)?;
            let ids = keys.get(&*format_request_key(request_hash))?;
            ids.map(|id| Ok(id?.value())).collect::<Result<Vec<_>>>()?
        };
        for id in ids.into_iter().rev() {
            if let Some(run) = self.find_run(state, id)?
                && run.build_id == build_id
                && matches!(&run.outcome, Some(Outcome::Result(it)) if it.is_reusable(&run.submission.spec))
                && has_request(&run)
            {
                return Ok(Some(run));
            }
        }
        Ok(state
            .queue
            .iter()
            .find(|run| has_request(run))
            .map(|run| Run::clone(run)))
    }
}
