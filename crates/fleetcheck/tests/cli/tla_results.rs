//! The digests, labels, deadlocks, refusals and warnings in the results of TLA+ specifications.

use itertools::Itertools;

use crate::dashboard::{CLUSTER, start_cluster};
use crate::support::{Sandbox, assert_contains};

/// `body` begins on line 3 of `Main.tla`.
fn create_sandbox(body: &str, config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "Main.tla",
        format!("---- MODULE Main ----\nEXTENDS Integers, TLC\n{body}\n====\n"),
    );
    sandbox.write_file("Main.cfg", config);
    sandbox
}

#[test]
fn different_orbits_have_different_digests_with_and_without_symmetry() {
    let body = r"CONSTANTS Nodes, Values, Shape, Width
VARIABLES x, y, u, v, next, log
Init == /\ x \in Nodes /\ y \in Nodes /\ u \in Values /\ v \in Values
        /\ (x = y) = (Shape = 1) /\ (u = v) = (Shape = 2)
        /\ next = [n \in Nodes |-> IF Shape = 3 THEN x ELSE n]
        /\ log = [i \in 1..Width |-> {}]
Next == log' = [i \in 1..Width |-> {<<x, u>>}] /\ UNCHANGED <<x, y, u, v, next>>
Symmetry == Permutations(Nodes) \cup Permutations(Values)";
    for (nodes, width) in [("a, b", 1), ("a, b, c, d, e", 1), ("a, b, c, d", 150)] {
        let config = format!(
            "INIT Init NEXT Next SYMMETRY Symmetry CONSTANTS Nodes = {{{nodes}}} Values = {{p, q}} Width = {width}"
        );
        let sandbox = create_sandbox(body, &config);
        let digests = [0, 1, 2, 3].map(|shape| {
            let [reduced, full] = ["", "--symmetry off"].map(|option| {
                let arguments = format!("check Main.tla --const Shape={shape} --json {option}");
                sandbox.run_command(&arguments, 0).parse_json()["state_digest"].to_string()
            });
            assert_eq!(reduced, full, "shape {shape} of {nodes}");
            reduced
        });
        assert!(digests.iter().all_unique(), "{nodes}: {digests:?}");
    }
}

#[test]
fn a_step_that_changes_only_the_level_stutters() {
    let body = r#"CONSTANT Modulus
VARIABLES count, hidden
Init == count = 0 /\ hidden = 0
Next == \/ count < 3 /\ count' = count + 1 /\ hidden' = hidden
        \/ hidden' = (hidden + 1) % Modulus /\ count' = count
Bound == TLCGet("level") < 40
View == count"#;
    for view in ["", "VIEW View"] {
        let config = format!("INIT Init NEXT Next CONSTRAINT Bound {view} CONSTANT Modulus = 1");
        let sandbox = create_sandbox(body, &config);
        sandbox.run_command("check Main.tla", 0);
        for (command, exit_code) in [("check", 0), ("simulate --walks 200 --seed 1", 3)] {
            let arguments = format!("{command} Main.tla --deadlock stuttering --json");
            let output =
                sandbox.run_command(&format!("{arguments} --schedule-out schedule.json"), 1);
            let violation = &output.parse_json()["violation"];
            assert!(
                violation["kind"] == "deadlock" && violation["length"] == 3,
                "{violation}"
            );
            sandbox.run_command("replay Main.tla schedule.json", 1);
            sandbox.run_command(&format!("{arguments} --const Modulus=2"), exit_code);
        }
    }
}

#[test]
fn a_label_names_a_large_set_without_enumerating_it() {
    for (set, member) in [
        ("SUBSET (1..21)", "{count'}"),
        ("[1..13 -> 1..3]", r"[i \in 1..13 |-> count']"),
        (r"(SUBSET (1..21)) \ {{}}", "{count'}"),
    ] {
        let body = format!(
            r"VARIABLE count
Init == count = 0
Join(Allowed, Few) == count' = count + 1 /\ {member} \in Allowed
Large == {set}
Next == Join(Large, SUBSET {{7}})
Small == count < 2"
        );
        let sandbox = create_sandbox(&body, "INIT Init NEXT Next INVARIANT Small");
        let output = sandbox.run_command("check Main.tla --memory-limit 512MiB --threads 1", 1);
        assert!(
            output.stdout.contains("Large") && output.stdout.contains("{{}, {7}}"),
            "{output:?}"
        );
    }
}

