//! The runs of one shard: its history, its checkpoint and the copy that other members hold.
//!
//! One file has the level runs, and another the deltas that follow the last of them. An appended run is part
//! of the chain at once, and is written later. Damage to a file only makes the chain shorter.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{BlockFile, Section};
use super::directory::{Importance, RunDirectory};
use super::run::Run;
pub use super::run::{RunKind, RunRef};
use crate::CountChecksum;
use crate::search::position::Position;

const FORMAT_VERSION: u64 = 4;
const LEVELS_EXTENSION: &str = ".levels";
const DELTAS_EXTENSION: &str = ".deltas";

pub use crate::search::shard_map::ChainId;

impl ChainId {
    fn format_name(&self) -> String {
        let Range { start, end } = self.range;
        format!("{:016x}-{start:012x}-{end:012x}", self.layout)
    }

    /// Returns the chain of the file `name`.
    pub fn parse_file_name(name: &str) -> Option<Self> {
        let (stem, _) = name.split_once('.').filter(|_| is_chain_file(name))?;
        let mut numbers = stem.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        Some(Self {
            layout: numbers.next()??,
            range: numbers.next()??..numbers.next()??,
        })
    }
}

pub fn is_chain_file(name: &str) -> bool {
    name.ends_with(LEVELS_EXTENSION) || name.ends_with(DELTAS_EXTENSION)
}

#[derive(Default)]
pub(super) struct ChainState {
    /// The level runs, and then the deltas.
    pub runs: Vec<Arc<Run>>,
    level_run_count: usize,
    /// The first runs, which the files hold.
    pub written_count: usize,
    /// The shards of this member that append to the chain.
    pub owner_count: usize,
    /// Grows whenever the offset of the next run may change.
    pub generation: u64,
    has_unsynchronized_runs: bool,
}

impl ChainState {
    fn get_position(&self) -> Position {
        (self.runs.last()).map_or_else(Position::default, |run| run.reference.end)
    }

    /// Returns the `previous` and the offset of the next run of `kind`.
    pub fn locate_next_run(&self, kind: RunKind) -> (u64, u64) {
        let preceding = match kind {
            RunKind::Levels => self.runs[..self.level_run_count].last(),
            RunKind::Delta => self.runs.last(),
        };
        preceding.map_or((0, 0), |run| match run.reference.kind == kind {
            true => (run.reference.checksum, run.get_end_offset()),
            false => (run.reference.checksum, 0),
        })
    }

    /// Whether `run` can be the next one.
    pub fn accepts_run(&self, run: &RunRef) -> bool {
        let level_count = self.get_position().level_count;
        run.previous == self.locate_next_run(run.kind).0
            && match run.kind {
                RunKind::Levels => run.end.level_count > level_count && run.end.fraction == 0,
                RunKind::Delta => run.end.level_count == level_count,
            }
    }

    fn push_run(&mut self, run: Run) {
        if run.reference.kind == RunKind::Levels {
            self.truncate_runs(self.level_run_count);
            self.level_run_count += 1;
        }
        self.runs.push(Arc::new(run));
        self.generation += 1;
    }

    /// Appends `run`, which its file holds like all others.
    pub fn push_written_run(&mut self, run: Run) {
        self.push_run(run);
        (self.written_count, self.has_unsynchronized_runs) = (self.runs.len(), true);
    }

    pub fn truncate_runs(&mut self, run_count: usize) {
        self.runs.truncate(run_count);
        self.level_run_count = self.level_run_count.min(run_count);
        self.written_count = self.written_count.min(run_count);
        self.generation += 1;
    }

    /// Removes the runs that a run of `kind` after the one with the checksum `previous` contradicts.
    pub fn truncate_after(&mut self, previous: u64, kind: RunKind) {
        let index = (self.runs.iter()).rposition(|run| run.reference.checksum == previous);
        if self.locate_next_run(kind).0 != previous && (index.is_some() || previous == 0) {
            self.truncate_runs(index.map_or(0, |index| index + 1));
        }
    }
}

pub(super) struct ChainFiles {
    directory: Arc<RunDirectory>,
    name: String,
    levels: Arc<BlockFile>,
    /// By level count. A file stays until the level run that replaces it is durable.
    deltas: BTreeMap<u32, Arc<BlockFile>>,
}

