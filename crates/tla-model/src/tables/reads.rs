//! Collects the bits of a row, or of a pair of rows, that a traversal reads.

use fleetcheck_model::iterate_bits;
use itertools::Itertools;

use crate::layout::{Bits, Comparability, RowLayout, ValueCodec};
use crate::memo::Tracer;
use crate::planted::PlantedFault;
use crate::value::Value;

/// The index of a word of a row, and some of its bits.
pub type Read = (usize, u64);

/// Returns the word of a row or a pair of rows that holds `bits`, which are in a state or its successor.
#[inline]
pub fn find_row_word(layout: &RowLayout, bits: Bits) -> usize {
    let (word, row_words) = (bits.word as usize, &layout.row_words);
    let side = usize::from(word >= row_words.len());
    side * layout.word_count + row_words[word - side * row_words.len()] as usize
}

#[inline]
pub fn are_allowed(reads: &[Read], allowed_bits: &[u64]) -> bool {
    (reads.iter()).all(|&(word, bits)| bits & !allowed_bits[word] == 0)
}

/// Whether all of `reads` are in one slot, of a state or of its successor.
pub fn is_one_slot(layout: &RowLayout, reads: &[Read]) -> bool {
    let bits =
        (reads.iter()).flat_map(|&(word, bits)| iterate_bits(bits).map(move |bit| 64 * word + bit));
    bits.map(|bit| layout.bit_slots[bit % layout.bit_slots.len()].0)
        .all_equal()
}

pub fn add_reads(reads: &[Read], mask: &mut [u64]) {
    reads.iter().for_each(|&(word, bits)| mask[word] |= bits);
}

pub struct ReadTracer<'a> {
    layout: &'a RowLayout,
    comparability: &'a mut Comparability,
    /// Those of the nodes that are not deferred.
    reads: &'a mut Vec<Read>,
    /// The index in `reads` at which the current node begins.
    node_start: usize,
    /// A node that reads another bit is deferred.
    pub allowed_bits: Option<&'a [u64]>,
    /// The traversal is that of a nested tree, which ends at its first refutation or error. So what follows a
    /// deferred node may never be evaluated.
    pub is_nested: bool,
    /// Gets each deferred cell with its reads.
    pub deferrals: Option<&'a mut Vec<(usize, Vec<Read>)>>,
    /// The operands of the size that is the tag of the table, if it can have one. The first size becomes that.
    pub size_query: Option<&'a mut Option<(usize, bool)>>,
    has_deferred: bool,
    pub has_flag_masks: bool,
}

impl<'a> ReadTracer<'a> {
    pub fn new(
        layout: &'a RowLayout,
        comparability: &'a mut Comparability,
        reads: &'a mut Vec<Read>,
    ) -> Self {
        Self {
            layout,
            comparability,
            reads,
            node_start: 0,
            allowed_bits: None,
            is_nested: false,
            deferrals: None,
            size_query: None,
            has_deferred: false,
            has_flag_masks: false,
        }
    }
}

impl Tracer for ReadTracer<'_> {
    const IS_ACTIVE: bool = true;

    fn read_bits(&mut self, bits: Bits, mask: u32) {
        let mask = u64::from(mask) << bits.shift & bits.get_mask();
        self.reads.push((find_row_word(self.layout, bits), mask));
    }

    fn read_slot(&mut self, slot: usize) {
        if PlantedFault::MissingRead.is_planted() {
            return;
        }
        let (slots, side) = (
            &self.layout.slots,
            usize::from(slot >= self.layout.slots.len()),
        );
        let slot = &slots[slot - side * slots.len()];
        let first_word = side * self.layout.word_count;
        let reads = [slot.bits, slot.extension];
        (self.reads).extend(reads.map(|bits| (first_word + bits.word as usize, bits.get_mask())));
    }

    fn read_comparability(&mut self, codec: &ValueCodec, slot: usize, element: Value) {
        let dictionary = codec.layout.slots[slot].dictionary;
        if !(self.comparability).assume_comparable(codec, dictionary, element) {
            self.read_slot(slot);
        }
    }

    fn knows_size(&mut self, shape: usize, is_weighted: bool) -> bool {
        let query = (shape, is_weighted);
        (self.size_query.as_mut()).is_some_and(|it| *it.get_or_insert(query) == query)
    }

    fn read_flags_of_fork(&mut self) {
        self.has_flag_masks = true;
    }

    #[inline]
    fn begin_node(&mut self) {
        self.node_start = self.reads.len();
    }

    #[inline]
    fn defer_node(&mut self, cell: usize, is_unknown: bool) -> bool {
        let Some(allowed_bits) = self.allowed_bits else {
            return false;
        };
        let reads = &self.reads[self.node_start..];
        if are_allowed(reads, allowed_bits) && !(is_unknown && self.is_nested && self.has_deferred)
        {
            return false;
        }
        if let Some(deferrals) = &mut self.deferrals {
            deferrals.push((cell, reads.to_vec()));
        }
        self.reads.truncate(self.node_start);
        self.has_deferred = true;
        !PlantedFault::UndeferredNode.is_planted()
    }
}
