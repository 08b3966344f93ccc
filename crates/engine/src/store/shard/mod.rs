//! A shard's states: its history, the candidates of its open level, and the visited set that speeds up both.
//!
//! The visited set of a *warm* shard has all closed levels and all candidates, so an insertion detects a duplicate at
//! once. A *cold* shard keeps only the latest candidates in memory, flat successors in a buffer. The earlier ones are
//! sorted sections, and closing the level merges them and subtracts the closed levels. See `journal/design/sorted-runs.md`.

mod buffer;
mod cold;
mod loading;
mod saving;

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_flat::RowTally;

use self::buffer::SuccessorBuffer;
use self::loading::Loader;
use super::Storage;
use super::archive::Archive;
use super::block::Section;
use super::chain::RunKind;
use super::chain_store::OwnedChain;
use super::chunk::ChunkSlice;
use super::history::History;
use super::inbox::{Channel, Inbox};
use super::memory::{MemoryAccount, Pressure, Workspace};
use super::summaries::Summaries;
use crate::error::{RoundResult, ensure};
use crate::search::levels::Level;
use crate::search::position::{Position, WHOLE, select_rows};
use crate::search::report::AuditReport;
use crate::space::StateSpace;
use crate::{CountChecksum, Hook};

/// A visited set is copied when it grows, and its new level is unpacked and sorted.
const WORKSPACE_FACTOR: u64 = 3;
/// The memory that sorts an entry, besides the entry.
const SORTING_BYTES: u64 = 32;

pub struct Shard<S: StateSpace> {
    space: Arc<S>,
    storage: Storage,
    chain: OwnedChain,
    /// Whether the shard has all states of the search.
    is_sole: bool,
    table: S::Table,
    is_warm: bool,
    /// The entries of `table` that are not in its open level.
    closed_table_count: u64,
    /// Empty while the shard is warm.
    buffer: SuccessorBuffer,
    /// Whether an entry was inserted into the open level of `table`, or into `buffer`.
    has_open_entries: bool,
    inserted_count: u64,
    /// With `buffer` and the unsaved entries of `table`, these are all candidates of the open level.
    candidates: Vec<Arc<Section>>,
    /// What `candidates` must hold. Each delta records it, so it passes to the next owner.
    candidate_tally: CountChecksum,
    /// With the insertion tally of `table`, this covers the inserted entries that `candidates` lack.
    unsaved_tally: RowTally,
    /// The first `candidates`, which the deltas of the chain hold.
    saved_candidate_count: usize,
    pub history: History,
    /// The first sections of the history, whose blocks are not in memory.
    evicted_section_count: usize,
    summaries: Summaries,
    /// The cost of the merges since the shard was warm, in scanned rows.
    scanned_count: u64,
    /// Holds the first levels of a warm shard, instead of `table`.
    archive: Option<Archive>,
    /// The incomplete visited set of a cold shard that is becoming warm.
    loader: Option<Loader<S>>,
    level_count: u32,
    position: Position,
    memory: MemoryAccount,
}

impl<S: StateSpace> Shard<S> {
    /// Creates the shard that `chain` holds. It reads no block.
    pub fn new(space: &Arc<S>, storage: &Storage, chain: OwnedChain, is_sole: bool) -> Self {
        let mut shard = Self {
            space: Arc::clone(space),
            storage: storage.clone(),
            chain,
            is_sole,
            table: space.create_table(),
            is_warm: true,
            closed_table_count: 0,
            buffer: SuccessorBuffer::default(),
            has_open_entries: false,
            inserted_count: 0,
            candidates: Vec::new(),
            candidate_tally: CountChecksum::default(),
            unsaved_tally: RowTally::default(),
            saved_candidate_count: 0,
            history: History::new(&**space),
            evicted_section_count: 0,
            summaries: Summaries::default(),
            scanned_count: 0,
            archive: None,
            loader: None,
            level_count: 0,
            position: Position::default(),
            memory: MemoryAccount::new(&storage.budget),
        };
        shard.adopt_chain();
        let hooks = &space.get_compiled().problem.hooks;
        shard.is_warm |= hooks.contains(Hook::IgnoreRestoredLevels) && shard.candidates.is_empty();
        shard
    }

