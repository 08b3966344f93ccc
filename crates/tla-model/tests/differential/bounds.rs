//! Random specifications with a bound on a set of messages, whose learned rules skip some checks of their successors.

use std::ops::Range;

use crate::learning::Scenario;
use crate::{Coverage, compare_specification, load_specification};

const DEFINITIONS: &str = r"---- MODULE Random ----
    EXTENDS Naturals, FiniteSets
    CONSTANTS a, b, c
    VARIABLES messages, last
    Clients == {a, b, c}
    Request(client, value) == [type |-> 1, from |-> client, value |-> value]
    Reply(client) == [type |-> 2, to |-> client]
    IsIdle(client) == \A m \in messages : m.type = 1 => m.from # client
    Init == messages = {} /\ last = 0
    Send(p, v) == IsIdle(p) /\ messages' = messages \cup {Request(p, v)}
    ";

const ACTIONS: [&str; 6] = [
    r"\E p \in Clients, v \in 0..7 : last > 0 /\ Send(p, v) /\ last' = (last + v) % 4",
    r"\E p \in Clients : IsIdle(p) /\ messages' = messages \cup {Request(p, last), Reply(p)} /\ last' = last",
    r"\E m \in messages : m.type = 1 /\ messages' = (messages \ {m}) \cup {Reply(m.from)} /\ last' = m.value % 4",
    r"\E m \in messages : m.type = 1 /\ messages' = messages \cup {Reply(m.from)} /\ last' = last",
    r"\E m \in messages : messages' = messages \ {m} /\ last' = (last + 1) % 4",
    r"last = 3 /\ messages' = messages \cup {Reply(p) : p \in Clients} /\ last' = 0",
];

/// Some are false only beyond the bound.
const INVARIANTS: [&str; 5] = [
    r"last < 4",
    r"last < 3",
    r"Bound \/ last # 2",
    r"Bound \/ \A m \in messages : m.type = 1 => m.value < 7",
    r"Cardinality(messages) < 5",
];

fn generate_module(seed: u64) -> String {
    let random = &mut fastrand::Rng::with_seed(seed);
    let actions = random.choose_multiple(ACTIONS, 3).join(r") \/ (");
    let [first, second] = [(); 2].map(|()| random.choice(INVARIANTS).unwrap());
    let (limit, condition) = (
        random.u8(1..=3),
        random.choice(["TRUE", "last < 3"]).unwrap(),
    );
    format!(
        r"{DEFINITIONS}Next == (\E p \in Clients, v \in 0..7 : Send(p, v) /\ last' = last) \/ ({actions})
        Bound == Cardinality(messages) <= {limit} /\ {condition}
        First == {first}
        Second == {second}
        ===="
    )
}

fn compare_seeds(seeds: Range<u64>) {
    let config =
        "INIT Init NEXT Next CONSTANTS a = a b = b c = c CONSTRAINT Bound INVARIANTS First Second";
    // Without exploration, a tree learns a pruned successor only if the terms select its source.
    let scenario = Scenario {
        interrupts_closures: true,
        ..Scenario::default()
    };
    let mut coverage = Coverage {
        scenario: scenario.into(),
        ..Coverage::default()
    };
    for seed in seeds.clone() {
        // These seeds select the largest sample.
        compare_specification(
            &load_specification(&generate_module(seed), config),
            3 * seed + 2,
            &mut coverage,
        );
    }
    println!("{coverage:?}");
    assert!(2 * coverage.learned_count > seeds.count(), "{coverage:?}");
}

#[test]
fn bounded_messages_agree_with_the_interpreter() {
    compare_seeds(0..12);
}

#[test]
#[ignore = "takes half a minute"]
fn many_bounded_messages_agree_with_the_interpreter() {
    compare_seeds(12..200);
}
