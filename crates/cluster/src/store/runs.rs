//! The runs that have ended. Rows are immutable.
//!
//! The tables can be ahead of a node's `LogState`, because a restart replays the log from the last
//! snapshot and because a snapshot's runs arrive before it does. After a restore, such rows are
//! from a lost history. The run that gets their id replaces them, but their keys stay.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use redb::{Durability, ReadableMultimapTable, ReadableTable};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::reuse::format_request_key;
use super::row::{get_checksum, get_decoded_length};
use super::tables::{KEYS, RUNS, SUMMARIES};
use super::{DELETED_RECORD, Store, decode_row, encode_row};
use crate::RunId;
use crate::log::{
    Command, Effect, LogState, Rejection, Run, RunHandle, RunIdSet, RunSummary, Submission,
};

pub(super) fn decode_run_row<T: DeserializeOwned>(id: RunId, row: &[u8]) -> Result<T> {
    decode_row(row).with_context(|| format!("cannot read run {id}"))
}

/// Does not decode the result.
pub(super) fn decode_handle(id: RunId, row: &[u8]) -> Result<RunHandle> {
    #[derive(Deserialize)]
    struct RunHeader {
        submission: Submission,
    }

    let RunHeader { submission } = decode_run_row(id, row)?;
    Ok(RunHandle::new(id, &submission))
}

impl Store {
    pub fn insert_runs(&self, runs: &[Run], durability: Durability) -> Result<()> {
        self.write(durability, |transaction| {
            let mut run_rows = transaction.open_table(RUNS)?;
            let mut summaries = transaction.open_table(SUMMARIES)?;
            let mut keys = transaction.open_multimap_table(KEYS)?;
            for run in runs {
                run_rows.insert(run.id, &*encode_row(run)?)?;
                summaries.insert(run.id, &*encode_row(&run.create_summary())?)?;
                keys.insert(run.submission.key.as_str(), run.id)?;
                keys.insert(
                    &*format_request_key(&run.submission.spec.compute_request_hash()),
                    run.id,
                )?;
            }
            Ok(())
        })
    }

    /// Removes runs from the end of `ids` and returns them, until their JSON exceeds `max_bytes`.
    pub fn take_runs(&self, ids: &mut Vec<RunId>, max_bytes: usize) -> Result<Vec<Run>> {
        let table = self.begin_read()?.open_table(RUNS)?;
        let (mut runs, mut byte_count) = (Vec::new(), 0);
        while let Some(id) = ids.pop_if(|_| byte_count <= max_bytes) {
            if let Some(row) = table.get(id)? {
                runs.push(decode_run_row(id, row.value())?);
                byte_count += get_decoded_length(row.value())?;
            }
        }
        Ok(runs)
    }

    pub fn read_run(&self, id: RunId) -> Result<Option<Run>> {
        Ok(self.take_runs(&mut vec![id], 0)?.pop())
    }

    /// Returns the id of each run with a checksum of its summary, in order.
    pub fn list_checksums(&self) -> Result<Vec<(RunId, u32)>> {
        let table = self.begin_read()?.open_table(SUMMARIES)?;
        let rows = table.iter()?.map(|row| {
            let (id, row) = row?;
            Ok((id.value(), get_checksum(row.value())))
        });
        rows.collect()
    }

    /// Lists the rows of the runs that have ended as of `state`, in order.
    pub(super) fn list_stored_ids(&self, state: &LogState) -> Result<Vec<RunId>> {
        let ids = self.list_checksums()?.into_iter().map(|(id, _)| id);
        Ok(ids.filter(|&id| state.has_ended_run(id)).collect())
    }

    /// Returns the state of the log of a single machine, which has no entries.
    pub fn read_local_state(&self) -> Result<LogState> {
        let deleted_runs: RunIdSet = self.read_record(DELETED_RECORD)?.unwrap_or_default();
        let last_stored = self.read_summaries(1, &deleted_runs)?.pop().map(|it| it.id);
        let last_deleted = deleted_runs.last().map(|range| *range.end());
        Ok(LogState {
            last_run_id: last_stored.max(last_deleted).unwrap_or(0),
            deleted_runs,
            ..LogState::default()
        })
    }

