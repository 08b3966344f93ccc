//! Compares canonical forms and the digests of orbits with the images that the reference interpreter's values give.

use std::collections::BTreeSet;
use std::ops::Range;

use fleetcheck_model::{Expansion, Instance, add_checksums, multiply_checksums};
use fleetcheck_tla::{Interpreter, Specification, State, Symbol, Value};
use fleetcheck_tla_model::{
    LoweredSpecification, LoweringOptions, PLANTED_FAULT, PlantedFault, REACH_COUNTS,
    lower_specification,
};
use itertools::Itertools;

use crate::load_specification;

const BATCH_LENGTH: usize = 12;
const BATCH_COUNT: usize = 8;

/// Each is an initial value and an assignment to `$`, with `n` and `m` in `N`, `v` in `V` and `i` in `0..2`.
const VARIABLES: [(&str, &str); 13] = [
    (
        "<<>>",
        "IF Cardinality(DOMAIN $) > 3 THEN <<>> ELSE (<<n, m, v>> :> (1 + i * Cardinality(DOMAIN $))) @@ $",
    ),
    (
        "[a \\in N \\X N |-> [b \\in V |-> [c \\in N |-> 0]]]",
        "[$ EXCEPT ![n, m][v][m] = i]",
    ),
    (
        "[a \\in N \\X N |-> [b \\in N |-> {}]]",
        "[$ EXCEPT ![n, m][m] = IF i = 0 THEN {} ELSE @ \\cup {v, n}]",
    ),
    ("0", "($ + i) % 9"),
    ("Nil", "n"),
    ("[a \\in N |-> 0]", "[$ EXCEPT ![n] = (@ + i + 1) % 11]"),
    (
        "[a \\in N |-> [b \\in N |-> Nil]]",
        "[$ EXCEPT ![n][m] = v]",
    ),
    (
        "[a \\in V |-> {}]",
        "[$ EXCEPT ![v] = IF n \\in @ THEN @ \\ {n} ELSE @ \\cup {n}]",
    ),
    (
        "{}",
        "IF Cardinality($) > 3 THEN {} ELSE $ \\cup {<<n, m, v>>}",
    ),
    (
        "{}",
        "IF Cardinality($) > 2 THEN {} ELSE $ \\cup {[to |-> {n, m}, body |-> v :> i, age |-> Cardinality($)]}",
    ),
    (
        "<<>>",
        "IF Len($) > 2 THEN Tail($) ELSE Append($, IF Len($) = 2 THEN <<v, n>> ELSE <<Nil, Nil>>)",
    ),
    ("<<>>", "(n :> <<m, i>>) @@ $"),
    (
        "[a \\in N |-> [log |-> <<>>, next |-> [b \\in V |-> 0], peer |-> Nil, term |-> 0]]",
        "[$ EXCEPT ![n].log = IF Len(@) > 2 THEN <<>> ELSE Append(@, i), ![m].next[v] = i, ![n].peer = m, ![m].term = (@ + 1) % 7]",
    ),
];
/// Sets with hundreds of flags, of which a few adjacent ones are set.
const SPARSE_VARIABLES: [(&str, &str); 4] = [
    (
        "[k \\in 0..8 |-> {}]",
        "[k \\in 0..8 |-> IF k = i THEN {<<v, a, b>> : a \\in {n, m}, b \\in N \\ {n}} \\cup {<<v, m, n>>} ELSE IF k = i + 3 /\\ $[0] # {} THEN {<<v, n, m>>} ELSE IF k = i + 6 /\\ $[1] # {} THEN {<<v, m, n>>} ELSE {}]",
    ),
    (
        "[k \\in 0..5 |-> {}]",
        "[k \\in 0..5 |-> IF k = i THEN {<<n, m, v>>} \\cup (IF Cardinality($[k]) < 3 THEN $[k] ELSE {}) ELSE IF k = i + 3 THEN {<<m, n, v>>} ELSE {}]",
    ),
    (
        "{}",
        "IF Cardinality($) > 9 THEN {} ELSE $ \\cup {<<i, Cardinality($), a, b>> : a \\in N \\ {n}, b \\in N \\ {m}} \\cup {<<i, Cardinality($), n, m>>}",
    ),
    ("Nil", "n"),
];
const GROUPS: [&str; 4] = [
    "Permutations(N)",
    "Permutations(N) \\cup Permutations(V)",
    "{n1 :> n2 @@ n2 :> n3 @@ n3 :> n1}",
    "{n1 :> n2 @@ n2 :> n1 @@ v1 :> v2 @@ v2 :> v1}",
];

