//! Properties that must eventually hold.

use std::path::PathBuf;

use serde_json::Value;

use crate::support::{ChildGuard, Sandbox, assert_contains, wait_until};

const LIVELOCK: &str = include_str!("../../../../models/livelock.m");

/// The worker can commit only while the lease is held, which comes and goes.
fn create_lease_model(fairness: &str) -> String {
    format!(
        "var is_held, is_committed: boolean;
         startstate is_held := false; is_committed := false; end;
         fair rule \"lease changes\" begin is_held := !is_held; end;
         {fairness} rule \"worker commits\" is_held ==> begin is_committed := true; end;
         liveness \"can commit\" is_committed;
         liveness \"commits\" true leadsto is_committed;"
    )
}

#[test]
fn only_strong_fairness_forces_a_rule_that_is_not_always_enabled() {
    Sandbox::new(create_lease_model("strong fair")).check_model("", 0);
    for fairness in ["", "fair"] {
        let sandbox = Sandbox::new(create_lease_model(fairness));
        let result = sandbox.check_model("--schedule-out lasso.json", 1);
        assert_eq!(result["violation"]["property"], "commits");
        assert_eq!(result["violation"]["loop_start"], 0);
        assert_eq!(result["violation"]["length"], 2);
        sandbox.run_command("replay model.m lasso.json", 1);
        sandbox.write_file("model.m", create_lease_model("strong fair"));
        sandbox.run_command("replay model.m lasso.json", 0);
    }
}

#[test]
fn behaviour_stutters_where_no_fair_rule_changes_the_state() {
    let sandbox = Sandbox::new(
        "var count: 0 .. 2; startstate count := 0; end;
         fair rule count = 0 ==> begin count := 1; end;
         fair rule \"idles\" begin count := count; end;
         rule begin count := (count + 1) % 3; end;
         liveness count = 0 leadsto count = 2;",
    );
    let violation = &sandbox.check_model("", 1)["violation"];
    assert_eq!([&violation["length"], &violation["loop_start"]], [1, 1]);
}

#[test]
fn lasso_is_the_same_under_every_reduction_and_on_a_cluster() {
    let sandbox = Sandbox::new(LIVELOCK);
    let find_lasso = |options: &str| {
        let options = format!("--const RESPECT_LEASE=false --schedule-out lasso.json {options}");
        sandbox.check_model(&options, 1);
        sandbox.read_file("lasso.json")
    };
    let expected = find_lasso("--threads 1");
    for options in [
        "--symmetry off",
        "--por stubborn",
        "--local-cluster 3 --full-width",
    ] {
        assert_eq!(find_lasso(options), expected, "{options}");
    }
}

/// The reset puts every count on a cycle, so each turn of the fixpoint removes only one state.
#[test]
fn long_chain_is_not_removed_one_state_per_turn() {
    let sandbox = Sandbox::new(
        "const LIMIT: 100000; var count: 0 .. LIMIT; startstate count := 0; end;
         fair rule count < LIMIT ==> begin count := count + 1; end;
         rule count = LIMIT ==> begin count := 0; end;
         liveness count = 0 leadsto count = LIMIT;",
    );
    assert_eq!(sandbox.check_model("", 0)["states"], 100_001);
}

#[test]
fn leadsto_is_not_listed_as_checked_after_another_liveness_violation() {
    let sandbox = Sandbox::new(format!(
        "{} liveness \"never\" false;",
        create_lease_model("")
    ));
    let result = sandbox.check_model("", 1);
    assert_eq!(result["violation"]["property"], "never");
    assert_eq!(result["properties_not_checked"][0]["name"], "commits");
}

#[test]
fn leadsto_outside_a_liveness_property_is_refused() {
    let sandbox = Sandbox::new("var x: boolean; startstate x := true; end; invariant x leadsto x;");
    assert_contains(
        &sandbox.run_command("check model.m", 2).stderr,
        "only in a `liveness` property",
    );
}

