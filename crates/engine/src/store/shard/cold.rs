//! Closes and audits the levels of a cold shard, or makes it warm.

use std::sync::Arc;

use fleetcheck_model::memory_shares;

use super::Shard;
use super::loading::{Loader, insert_closed_block};
use crate::CountChecksum;
use crate::error::{RoundResult, ensure};
use crate::search::levels::Level;
use crate::search::report::AuditReport;
use crate::space::flat::checksum_hashes;
use crate::space::{KeyForm, StateSpace};
use crate::store::block::Section;
use crate::store::encoding::decode_entries;
use crate::store::memory::Pressure;
use crate::store::merge::{MIN_INCLUDED_COUNT, SectionMerger, SectionWriter};

/// Inserting a state into a visited set costs as much as scanning it this many times.
const SCANS_PER_INSERTION: u64 = 8;
/// Merging a candidate or summarizing a state costs about as much.
const SCANS_PER_MERGE: u64 = 8;
/// A merge costs at least as much as scanning this many rows.
const MIN_SCANNED_COUNT: u64 = 1 << 16;
/// The memory of a merge for each of its rows, if they all fit.
const MERGE_BYTES_PER_ROW: u64 = 128;

fn get_key_form(space: &impl StateSpace) -> KeyForm<'_> {
    (space.get_key_form()).expect("a shard of sets becomes warm before it is closed or audited")
}

impl<S: StateSpace> Shard<S> {
    pub(super) fn count_candidates(&self) -> u64 {
        let encoded_count: u64 = self.candidates.iter().map(|it| it.count_rows()).sum();
        encoded_count + self.buffer.get_entry_count() + self.count_open_entries()
    }

    pub(super) fn estimate_merge_bytes(&self) -> u64 {
        let row_count = self.history.get_entry_count() + self.count_candidates();
        let sections = self.history.iterate_sections(self.summaries.covered_count);
        let block_lengths = sections
            .chain(&self.candidates)
            .map(|it| it.get_max_block_length());
        let min_row_count = (MIN_INCLUDED_COUNT * block_lengths.max().unwrap_or(0)) as u64;
        let max_bytes =
            (self.storage.budget.get_merge_bytes()).max(MERGE_BYTES_PER_ROW * min_row_count);
        (MERGE_BYTES_PER_ROW * row_count).min(max_bytes)
    }

    /// Returns the cost of closing the level of a cold shard, in scanned rows.
    pub fn estimate_closing_cost(&self) -> u64 {
        let merged_count = self.count_candidates() + self.summaries.count_due_rows(&self.history);
        (self.history.get_entry_count() + SCANS_PER_MERGE * merged_count).max(MIN_SCANNED_COUNT)
    }

    /// Whether a cold shard with candidates cannot merge them, or fits in memory while its merges, with the next one,
    /// cost as much as warming does. So a restored shard, which has no summaries, should become warm at once.
    pub fn should_warm(&self) -> bool {
        if self.is_warm || !self.has_open_entries && self.candidates.is_empty() {
            return false;
        }
        let (budget, closed_count) = (&self.storage.budget, self.history.get_entry_count());
        let open_count = self.count_candidates();

        match (self.space).estimate_table_bytes(closed_count + open_count, open_count) {
            Some(mut bytes) if !self.uses_archive() => {
                if budget.has_cleared_dictionaries() {
                    let word_count = self.space.get_compiled().get_description().word_count;
                    bytes += (closed_count + open_count) * 8 * word_count as u64;
                }
                let max_bytes =
                    memory_shares::HISTORY_SPILLING.compute_bytes(budget.get_spill_threshold());
                budget.get_pressure() == Pressure::None
                    && bytes
                        <= budget
                            .get_undivided_bytes()
                            .min(budget.compute_shard_share(max_bytes, closed_count))
                    && self.scanned_count + self.estimate_closing_cost()
                        >= SCANS_PER_INSERTION * closed_count
            }
            _ => true,
        }
    }

    pub fn warm_if_profitable(&mut self, context: &mut S::Context) -> RoundResult {
        match self.should_warm() {
            true => self.warm_table(context),
            false => Ok(()),
        }
    }

    /// Inserts the closed levels and all candidates into a new visited set. After an error the shard is still cold.
    pub(super) fn warm_table(&mut self, context: &mut S::Context) -> RoundResult {
        self.encode_candidates(context)?;
        let loader = self.take_loader();
        self.reset_table();
        let result = self.insert_sections(context, loader);
        // The sections hold all that was inserted.
        self.take_unsaved_tally();
        result.inspect_err(|_| self.reset_table())?;
        self.is_warm = true;
        self.account_memory();
        Ok(())
    }

