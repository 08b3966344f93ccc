//! `replay` on edited models, and on liveness violations.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::{ChildGuard, OUTBOX, Sandbox, TINY, assert_contains, wait_until};

const INCREMENT: &str = r#"
type Worker: scalarset(2);
var x: 0 .. 3; owner: Worker;
startstate "init" x := 0; end;
ruleset w: Worker do rule "increment" true ==> begin x := (x + 1) % 4; owner := w; end; end;
invariant "small" x < 2;
"#;

/// After "strand", the goal is out of reach and the counters span `SIZE` squared states.
const STRANDED: &str = r#"
const SIZE: 300;
var is_stranded: boolean; is_done: boolean; counts: array [0 .. 1] of 0 .. SIZE - 1;
startstate "init" is_stranded := false; is_done := false; clear counts; end;
rule "strand" !is_stranded & !is_done ==> is_stranded := true; end;
rule "finish" !is_done & !is_stranded ==> is_done := true; end;
rule "restart" is_done ==> is_done := false; end;
ruleset i: 0 .. 1 do rule "count" is_stranded ==> counts[i] := (counts[i] + 1) % SIZE; end; end;
liveness "can finish" is_done;
"#;

fn create_schedule(model_text: &str) -> Sandbox {
    let sandbox = Sandbox::new(model_text);
    sandbox.check_model("--schedule-out schedule.json", 1);
    sandbox
}

#[track_caller]
fn replay_edit(sandbox: &Sandbox, edits: &[(&str, &str)], options: &str, exit_code: i32) -> Value {
    let apply_edit = |text: String, (old, new): &(&str, &str)| {
        assert_contains(&text, old);
        text.replace(old, new)
    };
    sandbox.write_file(
        "edited.m",
        edits.iter().fold(sandbox.read_file("model.m"), apply_edit),
    );
    let command = format!("replay edited.m schedule.json --json {options}");
    sandbox.run_command(&command, exit_code).parse_json()
}

#[test]
fn a_name_that_does_not_resolve_is_undecided() {
    let sandbox = create_schedule(INCREMENT);
    let blocked = ("true ==>", "x < 1 ==>");
    for edits in [
        &[("Worker", "Node")][..],
        &[("\"increment\"", "\"add\"")],
        &[("\"init\"", "\"begin\"")],
        &[("\"small\"", "\"tiny\"")],
        &[("ruleset w", "ruleset v"), (":= w", ":= v")],
        &[("ruleset w: Worker", "ruleset w: Worker; n: 0 .. 1")],
        &[("Worker", "Node"), blocked],
        &[(
            INCREMENT,
            "var y: boolean; startstate y := true; end; invariant y;",
        )],
    ] {
        assert_eq!(replay_edit(&sandbox, edits, "", 3)["outcome"], "undecided");
    }
    let terminal = ("invariant", "terminal x = 1; invariant");
    let report = replay_edit(&sandbox, &[blocked, terminal], "--data-dir elsewhere", 0);
    assert_contains(report["message"].as_str().unwrap(), "`x < 1` is false");
}

#[test]
fn every_kind_of_violation_on_the_path_is_reported() {
    let sandbox = create_schedule(INCREMENT);
    let replay_with = |edit, options, exit_code| {
        replay_edit(&sandbox, &[("x < 2;", "x < 9;"), edit], options, exit_code)
    };
    let stop = ("true ==>", "x < 2 ==>");
    for (edit, kind) in [
        (stop, "deadlock"),
        (("owner := w;", "assert x < 2;"), "assertion"),
        (("invariant", "invariant x != 1; invariant"), "invariant"),
        (
            ("invariant", "cover 1 / (x - 1) = 0; invariant"),
            "assertion",
        ),
        (
            ("invariant", "liveness isundefined(owner); invariant"),
            "liveness",
        ),
        (
            ("invariant", "liveness x = 1 leadsto x = 3; invariant"),
            "liveness",
        ),
    ] {
        let report = replay_with(edit, "", 1);
        assert_eq!(
            (&report["outcome"], &report["violation"]["kind"]),
            (&json!("other-violation"), &json!(kind))
        );
    }
    assert_eq!(replay_with(stop, "--deadlock off", 0)["outcome"], "gone");
    let terminal = (
        "ruleset w: Worker do rule \"increment\" true",
        "terminal x = 2; ruleset w: Worker do rule \"increment\" x < 2",
    );
    assert_eq!(replay_with(terminal, "", 0)["outcome"], "gone");
}

