//! The choice between the flat space and sets.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{
    COUNTER, LASSO, LONG_RUNNING, OUTBOX, Output, Sandbox, assert_contains, read_after_marker,
};

const UNBOUNDED_LOOP: &str = r#"var x: 0 .. 100000; y: 0 .. 100000;
startstate x := 0; y := 0; end;
rule "count" x < 3 ==> x := x + 1; end;
rule "catch up" while y < x do y := y + 1; end; end;
"#;

#[test]
fn forced_sets_that_cannot_run_are_refused_with_the_reason() {
    for (model, options, reason) in [
        (COUNTER, "", "fewer than 2"),
        (UNBOUNDED_LOOP, "", "\"catch up\" in line 4 has a loop"),
        (LASSO, "--por stubborn --skip-liveness", "stubborn sets"),
    ] {
        let command = format!("check model.m --space sets {options}");
        assert_contains(&Sandbox::new(model).run_command(&command, 2).stderr, reason);
    }
}

#[test]
fn a_result_names_its_space_and_its_workers() {
    let sandbox = Sandbox::new(LASSO);
    for space in ["flat", "sets"] {
        let result = sandbox.check_model(&format!("--space {space} --local-cluster 2"), 1);
        assert_eq!(result["execution"]["space"], space);
        assert_eq!(result["execution"]["workers_used"], 1);
    }
    let output = sandbox.run_command("check model.m --space sets", 1);
    assert_contains(&output.stdout, "on sets");
}

#[test]
fn a_stopped_search_says_why_it_is_slow() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    sandbox.set_breakpoint("flat/exploring", 18);
    let mut command = sandbox.create_command("check model.m");
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = Output::from(child.wait_with_output().unwrap());
    assert_contains(&output.stdout, "state by state");
    assert_contains(&output.stdout, "sets cannot run: the model has");
}

#[test]
fn a_search_on_sets_shows_its_progress_and_what_holds_when_it_is_stopped() {
    let sandbox = Sandbox::new(OUTBOX);
    let options = "--const UPDATE_COUNT=5 --const CRASH_LIMIT=3 --space sets --threads 1";
    let mut command = sandbox.create_command(&format!("check model.m {options}"));
    command.env("FLEETCHECK_LOG", "fleetcheck_engine::search=debug");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut plan_count = 0;
    let mut lines = (BufReader::new(child.stderr.take().unwrap()).lines())
        .map(Result::unwrap)
        .inspect(|line| plan_count += usize::from(line.contains("restarting with")));
    // A line has a rate and a forecast only once the count has risen twice.
    let progress = lines.find(|line| line.contains(" states/s")).unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    lines.for_each(drop);
    let output = Output::from(child.wait_with_output().unwrap());
    assert_contains(&progress, "distinct (on sets)");
    assert_contains(&progress, "no forecast, since");
    // The result claims nothing about the states of an abandoned plan, which may have found more.
    if plan_count == 1 || !output.stdout.contains("twice\": the run did not finish") {
        assert_contains(
            &output.stdout,
            "twice\": no violation in the states found so far",
        );
    }
}

#[test]
fn a_stopped_search_with_one_plan_reports_what_holds() {
    let sandbox = Sandbox::new(OUTBOX);
    sandbox.write_file("plan.json", include_str!("../fixtures/outbox-plan.json"));
    sandbox.set_breakpoint("sets/exploring", 5);
    let mut command = sandbox.create_command("check model.m --symmetry off --threads 1");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_contains(
        &Output::from(child.wait_with_output().unwrap()).stdout,
        "twice\": no violation in the states found so far",
    );
}

/// No overflow search reaches the one state that sets `phase`, which then needs a wider layout.
#[test]
fn learned_sets_widen_their_layout_for_a_late_value() {
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "Late.tla",
        r#"---- MODULE Late ----
EXTENDS Naturals
VARIABLES count, phase
Init == count = [p \in 1..9 |-> 0] /\ phase = "counting"
Next == \/ \E p \in 1..9 : count[p] < 9 /\ count' = [count EXCEPT ![p] = @ + 1] /\ UNCHANGED phase
        \/ (\A p \in 1..9 : count[p] = (4 * p) % 10) /\ phase' = "matched" /\ UNCHANGED count
====
"#,
    );
    sandbox.write_file("Late.cfg", "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
    let matched_count: u64 = (1..=9).map(|process| 10 - 4 * process % 10).product();
    for options in ["", "--local-cluster 3"] {
        let command = format!("check Late.tla --json {options}");
        let result = sandbox.run_command(&command, 0).parse_json();
        assert_eq!(result["states"], 1_000_000_000 + matched_count);
        assert_eq!(result["execution"]["space"], "sets");
    }
}

