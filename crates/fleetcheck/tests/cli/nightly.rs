//! What an unattended job needs: stored deadlines, reuse, audited results, probes and rolling upgrades.

use std::sync::atomic::{AtomicBool, Ordering};

use fleetcheck_cluster::log::RunPhase;
use serde_json::Value;

use crate::builds::{OTHER_BUILD_ID, create_other_build};
use crate::dashboard::{create_http_agent, start_cluster};
use crate::doubts::create_sandbox;
use crate::local_cluster::{CLUSTER, TestCluster, assert_same_result};
use crate::support::{
    COUNTER, ChildGuard, LONG_RUNNING, OUTBOX, Sandbox, TINY, assert_contains, read_after_marker,
    wait_until,
};

const FLAT: &str = "--skip-liveness --search levels --space flat";

fn write_suite(sandbox: &Sandbox, entries: &[(&str, &str)]) {
    let format_entry = |(model, keys): &(&str, &str)| {
        format!(
            "[[run]]\nname = \"{model}\"\nmodel = \"{model}\"\nverdict = \"verified\"\n{keys}\n"
        )
    };
    sandbox.write_file(
        "suite.toml",
        format!(
            "version = 1\n{}",
            String::from_iter(entries.iter().map(format_entry))
        ),
    );
}

/// A process of `program`, with the address of its probes.
struct ProbedProcess(ChildGuard, String);

impl ProbedProcess {
    fn start(sandbox: &Sandbox, program: &str, arguments: &str) -> Self {
        let template =
            sandbox.create_command(&format!("{arguments} --threads 1 --health 127.0.0.1:0"));
        let mut command = std::process::Command::new(sandbox.get_path(program));
        command
            .args(template.get_args())
            .current_dir(sandbox.get_path(""));
        command.envs(
            template
                .get_envs()
                .filter_map(|(name, value)| Some((name, value?))),
        );
        let mut process = ChildGuard(
            command
                .stderr(std::process::Stdio::piped())
                .spawn()
                .unwrap(),
        );
        let url = read_after_marker(process.0.stderr.take().unwrap(), "Health: ");
        Self(process, url)
    }

    fn get_status_code(&self, path: &str) -> u16 {
        create_http_agent()
            .get(format!("{}{path}", self.1))
            .call()
            .unwrap()
            .status()
            .as_u16()
    }

    fn wait_until_ready(self) -> Self {
        wait_until(|| self.get_status_code("readyz") == 200);
        self
    }
}

#[test]
fn a_deadline_outlives_its_client() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    let cluster = TestCluster::start(&sandbox, 1);
    let run = cluster.submit_model("model.m --deadline 300ms");
    assert_eq!(
        cluster.wait_for_result(run, 3)["incomplete_reason"],
        "the deadline passed"
    );

    write_suite(&sandbox, &[("model.m", "deadline = \"1h\"")]);
    let client = ChildGuard(
        sandbox
            .create_command(&format!("suite suite.toml {CLUSTER}"))
            .spawn()
            .unwrap(),
    );
    wait_until(|| !cluster.get_status().queue.is_empty());
    drop(client);
    let status = cluster
        .create_client()
        .wait_for_run(2.into(), Default::default())
        .unwrap();
    assert_eq!(
        status
            .run
            .submission
            .deadline
            .map(|it| (it.as_secs() + 600) / 3600),
        Some(1)
    );
    write_suite(&sandbox, &[("model.m", "deadline = \"200ms\"")]);
    assert_contains(
        &sandbox.run_command("suite suite.toml", 3).stdout,
        "the deadline passed",
    );
}

#[test]
fn only_a_verdict_of_the_same_request_and_build_is_reused() {
    let sandbox = Sandbox::new(COUNTER);
    let _cluster = TestCluster::start(&sandbox, 1);
    for target in ["", CLUSTER] {
        sandbox.write_file("model.m", COUNTER);
        let check = |options: &str| sandbox.check_model(&format!("{options} {target}"), 0);
        let first = check("--reuse");
        let second = check("--reuse --threads 1");
        assert_eq!(
            (&first["reused"], &second["reused"]),
            (&Value::Null, &true.into())
        );
        assert_eq!(
            (&second["handle"], &second["build_id"]),
            (&first["handle"], &env!("FLEETCHECK_BUILD_ID").into())
        );
        assert_contains(
            &sandbox
                .run_command(&format!("check model.m --reuse {target}"), 0)
                .stdout,
            "reused from run",
        );
        assert_eq!(check("--reuse --search levels")["reused"], Value::Null);
        sandbox.run_command(&format!("delete {} {target}", first["run_id"]), 0);
        assert_eq!(check("--reuse")["reused"], Value::Null);
        assert_eq!(check("")["reused"], Value::Null);
        sandbox.write_file("model.m", format!("{COUNTER} invariant false;"));
        sandbox.check_model(&format!("--reuse {target}"), 1);
    }
    create_other_build(&sandbox);
    let mut command = std::process::Command::new(sandbox.get_path("other-build"));
    command
        .args([
            "check",
            "model.m",
            "--reuse",
            "--json",
            "--data-dir",
            "data",
        ])
        .current_dir(sandbox.get_path(""));
    let result: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    assert_eq!(
        (&result["reused"], &result["build_id"]),
        (&Value::Null, &OTHER_BUILD_ID.into())
    );
}