#[test]
fn a_failure_is_recognized_after_its_text_changes() {
    let sandbox = create_schedule(
        "var x: 0 .. 2; startstate x := 0; end; rule x := 1; end; liveness 2 / x = 2;",
    );
    assert_eq!(
        replay_edit(&sandbox, &[("2 / x", "2/x")], "", 1)["outcome"],
        "reproduced"
    );
    assert_eq!(
        replay_edit(&sandbox, &[("2 / x", "4 / x")], "", 1)["outcome"],
        "other-violation"
    );
}

#[test]
fn a_stranded_region_beyond_the_interpreter_is_decided_and_explained() {
    let sandbox = create_schedule(STRANDED);
    let violation = &replay_edit(&sandbox, &[], "", 1)["violation"];
    assert_contains(violation["detail"].as_str().unwrap(), "90000 explored");
    assert_eq!(violation["explanation"]["is_exhaustive"], true);
    let finish = &violation["explanation"]["disabled_rules"][1];
    assert_eq!(
        (&finish["rule"], &finish["conjunct"]),
        (&json!("finish"), &json!("!is_stranded"))
    );
    let distant_goal = (
        "& !is_stranded ==>",
        "& (!is_stranded | counts[0] * counts[1] = 299 * 299) ==>",
    );
    assert_eq!(
        replay_edit(&sandbox, &[distant_goal], "", 0)["outcome"],
        "gone"
    );
    assert_eq!(
        replay_edit(&sandbox, &[], "--state-limit 20000", 3)["outcome"],
        "undecided"
    );
}

#[test]
fn a_stranded_update_names_the_conjunct_that_it_waits_for() {
    let command = format!("check model.m {TINY} --const SCAN_OUTBOX=false");
    let stdout = Sandbox::new(OUTBOX).run_command(&command, 1).stdout;
    let (_, explanation) = stdout.split_once("can never fire again").unwrap();
    let (_, rule) = explanation.split_once("\"relay loads row\"").unwrap();
    assert_contains(rule.lines().nth(1).unwrap(), "row_author");
}

#[test]
fn a_signal_ends_a_replay_that_would_take_hours() {
    let sandbox = create_schedule(
        &INCREMENT
            .replace("0 .. 3", "0 .. 5000")
            .replace("% 4", "% 5001")
            .replace("x < 2;", "x < 5000;"),
    );
    let slow_rule = "begin for i: 1 .. 9000000 do owner := w; end;";
    sandbox.write_file(
        "slow.m",
        sandbox.read_file("model.m").replace("begin", slow_rule),
    );
    let mut replay = ChildGuard(
        sandbox
            .create_command("replay slow.m schedule.json")
            .spawn()
            .unwrap(),
    );
    let pid = Pid::from_child(&replay.0);
    wait_until(|| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", replay.0.id())).unwrap();
        let mask = status
            .split_once("SigCgt:\t")
            .unwrap()
            .1
            .lines()
            .next()
            .unwrap();
        u64::from_str_radix(mask, 16).unwrap() >> (Signal::TERM.as_raw() - 1) & 1 == 1
    });
    kill_process(pid, Signal::TERM).unwrap();
    wait_until(|| replay.0.try_wait().unwrap().is_some());
    assert_eq!(replay.0.wait().unwrap().code(), Some(3));
}

#[test]
fn schedule_carries_the_deadlock_and_liveness_options_of_its_run() {
    let model = r#"var count: 0 .. 2; startstate count := 0; end;
        rule "increment" count < 2 ==> count := count + 1; end;
        liveness "resets" count = 0; invariant "small" count < 2;"#;
    let sandbox = Sandbox::new(model);
    sandbox.check_model("--deadlock off --skip-liveness --schedule-out bug.json", 1);
    sandbox.write_file(
        "model.m",
        model.replace("\"small\" count < 2", "\"small\" count < 3"),
    );
    sandbox.run_command("replay model.m bug.json", 0);
    let output = sandbox.run_command("replay model.m bug.json --deadlock stuck", 1);
    assert_contains(&output.stdout, "Violation: deadlock");
}