#[test]
#[ignore = "needs FLEETCHECK_SHARED"]
fn every_fairness_case_has_the_verdict_of_tlc() {
    let directory = PathBuf::from(std::env::var_os("FLEETCHECK_SHARED").unwrap()).join("fairness");
    let table = std::fs::read_to_string(directory.join("expected.tsv")).unwrap();
    let rows = Vec::from_iter(
        table
            .lines()
            .skip(1)
            .map(|line| Vec::from_iter(line.split('\t'))),
    );
    assert!(!rows.is_empty());
    for row in rows {
        let sandbox = Sandbox::new(std::fs::read(directory.join(format!("{}.m", row[0]))).unwrap());
        let [alone, distributed] =
            ["--threads 1", "--local-cluster 3 --full-width"].map(|options| {
                sandbox.check_model(
                    &format!("--deadlock off {options}"),
                    (row[1] != "verified").into(),
                )
            });
        assert_eq!(alone["violation"], distributed["violation"], "{}", row[0]);
        if let Ok(state_count) = row[2].parse::<u64>() {
            assert_eq!(
                [&alone["states"], &distributed["states"]],
                [&Value::from(state_count); 2],
                "{}",
                row[0]
            );
        }
    }
}

/// The 1,360 orbits have 2^29 states, which a graph of single states cannot hold.
#[test]
fn leadsto_with_large_orbits_fits_in_little_memory() {
    let sandbox = Sandbox::new(
        "type P: scalarset(14); var done: boolean; z: array [P] of 0..3;
         startstate done := false; for i: P do z[i] := 0; end; end;
         ruleset i: P do rule z[i] := (z[i] + 1) % 4; end; end;
         fair rule !done ==> done := true; end;
         liveness true leadsto done;",
    );
    let result = sandbox.check_model("--memory-limit 256MiB --threads 2", 0);
    assert_eq!(
        [&result["states"], &result["concrete_states"]],
        [1360, 1 << 29]
    );
    assert_eq!(result["reductions"]["symmetry"], true);
}

/// The exit codes are TLC's verdicts, except for the properties 16 to 19, which it refuses.
#[test]
fn nested_temporal_properties_have_the_verdicts_of_tlc() {
    const EXIT_CODES: [&str; 4] = [
        "101111001110110100101000",
        "101110001100010100100000",
        "101100001000010000000000",
        "001100000000000000000000",
    ];
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "Nested.tla",
        include_str!("../fixtures/tla-regressions/Nested.tla"),
    );
    for (specification, row) in EXIT_CODES.iter().enumerate() {
        for (property, exit_code) in row.bytes().enumerate() {
            let config = format!("SPECIFICATION Spec{specification} PROPERTY Property{property}");
            sandbox.write_file("Nested.cfg", config);
            // Steps between members matter where the property reads steps.
            let options = match (specification, property) {
                (0, 14 | 18) | (3, 15) => "--local-cluster 2 --full-width",
                _ => "--threads 1",
            };
            sandbox.run_command(
                &format!("check Nested.tla {options}"),
                (exit_code - b'0').into(),
            );
        }
    }
}

