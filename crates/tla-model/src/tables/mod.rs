//! Transition tables, which answer most tasks without following their decision trees.
//!
//! A table serves a *group* of subtrees. Its key is the bits of a row that these have ever read, so
//! rows with one key take the same paths. Its value lists what the paths reach. A table that misses
//! too often gets a narrower key, and leaves the nodes that read other bits to *inner* groups. A fork over a set, a
//! condition and a collection are then followed by their parts. Whatever the tables lack is left to [`TaskRunner`].
//!
//! Each group is looked up for a whole batch of rows, so that the cache misses overlap.

mod composites;
mod effects;
mod flags;
mod forks;
mod group;
mod items;
mod keys;
mod learning;
mod narrowing;
mod reads;
mod table;

use std::ops::Range;

use fleetcheck_model::announce_allocation;
use rustc_hash::FxHashSet;

pub use effects::Effects;
pub use items::{Firing, Firings};
pub use table::{Lookups, MaskedTable};

use crate::buffer::reserve_buffer;
use crate::fault::{Fallible, Fault};
use crate::layout::{Halt, RowLayout, list_bits};
use crate::memo::DEFAULT_MISS_WINDOW;
use crate::tasks::TaskRunner;
use items::{GroupId, NO_ITEMS};
use learning::Groups;

/// For fewer rows, the trees of actions are faster than their tables.
const MIN_BATCH_LENGTH: usize = 3;
/// Firings are passed on in runs of at least this many.
const MIN_RUN_LENGTH: usize = 48;

/// Concatenated rows, or pairs of rows.
#[derive(Clone, Copy)]
pub struct RowBatch<'a> {
    pub words: &'a [u64],
    pub stride: usize,
}

impl<'a> RowBatch<'a> {
    #[inline]
    pub fn count_rows(self) -> usize {
        self.words.len() / self.stride
    }

    #[inline]
    pub fn iterate_rows(self) -> std::slice::ChunksExact<'a, u64> {
        self.words.chunks_exact(self.stride)
    }

    /// Returns the bits that are set in any row.
    pub fn unite_rows(self) -> smallvec::SmallVec<[u64; 16]> {
        let unite_column = |word| {
            self.iterate_rows()
                .fold(0, |bits, row: &[u64]| bits | row[word])
        };
        (0..self.stride).map(unite_column).collect()
    }

    #[inline]
    pub fn get_row(self, index: u32) -> &'a [u64] {
        &self.words[index as usize * self.stride..][..self.stride]
    }
}

/// What the tables of one thread share.
pub struct TableContext<'a> {
    pub runner: &'a mut TaskRunner,
    pub layout: &'a RowLayout,
    pub effects: &'a mut Effects,
}