/// `Release` would have a path for each of the 2^40 values of `held` if it read them.
#[test]
fn learned_sets_filter_a_set_without_reading_it() {
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "Locks.tla",
        r"---- MODULE Locks ----
EXTENDS Naturals
VARIABLES held, turn
Init == held = {} /\ turn = 0
Release == held' = {lock \in held : lock % 4 # turn} /\ turn' = (turn + 1) % 4
Next == Release \/ \E lock \in 1..40 : held' = held \cup {lock} /\ UNCHANGED turn
====
",
    );
    sandbox.write_file("Locks.cfg", "INIT Init NEXT Next");
    let result = sandbox
        .run_command("check Locks.tla --json", 0)
        .parse_json();
    assert_eq!(result["states"], 4_u64 << 40);
}

/// Every state has its own value of `log`, so no evaluation of `IsBounded` recurs.
#[test]
fn a_flat_search_names_the_variable_and_the_formula_that_slow_it() {
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "Log.tla",
        r"---- MODULE Log ----
EXTENDS Naturals, Sequences
VARIABLES limit, log
Init == limit = 60 /\ log = <<>>
Next == \E item \in 1..3 : log' = Append(log, item) /\ UNCHANGED limit
IsBounded == \A i, j \in DOMAIN log : log[i] + log[j] + i < limit + Len(log)
====
",
    );
    sandbox.write_file("Log.cfg", "INIT Init NEXT Next INVARIANT IsBounded");
    let mut command =
        sandbox.create_command("check Log.tla --threads 1 --deadline 600s --report report.html");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    read_after_marker(child.stderr.take().unwrap(), "note: invariant IsBounded");
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = Output::from(child.wait_with_output().unwrap());
    for text in [output.stdout, sandbox.read_file("report.html")] {
        assert_contains(&text, "variable log has at least");
        assert_contains(&text, "invariant IsBounded (Log.tla:6) takes the most");
    }
}

