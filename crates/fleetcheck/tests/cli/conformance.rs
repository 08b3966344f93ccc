//! `test` takes the steps of a model in an implementation.

use serde_json::Value;

use crate::doubts::create_sandbox;
use crate::support::{Sandbox, assert_contains};

const DOOR: &str = r#"
var is_open: boolean; is_locked: boolean; turn_count: 0..4;
startstate "new" begin is_open := false; is_locked := false; turn_count := 0; end;
rule "open" !is_open & !is_locked ==> begin is_open := true; end;
rule "close" is_open ==> begin is_open := false; end;
rule "turn" !is_open & turn_count < 3 ==> begin is_locked := !is_locked; turn_count := turn_count + 1; end;
"#;

/// It implements `DOOR`, without the bound.
const DOOR_ADAPTER: &str = r#"
while read -r request; do
  refused=false
  case "$request" in
    *'"start"'*) open=false locked=false;;
    *'"open"'*) if $open || $locked; then refused=true; else open=true; fi;;
    *'"close"'*) if $open; then open=false; else refused=true; fi;;
    *'"turn"'*) if $open; then refused=true; elif $locked; then locked=false; else locked=true; fi;;
  esac
  echo "{\"refused\": $refused, \"state\": {\"is_open\": $open, \"is_locked\": $locked}}"
done"#;

pub fn create_lease_sandbox() -> Sandbox {
    let sandbox = Sandbox::new("");
    for name in ["Lease.tla", "Lease.cfg", "adapter.py", "store.py"] {
        let path = format!(
            "{}/../../examples/lease-store/{name}",
            env!("CARGO_MANIFEST_DIR")
        );
        sandbox.write_file(name, std::fs::read(path).unwrap());
    }
    sandbox
}

fn run_adapter(sandbox: &Sandbox, arguments: &str, script: &str, expected_exit_code: i32) -> Value {
    sandbox.write_file("adapter.sh", script);
    let command = format!("test {arguments} --json -- sh adapter.sh");
    sandbox
        .run_command(&command, expected_exit_code)
        .parse_json()
}

fn list_rules(report: &Value) -> Vec<&str> {
    let steps = report["trace"].as_array().unwrap().iter();
    steps.map(|it| it["rule"].as_str().unwrap()).collect()
}

#[test]
fn a_correct_implementation_passes_unless_it_must_have_the_bounds() {
    let sandbox = Sandbox::new(DOOR);
    let report = run_adapter(&sandbox, "model.m", DOOR_ADAPTER, 0);
    assert_eq!(report["bounds"], serde_json::json!(["turn_count < 3"]));
    assert_eq!(
        report["variables_never_reported"],
        serde_json::json!(["turn_count"])
    );
    assert!(
        report["rules"]["open"]["refused"].as_u64() > Some(0),
        "{report}"
    );
    let report = run_adapter(&sandbox, "model.m --try-bounds", DOOR_ADAPTER, 1);
    assert_eq!(list_rules(&report), ["new", "turn", "turn", "turn", "turn"]);
}

#[test]
fn each_kind_of_divergence_is_shrunk_saved_and_repeated() {
    let sandbox = Sandbox::new(DOOR);
    for (old, new, kind, rules) in [
        (
            "$open || $locked",
            "$open",
            "taken",
            &["new", "turn", "open"][..],
        ),
        (
            "then open=false; else",
            "then refused=true; else",
            "refused",
            &["new", "open", "close"],
        ),
        (
            "then locked=false;",
            "then locked=true;",
            "state",
            &["new", "turn", "turn"],
        ),
    ] {
        let script = DOOR_ADAPTER.replace(old, new);
        let report = run_adapter(&sandbox, "model.m", &script, 1);
        assert_eq!(
            (&report["divergence"]["kind"], &list_rules(&report)[..]),
            (&kind.into(), rules)
        );
        let arguments = format!("model.m --trace {}", report["trace_file"]);
        assert_eq!(
            run_adapter(&sandbox, &arguments, &script, 1)["trace"],
            report["trace"]
        );
        run_adapter(&sandbox, &arguments, DOOR_ADAPTER, 0);
    }
}

