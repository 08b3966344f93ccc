//! Random specifications with sound and unsound declarations have one result in both spaces.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use serde_json::Value;

use crate::doubts::create_sandbox;
use crate::support::{Output, Sandbox};

const SPECIFICATION_COUNT: u64 = 60;

const PREFIX: &str = r"INSTANCE FiniteSets INSTANCE Sequences
CONSTANTS Nodes, Docs, None, First
VARIABLES count, owner, task, links, mail, queue, ghost
vars == <<count, owner, task, links, mail, queue>>
Swaps == Permutations(Nodes) \cup Permutations(Docs)
Rotations == {CHOOSE f \in Permutations(Nodes) : \A n \in Nodes : f[n] # n}
Idle == [doc |-> None, step |-> 0]
Max(S) == CHOOSE x \in S : \A y \in S : x >= y
Small == Cardinality(mail) + Len(queue) + Cardinality({e \in DOMAIN links : links[e] # {}}) <= 2
Grows == [][\E n \in Nodes : queue' \in {queue, <<>>, Append(queue, n)}]_vars";

/// By variable, its updates, which may use the node `n` and the document `d`.
const UPDATES: [(&str, &[&str]); 6] = [
    (
        "count",
        &["(count + 1) % 3", r"Max({task[m].step : m \in Nodes})"],
    ),
    ("owner", &["n", "None"]),
    (
        "task",
        &[
            "[task EXCEPT ![n] = [doc |-> d, step |-> 1]]",
            r"[m \in Nodes |-> IF m = n THEN [doc |-> d, step |-> count] ELSE Idle]",
        ],
    ),
    (
        "links",
        &[
            r"[e \in DOMAIN links |-> IF e = <<n, owner>> THEN {d} ELSE {}]",
            r"[e \in DOMAIN links |-> IF e = <<owner, n>> THEN Docs ELSE links[e]]",
        ],
    ),
    (
        "mail",
        &[
            r"mail \cup {[from |-> n, doc |-> d, tag |-> count]}",
            r"{m \in mail : m.from # n}",
        ],
    ),
    ("queue", &["Append(queue, n)", "<<>>"]),
];

/// The form of each shows that it is symmetric.
const SYMMETRIC_CONDITIONS: [&str; 8] = [
    "TRUE",
    "count < 2",
    "owner # n",
    "task[n].doc # d",
    r"\A m \in mail : m.doc # d",
    r"(CHOOSE i \in 0..Len(queue) : i = Len(queue) \/ queue[i + 1] = n) # 1",
    r"Cardinality({m \in Nodes : task[m].step > 0}) < 3",
    r"Len(queue) < 2 \/ queue[1] # queue[2]",
];
/// The first two have a unique choice, the next two break the symmetry, and the last two fail in some orders.
const OTHER_CONDITIONS: [&str; 6] = [
    r"owner = None \/ task[CHOOSE m \in Nodes : m = owner].doc # d",
    r"Cardinality(mail) # 1 \/ (CHOOSE m \in mail : TRUE).from # n",
    "owner # First",
    r"Cardinality(mail) < 2 \/ (CHOOSE m \in mail : TRUE).from = n",
    r"owner = None \/ count < 2 \/ TRUE = \E m \in Nodes : (owner :> TRUE)[m]",
    r"queue = <<>> \/ count < 1 \/ TRUE = \E m \in Nodes : (queue[1] :> TRUE)[m]",
];

fn select_condition(random: &mut StdRng) -> &'static str {
    match random.random_ratio(1, 8) {
        true => OTHER_CONDITIONS.choose(random).unwrap(),
        false => SYMMETRIC_CONDITIONS.choose(random).unwrap(),
    }
}

/// The initial value and the updates of a variable that the view hides. The last two can fail on its value.
const HIDDEN_VARIABLES: [(&str, &[&str]); 7] = [
    (
        "0",
        &["ghost + 1", "IF ghost > count THEN ghost ELSE count"],
    ),
    ("<<>>", &["Append(ghost, <<n, task[n].doc>>)", "<<>>"]),
    ("{}", &[r"ghost \cup {[node |-> n, doc |-> d]}"]),
    (r"[m \in Nodes |-> 0]", &["[ghost EXCEPT ![n] = @ + 1]"]),
    (
        "None",
        &["<<n, d>>", r"IF count = 2 THEN Head(queue) ELSE None"],
    ),
    ("0", &["<<1, 2, 3>>[ghost + 1]"]),
    ("{}", &[r"ghost \cup {count}", r"ghost \cup {count = 2}"]),
];

/// By entry of [`HIDDEN_VARIABLES`], sets for a type invariant. The second one lacks a value.
const HIDDEN_TYPES: [[&str; 2]; 7] = [
    ["Nat", "0..2"],
    [r"Seq(Nodes \X (Docs \cup {None}))", r"Seq(Nodes \X {None})"],
    ["SUBSET [node : Nodes, doc : Docs]", "SUBSET [node : Nodes]"],
    ["[Nodes -> Nat]", "[Nodes -> 0..1]"],
    [r"{None} \cup Nodes \cup (Nodes \X Docs)", r"Nodes \X Docs"],
    ["Nat", "0..1"],
    ["SUBSET Nat", "SUBSET {0}"],
];

fn generate_action(random: &mut StdRng, ghost_updates: &[&str]) -> String {
    let mut updates =
        (UPDATES.into_iter().chain([("ghost", ghost_updates)])).map(|(name, values)| match random
            .random_ratio(1, 3)
        {
            true => format!("{name}' = {}", values.choose(random).unwrap()),
            false => format!("UNCHANGED {name}"),
        });
    let updates = updates.join(r" /\ ");
    format!(r"({}) /\ {updates}", select_condition(random))
}

fn generate_sandbox(seed: u64, has_view: bool) -> Sandbox {
    let random = &mut StdRng::seed_from_u64(seed);
    let index = seed as usize % HIDDEN_VARIABLES.len();
    let ((ghost, ghost_updates), ghost_type) = match has_view {
        true => (
            HIDDEN_VARIABLES[index],
            HIDDEN_TYPES[index][usize::from(random.random_ratio(1, 5))],
        ),
        false => (("0", &["0"][..]), "Nat"),
    };
    let actions = (0..4).map(|index| {
        format!(
            "Act{index}(n, d) == {}",
            generate_action(random, ghost_updates)
        )
    });
    let actions = actions.collect_vec().join("\n");
    let owner = ["= None", r"\in Nodes", "= First"].choose(random).unwrap();
    let invariant = [(); 3].map(|()| format!("({})", select_condition(random)));
    let body = format!(
        r#"\* Generated.
{PREFIX}
Init == /\ count = 0 /\ owner {owner} /\ task = [n \in Nodes |-> Idle] /\ mail = {{}} /\ queue = <<>>
        /\ ghost = {ghost} /\ links = [e \in Nodes \X Nodes |-> {{}}]
{actions}
Next == \E n \in Nodes : \/ \E d \in Docs : Act0(n, d) \/ Act1(n, d)
                         \/ \E d \in Docs \ {{task[n].doc}} : Act2(n, d) \/ Act3(n, d)
Typed == count \in 0..2 /\ ghost \in {ghost_type}
Safe == \A n \in Nodes, d \in Docs : {} \/ ~Small \/ count < {}"#,
        invariant.join(r" \/ "),
        random.random_range(1..4)
    );
    let group = ["Swaps", "Swaps", "Rotations"].choose(random).unwrap();
    let property = ["", "", "", "PROPERTY Grows"].choose(random).unwrap();
    let reductions = match (has_view, random.random_ratio(1, 2)) {
        (true, true) => "VIEW vars".to_owned(),
        (true, false) => format!("VIEW vars SYMMETRY {group}"),
        (false, _) => format!("SYMMETRY {group}"),
    };
    let config = format!(
        "INIT Init NEXT Next INVARIANTS Typed Safe CONSTRAINT Small {reductions} {property} CHECK_DEADLOCK FALSE
CONSTANTS Nodes = {{a, b, c}} Docs = {{x, y}} None = None First = b"
    );
    create_sandbox(&body, &config)
}

fn check_main(sandbox: &Sandbox, options: &str) -> Value {
    let command = format!("check Main.tla --json --threads 1 {options}");
    Output::from(sandbox.create_command(&command).output().unwrap()).parse_json()
}

/// Returns what the specification of `seed` has reached.
fn compare_spaces(sandbox: &Sandbox, seed: u64) -> &'static str {
    let text = sandbox.read_file("Main.tla") + &sandbox.read_file("Main.cfg");
    let [flat, sets] = ["--space flat", "--space sets"].map(|it| check_main(sandbox, it));
    assert!(flat["verdict"].is_string(), "{flat}\n{text}");
    if let Some(error) = sets["error"].as_str() {
        assert!(error.contains("--space sets cannot run"), "{error}\n{text}");
        if error.contains("--view off") {
            assert!(
                flat["bounds"]["assumptions"].to_string().contains("VIEW"),
                "{text}"
            );
            return "hidden read";
        }
        let is_asymmetric = error.contains("SYMMETRY may not hold");
        assert!(
            !is_asymmetric
                || flat["bounds"]["assumptions"]
                    .to_string()
                    .contains("SYMMETRY")
        );
        return if is_asymmetric {
            "asymmetric"
        } else {
            if flat["verdict"] == "verified" {
                "no layout"
            } else {
                "no layout beside a violation"
            }
        };
    }
    let is_proved = !sets["bounds"]["assumptions"]
        .to_string()
        .contains("SYMMETRY");
    if is_proved && text.contains("SYMMETRY") {
        let expected = check_main(sandbox, "--space flat --symmetry off");
        let fields = ["/verdict", "/violation/length", "/state_digest"];
        // The digest of an orbit includes the images of the initial states.
        for field in &fields[..fields.len() - usize::from(text.contains("owner = First"))] {
            assert_eq!(
                sets.pointer(field),
                expected.pointer(field),
                "{field} of seed {seed}:\n{text}"
            );
        }
    }
    let has_skipped_error = flat["reductions"]["symmetry_off_reason"].is_string();
    let fields: &[_] = match (sets["verdict"] == "verified", is_proved) {
        (true, _) => &[
            "/states",
            "/transitions",
            "/state_digest",
            "/rule_coverage",
            "/bounds",
        ],
        (false, true) if has_skipped_error => &["/violation"],
        (false, true) => &["/violation", "/states", "/level_counts"],
        (false, false) => &[],
    };
    for field in fields.iter().chain(&["/verdict"]) {
        assert_eq!(
            flat.pointer(field),
            sets.pointer(field),
            "{field} of seed {seed}:\n{text}"
        );
    }
    match (sets["verdict"] == "verified", is_proved) {
        _ if has_skipped_error => "skipped error",
        (true, true) => "proved",
        (true, false) => "without a tie",
        (false, _) => "violation",
    }
}

#[track_caller]
fn assert_outcomes(compare: fn(u64) -> &'static str, expected_counts: &[(&str, usize)]) {
    let outcomes: Vec<_> = (0..SPECIFICATION_COUNT)
        .into_par_iter()
        .map(compare)
        .collect();
    let counts = BTreeMap::from_iter(outcomes.into_iter().counts());
    println!("{counts:?}");
    for (outcome, min_count) in expected_counts {
        assert!(
            counts.get(outcome) >= Some(min_count),
            "too few {outcome:?} in {counts:?}"
        );
    }
}

#[test]
fn a_symmetry_gives_one_result_in_both_spaces() {
    let expected_counts = [
        ("proved", 10),
        ("without a tie", 2),
        ("violation", 5),
        ("skipped error", 1),
        ("asymmetric", 2),
    ];
    assert_outcomes(
        |seed| compare_spaces(&generate_sandbox(seed, false), seed),
        &expected_counts,
    );
}

#[test]
fn a_dropped_view_gives_the_result_of_a_search_of_views() {
    let compare = |seed| {
        let sandbox = generate_sandbox(seed, true);
        let outcome = compare_spaces(&sandbox, seed);
        let text = sandbox.read_file("Main.tla");
        let result = check_main(&sandbox, "--space flat --allow all");
        // An item that is no variable keeps the view, and adds nothing to it.
        sandbox.write_file(
            "Main.tla",
            text.replace("Swaps ==", "Kept == <<vars, 0>> Swaps =="),
        );
        sandbox.write_file(
            "Main.cfg",
            sandbox
                .read_file("Main.cfg")
                .replace("VIEW vars", "VIEW Kept"),
        );
        let expected = check_main(&sandbox, "--space flat --allow all");
        assert!(
            expected["bounds"]["assumptions"]
                .to_string()
                .contains("VIEW"),
            "{expected}"
        );
        let fields: &[_] = match result["verdict"] == "verified" {
            true => &["/verdict", "/states", "/transitions"],
            false => &["/verdict"],
        };
        for field in fields {
            assert_eq!(
                result.pointer(field),
                expected.pointer(field),
                "{field} of seed {seed}:\n{text}"
            );
        }
        outcome
    };
    assert_outcomes(
        compare,
        &[("proved", 10), ("violation", 3), ("hidden read", 3)],
    );
}

const RELAY: &str = r"INSTANCE FiniteSets
VARIABLES phase, mail, done
vars == <<phase, mail, done>>
Ids == 1..2
Init == phase = [i \in Ids |-> 0] /\ mail = {} /\ done = {}
Send(i, S) == phase[i] = 0 /\ S # {} /\ mail' = mail \cup S /\ phase' = [phase EXCEPT ![i] = 1] /\ UNCHANGED done
Take(m) == m \in mail /\ mail' = mail \ {m} /\ done' = done \cup {m} /\ UNCHANGED phase
Drop(m) == mail' = mail \ {m} /\ UNCHANGED <<phase, done>>
Retry(i) == phase[i] > 0 /\ phase' = [phase EXCEPT ![i] = (@ + 1) % 3] /\ UNCHANGED <<mail, done>>
Next == \/ \E i \in Ids : Retry(i) \/ \E S \in SUBSET Ids : Send(i, S)
        \/ \E m \in mail : Take(m) \/ Drop(m)
Few == Cardinality(mail) < 2
Ordered == 2 \in done' \ done => 1 \in done
Calm == phase'[1] = 2 => mail = {}
Partial == mail' = mail \/ 2 \div (2 - Cardinality(mail')) > 0";