#[test]
fn an_unsupported_operator_in_a_temporal_action_is_refused_with_its_line() {
    let body = r"VARIABLE n
Flip == n' = 1 - n + 0 * JavaTime
Spec == n = 0 /\ [][n' = 1 - n]_n
FairSpec == Spec /\ []<><<Flip>>_n
Flips == []<><<Flip>>_n
Rises == <>(n = 1)";
    for config in [
        "SPECIFICATION Spec PROPERTY Flips",
        "SPECIFICATION FairSpec PROPERTY Rises",
    ] {
        let output = create_sandbox(body, config).run_command("check Main.tla", 2);
        assert!(
            output.stderr.contains("JavaTime is not supported")
                && output.stderr.contains("Main.tla:4"),
            "{output:?}"
        );
    }
}

#[test]
fn an_edited_operator_or_operand_of_an_algorithm_raises_a_doubt() {
    let algorithm = r"(* --algorithm Main {
  variables count = -1, limit = 2, isDone = FALSE;
  process (Worker \in {1}) {
    work:- await count < limit /\ limit > 0;
           count := count + 1; isDone := TRUE
  }
} The next-state action follows. *)";
    let translation = r#"\* BEGIN TRANSLATION
VARIABLES pc, count, limit, isDone
vars == <<pc, count, limit, isDone>>
ProcSet == {1}
Init == /\ count = -1 /\ limit = 2 /\ isDone = FALSE
        /\ pc = [self \in ProcSet |-> "work"]
work(self) == /\ pc[self] = "work"
              /\ count < limit /\ limit > 0
              /\ count' = count + 1
              /\ isDone' = TRUE
              /\ pc' = [pc EXCEPT ![self] = "Done"]
              /\ limit' = limit
