//! The chains that a member owns or holds, and the threads that make them durable.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use super::block::Section;
use super::chain::{Chain, ChainId, RunKind, RunRef};
use super::copied_run::CopiedRun;
use super::directory::{Importance, RunDirectory};
use crate::CountChecksum;
use crate::search::position::Position;

/// A power loss costs the runs of this time.
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Signals {
    has_new_runs: bool,
    is_closed: bool,
}

/// The part of a store that its threads use.
#[derive(Default)]
struct SharedChains {
    chains: Mutex<BTreeMap<ChainId, Arc<Chain>>>,
    signals: Mutex<Signals>,
    signals_changed: Condvar,
}

fn write_chain(chain: &Chain) {
    if let Err(error) = chain.write_runs(Importance::Optional) {
        tracing::debug!("a chain stays in memory: {error}");
        chain.remove_unwritten_runs();
    }
}

impl SharedChains {
    fn list_chains(&self) -> Vec<Arc<Chain>> {
        self.chains.lock().values().cloned().collect()
    }

    /// Iterates over the chains until the store is closed.
    fn iterate_chains(&self) -> impl Iterator<Item = Arc<Chain>> {
        (self.list_chains().into_iter()).take_while(|_| !self.signals.lock().is_closed)
    }

    fn write_chains(&self) {
        let chains = self.iterate_chains().filter(|it| it.has_unwritten_runs());
        chains.for_each(|chain| write_chain(&chain));
    }

    fn run_writer(&self) {
        loop {
            let mut signals = self.signals.lock();
            (self.signals_changed).wait_while(&mut signals, |it| !it.has_new_runs && !it.is_closed);
            if signals.is_closed {
                return;
            }
            signals.has_new_runs = false;
            drop(signals);
            self.write_chains();
        }
    }

    fn run_synchronizer(&self) {
        let is_open = |signals: &mut Signals| !signals.is_closed;
        while (self.signals_changed)
            .wait_while_for(&mut self.signals.lock(), is_open, SYNCHRONIZATION_INTERVAL)
            .timed_out()
        {
            for chain in self.iterate_chains() {
                if let Err(error) = chain.synchronize_files() {
                    tracing::debug!("cannot synchronize a chain: {error}");
                }
            }
        }
    }

    /// Deletes the chains that this member does not own, and that satisfy `is_obsolete`.
    fn remove_held_chains(&self, is_obsolete: impl Fn(&ChainId) -> bool) {
        // A new chain with the same id would have the same files, so the map stays locked.
        self.chains.lock().retain(|id, chain| {
            let is_removed = is_obsolete(id) && chain.state.lock().owner_count == 0;
            if is_removed {
                chain.remove_runs();
            }
            !is_removed
        });
    }
}

type Listener = Box<dyn Fn() + Send + Sync>;

pub struct ChainStore {
    directory: Option<Arc<RunDirectory>>,
    shared: Arc<SharedChains>,
    /// Started by the first run, so that a short search has none.
    threads: Mutex<Vec<JoinHandle<()>>>,
    listener: OnceLock<Listener>,
    /// See [`Hook::WriteSynchronously`](crate::Hook::WriteSynchronously).
    pub is_synchronous: AtomicBool,
}

impl ChainStore {
    pub fn new(directory: Option<Arc<RunDirectory>>) -> Arc<Self> {
        let shared = Arc::<SharedChains>::default();
        if let Some(directory) = &directory {
            let shared = Arc::downgrade(&shared);
            directory.set_reclaimer(Box::new(move || {
                shared
                    .upgrade()
                    .inspect(|it| it.remove_held_chains(|_| true));
            }));
        }
        Arc::new(Self {
            directory,
            shared,
            threads: Mutex::default(),
            listener: OnceLock::new(),
            is_synchronous: AtomicBool::new(false),
        })
    }

    /// Adopts the chains that an earlier process has left, as far as they are intact.
    pub fn load_files(&self) {
        let Some(directory) = &self.directory else {
            return;
        };
        let names = directory.list_file_names();
        for id in BTreeSet::from_iter(names.iter().filter_map(|it| ChainId::parse_file_name(it))) {
            let chain = Arc::new(Chain::load(&id, directory));
            self.shared.chains.lock().insert(id, chain);
        }
    }

    fn find_chain(&self, id: &ChainId) -> Option<Arc<Chain>> {
        self.shared.chains.lock().get(id).cloned()
    }

    /// Calls `use_chain` on the chain `id`, which is created if it is absent, and not removed meanwhile.
    fn open_chain(&self, id: &ChainId, use_chain: impl FnOnce(&Chain)) -> Arc<Chain> {
        let mut chains = self.shared.chains.lock();
        let create_chain = || Arc::new(Chain::new(id, self.directory.as_ref()));
        let chain = chains.entry(id.clone()).or_insert_with(create_chain);
        use_chain(chain);
        Arc::clone(chain)
    }

    /// Takes the ownership of the chain `id`, which is empty if this member has no copy.
    pub fn acquire_chain(self: &Arc<Self>, id: &ChainId) -> OwnedChain {
        let chain = self.open_chain(id, |chain| {
            let state = &mut *chain.state.lock();
            state.owner_count += 1;
            state.generation += 1;
        });
        let store = Arc::clone(self);
        OwnedChain { store, chain }
    }

    /// Lists the owned and the held chains.
    pub fn list_chains(&self) -> Vec<ChainId> {
        self.shared.chains.lock().keys().cloned().collect()
    }

