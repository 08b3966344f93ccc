//! Specifications whose meaning depends on the order of TLC's search. The expected counts are TLC's, with one worker.

use serde_json::{Value, json};

use crate::doubts::create_sandbox;
use crate::support::assert_contains;

/// `x` must follow `Log`, and `y` is not logged.
const MODULE: &str = r#"EXTENDS Naturals, Sequences, TLC, TLCExt
CONSTANT Last
ASSUME TLCGet("config").mode = "bfs" /\ TLCGet("config").worker = 1
VARIABLES x, y, line, y
Log == <<1, 2, Last>>
Init == x = 0 /\ y = 0 /\ line = 1
Next == /\ line <= Len(Log) /\ line' = line + 1
        /\ x' = x + 1 /\ x' = Log[line] /\ y' \in {y, y + 1}
Spec == Init /\ [][Next]_<<x, y, line>>
Greatest == TLCGetOrDefault(0, 0)
RecordLine == line > Greatest => TLCSet(0, line)
IsAccepted == TLCGet(0) = Len(Log) + 1
IsMatched == [](line <= Len(Log) => [](TLCGet("queue") > 0 \/ line > Len(Log)))
Exit == line > Len(Log) => TLCSet("exit", TRUE)
IsFew == TLCGet("distinct") < 5
HasValue == TLCGet(7) = 0
Finishes == <>(line > Len(Log))"#;

fn check_log(entries: &str, options: &str, expected_exit_code: i32) -> Value {
    let config = format!("SPECIFICATION Spec CONSTANT Last = 3 CHECK_DEADLOCK FALSE {entries}");
    let command = format!("check Main.tla --json {options}");
    let output = create_sandbox(MODULE, &config).run_command(&command, expected_exit_code);
    serde_json::from_str(&output.stdout).unwrap_or(output.stderr.into())
}

#[test]
fn a_register_reaches_the_postcondition() {
    let entries = "CONSTRAINT RecordLine POSTCONDITION IsAccepted";
    for options in ["", "--local-cluster 2"] {
        let result = check_log(entries, options, 0);
        assert_eq!(result["level_counts"], json!([1, 2, 3, 4]));
        assert_contains(&result["warnings"].to_string(), "Main.tla:");
    }
    let result = check_log(entries, "--const Last=9", 1);
    assert_contains(&result["violation"]["property"].to_string(), "IsAccepted");
}

#[test]
fn an_empty_queue_rejects_a_log_at_its_first_wrong_line() {
    assert_eq!(check_log("PROPERTY IsMatched", "", 0)["states"], 10);
    let violation = &check_log("PROPERTY IsMatched", "--const Last=9", 1)["violation"];
    assert_eq!(
        [&violation["kind"], &violation["length"]],
        [&json!("liveness"), &json!(2)]
    );
}

#[test]
fn an_exit_that_leaves_states_unexplored_is_a_doubt() {
    let result = check_log("CONSTRAINT Exit", "", 3);
    assert_eq!(result["doubts"][0]["name"], "early-exit");
    assert_eq!(
        check_log("CONSTRAINT Exit", "--allow early-exit", 0)["states"],
        8
    );
}

#[test]
fn an_invariant_a_deadlock_and_an_error_have_traces() {
    for (entries, options, kind, length) in [
        ("INVARIANT IsFew", "", "invariant", 2),
        ("CONSTRAINT RecordLine", "--deadlock stuck", "deadlock", 3),
        ("CONSTRAINT HasValue", "", "assertion", 0),
    ] {
        let violation = &check_log(entries, options, 1)["violation"];
        assert_eq!(
            [&violation["kind"], &violation["length"]],
            [&json!(kind), &json!(length)]
        );
    }
}

#[test]
fn other_temporal_properties_and_simulations_are_refused() {
    let refusal = check_log("CONSTRAINT RecordLine PROPERTY Finishes", "", 2);
    assert_contains(&refusal.to_string(), "Finishes");
    let sandbox = create_sandbox(MODULE, "SPECIFICATION Spec CONSTANT Last = 3");
    assert_contains(
        &sandbox.run_command("simulate Main.tla", 2).stderr,
        "in a simulation",
    );
}