#[test]
fn a_deadlock_is_not_gone_if_its_only_exit_fails() {
    let model =
        r#"var x: 0..2; startstate "init" x := 0; end; rule "add" x < 2 ==> x := x + 1; end;"#;
    let sandbox = create_schedule(model);
    for (body, expected, exit_code) in [("x := 0", "gone", 0), ("x := x + 1", "other-violation", 1)]
    {
        sandbox.write_file(
            "model.m",
            format!(r#"{model} rule "leave" x = 2 ==> {body}; end;"#),
        );
        let output = sandbox.run_command("replay model.m schedule.json --json", exit_code);
        let report = output.parse_json();
        assert_eq!(report["outcome"], expected);
        if exit_code == 1 {
            assert_eq!(report["violation"]["trace"][3]["rule"], "leave");
        }
    }
}

#[test]
fn a_guard_that_blocks_a_step_may_cause_another_violation() {
    let model = r#"var x: 0..3; is_odd: boolean; startstate "init" x := 0; is_odd := false; end;
        rule "add" x < 3 ==> x := x + 1; end; rule "reset" x = 3 ==> x := 0; end;
        invariant "small" x < 3;"#;
    let sandbox = create_schedule(model);
    let tick = r#"rule "tick" is_odd := !is_odd; end;"#;
    for (addition, options, expected_kind) in [
        (String::new(), "", json!("deadlock")),
        (String::new(), "--deadlock off", Value::Null),
        (tick.to_owned(), "", Value::Null),
        (format!("{tick} liveness x = 0;"), "", json!("liveness")),
        (
            format!("{tick} liveness x = 2 leadsto x = 0;"),
            "",
            json!("liveness"),
        ),
        (
            format!("{tick} liveness x = 0;"),
            "--skip-liveness",
            Value::Null,
        ),
    ] {
        sandbox.write_file(
            "model.m",
            model.replace("x < 3 ==>", "x < 2 ==>") + &addition,
        );
        let exit_code = i32::from(!expected_kind.is_null());
        let output = sandbox.run_command(
            &format!("replay model.m schedule.json --json {options}"),
            exit_code,
        );
        assert_eq!(
            output.parse_json()["violation"]["kind"],
            expected_kind,
            "{addition}"
        );
    }
}

/// Returns the outcome of a schedule that a fix blocks, in a model with `limit`^2 states from there.
fn replay_blocked_schedule(limit: u32, goal: &str, options: &str) -> Value {
    let model = format!(
        r#"const LIMIT: {limit}; var x: 0..3; counts: array [0..1] of 0..LIMIT - 1;
        startstate "init" x := 0; clear counts; end;
        rule "add" x < 3 ==> x := x + 1; end; rule "reset" x = 3 ==> x := 0; end;
        ruleset i: 0..1 do rule "count" counts[i] := (counts[i] + 1) % LIMIT; end; end;
        invariant "small" x < 3; liveness "goal" {goal};"#
    );
    let sandbox = create_schedule(&model);
    sandbox.write_file("model.m", model.replace("x < 3 ==>", "x < 2 ==>"));
    let mut command =
        sandbox.create_command(&format!("replay model.m schedule.json --json {options}"));
    crate::support::Output::from(command.output().unwrap()).parse_json()["outcome"].take()
}

const DISTANT_GOAL: &str = "counts[0] = LIMIT - 1 & counts[1] = LIMIT - 1";

#[test]
fn a_distant_goal_does_not_make_a_blocked_schedule_undecided() {
    assert_eq!(
        replay_blocked_schedule(1_000, DISTANT_GOAL, ""),
        "not-applicable"
    );
}

#[test]
fn a_blocked_schedule_is_undecided_if_a_goal_is_beyond_the_state_limit() {
    for goal in [DISTANT_GOAL, "x = 0"] {
        let get_outcome = |options| replay_blocked_schedule(100_000, goal, options);
        assert_eq!(get_outcome("--state-limit 100"), "undecided");
        assert_eq!(get_outcome("--skip-liveness"), "not-applicable");
    }
}

#[test]
fn a_blocked_schedule_reports_a_large_stranded_region() {
    assert_eq!(replay_blocked_schedule(300, "x = 0", ""), "other-violation");
}

/// Without symmetry, the orders of the queue are too many to search.
#[test]
fn the_search_for_a_goal_uses_symmetry() {
    let sandbox = create_schedule(
        r#"const N: 14; type Process: scalarset(N);
        var x: 0..3; phases: array [Process] of 0..2; queue: array [0..N - 1] of Process; length: 0..N;
        startstate "init" x := 0; length := 0; for p: Process do phases[p] := 0; end; end;
        rule "add" x < 3 ==> x := x + 1; end;
        ruleset p: Process do
          rule "enqueue" phases[p] = 0 ==> phases[p] := 1; queue[length] := p; length := length + 1; end;
          rule "crash" phases[p] = 2 ==> phases[p] := 0; end;
        end;
        rule "deliver" length > 0 ==>
          phases[queue[0]] := 2;
          for i: 0..N - 2 do if i + 1 < length then queue[i] := queue[i + 1]; end; end;
          length := length - 1; undefine queue[length];
        end;
        invariant "small" x < 3; liveness "all can finish" forall p: Process do phases[p] = 2 end;"#,
    );
    let (blocked, limit) = (("x < 3 ==>", "x < 2 ==>"), "--state-limit 20000");
    let get_outcome =
        |edits, exit_code| replay_edit(&sandbox, edits, limit, exit_code)["outcome"].take();
    let edits = [
        blocked,
        ("phases[p] = 2 end;", "phases[p] = 2 end & x = 0;"),
    ];
    assert_eq!(get_outcome(&edits[..1], 0), "not-applicable");
    assert_eq!(get_outcome(&edits, 3), "undecided");
    assert_eq!(get_outcome(&[("x + 1", "(x + 1) % 3")], 0), "gone");
}

#[test]
fn a_failure_beyond_a_blocked_schedule_matters_only_if_a_goal_is_not_found() {
    let sandbox = create_schedule(
        r#"var x: 0..3; epoch: 0..20; sent: 0..50;
        startstate "init" x := 0; epoch := 0; sent := 0; end;
        rule "add" x < 3 ==> x := x + 1; end;
        rule "renew" epoch := epoch + 1; end;
        rule "send" sent < 50 ==> sent := sent + 1; end;
        invariant "small" x < 3; liveness "can finish" sent = 50;"#,
    );
    let blocked = ("x < 3 ==>", "x < 2 ==>");
    replay_edit(&sandbox, &[blocked], "", 0);
    let report = replay_edit(&sandbox, &[blocked, ("sent = 50", "x = 0")], "", 3);
    assert_contains(
        report["message"].as_str().unwrap(),
        r#"run-time failure "assigned value 21"#,
    );
}

#[test]
fn steps_that_violate_a_temporal_property_are_not_harmless_on_an_unfair_path() {
    let body = r"VARIABLES x, done
Init == x = 0 /\ done = FALSE
Commit == x = 0 /\ x' = 1 /\ done' = TRUE
Retry == x = 1 /\ x' = 2 /\ done' = done
Spin == x \in {2, 3} /\ x' = 5 - x /\ UNCHANGED done
Finish == x \in {2, 3, 4} /\ x' = 4 /\ UNCHANGED done
Next == Commit \/ Retry \/ Spin \/ Finish
Spec == Init /\ [][Next]_x /\ WF_x(Next)
Once == ~(x = 2 /\ done)
Ends == <>(x = 4)
Durable == [](done => []done)";
    let fair_body = body.replace("WF_x(Next)", r"WF_x(Next) /\ WF_x(Finish)");
    // The first schedule is a lasso, and the second has no loop.
    for invariant in ["", "INVARIANT Once"] {
        let sandbox = Sandbox::new("");
        sandbox.write_module("Main", body);
        let config = format!("SPECIFICATION Spec {invariant} PROPERTY Ends Durable");
        sandbox.write_file("Main.cfg", config);
        sandbox.run_command("check Main.tla --schedule-out schedule.json", 1);
        let replay = "replay Main.tla schedule.json --json";
        sandbox.write_module("Main", &fair_body.replace("x = 2 /\\ done", "x = 5"));
        sandbox.run_command(replay, 0);
        sandbox.write_module("Main", &fair_body.replace("done' = done", "done' = FALSE"));
        let report = sandbox.run_command(replay, 1).parse_json();
        assert_eq!(report["violation"]["property"], "Durable");
    }
}

#[test]
fn a_later_iteration_of_an_unfair_loop_may_violate_a_temporal_property() {
    let body = r"VARIABLES x, acked
Init == x = 0 /\ acked = FALSE
Step == x < 3 /\ x' = (x + 1) % 3 /\ acked' = (x = 9)
Finish == x' = 3 /\ UNCHANGED acked
Spec == Init /\ [][Step \/ Finish]_x /\ WF_x(Step)
Ends == <>(x = 3)
Once == [](acked => [](x # 1))
Twice == [](acked => [](x = 1 => [](x = 0 => [](x # 1))))";
    for (property, expected_length) in [("Once", 6), ("Twice", 9)] {
        let sandbox = Sandbox::new("");
        sandbox.write_module("Main", body);
        sandbox.write_file(
            "Main.cfg",
            format!("SPECIFICATION Spec PROPERTY Ends {property}"),
        );
        sandbox.run_command("check Main.tla --schedule-out schedule.json", 1);
        let replay = "replay Main.tla schedule.json --json";
        let fair_body = body.replace("WF_x(Step)", "WF_x(Finish)");
        sandbox.write_module("Main", &fair_body);
        sandbox.run_command(replay, 0);
        sandbox.write_module("Main", &fair_body.replace("x = 9", "x = 1"));
        let violation = &sandbox.run_command(replay, 1).parse_json()["violation"];
        assert_eq!(violation["property"], property);
        assert_eq!(violation["length"], expected_length);
    }
}
