//! How `validate` matches sets and paths, and which models it refuses.

use crate::support::{ChildGuard, Sandbox, assert_contains, wait_until};

fn create_sandbox() -> Sandbox {
    let sandbox = Sandbox::new("");
    let body = r#"CONSTANT N
ASSUME N < 3
VARIABLES messages, pc, bag, n
Init == /\ messages = {[type |-> "ack", id |-> 1], [type |-> "request", id |-> 1], [type |-> "request", id |-> 2]}
        /\ pc = "w1" :> "sent" @@ "w2" :> "idle"
        /\ bag = <<[id |-> 1] :> 1, "a]\"b" :> 2>>
        /\ n = 2 \div N
Next == n' = 0 /\ UNCHANGED <<messages, pc, bag>>
Positive == n > 0"#;
    sandbox.write_module("Main", body);
    sandbox.write_file(
        "Main.cfg",
        "CONSTANT N = 1 INIT Init NEXT Next INVARIANT Positive",
    );
    sandbox
}

/// In `state`, `...` stands for the entry that marks an object as partial.
#[track_caller]
fn validate_state(sandbox: &Sandbox, model: &str, state: &str, expected_exit_code: i32) {
    let state = state.replace("...", r#""...": "...""#);
    sandbox.write_file("log.ndjson", format!("{{\"state\": {state}}}\n"));
    sandbox.run_command(&format!("validate {model} log.ndjson"), expected_exit_code);
}

#[test]
fn elements_of_a_set_are_matched_one_to_one() {
    let sandbox = create_sandbox();
    for (elements, expected_exit_code) in [
        (
            r#"{"type": "ack", ...}, {"type": "ack", ...}, {"type": "request", ...}"#,
            1,
        ),
        (
            r#"{"id": 1, ...}, {"type": "request", ...}, {"type": "ack", ...}"#,
            0,
        ),
    ] {
        let state = format!(r#"{{"messages": [{elements}]}}"#);
        validate_state(&sandbox, "Main.tla", &state, expected_exit_code);
    }
}

#[test]
fn functions_are_indexed_by_strings_and_records() {
    let sandbox = create_sandbox();
    for (key, value, wrong_value) in [
        (r#"pc["w1"]"#, r#""sent""#, r#""idle""#),
        ("pc", r#"["sent", "idle"]"#, r#"["idle", "sent"]"#),
        ("bag[1][[id |-> 1]]", "1", "2"),
        (r#"bag[2]["a]\"b"]"#, "2", "1"),
    ] {
        validate_state(&sandbox, "Main.tla", &format!("{{{key:?}: {value}}}"), 0);
        validate_state(
            &sandbox,
            "Main.tla",
            &format!("{{{key:?}: {wrong_value}}}"),
            1,
        );
    }
}

#[test]
fn false_assumption_and_failing_initial_predicate_are_invalid() {
    let sandbox = create_sandbox();
    sandbox.run_command("check Main.tla --schedule-out schedule.json", 1);
    for (value, cause) in [(3, "N < 3"), (0, r"2 \div N")] {
        let config = sandbox
            .read_file("Main.cfg")
            .replace("N = 1", &format!("N = {value}"));
        sandbox.write_file("Other.cfg", config);
        validate_state(&sandbox, "--config Other.cfg Main.tla", r#"{"n": 0}"#, 2);
        let output = sandbox.run_command("replay Main.tla schedule.json --config Other.cfg", 2);
        assert_contains(&output.stderr, cause);
    }
}

#[test]
fn component_that_no_murphi_state_has_is_invalid() {
    let sandbox = Sandbox::new(
        "var rows: array [0..1] of record is_sent: boolean; end; startstate begin clear rows; end;",
    );
    for (state, expected_exit_code) in [
        (r#"{"rows[1].is_sent": true}"#, 1),
        // The system has exceeded the bounds of the model.
        (r#"{"rows[2].is_sent": false}"#, 1),
        (r#"{"rows[1].is_snet": false}"#, 2),
        (r#"{"rows": [{}, {"is_snet": false}]}"#, 2),
    ] {
        validate_state(&sandbox, "model.m", state, expected_exit_code);
    }
}

#[test]
fn last_line_may_be_cut_at_any_byte() {
    let sandbox = Sandbox::new(crate::support::COUNTER);
    let (first, last) = (
        "\u{feff}{\"state\": {\"count\": 1}}\n",
        "{\"time\": -1.5e+3}\n",
    );
    let bytes = Vec::from_iter(
        format!("{first}{last}")
            .encode_utf16()
            .flat_map(u16::to_le_bytes),
    );
    for removed_count in 1..2 * last.len() {
        sandbox.write_file("log.ndjson", &bytes[..bytes.len() - removed_count]);
        sandbox.run_command("validate model.m log.ndjson", 0);
    }
}

#[test]
fn array_does_not_match_a_murphi_record() {
    let sandbox = Sandbox::new(
        "var r: record a, b: 0..3; end; startstate begin r.a := 1; r.b := 2; end; rule begin r.a := 1; end;",
    );
    validate_state(&sandbox, "model.m", r#"{"r": {"a": 1, "b": 2}}"#, 0);
    validate_state(&sandbox, "model.m", r#"{"r": [1, 2]}"#, 1);
}

#[test]
fn an_action_has_the_steps_of_its_named_disjuncts() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLE n
Init == n = 0
Add(i) == n < 3 /\ n' = n + i
Receive(i) == Add(2 * i) \/ (n = 3 /\ n' = 0)
Next == Add(7) \/ \E i \in 1..2 : Receive(i)";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for (rule, argument, value, options, expected_exit_code) in [
        ("Receive", 1, 2, "", 0),
        ("Receive", 2, 2, "", 1),
        ("Receive", 7, 7, "", 1),
        ("Add", 7, 9, "", 1),
        ("Add", 7, 9, "--unlogged Receive", 0),
    ] {
        let line =
            serde_json::json!({"rule": rule, "parameters": {"i": argument}, "state": {"n": value}});
        sandbox.write_file("log.ndjson", format!("{line}\n"));
        sandbox.run_command(
            &format!("validate Main.tla log.ndjson {options}"),
            expected_exit_code,
        );
    }
}

#[test]
fn a_line_may_name_an_action_behind_a_guard() {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for caller in [
        r"n = 0 /\ Add(2)",
        r"Add(2) /\ n' > 0",
        r"n' \in 1..2 /\ Add(n') /\ n' > 1",
        r"IF n = 0 THEN Add(2) ELSE Add(3)",
        r"CASE n = 1 -> Add(3) [] OTHER -> Add(2)",
        r"\E j \in 2..3 : j < 3 /\ (n' = 3 \/ Add(j))",
        r"LET Step == Add(2) IN Step",
        r"Guard(n = 0, Add(2))",
        r"Guard(n = 1, Add(3)) \/ <<Add(2)>>_n",
        r"\A j \in {2} : n = 0 => Add(j)",
        r"(1 \div n = 0 /\ Add(3)) \/ (n = 0 /\ Add(2))",
    ] {
        let body = format!(
            "VARIABLE n\nInit == n = 0\nAdd(i) == n' = n + i\nGuard(P, A) == P /\\ A\nNext == Add(1) \\/ ({caller})"
        );
        sandbox.write_module("Main", &body);
        for (line, expected_exit_code) in [
            (r#"{"rule": "Add", "state": {"n": 2}}"#, 0),
            (r#"{"rule": "Add", "parameters": {"i": 2}}"#, 0),
            (r#"{"rule": "Add", "state": {"n": 3}}"#, 1),
            (
                r#"{"rule": "Add", "parameters": {"i": 1}, "state": {"n": 2}}"#,
                1,
            ),
        ] {
            sandbox.write_file("log.ndjson", line);
            sandbox.run_command("validate Main.tla log.ndjson", expected_exit_code);
        }
    }
}

#[test]
fn a_caller_over_a_large_set_does_not_block_a_log_of_direct_calls() {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for size in [21, 40] {
        let body = format!(
            r"VARIABLE n
Init == n = 0
Add(i) == n' = n + i
Next == Add(1) \/ \E batch \in SUBSET (1..{size}) : batch = {{}} /\ Add(2)"
        );
        sandbox.write_module("Main", &body);
        sandbox.write_file("log.ndjson", "{\"rule\": \"Add\"}\n".repeat(1000));
        sandbox.run_command("validate Main.tla log.ndjson", 0);
        sandbox.write_file("log.ndjson", r#"{"rule": "Add", "state": {"n": 2}}"#);
        sandbox.run_command("validate Main.tla log.ndjson", 3);
    }
}

#[test]
fn an_object_has_all_keys_unless_it_is_marked_partial() {
    let sandbox = Sandbox::new("");
    let body = r#"CONSTANT Nodes
VARIABLES rows, seeded, owners, queue, sparse, phases
Row == [status |-> "sent", attempts |-> 1]
Init == /\ rows = [u \in {"u1", "u2"} |-> Row] /\ seeded = [u1 |-> 1, u2 |-> 2]
        /\ owners = [node \in Nodes |-> 0] /\ queue = <<7, 7>> /\ sparse = 3 :> 1 @@ 5 :> 1
        /\ phases = [node \in Nodes |-> [u \in {"u1", "u2"} |-> 0]]
Drop(table, key) == [other \in DOMAIN table \ {key} |-> table[other]]
Empty(table) == table = <<>>
IsSent(row) == row.status = "sent"
Next == \/ /\ rows' = Drop(rows, "u1") /\ seeded' = Drop(seeded, "u1") /\ Empty(sparse') /\ queue' = <<7>>
           /\ owners' = [node \in {} |-> 0] /\ phases' = [node \in Nodes |-> <<>>] /\ FALSE
        \/ \E node \in Nodes : phases' = [phases EXCEPT ![node] = @] /\ UNCHANGED <<rows, seeded, owners, queue, sparse>>"#;
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next CONSTANT Nodes = {a, b}");
    for (state, expected_exit_code) in [
        (
            r#"{"rows": {"u2": {"status": "sent", ...}, "u1": {..., "attempts": 1}}}"#,
            0,
        ),
        (r#"{"rows.u1": {"status": "sent"}}"#, 1),
        (r#"{"rows.u1": {"status": "sent", ...}}"#, 0),
        (r#"{"rows.u1": {"status": "lost", ...}}"#, 1),
        (r#"{"rows.u1": {"other": 1, ...}}"#, 1),
        (r#"{"rows": {"u1": {"status": "sent"}, ...}}"#, 1),
        (r#"{"rows": {"u1": {...}}}"#, 1),
        (r#"{"rows": {...}}"#, 0),
        (r#"{"rows": {"u1": {"status": "sent"}}}"#, 1),
        (r#"{"rows": {}}"#, 1),
        (r#"{"rows.u1": {}}"#, 1),
        (r#"{"seeded": {"u1": 1}}"#, 1),
        (r#"{"owners": {"b": 0, "a": 0}}"#, 0),
        (r#"{"owners": {"a": 0}}"#, 1),
        (r#"{"phases": {"a": {"u1": 0, "u2": 0}}}"#, 1),
        (r#"{"phases": {"a": {"u1": 0, "u2": 0}, ...}}"#, 0),
        (r#"{"phases": {"a": {"u1": 0}}}"#, 1),
        (r#"{"phases": {}}"#, 1),
        (r#"{"queue": {"1": 7}}"#, 1),
        (r#"{"sparse": {"3": 1, "03": 1}}"#, 1),
    ] {
        validate_state(&sandbox, "Main.tla", state, expected_exit_code);
    }
}

#[test]
fn a_table_with_a_fixed_domain_cannot_lose_a_row() {
    let sandbox = Sandbox::new(
        r#"type Id: enum {a, b, c}; var table: array [Id] of 0..9;
        startstate "Init" for k: Id do table[k] := 0; end; end;
        ruleset k: Id do rule "Add" table[k] := table[k] + 1; end; end;"#,
    );
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for (model, table) in [
        ("model.m", ""),
        ("Main.tla", r#"[k \in {"a", "b", "c"} |-> 0]"#),
        ("Main.tla", "[a |-> 0, b |-> 0, c |-> 0]"),
    ] {
        let body = format!(
            r"VARIABLE table
Init == table = {table}
Add(k) == table' = [table EXCEPT ![k] = @ + 1]
Next == \E k \in DOMAIN table : Add(k)"
        );
        sandbox.write_module("Main", &body);
        for (first, second, expected_exit_code, expected_text) in [
            (r#"{"a": 1}"#, r#"{"a": 2}"#, 1, "explains line 1"),
            (r#"{"b": 0}"#, r#"{"b": 0}"#, 1, "missing in the log"),
            (
                r#"{"a": 1, "...": "..."}"#,
                r#"{"a": 2, "b": 0, "c": 0}"#,
                0,
                "Accepted",
            ),
            (
                r#"{"a": 1, "b": 0, "c": 0}"#,
                r#"{"a": 2, "c": 0}"#,
                1,
                "--allow partial-object",
            ),
            ("[1, 0, 0]", r#"{"a": 2}"#, 1, "explains line 2"),
        ] {
            let lines = [first, second].map(|table| {
                format!(r#"{{"rule": "Add", "parameters": {{"k": "a"}}, "state": {{"table": {table}}}}}"#)
            });
            sandbox.write_file("log.ndjson", lines.join("\n"));
            let command = format!("validate {model} log.ndjson");
            let output = sandbox.run_command(&command, expected_exit_code);
            assert_contains(&output.stdout, expected_text);
            sandbox.run_command(&format!("{command} --allow partial-object"), 0);
        }
    }
}

/// The model has the account `bob`, and `state` has lost it.
fn assert_lost_account_is_noticed(definitions: &str, state: &str) {
    let sandbox = Sandbox::new("");
    let accounts = "VARIABLE balance Accounts == [alice |-> 10, bob |-> 10]";
    sandbox.write_module("Main", &format!("{accounts}\n{definitions}"));
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    sandbox.write_file(
        "log.ndjson",
        format!(r#"{{"state": {{"balance": {state}}}}}"#),
    );
    sandbox.run_command("validate Main.tla log.ndjson", 1);
    sandbox.run_command("validate Main.tla log.ndjson --allow partial-object", 0);
}

#[test]
fn the_loss_of_an_unchanged_initial_row_is_noticed() {
    assert_lost_account_is_noticed(
        r"Init == balance = Accounts
        Next == \E key \in DOMAIN balance : balance' = [balance EXCEPT ![key] = @ + 1]",
        r#"{"alice": 11}"#,
    );
}

#[test]
fn a_lost_row_is_noticed_if_a_key_is_selected_as_a_field() {
    assert_lost_account_is_noticed(
        r"Init == balance = Accounts
        Next == balance.alice < 20 /\ balance' = [key \in DOMAIN balance |-> balance[key] + 1]",
        r#"{"alice": 11}"#,
    );
}

#[test]
fn a_lost_row_is_noticed_within_a_set() {
    assert_lost_account_is_noticed(
        r"Init == balance = {Accounts}
        Next == balance' = {[key \in DOMAIN old |-> old[key] + 1] : old \in balance}",
        r#"[{"alice": 11}]"#,
    );
}

#[test]
fn a_start_state_and_a_rule_may_share_a_name() {
    let sandbox = Sandbox::new(
        r#"var n: 0..9; startstate "reset" n := 0; end;
        rule "reset" n > 0 ==> n := 5; end; rule "add" n := n + 1; end;"#,
    );
    for (value, expected_exit_code) in [(0, 0), (5, 0), (1, 1)] {
        let last_line = serde_json::json!({"rule": "reset", "state": {"n": value}});
        sandbox.write_file(
            "log.ndjson",
            format!("{{\"rule\": \"reset\"}}\n{{\"rule\": \"add\"}}\n{last_line}\n"),
        );
        sandbox.run_command("validate model.m log.ndjson", expected_exit_code);
    }
}

#[test]
fn an_action_may_have_only_named_disjuncts_or_a_primed_argument() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLES x, y
Init == x = 0 /\ y = 0
Put(v) == x' \in 0..1 /\ y' = v
Ack(i) == x' = i /\ y' = y
Nack(i) == y' = 2 * i /\ x' = x
Receive(i) == Ack(i) \/ Nack(i)
Next == Put(x') \/ \E i \in 1..2 : Receive(i)";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for (line, options, expected_exit_code) in [
        (
            r#""rule": "Receive", "parameters": {"i": 1}, "state": {"y": 2}"#,
            "",
            0,
        ),
        (
            r#""rule": "Receive", "parameters": {"i": 2}, "state": {"y": 2}"#,
            "",
            1,
        ),
        (r#""rule": "Receive", "state": {"y": 1}"#, "", 1),
        (r#""rule": "Next", "state": {"y": 1}"#, "", 0),
        (r#""rule": "Ack", "state": {"y": 4}"#, "", 1),
        (
            r#""rule": "Ack", "state": {"y": 4}"#,
            "--unlogged Receive",
            0,
        ),
        (r#""rule": "Put", "state": {"y": 1}"#, "", 0),
        (r#""rule": "Put", "state": {"y": 2}"#, "", 1),
        (r#""rule": "Put", "parameters": {"v": 1}"#, "", 2),
    ] {
        sandbox.write_file("log.ndjson", format!("{{{line}}}\n"));
        sandbox.run_command(
            &format!("validate Main.tla log.ndjson {options}"),
            expected_exit_code,
        );
    }
}

#[test]
fn a_logged_state_after_the_rejected_line_is_not_awaited() {
    let sandbox = Sandbox::new("");
    // A step takes 10^12 iterations in the states of the later lines.
    let body = r"VARIABLES size, turn
Init == size = 1 /\ turn = 0
Vote == /\ \A a, b, c, d \in 1..size : a + b + c + d > 0
        /\ turn' = (turn + 1) % 3 /\ UNCHANGED size";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Vote");
    for line_number in [6, 70] {
        let lines = (1..=300).map(|number| {
            let size = if number < line_number { 1 } else { 1000 };
            format!(
                "{}\n",
                serde_json::json!({"state": {"size": size, "turn": number % 3}})
            )
        });
        sandbox.write_file("log.ndjson", String::from_iter(lines));
        let mut child = ChildGuard(sandbox.spawn_piped("validate Main.tla log.ndjson --json"));
        wait_until(|| child.0.try_wait().unwrap().is_some());
        let report: serde_json::Value =
            serde_json::from_reader(child.0.stdout.take().unwrap()).unwrap();
        assert_eq!(report["outcome"], "rejected");
        assert_eq!(report["line"], line_number);
    }
}

#[test]
fn a_boolean_constant_may_have_any_case() {
    let sandbox = Sandbox::new("");
    let body =
        "CONSTANT Bug VARIABLE x\nInit == x = 0\nNext == x' = x\nInv == Bug # TRUE \\/ x > 0";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next INVARIANT Inv");
    for (value, expected_exit_code) in [("TRUE", 1), ("true", 1), ("True", 1), ("False", 0)] {
        sandbox.run_command(
            &format!("check Main.tla --const Bug={value}"),
            expected_exit_code,
        );
    }
}

#[test]
fn only_an_argument_of_the_logged_step_makes_its_line_invalid() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLES x, y
Init == x = 0 /\ y = 0
Put(v) == x' = 1 /\ y' = v
Echo == x' = 1 /\ Put(x')
Set(w) == x' = 3 /\ y' = w
Divide(d) == x > 0 /\ x' = d /\ y' = y
Next == (\E i \in 1..2 : Put(i)) \/ Echo \/ (LET n == x' IN Set(n)) \/ Divide(6 \div x)";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for (rule, parameter, value, expected_exit_code) in [
        ("Put", "v", 2, 1),
        ("Set", "w", 3, 2),
        ("Set", "w", 4, 1),
        ("Divide", "d", 0, 1),
    ] {
        let line =
            serde_json::json!({"rule": rule, "parameters": {parameter: 1}, "state": {"y": value}});
        sandbox.write_file("log.ndjson", format!("{line}\n"));
        sandbox.run_command("validate Main.tla log.ndjson", expected_exit_code);
    }
}

#[test]
fn a_declared_model_value_is_no_boolean_constant() {
    let sandbox = Sandbox::new("");
    let body = "CONSTANTS Mode, Modes VARIABLE x\nInit == x = 0\nNext == x' = x\nInv == Mode \\notin Modes \\/ x > 0";
    sandbox.write_module("Main", body);
    for (entry, option) in [
        ("CONSTANT Modes = {True}", ""),
        ("", "--const Modes={True}"),
    ] {
        sandbox.write_file(
            "Main.cfg",
            format!("{entry} INIT Init NEXT Next INVARIANT Inv"),
        );
        sandbox.run_command(&format!("check Main.tla --const Mode=True {option}"), 1);
    }
}

#[test]
fn a_string_that_equals_the_name_of_its_argument_is_a_value() {
    let sandbox = Sandbox::new("");
    let body = r#"VARIABLE x
Init == x = ""
Put(v) == x' = v
Forward(b) == Put(b)
Next == \E a \in {"a", "b", "c"} : Put(a) \/ Forward(a)"#;
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for (value, expected_exit_code) in [("a", 1), ("b", 1), ("c", 0)] {
        let line =
            serde_json::json!({"rule": "Put", "parameters": {"v": "c"}, "state": {"x": value}});
        sandbox.write_file("log.ndjson", format!("{line}\n"));
        sandbox.run_command("validate Main.tla log.ndjson", expected_exit_code);
    }
}

#[test]
fn an_object_in_a_parameter_has_all_keys() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLE n
Init == n = 0
Put(row) == n' = row.a + row.b
Next == \E row \in [a : 1..2, b : 1..2] : Put(row)";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    for (row, options, expected_exit_code) in [
        (r#"{"a": 1, "b": 2}"#, "", 0),
        (r#"{"a": 1}"#, "", 1),
        (r#"{"a": 1, "...": "..."}"#, "", 0),
        (r#"{"a": 1, "...": 2}"#, "", 1),
        (r#"{"a": 1}"#, "--allow partial-object", 0),
    ] {
        sandbox.write_file(
            "log.ndjson",
            format!(r#"{{"rule": "Put", "parameters": {{"row": {row}}}}}"#),
        );
        sandbox.run_command(
            &format!("validate Main.tla log.ndjson {options}"),
            expected_exit_code,
        );
    }
}