#[test]
fn a_client_that_reuses_a_running_search_does_not_end_it() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    let cluster = TestCluster::start(&sandbox, 1);
    let run = cluster.submit_model("model.m");
    assert_eq!(cluster.submit_model("model.m --reuse"), run);
    cluster.run_command("check model.m --reuse --deadline 500ms", 3);
    assert_eq!(
        Vec::from_iter(cluster.get_status().queue.iter().map(|it| it.id)),
        [run]
    );
    cluster.cancel_run(run);
    assert_ne!(cluster.submit_model("model.m --reuse"), run);
}

#[test]
fn the_sources_of_a_run_give_its_result_again() {
    let sandbox = create_sandbox("EXTENDS Base\nNext == x' = 1", "INIT Init NEXT Next");
    sandbox.write_module("Base", "VARIABLE x\nInit == x = 0");
    let first = sandbox.run_command("check Main.tla --json", 0).parse_json();
    sandbox.write_module("Base", "VARIABLE x\nInit == x = 1");
    assert_contains(
        &sandbox.run_command("report 1 --sources-out .", 2).stderr,
        "Base.tla exists",
    );
    sandbox.run_command("report 1 --sources-out audit", 0);
    let second = sandbox
        .run_command("check audit/Main.tla --json --reuse", 0)
        .parse_json();
    assert_eq!(second["handle"], first["handle"]);
    assert_contains(&sandbox.read_file("audit/request.json"), "\"options\"");
}

#[test]
fn the_metrics_count_verdicts_and_usable_workers() {
    let sandbox = Sandbox::new(COUNTER);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 1");
    sandbox.check_model(CLUSTER, 0);
    sandbox.write_file("long.m", LONG_RUNNING);
    sandbox.run_command(&format!("submit long.m --full-width {CLUSTER}"), 0);
    let get_metrics = || {
        create_http_agent()
            .get(format!("{url}metrics"))
            .call()
            .unwrap()
            .body_mut()
            .read_to_string()
            .unwrap()
    };
    assert_contains(
        &get_metrics(),
        "fleetcheck_recent_runs{outcome=\"verified\"} 1",
    );
    wait_until(|| get_metrics().contains("fleetcheck_usable_workers{} 16"));
}

