//! Copies the runs of a cluster to a backup file, and the runs of files to a cluster.

use std::collections::HashSet;
use std::io::Write;

use anyhow::{Context, Result, ensure};

use super::Client;
use crate::RunId;
use crate::api::{MAX_FRAME_BYTES, PAGE_BYTES, Request, Response, RestoreReport};
use crate::log::{RestoreAction, RestoredRun, RunIdSet, RunSummary};
use crate::store::{BackupSummary, BackupWriter, LogCopy};

const MAX_BATCH_RUN_COUNT: usize = 256;

impl Client {
    /// Makes the cluster refuse every change of its runs, for good.
    pub fn seal_cluster(&mut self) -> Result<()> {
        Ok(self.call(Request::Seal, |response| {
            matches!(response, Response::Sealed).then_some(())
        })?)
    }

    /// Writes all runs that the cluster has at one moment of this call.
    pub fn write_backup(&mut self, output: impl Write) -> Result<BackupSummary> {
        let (mut writer, mut known_ids) = (BackupWriter::new(output)?, RunIdSet::new());
        loop {
            let request = Request::ReadBackupPage(known_ids.clone());
            let page = self.call(request, |response| match response {
                Response::BackupPage(page) => Some(*page),
                _ => None,
            })?;
            for run in page.runs {
                known_ids.insert(run.id..=run.id);
                writer.write_run(run)?;
            }
            if let Some(state) = page.state {
                return writer.finish(state);
            }
        }
    }

    /// Appends the runs of `sources`, and returns each with its summary in its source. Unfinished runs
    /// come last, because a later source may have their outcome.
    pub fn restore_runs(
        &mut self,
        sources: &[LogCopy],
        is_dry_run: bool,
    ) -> Result<Vec<(RunSummary, RestoreReport)>> {
        let mut restore = Restore {
            client: self,
            deleted_count: None,
            reports: Vec::new(),
        };
        for source in sources.iter().filter(|_| !is_dry_run) {
            let request = Request::ReserveIds(source.list_used_ids().into());
            restore.deleted_count =
                Some(restore.client.call(request, |response| match response {
                    Response::DeletedCount(count) => Some(count),
                    _ => None,
                })?);
        }
        for source in sources {
            restore.send_runs(source, source.list_ended_ids()?)?;
        }
        for source in sources {
            restore.send_runs(source, source.list_unfinished_ids())?;
        }
        if is_dry_run {
            mark_duplicates(&mut restore.reports);
        }
        Ok(restore.reports)
    }
}

/// In a dry run, the cluster does not see the runs that an earlier source would have added.
fn mark_duplicates(reports: &mut [(RunSummary, RestoreReport)]) {
    let (mut handles, mut outcomes) = (HashSet::new(), HashSet::new());
    for (run, report) in reports {
        let is_known = !handles.insert(run.handle);
        let is_equal = !outcomes.insert((run.handle, run.phase, run.ended_at_ms));
        if is_equal || is_known && !run.phase.has_ended() {
            report.action = RestoreAction::Skipped;
        }
    }
}

struct Restore<'a> {
    client: &'a mut Client,
    /// See [`Request::RestoreRuns`].
    deleted_count: Option<u64>,
    reports: Vec<(RunSummary, RestoreReport)>,
}

impl Restore<'_> {
    fn send_runs(&mut self, source: &LogCopy, ids: Vec<RunId>) -> Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for id in ids {
            let run = source.read_run(id)?;
            let run_bytes = postcard::to_stdvec(&run)?.len();
            ensure!(
                run_bytes <= MAX_FRAME_BYTES - PAGE_BYTES,
                "run {id} has {run_bytes} bytes, which exceeds the limit of a request"
            );
            batch_bytes += run_bytes;
            if batch_bytes > PAGE_BYTES || batch.len() == MAX_BATCH_RUN_COUNT {
                self.send_batch(std::mem::take(&mut batch))?;
                batch_bytes = run_bytes;
            }
            batch.push(run);
        }
        self.send_batch(batch)
    }

    fn send_batch(&mut self, runs: Vec<RestoredRun>) -> Result<()> {
        while !runs.is_empty() {
            let request = Request::RestoreRuns {
                runs: runs.clone(),
                deleted_count: self.deleted_count,
            };
            let response = self.client.call(request, |response| match response {
                Response::Restored(reports) => Some(Ok(reports)),
                Response::DeletedCount(count) => Some(Err(count)),
                _ => None,
            });
            match response.context("the restore is incomplete, and can be repeated")? {
                Ok(reports) => {
                    let summaries = runs.iter().map(|it| it.run.create_summary());
                    self.reports.extend(summaries.zip(reports));
                    break;
                }
                Err(count) => self.deleted_count = Some(count),
            }
        }
        Ok(())
    }
}