impl ChainFiles {
    fn format_delta_name(&self, level_count: u32) -> String {
        format!("{}.{level_count}{DELTAS_EXTENSION}", self.name)
    }

    /// Returns the file for the runs of `kind` that end with `level_count` closed levels.
    pub fn get_file(&mut self, kind: RunKind, level_count: u32) -> Arc<BlockFile> {
        let name = self.format_delta_name(level_count);
        Arc::clone(match kind {
            RunKind::Levels => &self.levels,
            RunKind::Delta => (self.deltas.entry(level_count))
                .or_insert_with(|| BlockFile::new(&self.directory, &name)),
        })
    }

    fn remove_deltas(&mut self, is_obsolete: impl Fn(u32) -> bool) {
        let obsolete = self.deltas.extract_if(.., |&count, _| is_obsolete(count));
        obsolete.for_each(|(_, file)| file.remove());
    }
}

pub struct Chain {
    pub(super) seed: u64,
    /// Locked before `state`, and during every write. `None` without a directory.
    pub(super) files: Option<Mutex<ChainFiles>>,
    pub(super) state: Mutex<ChainState>,
}

impl Chain {
    /// Creates an empty chain, which overwrites the files of an earlier one.
    pub fn new(id: &ChainId, directory: Option<&Arc<RunDirectory>>) -> Self {
        let name = id.format_name();
        let create_files = |directory| ChainFiles {
            levels: BlockFile::new(directory, &format!("{name}{LEVELS_EXTENSION}")),
            directory: Arc::clone(directory),
            name: name.clone(),
            deltas: BTreeMap::new(),
        };
        Self {
            seed: xxh3_64_with_seed(name.as_bytes(), FORMAT_VERSION),
            files: directory.map(create_files).map(Mutex::new),
            state: Mutex::default(),
        }
    }

    /// Reads the intact runs that an earlier process has written, and deletes the deltas of other levels.
    pub fn load(id: &ChainId, directory: &Arc<RunDirectory>) -> Self {
        let mut chain = Self::new(id, Some(directory));
        let files = chain.files.as_mut().expect("it has a directory").get_mut();
        let state = chain.state.get_mut();
        for kind in [RunKind::Levels, RunKind::Delta] {
            let file = files.get_file(kind, state.get_position().level_count);
            while let Ok(run) = Run::read(&file, state.locate_next_run(kind).1, chain.seed)
                && run.reference.kind == kind
                && state.accepts_run(&run.reference)
            {
                state.push_written_run(run);
            }
        }
        let delta_name = files.format_delta_name(state.get_position().level_count);
        directory.remove_files(|name| {
            name.starts_with(&files.name) && name.ends_with(DELTAS_EXTENSION) && name != delta_name
        });
        chain
    }

    pub fn get_position(&self) -> Position {
        self.state.lock().get_position()
    }

    pub fn list_runs(&self) -> Vec<Arc<Run>> {
        self.state.lock().runs.clone()
    }

    pub fn find_run(&self, checksum: u64) -> Option<Arc<Run>> {
        let runs = &self.state.lock().runs;
        (runs.iter().rfind(|run| run.reference.checksum == checksum)).cloned()
    }

    pub(super) fn append_run(
        &self,
        kind: RunKind,
        end: Position,
        sections: Vec<Arc<Section>>,
        candidate_tally: CountChecksum,
    ) {
        let state = &mut *self.state.lock();
        let (previous, offset) = state.locate_next_run(kind);
        let run = Run::new(
            (kind, end, candidate_tally),
            sections,
            previous,
            offset,
            self.seed,
        );
        assert!(
            state.accepts_run(&run.reference),
            "{:?} does not follow {:?}",
            run.reference,
            state.get_position()
        );
        state.push_run(run);
    }

    pub(super) fn mark_runs_unwritten(&self) {
        let _files = self.files.as_ref().map(Mutex::lock);
        self.state.lock().written_count = 0;
    }

    pub fn has_unwritten_runs(&self) -> bool {
        let state = self.state.lock();
        self.files.is_some() && state.written_count < state.runs.len()
    }