fn generate_specification(random: &mut fastrand::Rng, choices: &[(&str, &str)]) -> Specification {
    let variables =
        Vec::from_iter((0..random.usize(2..6)).map(|_| random.choice(choices).unwrap()));
    let names = (0..variables.len())
        .map(|index| format!("x{index}"))
        .collect_vec();
    let init = (names.iter().zip(&variables)).map(|(name, it)| format!("{name} = {}", it.0));
    let steps = (names.iter().zip(&variables))
        .map(|(name, it)| format!("{name}' = {}", it.1.replace('$', name)));
    let module = format!(
        "---- MODULE Random ----\nEXTENDS Naturals, Sequences, FiniteSets, TLC
        CONSTANTS N, V, Nil, n1, n2, n3, v1, v2 VARIABLES {}
        Init == {}\nNext == \\E n, m \\in N, v \\in V, i \\in 0..2 : {}\nSymmetry == {}\n====",
        names.join(", "),
        init.format(" /\\ "),
        steps.format(" /\\ "),
        random.choice(GROUPS).unwrap(),
    );
    let config = format!(
        "INIT Init NEXT Next SYMMETRY Symmetry CONSTANTS Nil = Nil n1 = n1 n2 = n2 n3 = n3 v1 = v1 v2 = v2
        N = {{n1, n2, n3{}}} V = {{v1, v2{}}}",
        random.choice(["", "", ", n4"]).unwrap(),
        random.choice(["", ", v3"]).unwrap(),
    );
    load_specification(&module, &config)
}

pub fn permute_state(permutation: &Value, state: &State) -> State {
    let rename = |name| match permutation.apply_function(&Value::Model(Symbol::clone(&name))) {
        Some(Value::Model(image)) => image.clone(),
        _ => name,
    };
    (state.iter().map(|it| it.rename_model_values(&rename))).collect()
}

fn list_images(specification: &Specification, state: &State) -> BTreeSet<State> {
    let (mut images, mut pending) = (BTreeSet::from([state.clone()]), vec![state.clone()]);
    while let Some(state) = pending.pop() {
        for permutation in &specification.symmetry {
            let image = permute_state(permutation, &state);
            pending.extend(images.insert(image.clone()).then_some(image));
        }
    }
    images
}

/// Returns the digest of the keys of `states`, or `None` if one does not fit the layout.
fn compute_digest<'a>(
    lowered: &LoweredSpecification,
    states: impl IntoIterator<Item = &'a State>,
) -> Option<u128> {
    let model = lowered.get_model();
    let length =
        (model.get_description().key_word_count).unwrap_or(model.get_description().word_count);
    let keys = states
        .into_iter()
        .map(|state| Some(lowered.encode_state(state)?[..length].to_vec()));
    let checksum = model
        .create_expander()
        .compute_checksum(&keys.collect::<Option<Vec<_>>>()?.concat())?;
    Some(multiply_checksums(checksum, lowered.get_digest_factor()))
}

