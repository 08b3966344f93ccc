//! Symmetry reduction over scalarsets.
//!
//! The values of all permuted scalarsets are numbered consecutively and called *elements*. A
//! *labeling* maps each element to an element of the same scalarset, bijectively.

mod enumeration;
mod family;
mod hashing;
mod large_rows;
mod multisets;
mod partition;
mod rows;
mod search;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use fleetcheck_model::{
    Canonicalizer, CompileError, Coordinate, Description, Field, ScalarsetLayout, Symmetry,
};
use itertools::Itertools;
use num_bigint::BigUint;

use enumeration::EnumeratingCanonicalizer;
use family::FamilySet;
use search::SearchCanonicalizer;

/// The product of the symmetric groups of several scalarsets, acting on a model's states and rules.
#[derive(Clone)]
pub struct ScalarsetGroup {
    action: Arc<Action>,
    /// Every field that a permutation can move or change.
    families: Arc<FamilySet>,
}

/// A member of a [`ScalarsetGroup`].
#[derive(Clone, Debug)]
pub struct Permutation {
    labeling: Vec<u8>,
}

/// A [`ScalarsetLayout`] together with the positions of the fields and the numbering of elements.
struct Action {
    layout: ScalarsetLayout,
    fields: Vec<Field>,
    word_count: usize,
    /// The elements of each scalarset.
    element_ranges: Vec<Range<usize>>,
}

/// The element for which each code of a field stands. Any code beyond its length stands for none.
struct ValueTable(Vec<Option<u8>>);

impl ValueTable {
    #[inline(always)]
    fn find_element(&self, code: u64) -> Option<usize> {
        self.0
            .get(code as usize)
            .copied()
            .flatten()
            .map(usize::from)
    }

    #[inline(always)]
    fn map_code(&self, labeling: &[u8], code: u64) -> u64 {
        let element = self.find_element(code);
        element.map_or(code, |it| code + u64::from(labeling[it]) - it as u64)
    }
}

impl Action {
    fn count_elements(&self) -> usize {
        self.element_ranges.last().map_or(0, |range| range.end)
    }

    fn get_element(&self, coordinate: &Coordinate) -> usize {
        self.element_ranges[coordinate.scalarset].start + coordinate.value
    }

    fn create_value_table(&self, field: usize) -> ValueTable {
        let mut elements = Vec::new();
        for (scalarset, first_code) in self.layout.field_values[field].list_scalarsets() {
            elements.resize(first_code, None);
            elements.extend(
                self.element_ranges[scalarset]
                    .clone()
                    .map(|it| Some(it as u8)),
            );
        }
        ValueTable(elements)
    }

    /// Returns the image of `rule` under the labeling `get_label`.
    fn permute_rule(&self, rule: usize, get_label: impl Fn(usize) -> usize) -> usize {
        let coordinates = self.layout.rule_coordinates[rule].iter();
        coordinates.fold(rule, |image, coordinate| {
            let element = self.get_element(coordinate);
            image + get_label(element) * coordinate.stride - element * coordinate.stride
        })
    }
}

impl ScalarsetGroup {
    /// Creates the group of `layout`, which must describe the fields and rules of `description`.
    pub fn new(layout: ScalarsetLayout, description: &Description) -> Self {
        assert_eq!(layout.field_coordinates.len(), description.fields.len());
        assert_eq!(layout.rule_coordinates.len(), description.rules.len());
        Self::from_fields(layout, description.fields.clone(), description.word_count)
    }

    fn from_fields(layout: ScalarsetLayout, fields: Vec<Field>, word_count: usize) -> Self {
        let mut element_count = 0;
        let element_ranges = (layout.sizes.iter())
            .map(|size| {
                element_count += size;
                element_count - size..element_count
            })
            .collect();
        assert!(element_count <= ScalarsetLayout::MAX_VALUE_COUNT);
        let action = Action {
            layout,
            fields,
            word_count,
            element_ranges,
        };
        let families = FamilySet::new(&action);
        Self {
            families: Arc::new(families),
            action: Arc::new(action),
        }
    }

    /// Returns the group that permutes only the scalarsets that satisfy `is_kept`.
    fn create_subgroup(&self, is_kept: impl Fn(usize) -> bool) -> Self {
        let action = &self.action;
        let layout = action.layout.select_scalarsets(is_kept);
        Self::from_fields(layout, action.fields.clone(), action.word_count)
    }

    /// Lists all permutations, beginning with the identity.
    pub fn list_permutations(&self) -> impl Iterator<Item = Permutation> {
        (self.action.element_ranges.iter())
            .map(|range| (range.start as u8..range.end as u8).permutations(range.len()))
            .multi_cartesian_product()
            .map(|labels| Permutation {
                labeling: labels.concat(),
            })
    }

    /// Returns the distinct permutations among `draw_count` draws from a fixed random sequence.
    pub fn sample_permutations(&self, draw_count: usize) -> impl Iterator<Item = Permutation> {
        let mut random = fastrand::Rng::with_seed(0);
        let mut labeling: Vec<u8> = (0..self.action.count_elements() as u8).collect();
        let mut seen = HashSet::new();
        (0..draw_count).filter_map(move |_| {
            for range in &self.action.element_ranges {
                random.shuffle(&mut labeling[range.clone()]);
            }
            let labeling = labeling.clone();
            (seen.insert(labeling.clone())).then_some(Permutation { labeling })
        })
    }

