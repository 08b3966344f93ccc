//! Runs on real worker processes, with and without faults.

use fleetcheck_protocol::status::{EvictionCause, WorkerState};
use rustix::process::Signal;

use crate::local_cluster::{TestCluster, assert_same_result, list_worker_states};
use crate::support::{
    COUNTER, OUTBOX, Output, SMALL, SMALL_FLAT, Sandbox, TINY, assert_contains, remove_leadsto,
    wait_until,
};

/// From level 3 on, each level has 170^3 = 4,913,000 states.
const WIDE: &str = r#"
const STEP_LIMIT: 9;
type Digit: 0 .. 169;
var step: 0 .. STEP_LIMIT;
    digits: array [0 .. 2] of Digit;
startstate begin step := 0; clear digits; end;
ruleset digit: Digit do
  rule "choose" step < 3 ==> begin digits[step] := digit; step := step + 1; end;
end;
rule "permute" step >= 3 & step < STEP_LIMIT ==> begin
  digits[step % 3] := (digits[0] + digits[1] + digits[2] + step) % 170;
  step := step + 1;
end;
"#;

#[test]
fn every_worker_count_and_grid_gives_the_result_of_one_thread() {
    let sandbox = Sandbox::new(OUTBOX);
    let cases = [
        ("", 0),
        ("--const RETAIN_DEDUP_RECORD=false", 1),
        ("--const SCAN_OUTBOX=false", 1),
    ]
    .map(|(defect, exit_code)| {
        let options = format!("{TINY} {defect}");
        (
            sandbox.check_model(&format!("{options} --threads 1"), exit_code),
            options,
            exit_code,
        )
    });
    for (worker_count, dimensions) in [(1, 1), (4, 1), (16, 1), (11, 2), (13, 3)] {
        for (expected, options, exit_code) in &cases {
            let cluster = format!("--local-cluster {worker_count} --grid-dimensions {dimensions}");
            let result =
                sandbox.check_model(&format!("{options} {cluster} --full-width"), *exit_code);
            assert_same_result(&result, expected);
            assert_eq!(list_worker_states(&result).len(), worker_count);
        }
    }
}

#[test]
fn killing_the_leader_and_two_workers_changes_nothing() {
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let expected = sandbox.check_model(SMALL_FLAT, 0);
    let cluster = TestCluster::start(&sandbox, 6);
    let run = cluster.submit_run(SMALL_FLAT);
    let status = cluster.step_run_until(cluster.workers[5], |run| run.progress.depth >= 15);
    for node in [
        cluster.workers[5],
        cluster.workers[0],
        status.leader.node_id as usize,
    ] {
        cluster.signal_node(node, Signal::KILL);
    }
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert!(list_worker_states(&result).len() <= 4);
}

#[test]
fn killing_a_worker_of_a_search_on_sets_changes_nothing() {
    let sandbox = Sandbox::new(OUTBOX);
    let options = "--const PROCESS_COUNT=2 --const DOCUMENT_COUNT=2 --symmetry off --skip-liveness \
                   --search levels";
    let expected = sandbox.check_model(options, 0);
    let cluster = TestCluster::start(&sandbox, 3);
    sandbox.set_breakpoint("sets/exploring", 30);
    let run = cluster.submit_run(options);
    cluster.wait_for_hits(3);
    cluster.kill_node(cluster.workers[2]);
    sandbox.remove_breakpoint();
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 2);
}

#[test]
fn a_stopped_worker_is_evicted_and_serves_the_next_run() {
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let expected = sandbox.check_model(SMALL_FLAT, 0);
    let cluster = TestCluster::start(&sandbox, 4);
    let (run, faulty_worker) = (cluster.submit_run(SMALL_FLAT), cluster.workers[2]);
    cluster.step_run_until(faulty_worker, |run| run.progress.depth >= 15);
    assert_same_result(&cluster.wait_for_result(run, 0), &expected);
    assert!(
        cluster
            .list_evictions()
            .contains(&(faulty_worker, EvictionCause::HeartbeatTimeout))
    );

    cluster.signal_node(faulty_worker, Signal::CONT);
    cluster.wait_for_worker_state(faulty_worker, |state| state == WorkerState::Idle);
    let result = cluster.wait_for_result(cluster.submit_run(TINY), 0);
    assert_eq!(list_worker_states(&result).len(), 4);
}

