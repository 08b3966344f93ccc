//! The responses to recent submissions.
//!
//! A deletion frees the key of its run, so the key alone would let a delayed copy of a submission
//! create a second run.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Submission;
use crate::RunId;

/// Five times as long as a node waits for a request on an open connection.
const MIN_RETENTION_MS: u64 = 600_000;
/// Also kept if the leader's clock steps forward.
const MIN_RETAINED_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    request_id: u64,
    submitted_at_ms: u64,
    run_id: Option<RunId>,
}

/// A response is the id of a run, or `None` for a key conflict.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecentRequests(Arc<VecDeque<Entry>>);

impl RecentRequests {
    pub fn find_response(&self, submission: &Submission) -> Option<Option<RunId>> {
        let request_id = submission.request_id?;
        let entry = self.0.iter().rfind(|entry| entry.request_id == request_id);
        entry.map(|entry| entry.run_id)
    }

    pub fn insert_response(&mut self, submission: &Submission, run_id: Option<RunId>) {
        let Some(request_id) = submission.request_id else {
            return;
        };
        let (entries, submitted_at_ms) = (Arc::make_mut(&mut self.0), submission.submitted_at_ms);
        entries.push_back(Entry {
            request_id,
            submitted_at_ms,
            run_id,
        });
        while entries.len() > MIN_RETAINED_COUNT
            && submitted_at_ms.abs_diff(entries[0].submitted_at_ms) > MIN_RETENTION_MS
        {
            entries.pop_front();
        }
    }
}
