//! The runs that have ended. Rows are immutable and are never removed.
//!
//! The tables can be ahead of a node's `LogState`, because a restart replays the log from the last
//! snapshot and because a snapshot's runs arrive before it does.

use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use redb::{Durability, ReadableMultimapTable, ReadableTable};
use serde::de::DeserializeOwned;

use super::tables::{KEYS, RUNS, SUMMARIES};
use super::{Store, decode_row, encode_row};
use crate::RunId;
use crate::log::{Command, LogState, Rejection, Run, RunSummary};

fn decode_run_row<T: DeserializeOwned>(id: RunId, row: &[u8]) -> Result<T> {
    decode_row(row).with_context(|| format!("cannot read run {id}"))
}

impl Store {
    pub fn insert_runs(&self, runs: &[Run], durability: Durability) -> Result<()> {
        self.write(durability, |transaction| {
            for run in runs {
                let summary = encode_row(&run.create_summary())?;
                let row = encode_row(run)?;
                let key = run.submission.key.as_str();
                transaction.open_table(RUNS)?.insert(run.id, &*row)?;
                transaction
                    .open_table(SUMMARIES)?
                    .insert(run.id, &*summary)?;
                transaction.open_multimap_table(KEYS)?.insert(key, run.id)?;
            }
            Ok(())
        })
    }

    /// Returns the first runs of `ids`, stopping once their rows exceed `max_bytes`.
    pub fn read_runs(&self, ids: RangeInclusive<RunId>, max_bytes: usize) -> Result<Vec<Run>> {
        let table = self.begin_read()?.open_table(RUNS)?;
        let mut runs = Vec::new();
        let mut byte_count = 0;
        for row in table.range(ids)? {
            let (id, row) = row?;
            runs.push(decode_run_row(id.value(), row.value())?);
            byte_count += row.value().len();
            if byte_count > max_bytes {
                break;
            }
        }
        Ok(runs)
    }

    pub fn read_run(&self, id: RunId) -> Result<Option<Run>> {
        Ok(self.read_runs(id..=id, 0)?.pop())
    }

    /// Returns the last `max_count` runs, newest first.
    pub fn read_summaries(&self, max_count: usize) -> Result<Vec<RunSummary>> {
        let table = self.begin_read()?.open_table(SUMMARIES)?;
        let rows = table.iter()?.rev().take(max_count);
        rows.map(|row| {
            let (id, row) = row?;
            decode_run_row(id.value(), row.value())
        })
        .collect()
    }

    /// Returns run `id` as of `state`, whether or not it has ended.
    pub fn find_run(&self, state: &LogState, id: RunId) -> Result<Option<Run>> {
        match state.get_run(id) {
            Some(run) => Ok(Some(run.clone())),
            None if id <= state.last_run_id => self.read_run(id),
            None => Ok(None),
        }
    }

    fn find_run_by_key(&self, state: &LogState, key: &str) -> Result<Option<Run>> {
        if let Some(run) = state.queue.iter().find(|run| run.submission.key == key) {
            return Ok(Some(Run::clone(run)));
        }
        for id in self.begin_read()?.open_multimap_table(KEYS)?.get(key)? {
            if let Some(run) = self.find_run(state, id?.value())? {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    /// Applies `command` to `state`, deduplicates submissions and stores a run that ends.
    pub fn apply_command(
        &self,
        state: &mut LogState,
        command: Command,
    ) -> Result<Result<RunId, Rejection>> {
        if let Command::Submit { submission, .. } = &command
            && let Some(run) = self.find_run_by_key(state, &submission.key)?
        {
            let is_retry = run.submission.spec.is_same_request(&submission.spec);
            let conflict = Rejection::KeyConflict(submission.key.clone());
            return Ok(is_retry.then_some(run.id).ok_or(conflict));
        }
        let effect = match state.apply_command(command) {
            Ok(effect) => effect,
            Err(rejection) => return Ok(Err(rejection)),
        };
        if let Some(run) = effect.ended_run {
            // The log entry is durable, and is purged only after a durable snapshot.
            self.insert_runs(&[run], Durability::None)
                .context("cannot store an ended run")?;
        }
        Ok(Ok(effect.run_id))
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::RunSpec;

    use super::*;
    use crate::log::Submission;

    #[test]
    fn a_replay_ignores_the_rows_that_it_has_not_reached() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory.path().join("log.redb"), "test").unwrap();
        let submit = Command::create_submit(Submission::new(RunSpec::new("model.m", "")));
        let commands = [
            submit.clone(),
            submit.clone(),
            Command::Cancel { run: 1 },
            submit,
        ];
        let replay_log = || {
            let mut state = LogState::default();
            commands.clone().map(|command| {
                assert_eq!(store.apply_command(&mut state, command).unwrap(), Ok(1));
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