    fn insert_sections(
        &mut self,
        context: &mut S::Context,
        loader: Option<Loader<S>>,
    ) -> RoundResult {
        self.encode_levels(context, self.level_count)?;
        let (space, mut entries) = (Arc::clone(&self.space), Vec::new());
        let inserted = match self.uses_archive() {
            true => self.insert_archived_levels(context)?,
            false => self.finish_loading(context, loader)?,
        };
        ensure!(
            inserted == self.history.get_total(),
            "ledger imbalance: the blocks of a shard hold {inserted:?}, but its levels {:?}",
            self.history.get_total()
        );
        self.closed_table_count = space.count_table_entries(&self.table);
        let mut decoded = CountChecksum::default();
        for block in self.candidates.iter().flat_map(|section| &section.blocks) {
            space.get_compiled().check_abort()?;
            decode_entries((&*space, context), block, true, &mut entries)?;
            decoded += space.checksum_entries(context, &entries)?;
            if let Some(archive) = &mut self.archive
                && let Some(new_entries) =
                    archive.select_new_entries((&*space, context), &entries)?
            {
                entries = new_entries;
            }
            space.insert_entries(context, &mut self.table, &entries)?;
            self.has_open_entries = true;
        }
        ensure!(
            decoded == self.candidate_tally,
            "ledger imbalance: the deltas of a shard hold {decoded:?}, but it has encoded {:?}",
            self.candidate_tally
        );
        space.mark_entries_saved(&mut self.table);
        Ok(())
    }

    /// Inserts the sections of the history, which an archive indexes. Returns the states that were new.
    fn insert_archived_levels(&mut self, context: &mut S::Context) -> RoundResult<CountChecksum> {
        let (space, mut inserted) = (Arc::clone(&self.space), CountChecksum::default());
        let sections = Vec::from_iter(self.history.iterate_sections(0).cloned());
        let mut entries = Vec::new();
        for (section, section_count) in sections.iter().zip(1..) {
            for block in section.iterate_row_blocks() {
                inserted +=
                    insert_closed_block((&*space, context), &mut self.table, block, &mut entries)?;
                self.account_memory();
            }
            if let Some(max_bytes) = self.get_generation_bytes() {
                self.archive_table(section_count, max_bytes)?;
            }
        }
        Ok(inserted)
    }

    /// Merges the candidates, and subtracts the closed levels unless the result `is_disjoint` from them. After an
    /// error the shard has the same candidates.
    pub(super) fn close_cold_level(
        &mut self,
        context: &mut S::Context,
        level: u32,
        is_disjoint: bool,
    ) -> RoundResult<Level> {
        self.encode_candidates(context)?;
        self.reset_table();
        self.encode_levels(context, self.level_count)?;
        self.scanned_count += self.estimate_closing_cost();
        let (space, storage) = (&*self.space, &self.storage);
        let form = get_key_form(space);
        let create_merger = || SectionMerger::new(space, storage, form);
        let (mut closed, mut excluded) = (Level::default(), Vec::new());
        if !is_disjoint {
            (self.summaries)
                .compact_sections(&self.history, &create_merger().without_payloads())?;
            excluded = self.summaries.list_sections(&self.history);
        }
        let mut writer = SectionWriter::new(space, storage);
        create_merger()
            .visit_difference(&self.candidates, &excluded, |rows| writer.append_rows(rows))?;
        let section = writer.into_section();
        (closed.count_checksum, closed.entry_count) = (section.tally, section.count_rows());
        let count_bytes = |sections: &[Arc<Section>]| {
            (sections
                .iter()
                .flat_map(|it| &it.blocks)
                .map(|it| it.header.length))
            .sum::<u64>()
        };
        tracing::trace!(
            level,
            closed.entry_count,
            delta_count = self.candidates.len(),
            candidate_count = self.count_candidates(),
            candidate_bytes = count_bytes(&self.candidates),
            excluded_bytes = count_bytes(&excluded),
            "merged a level"
        );
        if closed.entry_count > 0 {
            self.history.push_section(Arc::new(Section {
                levels: level..level + 1,
                ..section
            }));
            self.is_warm = false;
        }
        Ok(closed)
    }

    /// Counts the union of the closed levels, which differs from their sum if two have a state.
    pub(super) fn audit_sections(&mut self, context: &mut S::Context) -> RoundResult<AuditReport> {
        self.reset_table();
        self.encode_levels(context, self.level_count)?;
        let (space, mut audit) = (&*self.space, AuditReport::default());
        let (form, sections) = (
            get_key_form(space),
            self.summaries.list_sections(&self.history),
        );
        let merger = SectionMerger::new(space, &self.storage, form).without_payloads();
        merger.visit_difference(&sections, &[], |rows| {
            audit.stored += checksum_hashes(&rows.hash_states());
            Ok(())
        })?;
        Ok(audit)
    }
}
