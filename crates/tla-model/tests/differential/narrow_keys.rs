//! Random handlers of messages, whose tables get narrow keys after a few misses. Batches of random walks go deeper than
//! the samples of the layout, so their states have messages without flags.

use fleetcheck_model::{Expansion, Instance};
use fleetcheck_tla::{Interpreter, State};
use fleetcheck_tla_model::{
    LoweringOptions, PLANTED_FAULT, PlantedFault, REACH_COUNTS, lower_specification,
};
use itertools::Itertools;
use rayon::prelude::*;

use crate::{Reference, load_specification};

const SEED_COUNT: u64 = 24;
const WALK_COUNT: usize = 24;
const BATCH_COUNT: usize = 60;
const FAULTS: [PlantedFault; 9] = [
    PlantedFault::IgnoredCount,
    PlantedFault::UncountedFlags,
    PlantedFault::UnwatchedSize,
    PlantedFault::UndeferredNode,
    PlantedFault::IgnoredRefutation,
    PlantedFault::SkippedRemainder,
    PlantedFault::UnfilteredRead,
    PlantedFault::UnweightedFlags,
    PlantedFault::UnmergedOther,
];

const VARIABLES: [&str; 5] = ["clock", "term", "messages", "network", "last"];
const PRELUDE: &str = r"---- MODULE Random ----
EXTENDS Integers, FiniteSets, Bags, TLC
CONSTANT Process
VARIABLES clock, term, messages, network, last
View == <<clock, term, messages, network>>
Letter(round, sender) == [round |-> round, sender |-> sender]
Init == clock = 0 /\ term = [p \in Process |-> 0] /\ messages = {} /\ network = EmptyBag /\ last = 0
Send == \E p \in Process, round \in {0, 2, 4} \cup (IF clock > 5 THEN {1, 3} ELSE {}) :
  /\ clock' = (IF clock > 5 THEN clock ELSE clock + 1) /\ UNCHANGED <<term, last>>
  /\ \/ messages' = messages \cup {Letter(round, p)} /\ UNCHANGED network
     \/ network' = network (+) SetToBag({Letter(round, p)}) /\ UNCHANGED messages
Tick == \E p \in Process : term' = [term EXCEPT ![p] = (@ + 1) % 4] /\ UNCHANGED <<clock, messages, network, last>>
Bound == BagCardinality(network) <= 6 /\ Cardinality(messages) <= 8 /\ Cardinality({letter \in messages : letter.round % 2 = 1}) <= 2
Invariant == Cardinality(DOMAIN network) < 6 \/ \A letter \in DOMAIN network : letter.round # term[letter.sender] + 1
";

/// The last ones fail in some states.
const GUARDS: [&str; 13] = [
    "Cardinality(messages) % 3 # term[message.sender]",
    "message.round >= term[message.sender]",
    "message.round # term[message.sender] + last",
    r"\E p \in Process : p # message.sender /\ term[p] = message.round",
    r"message \notin messages \/ message \notin DOMAIN network",
    r"\A other \in messages : other.sender = message.sender => other.round # term[other.sender]",
    r"~(\A other \in DOMAIN network : other.round # term[message.sender] \/ network[other] > 1)",
    r"\E other \in DOMAIN network : other.round = message.round + term[other.sender]",
    r"Cardinality({other \in DOMAIN network : other.round > term[other.sender]}) % 2 = 1",
    r"BagCardinality(network) % 3 # message.round",
    r"Cardinality(DOMAIN network) > term[message.sender]",
    r"\A other \in messages : other.round # 2 /\ 6 \div (7 - other.round - term[other.sender]) > 0",
    r"{other \in DOMAIN network : 6 \div (7 - other.round - term[other.sender]) > 1} # {}",
];

/// The index of a variable, and its new value.
const ASSIGNMENTS: [(usize, &str); 4] = [
    (1, "[term EXCEPT ![message.sender] = message.round % 4]"),
    (2, r"messages \ {message}"),
    (3, "network (-) SetToBag({message})"),
    (4, "message.round"),
];

fn generate_specification(seed: u64) -> (String, String) {
    let (random, mut module) = (&mut fastrand::Rng::with_seed(seed), PRELUDE.to_owned());
    let guard_count = GUARDS.len() - if seed % 3 == 2 { 0 } else { 2 };
    for (index, (variable, value)) in ASSIGNMENTS.into_iter().enumerate() {
        let set = ["messages", "DOMAIN network"][if index % 3 == 0 {
            random.usize(..2)
        } else {
            index - 1
        }];
        let mut guards = (0..random.usize(1..3)).map(|_| GUARDS[random.usize(..guard_count)]);
        let others = VARIABLES.iter().filter(|&&it| it != VARIABLES[variable]);
        module += &format!(
            "Handler{index} == \\E message \\in {set} : ({}) /\\ {}' = {value} /\\ UNCHANGED <<{}>>\n",
            guards.join(r") /\ ("),
            VARIABLES[variable],
            others.format(", ")
        );
    }
    module += "Next == Send \\/ Tick \\/ Handler0 \\/ Handler1 \\/ Handler2 \\/ Handler3\n====\n";
    let config = "CONSTANT Process = {p1, p2, p3} INIT Init NEXT Next CONSTRAINT Bound";
    let option = [" VIEW View", "", " VIEW View", " INVARIANT Invariant"][seed as usize % 4];
    (module, config.to_owned() + option)
}

