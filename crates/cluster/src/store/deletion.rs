//! Finds and removes the rows of deleted runs.

use anyhow::Result;
use redb::{ReadableMultimapTable, ReadableTable, WriteTransaction};

use super::runs::decode_handle;
use super::tables::{KEYS, RUNS, SUMMARIES};
use super::{Store, decode_row};
use crate::RunId;
use crate::log::{
    LogState, RunHandle, RunIdSet, RunSummary, Selection, SelectionError, get_unix_time_ms,
};

impl Store {
    /// Returns the ended runs of `state` that `selection` names, in order, or why it is invalid.
    /// Each handle has its checksum. An alias names no run here.
    pub fn select_runs(
        &self,
        state: &LogState,
        selection: &Selection,
    ) -> Result<Result<Vec<RunHandle>, SelectionError>> {
        let mut selected = Vec::new();
        match selection {
            Selection::Runs(handles) => {
                for &handle in handles {
                    if state.is_deleted(handle) {
                        continue;
                    }
                    let actual = self.find_handle(state, handle.id)?;
                    match actual.filter(|&actual| handle.selects_handle(actual)) {
                        None => return Ok(Err(SelectionError::UnknownRun(handle))),
                        Some(actual) if state.has_ended_run(actual.id) => selected.push(actual),
                        Some(_) => return Ok(Err(SelectionError::UnfinishedRun(handle))),
                    }
                }
            }
            Selection::OlderThan(age) => {
                let now_ms = u128::from(get_unix_time_ms());
                let mut ids = Vec::new();
                for row in self.begin_read()?.open_table(SUMMARIES)?.iter()? {
                    let summary: RunSummary = decode_row(row?.1.value())?;
                    let is_old = u128::from(summary.submitted_at_ms) + age.as_millis() <= now_ms;
                    ids.extend((is_old && state.has_ended_run(summary.id)).then_some(summary.id));
                }
                // A read within another would deadlock with `shrink_file`.
                for id in ids {
                    selected.extend(self.find_handle(state, id)?);
                }
            }
        }
        selected.sort_unstable_by_key(|handle| handle.id);
        selected.dedup();
        Ok(Ok(selected))
    }

    /// Returns the handle of run `id` as of `state`, without decoding its result.
    pub fn find_handle(&self, state: &LogState, id: RunId) -> Result<Option<RunHandle>> {
        if !state.has_ended_run(id) {
            return Ok(state.get_run(id).map(|run| run.get_handle()));
        }
        let table = self.begin_read()?.open_table(RUNS)?;
        let row = table.get(id)?;
        row.map(|row| decode_handle(id, row.value())).transpose()
    }
}

/// Removes whatever rows the runs `ids` still have. It decodes none of them.
pub fn remove_runs(transaction: &WriteTransaction, ids: &RunIdSet) -> Result<()> {
    let mut has_removed_row = false;
    for definition in [RUNS, SUMMARIES] {
        let mut table = transaction.open_table(definition)?;
        for range in ids.iter() {
            table.retain_in(range.clone(), |_, _| {
                has_removed_row = true;
                false
            })?;
        }
    }
    if !has_removed_row {
        return Ok(());
    }
    let mut keys = transaction.open_multimap_table(KEYS)?;
    let mut obsolete_keys = Vec::new();
    for row in keys.iter()? {
        let (key, run_ids) = row?;
        for id in run_ids {
            let id = id?.value();
            obsolete_keys.extend(ids.contains(&id).then(|| (key.value().to_owned(), id)));
        }
    }
    for (key, id) in obsolete_keys {
        keys.remove(key.as_str(), id)?;
    }
    Ok(())
}
