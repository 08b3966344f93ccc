//! Deep searches, wide states, large frames and large counts fit their limits.

use std::io::{BufRead, BufReader};

use crate::support::{Sandbox, assert_contains};

#[track_caller]
fn assert_state_count(model: &str, options: &str, expected: u64) {
    let result = Sandbox::new(model).check_model(&format!("--threads 1 {options}"), 0);
    assert_eq!(result["states"], expected);
}

#[test]
fn the_memory_of_a_search_does_not_grow_with_its_levels() {
    let model = "var x: 0 .. 2000000; startstate x := 0; end;
                 rule x < 2000000 ==> x := x + 1; end; terminal true;";
    assert_state_count(model, "--space flat --memory-limit 96MiB", 2_000_001);
}

#[test]
fn the_liveness_graph_of_wide_states_spills() {
    let model = "
        var value: 0 .. 8190; padding: array [0 .. 1499] of 0 .. 1099511627688;
        procedure fill_padding(); begin
          for i := 0 to 1499 do padding[i] := (value % 7 + 1) * (i + 7) * 1000003; end;
        end;
        startstate value := 0; fill_padding(); end;
        ruleset offset: 1 .. 2 do rule value := (2 * value + offset) % 8191; fill_padding(); end; end;
        liveness value = 0;";
    assert_state_count(model, "--space flat --memory-limit 160MiB", 8191);
}

#[track_caller]
fn assert_bit_flips_verified(options: &str) {
    let sandbox = Sandbox::new(
        "var bits: array [0 .. 20] of boolean; startstate clear bits; end;
         ruleset index: 0 .. 20 do fair rule bits[index] := !bits[index]; end; end;
         liveness bits[0] leadsto !bits[0];",
    );
    assert_eq!(sandbox.check_model(options, 0)["states"], 1 << 21);
}

#[test]
fn the_threads_of_a_search_leave_their_memory_to_its_liveness_check() {
    assert_bit_flips_verified("--threads 5 --space flat --memory-limit 64MiB");
}

#[test]
fn the_buffers_of_a_search_are_freed_before_its_liveness_check() {
    assert_bit_flips_verified("--threads 5 --space flat --memory-limit 56MiB");
}

#[test]
fn the_digest_of_wide_states_needs_little_memory() {
    let sandbox = Sandbox::new(
        "var x: 0 .. 3; padding: array [0 .. 7999] of 0 .. 1099511627688;
         procedure fill_padding(); begin for i := 0 to 7999 do padding[i] := (x + i) * 1000003; end; end;
         startstate x := 0; fill_padding(); end;
         rule x := (x + 1) % 4; fill_padding(); end;",
    );
    let result = sandbox.check_model("--threads 1 --space flat --memory-limit 192MiB", 0);
    // Recorded with a table for every byte.
    assert_eq!(result["state_digest"], "0e350c75d39431250a6a52f440c65e3c");
}