#[test]
fn a_pause_holds_only_the_runs_that_have_not_started() {
    let sandbox = Sandbox::new(OUTBOX);
    sandbox.write_file("counter.m", COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    sandbox.set_breakpoint("flat/exploring", 3);
    let started = cluster.submit_run(&format!("{TINY} {FLAT}"));
    cluster.wait_for_hits(1);
    wait_until(|| cluster.get_status().queue[0].started_at_ms.is_some());
    // These fill the worker, so that the scheduler knows runs that have not started.
    let earlier = [(); 6].map(|()| cluster.submit_run(&format!("{TINY} {FLAT}")));
    sandbox.run_command(&format!("cluster pause --no-wait {CLUSTER}"), 0);
    let held = cluster.submit_model("counter.m");
    sandbox.remove_breakpoint();
    sandbox.run_command(&format!("cluster pause {CLUSTER}"), 0);
    let expected = cluster.wait_for_result(started, 0);
    let status = cluster.get_status();
    assert!(
        status.is_paused
            && status
                .queue
                .last()
                .is_some_and(|it| (it.id, it.phase) == (held, RunPhase::Queued))
    );
    sandbox.run_command(&format!("cluster resume {CLUSTER}"), 0);
    cluster.wait_for_result(held, 0);
    earlier
        .into_iter()
        .for_each(|run| assert_same_result(&cluster.wait_for_result(run, 0), &expected));
}

/// Sets the flag when it is dropped, also by a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_night_with_a_killed_client_a_backup_and_a_rolling_upgrade_needs_no_operator() {
    let sandbox = Sandbox::new(OUTBOX);
    sandbox.write_file("counter.m", COUNTER);
    let expected = sandbox.check_model(&format!("{TINY} {FLAT}"), 0);
    create_other_build(&sandbox);
    let (old_build, new_build) = (env!("CARGO_BIN_EXE_fleetcheck"), "other-build");
    let cluster = TestCluster::start(&sandbox, 0);
    sandbox.run_command(&format!("cluster token worker.token {CLUSTER}"), 0);
    let start_worker = |program, name: &str| {
        ProbedProcess::start(
            &sandbox,
            program,
            &format!("worker --token-file worker.token --listen 127.0.0.1:0 --data-dir {name}"),
        )
    };
    let first_worker = start_worker(old_build, "first").wait_until_ready();

    // The client dies while the second run of its suite searches, and then that run's worker does.
    let keys = "constants = { PROCESS_COUNT = 2, DOCUMENT_COUNT = 2, UPDATE_COUNT = 1 }\nskip_liveness = true\nsearch = \"levels\"";
    let suite = format!("suite suite.toml --reuse --space flat --deadline 1h --json {CLUSTER}");
    write_suite(&sandbox, &[("counter.m", "")]);
    sandbox.run_command(&suite, 0);
    write_suite(&sandbox, &[("counter.m", ""), ("model.m", keys)]);
    sandbox.set_breakpoint("flat/exploring", 12);
    let client = ChildGuard(sandbox.create_command(&suite).spawn().unwrap());
    wait_until(|| !cluster.get_status().queue.is_empty());
    cluster.wait_for_hits(1);
    drop(client);
    let second_worker = start_worker(old_build, "second").wait_until_ready();
    drop(first_worker);
    sandbox.remove_breakpoint();
    let report = sandbox.run_command(&suite, 0).parse_json();
    let results = Vec::from_iter(
        report["runs"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| &it["result"]),
    );
    assert!(results.iter().all(|it| it["reused"] == true), "{report}");
    assert!(
        results
            .iter()
            .any(|it| it["state_digest"] == expected["state_digest"])
    );
    sandbox.run_command(&format!("cluster backup night.backup {CLUSTER}"), 0);

    // The members are upgraded one by one, while a client submits and reads.
    sandbox.run_command(&format!("cluster pause {CLUSTER}"), 0);
    let held = cluster.submit_run(&format!("{TINY} {FLAT}"));
    let is_stopped = AtomicBool::new(false);
    let (_members, handles) = std::thread::scope(|scope| {
        let submitter = scope.spawn(|| {
            let mut handles = Vec::new();
            while handles.is_empty() || !is_stopped.load(Ordering::Relaxed) {
                handles.push(
                    sandbox
                        .run_command(&format!("submit counter.m {CLUSTER}"), 0)
                        .stdout,
                );
                sandbox.run_command(&format!("status 1 {CLUSTER}"), 0);
            }
            handles
        });
        let guard = StopGuard(&is_stopped);
        let members = [0, 1, 2].map(|node| {
            cluster.kill_node(node);
            let arguments =
                format!("coordinator --node {node} {CLUSTER} --data-dir cluster/node-{node}");
            ProbedProcess::start(&sandbox, new_build, &arguments).wait_until_ready()
        });
        drop(guard);
        (members, submitter.join().unwrap())
    });
    let ProbedProcess(mut old_worker, _) = second_worker;
    assert_eq!(old_worker.0.wait().unwrap().code(), Some(2));
    let new_worker = start_worker(new_build, "third").wait_until_ready();
    assert_eq!(new_worker.get_status_code("healthz"), 200);
    sandbox.run_command(&format!("cluster resume {CLUSTER}"), 0);
    let result = cluster.wait_for_result(held, 0);
    assert_same_result(&result, &expected);
    assert_eq!(result["build_id"], OTHER_BUILD_ID);
    for handle in handles {
        sandbox.run_command(&format!("wait {handle} {CLUSTER}"), 0);
    }
    let report = sandbox.run_command(&suite, 0).parse_json();
    assert!(
        report["runs"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["result"]["build_id"] == OTHER_BUILD_ID)
    );
    assert_eq!(
        cluster.run_command("cluster restore night.backup", 0)["added_count"],
        0
    );
}

#[test]
fn a_node_without_a_leader_is_alive_but_not_ready() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init cluster --workers 0", 0);
    let node = ProbedProcess::start(
        &sandbox,
        env!("CARGO_BIN_EXE_fleetcheck"),
        &format!("coordinator --node 0 {CLUSTER} --listen 127.0.0.1:0"),
    );
    assert_eq!(
        ["healthz", "readyz"].map(|it| node.get_status_code(it)),
        [200, 503]
    );
}