fn run_module(text: &str, config: &str, expected_exit_code: i32) -> String {
    let module = format!("EXTENDS Naturals, TLC VARIABLES x, h Init == x = 0 /\\ h = 0\n{text}");
    let sandbox = create_sandbox(
        &module,
        &format!("SPECIFICATION Spec CHECK_DEADLOCK FALSE {config}"),
    );
    let output = sandbox.run_command("check Main.tla", expected_exit_code);
    output.stdout + &output.stderr
}

#[test]
fn an_effect_is_repeated_as_in_tlc_or_refused() {
    let create_module = |next: &str| {
        format!(
            r"ASSUME TLCSet(1, 0) Spec == Init /\ [][x < 2 /\ h' = h /\ {next}]_<<x, h>> Post == TLCGet(1) = 3"
        )
    };
    let repeated = create_module(r"(x >= 0 \/ x >= 1) /\ TLCSet(1, TLCGet(1) + 1) /\ x' = x + 1");
    run_module(&repeated, "POSTCONDITION Post", 0);
    run_module(
        &repeated.replace(r"(x >= 0 \/ x >= 1)", r"(\A i \in {1} : x >= 0 \/ x >= i)"),
        "POSTCONDITION Post",
        0,
    );
    let cached = create_module("x' = TLCEval(TLCGet(1))");
    assert_contains(&run_module(&cached, "", 2), "TLCEval of TLCGet");
    assert_contains(
        &run_module(&repeated, "_POSSIBLE Init", 2),
        "_POSSIBLE together",
    );
    let stale = create_module(r"LET old == TLCGet(1) IN TLCSet(1, old + 1) /\ x' = old");
    assert_contains(&run_module(&stale, "", 2), "a second use");
}

