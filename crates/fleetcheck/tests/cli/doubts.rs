//! A run with an unsettled doubt is not verified, unless `--allow` accepts it.

use crate::support::{Sandbox, assert_contains};

const STALE_ALGORITHM: &str = r"(* --algorithm Main { variables a = 0; { loop: while (TRUE) { a := 2 } } } *)
\* BEGIN TRANSLATION
VARIABLES a
Init == a = 0
Next == a' = 1
\* END TRANSLATION";

pub fn create_sandbox(body: &str, config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", config);
    sandbox
}

pub fn write_suite(sandbox: &Sandbox, keys: &str) {
    let entry = "name = \"main\"\nmodel = \"Main.tla\"\nverdict = \"verified\"";
    sandbox.write_file(
        "suite.toml",
        format!("version = 1\n[[run]]\n{entry}\n{keys}"),
    );
}

#[test]
fn a_doubt_that_is_known_before_the_search_is_refused() {
    let sandbox = create_sandbox(STALE_ALGORITHM, "INIT Init NEXT Next");
    write_suite(&sandbox, "");
    for command in [
        "check Main.tla",
        "check Main.tla --allow symmetry,view",
        "simulate Main.tla --walks 1",
        "suite suite.toml",
    ] {
        let output = sandbox.run_command(command, 2);
        assert_contains(&output.stderr, "Main.tla:4: ");
        assert_contains(&output.stderr, "--allow stale-translation");
    }
}

#[test]
fn edited_markers_do_not_hide_a_stale_translation() {
    let prose =
        "(* The text between BEGIN TRANSLATION\nand\nEND TRANSLATION is generated. *)\n(* --";
    for (old, new) in [
        ("(* --", prose),
        (r"\* BEGIN TRANSLATION", ""),
        (r"\* END TRANSLATION", ""),
        ("BEGIN TRANSLATION", "BEGIN  TRANSLATION"),
    ] {
        let sandbox = create_sandbox(&STALE_ALGORITHM.replace(old, new), "INIT Init NEXT Next");
        let output = sandbox.run_command("check Main.tla", 2);
        assert_contains(&output.stderr, "[stale-translation]");
    }
}

#[test]
fn the_headline_states_an_allowed_doubt() {
    let expected = "Verified, assuming that the PlusCal translation is the intended one \
                    [stale-translation]: 2 states";
    let sandbox = create_sandbox(STALE_ALGORITHM, "INIT Init NEXT Next");
    for command in [
        "check Main.tla --allow view,stale-translation",
        "check Main.tla --allow all --local-cluster 2",
        "report 1",
    ] {
        assert_eq!(sandbox.run_command(command, 0).get_first_line(), expected);
    }
    write_suite(&sandbox, "allow = [\"stale-translation\"]");
    assert_contains(&sandbox.run_command("suite suite.toml", 0).stdout, expected);
    sandbox.run_command("simulate Main.tla --walks 1 --allow all", 3);
}

#[test]
fn an_unknown_doubt_name_is_refused() {
    let sandbox = create_sandbox(STALE_ALGORITHM, "INIT Init NEXT Next");
    write_suite(&sandbox, "allow = [\"all\", \"stale\"]");
    for command in ["check Main.tla --allow all,stale", "suite suite.toml"] {
        assert_contains(&sandbox.run_command(command, 2).stderr, "stale-translation");
    }
}

#[test]
fn a_suite_prints_what_qualifies_a_verdict() {
    let body = format!("{STALE_ALGORITHM}\nNever == a = 5 /\\ a' = 6\nStep == Next \\/ Never");
    let sandbox = create_sandbox(&body, "INIT Init NEXT Step CHECK_DEADLOCK FALSE");
    write_suite(&sandbox, "allow = [\"all\"]");
    let output = sandbox.run_command("suite suite.toml", 0);
    for expected in [
        "doubt: Main.tla:4: ",
        "not checked: deadlock: the configuration turns it off",
        "never fired: \"Never\"",
    ] {
        assert_contains(&output.stdout, expected);
    }
}

#[test]
fn a_search_that_stops_at_a_violation_has_checked_no_other_property() {
    let body = "VARIABLE n\nInit == n = 0\nNext == n' = n + 1\nEarly == n < 1\nLate == n < 5";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next INVARIANTS Late Early");
    let result = sandbox.run_command("check Main.tla --json", 1).parse_json();
    let expected = serde_json::json!([{"kind": "invariant", "name": "Early"}]);
    assert_eq!(result["properties_checked"], expected);
    assert_eq!(result["properties_not_checked"][0]["name"], "Late");
}

#[test]
fn the_search_that_settles_a_reduction_reports_the_mistakes_of_merged_states() {
    let view = r"EXTENDS Integers
VARIABLES h, f
Init == h = 1 /\ f = <<0, 0>>
Next == h' = (h % 3) + 1 /\ f' = [f EXCEPT ![h] = 0]";
    let symmetry = r"EXTENDS TLC
CONSTANT P
VARIABLES owner, seen
Leader == CHOOSE p \in P : TRUE
Init == owner \in P /\ seen = 0
Next == seen' = [(Leader :> 0) EXCEPT ![owner] = 0][Leader] /\ UNCHANGED owner
Group == Permutations(P)";
    for (module, entries) in [
        (&*format!("{view}\nView == f"), "VIEW View"),
        (symmetry, "CONSTANT P = {a, b} SYMMETRY Group"),
    ] {
        let sandbox = create_sandbox(module, &format!("INIT Init NEXT Next {entries}"));
        let output = sandbox.run_command("check Main.tla", 3);
        assert_contains(&output.stdout, "a doubt is unsettled (missing-key)");
        sandbox.run_command("check Main.tla --allow missing-key", 0);
    }
}
