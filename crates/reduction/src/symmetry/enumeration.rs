//! Canonical forms for layouts whose relations all involve a scalarset of two or three values.
//!
//! Every permutation of those scalarsets is tried, and the other scalarsets are sorted after each.
//! Such a permutation is linear on the bits of a state, because every permutation of the codes 1,
//! 2 and 3 preserves their exclusive or. So it runs as a few masked rotations per word.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use fleetcheck_model::{Canonicalizer, CompileError};
use itertools::Itertools;

use super::rows::RowCanonicalizer;
use super::{Action, Permutation, ScalarsetGroup, compare_states};

/// With more permutations than this, the general search is about as fast.
const MAX_PERMUTATION_COUNT: usize = 12;

/// Bound on the length of a state, whose copies live on the stack.
const MAX_WORD_COUNT: usize = 32;

pub(super) struct EnumeratingCanonicalizer {
    action: Arc<Action>,
    /// The identity comes first.
    maps: Vec<LinearMap>,
    rows: RowCanonicalizer,
    core_mask: Vec<u64>,
}

struct LinearMap {
    labeling: Vec<u8>,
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
            labeling: permutation.labeling,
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
    pub fn new(group: &ScalarsetGroup, leaf_mask: &[u64]) -> Result<Option<Self>, CompileError> {
        if group.action.word_count > MAX_WORD_COUNT {
            return Ok(None);
        }
        for enumerated in list_choices(&group.action.layout.sizes) {
            let is_sorted = |scalarset| !enumerated.contains(&scalarset);
            let sorted_group = group.create_subgroup(is_sorted);
            if let Some(rows) = RowCanonicalizer::new(&sorted_group, leaf_mask)? {
                let subgroup = group.create_subgroup(|scalarset| !is_sorted(scalarset));
                return Ok(Some(Self {
                    maps: (subgroup.list_permutations())
                        .map(|permutation| LinearMap::new(&subgroup, permutation))
                        .collect(),
                    action: subgroup.action,
                    rows,
                    core_mask: leaf_mask.iter().map(|word| !word).collect(),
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
    fn canonicalize_state(&self, state: &mut [u64], rule: Option<usize>) -> Option<usize> {
        let mut buffers = [[0; MAX_WORD_COUNT]; 2];
        let [original, image] = buffers.each_mut().map(|buffer| &mut buffer[..state.len()]);
        original.copy_from_slice(state);
        let mut best = (&self.maps[0], self.rows.sort_rows(state));
        for map in &self.maps[1..] {
            map.write_image(original, image);
            let ranks = self.rows.sort_rows(image);
            if compare_states(&self.core_mask, image, state) == Ordering::Less {
                state.copy_from_slice(image);
                best = (map, ranks);
            }
        }
        let rule = (self.action).permute_rule(rule?, |element| best.0.labeling[element].into());
        Some(self.rows.permute_rule(rule, best.1))
    }

    fn count_orbit(&self, state: &[u64]) -> u128 {
        let image = &mut [0; MAX_WORD_COUNT][..state.len()];
        let automorphisms = self.maps[1..].iter().filter(|map| {
            map.write_image(state, image);
            self.rows.sort_rows(image);
            image == state
        });
        self.rows.count_orbit(state) * (self.maps.len() / (1 + automorphisms.count())) as u128
    }

    /// The class consists of the ties of the rows and of the maps that fix the core. A core that
    /// some map restores only after sorting has none.
    fn classify_core(&self, core: &[u64]) -> Option<u64> {
        let image = &mut [0; MAX_WORD_COUNT][..core.len()];
        let mut class = self.rows.classify_core(core)?;
        for map in &self.maps[1..] {
            map.write_image(core, image);
            let is_fixed = image == core;
            self.rows.sort_rows(image);
            if !is_fixed && image == core {
                return None;
            }
            class = class << 1 | u64::from(is_fixed);
        }
        Some(class)
    }
}