#[test]
fn a_specification_that_cannot_run_on_sets_is_refused_with_its_one_reason() {
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "Pair.tla",
        r"---- MODULE Pair ----
EXTENDS Naturals, Sequences, TLC
CONSTANT Owners
VARIABLES owner, log
Init == owner \in Owners /\ log = <<>>
Next == owner' \in Owners /\ UNCHANGED log
Grow == \E item \in 1..3 : log' = Append(log, item) /\ UNCHANGED owner
InitMany == owner \in 1..70000 /\ log = <<>>
Pick == owner' = (CHOOSE other \in Owners : TRUE) /\ UNCHANGED log
Symmetry == Permutations(Owners)
Length == <<Len(log), {owner}>>
Moves == owner' # owner
KeepsMoving == []<><<Moves>>_owner
Returns == []<>(log = <<>>)
Unfair == Init /\ [][Next]_owner /\ WF_<<owner, log>>(Next \/ (log' = <<1>> /\ UNCHANGED owner))
====
",
    );
    for (config, reason) in [
        (
            "INIT Init NEXT Pick SYMMETRY Symmetry",
            "has a CHOOSE among permuted values; sets may run with --symmetry off\n",
        ),
        (
            "INIT Init NEXT Next VIEW Length",
            "depends on `owner`, all or part of which the VIEW hides; sets may run with --view off\n",
        ),
        (
            "SPECIFICATION Unfair PROPERTY Returns",
            "Pair.tla:15: this fair action has a step that the next-state action lacks",
        ),
        (
            "INIT Init NEXT Next PROPERTY KeepsMoving",
            "has a condition on steps",
        ),
        ("INIT Init NEXT Grow", "did not find all values of `log`"),
        ("INIT InitMany NEXT Grow", "has 70000 initial states"),
    ] {
        sandbox.write_file("Pair.cfg", format!("CONSTANT Owners = {{a, b}} {config}"));
        let output = sandbox.run_command("check Pair.tla --space sets", 2);
        assert_contains(&output.stderr, reason);
    }
}

#[test]
fn both_spaces_find_a_violation_in_a_state_that_a_constraint_excludes() {
    let body = r"VARIABLES x, y
Init == x = 0 /\ y = 0  Next == x < 4 /\ x' = x + 1 /\ y' \in 0..1
Positive == x > 0  Short == x' < 3  Small == x < 3";
    for (config, length) in [
        ("CONSTRAINT Positive INVARIANT Positive", 0),
        ("ACTION_CONSTRAINT Short INVARIANT Small", 3),
    ] {
        let sandbox = crate::doubts::create_sandbox(body, &format!("INIT Init NEXT Next {config}"));
        for space in &["flat", "sets"][..1 + usize::from(length > 0)] {
            let result = sandbox
                .run_command(&format!("check Main.tla --json --space {space}"), 1)
                .parse_json();
            assert_eq!(result["violation"]["length"], length);
            assert_eq!(result["execution"]["space"], *space);
        }
    }
}

/// Without walks, so that only the search can find a violation.
const SET_OPTIONS: &str = "--space sets --deadlock off --threads 2 --memory-limit 500MiB";

const MANY_FLAGS: &str = "
const FLAG_COUNT: 170; MAX_TIME: 0;
var time: 0 .. MAX_TIME; flags: array [1 .. FLAG_COUNT] of boolean;
startstate begin clear flags; time := 0; end;
rule time < MAX_TIME ==> begin time := time + 1; end;
ruleset index: 1 .. FLAG_COUNT do rule !flags[index] ==> begin flags[index] := true; end; end;
";
const INVARIANT: &str = "invariant !(flags[1] & flags[2] & flags[3]);";

#[test]
fn a_count_overflow_in_a_closure_hides_no_violation() {
    let result = Sandbox::new(format!("{MANY_FLAGS}{INVARIANT}")).check_model(SET_OPTIONS, 1);
    assert_eq!(result["states"], 818_976);
    let result = Sandbox::new(MANY_FLAGS).check_model(SET_OPTIONS, 3);
    assert_contains(
        result["incomplete_reason"].as_str().unwrap(),
        "exceeds 2^128",
    );
    assert_ne!(result["has_unconfirmed_violation"], true);
}

#[test]
fn a_count_overflow_waits_for_no_missing_worker() {
    let sandbox = Sandbox::new(MANY_FLAGS);
    let cluster = crate::local_cluster::TestCluster::start(&sandbox, 2);
    cluster.kill_node(cluster.workers[1]);
    let result = cluster.run_command(&format!("check model.m {SET_OPTIONS} --deadline 200s"), 3);
    assert_contains(
        result["incomplete_reason"].as_str().unwrap(),
        "exceeds 2^128",
    );
    assert_ne!(result["has_unconfirmed_violation"], true);
}

/// The decision tree of `Inv` has a leaf for each of the 8^12 states.
fn create_large_tree_sandbox() -> Sandbox {
    let digits = Vec::from_iter((1..=12).map(|index| format!("digits[{index}]")));
    create_digits_sandbox(&format!("{} # 100", digits.join(" + ")))
}

fn create_digits_sandbox(invariant: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLE digits
Init == digits = [index \in 1..12 |-> 0]
Next == \E index \in 1..12 : digits' = [digits EXCEPT ![index] = (@ + 1) % 8]
Inv == ";
    sandbox.write_module("Digits", &format!("{body}{invariant}"));
    sandbox.write_file("Digits.cfg", "INIT Init NEXT Next INVARIANT Inv");
    sandbox
}

#[test]
fn large_decision_trees_are_not_reported_as_a_lack_of_memory() {
    let sandbox = create_large_tree_sandbox();
    let output = sandbox.run_command(&format!("check Digits.tla {SET_OPTIONS}"), 3);
    assert!(!output.stderr.contains("To resume"), "{}", output.stderr);
    assert_contains(&output.stdout, "too many combinations of values");
    assert_contains(&output.stdout, "use --space auto");
}

#[test]
#[should_panic(expected = "left: 3")]
fn known_issue_a_comprehension_over_many_fields_is_checked_on_sets() {
    let sandbox = create_digits_sandbox(r"{digits[index] : index \in 1..12} # {8}");
    sandbox.run_command(&format!("check Digits.tla {SET_OPTIONS} --deadline 5s"), 0);
}

#[test]
fn large_decision_trees_wait_for_no_missing_worker() {
    let sandbox = create_large_tree_sandbox();
    let cluster = crate::local_cluster::TestCluster::start(&sandbox, 2);
    cluster.kill_node(cluster.workers[1]);
    let command = format!("check Digits.tla {SET_OPTIONS} --deadline 200s");
    let result = cluster.run_command(&command, 3);
    assert_contains(
        result["incomplete_reason"].as_str().unwrap(),
        "too many combinations of values",
    );
}

#[test]
#[should_panic(expected = "the search stays flat")]
fn known_issue_a_specification_moves_to_sets_in_little_memory() {
    let sandbox = Sandbox::new("");
    let module = r"---- MODULE Steps ----
EXTENDS Naturals
VARIABLE step
Init == step = [process \in 1..15 |-> 0]
Next == \E process \in 1..15 : step[process] < 3 /\ step' = [step EXCEPT ![process] = @ + 1]
====";
    sandbox.write_file("Steps.tla", module);
    sandbox.write_file("Steps.cfg", "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
    let check = "check Steps.tla --threads 1 --memory-limit 44MiB --deadline 5s";
    let output = sandbox.create_command(check).output().unwrap();
    assert_ne!(output.status.code(), Some(3), "the search stays flat");
}

/// The first version of its rules on sets needs about 100 MiB.
#[test]
fn a_preparation_of_sets_that_exceeds_the_memory_leaves_the_search_flat() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLES version, phase
Init == version = 0 /\ phase = 0
Next == version < 400000 /\ version' = version + 1 /\ phase' \in {(phase * 2) % 5, (phase + 1) % 5}";
    sandbox.write_module("Counter", body);
    sandbox.write_file("Counter.cfg", "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
    let output = sandbox.run_command(
        "check Counter.tla --threads 2 --memory-limit 128MiB --json",
        0,
    );
    assert_eq!(output.parse_json()["states"], 1_999_996);
}

/// The digest of such a group hashes several of its values under one name.
#[test]
fn both_spaces_select_one_schedule_if_a_large_symmetry_is_off() {
    let sandbox = Sandbox::new("");
    let body = r"CONSTANT Nodes
VARIABLES clock, queue, messages
Init == clock = 0 /\ queue = <<>> /\ messages = {}
Send(from, to) == /\ from # to /\ \A message \in messages : message.time < clock
                  /\ \A left, right \in messages : left = right
                  /\ messages' = messages \cup {[time |-> clock, from |-> from, to |-> to]}
Next == \E node \in Nodes :
  \/ clock < 5 /\ clock' = clock + 1 /\ UNCHANGED <<queue, messages>>
  \/ Len(queue) < 4 /\ queue' = Append(queue, node) /\ UNCHANGED <<clock, messages>>
  \/ \E other \in Nodes : Send(other, node) /\ UNCHANGED <<clock, queue>>
FewQueued == Cardinality({queue[index] : index \in DOMAIN queue}) < 4
FewInvolved == Cardinality(UNION {{message.from, message.to} : message \in messages}) < 4
Symmetry == Permutations(Nodes)";
    sandbox.write_module(
        "Queue",
        &format!("INSTANCE Sequences INSTANCE FiniteSets\n{body}"),
    );
    for invariant in ["FewQueued", "FewInvolved"] {
        let config = "INIT Init NEXT Next SYMMETRY Symmetry CONSTANT Nodes = {a, b, c, d, e, f}";
        sandbox.write_file("Queue.cfg", format!("{config} INVARIANT {invariant}"));
        let [flat, sets] = ["flat", "sets"].map(|space| {
            let options =
                "--symmetry off --deadlock off --search levels --schedule-out out.json --threads 2";
            sandbox.run_command(&format!("check Queue.tla {options} --space {space}"), 1);
            sandbox.read_file("out.json")
        });
        assert_eq!(flat, sets, "{invariant}");
    }
}
