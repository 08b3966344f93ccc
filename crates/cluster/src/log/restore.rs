//! Appends the runs of another log, so that no handle and no id comes to select another run.
//!
//! The other log may have continued after its backup. Its later ids are unknown, so a restore skips
//! all ids up to the Unix time in milliseconds. See `journal/design/backup-and-restore.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::deletion::Tombstones;
use super::{
    Effect, LogState, MAX_QUEUE_LENGTH, Rejection, Run, RunHandle, RunIdSet, SelectionError,
};
use crate::RunId;

/// A restore skips this many ids if the leader's clock is behind the last one.
const SKIPPED_ID_COUNT: u64 = 1_000_000;

/// A run with its id in the source of a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoredRun {
    pub run: Run,
    /// The other handles that select the run in the source.
    pub aliases: Vec<RunHandle>,
}

impl RestoredRun {
    pub(crate) fn iter_handles(&self) -> impl Iterator<Item = RunHandle> {
        std::iter::once(self.run.get_handle()).chain(self.aliases.iter().copied())
    }

    /// An unfinished run starts again, without what builds other than `build_id` have computed.
    pub(crate) fn reset_search(&mut self, build_id: &str) {
        let run = &mut self.run;
        if run.outcome.is_some() {
            return;
        }
        if run.has_other_build(build_id) {
            run.reset_for_build(build_id);
        }
        // The epochs of the source mean nothing here, but `has_other_build` must see the start.
        run.undecided_epoch = (run.epoch != 0 || run.undecided_epoch.is_some()).then_some(0);
        (run.epoch, run.members, run.ledger) = (0, Vec::new(), Vec::new());
    }
}

/// The ids that the source of a restore has used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UsedIds {
    pub(crate) last_run_id: RunId,
    deleted_runs: RunIdSet,
    pub(crate) tombstones: Tombstones,
    ambiguous_ids: RunIdSet,
    /// These runs are restored last, but their divergence must be recorded before runs keep later ids.
    pub(crate) unfinished_runs: Vec<RunHandle>,
    /// The aliases of the deleted runs, each with its target.
    pub(crate) deleted_aliases: Vec<(RunHandle, RunHandle)>,
}