    /// Returns the last `max_count` runs that are not in `deleted_runs`, newest first.
    pub fn read_summaries(
        &self,
        max_count: usize,
        deleted_runs: &RunIdSet,
    ) -> Result<Vec<RunSummary>> {
        self.filter_summaries(max_count, |id| !deleted_runs.contains(&id))
    }

    /// Returns the last `max_count` runs that have ended as of `state`, newest first.
    pub fn list_ended_runs(&self, state: &LogState, max_count: usize) -> Result<Vec<RunSummary>> {
        self.filter_summaries(max_count, |id| state.has_ended_run(id))
    }

    fn filter_summaries(
        &self,
        max_count: usize,
        is_selected: impl Fn(RunId) -> bool,
    ) -> Result<Vec<RunSummary>> {
        let transaction = self.begin_read()?;
        let (table, run_rows) = (
            transaction.open_table(SUMMARIES)?,
            transaction.open_table(RUNS)?,
        );
        let rows = (table.iter()?.rev())
            .filter(|row| !row.as_ref().is_ok_and(|(id, _)| !is_selected(id.value())));
        rows.take(max_count)
            .map(|row| {
                let (id, row) = row?;
                let mut summary: RunSummary = decode_run_row(id.value(), row.value())?;
                if !summary.handle.has_checksum() {
                    let run_row = run_rows.get(summary.id)?.context("a summary has no run")?;
                    summary.handle = decode_handle(summary.id, run_row.value())?;
                }
                Ok(summary)
            })
            .collect()
    }

    /// Returns run `id` as of `state`, whether or not it has ended.
    pub fn find_run(&self, state: &LogState, id: RunId) -> Result<Option<Run>> {
        match state.get_run(id) {
            Some(run) => Ok(Some(run.clone())),
            None if state.has_ended_run(id) => self.read_run(id),
            None => Ok(None),
        }
    }

    /// Returns the runs with `key`, in order. Only a restore adds a second one.
    pub(super) fn find_runs_by_key(&self, state: &LogState, key: &str) -> Result<Vec<Run>> {
        let queued = state.queue.iter().filter(|run| run.submission.key == key);
        let mut ids = BTreeSet::from_iter(queued.map(|run| run.id));
        for id in self.begin_read()?.open_multimap_table(KEYS)?.get(key)? {
            ids.insert(id?.value());
        }
        let runs = ids.into_iter().map(|id| self.find_run(state, id));
        let mut runs: Vec<Run> = runs.filter_map(Result::transpose).collect::<Result<_>>()?;
        runs.retain(|run| run.submission.key == key);
        Ok(runs)
    }

    /// Applies `commands` to `state`, deduplicates submissions and restores, and stores the runs that end.
    pub fn apply_commands(
        &self,
        state: &mut LogState,
        commands: Vec<Command>,
    ) -> Result<Vec<Result<RunId, Rejection>>> {
        let mut ended_runs = Vec::<Run>::new();
        let mut responses = Vec::new();
        for command in commands {
            let reads_ended_runs = match &command {
                Command::Submit { submission, .. } => ended_runs
                    .iter()
                    .any(|run| run.submission.key == submission.key),
                Command::ReserveIds { .. } | Command::RestoreRun { .. } => true,
                _ => false,
            };
            if reads_ended_runs {
                self.flush_ended_runs(&mut ended_runs)?;
            }
            let result = self.apply_command(state, command)?;
            responses.push(result.map(|effect| {
                ended_runs.extend(effect.ended_run);
                effect.run_id
            }));
        }
        self.flush_ended_runs(&mut ended_runs)?;
        Ok(responses)
    }

