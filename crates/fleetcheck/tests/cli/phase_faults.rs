//! Kills workers at named steps of a search, in both spaces and both languages.

use rustix::process::Signal;
use serde_json::Value;

use crate::local_cluster::{CLUSTER, TestCluster, assert_same_result, list_worker_states};
use crate::support::{OUTBOX, SMALL, Sandbox, TINY, remove_leadsto};

const OUTBOX_TLA: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../models/Outbox.tla");

/// A search on sets cannot check the fairness in the refinement of `Outbox.tla`.
const DELIVERY: &str = "---- MODULE Delivery ----
EXTENDS Outbox
IsDelivered == \\A u \\in Updates : u \\in submitted ~> applied[u] = 1
====";

/// Writes [`DELIVERY`] and its configuration, and returns the arguments that select them.
fn write_delivery(sandbox: &Sandbox) -> String {
    let config = std::fs::read_to_string(OUTBOX_TLA.replace(".tla", ".cfg")).unwrap();
    sandbox.write_file("Delivery.tla", DELIVERY);
    sandbox.write_file(
        "Delivery.cfg",
        config.replace("IsExactlyOnce", "IsDelivered"),
    );
    format!(
        "Delivery.tla --library {}",
        OUTBOX_TLA.trim_end_matches("Outbox.tla")
    )
}

/// The name of a step without its space, the minimum level, and the indexes of the workers to kill.
type Fault<'a> = (&'a str, u32, &'a [usize]);

/// Runs `arguments` on `worker_count` workers with `faults`, in order. The result and the schedule
/// must be those of one machine, which searches the same `space`. Returns the result.
fn check_faults(
    sandbox: &Sandbox,
    (arguments, exit_code): (&str, i32),
    space: &str,
    worker_count: usize,
    faults: &[Fault],
) -> Value {
    let arguments = format!("{arguments} --space {space}");
    let command = format!("check {arguments} --json --schedule-out expected.json");
    let expected = sandbox.run_command(&command, exit_code).parse_json();
    let cluster = TestCluster::start(sandbox, worker_count);
    let (mut run, mut live_count) = (None, worker_count);
    for &(step, min_level, victims) in faults {
        sandbox.set_breakpoint(&format!("{space}/{step}"), min_level);
        run.get_or_insert_with(|| cluster.submit_model(&arguments));
        let hits = cluster.wait_for_hits(live_count);
        for node in victims.iter().map(|&index| cluster.workers[index]) {
            assert!(hits.contains_key(&cluster.nodes[node].pid));
            // The survivors could pass the next breakpoint while `kill_node` waits for the port to close.
            cluster.signal_node(node, Signal::KILL);
        }
        live_count -= victims.len();
    }
    sandbox.remove_breakpoint();
    let run = run.unwrap();
    let result = cluster.wait_for_result(run, exit_code);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), live_count);
    if exit_code == 1 {
        sandbox.run_command(
            &format!("wait {run} {CLUSTER} --schedule-out actual.json"),
            1,
        );
        assert_eq!(
            sandbox.read_file("actual.json"),
            sandbox.read_file("expected.json")
        );
    }
    result
}

#[test]
fn killing_workers_during_the_exploration_and_the_audit_changes_nothing() {
    let murphi = format!("model.m {TINY} --skip-liveness");
    let tla = format!("{OUTBOX_TLA} --skip-liveness");
    for (arguments, space, order, level) in [
        (&murphi, "flat", "levels", 15),
        (&murphi, "sets", "levels", 15),
        (&murphi, "sets", "closure", 2),
        (&tla, "flat", "levels", 10),
        (&tla, "sets", "closure", 2),
    ] {
        let faults: [Fault; 3] = [
            ("exploring", level, &[4]),
            ("rebuilding", 1, &[0]),
            ("auditing", 0, &[2]),
        ];
        let sandbox = Sandbox::new(OUTBOX);
        let arguments = format!("{arguments} --search {order}");
        check_faults(&sandbox, (&arguments, 0), space, 5, &faults);
    }
}

/// tlaplus/tlaplus commit ed3aed8f3 and #971: lost shards and several workers hid violations.
#[test]
fn killing_workers_during_the_liveness_phase_keeps_the_schedule() {
    let arguments = format!("model.m {SMALL} --const SCAN_OUTBOX=false");
    for space in ["flat", "sets"] {
        // After the pruning, the flat fixpoint has only two rounds.
        let faults: &[Fault] = match space {
            "flat" => &[
                ("liveness-graph", 0, &[1]),
                ("pruning", 7, &[14]),
                ("linking", 0, &[5, 9]),
                ("goal-fixpoint", 1, &[0, 3, 7, 11, 15]),
            ],
            _ => &[
                ("liveness-graph", 0, &[1, 5, 9, 14]),
                ("goal-fixpoint", 2, &[0, 3, 7, 11, 15]),
            ],
        };
        let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
        check_faults(&sandbox, (&arguments, 1), space, 16, faults);
    }
}

