//! A run starts from the plan and the learned states of an earlier one, which never change its result.

use serde_json::Value;

use crate::doubts::create_sandbox;
use crate::support::{Sandbox, assert_contains};

const CONFIG: &str = "INIT Init NEXT Next INVARIANT Safe CHECK_DEADLOCK FALSE";
const CHECK: &str = "check Main.tla --json --space sets --threads 1";

/// `Audit` has a missing key and a division by zero where `copy` exceeds `count`, which only some `Restore` allows.
fn format_module(restore: &str, invariant: &str) -> String {
    format!(
        r"EXTENDS Integers VARIABLES count, copy, log
        Init == count = [i \in 1..3 |-> 0] /\ copy = count /\ log = [i \in 0..4 |-> FALSE]
        Add(i) == count[i] < 4 /\ count' = [count EXCEPT ![i] = @ + 1] /\ UNCHANGED <<copy, log>>
        Save(i) == copy' = [copy EXCEPT ![i] = count[i]] /\ UNCHANGED <<count, log>>
        Restore(i) == count' = [count EXCEPT ![i] = {restore}] /\ UNCHANGED <<copy, log>>
        Audit(i) == log' = [log EXCEPT ![{}] = TRUE] /\ UNCHANGED <<count, copy>>
        Next == \E i \in 1..3 : Add(i) \/ Save(i) \/ Restore(i) \/ Audit(i)
        Safe == {invariant}",
        match restore {
            "0" => "IF count[i] < copy[i] THEN 0 ELSE count[i] - copy[i]",
            _ => "IF count[i] + 1 = copy[i] THEN 1 \\div 0 ELSE count[i] - copy[i]",
        }
    )
}

/// Returns the exit code and the result's exact fields, and the log.
fn check_main(sandbox: &Sandbox) -> (Vec<Value>, String) {
    let mut command = sandbox.create_command(CHECK);
    let output = command
        .env("FLEETCHECK_LOG", "fleetcheck_sets=debug")
        .output()
        .unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    let fields = [
        "verdict",
        "states",
        "transitions",
        "state_digest",
        "violation",
        "doubts",
    ];
    let fields = fields
        .map(|name| result[name].clone())
        .into_iter()
        .chain([output.status.code().into()]);
    (fields.collect(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn stale_hints_change_no_result() {
    let modules = [
        format_module("0", "TRUE"),
        format_module("copy[i]", "TRUE"),
        format_module("0", r"count[1] + copy[2] < 7"),
        format_module("copy[i]", r"\A i \in 1..3 : copy[i] <= count[i]"),
    ];
    let sandbox = create_sandbox("", CONFIG);
    for (index, module) in modules.iter().cycle().take(2 * modules.len()).enumerate() {
        let (expected, _) = check_main(&create_sandbox(module, CONFIG));
        assert_eq!(
            expected[6],
            i32::from(index % modules.len() == 2),
            "{expected:?}"
        );
        sandbox.write_module("Main", module);
        let (actual, log) = check_main(&sandbox);
        assert_eq!(actual, expected, "{module}");
        if index > 0 {
            assert_contains(&log, "proposing a remembered plan");
            assert_contains(&log, "learned the states of an earlier run");
        }
    }
}

#[test]
fn damaged_hints_change_no_result() {
    let sandbox = create_sandbox(&format_module("copy[i]", "TRUE"), CONFIG);
    let (expected, _) = check_main(&sandbox);
    let entries = std::fs::read_dir(sandbox.get_path("data/plans")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let files = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
    assert_eq!(files.len(), 2);
    let mut random = fastrand::Rng::with_seed(0);
    for attempt in 0..24 {
        for (index, (bytes, path)) in files.iter().enumerate() {
            let mut bytes = bytes.clone();
            if index == attempt % 2 {
                for _ in 0..1 << (attempt % 5) {
                    let position = bytes.len() - 1 - random.usize(..bytes.len() >> (attempt % 3));
                    bytes[position] = random.u8(..8 << (attempt % 4));
                }
                bytes.truncate(bytes.len() >> u32::from(attempt % 7 == 6));
            }
            std::fs::write(path, bytes).unwrap();
        }
        assert_eq!(check_main(&sandbox).0, expected, "attempt {attempt}");
    }
}
