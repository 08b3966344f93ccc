//! A shard's states: its visited set and its history, each in memory or on disk.

use std::io;
use std::sync::Arc;

use super::history::{BlockHeader, History};
use super::memory::{MemoryBudget, Pressure, describe_spill_error};
use super::record_file::RecordFile;
use super::{Frontier, GroupTable};
use crate::space::{LeafTable, Space};
use crate::{EngineError, Tally};

/// The visited set always holds exactly the states of the history.
pub struct Shard {
    /// `None` while spilled.
    table: Option<GroupTable>,
    pub history: History,
    space: Arc<Space>,
    spill_file: Option<RecordFile>,
    /// The spill file holds the current table.
    is_spill_current: bool,
    budget: Arc<MemoryBudget>,
    accounted_bytes: usize,
}

impl Shard {
    pub fn new(
        space: Arc<Space>,
        budget: Arc<MemoryBudget>,
        segment: Option<RecordFile>,
        spill_file: Option<RecordFile>,
    ) -> Self {
        Self {
            table: Some(GroupTable::new(space.word_count)),
            history: History::new(segment),
            space,
            spill_file,
            is_spill_current: false,
            budget,
            accounted_bytes: 0,
        }
    }

    /// Returns the visited set, which is read back first if it was spilled, and the history.
    pub fn load_table(&mut self) -> io::Result<(&GroupTable, &History)> {
        if let Some(file) = self.spill_file.as_ref().filter(|_| self.table.is_none()) {
            let offset = &mut 0;
            self.table = Some(GroupTable::from_arrays(
                self.space.word_count,
                file.read_record(offset)?,
                file.read_record(offset)?,
                file.read_record(offset)?,
            ));
        }
        let table = self.table.as_ref().expect("a spilled table has a file");
        Ok((table, &self.history))
    }

    /// Adds a level. `insert` adds its states to the table, and returns their tally with the
    /// same states in `frontier`.
    pub fn add_level(
        &mut self,
        level: u32,
        frontier: &mut Frontier,
        insert: impl FnOnce(&mut GroupTable, &mut Frontier) -> Tally,
    ) -> io::Result<()> {
        let table = self.load_table_mut()?;
        let tally = insert(table, frontier);
        let header = BlockHeader {
            level,
            group_count: table.get_group_count(),
            tally,
        };
        if !frontier.entries.is_empty() {
            self.history.push_block(header, frontier.pack());
        }
        Ok(())
    }

    fn load_table_mut(&mut self) -> io::Result<&mut GroupTable> {
        self.load_table()?;
        self.is_spill_current = false;
        Ok(self.table.as_mut().expect("the table was just loaded"))
    }

    /// Removes the levels from `level_count` on.
    pub fn roll_back(&mut self, level_count: u32) -> io::Result<()> {
        let format = self.space.format;
        let mut frontier = Frontier::default();
        let get_last = |history: &History| history.iterate_headers().next_back();
        while let Some(last) = get_last(&self.history).filter(|last| last.level >= level_count) {
            self.history.read_level(last.level, &mut frontier)?;
            self.history.pop_block();
            let group_count = get_last(&self.history).map_or(0, |header| header.group_count);
            let table = self.load_table_mut()?;
            for (group, entries) in frontier.iterate_groups() {
                table.remove_entries(group, entries, format);
            }
            table.truncate_groups(group_count);
        }
        Ok(())
    }

    /// Computes the tally of the visited set.
    pub fn scan_table(&mut self, leaves: &mut LeafTable) -> io::Result<Tally> {
        let space = Arc::clone(&self.space);
        let (table, _) = self.load_table()?;
        let mut tally = Tally::default();
        for group in 0..table.get_group_count() {
            table.prefetch_leaves((group + 2).min(table.get_group_count() - 1));
            let prehash = space.hasher.compute_prehash(table.get_core(group));
            table.for_each_leaf(group, |leaf| {
                tally.add_state(prehash.wrapping_add(leaves.get_leaf(leaf).prehash));
            });
        }
        Ok(tally)
    }

