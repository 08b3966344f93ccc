//! The steps of decision trees, as writes to rows.

use fleetcheck_flat::{run_vectorized, specialize_constant};
use fleetcheck_model::Transition;
use rustc_hash::FxHashMap;

use super::items::Item;
use super::{Firing, RowBatch, TableContext};
use crate::buffer::reserve_buffer;
use crate::fault::Fault;
use crate::layout::{Halt, RowLayout};
use crate::memo::{EncodedStep, UpdateCache};

/// Marks an effect that lasts only until the next batch.
const TEMPORARY_FLAG: u32 = 1 << 30;
/// In place of the number of updates, plus the index into [`Fault::OUTCOMES`].
const FIRST_FAULT: u64 = 1 << 31;

/// An *effect* is a pair of its task and its number of updates, a row of the bits that stay, a row of those
/// that are set, and then one pair per update that depends on the old code of its slot.
#[derive(Clone, Default)]
pub struct Effects {
    /// The lasting effects, and the temporary ones.
    pairs: [Vec<[u64; 2]>; 2],
    /// By their content, so that few are distinct.
    lasting_effects: FxHashMap<Box<[[u64; 2]]>, u32>,
    /// A buffer for the steps of a traversal.
    pub(super) steps: Vec<u32>,
    /// A buffer for the firings of a run that have updates or a fault.
    special_indexes: Vec<u32>,
}

impl Effects {
    pub fn count_bytes(&self) -> usize {
        32 * self.pairs[0].capacity()
            + 16 * self.pairs[1].capacity()
            + 25 * self.lasting_effects.capacity()
    }

    /// Returns the least growth for `count` more temporary effects.
    #[inline]
    pub fn count_missing_bytes(&self, layout: &RowLayout, count: usize) -> usize {
        let pairs = &self.pairs[1];
        16 * (pairs.len() + count * (1 + layout.word_count)).saturating_sub(pairs.capacity())
    }

    #[inline]
    pub fn discard_temporary_effects(&mut self) {
        self.pairs[1].clear();
    }

    /// Returns the effect of `step`, which is in the tree of `task`.
    pub fn ensure_effect(
        &mut self,
        layout: &RowLayout,
        task: u32,
        step: EncodedStep,
    ) -> Result<Item, Halt> {
        let pairs = &mut self.pairs[0];
        let start = append_effect(layout, task, step, pairs)?;
        if let Some(&effect) = self.lasting_effects.get(&pairs[start as usize..]) {
            pairs.truncate(start as usize);
            return Ok(Item(effect));
        }
        (self.lasting_effects).insert(pairs[start as usize..].into(), start);
        Ok(Item(start))
    }

    pub fn add_temporary_effect(
        &mut self,
        layout: &RowLayout,
        task: u32,
        step: EncodedStep,
    ) -> Result<Item, Halt> {
        Ok(Item(
            append_effect(layout, task, step, &mut self.pairs[1])? | TEMPORARY_FLAG,
        ))
    }

    /// Returns a temporary effect that only reports `fault`.
    pub fn add_fault(&mut self, layout: &RowLayout, task: u32, fault: Fault) -> Item {
        let (start, pairs) = (self.pairs[1].len(), &mut self.pairs[1]);
        append_identity([task.into(), FIRST_FAULT + fault as u64], layout, pairs);
        Item(start as u32 | TEMPORARY_FLAG)
    }

    /// Returns the pairs from the start of `effect` on.
    #[inline(always)]
    fn get_effect(&self, Item(effect): Item) -> &[[u64; 2]] {
        &self.pairs[(effect >> 30) as usize & 1][(effect & !TEMPORARY_FLAG) as usize..]
    }

    /// Like [`TableContext::apply_firings`], without the updates. Writes the indexes of the firings that
    /// have any, or a fault, and returns their number. `STRIDE` is that of `sources`, or 0.
    #[inline(always)]
    fn patch_rows<const STRIDE: usize>(
        &self,
        firings: &[Firing],
        sources: RowBatch,
        transitions: &mut [Transition],
        rows: &mut [u64],
        indexes: &mut [u32],
    ) -> usize {
        let (stride, mut count) = (if STRIDE == 0 { sources.stride } else { STRIDE }, 0);
        let targets = transitions.iter_mut().zip(rows.chunks_exact_mut(stride));
        for (index, (firing, (transition, row))) in firings.iter().zip(targets).enumerate() {
            let effect = &self.get_effect(firing.item)[..1 + stride];
            let source = &sources.words[firing.row as usize * stride..][..stride];
            let (kept, set) = effect[1..].as_flattened().split_at(stride);
            let patch_word = |word: usize| source[word] & kept[word] | set[word];
            match STRIDE {
                0 => (row.iter_mut().enumerate()).for_each(|(word, bits)| *bits = patch_word(word)),
                _ => row.copy_from_slice(&std::array::from_fn::<_, STRIDE, _>(patch_word)),
            }
            *transition = Transition {
                source: firing.row,
                rule: effect[0][0] as u32,
            };
            indexes[count] = index as u32;
            count += usize::from(effect[0][1] != 0);
        }
        count
    }

