//! Reads the flags of a set or a bag straight from rows.

use fleetcheck_flat::run_vectorized;

use super::reads::{Read, ReadTracer, find_row_word};
use super::{RowBatch, TableContext};
use crate::layout::{BAG_SCALAR_COUNT, Comparability, ShapeKind, get_keys};
use crate::memo::trace_bag;
use crate::planted::PlantedFault;
use crate::value::Value;

/// An element without a flag. A key of a bag has the slot of the remainder, and its count.
pub type OtherElement = (Value, Option<(usize, Value)>);

/// The flags with one weight in one word of a row.
#[derive(Clone, Copy)]
pub struct FlagWord {
    pub word: usize,
    pub mask: u64,
    /// Added to the index of a bit, it gives that of the flag.
    pub offset: isize,
    weight: u32,
}

#[derive(Clone)]
pub struct FlagReader {
    pub shape: usize,
    is_weighted: bool,
    pub words: Vec<FlagWord>,
    pub flag_count: usize,
    /// Those of the rare counts, if it is a bag, and of the remainder. They are 0 if those are empty.
    pub scalar_bits: [Read; BAG_SCALAR_COUNT],
    /// All bits of a row that the size depends on. Two escaped remainders differ only in their extensions.
    reads: Vec<Read>,
}

impl FlagReader {
    /// Returns `None` unless `shape` has flags. If `is_weighted`, it is a bag with positive counts, which are the weights.
    pub fn new(context: &TableContext, shape: usize, is_weighted: bool) -> Option<Self> {
        let codec = &context.runner.evaluator.reader.inputs.codec;
        let kind = &codec.layout.shapes[shape].kind;
        let last_run = kind.get_runs().last()?;
        let slots = context.runner.evaluator.reader.inputs.get_slots(shape);
        let (flags, scalars) = slots.split_at(last_run.first_index + last_run.bits.width as usize);
        let mut words = Vec::<FlagWord>::new();
        for (flag, slot) in flags.iter().enumerate() {
            let weight = match kind {
                ShapeKind::Bag { map, .. }
                    if is_weighted && !PlantedFault::UnweightedFlags.is_planted() =>
                {
                    u16::try_from(codec.store.get_integer(map.entries[flag].1).ok()?)
                        .ok()?
                        .into()
                }
                _ => 1,
            };
            let (word, mask) = (
                find_row_word(context.layout, slot.bits),
                slot.bits.get_mask(),
            );
            let offset = flag as isize - slot.bits.shift as isize;
            match (words.iter_mut()).rfind(|it| (it.word, it.weight) == (word, weight)) {
                Some(flags) => flags.mask |= mask,
                None => words.push(FlagWord {
                    word,
                    mask,
                    offset,
                    weight,
                }),
            }
        }
        let mut scalar_bits = [(0, 0); BAG_SCALAR_COUNT];
        for (read, slot) in scalar_bits.iter_mut().rev().zip(scalars.iter().rev()) {
            *read = (
                find_row_word(context.layout, slot.bits),
                slot.bits.get_mask(),
            );
        }
        let mut reads = Vec::new();
        let comparability = &mut Comparability::default();
        let tracer = &mut ReadTracer::new(context.layout, comparability, &mut reads);
        trace_bag(shape, &context.runner.evaluator.reader.inputs, tracer);
        if PlantedFault::UnwatchedExtension.is_planted() {
            reads.pop();
        }
        Some(Self {
            reads,
            shape,
            is_weighted,
            words,
            flag_count: flags.len(),
            scalar_bits,
        })
    }

    pub fn get_size_query(&self) -> (usize, bool) {
        (self.shape, self.is_weighted)
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.words[..]) + size_of_val(&self.reads[..])
    }

    /// Whether the size depends on a bit of `mask`.
    pub fn intersects_mask(&self, mask: &[u64]) -> bool {
        (self.reads.iter()).any(|&(word, bits)| mask[word] & bits != 0)
            && !PlantedFault::UnwatchedSize.is_planted()
    }

    /// Lists the elements of the remainder in `row`, in ascending order. A key of a bag has that slot and its count.
    #[inline]
    pub fn list_remainder<'a>(
        &self,
        context: &'a TableContext,
        row: &[u64],
    ) -> impl DoubleEndedIterator<Item = OtherElement> + use<'a> {
        let (codec, slots) = (
            &context.runner.evaluator.reader.inputs.codec,
            &context.layout.slots,
        );
        let shape = &codec.layout.shapes[self.shape];
        let (index, side) = (
            shape.slots.end - 1,
            usize::from(shape.slots.end > slots.len()),
        );
        let slot = &slots[index - side * slots.len()];
        let code = slot.get_code(&row[side * context.layout.word_count..]);
        let remainder = codec.dictionaries[slot.dictionary as usize].get_value(code);
        let (elements, counts) = match shape.kind {
            ShapeKind::Set { .. } => (codec.store.get_items(remainder), &[][..]),
            _ => (
                get_keys(&codec.store, remainder),
                codec.store.get_items(remainder),
            ),
        };
        let get_count = move |position| counts.get(position).map(|&count| (index, count));
        (elements.iter().enumerate())
            .map(move |(position, &element)| (element, get_count(position)))
    }

    /// Returns the answer to [`Query::BagSize`](crate::memo::Query) in the loaded row.
    pub fn measure_loaded_row(&self, context: &TableContext) -> u32 {
        let inputs = &context.runner.evaluator.reader.inputs;
        (inputs.measure_bag(self.shape, self.is_weighted)).map_or(u32::MAX, u32::from)
    }

    /// Overwrites `sizes` with that answer in each row of `batch`. It may load any of them.
    pub fn measure_rows(
        &self,
        context: &mut TableContext,
        batch: RowBatch,
        columns: &[u64],
        sizes: &mut [u32],
    ) {
        const UNKNOWN_SIZE: u32 = 1 << 31;
        let row_count = sizes.len();
        let get_column = |word: usize| &columns[word * row_count..][..row_count];
        let used_bits = run_vectorized(
            #[inline(always)]
            || {
                let [(rare_word, rare_bits), (word, bits)] = self.scalar_bits;
                let (rare_column, column) = (get_column(rare_word), get_column(word));
                for row in 0..row_count {
                    sizes[row] = u32::from(rare_column[row] & rare_bits | column[row] & bits != 0)
                        * UNKNOWN_SIZE;
                }
                for flags in &self.words {
                    for (size, bits) in sizes.iter_mut().zip(get_column(flags.word)) {
                        *size += flags.weight * (bits & flags.mask).count_ones();
                    }
                }
                sizes.iter().fold(0, |bits, size| bits | size)
            },
        );
        if used_bits > u16::MAX.into() {
            for (size, row) in sizes
                .iter_mut()
                .zip(batch.iterate_rows())
                .filter(|it| *it.0 > u16::MAX.into())
            {
                context.load_inputs(row);
                *size = self.measure_loaded_row(context);
            }
        }
    }
}
