//! `IOEnv` has the variables that the specification names, and no others.

use fleetcheck_job::RunSpec;
use serde_json::json;

use crate::doubts::{create_sandbox, write_suite};
use crate::support::{Output, Sandbox, assert_contains};

/// The invariant fails if `Bound` exceeds 1.
fn create_bounded_sandbox(definitions: &str) -> Sandbox {
    let sandbox = create_sandbox(
        &format!(
            "EXTENDS Integers, Sequences, FiniteSets, TLC, IOUtils\nVARIABLE x\n{definitions}\n\
             Init == x = 0\nNext == x < Bound /\\ x' = x + 1\nHolds == x <= 1"
        ),
        "INIT Init NEXT Next INVARIANT Holds CHECK_DEADLOCK FALSE",
    );
    sandbox.write_module(
        "IOUtils",
        r"LOCAL INSTANCE TLC LOCAL INSTANCE Integers
        IOEnv == CHOOSE r \in [STRING -> STRING] : TRUE
        atoi(str) == CHOOSE i \in Int : ToString(i) = str",
    );
    sandbox
}

#[track_caller]
fn run_with_bound(
    sandbox: &Sandbox,
    arguments: &str,
    bound: &str,
    expected_exit_code: i32,
) -> Output {
    let mut command = sandbox.create_command(arguments);
    let output = Output::from(
        command
            .envs([("BOUND", bound), ("SECRET", "hunter2")])
            .output()
            .unwrap(),
    );
    assert_eq!(
        output.exit_code, expected_exit_code,
        "{arguments}: {output:#?}"
    );
    assert!(!output.stdout.contains("hunter2"), "{output:#?}");
    output
}

#[test]
fn each_way_to_name_a_variable_reads_only_that_one() {
    for definitions in [
        r#"Bound == atoi(IOEnv.BOUND) + Len([SECRET |-> ""].SECRET)"#,
        r#"Bound == IF "BOUND" \notin DOMAIN IOEnv THEN 0 ELSE atoi(IOEnv["BOUND"])"#,
        r#"Get(name, default) == IF name \in DOMAIN IOEnv THEN IOEnv[name] ELSE default
           GetNumber(name) == atoi(Get("BO" \o name, "0"))
           Bound == GetNumber("UND")"#,
        r#"Settings == IOEnv @@ [BOUND |-> "0"] Bound == atoi(Settings.BOUND)"#,
        r#"Read(record) == record.BOUND Bound == LET all == IOEnv IN atoi(Read(all))"#,
        r#"Bound == LET Get(name) == IOEnv[name] key == "BOUND" IN atoi(Get(key))"#,
        r#"Bound == [name \in {"BOUND"} |-> atoi(IOEnv[name])].BOUND"#,
        r#"ASSUME {"BOUND"} \subseteq DOMAIN IOEnv Bound == 2 Unused == IOEnv.SECRET"#,
        r#"RECURSIVE Get(_) Get(n) == IF n = 0 THEN atoi(IOEnv.BOUND) ELSE Get(n - 1) Bound == Get(2)"#,
    ] {
        let sandbox = create_bounded_sandbox(definitions);
        let result = run_with_bound(&sandbox, "check Main.tla --json", "2", 1).parse_json();
        assert_eq!(
            result["environment"],
            json!({"BOUND": "2"}),
            "{definitions}"
        );
    }
}

#[test]
fn a_use_that_depends_on_unnamed_variables_is_refused() {
    for definitions in [
        "Bound == Cardinality(DOMAIN IOEnv)",
        "Bound == IF IOEnv = <<>> THEN 0 ELSE 1",
        r#"Bound == IF \E name \in DOMAIN IOEnv : name = "BOUND" THEN 0 ELSE 1"#,
        "Bound == atoi(IOEnv[ToString(x)])",
        "Bound == atoi(IOEnv[IOEnv.BOUND])",
        r#"RECURSIVE Get(_) Get(name) == IF name \in DOMAIN IOEnv THEN 1 ELSE Get(name \o "D") Bound == Get("BOUN")"#,
    ] {
        let output = run_with_bound(
            &create_bounded_sandbox(definitions),
            "check Main.tla",
            "2",
            2,
        );
        assert_contains(&output.stderr, "a use of `IOEnv`");
    }
}

