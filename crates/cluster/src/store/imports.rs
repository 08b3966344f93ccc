//! Finds the runs that were imported from diverged logs, or that need no import.

use anyhow::Result;

use super::Store;
use crate::log::{Command, Deletions, Effect, ExportedRun, LogState, Rejection, Run, RunHandle};

/// The effect that the import of a run would have.
#[derive(Debug, PartialEq, Eq)]
pub enum ImportAction {
    Insert,
    /// A run ends once, so its verdict cannot replace a cancellation. It becomes a second run.
    InsertSecondRun,
    /// A backup, or a lagging copy of the diverged log, has supplied this run without its outcome.
    Finish(RunHandle),
    /// The handles of the run will select this one, which is that run or its retry.
    Alias(RunHandle),
}

impl Store {
    /// Returns `None` if `state` has `exported` already, or has deleted it.
    pub fn plan_import(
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
        let runs = self.find_runs_by_key(state, &submission.key)?;
        let copies = Vec::from_iter(runs.iter().filter(|run| is_same_run(run)));
        if let Some(run) = copies.iter().find(|run| run.outcome.is_none()) {
            return match exported.run.outcome {
                Some(_) => Ok(Some(ImportAction::Finish(run.get_handle()))),
                None => self.plan_alias(state, exported, run),
            };
        }
        let alias_target = state.origins.find_alias_target(exported.run.get_handle());
        if (state.origins).is_deleted(exported, |handle| state.is_deleted(handle))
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
            if !state.is_deleted(handle) && self.find_handle(state, handle.id)? != Some(handle) {
                return Ok(Some(ImportAction::Alias(target)));
            }
        }
        Ok(None)
    }

    /// Applies `deletions` to `state`, and records the checksums of the runs that they delete.
    pub(super) fn import_deletions(
        &self,
        state: &mut LogState,
        deletions: Deletions,
    ) -> Result<Result<Effect, Rejection>> {
        let previous = state.clone();
        let effect = state.apply_command(Command::ImportDeletions(deletions));
        let ranges = state.deleted_runs.iter();
        let mut handles = Vec::new();
        for id in ranges
            .flat_map(|ids| previous.deleted_runs.gaps(ids))
            .flatten()
        {
            handles.extend(self.find_handle(&previous, id)?);
        }
        Ok(effect.and_then(|_| state.apply_command(Command::DeleteHandles(handles))))
    }

    /// Turns the earlier handles of the imported runs into aliases of [`LogState::ids`].
    pub(super) fn convert_imports(&self, state: &mut LogState) -> Result<()> {
        let mut handles = Vec::from_iter(state.origins.iter_alias_handles());
        for (id, previous_id) in state.origins.iter_previous_ids() {
            let checksum = self.find_handle(state, id)?.and_then(|it| it.key_checksum);
            let key_checksum = checksum.or(state.tombstones.get_checksum(id));
            let id = previous_id;
            handles.extend(key_checksum.map(|_| RunHandle { id, key_checksum }));
        }
        for handle in handles {
            let target = self.resolve_handle(state, handle)?;
            if target != handle && self.find_handle(state, handle.id)? != Some(handle) {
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
    pub fn resolve_handle(&self, state: &LogState, handle: RunHandle) -> Result<RunHandle> {
        if !handle.has_checksum() {
            return Ok(handle);
        }
        let ids = state.origins.iter_imported_ids(handle.id);
        let ids = ids.filter(|&id| state.origins.keeps_handle(id, handle.id));
        let imports = Vec::from_iter(ids.map(|id| RunHandle { id, ..handle }));
        let alias_target = state.origins.find_alias_target(handle);
        if imports.is_empty() && alias_target.is_none() {
            return Ok(handle);
        }
        let candidates = [handle].into_iter().chain(imports.iter().copied());
        for candidate in candidates.clone() {
            if self.find_handle(state, candidate.id)? == Some(candidate) {
                // The deletion of a run does not pass its handle on to its second run.
                let mut predecessors = candidates.take_while(|&it| it != candidate);
                let deleted = predecessors.find(|&it| {
                    state.is_deleted(it) && state.origins.has_equal_identity(it.id, candidate.id)
                });
                return Ok(deleted.unwrap_or(candidate));
            }
        }
        let deleted = imports.into_iter().find(|&it| state.is_deleted(it));
        Ok(deleted.or(alias_target).unwrap_or(handle))
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::{RunResult, RunSpec, Verdict};
    use tempfile::TempDir;

    use super::*;
    use crate::RunId;
    use crate::log::{MAX_QUEUE_LENGTH, Outcome, Selection, SelectionError, Submission};

    /// A log whose leader has `term`.
    struct TestLog {
        store: Store,
        state: LogState,
        term: u64,
        commands: Vec<Command>,
        _directory: TempDir,
    }

    fn create_submission(model: &str) -> Submission {
        Submission::new(RunSpec::new("model.m", model))
    }

    impl TestLog {
        fn new(term: u64) -> Self {
            let directory = tempfile::tempdir().unwrap();
            Self {
                store: Store::open(&directory.path().join("log.redb"), "test").unwrap(),
                state: LogState::default(),
                term,
                commands: Vec::new(),
                _directory: directory,
            }
        }

        /// Replays all commands as one batch, which must give the same state.
        fn create_fork(&self, term: u64) -> Self {
            let mut fork = Self::new(term);
            fork.commands = self.commands.clone();
            (fork
                .store
                .apply_commands(&mut fork.state, self.commands.clone()))
            .unwrap();
            assert_eq!(fork.state, self.state);
            fork
        }

        fn apply_command(&mut self, command: Command) -> RunId {
            // Commands reach the leader as postcard.
            let command: Command =
                postcard::from_bytes(&postcard::to_stdvec(&command).unwrap()).unwrap();
            self.commands.push(command.clone());
            let responses = self.store.apply_commands(&mut self.state, vec![command]);
            responses.unwrap().remove(0).unwrap()
        }

        fn submit_run(&mut self, submission: &Submission) -> RunHandle {
            let id = self.apply_command(Command::Submit {
                submission: submission.clone().into(),
                max_queue_length: MAX_QUEUE_LENGTH,
                term: self.term,
            });
            RunHandle::new(id, submission)
        }

        fn cancel_run(&mut self, run: RunId) {
            self.apply_command(Command::Cancel { run, ending: None });
        }

        fn save_run(&mut self) -> RunHandle {
            let handle = self.submit_run(&create_submission(""));
            self.cancel_run(handle.id);
            handle
        }

        fn delete_run(&mut self, id: RunId) {
            let handle = self.store.find_handle(&self.state, id).unwrap().unwrap();
            self.apply_command(Command::DeleteHandles(vec![handle]));
        }

        fn import_log(&mut self, Self { store, state, .. }: &Self) {
            let deletions = state.export_deletions();
            self.apply_command(Command::ImportDeletions(deletions));
            for run in (1..=state.last_run_id).filter_map(|id| store.find_run(state, id).unwrap()) {
                self.apply_command(Command::ImportRun(state.export_run(run).into()));
            }
            self.create_fork(0);
        }

        /// Imports the run `handle` with a verdict, and returns the handle of the last run.
        fn import_verdict(&mut self, handle: RunHandle) -> RunHandle {
            let mut run = self.find_run(handle).unwrap();
            let result = RunResult {
                verdict: Verdict::Verified,
                ..RunResult::create_incomplete(&run.submission.spec, &[], String::new())
            };
            run.outcome = Some(Outcome::Result(result.into()));
            self.apply_command(Command::ImportRun(self.state.export_run(run).into()));
            let id = self.state.last_run_id;
            RunHandle { id, ..handle }
        }

        fn find_run(&self, handle: RunHandle) -> Option<Run> {
            let handle = self.store.resolve_handle(&self.state, handle).unwrap();
            let run = self.store.find_run(&self.state, handle.id).unwrap();
            run.filter(|run| handle.matches(run))
        }
    }

    #[test]
    fn an_import_is_idempotent_and_restores_no_deleted_run() {
        // Log formats 1 and 2 have the term 0.
        for first_term in [0, 1] {
            let mut ancestor = TestLog::new(first_term);
            let [kept, deleted] = [(); 2].map(|()| ancestor.save_run());
            let [mut current, mut diverged] = [2, 3].map(|term| ancestor.create_fork(term));
            let [own, imported] = [current.save_run(), diverged.save_run()];
            current.delete_run(deleted.id);
            current.delete_run(own.id);
            diverged.delete_run(kept.id);
            for _ in 0..2 {
                current.import_log(&diverged);
                let ids = [kept, deleted, own, imported].map(|it| Some(current.find_run(it)?.id));
                assert_eq!(ids, [Some(1), None, None, Some(4)]);
            }
            current.delete_run(4);
            current.import_log(&diverged);
            assert_eq!(current.state.last_run_id, 4);
        }
    }

    #[test]
    fn a_lagging_copy_undoes_no_cancellation_and_no_deletion_in_either_order() {
        let mut lagging = TestLog::new(1);
        let [cancelled, deleted] = [(); 2].map(|()| lagging.submit_run(&create_submission("")));
        let mut complete = lagging.create_fork(1);
        (1..=2).for_each(|id| complete.cancel_run(id));
        complete.delete_run(deleted.id);
        for logs in [[&lagging, &complete], [&complete, &lagging]] {
            let mut current = TestLog::new(2);
            logs.into_iter().for_each(|log| current.import_log(log));
            let outcome = current.find_run(cancelled).unwrap().outcome;
            assert_eq!(outcome, Some(Outcome::Cancelled));
            assert_eq!(current.find_run(deleted), None);
            assert!(current.state.queue.is_empty());
        }
    }

    #[test]
    fn a_deletion_concerns_no_other_run_with_its_id() {
        // Log formats 1 and 2 have the term 0.
        let [mut current, mut kept, mut emptied] = [0; 3].map(TestLog::new);
        let [own, imported, _] = [&mut current, &mut kept, &mut emptied].map(TestLog::save_run);
        current.delete_run(1);
        emptied.delete_run(1);
        let selections = [own, imported].map(|handle| {
            let selection = Selection::Runs(vec![handle]);
            (current.store.select_runs(&current.state, &selection)).unwrap()
        });
        for log in [&kept, &emptied] {
            current.import_log(log);
            assert_eq!(current.find_run(imported).map(|run| run.id), Some(2));
        }
        assert_eq!(
            selections,
            [Ok(vec![]), Err(SelectionError::UnknownRun(imported))]
        );
    }

    #[test]
    fn a_log_from_before_a_restore_deletes_no_restored_import() {
        let [mut first, mut lost] = [1, 2].map(TestLog::new);
        let handle = first.save_run();
        lost.import_log(&first);
        let mut restored = lost.create_fork(3);
        lost.delete_run(1);
        restored.import_log(&lost);
        assert!(restored.find_run(handle).is_some());
    }

    #[test]
    fn a_repeated_submission_is_not_imported() {
        let mut logs = [1, 2].map(TestLog::new);
        let mut submission = create_submission("");
        for log in &mut logs {
            submission.request_id = Some(log.term);
            log.submit_run(&submission);
        }
        let [deposed, mut current] = logs;
        current.import_log(&deposed);
        assert_eq!(current.state.last_run_id, 1);
    }

    #[test]
    fn a_run_that_was_unfinished_in_a_backup_keeps_its_result() {
        let mut lost = TestLog::new(1);
        let handles = [(); 2].map(|()| lost.submit_run(&create_submission("")));
        let mut restored = lost.create_fork(2);
        restored.cancel_run(2);
        let result = Outcome::Result(
            RunResult {
                verdict: Verdict::Verified,
                ..RunResult::create_incomplete(&create_submission("").spec, &[], String::new())
            }
            .into(),
        );
        let import_results = |log: &mut TestLog| {
            for handle in handles {
                let mut run = lost.find_run(handle).unwrap();
                run.outcome = Some(result.clone());
                log.apply_command(Command::ImportRun(lost.state.export_run(run).into()));
            }
        };
        (0..2).for_each(|_| import_results(&mut restored));
        let outcomes = [1, 2, 3].map(|id| restored.find_run(id.into())?.outcome);
        assert_eq!(
            outcomes,
            [result.clone(), Outcome::Cancelled, result.clone()].map(Some)
        );
        restored.delete_run(3);
        import_results(&mut restored);
        assert_eq!(restored.state.last_run_id, 3);
    }

    #[test]
    fn the_handle_of_a_deleted_run_selects_no_imported_verdict() {
        let mut log = TestLog::new(1);
        let handle = log.save_run();
        log.import_verdict(handle);
        log.delete_run(handle.id);
        assert!(
            log.find_run(handle).is_none(),
            "the handle selects a second run"
        );
    }

    #[test]
    fn the_deletion_of_a_cancelled_run_spares_its_second_run_in_another_log() {
        let mut diverged = TestLog::new(1);
        let mut early_backup = diverged.create_fork(2);
        early_backup.save_run();
        let first = diverged.save_run();
        let second = diverged.import_verdict(first);
        let late_backup = diverged.create_fork(2);
        diverged.delete_run(first.id);
        for (mut current, first_id) in [(early_backup, None), (late_backup, Some(1))] {
            current.import_log(&diverged);
            assert!(current.find_run(second).unwrap().has_verdict());
            assert_eq!(current.find_run(first).map(|run| run.id), first_id);
            current.delete_run(current.find_run(second).unwrap().id);
            current.import_log(&diverged);
            assert_eq!(current.find_run(second), None);
        }
    }

    #[test]
    fn a_second_run_is_imported_after_the_deletion_of_its_cancelled_run() {
        let mut diverged = TestLog::new(1);
        let first = diverged.save_run();
        let mut current = diverged.create_fork(2);
        let second = diverged.import_verdict(first);
        current.delete_run(first.id);
        current.import_log(&diverged);
        assert!(current.find_run(second).is_some_and(|it| it.has_verdict()));
        assert_eq!(current.find_run(first), None);
    }

    #[test]
    #[should_panic(expected = "the deleted verdict has returned")]
    fn known_issue_a_deleted_verdict_does_not_return_as_a_second_run() {
        let mut diverged = TestLog::new(1);
        let first = diverged.submit_run(&create_submission(""));
        let mut current = diverged.create_fork(2);
        diverged.cancel_run(first.id);
        let second = diverged.import_verdict(first);
        assert_eq!(current.import_verdict(first), first);
        current.delete_run(first.id);
        current.import_log(&diverged);
        assert!(
            current.find_run(second).is_none(),
            "the deleted verdict has returned"
        );
    }

    #[test]
    fn an_imported_deletion_concerns_no_other_handle_with_its_id() {
        let [mut lagging, mut other, mut current] = [1, 2, 3].map(TestLog::new);
        let handles = [lagging.save_run(), other.save_run()];
        let mut complete = lagging.create_fork(1);
        complete.delete_run(1);
        current.import_log(&lagging);
        current.import_log(&complete);
        assert_eq!(
            handles.map(|it| current.state.is_deleted(it)),
            [true, false]
        );
    }

    #[test]
    fn the_handles_of_a_diverged_log_select_the_runs_that_a_backup_has_supplied() {
        let [mut first, mut diverged] = [1, 2].map(TestLog::new);
        let mut submission = create_submission("");
        let alias = first.submit_run(&submission);
        submission.request_id = Some(0);
        let target = diverged.submit_run(&submission);
        let mut backups = [diverged.create_fork(3), diverged.create_fork(3)];
        diverged.import_log(&first);
        for backup in &mut backups {
            backup.import_log(&diverged);
            assert_eq!(backup.find_run(alias).unwrap().get_handle(), target);
            let expected_state = backup.state.clone();
            backup.import_log(&diverged);
            assert_eq!(backup.state, expected_state);
            diverged.import_verdict(target);
        }

        let [mut own, mut importer] = [4, 5].map(TestLog::new);
        let handle = own.save_run();
        importer.save_run();
        importer.import_log(&own);
        let imported_handle = importer.find_run(handle).unwrap().get_handle();
        own.import_log(&importer);
        assert_eq!(own.find_run(imported_handle).unwrap().get_handle(), handle);
    }

    #[test]
    fn a_lagging_copy_restores_no_deleted_run_of_an_earlier_version() {
        let mut lagging = TestLog::new(0);
        let handle = lagging.save_run();
        let mut complete = lagging.create_fork(1);
        complete.delete_run(handle.id);
        for logs in [[&complete, &lagging], [&lagging, &complete]] {
            let mut current = TestLog::new(2);
            logs.into_iter().for_each(|log| current.import_log(log));
            assert!(
                current.find_run(handle).is_none(),
                "the deleted run has returned"
            );
        }
    }

    #[test]
    fn the_handle_of_a_repeated_submission_survives_an_import() {
        let [mut diverged, mut current] = [1, 2].map(TestLog::new);
        let mut submission = create_submission("");
        let handle = diverged.submit_run(&submission);
        submission.request_id = Some(0);
        let retry = current.submit_run(&submission);
        current.import_log(&diverged);
        let expected_state = current.state.clone();
        current.import_log(&diverged);
        assert_eq!(current.state, expected_state);
        assert_eq!(current.find_run(handle).unwrap().get_handle(), retry);

        let mut later = TestLog::new(3);
        later.save_run();
        later.import_log(&current);
        assert_eq!(later.find_run(handle).unwrap().id, 2);

        diverged.cancel_run(handle.id);
        let mut emptied = current.create_fork(4);
        emptied.cancel_run(retry.id);
        emptied.delete_run(retry.id);
        emptied.import_log(&diverged);
        assert_eq!(emptied.find_run(handle), None);

        // The handle prefers its own run, and never returns to the retry.
        current.import_log(&diverged);
        assert_eq!(current.find_run(handle).unwrap().id, 2);
        current.delete_run(2);
        assert_eq!(current.find_run(handle), None);

        diverged.delete_run(handle.id);
        later.import_log(&diverged);
        assert_eq!(later.find_run(handle), None);
        assert!(later.find_run(retry).is_some());
    }

    #[test]
    fn every_handle_of_a_run_selects_it_after_two_imports() {
        let [mut first, mut second, mut third] = [1, 2, 3].map(TestLog::new);
        let [handle, other] = [first.save_run(), second.save_run()];
        second.import_log(&first);
        let second_handle = second.find_run(handle).unwrap().get_handle();
        let own = third.save_run();
        third.import_log(&second);
        third.import_log(&first);
        let handles = [own, 1.into(), other, handle, second_handle];
        assert_eq!(
            handles.map(|it| third.find_run(it).unwrap().id),
            [1, 1, 2, 3, 3]
        );
        assert_eq!(third.state.last_run_id, 3);
    }

    #[test]
    fn a_key_that_both_logs_have_used_selects_the_run_of_the_same_model() {
        let mut logs = [1, 2].map(TestLog::new);
        let mut submissions = ["first", "second"].map(create_submission);
        for (log, submission) in logs.iter_mut().zip(&mut submissions) {
            submission.key = "nightly".to_owned();
            log.submit_run(submission);
            submission.request_id = None;
        }
        let [mut current, diverged] = logs;
        current.import_log(&diverged);
        assert_eq!(submissions.map(|it| current.submit_run(&it).id), [1, 2]);
    }
}