    /// Forgets everything that the chain does not hold.
    fn adopt_chain(&mut self) {
        self.history = History::new(&*self.space);
        (self.summaries, self.inserted_count) = Default::default();
        self.clear_candidates();
        let runs = self.chain.chain.list_runs();
        self.candidate_tally = runs
            .last()
            .map(|run| run.candidate_tally)
            .unwrap_or_default();
        for run in runs {
            let sections = run.sections.iter().cloned();
            match run.reference.kind {
                RunKind::Levels => sections.for_each(|it| self.history.push_section(it)),
                RunKind::Delta => self.candidates.extend(sections),
            }
        }
        self.saved_candidate_count = self.candidates.len();
        self.evicted_section_count = self.history.get_section_count();
        self.position = self.chain.chain.get_position();
        self.level_count = self.position.level_count;
        self.reset_table();
    }

    /// Returns the tally of the entries that were inserted since the last call, and still belong to the open level.
    fn take_unsaved_tally(&mut self) -> RowTally {
        self.unsaved_tally += self.space.take_insertion_tally(&mut self.table);
        std::mem::take(&mut self.unsaved_tally)
    }

    /// Forgets the buffered and the encoded candidates, and the tallies of the open level.
    fn clear_candidates(&mut self) {
        (
            self.buffer,
            self.candidates,
            self.candidate_tally,
            self.saved_candidate_count,
        ) = Default::default();
        self.take_unsaved_tally();
    }

    /// Empties the visited set. Its unsaved entries are lost, but their tally stays.
    fn reset_table(&mut self) {
        self.unsaved_tally = self.take_unsaved_tally();
        self.table = self.space.create_table();
        (self.closed_table_count, self.has_open_entries) = (0, !self.buffer.is_empty());
        self.is_warm = self.history.get_entry_count() == 0 && !self.has_candidates_outside_table();
        (self.archive, self.loader) = (None, None);
        self.account_memory();
    }

    fn has_candidates_outside_table(&self) -> bool {
        !(self.candidates.is_empty() && self.buffer.is_empty())
    }

    /// Returns the bytes that a flush frees.
    fn count_unflushed_bytes(&self) -> usize {
        self.space.get_table_bytes(&self.table) + self.buffer.get_byte_count()
    }

    fn account_memory(&mut self) {
        let archive_bytes = self.archive.as_ref().map_or(0, Archive::get_byte_count);
        let loader_bytes =
            (self.loader.as_ref()).map_or(0, |it| self.space.get_table_bytes(&it.table));
        let table_bytes = self.count_unflushed_bytes() + loader_bytes;
        (self.memory).set_bytes(table_bytes + archive_bytes + self.history.get_byte_count());
    }

    /// Whether an insertion tells which states are new.
    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    /// Returns what the shard is certain to hold.
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the number of closed levels, committed or not.
    pub fn get_level_count(&self) -> u32 {
        self.level_count
    }

    /// Whether the shard holds entries in the current form of the space.
    pub fn has_open_entries(&self) -> bool {
        self.has_open_entries
    }

    /// Returns the number of entries that were inserted since the last call.
    pub fn take_inserted_count(&mut self) -> u64 {
        std::mem::take(&mut self.inserted_count)
    }

    /// Records that the ledger has checked the rounds up to `position`.
    pub fn commit(&mut self, position: Position) {
        assert!(position.level_count <= self.level_count);
        self.position = self.position.max(position);
    }

