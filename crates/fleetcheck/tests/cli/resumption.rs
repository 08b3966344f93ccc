//! Which stopped run on one machine a command continues.

use crate::stopped_walks::terminate_child;
use crate::support::Sandbox;

/// No sample predicts the last value of `mode`, so the search restarts with a wider layout.
const LATE_VALUE: &str = r"---- MODULE Late ----
EXTENDS Naturals
VARIABLES a, b, c, mode
Init == a = 0 /\ b = 0 /\ c = 0 /\ mode = 0
Next == \/ a < 250 /\ a' = a + 1 /\ UNCHANGED <<b, c, mode>>
        \/ b < 60 /\ b' = b + 1 /\ UNCHANGED <<a, c, mode>>
        \/ c < 60 /\ c' = c + 1 /\ UNCHANGED <<a, b, mode>>
        \/ a = 200 /\ b = 17 /\ c = 30 /\ mode' = 1000000 /\ UNCHANGED <<a, b, c>>
====";

/// Stops `command` at the first step `name` from `min_level` on, and returns the level of that step.
pub fn stop_at_step(sandbox: &Sandbox, command: &str, name: &str, min_level: u32) -> u32 {
    sandbox.set_breakpoint(name, min_level);
    let mut child = sandbox.spawn_piped(command);
    let hits = sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    assert_eq!(terminate_child(child).exit_code, 3);
    sandbox.remove_breakpoint();
    let (process_id, level) = hits.into_iter().next().unwrap();
    std::fs::remove_file(sandbox.get_path(&format!("hit-{process_id}"))).unwrap();
    level
}

fn create_sandbox() -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Late.tla", LATE_VALUE);
    sandbox.write_file("Late.cfg", "INIT Init NEXT Next CHECK_DEADLOCK FALSE");
    sandbox
}

#[test]
fn resumed_run_does_not_repeat_the_search_before_a_restart() {
    let (sandbox, command) = (
        create_sandbox(),
        "check Late.tla --space flat --threads 2 --full-width --json",
    );
    stop_at_step(&sandbox, command, "exploring", 280);
    let segments = sandbox.get_path("data/segments");
    let directory = segments.read_dir().unwrap().next().unwrap().unwrap().path();
    assert!(
        directory.join("adjustments.json").exists(),
        "no search has restarted"
    );
    let resumed_level = stop_at_step(&sandbox, command, "exploring", 0);
    assert!(resumed_level > 260, "{resumed_level}");
    let result = sandbox.run_command(command, 0).parse_json();
    assert_eq!(result["states"], 251 * 61 * 61 + 51 * 44 * 31);
    assert_eq!(segments.read_dir().unwrap().count(), 0);
}

#[test]
fn stopped_local_cluster_does_not_conflict_with_another_spelling_of_a_path() {
    let (sandbox, command) = (
        create_sandbox(),
        "check Late.tla --local-cluster 1 --max-depth 5",
    );
    stop_at_step(&sandbox, command, "inventory", 0);
    sandbox.run_command(&format!("{command} --config ./Late.cfg"), 0);
}

/// A dictionary of `padding` has 2^17 values of 200 bytes, and one level adds a fifth of them.
fn create_padded_sandbox() -> Sandbox {
    Sandbox::new(
        "var value: 0 .. 131071; padding: array [0 .. 23] of 0 .. 1099511627688; flags: array [0 .. 3] of boolean;
         procedure set_value(next: 0 .. 131071); begin
           value := next;
           for i := 0 to 23 do padding[i] := (next + 1) * (i + 7) * 100003; end;
         end;
         startstate set_value(0); clear flags; end;
         ruleset bit: 0 .. 16 do rule value / (1 << bit) % 2 = 0 ==> set_value(value + (1 << bit)); end; end;
         ruleset i: 0 .. 3 do rule flags[i] := !flags[i]; end; end;",
    )
}

#[test]
fn a_run_resumes_in_less_memory_than_its_dictionaries_and_blocks_were_chosen_for() {
    let sandbox = create_padded_sandbox();
    let command = "check model.m --space flat --threads 2 --json --memory-limit";
    stop_at_step(&sandbox, &format!("{command} 2GiB"), "exploring", 11);
    let result = sandbox
        .run_command(&format!("{command} 96MiB"), 0)
        .parse_json();
    assert_eq!(result["states"], 1 << 21);
}
