//! Appends a shard's states to its chain, and moves them out of memory.

use std::sync::Arc;

use fleetcheck_flat::{RowTally, Rows};
use fleetcheck_model::memory_shares;

use super::Shard;
use super::buffer::SuccessorBuffer;
use crate::error::{RoundResult, ensure};
use crate::search::position::Position;
use crate::space::StateSpace;
use crate::space::flat::checksum_hashes;
use crate::store::archive::{Archive, MIN_ARCHIVED_LEVEL};
use crate::store::block::Section;
use crate::store::chain::RunKind;
use crate::store::directory::Importance;
use crate::store::encoding::{
    encode_blocks, encode_ranked_rows, get_block_length, get_delta_block_length,
};
use crate::store::memory::{Pressure, Workspace, describe_write_error};
use crate::store::summaries::Summaries;
use crate::{CountChecksum, Hook};

/// The index of a smaller section would take much of the memory that it frees.
const MIN_EVICTED_BYTES: u64 = 16 << 10;
/// With this multiple of the least flushed size, a visited set is larger than the mean of those that fit.
const LARGE_TABLE_FACTOR: u64 = 4;
const MIN_ARCHIVED_BYTES: usize = 16 << 10;

impl<S: StateSpace> Shard<S> {
    /// Waits until there is memory to sort the resident levels or the candidates.
    pub(super) fn reserve_encoding_workspace(&self) -> Option<Workspace> {
        let level_bytes = self.estimate_sorting_bytes(self.history.count_unencoded_entries());
        (self.storage.budget)
            .reserve_workspace(level_bytes.max(self.estimate_delta_sorting_bytes()))
    }

    pub(super) fn encode_levels(
        &mut self,
        context: &mut S::Context,
        level_count: u32,
    ) -> RoundResult {
        let (space, block_memory) = (&*self.space, &self.storage.block_memory);
        let block_length = get_block_length(space, &self.storage.budget);
        (self.history).encode_levels((space, context), level_count, block_length, block_memory)?;
        self.account_memory();
        Ok(())
    }

    /// Long blocks repeat fewer values. Only the merge of a cold shard gains from short ones.
    fn select_delta_block_length(&self) -> usize {
        let (space, budget) = (&*self.space, &self.storage.budget);
        match self.is_warm && budget.get_pressure() == Pressure::None {
            true => get_block_length(space, budget),
            false => get_delta_block_length(space, budget, self.candidates.len()),
        }
    }

    fn encode_section(&self, context: &mut S::Context, entries: &[u64]) -> RoundResult<Section> {
        let (space, block_memory) = (&*self.space, &self.storage.block_memory);
        let block_length = self.select_delta_block_length();
        let tally = space.checksum_entries(context, entries)?;
        let is_faulty = (space.get_compiled().problem.hooks).contains(Hook::OmitEncodedEntry);
        let entries = &entries[usize::from(is_faulty) * space.get_entry_length()..];
        let (blocks, _) = encode_blocks((space, context), entries, block_length, block_memory)?;
        Ok(Section::from_blocks(blocks, tally))
    }

    /// Checks that `entries` are what the insertions have added or changed since the last encoded candidates.
    pub(super) fn check_unsaved_entries(&mut self, entries: &[u64]) -> RoundResult {
        self.unsaved_tally = self.take_unsaved_tally();
        let listed = RowTally::from_rows(Rows::new(entries, self.space.get_entry_length()));
        ensure!(
            listed == self.unsaved_tally,
            "ledger imbalance: a visited set lists {listed:?} as unsaved, but its insertions add up to {:?}",
            self.unsaved_tally
        );
        Ok(())
    }

    fn push_delta(&mut self, section: Section) {
        self.candidate_tally += section.tally;
        self.candidates.push(Arc::new(section));
    }

    /// Replaces the buffer by a delta, which is several times smaller.
    pub fn compress_buffer(&mut self, context: &mut S::Context) -> RoundResult {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let _workspace =
            (self.storage.budget).reserve_exact_workspace(self.estimate_delta_sorting_bytes());
        self.encode_candidates(context)
    }

    /// Adds the buffer and the unsaved entries of the visited set to the candidates.
    pub(super) fn encode_candidates(&mut self, context: &mut S::Context) -> RoundResult {
        if let Some(form) = (self.space.get_key_form()).filter(|_| !self.buffer.is_empty()) {
            let (rows, hashes) = self.buffer.sort_entries((&*self.space, context), form)?;
            self.buffer = SuccessorBuffer::default();
            (self.storage.budget).record_delta(rows.count_value_bytes(), rows.get_row_count());
            let block_length = self.select_delta_block_length();
            let mut blocks = Vec::from_iter(encode_ranked_rows(
                &rows,
                block_length,
                &self.storage.block_memory,
            ));
            blocks.pop_if(|_| {
                (self.space.get_compiled().problem.hooks).contains(Hook::OmitEncodedEntry)
            });
            self.push_delta(Section::from_blocks(blocks, checksum_hashes(&hashes)));
            self.account_memory();
        }
        let entries = self.space.list_unsaved_entries(&self.table);
        self.check_unsaved_entries(&entries)?;
        if !entries.is_empty() {
            let section = self.encode_section(context, &entries)?;
            self.push_delta(section);
            self.space.mark_entries_saved(&mut self.table);
            self.take_unsaved_tally();
        }
        Ok(())
    }

