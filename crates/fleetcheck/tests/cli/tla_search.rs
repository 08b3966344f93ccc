//! State counts and verdicts that depend on how a TLA+ specification is lowered.

use serde_json::Value;

use crate::support::Sandbox;

fn check_specification(definitions: &str, config: &str, exit_code: i32) -> Value {
    check_with_options(definitions, config, "", exit_code)
}

fn check_with_options(definitions: &str, config: &str, options: &str, exit_code: i32) -> Value {
    let sandbox = Sandbox::new("");
    let module = format!("---- MODULE Search ----\nEXTENDS Naturals, TLC\n{definitions}\n====\n");
    sandbox.write_file("Search.tla", module);
    sandbox.write_file(
        "Search.cfg",
        format!("SPECIFICATION Spec CHECK_DEADLOCK FALSE {config}"),
    );
    sandbox
        .run_command(&format!("check Search.tla --json {options}"), exit_code)
        .parse_json()
}

#[test]
fn a_view_keeps_the_state_that_the_first_disjunct_gives() {
    for (first, second) in [(9, 3), (3, 9)] {
        let definitions = format!(
            r"VARIABLES x, limit
Start(value) == x = 0 /\ x' = 1 /\ limit' = value
Next == Start({first}) \/ Start({second}) \/ (x \in 1..limit - 1 /\ x' = x + 1 /\ UNCHANGED limit)
Spec == x = 0 /\ limit = 0 /\ [][Next]_<<x, limit>>
View == x"
        );
        assert_eq!(
            check_specification(&definitions, "VIEW View", 0)["states"],
            first + 1
        );
    }
}

#[test]
fn a_symmetry_that_choose_breaks_keeps_the_first_state_of_an_orbit() {
    for (operator, state_count) in [("=", 3), ("#", 2)] {
        let definitions = format!(
            r"CONSTANT Nodes
VARIABLES leaders, isDone
Elect == leaders = {{}} /\ \E node \in Nodes : leaders' = {{node}} /\ UNCHANGED isDone
Finish == \E node \in leaders : node {operator} (CHOOSE first \in Nodes : TRUE) /\ isDone' = TRUE /\ UNCHANGED leaders
Spec == leaders = {{}} /\ isDone = FALSE /\ [][Elect \/ Finish]_<<leaders, isDone>>
Symmetry == Permutations(Nodes)"
        );
        let result = check_specification(
            &definitions,
            "CONSTANT Nodes = {a, b, c} SYMMETRY Symmetry",
            0,
        );
        assert_eq!(result["states"], state_count);
        assert_eq!(result["concrete_states"], Value::Null);
    }
}

#[test]
fn a_value_that_no_sample_has_widens_the_layout() {
    let definitions = r"VARIABLES x, record
Next == x < 200000 /\ x' = x + 1 /\ record' = IF x = 199990 THEN [other |-> {x}] ELSE record
Spec == x = 0 /\ record = [field |-> 0] /\ [][Next]_<<x, record>>";
    assert_eq!(check_specification(definitions, "", 0)["states"], 200_001);
}

#[test]
fn a_temporal_property_holds_only_after_its_precondition() {
    for (property, exit_code) in [
        ("x = 3 => [](x > 2)", 0),
        ("x = 1 => [](x < 4)", 0),
        ("x = 0 => [](x < 4)", 1),
        ("[](x = 2 => [](x > 1))", 0),
        ("[](x = 2 => [](x < 4))", 1),
        ("x = 3 => (x = 1 ~> x = 0)", 0),
        ("x = 0 => (x = 1 ~> x = 0)", 1),
    ] {
        let definitions = format!(
            r"VARIABLE x
Next == x < 5 /\ x' = x + 1
Spec == x \in {{0, 3}} /\ [][Next]_x /\ WF_x(Next)
Property == {property}"
        );
        let result = check_specification(&definitions, "PROPERTY Property", exit_code);
        assert_eq!(
            result["verdict"] == "verified",
            exit_code == 0,
            "{property}"
        );
    }
}

/// Most logs are escaped, the levels are wide, and the order of the disjuncts changes the sampled layout.
#[test]
fn nested_logs_have_one_count_and_digest_for_any_layout_and_thread_count() {
    let mut disjuncts = [
        r"~flag /\ flag' = TRUE /\ UNCHANGED <<logs, size>>",
        r"Grow(Append(logs, <<>>))",
        r"\E x \in 1..3 : Grow([logs EXCEPT ![Len(logs)] = Append(@, {x, size})])",
    ];
    let results = [1, 4, 7].map(|thread_count| {
        disjuncts.rotate_left(1);
        let definitions = format!(
            r"INSTANCE Sequences
            VARIABLES logs, size, flag
            Grow(new) == size < 18 /\ size' = size + 1 /\ logs' = new /\ UNCHANGED flag
            Spec == logs = <<<<>>>> /\ size = 10 /\ flag = FALSE /\ [][({})]_<<logs, size, flag>>",
            disjuncts.join(r") \/ (")
        );
        let options = format!("--space flat --threads {thread_count}");
        check_with_options(&definitions, "", &options, 0)
    });
    for result in &results {
        assert_eq!(result["states"], 2 * (4_u64.pow(9) - 1) / 3);
        assert_eq!(
            result["state_digest"],
            results[0]["state_digest"].as_str().unwrap()
        );
    }
}

/// The first level is wide, so all threads compare a state with the interpreter at once.
#[test]
fn threads_share_the_evaluation_of_a_large_constant() {
    let sandbox = Sandbox::new("");
    let module = r"---- MODULE Table ----
        EXTENDS Integers
        VARIABLE x
        Table == [index \in 0..499999 |-> <<7 * index, index % 13>>]
        Init == x \in 0..59999
        Next == x' = Table[x][2]
        ====";
    sandbox.write_file("Table.tla", module);
    sandbox.write_file("Table.cfg", "INIT Init NEXT Next");
    sandbox.run_command(
        "check Table.tla --space flat --threads 16 --memory-limit 400MiB",
        0,
    );
}

#[test]
fn sampling_abandons_an_expensive_state_that_the_view_hides() {
    for invariant in [
        r"history = 30 => \A outer \in SUBSET (1..history - 9) : \A inner \in SUBSET outer : 0 \notin inner",
        r"Permutations(1..(history \div 3)) # {}",
        r#"Double(history \div 2) # """#,
    ] {
        let definitions = format!(
            r#"INSTANCE Sequences
VARIABLES bits, history
Init == bits = [index \in 1..13 |-> 0] /\ history = 0
Next == \E index \in 1..13 : bits' = [bits EXCEPT ![index] = 1 - @] /\ history' = history + 1
Spec == Init /\ [][Next]_<<bits, history>>
View == bits
RECURSIVE Double(_)
Double(count) == IF count = 0 THEN "a" ELSE LET text == Double(count - 1) IN text \o text
Inv == {invariant}"#
        );
        let options = "--threads 1 --memory-limit 128MiB --deadline 120s --allow view";
        let result = check_with_options(&definitions, "VIEW View INVARIANT Inv", options, 0);
        assert_eq!(result["states"], 8192, "{invariant}");
    }
}

#[test]
fn sampling_abandons_an_expensive_guard_that_the_view_hides() {
    for quantifier in [r"\A", r"\E"] {
        let definitions = format!(
            r"VARIABLES count, ticks
Count == count' = (count + 1) % 100 /\ UNCHANGED ticks
Tick == ticks' = ticks + 1 /\ UNCHANGED count
Scale == ticks = 3 /\ ({quantifier} a, b, c, d \in 1..1000 : a + b + c + d + ticks > 0) /\ Count
Spec == count = 0 /\ ticks = 0 /\ [][Count \/ Tick \/ Scale]_<<count, ticks>>
View == count"
        );
        let options = "--threads 1 --deadline 120s --allow view";
        let result = check_with_options(&definitions, "VIEW View", options, 0);
        assert_eq!(result["states"], 100, "{quantifier}");
    }
}

#[test]
fn sampling_abandons_a_search_for_a_subset_that_a_violation_precedes() {
    let definitions = r"VARIABLES size, ticks
Grow == size' = size + 10 /\ UNCHANGED ticks
Tick == ticks' = (ticks + 1) % 50 /\ UNCHANGED size
Check == size > 25 /\ (\A subset \in SUBSET (1..size) : 0 \notin subset) /\ Tick
Spec == size = 0 /\ ticks = 0 /\ [][Grow \/ Tick \/ Check]_<<size, ticks>>
Inv == ticks < 2";
    let options = "--threads 1 --memory-limit 128MiB";
    let result = check_with_options(definitions, "INVARIANT Inv", options, 1);
    assert_eq!(result["violation"]["length"], 2);
}

#[test]
#[should_panic(expected = "left: 3")]
fn known_issue_nested_intervals_as_arguments_are_evaluated_once() {
    let size = (0..24).fold("x".to_owned(), |inner, _| format!("Last(0..{inner})"));
    let definitions = format!(
        r"VARIABLE x
Spec == x = 1 /\ [][UNCHANGED x]_x
Last(keys) == IF 3 \in keys THEN 3 ELSE IF 2 \in keys THEN 2 ELSE 1
Inv == {size} = 1"
    );
    check_with_options(
        &definitions,
        "INVARIANT Inv",
        "--threads 1 --deadline 2s",
        0,
    );
}

#[test]
#[should_panic(expected = "100000 nested levels")]
fn known_issue_a_recursive_function_may_pass_itself_to_an_update() {
    let definitions = r"VARIABLE x
Spec == x = 0 /\ [][UNCHANGED x]_x
RECURSIVE Sum(_, _)
Sum(items, count) == IF count = 0 THEN 0 ELSE items[count - 1] + Sum([items EXCEPT ![0] = 1], count - 1)
Weight[index \in 0..3] == x + 1 + Sum(Weight, index)
Inv == Weight[3] > 0";
    check_specification(definitions, "INVARIANT Inv", 0);
}
