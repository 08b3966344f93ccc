//! Members that run their rounds in lockstep on the calling thread.

pub mod models;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use fleetcheck_engine::{
    Advance, Engine, EngineError, LedgerEntry, Outbox, Participant, Problem, Resources, Summary,
    Tuning, find_current_levels, run_alone,
};
use tempfile::TempDir;

pub struct Member {
    pub engine: Engine,
    pub resources: Resources,
}

pub struct Cluster {
    /// That of the members which are created from now on.
    pub problem: Problem,
    pub members: Vec<Member>,
    pub committed: Vec<LedgerEntry>,
    /// The phase of each round since the epoch began.
    pub phases: Vec<String>,
    /// The members exchange their copies after computing each round, and not only while shards move.
    pub is_copying: bool,
    directories: Vec<TempDir>,
}

impl Outbox for Cluster {
    fn send_batch(&self, member: usize, batch: Vec<u8>) -> Result<(), EngineError> {
        (self.members[member].engine).deliver_batch(self.phases.len() as u64, batch)
    }
}

fn create_resources() -> Resources {
    Resources::new(1, 1 << 40)
}

/// Returns the result of one member with one thread, no files and no plan.
pub fn search_alone(problem: &Problem) -> Summary {
    let problem = Problem {
        full_width: false,
        tuning: Tuning {
            space: Some(fleetcheck_engine::Space::Flat),
            ..Tuning::default()
        },
        hooks: Default::default(),
        ..problem.clone()
    };
    run_alone(
        &Engine::new(problem, create_resources()).unwrap(),
        &[],
        drop,
    )
    .unwrap()
}

#[track_caller]
pub fn assert_same_result(actual: &Summary, expected: &Summary) {
    let expected = Summary {
        member_states: actual.member_states.clone(),
        stolen_chunk_count: actual.stolen_chunk_count,
        execution: actual.execution.clone(),
        ..expected.clone()
    };
    assert_eq!(*actual, expected);
}

impl Cluster {
    pub fn new(problem: &Problem, member_count: usize) -> Self {
        let mut cluster = Self {
            problem: problem.clone(),
            members: Vec::new(),
            committed: Vec::new(),
            phases: Vec::new(),
            is_copying: false,
            directories: Vec::new(),
        };
        (0..member_count).for_each(|_| cluster.add_member(|_| {}));
        cluster
    }

    /// Adds a member with an empty directory, and begins an epoch.
    pub fn add_member(&mut self, configure: impl FnOnce(&mut Resources)) {
        let directory = TempDir::new().unwrap();
        let mut resources = Resources {
            directory: Some(directory.path().join("engine")),
            ..create_resources()
        };
        configure(&mut resources);
        self.directories.push(directory);
        let engine = Engine::new(self.problem.clone(), resources.clone()).unwrap();
        self.members.push(Member { engine, resources });
        self.begin_epoch();
    }

    /// Removes a member, and begins an epoch.
    pub fn remove_member(&mut self, index: usize) -> Member {
        let member = self.members.remove(index);
        self.begin_epoch();
        member
    }

    /// Replaces every engine by a new one with the same resources, and begins an epoch.
    pub fn restart_members(&mut self) {
        for member in &mut self.members {
            member.engine = Engine::new(self.problem.clone(), member.resources.clone()).unwrap();
        }
        self.begin_epoch();
    }

    pub fn begin_epoch(&mut self) {
        self.phases.clear();
        for (index, member) in self.members.iter().enumerate() {
            (member
                .engine
                .begin_epoch(index, self.members.len(), &self.committed))
            .unwrap();
        }
    }

    pub fn get_phase(&self) -> String {
        self.members[0].engine.get_progress().phase
    }

    /// Returns the committed levels of the current strategy.
    pub fn count_levels(&self) -> usize {
        find_current_levels(&self.committed).1.len()
    }

    pub fn count_rounds(&self, phase: &str) -> usize {
        self.phases.iter().filter(|other| *other == phase).count()
    }

    pub fn get_directory(&self, member: usize) -> PathBuf {
        self.members[member].resources.directory.clone().unwrap()
    }

    /// Returns the files of `member` whose names contain `pattern`.
    pub fn list_files(&self, member: usize, pattern: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_directory(member)).unwrap();
        let entries = entries.map(Result::unwrap);
        let matches = entries.filter(|entry| entry.file_name().to_string_lossy().contains(pattern));
        matches.map(|entry| entry.path()).collect()
    }

    /// Computes a round without closing it, and returns the merged report.
    pub fn compute_round(&self) -> Result<Vec<u8>, EngineError> {
        self.compute_round_through(self)
    }

    pub fn compute_round_through(&self, outbox: &dyn Outbox) -> Result<Vec<u8>, EngineError> {
        let mut reports = Vec::new();
        for member in &self.members {
            member.engine.run_round(outbox)?;
            reports.push(member.engine.take_report());
            // The batches of the later members wait for the next round.
            member.engine.run_idle_work()?;
        }
        if self.is_copying || self.get_phase() == "rebalancing" {
            self.exchange_copies();
        }
        self.members[0].engine.merge_reports(&reports)
    }

    /// Runs the copy streams until none has a message.
    pub fn exchange_copies(&self) {
        let get_stream = |member: u32| {
            self.members[member as usize]
                .engine
                .get_copy_stream()
                .unwrap()
        };
        let mut has_sent = true;
        while std::mem::take(&mut has_sent) {
            for source in 0..self.members.len() as u32 {
                get_stream(source).run_work(Duration::ZERO);
                for (destination, message) in get_stream(source).take_messages() {
                    get_stream(destination).deliver_message(source, message);
                    has_sent = true;
                }
            }
        }
    }

    /// Runs until the epoch has stopped at a commit, and removes the `leaving_members`. Begins an epoch.
    pub fn drain_members(&mut self, leaving_members: &[u32]) {
        (self.members.iter()).for_each(|member| member.engine.request_stop(leaving_members));
        self.run_until(|cluster| cluster.members[0].engine.get_drained_count().is_some());
        let mut indexes = 0..;
        (self.members).retain(|_| !leaving_members.contains(&indexes.next().unwrap()));
        self.begin_epoch();
    }

    /// Returns the summary after the last round.
    pub fn run_round(&mut self) -> Result<Option<Summary>, EngineError> {
        self.close_round(&self.compute_round()?)
    }

    pub fn close_round(&mut self, report: &[u8]) -> Result<Option<Summary>, EngineError> {
        self.phases.push(self.get_phase());
        let advance = self.members[0].engine.advance_round(report)?;
        for member in &self.members[1..] {
            assert_eq!(member.engine.advance_round(report)?, advance);
        }
        match advance {
            Advance::Finished(summary) => return Ok(Some(*summary)),
            Advance::Continue(update) => self.committed.extend(update.levels),
        }
        Ok(None)
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert_eq!(self.run_round().unwrap(), None);
        }
    }

    pub fn run_levels(&mut self, level_count: usize) {
        self.run_until(|cluster| cluster.count_levels() >= level_count);
    }

    pub fn finish_search(&mut self) -> Result<Summary, EngineError> {
        loop {
            if let Some(summary) = self.run_round()? {
                return Ok(summary);
            }
        }
    }

    /// Finishes the search, and returns its summary, which must match `expected`.
    #[track_caller]
    pub fn expect_result(&mut self, expected: &Summary) -> Summary {
        let summary = self.finish_search().unwrap();
        assert_same_result(&summary, expected);
        summary
    }
}
