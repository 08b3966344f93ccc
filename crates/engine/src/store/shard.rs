//! A shard's states: its visited set and its history, each in memory or on disk.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_model::memory_shares;

use super::archive::Archive;
use super::directory::Importance;
use super::history::{ChunkSlice, ChunkSource, History};
use super::inbox::{Channel, Inbox};
use super::memory::{MemoryAccount, MemoryBudget, Pressure, Workspace, describe_spill_error};
use super::partitions::{Partitions, read_table, write_table};
use super::record_file::RecordFile;
use crate::Hook;
use crate::error::RoundResult;
use crate::search::levels::Level;
use crate::search::merge::Merge;
use crate::search::position::{Position, WHOLE, select_rows};
use crate::search::report::AuditReport;
use crate::space::StateSpace;

/// A visited set is copied when it is read, grows or is written, and its new level is unpacked.
const WORKSPACE_FACTOR: u64 = 3;
/// A search of fewer levels moves to several shards instead of using an archive.
const MIN_ARCHIVED_LEVEL: u32 = 256;
const MIN_ARCHIVED_BYTES: usize = 16 << 10;
/// New partitions have room to grow by at least this factor, since they are built from the history.
const PARTITION_GROWTH_FACTOR: u64 = 3;
/// An open level moves to the queues of new partitions in buffers of this many entries.
const QUEUED_LENGTH: usize = 4096;

/// Apart from its open level, the visited set holds exactly the states of the history that are not
/// in the archive.
pub struct Shard<S: StateSpace> {
    space: Arc<S>,
    /// `None` while it is spilled, or after an operation on it failed. It is then read from the
    /// spill file if that is current, and otherwise rebuilt from the history.
    table: Option<S::Table>,
    /// Replace `table` once that would be too large.
    partitions: Option<Partitions>,
    pub history: History,
    /// The entries that were inserted since the last level was closed.
    open_count: u64,
    inserted_count: u64,
    level_count: u32,
    position: Position,
    spill_file: Option<RecordFile>,
    is_spill_current: bool,
    archive: Option<Archive>,
    memory: MemoryAccount,
}

