//! Compares the canonicalizers with an enumeration of all permutations.

mod support;

use std::collections::BTreeSet;

use fleetcheck_model::{Canonicalizer, Layout, Model, Symmetry};
use fleetcheck_murphi::symmetry::{analyze_symmetry, describe_scalarsets};
use fleetcheck_reduction::ScalarsetGroup;
use itertools::Itertools;

struct Fixture {
    group: ScalarsetGroup,
    layout: Layout,
    rule_count: usize,
}

impl Fixture {
    fn new(p_size: usize, q_size: usize, variables: &str) -> Self {
        let (typed, model) = support::compile_model(&format!(
            "type P: scalarset({p_size}); Q: scalarset({q_size}); var {variables}
             startstate begin end;
             ruleset p: P; i: 0..1; q: Q; r: P do rule begin end; end; rule begin end;"
        ));
        let scalarsets = describe_scalarsets(&typed, &analyze_symmetry(&typed, true).symmetric);
        Self {
            group: ScalarsetGroup::new(scalarsets, model.get_description()),
            layout: model.get_program().layout.clone(),
            rule_count: model.get_description().rules.len(),
        }
    }

    /// Sparse states are frequent, because they have ties and automorphisms.
    fn generate_state(&self, random: &mut fastrand::Rng) -> Vec<u64> {
        let (density, spread) = (random.f32() * 1.3, random.i64(1..6));
        self.layout
            .pack_state((0..self.layout.get_fields().len()).map(|field| {
                let values = self.layout.get_domain(field).get_values();
                let value = random.i64(values.low..=values.high.min(values.low + spread));
                (random.f32() < density).then_some(value)
            }))
    }
}

fn find_representative(canonicalizer: &dyn Canonicalizer, state: &[u64]) -> Vec<u64> {
    let mut representative = state.to_vec();
    canonicalizer.canonicalize_state(&mut representative);
    representative
}

/// Checks the contract of [`Canonicalizer`] on random states.
fn check_canonicalizer(fixture: &Fixture, canonicalizer: &dyn Canonicalizer) {
    let (group, permutations) = (
        &fixture.group,
        fixture.group.list_permutations().collect_vec(),
    );
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..400 {
        let state = fixture.generate_state(&mut random);
        let representative = find_representative(canonicalizer, &state);
        let orbit: BTreeSet<_> = (permutations.iter())
            .map(|permutation| group.permute_state(permutation, &state))
            .collect();
        assert!(orbit.contains(&representative));
        for member in &orbit {
            assert_eq!(find_representative(canonicalizer, member), representative);
        }
        assert_eq!(
            canonicalizer.count_orbit(&representative),
            orbit.len() as u128
        );
    }
}

fn check_layout(p_size: usize, q_size: usize, variables: &str) {
    let fixture = Fixture::new(p_size, q_size, variables);
    check_canonicalizer(&fixture, &*fixture.group.create_canonicalizer().unwrap());
    check_canonicalizer(&fixture, &*fixture.group.create_general_canonicalizer());
}

#[test]
fn canonicalizes_rows() {
    for size in 2..=6 {
        let variables = "fixed: 0..9; a: array [P] of record x: boolean; y: 0..2; end;
                         b: array [0..1] of array [P] of boolean; owners: array [0..1] of P;";
        check_layout(size, 1, variables);
    }
}

#[test]
fn canonicalizes_rows_of_several_words_and_scalarsets() {
    let variables = "a: array [P] of array [0..3] of 0..1000000000; b: array [Q] of boolean;
                     c: array [P] of 0..9000000000000000000; p: P; q: Q;";
    check_layout(3, 3, variables);
}

/// Too many permutations to list, so the general search is the reference.
#[test]
fn canonicalizes_rows_of_large_scalarsets() {
    let mut random = fastrand::Rng::with_seed(1);
    for (p_size, q_size, length) in [(17, 1, 0), (14, 9, 1), (20, 2, 4), (18, 3, 12)] {
        let variables = format!(
            "a: array [P] of boolean; b: array [Q] of 0..2; p: P; q: Q; fixed: 0..9;
             c: array [P] of array [0..{length}] of 0..1000000000;"
        );
        let fixture = Fixture::new(p_size, q_size, &variables);
        let group = &fixture.group;
        let (sorter, general) = (
            group.create_canonicalizer().unwrap(),
            group.create_general_canonicalizer(),
        );
        for _ in 0..100 {
            let state = fixture.generate_state(&mut random);
            let (sorted, expected) = (
                find_representative(&*sorter, &state),
                find_representative(&*general, &state),
            );
            assert_eq!(find_representative(&*general, &sorted), expected);
            assert_eq!(sorter.count_orbit(&sorted), general.count_orbit(&expected));
            for permutation in group.sample_permutations(8) {
                let image = group.permute_state(&permutation, &state);
                assert_eq!(find_representative(&*sorter, &image), sorted);
            }
        }
    }
}