#[test]
fn the_rounds_of_a_lasso_are_linear_in_its_prefix() {
    let sandbox = Sandbox::new("");
    let module = r"---- MODULE Clock ----
EXTENDS Naturals
VARIABLES now, parity
Next == parity' = 1 - parity /\ now' = IF now = 500 THEN 499 ELSE now + 1
Spec == now = 0 /\ parity = 0 /\ [][Next]_<<now, parity>> /\ WF_<<now, parity>>(Next)
Overflows == <>(now = 501)
====";
    sandbox.write_file("Clock.tla", module);
    sandbox.write_file("Clock.cfg", "SPECIFICATION Spec PROPERTY Overflows");
    // One search per step of the prefix takes 125,000 rounds.
    sandbox.set_breakpoint("counterexample", 15_000);
    let options = [
        "--space flat",
        "--space sets",
        "--local-cluster 2 --full-width",
    ];
    let schedules = options.map(|options| {
        let arguments = format!("check Clock.tla --threads 1 --schedule-out lasso.json {options}");
        let mut command = sandbox.create_command(&arguments);
        let mut check = ChildGuard(command.stdout(std::process::Stdio::null()).spawn().unwrap());
        wait_until(|| {
            assert_eq!(
                sandbox.wait_for_hits(0, || false).len(),
                0,
                "too many rounds"
            );
            check.0.try_wait().unwrap().is_some()
        });
        assert_eq!(check.0.wait().unwrap().code(), Some(1));
        sandbox.read_file("lasso.json")
    });
    assert!(schedules.iter().all(|schedule| *schedule == schedules[0]));
}

#[test]
fn a_deep_fairness_check_ends_although_its_graph_is_spilled() {
    let sandbox = Sandbox::new("");
    let module = r"---- MODULE Ticks ----
EXTENDS Naturals
VARIABLES count, phase
vars == <<count, phase>>
Tick == phase = 0 /\ count < 300000 /\ count' = count + 1 /\ phase' = phase
Toggle == phase' = 1 - phase /\ count' = count
Spec == count = 0 /\ phase = 0 /\ [][Tick \/ Toggle]_vars /\ SF_vars(Tick) /\ WF_vars(Toggle)
Wrap == count = 299999 /\ count' = 0 /\ phase' = phase
Ring == /\ count = 0 /\ phase = 0 /\ [][Tick \/ Toggle \/ Wrap]_vars
        /\ SF_vars(Tick) /\ WF_vars(Toggle) /\ SF_vars(Tick /\ count = 299999)
Ends == <>(count = 300000)
====";
    sandbox.write_file("Ticks.tla", module);
    // One turn per value of `count` would visit 10^11 states.
    for (specification, memory_limit) in [("Spec", "64MiB"), ("Ring", "82MiB")] {
        sandbox.write_file(
            "Ticks.cfg",
            format!("SPECIFICATION {specification} PROPERTY Ends"),
        );
        let options =
            format!("--space flat --threads 2 --memory-limit {memory_limit} --deadline 200s");
        sandbox.run_command(&format!("check Ticks.tla {options}"), 0);
    }
}

#[test]
fn many_threads_fit_the_memory_that_suffices_for_few() {
    let sandbox = Sandbox::new("");
    let module = r"---- MODULE Ring ----
EXTENDS Naturals
VARIABLE values
Copy(index) == values' = [values EXCEPT ![index] = values[index - 1]]
Next == \E index \in 2..6 : Copy(index)
Spec == values \in [1..6 -> 1..6] /\ [][Next]_values /\ WF_values(Next)
Agrees == <>[](\A index \in 2..6 : values[index] = values[1])
====";
    sandbox.write_file("Ring.tla", module);
    sandbox.write_file("Ring.cfg", "SPECIFICATION Spec PROPERTY Agrees");
    for thread_count in [1, 32] {
        let options = format!("--space flat --threads {thread_count} --memory-limit 160MiB");
        sandbox.run_command(&format!("check Ring.tla {options}"), 0);
    }
}

#[test]
fn a_finite_violation_is_found_in_an_unbounded_model_with_symmetry_or_wide_states() {
    let sandbox = Sandbox::new("");
    let module = r"---- MODULE Prefix ----
EXTENDS Naturals, TLC
CONSTANTS Width, Node
VARIABLES x, y, table, owner
Init == x = 0 /\ y = 0 /\ table = [index \in 1..Width |-> 0] /\ owner \in Node
Next == /\ (x' = x + 1 /\ y' = y) \/ (y' = y + 1 /\ x' = x)
        /\ table' = [index \in 1..Width |-> x' % 16]
        /\ UNCHANGED owner
