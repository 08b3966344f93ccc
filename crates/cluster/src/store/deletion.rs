//! Finds and removes the rows of deleted runs.

use anyhow::Result;
use redb::{ReadableTable, WriteTransaction};

use super::tables::{KEYS, RUNS, SUMMARIES};
use super::{Store, decode_row};
use crate::RunId;
use crate::log::{LogState, Run, RunIdSet, RunSummary, Selection, get_unix_time_ms};

impl Store {
    /// Returns the ended runs of `state` that `selection` names, or why it is invalid.
    pub fn select_runs(
        &self,
        state: &LogState,
        selection: &Selection,
    ) -> Result<Result<Vec<RunId>, String>> {
        let mut ids = Vec::new();
        match selection {
            Selection::Runs(handles) => {
                for &handle in handles
                    .iter()
                    .filter(|handle| !state.deleted_runs.contains(&handle.id))
                {
                    match self
                        .find_run(state, handle.id)?
                        .filter(|run| handle.matches(run))
                    {
                        None => return Ok(Err(format!("the log has no run {handle}"))),
                        Some(Run { outcome: None, .. }) => {
                            return Ok(Err(format!("run {handle} has not ended; cancel it first")));
                        }
                        Some(_) => ids.push(handle.id),
                    }
                }
            }
            Selection::OlderThan(age) => {
                let now_ms = u128::from(get_unix_time_ms());
                for row in self.begin_read()?.open_table(SUMMARIES)?.iter()? {
                    let summary: RunSummary = decode_row(row?.1.value())?;
                    let is_old = u128::from(summary.submitted_at_ms) + age.as_millis() <= now_ms;
                    ids.extend((is_old && state.has_ended_run(summary.id)).then_some(summary.id));
                }
            }
        }
        ids.sort_unstable();
        ids.dedup();
        Ok(Ok(ids))
    }
}

/// Removes whatever rows the runs `ids` still have.
pub fn remove_runs(transaction: &WriteTransaction, ids: &RunIdSet) -> Result<()> {
    let mut keys = transaction.open_multimap_table(KEYS)?;
    let mut runs = transaction.open_table(RUNS)?;
    let mut summaries = transaction.open_table(SUMMARIES)?;
    for range in ids.iter() {
        summaries.retain_in(range.clone(), |_, _| false)?;
        for row in runs.range(range.clone())? {
            let run: Run = decode_row(row?.1.value())?;
            keys.remove(run.submission.key.as_str(), run.id)?;
        }
        runs.retain_in(range.clone(), |_, _| false)?;
    }
    Ok(())
}
