//! The closed levels of a cold shard in few sections, which hold only states. They are a cache of the history.

use std::sync::Arc;

use fleetcheck_flat::RowFormat;

use super::block::Section;
use super::history::History;
use super::merge::SectionMerger;
use crate::error::RoundResult;
use crate::space::StateSpace;

/// More sections of the history than this are summarized.
const MAX_UNSUMMARIZED_COUNT: usize = 4;
/// A summary is merged with the later ones unless it has this many times their rows. So there are few.
const MIN_SIZE_RATIO: u64 = 2;

#[derive(Default)]
pub struct Summaries {
    sections: Vec<Arc<Section>>,
    /// The first sections of the history, whose states `sections` hold.
    pub covered_count: usize,
    /// That of flat `sections`. A scan converts other columns slowly, so they are merged again.
    format: Option<RowFormat>,
}

impl Summaries {
    /// Creates the summary of all encoded levels of `history`, which `section` holds.
    pub fn from_section(section: Section, history: &History) -> Self {
        Self {
            sections: vec![Arc::new(section)],
            covered_count: history.get_section_count(),
            format: None,
        }
    }

    /// Lists sections that hold each state of the encoded levels of `history` once.
    pub fn list_sections(&self, history: &History) -> Vec<Arc<Section>> {
        let sections = self.sections.iter();
        (sections
            .chain(history.iterate_sections(self.covered_count))
            .cloned())
        .collect()
    }

    /// Returns the rows of `history` that the next [`Self::compact_sections`] merges.
    pub fn count_due_rows(&self, history: &History) -> u64 {
        let sections = history.iterate_sections(self.covered_count);
        match history.get_section_count() - self.covered_count > MAX_UNSUMMARIZED_COUNT {
            true => sections.map(|section| section.count_rows()).sum(),
            false => 0,
        }
    }

    /// Merges sections, if the list would be long otherwise. `merger` keeps no payloads.
    pub fn compact_sections(
        &mut self,
        history: &History,
        merger: &SectionMerger<impl StateSpace>,
    ) -> RoundResult {
        let has_other_format = (self.format.as_ref()).is_some_and(|it| *it != merger.format);
        if self.count_due_rows(history) == 0 && !has_other_format {
            return Ok(());
        }
        let (sections, mut kept_count) = (self.list_sections(history), self.sections.len());
        let mut row_count: u64 = sections[kept_count..]
            .iter()
            .map(|it| it.count_rows())
            .sum();
        while let Some(last) = sections[..kept_count].last()
            && (has_other_format || last.count_rows() < MIN_SIZE_RATIO * row_count)
        {
            (kept_count, row_count) = (kept_count - 1, row_count + last.count_rows());
        }
        let summary = merger.unite_sections(&sections[kept_count..])?;
        self.sections.truncate(kept_count);
        self.sections.push(summary);
        self.format = Some(merger.format.clone());
        self.covered_count = history.get_section_count();
        Ok(())
    }
}