/// Returns the number of batches whose digest was compared, or `None` after a difference.
fn compare_orbits(seed: u64, variables: &[(&str, &str)]) -> Option<usize> {
    let random = &mut fastrand::Rng::with_seed(seed);
    let specification = &generate_specification(random, variables);
    let sampling_steps = random.choice([100, 3_000, 100_000]);
    let [reduced, plain] = [true, false].map(|uses_symmetry| {
        let options = LoweringOptions {
            uses_symmetry,
            sampling_steps,
            skips_overflow_search: true,
            ..LoweringOptions::default()
        };
        lower_specification(specification, &options, &|_| Instance::default()).unwrap()
    });
    let (model, interpreter) = (reduced.get_model(), Interpreter::new(specification));
    let (length, key_length) = (
        model.get_description().word_count,
        model.get_description().key_word_count?,
    );
    let (mut expander, mut expansion) = (model.clone().create_expander(), Expansion::default());
    let (mut batch, mut compared_count) = (vec![vec![0; length]], 0);
    model.run_start_state(0, &mut batch[0], &mut []);
    for _ in 0..BATCH_COUNT {
        let states = batch
            .iter()
            .map(|it| reduced.decode_state(it))
            .collect_vec();
        let orbits = states
            .iter()
            .map(|it| list_images(specification, it))
            .collect_vec();
        for (encoded, images) in batch.iter().zip(&orbits) {
            for image in random.choose_multiple(images, 4) {
                let other = reduced.encode_state(image)?;
                (other[..key_length] == encoded[..key_length]
                    && reduced.decode_state(&other) == *image)
                    .then_some(())?;
            }
        }
        let terms: Option<Vec<_>> = orbits
            .iter()
            .map(|images| compute_digest(&plain, images))
            .collect();
        if let Some(terms) = terms {
            (compute_digest(&reduced, &states)? == terms.into_iter().fold(0, add_checksums))
                .then_some(())?;
            compared_count += 1;
        }
        expander.expand_states(&batch.concat(), None, &mut expansion, &mut []);
        if !expansion.failures.is_empty() {
            break;
        }
        let mut expected = Vec::new();
        for state in &states {
            let next = &specification.behavior.as_ref()?.next;
            (interpreter.visit_successors(next, state, &mut |_, successor| {
                expected.push(successor);
                Ok(())
            }))
            .unwrap();
        }
        let successors = expansion.get_successors().chunks(length);
        let actual = successors.clone().map(|it| reduced.decode_state(it));
        (BTreeSet::from_iter(actual) == BTreeSet::from_iter(expected)).then_some(())?;
        batch = random.choose_multiple(successors.map(<[_]>::to_vec), BATCH_LENGTH);
    }
    Some(compared_count)
}

/// Returns the number of batches whose digest was compared.
fn compare_random_orbits(seeds: Range<u64>, variables: &[(&str, &str)]) -> usize {
    let compare = |seed| compare_orbits(seed, variables).unwrap_or_else(|| panic!("seed {seed}"));
    seeds.map(compare).sum()
}

#[test]
fn orbits_have_one_key_and_the_digest_of_their_images() {
    let compared_count = compare_random_orbits(0..40, &VARIABLES);
    assert!(compared_count > 120, "{compared_count} batches");
}

#[test]
fn orbits_with_sparse_flags_have_one_key() {
    compare_random_orbits(0..24, &SPARSE_VARIABLES);
    let [flag_count, long_key_count] =
        [PlantedFault::TruncatedFlagKey, PlantedFault::StoredLongKey]
            .map(|fault| REACH_COUNTS.with_borrow(|counts| counts[fault as usize]));
    println!("{flag_count} flags, {long_key_count} long keys");
    assert!(flag_count > 10_000 && long_key_count > 100);
}

#[test]
fn planted_faults_in_permutations_and_digests_are_caught() {
    for (fault, variables) in [
        (PlantedFault::UnmovedExtension, &VARIABLES[..]),
        (PlantedFault::UnmovedFlag, &VARIABLES),
        (PlantedFault::IgnoredExtension, &VARIABLES),
        (PlantedFault::TruncatedFlagKey, &SPARSE_VARIABLES),
        (PlantedFault::StoredLongKey, &SPARSE_VARIABLES),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let is_caught = |&seed: &u64| {
            !matches!(
                std::panic::catch_unwind(|| compare_orbits(seed, variables)),
                Ok(Some(_))
            )
        };
        assert_eq!((0..40).filter(is_caught).take(3).count(), 3, "{fault:?}");
    }
    PLANTED_FAULT.set(None);
}