    pub fn list_positions(&self) -> Vec<(ChainId, Position)> {
        let chains = self.shared.chains.lock();
        (chains
            .iter()
            .map(|(id, it)| (id.clone(), it.get_position())))
        .collect()
    }

    /// Returns the rows of the level runs of the chain `id`, from the section that has `first_level` on.
    pub fn count_level_rows(&self, id: &ChainId, first_level: u32) -> u64 {
        let runs = (self.find_chain(id)).map_or_else(Vec::new, |chain| chain.list_runs());
        let level_runs = runs
            .iter()
            .filter(|it| it.reference.kind == RunKind::Levels);
        let sections = level_runs.flat_map(|run| &run.sections);
        (sections.filter(|section| section.levels.end > first_level))
            .map(|section| section.count_rows())
            .sum()
    }

    /// Lists the level runs of the chain `id`, and then its deltas.
    pub fn list_runs(&self, id: &ChainId) -> Vec<RunRef> {
        let runs = (self.find_chain(id)).map_or_else(Vec::new, |chain| chain.list_runs());
        runs.iter().map(|run| run.reference).collect()
    }

    /// Returns at most `max_length` bytes from `offset` of the run with `checksum`. The error is `NotFound` if
    /// the chain no longer has that run.
    pub fn read_run_bytes(
        &self,
        id: &ChainId,
        checksum: u64,
        offset: u64,
        max_length: usize,
    ) -> io::Result<Vec<u8>> {
        let run = self.find_chain(id).and_then(|it| it.find_run(checksum));
        (run.ok_or(io::ErrorKind::NotFound)?).read_bytes(offset, max_length)
    }

    /// Starts to receive `run`. It fails if this member owns the chain, lacks the previous run, or has no
    /// room for optional data.
    pub fn begin_copied_run(&self, id: &ChainId, run: &RunRef) -> io::Result<CopiedRun> {
        self.start_threads();
        let chain = self.open_chain(id, |_| {});
        let copied_run = CopiedRun::begin(Arc::clone(&chain), *run)?;
        // A later removal voids the copy, but an earlier one would leave two chains with the same files.
        match self.find_chain(id) {
            Some(current) if Arc::ptr_eq(&current, &chain) => Ok(copied_run),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// Deletes the chain `id`, unless this member owns it.
    pub fn remove_chain(&self, id: &ChainId) {
        self.remove_chains(|other| other == id);
    }

    /// Deletes the chains that satisfy `is_obsolete`, except those that this member owns.
    pub fn remove_chains(&self, is_obsolete: impl Fn(&ChainId) -> bool) {
        self.shared.remove_held_chains(is_obsolete);
    }

    /// Reads the chains that this member does not own, and removes their runs from the first damaged one on.
    pub fn remove_damaged_copies(&self) {
        let chains = self.shared.iterate_chains();
        let copies = chains.filter(|chain| chain.state.lock().owner_count == 0);
        copies.for_each(|chain| chain.remove_damaged_runs());
    }

    /// `listener` is called after each run that an owner appends. Only the first one is kept.
    pub fn set_listener(&self, listener: Listener) {
        self.listener.get_or_init(|| listener);
    }

    /// Writes all runs for which the disk has room, so that they survive the process.
    pub fn flush(&self) {
        self.shared.write_chains();
    }

    fn start_threads(&self) {
        if self.is_synchronous.load(Relaxed) {
            return;
        }
        let mut threads = self.threads.lock();
        if threads.is_empty() && self.directory.is_some() && !self.shared.signals.lock().is_closed {
            threads.extend(
                [SharedChains::run_writer, SharedChains::run_synchronizer].map(|run| {
                    let shared = Arc::clone(&self.shared);
                    std::thread::spawn(move || run(&shared))
                }),
            );
        }
    }

    /// Stops the threads, so that the directory can be deleted.
    pub fn close(&self) {
        self.shared.signals.lock().is_closed = true;
        self.shared.signals_changed.notify_all();
        for thread in self.threads.lock().drain(..) {
            if let Err(panic) = thread.join() {
                tracing::warn!("a thread that writes chains panicked: {panic:?}");
            }
        }
    }
}

impl Drop for ChainStore {
    fn drop(&mut self) {
        self.close();
    }
}

/// The right to append to a chain. Afterwards the member holds the chain as a copy.
pub struct OwnedChain {
    store: Arc<ChainStore>,
    pub chain: Arc<Chain>,
}

impl OwnedChain {
    /// Does not wait for the disk. `candidate_tally` covers all deltas of the open level, with this run.
    pub fn append_run(
        &self,
        kind: RunKind,
        end: Position,
        sections: Vec<Arc<Section>>,
        candidate_tally: CountChecksum,
    ) {
        self.chain.append_run(kind, end, sections, candidate_tally);
        self.schedule_write();
        self.store.listener.get().inspect(|listener| listener());
    }

    /// Writes all runs again. It does not wait for the disk.
    pub fn rewrite_runs(&self) {
        self.chain.mark_runs_unwritten();
        self.schedule_write();
    }

    fn schedule_write(&self) {
        if self.store.is_synchronous.load(Relaxed) {
            write_chain(&self.chain);
        }
        self.store.start_threads();
        self.store.shared.signals.lock().has_new_runs = true;
        self.store.shared.signals_changed.notify_all();
    }
}

impl Drop for OwnedChain {
    fn drop(&mut self) {
        let state = &mut *self.chain.state.lock();
        state.owner_count -= 1;
        state.runs.iter().for_each(|run| run.evict_blocks());
        if self.store.directory.is_none() && state.owner_count == 0 {
            state.truncate_runs(0);
        }
    }
}

#[cfg(test)]
mod tests;