#[test]
fn every_command_reads_the_environment_and_a_schedule_holds_it() {
    let sandbox = create_bounded_sandbox(
        r#"Bound == IF "BOUND" \in DOMAIN IOEnv THEN atoi(IOEnv.BOUND) ELSE 0"#,
    );
    assert_contains(
        &sandbox.run_command("check Main.tla", 0).stdout,
        "BOUND (unset)",
    );
    assert_contains(
        &run_with_bound(&sandbox, "check Main.tla", "1", 0).stdout,
        r#"BOUND="1""#,
    );
    run_with_bound(
        &sandbox,
        "check Main.tla --local-cluster 2 --schedule-out s.json",
        "2",
        1,
    );
    sandbox.run_command("replay Main.tla s.json", 1);
    run_with_bound(&sandbox, "replay Main.tla s.json", "0", 1);
    run_with_bound(&sandbox, "simulate Main.tla --walks 10", "2", 1);
    write_suite(&sandbox, "");
    run_with_bound(&sandbox, "suite suite.toml", "1", 0);
    run_with_bound(&sandbox, "suite suite.toml", "2", 1);
    sandbox.write_file("log.ndjson", r#"{"rule": "Next"}"#);
    run_with_bound(&sandbox, "validate Main.tla log.ndjson", "1", 0);
    run_with_bound(&sandbox, "validate Main.tla log.ndjson", "0", 1);
}

#[test]
fn a_run_with_another_environment_has_another_identity() {
    let create_spec = |value: &str| RunSpec {
        environment: [("BOUND".to_owned(), Some(value.to_owned()))].into(),
        ..RunSpec::new("Main.tla", "")
    };
    let (first, second) = (create_spec("1"), create_spec("2"));
    assert!(!first.is_same_request(&second));
    assert_ne!(first.compute_identity("1"), second.compute_identity("1"));
}

const LOG_CHECKER: &str = r#"---- MODULE Main ----
EXTENDS Integers, Sequences, Json, IOUtils, TLC
VARIABLES index, total
Log == ndJsonDeserialize(IF "LOG" \in DOMAIN IOEnv THEN IOEnv.LOG ELSE "Main.ndjson")
Unused == JsonDeserialize("missing.json")
Init == index = 1 /\ total = 0
Next == index <= Len(Log) /\ index' = index + 1 /\ total' = total + Log[index].amount
IsCovered == total >= 0
===="#;

fn create_log_sandbox(log: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Main.tla", LOG_CHECKER);
    sandbox.write_file(
        "Main.cfg",
        "INIT Init NEXT Next INVARIANT IsCovered CHECK_DEADLOCK FALSE",
    );
    sandbox.write_file("Main.ndjson", log);
    sandbox
}

#[test]
fn a_json_file_is_an_input_of_the_run() {
    let sandbox = create_log_sandbox("\u{feff}{\"amount\": 2}\r\n\r\n{\"amount\": -1.0}\r\n");
    let result = sandbox
        .run_command("check Main.tla --json --local-cluster 2", 0)
        .parse_json();
    assert_eq!(result["states"], 3);
    assert!(result["source_hashes"].to_string().contains("Main.ndjson"));
    sandbox.run_command("check Main.tla --schedule-out Main.ndjson", 2);

    sandbox.write_file("other.ndjson", "{\"amount\": -1}");
    let mut command = sandbox.create_command("check Main.tla");
    assert_eq!(
        command
            .env("LOG", "other.ndjson")
            .output()
            .unwrap()
            .status
            .code(),
        Some(1)
    );

    sandbox.write_file("Main.ndjson", "{\"amount\": 2}\n{\"amount\": -3}");
    let violation = sandbox
        .run_command("check Main.tla --json --schedule-out schedule.json", 1)
        .parse_json();
    assert_ne!(violation["model_hash"], result["model_hash"]);
    sandbox.run_command("replay Main.tla schedule.json", 1);
    sandbox.run_command("tlc Main", 12);
}

/// The printed order of the new strings is TLC's.
#[test]
fn json_has_the_values_that_tlc_gives_it() {
    let sandbox = create_log_sandbox("");
    sandbox.write_file(
        "data.json",
        r#"{"kq": "vq", "kp": {"x": 1, "x": [true, {}]}, "ka": "va"}"#,
    );
    let assumptions = r#"Data == JsonDeserialize("data" \o ".json")
ASSUME Log = <<>> /\ Data["k" \o "p"] = [x |-> <<TRUE, <<>> >>]
ASSUME PrintT((DOMAIN JsonDeserialize("data.json")) \cup {Data["k" \o "q"], Data["k" \o "a"]})
===="#;
    sandbox.write_file("Main.tla", LOG_CHECKER.replace("====", assumptions));
    let output = sandbox.run_command("check Main.tla", 0);
    crate::support::assert_contains(&output.stdout, r#"{"kq", "vq", "kp", "ka", "va"}"#);
}

#[test]
fn an_unusable_json_file_is_refused_with_its_cause() {
    for (log, old, new, expected) in [
        ("{\"amount\": 1}\n{\"amount\": ", "", "", "at line 2"),
        (
            "{\"amount\": 1.5}",
            "",
            "",
            "expected a Boolean, 32-bit integer",
        ),
        ("{\"amount\": 3000000000}", "", "", "32-bit integer"),
        ("{\"amount\": null}", "", "", "null"),
        (&"[".repeat(1000), "", "", "recursion limit"),
        (
            "1 2",
            "ndJson",
            "Json",
            "trailing characters at line 1 column 3",
        ),
        ("", "Main.ndjson", "absent", "cannot read absent"),
        ("", "Main.ndjson", ".", "no regular file"),
        ("", "\"Main.ndjson\"", "7", "must be a string"),
        ("", "\"Main.ndjson\"", "ToString(index)", "no constant"),
    ] {
        let sandbox = create_log_sandbox(log);
        sandbox.write_file("Main.tla", LOG_CHECKER.replacen(old, new, 1));
        crate::support::assert_contains(&sandbox.run_command("check Main.tla", 2).stderr, expected);
    }
}