impl<S: StateSpace> Shard<S> {
    pub fn new(
        space: &Arc<S>,
        budget: &Arc<MemoryBudget>,
        history: History,
        spill_file: Option<RecordFile>,
        archive: Option<Archive>,
    ) -> Self {
        Self {
            space: Arc::clone(space),
            table: Some(space.create_table()),
            partitions: None,
            history,
            open_count: 0,
            inserted_count: 0,
            level_count: 0,
            position: Position::default(),
            spill_file,
            is_spill_current: false,
            archive,
            memory: MemoryAccount::new(budget),
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.table.is_some()
    }

    /// Whether entries can be inserted at once. Otherwise they wait in the inbox.
    pub fn accepts_entries(&self) -> bool {
        self.is_loaded() && !self.is_table_oversized()
    }

    /// Returns the memory of the visited set if `added_count` more entries are new in the open level, or
    /// `None` if the set cannot be partitioned.
    fn estimate_table_bytes(&self, added_count: u64) -> Option<u64> {
        self.spill_file.as_ref()?;
        let closed_count = self.history.get_entry_count();
        let count_entries = |table| self.space.count_table_entries(table);
        let entry_count = self.table.as_ref().map_or(closed_count, count_entries) + added_count;
        (self.space).estimate_table_bytes(entry_count, entry_count.saturating_sub(closed_count))
    }

    fn is_table_oversized(&self) -> bool {
        self.estimate_table_bytes(0) > Some(self.memory.budget.get_undivided_bytes())
    }

    /// Partitions the visited set if it is too large, or its partitions could become so with
    /// `added_count` more entries.
    fn bound_table(&mut self, context: &mut S::Context, added_count: u64) -> RoundResult {
        let (space, budget) = (&*self.space, &self.memory.budget);
        let (Some(bytes), Some(file)) = (self.estimate_table_bytes(added_count), &self.spill_file)
        else {
            return Ok(());
        };
        let min_count = bytes.div_ceil(budget.get_working_set_bytes());
        let is_bounded = match &self.partitions {
            // The first call of a level has counted all its entries.
            Some(partitions) => self.open_count > 0 || min_count <= partitions.get_count(),
            None => !self.is_table_oversized(),
        };
        if is_bounded {
            return Ok(());
        }
        self.partitions = None;
        let mut partitions = Partitions::new(PARTITION_GROWTH_FACTOR * min_count, file, budget);
        tracing::debug!(
            bytes,
            count = partitions.get_count(),
            "partitioning a visited set"
        );
        let close_table = |mut table| space.close_level(context, &mut table, true);
        let open_entries = self.table.take().map(close_table).transpose()?;
        self.spill_file.iter_mut().for_each(RecordFile::remove);
        self.is_spill_current = false;
        self.account_memory();
        self.queue_chunks(context, &mut partitions, 0..self.history.get_chunk_count())?;
        let space = &*self.space;
        let insert_closed_entries = |context: &mut _, table: &mut _, entries: &_| {
            space.insert_entries(context, table, entries)?;
            space.close_level(context, table, true).map(drop)
        };
        partitions.update_tables(space, context, insert_closed_entries, |_, _| Ok(()))?;
        for entries in open_entries
            .unwrap_or_default()
            .chunks(QUEUED_LENGTH * space.get_entry_length())
        {
            partitions.queue_entries(space, context, entries)?;
        }
        self.partitions = Some(partitions);
        Ok(())
    }

    fn queue_chunks(
        &self,
        context: &mut S::Context,
        partitions: &mut Partitions,
        chunks: Range<usize>,
    ) -> RoundResult {
        let (space, mut entries) = (&*self.space, Vec::new());
        for index in chunks {
            space.get_compiled().check_abort()?;
            (self.history.get_chunk(index)?).read_entries(space, context, &mut entries)?;
            partitions.queue_entries(space, context, &entries)?;
        }
        Ok(())
    }

    /// Waits until there is memory to load the visited set and to close a level.
    pub fn reserve_workspace(&self) -> Option<Workspace> {
        let table_bytes = match &self.table {
            Some(table) => self.space.get_table_bytes(table) as u64,
            None if self.partitions.is_some() => self.memory.budget.get_working_set_bytes(),
            None => self.spill_file.as_ref().map_or(0, |file| file.length),
        };
        (self.memory.budget).reserve_workspace(WORKSPACE_FACTOR * table_bytes)
    }

    /// Removes the visited set, so that it is discarded unless the caller succeeds in changing it.
    fn take_table(&mut self, context: &mut S::Context) -> RoundResult<S::Table> {
        if let Some(table) = self.table.take() {
            return Ok(table);
        }
        if let Some(file) = self.spill_file.as_ref().filter(|_| self.is_spill_current) {
            return read_table(&*self.space, context, file);
        }
        let chunks = self.count_archived_chunks()..self.history.get_chunk_count();
        self.build_table(context, chunks)
    }

    fn count_archived_chunks(&self) -> usize {
        self.archive.as_ref().map_or(0, Archive::get_chunk_count)
    }

    fn build_table(&self, context: &mut S::Context, chunks: Range<usize>) -> RoundResult<S::Table> {
        let (space, mut entries) = (&*self.space, Vec::new());
        let mut table = space.create_table();
        for index in chunks {
            space.get_compiled().check_abort()?;
            (self.history.get_chunk(index)?).read_entries(space, context, &mut entries)?;
            space.insert_entries(context, &mut table, &entries)?;
            space.close_level(context, &mut table, true)?;
        }
        Ok(table)
    }

    /// Scans the visited set, and rebuilt ones for the states of the archive.
    pub fn audit_states(&mut self, context: &mut S::Context) -> RoundResult<AuditReport> {
        self.bound_table(context, 0)?;
        if let Some(partitions) = &self.partitions {
            let mut audit = AuditReport::default();
            partitions.visit_tables(&*self.space, context, |context, table| {
                audit.merge(self.space.audit_table(context, table)?);
                Ok(())
            })?;
            return Ok(audit);
        }
        let table = self.take_table(context)?;
        let mut audit = self.space.audit_table(context, self.table.insert(table))?;
        for chunks in (self.archive.as_ref()).map_or_else(Vec::new, Archive::list_chunk_ranges) {
            self.discard_table();
            let table = self.build_table(context, chunks)?;
            audit.merge(self.space.audit_table(context, &table)?);
        }
        Ok(audit)
    }

    /// Frees the visited set, which has no open level. It is rebuilt when it is needed again.
    pub fn discard_table(&mut self) {
        if self.table.take().is_some() {
            self.account_memory();
        }
    }

    /// Moves the entries of `channel` from `inbox` to the open level.
    pub fn insert_inbox(
        &mut self,
        context: &mut S::Context,
        inbox: &mut Inbox,
        channel: Channel,
    ) -> RoundResult {
        loop {
            let pending_count = inbox.get_entry_count();
            let Some(entries) = inbox.pop_buffer(&*self.space, context, channel)? else {
                return Ok(());
            };
            self.space.get_compiled().check_abort()?;
            let position = self.position;
            self.position = Position::from_level_count(position.level_count);
            self.bound_table(context, pending_count)?;
            self.position = position;
            self.insert_entries(context, &entries)?;
        }
    }

    /// Adds `entries` to the open level.
    pub fn insert_entries(&mut self, context: &mut S::Context, entries: &[u64]) -> RoundResult {
        self.open_count += (entries.len() / self.space.get_entry_length()) as u64;
        self.inserted_count += (entries.len() / self.space.get_entry_length()) as u64;
        if let Some(partitions) = &mut self.partitions {
            return partitions.queue_entries(&*self.space, context, entries);
        }
        if self.table.is_none() {
            self.table = Some(self.take_table(context)?);
        }
        let table = self.table.as_mut().expect("the table was just loaded");
        self.is_spill_current = false;
        let new_entries = match &self.archive {
            Some(archive) => {
                archive.select_new_entries((&*self.space, context), &self.history, entries)?
            }
            None => None,
        };
        (self.space).insert_entries(context, table, new_entries.as_deref().unwrap_or(entries))?;
        self.account_memory();
        Ok(())
    }

    pub fn take_inserted_count(&mut self) -> u64 {
        std::mem::take(&mut self.inserted_count)
    }

    pub fn has_open_entries(&self) -> bool {
        self.open_count > 0
    }

    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn get_level_count(&self) -> u32 {
        self.level_count
    }

    pub fn commit(&mut self, position: Position) {
        assert!(position.level_count <= self.level_count);
        self.position = self.position.max(position);
    }

    pub fn save(&mut self, _: &mut S::Context) -> RoundResult {
        Ok(())
    }

    pub fn load(&mut self, _: &mut S::Context) -> RoundResult {
        Ok(())
    }

    pub fn list_piece(
        &mut self,
        context: &mut S::Context,
        level: u32,
        fractions: Range<u32>,
    ) -> RoundResult<Vec<ChunkSlice>> {
        let (space, chunks) = (&*self.space, self.history.list_chunks(level)?);
        if fractions == (0..WHOLE) {
            return Ok(chunks);
        }
        let (mut entries, mut rows) = (Vec::new(), Vec::new());
        for chunk in chunks {
            chunk.read_entries(space, context, &mut entries)?;
            for entry in entries.chunks_exact(space.get_entry_length()) {
                let mut core = Vec::new();
                space.unpack_cores(context, entry, &mut core);
                rows.push((core, entry.to_vec()));
            }
        }
        rows.sort_unstable();
        let range = select_rows(rows.len() as u64, fractions);
        let chunks = rows[range.start as usize..range.end as usize]
            .chunks(1024)
            .map(|rows| {
                let entries = Vec::from_iter(rows.iter().flat_map(|row| row.1.iter().copied()));
                ChunkSlice {
                    source: ChunkSource::Packed(space.pack_entries(context, &entries).into()),
                    range: 0..rows.len(),
                }
            });
        Ok(chunks.collect())
    }

    pub fn discard_uncommitted_levels(&mut self, context: &mut S::Context) -> RoundResult {
        if self.level_count > self.position.level_count {
            self.roll_back(context, self.position.level_count)?;
            self.level_count = self.position.level_count;
        }
        Ok(())
    }

    /// See [`StateSpace::prepare_level`].
    pub fn prepare_level(&mut self, context: &mut S::Context) -> RoundResult<bool> {
        (self.table.as_mut()).map_or(Ok(true), |table| self.space.prepare_level(context, table))
    }

    /// Makes the open level `level` of the history, and returns it with its entries, or with none if
    /// the visited set has partitions. See [`StateSpace::close_level`] for `is_complete`.
    pub fn close_level(
        &mut self,
        context: &mut S::Context,
        level: u32,
        is_complete: bool,
    ) -> RoundResult<(Level, Vec<u64>)> {
        let is_committed = self.position == Position::new(level, WHOLE, 0);
        self.position = Position::from_level_count(self.position.level_count);
        let closed = self.close_open_level(context, level, is_complete)?;
        self.level_count = level + 1;
        self.position.level_count += u32::from(is_committed);
        Ok(closed)
    }

    fn close_open_level(
        &mut self,
        context: &mut S::Context,
        level: u32,
        is_complete: bool,
    ) -> RoundResult<(Level, Vec<u64>)> {
        if std::mem::take(&mut self.open_count) == 0 {
            return Ok(Default::default());
        }
        if let Some(mut partitions) = self.partitions.take() {
            let chunk_count = self.history.get_chunk_count();
            let result = self.close_partitions(context, &mut partitions, level, is_complete);
            match result {
                Ok(_) => self.partitions = Some(partitions),
                Err(_) => self.history.truncate_chunks(chunk_count)?,
            }
            return Ok((result?, Vec::new()));
        }
        let (mut table, space) = (self.take_table(context)?, &*self.space);
        let entries = space.close_level(context, &mut table, is_complete)?;
        let count_checksum = space.checksum_entries(context, &entries)?;
        let mut total = self.history.get_total();
        total += count_checksum;
        self.history
            .push_entries(space, context, level, &entries, Some(total));
        self.table = Some(table);
        let closed = Level {
            count_checksum,
            entry_count: (entries.len() / space.get_entry_length()) as u64,
            ..Level::default()
        };
        Ok((closed, entries))
    }

    /// Inserts the queues of `partitions`, and appends the new entries to the history as `level`.
    fn close_partitions(
        &mut self,
        context: &mut S::Context,
        partitions: &mut Partitions,
        level: u32,
        is_complete: bool,
    ) -> RoundResult<Level> {
        let (space, mut total) = (&*Arc::clone(&self.space), self.history.get_total());
        // The last chunk of a level has the total, so one entry is held back until that is known.
        let (mut closed, mut last_entry) = (Level::default(), Vec::new());
        let insert_entries = |context: &mut _, table: &mut _, entries: &_| {
            space.insert_entries(context, table, entries)
        };
        partitions.update_tables(space, context, insert_entries, |context, table| {
            let mut entries = space.close_level(context, table, is_complete)?;
            closed.count_checksum += space.checksum_entries(context, &entries)?;
            closed.entry_count += (entries.len() / space.get_entry_length()) as u64;
            if last_entry.is_empty() {
                last_entry =
                    entries.split_off(entries.len().saturating_sub(space.get_entry_length()));
            }
            self.history
                .push_entries(space, context, level, &entries, None);
            drop(entries);
            self.spill_history(context)
        })?;
        total += closed.count_checksum;
        self.history
            .push_entries(space, context, level, &last_entry, Some(total));
        Ok(closed)
    }

    pub fn discard_open_level(&mut self, context: &mut S::Context) {
        self.position = Position::from_level_count(self.position.level_count);
        self.partitions
            .iter_mut()
            .for_each(Partitions::clear_queues);
        if let (1.., Some(table)) = (std::mem::take(&mut self.open_count), &mut self.table) {
            self.space.discard_open_level(context, table);
        }
    }

    /// Removes the open level, and the levels from `level_count` on.
    pub fn roll_back(&mut self, context: &mut S::Context, level_count: u32) -> RoundResult {
        self.discard_open_level(context);
        let kept_count = self.history.count_chunks_below(level_count)?;
        let indexes = kept_count..self.history.get_chunk_count();
        if indexes.is_empty() {
            return Ok(());
        }
        if let Some(archive) =
            (self.archive.as_mut()).filter(|it| kept_count < it.get_chunk_count())
        {
            archive.truncate_generations(kept_count);
            self.history.truncate_chunks(kept_count)?;
            self.discard_table();
            return Ok(());
        }
        let is_skipped = (self.space.get_compiled().problem.hooks).contains(Hook::SkipRollback);
        let indexes = if is_skipped { 0..0 } else { indexes };
        self.bound_table(context, 0)?;
        if let Some(mut partitions) = self.partitions.take() {
            self.queue_chunks(context, &mut partitions, indexes)?;
            let space = &*self.space;
            let remove_entries = |context: &mut _, table: &mut _, entries: &_| {
                space.remove_entries(context, table, entries)
            };
            partitions.update_tables(space, context, remove_entries, |_, _| Ok(()))?;
            self.history.truncate_chunks(kept_count)?;
            self.partitions = Some(partitions);
            return Ok(());
        }
        let (mut table, mut entries) = (self.take_table(context)?, Vec::new());
        self.is_spill_current = false;
        for index in indexes.rev() {
            self.space.get_compiled().check_abort()?;
            (self.history.get_chunk(index)?).read_entries(&*self.space, context, &mut entries)?;
            self.space.remove_entries(context, &mut table, &entries)?;
        }
        self.history.truncate_chunks(kept_count)?;
        self.table = Some(table);
        Ok(())
    }

    /// Accounts for the shard's memory, and moves its history to disk if the budget has no room.
    pub fn spill_history(&mut self, context: &mut S::Context) -> RoundResult {
        self.account_memory();
        let budget = &self.memory.budget;
        if budget.update_pressure()? < Pressure::History
            || (self.history.get_packed_bytes() as u64) < budget.get_block_bytes() / 4
        {
            return Ok(());
        }
        while self.history.get_unsaved_level().is_some() {
            self.space.get_compiled().check_abort()?;
            let saved =
                (self.history).save_next_chunks(&*self.space, context, Importance::Required)?;
            saved.map_err(describe_spill_error)?;
        }
        self.history.evict_chunks().map_err(describe_spill_error)?;
        self.account_memory();
        Ok(())
    }

    /// Moves the states of the visited set to the archive, if the set has no room to grow.
    fn archive_large_table(&mut self, context: &mut S::Context) -> RoundResult {
        let (Some(archive), Some(table), 0) = (&mut self.archive, &self.table, self.open_count)
        else {
            return Ok(());
        };
        let threshold = self.memory.budget.get_spill_threshold();
        let max_bytes = (memory_shares::ARCHIVED_TABLE.compute_bytes(threshold) as usize)
            .max(MIN_ARCHIVED_BYTES);
        let (table_bytes, history) = (self.space.get_table_bytes(table), &self.history);
        if table_bytes > max_bytes
            && (table_bytes as u64 > memory_shares::ARCHIVED_FIXED_TABLE.compute_bytes(threshold)
                || !self.space.has_fixed_size(table))
            && history.get_last_level() >= Some(MIN_ARCHIVED_LEVEL)
            && archive.saves_memory(history, table_bytes)
        {
            self.table = None;
            archive.add_generation((&*self.space, context), history, max_bytes)?;
            self.account_memory();
        }
        Ok(())
    }

    /// Moves to disk what the budget has no room for, unless the next level would read it back.
    pub fn spill_closed_levels(&mut self, context: &mut S::Context) -> RoundResult {
        self.spill_history(context)?;
        self.archive_large_table(context)
    }

    /// Like [`Self::spill_history`], and then for the visited set.
    pub fn spill_if_over_budget(&mut self, context: &mut S::Context) -> RoundResult {
        self.spill_closed_levels(context)?;
        if self.memory.budget.get_pressure() >= Pressure::Tables
            && self.open_count == 0
            && let (Some(table), Some(file)) = (&self.table, &mut self.spill_file)
        {
            if !self.is_spill_current {
                write_table(&*self.space, context, table, file)?;
            }
            (self.table, self.is_spill_current) = (None, true);
            self.account_memory();
        }
        Ok(())
    }

    /// Whether a file that holds the only copy of some states is missing or truncated.
    pub fn has_lost_file(&self) -> bool {
        let spill_file = self.spill_file.as_ref().filter(|_| self.table.is_none());
        !spill_file.is_none_or(RecordFile::is_present)
            || self
                .partitions
                .as_ref()
                .is_some_and(Partitions::has_lost_file)
            || self.history.has_lost_file()
    }

    fn account_memory(&mut self) {
        let table_bytes =
            (self.table.as_ref()).map_or(0, |table| self.space.get_table_bytes(table));
        let archive_bytes = self.archive.as_ref().map_or(0, Archive::get_byte_count);
        (self.memory).set_bytes(table_bytes + archive_bytes + self.history.get_byte_count());
    }

    /// Appends the sets that the shard holds in memory.
    pub fn list_sets(&self, context: &mut S::Context, sets: &mut Vec<S::Set>) {
        let (space, mut entries) = (&*self.space, Vec::new());
        (self.table.iter()).for_each(|table| space.list_sets(table, sets));
        for (packed, entry_count) in self.history.iterate_packed_chunks(0) {
            entries.clear();
            space.unpack_entries(context, packed, 0..entry_count, &mut entries);
            let entries = entries.chunks_exact(space.get_entry_length());
            sets.extend(entries.map(|entry| space.get_set(entry)));
        }
    }

    /// Empties the shard and deletes its files.
    pub fn clear(&mut self) {
        self.history.clear();
        (self.position, self.level_count, self.inserted_count) = Default::default();
        self.partitions = None;
        self.spill_file.iter_mut().for_each(RecordFile::remove);
        (self.archive.iter_mut()).for_each(|archive| archive.truncate_generations(0));
        self.table = Some(self.space.create_table());
        (self.open_count, self.is_spill_current) = (0, false);
        self.memory.set_bytes(0);
    }
}