#[test]
#[ignore = "starts 19 processes three times"]
fn killing_workers_during_the_fixpoint_and_the_lasso_keeps_the_schedule() {
    let murphi = format!("model.m {TINY}");
    let tla = format!("{OUTBOX_TLA} --const ScanOutbox=FALSE");
    for (arguments, space) in [(&murphi, "flat"), (&murphi, "sets"), (&tla, "flat")] {
        let sandbox =
            Sandbox::new(OUTBOX.replace("strong fair rule \"receiver", "fair rule \"receiver"));
        let faults: [Fault; 2] = [
            ("fairness-fixpoint", 1, &[15, 0, 3, 7, 11]),
            ("counterexample", 3, &[14, 1, 5, 9]),
        ];
        let result = check_faults(&sandbox, (arguments, 1), space, 16, &faults);
        assert!(result["violation"]["loop_start"].is_u64());
    }
}

#[test]
fn killing_a_worker_during_a_fixpoint_that_holds_changes_nothing() {
    let murphi = format!("model.m {TINY}");
    for (arguments, space) in [(&*murphi, "flat"), (&murphi, "sets"), (OUTBOX_TLA, "flat")] {
        // The pruning decides a flat property that holds. In its second round a member has facts to keep.
        let faults: [Fault; 1] = match space {
            "flat" => [("pruning", 1, &[1])],
            _ => [("fairness-fixpoint", 0, &[1])],
        };
        let sandbox = Sandbox::new(OUTBOX);
        check_faults(&sandbox, (arguments, 0), space, 3, &faults);
        let log = sandbox.read_file("cluster/node-3/node.log");
        assert_eq!(log.contains("facts of an earlier epoch"), space == "flat");
    }
}

/// One component of 160,000 states is too large for the pruning, so the property needs stored edges.
#[test]
fn killing_workers_during_a_flat_fixpoint_on_edges_that_holds_changes_nothing() {
    let sandbox = Sandbox::new("");
    let module = r"VARIABLES x, y, done
vars == <<x, y, done>>
Move == ~done /\ UNCHANGED done /\ \E d \in 0..1 : x' = (x + d) % 400 /\ y' = (y + 1 - d) % 400
Finish == done' = TRUE /\ x' = 0 /\ y' = 0
Spec == x = 0 /\ y = 0 /\ done = FALSE /\ [][Move \/ Finish]_vars /\ WF_vars(Finish)
Ends == <>done";
    sandbox.write_module("Torus", module);
    sandbox.write_file("Torus.cfg", "SPECIFICATION Spec PROPERTY Ends");
    let faults: [Fault; 2] = [("linking", 0, &[3]), ("fairness-fixpoint", 0, &[1])];
    check_faults(&sandbox, ("Torus.tla", 0), "flat", 4, &faults);
}

#[test]
fn killing_workers_during_the_liveness_phase_of_tla_on_sets_changes_nothing() {
    let faults: [Fault; 3] = [
        ("liveness-graph", 0, &[3]),
        ("fairness-fixpoint", 0, &[1]),
        ("counterexample", 0, &[0]),
    ];
    for (scans_outbox, exit_code, faults) in [("TRUE", 0, &faults[..2]), ("FALSE", 1, &faults[..])]
    {
        let sandbox = Sandbox::new("");
        // Timing would select the plan, and one with few cores leaves a worker without states.
        let plan = match exit_code {
            0 => include_str!("../fixtures/delivery-plan.json"),
            _ => include_str!("../fixtures/delivery-without-scan-plan.json"),
        };
        sandbox.write_file("plan.json", plan);
        let arguments = format!(
            "{} --const ScanOutbox={scans_outbox}",
            write_delivery(&sandbox)
        );
        check_faults(&sandbox, (&arguments, exit_code), "sets", 5, faults);
    }
}

#[test]
fn killing_workers_of_a_search_with_stubborn_sets_keeps_verified_liveness() {
    let arguments = format!("model.m {TINY} --por stubborn");
    let faults: [Fault; 2] = [("exploring", 10, &[3]), ("pruning", 2, &[0])];
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let result = check_faults(&sandbox, (&arguments, 0), "flat", 4, &faults);
    assert_eq!(result["reductions"]["por"], "stubborn");
}

/// No option selects the space, the order or the width, and both models have `leadsto`.
#[test]
fn killing_the_busy_worker_in_the_default_configuration_changes_nothing() {
    let tla = format!("{OUTBOX_TLA} --const MaxFaults=3");
    for (arguments, space, level) in [
        ("model.m --const PROCESS_COUNT=2", "sets/", 3),
        (&tla, "", 1),
    ] {
        let sandbox = Sandbox::new(OUTBOX);
        let expected = sandbox
            .run_command(&format!("check {arguments} --json"), 0)
            .parse_json();
        let cluster = TestCluster::start(&sandbox, 6);
        sandbox.set_breakpoint(&format!("{space}exploring"), level);
        let run = cluster.run_command(&format!("submit {arguments}"), 0)["run_id"].as_u64();
        for next_step in ["fairness-fixpoint|flat/pruning", "none"] {
            let hits = cluster.wait_for_hits(1);
            let victim = (cluster.nodes.iter()).position(|node| hits.contains_key(&node.pid));
            cluster.signal_node(victim.unwrap(), Signal::KILL);
            sandbox.set_breakpoint(&format!("{space}{next_step}"), 0);
        }
        let result = cluster.wait_for_result(run.unwrap(), 0);
        for field in [
            "saved",
            "states",
            "transitions",
            "state_digest",
            "properties_checked",
        ] {
            assert_eq!(result[field], expected[field], "{field}");
        }
        let evictions = cluster.list_evictions();
        assert_eq!(evictions.len(), 2, "{evictions:?}");
    }
}
