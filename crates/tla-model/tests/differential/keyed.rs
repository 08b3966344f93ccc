//! Random specifications whose processes name a document, with a bag of messages and a table of rows, in closed layouts.

use std::ops::Range;

use fleetcheck_model::Instance;
use fleetcheck_sets::{IMPORT_FAULT, ImportFault, Plan, SymbolicModel};
use fleetcheck_tla::Interpreter;
use fleetcheck_tla_model::{
    LoweringOptions, PLANTED_FAULT, PlantedFault, REACH_COUNTS, lower_specification,
};
use itertools::Itertools;
use rayon::prelude::*;

use crate::learning::compare_learned_model;
use crate::{Reference, load_specification};

const STATE_COUNT: usize = 400;

/// Each defines `Idle`, `IsBusy(p)`, `Doc(p)`, `Seen(p)`, and `Set(p, d, v)` and `Reset(ps)`, which assign `job` and `seen`.
const JOBS: [&str; 3] = [
    r"Idle == [doc |-> Nil, version |-> 0, turn |-> FALSE]
IsBusy(p) == job[p].doc # Nil  Doc(p) == job[p].doc  Seen(p) == job[p].version
Set(p, d, v) == job' = [job EXCEPT ![p].doc = d, ![p].version = v] /\ UNCHANGED seen
Reset(ps) == job' = [p \in Process |-> IF p \in ps THEN [Idle EXCEPT !.turn = ~job[p].turn] ELSE job[p]] /\ UNCHANGED seen",
    r"Idle == Nil
IsBusy(p) == job[p] # Nil  Doc(p) == job[p].doc  Seen(p) == job[p].version
Set(p, d, v) == job' = [job EXCEPT ![p] = [version |-> v, doc |-> d]] /\ UNCHANGED seen
Reset(ps) == job' = [p \in Process |-> IF p \in ps THEN Nil ELSE job[p]] /\ UNCHANGED seen",
    r"Idle == Nil
IsBusy(p) == job[p] # Nil  Doc(p) == job[p]  Seen(p) == seen[p]
Set(p, d, v) == job' = [job EXCEPT ![p] = d] /\ seen' = [seen EXCEPT ![p] = v]
Reset(ps) == job' = [p \in Process |-> IF p \in ps THEN Nil ELSE job[p]] /\ UNCHANGED seen",
];

/// `With(m, b)` and `Without(m, b)`.
const BAG_IDIOMS: [[&str; 2]; 4] = [
    ["b (+) SetToBag({m})", "b (-) SetToBag({m})"],
    [
        r"IF m \in DOMAIN b THEN [b EXCEPT ![m] = @ + 1] ELSE b @@ (m :> 1)",
        r"IF b[m] = 1 THEN [x \in DOMAIN b \ {m} |-> b[x]] ELSE [b EXCEPT ![m] = @ - 1]",
    ],
    [
        r"[x \in DOMAIN b \cup {m} |-> CopiesIn(x, b) + IF x = m THEN 1 ELSE 0]",
        r"[x \in {y \in DOMAIN b : y # m \/ b[y] > 1} |-> IF x = m THEN b[x] - 1 ELSE b[x]]",
    ],
    ["(m :> 2) @@ b", r"b (-) (m :> 3)"],
];