    /// Loads the levels below `level_count` from the segment, as far as they are readable, and
    /// returns how many levels the shard then holds. `state_count` is their expected size.
    ///
    /// A segment can be older or newer than the leaf dictionary, so the loaded states themselves
    /// are checked against the checksums in their headers.
    pub fn restore(
        &mut self,
        level_count: u32,
        state_count: u64,
        leaves: &mut LeafTable,
    ) -> io::Result<u32> {
        let space = Arc::clone(&self.space);
        let leaf_count = space.dictionary.read().len() as u32;
        let mut frontier = Frontier::default();
        let mut restored_count = 0;
        while self.history.get_total().count < state_count {
            let Ok((header, cores)) = self.history.load_block() else {
                break;
            };
            self.history.read_level(header.level, &mut frontier)?;
            let table = self.load_table_mut()?;
            table.append_cores(&cores, &space.hasher);
            let mut leaf_ids = frontier
                .entries
                .iter()
                .map(|&entry| space.format.get_leaf(entry));
            if !(restored_count..level_count).contains(&header.level)
                || table.get_group_count() != header.group_count
                || leaf_ids.any(|leaf| leaf >= leaf_count)
            {
                return Err(io::Error::other(
                    "the segment does not match the checkpoint",
                ));
            }
            for (group, entries) in frontier.iterate_groups() {
                table.insert_entries(group, &mut entries.to_vec(), space.format);
            }
            restored_count = header.level + 1;
        }
        let total = self.history.get_total();
        if self.scan_table(leaves)? != total || total.count > state_count {
            return Err(io::Error::other(
                "the segment's states do not match their checksums",
            ));
        }
        Ok(if total.count == state_count {
            level_count
        } else {
            restored_count
        })
    }

    pub fn save_history(&mut self) -> io::Result<()> {
        // A table is spilled only after its history is saved.
        (self.table.as_ref()).map_or(Ok(()), |table| self.history.save_blocks(table))
    }

    /// Accounts for the shard's memory, and moves to disk what the budget has no room for.
    pub fn relieve_pressure(&mut self) -> Result<(), EngineError> {
        self.account_memory();
        let pressure = self.budget.get_pressure()?;
        if pressure >= Pressure::History {
            self.save_history().map_err(describe_spill_error)?;
            self.history.evict_blocks();
            self.account_memory();
        }
        if pressure >= Pressure::Tables && self.budget.get_pressure()? >= Pressure::Tables {
            self.spill_table().map_err(describe_spill_error)?;
            self.account_memory();
        }
        Ok(())
    }

    fn spill_table(&mut self) -> io::Result<()> {
        let (Some(table), Some(file)) = (&self.table, &mut self.spill_file) else {
            return Ok(());
        };
        if !self.is_spill_current {
            let (index, records, arena) = table.get_arrays();
            file.length = 0;
            file.append_record(index)?;
            file.append_record(records)?;
            file.append_record(arena)?;
        }
        self.is_spill_current = true;
        self.table = None;
        Ok(())
    }

    fn account_memory(&mut self) {
        let table_bytes = self.table.as_ref().map_or(0, GroupTable::get_byte_count);
        let bytes = table_bytes + self.history.get_byte_count();
        self.budget.update_usage(&mut self.accounted_bytes, bytes);
    }

    /// Empties the shard and deletes its files.
    pub fn clear(&mut self) {
        let mut segment = self.history.segment.take();
        segment
            .iter_mut()
            .chain(&mut self.spill_file)
            .for_each(RecordFile::remove);
        self.history = History::new(segment);
        self.table = Some(GroupTable::new(self.space.word_count));
        self.is_spill_current = false;
        self.account_memory();
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        self.budget.update_usage(&mut self.accounted_bytes, 0);
    }
}