    /// Writes the runs that the files lack. After an error, the remaining ones stay in memory.
    pub fn write_runs(&self, importance: Importance) -> io::Result<()> {
        let Some(mut files) = self.files.as_ref().map(Mutex::lock) else {
            return Ok(());
        };
        let get_next_run = |state: &ChainState| state.runs.get(state.written_count).cloned();
        for run in std::iter::from_fn(|| get_next_run(&self.state.lock())) {
            let RunRef { kind, end, .. } = run.reference;
            run.write(&files.get_file(kind, end.level_count), importance)?;
            let state = &mut *self.state.lock();
            if get_next_run(state).is_some_and(|next| Arc::ptr_eq(&next, &run)) {
                state.written_count += 1;
                state.has_unsynchronized_runs = true;
            }
            // An owner evicts its levels under memory pressure.
            if kind == RunKind::Delta || state.owner_count == 0 {
                run.evict_blocks();
            }
        }
        Ok(())
    }

    /// Makes the written runs durable, and then deletes the deltas that they replace. A held copy is left to
    /// the operating system, since its owner's files survive a power loss.
    pub fn synchronize_files(&self) -> io::Result<()> {
        let Some(files) = &self.files else {
            return Ok(());
        };
        let last_run = {
            let state = &mut *self.state.lock();
            let is_due = std::mem::take(&mut state.has_unsynchronized_runs);
            (state.runs[..state.written_count].last().cloned()).filter(|_| is_due)
        };
        let Some(RunRef { kind, end, .. }) = last_run.map(|run| run.reference) else {
            return Ok(());
        };
        let [levels, last] =
            [RunKind::Levels, kind].map(|kind| files.lock().get_file(kind, end.level_count));
        let is_owned = self.state.lock().owner_count > 0;
        if is_owned && end.level_count > 0 {
            levels.synchronize()?;
        }
        let mut files = files.lock();
        let level_count = end.level_count.min(self.get_position().level_count);
        files.remove_deltas(|count| count < level_count);
        drop(files);
        match kind {
            RunKind::Delta if is_owned => last.synchronize(),
            _ => Ok(()),
        }
    }

    /// Keeps the first `run_count` runs, and deletes the files that hold none of them.
    fn truncate_runs(&self, get_run_count: impl FnOnce(&ChainState) -> usize) {
        let files = self.files.as_ref().map(Mutex::lock);
        let state = &mut *self.state.lock();
        state.truncate_runs(get_run_count(state));
        if let Some(mut files) = files {
            let has_deltas = state.runs.len() > state.level_run_count;
            files.remove_deltas(|count| !has_deltas || count != state.get_position().level_count);
            if state.level_run_count == 0 {
                files.levels.remove();
            }
        }
    }

    pub fn remove_deltas(&self) {
        let has_deltas = |state: &ChainState| state.runs.len() > state.level_run_count;
        if has_deltas(&self.state.lock()) {
            self.truncate_runs(|state| state.level_run_count);
        }
    }

    pub fn remove_runs(&self) {
        self.truncate_runs(|_| 0);
    }

    pub(super) fn remove_unwritten_runs(&self) {
        self.truncate_runs(|state| match state.owner_count {
            0 => state.written_count,
            _ => state.runs.len(),
        });
    }

    /// Reads every block, and removes the runs from the first damaged one on.
    pub fn remove_damaged_runs(&self) {
        self.list_runs().iter().for_each(|run| run.evict_blocks());
        let is_damaged =
            |run: &Arc<Run>| (run.iterate_blocks()).any(|(_, block)| block.read_bytes().is_err());
        if let Some(index) = self.list_runs().iter().position(is_damaged) {
            self.truncate_runs(|_| index);
        }
        if self.has_lost_file() {
            self.remove_runs();
        }
    }

    /// Whether a file is too short for the runs that were written to it.
    pub fn has_lost_file(&self) -> bool {
        let Some(mut files) = self.files.as_ref().map(Mutex::lock) else {
            return false;
        };
        let state = self.state.lock();
        let counts = [state.level_run_count, state.runs.len()];
        let last_runs = counts.map(|count| state.runs[..count.min(state.written_count)].last());
        last_runs.into_iter().flatten().any(|run| {
            let RunRef { kind, end, .. } = run.reference;
            files.get_file(kind, end.level_count).measure_size() < run.get_end_offset()
        })
    }
}
