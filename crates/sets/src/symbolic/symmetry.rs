//! What Burnside's lemma needs to count the orbits of a set that is closed under a group.
//!
//! The number of orbits is the mean, over the permutations, of the states that each one fixes.
//! Conjugate permutations fix equally many, so one of each class is enough.

use std::collections::BTreeMap;

use fleetcheck_model::ir::Operator;
use fleetcheck_model::{CodeRequirement, FieldValues, PermutationClass, ScalarsetLayout};
use itertools::Itertools;

use super::Obstacle;
use super::execution::conjoin_all;
use super::slices::Slices;
use crate::term::{Shape, TermId, Terms};

const MAX_CLASS_COUNT: usize = 1024;
/// The number of classes of a larger scalarset exceeds `MAX_CLASS_COUNT`.
const MAX_SCALARSET_SIZE: usize = 22;
/// Bounds the depth of the terms that compare two rows.
const MAX_COMPARED_FIELD_COUNT: usize = 16;

#[derive(Clone)]
pub struct ConjugacyClass {
    /// The number of permutations in the class.
    pub size: u128,
    /// Holds in the states that one of them leaves unchanged.
    pub is_fixed: TermId,
}

/// Lists the classes, the identity first. No permutation may reorder a multiset.
pub fn list_classes(
    terms: &Terms,
    slices: &Slices,
    scalarsets: Option<&ScalarsetLayout>,
) -> Result<Vec<ConjugacyClass>, Obstacle> {
    const OBSTACLE: Obstacle = Obstacle::LargeSymmetryGroup(MAX_CLASS_COUNT);
    let no_scalarsets = ScalarsetLayout::default();
    let layout = scalarsets.unwrap_or(&no_scalarsets);
    if layout.sizes.iter().any(|&size| size > MAX_SCALARSET_SIZE) {
        return Err(OBSTACLE);
    }
    let cycle_types = (layout.sizes.iter().map(|&size| list_partitions(size, size)))
        .multi_cartesian_product()
        .take(MAX_CLASS_COUNT + 1)
        .collect_vec();
    let group_order = (layout.sizes.iter()).try_fold(1_u128, |order, &size| {
        order.checked_mul(compute_factorial(size))
    });
    let group_order = group_order
        .filter(|_| cycle_types.len() <= MAX_CLASS_COUNT)
        .ok_or(OBSTACLE)?;
    let create_class = |cycle_types: &Vec<Vec<usize>>| {
        let permutations = cycle_types
            .iter()
            .map(|lengths| create_permutation(lengths));
        let centralizers = cycle_types.iter().map(|lengths| count_centralizer(lengths));
        ConjugacyClass {
            size: group_order / centralizers.product::<u128>(),
            is_fixed: create_fixed_condition(terms, slices, layout, &permutations.collect_vec()),
        }
    };
    Ok(cycle_types.iter().map(create_class).collect())
}

/// Converts a `class` of a learned model.
pub fn convert_class(terms: &Terms, class: &PermutationClass) -> ConjugacyClass {
    let conditions = (class.requirements.iter()).map(|it| convert_requirement(terms, it));
    ConjugacyClass {
        size: class.size,
        is_fixed: conjoin_all(terms, conditions),
    }
}

fn convert_requirement(terms: &Terms, requirement: &CodeRequirement) -> TermId {
    let [source, target] = [requirement.source, requirement.target]
        .map(|field| field.map_or(TermId::FALSE, |it| terms.create_term(Shape::Field(it))));
    let codes = requirement.target_codes.iter();
    let is_free = Vec::from_iter(codes.clone().map(|it| u32::from(it.is_none())));
    let images = Vec::from_iter(codes.map(|it| it.unwrap_or(0)));
    let is_image = terms.create_binary(
        Operator::Equal,
        target,
        create_lookup(terms, source, &images, 0),
    );
    terms.disjoin_terms(create_lookup(terms, source, &is_free, 0), is_image)
}