/// Returns whether each state of the walks has the successors that the interpreter finds, in its order under a view.
fn is_equivalent(seed: u64) -> bool {
    let (module, config) = generate_specification(seed);
    let specification = load_specification(&module, &config);
    let reference = Reference {
        specification: &specification,
        interpreter: Interpreter::new(&specification),
        last_error: Default::default(),
    };
    let options = LoweringOptions {
        max_depth: Some(5),
        sampling_steps: Some(100_000),
        miss_window: Some([256, 512, 1024][seed as usize / 4 % 3]),
        skips_overflow_search: true,
        ..LoweringOptions::default()
    };
    let lowered = lower_specification(&specification, &options, &|_| Instance::default()).unwrap();
    let model = lowered.get_model();
    let mut start_state = vec![0; model.get_description().word_count];
    model.run_start_state(0, &mut start_state, &mut []);
    let (mut expander, mut expansion) = (model.create_expander(), Expansion::default());
    let (mut states, mut random) = (
        vec![start_state; WALK_COUNT],
        fastrand::Rng::with_seed(seed),
    );
    let normalize = |mut successors: Vec<State>| {
        if specification.view.is_none() {
            successors.sort();
        }
        Vec::from_iter(successors.into_iter().unique())
    };
    (0..BATCH_COUNT).all(|_| {
        expander.check_batch(&states.concat());
        expander.expand_states(&states.concat(), None, &mut expansion, &mut []);
        let previous_states = states.clone();
        states.iter_mut().zip(0..).all(|(state, source)| {
            let steps = (expansion.get_transitions().iter())
                .zip(expansion.get_successors().chunks(state.len()));
            let successors =
                Vec::from_iter(steps.filter(|it| it.0.source == source).map(|it| it.1));
            let failures =
                Vec::from_iter(expansion.failures.iter().filter(|it| it.0.source == source));
            let expected = reference.expand_state(&lowered.decode_state(state));
            let actual = successors
                .iter()
                .map(|it| lowered.decode_state(it))
                .collect();
            *state = random.choice(&successors).map_or_else(
                || random.choice(&previous_states).unwrap().clone(),
                |it| it.to_vec(),
            );
            match expected {
                _ if failures.iter().any(|it| lowered.is_overflow(it.1)) => true,
                None => !failures.is_empty(),
                Some((expected, _)) => {
                    failures.is_empty() && normalize(expected) == normalize(actual)
                }
            }
        })
    })
}

fn compare_seeds(seeds: std::ops::Range<u64>) {
    let compare_seed = |seed| {
        REACH_COUNTS.with_borrow_mut(|counts| counts.fill(0));
        assert!(
            is_equivalent(seed),
            "seed {seed}: {}",
            generate_specification(seed).0
        );
        FAULTS.map(|fault| REACH_COUNTS.with_borrow(|counts| counts[fault as usize] > 0))
    };
    let results: Vec<_> = seeds.into_par_iter().map(compare_seed).collect();
    let reach_counts: [usize; FAULTS.len()] =
        std::array::from_fn(|index| results.iter().filter(|it| it[index]).count());
    println!("The specifications that reach {FAULTS:?}: {reach_counts:?}");
    assert!(reach_counts.iter().all(|&count| 16 * count > results.len()));
}

#[test]
fn narrow_keys_agree_with_the_interpreter() {
    compare_seeds(0..SEED_COUNT);
}

#[test]
#[ignore = "takes minutes"]
fn many_narrow_keys_agree_with_the_interpreter() {
    compare_seeds(SEED_COUNT..400);
}

#[test]
fn planted_faults_in_narrow_keys_are_caught() {
    let missed_faults = FAULTS.into_iter().filter(|&fault| {
        PLANTED_FAULT.set(Some(fault));
        let seed = (0..SEED_COUNT).find(|&seed| !is_equivalent(seed));
        PLANTED_FAULT.set(None);
        println!("{fault:?}: seed {seed:?}");
        seed.is_none()
    });
    assert_eq!(Vec::from_iter(missed_faults), []);
}

/// Counts the states of a search whose last levels add only elements without a flag, until a bound on the size ends it.
fn count_bounded_states() -> usize {
    let module = r"---- MODULE Random ----
EXTENDS Integers, FiniteSets
VARIABLES clock, set
Init == clock = 0 /\ set = {}
Next == \/ clock < 6 /\ clock' = clock + 1 /\ \E element \in 1..12 : set' = {element}
        \/ clock = 6 /\ clock' = clock /\ \E element \in 20..25 : set' = set \cup {element}
Bound == Cardinality(set) <= 3
====";
    let specification = load_specification(module, "INIT Init NEXT Next CONSTRAINT Bound");
    let options = LoweringOptions {
        max_depth: Some(6),
        skips_overflow_search: true,
        ..LoweringOptions::default()
    };
    let lowered = lower_specification(&specification, &options, &|_| Instance::default());
    let model = lowered.unwrap().get_model();
    let mut level = vec![0; model.get_description().word_count];
    model.run_start_state(0, &mut level, &mut []);
    let (word_count, mut known) = (
        level.len(),
        std::collections::HashSet::from([level.clone()]),
    );
    let (mut expander, mut expansion) = (model.create_expander(), Expansion::default());
    while !level.is_empty() {
        for batch in std::mem::take(&mut level).chunks(8 * word_count) {
            expander.expand_states(batch, None, &mut expansion, &mut []);
            let successors = expansion.get_successors().chunks(word_count);
            level.extend(successors.filter(|it| known.insert(it.to_vec())).flatten());
        }
    }
    known.len()
}

#[test]
fn a_bound_on_a_size_excludes_a_successor_that_changes_only_an_escaped_remainder() {
    let expected_count = 1 + 5 * 12 + 12 * (1 + 6 + 15);
    assert_eq!(count_bounded_states(), expected_count);
    PLANTED_FAULT.set(Some(PlantedFault::UnwatchedExtension));
    let faulty_count = count_bounded_states();
    PLANTED_FAULT.set(None);
    assert!(faulty_count > expected_count, "{faulty_count}");
}