impl TableContext<'_> {
    #[inline]
    pub fn load_inputs(&mut self, row: &[u64]) {
        (self.runner.evaluator.reader.inputs).load_rows(self.layout, row);
    }

    /// Returns 1, unless a test has lowered the limits of the policies.
    #[inline(always)]
    fn get_limit_divisor(&self) -> u64 {
        match self.runner.miss_window {
            DEFAULT_MISS_WINDOW => 1,
            miss_window => DEFAULT_MISS_WINDOW.div_ceil(miss_window),
        }
    }

    /// Precedes the growth of buffers by `bytes`. Fails if the run is stopped, as for want of that memory.
    #[inline]
    pub fn announce_growth(&mut self, bytes: usize) -> Fallible<()> {
        announce_allocation(bytes);
        let evaluator = &mut self.runner.evaluator;
        if bytes > 0 && evaluator.stop.is_cancelled() {
            evaluator.was_stopped = true;
            return Err(Fault::Stopped);
        }
        Ok(())
    }

    /// Adds the firings of `tasks` in `rows` of `batch`, without any table.
    fn run_tasks(
        &mut self,
        tasks: impl Iterator<Item = u32> + Clone,
        batch: RowBatch,
        rows: impl Iterator<Item = u32>,
        firings: &mut Firings,
    ) -> Result<(), Halt> {
        for row in rows {
            self.load_inputs(batch.get_row(row));
            (tasks.clone()).try_for_each(|task| self.run_loaded_task(task, row, firings))?;
        }
        Ok(())
    }

    /// Adds the firings of `task`, after [`Self::load_inputs`] of `row`.
    #[inline(always)]
    pub fn run_loaded_task(
        &mut self,
        task: u32,
        row: u32,
        firings: &mut Firings,
    ) -> Result<(), Halt> {
        let mut steps = std::mem::take(&mut self.effects.steps);
        let result = self
            .runner
            .run_task(task as usize, &mut steps)
            .and_then(|()| {
                self.announce_growth(self.effects.count_missing_bytes(self.layout, steps.len()))
            });
        if let Err(fault) = result {
            steps.clear();
            firings.push(row, self.effects.add_fault(self.layout, task, fault));
        }
        for &step in &steps {
            let step = self.runner.evaluator.reader.recorder.get_step(step);
            firings.push(
                row,
                (self.effects).add_temporary_effect(self.layout, task, step)?,
            );
        }
        self.effects.steps = steps;
        Ok(())
    }
}

/// The tables of some actions, or of a conjunction of predicates.
#[derive(Clone)]
pub struct TaskTables {
    groups: Groups,
    /// The items that the last groups have reached.
    reached: Firings,
    /// A buffer for the lookups of inner groups.
    guesses: Vec<(Firing, u32)>,
    /// The rows in which the tables do not decide the current group.
    undecided_rows: Vec<u32>,
    /// The indexes from 0 on.
    all_rows: Vec<u32>,
    lookups: Lookups,
}

/// What the tasks of some tables are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskKind {
    /// Actions whose firings in one row must be in the order of the tasks.
    OrderedActions,
    Actions,
    Predicates,
}

/// What is known about the rows in which predicates are tested.
#[derive(Clone, Copy)]
pub enum RowOrigin<'a> {
    Unknown,
    /// Later rows may be successors of these.
    Sources,
    /// Each differs from one of the last sources in at most these bits.
    Successors(&'a [u64]),
}