/// The variables that an action assigns, and the action. `p` and `q` are processes, and `d` is a document.
const ACTIONS: [(&str, &str); 16] = [
    ("job seen", "IsBusy(p) /\\ Set(p, Doc(p), version[Doc(p)])"),
    ("job seen", "IsBusy(p) /\\ Set(p, d, Seen(p))"),
    ("job seen", "IsBusy(q) /\\ Set(p, Doc(q), Seen(q))"),
    ("job seen", "$G /\\ Reset({p})"),
    (
        "job seen",
        "$G /\\ Reset({x \\in Process : IsBusy(x) /\\ Doc(x) = d})",
    ),
    (
        "job seen network",
        "\\E m \\in DOMAIN network : $G /\\ Set(p, m.doc, m.version) /\\ network' = Without(m, network)",
    ),
    (
        "version rows",
        "IsBusy(p) /\\ $G /\\ version' = [version EXCEPT ![Doc(p)] = 1 - @] /\\ rows' = rows \\cup {Row(Doc(p), 0)}",
    ),
    (
        "network",
        "\\E m \\in DOMAIN network : network' = With(Letter(m.doc, version[m.doc]), Without(m, network)) \
         /\\ BagCardinality(network') > version[d]",
    ),
    (
        "network",
        "network' = [x \\in {y \\in DOMAIN network : y.doc # d} |-> network[x]]",
    ),
    (
        "network",
        "network' = [x \\in DOMAIN network |-> IF x.version = version[d] THEN network[x] ELSE 1]",
    ),
    (
        "network",
        "network' = [x \\in {y \\in DOMAIN network : network[y] < 2} |-> network[x]]",
    ),
    (
        "network",
        "network' = With(Letter(d, 1), network) /\\ BagCardinality(network') # 2",
    ),
    (
        "rows",
        "rows' = {IF r.doc = d THEN [r EXCEPT !.tries = 1] ELSE r : r \\in rows}",
    ),
    (
        "rows",
        "rows' = {IF r.tries = version[d] THEN r ELSE Row(d, 0) : r \\in rows}",
    ),
    (
        "rows",
        "rows' = {IF r.tries = 0 THEN r ELSE Row(r.doc, 0 \\div version[r.doc]) : r \\in rows}",
    ),
    ("rows", "$G /\\ rows' = {r \\in rows : r.doc # d}"),
];

const GUARDS: [&str; 9] = [
    "TRUE",
    "network # EmptyBag",
    "BagCardinality(network) < 2",
    "Cardinality({x \\in DOMAIN network : x.doc = d}) < 2",
    "CopiesIn(Letter(d, 0), network) < 2",
    "Letter(d, 7) \\notin DOMAIN network",
    "(\\A x \\in Process : IsBusy(x) => Seen(x) = version[Doc(x)])",
    "(\\E x \\in DOMAIN network : network[x] = 1 /\\ 1 \\div (x.version + version[d]) = 1)",
    "job[p] # job[q]",
];

const BOUNDS: [&str; 2] = [
    "BagCardinality(network) <= 3",
    "Cardinality(DOMAIN network) <= 2 /\\ \\A x \\in DOMAIN network : network[x] <= 2",
];

fn generate_specification(seed: u64) -> (String, String) {
    let random = &mut fastrand::Rng::with_seed(seed);
    let [with, without] = BAG_IDIOMS[random.usize(..BAG_IDIOMS.len())];
    let mut actions = vec![
        ("job seen", "~IsBusy(p) /\\ Set(p, d, 0)"),
        (
            "network",
            "IsBusy(p) /\\ network' = With(Letter(Doc(p), Seen(p)), network)",
        ),
        ACTIONS[6],
    ];
    actions.extend(random.choose_multiple(ACTIONS, 5));
    let mut format_action = |(written, action): (&str, &str)| {
        let variables = ["job", "seen", "version", "network", "rows"].into_iter();
        format!(
            "  \\/ ({}) /\\ UNCHANGED <<{}>>",
            action.replace("$G", GUARDS[random.usize(..GUARDS.len())]),
            variables.filter(|it| !written.contains(it)).format(", ")
        )
    };
    let next = actions.into_iter().map(&mut format_action).join("\n");
    let module = format!(
        r"---- MODULE Random ----
EXTENDS Naturals, FiniteSets, Bags, TLC
CONSTANTS Process, Document, Nil
VARIABLES job, seen, version, network, rows
{}
With(m, b) == {with}
Without(m, b) == {without}
Letter(d, v) == [doc |-> d, version |-> v]  Row(d, n) == [doc |-> d, tries |-> n]
Init == job = [p \in Process |-> Idle] /\ seen = [p \in Process |-> 0] /\ version = [d \in Document |-> 0] /\ network = EmptyBag /\ rows = {{}}
Next == \E p, q \in Process, d \in Document :
{next}
Bound == {}
Invariant == IsABag(network) /\ \A p, q \in Process, d \in Document : {} \/ {} \/ Cardinality(rows) < 4
====",
        JOBS[random.usize(..JOBS.len())],
        BOUNDS[random.usize(..BOUNDS.len())],
        GUARDS[random.usize(..GUARDS.len())],
        GUARDS[random.usize(..GUARDS.len())],
    );
    let processes = ["p1, p2", "p1, p2, p3"][random.usize(..2)];
    let config = format!(
        "INIT Init NEXT Next CONSTRAINT Bound INVARIANT Invariant \
         CONSTANTS Process = {{{processes}}} Document = {{d1, d2, d3}} Nil = Nil"
    );
    (module, config)
}

