//! Random specifications whose actions have several assignments, which a learner factors. Later conjuncts and action
//! properties read the assigned variables, and some assignments fail.

use std::collections::BTreeSet;
use std::ops::Range;

use fleetcheck_model::{CancellationToken, DecisionTree, Instance, Outcome};
use fleetcheck_tla::Specification;
use fleetcheck_tla_model::{LoweringOptions, PLANTED_FAULT, PlantedFault, lower_specification};
use itertools::Itertools;

use crate::generator::{Generator, format_init};
use crate::productions::PRELUDE;
use crate::productions::Type::{self, *};
use crate::{Coverage, MAX_STATE_COUNT, compare_states, load_specification};

/// Each assigns `count`, `record` and `phases`.
const FIRST_ASSIGNMENTS: [[&str; 3]; 3] = [
    [
        "count' = ($I + record.count) % 3",
        "record' = [count |-> ($I + count) % 2, members |-> record.members \\cup $T]",
        "phases' = [%P \\in Process |-> IF $B THEN $H ELSE phases[%]]",
    ],
    [
        "count' = (count + IF $B THEN 1 ELSE 0) % 3",
        "record' = IF $B THEN record ELSE [members |-> $T, count |-> record.count + 0]",
        "phases' = [phases EXCEPT ![$P] = $H, ![owner] = $H]",
    ],
    [
        "count' = (2 \\div (2 - count - record.count)) % 3",
        "record' = [record EXCEPT !.count = count % 2, !.members = @ \\ $T]",
        "phases' = [%P \\in Process |-> phases[$P]]",
    ],
];

/// Each assigns `flag` and `owner`.
const LATER_CONJUNCTS: [&str; 5] = [
    "flag' = $B /\\ owner' = $P",
    "$B /\\ flag' \\in BOOLEAN /\\ owner' = $P",
    "(flag' = $B \\/ (flag' = flag /\\ UNCHANGED count)) /\\ owner' \\in $T",
    "flag' = (record' # record) /\\ owner' = $P /\\ (count' = $I \\/ $B)",
    "IF ENABLED (count' = $I /\\ count' > 0) THEN flag' = $B /\\ owner' = owner ELSE UNCHANGED <<flag, owner, phases>>",
];

fn list_primed_productions(kind: Type) -> &'static [&'static str] {
    match kind {
        Integer => &["count'", "record'.count", "(count + record.count)'"],
        Phase => &["phases'[$P]"],
        Processes => &["record'.members"],
        _ => &[],
    }
}

pub fn generate_specification(seed: u64) -> (String, String) {
    let mut generator = Generator::new(seed);
    let mut actions = Vec::new();
    for _ in 0..3 {
        generator.list_extensions = |_| &[];
        let mut conjuncts = Vec::from_iter((0..3).map(|variable| {
            let template = generator.random.choice(FIRST_ASSIGNMENTS).unwrap()[variable];
            generator.expand_template(template, 2)
        }));
        generator.random.shuffle(&mut conjuncts);
        generator.list_extensions = list_primed_productions;
        let template = generator.random.choice(LATER_CONJUNCTS).unwrap();
        conjuncts.push(generator.expand_template(template, 2));
        actions.push(format!("(({}))", conjuncts.join(") /\\ (")));
    }
    let step = generator.expand_template("[][$B \\/ $I >= 0]_<<count, record>>", 2);
    let module = format!(
        "{PRELUDE}{}Next == ({}) /\\ UNCHANGED <<messages, last, queue, votes>>
        Step == {step}\nBound == count + record.count < 3\nInvariant == count < 3\n====\n",
        format_init(),
        actions.join(" \\/ "),
    );
    let mut config =
        "CONSTANTS Process = {p1, p2} Nil = Nil Typed = T_1 INIT Init NEXT Next INVARIANT Invariant".to_owned();
    for option in [" PROPERTY Step", " CONSTRAINT Bound"] {
        if generator.random.bool() {
            config += option;
        }
    }
    (module, config)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Feature {
    Assignment,
    ItemFork,
    Fallback,
}

fn collect_features(tree: &DecisionTree, features: &mut BTreeSet<Feature>) {
    let subtrees = match tree {
        DecisionTree::Assignment(parts) => {
            features.insert(Feature::Assignment);
            features
                .extend(matches!(*parts[0], DecisionTree::Fork(_)).then_some(Feature::ItemFork));
            features.extend((*parts[2] != DecisionTree::Unknown).then_some(Feature::Fallback));
            parts.to_vec()
        }
        DecisionTree::Switch(_, cases) => cases.iter().map(|case| case.1.clone()).collect(),
        DecisionTree::Fork(branches) => branches.clone(),
        DecisionTree::Condition(parts) => parts.to_vec(),
        _ => Vec::new(),
    };
    subtrees
        .iter()
        .for_each(|it| collect_features(it, features));
}

/// Returns what the rules' trees contain after the exploration from the start states.
fn list_features(specification: &Specification) -> Option<BTreeSet<Feature>> {
    let lowered = lower_specification(specification, &LoweringOptions::default(), &|_| {
        Instance::default()
    });
    let (model, stop) = (lowered.ok()?.get_model(), CancellationToken::default());
    let (mut learner, mut features) = (model.create_learner().ok()?, BTreeSet::new());
    let mut state = vec![0; model.get_description().word_count];
    (model.run_start_state(0, &mut state, &mut []) == Outcome::Fired).then_some(())?;
    learner.learn_states(&state, &stop).ok()?;
    learner.explore_states(&stop).ok()?;
    (learner.export_trees(&stop).rules.iter()).for_each(|it| collect_features(it, &mut features));
    Some(features)
}

pub fn is_different(specification: &Specification, seed: u64, coverage: &mut Coverage) -> bool {
    let compare = || compare_states(specification, seed, MAX_STATE_COUNT, coverage);
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(compare)).is_err()
}

fn compare_seeds(seeds: Range<u64>) {
    let (mut coverage, mut features) = (Coverage::default(), Vec::new());
    for seed in seeds.clone() {
        let (module, config) = generate_specification(seed);
        let specification = load_specification(&module, &config);
        assert!(
            !is_different(&specification, seed, &mut coverage),
            "seed {seed}:\n{module}\n{config}"
        );
        features.extend(list_features(&specification).into_iter().flatten());
    }
    let (counts, seed_count) = (
        features.into_iter().counts_by(|it| it as usize),
        seeds.count(),
    );
    println!("{coverage:?} {counts:?}");
    assert!(2 * coverage.exhaustive_count > seed_count, "{coverage:?}");
    for feature in [Feature::Assignment, Feature::ItemFork, Feature::Fallback] {
        assert!(
            5 * counts[&(feature as usize)] > seed_count,
            "{feature:?}: {counts:?}"
        );
    }
}

const QUICK_SEEDS: Range<u64> = 0..60;

#[test]
fn factored_assignments_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS);
}

#[test]
#[ignore = "takes half a minute"]
fn many_factored_assignments_agree_with_the_interpreter() {
    compare_seeds(QUICK_SEEDS.end..1000);
}

#[test]
fn an_ignored_failure_of_an_assignment_is_caught() {
    PLANTED_FAULT.set(Some(PlantedFault::IgnoredAssignmentFailure));
    let is_caught = QUICK_SEEDS.into_iter().any(|seed| {
        let (module, config) = generate_specification(seed);
        is_different(
            &load_specification(&module, &config),
            seed,
            &mut Coverage::default(),
        )
    });
    PLANTED_FAULT.set(None);
    assert!(is_caught);
}
