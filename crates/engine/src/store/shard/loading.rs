//! Inserts the closed levels of a cold shard into a new visited set, in steps that fit the time for which a member waits.

use std::sync::Arc;

use super::Shard;
use crate::error::RoundResult;
use crate::space::StateSpace;
use crate::store::block::Block;
use crate::store::encoding::decode_entries;
use crate::{CountChecksum, Hook};

/// A step inserts blocks until they have this many rows. The next round may wait for it.
const STEP_ROW_COUNT: u64 = 1 << 15;

/// The shard stays cold, with its own table for the candidates, until this one is complete.
pub(super) struct Loader<S: StateSpace> {
    pub table: S::Table,
    /// The states of the history when the loader was created.
    total: CountChecksum,
    /// The states that were new to `table`.
    inserted: CountChecksum,
    remaining_blocks: std::vec::IntoIter<Arc<Block>>,
    /// Of the last block. A new buffer for each would cost page faults.
    entries: Vec<u64>,
}

/// Returns the states of `block` that were new to `table`. `entries` is a buffer.
pub(super) fn insert_closed_block<S: StateSpace>(
    (space, context): (&S, &mut S::Context),
    table: &mut S::Table,
    block: &Block,
    entries: &mut Vec<u64>,
) -> RoundResult<CountChecksum> {
    space.get_compiled().check_abort()?;
    decode_entries((space, context), block, false, entries)?;
    space.insert_closed_entries(context, table, entries)
}

impl<S: StateSpace> Shard<S> {
    /// All levels must be encoded.
    fn create_loader(&self) -> Loader<S> {
        let sections = self.summaries.list_sections(&self.history);
        let blocks = sections.iter().flat_map(|it| it.iterate_row_blocks());
        let entry_count = self.history.get_entry_count() + self.count_candidates();
        let mut remaining_blocks = Vec::from_iter(blocks.cloned()).into_iter();
        if (self.space.get_compiled().problem.hooks).contains(Hook::SkipLoadedBlock) {
            remaining_blocks.next_back();
        }
        Loader {
            table: self.space.create_table_with_capacity(entry_count as usize),
            total: self.history.get_total(),
            inserted: CountChecksum::default(),
            remaining_blocks,
            entries: Vec::new(),
        }
    }

    /// Removes the loader, and returns it unless the closed levels have changed.
    pub(super) fn take_loader(&mut self) -> Option<Loader<S>> {
        (self.loader.take()).filter(|loader| loader.total == self.history.get_total())
    }

    /// Inserts the next block, and returns its rows. After an abort the loader is unchanged, and after another error removed.
    fn load_block(&mut self, context: &mut S::Context) -> RoundResult<Option<u64>> {
        self.space.get_compiled().check_abort()?;
        let mut loader = self.loader.take().expect("the caller has created it");
        let block = loader.remaining_blocks.next();
        if let Some(block) = &block {
            loader.inserted += insert_closed_block(
                (&*self.space, context),
                &mut loader.table,
                block,
                &mut loader.entries,
            )?;
        }
        self.loader = Some(loader);
        self.account_memory();
        Ok(block.map(|block| block.get_row_count() as u64))
    }

    /// Makes the table of `loader`, or of a new one, that of the shard. Returns the states that were new to it.
    pub(super) fn finish_loading(
        &mut self,
        context: &mut S::Context,
        loader: Option<Loader<S>>,
    ) -> RoundResult<CountChecksum> {
        self.loader = Some(loader.unwrap_or_else(|| self.create_loader()));
        while self.load_block(context)?.is_some() {}
        let loader = self.loader.take().expect("no block has failed");
        self.table = loader.table;
        Ok(loader.inserted)
    }

    /// Does a short part of [`Self::warm_if_profitable`]. Returns the number of entries that it has inserted.
    pub fn continue_warming(&mut self, context: &mut S::Context) -> RoundResult<u64> {
        if !self.should_warm() {
            return Ok(0);
        }
        if self.uses_archive() {
            self.warm_table(context)?;
            return Ok(self.history.get_entry_count());
        }
        self.encode_levels(context, self.level_count)?;
        self.loader = Some(self.take_loader().unwrap_or_else(|| self.create_loader()));
        let space = Arc::clone(&self.space);
        let hooks = &space.get_compiled().problem.hooks;
        let step_row_count = match hooks.contains(Hook::RandomPieces) {
            true => 1,
            false => STEP_ROW_COUNT,
        };
        let mut row_count = 0;
        while row_count < step_row_count {
            match self.load_block(context)? {
                Some(count) => row_count += count,
                None => return self.warm_table(context).map(|()| row_count),
            }
        }
        if let Some(loader) = &mut self.loader
            && hooks.contains(Hook::ForgetLoadedStates)
        {
            loader.table = space.create_table();
        }
        Ok(row_count)
    }
}