/// Compares the evaluator with the interpreter, and the sets of a random plan with the evaluator. Returns whether that
/// plan has parts.
fn compare_seed(seed: u64) -> bool {
    let (module, config) = generate_specification(seed);
    let specification = load_specification(&module, &config);
    let reference = Reference {
        specification: &specification,
        interpreter: Interpreter::new(&specification),
        last_error: Default::default(),
    };
    let mut options = LoweringOptions {
        is_for_sets: true,
        sampling_steps: Some(100_000),
        ..LoweringOptions::default()
    };
    loop {
        let lowered = lower_specification(&specification, &options, &|_| Instance::default());
        let lowered =
            lowered.unwrap_or_else(|error| panic!("seed {seed}: {error}\n{module}\n{config}"));
        let model = lowered.get_model();
        if let Err(state) = reference.compare_model(&lowered, model.clone(), STATE_COUNT) {
            options.layout_hint = lowered.widen_layout(&state);
            continue;
        }
        let is_equal = compare_learned_model(&model, seed, &Default::default());
        assert_ne!(is_equal, Some(false), "seed {seed}:\n{module}\n{config}");
        let learner = model.create_learner().ok();
        let symbolic = learner
            .and_then(|it| SymbolicModel::learn_model(&*model, it, &Default::default()).ok());
        return symbolic.is_some_and(|it| Plan::create_random(&it, seed).has_parts(&it));
    }
}

const FAULTS: [PlantedFault; 3] = [
    PlantedFault::UntestedContent,
    PlantedFault::UnsummedEdit,
    PlantedFault::DroppedImage,
];

fn compare_seeds(seeds: Range<u64>) {
    let list_reached_paths = |seed| {
        REACH_COUNTS.with_borrow_mut(|counts| counts.fill(0));
        let has_parts = compare_seed(seed);
        let is_reached = |fault| REACH_COUNTS.with_borrow(|counts| counts[fault as usize] > 0);
        Vec::from_iter(FAULTS.map(is_reached).into_iter().chain([has_parts]))
    };
    let results: Vec<_> = seeds.into_par_iter().map(list_reached_paths).collect();
    let counts = (0..=FAULTS.len()).map(|index| results.iter().filter(|it| it[index]).count());
    let counts = counts.collect_vec();
    println!("The specifications that reach {FAULTS:?}, and parts: {counts:?}");
    assert!(
        counts.iter().all(|&count| 8 * count > results.len()),
        "{counts:?}"
    );
}

const QUICK_SEEDS: Range<u64> = 0..12;

#[test]
fn specifications_with_keyed_fields_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS);
}

#[test]
#[ignore = "takes minutes"]
fn many_specifications_with_keyed_fields_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS.end..100);
}

fn has_failing_seed() -> bool {
    (QUICK_SEEDS.into_iter()).any(|seed| std::panic::catch_unwind(|| compare_seed(seed)).is_err())
}

#[test]
fn specifications_with_keyed_fields_catch_planted_faults() {
    for fault in FAULTS {
        PLANTED_FAULT.set(Some(fault));
        assert!(has_failing_seed(), "{fault:?}");
    }
}

#[test]
fn specifications_with_keyed_fields_catch_planted_faults_in_the_import() {
    use ImportFault::{StaleTag, UnclearedPart, UnmovedField};
    for fault in [UnclearedPart, StaleTag, UnmovedField] {
        IMPORT_FAULT.set(Some(fault));
        assert!(has_failing_seed(), "{fault:?}");
    }
}