    /// The store must hold every ended run that `command` reads.
    fn apply_command(
        &self,
        state: &mut LogState,
        command: Command,
    ) -> Result<Result<Effect, Rejection>> {
        let create_effect = |run_id| Effect {
            run_id,
            ended_run: None,
        };
        Ok(match &command {
            Command::Submit { submission, .. } => {
                match self.deduplicate_submission(state, submission)? {
                    Some(Some(run_id)) => Ok(create_effect(run_id)),
                    Some(None) => Err(Rejection::KeyConflict(submission.key.clone())),
                    None if state.is_sealed => Err(Rejection::Sealed),
                    None => state.apply_command(command),
                }
            }
            Command::Seal | Command::ResetRuns { .. } | Command::RevokeToken(_) => {
                state.apply_command(command)
            }
            _ if state.is_sealed => Err(Rejection::Sealed),
            Command::ReserveIds { ids, time_ms } => {
                self.reserve_ids(state, ids, *time_ms)?;
                Ok(create_effect(state.last_run_id))
            }
            Command::RestoreRun { run, time_ms } => self.restore_run(state, run, *time_ms)?,
            _ => state.apply_command(command),
        })
    }

    /// Returns the response to `submission` if it creates no run: an id, or `None` for a key conflict.
    fn deduplicate_submission(
        &self,
        state: &mut LogState,
        submission: &Submission,
    ) -> Result<Option<Option<RunId>>> {
        let runs = self.find_runs_by_key(state, &submission.key)?;
        if runs.is_empty() {
            return Ok(state.recent_requests.find_response(submission));
        }
        let is_retry = |run: &&Run| run.submission.spec.is_same_request(&submission.spec);
        let run_id = runs.iter().find(is_retry).map(|run| run.id);
        state.recent_requests.insert_response(submission, run_id);
        Ok(Some(run_id))
    }

    fn flush_ended_runs(&self, runs: &mut Vec<Run>) -> Result<()> {
        if runs.is_empty() {
            return Ok(());
        }
        // The log entries are durable, and are purged only after a durable snapshot.
        (self.insert_runs(&std::mem::take(runs), Durability::None))
            .context("cannot store an ended run")
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::RunSpec;

    use super::*;

    #[test]
    fn the_rows_of_a_lost_history_affect_no_command_and_no_listing() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory.path().join("log.redb"), "test").unwrap();
        let create_submission = |key: &str, model| Submission {
            key: key.to_owned(),
            ..Submission::new(RunSpec::new("model.m", model))
        };
        let lost_runs = [(1, "first"), (2, "second"), (9, "last")]
            .map(|(id, key)| Run::new(id, create_submission(key, "lost").into()));
        store.insert_runs(&lost_runs, Durability::None).unwrap();
        let create_submit = |key, model| Command::create_submit(create_submission(key, model));
        let commands = vec![
            create_submit("ended", "current"),
            Command::Cancel {
                run: 1,
                ending: None,
            },
            create_submit("queued", "current"),
            create_submit("first", "lost"),
            create_submit("second", "lost"),
        ];
        let mut state = LogState::default();
        let mut responses = Vec::new();
        for command in commands {
            responses.extend(store.apply_commands(&mut state, vec![command]).unwrap());
        }
        assert_eq!(responses, [1, 1, 2, 3, 4].map(Ok));
        let listing = store.list_ended_runs(&state, 1).unwrap();
        assert_eq!(Vec::from_iter(listing.iter().map(|run| run.id)), [1]);
    }

    #[test]
    fn a_replay_ignores_the_rows_that_it_has_not_reached() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory.path().join("log.redb"), "test").unwrap();
        let submit = Command::create_submit(Submission::new(RunSpec::new("model.m", "")));
        let commands = [
            submit.clone(),
            submit.clone(),
            Command::Cancel {
                run: 1,
                ending: None,
            },
            submit,
        ];
        let replay_log = || {
            let mut state = LogState::default();
            commands.clone().map(|command| {
                assert_eq!(
                    store.apply_commands(&mut state, vec![command]).unwrap(),
                    [Ok(1)]
                );
                state.clone()
            })
        };
        let expected = replay_log();
        assert_eq!(
            expected.each_ref().map(|state| state.queue.len()),
            [1, 1, 0, 0]
        );
        assert_eq!(replay_log(), expected);
    }
}