#[test]
fn a_wrong_state_that_is_not_reported_shows_in_a_later_step() {
    let script = DOOR_ADAPTER.replace("then locked=false;", "then locked=true;");
    let script = script.replace(r#", \"is_locked\": $locked"#, "");
    let report = run_adapter(&Sandbox::new(DOOR), "model.m", &script, 1);
    assert_eq!(list_rules(&report), ["new", "turn", "turn", "open"]);
}

#[test]
fn the_implementation_may_take_any_successor() {
    let sandbox = create_sandbox(
        "VARIABLE x\nInit == x = 0\nFlip == x' \\in {1, 2}\nNext == Flip",
        "INIT Init NEXT Next",
    );
    let create_script = |value| {
        format!(
            r#"while read -r line; do case "$line" in *start*) echo {{}};; *) echo '{{"state": {{"x": {value}}}}}';; esac; done"#
        )
    };
    run_adapter(&sandbox, "Main.tla", &create_script(2), 0);
    run_adapter(&sandbox, "Main.tla", &create_script(3), 1);
}

#[test]
fn a_counterexample_runs_on_the_implementation() {
    let model = DOOR.replace("& !is_locked", "& (!is_locked | IS_BROKEN)");
    let sandbox = Sandbox::new(format!(
        "const IS_BROKEN: false; {model} invariant \"safe\" !(is_open & is_locked);"
    ));
    sandbox.run_command(
        "check model.m --const IS_BROKEN=true --schedule-out schedule.json",
        1,
    );
    let arguments = "model.m --schedule schedule.json";
    let broken_adapter = DOOR_ADAPTER.replace("$open || $locked", "$open");
    assert_eq!(
        run_adapter(&sandbox, arguments, &broken_adapter, 1)["outcome"],
        "reproduced"
    );
    assert_eq!(
        run_adapter(&sandbox, arguments, DOOR_ADAPTER, 0)["outcome"],
        "not-reproduced"
    );
    sandbox.write_file(
        "model.m",
        sandbox
            .read_file("model.m")
            .replace("| IS_BROKEN", "| IS_BROKEN & false"),
    );
    assert_eq!(
        run_adapter(&sandbox, arguments, &broken_adapter, 1)["outcome"],
        "diverged"
    );
}

#[test]
fn a_failure_of_the_adapter_is_named() {
    let sandbox = Sandbox::new(DOOR);
    let answer = |reply| format!("while read -r line; do echo '{reply}'; done");
    for (options, script, expected) in [
        ("", "read -r line; exit 7".to_owned(), "exit status: 7"),
        (
            "--step-timeout 100ms",
            "cat >/dev/null".to_owned(),
            "has not answered",
        ),
        ("", answer("hello"), "The reply is hello"),
        ("", answer(r#"{"refuse": true}"#), "unknown field `refuse`"),
        (
            "",
            answer(r#"{"state": {"is_opn": true}}"#),
            "did you mean \"is_open\"",
        ),
    ] {
        let report = run_adapter(&sandbox, &format!("model.m {options}"), &script, 2);
        assert_contains(report["error"].as_str().unwrap(), expected);
    }
    assert_contains(
        &sandbox.run_command("test model.m -- ./missing", 2).stderr,
        "cannot start the adapter",
    );
    run_adapter(&sandbox, "model.m", &answer(r#"{"skipped": true}"#), 3);
}

#[test]
fn the_traces_are_written_as_itf_files() {
    let sandbox = create_lease_sandbox();
    let [first, second] = ["first", "second"].map(|directory| {
        let report = sandbox
            .run_command(&format!("test Lease.tla --itf-dir {directory} --json"), 0)
            .parse_json();
        let numbers = 1..=report["trace_count"].as_u64().unwrap();
        Vec::from_iter(
            numbers.map(|it| sandbox.read_file(&format!("{directory}/trace-{it:04}.itf.json"))),
        )
    });
    assert_eq!(first, second);
    let trace: Value = serde_json::from_str(&first[0]).unwrap();
    assert_eq!(trace["states"][0]["epoch"]["#bigint"], "0");
    assert!(first.iter().any(|it| it.contains(r#""refused":true"#)));
}

#[test]
fn a_guard_behind_a_constant_switch_is_no_bound() {
    let door = DOOR.replace(
        "!is_open & !is_locked",
        "!is_open & (HAS_LOCK -> !is_locked)",
    );
    let sandbox = Sandbox::new(format!("const HAS_LOCK: true; {door}"));
    let report = run_adapter(&sandbox, "model.m", DOOR_ADAPTER, 0);
    assert_eq!(report["bounds"], serde_json::json!(["turn_count < 3"]));
    run_adapter(
        &sandbox,
        "model.m",
        &DOOR_ADAPTER.replace("$open || $locked", "$open"),
        1,
    );
}

#[test]
fn a_step_that_the_set_of_a_quantifier_refuses_is_tried() {
    const EFFECT: &str = r"done' = done \cup {u}";
    assert_refusal_is_tried(r"{v \in {1} : v \in ready}", EFFECT);
    assert_refusal_is_tried("ready", EFFECT);
    assert_refusal_is_tried(r"{v \in ready : v = 1}", EFFECT);
}

#[test]
fn a_step_that_would_fail_without_its_guard_is_tried() {
    assert_refusal_is_tried("{1}", r"ready # {} /\ done' = {CHOOSE it \in ready : TRUE}");
}

fn assert_refusal_is_tried(set: &str, action: &str) {
    let module = r"VARIABLES ready, done
Init == ready = {} /\ done = {}
Prepare(u) == ready' = ready \cup {u} /\ UNCHANGED done
Commit(u) == ACTION /\ UNCHANGED ready
Next == (\E u \in {1} : Prepare(u)) \/ \E u \in SET : Commit(u)";
    let sandbox = create_sandbox(
        &module.replace("SET", set).replace("ACTION", action),
        "INIT Init NEXT Next",
    );
    let adapter = r#"while read -r request; do
  refused=false
  case "$request" in
    *'"start"'*) is_blocked=true;;
    *'"Prepare"'*) is_blocked=false;;
    *'"Commit"'*) refused=$is_blocked;;
  esac
  echo "{\"refused\": $refused}"
done"#;
    run_adapter(&sandbox, "Main.tla", adapter, 0);
    let report = run_adapter(
        &sandbox,
        "Main.tla",
        &adapter.replace("$is_blocked", "false"),
        1,
    );
    assert_eq!(list_rules(&report).last(), Some(&"Commit"));
}
