//! Answers the requests of `cluster backup` and `cluster restore`.

use std::sync::Arc;

use futures::future::try_join_all;

use super::Server;
use crate::RunId;
use crate::api::{BackupPage, PAGE_BYTES, Response, RestoreReport};
use crate::log::{
    Command, LogState, RequestError, RestoredRun, RunHandle, RunIdSet, UsedIds, get_unix_time_ms,
};
use crate::store::Store;

/// Every reader of JSON represents the integers up to this one exactly.
const MAX_RUN_ID: RunId = 1 << 53;
const MAX_PAGE_RUN_COUNT: usize = 4096;

impl Server {
    /// Returns ended runs that are not in `known_ids`. The page after which the client has them all
    /// also holds the state, so the backup is the log as of that request.
    pub(super) async fn read_backup_page(
        &self,
        known_ids: RunIdSet,
    ) -> Result<Response, RequestError> {
        self.member.confirm_leadership().await?;
        let state = self.get_state();
        let mut missing_ids = state.list_ended_ids();
        known_ids
            .into_iter()
            .for_each(|ids| missing_ids.remove(ids));
        let page_ids = missing_ids.iter().cloned().flatten();
        let mut page_ids = Vec::from_iter(page_ids.take(MAX_PAGE_RUN_COUNT));
        page_ids.reverse();
        let read_runs = move |store: &Store| store.take_runs(&mut page_ids, PAGE_BYTES);
        let runs = self.member.read_store(read_runs).await?;
        runs.iter()
            .for_each(|run| missing_ids.remove(run.id..=run.id));
        // Only a deletion since `state` removes a row.
        if let Some(ids) = missing_ids.first().filter(|_| runs.is_empty())
            && self.get_state().has_ended_run(*ids.start())
        {
            return Err(RequestError::Invalid(format!(
                "the leader's log lacks the row of run {}",
                ids.start()
            )));
        }
        let state = missing_ids.is_empty().then(|| LogState {
            recent_requests: Default::default(),
            ..LogState::clone(&state)
        });
        Ok(Response::BackupPage(Box::new(BackupPage { runs, state })))
    }

    pub(super) async fn seal_log(&self) -> Result<Response, RequestError> {
        self.member.propose_command(Command::Seal).await?;
        Ok(Response::Sealed)
    }

    pub(super) async fn reserve_ids(&self, ids: Arc<UsedIds>) -> Result<Response, RequestError> {
        if ids.last_run_id >= MAX_RUN_ID {
            return Err(RequestError::Invalid(format!(
                "the run id {} exceeds the limit {MAX_RUN_ID}",
                ids.last_run_id
            )));
        }
        let time_ms = Some(get_unix_time_ms());
        (self
            .member
            .propose_command(Command::ReserveIds { ids, time_ms }))
        .await?;
        Ok(Response::DeletedCount(
            self.get_state().count_deleted_runs(),
        ))
    }

    /// Without `deleted_count`, this is a dry run. With another count than the log's, the request may be
    /// a delayed copy, which would undo a later deletion. It then has no effect.
    pub(super) async fn restore_runs(
        &self,
        runs: Vec<RestoredRun>,
        deleted_count: Option<u64>,
    ) -> Result<Response, RequestError> {
        self.member.confirm_leadership().await?;
        let state = self.get_state();
        let plan_restores = move |store: &Store| {
            let plans = runs
                .into_iter()
                .map(|run| Ok((store.plan_restore(&state, &run)?, run)));
            plans.collect::<anyhow::Result<Vec<_>>>()
        };
        let plans = self.member.read_store(plan_restores).await?;
        if let Some(expected_count) = deleted_count {
            let actual_count = self.get_state().count_deleted_runs();
            if actual_count != expected_count {
                return Ok(Response::DeletedCount(actual_count));
            }
            if let Some(response) = self.report_disk_shortage() {
                return Ok(response);
            }
        }
        let restores = plans.into_iter().map(async |(plan, mut run)| {
            let mut handle = plan.copy;
            if deleted_count.is_some() && plan.changes_log() {
                run.reset_search(self.member.get_build_id());
                let (submission, time_ms) = (run.run.submission.clone(), Some(get_unix_time_ms()));
                let run = run.into();
                let proposal = self
                    .member
                    .propose_command(Command::RestoreRun { run, time_ms });
                handle = Some(RunHandle::new(proposal.await?, &submission));
            }
            let action = plan.action;
            Ok::<_, RequestError>(RestoreReport { action, handle })
        });
        Ok(Response::Restored(try_join_all(restores).await?))
    }
}
