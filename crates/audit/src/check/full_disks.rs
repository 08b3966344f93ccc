//! The two failures that the documentation allows while a node's disk is full.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Operation, Submissions};
use crate::history::{Entry, Event, RunId};

/// The `DiskFull` entries of a history, each with its node.
pub(super) struct FullDisks<'a>(Vec<(usize, &'a Entry)>);

impl<'a> FullDisks<'a> {
    pub(super) fn collect(entries: &'a [Entry]) -> Self {
        let intervals = entries.iter().filter_map(|entry| match entry.event {
            Event::DiskFull { node } => Some((node, entry)),
            _ => None,
        });
        Self(intervals.collect())
    }

    /// A node that cannot write its log stops with exit code 4.
    pub(super) fn is_exit_expected(&self, node: usize, status: &str, time: Duration) -> bool {
        status == "exit status: 4"
            && self.0.iter().any(|&(full_node, interval)| {
                full_node == node && (interval.start..=interval.end).contains(&time)
            })
    }

    /// Lists the runs that had a memory limit and a full disk, and ended as out of disk space.
    pub(super) fn list_out_of_disk_runs(
        &self,
        operations: &[Operation],
        submissions: &Submissions,
    ) -> BTreeSet<RunId> {
        let runs = submissions.values().filter_map(|submission| {
            let (run, _) = submission.acknowledgement?;
            let attempt = submission.first_attempt;
            let reply = operations.iter().find(|operation| {
                let reason = operation.response.output["incomplete_reason"].as_str();
                operation.get_requested_run() == Some(run)
                    && reason.is_some_and(|reason| reason.starts_with("out of disk space"))
            })?;
            let has_memory_limit = (attempt.response.arguments.iter())
                .any(|argument| argument.starts_with("--memory-limit"));
            let has_full_disk = (self.0.iter())
                .any(|(_, interval)| interval.start < reply.end && attempt.start < interval.end);
            (has_memory_limit && has_full_disk).then_some(run)
        });
        runs.collect()
    }
}