    /// Returns the memory that sorting `entry_count` entries takes.
    fn estimate_sorting_bytes(&self, entry_count: u64) -> u64 {
        entry_count * (8 * self.space.get_entry_length() as u64 + SORTING_BYTES)
    }

    /// Returns the memory that [`Self::encode_candidates`] takes.
    fn estimate_delta_sorting_bytes(&self) -> u64 {
        (self.estimate_sorting_bytes(self.count_open_entries()))
            .max(self.buffer.estimate_sorting_bytes(&*self.space))
    }

    /// Counts those of the visited set.
    fn count_open_entries(&self) -> u64 {
        (self.space.count_table_entries(&self.table)).saturating_sub(self.closed_table_count)
    }

    /// Waits until there is memory to close a level. The caller must not insert entries meanwhile.
    pub fn reserve_workspace(&self) -> Option<Workspace> {
        let (budget, table_bytes) = (
            &self.storage.budget,
            self.space.get_table_bytes(&self.table),
        );
        let bytes = self.estimate_delta_sorting_bytes();
        match self.is_warm {
            true => budget.reserve_workspace(bytes.max(WORKSPACE_FACTOR * table_bytes as u64)),
            // The sets of a cold shard are loaded into its visited set.
            false if !S::CAN_SPILL_PACKED => {
                budget.reserve_exact_workspace(bytes.max(self.estimate_merge_bytes()))
            }
            false => budget.reserve_merge_workspace(bytes.max(self.estimate_merge_bytes())),
        }
    }

    /// Moves the entries of `channel` from `inbox` to the open level.
    pub fn insert_inbox(
        &mut self,
        context: &mut S::Context,
        inbox: &mut Inbox,
        channel: Channel,
    ) -> RoundResult {
        while let Some(entries) = inbox.pop_buffer(&*self.space, context, channel)? {
            self.space.get_compiled().check_abort()?;
            self.admit_entries(context, &entries)?;
            self.insert_into_table(context, &entries)?;
        }
        Ok(())
    }

    /// Adds the successors `entries` to the candidates of the open level.
    pub fn insert_entries(&mut self, context: &mut S::Context, entries: &[u64]) -> RoundResult {
        self.admit_entries(context, entries)?;
        if self.is_warm || self.uses_archive() || self.space.get_key_form().is_none() {
            return self.insert_into_table(context, entries);
        }
        self.buffer.append_entries((&*self.space, context), entries);
        self.account_memory();
        Ok(())
    }

    /// Makes room for `entries`, and counts them as inserted.
    fn admit_entries(&mut self, context: &mut S::Context, entries: &[u64]) -> RoundResult {
        if self.is_table_too_large()? {
            let bytes = self.estimate_delta_sorting_bytes();
            let _workspace = self.storage.budget.reserve_exact_workspace(bytes);
            self.storage.budget.record_flushed_table();
            self.flush_table(context)?;
        }
        (self.loader).take_if(|_| self.storage.budget.get_pressure() != Pressure::None);
        self.inserted_count += (entries.len() / self.space.get_entry_length()) as u64;
        self.has_open_entries = true;
        Ok(())
    }

    fn insert_into_table(&mut self, context: &mut S::Context, entries: &[u64]) -> RoundResult {
        let space = &*self.space;
        let new_entries = match &mut self.archive {
            Some(archive) => archive.select_new_entries((space, context), entries)?,
            None => None,
        };
        space.insert_entries(
            context,
            &mut self.table,
            new_entries.as_deref().unwrap_or(entries),
        )?;
        self.account_memory();
        Ok(())
    }

    /// See [`StateSpace::prepare_level`].
    pub fn prepare_level(&mut self, context: &mut S::Context) -> RoundResult<bool> {
        self.warm_if_profitable(context)?;
        self.space.prepare_level(context, &mut self.table)
    }

