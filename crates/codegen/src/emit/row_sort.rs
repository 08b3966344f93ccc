//! Emits the routines of a [`RowSorter`](crate::RowSorter).

use std::collections::BTreeMap;

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::I64;
use cranelift_codegen::ir::{InstBuilder, MemFlagsData, Value};
use cranelift_frontend::{FuncInstBuilder, FunctionBuilder};

use fleetcheck_model::create_low_mask;

use super::Emitter;
use super::row_keys::{KeyLayout, list_comparators};
use crate::row_table::{BitPosition, Column, INDEX_BITS, INDEX_MASK, RowTable};

/// The routine takes the state, and sorts it only if `is_sorting`. Otherwise it finds the ties.
pub fn emit_row_routine(emitter: &mut Emitter, tables: &[RowTable], is_sorting: bool) {
    let [address, ..] = emitter.begin_entry();
    let mut rows = RowEmitter {
        builder: &mut emitter.builder,
        address,
        words: BTreeMap::new(),
    };
    let result = match is_sorting {
        true => rows.emit_sort(tables),
        false => rows.emit_ties(tables),
    };
    emitter.ins().return_(&[result]);
}

struct RowEmitter<'a, 'b> {
    builder: &'a mut FunctionBuilder<'b>,
    address: Value,
    /// The current value of each state word that has been loaded.
    words: BTreeMap<usize, Value>,
}