Worker(self) == work(self)
Next == \E self \in {1} : Worker(self)
Spec == Init /\ [][Next]_vars
\* END TRANSLATION"#;
    for (old, new, expected) in [
        ("", "", None),
        ("count < limit", "(count<limit) (* a - b *)", None),
        ("count <", "count =<", Some("`work` from line")),
        ("count < limit", "limit < count", Some("`work` from line")),
        ("count + 1", "count + 2", Some("`work` from line")),
        (r"/\", r"\/", Some("`work` from line")),
        (":= TRUE", ":= ~isDone", Some("`work` from line")),
        ("process", "fair process", Some("`Spec` from line")),
        (r" /\ limit > 0", "", Some("`work` from line")),
    ] {
        let body = format!("{}\n{translation}", algorithm.replacen(old, new, 1));
        let sandbox = create_sandbox(&body, "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
        let result = sandbox
            .run_command("check Main.tla --json --allow all", 0)
            .parse_json();
        match (result["doubts"][0]["message"].as_str(), expected) {
            (Some(warning), Some(expected)) => assert!(warning.contains(expected), "{warning}"),
            (warning, _) => assert_eq!(warning, expected, "after the edit to `{new}`"),
        }
    }
}

#[test]
fn instances_of_a_module_without_parameters_share_its_definitions() {
    let sandbox = create_sandbox(
        "VARIABLE n\nTop == INSTANCE Layer24\nInit == n = 0\nNext == n' = n /\\ Top!Can(n' = 1)",
        "INIT Init NEXT Next",
    );
    sandbox.write_file(
        "Layer0.tla",
        "---- MODULE Layer0 ----\nCan(A) == ENABLED A\n====",
    );
    for (lower, upper) in (0..=24).tuple_windows() {
        let body = format!(
            "Left == INSTANCE Layer{lower}\nRight == INSTANCE Layer{lower}\nCan(A) == Left!Can(A)"
        );
        sandbox.write_file(
            &format!("Layer{upper}.tla"),
            format!("---- MODULE Layer{upper} ----\n{body}\n===="),
        );
    }
    sandbox.run_command("check Main.tla", 0);
}

#[test]
fn diff_claims_no_equality_from_the_digest_of_a_large_group() {
    let body = r"CONSTANTS Nodes, IsEqual
VARIABLES next, peer
Init == /\ next \in {p \in Permutations(Nodes) : \A n \in Nodes : n \notin {p[p[n]], p[p[p[n]]]}}
        /\ peer = IF IsEqual THEN next ELSE [n \in Nodes |-> next[next[n]]]
Next == UNCHANGED <<next, peer>>
Symmetry == Permutations(Nodes)";
    let sandbox = create_sandbox(
        body,
        "INIT Init NEXT Next SYMMETRY Symmetry CONSTANT Nodes = {a, b, c, d, e, f}",
    );
    for value in ["TRUE", "FALSE"] {
        let output =
            sandbox.run_command(&format!("check Main.tla --const IsEqual={value} --json"), 0);
        sandbox.write_file(&format!("{value}.json"), output.stdout);
    }
    let comparison = sandbox
        .run_command("diff TRUE.json FALSE.json --json", 0)
        .parse_json();
    assert!(comparison["same_state_digest"].is_null(), "{comparison}");
    sandbox.write_file(
        "Main.cfg",
        sandbox.read_file("Main.cfg").replace(", e, f", ""),
    );
    let output = sandbox.run_command("check Main.tla --const IsEqual=TRUE --json", 0);
    sandbox.write_file("small.json", output.stdout);
    let comparison = sandbox
        .run_command("diff small.json small.json --json", 0)
        .parse_json();
    assert_eq!(comparison["same_state_digest"], true);
}

#[test]
fn an_argument_from_outside_an_instance_keeps_its_mapping_under_enabled() {
    let body = "VARIABLE n\nG == INSTANCE Gate WITH count <- 0\nInit == n = 0\nNext == n' = n\nInv == G!Can(G!Increment)";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next INVARIANT Inv");
    sandbox.write_file("Gate.tla", "---- MODULE Gate ----\nEXTENDS Naturals\nVARIABLE count\nIncrement == count' = count + 1\nCan(A) == ENABLED A\n====");
    let output = sandbox.create_command("check Main.tla").output().unwrap();
    assert_eq!(
        output.status.code(),
        Some(1),
        "the argument ignores the mapping"
    );
}

#[test]
fn reordered_statements_of_an_algorithm_raise_a_doubt() {
    let body = r"(* --algorithm Main { variables a = 0, b = 0; { loop: while (TRUE) { b := a; a := 1 } } } *)
\* BEGIN TRANSLATION
VARIABLES a, b
Init == a = 0 /\ b = 0
Next == a' = 1 /\ b' = a'
\* END TRANSLATION";
    let output = create_sandbox(body, "INIT Init NEXT Next").run_command("check Main.tla", 2);
    crate::support::assert_contains(&output.stderr, "[stale-translation]");
}

#[test]
fn a_junction_may_precede_its_arguments() {
    create_sandbox(r"ASSUME \lor(FALSE, TRUE)", "").run_command("check Main.tla", 0);
}

/// Checks `definitions` on a counter from 0 to 3. `expected_exit_code` is TLC's verdict.
#[track_caller]
fn check_counter(definitions: &str, config: &str, expected_exit_code: i32) {
    let body = format!("VARIABLE x\nInit == x = 0\nNext == x' = (x + 1) % 4\n{definitions}");
    create_sandbox(&body, &format!("INIT Init NEXT Next {config}"))
        .run_command("check Main.tla", expected_exit_code);
}

#[test]
fn a_forward_reference_in_a_let_has_the_level_of_its_definition() {
    let value = "Value == LET RECURSIVE Later\n Earlier == Later + 1\n Later == x + 0 IN Earlier";
    check_counter(&format!("{value}\nInv == Value < 4"), "INVARIANT Inv", 1);
    check_counter(
        &format!("{value}\nStays == [][Value' = Value]_x"),
        "PROPERTY Stays",
        1,
    );
}

#[test]
fn a_label_on_a_selection_belongs_to_its_own_definition() {
    let labels = r"P == /\ x < 7
     /\ b:: x < 2
Q == /\ b:: P!1
     /\ c:: x < 2";
    check_counter(&format!("{labels}\nInv == P!b"), "INVARIANT Inv", 1);
    check_counter(&format!("{labels}\nInv == Q!b"), "INVARIANT Inv", 0);
}

#[test]
fn a_fair_action_that_is_never_enabled_has_no_type_error() {
    let body = r"VARIABLE x
Next == x' = 1 - x
Spec == x = 0 /\ [][Next]_x /\ WF_x(Next) /\ WF_x(x' = TRUE /\ x > 9)
Recurs == []<>(x = 0)";
    create_sandbox(body, "SPECIFICATION Spec PROPERTY Recurs").run_command("check Main.tla", 0);
}

#[test]
fn a_wide_universal_quantifier_in_an_action_needs_no_nesting() {
    let body = r"VARIABLES x, y
Values == 1..400
Init == x = 0 /\ (\A i, j \in Values : i + j > x) /\ y = 0
Next == /\ \A i \in Values : \A j \in Values : i > j \/ j > x \/ i < 9
        /\ x' = (x + 1) % 3
        /\ \A i, j \in Values : i + j >= x'
        /\ y' = y
IsSmall == x < 2";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next INVARIANT IsSmall");
    let result = sandbox.run_command("check Main.tla --json", 1).parse_json();
    assert_eq!(result["violation"]["length"], 2);
}

#[test]
fn an_edit_of_the_control_flow_or_a_declaration_of_an_algorithm_raises_a_doubt() {
    let text = include_str!("../fixtures/translated_algorithm.tla");
    for (old, new) in [
        ("", ""),
        ("x := 1; y := x", "y := x; x := 1"),
        ("x := 1; y := x", "x := 1 || y := x"),
        ("x := 1; y := x", "x := 1; split: y := x"),
        ("await x > 0", "skip"),
        ("goto start", "goto pick"),
        ("pick:-", "pick:"),
        ("start:+", "start:"),
        ("fair process", "fair+ process"),
        ("fair process", "process"),
        ("Double(y, x + 1)", "Double(x, y + 1)"),
        ("v := e * 2", "v := 2 * e"),
        ("call Store(x, y)", "call Store(y, x)"),
        ("while (x < 2)", "if (x < 2)"),
        ("{1, 2}", "{2}"),
        ("x = 0, y = 1", "x = 1, y = 0"),
        ("x < y }", "y < x }"),
    ] {
        let sandbox = create_sandbox("", "SPECIFICATION Spec CONSTANT defaultInitValue = none");
        sandbox.write_file("Main.tla", text.replacen(old, new, 1));
        let mut command = sandbox.create_command("check Main.tla --max-depth 1 --json --allow all");
        let result = crate::support::Output::from(command.output().unwrap()).parse_json();
        let warning = result["doubts"][0]["message"].as_str().unwrap_or_default();
        assert_eq!(
            warning.contains("where the translation differs"),
            old != new,
            "`{new}`: {warning}"
        );
    }
}

/// Asserts that `text` is refused for its translation only after `old` is replaced by `new`.
fn assert_edit_is_refused(text: &str, old: &str, new: &str) {
    for (text, is_stale) in [(text, false), (&text.replacen(old, new, 1), true)] {
        let sandbox = create_sandbox("", "SPECIFICATION Spec");
        sandbox.write_file("Main.tla", text);
        let output = sandbox.run_command("check Main.tla", if is_stale { 2 } else { 0 });
        let has_doubt = output.stderr.contains("[stale-translation]");
        assert_eq!(has_doubt, is_stale, "is_stale = {is_stale}: {text}");
    }
}

#[test]
fn an_edit_of_the_fairness_of_an_algorithm_raises_a_doubt() {
    let text = include_str!("../fixtures/shared_procedure.tla");
    assert_edit_is_refused(text, "toggle:+", "toggle:");
}

#[test]
fn fairness_is_compared_under_the_translator_option_nof() {
    let text = include_str!("../fixtures/generated_labels.tla");
    assert_edit_is_refused(text, "--fair algorithm", "--algorithm");
    let text = include_str!("../fixtures/shared_procedure.tla");
    assert_edit_is_refused(text, "(* --", "(* PlusCal options (nof) --");
}

#[test]
fn a_tail_call_raises_a_doubt_only_after_an_edit() {
    let text = include_str!("../fixtures/tail_calls.tla");
    assert_edit_is_refused(text, "call Retry(n)", "call Retry(n + 1)");
}

/// The translator applies the first spelling of each pair as `wf`, and not the second.
#[test]
fn translator_options_are_read_as_the_translator_does() {
    for (applied, ignored) in [
        ("PlusCal: options (wf)", "MyPlusCal options (wf)"),
        ("PlusCal options (wf, nof)", "PlusCal options (nof, wf)"),
        (
            "PlusCal options (wf)",
            "PlusCal options follow. PlusCal options (wf)",
        ),
    ] {
        let text = include_str!("../fixtures/tail_calls.tla");
        assert_edit_is_refused(
            &text.replace("PlusCal options (wf)", applied),
            applied,
            ignored,
        );
    }
}

/// After this edit, the translator adds a label before the loop.
#[test]
fn a_missing_generated_label_raises_a_doubt() {
    let text = include_str!("../fixtures/labeling_rules.tla");
    assert_edit_is_refused(text, "Inner(0); while", "Inner(0); skip; while");
}

/// After this edit, the translator puts both assignments into one step.
#[test]
fn an_obsolete_generated_label_raises_a_doubt() {
    let text = include_str!("../fixtures/generated_labels.tla");
    assert_edit_is_refused(text, "x := 1 }; y := 1", "x := 1; y := 1 }");
}

#[test]
fn the_refusal_of_enabled_under_a_prime_names_its_line() {
    let body = r"VARIABLE x
Init == x = 0
Step == x < 2 /\ x' = x + 1
CanStep == ENABLED Step
Next == Step /\ CanStep'";
    let output = create_sandbox(body, "INIT Init NEXT Next").run_command("check Main.tla", 2);
    crate::support::assert_contains(&output.stderr, "Main.tla:6:");
}

#[test]
fn the_start_state_keeps_its_name_with_a_level_constraint() {
    let body = r#"VARIABLE x
Start == x = 0
Next == x' = 1 - x
Spec == Start /\ [][Next]_x
Bound == TLCGet("level") < 4"#;
    for behavior in ["INIT Start NEXT Next", "SPECIFICATION Spec"] {
        let sandbox = create_sandbox(body, &format!("{behavior} CONSTRAINT Bound"));
        sandbox.write_file("log.jsonl", "{\"rule\": \"Start\"}\n");
        sandbox.run_command("validate Main.tla log.jsonl", 0);
    }
}

#[test]
fn a_schedule_of_an_earlier_version_may_name_the_start_state_init() {
    let body = r#"VARIABLE x
Start == x = 0
Next == x' = x + 1
Bound == TLCGet("level") < 4
Small == x < 1"#;
    let sandbox = create_sandbox(
        body,
        "INIT Start NEXT Next CONSTRAINT Bound INVARIANT Small",
    );
    let schedule = r#"{"version": 1, "constants": {}, "violation": {"invariant": {"name": "Small"}},
        "start_state": {"name": "Init"}, "steps": [{"name": "Next"}]}"#;
    sandbox.write_file("schedule.json", schedule);
    let report = sandbox.run_command("replay Main.tla schedule.json --json", 1);
    assert_eq!(report.parse_json()["outcome"], "reproduced");
    sandbox.write_file("log.jsonl", "{\"rule\": \"Init\"}\n");
    sandbox.run_command("validate Main.tla log.jsonl", 0);
}