    /// Returns the updates of `effect` on rows of `stride` words.
    #[inline(always)]
    fn get_updates(&self, effect: Item, stride: usize) -> Result<&[[u64; 2]], Fault> {
        let pairs = self.get_effect(effect);
        match pairs[0][1] {
            fault @ FIRST_FAULT.. => Err(Fault::OUTCOMES[(fault - FIRST_FAULT) as usize]),
            count => Ok(&pairs[1 + stride..][..count as usize]),
        }
    }
}

impl TableContext<'_> {
    /// Overwrites `transitions` and `rows` with those of `firings`. Returns the index and the fault of
    /// those that fail, in ascending order.
    pub fn apply_firings(
        &mut self,
        firings: &[Firing],
        sources: RowBatch,
        cache: &mut UpdateCache,
        transitions: &mut [Transition],
        rows: &mut [u64],
    ) -> Result<Vec<(usize, Fault)>, Halt> {
        let mut buffer = std::mem::take(&mut self.effects.special_indexes);
        let indexes = reserve_buffer(&mut buffer, firings.len());
        let (effects, stride) = (&*self.effects, sources.stride);
        let count = run_vectorized(
            #[inline(always)]
            || {
                specialize_constant!(stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 => {
                    effects.patch_rows::<STRIDE>(firings, sources, transitions, rows, indexes)
                })
            },
        );
        let create_key = |&[target, operands]: &[u64; 2], row: &[u64]| {
            let code = self.layout.slots[target as usize >> 2].get_code(row);
            [
                target as u32,
                code,
                operands as u32,
                (operands >> 32) as u32,
            ]
        };
        let indexes = indexes[..count].iter().map(|&index| index as usize);
        let first_keys = indexes.clone().filter_map(|index| {
            let update = effects
                .get_updates(firings[index].item, stride)
                .ok()?
                .first()?;
            Some(create_key(update, &rows[index * stride..][..stride]))
        });
        first_keys.clone().for_each(|key| cache.prefetch_entry(key));
        let (codec, mut faults) = (&mut self.runner.evaluator.reader.inputs.codec, Vec::new());
        if cache.is_large() {
            first_keys.for_each(|key| cache.prefetch_result(codec, key));
        }
        for index in indexes {
            let row = &mut rows[index * stride..][..stride];
            let mut apply_updates = || {
                for update in effects.get_updates(firings[index].item, stride)? {
                    let code = cache.apply_update(codec, create_key(update, row))?;
                    self.layout.slots[update[0] as usize >> 2].set_code(row, code)?;
                }
                Ok(())
            };
            match apply_updates() {
                Err(Halt::Fault(fault)) => faults.push((index, fault)),
                result => result?,
            }
        }
        self.effects.special_indexes = buffer;
        Ok(faults)
    }
}

/// Appends `header` and the rows of an effect that changes nothing, and returns those rows.
fn append_identity<'a>(
    header: [u64; 2],
    layout: &RowLayout,
    pairs: &'a mut Vec<[u64; 2]>,
) -> (&'a mut [u64], &'a mut [u64]) {
    pairs.push(header);
    let start = pairs.len();
    pairs.resize(start + layout.word_count, [0; 2]);
    let (kept, set) = pairs[start..]
        .as_flattened_mut()
        .split_at_mut(layout.word_count);
    kept.fill(u64::MAX);
    (kept, set)
}

fn append_effect(
    layout: &RowLayout,
    task: u32,
    step: EncodedStep,
    pairs: &mut Vec<[u64; 2]>,
) -> Result<u32, Halt> {
    let start = pairs.len();
    assert!(start < 1 << 29, "the steps of one state take over 8 GiB");
    let header = [task.into(), step.list_updates().count() as u64];
    let (kept, set) = append_identity(header, layout, pairs);
    let mut write_bits = |word: usize, mask: u64, bits: u64| {
        (kept[word], set[word]) = (kept[word] & !mask, set[word] | bits);
    };
    for (word, mask, bits) in step.list_patches() {
        let word = layout.row_words[word];
        write_bits(word as usize, mask, bits);
        for slot in layout
            .extended_slots
            .iter()
            .map(|&slot| &layout.slots[slot as usize])
        {
            if slot.bits.word == word && slot.bits.get_mask() & mask != 0 {
                write_bits(slot.extension.word as usize, slot.extension.get_mask(), 0);
            }
        }
    }
    for (slot, code) in step.list_escapes() {
        for (bits, code) in layout.slots[slot].split_code(code)? {
            write_bits(
                bits.word as usize,
                bits.get_mask(),
                u64::from(code) << bits.shift,
            );
        }
    }
    pairs.extend(step.list_updates());
    Ok(start as u32)
}