    /// Appends the committed levels that the chain lacks.
    fn save_levels(&mut self, context: &mut S::Context) -> RoundResult {
        let (saved_count, committed_count) = (
            self.chain.chain.get_position().level_count,
            self.position.level_count,
        );
        if saved_count == committed_count {
            return Ok(());
        }
        self.encode_levels(context, committed_count)?;
        let [start, end] =
            [saved_count, committed_count].map(|it| self.history.count_sections_below(it));
        // A section that also has uncommitted levels must wait.
        let next_section = self.history.iterate_sections(end).next();
        let level_count =
            next_section.map_or(committed_count, |it| it.levels.start.min(committed_count));
        if level_count > saved_count {
            let sections = self.history.iterate_sections(start).take(end - start);
            let end = Position::from_level_count(level_count);
            (self.chain).append_run(
                RunKind::Levels,
                end,
                sections.cloned().collect(),
                CountChecksum::default(),
            );
        }
        Ok(())
    }

    /// Appends the encoded candidates that the chain lacks, if it has all closed levels. The visited set has no unsaved entry.
    fn save_candidates(&mut self) {
        let (saved, unsaved) = (
            self.chain.chain.get_position(),
            &self.candidates[self.saved_candidate_count..],
        );
        if saved.level_count == self.level_count && (saved < self.position || !unsaved.is_empty()) {
            let is_faulty =
                (self.space.get_compiled().problem.hooks).contains(Hook::OmitSavedDeltas);
            let sections = if is_faulty { &[] } else { unsaved }.to_vec();
            (self.chain).append_run(
                RunKind::Delta,
                self.position,
                sections,
                self.candidate_tally,
            );
            self.saved_candidate_count = self.candidates.len();
        }
    }

    /// Appends to the chain what it lacks of the shard's position. It does not wait for the disk.
    pub fn save(&mut self, context: &mut S::Context) -> RoundResult {
        if self.storage.directory.is_none() {
            return Ok(());
        }
        let _workspace = self.reserve_encoding_workspace();
        self.save_levels(context)?;
        if self.position.level_count == self.level_count
            && self.chain.chain.get_position() < self.position
        {
            self.encode_candidates(context)?;
            self.save_candidates();
        }
        Ok(())
    }

    /// Whether the shard looks its first levels up on disk instead of becoming cold.
    pub(super) fn uses_archive(&self) -> bool {
        self.is_sole && S::CAN_SPILL_PACKED && self.level_count > MIN_ARCHIVED_LEVEL
    }

    /// Whether the visited set or the buffer must be flushed before it grows. An error means that the run lacks memory.
    pub(super) fn is_table_too_large(&self) -> RoundResult<bool> {
        let budget = &self.storage.budget;
        let pressure = budget.update_pressure()?;
        if self.uses_archive() || self.is_sole && !S::CAN_SPILL_PACKED {
            return Ok(false);
        }
        let table_bytes = self.count_unflushed_bytes() as u64;
        // Long deltas have fewer duplicates, so the larger sets go first.
        let is_short = match pressure {
            Pressure::None | Pressure::History => false,
            Pressure::Tables => table_bytes >= LARGE_TABLE_FACTOR * budget.get_min_flushed_bytes(),
            Pressure::Inboxes => table_bytes >= budget.get_min_flushed_bytes(),
        };
        let peak_bytes = table_bytes + self.estimate_delta_sorting_bytes();
        let is_oversized = S::CAN_SPILL_PACKED && peak_bytes > budget.get_undivided_bytes();
        let has_entries =
            || !self.buffer.is_empty() || self.space.count_table_entries(&self.table) > 0;
        Ok((is_short || is_oversized) && has_entries())
    }

    /// Empties the visited set and the buffer, and moves their candidates to disk. The shard is cold afterwards.
    pub(super) fn flush_table(&mut self, context: &mut S::Context) -> RoundResult {
        if self.is_warm {
            tracing::debug!(
                self.level_count,
                entry_count = self.history.get_entry_count(),
                "a shard becomes cold"
            );
            self.scanned_count = 0;
        }
        self.encode_candidates(context)?;
        self.reset_table();
        self.evict_history(context)?;
        // A delta may hold more than its position promises.
        self.save_candidates();
        self.write_chain()?;
        let unsaved = &self.candidates[self.saved_candidate_count..];
        (self.storage).spill_blocks(unsaved.iter().flat_map(|section| &section.blocks))
    }

