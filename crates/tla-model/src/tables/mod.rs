//! Transition tables, which answer most tasks without following their decision trees.
//!
//! A table serves a *group* of subtrees. Its key is the bits of a row that these have ever read, so
//! rows with one key take the same paths. Its value lists what the paths reach. A fork over a large
//! set, such as the messages in flight, is not part of the key: one group lists its elements, and
//! each element has a group of its own. Whatever the tables lack is left to [`TaskRunner`].
//!
//! Each group is looked up for a whole batch of rows, so that the cache misses overlap.

mod comparability;
mod effects;
mod group;
mod learning;
pub mod planted;
mod table;

use std::ops::Range;

use rustc_hash::FxHashSet;

pub use comparability::Comparability;
pub use effects::Effects;
pub use table::MaskedTable;

use crate::fault::Fallible;
use crate::layout::{Halt, RowLayout};
use crate::tasks::TaskRunner;
use group::{Item, NO_ITEMS};
use learning::{GroupId, Groups};

/// For fewer rows, the trees of actions are faster than their tables.
const MIN_BATCH_LENGTH: usize = 3;

/// One step of a task in one row of a batch, or the fault of the task.
#[derive(Clone, Copy)]
pub struct Firing {
    pub row: u32,
    pub task: u32,
    pub effect: Fallible<u32>,
}

/// Concatenated rows, or pairs of rows.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    pub words: &'a [u64],
    pub stride: usize,
}

impl<'a> Batch<'a> {
    #[inline]
    pub fn count_rows(self) -> usize {
        self.words.len() / self.stride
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
        (self.layout).load_inputs(row, &mut self.runner.evaluator.reader.inputs);
    }

    /// Adds the firings of `tasks` in `rows` of `batch`, without any table.
    fn run_tasks(
        &mut self,
        tasks: impl Iterator<Item = u32> + Clone,
        batch: Batch,
        rows: impl Iterator<Item = u32>,
        firings: &mut Vec<Firing>,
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
        firings: &mut Vec<Firing>,
    ) -> Result<(), Halt> {
        let mut steps = std::mem::take(&mut self.effects.steps);
        if let Err(fault) = self.runner.run_task(task as usize, &mut steps) {
            steps.clear();
            let effect = Err(fault);
            firings.push(Firing { row, task, effect });
        }
        for &step in &steps {
            let recorder = &self.runner.evaluator.reader.recorder;
            let effect = Ok((self.effects).add_temporary_effect(self.layout, recorder, step)?);
            firings.push(Firing { row, task, effect });
        }
        self.effects.steps = steps;
        Ok(())
    }
}

/// The tables of some actions, or of a conjunction of predicates.
#[derive(Clone)]
pub struct TaskTables {
    groups: Groups,
    /// The items that the current group reaches, each with its row, and a buffer for the next ones.
    reached: [Vec<(u32, Item)>; 2],
    /// The rows in which the tables do not decide the current group.
    undecided_rows: Vec<u32>,
    values: Vec<u32>,
    keys: Vec<u64>,
    /// The rows of all batches so far.
    row_count: u64,
}

/// What the tasks of some tables are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskKind {
    /// Actions whose firings in one row must be in the order of the tasks.
    OrderedActions,
    Actions,
    Predicates,
}

