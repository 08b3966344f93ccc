//! `replay` calls a schedule harmless only if it is sure to have run the schedule's own steps.

use crate::support::Sandbox;

impl Sandbox {
    /// Writes `NAME.tla`, a module with `body` that extends `Naturals` and `TLC`.
    pub fn write_module(&self, name: &str, body: &str) {
        let body =
            (body.strip_prefix("EXTENDS ")).map_or(format!("\n{body}"), |rest| format!(", {rest}"));
        let text = format!("---- MODULE {name} ----\nEXTENDS Naturals, TLC{body}\n====\n");
        self.write_file(&format!("{name}.tla"), text);
    }
}

/// Writes a schedule for the file `name`, and asserts its outcome after each of `edits` on its own.
#[track_caller]
fn assert_outcomes(sandbox: &Sandbox, name: &str, edits: &[(&str, &str, &str)]) {
    sandbox.run_command(&format!("check {name} --schedule-out schedule.json"), 1);
    let text = sandbox.read_file(name);
    for (old, new, expected) in edits {
        assert!(text.contains(old), "{old}");
        sandbox.write_file(name, text.replacen(old, new, 1));
        assert_eq!(replay_schedule(sandbox, name), *expected, "{old} -> {new}");
    }
}

fn replay_schedule(sandbox: &Sandbox, name: &str) -> serde_json::Value {
    let mut command = sandbox.create_command(&format!("replay {name} schedule.json --json"));
    crate::support::Output::from(command.output().unwrap()).parse_json()["outcome"].take()
}

const COUNTERS: &str = "const LIMIT: 2; var a, b: 0..3; startstate begin a := 0; b := 0; end;\n";

#[test]
fn equal_rules_under_different_aliases_are_told_apart() {
    let rule = r#"rule "apply" n < LIMIT ==> begin n := n + 1; end;"#;
    let indexed_rule = r#"rule "apply" b < LIMIT ==> begin b := b + n; a := 1 - a; end;"#;
    for (rule, values) in [(indexed_rule, ["0", "1"]), (rule, ["a", "b"])] {
        let [first, second] = values.map(|value| format!("alias n: {value} do {rule} end;\n"));
        let (rules, swapped) = (format!("{first}{second}"), format!("{second}{first}"));
        let sandbox = Sandbox::new(format!(
            "{COUNTERS}{rules}invariant \"once\" b <= 1; terminal true;"
        ));
        let edited_copy = second.replace("< LIMIT", "!= LIMIT");
        let edits = [
            ("LIMIT: 2", "LIMIT: 1", "not-applicable"),
            (&second, &edited_copy, "reproduced"),
            (&rules, &swapped, "reproduced"),
        ];
        assert_outcomes(&sandbox, "model.m", &edits);
    }
}

#[test]
fn schedule_without_contexts_is_undecided_between_equal_rules() {
    let rule = r#"rule "apply" n < LIMIT ==> begin n := n + 1; end;"#;
    let edited = &*rule.replace("<", "!=");
    let step = r#"{"name": "apply", "occurrence": 1, "checksum": "bf22fb22"}"#;
    let schedule = format!(
        r#"{{"version": 1, "constants": {{}}, "violation": {{"invariant": {{"name": "once"}}}},
        "start_state": {{"name": "startstate 1"}}, "steps": [{step}, {step}]}}"#
    );
    for (blocks, expected) in [
        ([("a", rule), ("b", rule)], "reproduced"),
        ([("b", rule), ("a", rule)], "undecided"),
        ([("a", rule), ("b", edited)], "undecided"),
    ] {
        let rules = blocks.map(|(value, rule)| format!("alias n: {value} do {rule} end;\n"));
        let sandbox = Sandbox::new(format!(
            "{COUNTERS}{}invariant \"once\" b <= 1;",
            rules.concat()
        ));
        sandbox.write_file("schedule.json", &schedule);
        assert_eq!(replay_schedule(&sandbox, "model.m"), expected, "{blocks:?}");
    }
}

