//! Makes the search keep the same state of each class as TLC with one worker does.
//!
//! Under a `VIEW`, or a `SYMMETRY` that a `CHOOSE` breaks, the states of a class have different
//! successors. TLC keeps the first that its breadth-first search meets, which is the one whose
//! shortest path is the least sequence of successor indexes. So a state carries that path right
//! after its key, and the engine keeps the least of the duplicates in a level.
//!
//! The *lineage words* hold the path from the highest bit on, a terminating 1, and in the lowest
//! bits the permutation that restores the state from its canonical form. A full path stops growing.

use std::ops::Range;

use crate::value::MAX_GROUP_ORDER;

pub const LINEAGE_WORD_COUNT: usize = 3;

const PERMUTATION_MASK: u64 = MAX_GROUP_ORDER as u64 - 1;
const PATH_CAPACITY: usize = LINEAGE_WORD_COUNT * 64 - MAX_GROUP_ORDER.ilog2() as usize - 1;
const LAST_WORD: usize = LINEAGE_WORD_COUNT - 1;

pub fn get_permutation(lineage: &[u64]) -> usize {
    (lineage[LAST_WORD] & PERMUTATION_MASK) as usize
}

pub fn set_permutation(lineage: &mut [u64], permutation: usize) {
    lineage[LAST_WORD] = lineage[LAST_WORD] & !PERMUTATION_MASK | permutation as u64;
}

fn toggle_bit(lineage: &mut [u64], index: usize) {
    lineage[index / 64] ^= 1 << (63 - index % 64);
}

/// Writes the empty path.
pub fn start_path(lineage: &mut [u64]) {
    toggle_bit(lineage, 0);
}

/// Appends `index`, which is less than `count`, to the path.
pub fn extend_path(lineage: &mut [u64], index: usize, count: usize) {
    let get_path_word =
        |word: usize| lineage[word] & !(PERMUTATION_MASK * u64::from(word == LAST_WORD));
    let last_word = (0..LINEAGE_WORD_COUNT).rfind(|&word| get_path_word(word) != 0);
    let last_word = last_word.expect("the path has a terminator");
    let mut length = last_word * 64 + 63 - get_path_word(last_word).trailing_zeros() as usize;
    toggle_bit(lineage, length);
    for bit in (0..count.next_power_of_two().ilog2())
        .rev()
        .take(PATH_CAPACITY - length)
    {
        if index >> bit & 1 != 0 {
            toggle_bit(lineage, length);
        }
        length += 1;
    }
    toggle_bit(lineage, length);
}

/// Extends the path, at `words`, of each of the concatenated `successors` that differs from `state`.
pub fn extend_paths(successors: &mut [u64], state: &[u64], words: &Range<usize>) {
    let is_new = |successor: &[u64]| successor.iter().ne(state);
    let count = successors
        .chunks_exact(state.len())
        .filter(|successor| is_new(successor))
        .count();
    let new_successors = successors
        .chunks_exact_mut(state.len())
        .filter(|successor| is_new(successor));
    for (index, successor) in new_successors.enumerate() {
        extend_path(&mut successor[words.clone()], index, count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lineage(path: &[(usize, usize)], permutation: usize) -> [u64; LINEAGE_WORD_COUNT] {
        let mut lineage = [0; LINEAGE_WORD_COUNT];
        start_path(&mut lineage);
        set_permutation(&mut lineage, permutation);
        for &(index, count) in path {
            extend_path(&mut lineage, index, count);
        }
        assert_eq!(get_permutation(&lineage), permutation);
        lineage
    }

    #[test]
    fn the_first_different_step_decides_the_order() {
        let prefix = [(5, 7); 30];
        let earlier = create_lineage(&[&prefix[..], &[(1, 3), (999, 1000)]].concat(), 7);
        let later = create_lineage(&[&prefix[..], &[(2, 3), (0, 1)]].concat(), 0);
        assert!(earlier < later);
    }

    #[test]
    fn a_full_path_keeps_its_prefix_and_permutation() {
        let permutation = MAX_GROUP_ORDER - 1;
        assert_eq!(
            create_lineage(&[(2, 5); 100], permutation),
            create_lineage(&[(2, 5); 200], permutation)
        );
    }
}
