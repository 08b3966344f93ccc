//! Random handlers over a set and a bag of messages, with broadcasts and with channels that are sequences.

use fleetcheck_model::{Expansion, Instance};
use fleetcheck_tla::{Interpreter, State};
use fleetcheck_tla_model::{
    LoweringOptions, PLANTED_FAULT, PlantedFault, REACH_COUNTS, lower_specification,
};
use itertools::Itertools;
use rayon::prelude::*;

use crate::{Coverage, Reference, compare_states, load_specification};

const SEED_COUNT: u64 = 60;
const STATE_COUNT: usize = 300;
const FAULTS: [PlantedFault; 9] = [
    PlantedFault::SkippedFilter,
    PlantedFault::UncomparedEdits,
    PlantedFault::LeakedProbe,
    PlantedFault::IgnoredProbeHit,
    PlantedFault::MisreadHoistedPart,
    PlantedFault::InvertedRestriction,
    PlantedFault::SkippedListedKey,
    PlantedFault::UncountedAppend,
    PlantedFault::UncheckedSequence,
];

const VARIABLES: [&str; 5] = ["term", "owner", "messages", "network", "channels"];
const PRELUDE: &str = r"---- MODULE Random ----
EXTENDS Integers, Sequences, FiniteSets, FiniteSetsExt, TLC
CONSTANT Process
VARIABLES term, owner, messages, network, channels
Symmetry == Permutations(Process)
Letter(round, sender) == [round |-> round, sender |-> sender]
Copies(round) == {Letter(round, sender) : sender \in Process \ {owner}}
Early == {letter \in messages : letter.round < 3}
Pending(process) == {letter \in DOMAIN network : letter.sender # process /\ network[letter] > 0}
Divisors == {letter \in Early : 2 \div (letter.round + 2 - term[owner]) >= 0}
Broadcast(copies, bag) ==
  [key \in DOMAIN bag |-> IF key \in copies THEN bag[key] + 1 ELSE bag[key]] @@ [key \in copies \ DOMAIN bag |-> 1]
Init == /\ term = [p \in Process |-> 0] /\ owner \in Process
        /\ messages = {} /\ network = <<>> /\ channels = [p \in Process |-> <<>>]
Send == \E p \in Process, round \in 0..3 :
  \/ messages' = messages \cup {Letter(round, p)} /\ UNCHANGED <<term, owner, network, channels>>
  \/ /\ Letter(round, p) \notin DOMAIN network /\ network' = network @@ (Letter(round, p) :> 1)
     /\ UNCHANGED <<term, owner, messages, channels>>
Tick == \E p \in Process :
  \/ term' = [term EXCEPT ![p] = (@ + 1) % 4] /\ owner' = p /\ UNCHANGED <<messages, network, channels>>
  \/ channels' = [channels EXCEPT ![p] = Append(@, term[p])] /\ UNCHANGED <<term, owner, messages, network>>
Bound == (\A key \in DOMAIN network : network[key] <= 3) /\ \A p \in Process : Cardinality(DOMAIN channels[p]) <= 4
Monotonic == term'[owner] >= 0
";

/// The last one fails on some messages.
const SETS: [&str; 7] = [
    "messages",
    "messages",
    "DOMAIN network",
    "DOMAIN network",
    "Early",
    "Pending(owner)",
    "Divisors",
];

/// The last ones fail on some messages.
const GUARDS: [&str; 20] = [
    r"Cardinality({other \in Early : other.sender = message.sender}) # 2",
    r"\A other \in Pending(owner) : other.round # message.round",
    r"LET late == {other \in Pending(message.sender) : other.round > 1} IN late = {} \/ \E other \in late : other.round = 3",
    r"(\E other \in Early : other.round = term[owner]) = (message.round > 0)",
    r"FoldSet(LAMBDA other, sum : IF other.round = 2 THEN sum + network[other] ELSE sum, 0, DOMAIN network) # 1",
    r"network = Broadcast({message} \cap Copies(1), network)",
    r"[key \in DOMAIN network |-> IF key = message THEN 0 ELSE network[key]] # (message :> term[owner]) @@ network",
    "message.round > term[message.sender]",
    "message.round > term[message.sender]",
    "message.sender = owner",
    "message.round = 1",
    r"message \in DOMAIN network => network[message] > 0",
    r"\E other \in messages : other.round = 2 \/ other.sender = owner",
    r"~\E other \in DOMAIN network : other.round = 3 /\ network[other] = 1",
    r"Cardinality({other \in DOMAIN network : other.round = 0}) # 1",
    r"Copies(message.round) \cap messages # {}",
    r"Len(Append(channels[owner], 1)) # 2",
    r"(\E other \in Divisors : 2 \div (2 - other.round) = 1) \/ message.round = 0",
    r"2 \div (message.round + 2 - term[owner]) >= 0",
    r#"message.round = 3 => {"a"} \ DOMAIN network # {}"#,
];

/// The index of a variable, and its new value. The last ones fail, or leave the sampled shapes, in some states.
const ASSIGNMENTS: [(usize, &str); 17] = [
    (0, "[term EXCEPT ![message.sender] = message.round]"),
    (2, r"messages \ {message}"),
    (
        2,
        r"(messages \cap Copies(1)) \cup (Copies(message.round) \ messages)",
    ),
    (3, "Broadcast(Copies(message.round), network)"),
    (
        3,
        r"Broadcast(Copies(term[owner]), [key \in DOMAIN network |-> IF key = message THEN 0 ELSE network[key]])",
    ),
    (
        3,
        r"[key \in DOMAIN network |-> IF message = key THEN 0 ELSE network[key]]",
    ),
    (
        4,
        r"[p \in Process |-> IF p = owner THEN channels[p] ELSE Append(channels[p], message.round)]",
    ),
    (4, r"[channels EXCEPT ![owner] = @ \o <<message.round, 0>>]"),
    (
        4,
        r"[channels EXCEPT ![owner] = [Append(@, 0) EXCEPT ![1] = message.round]]",
    ),
    (
        4,
        r"[channels EXCEPT ![owner] = LET longer == Append(@, 3) IN Append(longer, longer[Len(longer)] - 1)]",
    ),
    (
        4,
        r"[channels EXCEPT ![owner] = <<>>, ![message.sender] = Append(channels[owner], 1)]",
    ),
    (
        4,
        r"[channels EXCEPT ![owner] = IF Len(@) = 4 THEN @ @@ (7 :> 0) ELSE @]",
    ),
    (
        4,
        r"[channels EXCEPT ![owner] = IF Len(@) = 3 THEN (0 :> 0) @@ @ ELSE Append(@, 2)]",
    ),
    (4, r"[channels EXCEPT ![owner] = <<>>]"),
    (
        4,
        r"[channels EXCEPT ![owner] = IF @ = <<1, 2>> \/ @ = <<3, 0, 1>> THEN @ @@ (7 :> 0) ELSE <<>>]",
    ),
    (4, r"[channels EXCEPT ![message.sender] = Tail(@)]"),
    (
        3,
        r"[key \in DOMAIN network |-> IF key \in {term[owner]} THEN 0 ELSE network[key]]",
    ),
];

fn generate_specification(seed: u64) -> (String, String) {
    let (random, mut module) = (&mut fastrand::Rng::with_seed(seed), PRELUDE.to_owned());
    // A failure ends the comparison of a state, so most specifications have none.
    let omitted_count = if seed % 5 == 4 { 0 } else { 3 };
    for index in 0..4 {
        let set = SETS[random.usize(..SETS.len() - omitted_count / 3)];
        let guards = (0..random.usize(1..3))
            .map(|_| format!("({})", GUARDS[random.usize(..GUARDS.len() - omitted_count)]))
            .join(r" /\ ");
        let (variable, value) = ASSIGNMENTS[random.usize(..ASSIGNMENTS.len() - omitted_count)];
        let others = VARIABLES.iter().filter(|&&it| it != VARIABLES[variable]);
        module += &format!(
            "Handler{index} == \\E message \\in {set} : {guards} /\\ {}' = {value} /\\ UNCHANGED <<{}>>\n",
            VARIABLES[variable],
            others.format(", ")
        );
    }
    let guard = GUARDS[random.usize(..GUARDS.len() - omitted_count)];
    module += &format!(
        "Next == Send \\/ Tick \\/ Handler0 \\/ Handler1 \\/ Handler2 \\/ Handler3\n\
         Spec == Init /\\ [][Next]_<<{}>>\n\
         Invariant == Cardinality(messages) < 9 \\/ \\A message \\in messages : {guard}\n====\n",
        VARIABLES.join(", ")
    );
    // The action constraint keeps the layout open.
    let config = "CONSTANT Process = {p1, p2, p3} SPECIFICATION Spec CONSTRAINT Bound ACTION_CONSTRAINT Monotonic INVARIANT Invariant";
    let symmetry = ["", " SYMMETRY Symmetry"][usize::from(seed % 4 == 3)];
    (module, config.to_owned() + symmetry)
}

fn is_equivalent(seed: u64) -> bool {
    let (module, config) = generate_specification(seed);
    let specification = load_specification(&module, &config);
    let compare = || compare_states(&specification, seed, STATE_COUNT, &mut Coverage::default());
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(compare)).is_ok()
}