#[test]
fn instances_of_one_action_are_told_apart() {
    let sandbox = Sandbox::new("");
    let counter =
        r"CONSTANT Limit VARIABLES n, other Apply == n < Limit /\ n' = n + 1 /\ UNCHANGED other";
    sandbox.write_module("Counter", counter);
    let pair = r"VARIABLES a, b
Limit == 2
A == INSTANCE Counter WITH n <- a, other <- b
B == INSTANCE Counter WITH n <- b, other <- a
Init == a = 0 /\ b = 0
Next == A!Apply \/ B!Apply
Once == b <= 1";
    sandbox.write_module("Pair", pair);
    sandbox.write_file("Pair.cfg", "INIT Init NEXT Next INVARIANT Once");
    let edits = [
        (r"A!Apply \/ B!Apply", r"B!Apply \/ A!Apply", "reproduced"),
        ("B!Apply", r"(TRUE /\ B!Apply)", "undecided"),
        ("Limit == 2", "Limit == 1", "not-applicable"),
    ];
    assert_outcomes(&sandbox, "Pair.tla", &edits);
}

#[test]
fn renamed_or_removed_declaration_is_not_replaced_by_its_neighbor() {
    for name in ["", "\"send\" "] {
        let [first, second] =
            ["a", "b"].map(|n| format!("rule {name}{n} < 2 ==> begin {n} := {n} + 1; end;\n"));
        let rules = format!("{first}{second}");
        let sandbox = Sandbox::new(format!(
            "{COUNTERS}{rules}invariant a <= 1;\ninvariant b <= 2;"
        ));
        let renamed = second + &first.replace(&format!("rule {name}"), "rule \"request\" ");
        let edits = [
            (&*rules, &*renamed, "undecided"),
            ("invariant a <= 1;", "", "undecided"),
        ];
        assert_outcomes(&sandbox, "model.m", &edits);
    }
}

#[test]
fn disjunct_that_gets_a_name_is_not_harmless() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLE n
Init == n = 0
Reset == n' = 0
Repeat == n = 1 /\ n' = 2
Deliver == \/ n = 0 /\ n' = 1
           \/ (n = 1) /\ n' = 2
           \/ Reset
Once == n <= 1";
    sandbox.write_module("Relay", body);
    sandbox.write_file("Relay.cfg", "INIT Init NEXT Deliver INVARIANT Once");
    let edits = [
        (r"(n = 1) /\ n' = 2", "Repeat", "undecided"),
        ("(n = 1)", "FALSE", "not-applicable"),
    ];
    assert_outcomes(&sandbox, "Relay.tla", &edits);
}

#[test]
fn rule_that_is_split_is_not_harmless() {
    let rule = r#"rule "send" a < 3 ==> begin a := a + 1; end;"#;
    let sandbox = Sandbox::new(format!("{COUNTERS}{rule} invariant \"few\" a < 3;"));
    let split = r#"a = 0 ==> begin a := 1; end; rule "resend" a > 0 & a < 3"#;
    let fixed = r#"a = 0 ==> begin a := 1; end; rule "reset" begin a := 0; end;"#;
    let edits = [
        ("a < 3", split, "undecided"),
        ("a < 3 ==> begin a := a + 1; end;", fixed, "not-applicable"),
    ];
    assert_outcomes(&sandbox, "model.m", &edits);
}

#[test]
fn arguments_and_choices_survive_another_order_of_record_fields() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLE last
First == [low |-> 0, high |-> 0]
Init == last = First
Receive(m) == \E k \in 1..2 : last' = [m EXCEPT !.high = k]
Next == Receive(last)
Small == last.high < 2";
    sandbox.write_module("Mail", body);
    sandbox.write_file("Mail.cfg", "INIT Init NEXT Next INVARIANT Small");
    let edits = [(
        "low |-> 0, high |-> 0",
        "high |-> 0, low |-> 0",
        "reproduced",
    )];
    assert_outcomes(&sandbox, "Mail.tla", &edits);
}

