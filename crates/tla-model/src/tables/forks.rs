//! Follows a fork over a set or a bag with flags, element by element.
//!
//! Most branches end after the same few reads, such as the term of the receiver of a message. A *filter* maps those bits
//! to the flags whose branches do not end there, so a row visits only the elements that may matter.

use fleetcheck_model::iterate_bits;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::flags::{FlagReader, FlagWord, OtherElement};
use super::group::Site;
use super::items::Item;
use super::learning::Groups;
use super::narrowing::{RowSampler, select_allowed_bits};
use super::reads::ReadTracer;
use super::{MaskedTable, RowBatch, TableContext};
use crate::layout::Halt;
use crate::memo::{CellContent, Stop};
use crate::planted::PlantedFault;
use crate::value::Value;

/// In place of the item of a flag that has not been needed yet.
const UNRESOLVED: Item = Item(u32::MAX);
/// The sample for a filter has one row per this many items that the fork has returned.
const ITEMS_PER_SAMPLED_ROW: u64 = 256;
/// The filter has at most this many entries per row of its sample.
const ENTRIES_PER_SAMPLED_ROW: usize = 8;
const MAX_OTHER_COUNT: usize = 1 << 16;

/// The flags of one word under one key of the filter.
#[derive(Clone, Copy)]
struct Candidates {
    /// Their branches may lead to something.
    mask: u64,
    /// Those of `mask` whose branches have not been followed with this key.
    untested_mask: u64,
}

#[derive(Clone)]
pub struct FlagFork {
    node: usize,
    site: Site,
    /// Its words lose the flags whose cell is empty.
    flags: FlagReader,
    /// By flag.
    items: Vec<Item>,
    /// By the index of some candidates, and an element of the remainder with its count: the number of flags before it, and
    /// its item, unless that leads to nothing.
    others: FxHashMap<(u32, Value, Value), Option<(u32, Item)>>,
    /// Those of the current row that remain, in descending order.
    other_items: Vec<(u32, Item)>,
    filter_bits: Vec<u64>,
    /// Each value is an index into `candidates`.
    filter: MaskedTable,
    max_entry_count: usize,
    /// Per entry of `filter`, one per word of `flags`. The first ones are for the keys that have no entry.
    candidates: Vec<Candidates>,
    /// Its work is the items that the fork has returned.
    sampler: RowSampler,
}

impl FlagFork {
    pub fn new(node: usize, site: Site, flags: FlagReader) -> Self {
        assert!(
            flags.words.len() <= 64,
            "a set or a bag has at most 2,048 flags"
        );
        let mut fork = Self {
            node,
            site,
            items: vec![UNRESOLVED; flags.flag_count],
            flags,
            others: FxHashMap::default(),
            other_items: Vec::new(),
            filter_bits: Vec::new(),
            filter: MaskedTable::default(),
            max_entry_count: 0,
            candidates: Vec::new(),
            sampler: RowSampler::default(),
        };
        fork.add_candidates();
        fork
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>()
            + self.flags.count_bytes()
            + size_of_val(&self.items[..])
            + 32 * self.others.capacity()
            + self.filter.count_bytes()
            + size_of_val(&self.candidates[..])
            + self.sampler.count_bytes()
    }

    /// Returns the index of the new candidates.
    fn add_candidates(&mut self) -> usize {
        let masks = self.flags.words.iter().map(|it| it.mask);
        (self.candidates).extend(masks.map(|mask| Candidates {
            mask,
            untested_mask: mask,
        }));
        self.candidates.len() - self.flags.words.len()
    }

    /// Returns the index of the candidates of `row`.
    #[inline(always)]
    fn find_candidates(&mut self, row: &[u64]) -> usize {
        if self.max_entry_count == 0 {
            return 0;
        }
        if let start @ 1.. = self.filter.guess_value(row) {
            return start as usize;
        }
        match self.filter.find_value(0, row) {
            0 if self.filter.count_entries() < self.max_entry_count => {
                let start = self.add_candidates();
                self.filter.insert_value(0, row, start as u32);
                start
            }
            start => start as usize,
        }
    }

