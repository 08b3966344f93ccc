//! Parts of results and exports beside the verdict.

use serde_json::{Value, json};

use crate::dashboard::{CLUSTER, create_http_agent, start_cluster};
use crate::support::{COUNTER, Sandbox, assert_contains};

fn create_sandbox(definitions: &str, config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    let body = format!("VARIABLE x\nInit == x = 0\nNext == x' = (x + 1) % 3\n{definitions}");
    sandbox.write_module("Main", &body);
    sandbox.write_file("Main.cfg", format!("INIT Init NEXT Next {config}"));
    sandbox
}

#[test]
fn trace_keeps_its_field_names_if_the_alias_fails_in_one_state() {
    let sandbox = create_sandbox(
        r"Small == x < 2 Ratio == [ratio |-> 2 \div x]",
        "INVARIANT Small ALIAS Ratio",
    );
    sandbox.run_command("check Main.tla --itf-out trace.json", 1);
    let trace: Value = serde_json::from_str(&sandbox.read_file("trace.json")).unwrap();
    assert_eq!(trace["vars"], json!(["ratio", "x"]));
    assert_eq!(trace["states"][0]["x"], json!({"#bigint": "0"}));
    assert_eq!(trace["states"][2]["ratio"], json!({"#bigint": "1"}));
}

#[test]
fn postcondition_prints_in_a_check_and_is_unchecked_in_a_simulation() {
    let sandbox = create_sandbox(r#"Final == PrintT("done")"#, "POSTCONDITION Final");
    let result = sandbox.run_command("check Main.tla --json", 0).parse_json();
    assert_contains(&result["printed"]["lines"].to_string(), "done");
    let output = sandbox.run_command("simulate Main.tla --walks 1 --json", 3);
    assert_contains(
        &output.parse_json()["properties_not_checked"].to_string(),
        "Final",
    );
}

#[test]
fn simulation_prints_with_and_without_a_violation() {
    for (limit, expected_exit_code) in [(3, 3), (2, 1)] {
        let definitions = format!(r"ASSUME PrintT(7) Small == PrintT(x) /\ x < {limit}");
        let sandbox = create_sandbox(&definitions, "INVARIANT Small");
        let output = sandbox.run_command("simulate Main.tla --walks 5 --json", expected_exit_code);
        assert_eq!(
            output.parse_json()["printed"]["lines"],
            json!(["7", "0", "1", "2"])
        );
    }
}

#[test]
fn print_does_not_delay_a_simulation_with_a_slow_invariant() {
    let sandbox = Sandbox::new("");
    let body = r"INSTANCE FiniteSets
VARIABLE x
Init == x = 0
Next == \E i \in 1..5 : x' = x + i /\ (x < 0 => PrintT(x))
Small == Cardinality((1..(600000 + x)) \cup {0}) < 600010";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next INVARIANT Small");
    sandbox.run_command("simulate Main.tla --deadline 30s", 1);
}

#[test]
fn reader_of_an_incomplete_run_does_not_evaluate_a_large_constant() {
    let definitions = r"CONSTANT Routes
AllRoutes == [source \in 1..3000 |-> [target \in 1..3000 |-> <<source, target>>]]";
    let sandbox = create_sandbox(definitions, "CONSTANT Routes <- AllRoutes");
    let command = "check Main.tla --local-cluster 1 --memory-limit 128MiB --json";
    let result = sandbox.run_command(command, 3).parse_json();
    let constants = result["bounds"]["constants"].to_string();
    assert!(!constants.contains("<<1, 1>>"), "{constants}");
}

#[test]
fn export_keeps_the_line_numbers_after_a_form_feed() {
    let model = format!("\x0c\n-- Page 2\x0c{COUNTER}");
    let output = Sandbox::new(&model).run_command("export model.m", 0);
    assert_eq!(output.stdout, model.replace('\x0c', " "));
}

#[test]
fn exported_loop_evaluates_a_call_once_and_balances_its_parentheses() {
    let sandbox = Sandbox::new(
        "var x, y: 0..20;
        function take(): 0..20; begin x := x + 1; return x; end;
        startstate begin
          x := 0;
          for i := 1 to take() by 1 do y := i; end;
          for i := 1 to (x < 2 ? x : x < 3 ? 1 : 2) by 1 do y := i; end;
        end;",
    );
    let exported = sandbox.run_command("export model.m", 0).stdout;
    sandbox.write_file("model.m", exported + "invariant x = 1 & y = 1;");
    sandbox.check_model("--deadlock off", 0);
}