#[test]
fn many_start_states_of_one_layer_fit_on_sets() {
    let sandbox = Sandbox::new("");
    let module = r"---- MODULE Ring ----
EXTENDS Naturals
VARIABLE counter
Init == counter \in [1..6 -> 0..5]
Next == counter[1] = counter[6] /\ counter' = [counter EXCEPT ![1] = (@ + 1) % 6]
====";
    sandbox.write_file("Ring.tla", module);
    sandbox.write_file("Ring.cfg", "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
    let command = "check Ring.tla --json --space sets --threads 1 --memory-limit 512MiB";
    assert_eq!(
        sandbox.run_command(command, 0).parse_json()["states"],
        46_656
    );
}

#[test]
fn fused_conditions_share_one_stack_frame() {
    let model = "
        type Cell: 0 .. 1055; Table: array [Cell] of boolean;
        var table: Table; is_written: boolean;
        function flip_cell(cell: Cell): Table; var result: Table; begin
          result := table; result[cell] := !table[cell]; return result;
        end;
        startstate clear table; is_written := false; end;
        ruleset cell: 0 .. 511 do
          rule !is_written & flip_cell(cell) != table ==> table[cell] := true; is_written := true; end;
          invariant flip_cell(cell) != table;
        end;
        terminal is_written;";
    assert_state_count(model, "--space flat", 513);
}

#[test]
fn recursion_that_exhausts_the_stack_names_the_stack() {
    let sandbox = Sandbox::new(
        "const LENGTH: 1000;
         var x: 0 .. 1;
         function descend(depth: 0 .. 999): 0 .. 1;
         var is_visited: array [0 .. LENGTH - 1] of boolean;
         begin
           is_visited[depth] := true;
           if depth = 0 then return isundefined(is_visited[x * (LENGTH - 1)]) ? 0 : 1; end;
           return descend(depth - 1);
         end;
         startstate x := 0; end;
         rule x := descend(900); end;",
    );
    assert_eq!(sandbox.check_model("--threads 1", 0)["states"], 2);
    let output = sandbox.run_command("check model.m --threads 1 --const LENGTH=10000", 2);
    assert_contains(&output.stderr, "32 MiB of stack");
}

#[test]
fn counts_under_symmetry_have_128_bits() {
    let sandbox = Sandbox::new(
        "const FLAG_COUNT: 100;
         type Worker: scalarset(14);
         var flags: array [1 .. FLAG_COUNT] of boolean; is_done: array [Worker] of boolean;
         startstate clear flags; clear is_done; end;
         ruleset i: 1 .. FLAG_COUNT do rule !flags[i] ==> flags[i] := true; end; end;
         ruleset w: Worker do rule !is_done[w] ==> is_done[w] := true; end; end;
         terminal true;",
    );
    let command = "check model.m --json --threads 1 --space sets";
    let json = sandbox.run_command(command, 0).stdout;
    // A mean orbit enables 50 rules on flags and 7 on workers.
    let orbit_count: u128 = 15 << 100;
    assert_contains(&json, &format!("\"states\":{orbit_count},"));
    assert_contains(&json, &format!("\"transitions\":{},", 57 * orbit_count));
    // 2^126 states have 63 transitions each.
    let command = format!("{command} --symmetry off --const FLAG_COUNT=112");
    assert_contains(&sandbox.run_command(&command, 3).stdout, "exceeds 2^128");
}

/// Asserts that the specification with the variable `x` and `definitions` fits each of `limits`.
fn assert_values_fit(definitions: &str, limits: &[&str]) {
    let sandbox = Sandbox::new("");
    let module =
        format!("---- MODULE Values ----\nEXTENDS Naturals\nVARIABLE x\n{definitions}\n====");
    sandbox.write_file("Values.tla", module);
    sandbox.write_file("Values.cfg", "INIT Init NEXT Next");
    for limit in limits {
        let check = format!("check Values.tla {limit}");
        let output = sandbox.create_command(&check).output().unwrap();
        assert_eq!(output.status.code(), Some(0), "no verdict with {limit}");
    }
}

#[test]
fn a_variable_with_many_values_fits_little_memory() {
    assert_values_fit(
        r"Init == x = 1  Next == x' \in {(x * 1103 + 12345) % 400009, (x * 7) % 400009}",
        &[
            "--threads 1 --memory-limit 48MiB",
            "--threads 8 --memory-limit 96MiB",
        ],
    );
    assert_values_fit(
        r"Init == x = 1  Next == \E offset \in 1..30 : x' = (x * 61 + offset) % 300007",
        &["--threads 1 --memory-limit 64MiB"],
    );
}

#[test]
#[should_panic(expected = "no verdict")]
fn known_issue_many_initial_states_fit_little_memory() {
    assert_values_fit(
        r"Init == x \in 1..400000  Next == x' = x",
        &["--threads 1 --memory-limit 64MiB"],
    );
}

#[test]
#[should_panic(expected = "out of memory")]
fn known_issue_the_audit_of_a_deep_search_of_wide_states_fits_little_memory() {
    let sandbox = Sandbox::new(
        "var step: 0..4000; lane: 0..99; words: array [1..20] of 0..4611686018427387903;
        procedure update_words(); begin for i: 1..20 do
          words[i] := ((step * 100 + lane + i) * 48271 % 2147483647) * 2147483647
        end end;
        startstate step := 0; lane := 0; update_words() end;
        ruleset offset: 0..1 do rule step < 4000 ==>
          step := step + 1; lane := (lane * 2 + offset) % 100; update_words()
        end end;
        terminal step = 4000;",
    );
    sandbox.check_model("--space flat --threads 1 --memory-limit 64MiB", 0);
}

/// The confirmation holds the states, the schedule and the trace of all steps.
#[test]
#[should_panic(expected = "out of memory")]
fn known_issue_a_long_counterexample_fits_little_memory() {
    let sandbox = Sandbox::new(
        "var x: 0 .. 100000; startstate x := 0; end; rule x := x + 1; end; invariant x < 100000;",
    );
    sandbox.check_model("--threads 1 --memory-limit 64MiB", 1);
}

/// The trace of its violation has 400,000 changes, which take about 150 MB.
pub const WIDE_STEPS: &str =
    "var x: 0..2000; a: array[0..199] of 0..2000; startstate x := 0; clear a; end;
    rule x < 2000 ==> x := x + 1; for i: 0..199 do a[i] := x end; end; invariant x < 2000;";

#[test]
fn a_derived_trace_stays_within_the_memory_limit() {
    let sandbox = Sandbox::new(WIDE_STEPS);
    sandbox.run_command("check model.m --threads 1 --schedule-out schedule.json", 1);
    let replay = "replay model.m schedule.json --json --memory-limit";
    let report = sandbox
        .run_command(&format!("{replay} 64MiB"), 3)
        .parse_json();
    assert_eq!(report["outcome"], "undecided");
    assert_contains(report["message"].as_str().unwrap(), "out of memory");
    sandbox.run_command(&format!("{replay} 2GiB"), 1);

    let report = "report 1 --schedule-out saved.json --memory-limit";
    let output = sandbox.run_command(&format!("{report} 64MiB"), 0);
    assert_contains(&output.stdout, "the trace cannot be shown: out of memory");
    assert_eq!(
        sandbox.read_file("saved.json"),
        sandbox.read_file("schedule.json")
    );
    sandbox.run_command(&format!("{report} 64MiB --itf-out trace.json"), 3);
    assert!(!sandbox.get_path("trace.json").exists());
    assert_contains(
        &sandbox.run_command(&format!("{report} 2GiB"), 0).stdout,
        "2000.",
    );
}

#[test]
fn a_schedule_is_read_within_the_memory_limit() {
    let sandbox = Sandbox::new(crate::support::COUNTER);
    let assert_undecided = || {
        let command = "replay model.m schedule.json --json --memory-limit 64MiB";
        let report = sandbox.run_command(command, 3).parse_json();
        assert_contains(report["message"].as_str().unwrap(), "out of memory");
    };
    // Each file is malformed, which only reading it to its end shows.
    let steps = r#"{"name":"a","choice":{"b":"c"}},"#.repeat(500_000);
    sandbox.write_file(
        "schedule.json",
        format!(r#"{{"version":1,"steps":[{steps}0]}}"#),
    );
    assert_undecided();
    let file = std::fs::File::create(sandbox.get_path("schedule.json")).unwrap();
    file.set_len(60 << 20).unwrap();
    assert_undecided();
}

#[test]
fn a_suite_beyond_the_memory_limit_is_refused() {
    let sandbox = Sandbox::new(crate::support::COUNTER);
    let sweep = format!("sweep = {{ LIMIT = {:?} }}", Vec::from_iter(1..=10_000));
    for (run_count, keys) in [(30_000, ""), (8, &*sweep)] {
        let format_run = |index| {
            // The last run is invalid, so none starts.
            let model = if index < run_count {
                "model.m"
            } else {
                "missing.m"
            };
            format!(
                "[[run]]\nname = 'run {index}'\nmodel = '{model}'\nverdict = 'verified'\n{keys}\n"
            )
        };
        let runs = String::from_iter((0..=run_count).map(format_run));
        sandbox.write_file("suite.toml", format!("version = 1\n{runs}"));
        for (limit, expected) in [("64MiB", "memory limit"), ("1GiB", "missing.m")] {
            let output =
                sandbox.run_command(&format!("suite suite.toml --memory-limit {limit}"), 2);
            assert_contains(&output.stderr, expected);
        }
    }
}

#[test]
fn an_html_report_needs_little_more_memory_than_its_trace() {
    let sandbox = Sandbox::new(WIDE_STEPS);
    sandbox.run_command("check model.m --threads 1", 1);
    let mut child = sandbox.spawn_piped("report 1 --report /dev/stdout --memory-limit 1GiB");
    let mut tags = BufReader::new(child.stdout.take().unwrap()).split(b'<');
    // The remaining steps do not fit the pipe, so the process is alive.
    assert!(tags.any(|tag| tag.unwrap().starts_with(b"h3>Step 1990:")));
    let peak_bytes = crate::workers::read_peak_anonymous_bytes(child.id());
    assert!(tags.any(|tag| tag.unwrap().starts_with(b"/html>")));
    drop(tags);
    assert!(child.wait().unwrap().success());
    assert!(peak_bytes < 210 << 20, "peak_bytes is {peak_bytes}");
}

/// One dictionary of whole states is the cheapest codec in memory, but gains an entry for every state.
#[test]
fn incompressible_states_spill() {
    let sandbox = Sandbox::new(
        "var value: 0 .. 300006; words: array [1 .. 25] of 0 .. 4611686018427387903;
         procedure set_value(next: 0 .. 300006); begin
           value := next;
           for i := 1 to 25 do words[i] := (next + i) * 48271 % 2147483647 * 2147483647; end;
         end;
         startstate set_value(1); end;
         rule set_value((value + 1) % 300007); end;
         ruleset offset: 1 .. 2 do rule set_value((value * 733 + offset) % 300007); end; end;",
    );
    let result = sandbox.check_model("--space flat --threads 2 --memory-limit 128MiB", 0);
    assert_eq!(result["states"], 300_007);
}