#[test]
fn handlers_with_broadcasts_and_channels_agree_with_the_interpreter() {
    let compare_seed = |seed| {
        REACH_COUNTS.with_borrow_mut(|counts| counts.fill(0));
        assert!(is_equivalent(seed), "{}", generate_specification(seed).0);
        FAULTS.map(|fault| REACH_COUNTS.with_borrow(|counts| counts[fault as usize] > 0))
    };
    let results: Vec<_> = (0..SEED_COUNT).into_par_iter().map(compare_seed).collect();
    let reach_counts: [usize; FAULTS.len()] =
        std::array::from_fn(|index| results.iter().filter(|it| it[index]).count());
    println!("The specifications that reach {FAULTS:?}: {reach_counts:?}");
    assert!(reach_counts.iter().all(|&count| count >= 2));
}

#[test]
fn handlers_with_broadcasts_and_channels_catch_planted_faults() {
    let missed_faults = FAULTS.into_iter().filter(|&fault| {
        PLANTED_FAULT.set(Some(fault));
        let seed = (0..SEED_COUNT).find(|&seed| !is_equivalent(seed));
        PLANTED_FAULT.set(None);
        println!("{fault:?}: seed {seed:?}");
        seed.is_none()
    });
    assert_eq!(Vec::from_iter(missed_faults), []);
}

