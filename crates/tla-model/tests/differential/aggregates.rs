//! Random specifications whose guards, assignments, invariants and action properties combine many fields, so that a
//! learner gives them value trees. Some of them fail in some states.

use std::ops::Range;

use fleetcheck_model::Instance;
use fleetcheck_tla::Interpreter;
use fleetcheck_tla_model::{
    LoweringOptions, PLANTED_FAULT, PlantedFault, REACH_COUNTS, lower_specification,
};
use itertools::Itertools;
use rayon::prelude::*;

use crate::learning::compare_learned_model;
use crate::{MAX_STATE_COUNT, Reference, load_specification};

/// Sets of integers. `$S`, `$I` and `$B` are a set, an integer and a condition, and `d` is a document. An underscore
/// stands for the depth, so that nested binders have distinct names.
const SETS: [&str; 14] = [
    "UNION {done[x_] : x_ \\in Document}",
    "UNION {IF version[x_] > 0 THEN done[x_] ELSE {$I} : x_ \\in Document}",
    "UNION {done[x_] : x_ \\in $S \\cap Document}",
    "{version[x_] : x_ \\in Document}",
    "{x_ \\in Document : version[x_] = version[d]}",
    "{x_ \\in Document : x_ \\in $S}",
    "{r_.id : r_ \\in rows}",
    "{r_.doc + version[d] : r_ \\in rows \\ {Row(1, d, 0)}}",
    "{version[x_] + 1 : x_ \\in done[d] \\cup {3}}",
    "{x_ + version[y_] : x_ \\in {1, 2}, y_ \\in Document}",
    "{x_ \\in done[Min({d, $I + 1})] : x_ > version[d]}",
    "(LET s_ == $S IN {x_ \\in Document : x_ \\in s_ /\\ version[x_] = 0})",
    "{2 \\div (2 - version[x_] - version[d]) : x_ \\in Document}",
    "UNION {IF version[x_] + version[3] < 2 THEN done[x_] ELSE {\"a\"} : x_ \\in Document}",
];

const INTEGERS: [&str; 9] = [
    "Cardinality({x_ \\in Document : version[x_] > 0 /\\ done[x_] = {}})",
    "Cardinality({r_ \\in rows : r_.tries = 1})",
    "Cardinality({r_ \\in rows : r_.doc = d /\\ r_.tries = version[d]})",
    "Cardinality({x_ \\in done[d] : version[x_] = 0})",
    "Cardinality($S)",
    "Sum([x_ \\in Document |-> version[x_]], Document)",
    "Total(Document)",
    "(CHOOSE x_ \\in Document : \\A y_ \\in Document : version[x_] >= version[y_])",
    "Cardinality({x_ \\in Document : 1 \\div (1 - version[x_] * version[d]) = 1})",
];

const CONDITIONS: [&str; 6] = [
    "d \\notin $S",
    "$I < 2",
    "$S # $S",
    "(\\A z_ \\in $S : z_ = d \\/ $I < 3)",
    "(version[d] = 0 \\/ $I # $I)",
    "ENABLED (total' = $I /\\ total' < 3)",
];

/// The variables that an action assigns, and the action.
const ACTIONS: [(&str, &str); 7] = [
    ("total", "total' = $I % 2"),
    (
        "total version",
        "version' = [version EXCEPT ![d] = 1 - @] /\\ total' = ($I)' % 2",
    ),
    ("done", "$B /\\ done' = [done EXCEPT ![d] = $S \\cap {1}]"),
    ("done", "done' = [x \\in Document |-> done[x] \\ $S]"),
    ("rows", "rows' = {[r EXCEPT !.tries = 1] : r \\in rows}"),
    (
        "rows",
        "rows' = {[r EXCEPT !.tries = version[r.doc], !.doc = d] : r \\in rows}",
    ),
    (
        "rows",
        "$B /\\ rows' = {Row(Min({r.id + version[d], 2}), 1, 0) : r \\in rows}",
    ),
];

/// Each is the `A` and the `v` of `[][A]_v`.
const PROPERTIES: [(&str, &str); 4] = [
    ("($I)' <= $I + 1", "<<version, done>>"),
    ("$S \\subseteq ($S)' \\/ version' # version", "$S"),
    (
        "\\E x \\in Document : version'[x] # version[x] \\/ done'[x] = done[x] \\cup {1}",
        "<<version, done>>",
    ),
    ("Cardinality({r \\in rows' : r.tries = 0}) < 2", "rows"),
];

/// The placeholders at `depth` 0 are simple.
fn expand_template(template: &str, depth: usize, random: &mut fastrand::Rng) -> String {
    let mut parts = template.split('$');
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let (kind, rest) = part.split_at(1);
        let choices: &[&str] = match (kind, depth) {
            ("S", 0) => &["done[1]", "{1, 3}"],
            ("I", 0) => &["version[1]", "1"],
            ("S", _) => &SETS,
            ("I", _) => &INTEGERS,
            _ => &CONDITIONS,
        };
        let choice = &choices[random.usize(..choices.len())].replace('_', &depth.to_string());
        let depth = depth.saturating_sub(usize::from(kind != "B"));
        text += &format!("({}){rest}", expand_template(choice, depth, random));
    }
    text
}