#[test]
fn a_restarted_worker_rejoins_and_a_second_loss_changes_nothing() {
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let expected = sandbox.check_model(SMALL_FLAT, 0);
    let mut cluster = TestCluster::start(&sandbox, 6);
    let (run, first, second) = (
        cluster.submit_run(SMALL_FLAT),
        cluster.workers[1],
        cluster.workers[4],
    );
    cluster.step_run_until(second, |run| run.progress.depth >= 10);
    cluster.signal_node(first, Signal::KILL);
    wait_until(|| {
        cluster
            .list_evictions()
            .iter()
            .any(|&(node, _)| node == first)
    });
    _ = std::fs::remove_dir_all(cluster.get_segment_directory(first));
    cluster.restart_node(first);
    // The recovery from the first loss waits for the stopped worker.
    cluster.wait_for_worker_state(first, |state| state != WorkerState::Disconnected);
    cluster.signal_node(second, Signal::KILL);
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 5);
}

#[test]
fn killing_a_worker_that_holds_two_million_unexpanded_states_changes_nothing() {
    let sandbox = Sandbox::new(WIDE);
    // Sets would hold these states in a few entries.
    let options = "--deadlock off --search levels --space flat";
    let expected = sandbox.check_model(options, 0);
    assert_eq!(expected["level_counts"][3], 4_913_000);
    let cluster = TestCluster::start(&sandbox, 2);
    // The pauses of `step_run_until` would move shards off the worker that must hold half of the states.
    let options = &format!("{options} --tuning ignore_speeds=true");
    let (run, faulty_worker) = (cluster.submit_run(options), cluster.workers[1]);
    let status = cluster.step_run_until(faulty_worker, |run| run.progress.depth >= 4);
    let progress = status.live.run.unwrap().progress;
    let survivor_share = progress.owned_state_count as f64 / progress.state_count as f64;
    assert!(
        progress.queued_count as f64 * (1.0 - survivor_share) >= 2e6,
        "{progress:?}"
    );
    cluster.signal_node(faulty_worker, Signal::KILL);
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 1);
}

#[test]
fn the_cluster_stays_usable_after_runs_that_do_not_finish() {
    let sandbox = Sandbox::new(OUTBOX);
    let cluster = TestCluster::start(&sandbox, 3);
    let run = cluster.submit_run("");
    wait_until(|| {
        cluster
            .get_status()
            .live
            .run
            .is_some_and(|run| run.progress.depth >= 3)
    });
    cluster.cancel_run(run);
    assert_eq!(cluster.wait_for_result(run, 3)["verdict"], "incomplete");

    let result = cluster.wait_for_result(cluster.submit_run("--memory-limit 16MiB"), 3);
    assert_contains(result["incomplete_reason"].as_str().unwrap(), "memory");

    // The type checker accepts this model, and the compiler on the workers refuses it.
    sandbox.write_file("model.m", "var x: boolean; startstate x := true; end; ruleset a: 0 .. 99999; b: 0 .. 99999 do rule a = b ==> x := !x; end; end;");
    let output = sandbox.run_command("check model.m --cluster cluster/cluster.toml", 2);
    assert_contains(&output.stderr, "instances");

    sandbox.write_file("model.m", COUNTER);
    assert_eq!(
        cluster.wait_for_result(cluster.submit_run(""), 0)["states"],
        4
    );
    for &worker in &cluster.workers {
        wait_until(|| {
            std::fs::read_dir(cluster.get_segment_directory(worker))
                .unwrap()
                .next()
                .is_none()
        });
    }
}

#[test]
fn the_model_of_the_protocol_is_verified_and_each_defect_is_found() {
    let sandbox = Sandbox::new(include_str!("../../../../models/epochs.m"));
    // The state counts are Rumur's.
    assert_eq!(sandbox.check_model("", 0)["states"], 62_955);
    assert_eq!(
        sandbox.check_model("--const WORKER_COUNT=3 --const EPOCH_COUNT=1", 0)["states"],
        227_824
    );
    for (constant, property, length) in [
        ("FENCE_EPOCHS", "no batch is stored twice", 5),
        ("AWAIT_STEAL_REPLY", "a closed level lacks no batch", 9),
        ("ROLL_BACK_LEVELS", "no batch is stored twice", 5),
    ] {
        let violation = &sandbox.check_model(&format!("--const {constant}=false"), 1)["violation"];
        assert_eq!(
            (&violation["property"], &violation["length"]),
            (&property.into(), &length.into())
        );
    }
}