/// Each reads `channels`, which the view hides, or does not.
const CONJUNCTS: [&str; 6] = [
    "term[owner] # 3",
    r"Cardinality(messages) # 2",
    r"\A p \in Process : Len(channels[p]) # 2",
    r"LET length == Len(channels[owner]) IN term[owner] # 2 /\ length # 1",
    r"term[owner] < 3 /\ 2 \div (3 - term[owner]) >= Len(channels[owner]) - 1",
    r"2 \div (3 - Len(channels[owner])) >= 0",
];

/// Returns whether each two random states with one key both satisfy the random invariant of `seed`, or both do not.
fn keys_decide_invariant(seed: u64) -> bool {
    let random = &mut fastrand::Rng::with_seed(seed);
    let mut conjuncts = (0..3).map(|_| format!("({})", random.choice(CONJUNCTS).unwrap()));
    let module = format!(
        "{PRELUDE}Next == Send \\/ Tick\nView == <<term, owner, messages, network>>\nPart == {}\nInvariant == {} /\\ Part\n====\n",
        conjuncts.by_ref().take(2).join(r" /\ "),
        conjuncts.join("")
    );
    let config = "CONSTANT Process = {p1, p2, p3} INIT Init NEXT Next CONSTRAINT Bound VIEW View INVARIANT Invariant";
    let specification = load_specification(&module, config);
    let reference = Reference {
        specification: &specification,
        interpreter: Interpreter::new(&specification),
        last_error: Default::default(),
    };
    let (options, name_rule) = (LoweringOptions::default(), |_: &_| Instance::default());
    let lowered = lower_specification(&specification, &options, &name_rule).unwrap();
    let (model, mut expansion) = (lowered.get_model(), Expansion::default());
    let description = model.get_description();
    let (mut expander, mut state) = (
        model.clone().create_expander(),
        vec![0; description.word_count],
    );
    model.run_start_state(0, &mut state, &mut []);
    let key_length = description.key_word_count.unwrap_or(state.len());
    let mut states = Vec::<State>::new();
    for _ in 0..40 {
        expander.expand_states(&state, None, &mut expansion, &mut []);
        let successors = expansion.get_successors().chunks(state.len());
        state = random.choice(successors).map_or(state, <[_]>::to_vec);
        states.push(lowered.decode_state(&state));
    }
    states.iter().all(|visible| {
        let results = states.iter().filter_map(|hidden| {
            let state = [&visible[..4], &hidden[4..]].concat();
            let key = lowered.encode_state(&state)?[..key_length].to_vec();
            Some((
                key,
                reference.evaluate_all(&specification.invariants, &state, None) == Some(true),
            ))
        });
        let results = results.into_group_map();
        !results.is_empty() && results.values().all(|it| it.iter().all_equal())
    })
}

#[test]
fn states_with_one_key_agree_on_an_invariant_that_reads_a_hidden_variable() {
    let fault = PlantedFault::DroppedHiddenConjunct;
    let reach_count = (0..20).filter(|&seed| {
        REACH_COUNTS.with_borrow_mut(|counts| counts.fill(0));
        assert!(keys_decide_invariant(seed), "seed {seed}");
        REACH_COUNTS.with_borrow(|counts| counts[fault as usize] > 0)
    });
    assert!(reach_count.count() >= 10);
    PLANTED_FAULT.set(Some(fault));
    let is_caught = !(0..20).all(keys_decide_invariant);
    PLANTED_FAULT.set(None);
    assert!(is_caught);
}

#[test]
fn a_depth_bound_narrows_the_layout() {
    let module = format!("{PRELUDE}Next == Send \\/ Tick\n====\n");
    let specification = load_specification(
        &module,
        "CONSTANT Process = {p1, p2, p3} INIT Init NEXT Next",
    );
    let [bounded, unbounded] = [Some(2), None].map(|max_depth| {
        let options = LoweringOptions {
            max_depth,
            skips_overflow_search: true,
            ..LoweringOptions::default()
        };
        let lowered = lower_specification(&specification, &options, &|_| Instance::default());
        lowered.unwrap().get_model().get_description().word_count
    });
    assert!(bounded < unbounded, "{bounded} and {unbounded} words");
}
