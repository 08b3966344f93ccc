//! Applies the commands of a restore. It appends, and never deletes or changes an ended run.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Result;

use super::Store;
use crate::log::{
    Effect, LogState, Rejection, RestoreAction, RestoredRun, Run, RunHandle, UsedIds,
};

/// The effect that the restore of one run would have.
pub struct RestorePlan {
    pub action: RestoreAction,
    /// The run of the log that is completed, or that equals the restored one.
    pub copy: Option<RunHandle>,
    /// The handles of the restored run that select no existing run.
    unbound_handles: Vec<RunHandle>,
}

impl RestorePlan {
    pub fn changes_log(&self) -> bool {
        self.action != RestoreAction::Skipped || !self.unbound_handles.is_empty()
    }
}

impl Store {
    pub fn plan_restore(&self, state: &LogState, restored: &RestoredRun) -> Result<RestorePlan> {
        let source = &restored.run;
        let mut copies = self.find_runs_by_key(state, &source.submission.key)?;
        copies.retain(|run| run.submission.is_same_submission(&source.submission));
        let is_equal = |run: &&Run| {
            source.outcome.is_none()
                || (&run.outcome, &run.early_violation)
                    == (&source.outcome, &source.early_violation)
        };
        let is_completed = |run: &&Run| run.outcome.is_none() && source.has_verdict();
        let (action, copy) = match (
            copies.iter().find(is_equal),
            copies.iter().find(is_completed),
        ) {
            (Some(copy), _) => (RestoreAction::Skipped, Some(copy)),
            (None, Some(copy)) => (RestoreAction::Completed, Some(copy)),
            (None, None) => (RestoreAction::Added, None),
        };
        let mut unbound_handles = Vec::new();
        for handle in restored.iter_handles() {
            let target = state.ids.find_target(handle).unwrap_or(handle);
            if !copies.iter().any(|copy| copy.get_handle() == target)
                && self.find_handle(state, target.id)? != Some(target)
            {
                unbound_handles.push(handle);
            }
        }
        Ok(RestorePlan {
            action,
            copy: copy.map(Run::get_handle),
            unbound_handles,
        })
    }

    /// Whether `state` is known to have given the id of `handle` to another run.
    fn has_other_run(&self, state: &LogState, handle: RunHandle) -> Result<bool> {
        if state.deleted_runs.contains(&handle.id) {
            return Ok(!state.is_deleted(handle));
        }
        Ok((self.find_handle(state, handle.id)?).is_some_and(|actual| actual != handle))
    }

    pub(super) fn reserve_ids(
        &self,
        state: &mut LogState,
        source: &UsedIds,
        time_ms: Option<u64>,
    ) -> Result<()> {
        let mut diverged_handles = Vec::new();
        for handle in
            (source.tombstones.iter_handles()).chain(source.unfinished_runs.iter().copied())
        {
            diverged_handles.extend(self.has_other_run(state, handle)?.then_some(handle));
        }
        state.reserve_ids(source, time_ms);
        for handle in diverged_handles {
            state.record_divergence(handle, time_ms);
        }
        for &(alias, target) in &source.deleted_aliases {
            if state.is_deleted(target)
                && state.ids.find_target(alias).is_none()
                && self.find_handle(state, alias.id)? != Some(alias)
            {
                let is_ambiguous = self.has_other_run(state, alias)?;
                let table = Arc::make_mut(&mut state.ids);
                (table.ambiguous_ids).extend(is_ambiguous.then_some(alias.id..=alias.id));
                table.insert_alias(alias, target);
            }
        }
        Ok(())
    }

    /// The store must hold every ended run of `state`.
    pub(super) fn restore_run(
        &self,
        state: &mut LogState,
        restored: &RestoredRun,
        time_ms: Option<u64>,
    ) -> Result<Result<Effect, Rejection>> {
        let (plan, source) = (self.plan_restore(state, restored)?, &restored.run);
        let mut ambiguous_ids = Vec::new();
        for &handle in &plan.unbound_handles {
            let is_unknown = state.deleted_runs.contains(&handle.id)
                && state.tombstones.get_checksum(handle.id).is_none();
            let is_ambiguous = is_unknown || self.has_other_run(state, handle)?;
            ambiguous_ids.extend(is_ambiguous.then_some(handle.id..=handle.id));
        }
        let effect = match (plan.action, plan.copy) {
            (RestoreAction::Completed, Some(copy)) => state.complete_run(copy.id, source),
            (_, Some(copy)) => Ok(Effect {
                run_id: copy.id,
                ended_run: None,
            }),
            (_, None) => {
                if self.has_other_run(state, source.get_handle())? {
                    state.record_divergence(source.get_handle(), time_ms);
                }
                state.append_restored_run(source)
            }
        };
        if let Ok(effect) = &effect {
            let target = RunHandle::new(effect.run_id, &source.submission);
            let table = Arc::make_mut(&mut state.ids);
            table.ambiguous_ids.extend(ambiguous_ids);
            for handle in plan.unbound_handles.into_iter().filter(|&it| it != target) {
                table.insert_alias(handle, target);
            }
        }
        Ok(effect)
    }
}
