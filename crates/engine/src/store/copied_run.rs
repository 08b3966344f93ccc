//! A run that arrives from the owner of its chain.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::MutexGuard;

use super::block::BlockFile;
use super::chain::{Chain, ChainFiles, RunRef};
use super::directory::Importance;
use super::run::Run;

/// Its bytes go to the end of the chain's file. They are part of the chain only after [`Self::finish`].
pub struct CopiedRun {
    chain: Arc<Chain>,
    reference: RunRef,
    /// Of the chain at the start. Any change to the chain voids the copy.
    generation: u64,
    file: Arc<BlockFile>,
    offset: u64,
    received_count: u64,
}

fn describe_refusal(reference: &RunRef, reason: &str) -> io::Error {
    io::Error::other(format!("cannot copy {reference:?}: {reason}"))
}

impl CopiedRun {
    /// Removes the runs of `chain` that `reference` contradicts.
    pub(super) fn begin(chain: Arc<Chain>, reference: RunRef) -> io::Result<Self> {
        chain.write_runs(Importance::Optional)?;
        let files = chain.files.as_ref();
        let mut files = (files.ok_or_else(|| describe_refusal(&reference, "no directory"))?).lock();
        let mut state = chain.state.lock();
        if state.owner_count > 0 || state.written_count < state.runs.len() {
            return Err(describe_refusal(&reference, "this member owns the chain"));
        }
        state.truncate_after(reference.previous, reference.kind);
        if !state.accepts_run(&reference) {
            return Err(describe_refusal(&reference, "it follows no held run"));
        }
        state.generation += 1;
        let (generation, (_, offset)) = (state.generation, state.locate_next_run(reference.kind));
        drop(state);
        let file = files.get_file(reference.kind, reference.end.level_count);
        let size = offset.saturating_add(reference.byte_count);
        file.reserve_space(size, Importance::Optional)?;
        drop(files);
        Ok(Self {
            chain,
            reference,
            generation,
            file,
            offset,
            received_count: 0,
        })
    }

    fn check_generation(&self, generation: u64) -> io::Result<()> {
        match generation == self.generation {
            true => Ok(()),
            false => Err(describe_refusal(&self.reference, "the chain has changed")),
        }
    }

    fn lock_files(&self) -> MutexGuard<'_, ChainFiles> {
        let files = self.chain.files.as_ref();
        files.expect("a copy has a directory").lock()
    }

    /// Writes the next `bytes` of the run.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let start = self.received_count;
        self.received_count += bytes.len() as u64;
        if self.received_count > self.reference.byte_count {
            return Err(describe_refusal(&self.reference, "too many bytes"));
        }
        let _files = self.lock_files();
        self.check_generation(self.chain.state.lock().generation)?;
        (self.file.open_writer()?).write_all_at(bytes, self.offset + start)
    }

    /// Verifies the checksums of the run, and appends it to the chain.
    pub fn finish(self) -> io::Result<()> {
        let run = Run::read(&self.file, self.offset, self.chain.seed)?;
        if run.reference != self.reference {
            return Err(describe_refusal(&self.reference, "its header differs"));
        }
        let _files = self.lock_files();
        let mut state = self.chain.state.lock();
        self.check_generation(state.generation)?;
        state.push_written_run(run);
        Ok(())
    }
}
