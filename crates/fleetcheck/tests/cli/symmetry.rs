//! Counts and counterexamples under symmetry, in state spaces that nothing can enumerate.

use std::process::Stdio;

use crate::support::{Output, Sandbox};

/// The last level before the reset has 2^51 states.
const LOGS: &str = "
type Process: scalarset(2);
var log: array [0 .. 49] of boolean; length: 0 .. 50; writer: Process; was_reset: boolean;
function is_full(): boolean; begin return length = 50; end;
startstate begin clear log; length := 0; was_reset := false; end;
ruleset p: Process; value: boolean do
  rule !was_reset & !is_full() ==> begin log[length] := value; length := length + 1; writer := p; end;
end;
rule is_full() ==> begin clear log; length := 0; was_reset := true; end;
";

#[test]
fn a_counterexample_needs_no_enumeration_of_a_level() {
    for (property, length) in [
        ("invariant !is_full();", 50),
        ("invariant !was_reset;", 51),
        ("liveness !is_full() & !was_reset;", 50),
    ] {
        let [first, second] = ["--threads 1", "--threads 2 --full-width"].map(|options| {
            let options = format!("{options} --space sets --deadlock off --deadline 200s");
            Sandbox::new(format!("{LOGS}{property}")).check_model(&options, 1)
        });
        assert!(first["simulation"].is_null(), "{property}");
        assert_eq!(first["reductions"]["symmetry"], true);
        assert_eq!(first["violation"]["length"], length);
        assert_eq!(first["violation"], second["violation"]);
    }
}

#[test]
fn an_orbit_size_is_exact_although_its_intermediate_products_exceed_128_bits() {
    let flags = "
        type Process: scalarset(126);
        var is_set: array [Process] of boolean;
        startstate begin clear is_set; end;
        ruleset p: Process do rule begin is_set[p] := true; end; end;";
    let pairs = "
        type Process: scalarset(36);
        var partners: array [Process] of Process;
        startstate begin undefine partners; end;
        ruleset p: Process; q: Process do
          rule p != q & isundefined(partners[p]) & isundefined(partners[q]) ==>
          begin partners[p] := q; partners[q] := p; end;
        end;";
    let (_, matching_count) = (1..36).fold((1_u128, 1), |(previous, count), size| {
        (count, count + size * previous)
    });
    for (model, expected) in [(flags, 1 << 126), (pairs, matching_count)] {
        let output = Sandbox::new(model).run_command("check model.m --json --deadlock off", 0);
        let result: fleetcheck_job::RunResult = serde_json::from_str(&output.stdout).unwrap();
        assert_eq!(result.concrete_states, Some(expected));
    }
}

#[test]
fn a_run_that_stops_in_its_search_without_symmetry_reports_orbits() {
    let sandbox = Sandbox::new(
        "type Process: scalarset(3);
        var counts: array [Process] of 0 .. 3;
        startstate begin clear counts; end;
        ruleset p: Process do
          fair rule begin counts[p] := (counts[p] + 1) % 4; end;
          liveness counts[p] = 1 leadsto counts[p] = 2;
        end;",
    );
    let command = "check model.m --json --space flat --search levels";
    let expected = sandbox.run_command(command, 0).parse_json();
    assert_eq!(expected["states"], 20);
    sandbox.set_breakpoint("pruning", 0);
    let mut child = (sandbox
        .create_command(command)
        .stdout(Stdio::piped())
        .spawn())
    .unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    let process_id = rustix::process::Pid::from_child(&child);
    rustix::process::kill_process(process_id, rustix::process::Signal::TERM).unwrap();
    let result = Output::from(child.wait_with_output().unwrap()).parse_json();
    assert_eq!(result["verdict"], "incomplete");
    for field in [
        "states",
        "level_counts",
        "transitions",
        "state_digest",
        "reductions",
    ] {
        assert_eq!(result[field], expected[field], "{field}");
    }
}

/// The last level has 60 million states in 3,003 orbits.
#[test]
fn both_spaces_select_the_same_orbit_among_many_states() {
    for property in ["invariant", "liveness"] {
        let sandbox = Sandbox::new(format!(
            "type Process: scalarset(10);
            var values: array [Process] of 0 .. 6; count: 0 .. 10; sum: 0 .. 60;
            startstate begin clear values; count := 0; sum := 0; end;
            ruleset p: Process; value: 1 .. 6 do
              rule values[p] = 0 ==> begin values[p] := value; count := count + 1; sum := sum + value; end;
            end;
            {property} count < 10 | sum < 14;"
        ));
        let [flat, sets] = ["flat", "sets"].map(|space| {
            sandbox.check_model(&format!("--deadlock off --threads 2 --space {space}"), 1)
        });
        assert_eq!(flat["violation"], sets["violation"]);
    }
}

#[test]
#[should_panic(expected = "symmetry changes the verdict")]
fn known_issue_orbits_of_large_rows_are_counted_on_sets() {
    let sandbox = Sandbox::new(
        "type Process: scalarset(2);
        var logs: array [Process] of array [0 .. 39] of boolean; lengths: array [Process] of 0 .. 40;
        startstate begin clear logs; clear lengths; end;
        ruleset p: Process; value: boolean do
          rule lengths[p] < 40 ==> begin logs[p][lengths[p]] := value; lengths[p] := lengths[p] + 1; end;
        end;",
    );
    let options = "--space sets --deadlock off --threads 1 --memory-limit 128MiB";
    sandbox.check_model(&format!("{options} --symmetry off"), 0);
    let mut command = sandbox.create_command(&format!("check model.m {options} --deadline 20s"));
    assert!(
        command.output().unwrap().status.success(),
        "symmetry changes the verdict"
    );
}