impl<'b> RowEmitter<'_, 'b> {
    fn ins(&mut self) -> FuncInstBuilder<'_, 'b> {
        self.builder.ins()
    }

    /// Sorts the tables in memory, and returns 0.
    fn emit_sort(&mut self, tables: &[RowTable]) -> Value {
        for layout in tables.iter().map(KeyLayout::new) {
            let mut keys = self.gather_keys(&layout);
            for (low, high) in list_comparators(keys.len()) {
                self.order_keys(&mut keys, low, high);
            }
            let ranks = self.compute_ranks(&keys);
            self.scatter_keys(&layout, &keys, ranks);
        }
        let address = self.address;
        for (word, value) in std::mem::take(&mut self.words) {
            self.ins()
                .store(MemFlagsData::trusted(), value, address, word as i32 * 8);
        }
        self.emit_constant(0)
    }

    /// Returns the result of [`RowSorter::find_ties`](crate::RowSorter::find_ties).
    fn emit_ties(&mut self, tables: &[RowTable]) -> Value {
        let mut ties = self.emit_constant(0);
        let mut first_row = 0;
        for layout in tables.iter().map(KeyLayout::new) {
            let keys = self.gather_keys(&layout);
            let mut row_masks = vec![u64::MAX; layout.word_count];
            row_masks[layout.word_count - 1] = !INDEX_MASK;
            for row in 1..keys.len() {
                let mut difference = self.emit_constant(0);
                for (word, &mask) in row_masks.iter().enumerate() {
                    let bits = self.ins().bxor(keys[row - 1][word], keys[row][word]);
                    difference = self.merge_bits(difference, bits, mask, 0);
                }
                let flag = self.emit_equality(difference, 0);
                ties = self.merge_bits(ties, flag, 1, (first_row + row) as i32);
            }
            first_row += keys.len();
        }
        ties
    }

    fn gather_keys(&mut self, layout: &KeyLayout) -> Vec<Vec<Value>> {
        let gather_key = |row: usize| {
            let mut key = vec![self.emit_constant(0); layout.word_count];
            key[layout.word_count - 1] = self.emit_constant(row as u64);
            for &(column, target) in &layout.columns {
                let (source, shift) = match column {
                    Column::Bits { positions, .. } => {
                        (self.load_word(positions[row].word), positions[row].shift)
                    }
                    &Column::Reference { position, width } => {
                        let code = self.load_field(position, width);
                        (self.emit_equality(code, row as i64 + 1), 0)
                    }
                };
                let mask = create_low_mask(column.get_key_width()) << shift;
                let distance = target.shift as i32 - shift as i32;
                key[target.word] = self.merge_bits(key[target.word], source, mask, distance);
            }
            key
        };
        (0..layout.row_count).map(gather_key).collect()
    }

    /// Swaps `keys[low]` and `keys[high]` if they descend.
    fn order_keys(&mut self, keys: &mut [Vec<Value>], low: usize, high: usize) {
        let mut descends = None;
        for (&left, &right) in keys[low].iter().zip(&keys[high]).rev() {
            let is_greater = self.ins().icmp(IntCC::UnsignedGreaterThan, left, right);
            descends = Some(descends.map_or(is_greater, |rest_descends| {
                let is_equal = self.ins().icmp(IntCC::Equal, left, right);
                let is_tie_broken = self.ins().band(is_equal, rest_descends);
                self.ins().bor(is_greater, is_tie_broken)
            }));
        }
        let descends = descends.expect("a key has at least one word");
        for word in 0..keys[low].len() {
            let (left, right) = (keys[low][word], keys[high][word]);
            keys[low][word] = self.ins().select(descends, right, left);
            keys[high][word] = self.ins().select(descends, left, right);
        }
    }

    /// Returns the rank within the table of each row, from the sorted `keys`.
    fn compute_ranks(&mut self, keys: &[Vec<Value>]) -> Value {
        let mut ranks = self.emit_constant(0);
        for (rank, key) in keys.iter().enumerate().skip(1) {
            let row = self.ins().band_imm_s(key[key.len() - 1], INDEX_MASK as i64);
            let shift = self.ins().imul_imm_s(row, i64::from(INDEX_BITS));
            let rank = self.emit_constant(rank as u64);
            let entry = self.ins().ishl(rank, shift);
            ranks = self.ins().bor(ranks, entry);
        }
        ranks
    }

    fn scatter_keys(&mut self, layout: &KeyLayout, keys: &[Vec<Value>], ranks: Value) {
        let mut updates = Vec::new();
        for &(column, source) in &layout.columns {
            match column {
                Column::Bits { positions, width } => {
                    let cells = positions.iter().zip(keys);
                    updates
                        .extend(cells.map(|(&target, key)| {
                            (target, *width, key[source.word], source.shift)
                        }));
                }
                &Column::Reference { position, width } => {
                    let code = self.load_field(position, width);
                    updates.push((position, width, self.map_reference(code, ranks), 0));
                }
            }
        }
        let mut cleared_masks = BTreeMap::<usize, u64>::new();
        for &(target, width, ..) in &updates {
            *cleared_masks.entry(target.word).or_default() |=
                create_low_mask(width) << target.shift;
        }
        for (word, mask) in cleared_masks {
            let old = self.words[&word];
            let rest = self.ins().band_imm_s(old, !mask as i64);
            self.words.insert(word, rest);
        }
        for (target, width, source, shift) in updates {
            let (mask, distance) = (
                create_low_mask(width) << shift,
                target.shift as i32 - shift as i32,
            );
            let word = self.merge_bits(self.words[&target.word], source, mask, distance);
            self.words.insert(target.word, word);
        }
    }

    /// Returns the code that refers, after sorting, to the row that `code` referred to.
    fn map_reference(&mut self, code: Value, ranks: Value) -> Value {
        let row = self.ins().iadd_imm_s(code, -1);
        let shift = self.ins().imul_imm_s(row, i64::from(INDEX_BITS));
        let shifted = self.ins().ushr(ranks, shift);
        let rank = self.ins().band_imm_s(shifted, INDEX_MASK as i64);
        let image = self.ins().iadd_imm_s(rank, 1);
        self.ins().select(code, image, code)
    }

    /// Returns `target | (source & mask) << distance`. A negative `distance` shifts right.
    fn merge_bits(&mut self, target: Value, source: Value, mask: u64, distance: i32) -> Value {
        let bits = self.ins().band_imm_s(source, mask as i64);
        let moved = match distance {
            0.. => self.ins().ishl_imm_u(bits, i64::from(distance)),
            _ => self.ins().ushr_imm_u(bits, i64::from(-distance)),
        };
        self.ins().bor(target, moved)
    }

    fn load_word(&mut self, word: usize) -> Value {
        *self.words.entry(word).or_insert_with(|| {
            (self.builder.ins()).load(I64, MemFlagsData::trusted(), self.address, word as i32 * 8)
        })
    }

    fn load_field(&mut self, position: BitPosition, width: u32) -> Value {
        let word = self.load_word(position.word);
        let shifted = self.ins().ushr_imm_u(word, i64::from(position.shift));
        self.ins()
            .band_imm_s(shifted, create_low_mask(width) as i64)
    }

    fn emit_constant(&mut self, value: u64) -> Value {
        self.ins().iconst(I64, value as i64)
    }

    /// Returns 1 if `value` equals `expected`, and otherwise 0.
    fn emit_equality(&mut self, value: Value, expected: i64) -> Value {
        let is_equal = self.ins().icmp_imm_s(IntCC::Equal, value, expected);
        self.ins().uextend(I64, is_equal)
    }
}