/// Returns the entry of `table` at `index` minus `first_index`.
fn create_lookup(terms: &Terms, index: TermId, table: &[u32], first_index: u32) -> TermId {
    if table.iter().all_equal() {
        return TermId::from_code(table.first().copied().unwrap_or(0));
    }
    if table.len() > 2
        && (first_index..)
            .zip(table)
            .all(|(index, &entry)| index == entry)
    {
        return index;
    }
    let (low, high) = table.split_at(table.len() / 2);
    let middle = first_index + low.len() as u32;
    terms.create_select(
        terms.create_binary(Operator::Less, index, TermId::from_code(middle)),
        create_lookup(terms, index, low, first_index),
        create_lookup(terms, index, high, middle),
    )
}

/// Lists the descending sequences of parts up to `max_part` that sum to `total`, all ones first.
fn list_partitions(total: usize, max_part: usize) -> Vec<Vec<usize>> {
    if total == 0 {
        return vec![Vec::new()];
    }
    let partitions = (1..=max_part.min(total)).flat_map(|part| {
        let rests = list_partitions(total - part, part).into_iter();
        rests.map(move |rest| [vec![part], rest].concat())
    });
    partitions.collect()
}

fn compute_factorial(count: usize) -> u128 {
    (1..=count as u128).product()
}

/// Counts the permutations that commute with one whose cycles have the sorted `lengths`.
fn count_centralizer(lengths: &[usize]) -> u128 {
    let factors = (lengths.iter().dedup_with_count())
        .map(|(count, &length)| (length as u128).pow(count as u32) * compute_factorial(count));
    factors.product()
}

/// Each cycle consists of consecutive values, whose fields tend to lie in nearby layers.
fn create_permutation(cycle_lengths: &[usize]) -> Vec<usize> {
    let mut images = Vec::new();
    for &length in cycle_lengths {
        let start = images.len();
        images.extend((1..=length).map(|offset| start + offset % length));
    }
    images
}

fn create_fixed_condition(
    terms: &Terms,
    slices: &Slices,
    layout: &ScalarsetLayout,
    permutations: &[Vec<usize>],
) -> TermId {
    let read_field = |field: usize| slices.read_field(terms, field);
    let create_code = |code: usize| TermId::from_code(code as u32);
    let equalities = (layout.field_coordinates.iter().enumerate()).map(|(field, coordinates)| {
        let offsets = (coordinates.iter())
            .map(|entry| permutations[entry.scalarset][entry.value] * entry.stride);
        let target = layout.get_field_orbit(field) + offsets.sum::<usize>();
        let scalarsets = layout.field_values[field].list_scalarsets().into_iter();
        let images = scalarsets.flat_map(|(scalarset, first_code)| {
            (first_code..).zip(
                permutations[scalarset]
                    .iter()
                    .map(move |it| first_code + it),
            )
        });
        let moved = images.filter(|(code, image)| code != image);
        let image = moved.fold(read_field(field), |other, (code, image)| {
            let test = terms.create_binary(Operator::Equal, read_field(field), create_code(code));
            terms.create_select(test, create_code(image), other)
        });
        terms.create_binary(Operator::Equal, read_field(target), image)
    });
    conjoin_all(terms, equalities)
}

/// Lists, for each two adjacent values of a scalarset, the condition that the first has the greater row.
/// A *row* is the fields that only this value indexes and that hold no scalarset. Sorting the rows is
/// a permutation, so every orbit has a state in which no condition holds.
pub fn list_row_inversions(
    terms: &Terms,
    slices: &Slices,
    layout: &ScalarsetLayout,
) -> Vec<TermId> {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    for (field, coordinates) in layout.field_coordinates.iter().enumerate() {
        if let ([index], FieldValues::None) = (&coordinates[..], &layout.field_values[field])
            && index.value > 0
        {
            (rows.entry((index.scalarset, index.value)).or_default())
                .push([field - index.stride, field]);
        }
    }
    let compare_fields = |rest, fields: &[usize; 2]| {
        let [first, second] = fields.map(|field| slices.read_field(terms, field));
        let is_equal = terms.create_binary(Operator::Equal, first, second);
        terms.create_select(
            is_equal,
            rest,
            terms.create_binary(Operator::Less, second, first),
        )
    };
    let compare_rows = |pairs: &Vec<_>| {
        (pairs.iter().take(MAX_COMPARED_FIELD_COUNT).rev()).fold(TermId::FALSE, compare_fields)
    };
    rows.values().map(compare_rows).collect()
}