    fn count_flags_before(&self, context: &TableContext, element: Value) -> u32 {
        let inputs = &context.runner.evaluator.reader.inputs;
        let is_merged = !PlantedFault::UnmergedOther.is_planted();
        let (mut start, mut end) = (0, self.flags.flag_count * usize::from(is_merged));
        while start < end {
            let middle = start.midpoint(end);
            let flagged = inputs.get_flagged_element(self.flags.shape, middle);
            match inputs.codec.store.compare_values(flagged, element).is_lt() {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        start as u32
    }

    /// Chooses the bits of the filter for the rows of `sample`.
    #[cold]
    fn replace_filter(&mut self, context: &mut TableContext, sample: RowBatch) {
        let (forest, inputs) = (
            context.runner.get_forest(),
            &context.runner.evaluator.reader.inputs,
        );
        let mut branches = Vec::new();
        for (row, index) in sample.iterate_rows().zip(0..) {
            for word in &self.flags.words {
                let flags = iterate_bits(row[word.word] & word.mask)
                    .map(|bit| bit.wrapping_add_signed(word.offset));
                branches.extend(
                    flags.map(|flag| (index, forest.get_flag_cell(self.node, flag, inputs))),
                );
            }
            let others = self.flags.list_remainder(context, row);
            let cells = others
                .filter_map(|(element, count)| forest.find_element_cell(self.node, element, count));
            branches.extend(cells.map(|cell| (index, cell)));
        }
        let filter_bits = select_allowed_bits(context, branches, sample, None);
        let is_empty = filter_bits.iter().all(|&it| it == 0);
        self.max_entry_count =
            usize::from(!is_empty) * ENTRIES_PER_SAMPLED_ROW * sample.count_rows();
        if filter_bits != self.filter_bits {
            (self.filter, self.filter_bits) = (MaskedTable::new(&filter_bits), filter_bits);
            self.candidates.truncate(self.flags.words.len());
            self.others.clear();
        }
    }
}

impl Groups {
    /// Calls `add_item` on the items of the elements of `fork` in one row of `batch`, in ascending order.
    #[inline(always)]
    pub fn visit_fork_items(
        &mut self,
        fork: &mut FlagFork,
        context: &mut TableContext,
        (batch, row): (RowBatch, u32),
        mut add_item: impl FnMut(&mut Self, Item),
    ) -> Result<(), Halt> {
        let words = batch.get_row(row);
        let [has_rare_counts, has_remainder] = fork
            .flags
            .scalar_bits
            .map(|(word, bits)| words[word] & bits != 0);
        if has_rare_counts {
            let start = self.stack.len();
            self.push_element_items(fork.site, fork.node, context, (batch, row))?;
            (self.stack.split_off(start).into_iter()).for_each(|item| add_item(self, item));
            return Ok(());
        }
        let (start, word_count) = (fork.find_candidates(words), fork.flags.words.len());
        fork.other_items.clear();
        if has_remainder && !PlantedFault::SkippedRemainder.is_planted() {
            self.list_other_items(fork, context, start, (batch, row))?;
        }
        let (mut used_words, mut untested_bits) = (0_u64, 0);
        for (word, candidates) in fork
            .flags
            .words
            .iter()
            .zip(&fork.candidates[start..start + word_count])
            .rev()
        {
            used_words = used_words << 1 | u64::from(words[word.word] & candidates.mask != 0);
            untested_bits |= words[word.word] & candidates.untested_mask;
        }
        if untested_bits != 0 {
            self.load_row(context, batch, row);
            self.test_flags(fork, context, start, words)?;
        }
        let mut item_count = fork.other_items.len() as u64;
        while used_words != 0 {
            let index = used_words.trailing_zeros() as usize;
            used_words &= used_words - 1;
            let word = fork.flags.words[index];
            let mut bits = words[word.word] & fork.candidates[start + index].mask;
            while bits != 0 {
                let flag = (bits.trailing_zeros() as usize).wrapping_add_signed(word.offset);
                bits &= bits - 1;
                while let Some((_, item)) = fork.other_items.pop_if(|it| it.0 as usize <= flag) {
                    add_item(self, item);
                }
                add_item(self, fork.items[flag]);
                item_count += 1;
            }
        }
        while let Some((_, item)) = fork.other_items.pop() {
            add_item(self, item);
        }
        if let Some(sample) = fork.sampler.offer_row(
            words,
            item_count * context.get_limit_divisor(),
            ITEMS_PER_SAMPLED_ROW,
        ) {
            self.loaded_row = None;
            fork.replace_filter(
                context,
                RowBatch {
                    words: &sample,
                    ..batch
                },
            );
        }
        Ok(())
    }

    /// Follows the untested flags of `fork` that are set in the loaded `row`, whose candidates begin at `start`. Those
    /// that remain then have an item.
    #[inline(never)]
    fn test_flags(
        &mut self,
        fork: &mut FlagFork,
        context: &mut TableContext,
        start: usize,
        row: &[u64],
    ) -> Result<(), Halt> {
        let list_bits = |(index, word): (usize, &FlagWord)| {
            iterate_bits(row[word.word] & fork.candidates[start + index].untested_mask)
                .map(move |bit| (index, bit))
        };
        let bits =
            SmallVec::<[_; 16]>::from_iter(fork.flags.words.iter().enumerate().flat_map(list_bits));
        for (index, bit) in bits {
            let flag = bit.wrapping_add_signed(fork.flags.words[index].offset);
            let (forest, inputs) = (
                context.runner.get_forest(),
                &context.runner.evaluator.reader.inputs,
            );
            let cell = forest.get_flag_cell(fork.node, flag, inputs);
            if let CellContent::Empty = forest.get_content(cell) {
                fork.flags.words[index].mask &= !(1 << bit);
            }
            let result = self.test_branch(fork, context, start, cell);
            let is_empty = result == Ok(true);
            if !is_empty && fork.items[flag] == UNRESOLVED {
                let item = self.resolve_branch(fork.site, cell, context)?;
                fork.items[flag] = item.expect("the cell is not empty");
            }
            let candidates = &mut fork.candidates[start + index];
            candidates.untested_mask &= !(u64::from(result != Err(Stop::Unknown)) << bit);
            candidates.mask &= !(u64::from(is_empty) << bit);
        }
        Ok(())
    }

    /// Returns whether the branch of `fork` in `cell` leads to nothing in the loaded row, and in all others whose candidates
    /// begin at `start`.
    fn test_branch(
        &mut self,
        fork: &FlagFork,
        context: &mut TableContext,
        start: usize,
        cell: usize,
    ) -> Result<bool, Stop> {
        let (runner, steps) = (&mut *context.runner, &mut context.effects.steps);
        let reader = &mut runner.evaluator.reader;
        let (forest, inputs) = (&mut reader.recorder.forest, &reader.inputs);
        match forest.get_content(cell) {
            CellContent::Empty => Ok(true),
            CellContent::Stop(stop) => Err(stop),
            CellContent::Subtree if start > 0 => {
                self.reads.clear();
                let mut tracer =
                    ReadTracer::new(context.layout, &mut runner.comparability, &mut self.reads);
                let is_faulty = PlantedFault::UnfilteredRead.is_planted();
                tracer.allowed_bits = (!is_faulty).then_some(&fork.filter_bits);
                steps.clear();
                forest.trace_cell::<_, true>(cell, inputs, steps, &mut tracer)?;
                Ok(steps.is_empty())
            }
            _ => Ok(false),
        }
    }

    /// Fills `other_items` of `fork` for one row of `batch`, whose candidates begin at `start`.
    #[inline(never)]
    fn list_other_items(
        &mut self,
        fork: &mut FlagFork,
        context: &mut TableContext,
        start: usize,
        (batch, row): (RowBatch, u32),
    ) -> Result<(), Halt> {
        let create_key = |(element, count): OtherElement| {
            let count = count.filter(|_| !PlantedFault::IgnoredCount.is_planted());
            (start as u32, element, count.map_or(Value::NONE, |it| it.1))
        };
        let mut others = fork.flags.list_remainder(context, batch.get_row(row)).rev();
        if others.all(|it| {
            fork.others
                .get(&create_key(it))
                .map(|&entry| fork.other_items.extend(entry))
                .is_some()
        }) {
            return Ok(());
        }
        drop(others);
        if fork.others.len() > MAX_OTHER_COUNT {
            fork.others.clear();
        }
        fork.other_items.clear();
        self.load_row(context, batch, row);
        let others = SmallVec::<[_; 8]>::from_iter(
            fork.flags.list_remainder(context, batch.get_row(row)).rev(),
        );
        for (element, count) in others {
            let cell = context
                .runner
                .get_forest()
                .find_element_cell(fork.node, element, count);
            let cell = cell.ok_or(Halt::Unknown)?;
            let result = self.test_branch(fork, context, start, cell);
            let item = match result {
                Ok(true) => None,
                _ => self.resolve_branch(fork.site, cell, context)?,
            };
            let entry = item.map(|item| (fork.count_flags_before(context, element), item));
            if result != Err(Stop::Unknown) {
                fork.others.insert(create_key((element, count)), entry);
            }
            fork.other_items.extend(entry);
        }
        Ok(())
    }

    /// Pushes the items of all elements of the fork `node` in one row of `batch`, in ascending order. It needs no flags.
    #[inline(never)]
    pub fn push_element_items(
        &mut self,
        site: Site,
        node: usize,
        context: &mut TableContext,
        (batch, row): (RowBatch, u32),
    ) -> Result<(), Halt> {
        self.prefetch_values(context, batch);
        self.load_row(context, batch, row);
        let (reader, cells) = (
            &mut context.runner.evaluator.reader,
            &mut context.effects.steps,
        );
        cells.clear();
        (reader.recorder.forest).list_element_cells(node, &reader.inputs, cells)?;
        for index in 0..context.effects.steps.len() {
            let item = self.resolve_branch(site, context.effects.steps[index] as usize, context)?;
            self.stack.extend(item);
        }
        Ok(())
    }
}