Spec == Init /\ [][Next]_<<x, y, table, owner>>
Stable == [](x = 250 => [](x = 250))
Symmetry == Permutations(Node)
====";
    sandbox.write_file("Prefix.tla", module);
    for constants in [
        "Width = 1 Node = {a, b} SYMMETRY Symmetry",
        "Width = 600 Node = {a}",
    ] {
        sandbox.write_file(
            "Prefix.cfg",
            format!("SPECIFICATION Spec PROPERTY Stable CONSTANTS {constants}"),
        );
        let options =
            "--threads 1 --memory-limit 500MiB --deadline 100s --schedule-out prefix.json";
        let result = sandbox
            .run_command(&format!("check Prefix.tla {options} --json"), 1)
            .parse_json();
        assert_eq!(result["violation"]["length"], 251);
        sandbox.run_command("replay Prefix.tla prefix.json", 1);
    }
}

#[test]
fn a_deep_fairness_check_ends_on_two_workers() {
    let module = r"VARIABLES count, phase
vars == <<count, phase>>
Step(process) == phase' = [phase EXCEPT ![process] = (@ + 1) % 4] /\ count' = count
Commit == phase[1] = 3 /\ count < 1000 /\ count' = count + 1 /\ phase' = phase
Spec == /\ count = 0 /\ phase = [process \in 1..5 |-> 0]
        /\ [][Commit \/ \E process \in 1..5 : Step(process)]_vars
        /\ SF_vars(Commit) /\ \A process \in 1..5 : WF_vars(Step(process))
Live == <>(count = 1000)";
    let sandbox = Sandbox::new("");
    sandbox.write_module("Deep", module);
    sandbox.write_file("Deep.cfg", "SPECIFICATION Spec PROPERTY Live");
    let command = "check Deep.tla --space flat --local-cluster 2 --full-width --threads 2 --memory-limit 500MiB --json";
    assert_eq!(
        sandbox.run_command(command, 0).parse_json()["states"],
        1_025_024
    );
}

#[test]
fn a_finite_violation_is_found_behind_a_large_level() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLES count, key, table
Next == count' = count + 1 /\ key' = key /\ table' = [index \in 1..2000 |-> count' % 16]
Init == count = 0 /\ key = 0 /\ table = [index \in 1..2000 |-> 0]
Choose == count = 0 /\ count' = 1 /\ key' \in 1..40000 /\ table' = table
Spec == Init /\ [][Next \/ Choose]_<<count, key, table>>
Live == [](count = 2 /\ key = 39999 => [](count = 2))";
    sandbox.write_module("Wide", body);
    sandbox.write_file("Wide.cfg", "SPECIFICATION Spec PROPERTY Live");
    let options = "--space flat --threads 2 --deadline 300s --memory-limit 500MiB --json";
    let output = sandbox.run_command(&format!("check Wide.tla {options}"), 1);
    let result = output.parse_json();
    assert_eq!(result["violation"]["length"], 3);
    assert!(result["simulation"].is_null(), "only walks have found it");
}

/// The memory limit is too low for random walks.
#[test]
#[should_panic(expected = "the cycle is missed")]
fn known_issue_a_fair_cycle_is_reported_from_a_prefix_of_the_search() {
    let sandbox = Sandbox::new(
        "var count: 0 .. 1000; is_on: boolean; startstate count := 0; is_on := false; end;
         fair rule is_on := !is_on; end;
         rule count < 1000 ==> count := count + 1; end;
         liveness count = 0 leadsto count = 1;",
    );
    let mut command = sandbox.create_command("check model.m --max-depth 10 --memory-limit 256MiB");
    let exit_code = command.output().unwrap().status.code();
    assert!(matches!(exit_code, Some(0 | 1 | 3)), "{exit_code:?}");
    assert_eq!(exit_code, Some(1), "the cycle is missed");
}
