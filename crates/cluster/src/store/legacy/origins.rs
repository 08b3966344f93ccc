//! Identifies runs across the diverged logs of one cluster.
//!
//! Two such logs assign the same ids to different runs. Terms are unique, so a run is identified by
//! the term in which it was submitted together with its first id. That identity outlives the rows of
//! a deleted run, and costs one range per leader.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeInclusiveMap;
use serde::Deserialize;

use crate::RunId;
use crate::log::{Run, RunHandle, RunIdSet};

/// The identities of deleted runs.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Deletions {
    /// First ids, by the term of the submission.
    by_term: BTreeMap<u64, RunIdSet>,
    /// First ids with their checksums, for the term 0.
    without_term: BTreeSet<(RunId, u32)>,
}

impl Deletions {
    /// Whether this has the run that has `id` and `origin`.
    fn contains_run(&self, id: RunId, origin: &Origin) -> bool {
        let (term, first_id) = origin.get_identity(id);
        let has_identity = (self.by_term.get(&term)).is_some_and(|ids| ids.contains(&first_id))
            || (origin.checksum).is_some_and(|it| self.without_term.contains(&(first_id, it)));
        has_identity && !origin.is_second_run
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Origin {
    /// The term of the submission, or 0 in log formats 1 and 2.
    term: u64,
    /// The id of the run minus each id that it had before an import, oldest first. It wraps.
    id_offsets: Vec<u64>,
    /// The checksum of the handle of an exported run with the term 0, which all logs share.
    checksum: Option<u32>,
    /// The run holds the verdict of a cancelled run with its identity, whose deletion does not concern it.
    #[serde(default)]
    pub is_second_run: bool,
}

impl Origin {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            ..Self::default()
        }
    }

    /// Lists the offsets of the earlier handles that select this run.
    fn list_own_offsets(&self) -> &[u64] {
        &self.id_offsets[usize::from(self.is_second_run)..]
    }

    /// Returns the term and the first id of the run that now has `id`.
    fn get_identity(&self, id: RunId) -> (u64, RunId) {
        let offset = self.id_offsets.first().copied().unwrap_or(0);
        (self.term, id.wrapping_sub(offset))
    }
}

/// A run of a diverged log, with its id and its origin in that log.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct ExportedRun {
    pub run: Run,
    pub origin: Origin,
    aliases: Vec<Alias>,
}

impl ExportedRun {
    /// Lists the handle of the run, and those that are its aliases.
    pub fn list_handles(&self) -> impl Iterator<Item = RunHandle> {
        let aliases = self.aliases.iter().map(|alias| alias.handle);
        aliases.chain([self.run.get_handle()])
    }
}

/// A run of a diverged log that was not imported, because `target` is that run or its retry.
#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Alias {
    handle: RunHandle,
    origin: Origin,
    target: RunHandle,
}

impl Alias {
    /// Whether the run ever had `handle`.
    fn has_handle(&self, handle: RunHandle) -> bool {
        let offset = self.handle.id.wrapping_sub(handle.id);
        handle.key_checksum == self.handle.key_checksum
            && (offset == 0 || self.origin.list_own_offsets().contains(&offset))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct RunOrigins {
    /// A missing id has the default origin.
    by_id: RangeInclusiveMap<RunId, Origin>,
    /// What diverged logs have deleted. A lagging copy of such a log still holds those runs.
    imported_deletions: Deletions,
    aliases: Vec<Alias>,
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
        self.copy_aliases(exported, RunHandle::new(id, &exported.run.submission));
    }

    /// Makes each handle of `exported`, which is not imported, select `target`.
    pub fn insert_alias(&mut self, exported: &ExportedRun, target: RunHandle) {
        let (handle, origin) = (exported.run.get_handle(), exported.origin.clone());
        if handle != target {
            self.aliases.push(Alias {
                handle,
                origin,
                target,
            });
        }
        self.copy_aliases(exported, target);
    }

    fn copy_aliases(&mut self, exported: &ExportedRun, target: RunHandle) {
        let aliases = exported.aliases.iter().cloned();
        (self.aliases).extend(aliases.map(|alias| Alias { target, ..alias }));
    }

    /// Yields every handle that an alias has had.
    pub fn iter_alias_handles(&self) -> impl Iterator<Item = RunHandle> {
        self.aliases.iter().flat_map(|alias| {
            let offsets = alias.origin.list_own_offsets().iter().chain(&[0]);
            offsets.map(|&offset| RunHandle {
                id: alias.handle.id.wrapping_sub(offset),
                ..alias.handle
            })
        })
    }

    /// Yields the id of each imported run with each id that it has had.
    pub fn iter_previous_ids(&self) -> impl Iterator<Item = (RunId, RunId)> {
        self.by_id.iter().flat_map(|(ids, origin)| {
            (origin.list_own_offsets().iter())
                .flat_map(|&offset| ids.clone().map(move |id| (id, id.wrapping_sub(offset))))
        })
    }

    pub fn find_alias_target(&self, handle: RunHandle) -> Option<RunHandle> {
        let alias = self.aliases.iter().find(|alias| alias.has_handle(handle));
        alias.map(|alias| alias.target)
    }

    /// Whether the runs `first` and `second` stem from one submission, given equal checksums.
    pub fn has_equal_identity(&self, first: RunId, second: RunId) -> bool {
        self.get_origin(first).get_identity(first) == self.get_origin(second).get_identity(second)
    }

    /// Whether the handle that the imported run `id` had with `previous_id` still selects it.
    pub fn keeps_handle(&self, id: RunId, previous_id: RunId) -> bool {
        (self.get_origin(id).list_own_offsets()).contains(&id.wrapping_sub(previous_id))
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
            let origin = self.get_origin(id);
            is_deleted_here(RunHandle::new(id, &exported.run.submission))
                && origin.get_identity(id) == identity
                && (origin.is_second_run || !exported.origin.is_second_run)
        }) || (self.imported_deletions).contains_run(exported.run.id, &exported.origin)
    }

    /// Records `deletions`, and returns the imported runs that are deleted. Other runs stay, because
    /// a backup may have been restored in order to get them back.
    pub fn import_deletions(&mut self, deletions: Deletions) -> RunIdSet {
        let all = &mut self.imported_deletions;
        for (term, ids) in deletions.by_term {
            all.by_term.entry(term).or_default().extend(ids);
        }
        all.without_term.extend(deletions.without_term);
        (self.aliases).retain(|alias| !all.contains_run(alias.handle.id, &alias.origin));
        let imports = (self.by_id.iter()).filter(|(_, origin)| !origin.id_offsets.is_empty());
        let ids = imports
            .flat_map(|(range, origin)| (range.clone()).filter(|&id| all.contains_run(id, origin)));
        ids.map(|id| id..=id).collect()
    }
}
