//! Random histories of logs that are backed up, rolled back and restored into each other.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use fleetcheck_job::{RunResult, RunSpec, Verdict};
use tempfile::TempDir;

use super::*;
use crate::RunId;
use crate::log::{Command, Outcome, Submission};
use crate::store::{BackupWriter, LogCopy};

struct TestLog {
    store: Store,
    state: LogState,
    commands: Vec<Command>,
    directory: TempDir,
}

impl TestLog {
    /// Applies `commands` as one batch.
    fn replay(commands: &[Command]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory.path().join("log.redb"), "test").unwrap();
        let (mut state, commands) = (LogState::default(), commands.to_vec());
        store.apply_commands(&mut state, commands.clone()).unwrap();
        Self {
            store,
            state,
            commands,
            directory,
        }
    }

    fn apply_command(&mut self, command: Command) -> RunId {
        self.commands.push(command.clone());
        let responses = self.store.apply_commands(&mut self.state, vec![command]);
        responses.unwrap().remove(0).unwrap()
    }

    fn submit_run(&mut self) -> Run {
        let submission = Submission::new(RunSpec::new("model.m", ""));
        let id = self.apply_command(Command::create_submit(submission));
        self.find_run(id.into()).unwrap()
    }

    fn finish_run(&mut self, run: RunId, verdict: Option<Verdict>) {
        let spec = RunSpec::new("model.m", "");
        let outcome = verdict.map_or(Outcome::Cancelled, |verdict| {
            let result = RunResult::create_incomplete(&spec, &[], "");
            Outcome::Result(RunResult { verdict, ..result }.into())
        });
        self.apply_command(Command::FinishRun {
            run,
            epoch: 0,
            outcome,
            ending: None,
        });
    }

    fn find_run(&self, handle: RunHandle) -> Option<Run> {
        let handle = self.state.ids.resolve_handle(handle).ok()?;
        let run = self.store.find_run(&self.state, handle.id).unwrap();
        run.filter(|run| handle.matches(run))
    }

    fn list_ended_runs(&self) -> Vec<Run> {
        let ids = self.state.list_ended_ids().into_iter().flatten();
        ids.map(|id| self.store.read_run(id).unwrap().unwrap())
            .collect()
    }

    fn write_backup(&self, path: PathBuf) -> PathBuf {
        let mut writer = BackupWriter::new(File::create(&path).unwrap()).unwrap();
        (self.list_ended_runs().into_iter()).for_each(|run| writer.write_run(run).unwrap());
        writer.finish(self.state.clone()).unwrap();
        path
    }

    fn list_restore_commands(&self, path: &Path, time: u64) -> Vec<Command> {
        let source = LogCopy::open(path, self.directory.path()).unwrap();
        let mut commands = Vec::from_iter(source.into_migration("").map(Result::unwrap));
        for command in &mut commands {
            if let Command::ReserveIds { time_ms, .. } | Command::RestoreRun { time_ms, .. } =
                command
            {
                *time_ms = Some(time);
            }
        }
        commands
    }

    /// Interrupts the restore once, and asserts what it promises.
    fn restore_backup(&mut self, path: &Path, time_ms: u64, rng: &mut Rng) {
        let (commands, earlier_runs) = (
            self.list_restore_commands(path, time_ms),
            self.list_ended_runs(),
        );
        for command in commands[..rng.usize(..=commands.len())]
            .iter()
            .chain(&commands)
        {
            self.apply_command(command.clone());
        }
        let (runs, expected_state) = (self.list_ended_runs(), self.state.clone());
        assert!(earlier_runs.iter().all(|run| runs.contains(run)));
        for command in self.list_restore_commands(path, time_ms + 1) {
            if let Command::RestoreRun { run: restored, .. } = &command {
                let source = &restored.run;
                for handle in restored.iter_handles() {
                    assert_eq!(self.find_run(handle).unwrap().submission, source.submission);
                }
                let is_copy = |run: &Run| {
                    (&run.submission, &run.outcome) == (&source.submission, &source.outcome)
                };
                assert!(source.outcome.is_none() || runs.iter().any(is_copy));
            }
            self.apply_command(command);
        }
        assert_eq!(
            self.state, expected_state,
            "a repeated restore has an effect"
        );
    }
}