/// Disjuncts, instances, conjunctions, other formulas for steps of `Next`, and then two that are no part of it.
const FAIR_ACTIONS: [&str; 12] = [
    "Retry(1)",
    "Retry(2)",
    "Send(1, {1})",
    r"\E i \in Ids : Send(i, {2})",
    "Take(1)",
    "Take(2)",
    r"\E m \in mail : Take(m) /\ done' # done",
    r"phase[1] = 1 /\ Retry(1)",
    r"(Retry(1) \/ Retry(2)) /\ phase' # <<1, 1>>",
    r"mail = {1} /\ mail' = {} /\ UNCHANGED <<phase, done>>",
    r"mail = Ids /\ mail' = {} /\ UNCHANGED <<phase, done>>",
    r"1 \in mail /\ mail' = mail \ {1}",
];
const TEMPORAL_PROPERTIES: [&str; 6] = [
    r"<>(1 \in done)",
    r"2 \in mail ~> 2 \in done",
    "[]<>(phase[1] = 0)",
    "phase[1] = 1 ~> phase[1] # 1",
    "<>(done # {})",
    r"mail # {} ~> mail = {} \/ 1 \in done",
];

fn compare_fair_spaces(seed: u64) -> &'static str {
    let random = &mut StdRng::seed_from_u64(seed);
    let conditions = FAIR_ACTIONS
        .iter()
        .enumerate()
        .filter_map(|(index, action)| {
            let kind = ["WF", "SF", "SF"].choose(random).unwrap();
            let subscript = ["vars", "vars", "vars", "<<phase, mail>>"]
                .choose(random)
                .unwrap();
            let is_used = random.random_ratio(if index < 10 { 6 } else { 1 }, 10);
            is_used.then(|| format!(r" /\ {kind}_{subscript}({action})"))
        });
    let conditions = conditions.collect::<String>();
    let property = TEMPORAL_PROPERTIES.choose(random).unwrap();
    let body = format!("{RELAY}\nSpec == Init /\\ [][Next]_vars{conditions}\nLive == {property}");
    let constraints = [
        "",
        "",
        "",
        "ACTION_CONSTRAINT Ordered",
        "ACTION_CONSTRAINTS Ordered Calm CONSTRAINT Few",
        "ACTION_CONSTRAINT Partial CONSTRAINT Few",
    ];
    let constraint = constraints.choose(random).unwrap();
    let sandbox = create_sandbox(
        &body,
        &format!("SPECIFICATION Spec PROPERTY Live CHECK_DEADLOCK FALSE {constraint}"),
    );
    let [flat, sets] =
        ["flat", "sets"].map(|it| check_main(&sandbox, &format!("--allow all --space {it}")));
    if let Some(error) = sets["error"]
        .as_str()
        .filter(|it| it.contains("--space sets cannot run"))
    {
        return if error.contains("this fair action") {
            "no part of Next"
        } else {
            "no layout"
        };
    }
    for field in [
        "error",
        "verdict",
        "states",
        "transitions",
        "state_digest",
        "rule_coverage",
        "violation",
    ] {
        assert_eq!(
            flat[field], sets[field],
            "{field} of seed {seed}:\n{body}\n{constraint}"
        );
    }
    match (
        sets["execution"]["space"] == "sets",
        sets["verdict"] == "verified",
    ) {
        (false, _) => "repeated state by state",
        (true, _) if !constraint.is_empty() => "constrained",
        (true, true) => "verified",
        (true, false) => "violation",
    }
}

#[test]
fn fair_actions_and_action_constraints_give_one_result_in_both_spaces() {
    let expected_counts = [
        ("verified", 5),
        ("violation", 5),
        ("constrained", 5),
        ("no part of Next", 3),
    ];
    assert_outcomes(compare_fair_spaces, &expected_counts);
}