    pub fn permute_state(&self, permutation: &Permutation, state: &[u64]) -> Vec<u64> {
        let mut image = state.to_vec();
        (self.families).write_image(&permutation.labeling, state, &mut image);
        image
    }

    /// The parameter of a `choose` stays, although the permutation may move its element.
    pub fn permute_rule(&self, permutation: &Permutation, rule: usize) -> usize {
        let get_label = |element| usize::from(permutation.labeling[element]);
        self.action.permute_rule(rule, get_label)
    }

    /// Whether every permutation of `scalarset` maps `states` onto itself.
    pub fn is_closed(&self, scalarset: usize, states: &HashSet<Vec<u64>>) -> bool {
        self.list_generators(scalarset).all(|permutation| {
            (states.iter()).all(|state| states.contains(&self.permute_state(&permutation, state)))
        })
    }

    /// Lists the transpositions of adjacent values, which generate the permutations of `scalarset`.
    fn list_generators(&self, scalarset: usize) -> impl Iterator<Item = Permutation> {
        let elements = &self.action.element_ranges[scalarset];
        (elements.start + 1..elements.end).map(|element| {
            let mut labeling: Vec<u8> = (0..self.action.count_elements() as u8).collect();
            labeling.swap(element - 1, element);
            Permutation { labeling }
        })
    }

    /// Creates the canonicalizer that handles every layout. [`Symmetry::create_canonicalizer`]
    /// prefers a faster one where that applies.
    pub fn create_general_canonicalizer(&self) -> Box<dyn Canonicalizer> {
        Box::new(SearchCanonicalizer::new(
            self.action.clone(),
            self.families.clone(),
        ))
    }
}

impl Symmetry for ScalarsetGroup {
    fn get_layout(&self) -> &ScalarsetLayout {
        &self.action.layout
    }

    fn get_rule_orbit(&self, rule: usize) -> usize {
        find_least_image(rule, &self.action.layout.rule_coordinates[rule])
    }

    fn create_canonicalizer(&self) -> Result<Box<dyn Canonicalizer>, CompileError> {
        // The other methods move whole fields, and rename only fields that hold nothing but a scalarset.
        if self.action.layout.has_unions_or_multisets() {
            return Ok(self.create_general_canonicalizer());
        }
        if let Some(canonicalizer) = rows::create_canonicalizer(self)? {
            return Ok(canonicalizer);
        }
        if let Some(canonicalizer) = EnumeratingCanonicalizer::new(self)? {
            return Ok(Box::new(canonicalizer));
        }
        Ok(self.create_general_canonicalizer())
    }
}

/// Returns the least image of `index`: it numbers the values of each scalarset in order of first
/// occurrence, from the largest stride down.
fn find_least_image(index: usize, coordinates: &[Coordinate]) -> usize {
    let mut coordinates = coordinates.to_vec();
    coordinates.sort_by_key(|coordinate| std::cmp::Reverse(coordinate.stride));
    let mut seen: Vec<(usize, usize)> = Vec::new();
    coordinates.iter().fold(index, |image, coordinate| {
        let key = (coordinate.scalarset, coordinate.value);
        let earlier = seen.iter().take_while(|&&other| other != key);
        let value = earlier.filter(|other| other.0 == key.0).count();
        if !seen.contains(&key) {
            seen.push(key);
        }
        image + value * coordinate.stride - coordinate.value * coordinate.stride
    })
}

/// Returns the index of a Young subgroup in the group, saturating: the number of ways to assign
/// the elements of each scalarset to consecutive cells. `continues_cell(i)` tells whether elements
/// `i - 1` and `i` share a cell.
fn count_assignments(action: &Action, continues_cell: impl Fn(usize) -> bool) -> u128 {
    divide_assignment_count(action, continues_cell, 1)
}

/// Returns the exact value of [`count_assignments`] divided by `divisor`. Only the quotient saturates.
fn divide_assignment_count(
    action: &Action,
    continues_cell: impl Fn(usize) -> bool,
    divisor: u128,
) -> u128 {
    // The product of each prefix of these fractions is an integer.
    let iterate_fractions = || {
        action.element_ranges.iter().flat_map(|range| {
            let elements = (range.start + 1..range.end).zip(2_u128..);
            elements.scan(1_u128, |cell_size, (element, assigned_count)| {
                *cell_size = 1 + u128::from(continues_cell(element)) * *cell_size;
                Some((assigned_count, *cell_size))
            })
        })
    };
    let count = iterate_fractions().try_fold(1_u128, |count, (numerator, denominator)| {
        Some(count.checked_mul(numerator)? / denominator)
    });
    if let Some(count) = count {
        return count / divisor;
    }
    let count = iterate_fractions().fold(BigUint::from(1_u8), |count, (numerator, denominator)| {
        count * numerator / denominator
    });
    u128::try_from(count / divisor).unwrap_or(u128::MAX)
}