#[test]
fn memory_of_an_earlier_run_does_not_count_against_the_next_limit() {
    let sandbox = Sandbox::new(OUTBOX);
    let cluster = TestCluster::start(&sandbox, 2);
    sandbox.write_file("wide.m", WIDE);
    let large_run = cluster.submit_model("wide.m --const STEP_LIMIT=4 --space flat --deadlock off");
    cluster.wait_for_result(large_run, 0);
    let get_peak = |&node: &usize| read_status_bytes(cluster.nodes[node].pid, "VmHWM:");
    assert!(cluster.workers.iter().map(get_peak).max() > Some(64 << 20));
    let limited_run = cluster.submit_run(&format!("{SMALL} --memory-limit 64MiB"));
    assert_eq!(cluster.wait_for_result(limited_run, 0)["states"], 4_661_656);
}

#[test]
fn the_memory_limit_of_a_run_does_not_raise_that_of_a_worker() {
    let sandbox = Sandbox::new(crate::resource_limits::WIDE_STEPS);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let worker = cluster.workers[0];
    cluster.kill_node(worker);
    cluster.restart_node_with_options(
        worker,
        "--cluster cluster/cluster.toml --memory-limit 64MiB",
    );
    let result = cluster.run_command("check model.m --memory-limit 2GiB", 3);
    assert_contains(
        result["incomplete_reason"].as_str().unwrap(),
        "memory limit of 67108864 bytes",
    );
}

/// Returns the size with `label` in the kernel's status of a process.
fn read_status_bytes(pid: u32, label: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mut words = status.split_whitespace().skip_while(|&word| word != label);
    1024 * words.nth(1).unwrap().parse::<u64>().unwrap()
}

/// Returns the resident size of the executable and its libraries. On tmpfs, their pages count as shared memory.
fn read_file_bytes(pid: u32) -> u64 {
    read_status_bytes(pid, "RssFile:") + read_status_bytes(pid, "RssShmem:")
}

pub fn read_peak_anonymous_bytes(pid: u32) -> u64 {
    read_status_bytes(pid, "VmHWM:") - read_file_bytes(pid)
}

#[test]
fn one_evaluation_cannot_take_a_worker_past_its_memory_limit() {
    assert_step_keeps_memory_limit(
        r"Cardinality({[a |-> a + x, b |-> {b, a + x}] : a \in 1..2000, b \in 1..2000})",
    );
}

#[test]
fn one_operator_cannot_take_a_worker_past_its_memory_limit() {
    assert_step_keeps_memory_limit("Len(Double(<<x>>))");
    assert_step_keeps_memory_limit(r"Cardinality(UNION {(i + x)..3000000 : i \in 1..12})");
}

fn assert_step_keeps_memory_limit(expression: &str) {
    let sandbox = Sandbox::new(COUNTER);
    let module = format!(
        r"---- MODULE Wide ----
        EXTENDS Integers, FiniteSets, Sequences
        VARIABLE x
        RECURSIVE Double(_)
        Double(s) == IF Len(s) > 1000000000 THEN s ELSE Double(s \o s)
        Init == x = 0
        Next == x' = {expression}
        ===="
    );
    sandbox.write_file("Wide.tla", &module);
    sandbox.write_file("Wide.cfg", "INIT Init NEXT Next");
    let cluster = TestCluster::start(&sandbox, 1);
    for limit_mib in [96, 128, 192, 256] {
        let run = cluster.submit_model(&format!("Wide.tla --memory-limit {limit_mib}MiB"));
        let result = cluster.wait_for_result(run, 3);
        assert_contains(
            result["incomplete_reason"].as_str().unwrap(),
            "out of memory",
        );
        let peak_bytes = read_peak_anonymous_bytes(cluster.nodes[cluster.workers[0]].pid);
        assert!(peak_bytes < limit_mib << 20, "peak_bytes is {peak_bytes}");
    }
    assert_eq!(cluster.run_command("check model.m", 0)["states"], 4);
}

#[test]
fn the_successors_of_one_state_cannot_take_a_worker_past_its_memory_limit() {
    let sandbox = Sandbox::new(COUNTER);
    let body = r"VARIABLES count, key, table
Init == count = 0 /\ key = 0 /\ table = [index \in 1..2000 |-> 0]
Next == \/ count' = count + 1 /\ key' = key /\ table' = [index \in 1..2000 |-> count' % 16]
        \/ count = 0 /\ count' = 1 /\ key' \in 1..40000 /\ table' = table";
    sandbox.write_module("Wide", body);
    sandbox.write_file("Wide.cfg", "INIT Init NEXT Next");
    let cluster = TestCluster::start(&sandbox, 1);
    for limit_mib in [128, 200, 300, 400, 500] {
        let options = format!("--space flat --max-depth 1 --memory-limit {limit_mib}MiB");
        let check = format!("check Wide.tla --cluster cluster/cluster.toml {options}");
        let output = Output::from(sandbox.create_command(&check).output().unwrap());
        let is_exhausted = output.stdout.contains("out of memory");
        assert!(output.exit_code == 0 || is_exhausted, "{output:?}");
        let peak_bytes = read_peak_anonymous_bytes(cluster.nodes[cluster.workers[0]].pid);
        assert!(
            peak_bytes < limit_mib << 20,
            "peak_bytes is {peak_bytes}, limit_mib {limit_mib}"
        );
    }
}

