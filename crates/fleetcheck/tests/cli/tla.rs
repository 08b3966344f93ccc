//! TLA+ specifications through the commands.

use serde_json::{Value, json};

use crate::support::{Sandbox, assert_contains, encode_for_windows};

const QUEUE: &str = r#"---- MODULE Queue ----
EXTENDS Naturals, Sequences, Bounds, TLC
CONSTANT Clients
VARIABLES queue, served
Init == queue = <<>> /\ served = [client \in Clients |-> 0]
Request(client) == /\ Len(queue) < Capacity
                   /\ \E size \in 1..2 : queue' = Append(queue, [from |-> client, size |-> size])
                   /\ UNCHANGED served
Serve == /\ queue # <<>>
         /\ served' = [served EXCEPT ![Head(queue).from] = Head(queue).size]
         /\ queue' = Tail(queue)
Next == Serve \/ \E client \in Clients : Request(client)
IsShort == Len(queue) < 3
Symmetry == Permutations(Clients)
Summary == [length |-> Len(queue)]
NeverShrinks == [][\A client \in Clients : served'[client] >= served[client]]_served
IsShallow == queue = <<>> \/ TLCGet("spec") = <<>>
IsNatural == \E n \in Nat : Len(queue) = n
IsSecondSmall == queue = <<>> \/ queue[2].size = 1
Spec == Init /\ [][Next]_<<queue, served>> /\ WF_queue(Serve)
HasRoom == []<>(Len(queue) < Capacity)
IsFair == \A client \in Clients : <>(served[client] > 0)
====
"#;
const BOUNDS: &str = "---- MODULE Bounds ----\nCONSTANT Capacity\n====\n";
const CONFIG: &str =
    "INIT Init NEXT Next\nCONSTANTS Clients = {a, b} Capacity = 2\nINVARIANT IsShort\n";
const MODEL: &str = "Queue.tla --library library";

fn create_sandbox(additional_config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    std::fs::create_dir(sandbox.get_path("library")).unwrap();
    sandbox.write_file("library/Bounds.tla", BOUNDS);
    sandbox.write_file("Queue.tla", QUEUE);
    sandbox.write_file("Queue.cfg", format!("{CONFIG}{additional_config}"));
    sandbox
}

#[track_caller]
fn check_queue(sandbox: &Sandbox, options: &str, expected_exit_code: i32) -> Value {
    let arguments = format!("check {MODEL} --json {options}");
    sandbox
        .run_command(&arguments, expected_exit_code)
        .parse_json()
}

#[test]
fn a_specification_has_the_same_states_however_it_is_saved_or_run() {
    let sandbox = create_sandbox("");
    let expected = check_queue(&sandbox, "", 0);
    assert_eq!(expected["states"], 21 * 9);
    let distributed = check_queue(&sandbox, "--local-cluster 2 --full-width", 0);
    assert_eq!(distributed["state_digest"], expected["state_digest"]);
    for (module, config) in encode_for_windows(QUEUE)
        .into_iter()
        .zip(encode_for_windows(CONFIG))
    {
        sandbox.write_file("Queue.tla", module);
        sandbox.write_file("Other.cfg", config);
        let result = check_queue(&sandbox, "--config Other.cfg", 0);
        assert_eq!(result["state_digest"], expected["state_digest"]);
    }
    assert_eq!(
        check_queue(&create_sandbox("SYMMETRY Symmetry"), "", 0)["states"],
        96
    );
}

#[test]
fn the_printed_replay_command_needs_no_other_option_or_configuration_file() {
    let sandbox = create_sandbox("");
    let check = format!("check {MODEL} --const Capacity=3 --schedule-out bug.json");
    let output = sandbox.run_command(&check, 1).stdout;
    let (_, replay) = output.rsplit_once("  fleetcheck ").unwrap();
    std::fs::remove_file(sandbox.get_path("Queue.cfg")).unwrap();
    assert_contains(&sandbox.run_command(replay, 1).stdout, "Reproduced");
}

#[test]
fn a_schedule_replays_until_the_specification_is_fixed() {
    let sandbox = create_sandbox("SYMMETRY Symmetry");
    let result = check_queue(&sandbox, "--const Capacity=3 --schedule-out bug.json", 1);
    let violation = &result["violation"];
    assert_eq!(
        [&violation["property"], &violation["length"]],
        [&json!("IsShort"), &json!(3)]
    );
    assert_eq!(violation["trace"][1]["rule"], "Request");
    assert_eq!(violation["trace"][1]["parameters"][0]["name"], "client");
    let replay = format!("replay {MODEL} bug.json");
    assert_contains(&sandbox.run_command(&replay, 1).stdout, "IsShort");
    sandbox.write_file("Queue.tla", QUEUE.replace("< Capacity", "< 2"));
    assert_contains(
        &sandbox.run_command(&replay, 0).stdout,
        "`Len(queue) < 2` is false",
    );
}

#[test]
fn an_action_property_is_checked_on_every_step_and_shown_through_the_alias() {
    let result = check_queue(
        &create_sandbox("PROPERTY NeverShrinks ALIAS Summary"),
        "",
        1,
    );
    let violation = &result["violation"];
    assert_eq!(
        [&violation["property"], &violation["length"]],
        [&json!("NeverShrinks"), &json!(4)]
    );
    assert_eq!(violation["trace"][4]["changes"][0]["field"], "length");
}

#[test]
fn liveness_is_checked_without_the_symmetry_and_the_view() {
    let sandbox = create_sandbox("");
    let write_config = |entries: &str| {
        let config = CONFIG.replace("INIT Init NEXT Next", "SPECIFICATION Spec");
        sandbox.write_file("Queue.cfg", config + entries);
    };
    write_config("SYMMETRY Symmetry PROPERTY HasRoom");
    for options in ["", "--local-cluster 2"] {
        let result = check_queue(&sandbox, options, 0);
        assert_eq!([&result["states"], &result["concrete_states"]], [96, 189]);
        assert_eq!(result["properties_not_checked"], json!([]));
    }
    write_config("SYMMETRY Symmetry PROPERTY IsFair");
    assert_eq!(
        check_queue(&sandbox, "", 1)["violation"]["kind"],
        "liveness"
    );
    write_config("VIEW Summary PROPERTY HasRoom");
    let result = check_queue(&sandbox, "", 0);
    assert_eq!([&result["states"], &result["concrete_states"]], [3, 189]);
    assert_eq!(result["properties_not_checked"], json!([]));
    write_config("VIEW Summary PROPERTY IsFair");
    assert_eq!(
        check_queue(&sandbox, "", 1)["violation"]["kind"],
        "liveness"
    );
}

#[test]
fn an_evaluation_error_has_a_schedule_and_an_unsupported_feature_has_none() {
    let result = check_queue(&create_sandbox("INVARIANT IsSecondSmall"), "", 1);
    assert_eq!(result["violation"]["length"], 1);
    assert_contains(
        &result["violation"].to_string(),
        "2 is not in the function's domain",
    );
    let output = create_sandbox("CONSTRAINT IsShallow").run_command(&format!("check {MODEL}"), 2);
    for expected in ["TLCGet", "is not supported", "Queue.tla:17:30"] {
        assert_contains(&output.stderr, expected);
    }
    let output = create_sandbox("INVARIANT IsNatural").run_command(&format!("check {MODEL}"), 2);
    assert_contains(&output.stderr, "enumerating an infinite set");
}

#[test]
fn a_missing_input_is_named_and_no_input_is_overwritten() {
    let sandbox = create_sandbox("");
    let cases = [
        ("Queue.tla".to_owned(), "module `Bounds` was not found"),
        ("library/Bounds.tla".to_owned(), "Bounds.cfg does not exist"),
        ("Queue.tla --library missing".to_owned(), "not a directory"),
        ("model.m --config Queue.cfg".to_owned(), "need a .tla file"),
        (
            format!("{MODEL} --const Missing=1"),
            "`Missing` is not defined",
        ),
        (
            format!("{MODEL} --const Clients={{a,"),
            "expected a 32-bit integer",
        ),
        (format!("{MODEL} --schedule-out Queue.cfg"), "Queue.cfg"),
        (
            format!("{MODEL} --schedule-out library/Bounds.tla"),
            "Bounds.tla",
        ),
    ];
    for (arguments, message) in cases {
        assert_contains(
            &sandbox.run_command(&format!("check {arguments}"), 2).stderr,
            message,
        );
    }
    assert_eq!(sandbox.read_file("Queue.cfg"), CONFIG);
}

#[test]
fn a_suite_names_the_configuration_and_the_libraries() {
    let sandbox = create_sandbox("");
    sandbox.write_file("Other.cfg", format!("{CONFIG}SYMMETRY Symmetry"));
    let suite = r#"version = 1
        [[run]]
        name = "three clients"
        model = "Queue.tla"
        config = "Other.cfg"
        libraries = ["library"]
        constants = { Clients = "{a, b, c}", Capacity = 0 }
        deadlock = "off"
        verdict = "verified"
        states = 1"#;
    sandbox.write_file("suite.toml", suite);
    assert_contains(
        &sandbox.run_command("suite suite.toml", 0).stdout,
        "three clients",
    );
}

#[test]
fn a_configuration_without_a_behaviour_is_refused_if_the_module_has_variables() {
    let sandbox = create_sandbox("");
    sandbox.write_file("Queue.cfg", "CONSTANTS Clients = {a, b} Capacity = 2");
    let output = sandbox.run_command(&format!("check {MODEL}"), 2);
    assert_contains(&output.stderr, "either SPECIFICATION, or INIT and NEXT");
    assert_contains(&output.stderr, "declares the variable `queue`");
    sandbox.write_file("Sum.tla", "---- MODULE Sum ----\nASSUME TRUE\n====");
    sandbox.write_file("Sum.cfg", "");
    sandbox.run_command("check Sum.tla", 0);
}

#[test]
fn a_temporal_conjunct_of_the_specification_is_applied_or_refused_by_name() {
    let sandbox = Sandbox::new("");
    let check_conjunct = |conjunct: &str, entries: &str, expected_exit_code| {
        let module = format!(
            "---- MODULE Bit ----\nEXTENDS Naturals\nVARIABLE x\nIsSet == <>(x = 1)\n\
            Spec == x = 0 /\\ [][x' = 1 - x]_x /\\\n{conjunct}\n===="
        );
        sandbox.write_file("Bit.tla", module);
        sandbox.write_file("Bit.cfg", format!("SPECIFICATION Spec {entries}"));
        sandbox.run_command("check Bit.tla", expected_exit_code)
    };
    check_conjunct("TRUE", "PROPERTY IsSet", 1);
    check_conjunct("[]<>(x = 1)", "PROPERTY IsSet", 0);
    check_conjunct(r"[]<>(x = 0 /\ <>(x = 1))", "PROPERTY IsSet", 0);
    check_conjunct(r"<>(x = 0 /\ <>(x = 1))", "PROPERTY IsSet", 0);
    let output = check_conjunct("(x = 0 ~> x = 1)", "PROPERTY IsSet", 0);
    assert_contains(&output.stdout, "x = 0 ~> x = 1 (for liveness)");
    check_conjunct("(x = 1 ~> x = 0)", "PROPERTY IsSet", 1);
    check_conjunct("<>(x = 0)", "PROPERTY IsSet", 1);
    let output = check_conjunct("<>(x = 2)", "PROPERTY IsSet", 2);
    assert_contains(&output.stderr, "no behaviour satisfies");
    let cases = [
        ("[](x < 1)", ""),
        ("~<>(x = 1)", ""),
        ("[](x = 1 => [](x = 1))", "PROPERTY IsSet"),
    ];
    for (conjunct, entries) in cases {
        let output = check_conjunct(conjunct, entries, 2);
        for expected in [conjunct, "of the SPECIFICATION", "Bit.tla:6:1"] {
            assert_contains(&output.stderr, expected);
        }
    }
}
