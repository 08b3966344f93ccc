//! The vote and the entries of the log, as openraft stores them.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use anyhow::Result;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use redb::{Durability, ReadableTable};

use super::disk::Disk;
use super::types::{Entry, LogId, Types, Vote};
use crate::store::{ENTRIES, Store, decode_row, encode_row, write_record};

const VOTE_RECORD: &str = "vote";
const PURGED_RECORD: &str = "purged";
/// Entries that stay in memory after their flush, so that all followers share one copy.
const CACHED_ENTRY_COUNT: u64 = 4;

#[derive(Clone)]
pub struct LogStore {
    disk: Disk,
    /// A suffix of the log that includes every entry that is not flushed yet.
    tail: Arc<Mutex<BTreeMap<u64, Entry>>>,
}

impl LogStore {
    pub fn new(disk: Disk) -> Self {
        Self {
            disk,
            tail: Arc::default(),
        }
    }

    fn read_entries(&self, range: impl RangeBounds<u64>) -> Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index + 1,
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        }
        .max(start);
        let tail = self.tail.lock();
        let stored_end = tail.keys().next().map_or(end, |&index| index.min(end));
        let mut entries = Vec::new();
        if start < stored_end {
            let table = self.disk.store.begin_read()?.open_table(ENTRIES)?;
            for row in table.range(start..stored_end)? {
                entries.push(decode_row(row?.1.value())?);
            }
        }
        entries.extend(tail.range(start..end).map(|(_, entry)| entry.clone()));
        Ok(entries)
    }
}

fn write_entries(store: &Store, entries: &[Entry]) -> Result<()> {
    store.write(Durability::Immediate, |transaction| {
        let mut table = transaction.open_table(ENTRIES)?;
        for entry in entries {
            table.insert(entry.log_id.index, encode_row(entry)?.as_slice())?;
        }
        Ok(())
    })
}

fn read_log_state(store: &Store) -> Result<LogState<Types>> {
    let last_purged_log_id = store.read_record(PURGED_RECORD)?;
    let table = store.begin_read()?.open_table(ENTRIES)?;
    let last_log_id = match table.last()? {
        Some((_, row)) => Some(decode_row::<Entry>(row.value())?.log_id),
        None => last_purged_log_id,
    };
    Ok(LogState {
        last_purged_log_id,
        last_log_id,
    })
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<Range: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: Range,
    ) -> io::Result<Vec<Entry>> {
        self.read_entries(range).map_err(io::Error::other)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        let vote = self.disk.store.read_record(VOTE_RECORD);
        vote.map_err(io::Error::other)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        self.disk.run_task(read_log_state).await
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, &vote: &Vote) -> io::Result<()> {
        let save = move |store: &Store| {
            store.write(Durability::Immediate, |transaction| {
                write_record(transaction, VOTE_RECORD, &vote)
            })
        };
        self.disk.run_task(save).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        let rows = entries
            .iter()
            .map(|entry| (entry.log_id.index, entry.clone()));
        self.tail.lock().extend(rows);
        let tail = self.tail.clone();
        self.disk.spawn_task(move |store| {
            let result = write_entries(store, &entries);
            if let (Ok(()), Some(last)) = (&result, entries.last()) {
                tail.lock()
                    .retain(|index, _| index + CACHED_ENTRY_COUNT > last.log_id.index);
            }
            callback.io_completed(result.map_err(io::Error::other));
        })
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let start = last_log_id.next_index();
        let truncate = move |store: &Store| {
            store.write(Durability::Immediate, |transaction| {
                let mut table = transaction.open_table(ENTRIES)?;
                Ok(table.retain_in(start.., |_, _| false)?)
            })
        };
        self.disk.run_task(truncate).await?;
        self.tail.lock().retain(|&index, _| index < start);
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let purge = move |store: &Store| {
            store.write(Durability::Immediate, |transaction| {
                write_record(transaction, PURGED_RECORD, &log_id)?;
                let mut table = transaction.open_table(ENTRIES)?;
                Ok(table.retain_in(..=log_id.index, |_, _| false)?)
            })
        };
        self.disk.run_task(purge).await?;
        self.tail.lock().retain(|&index, _| index > log_id.index);
        Ok(())
    }
}