impl TaskTables {
    pub fn new(tasks: Range<usize>, kind: TaskKind) -> Self {
        Self {
            groups: Groups::new(tasks, kind),
            reached: Firings::default(),
            guesses: Vec::new(),
            undecided_rows: Vec::new(),
            all_rows: Vec::new(),
            lookups: Lookups::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.groups.tasks.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.groups.count_bytes()
            + self.reached.count_bytes()
            + size_of_val(&self.guesses[..])
            + self.lookups.count_bytes()
    }

    /// Counts the rows of `batch`. Returns whether it belongs to the warm-up, which uses no tables.
    fn count_warmup_rows(&self, context: &TableContext, batch: RowBatch) -> bool {
        (context.runner).count_warmup_rows(self.groups.tasks.start, batch.count_rows())
    }

    /// Calls `consume` with runs of the firings of all tasks in `batch`. The firings of one task in one
    /// row are adjacent.
    pub fn visit_firings(
        &mut self,
        context: &mut TableContext,
        batch: RowBatch,
        mut consume: impl FnMut(&mut TableContext, &[Firing]) -> Result<(), Halt>,
    ) -> Result<(), Halt> {
        let rows = 0..batch.count_rows() as u32;
        self.reached.truncate(0);
        if self.count_warmup_rows(context, batch) || rows.len() < MIN_BATCH_LENGTH {
            let tasks = self.groups.tasks.clone().map(|task| task as u32);
            context.run_tasks(tasks, batch, rows, &mut self.reached)?;
            return consume(context, self.reached.get_slice());
        }
        self.lookups.begin_batch();
        for group in self.groups.begin_batch(context.runner, batch) {
            let start = self.reached.get_slice().len();
            self.undecided_rows.clear();
            if self.groups[group].is_direct() {
                self.groups.prefetch_values(context, batch);
                self.undecided_rows.extend(rows.clone());
            } else {
                self.follow_group(group, context, batch)?;
            }
            if !self.undecided_rows.is_empty() {
                self.undecided_rows.sort_unstable();
                self.undecided_rows.dedup();
                self.reached.remove_rows(start, &self.undecided_rows);
                (self.groups).report_lookups(group, self.undecided_rows.len(), context.runner);
                let rows = self.undecided_rows.iter().copied();
                context.run_tasks(
                    self.groups[group].list_tasks(),
                    batch,
                    rows,
                    &mut self.reached,
                )?;
            }
            if self.reached.get_slice().len() >= MIN_RUN_LENGTH {
                consume(context, self.reached.get_slice())?;
                self.reached.truncate(0);
            }
        }
        consume(context, self.reached.get_slice())
    }

    /// Overwrites `results` with whether all predicates hold in each row of `batch`. Returns whether
    /// they hold in all.
    pub fn test_predicates(
        &mut self,
        context: &mut TableContext,
        batch: RowBatch,
        origin: RowOrigin,
        results: &mut Vec<Fallible<bool>>,
    ) -> bool {
        results.clear();
        if self.count_warmup_rows(context, batch) {
            results.extend(batch.iterate_rows().map(|row| {
                context.load_inputs(row);
                context.runner.test_predicates(self.groups.tasks.clone())
            }));
            return results.iter().all(|&result| result == Ok(true));
        }
        results.resize(batch.count_rows(), Ok(true));
        let (mut true_tasks, mut exact_rows) = (FxHashSet::default(), FxHashSet::default());
        let mut holds_in_all = true;
        self.lookups.begin_batch();
        for id in self.groups.begin_batch(context.runner, batch) {
            let group = &self.groups[id];
            if let RowOrigin::Successors(changed_bits) = origin
                && group.holds_in_sources
                && group.ignores_bits(changed_bits)
            {
                continue;
            }
            self.reached.truncate(0);
            self.undecided_rows.clear();
            // A reset within the batch clears this, because the new mask lacks what earlier rows have read.
            self.groups[id].holds_in_sources |= matches!(origin, RowOrigin::Sources);
            let has_groups =
                (self.follow_group(id, context, batch)).expect("a predicate has no effects");
            for firing in self.reached.get_slice() {
                let result = &mut results[firing.row as usize];
                (*result, holds_in_all) = (result.map(|_| false), false);
            }
            if let RowOrigin::Sources = origin {
                self.groups[id].holds_in_sources &=
                    holds_in_all && !has_groups && self.undecided_rows.is_empty();
            }
            if self.undecided_rows.is_empty() {
                continue;
            }
            (self.groups).report_lookups(id, self.undecided_rows.len(), context.runner);
            for &row in &self.undecided_rows {
                context.load_inputs(batch.get_row(row));
                let mut tasks = self.groups[id].list_tasks().map(|task| task as usize);
                let is_true = |task| {
                    !true_tasks.insert((row, task))
                        || context.runner.test_predicates(task..task + 1) == Ok(true)
                };
                if !exact_rows.contains(&row) && !tasks.all(is_true) {
                    // The first predicate that is not true decides between false and a fault.
                    results[row as usize] =
                        context.runner.test_predicates(self.groups.tasks.clone());
                    exact_rows.insert(row);
                    holds_in_all = false;
                }
            }
        }
        holds_in_all
    }

    /// Appends to `reached` the effects and refutations of a group, and to `undecided_rows` the rows
    /// that its tables do not decide. Returns whether it has reached an inner group.
    fn follow_group(
        &mut self,
        id: GroupId,
        context: &mut TableContext,
        batch: RowBatch,
    ) -> Result<bool, Halt> {
        let (start, groups) = (self.reached.get_slice().len(), &mut self.groups);
        let row_count = batch.count_rows();
        if row_count == 0 {
            return Ok(false);
        }
        groups.loaded_row = None;
        let mut tags = std::mem::take(&mut groups.tags);
        let (group, lookups) = (&groups[id], &mut self.lookups);
        if let Some(bag) = &group.sized_bag {
            let tags = reserve_buffer(&mut tags, row_count);
            bag.measure_rows(context, batch, lookups.load_columns(batch, row_count), tags);
            self.all_rows
                .extend(self.all_rows.len() as u32..row_count as u32);
            (group.table).guess_tagged_values(batch, &self.all_rows[..row_count], tags, lookups);
        } else {
            group.table.guess_values(batch, row_count, lookups);
        }
        groups.tags = tags;
        let (lookup_count, mut has_groups) = (groups[id].lookup_count, false);
        let values = reserve_buffer(&mut self.lookups.values, row_count.next_multiple_of(32));
        values[row_count..].fill(NO_ITEMS);
        for (block, first_row) in values.as_chunks().0.iter().zip((0..).step_by(32)) {
            for offset in list_bits(select_rows(block)) {
                let (row, value) = (first_row + offset as u32, block[offset]);
                has_groups |= if value != 0 {
                    (groups.item_lists).append_items(value, row, &mut self.reached)
                } else {
                    // Misses are judged by the lookups before them.
                    groups[id].lookup_count = lookup_count + u64::from(row) + 1;
                    let result = groups.find_items(id, context, batch, row, &mut self.reached);
                    record_result(result, row, &mut self.undecided_rows)?
                };
            }
        }
        groups[id].lookup_count = lookup_count + row_count as u64;
        if has_groups {
            let first_count = self.groups.inner_lookup_count;
            while self.follow_inner_groups(start, context, batch)? {}
            let count = self.groups.inner_lookup_count - first_count;
            self.groups.count_inner_lookups(id, count, context, batch);
        }
        Ok(has_groups)
    }

    /// Replaces each group in `reached`, from index `start` on, by its items. Returns whether those
    /// have a group.
    fn follow_inner_groups(
        &mut self,
        start: usize,
        context: &mut TableContext,
        batch: RowBatch,
    ) -> Result<bool, Halt> {
        let (reached, groups) = (&mut self.reached, &mut self.groups);
        let guesses =
            groups.guess_inner_values(&reached.get_slice()[start..], batch, &mut self.guesses);
        reached.truncate(start);
        let mut has_groups = false;
        for &(Firing { row, item }, value) in guesses {
            let Some(id) = item.get_group() else {
                reached.push(row, item);
                continue;
            };
            has_groups |= if value != 0 {
                groups.item_lists.append_items(value, row, reached)
            } else {
                let result = groups.find_items(id, context, batch, row, reached);
                record_result(result, row, &mut self.undecided_rows)?
            };
        }
        Ok(has_groups)
    }
}

/// Returns one bit per value that may have items.
#[inline(always)]
fn select_rows(values: &[u32; 32]) -> u32 {
    let blocks = values.as_chunks::<8>().0.iter().rev();
    blocks.fold(0, |bits, &block| {
        let is_empty = wide::u32x8::from_array(block).simd_eq(wide::u32x8::splat(NO_ITEMS));
        bits << 8 | is_empty.to_bitmask() ^ 0xff
    })
}

/// Makes `row` undecided unless `result` is a success or needs wider rows.
#[inline(always)]
fn record_result(
    result: Result<bool, Halt>,
    row: u32,
    undecided_rows: &mut Vec<u32>,
) -> Result<bool, Halt> {
    match result {
        Ok(_) | Err(Halt::Narrow) => result,
        Err(_) => {
            undecided_rows.push(row);
            Ok(false)
        }
    }
}
