//! Handles the flags of large sets and bags one by one, since a row has few of them set.

use std::ops::Range;

use fleetcheck_model::iterate_bits;

use crate::layout::{FLAG_DICTIONARY, RowLayout};
use crate::planted::PlantedFault;
use crate::tables::MaskedTable;

/// Fewer adjacent stages of flags are looked up for whole batches.
const MIN_RUN_LENGTH: usize = 4;
/// A key lists 1 plus the bit index of each set flag of a stage, in fields of this width.
const FIELD_WIDTH: u32 = 16;
/// In place of a key whose flags do not fit.
const LONG_KEY: u64 = u64::MAX;

/// Some flags of a row.
#[derive(Clone, Default)]
pub struct FlagMask {
    first_word: usize,
    words: Vec<u64>,
}

impl FlagMask {
    pub fn new(layout: &RowLayout, slots: impl Iterator<Item = usize>) -> Self {
        let mut words = vec![0; layout.word_count];
        slots.for_each(|slot| layout.slots[slot].add_to_mask(&mut words));
        words.truncate(words.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1));
        let first_word = words.iter().position(|&it| it != 0).unwrap_or(0);
        words.drain(..first_word);
        Self { first_word, words }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Calls `visit` on the bit index of each flag that is set in `row`, in ascending order.
    #[inline(always)]
    pub fn visit_set_flags(&self, row: &[u64], mut visit: impl FnMut(usize)) {
        let row = &row[self.first_word..][..self.words.len()];
        for (block, (row, masks)) in row.chunks(64).zip(self.words.chunks(64)).enumerate() {
            let pairs = row.iter().zip(masks).enumerate();
            let used_words = pairs.fold(0, |used_words, (word, (bits, mask))| {
                used_words | u64::from(bits & mask != 0) << word
            });
            for word in iterate_bits(used_words) {
                let first_bit = 64 * (self.first_word + 64 * block + word);
                iterate_bits(row[word] & masks[word]).for_each(|bit| visit(first_bit + bit));
            }
        }
    }
}

/// Adjacent stages of a canonical form that have only flags. One without a set flag keeps every coset.
#[derive(Clone)]
pub struct FlagStages {
    pub stages: Range<usize>,
    mask: FlagMask,
    /// By bit of a row, its stage, from the first of `stages`.
    bit_stages: Vec<u16>,
    /// Per stage, its key in the current row. It is 0 between rows.
    keys: Vec<u64>,
    /// A bit for each stage whose key is not 0.
    used_stages: Vec<u64>,
    /// Maps a key, which implies its stage, to the next coset. The tag is the previous coset.
    pub table: MaskedTable,
}

impl FlagStages {
    /// Lists the runs among `stages`, each of which is given by its slots.
    pub fn list_runs(layout: &RowLayout, stages: &[&[u32]]) -> Vec<Self> {
        let is_flag =
            |&slot: &u32| layout.slots[slot as usize].dictionary as usize == FLAG_DICTIONARY;
        let has_only_flags = Vec::from_iter(stages.iter().map(|slots| slots.iter().all(is_flag)));
        let (mut runs, mut start) = (Vec::new(), 0);
        for run in has_only_flags.chunk_by(bool::eq) {
            if run[0]
                && run.len() >= MIN_RUN_LENGTH
                && 64 * layout.word_count < (1 << FIELD_WIDTH) - 1
            {
                runs.push(Self::new(layout, start, &stages[start..start + run.len()]));
            }
            start += run.len();
        }
        runs
    }

    fn new(layout: &RowLayout, first_stage: usize, stages: &[&[u32]]) -> Self {
        let mut bit_stages = vec![0; 64 * layout.word_count];
        for (slots, stage) in stages.iter().zip(0..) {
            for bits in slots.iter().map(|&slot| layout.slots[slot as usize].bits) {
                bit_stages[(64 * bits.word + bits.shift) as usize] = stage;
            }
        }
        Self {
            stages: first_stage..first_stage + stages.len(),
            mask: FlagMask::new(layout, stages.concat().into_iter().map(|it| it as usize)),
            bit_stages,
            keys: vec![0; stages.len()],
            used_stages: vec![0; stages.len().div_ceil(64)],
            table: MaskedTable::new(&[u64::MAX]),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.table.count_bytes() + size_of_val(&self.bit_stages[..]) + size_of_val(&self.keys[..])
    }

    /// Whether rows like `row` take fewer steps flag by flag than stage by stage.
    pub fn is_sparse(&self, row: &[u64]) -> bool {
        let mut flag_count = 0;
        self.mask.visit_set_flags(row, |_| flag_count += 1);
        flag_count <= self.stages.len()
    }

    /// Returns the coset that follows `coset` after these stages in `row`, or an earlier one that `is_final`.
    /// `find_coset` maps a stage and a coset to the next one, where the table lacks that.
    #[inline(always)]
    pub fn refine_coset(
        &mut self,
        row: &[u64],
        mut coset: u32,
        is_final: impl Fn(u32) -> bool,
        mut find_coset: impl FnMut(usize, u32) -> u32,
    ) -> u32 {
        self.mask.visit_set_flags(row, |bit| {
            let stage = usize::from(self.bit_stages[bit]);
            self.keys[stage] = match self.keys[stage] {
                key if key >> (64 - FIELD_WIDTH) != 0 => LONG_KEY,
                _ if PlantedFault::TruncatedFlagKey.is_planted() => bit as u64 + 1,
                key => key << FIELD_WIDTH | (bit as u64 + 1),
            };
            self.used_stages[stage / 64] |= 1 << (stage % 64);
        });
        for (word, used_stages) in self.used_stages.iter_mut().enumerate() {
            for stage in iterate_bits(std::mem::take(used_stages)).map(|bit| 64 * word + bit) {
                let key = std::mem::take(&mut self.keys[stage]);
                if is_final(coset) {
                    continue;
                }
                coset = match self.table.find_word(coset, key) {
                    0 => {
                        let next = find_coset(self.stages.start + stage, coset);
                        if key != LONG_KEY || PlantedFault::StoredLongKey.is_planted() {
                            self.table.insert_value(coset, &[key], next);
                        }
                        next
                    }
                    next => next,
                };
            }
        }
        coset
    }
}
