//! The steps of decision trees, as writes to rows.

use rustc_hash::FxHashMap;

use super::{Batch, Firing, TableContext};
use crate::fault::Fallible;
use crate::layout::{Halt, RowLayout};
use crate::memo::{Recorder, UpdateCache};

/// Marks an effect that lasts only until the next batch.
const TEMPORARY_FLAG: u32 = 1 << 31;

/// An *effect* is a number of updates, per word the bits that stay and those that are set, and then
/// two words per update that depends on the old code of its slot.
#[derive(Clone, Default)]
pub struct Effects {
    /// The lasting effects, and the temporary ones.
    words: [Vec<u64>; 2],
    /// By their words, so that few are distinct.
    lasting_effects: FxHashMap<Box<[u64]>, u32>,
    /// A buffer for the steps of a traversal.
    pub(super) steps: Vec<u32>,
}

impl Effects {
    pub fn count_bytes(&self) -> usize {
        16 * self.words[0].capacity()
            + 8 * self.words[1].capacity()
            + 25 * self.lasting_effects.capacity()
    }

    #[inline]
    pub fn discard_temporary_effects(&mut self) {
        self.words[1].clear();
    }

    /// Returns the effect of `step`, which is in a tree.
    pub fn ensure_effect(
        &mut self,
        layout: &RowLayout,
        recorder: &Recorder,
        step: u32,
    ) -> Result<u32, Halt> {
        let words = &mut self.words[0];
        let start = append_effect(layout, recorder, step, words)?;
        if let Some(&effect) = self.lasting_effects.get(&words[start as usize..]) {
            words.truncate(start as usize);
            return Ok(effect);
        }
        (self.lasting_effects).insert(words[start as usize..].into(), start);
        Ok(start)
    }

    pub fn add_temporary_effect(
        &mut self,
        layout: &RowLayout,
        recorder: &Recorder,
        step: u32,
    ) -> Result<u32, Halt> {
        Ok(append_effect(layout, recorder, step, &mut self.words[1])? | TEMPORARY_FLAG)
    }

    /// Returns the patches and the updates of an effect on rows of `stride` words.
    #[inline(always)]
    fn get_effect(&self, effect: u32, stride: usize) -> (&[[u64; 2]], &[[u64; 2]]) {
        let words = &self.words[(effect >> 31) as usize][(effect & !TEMPORARY_FLAG) as usize..];
        let (patches, updates) = words[1..].as_chunks::<2>().0.split_at(stride);
        (patches, &updates[..words[0] as usize])
    }
}

impl TableContext<'_> {
    /// Overwrites `rows` with the successor of each firing. Returns false if some have a fault, and
    /// then overwrites `results` with those.
    pub fn apply_firings(
        &mut self,
        firings: &[Firing],
        sources: Batch,
        cache: &mut UpdateCache,
        rows: &mut Vec<u64>,
        results: &mut Vec<Fallible<bool>>,
    ) -> Result<bool, Halt> {
        let (stride, codec) = (
            sources.stride,
            &mut self.runner.evaluator.reader.inputs.codec,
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
        let (mut faults, mut updated, mut count) =
            (Vec::new(), std::mem::take(&mut self.effects.steps), 0);
        updated.resize(firings.len(), 0);
        rows.resize(firings.len() * stride, 0);
        for ((firing, row), index) in firings.iter().zip(rows.chunks_exact_mut(stride)).zip(0..) {
            let Ok(effect) = firing.effect.map_err(|fault| faults.push((index, fault))) else {
                continue;
            };
            let (patches, updates) = self.effects.get_effect(effect, stride);
            for ((word, old), [kept, set]) in
                row.iter_mut().zip(sources.get_row(firing.row)).zip(patches)
            {
                *word = old & kept | set;
            }
            updated[count] = index;
            count += usize::from(!updates.is_empty());
        }
        let get_updates = |index: u32| {
            let effect = firings[index as usize]
                .effect
                .expect("the firing has updates");
            self.effects.get_effect(effect, stride).1
        };
        let batch = Batch {
            words: rows,
            stride,
        };
        let keys =
            (updated[..count].iter()).map(|&it| create_key(&get_updates(it)[0], batch.get_row(it)));
        cache.preload_entries(keys);
        for &index in &updated[..count] {
            let row = &mut rows[index as usize * stride..][..stride];
            for update in get_updates(index) {
                match cache.apply_update(codec, create_key(update, row)) {
                    Ok(code) => self.layout.slots[update[0] as usize >> 2].set_code(row, code)?,
                    Err(fault) => faults.push((index, fault)),
                }
            }
        }
        self.effects.steps = updated;
        if !faults.is_empty() {
            *results = vec![Ok(true); firings.len()];
            (faults.iter()).for_each(|&(index, fault)| results[index as usize] = Err(fault));
        }
        Ok(faults.is_empty())
    }
}

fn append_effect(
    layout: &RowLayout,
    recorder: &Recorder,
    step: u32,
    words: &mut Vec<u64>,
) -> Result<u32, Halt> {
    let (step, start) = (recorder.get_step(step), words.len());
    assert!(start < 1 << 30, "the steps of one state take over 8 GiB");
    let mut written = smallvec::SmallVec::<[u64; 8]>::from_elem(0, layout.word_count);
    let mut set = written.clone();
    for (word, mask, bits) in step.list_patches() {
        let word = layout.row_words[word] as usize;
        (written[word], set[word]) = (written[word] | mask, set[word] | bits);
    }
    for slot in layout
        .extended_slots
        .iter()
        .map(|&slot| &layout.slots[slot as usize])
    {
        if slot.bits.read_code(&written) != 0 {
            slot.add_to_mask(&mut written);
        }
    }
    for (slot, code) in step.list_escapes() {
        layout.slots[slot].add_to_mask(&mut written);
        layout.slots[slot].set_code(&mut set, code)?;
    }
    words.push(step.list_updates().count() as u64);
    words.extend(
        written
            .iter()
            .zip(&set)
            .flat_map(|(written, &set)| [!written, set]),
    );
    words.extend(step.list_updates().flatten());
    Ok(start as u32)
}