    /// Converts all states to blocks, which need no dictionary of the space.
    pub fn release_entries(&mut self, context: &mut S::Context) -> RoundResult {
        let _workspace = self.reserve_encoding_workspace();
        self.encode_levels(context, self.level_count)?;
        self.history.clear_cache();
        self.flush_table(context)
    }

    fn write_chain(&self) -> RoundResult {
        (self.chain.chain.write_runs(Importance::Required)).map_err(describe_write_error)
    }

    /// Moves the closed levels to disk. Uncommitted ones stay if they are small, since they cannot enter the chain yet.
    pub(super) fn evict_history(&mut self, context: &mut S::Context) -> RoundResult {
        self.save_levels(context)?;
        self.history.evict_encoded_levels();
        if self.history.get_resident_bytes() as u64
            > (self.storage.budget.get_min_flushed_bytes() / 4).max(MIN_EVICTED_BYTES)
        {
            self.encode_levels(context, self.level_count)?;
            self.history.evict_encoded_levels();
        }
        if self.evicted_section_count < self.history.get_section_count() {
            self.write_chain()?;
            let sections = self.history.iterate_sections(self.evicted_section_count);
            (self.storage).spill_blocks(sections.flat_map(|section| &section.blocks))?;
            self.evicted_section_count = self.history.get_section_count();
        }
        self.account_memory();
        Ok(())
    }

    /// Whether the visited set of a shard that uses an archive has no room to grow. If so, returns the bytes that a
    /// new generation may take.
    pub(super) fn get_generation_bytes(&self) -> Option<usize> {
        let threshold = self.storage.budget.get_spill_threshold();
        let max_bytes = (memory_shares::ARCHIVED_TABLE.compute_bytes(threshold) as usize)
            .max(MIN_ARCHIVED_BYTES);
        let table_bytes = self.space.get_table_bytes(&self.table);
        let is_large = table_bytes > max_bytes
            && (table_bytes as u64 > memory_shares::ARCHIVED_FIXED_TABLE.compute_bytes(threshold)
                || !self.space.has_fixed_size(&self.table));
        let saves_memory =
            || Archive::saves_memory(self.space.count_table_entries(&self.table), table_bytes);
        (is_large && self.uses_archive() && self.storage.directory.is_some() && saves_memory())
            .then_some(max_bytes)
    }

    /// Moves the states of the visited set to the archive. They are those of the sections before `section_count`.
    pub(super) fn archive_table(&mut self, section_count: usize, max_bytes: usize) -> RoundResult {
        self.storage.budget.record_flushed_table();
        let archive = self.archive.take();
        self.reset_table();
        let create_archive = || {
            Some(Archive::new(self.storage.create_temporary_file(
                &format!("{:016x}.archive", fastrand::u64(..)),
            )?))
        };
        let mut archive = archive.or_else(create_archive).expect("it has a directory");
        let first_index = archive.get_section_count();
        let sections = self
            .history
            .iterate_sections(first_index)
            .take(section_count - first_index);
        archive.add_generation(&*self.space, &Vec::from_iter(sections), max_bytes)?;
        (self.archive, self.is_warm) = (Some(archive), true);
        self.account_memory();
        Ok(())
    }

    /// Moves to disk what the budget has no room for, unless the next level would read it back.
    pub fn spill_closed_levels(&mut self, context: &mut S::Context) -> RoundResult {
        self.account_memory();
        let budget = &self.storage.budget;
        let is_worthwhile = self.history.get_resident_bytes() as u64 >= budget.get_block_bytes()
            || self.evicted_section_count < self.history.get_section_count();
        if budget.update_pressure()? >= Pressure::History && is_worthwhile {
            self.evict_history(context)?;
        }
        if let Some(max_bytes) = self.get_generation_bytes()
            && self.is_warm
            && !self.has_open_entries
        {
            self.encode_levels(context, self.level_count)?;
            self.archive_table(self.history.get_section_count(), max_bytes)?;
        }
        Ok(())
    }

    /// Like [`Self::spill_closed_levels`], and then for the visited set.
    pub fn spill_if_over_budget(&mut self, context: &mut S::Context) -> RoundResult {
        self.spill_closed_levels(context)?;
        let is_short = self.storage.budget.get_pressure() >= Pressure::Tables;
        if S::CAN_SPILL_PACKED {
            return match self.is_table_too_large()? {
                true => {
                    self.storage.budget.record_flushed_table();
                    self.flush_table(context)
                }
                false => Ok(()),
            };
        }
        // The size of a table says little about its sets. Their union is decoded faster than all levels.
        if is_short && self.is_warm && !self.is_sole && !self.has_open_entries {
            self.encode_levels(context, self.level_count)?;
            if self.summaries.covered_count < self.history.get_section_count() {
                let entries = self.space.list_visited_entries(&self.table);
                let section = self.encode_section(context, &entries)?;
                self.storage.spill_blocks(&section.blocks)?;
                self.summaries = Summaries::from_section(section, &self.history);
            }
            self.flush_table(context)?;
        }
        Ok(())
    }
}
