//! `terminal` conditions that fail.

use crate::support::{Sandbox, assert_contains};

/// The condition fails in every state but the last.
const DELIVERY: &str = r#"
const COVERED_STEP: 2;
var step: 0 .. 2; is_delivered: boolean;
function is_finished(): boolean;
begin cover "reached" step = COVERED_STEP; return is_delivered; end;
startstate begin step := 0; end;
rule step < 2 ==> begin step := step + 1; if step = 2 then is_delivered := true; end; end;
terminal is_finished();
"#;

#[test]
fn a_terminal_that_fails_after_a_cover_statement_is_no_violation() {
    let sandbox = Sandbox::new(DELIVERY);
    for options in ["--space flat", "--space sets", "--por stubborn"] {
        assert_eq!(sandbox.check_model(options, 0)["states"], 3);
        let witness = sandbox.check_model(&format!("{options} --witness reached"), 0);
        assert_eq!(witness["violation"]["length"], 2);
        let missed = sandbox.check_model(&format!("{options} --const COVERED_STEP=1"), 1);
        assert_eq!(missed["violation"]["kind"], "cover");
    }
    sandbox.run_command("simulate model.m --walks 10", 3);
}

/// Only strict iteration reads the undefined element, in the state whose first element is set.
#[test]
fn symmetry_does_not_hide_the_cover_of_a_terminal() {
    let sandbox = Sandbox::new(
        r#"
        type Process: scalarset(2);
        var has_ended: boolean; is_set: array [Process] of boolean;
        function is_finished(): boolean;
        begin cover "ended" has_ended; return exists p: Process do is_set[p] end; end;
        startstate begin has_ended := false; end;
        ruleset p: Process do
          rule !has_ended ==> begin has_ended := true; is_set[p] := true; end;
        end;
        terminal is_finished();"#,
    );
    assert_eq!(sandbox.check_model("--deadlock off", 0)["states"], 3);
}

#[test]
fn an_evaluation_limit_in_a_terminal_is_an_invalid_model() {
    for statement in ["", "cover depth = 0;"] {
        let sandbox = Sandbox::new(format!(
            "var depth: 0 .. 1;
            function recurse(): boolean; begin {statement} return depth = 1 | recurse(); end;
            startstate begin depth := 0; end;
            rule depth = 1 ==> begin depth := 0; end;
            terminal recurse();"
        ));
        for command in ["check model.m", "simulate model.m --walks 1"] {
            assert_contains(&sandbox.run_command(command, 2).stderr, "model.m:2");
        }
    }
}
