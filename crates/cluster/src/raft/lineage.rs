//! Keeps a worker that has served a lost history out of the runs of the current one.
//!
//! A worker keeps its searches and its last epoch across leaders. A restored or re-formed log repeats
//! run ids and epochs, and the worker's own log may lag too far to show that.

use serde::{Deserialize, Serialize};

use super::term::Term;
use super::{LogMember, OutdatedLog};
use crate::RunId;
use crate::log::ProposeError;

/// The leader that has accepted a session.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionTerm(Term);

/// What a worker has received from earlier leaders.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkerLineage {
    pub last_term: Option<SessionTerm>,
    /// The highest id of the runs that the worker holds.
    pub last_run: Option<RunId>,
}

impl LogMember {
    /// Returns the term of this leader, or `None` if its log lacks part of `lineage`.
    pub async fn verify_lineage(
        &self,
        lineage: WorkerLineage,
    ) -> Result<Option<SessionTerm>, ProposeError> {
        if let Some(term) = self.accept_lineage(lineage) {
            return Ok(Some(term));
        }
        // A deposed leader lacks the entries of its successors.
        self.confirm_leadership().await?;
        Ok(self.accept_lineage(lineage))
    }

    fn accept_lineage(&self, lineage: WorkerLineage) -> Option<SessionTerm> {
        let state = self.runs.borrow().clone();
        let history = self.replica.disk.history.applied.lock();
        let is_known = lineage.last_term.is_none_or(|SessionTerm(term)| {
            let has_run = |id| {
                id <= state.last_run_id && Term::from(state.origins.get_assignment_term(id)) <= term
            };
            history.contains_term(term) && lineage.last_run.is_none_or(has_run)
        });
        let last_log_id = history.get_last_log_id().filter(|_| is_known)?;
        Some(SessionTerm(last_log_id.leader_id.term))
    }

    /// Stops the member, so that the process restarts without the state of its worker.
    pub fn request_worker_restart(&self) {
        self.replica.replace_log(OutdatedLog::WorkerState);
    }
}
