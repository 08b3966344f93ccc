//! Canonical forms for layouts whose relations all involve a scalarset of two or three values.
//!
//! Every permutation of those scalarsets is tried, and the other scalarsets are sorted after each.
//! Such a permutation is linear on the bits of a state, because every permutation of the codes 1,
//! 2 and 3 preserves their exclusive or. So it runs as a few masked rotations per word.

use std::collections::BTreeMap;

use fleetcheck_model::{Canonicalizer, CompileError};
use itertools::Itertools;

use super::{Permutation, ScalarsetGroup, rows};

/// With more permutations than this, the general search is about as fast.
const MAX_PERMUTATION_COUNT: usize = 12;

/// Bound on the length of a state, whose copies live on the stack.
const MAX_WORD_COUNT: usize = 32;

pub(super) struct EnumeratingCanonicalizer {
    /// The identity comes first.
    maps: Vec<LinearMap>,
    rows: Box<dyn Canonicalizer>,
}

struct LinearMap {
    /// Per word of the image, the terms of an exclusive or.
    terms: Vec<Vec<Term>>,
}

struct Term {
    word: usize,
    mask: u64,
    rotation: u32,
}

impl LinearMap {
    fn new(group: &ScalarsetGroup, permutation: Permutation) -> Self {
        let word_count = group.action.word_count;
        let mut masks = vec![BTreeMap::<_, u64>::new(); word_count];
        for (word, bit) in (0..word_count).cartesian_product(0..64) {
            let mut unit = vec![0; word_count];
            unit[word] = 1 << bit;
            for (masks, mut bits) in masks
                .iter_mut()
                .zip(group.permute_state(&permutation, &unit))
            {
                while bits != 0 {
                    let rotation = (64 + bits.trailing_zeros() - bit) % 64;
                    *masks.entry((word, rotation)).or_default() |= 1 << bit;
                    bits &= bits - 1;
                }
            }
        }
        let create_term = |((word, rotation), mask)| Term {
            word,
            mask,
            rotation,
        };
        Self {
            terms: (masks.into_iter())
                .map(|masks| masks.into_iter().map(create_term).collect())
                .collect(),
        }
    }

    fn write_image(&self, state: &[u64], image: &mut [u64]) {
        for (word, terms) in image.iter_mut().zip(&self.terms) {
            *word = terms.iter().fold(0, |bits, term| {
                bits ^ (state[term.word] & term.mask).rotate_left(term.rotation)
            });
        }
    }
}

impl EnumeratingCanonicalizer {
    /// Returns `None` if no choice of few permutations leaves a layout that can be sorted.
    pub fn new(group: &ScalarsetGroup) -> Result<Option<Self>, CompileError> {
        if group.action.word_count > MAX_WORD_COUNT {
            return Ok(None);
        }
        for enumerated in list_choices(&group.action.layout.sizes) {
            let is_sorted = |scalarset| !enumerated.contains(&scalarset);
            let sorted_group = group.create_subgroup(is_sorted);
            if let Some(rows) = rows::create_canonicalizer(&sorted_group)? {
                let subgroup = group.create_subgroup(|scalarset| !is_sorted(scalarset));
                return Ok(Some(Self {
                    maps: (subgroup.list_permutations())
                        .map(|permutation| LinearMap::new(&subgroup, permutation))
                        .collect(),
                    rows,
                }));
            }
        }
        Ok(None)
    }
}

/// Lists the sets of scalarsets that may be enumerated, those with the fewest permutations first.
fn list_choices(sizes: &[usize]) -> impl Iterator<Item = Vec<usize>> {
    let count_permutations = |choice: &Vec<usize>| {
        let factors = choice.iter().flat_map(|&scalarset| 1..=sizes[scalarset]);
        factors.product::<usize>()
    };
    (1..=MAX_PERMUTATION_COUNT.ilog2() as usize)
        .flat_map(|length| {
            sizes
                .iter()
                .positions(|&size| size <= 3)
                .combinations(length)
        })
        .filter(|choice| count_permutations(choice) <= MAX_PERMUTATION_COUNT)
        .sorted_by_key(count_permutations)
}

impl Canonicalizer for EnumeratingCanonicalizer {
    fn canonicalize_state(&self, state: &mut [u64]) {
        let mut buffers = [[0; MAX_WORD_COUNT]; 2];
        let [original, image] = buffers.each_mut().map(|buffer| &mut buffer[..state.len()]);
        original.copy_from_slice(state);
        self.rows.canonicalize_state(state);
        for map in &self.maps[1..] {
            map.write_image(original, image);
            self.rows.canonicalize_state(image);
            if *image < *state {
                state.copy_from_slice(image);
            }
        }
    }

    fn count_orbit(&self, state: &[u64]) -> u128 {
        let image = &mut [0; MAX_WORD_COUNT][..state.len()];
        let automorphisms = self.maps[1..].iter().filter(|map| {
            map.write_image(state, image);
            self.rows.canonicalize_state(image);
            image == state
        });
        let image_count = self.maps.len() / (1 + automorphisms.count());
        self.rows
            .count_orbit(state)
            .saturating_mul(image_count as u128)
    }
}