#[test]
fn step_that_moves_into_a_rule_of_the_schedule_is_not_harmless() {
    let rules = r#"rule "send" a = 0 ==> begin a := a + 1; end; rule "resend" a > 0"#;
    for ending in [
        r#"end; invariant "few" a < 3;"#,
        r#"assert a < 3 "few"; end;"#,
    ] {
        let sandbox = Sandbox::new(format!(
            r#"{COUNTERS}rule "tick" begin b := 1 - b; end; {rules} ==> begin a := a + 1; {ending}"#
        ));
        let body = r#"==> begin a := a + 1; assert a < 3 "few"; end;"#;
        let body = match ending.contains("assert") {
            true => body,
            false => "==> begin a := a + 1; end;",
        };
        let merged = format!(r#"rule "send" a != 1 {body} rule "resend" a = 1"#);
        let split =
            format!(r#"rule "send" a < 2 {body} rule "last" a = 2 {body} rule "resend" false"#);
        let both_split =
            format!(r#"rule "send" false {body} rule "any" true {body} rule "resend" false"#);
        let edits = [
            (rules, &*merged, "undecided"),
            (rules, &split, "undecided"),
            (rules, &both_split, "undecided"),
            ("a > 0", "a = 1", "not-applicable"),
        ];
        assert_outcomes(&sandbox, "model.m", &edits);
    }
}

#[test]
fn moved_step_is_found_among_many_instances() {
    let rule = r#"rule "send" a < 3 ==> begin a := a + 1; end;"#;
    let sandbox = Sandbox::new(format!("{COUNTERS}{rule} invariant \"few\" a < 3;"));
    let [moved, fixed] = [3, 0].map(|value| {
        rule.replace("< 3", "< 2")
            + &format!("ruleset k: 0..999 do rule begin a := k = 500 ? {value} : 0; end; end;")
    });
    let edits = [
        (rule, &*moved, "undecided"),
        (rule, &fixed, "not-applicable"),
    ];
    assert_outcomes(&sandbox, "model.m", &edits);
}

#[test]
fn moved_steps_with_too_many_variants_are_not_harmless() {
    let sandbox = Sandbox::new(
        r#"const IS_SPLIT: false; var count: 0..8; code: 0..99999999;
        startstate begin count := 0; code := 0; end;
        rule "send" !IS_SPLIT ==> begin count := count + 1; code := code * 10 + 5; end;
        ruleset digit: 0..9 do
          rule "resend" IS_SPLIT ==> begin count := count + 1; code := code * 10 + digit; end;
        end;
        invariant "other code" code != 55555555;"#,
    );
    sandbox.check_model("--schedule-out schedule.json", 1);
    let text = sandbox.read_file("model.m");
    sandbox.write_file("model.m", text.replace("false", "true"));
    assert_eq!(replay_schedule(&sandbox, "model.m"), "undecided");
}

/// With `HAS_WRITES`, 48 instances can substitute for each step.
const RETRIES: &str = r#"const HAS_WRITES: false;
    var retries: 0..9; documents: array[0..11] of record version: 0..3; end;
    startstate "start" begin retries := 0; clear documents; end;
    ruleset d: 0..11; v: 0..3 do rule "write" HAS_WRITES ==> begin documents[d].version := v; end; end;
    rule "retry" retries < 9 ==> begin retries := retries + 1; end;
    rule "resend" retries > 9 ==> begin retries := 1 + retries; end;
    invariant "bounded" retries < 8;"#;
const RETRY_FIX: (&str, &str) = ("retries < 9", "retries < 3");
const RETRY_SPLIT: (&str, &str) = ("retries > 9", "retries >= 3");

/// Returns the outcome of the schedule on [`RETRIES`], with `HAS_WRITES` and all of `edits`.
fn replay_retries(sandbox: &Sandbox, edits: &[(&str, &str)]) -> serde_json::Value {
    let text = RETRIES.replace("false", "true");
    let text = (edits.iter()).fold(text, |text, (old, new)| text.replace(old, new));
    sandbox.write_file("model.m", text);
    replay_schedule(sandbox, "model.m")
}

#[test]
fn unrelated_rule_with_many_instances_hides_neither_a_fix_nor_a_split() {
    let sandbox = Sandbox::new(RETRIES);
    sandbox.check_model("--schedule-out schedule.json", 1);
    for edit in [
        ("", ""),
        ("var ", "var is_locked: boolean; "),
        ("record ", "record owner: 0..1; "),
        ("0..11", "0..12"),
        ("retries := 0", "retries := 1"),
    ] {
        assert_eq!(
            replay_retries(&sandbox, &[RETRY_FIX, edit]),
            "not-applicable",
            "{edit:?}"
        );
        assert_eq!(
            replay_retries(&sandbox, &[RETRY_FIX, RETRY_SPLIT, edit]),
            "undecided",
            "{edit:?}"
        );
    }
}

#[test]
fn split_is_not_harmless_without_comparable_checksums() {
    let sandbox = Sandbox::new(RETRIES);
    sandbox.check_model("--schedule-out schedule.json", 1);
    let edits = [RETRY_FIX, RETRY_SPLIT, ("retries", "attempts")];
    assert_eq!(replay_retries(&sandbox, &edits), "undecided");
    let schedule = serde_json::json!({
        "version": 1, "constants": {}, "violation": {"invariant": {"name": "bounded"}},
        "start_state": {"name": "start"},
        "steps": vec![serde_json::json!({"name": "retry"}); 8],
    });
    sandbox.write_file("schedule.json", schedule.to_string());
    assert_eq!(replay_retries(&sandbox, &edits), "undecided");
    // Only a check shows that no other rule takes the steps, and it has 9.7 million states.
    assert_eq!(
        replay_retries(&sandbox, &[("retries < 9", "retries < 6")]),
        "not-applicable"
    );
    assert_eq!(replay_retries(&sandbox, &[RETRY_FIX]), "not-applicable");
    let output = sandbox.run_command("replay model.m schedule.json --state-limit 100000", 3);
    assert!(output.stdout.contains("more than 100000 states"));
}

#[test]
fn rules_that_exchange_their_bodies_are_not_harmless() {
    let [rules, exchanged, fixed] = [["a", "b"], ["b", "a"], ["b", "b"]].map(|[first, second]| {
        format!(
            r#"rule "send" {first} := {first} + 1; end; rule "tick" {second} := {second} + 1; end;"#
        )
    });
    let sandbox = Sandbox::new(format!("{COUNTERS}{rules} invariant \"few\" a < 2;"));
    let edits = [
        (&*rules, &*exchanged, "undecided"),
        (&rules, &fixed, "gone"),
    ];
    assert_outcomes(&sandbox, "model.m", &edits);
}

#[test]
fn start_state_that_is_split_is_not_harmless() {
    let sandbox = Sandbox::new(
        r#"var step: 0..1; count: 0..3;
        ruleset i: 0..1 do startstate "start" begin step := i; count := 0; assume i <= 1; end; end;
        rule "add" begin count := step = 1 ? count + 1 : 1 - count; end;
        invariant "bounded" count < 3;"#,
    );
    let split = r#"i < 1; end; end; startstate "busy" begin step := 1; count := 0; end;"#;
    let edits = [
        ("i <= 1; end; end;", split, "undecided"),
        ("i <= 1", "i < 1", "not-applicable"),
    ];
    assert_outcomes(&sandbox, "model.m", &edits);
}

#[test]
fn rules_that_exchange_their_steps_are_not_harmless() {
    let [rules, exchanged] = [[0, 1], [1, 0]].map(|[first, second]| {
        let body = "==> begin a := a + 1; end;";
        format!(r#"rule "send" a = {first} {body} rule "resend" a = {second} {body}"#)
    });
    let sandbox = Sandbox::new(format!("{COUNTERS}{rules} invariant \"few\" a < 2;"));
    assert_outcomes(&sandbox, "model.m", &[(&rules, &exchanged, "undecided")]);
}

#[test]
fn schedule_without_a_nested_checksum_is_harmless_after_a_fix() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLE n
Init == n = 0
Reset == n' = 0
Next == Reset \/ (n < 1 /\ n' = n + 1)
Once == n <= 1";
    sandbox.write_module("Relay", body);
    let schedule = r#"{"version": 1, "constants": {}, "config": ["INIT Init NEXT Next INVARIANT Once"],
        "violation": {"invariant": {"name": "Once"}}, "start_state": {"name": "Init"},
        "steps": [{"name": "Next"}, {"name": "Next"}]}"#;
    sandbox.write_file("schedule.json", schedule);
    assert_eq!(replay_schedule(&sandbox, "Relay.tla"), "not-applicable");
}

#[test]
fn rules_that_exchange_their_steps_among_many_instances_are_not_harmless() {
    let [rules, exchanged] = [[0, 1], [1, 0]].map(|[first, second]| {
        let body = "==> begin a := a + 1; end;";
        let last = first * 11_000;
        format!(r#"ruleset k: 0..{last} do rule "send" a = {first} {body} end; rule "resend" a = {second} {body}"#)
    });
    let sandbox = Sandbox::new(format!("{COUNTERS}{rules} invariant \"few\" a < 2;"));
    assert_outcomes(&sandbox, "model.m", &[(&rules, &exchanged, "undecided")]);
}

#[test]
fn unnamed_declarations_are_found_after_a_swap() {
    for (first, second, rest) in [
        (
            "rule a < 2 ==> /* rule 1 */ a := a + 1; end;",
            "rule b < 2 ==> b := b + 1; end;",
            "invariant a < 2;",
        ),
        (
            "liveness a = 0 leadsto a = 2;",
            "liveness a = 1;",
            "fair rule a := 1 - a; end;",
        ),
        (
            "ruleset i: 0..1 do rule a := 2; end; end;",
            "ruleset k: 0..1 do rule a := 2; end; end;",
            "invariant a < 2;",
        ),
    ] {
        let (original, swapped) = (format!("{first}{second}"), format!("{second}{first}"));
        let sandbox = Sandbox::new(format!("{COUNTERS}{original}{rest}"));
        assert_outcomes(&sandbox, "model.m", &[(&original, &swapped, "reproduced")]);
    }
}

#[test]
fn step_that_leaves_an_enabled_rule_is_not_harmless_after_an_edit_of_the_state() {
    let model = r#"var count, other: 0..5; phase: enum {idle, busy}; row: record owner: 0..1; end;
        startstate "start" count := 0; other := 0; phase := idle; row.owner := 0; end;
        rule "send" count := count + 1; end; invariant "few" count < 3;"#;
    let fixed = "if count = 0 then count := 1; else other := 1; end; end;";
    let moved = format!(r#"{fixed} rule "resend" count > 0 ==> count := count + 1; end;"#);
    let sandbox = Sandbox::new(model);
    sandbox.check_model("--deadlock off --schedule-out schedule.json", 1);
    for (old, new) in [
        ("var ", "var owner: boolean; "),
        ("owner := 0", "owner := 1"),
        ("idle", "ready"),
        ("row", "entry"),
        ("count", "total"),
    ] {
        for (rules, expected) in [(fixed, "gone"), (&moved, "undecided")] {
            let text = model.replace("count := count + 1; end;", rules);
            sandbox.write_file("model.m", text.replace(old, new));
            assert_eq!(replay_schedule(&sandbox, "model.m"), expected, "{new}");
        }
    }
}

#[test]
fn rules_that_exchange_values_are_not_harmless_after_an_edit_of_the_start_state() {
    let [original, edited] = [[0, 2, 1], [1, 1, 2]].map(|[initial, first, second]| {
        format!(
            r#"var a, b: 0..2; startstate "start" a := 0; b := {initial}; end;
            rule "send" a := {first}; end; rule "resend" a := {second}; end; invariant "few" a < 2;"#
        )
    });
    assert_outcomes(
        &Sandbox::new(&original),
        "model.m",
        &[(&original, &edited, "undecided")],
    );
}

/// `send` and `resend` exchange the values that they write. The search through all firings cannot try
/// all instances of `write`.
const EXCHANGE: &str = r#"var a, b: 0..2; is_done: boolean; noise: 0..29999;
    startstate "start" a := 0; b := 0; is_done := false; noise := 0; end;
    rule "send" a = 0 ==> a := 2; end; rule "resend" a = 0 ==> a := 1; end;
    rule "finish" a > 0 ==> is_done := true; end;
    ruleset k: 0..29999 do rule "write" noise = 0 & k < 2 ==> noise := k; end; end;
    invariant "few" !(a = 2 & is_done);"#;
const EXCHANGE_FIX: (&str, &str) = ("a := 2", "a := 1");
const EXCHANGE_MOVE: (&str, &str) = (
    r#""resend" a = 0 ==> a := 1"#,
    r#""resend" a = 0 ==> a := 2"#,
);

#[test]
fn exchanged_values_are_not_harmless_after_an_edit_of_any_state() {
    let sandbox = Sandbox::new(EXCHANGE);
    sandbox.check_model("--deadlock off --schedule-out schedule.json", 1);
    for edit in [
        ("b := 0", "b := 1"),
        ("is_done := true", "is_done := true; b := 1"),
        ("noise", "value"),
    ] {
        let fixed = (EXCHANGE.replace(edit.0, edit.1)).replace(EXCHANGE_FIX.0, EXCHANGE_FIX.1);
        let moved = fixed.replace(EXCHANGE_MOVE.0, EXCHANGE_MOVE.1);
        for (text, expected) in [(fixed, "gone"), (moved, "undecided")] {
            sandbox.write_file("model.m", text);
            assert_eq!(replay_schedule(&sandbox, "model.m"), expected, "{edit:?}");
        }
    }
}

#[test]
fn moved_step_is_not_harmless_after_its_index_is_renamed() {
    let model = r#"type Side: enum {left, right}; var count: array[Side] of 0..2; noise: 0..1;
        startstate "start" clear count; noise := 0; end;
        rule "send" count[left] < 2 ==> count[left] := count[left] + 1; end;
        rule "resend" false ==> count[left] := 2; end;
        ruleset k: 0..29999 do rule "write" k = 0 ==> noise := 1; end; end;
        invariant "few" count[left] < 2;"#;
    let sandbox = Sandbox::new(model);
    sandbox.check_model("--deadlock off --schedule-out schedule.json", 1);
    let fixed = model.replacen("< 2", "< 1", 1).replace("left", "west");
    let moved = fixed.replace("false", "count[west] = 1");
    for (text, expected) in [(fixed, "not-applicable"), (moved, "undecided")] {
        sandbox.write_file("model.m", text);
        assert_eq!(replay_schedule(&sandbox, "model.m"), expected);
    }
}

/// Removes from `schedule.json` what versions before 0.3.0 did not write.
fn remove_state_checksums(sandbox: &Sandbox) {
    let remove_from_step = |step: &mut serde_json::Value| {
        let step = step.as_object_mut().unwrap();
        step.retain(|key, _| !["state_checksum", "fields_checksum"].contains(&key.as_str()));
    };
    let mut schedule: serde_json::Value =
        serde_json::from_str(&sandbox.read_file("schedule.json")).unwrap();
    schedule.as_object_mut().unwrap().remove("field_names");
    remove_from_step(&mut schedule["start_state"]);
    (schedule["steps"].as_array_mut().unwrap().iter_mut()).for_each(remove_from_step);
    sandbox.write_file("schedule.json", schedule.to_string());
}

#[test]
fn exchanged_values_are_not_harmless_for_any_claim_without_checksums() {
    const INVARIANT: &str = r#"invariant "few" !(a = 2 & is_done);"#;
    for (property, options) in [
        (INVARIANT, "--deadlock off"),
        (
            r#"rule "test" is_done ==> assert a < 2 "few"; end;"#,
            "--deadlock off",
        ),
        (r#"liveness "few" a = 1;"#, "--deadlock off"),
        (r#"liveness "few" a = 2 leadsto a = 1;"#, "--deadlock off"),
        (
            r#"rule "toggle" a < 2 ==> b := 1 - b; end; terminal !is_done;"#,
            "--deadlock stuck",
        ),
        (
            r#"cover "many" a = 2 & is_done;"#,
            "--deadlock off --witness many",
        ),
    ] {
        let model = (EXCHANGE.replace(INVARIANT, property))
            .replace("a > 0 ==>", "a > 0 & !is_done ==>")
            .replace("noise = 0 &", "noise = 0 & !is_done &");
        let sandbox = Sandbox::new(&model);
        let exit_code = i32::from(!options.contains("--witness"));
        sandbox.check_model(
            &format!("{options} --schedule-out schedule.json"),
            exit_code,
        );
        remove_state_checksums(&sandbox);
        let fixed = model.replace(EXCHANGE_FIX.0, EXCHANGE_FIX.1);
        let moved = fixed.replace(EXCHANGE_MOVE.0, EXCHANGE_MOVE.1);
        for (text, expected) in [(fixed, "gone"), (moved, "undecided")] {
            sandbox.write_file("model.m", text);
            assert_eq!(replay_schedule(&sandbox, "model.m"), expected, "{property}");
        }
    }
}

#[test]
fn a_view_or_symmetry_does_not_hide_a_moved_step() {
    let sandbox = Sandbox::new("");
    let body = r"CONSTANTS First, Second VARIABLES owner, noise
Init == owner = {} /\ noise = 0
Skip == owner = {} /\ owner' = {First} /\ noise' = noise
Take == owner = {} /\ owner' = {Second} /\ noise' = noise
Retake == FALSE /\ owner' = {Second} /\ noise' = noise
Write == owner = {} /\ noise = 0 /\ noise' \in 1..3000 /\ owner' = owner
Next == Skip \/ Take \/ Retake \/ Write
Inv == Second \notin owner
View == <<owner = {}, noise>>
Swaps == Permutations({First, Second})";
    let config =
        "CONSTANTS First = a Second = b INIT Init NEXT Next INVARIANT Inv CHECK_DEADLOCK FALSE";
    sandbox.write_module("Main", body);
    sandbox.write_file("Main.cfg", config);
    sandbox.run_command("check Main.tla --schedule-out schedule.json", 1);
    remove_state_checksums(&sandbox);
    let fixed = body.replacen("owner' = {Second}", "owner' = {First}", 1);
    let moved = fixed.replace("FALSE", "owner = {}");
    for declaration in ["VIEW View", "SYMMETRY Swaps"] {
        sandbox.write_file("Main.cfg", format!("{config} {declaration}"));
        for (body, expected_exit_code) in [(&fixed, 0), (&moved, 3)] {
            sandbox.write_module("Main", body);
            sandbox.run_command(
                "replay Main.tla schedule.json --config Main.cfg",
                expected_exit_code,
            );
        }
    }
}