#[test]
#[should_panic(expected = "the answer exceeds the memory limit")]
fn known_issue_the_answers_of_a_leader_fit_its_memory_limit() {
    let comments =
        (0..400_000_u64).map(|it| format!("-- {:016x}\n", it.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let sandbox = Sandbox::new(String::from_iter(comments) + COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    cluster.run_command("check model.m", 0);
    let nodes = 0..cluster.nodes.len();
    nodes.clone().for_each(|node| cluster.kill_node(node));
    nodes.for_each(|node| {
        cluster
            .restart_node_with_options(node, "--cluster cluster/cluster.toml --memory-limit 32MiB")
    });
    cluster.run_command("status 1", 0);
    let leader = &cluster.nodes[cluster.get_status().leader.node_id as usize];
    let peak_bytes = read_peak_anonymous_bytes(leader.pid);
    assert!(
        peak_bytes < 32 << 20,
        "the answer exceeds the memory limit: {peak_bytes}"
    );
}

#[test]
fn the_copy_of_a_constant_cannot_take_a_worker_past_its_memory_limit() {
    let sandbox = Sandbox::new(COUNTER);
    let module = r"---- MODULE Table ----
        EXTENDS Integers
        VARIABLE x
        Table == [index \in 0..999999 |-> <<7 * index, index % 13>>]
        Init == x = 1
        Next == x' = Table[x][2]
        ====";
    sandbox.write_file("Table.tla", module);
    sandbox.write_file("Table.cfg", "INIT Init NEXT Next");
    let cluster = TestCluster::start(&sandbox, 1);
    let pid = cluster.nodes[cluster.workers[0]].pid;
    let file_bytes = read_file_bytes(pid);
    cluster.wait_for_result(cluster.submit_model("Table.tla --memory-limit 96MiB"), 3);
    // This run starts only after the stopped compilation has ended.
    cluster.wait_for_result(cluster.submit_run("--memory-limit 96MiB"), 0);
    let peak_bytes = read_status_bytes(pid, "VmHWM:") - file_bytes.max(read_file_bytes(pid));
    assert!(peak_bytes < 96 << 20, "peak_bytes is {peak_bytes}");
}

/// The executable's pages alone would take two thirds of this limit.
#[test]
fn the_code_of_the_compiler_does_not_count_against_the_limit() {
    let options = format!("{SMALL} --local-cluster 2 --threads 1 --memory-limit 28MiB");
    let result = Sandbox::new(OUTBOX).check_model(&options, 0);
    assert_eq!(result["states"], 4_661_656);
}

/// Each thread caches memory, which would count against the limit of every later run.
#[test]
fn the_threads_that_replay_a_liveness_violation_end_with_it() {
    let sandbox = Sandbox::new(OUTBOX);
    let cluster = TestCluster::start(&sandbox, 1);
    let task_directory = format!("/proc/{}/task", cluster.nodes[cluster.workers[0]].pid);
    let count_threads = || std::fs::read_dir(&task_directory).unwrap().count();
    cluster.wait_for_result(cluster.submit_run(TINY), 0);
    let initial_count = count_threads();
    let run = cluster.submit_run(&format!("{TINY} --const SCAN_OUTBOX=false"));
    cluster.wait_for_result(run, 1);
    wait_until(|| count_threads() <= initial_count);
}

#[test]
fn a_local_cluster_does_not_wait_for_a_worker_that_has_exited() {
    let sandbox = Sandbox::new(OUTBOX);
    sandbox.set_breakpoint("inventory", 0);
    let options =
        "--local-cluster 2 --threads 1 --space flat --memory-limit 48MiB --disk-limit 1MiB";
    let result = std::thread::scope(|scope| {
        let check = scope.spawn(|| sandbox.check_model(&format!("{options} --deadline 200s"), 3));
        let hits = sandbox.wait_for_hits(1, || check.is_finished());
        let worker = rustix::process::Pid::from_raw(*hits.keys().next().unwrap() as i32).unwrap();
        rustix::process::kill_process(worker, Signal::KILL).unwrap();
        sandbox.remove_breakpoint();
        check.join().unwrap()
    });
    assert_contains(result["incomplete_reason"].as_str().unwrap(), "has exited");
}
