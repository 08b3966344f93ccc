//! Sorts rows that are too many for a sorting network.
//!
//! A successor differs from a sorted state in few rows, so an insertion sort takes linear time, and
//! only the rows that moved are written back.

use std::cell::RefCell;
use std::sync::Arc;

use fleetcheck_codegen::{BitPosition, Column, RowTable};
use fleetcheck_model::{Canonicalizer, create_low_mask};

use super::{Action, count_assignments};

/// The lowest bits of a key hold the index of its row.
const INDEX_BITS: u32 = 8;
const INDEX_MASK: u64 = (1 << INDEX_BITS) - 1;

thread_local! {
    static KEYS: RefCell<Vec<u64>> = RefCell::default();
}

/// The key of a row has `LENGTH` words.
struct LargeRowCanonicalizer<const LENGTH: usize> {
    action: Arc<Action>,
    /// Per scalarset, each column with its position in a key. Word 0 is the least significant.
    tables: Vec<Vec<(Column, BitPosition)>>,
}

/// Returns `None` if a row has more than 16 words.
pub(super) fn create_canonicalizer(
    action: &Arc<Action>,
    tables: Vec<RowTable>,
) -> Option<Box<dyn Canonicalizer>> {
    let tables = Vec::from_iter(tables.into_iter().map(assign_key_positions));
    let last_word = tables
        .iter()
        .flatten()
        .map(|(_, position)| position.word)
        .max();
    let action = Arc::clone(action);
    Some(match last_word.unwrap_or(0) {
        0 => Box::new(LargeRowCanonicalizer::<1> { action, tables }),
        1 => Box::new(LargeRowCanonicalizer::<2> { action, tables }),
        2..4 => Box::new(LargeRowCanonicalizer::<4> { action, tables }),
        4..16 => Box::new(LargeRowCanonicalizer::<16> { action, tables }),
        _ => return None,
    })
}

fn assign_key_positions(table: RowTable) -> Vec<(Column, BitPosition)> {
    let mut end = BitPosition {
        word: 0,
        shift: INDEX_BITS,
    };
    let assign_position = |column| {
        let width = match column {
            Column::Bits { width, .. } => width,
            Column::Reference { .. } => 1,
        };
        if end.shift + width > 64 {
            (end.word, end.shift) = (end.word + 1, 0);
        }
        let position = end;
        end.shift += width;
        (column, position)
    };
    table.columns.into_iter().map(assign_position).collect()
}

#[inline(always)]
fn read_bits(words: &[u64], position: BitPosition, width: u32) -> u64 {
    words[position.word] >> position.shift & create_low_mask(width)
}

#[inline(always)]
fn write_bits(words: &mut [u64], position: BitPosition, width: u32, value: u64) {
    words[position.word] ^= (read_bits(words, position, width) ^ value) << position.shift;
}

#[inline(always)]
fn is_less<const LENGTH: usize>(left: &[u64; LENGTH], right: &[u64; LENGTH]) -> bool {
    left.iter().rev().lt(right.iter().rev())
}

impl<const LENGTH: usize> LargeRowCanonicalizer<LENGTH> {
    /// Calls `visit` with the key of each element.
    #[inline(always)]
    fn visit_keys<T>(&self, visit: impl FnOnce(&mut [[u64; LENGTH]]) -> T) -> T {
        KEYS.with_borrow_mut(|words| {
            words.resize(LENGTH * self.action.count_elements(), 0);
            visit(words.as_chunks_mut().0)
        })
    }

    fn read_keys(&self, scalarset: usize, state: &[u64], keys: &mut [[u64; LENGTH]]) {
        for (key, index) in keys.iter_mut().zip(0..) {
            *key = [0; LENGTH];
            key[0] = index;
        }
        for (column, target) in &self.tables[scalarset] {
            let word = target.word % LENGTH;
            match column {
                Column::Bits { positions, width } => {
                    for (key, &position) in keys.iter_mut().zip(positions) {
                        key[word] |= read_bits(state, position, *width) << target.shift;
                    }
                }
                &Column::Reference { position, width } => {
                    let row = (read_bits(state, position, width) as usize).wrapping_sub(1);
                    if let Some(key) = keys.get_mut(row) {
                        key[word] |= 1 << target.shift;
                    }
                }
            }
        }
    }

    fn write_row(&self, scalarset: usize, row: usize, key: &[u64; LENGTH], state: &mut [u64]) {
        for (column, source) in &self.tables[scalarset] {
            match column {
                Column::Bits { positions, width } => {
                    write_bits(
                        state,
                        positions[row],
                        *width,
                        read_bits(key, *source, *width),
                    );
                }
                Column::Reference { position, width } if read_bits(key, *source, 1) != 0 => {
                    write_bits(state, *position, *width, row as u64 + 1);
                }
                Column::Reference { .. } => {}
            }
        }
    }
}

impl<const LENGTH: usize> Canonicalizer for LargeRowCanonicalizer<LENGTH> {
    fn canonicalize_state(&self, state: &mut [u64]) {
        self.visit_keys(|keys| {
            for (scalarset, range) in self.action.element_ranges.iter().enumerate() {
                let keys = &mut keys[range.clone()];
                self.read_keys(scalarset, state, keys);
                for end in 1..keys.len() {
                    let (key, mut row) = (keys[end], end);
                    while row > 0 && is_less(&key, &keys[row - 1]) {
                        keys[row] = keys[row - 1];
                        row -= 1;
                    }
                    keys[row] = key;
                }
                for (row, key) in keys.iter().enumerate() {
                    if key[0] & INDEX_MASK != row as u64 {
                        self.write_row(scalarset, row, key, state);
                    }
                }
            }
        });
    }

    fn count_orbit(&self, state: &[u64]) -> u128 {
        self.visit_keys(|keys| {
            for (scalarset, range) in self.action.element_ranges.iter().enumerate() {
                self.read_keys(scalarset, state, &mut keys[range.clone()]);
            }
            keys.iter_mut().for_each(|key| key[0] &= !INDEX_MASK);
            count_assignments(&self.action, |element| keys[element] == keys[element - 1])
        })
    }
}
