//! Identifies runs across the diverged logs of one cluster.
//!
//! Two such logs assign the same ids to different runs. Terms are unique, so a run is identified by
//! the term in which it was submitted together with its first id. That identity outlives the rows of
//! a deleted run, and costs one range per leader.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveMap;
use serde::{Deserialize, Serialize};

use super::{Run, RunHandle, RunIdSet};
use crate::RunId;

/// The first ids of deleted runs, by the term of their submission.
pub type Deletions = BTreeMap<u64, RunIdSet>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The term of the submission, or 0 in log formats 1 and 2.
    term: u64,
    /// The id of the run minus each id that it had before an import, oldest first. It wraps.
    id_offsets: Vec<u64>,
}

impl Origin {
    pub fn new(term: u64) -> Self {
        let id_offsets = Vec::new();
        Self { term, id_offsets }
    }

    /// Returns the term and the first id of the run that now has `id`.
    fn get_identity(&self, id: RunId) -> (u64, RunId) {
        let offset = self.id_offsets.first().copied().unwrap_or(0);
        (self.term, id.wrapping_sub(offset))
    }
}

/// A run of a diverged log, with its id and its origin in that log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportedRun {
    pub run: Run,
    pub origin: Origin,
    /// The term of the leader that imports the run.
    pub import_term: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunOrigins {
    /// A missing id has the default origin.
    by_id: RangeInclusiveMap<RunId, Origin>,
    /// What diverged logs have deleted. A lagging copy of such a log still holds those runs.
    imported_deletions: Deletions,
    import_terms: RangeInclusiveMap<RunId, u64>,
}

impl RunOrigins {
    pub fn get_origin(&self, id: RunId) -> Origin {
        self.by_id.get(&id).cloned().unwrap_or_default()
    }

    pub fn insert_submission(&mut self, id: RunId, term: u64) {
        if term != 0 {
            self.by_id.insert(id..=id, Origin::new(term));
        }
    }

    /// Records that `exported` was imported as run `id`.
    pub fn insert_import(&mut self, id: RunId, exported: &ExportedRun) {
        let mut origin = exported.origin.clone();
        origin.id_offsets.push(0);
        for offset in &mut origin.id_offsets {
            *offset = offset.wrapping_add(id.wrapping_sub(exported.run.id));
        }
        self.by_id.insert(id..=id, origin);
        self.import_terms.insert(id..=id, exported.import_term);
    }

    /// Returns the term of the leader that assigned `id` in this log.
    pub fn get_assignment_term(&self, id: RunId) -> u64 {
        (self.import_terms.get(&id).copied()).unwrap_or_else(|| self.get_origin(id).term)
    }

    pub fn is_imported(&self, id: RunId) -> bool {
        !self.get_origin(id).id_offsets.is_empty()
    }

    /// Returns the ids of the imported runs that once had `previous_id`.
    pub fn iter_imported_ids(&self, previous_id: RunId) -> impl Iterator<Item = RunId> {
        self.by_id.iter().flat_map(move |(range, origin)| {
            let offsets = origin.id_offsets.iter();
            let ids = offsets.map(move |&offset| previous_id.wrapping_add(offset));
            ids.filter(|id| range.contains(id))
        })
    }

    /// Whether `exported` has a handle in this log that `is_deleted_here`, or a diverged log has deleted it.
    pub fn is_deleted(
        &self,
        exported: &ExportedRun,
        is_deleted_here: impl Fn(RunHandle) -> bool,
    ) -> bool {
        let identity @ (_, first_id) = exported.origin.get_identity(exported.run.id);
        let mut ids = self.iter_imported_ids(first_id).chain([first_id]);
        ids.any(|id| {
            is_deleted_here(RunHandle::new(id, &exported.run.submission))
                && self.get_origin(id).get_identity(id) == identity
        }) || self.has_imported_deletion(identity)
    }

    fn has_imported_deletion(&self, (term, first_id): (u64, RunId)) -> bool {
        (self.imported_deletions.get(&term)).is_some_and(|ids| ids.contains(&first_id))
    }

    /// Returns the identities of the `deleted_runs` that were submitted to this log. The other log may
    /// have restored an imported one from a backup, and the term 0 identifies no run.
    pub fn export_deletions(&self, deleted_runs: &RunIdSet) -> Deletions {
        let mut deletions = Deletions::new();
        for id in deleted_runs.iter().flat_map(RangeInclusive::clone) {
            let term = self.get_origin(id).term;
            if term != 0 && !self.is_imported(id) {
                deletions.entry(term).or_default().insert(id..=id);
            }
        }
        deletions
    }

    /// Records `deletions`, and returns the imported runs that are deleted. Other runs stay, because
    /// a backup may have been restored in order to get them back.
    pub fn import_deletions(&mut self, deletions: Deletions) -> RunIdSet {
        for (term, ids) in deletions {
            self.imported_deletions.entry(term).or_default().extend(ids);
        }
        let imports = (self.by_id.iter()).filter(|(_, origin)| !origin.id_offsets.is_empty());
        let ids = imports.flat_map(|(range, origin)| {
            (range.clone()).filter(|&id| self.has_imported_deletion(origin.get_identity(id)))
        });
        ids.map(|id| id..=id).collect()
    }
}
