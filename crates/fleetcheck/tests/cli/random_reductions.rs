//! Random specifications have the same verdict with and without their `SYMMETRY` and `VIEW`, and each
//! violation that those hide has a doubt that names its cause.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use serde_json::Value;

use crate::doubts::create_sandbox;
use crate::support::Output;

const SPECIFICATION_COUNT: u64 = 150;

/// The first [`NEUTRAL_COUNT`] neither break the symmetry nor read `hidden`. The last three fail unless
/// `owner` is the first element of a quantifier.
const CONDITIONS: [&str; 15] = [
    "count < 2",
    "count # 1",
    r"owner \notin members",
    "members # Nodes",
    r"\E node \in Nodes : node \notin members /\ node # owner",
    "hidden < 3",
    "hidden # count + 2",
    "LET copy == hidden IN copy # 4",
    "owner = First",
    r"members = {} \/ owner = CHOOSE node \in members : TRUE",
    r#"ToString(<<owner>>) # "<<b>>""#,
    r"(CHOOSE node \in {None, owner} : TRUE) = owner",
    r"TRUE = \E node \in Nodes : (owner :> TRUE)[node]",
    r"\A node \in Nodes : (owner :> FALSE)[node]",
    r"TRUE = \E node \in members \cup {owner} : (owner :> TRUE)[node]",
];
const NEUTRAL_COUNT: usize = 5;
/// The last two can fail.
const INCREMENTS: [&str; 6] = [
    "hidden' = (hidden + 1) % 6",
    "hidden' = (hidden + count + 1) % 6",
    "hidden' = IF hidden < 5 THEN hidden + 1 ELSE 0",
    "hidden' = LET next == <<hidden + 1>> IN next[1] % 6",
    "hidden' = <<1, 2, 3, 4>>[hidden + 1]",
    "hidden' = IF hidden < 4 THEN hidden + 1 ELSE <<0>>[count]",
];

fn select_condition(random: &mut StdRng) -> String {
    let count = if random.random_ratio(2, 3) {
        NEUTRAL_COUNT
    } else {
        CONDITIONS.len()
    };
    format!("({})", CONDITIONS[..count].choose(random).unwrap())
}

fn generate_body(random: &mut StdRng) -> String {
    let updates = [
        ["count' = (count + 1) % 4", "UNCHANGED count"],
        [r"owner' \in Nodes", "UNCHANGED owner"],
        [r"members' = members \cup {owner}", "UNCHANGED members"],
        [*INCREMENTS.choose(random).unwrap(), "UNCHANGED hidden"],
    ];
    let actions = [(); 4].map(|()| {
        let guard = select_condition(random);
        let updates = updates.map(|choices| *choices.choose(random).unwrap());
        format!(r"({guard} /\ {})", updates.join(r" /\ "))
    });
    let invariant = [(); 2].map(|()| select_condition(random)).join(r" \/ ");
    format!(
        r"CONSTANTS Nodes, First, None
VARIABLES count, owner, members, hidden
Init == count = 0 /\ owner = (CHOOSE node \in Nodes : TRUE) /\ members = {{}} /\ hidden = 0
Next == {}
Safe == {invariant}
Swaps == Permutations(Nodes)
View == <<count, owner, members, 0>>",
        actions.join(r" \/ ")
    )
}

/// Returns whether the reductions hide a violation of the specification for `seed`.
fn compare_verdicts(seed: u64) -> bool {
    let body = generate_body(&mut StdRng::seed_from_u64(seed));
    let config = "INIT Init NEXT Next INVARIANT Safe SYMMETRY Swaps VIEW View
CONSTANTS First = a None = m Nodes = {a, b, c}";
    let sandbox = create_sandbox(&body, config);
    let check = |options: &str| -> Value {
        let command = format!("check Main.tla --json --threads 1 {options}");
        Output::from(sandbox.create_command(&command).output().unwrap()).parse_json()
    };
    let (result, expected) = (check(""), check("--symmetry off --view off"));
    assert!(expected["verdict"].is_string(), "{expected}");
    assert_eq!(result["verdict"], expected["verdict"], "{body}");
    let is_hidden = result["warnings"].is_array();
    assert!(
        !is_hidden || result["doubts"].is_array(),
        "no doubt in:\n{body}"
    );
    if result["verdict"] == "verified" {
        assert_eq!(
            result["reductions"]["unreduced_states"], expected["states"],
            "{body}"
        );
    }
    is_hidden
}

#[test]
fn reductions_change_no_verdict_of_a_small_specification() {
    let seeds = (0..SPECIFICATION_COUNT).into_par_iter();
    let hidden_count = seeds.filter(|&seed| compare_verdicts(seed)).count();
    assert!(
        hidden_count >= 5,
        "only {hidden_count} specifications hide a violation"
    );
    println!("{hidden_count} specifications hide a violation");
}
