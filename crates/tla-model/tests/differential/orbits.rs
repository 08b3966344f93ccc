//! Compares the conditions by which sets count orbits with the interpreter's permutation of values.

use std::collections::{BTreeMap, BTreeSet};

use fleetcheck_model::{Expansion, Instance, Model, Outcome, PermutationClass};
use fleetcheck_tla::{Specification, Value};
use fleetcheck_tla_model::{LoweringOptions, PLANTED_FAULT, PlantedFault, lower_specification};

use crate::load_specification;

const SPECIFICATION_COUNT: u64 = 48;
const MAX_STATE_COUNT: usize = 4_000;

/// The initial value and the updates of a variable `v`, which may use the nodes `n` and `m` and the document `d`.
const VARIABLES: [(&str, &[&str]); 8] = [
    ("None", &["n", "d", "<<n, m>>"]),
    ("{}", &["{n, m}", r"v \ {n}"]),
    ("{}", &["{{n, m}}", "{{d}, {}}"]),
    ("<<>>", &["<<n, m>>", "<<d>>"]),
    ("<<>>", &["n :> d", "(n :> m) @@ (m :> n)"]),
    (
        r"[k \in Nodes |-> [doc |-> None, peers |-> {}]]",
        &[r"[k \in Nodes |-> [doc |-> IF k = n THEN d ELSE None, peers |-> {k} \cap {m}]]"],
    ),
    (
        r"[k \in Nodes \X Docs |-> {}]",
        &[r"[k \in Nodes \X Docs |-> IF k = <<n, d>> THEN {m} ELSE {}]"],
    ),
    (
        "{}",
        &[r"{r \in v : r.from = m /\ m # n} \cup {[from |-> n, to |-> m, doc |-> d]}"],
    ),
];

fn generate_specification(seed: u64) -> Specification {
    let mut random = fastrand::Rng::with_seed(seed);
    let [first, second] = [("x", "y"), ("y", "x")].map(|(name, other)| {
        let (initial, updates) = random.choice(VARIABLES).unwrap();
        let actions = updates.iter().map(|update| {
            format!(r"\/ ({name}' = (LET v == {name} IN {update}) /\ UNCHANGED {other}) ")
        });
        (initial, actions.collect::<String>())
    });
    let module = format!(
        r"---- MODULE Random ----
EXTENDS TLC
CONSTANTS Nodes, Docs, None
VARIABLES x, y
Init == x = {} /\ y = {}
Next == \E n, m \in Nodes, d \in Docs : FALSE {} {}
Swaps == Permutations(Nodes) \cup Permutations(Docs)
====",
        first.0, second.0, first.1, second.1
    );
    let constants = "CONSTANTS Nodes = {a, b, c} Docs = {d1, d2} None = None";
    load_specification(
        &module,
        &format!("INIT Init NEXT Next SYMMETRY Swaps {constants}"),
    )
}

fn list_states(model: std::sync::Arc<dyn Model>) -> Option<BTreeSet<Vec<u64>>> {
    let mut state = vec![0; model.get_description().word_count];
    assert_eq!(
        model.run_start_state(0, &mut state, &mut []),
        Outcome::Fired
    );
    let (mut states, mut pending) = (BTreeSet::from([state.clone()]), vec![state]);
    let (mut expander, mut expansion) = (model.create_expander(), Expansion::default());
    while let Some(state) = pending.pop() {
        expander.expand_states(&state, None, &mut expansion, &mut []);
        (expansion.failures.is_empty() && states.len() < MAX_STATE_COUNT).then_some(())?;
        let successors = expansion
            .get_successors()
            .chunks(state.len())
            .map(<[_]>::to_vec);
        pending.extend(successors.filter(|it| states.insert(it.clone())));
    }
    Some(states)
}

fn find_least_image(specification: &Specification, state: Value) -> Value {
    let (mut images, mut pending) = (BTreeSet::from([state.clone()]), vec![state]);
    while let Some(state) = pending.pop() {
        for permutation in &specification.symmetry {
            let image = state.rename_model_values(&|name| match permutation
                .apply_function(&Value::Model(name.clone()))
            {
                Some(Value::Model(image)) => image.clone(),
                _ => name,
            });
            pending.extend(images.insert(image.clone()).then_some(image));
        }
    }
    images.pop_first().unwrap()
}

/// Returns whether each orbit has the weight of the group, or `None` if the specification has no small layout.
fn check_weights(seed: u64) -> Option<bool> {
    let specification = generate_specification(seed);
    let options = LoweringOptions {
        uses_symmetry: true,
        is_for_sets: true,
        sampling_steps: Some(1 << 17),
        ..LoweringOptions::default()
    };
    let lowered = lower_specification(&specification, &options, &|_| Instance::default()).unwrap();
    let model = lowered.get_model();
    let description = model.get_description();
    let classes = &description.orbit_counting.as_ref()?.classes;
    let mut weights = BTreeMap::new();
    for state in list_states(model.clone())? {
        let get_code = |field: Option<u32>| {
            field.map_or(0, |it| {
                description.fields[it as usize].get_code(&state) as u32
            })
        };
        let is_fixed = |class: &&PermutationClass| {
            class.requirements.iter().all(|it| {
                it.target_codes[get_code(it.source) as usize]
                    .is_none_or(|code| code == get_code(it.target))
            })
        };
        let values = Value::Tuple(lowered.decode_state(&state).into());
        let weight = weights.entry(find_least_image(&specification, values));
        *weight.or_insert(0) += 1 + classes
            .iter()
            .filter(is_fixed)
            .map(|it| it.size)
            .sum::<u128>();
    }
    Some(weights.values().all(|&weight| weight == 12))
}

#[test]
fn every_orbit_has_the_weight_of_the_group() {
    let results = Vec::from_iter((0..SPECIFICATION_COUNT).map(check_weights));
    assert!(!results.contains(&Some(false)), "{results:?}");
    let count = results.iter().flatten().count();
    assert!(count >= 30, "only {count} specifications are compared");
    println!("{count} specifications are compared");
}

#[test]
fn a_planted_omission_of_an_element_is_caught() {
    PLANTED_FAULT.set(Some(PlantedFault::UnrelatedElement));
    assert!((0..SPECIFICATION_COUNT).any(|seed| check_weights(seed) == Some(false)));
}
