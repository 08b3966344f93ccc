//! `mutate` breaks each rule of a model, and reports what no property notices.

use itertools::Itertools;
use serde_json::Value;

use crate::dashboard::start_cluster;
use crate::doubts::{create_sandbox, write_suite};
use crate::local_cluster::CLUSTER;
use crate::support::{OUTBOX, Sandbox, TINY, assert_contains};

/// A timeout that no mutant of a finite model reaches, whatever the load.
const DEADLINE: &str = "--mutant-deadline 1h";

const LOCK: &str = r#"EXTENDS Naturals
VARIABLES holder, phase, writes
vars == <<holder, phase, writes>>
Init == holder = 0 /\ phase = [p \in 1..2 |-> "idle"] /\ writes = {}
Enter(p) == /\ phase[p] = "idle"
            /\ holder = 0
            /\ holder' = p
            /\ phase' = [phase EXCEPT ![p] = "busy"]
            /\ UNCHANGED writes
Write(p) == /\ phase[p] = "busy"
            /\ writes' = writes \cup {p}
            /\ UNCHANGED <<holder, phase>>
Leave(p) == /\ phase[p] = "busy" /\ holder = p
            /\ holder' = 0 /\ phase' = [phase EXCEPT ![p] = "idle"] /\ UNCHANGED writes
Next == \E p \in 1..2 : Enter(p) \/ Write(p) \/ Leave(p)
Spec == Init /\ [][Next]_vars /\ \A p \in 1..2 : SF_vars(Leave(p)) /\ WF_vars(Write(p))
Exclusion == phase[1] = "busy" => phase[2] = "idle"
Shadowed == phase[2] = "busy" => phase[1] = "idle"
Vacuous == (holder > 2) => writes = {}
IsReleased == holder # 0 ~> holder = 0"#;

const LOCK_CONFIG: &str =
    "SPECIFICATION Spec INVARIANTS Exclusion, Shadowed, Vacuous PROPERTY IsReleased";

fn run_mutate(sandbox: &Sandbox, arguments: &str, expected_exit_code: i32) -> Value {
    let command = format!("mutate {arguments} {DEADLINE} --json");
    sandbox
        .run_command(&command, expected_exit_code)
        .parse_json()
}

fn find_mutant<'a>(report: &'a Value, id: &str) -> &'a Value {
    let lists = [&report["mutants"], &report["premises"]].map(|it| it.as_array().unwrap());
    let mutant = lists.into_iter().flatten().find(|it| it["id"] == id);
    mutant.unwrap_or_else(|| panic!("no mutant has the id {id:?}: {report:#}"))
}

fn list_outcomes(report: &Value) -> Vec<(&Value, &Value)> {
    let mutants = report["mutants"].as_array().unwrap().iter();
    mutants.map(|it| (&it["id"], &it["outcome"])).collect()
}