#[test]
fn translator_options_must_follow_the_word_pluscal() {
    let text = include_str!("../fixtures/shared_procedure.tla");
    let text = text.replace("(* --", "(* Other options (wfNext) --");
    assert_edit_is_refused(&text, "Other options", "PlusCal options");
}

#[test]
fn replay_does_not_reproduce_a_prefix_that_the_fairness_may_exclude() {
    let body = r"VARIABLE n
Init == n = 0
Next == n < 2 /\ n' \in {n + 1, 3}
Spec == Init /\ [][Next]_n /\ WF_n(Next)
Assumed == Spec /\ WF_n(n = 3 /\ n' = 0)
NeverLost == [](n = 1 => [](n # 3))";
    let config = "SPECIFICATION Spec PROPERTY NeverLost CHECK_DEADLOCK FALSE";
    let sandbox = create_sandbox(body, config);
    sandbox.write_file("Assumed.cfg", config.replace("Spec ", "Assumed "));
    sandbox.run_command("check Main.tla --schedule-out schedule.json", 1);
    sandbox.run_command("replay Main.tla schedule.json", 1);
    sandbox.run_command("check Main.tla --config Assumed.cfg", 0);
    sandbox.run_command("replay Main.tla schedule.json --config Assumed.cfg", 3);
}

/// The mistakes on lines 6 and 7 occur in few of its 62,208 states. Those on lines 8 and 9 need a combination of
/// values that no state has, and the one on line 10 an element that the set lacks.
const MISTAKES: &str = r"VARIABLES counts, index, limit, keys
Init == counts = [p \in 1..5 |-> 0] /\ index = 1 /\ limit = 1 /\ keys = {}
Count == \E p \in 1..5 : counts' = [counts EXCEPT ![p] = (@ + 1) % 6] /\ UNCHANGED <<index, limit, keys>>
Misspell == (\A p \in 1..5 : counts[p] = 5) /\ counts' = [counts EXCEPT ![6] = 0] /\ UNCHANGED <<index, limit, keys>>
Conflict == (\A p \in 1..5 : counts[p] = 4) /\ index' = 0 /\ UNCHANGED <<counts, index, limit, keys>>
Move == index' = (index % 8) + 1 /\ limit' = [[i \in 1..limit |-> 0] EXCEPT ![index] = index'][index] /\ keys' = {index'} \ {1} /\ UNCHANGED counts
Keep == index' = limit /\ UNCHANGED <<counts, index, limit, keys>>
Test == {k \in keys : [[i \in {index} |-> 0] EXCEPT ![k] = 1][index] = 0} = {} /\ UNCHANGED <<counts, index, limit, keys>>
Next == Count \/ Misspell \/ Conflict \/ Move \/ Keep \/ Test";

#[test]
fn only_the_mistakes_in_reachable_states_are_doubts() {
    let sandbox = create_sandbox(MISTAKES, "INIT Init NEXT Next");
    let (_launcher, _) = start_cluster(&sandbox, "--workers 2");
    for space in ["flat", "sets"] {
        for options in ["--threads 1", &format!("--full-width {CLUSTER}")] {
            let arguments = format!("check Main.tla --json --space {space} {options}");
            let result = sandbox.run_command(&arguments, 3).parse_json();
            assert_eq!(result["states"], 62_208);
            let doubts = result["doubts"].as_array().unwrap().iter();
            let mut doubts = doubts.map(|it| format!("{} {}", it["name"], it["line"]));
            assert_eq!(
                doubts.join(", "),
                r#""missing-key" 6, "unchanged-conflict" 7"#,
                "{arguments}"
            );
        }
    }
    sandbox.run_command("check Main.tla --allow missing-key,unchanged-conflict", 0);
}

/// The first mistake is in a constant that only a step from level 3 uses, and the second in a state of level 6.
#[test]
fn only_the_mistakes_within_the_depth_bound_are_doubts() {
    let body = r"VARIABLES n, other
Init == n = 0 /\ other = 0
Misspelled == [<<1>> EXCEPT ![2] = 0][1]
Next == n < 9 /\ n' = n + (IF n = 3 THEN Misspelled ELSE 1) /\ other' \in 0..1
Holds == [[i \in {1} |-> TRUE] EXCEPT ![IF n = 6 THEN 2 ELSE 1] = TRUE][1]
Shown == n";
    for (view, options) in [
        ("", "--space flat"),
        ("", "--space sets"),
        ("VIEW Shown", ""),
    ] {
        let config = format!("INIT Init NEXT Next INVARIANT Holds CHECK_DEADLOCK FALSE {view}");
        let sandbox = create_sandbox(body, &config);
        for (depth, doubt_count) in [(3, 0), (4, 1), (5, 1), (6, 2), (20, 2)] {
            let command = format!("check Main.tla --json --max-depth {depth} {options}");
            let exit_code = if doubt_count == 0 { 0 } else { 3 };
            let result = sandbox.run_command(&command, exit_code).parse_json();
            let doubts = result["doubts"].as_array();
            assert_eq!(doubts.map_or(0, Vec::len), doubt_count, "{command}");
        }
    }
}

#[test]
fn a_mistake_behind_a_false_constraint_is_no_doubt_in_any_space() {
    let body = r"VARIABLES n, other
Init == n = 0 /\ other = 0
Next == n' = n + 1 /\ other' \in 0..1
Small == n < 6
Misspelled == [<<TRUE>> EXCEPT ![IF n = 6 THEN 2 ELSE 1] = TRUE][1]";
    for (constraints, exit_code) in [("Small Misspelled", 0), ("Misspelled Small", 3)] {
        let sandbox = create_sandbox(
            body,
            &format!("INIT Init NEXT Next CONSTRAINT {constraints}"),
        );
        for space in ["flat", "sets"] {
            sandbox.run_command(&format!("check Main.tla --space {space}"), exit_code);
        }
    }
}

#[test]
fn replay_gives_no_all_clear_on_a_stale_translation() {
    let body = r#"(* --algorithm Main variables n = 0; begin Add: n := n + 1; end algorithm; *)
\* BEGIN TRANSLATION
VARIABLES pc, n
vars == <<pc, n>>
Init == n = 0 /\ pc = "Add"
Add == pc = "Add" /\ n' = n + 2 /\ pc' = "Done"
Terminating == pc = "Done" /\ UNCHANGED vars
Next == Add \/ Terminating
Spec == Init /\ [][Next]_vars
\* END TRANSLATION
Small == n < 2"#;
    let sandbox = create_sandbox(body, "SPECIFICATION Spec INVARIANT Small");
    sandbox.run_command(
        "check Main.tla --allow stale-translation --schedule-out schedule.json",
        1,
    );
    sandbox.run_command("replay Main.tla schedule.json", 1);
    sandbox.write_file(
        "Main.tla",
        sandbox.read_file("Main.tla").replace("n < 2", "n < 3"),
    );
    let output = sandbox.run_command("replay Main.tla schedule.json", 2);
    crate::support::assert_contains(&output.stderr, "[stale-translation]");
    sandbox.run_command("replay Main.tla schedule.json --allow stale-translation", 0);
}

#[test]
fn replay_doubts_an_ineffective_entry_only_in_a_changed_configuration() {
    let body = "CONSTANT Step\nVARIABLE n\nLimit == 2\nInit == n = 0\nNext == n' = Step\nSmall == n < Limit";
    let config = "INIT Init NEXT Next INVARIANT Small CONSTANT Step = 1";
    let sandbox = create_sandbox(body, config);
    sandbox.run_command(
        "check Main.tla --const Step=2 --schedule-out schedule.json",
        1,
    );
    sandbox.write_file(
        "Main.tla",
        sandbox.read_file("Main.tla").replace("n' = Step", "n' = 1"),
    );
    sandbox.run_command("replay Main.tla schedule.json", 0);
    sandbox.write_file("Other.cfg", format!("{config} Limti = 1"));
    let output = sandbox.run_command("replay Main.tla schedule.json --config Other.cfg", 2);
    crate::support::assert_contains(&output.stderr, "[ineffective-input]");
}

#[track_caller]
fn assert_unused_error_is_reported(invariant: &str) {
    let body = format!("VARIABLE n\nInit == n = 0\nNext == n' = n\nTest == {invariant}");
    let sandbox = create_sandbox(&body, "INIT Init NEXT Next INVARIANT Test");
    let output = sandbox.create_command("check Main.tla").output().unwrap();
    assert_eq!(output.status.code(), Some(1), "the error is not reported");
}

#[test]
fn an_unused_value_of_a_function_under_tlceval_is_evaluated() {
    assert_unused_error_is_reported(r"TLCEval([key \in {n, 1} |-> 1 \div key])[1] = 1");
}

#[test]
fn a_function_beside_a_selected_field_is_evaluated() {
    for selection in [
        "[a |-> 1, b |-> Partial].a",
        "[a |-> 1, b |-> <<[c |-> Partial]>>].a",
        "[a |-> [c |-> 1], b |-> Partial].a.c",
        "[[a |-> 1, b |-> Partial] EXCEPT !.a = 1].a",
        r"[index \in {1} |-> [a |-> 1, b |-> Partial]][1].a",
        r#"[name \in {"a", "b"} |-> IF name = "a" THEN <<1>> ELSE 1 \div n].a[1]"#,
    ] {
        assert_unused_error_is_reported(&format!(
            r"LET Partial == [key \in {{1}} |-> 1 \div n] IN {selection} = 1"
        ));
    }
}

#[test]
fn the_bounds_and_updates_of_a_deferred_function_are_evaluated() {
    for application in [
        r"<<1, [key \in {1 \div n} |-> 1]>>[1]",
        r"[[key \in Nat |-> 1] EXCEPT ![2] = 1 \div n][1]",
        r"[[key \in {n, 1} |-> 1 \div key] EXCEPT ![0] = 1][1]",
    ] {
        assert_unused_error_is_reported(&format!("{application} = 1"));
    }
}

#[test]
fn a_function_that_tlc_defers_needs_no_values() {
    for selection in [
        r#"[a |-> 1, b |-> Partial]["a"]"#,
        "<<[a |-> 1, b |-> Partial]>>[1].a",
        "[a |-> <<1>>, b |-> Partial].a[1]",
        "[a |-> 1, b |-> Recursive].a",
        r"[a |-> 1, b |-> [key \in SUBSET {1} |-> 1 \div n]].a",
        r"[[key \in Nat |-> 0] EXCEPT ![1] = @ + 2, ![2] = 5, ![1] = @ - 1][1]",
    ] {
        let body = format!(
            "VARIABLE n\nInit == n = 0\nNext == n' = n\nPartial == [key \\in {{1}} |-> 1 \\div n]\n\
             Recursive[key \\in 0..1] == IF key = 0 THEN 1 \\div n ELSE Recursive[0]\nTest == {selection} = 1"
        );
        create_sandbox(&body, "INIT Init NEXT Next INVARIANT Test")
            .run_command("check Main.tla", 0);
    }
}

#[test]
fn the_domain_of_a_function_under_tlcext_operators_needs_its_values() {
    let function = r"[key \in {1} |-> 1 \div n]";
    for call in [format!("NoOp({function})"), format!("Cache({function}, n)")] {
        assert_unused_error_is_reported(&format!(
            "LET Ext == INSTANCE TLCExt IN DOMAIN Ext!TLC{call} = {{1}}"
        ));
    }
}

#[test]
fn the_domain_of_a_selected_field_needs_its_values() {
    assert_unused_error_is_reported(r"DOMAIN [a |-> [key \in {1} |-> 1 \div n]].a = {1}");
}

#[test]
fn an_undefined_predicate_of_a_violated_property_is_a_violation() {
    for next in ["n' = n", "n' = (n + 1) % 3"] {
        let body = format!(
            "VARIABLE n\nInit == n = 0\nNext == {next}\nSpec == Init /\\ [][Next]_n /\\ WF_n(Next)\n\
             Test == ~([](n > 0) => <<1>>[n] = 1)"
        );
        let sandbox = create_sandbox(&body, "SPECIFICATION Spec PROPERTY Test");
        let output = sandbox.run_command("check Main.tla --schedule-out schedule.json", 1);
        crate::support::assert_contains(&output.stdout, "is not in the function's domain");
        sandbox.run_command("replay Main.tla schedule.json", 1);
    }
}

#[test]
fn an_initial_predicate_can_test_enabled() {
    let check_module = |init: &str, expected_exit_code| {
        let body = format!(
            r"VARIABLES n, can Step == n < 2 /\ n' = n + 1 Next == Step /\ UNCHANGED can Init == {init}
Holds == n < 2 => can"
        );
        let sandbox = create_sandbox(
            &body,
            "INIT Init NEXT Next INVARIANT Holds CHECK_DEADLOCK FALSE",
        );
        sandbox.run_command("check Main.tla", expected_exit_code)
    };
    assert_contains(
        &check_module(r"n \in {0, 2} /\ can = ENABLED Step", 0).stdout,
        "4 states",
    );
    check_module(r"n = 0 /\ can = ~ENABLED Step", 1);
    let output = check_module(r"n = 0 /\ can = ENABLED Next", 2);
    assert_contains(&output.stderr, "can is read before it is assigned");
}

#[test]
fn a_quantifier_ranges_over_a_literal_with_infinite_members() {
    let body = r"VARIABLE n Init == n = 0 Next == n' = -1 - n Types == {Nat, Int}
InAll == \A type \in Types : n \in type
InSome == \E type \in {Nat, {-1}} : n \in type";
    for (name, expected_exit_code) in [("InSome", 0), ("InAll", 1)] {
        let sandbox = create_sandbox(body, &format!("INIT Init NEXT Next INVARIANT {name}"));
        sandbox.run_command("check Main.tla", expected_exit_code);
    }
}

#[test]
fn a_fingerprint_depends_on_the_value_alone() {
    let body = r"INSTANCE TLCExt VARIABLE f Init == f = <<0, 0>>
ASSUME TLCFP(1..2) = TLCFP({2, 1}) /\ TLCFP(1) # TLCFP(2) /\ TLCFP(<<>>) \in Int
Next == \E i \in 1..2 : f[i] < 2 /\ f' = [f EXCEPT ![i] = @ + 1]
View == {TLCFP(f[i]) : i \in 1..2}";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next VIEW View CHECK_DEADLOCK FALSE");
    assert_contains(&sandbox.run_command("check Main.tla", 0).stdout, "6 states");
}

#[test]
fn a_constant_that_is_no_function_is_no_bag() {
    let body = r"INSTANCE Bags ASSUME ~IsABag({4, 5}) /\ IsABag(<<4, 5>>) /\ ~IsABag(<<0>>)";
    create_sandbox(body, "").run_command("check Main.tla", 0);
}