impl TaskTables {
    pub fn new(tasks: Range<usize>, kind: TaskKind) -> Self {
        Self {
            groups: Groups::new(tasks, kind),
            reached: Default::default(),
            undecided_rows: Vec::new(),
            values: Vec::new(),
            keys: Vec::new(),
            row_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.groups.tasks.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.groups.count_bytes()
    }

    /// Counts the rows of `batch`. Returns whether it belongs to the warm-up, which uses no tables.
    fn count_warmup_rows(&mut self, context: &TableContext, batch: Batch) -> bool {
        self.row_count += batch.count_rows() as u64;
        self.row_count < context.runner.warmup_row_count
    }

    /// Adds the firings of all tasks in `batch` to `firings`.
    pub fn collect_firings(
        &mut self,
        context: &mut TableContext,
        batch: Batch,
        firings: &mut Vec<Firing>,
    ) -> Result<(), Halt> {
        let rows = 0..batch.count_rows() as u32;
        if self.count_warmup_rows(context, batch) || rows.len() < MIN_BATCH_LENGTH {
            let tasks = self.groups.tasks.clone().map(|task| task as u32);
            return context.run_tasks(tasks, batch, rows, firings);
        }
        for group in self.groups.begin_batch(context.runner, batch) {
            if self.groups[group].is_direct {
                context.run_tasks(
                    self.groups[group].list_tasks(),
                    batch,
                    rows.clone(),
                    firings,
                )?;
                continue;
            }
            self.follow_group(group, context, batch)?;
            for &(row, item) in &self.reached[0] {
                match item {
                    Item::Effect(task, effect) => firings.push(Firing {
                        row,
                        task,
                        effect: Ok(effect),
                    }),
                    _ => self.undecided_rows.push(row),
                }
            }
            if self.undecided_rows.is_empty() {
                continue;
            }
            self.undecided_rows.sort_unstable();
            self.undecided_rows.dedup();
            let count = self.reached[0]
                .iter()
                .filter(|it| matches!(it.1, Item::Effect(..)))
                .count();
            let is_undecided =
                |firing: &mut Firing| self.undecided_rows.binary_search(&firing.row).is_ok();
            firings
                .extract_if(firings.len() - count.., is_undecided)
                .for_each(drop);
            (self.groups).report_lookups(group, self.undecided_rows.len(), context.runner);
            let rows = self.undecided_rows.iter().copied();
            context.run_tasks(self.groups[group].list_tasks(), batch, rows, firings)?;
        }
        Ok(())
    }

    /// Overwrites `results` with whether all predicates hold in each row of `batch`.
    pub fn test_predicates(
        &mut self,
        context: &mut TableContext,
        batch: Batch,
        results: &mut Vec<Fallible<bool>>,
    ) {
        results.clear();
        if self.count_warmup_rows(context, batch) {
            return results.extend((0..batch.count_rows() as u32).map(|row| {
                context.load_inputs(batch.get_row(row));
                context.runner.test_predicates(self.groups.tasks.clone())
            }));
        }
        results.resize(batch.count_rows(), Ok(true));
        let (mut true_tasks, mut exact_rows) = (FxHashSet::default(), FxHashSet::default());
        for group in self.groups.begin_batch(context.runner, batch) {
            (self.follow_group(group, context, batch)).expect("a predicate has no effects");
            for &(row, _) in &self.reached[0] {
                results[row as usize] = results[row as usize].map(|_| false);
            }
            if self.undecided_rows.is_empty() {
                continue;
            }
            (self.groups).report_lookups(group, self.undecided_rows.len(), context.runner);
            for &row in &self.undecided_rows {
                context.load_inputs(batch.get_row(row));
                let mut tasks = self.groups[group]
                    .roots
                    .iter()
                    .map(|root| root.task as usize);
                let is_true = |task| {
                    !true_tasks.insert((row, task))
                        || context.runner.test_predicates(task..task + 1) == Ok(true)
                };
                if !exact_rows.contains(&row) && !tasks.all(is_true) {
                    // The first predicate that is not true decides between false and a fault.
                    results[row as usize] =
                        context.runner.test_predicates(self.groups.tasks.clone());
                    exact_rows.insert(row);
                }
            }
        }
    }

    /// Overwrites `undecided_rows`, and the first of `reached` with effects and refutations.
    fn follow_group(
        &mut self,
        id: GroupId,
        context: &mut TableContext,
        batch: Batch,
    ) -> Result<(), Halt> {
        let ([reached, previous], groups) = (&mut self.reached, &mut self.groups);
        reached.clear();
        self.undecided_rows.clear();
        groups[id]
            .table
            .guess_values(batch, &mut self.values, &mut self.keys);
        // Most rows have no items. Their lookups count evenly, because misses are judged by them.
        let (mut count, mut next_row) = (0, 0);
        previous.resize(self.values.len(), (0, Item::End));
        for (&value, row) in self.values.iter().zip(0..) {
            previous[count].0 = row;
            count += usize::from(value != NO_ITEMS);
        }
        let mut has_groups = false;
        for &(row, _) in &previous[..count] {
            groups[id].lookup_count +=
                u64::from(row + 1 - std::mem::replace(&mut next_row, row + 1));
            let result = match self.values[row as usize] {
                0 => groups.find_items(id, context, batch, row, reached),
                value => Ok(groups.append_items(value, row, reached)),
            };
            has_groups |= record_result(result, row, &mut self.undecided_rows)?;
        }
        groups[id].lookup_count += self.values.len() as u64 - u64::from(next_row);
        while std::mem::take(&mut has_groups) {
            std::mem::swap(reached, previous);
            reached.clear();
            self.values.clear();
            self.values
                .extend(previous.iter().map(|&(row, item)| match item {
                    Item::Group(id) => groups[id].table.guess_value(0, batch.get_row(row)),
                    _ => 0,
                }));
            for (&(row, item), &value) in previous.iter().zip(&self.values) {
                let Item::Group(id) = item else {
                    reached.push((row, item));
                    continue;
                };
                groups[id].lookup_count += 1;
                let result = match value {
                    0 => groups.find_items(id, context, batch, row, reached),
                    value => Ok(groups.append_items(value, row, reached)),
                };
                has_groups |= record_result(result, row, &mut self.undecided_rows)?;
            }
        }
        Ok(())
    }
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
