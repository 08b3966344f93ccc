//! A disk log of the batches that a member sent to other members, by level.
//!
//! Recovery reads the successors of lost shards from it instead of generating them again. A level
//! of the log *covers* the hash ranges that the sender owned then: it holds all their successors
//! outside those ranges, or the chunk from which a thief generated them. Such a chunk is a batch to the
//! sender itself. Whatever is not covered or not readable is re-expanded, so the log is
//! never needed. `journal/design/recovery.md` has its cost and gain.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::directory::Importance;
use super::record_file::RecordFile;
use crate::search::shard_map::ShardMap;

/// Batches are collected into records of this size.
const RECORD_SIZE: usize = 256 << 10;
/// Each logged level takes memory that cannot spill. A recovery expands the later ones again.
const MAX_LEVEL_COUNT: usize = 1 << 14;

#[derive(Clone)]
struct LoggedLevel {
    /// The map under which the batches were sent. `sender` and the receivers are its members.
    map: Arc<ShardMap>,
    sender: u32,
    offsets: Vec<u64>,
}

#[derive(Default)]
struct State {
    file: Option<RecordFile>,
    levels: BTreeMap<u32, LoggedLevel>,
    open_level: Option<LoggedLevel>,
    /// Each batch as its receiver, its length and its bytes.
    record: Vec<u8>,
}

pub struct SenderLog(Mutex<State>);

impl SenderLog {
    /// Without `file`, nothing is logged.
    pub fn new(file: Option<RecordFile>) -> Self {
        let mut state = State::default();
        state.file = file;
        Self(Mutex::new(state))
    }

    /// Starts to log the batches of a level in which `sender` sends every successor of its shards.
    pub fn open_level(&self, map: &Arc<ShardMap>, sender: u32) {
        let state = &mut *self.0.lock();
        let is_logged = state.file.is_some() && state.levels.len() < MAX_LEVEL_COUNT;
        state.open_level = is_logged.then(|| LoggedLevel {
            map: Arc::clone(map),
            sender,
            offsets: Vec::new(),
        });
    }

    /// Does nothing unless a level is open.
    pub fn append_batch(&self, receiver: usize, batch: &[u8]) {
        let state = &mut *self.0.lock();
        if state.open_level.is_some() {
            let header = postcard::to_io(&(receiver, batch.len()), &mut state.record);
            header.expect("a vector accepts every write").extend(batch);
            if state.record.len() >= RECORD_SIZE {
                state.write_record();
            }
        }
    }

    /// Keeps the open level as `level` if `is_complete`, and otherwise discards it.
    pub fn close_level(&self, level: u32, is_complete: bool) {
        let state = &mut *self.0.lock();
        state.write_record();
        if let Some(logged) = state.open_level.take().filter(|_| is_complete) {
            state.levels.insert(level, logged);
        }
    }

    /// Empties the log, whose ranges have lost their meaning.
    pub fn forget_levels(&self) {
        let state = &mut *self.0.lock();
        state.levels.clear();
        state.file.iter_mut().for_each(RecordFile::remove);
    }

    /// Deletes the log for good.
    pub fn discard_levels(&self) {
        *self.0.lock() = State::default();
    }

    /// Returns the part of the log that the shards of `map` without `level + 1` need. Returns
    /// `None` if the sender owned any of them, because successors within a member are not logged.
    pub fn plan_replay(&self, level: u32, map: &ShardMap) -> Option<Replay> {
        let state = self.0.lock();
        let logged = state.levels.get(&level)?;
        let incomplete = (map.shards.iter()).filter(|shard| shard.level_count <= level + 1);
        let receivers = incomplete.flat_map(|shard| logged.map.iterate_owners(&shard.range));
        let receivers = foldhash::HashSet::from_iter(receivers);
        (!receivers.contains(&logged.sender)).then_some(Replay {
            file: state.file.clone()?,
            logged: logged.clone(),
            receivers,
        })
    }
}

impl State {
    fn write_record(&mut self) {
        let (Some(file), Some(logged)) = (&mut self.file, &mut self.open_level) else {
            return;
        };
        if self.record.is_empty() {
            return;
        }
        match file.append_record(&self.record, Importance::Optional) {
            Ok(offset) => logged.offsets.push(offset),
            Err(error) => {
                tracing::warn!("recovery will be slower without the sender log: {error}");
                *self = Self::default();
            }
        }
        self.record.clear();
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.file.iter_mut().for_each(RecordFile::remove);
    }
}

/// The logged batches of one level whose receivers' states are being rebuilt.
pub struct Replay {
    file: RecordFile,
    logged: LoggedLevel,
    receivers: foldhash::HashSet<u32>,
}

impl Replay {
    pub fn get_offsets(&self) -> &[u64] {
        &self.logged.offsets
    }

    /// Whether the replay replaces the expansion of the states in `range`.
    pub fn covers_range(&self, range: &Range<u64>) -> bool {
        (self.logged.map.iterate_owners(range)).all(|owner| owner == self.logged.sender)
    }

    /// Returns the needed batches of the record at `offset`.
    pub fn read_batches(&self, mut offset: u64) -> io::Result<Vec<Vec<u8>>> {
        let record = self.file.read_record(&mut offset)?;
        let (mut rest, mut batches) = (&record[..], Vec::new());
        while !rest.is_empty() {
            let (receiver, batch): (u32, &[u8]);
            ((receiver, batch), rest) =
                postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            if self.receivers.contains(&receiver) || receiver == self.logged.sender {
                batches.push(batch.to_vec());
            }
        }
        Ok(batches)
    }
}
