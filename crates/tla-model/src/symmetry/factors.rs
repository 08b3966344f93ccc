//! Writes each permutation of the slots as a product of few *factors*, by a chain of stabilizers.
//!
//! Level `k` of the chain has one factor for each slot to which the permutations that keep the earlier base slots can
//! move its own. So the symmetric group on `n` values has `n (n - 1) / 2` factors, which are swaps.

use std::collections::BTreeMap;

use crate::value::Value;

pub struct PermutationMap {
    pub permutation: Value,
    /// The index of the inverse permutation.
    pub inverse: usize,
    /// By slot, the slot that gets its image.
    pub targets: Vec<u32>,
}

/// A permutation has this factor if its code, restricted to `mask`, is `digit`.
#[derive(Clone, Copy)]
pub struct Factor {
    /// Its index in the list of all permutations.
    pub permutation: usize,
    pub mask: u64,
    pub digit: u64,
}

/// Returns the factors in the order in which they apply, and the code of each of `maps`, which form a group.
pub fn factorize_group(maps: &[PermutationMap]) -> (Vec<Factor>, Vec<u64>) {
    let count_moved_slots = |&index: &usize| {
        (maps[index].targets.iter().zip(0..))
            .filter(|it| *it.0 != it.1)
            .count()
    };
    let (mut factors, mut codes, mut shift) = (Vec::<Factor>::new(), vec![0; maps.len()], 0);
    let mut stabilizer = Vec::from_iter(0..maps.len());
    stabilizer.sort_by_cached_key(count_moved_slots);
    for base in 0..maps[0].targets.len() {
        let mut transversal = BTreeMap::new();
        for &index in stabilizer
            .iter()
            .filter(|&&it| maps[it].targets[base] as usize != base)
        {
            transversal
                .entry(maps[index].targets[base])
                .or_insert(index);
        }
        let Some(width) = transversal.len().checked_ilog2().map(|it| it + 1) else {
            continue;
        };
        let targets = Vec::from_iter(transversal.keys().copied());
        for (map, code) in maps.iter().zip(&mut codes) {
            let own_factors = factors.iter().filter(|it| *code & it.mask == it.digit);
            let undo_factor =
                |slot: u32, it: &Factor| maps[maps[it.permutation].inverse].targets[slot as usize];
            let target = own_factors.fold(map.targets[base], undo_factor);
            *code |= targets
                .binary_search(&target)
                .map_or(0, |index| index as u64 + 1)
                << shift;
        }
        factors.extend(
            transversal
                .into_values()
                .zip(1..)
                .map(|(permutation, digit)| Factor {
                    permutation,
                    mask: ((1 << width) - 1) << shift,
                    digit: digit << shift,
                }),
        );
        shift += width;
        stabilizer.retain(|&index| maps[index].targets[base] as usize == base);
    }
    factors.reverse();
    (factors, codes)
}