    /// Makes the open level `level` of the history. Returns it, with its entries if the shard is warm.
    /// See [`StateSpace::close_level`] for `is_complete`.
    pub fn close_level(
        &mut self,
        context: &mut S::Context,
        level: u32,
        is_complete: bool,
    ) -> RoundResult<(Level, Vec<u64>)> {
        let stored: CountChecksum = self.candidates.iter().map(|section| section.tally).sum();
        ensure!(
            stored == self.candidate_tally,
            "ledger imbalance: the deltas of level {level} hold {stored:?}, but their shard has encoded {:?}",
            self.candidate_tally
        );
        // A flat level that was closed before has no state of an earlier one.
        let is_disjoint = is_complete && self.space.get_key_form().is_some();
        if !is_disjoint || self.uses_archive() {
            self.warm_if_profitable(context)?;
        }
        let closed = match self.is_warm || is_disjoint && !self.has_candidates_outside_table() {
            _ if !self.has_open_entries && self.candidates.is_empty() => {
                self.check_unsaved_entries(&[])?;
                Default::default()
            }
            true => self.close_table_level(context, level, is_complete)?,
            false => (
                self.close_cold_level(context, level, is_disjoint)?,
                Vec::new(),
            ),
        };
        ensure!(
            self.buffer.is_empty(),
            "a shard has closed level {level} without its buffered successors"
        );
        self.clear_candidates();
        self.level_count = level + 1;
        // A level of committed candidates needs no further check.
        let is_committed = self.position == Position::new(level, WHOLE, 0);
        self.position =
            Position::from_level_count(self.position.level_count + u32::from(is_committed));
        Ok(closed)
    }

    fn close_table_level(
        &mut self,
        context: &mut S::Context,
        level: u32,
        is_complete: bool,
    ) -> RoundResult<(Level, Vec<u64>)> {
        let space = &*self.space;
        let result = (space.close_level(context, &mut self.table, is_complete))
            .and_then(|entries| Ok((space.checksum_entries(context, &entries)?, entries)));
        let Ok((count_checksum, entries)) = result else {
            // Only the saved candidates remain.
            let saved = self.chain.chain.get_position();
            self.position = saved.max(Position::from_level_count(self.position.level_count));
            self.take_unsaved_tally();
            self.reset_table();
            return result.map(|_| unreachable!("it is an error"));
        };
        (self.history).push_level((space, context), level, &entries, count_checksum);
        let closed = Level {
            count_checksum,
            entry_count: (entries.len() / space.get_entry_length()) as u64,
            ..Level::default()
        };
        self.closed_table_count = space.count_table_entries(&self.table);
        self.has_open_entries = false;
        Ok((closed, entries))
    }

    /// Lists the piece `fractions` of the closed `level`.
    pub fn list_piece(
        &mut self,
        context: &mut S::Context,
        level: u32,
        fractions: Range<u32>,
    ) -> RoundResult<Vec<ChunkSlice>> {
        if fractions != (0..WHOLE) {
            let _workspace = self.reserve_encoding_workspace();
            self.encode_levels(context, level + 1)?;
        }
        let history = &self.history;
        let row_count =
            history.count_entries_below(level + 1)? - history.count_entries_below(level)?;
        Ok(history.list_rows(level, select_rows(row_count, fractions))?)
    }

    pub fn discard_open_level(&mut self, context: &mut S::Context) {
        self.position = Position::from_level_count(self.position.level_count);
        self.clear_candidates();
        self.chain.chain.remove_deltas();
        if !self.is_warm {
            self.reset_table();
        } else if std::mem::take(&mut self.has_open_entries) {
            self.space.discard_open_level(context, &mut self.table);
        }
    }

