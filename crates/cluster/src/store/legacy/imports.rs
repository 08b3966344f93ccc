//! The rules by which log format 3 imported the runs of diverged logs.

use anyhow::Result;
use redb::Durability;

use super::origins::{Deletions, ExportedRun, RunOrigins};
use crate::log::{Command, LogState, MAX_QUEUE_LENGTH, Run, RunHandle};
use crate::store::Store;

/// The effect that the import of a run would have.
#[derive(Debug, PartialEq, Eq)]
enum ImportAction {
    Insert,
    /// A run ends once, so its verdict cannot replace a cancellation. It becomes a second run.
    InsertSecondRun,
    /// A backup, or a lagging copy of the diverged log, has supplied this run without its outcome.
    Finish(RunHandle),
    /// The handles of the run will select this one, which is that run or its retry.
    Alias(RunHandle),
}

pub struct Importer<'a> {
    pub store: &'a Store,
    pub origins: RunOrigins,
}

impl Importer<'_> {
    pub fn import_run(&mut self, state: &mut LogState, mut exported: ExportedRun) -> Result<()> {
        let ended_run = match self.plan_import(state, &exported)? {
            None => None,
            Some(ImportAction::Alias(target)) => {
                self.origins.insert_alias(&exported, target);
                None
            }
            Some(ImportAction::Finish(target)) => {
                self.origins.insert_alias(&exported, target);
                state.complete_run(target.id, &exported.run)?.ended_run
            }
            Some(action) => {
                exported.origin.is_second_run |= action == ImportAction::InsertSecondRun;
                let id = state.last_run_id + 1;
                let run = Run {
                    id,
                    ..exported.run.clone()
                };
                if run.outcome.is_none()
                    && state.enqueue_run(run.clone(), MAX_QUEUE_LENGTH).is_err()
                {
                    return Ok(());
                }
                state.last_run_id = id;
                self.origins.insert_import(id, &exported);
                run.outcome.is_some().then_some(run)
            }
        };
        self.store
            .insert_runs(ended_run.as_slice(), Durability::None)
    }

    /// Applies `deletions` to `state`, and records the checksums of the runs that they delete.
    pub fn import_deletions(&mut self, state: &mut LogState, deletions: Deletions) -> Result<()> {
        let (ids, mut handles) = (self.origins.import_deletions(deletions), Vec::new());
        for id in ids.iter().cloned().flatten() {
            handles.extend(self.store.find_handle(state, id)?);
        }
        state.queue.retain(|run| !ids.contains(&run.id));
        state.deleted_runs.extend(ids);
        state.apply_command(Command::DeleteHandles(handles))?;
        Ok(())
    }

    /// Returns `None` if `state` has `exported` already, or has deleted it.
    fn plan_import(
        &self,
        state: &LogState,
        exported: &ExportedRun,
    ) -> Result<Option<ImportAction>> {
        let submission = &exported.run.submission;
        let is_same_run = |run: &Run| {
            run.submission.request_id == submission.request_id
                && (submission.request_id.is_some()
                    || run.submission.submitted_at_ms == submission.submitted_at_ms)
        };
        let runs = self.store.find_runs_by_key(state, &submission.key)?;
        let copies = Vec::from_iter(runs.iter().filter(|run| is_same_run(run)));
        if let Some(run) = copies.iter().find(|run| run.outcome.is_none()) {
            return match exported.run.outcome {
                Some(_) => Ok(Some(ImportAction::Finish(run.get_handle()))),
                None => self.plan_alias(state, exported, run),
            };
        }
        let alias_target = self.origins.find_alias_target(exported.run.get_handle());
        if (self.origins).is_deleted(exported, |handle| state.is_deleted(handle))
            || alias_target.is_some_and(|target| state.is_deleted(target))
        {
            return Ok(None);
        }
        if let Some(first_copy) = copies.first() {
            return match copies.iter().find(|run| run.has_verdict()) {
                _ if !exported.run.has_verdict() => self.plan_alias(state, exported, first_copy),
                Some(copy) => self.plan_alias(state, exported, copy),
                None => Ok(Some(ImportAction::InsertSecondRun)),
            };
        }
        if state.recent_requests.find_response(submission).is_some()
            && !exported.origin.is_second_run
        {
            return Ok(None);
        }
        if exported.run.outcome.is_some() {
            return Ok(Some(ImportAction::Insert));
        }
        if alias_target.is_some() {
            return Ok(None);
        }
        // A deposed leader holds submissions that their clients have since repeated.
        let is_retry = |run: &&Run| run.submission.spec.is_same_request(&submission.spec);
        Ok(Some(match runs.iter().find(is_retry) {
            Some(run) => ImportAction::Alias(run.get_handle()),
            None => ImportAction::Insert,
        }))
    }

    /// Returns an action if a handle of `exported` is unknown in `state`, which has that run as `copy`.
    fn plan_alias(
        &self,
        state: &LogState,
        exported: &ExportedRun,
        copy: &Run,
    ) -> Result<Option<ImportAction>> {
        let target = copy.get_handle();
        for handle in exported.list_handles().filter(|&handle| handle != target) {
            let handle = self.resolve_handle(state, handle)?;
            if !state.is_deleted(handle)
                && self.store.find_handle(state, handle.id)? != Some(handle)
            {
                return Ok(Some(ImportAction::Alias(target)));
            }
        }
        Ok(None)
    }

    /// Turns the earlier handles of the imported runs into aliases of [`LogState::ids`].
    pub fn convert_imports(&self, state: &mut LogState) -> Result<()> {
        let mut handles = Vec::from_iter(self.origins.iter_alias_handles());
        for (id, previous_id) in self.origins.iter_previous_ids() {
            let checksum = self
                .store
                .find_handle(state, id)?
                .and_then(|it| it.key_checksum);
            let key_checksum = checksum.or(state.tombstones.get_checksum(id));
            let id = previous_id;
            handles.extend(key_checksum.map(|_| RunHandle { id, key_checksum }));
        }
        for handle in handles {
            let target = self.resolve_handle(state, handle)?;
            if target != handle && self.store.find_handle(state, handle.id)? != Some(handle) {
                let table = std::sync::Arc::make_mut(&mut state.ids);
                table.insert_alias(handle, target);
                if handle.id <= state.last_run_id {
                    table.ambiguous_ids.insert(handle.id..=handle.id);
                }
            }
        }
        Ok(())
    }

    /// Returns `handle` with the id that its run has in `state`, which an import changes.
    fn resolve_handle(&self, state: &LogState, handle: RunHandle) -> Result<RunHandle> {
        if !handle.has_checksum() {
            return Ok(handle);
        }
        let ids = self.origins.iter_imported_ids(handle.id);
        let ids = ids.filter(|&id| self.origins.keeps_handle(id, handle.id));
        let imports = Vec::from_iter(ids.map(|id| RunHandle { id, ..handle }));
        let alias_target = self.origins.find_alias_target(handle);
        if imports.is_empty() && alias_target.is_none() {
            return Ok(handle);
        }
        let candidates = [handle].into_iter().chain(imports.iter().copied());
        for candidate in candidates.clone() {
            if self.store.find_handle(state, candidate.id)? == Some(candidate) {
                // The deletion of a run does not pass its handle on to its second run.
                let mut predecessors = candidates.take_while(|&it| it != candidate);
                let deleted = predecessors.find(|&it| {
                    state.is_deleted(it) && self.origins.has_equal_identity(it.id, candidate.id)
                });
                return Ok(deleted.unwrap_or(candidate));
            }
        }
        let deleted = imports.into_iter().find(|&it| state.is_deleted(it));
        Ok(deleted.or(alias_target).unwrap_or(handle))
    }
}