#[test]
fn a_view_neither_hides_nor_invents_a_violation_of_a_stable_property() {
    let module = r"Spec == Init /\ [][x' = 1 - x /\ TLCSet(1, 2) /\ h' = IF h < 4 THEN h + 1 ELSE h]_<<x, h>>
View == x
Early == [](h = 1 => [](h # 2))
Late == [](h = 1 => [](h # 4))
Valid == [](h >= 1 => [](h # 0))";
    run_module(module, "VIEW View PROPERTY Early", 1);
    assert_contains(&run_module(module, "VIEW View", 3), "--allow view");
    for property in ["Late", "Valid"] {
        let output = run_module(module, &format!("VIEW View PROPERTY {property}"), 3);
        assert_contains(&output, "--allow view");
    }
}

#[test]
fn a_path_through_merged_views_is_a_violation_if_the_view_is_assumed() {
    let module = r"VARIABLES x, h ASSUME TLCSet(1, 0)
Next == h' = h + 1 /\ x' \in IF x = 0 THEN {1, 2} ELSE {x + 1} \ {4}
Spec == x = 0 /\ h = 0 /\ [][Next]_<<x, h>>
View == x
Avoids == [](x = 1 => [](x # 3))";
    let config = "SPECIFICATION Spec VIEW View PROPERTY Avoids CHECK_DEADLOCK FALSE";
    let sandbox = create_sandbox(module, config);
    sandbox.run_command("check Main.tla", 3);
    let output = sandbox.run_command("check Main.tla --allow view", 1);
    assert_contains(&output.stdout, "assumes that those hold");
    assert_contains(&sandbox.run_command("tlc Main", 13).stdout, "Avoids");
    let module = module.replace("h + 1", "h") + r#" IsShallow == TLCGet("level") < 9 + x"#;
    let sandbox = create_sandbox(&module, &config.replace("VIEW View", "INVARIANT IsShallow"));
    sandbox.run_command("check Main.tla", 1);
}

#[test]
fn a_premise_can_test_the_queue_alone() {
    let module = r#"Spec == Init /\ [][x < 3 /\ x' = x + 1 /\ h' = h]_<<x, h>>
Ends(last) == [](TLCGet("queue") = 0 => [](x = last))
EndsAtThree == Ends(3)
EndsAtFour == Ends(4)"#;
    run_module(module, "PROPERTY EndsAtThree", 0);
    run_module(module, "PROPERTY EndsAtFour", 1);
}

#[test]
fn an_alternative_that_never_fires_is_listed_as_in_any_search() {
    for assumption in ["TRUE", "TLCSet(1, 0)"] {
        let module = format!(
            r"VARIABLE x ASSUME {assumption} Init == x = 0 Set(n) == x' = n Dead == x = 9 /\ x' = 0 Live == x' = x + 1
Next == x < 5 /\ (Dead \/ IF x > 7 THEN Set(0) ELSE Live)"
        );
        let sandbox = create_sandbox(&module, "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
        let output = sandbox.run_command("check Main.tla --json", 0);
        let result: Value = serde_json::from_str(&output.stdout).unwrap();
        assert_eq!(
            result["rules_never_fired"],
            json!(["Dead in Next", "Set in Next"])
        );
    }
}

#[test]
fn a_count_in_a_message_hides_no_error() {
    for (message, expected_exit_code) in [
        (r#"<<TLCGet("level"), x>>"#, 0),
        (r#"<<TLCGet("level"), 1 \div (2 - x)>>"#, 1),
        (
            r#"[a |-> ToString(TLCGet("distinct")), b |-> 1 \div (2 - x)]"#,
            1,
        ),
        (r#"1 \div (9 - TLCGet("level"))"#, 0),
        (r#"1 \div (3 - TLCGet("level"))"#, 1),
    ] {
        let module = format!(
            r"Spec == Init /\ [][x < 4 /\ x' = x + 1 /\ h' = h /\ PrintT({message})]_<<x, h>>"
        );
        run_module(&module, "", expected_exit_code);
    }
}

#[test]
fn a_postcondition_has_the_counts_of_the_search_with_the_view() {
    let module = r#"Next == (x = 0 /\ x' = 1 /\ h' = h) \/ (h' = 1 - h /\ x' = x)
Spec == Init /\ [][Next]_<<x, h>> /\ WF_x(Next)
Finishes == <>(x = 1)
View == x
Post == TLCGet("stats").diameter = 2 /\ TLCGet("distinct") = 2"#;
    run_module(module, "VIEW View PROPERTY Finishes POSTCONDITION Post", 0);
}

#[test]
fn a_constant_definition_writes_a_register_in_its_message_at_each_use() {
    for call in ["PrintT(Increment)", "Print(Increment, TRUE)"] {
        let module = format!(
            "EXTENDS Naturals, TLC
VARIABLE x
Init == x = 0 /\\ TLCSet(1, 0)
Increment == TLCSet(1, TLCGet(1) + 1)
Report == {call}
Next == x < 5 /\\ x' = x + 1 /\\ Report
IsSmall == x >= 0 /\\ TLCGet(1) < 3"
        );
        let config = "INIT Init NEXT Next INVARIANT IsSmall CHECK_DEADLOCK FALSE";
        let output = create_sandbox(&module, config).run_command("check Main.tla --json", 1);
        assert_eq!(output.parse_json()["violation"]["property"], "IsSmall");
    }
}

#[test]
fn a_value_of_the_search_in_a_message_hides_no_error_of_another_item() {
    for message in [
        r#"<<TLCGet("level"), Head(queue)>>"#,
        r#"[count |-> TLCGet("distinct"), item |-> Head(queue)]"#,
        r#"ToString(TLCGet("level")) \o ToString(Head(queue))"#,
        r#"Label(<<JavaTime, Head(queue)>>)"#,
    ] {
        let module = format!(
            r#"EXTENDS Naturals, Sequences, TLC
VARIABLE queue
Label(text) == <<"step", text>>
Init == queue = <<1, 2>>
Next == queue' = (IF queue = <<>> THEN queue ELSE Tail(queue)) /\ PrintT({message})"#
        );
        let output =
            create_sandbox(&module, "INIT Init NEXT Next").run_command("check Main.tla", 1);
        assert_contains(&output.stdout, "empty sequence");
    }
}

#[test]
fn a_state_deque_makes_the_search_depth_first() {
    let config = "SPECIFICATION Spec CONSTANT Last = 3 CHECK_DEADLOCK FALSE PROPERTY IsMatched";
    let run_tlc = |entries: &str, options: &str, expected_exit_code| {
        let command = format!("tlc -Dtlc2.tool.queue.IStateQueue=StateDeque Main {options}");
        let sandbox = create_sandbox(MODULE, &format!("{config} {entries}"));
        sandbox.run_command(&command, expected_exit_code).stdout
    };
    assert_contains(
        &run_tlc("CONSTRAINT Exit", "", 0),
        " 7 distinct states found",
    );
    assert_contains(&run_tlc("", "--const Last=9", 13), "IsMatched");
}