#[test]
fn exported_quantifier_evaluates_a_writing_bound_once() {
    let sandbox = Sandbox::new(
        "var x: 0..99; holds: boolean;
        procedure increment(var value: 0..99); begin value := value + 1; end;
        function take(): 0..99; begin increment(x); return x; end;
        startstate begin
          x := 0;
          holds := forall i := 1 to take() by 1 do i > 0 end;
          holds := exists i := 1 to take() by 1 do i > 1 end;
        end;
        invariant x = 2 & holds;",
    );
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    sandbox.check_model("--deadlock off", 0);
}

/// Asserts that the export of `statement`, in which `exists j := 2 to LAST` is empty, replaces `LAST`.
fn assert_quantifier_is_guarded(statement: &str) {
    let sandbox = Sandbox::new(format!(
        "var x: 0..9; function take(): 0..9; begin x := 0; return 1; end;
        procedure reset(var value: 0..9); begin value := 1; end;
        function call_reset(): 0..9; var n: 0..9; begin reset(n); return n; end;
        function write_alias(): 0..9; var n: 0..9; begin alias m: n do m := 1; end; return n; end;
        startstate begin {statement} end; invariant x = 1;"
    ));
    let exported = sandbox.run_command("export model.m", 0).stdout;
    let guard_count = exported.matches("exists j := 2 to (").count();
    assert_eq!(guard_count, exported.matches("exists").count(), "unguarded");
    sandbox.write_file("model.m", exported);
    sandbox.check_model("--deadlock off", 0);
}

#[test]
fn exported_quantifier_whose_bound_writes_only_local_variables_is_guarded() {
    for function in ["call_reset", "write_alias"] {
        assert_quantifier_is_guarded(&format!(
            "x := exists j := 2 to {function}() by 1 do true end ? 2 : 1;"
        ));
    }
}

#[test]
fn exported_quantifier_within_a_bound_is_guarded() {
    assert_quantifier_is_guarded(
        "for i := 0 to (exists j := 2 to 1 by 1 do true end ? 2 : 1) by 1 do x := i; end;",
    );
}

