//! What the members of a simulation agree on. Each advances its copy on the merged reports.
//!
//! A batch is *settled* once its statistics are part of the agreement. With a number of walks, the
//! batches are settled in order and up to the least one with a finding, so the result is the same
//! for any members and faults. Without one, every finished batch is settled at once.

use serde::{Deserialize, Serialize};

use crate::{Finding, WalkOptions, WalkStatistics};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Agreement {
    /// No batch from this index on is settled, so a new epoch begins with it.
    pub next_batch: u64,
    pub statistics: WalkStatistics,
    /// The least one that is known.
    pub finding: Option<Finding>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    /// The first round of an epoch.
    Inventory {
        /// Members with their thread counts.
        members: Vec<(usize, u64)>,
        agreement: Agreement,
    },
    Slice(SliceReport),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SliceReport {
    /// The least batch that is not finished, and the least beyond all that were begun.
    pub open_batch: u64,
    pub unused_batch: u64,
    /// The finished batches below the round's limit for settlement.
    pub settled: WalkStatistics,
    /// All other walks that are not settled.
    pub unsettled: WalkStatistics,
    pub finding: Option<Finding>,
}

pub fn keep_least_finding(finding: &mut Option<Finding>, other: Option<Finding>) {
    *finding = (finding.take().into_iter().chain(other)).min_by_key(|finding| finding.walk_index);
}

impl Report {
    /// Returns `None` if the reports belong to different rounds.
    pub fn merge(mut self, other: Self) -> Option<Self> {
        match (&mut self, other) {
            (
                Self::Inventory { members, agreement },
                Self::Inventory {
                    members: other_members,
                    agreement: mut other,
                },
            ) => {
                members.extend(other_members);
                members.sort_unstable();
                let get_age = |it: &Agreement| (it.next_batch, it.statistics.walk_count);
                if get_age(&other) > get_age(agreement) {
                    std::mem::swap(agreement, &mut other);
                }
                keep_least_finding(&mut agreement.finding, other.finding);
            }
            (Self::Slice(report), Self::Slice(other)) => {
                report.open_batch = report.open_batch.min(other.open_batch);
                report.unused_batch = report.unused_batch.max(other.unused_batch);
                report.settled.merge(&other.settled);
                report.unsettled.merge(&other.unsettled);
                keep_least_finding(&mut report.finding, other.finding);
            }
            _ => return None,
        }
        Some(self)
    }
}

impl Agreement {
    /// Returns the index from which no batch is needed.
    pub fn get_batch_limit(&self, options: &WalkOptions) -> u64 {
        (self.finding.as_ref()).map_or(options.count_batches(), |finding| {
            get_limit_after(finding, options)
        })
    }

    pub fn is_finished(&self, options: &WalkOptions) -> bool {
        self.next_batch >= self.get_batch_limit(options)
    }

    /// Adds a round that has settled the batches below `settled_limit`. Returns the next limit.
    pub fn advance(
        &mut self,
        report: SliceReport,
        settled_limit: u64,
        options: &WalkOptions,
    ) -> u64 {
        self.statistics.merge(&report.settled);
        keep_least_finding(&mut self.finding, report.finding);
        if options.walk_count.is_none() {
            self.next_batch = report.unused_batch;
            return u64::MAX;
        }
        self.next_batch = settled_limit;
        report.open_batch.min(self.get_batch_limit(options))
    }
}

/// Returns the index from which `finding` makes batches unnecessary.
pub fn get_limit_after(finding: &Finding, options: &WalkOptions) -> u64 {
    (options.walk_count).map_or(0, |_| finding.get_batch_index() + 1)
}
