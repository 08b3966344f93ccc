//! Terminal states, covers, loops, line ends and `export`.

use serde_json::json;

use crate::support::{Sandbox, assert_contains};

const TWO_LOCKS: &str = r#"
var first, second: 0 .. 2;
startstate first := 0; second := 0; end;
rule "1 takes first" first = 0 ==> begin first := 1; end;
rule "1 takes second" first = 1 & second = 0 ==> begin second := 1; end;
rule "2 takes second" second = 0 ==> begin second := 2; end;
rule "2 takes first" second = 2 & first = 0 ==> begin first := 2; end;
rule "release" first != 0 & first = second ==> begin first := 0; second := 0; end;
liveness "first lock can be taken" first != 0;
"#;

#[test]
fn liveness_property_does_not_hide_a_deadlock() {
    let sandbox = Sandbox::new(TWO_LOCKS);
    for options in ["", "--skip-liveness", "--max-depth 5"] {
        let result = sandbox.check_model(options, 1);
        assert_eq!(result["violation"]["kind"], "deadlock", "{options}");
    }
}

#[test]
fn terminal_exempts_only_the_states_in_which_it_holds() {
    for (terminal, exit_code) in [
        ("terminal \"both wait\" first = 1 & second = 2;", 0),
        ("terminal \"other state\" first = 2;", 1),
        ("ruleset n: 0 .. 2 do terminal second = n; end;", 0),
        ("terminal \"fails\" 1 / (first - 1) = 0;", 1),
    ] {
        let sandbox = Sandbox::new(format!("{TWO_LOCKS} {terminal}"));
        for options in ["", "--deadlock stuck", "--por stubborn"] {
            sandbox.check_model(options, exit_code);
        }
    }
}

#[test]
fn new_words_remain_valid_names() {
    let sandbox = Sandbox::new(
        "var terminal, fair: boolean; strong: 0 .. 1; leadsto: boolean;
         startstate terminal := false; fair := true; strong := 0; leadsto := true; end;
         rule fair ==> begin terminal := true; end;
         terminal terminal;
         liveness leadsto & strong = 0;",
    );
    assert_eq!(sandbox.check_model("", 0)["states"], 2);
}

#[test]
fn cover_in_a_ruleset_needs_every_instance() {
    let sandbox = Sandbox::new(
        "type Process: scalarset(3);
         var level: array [Process] of 0 .. 2;
         startstate clear level; end;
         ruleset p: Process do
           rule \"enter\" forall q: Process do level[q] = 0 end ==> begin level[p] := 1; end;
           rule \"leave\" begin level[p] := 0; end;
           cover \"process enters\" level[p] = 1;
           ruleset q: Process do cover \"one waits\" level[p] = 1 & level[q] = 0; end;
         end;",
    );
    for symmetry in ["on", "off"] {
        let options = format!("--symmetry {symmetry}");
        let result = sandbox.check_model(&options, 1);
        assert_eq!(result["covers_hit"], json!(["process enters"]));
        assert_eq!(result["covers_never_hit"], json!(["one waits"]));
        let output = sandbox.run_command(&format!("check model.m {options}"), 1);
        assert_contains(output.get_first_line(), "p = Process_0, q = Process_0");
    }
}

#[test]
fn cover_in_a_function_is_hit_by_any_property_that_calls_it() {
    for property in [
        "invariant is_valid(2);",
        "assume is_valid(2);",
        "liveness is_valid(2);",
        "cover is_valid(2);",
        "terminal is_valid(2);",
    ] {
        for result in ["true", "depth = 0 | is_valid(depth - 1)"] {
            let sandbox = Sandbox::new(format!(
                "const FULL: 2; var length: 0 .. 2;
                 function is_valid(depth: 0 .. 2): boolean;
                 begin cover \"full queue is checked\" length = FULL; return {result}; end;
                 startstate length := 0; end;
                 rule \"push\" begin length := (length + 1) % 3; end;
                 {property}"
            ));
            sandbox.check_model("", 0);
            sandbox.check_model("--const FULL=3", 1);
            let witness = sandbox.check_model("--witness 'full queue is checked'", 0);
            assert_eq!(witness["violation"]["length"], 2);
        }
    }
}

#[test]
fn loop_whose_bound_lies_behind_is_empty_with_a_step_and_an_error_without() {
    let check_loop = |statement: &str, exit_code| {
        let sandbox = Sandbox::new(format!(
            "var n, total: 0 .. 3;
             startstate n := 0; total := 0; end;
             rule begin {statement} end;
             invariant total = 0;"
        ));
        sandbox.run_command("check model.m --deadlock off", exit_code)
    };
    let output = check_loop("for i := 1 to n do total := 1; end;", 1);
    assert_contains(&output.stdout, "from 1 to 0 has no `by`; write `by 1`");
    for statement in [
        "for i := 1 to n by 1 do total := 1; end;",
        "for i := n to 1 by -1 do total := 1; end;",
        "for i := 1 to 0 by 1 do total := 1; end;",
        "assert forall i := 1 to n by n + 1 do false end;",
        "assert !exists i := 1 to n by 2 do true end;",
    ] {
        check_loop(statement, 0);
    }
    check_loop("for i := 0 to 1 by n do end;", 1);
}

#[test]
fn no_line_end_hides_the_text_after_a_comment() {
    for line_end in [
        "\r", "\r\n", "\x0b", "\x0c", "\u{85}", "\u{2028}", "\u{2029}",
    ] {
        let sandbox = Sandbox::new(format!(
            "var x: boolean; startstate x := true; end; -- Comment.{line_end}invariant !x;"
        ));
        let result = sandbox.check_model("--deadlock off", 1);
        assert_eq!(result["violation"]["kind"], "invariant");
    }
}

#[test]
fn real_type_is_refused_by_name() {
    let output = Sandbox::new("type Probability: real(4, 10);").run_command("check model.m", 2);
    assert_contains(&output.stderr, "real types are not supported");
}

#[test]
fn export_keeps_the_states_and_lines_and_removes_the_extensions() {
    let text = "const LIMIT, OTHER: 2; var count: 0 .. LIMIT;
        startstate count := 0; end;
        strong fair rule \"increment\" count < LIMIT ==> begin
          for i := 1 to count by 1 do assert i <= count; end;
          count := count + 1;
        end;
        terminal \"done\"
          count = LIMIT;
        liveness \"finishes\" true
          leadsto count = LIMIT;
        invariant \"small\" count < 5;";
    let sandbox = Sandbox::new(text);
    let exported = sandbox
        .run_command("export model.m --const LIMIT=4", 0)
        .stdout;
    assert_eq!(exported.lines().count(), text.lines().count());
    for word in ["fair", "terminal \"", "liveness"] {
        assert!(!exported.contains(word), "{exported}");
    }
    let result = Sandbox::new(exported).check_model("--deadlock stuck", 0);
    assert_eq!(result["states"], 5);
    sandbox.run_command("export model.m --const MISSING=1", 2);
}