    /// Removes the closed levels that are not committed. If there are any, it also removes the open level.
    pub fn discard_uncommitted_levels(&mut self, context: &mut S::Context) -> RoundResult {
        let level_count = self.position.level_count;
        if (self.space.get_compiled().problem.hooks).contains(Hook::ForgetAbortedInserts) {
            self.space.mark_entries_saved(&mut self.table);
        }
        if self.level_count == level_count {
            return Ok(());
        }
        self.discard_open_level(context);
        let section_count = self.history.count_sections_below(level_count);
        if (self.archive.as_ref()).is_some_and(|it| it.get_section_count() > section_count) {
            self.reset_table();
        }
        let is_skipped = (self.space.get_compiled().problem.hooks).contains(Hook::SkipRollback);
        if self.is_warm && !is_skipped {
            (self.remove_table_levels(context, level_count)).inspect_err(|_| self.reset_table())?;
        }
        let result = (self.history).truncate_levels((&*self.space, context), level_count);
        result.inspect_err(|_| self.reset_table())?;
        if self.summaries.covered_count > section_count {
            self.summaries = Summaries::default();
        }
        self.evicted_section_count = self.evicted_section_count.min(section_count);
        self.level_count = level_count;
        Ok(())
    }

    /// Removes the levels from `next_level` on from the visited set.
    fn remove_table_levels(
        &mut self,
        context: &mut S::Context,
        mut next_level: u32,
    ) -> RoundResult {
        let (space, mut entries) = (&*self.space, Vec::new());
        while let Some(level) = self.history.find_next_level(next_level)? {
            for chunk in self.history.list_chunks(level)? {
                space.get_compiled().check_abort()?;
                chunk.read_entries(space, context, &mut entries)?;
                space.remove_entries(context, &mut self.table, &entries)?;
            }
            next_level = level + 1;
        }
        self.closed_table_count = space.count_table_entries(&self.table);
        Ok(())
    }

    /// Counts the distinct states of the closed levels. The shard has no open level.
    pub fn audit_states(&mut self, context: &mut S::Context) -> RoundResult<AuditReport> {
        if self.space.get_key_form().is_some() && (!self.is_warm || self.archive.is_some()) {
            return self.audit_sections(context);
        }
        if !self.is_warm {
            self.warm_table(context)?;
        }
        self.space.audit_table(context, &self.table)
    }

    /// Frees the visited set, unless it has an open level.
    pub fn discard_table(&mut self) {
        if self.is_warm && !self.has_open_entries {
            self.reset_table();
        }
    }

    /// Appends the sets that the shard holds in memory.
    pub fn list_sets(&self, context: &mut S::Context, sets: &mut Vec<S::Set>) {
        let (space, mut entries) = (&*self.space, Vec::new());
        space.list_sets(&self.table, sets);
        for (packed, entry_count) in self.history.iterate_resident_chunks() {
            entries.clear();
            space.unpack_entries(context, packed, 0..entry_count, &mut entries);
            let entries = entries.chunks_exact(space.get_entry_length());
            sets.extend(entries.map(|entry| space.get_set(entry)));
        }
    }

    /// Whether a file that holds the only copy of some states is missing or truncated.
    pub fn has_lost_file(&self) -> bool {
        (self.evicted_section_count > 0 || !self.is_warm) && self.chain.chain.has_lost_file()
    }

    /// Reads all blocks, after a file was unreadable. If one is damaged, keeps only the intact runs of the chain.
    pub fn recover_from_chain(&mut self) {
        (self.summaries, self.loader) = (Summaries::default(), None);
        let sections = self.history.iterate_sections(0).chain(&self.candidates);
        let mut blocks = sections.flat_map(|section| &section.blocks);
        if self.archive.is_none()
            && !self.has_lost_file()
            && blocks.all(|it| it.read_bytes().is_ok())
        {
            // The files may lack blocks that are in memory, and are all that remains once the shard has moved.
            return self.chain.rewrite_runs();
        }
        drop(blocks);
        self.chain.chain.remove_damaged_runs();
        self.adopt_chain();
    }

    /// Empties the shard and deletes its files.
    pub fn clear(&mut self) {
        self.chain.chain.remove_runs();
        self.adopt_chain();
    }
}
