//! The vote and the entries of the log, as openraft stores them.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use redb::{Durability, ReadableTable};

use super::disk::Disk;
use super::term::{LogId, Vote};
use super::types::{Entry, Types};
use crate::store::{ENTRIES, Store, decode_row, encode_row, get_decoded_length, write_record};

const VOTE_RECORD: &str = "vote";
const PURGED_RECORD: &str = "purged";
/// It is written together with later entries, so it costs no fsync and is a lower bound.
const COMMITTED_LENGTH_RECORD: &str = "committed_length";
/// Flushed entries stay in memory up to this length of their JSON, until they are purged. Otherwise
/// a leader would decode each of them once per follower.
const CACHE_BYTES: usize = 4 << 20;
/// A request holds this much, and one more entry.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// A suffix of the log that includes every entry that is not flushed yet, each with the length of
/// its JSON.
type Tail = BTreeMap<u64, (Entry, usize)>;

/// The appends that no disk task has begun to write. They share one transaction.
#[derive(Default)]
struct PendingAppends {
    rows: Vec<(u64, Vec<u8>)>,
    callbacks: Vec<IOFlushed<Types>>,
}

#[derive(Clone)]
pub struct LogStore {
    disk: Disk,
    tail: Arc<Mutex<Tail>>,
    pending: Arc<Mutex<PendingAppends>>,
}

impl LogStore {
    pub fn load(disk: Disk) -> Result<Self> {
        let committed_length = disk.store.read_record(COMMITTED_LENGTH_RECORD)?;
        disk.history.record_commit(committed_length.unwrap_or(0));
        Ok(Self {
            disk,
            tail: Arc::default(),
            pending: Arc::default(),
        })
    }

    /// Stops after the first entry with which the JSON of the entries exceeds `max_bytes`. Entries
    /// before the tail are read on the thread of the log.
    async fn read_entries(
        &self,
        range: impl RangeBounds<u64>,
        max_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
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
        let mut entries = Vec::new();
        {
            let tail = self.tail.lock();
            if find_stored_end(&tail, end) <= start {
                append_tail(&tail, start..end, max_bytes, &mut entries);
                return Ok(entries);
            }
        }
        let tail = self.tail.clone();
        let read = move |store: &Store| {
            let (table, tail) = (store.begin_read()?.open_table(ENTRIES)?, tail.lock());
            let mut byte_count = 0;
            for row in table.range(start..find_stored_end(&tail, end).max(start))? {
                let (_, row) = row?;
                entries.push(decode_row(row.value())?);
                byte_count += get_decoded_length(row.value())?;
                if byte_count > max_bytes {
                    return Ok(entries);
                }
            }
            append_tail(&tail, start..end, max_bytes - byte_count, &mut entries);
            Ok(entries)
        };
        self.disk.run_task(read).await
    }
}

/// Returns the index, at most `end`, below which entries are only in the store.
fn find_stored_end(tail: &Tail, end: u64) -> u64 {
    tail.keys().next().map_or(end, |&index| index.min(end))
}

fn append_tail(tail: &Tail, range: Range<u64>, max_bytes: usize, entries: &mut Vec<Entry>) {
    let mut byte_count = 0;
    for (_, (entry, length)) in tail.range(range) {
        entries.push(entry.clone());
        byte_count += length;
        if byte_count > max_bytes {
            break;
        }
    }
}

/// Drops the entries before `kept_index` that exceed `CACHE_BYTES`.
fn trim_tail(tail: &mut Tail, kept_index: u64) {
    let mut byte_count = 0;
    let last_dropped = tail.range(..kept_index).rev().find(|(_, (_, length))| {
        byte_count += length;
        byte_count > CACHE_BYTES
    });
    if let Some((&index, _)) = last_dropped {
        *tail = tail.split_off(&(index + 1));
    }
}

fn write_entries(store: &Store, rows: &[(u64, Vec<u8>)], committed_length: u64) -> Result<()> {
    store.write(Durability::Immediate, |transaction| {
        write_record(transaction, COMMITTED_LENGTH_RECORD, &committed_length)?;
        let mut table = transaction.open_table(ENTRIES)?;
        for (index, row) in rows {
            table.insert(index, row.as_slice())?;
        }
        Ok(())
    })
}

/// Whether `store` has ever held an entry or a snapshot.
pub fn has_entries(store: &Store) -> Result<bool> {
    Ok(read_log_state(store)?.last_log_id.is_some())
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
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        self.read_entries(range, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_entries(start..end, MAX_BATCH_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        (self.disk.run_task(|store| store.read_record(VOTE_RECORD))).await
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

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.disk.history.record_commit(committed.next_index());
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let mut rows = Vec::new();
        for entry in entries {
            let index = entry.log_id.index;
            let row = encode_row(&entry).map_err(io::Error::other)?;
            let length = get_decoded_length(&row).map_err(io::Error::other)?;
            self.disk
                .appended_bytes
                .fetch_add(length, Ordering::Relaxed);
            self.tail.lock().insert(index, (entry, length));
            rows.push((index, row));
        }
        // openraft awaits every other write before it appends again, so joining an earlier task keeps the order.
        let mut pending = self.pending.lock();
        pending.rows.extend(rows);
        pending.callbacks.push(callback);
        if pending.callbacks.len() > 1 {
            return Ok(());
        }
        let (tail, pending, disk) = (self.tail.clone(), self.pending.clone(), self.disk.clone());
        self.disk.spawn_task(move |store| {
            // Read first, so that it covers no entry after `rows`.
            let committed_length = disk.history.get_committed_length();
            let PendingAppends { rows, callbacks } = std::mem::take(&mut *pending.lock());
            let result = write_entries(store, &rows, committed_length);
            disk.record_append_time();
            if let (Ok(()), Some(&(first_index, _))) = (&result, rows.first()) {
                trim_tail(&mut tail.lock(), first_index);
            }
            let result = result.map_err(|error| format!("{error:#}"));
            for callback in callbacks {
                callback.io_completed(result.clone().map_err(io::Error::other));
            }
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

#[cfg(test)]
mod tests {
    use fleetcheck_job::RunSpec;
    use openraft::EntryPayload;
    use openraft::storage::RaftLogStorageExt;

    use super::*;
    use crate::log::{Command, Submission};
    use crate::raft::types::Payload;

    #[tokio::test]
    async fn a_request_ends_after_the_entry_that_fills_it() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory.path().join("log.redb"), "test").unwrap();
        let mut log = LogStore::load(Disk::start(store).unwrap()).unwrap();
        let spec = RunSpec::new("model.m", " ".repeat(MAX_BATCH_BYTES * 2 / 5));
        for index in 0..16 {
            let command = Command::create_submit(Submission::new(spec.clone()));
            let entry = Entry {
                log_id: LogId::new(Vote::new(1.into(), 1).leader_id, index),
                payload: EntryPayload::Normal(Payload::Run(command)),
            };
            log.blocking_append([entry]).await.unwrap();
        }
        // The entries are on disk, partly in memory, and in memory.
        for start in [0, 4, 12] {
            assert_eq!(
                log.limited_get_log_entries(start, 16).await.unwrap().len(),
                3
            );
        }
    }
}