#[test]
fn each_mutant_of_a_specification_gets_its_outcome() {
    let sandbox = create_sandbox(LOCK, LOCK_CONFIG);
    let report = run_mutate(&sandbox, "Main.tla", 1);
    for (id, expected) in [
        ("Enter: holder = 0 -> TRUE", "killed"),
        ("Enter: holder' = p -> holder' = holder", "killed"),
        (r#"Enter: phase[p] = "idle" -> TRUE"#, "equivalent"),
        (r#"Write: phase[p] = "busy" -> TRUE"#, "survived"),
        ("Spec: SF_vars(Leave(p)) -> TRUE", "killed"),
        ("Spec: SF_vars(Leave(p)) -> WF_vars(Leave(p))", "survived"),
        (
            "Vacuous: premise of (holder > 2) => writes = {}",
            "survived",
        ),
        ("IsReleased: premise of holder # 0 ~> holder = 0", "killed"),
    ] {
        assert_eq!(find_mutant(&report, id)["outcome"], expected, "{id}");
    }
    let killed = find_mutant(&report, "Enter: holder = 0 -> TRUE");
    assert_eq!(
        (&killed["line"], &killed["property"]),
        (&7.into(), &"Exclusion".into())
    );
    assert_contains(killed["violation"]["schedule"].as_str().unwrap(), "Enter");
    let difference = &find_mutant(&report, r#"Write: phase[p] = "busy" -> TRUE"#)["difference"];
    let rules = difference["trace"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| &it["rule"]);
    assert_eq!(
        (rules.collect_vec(), &difference["is_lost"]),
        (vec![&"Init".into(), &"Write".into()], &false.into())
    );
    let lost = find_mutant(
        &report,
        r"Write: writes' = writes \cup {p} -> writes' = writes",
    );
    assert_eq!(lost["difference"]["is_lost"], true);
    assert_eq!(
        report["properties_without_kills"],
        serde_json::json!(["Vacuous"])
    );
    let runs = sandbox.run_command("runs --json", 0).parse_json();
    assert_eq!(
        runs.as_array().unwrap().len(),
        1,
        "only the model's own run is saved"
    );
}

#[test]
fn a_further_step_between_the_same_states_is_no_equivalence() {
    let body = "VARIABLE x\nInit == x = 0\nNext == (x = 0 /\\ x' = 1) \\/ (x = 1 /\\ x' = 2)\nSafe == x # 3";
    let sandbox = create_sandbox(
        body,
        "INIT Init NEXT Next INVARIANT Safe CHECK_DEADLOCK FALSE",
    );
    let report = run_mutate(&sandbox, "Main.tla --kind guard", 1);
    let mutant = find_mutant(&report, "Next: x = 1 -> TRUE");
    assert_eq!(
        (&mutant["outcome"], &mutant["states"]),
        (&"survived".into(), &report["states"])
    );
}

/// TLC orders strings and fields by their first occurrence, which a mutation can remove.
#[test]
fn the_order_of_fields_is_no_difference() {
    let body = r#"VARIABLE r
Next == r.b = "z" /\ r' = [r EXCEPT !.a = {"y", "z"}]
Init == r = [a |-> {}, b |-> "z"]"#;
    let sandbox = create_sandbox(body, "INIT Init NEXT Next");
    let report = run_mutate(&sandbox, "Main.tla --kind guard", 0);
    assert_eq!(report["mutants"][0]["is_exhaustive"], true);
}

#[test]
fn a_definition_that_a_property_uses_is_not_mutated() {
    let body = "VARIABLE x\nIsLow == x # 2 /\\ x # 3\nInit == x = 0\nNext == IsLow /\\ x' = 1\nSafe == IsLow";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next INVARIANT Safe");
    let report = run_mutate(&sandbox, "Main.tla --kind guard", 0);
    assert_eq!(
        list_outcomes(&report),
        [(&"Next: IsLow -> TRUE".into(), &"equivalent".into())]
    );
}

#[test]
fn an_unbounded_mutant_is_undecided() {
    let body = "EXTENDS Naturals\nVARIABLE x\nInit == x = 0\nNext == x < 2 /\\ x' = x + 1";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
    let command = "mutate Main.tla --filter TRUE --mutant-deadline 200ms --junit junit.xml";
    assert_contains(
        &sandbox.run_command(command, 3).stdout,
        "Undecided: the deadline passed",
    );
    assert_contains(&sandbox.read_file("junit.xml"), "errors=\"1\"");
}

#[test]
fn accepted_survivors_outlast_unrelated_edits() {
    let sandbox = create_sandbox(LOCK, LOCK_CONFIG);
    let arguments = "Main.tla --accepted accepted.toml --filter Write:";
    assert_contains(
        &sandbox
            .run_command(&format!("mutate {arguments}"), 2)
            .stderr,
        "accepted.toml",
    );
    sandbox.write_file(
        "accepted.toml",
        "# Reviewed.\n\"Old: x -> TRUE\" = \"gone\"",
    );
    run_mutate(&sandbox, arguments, 1);
    run_mutate(&sandbox, &format!("{arguments} --accept-all"), 0);
    assert_contains(&sandbox.read_file("accepted.toml"), "# Reviewed.");

    let moved = LOCK.replace(
        "Write(p) == /\\ phase[p] =",
        "Unused == 1\n\nWrite(p) == /\\ phase[p]   =",
    );
    sandbox.write_module("Main", &moved);
    let report = run_mutate(&sandbox, &format!("{arguments} --junit junit.xml"), 0);
    assert_eq!(report["stale_ids"], serde_json::json!(["Old: x -> TRUE"]));
    assert_contains(&sandbox.read_file("junit.xml"), "<skipped");
    sandbox.write_module(
        "Main",
        &LOCK.replace(r"writes \cup {p}", r"{p} \cup writes"),
    );
    run_mutate(&sandbox, arguments, 1);
}

#[test]
fn the_report_shows_the_source_as_text() {
    let sandbox = create_sandbox(
        &format!("{LOCK}\n\\* <script>alert(1)</script>"),
        LOCK_CONFIG,
    );
    run_mutate(&sandbox, "Main.tla --filter Write: --report report.html", 1);
    let page = sandbox.read_file("report.html");
    assert_contains(&page, "&lt;script&gt;alert(1)");
    assert_contains(&page, "Only the mutant can take the last step");
}

#[test]
fn a_model_that_is_not_verified_is_refused() {
    let sandbox = create_sandbox(&LOCK.replace("/\\ holder = 0\n", "/\\ TRUE\n"), LOCK_CONFIG);
    let output = sandbox.run_command("mutate Main.tla", 2);
    assert_contains(&output.stderr, "mutate needs a model that is verified");
    sandbox.run_command("mutate Main.tla --filter nothing", 2);
    sandbox.run_command("mutate Main.tla --report Main.tla", 2);
}

#[test]
fn a_cluster_gives_the_same_outcomes() {
    let sandbox = create_sandbox(LOCK, LOCK_CONFIG);
    let (_launcher, _) = start_cluster(&sandbox, "--workers 2");
    let [local, remote] =
        ["", CLUSTER].map(|it| run_mutate(&sandbox, &format!("Main.tla --kind guard {it}"), 1));
    assert_eq!(list_outcomes(&local), list_outcomes(&remote));
}

#[test]
fn each_defect_of_the_outbox_model_is_a_killed_mutant() {
    let sandbox = Sandbox::new(OUTBOX);
    for id in [
        "is_lease_current(workers[p].wave.token) | !FENCE_COMMITS -> true",
        "!COMPARE_VERSIONS | wave.snapshot[d].version = documents[d].version -> true",
        "(written | !REQUEUE_ON_CONFLICT) -> true",
        "RESIGN_ON_TIMEOUT -> false",
        "apply_commit: INSERT_ROW_IN_COMMIT -> false",
        "!DELETE_ROW_AFTER_ACK -> true",
        "!dedup_record[u] | !DEDUPLICATE -> true",
        "!RETAIN_DEDUP_RECORD -> true",
        "!RETAIN_AGED_RECORDS -> true",
        "relay loads row: SCAN_OUTBOX -> false",
    ] {
        let mut command =
            sandbox.create_command(&format!("mutate model.m {TINY} {DEADLINE} --json --filter"));
        let report: Value =
            serde_json::from_slice(&command.arg(id).output().unwrap().stdout).unwrap();
        assert_eq!(report["mutants"][0]["outcome"], "killed", "{id}");
    }
}

#[test]
fn a_suite_pins_the_properties_and_the_dead_actions() {
    let body = "VARIABLE x\nInit == x = 0\nStay == x' = x\nDead == x = 1 /\\ x' = 2\nNext == Stay \\/ Dead\nSafe == x = 0";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next INVARIANT Safe");
    for (keys, expected_exit_code) in [
        ("properties = [\"Safe\"]\ndead_actions = [\"Dead\"]", 0),
        ("properties = [\"Safe\", \"Deleted\"]", 1),
        ("dead_actions = []", 1),
    ] {
        write_suite(&sandbox, keys);
        sandbox.run_command("suite suite.toml", expected_exit_code);
    }
}

#[test]
fn an_algorithm_is_mutated_with_or_without_its_translation() {
    let algorithm = "EXTENDS Naturals\n(* --algorithm Main { variables x = 0; {\nfirst: await x = 1;\nx := 2 } } *)\nSafe == x # 2";
    let sandbox = create_sandbox(
        algorithm,
        "SPECIFICATION Spec INVARIANT Safe CHECK_DEADLOCK FALSE",
    );
    let untranslated = run_mutate(&sandbox, "Main.tla --kind guard", 0);
    let mutant = find_mutant(&untranslated, "first: x = 1 -> TRUE");
    assert_eq!(
        (&mutant["outcome"], &mutant["line"]),
        (&"killed".into(), &4.into())
    );
    sandbox.run_command("translate Main.tla", 0);
    let translated = run_mutate(&sandbox, "Main.tla --kind guard", 0);
    assert_eq!(list_outcomes(&untranslated), list_outcomes(&translated));
}

#[test]
fn the_only_use_of_an_overridden_constant_is_mutated() {
    let model = "const IS_ON: true; var x: boolean; startstate begin x := false; end; \
                 rule \"set\" IS_ON ==> begin x := true; end; invariant \"clear\" !x;";
    let report = run_mutate(
        &Sandbox::new(model),
        "model.m --const IS_ON=false --deadlock off --kind guard",
        0,
    );
    assert_eq!(
        find_mutant(&report, "set: IS_ON -> true")["outcome"],
        "killed"
    );
}

fn list_originals(sandbox: &Sandbox) -> Vec<String> {
    let command = format!("mutate Main.tla {DEADLINE} --json");
    let report = sandbox.run_command(&command, 1).parse_json();
    let mutants = report["mutants"].as_array().unwrap().iter();
    mutants
        .map(|it| it["original"].as_str().unwrap().to_owned())
        .collect()
}

const IDIOMS: &str = r#"VARIABLES ready, done
Init == ready = {} /\ done = {}
Set(variable, value) == variable' = value
Guarded(A) == ready # {} /\ A
Commit(u) == done' = done \cup {u} /\ UNCHANGED ready
Next == \/ \E u \in {1, 2} : ready' = (ready \ {2}) \cup {u} /\ UNCHANGED done
        \/ \E u \in {v \in {1, 2} : v \in ready} : Commit(u)
        \/ \E u \in ready : Commit(u)
        \/ Set(done, {}) /\ UNCHANGED ready
        \/ Guarded(done = {1} /\ done' = {2} /\ UNCHANGED ready)
        \/ UNCHANGED done /\ CASE done = {2} -> ready' = {} [] OTHER -> ready' = ready"#;

#[test]
fn guards_in_sets_arguments_and_cases_have_mutants() {
    let originals = list_originals(&create_sandbox(IDIOMS, "INIT Init NEXT Next"));
    for expected in [
        "{2}",
        r"v \in ready",
        "ready",
        "Set(done, {})",
        "done = {1}",
        "done = {2}",
    ] {
        assert!(
            originals.iter().any(|it| it == expected),
            "{expected}: {originals:?}"
        );
    }
}

/// No property requires that only a sent message is received.
const NETWORK: &str = r#"---- MODULE Network ----
CONSTANTS Nodes, Nothing
VARIABLES sent, received
Init == sent = {} /\ received = {}
Send(from, to) == /\ sent = {} /\ from # to
                  /\ sent' = {[to |-> to, reply |-> Nothing, clock |-> [it \in Nodes |-> it = from]]}
                  /\ UNCHANGED received
Receive(m) == received = {} /\ received' = {m} /\ UNCHANGED sent
Next == \E p \in Nodes : \/ \E q \in Nodes : Send(p, q)
                         \/ \E m \in {it \in sent : it.to = p} : Receive(m)
===="#;

#[test]
fn a_set_that_selects_a_step_has_a_symmetric_mutant_in_an_instance() {
    let module = "EXTENDS TLC CONSTANTS Servers, None VARIABLES sent, received
INSTANCE Network WITH Nodes <- {<<it>> : it \\in Servers}, Nothing <- None
Symmetry == Permutations(Servers)";
    let config = "INIT Init NEXT Next CONSTANTS Servers = {s1, s2, s3} None = None
SYMMETRY Symmetry CHECK_DEADLOCK FALSE";
    let sandbox = create_sandbox(module, config);
    sandbox.write_file("Network.tla", NETWORK);
    let report = run_mutate(&sandbox, "Main.tla --filter elements", 1);
    let [mutant] = &report["mutants"].as_array().unwrap()[..] else {
        panic!("expected one mutant: {report}");
    };
    assert_eq!(
        mutant["id"],
        r"Receive: sent -> sent \cup <its elements at other times>"
    );
    assert_eq!(mutant["outcome"], "survived");
    assert_eq!(mutant["difference"]["trace"].as_array().unwrap().len(), 2);
}

#[test]
fn an_algorithm_may_read_pc_and_declare_stack() {
    let algorithm = r#"EXTENDS Naturals
(* --algorithm Main { variables stack = 0;
process (w \in {1, 2}) { a: await pc[3 - self] # "b"; stack := self; b: skip; } } *)"#;
    let originals = list_originals(&create_sandbox(algorithm, "SPECIFICATION Spec"));
    for expected in [r#"pc[3 - self] # "b""#, "stack' = self"] {
        assert!(
            originals.iter().any(|it| it == expected),
            "{expected}: {originals:?}"
        );
    }
    assert!(!originals.iter().any(|it| it == r#"pc[self] = "a""#));
}

#[test]
fn a_mutant_is_compared_in_the_rules_that_negate_its_definition() {
    let module = r"VARIABLES open, full
Ready == open /\ ~full
Init == open \in BOOLEAN /\ full \in BOOLEAN
Fill == open /\ Ready /\ full' = TRUE /\ UNCHANGED open
Reset == ~Ready /\ open' = TRUE /\ full' = FALSE
Next == Fill \/ Reset
TypeOK == open \in BOOLEAN /\ full \in BOOLEAN";
    let config = "INIT Init NEXT Next INVARIANT TypeOK CHECK_DEADLOCK FALSE";
    let report = run_mutate(&create_sandbox(module, config), "Main.tla", 1);
    let mutant = find_mutant(&report, "Ready: open -> TRUE");
    assert_eq!(mutant["outcome"], "survived");
}
