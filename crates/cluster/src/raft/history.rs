//! The log ids of all entries of a log, purged ones included, and the comparison of two logs.
//!
//! After the loss of too many disks, two logs of one cluster can each hold committed entries that the
//! other lacks. Raft's comparison of the last log ids cannot detect that.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::term::LogId;
use crate::RunId;
use crate::log::RunHandle;

/// A log that lags by more leaders than this has no common prefix with the current one.
const MAX_LEADER_COUNT: usize = 1024;
/// A fork changes the last runs of a legacy log, so only that many are looked up in another log.
const COMPARED_HANDLE_COUNT: usize = 64;

/// The last log id of each leader, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History(Vec<LogId>);

impl History {
    pub fn insert_log_id(&mut self, log_id: LogId) {
        match self.find_leader(log_id) {
            Ok(index) => self.0[index] = self.0[index].max(log_id),
            Err(index) => self.0.insert(index, log_id),
        }
        if self.0.len() > MAX_LEADER_COUNT {
            self.0.remove(0);
        }
    }

    fn find_leader(&self, log_id: LogId) -> Result<usize, usize> {
        (self.0).binary_search_by_key(&log_id.leader_id, |last| last.leader_id)
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.0.last().copied()
    }

    pub fn contains(&self, log_id: LogId) -> bool {
        (self.find_leader(log_id)).is_ok_and(|index| self.0[index] >= log_id)
    }

    /// Returns the number of entries with which both logs begin.
    pub fn find_common_length(&self, other: &Self) -> u64 {
        let common = self.0.iter().rev().find_map(|&log_id| {
            let index = other.find_leader(log_id).ok()?;
            Some(log_id.min(other.0[index]))
        });
        match common {
            Some(log_id) => log_id.index + 1,
            None => {
                (self.count_unrecorded_entries(other)).max(other.count_unrecorded_entries(self))
            }
        }
    }

    /// Log formats 1 and 2 kept no ids of purged entries. Returns the number of entries of `older`
    /// that may be among those of this log.
    fn count_unrecorded_entries(&self, older: &Self) -> u64 {
        let is_old_format = |log_id: &&LogId| !log_id.leader_id.term.is_unique();
        self.0.first().filter(is_old_format).map_or(0, |first| {
            let mut log_ids = older.0.iter().filter(is_old_format).copied();
            let last = log_ids.rfind(|log_id| log_id < first);
            last.next_index().min(first.index)
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogSummary {
    pub history: History,
    /// The number of entries that are known to be committed.
    pub committed_length: u64,
}

impl LogSummary {
    /// Whether the log with the history `other` holds the committed entries of this one.
    pub fn is_committed_in(&self, other: &History) -> bool {
        self.history.find_common_length(other) >= self.committed_length
    }
}

/// Describes the log of an earlier release.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LegacySummary {
    pub log: LogSummary,
    /// Of all runs, by id. Two logs of format 1 or 2 can have equal log ids for different entries.
    pub handles: Vec<RunHandle>,
}

impl LegacySummary {
    pub fn find_handle(&self, id: RunId) -> Option<RunHandle> {
        let index = self.handles.binary_search_by_key(&id, |handle| handle.id);
        Some(self.handles[index.ok()?])
    }

    /// Whether this log has an entry that `other` lacks, committed or not.
    pub fn has_entries_beyond(&self, other: &Self) -> bool {
        let history = &self.log.history;
        let has_other_run =
            |own: &RunHandle| other.find_handle(own.id).is_some_and(|it| it != *own);
        history.find_common_length(&other.log.history) < history.get_last_log_id().next_index()
            || (self.handles.iter().rev().take(COMPARED_HANDLE_COUNT)).any(has_other_run)
    }
}

/// What the log store and the state machine contribute to the summary of this member's log.
#[derive(Default)]
pub struct HistoryTracker {
    pub applied: Mutex<History>,
    /// The migration of a legacy log is applied.
    pub is_migrated: AtomicBool,
    committed_length: AtomicU64,
}

impl HistoryTracker {
    pub fn get_committed_length(&self) -> u64 {
        self.committed_length.load(Ordering::Relaxed)
    }

    pub fn record_commit(&self, committed_length: u64) {
        (self.committed_length).fetch_max(committed_length, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::term::{Term, Vote};

    fn create_history(log_ids: &[(Term, u64)]) -> History {
        let create_log_id = |&(term, index)| LogId::new(Vote::new(term, 0).leader_id, index);
        History(log_ids.iter().map(create_log_id).collect())
    }

    #[track_caller]
    fn assert_common_length(first: &[(Term, u64)], second: &[(Term, u64)], expected: u64) {
        let (first, second) = (create_history(first), create_history(second));
        assert_eq!(first.find_common_length(&second), expected);
        assert_eq!(second.find_common_length(&first), expected);
    }

    #[test]
    fn equal_counters_of_two_histories_are_not_common() {
        let [first, second, fork] = [(1, 7), (2, 8), (2, 9)]
            .map(|(counter, nonce): (u64, u64)| Term::from((nonce << 32) | counter));
        assert_common_length(&[(first, 9), (second, 20)], &[(first, 5), (fork, 20)], 6);
        assert_common_length(&[(second, 20)], &[(fork, 20)], 0);
    }

    #[test]
    fn a_purged_log_of_format_2_begins_with_earlier_logs_of_that_format_only() {
        let purged = [(Term::from(5), 90), (Term::create_unique(6), 99)];
        assert_common_length(&purged, &[(0.into(), 0), (2.into(), 30)], 31);
        assert_common_length(&purged, &[(Term::create_unique(2), 30)], 0);
    }
}