/// The expected lines are TLC's.
#[test]
fn printed_level_is_that_of_the_state() {
    let definitions = r#"Start == Init /\ PrintT(<<"init", TLCGet("level")>>)
Step == Next /\ PrintT(<<x, TLCGet("level")>>)"#;
    let sandbox = create_sandbox(definitions, "");
    sandbox.write_file("Main.cfg", "INIT Start NEXT Step");
    let result = sandbox.run_command("check Main.tla --json", 0).parse_json();
    let expected = [r#"<<"init", 0>>"#, "<<0, 1>>", "<<1, 2>>", "<<2, 3>>"];
    assert_eq!(result["printed"]["lines"], json!(expected));
}

#[test]
fn exported_terminal_may_fail_within_a_writing_call() {
    let sandbox = Sandbox::new(
        "var owner: 0..1;
        function read_owner(var copy: 0..1): boolean; begin copy := owner; return true; end;
        function is_owner(): boolean; var copy: 0..1; begin return read_owner(copy) & copy = 1; end;
        startstate begin end; rule begin owner := 1; end; terminal is_owner();",
    );
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    sandbox.check_model("--deadlock off", 0);
}

#[test]
fn exported_terminal_may_fail_on_an_undefined_result() {
    let sandbox = Sandbox::new(
        "type Lock: record owner: 0..1; end; var lock: Lock;
        function get_lock(): Lock; begin return lock; end;
        function is_owner(): boolean; begin alias copy: get_lock() do return copy.owner = 1; end; end;
        startstate begin end; rule begin lock.owner := 1; end; terminal is_owner();",
    );
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    sandbox.check_model("--deadlock off", 0);
}

#[test]
fn exported_terminal_may_use_a_value_of_an_unnamed_type() {
    let sandbox = Sandbox::new(
        "const SIDE: 0; var x: 0..1; left, right: record phase: enum { Done }; id: scalarset(2); end;
        function is_done(): boolean; begin alias side: x = 0 ? left : right do return side.phase = Done; end; end;
        startstate begin x := SIDE; left.phase := Done; end; terminal is_done();",
    );
    let exports = ["", "--const SIDE=1"].map(|it| {
        sandbox
            .run_command(&format!("export model.m {it}"), 0)
            .stdout
    });
    for (text, exit_code) in exports.into_iter().zip([0, 1]) {
        assert_eq!(text.trim_end().lines().count(), 3, "{text}");
        sandbox.write_file("model.m", text);
        sandbox.check_model("--deadlock stuck", exit_code);
    }
    for locals in [
        "phases: array [0..1] of Phase; Phase: boolean;",
        "phases: array [0..1] of enum { Set };",
    ] {
        assert_exported_terminal_holds(locals, "clear phases; phases[take(n)] := phases[n]");
    }
}

/// Known issue: the export needs a variable for the alias, and cannot write its type.
#[test]
#[should_panic(expected = "declare its type by name")]
fn known_issue_exported_terminal_may_use_a_type_that_a_parameter_declares() {
    let sandbox = Sandbox::new(
        "function is_done(left: array [0..0] of scalarset(2)): boolean;
        begin alias side: isundefined(left[0]) ? left : left do return isundefined(side[0]); end; end;
        var ids: array [0..0] of scalarset(2); startstate begin end; terminal is_done(ids);",
    );
    sandbox.run_command("export model.m", 0);
}

#[test]
fn exported_terminal_may_have_unnamed_types_beside_a_writing_call() {
    let sandbox = Sandbox::new(
        "var phase: enum { Idle, Done };
        function take(var result_: 0..1): 0..1; begin result_ := 1; return 1; end;
        function is_done(): boolean; var n: 0..1; marks: array [0..1] of enum { Set };
        begin clear marks; marks[take(n)] := marks[0]; return phase = (take(n) = 1 ? Done : Idle); end;
        startstate begin phase := Done; end; terminal is_done();",
    );
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    sandbox.check_model("--deadlock stuck", 0);
}

/// Asserts that the export has no deadlock, with a `terminal` that runs `statements` and then holds.
fn assert_exported_terminal_holds(locals: &str, statements: &str) {
    let sandbox = Sandbox::new(format!(
        "type Phase: enum {{ Idle, Done }}; var x: 0..1;
        function take(var n: 0..1): 0..1; begin n := 1; return 1; end;
        function get_first(first, second: 0..1): 0..1; begin return first; end;
        function is_done(): boolean; var n: 0..1; {locals} begin n := 0; {statements}; return true; end;
        startstate begin x := 0; end; terminal is_done();"
    ));
    sandbox.check_model("--deadlock stuck", 0);
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    sandbox.check_model("--deadlock stuck", 0);
}

#[test]
fn exported_terminal_reads_an_operand_before_a_later_write() {
    let locals = "phases: array [0..1] of Phase;";
    assert_exported_terminal_holds(locals, "phases[0] := Done; phases[take(n)] := phases[n]");
    let locals = format!("{locals} Phase: boolean;");
    assert_exported_terminal_holds(&locals, "phases[0] := Done; phases[take(n)] := phases[0]");
}

#[test]
fn exported_terminal_may_have_a_large_operand_before_a_write() {
    assert_exported_terminal_holds(
        "",
        "assert (n = 0 ? n - 4611686018427387905 : 0) + take(n) = -4611686018427387904",
    );
    assert_exported_terminal_holds("", "assert x + 4611686018427387904 > take(n)");
}

#[test]
fn exported_rule_without_a_guard_has_begin() {
    let sandbox = Sandbox::new(
        "var x: 0..1; startstate x := 0; end; rule x := 1; end; rule BEGIN x := 0; end;",
    );
    let exported = sandbox.run_command("export model.m", 0).stdout;
    assert_contains(&exported, "rule begin x := 1; end; rule BEGIN x := 0;");
}

#[test]
fn exported_terminal_may_fail_within_a_function() {
    let sandbox = Sandbox::new(
        "var owner: 0..1; function is_owner(): boolean; begin return owner = 1; end;
        startstate begin end; rule begin owner := 1; end; terminal is_owner();",
    );
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    sandbox.check_model("--deadlock off", 0);
}

#[test]
fn live_report_derives_a_trace_with_deep_values() {
    let definitions = r#"RECURSIVE Chain(_)
Chain(k) == IF k = 0 THEN <<>> ELSE [head |-> k, tail |-> Chain(k - 1)]
Start == x = [i \in 1..1100 |-> 0]
Step == x' = [x EXCEPT ![1] = 1] /\ Chain(20000) = Chain(20000)
Small == x[1] = 0"#;
    let sandbox = create_sandbox(definitions, "");
    sandbox.write_file("Main.cfg", "INIT Start NEXT Step INVARIANT Small");
    let (_launcher, url) = start_cluster(&sandbox, "--workers 1");
    sandbox.run_command(&format!("check Main.tla {CLUSTER}"), 1);
    let response = create_http_agent().get(format!("{url}runs/1")).call();
    assert_eq!(response.unwrap().status(), 200);
}

#[test]
fn assume_statements_are_listed_among_the_assumptions() {
    let sandbox = Sandbox::new(
        "var x: 0..3; startstate begin x := 0; end;
        procedure check_limit(); begin assume x < 3; end;
        rule begin check_limit(); if x > 0 then assume x < 2; end; x := x + 1; end;",
    );
    assert_eq!(
        sandbox.check_model("--deadlock off", 0)["bounds"]["assumptions"],
        json!(["assume statement on line 2", "assume statement on line 3"])
    );
}

#[test]
fn exported_type_has_no_chained_conditional() {
    let model = "var x: 0..(false ? 1 : true ? 2 : 3); startstate begin x := 0; end;";
    let exported = Sandbox::new(model).run_command("export model.m", 0).stdout;
    assert!(!exported.contains(": true ?"), "chained");
}

#[test]
fn exported_ruleset_has_no_interval() {
    let model = "var x: 0..2; startstate begin x := 0; end;
        ruleset i := 0 to 2 do rule begin x := i; end; end;";
    let exported = Sandbox::new(model).run_command("export model.m", 0).stdout;
    assert!(!exported.contains("ruleset i :="), "interval");
}

#[test]
fn exported_terminal_reads_an_operand_of_an_unnamed_type_before_a_later_write() {
    assert_exported_terminal_holds(
        "marks: array [0..1] of enum { Unset, Set };",
        "marks[0] := Set; marks[take(n)] := marks[n]; assert marks[1] = Set",
    );
}

#[test]
fn exported_terminal_reads_an_index_and_an_argument_before_a_later_write() {
    assert_exported_terminal_holds(
        "grid: array [0..1] of array [0..1] of boolean;",
        "clear grid; grid[0][1] := true; assert grid[n][take(n)]",
    );
    assert_exported_terminal_holds("", "assert get_first(n, take(n)) = 0");
}

#[test]
fn exported_terminal_may_have_an_overwritten_operand_of_an_unnamed_type() {
    let sandbox = Sandbox::new(
        "var x: 0..1; type Row: record mark: enum { Unset, Set }; end;
        function reset(var row: Row): boolean; begin row.mark := Unset; return true; end;
        function is_done(): boolean; var row: Row;
        begin row.mark := Set; return row.mark = (reset(row) ? Set : Unset); end;
        startstate begin x := 0; end; terminal is_done();",
    );
    sandbox.check_model("--deadlock stuck", 0);
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    sandbox.check_model("--deadlock stuck", 0);
}

#[test]
fn exported_terminal_may_hide_the_type_of_an_operand() {
    let sandbox = Sandbox::new(
        "type N: 0..3; E: enum { A, B }; var x: N;
        function take(var n: N): N; begin n := n + 1; return n; end;
        function f(): boolean; var n: N; w: array [N] of E; type E: 0..1;
        begin n := 0; w[0] := B; w[take(n)] := w[0]; return true; end;
        startstate x := 0; end; rule x < 2 ==> x := x + 1; end; terminal f();",
    );
    sandbox.check_model("", 0);
    sandbox.write_file("model.m", sandbox.run_command("export model.m", 0).stdout);
    let mut command = sandbox.create_command("check model.m --deadlock off");
    let exit_code = command.output().unwrap().status.code();
    assert_eq!(exit_code, Some(0), "the export has another verdict");
}