impl UsedIds {
    pub(crate) fn new(last_run_id: RunId, ambiguous_ids: RunIdSet) -> Self {
        Self {
            last_run_id,
            ambiguous_ids,
            ..Self::default()
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RestoreAction {
    Added,
    /// The log has the run without an outcome, and takes the verdict of the source.
    Completed,
    /// The log has the run already.
    Skipped,
}

/// What restores have done to the ids of a log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdTable {
    /// Skipped ids. A restored run may still take its own.
    pub(crate) unused_ids: RunIdSet,
    /// Ids that another log has, or may have, given to another run.
    pub(crate) ambiguous_ids: RunIdSet,
    /// Each has made ids ambiguous once. A repetition would include the ids that runs have kept since.
    diverged_handles: BTreeSet<RunHandle>,
    /// The current handle by the id and the checksum of an alias. No existing run has such a handle.
    aliases: BTreeMap<RunId, BTreeMap<Option<u32>, RunHandle>>,
}

impl IdTable {
    pub(crate) fn find_target(&self, alias: RunHandle) -> Option<RunHandle> {
        (self.aliases.get(&alias.id)?.get(&alias.key_checksum)).copied()
    }

    pub(crate) fn insert_alias(&mut self, alias: RunHandle, target: RunHandle) {
        let targets = self.aliases.entry(alias.id).or_default();
        targets.insert(alias.key_checksum, target);
        if targets.len() > 1 {
            self.ambiguous_ids.insert(alias.id..=alias.id);
        }
    }

    /// Yields each alias with its target.
    pub(crate) fn iter_aliases(&self) -> impl Iterator<Item = (RunHandle, RunHandle)> {
        self.aliases.iter().flat_map(|(&id, targets)| {
            (targets.iter())
                .map(move |(&key_checksum, &target)| (RunHandle { id, key_checksum }, target))
        })
    }

    /// Returns `handle` with the id that its run has now.
    pub fn resolve_handle(&self, handle: RunHandle) -> Result<RunHandle, SelectionError> {
        if handle.has_checksum() {
            return Ok(self.find_target(handle).unwrap_or(handle));
        }
        if self.ambiguous_ids.contains(&handle.id) {
            return Err(SelectionError::AmbiguousId(handle.id));
        }
        let targets = self.aliases.get(&handle.id);
        Ok(*(targets.and_then(|targets| targets.values().next())).unwrap_or(&handle))
    }
}

impl LogState {
    pub(crate) fn list_used_ids(&self) -> UsedIds {
        let last_alias_id = self.ids.aliases.keys().next_back().copied();
        UsedIds {
            last_run_id: self.last_run_id.max(last_alias_id.unwrap_or(0)),
            deleted_runs: self.deleted_runs.clone(),
            tombstones: self.tombstones.clone(),
            ambiguous_ids: self.ids.ambiguous_ids.clone(),
            unfinished_runs: self.queue.iter().map(|run| run.get_handle()).collect(),
            deleted_aliases: (self.ids.iter_aliases())
                .filter(|&(_, target)| self.is_deleted(target))
                .collect(),
        }
    }

    /// Lists the runs for which [`Self::has_ended_run`] holds.
    pub(crate) fn list_ended_ids(&self) -> RunIdSet {
        let mut ids = RunIdSet::from([0..=self.last_run_id]);
        let queued_ids = self.queue.iter().map(|run| run.id..=run.id);
        let missing_ids = (self.deleted_runs.iter()).chain(self.ids.unused_ids.iter());
        for range in missing_ids.cloned().chain(queued_ids).chain([0..=0]) {
            ids.remove(range);
        }
        ids
    }

    /// Grows with every deletion.
    pub(crate) fn count_deleted_runs(&self) -> u64 {
        let ranges = self.deleted_runs.iter();
        ranges.map(|ids| ids.end() - ids.start() + 1).sum()
    }

    /// Keeps later runs from the ids up to `last_id`, and, given `time_ms`, from all that the
    /// source may have assigned since its backup.
    fn skip_ids(&mut self, last_id: RunId, time_ms: Option<u64>) {
        let last_id = last_id.max(self.last_run_id);
        let last_id = match time_ms {
            Some(time_ms) if time_ms > last_id => time_ms,
            Some(_) => last_id + SKIPPED_ID_COUNT,
            None => last_id,
        };
        if last_id > self.last_run_id {
            (Arc::make_mut(&mut self.ids).unused_ids).insert(self.last_run_id + 1..=last_id);
            self.last_run_id = last_id;
        }
    }

    /// Records that the source has given the id of `handle` to another run than this log. It may have
    /// done so with every later id, up to the next skipped one.
    pub(crate) fn record_divergence(&mut self, handle: RunHandle, time_ms: Option<u64>) {
        let table = Arc::make_mut(&mut self.ids);
        let later_ids = handle.id..=self.last_run_id;
        if table.diverged_handles.insert(handle)
            && let Some(ids) = table.unused_ids.gaps(&later_ids).next()
        {
            let reaches_last_id = ids == later_ids;
            table.ambiguous_ids.insert(ids);
            if reaches_last_id {
                self.skip_ids(0, time_ms);
            }
        }
    }

    pub(crate) fn reserve_ids(&mut self, source: &UsedIds, time_ms: Option<u64>) {
        if source.last_run_id > self.last_run_id || self.last_run_id == 0 {
            self.skip_ids(source.last_run_id, time_ms);
        }
        let table = Arc::make_mut(&mut self.ids);
        (table.ambiguous_ids).extend(source.ambiguous_ids.iter().cloned());
        let mut deleted_runs = &source.deleted_runs & &table.unused_ids;
        (table.aliases.keys()).for_each(|&id| deleted_runs.remove(id..=id));
        let handles = source.tombstones.iter_handles();
        let handles = Vec::from_iter(handles.filter(|it| deleted_runs.contains(&it.id)));
        self.tombstones.insert_handles(&handles);
        for ids in deleted_runs {
            table.unused_ids.remove(ids.clone());
            self.deleted_runs.insert(ids);
        }
    }

    /// Whether a restored run with `handle` can have the id of that handle.
    pub(crate) fn can_keep_id(&self, handle: RunHandle) -> bool {
        self.ids.unused_ids.contains(&handle.id) && self.ids.find_target(handle).is_none()
    }

    /// Adds `run` under its own id if that is unused, and otherwise under the next one.
    pub(crate) fn append_restored_run(&mut self, run: &Run) -> Result<Effect, Rejection> {
        let keeps_id = self.can_keep_id(run.get_handle());
        let id = if keeps_id {
            run.id
        } else {
            self.last_run_id + 1
        };
        let run = Run { id, ..run.clone() };
        let ended_run = if run.outcome.is_some() {
            self.last_run_id = self.last_run_id.max(id);
            Some(run)
        } else {
            self.enqueue_run(run, MAX_QUEUE_LENGTH)?;
            None
        };
        let table = Arc::make_mut(&mut self.ids);
        table.unused_ids.remove(id..=id);
        if table.aliases.contains_key(&id) {
            table.ambiguous_ids.insert(id..=id);
        }
        Ok(Effect {
            run_id: id,
            ended_run,
        })
    }
}