#[test]
fn canonicalizes_functions() {
    check_layout(5, 1, "next: array [P] of P; flag: array [P] of boolean;");
    check_layout(
        3,
        3,
        "data: array [P] of Q; owner: array [Q] of P; last: Q;",
    );
}

#[test]
fn canonicalizes_relations_with_small_scalarsets() {
    for (p_size, q_size) in [(2, 2), (3, 2), (4, 2), (4, 3)] {
        let variables = "cache: array [P] of record state: 0..2; data: Q; end; owner: P; data: Q;
                         seen: array [P] of array [Q] of 0..0; wide: array [Q] of 0..9000000000000;";
        check_layout(p_size, q_size, variables);
    }
    check_layout(4, 4, "data: array [P] of Q; owner: array [Q] of P;");
}

#[test]
fn canonicalizes_nested_indexes() {
    check_layout(
        5,
        1,
        "edge: array [P] of array [P] of 0..0; mark: array [P] of 0..0;",
    );
    let variables = "a: array [P] of array [0..1] of array [Q] of record x: P; y: 0..0; end;
                     b: array [Q] of array [P] of array [P] of 0..0;";
    check_layout(3, 2, variables);
}

/// Refinement cannot separate the elements of a permutation's cycles, so the search must branch.
#[test]
fn counts_conjugacy_classes() {
    let fixture = Fixture::new(7, 1, "next: array [P] of P;");
    let canonicalizer = fixture.group.create_canonicalizer().unwrap();
    let class_sizes = (0..7).permutations(7).counts_by(|images| {
        let state = fixture.layout.pack_state(images.into_iter().map(Some));
        find_representative(&*canonicalizer, &state)
    });
    assert_eq!(class_sizes.len(), 15, "7 has 15 integer partitions");
    for (representative, size) in class_sizes {
        assert_eq!(canonicalizer.count_orbit(&representative), size as u128);
    }
}

/// An enumeration of the 20! automorphisms would not end.
#[test]
fn prunes_automorphisms_that_are_not_transpositions() {
    let fixture = Fixture::new(20, 20, "data: array [P] of Q;");
    let canonicalizer = fixture.group.create_canonicalizer().unwrap();
    let state = fixture.layout.pack_state((0..20).map(Some));
    let reversed = fixture.layout.pack_state((0..20).rev().map(Some));
    let representative = find_representative(&*canonicalizer, &state);
    assert_eq!(
        find_representative(&*canonicalizer, &reversed),
        representative
    );
    assert_eq!(
        canonicalizer.count_orbit(&representative),
        (1..=20).product()
    );
}

/// A sorting network that sorts all sequences of two values sorts every sequence.
#[test]
fn counts_orbits_of_bits() {
    for size in 2..=17 {
        let fixture = Fixture::new(size, 1, "bits: array [P] of boolean;");
        let canonicalizer = fixture.group.create_canonicalizer().unwrap();
        let orbit_sizes = (0..1 << size).counts_by(|bits| {
            let values = (0..size).map(|index| Some(bits >> index & 1));
            find_representative(&*canonicalizer, &fixture.layout.pack_state(values))
        });
        assert_eq!(orbit_sizes.len(), size + 1);
        for (representative, orbit_size) in orbit_sizes {
            assert_eq!(
                canonicalizer.count_orbit(&representative),
                orbit_size as u128
            );
        }
    }
}

#[test]
fn finds_least_rule_of_each_orbit() {
    let fixture = Fixture::new(3, 2, "data: array [P] of Q;");
    let permutations = fixture.group.list_permutations().collect_vec();
    for rule in 0..fixture.rule_count {
        let images = (permutations.iter()).map(|entry| fixture.group.permute_rule(entry, rule));
        assert_eq!(Some(fixture.group.get_rule_orbit(rule)), images.min());
    }
}

/// A search of every order of the rings would not end.
#[test]
fn canonicalizes_many_rings_of_different_lengths() {
    let fixture = Fixture::new(36, 1, "next: array [P] of P;");
    let mut images = Vec::new();
    for length in [2, 3, 4].repeat(4) {
        let start = images.len() as i64;
        images.extend((1..=length).map(|offset| Some(start + offset % length)));
    }
    let state = fixture.layout.pack_state(images);
    let canonicalizer = fixture.group.create_canonicalizer().unwrap();
    let representative = find_representative(&*canonicalizer, &state);
    for permutation in fixture.group.sample_permutations(20) {
        let image = fixture.group.permute_state(&permutation, &state);
        assert_eq!(find_representative(&*canonicalizer, &image), representative);
    }
    // 36! / (4!^3 * (2 * 3 * 4)^4)
    let expected = (1..=34).product::<u128>() / 24_u128.pow(7) * 35 * 36;
    assert_eq!(canonicalizer.count_orbit(&representative), expected);
}