fn generate_specification(seed: u64) -> String {
    let random = &mut fastrand::Rng::with_seed(seed);
    let mut actions = vec![
        ("version", "version' = [version EXCEPT ![d] = 1 - @]"),
        (
            "done",
            "$B /\\ done' = [done EXCEPT ![d] = @ \\cup {Min({d, 2})}]",
        ),
        (
            "rows",
            "\\E i \\in 1..2 : rows' = {r \\in rows : r.id # i} \\cup {Row(i, d, version[d] + version[1])}",
        ),
    ];
    actions.extend(random.choose_multiple(ACTIONS, 3));
    let mut format_action = |(written, action): (&str, &str)| {
        let variables = ["version", "done", "rows", "total"].into_iter();
        format!(
            "  \\/ ({}) /\\ UNCHANGED <<{}>>",
            expand_template(action, 2, random),
            variables.filter(|it| !written.contains(it)).format(", ")
        )
    };
    let next = actions.into_iter().map(&mut format_action).join("\n");
    let (action, subscript) = PROPERTIES[random.usize(..PROPERTIES.len())];
    let [action, subscript, invariant] =
        [action, subscript, "$B \\/ $B"].map(|it| expand_template(it, 2, random));
    format!(
        r"---- MODULE Random ----
EXTENDS Naturals, FiniteSets
VARIABLES version, done, rows, total, first, second
Document == 1..3
Min(s) == CHOOSE x \in s : \A y \in s : x <= y
Row(i, d, n) == [id |-> i, doc |-> d, tries |-> n]
RECURSIVE Sum(_, _), Total(_)
Sum(f, s) == IF s = {{}} THEN 0 ELSE f[Min(s)] + Sum(f, s \ {{Min(s)}})
Total(s) == IF s = {{}} THEN 0 ELSE version[Min(s)] + Total(s \ {{Min(s)}})
Init == version = [x \in Document |-> 0] /\ done = [x \in Document |-> {{}}] /\ rows = {{}} /\ total = 0 /\ first = 0 /\ second = 0
Step == \E d \in Document :
{next}
Next == Step /\ UNCHANGED <<first, second>>
Invariant == \A d \in Document : {invariant}
Property == LET d == 2 IN [][{action}]_({subscript})
===="
    )
}

/// Compares the evaluator with the interpreter, and the learned rules with the evaluator. Returns whether there are any.
fn compare_seed(seed: u64) -> bool {
    let module = generate_specification(seed);
    let config = "INIT Init NEXT Next INVARIANT Invariant PROPERTY Property";
    let specification = load_specification(&module, config);
    let reference = Reference {
        specification: &specification,
        interpreter: Interpreter::new(&specification),
        last_error: Default::default(),
    };
    let mut options = LoweringOptions {
        is_for_sets: true,
        sampling_steps: Some(200_000),
        ..LoweringOptions::default()
    };
    loop {
        let lowered = lower_specification(&specification, &options, &|_| Instance::default());
        let lowered = lowered.unwrap_or_else(|error| panic!("seed {seed}: {error}\n{module}"));
        let model = lowered.get_model();
        if let Err(state) = reference.compare_model(&lowered, model.clone(), MAX_STATE_COUNT) {
            options.layout_hint = lowered.widen_layout(&state);
            continue;
        }
        let is_equal = compare_learned_model(&model, seed, &Default::default());
        assert_ne!(is_equal, Some(false), "seed {seed}:\n{module}");
        return is_equal.is_some();
    }
}

const FAULTS: [PlantedFault; 4] = [
    PlantedFault::MissingPrimedArgument,
    PlantedFault::UntestedOperand,
    PlantedFault::IgnoredFoldFailure,
    PlantedFault::UnmappedCell,
];

fn compare_seeds(seeds: Range<u64>) {
    let list_reached_paths = |seed| {
        REACH_COUNTS.with_borrow_mut(|counts| counts.fill(0));
        let is_learned = compare_seed(seed);
        let is_reached = |fault| REACH_COUNTS.with_borrow(|counts| counts[fault as usize] > 0);
        Vec::from_iter(FAULTS.map(is_reached).into_iter().chain([is_learned]))
    };
    let results: Vec<_> = seeds.into_par_iter().map(list_reached_paths).collect();
    let counts = (0..=FAULTS.len()).map(|index| results.iter().filter(|it| it[index]).count());
    let counts = counts.collect_vec();
    println!("The specifications that reach {FAULTS:?}, and learned rules: {counts:?}");
    assert!(
        counts.iter().all(|&count| 8 * count > results.len()),
        "{counts:?}"
    );
}

const QUICK_SEEDS: Range<u64> = 0..24;

#[test]
fn specifications_with_aggregates_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS);
}

#[test]
#[ignore = "takes minutes"]
fn many_specifications_with_aggregates_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS.end..400);
}

#[test]
fn specifications_with_aggregates_catch_planted_faults() {
    for fault in FAULTS {
        PLANTED_FAULT.set(Some(fault));
        let is_failing = |seed| std::panic::catch_unwind(|| compare_seed(seed)).is_err();
        assert!(QUICK_SEEDS.into_iter().any(is_failing), "{fault:?}");
    }
}