#[test]
fn a_restore_loses_nothing_and_no_handle_or_id_changes_its_run() {
    let mut alias_count = 0;
    for seed in 0..24 {
        let (mut rng, directory) = (Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let mut logs = [(); 3].map(|()| TestLog::replay(&[]));
        let (mut backups, mut handles) = (Vec::<PathBuf>::new(), Vec::<RunHandle>::new());
        // The key that each bare id has selected in each log.
        let mut keys = [(); 3].map(|()| BTreeMap::new());
        for step in 1..=100u64 {
            let index = rng.usize(..logs.len());
            let log = &mut logs[index];
            match rng.u32(..12) {
                0..3 => _ = log.submit_run(),
                3..6 => {
                    let verdict =
                        rng.choice([None, Some(Verdict::Verified), Some(Verdict::Violation)]);
                    if let Some(id) = rng.choice(&log.state.queue).map(|run| run.id) {
                        log.finish_run(id, verdict.unwrap());
                    }
                }
                6 => {
                    let handles = rng
                        .choice(log.list_ended_runs())
                        .map(|run| run.get_handle());
                    log.apply_command(Command::DeleteHandles(handles.into_iter().collect()));
                }
                7 | 8 => backups.push(log.write_backup(directory.path().join(step.to_string()))),
                9 => {
                    *log = TestLog::replay(&log.commands[..rng.usize(..=log.commands.len())]);
                    keys[index].clear();
                }
                _ => {
                    if let Some(path) = rng.choice(&backups) {
                        log.restore_backup(path, 1000 * step, &mut rng);
                    }
                }
            }
            let queue = log.state.queue.iter().map(|run| Run::clone(run));
            for run in log.list_ended_runs().into_iter().chain(queue) {
                assert_eq!(
                    log.find_run(run.get_handle()).as_ref(),
                    Some(&run),
                    "seed {seed}"
                );
                handles.extend(Some(run.get_handle()).filter(|it| !handles.contains(it)));
            }
            for &handle in &handles {
                if let Some(run) = log.find_run(handle) {
                    assert_eq!(
                        run.get_handle().key_checksum,
                        handle.key_checksum,
                        "seed {seed}"
                    );
                }
                if let Some(run) = log.find_run(handle.id.into()) {
                    let key = &run.submission.key;
                    assert_eq!(
                        keys[index].entry(handle.id).or_insert(key.clone()),
                        key,
                        "seed {seed}"
                    );
                    for other in handles.iter().filter(|it| it.id == handle.id) {
                        let other_key = log.find_run(*other).map(|it| it.submission.key.clone());
                        assert!(other_key.is_none_or(|it| it == *key), "seed {seed}");
                    }
                }
            }
        }
        for log in logs {
            assert_eq!(
                TestLog::replay(&log.commands).state,
                log.state,
                "seed {seed}"
            );
            alias_count += log.state.ids.iter_aliases().count();
        }
    }
    assert!(
        alias_count > 100,
        "only {alias_count} runs have changed their ids"
    );
}

#[test]
fn a_late_restore_refuses_the_ids_that_lost_runs_may_have_had() {
    let [mut lost, mut current] = [(); 2].map(|()| TestLog::replay(&[]));
    lost.submit_run();
    let backup = lost.write_backup(lost.directory.path().join("backup"));
    let early_runs = [(); 3].map(|()| current.submit_run());
    current.restore_backup(&backup, 1000, &mut Rng::with_seed(0));
    let later_run = current.submit_run();
    for id in (0..500).map(|_| lost.submit_run().id) {
        assert_eq!(current.find_run(id.into()), None);
    }
    assert!(
        early_runs
            .iter()
            .all(|run| current.find_run(run.get_handle()).is_some())
    );
    assert_eq!(current.find_run(later_run.id.into()), Some(later_run));
}

#[test]
fn a_later_source_completes_a_run_and_fills_the_skipped_ids() {
    let [mut lost, mut current] = [(); 2].map(|()| TestLog::replay(&[]));
    let path = lost.directory.path().join("backup");
    for _ in 0..2 {
        let id = lost.submit_run().id;
        current.restore_backup(
            &lost.write_backup(path.clone()),
            1000,
            &mut Rng::with_seed(0),
        );
        lost.finish_run(id, Some(Verdict::Violation));
    }
    current.restore_backup(&lost.write_backup(path), 2000, &mut Rng::with_seed(0));
    assert_eq!(current.list_ended_runs(), lost.list_ended_runs());
    assert!(current.state.queue.is_empty());
}

#[test]
fn every_prefix_and_every_flipped_byte_of_a_backup_is_refused() {
    let mut log = TestLog::replay(&[]);
    let id = log.submit_run().id;
    log.finish_run(id, None);
    let path = log.write_backup(log.directory.path().join("backup"));
    let content = std::fs::read(path)
        .unwrap()
        .split_off(crate::store::backup_file::MAGIC.len());
    let load_backup = |bytes: &[u8]| crate::store::backup_file::load_backup(bytes, &log.store);
    assert_eq!(load_backup(&content).unwrap(), log.state);
    for index in 0..content.len() {
        let mut flipped = content.clone();
        flipped[index] ^= 1;
        assert!(
            load_backup(&flipped).is_err() && load_backup(&content[..index]).is_err(),
            "byte {index}"
        );
    }
}

#[test]
fn the_id_of_an_alias_is_ambiguous_if_another_run_has_it() {
    let [mut first, mut second, mut third] = [(); 3].map(|()| TestLog::replay(&[]));
    let (path, mut rng) = (first.directory.path().join("backup"), Rng::with_seed(0));
    let alias = first.submit_run().get_handle();
    second.submit_run();
    second.restore_backup(&first.write_backup(path.clone()), 1000, &mut rng);
    // Only the run with the alias is restored, so no id of a run diverges.
    let commands = third.list_restore_commands(&second.write_backup(path), 2000);
    let own_run = third.submit_run();
    third.apply_command(commands.last().unwrap().clone());
    assert_eq!(third.find_run(own_run.id.into()), None);
    assert!(third.find_run(alias).is_some() && third.find_run(own_run.get_handle()).is_some());
}
