//! Workers that join with a token.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use fleetcheck_cluster::net::{Principal, Service};
use fleetcheck_cluster::token::Token;
use fleetcheck_protocol::status::WorkerStatus;
use rustix::process::{Pid, Signal, kill_process};

use crate::builds::{OTHER_BUILD_ID, create_other_build};
use crate::local_cluster::{CLUSTER, TestCluster, assert_same_result, list_worker_states};
use crate::support::{
    COUNTER, ChildGuard, LONG_RUNNING, OUTBOX, Output, Sandbox, TINY, assert_contains, wait_until,
};

const FLAT: &str = "--skip-liveness --search levels --space flat";

/// Starts a cluster whose file has only coordinators, and writes `worker.token`.
fn start_cluster(sandbox: &Sandbox) -> TestCluster<'_> {
    let cluster = TestCluster::start(sandbox, 0);
    sandbox.run_command(&format!("cluster token worker.token {CLUSTER}"), 0);
    cluster
}

fn format_command(directory: &str, address: &str) -> String {
    format!(
        "worker --token-file worker.token --threads 1 --data-dir {directory} --listen {address}"
    )
}

fn start_worker(sandbox: &Sandbox, directory: &str, address: &str) -> ChildGuard {
    let log = std::fs::File::create(sandbox.get_path(&format!("{directory}.log"))).unwrap();
    let mut command = sandbox.create_command(&format_command(directory, address));
    ChildGuard(command.stderr(log).spawn().unwrap())
}

fn start_workers(sandbox: &Sandbox, count: usize) -> Vec<ChildGuard> {
    let directories = (0..count).map(|index| format!("worker-{index}"));
    (directories.map(|directory| start_worker(sandbox, &directory, "127.0.0.1:0"))).collect()
}

fn wait_for_workers(cluster: &TestCluster, count: usize) -> Vec<WorkerStatus> {
    let mut workers = Vec::new();
    wait_until(|| {
        let status = cluster.get_status();
        workers = status.live.iterate_token_workers().cloned().collect();
        workers.len() == count
    });
    workers
}

fn copy_directory(sandbox: &Sandbox, source: &str, destination: &str) {
    let mut command = Command::new("cp");
    command
        .args(["-rT", source, destination])
        .current_dir(sandbox.get_path(""));
    assert!(command.status().unwrap().success());
}

/// Kills all members, calls `change_disks`, and starts them again.
fn restart_members(cluster: &mut TestCluster, change_disks: impl FnOnce()) {
    (0..3).for_each(|node| cluster.kill_node(node));
    change_disks();
    (0..3).for_each(|node| cluster.restart_node(node));
}

fn terminate_worker(worker: &ChildGuard) {
    kill_process(Pid::from_child(&worker.0), Signal::TERM).unwrap();
}

#[test]
fn token_workers_search_and_their_results_outlive_them() {
    let sandbox = Sandbox::new(OUTBOX);
    let expected = sandbox.check_model(TINY, 0);
    let cluster = start_cluster(&sandbox);
    let mut workers = start_workers(&sandbox, 2);
    workers.push(start_worker(&sandbox, "any-address", "0.0.0.0:0"));
    let statuses = wait_for_workers(&cluster, 3);
    let text = (sandbox.run_command(&format!("cluster status {CLUSTER}"), 0)).stdout;
    for WorkerStatus { address, token, .. } in statuses {
        assert!(
            address.starts_with("127.") && !address.ends_with(":0"),
            "{address}"
        );
        assert_contains(&text, &format!("{}  {address}", token.unwrap()));
    }
    let run = cluster.submit_run(TINY);
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 3);
    assert!(!sandbox.get_path("worker-0/log.redb").exists());

    for mut worker in workers {
        terminate_worker(&worker);
        assert!(worker.0.wait().unwrap().success());
    }
    wait_for_workers(&cluster, 0);
    assert_same_result(&cluster.wait_for_result(run, 0), &expected);
}

#[test]
fn a_run_survives_its_leader_a_reused_address_and_a_cloned_data_directory() {
    let (sandbox, options) = (Sandbox::new(OUTBOX), format!("{TINY} {FLAT}"));
    let expected = sandbox.check_model(&options, 0);
    let cluster = start_cluster(&sandbox);
    let mut workers = start_workers(&sandbox, 2);
    let earlier_workers = wait_for_workers(&cluster, 2);
    let victim = start_worker(&sandbox, "victim", "127.0.0.1:0");
    let mut statuses = wait_for_workers(&cluster, 3);
    statuses.retain(|status| earlier_workers.iter().all(|it| it.node != status.node));
    sandbox.set_breakpoint("flat/exploring", 15);
    // If the clone joins after the survivors have taken the lost range, only a rebalancing gives it states.
    let run = cluster.submit_run(&format!("{options} --tuning rebalance_threshold=1000"));
    cluster.wait_for_hits(3);

    copy_directory(&sandbox, "worker-0", "clone");
    drop(victim);
    workers.push(start_worker(&sandbox, "clone", &statuses[0].address));
    cluster.kill_node(cluster.get_status().leader.node_id as usize);
    wait_for_workers(&cluster, 3);
    sandbox.remove_breakpoint();
    assert_same_result(&cluster.wait_for_result(run, 0), &expected);
}

#[test]
fn a_worker_that_is_terminated_in_a_run_is_drained() {
    let (sandbox, options) = (Sandbox::new(OUTBOX), format!("{TINY} {FLAT}"));
    let expected = sandbox.check_model(&options, 0);
    let cluster = start_cluster(&sandbox);
    let mut workers = start_workers(&sandbox, 3);
    wait_for_workers(&cluster, 3);
    sandbox.set_breakpoint("flat/exploring", 5);
    let run = cluster.submit_run(&options);
    cluster.wait_for_hits(3);
    terminate_worker(&workers[0]);
    wait_until(|| {
        let status = sandbox.run_command(&format!("cluster status {CLUSTER}"), 0);
        status.stdout.contains("leaving")
    });
    // The leader's request follows its status. Without it, the search would end before a drain.
    wait_until(|| (sandbox.read_file("worker-0.log")).contains("stopping at the next commit"));
    sandbox.set_breakpoint("flat/auditing", 0);
    assert!(workers[0].0.wait().unwrap().success());
    assert_contains(&sandbox.read_file("worker-0.log"), "left the cluster");
    sandbox.remove_breakpoint();
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 2);
    assert_eq!(cluster.list_evictions(), []);
}

#[test]
fn workers_leave_a_leader_that_is_paused() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    let _workers = start_workers(&sandbox, 2);
    wait_for_workers(&cluster, 2);
    cluster.signal_node(cluster.get_status().leader.node_id as usize, Signal::STOP);
    wait_for_workers(&cluster, 2);
    assert_eq!(cluster.run_command("check model.m", 0)["states"], 4);
}

#[test]
fn invalid_input_is_refused_with_its_cause() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    let token = sandbox.read_file("worker.token");
    let metadata = sandbox.get_path("worker.token").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let _worker = start_worker(&sandbox, "worker", "127.0.0.1:0");
    wait_for_workers(&cluster, 1);
    sandbox.write_file("truncated.token", &token[..token.len() - 60]);
    sandbox.run_command("cluster init shared --shared-credential", 0);
    for (command, expected) in [
        (
            &*format!("cluster token worker.token {CLUSTER}"),
            "already exists",
        ),
        (
            "cluster token shared.token --cluster shared",
            "ca-key.pem signs tokens",
        ),
        (
            &format_command("worker", "127.0.0.1:0"),
            "another process uses",
        ),
        (
            &format_command("cluster/node-0", "127.0.0.1:0"),
            "another process uses",
        ),
        (
            "worker --token-file truncated.token",
            "cannot use the token file",
        ),
        (
            "worker --token-file worker.token --advertise host",
            "not HOST:PORT",
        ),
        (
            "worker --token-file worker.token --node 3",
            "cannot be used with",
        ),
        ("worker --node 3", "--cluster"),
    ] {
        assert_contains(&sandbox.run_command(command, 2).stderr, expected);
    }
    assert_eq!(sandbox.read_file("worker.token"), token);
}

#[test]
fn a_worker_with_the_token_of_another_cluster_exits() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 0);
    let hosts = cluster.nodes.iter().map(|node| node.address.clone() + "\n");
    sandbox.write_file("hosts.txt", String::from_iter(hosts));
    sandbox.run_command("cluster init other --hosts hosts.txt", 0);
    sandbox.run_command("cluster token worker.token --cluster other", 0);
    let output = sandbox.run_command(&format_command("worker", "127.0.0.1:0"), 2);
    assert_contains(&output.stderr, "belongs to another cluster");
}

#[test]
fn a_worker_of_another_build_or_cluster_id_exits() {
    let sandbox = Sandbox::new(COUNTER);
    create_other_build(&sandbox);
    let _cluster = start_cluster(&sandbox);
    let arguments = format_command("worker", "127.0.0.1:0");
    let mut command = Command::new(sandbox.get_path("other-build"));
    command
        .args(arguments.split(' '))
        .current_dir(sandbox.get_path(""));
    let output = Output::from(command.output().unwrap());
    assert_eq!(output.exit_code, 2);
    assert_contains(&output.stderr, OTHER_BUILD_ID);
    assert_contains(&output.stderr, env!("FLEETCHECK_BUILD_ID"));

    let id = Token::load(&sandbox.get_path("worker.token"))
        .unwrap()
        .cluster_id;
    let text = sandbox.read_file("worker.token");
    sandbox.write_file("worker.token", text.replace(&id, "0000000000000000"));
    assert_contains(&sandbox.run_command(&arguments, 2).stderr, &id);
}

#[test]
fn a_token_opens_neither_the_client_service_nor_the_log() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    let token = Token::load(&sandbox.get_path("worker.token")).unwrap();
    let (network, _) = token.create_endpoints(env!("FLEETCHECK_BUILD_ID")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for service in [
        Service::Client,
        Service::Log,
        Service::Scheduler,
        Service::Exchange,
    ] {
        let result = runtime.block_on(network.connect(cluster.get_address(0), service));
        let is_expected = matches!(service, Service::Scheduler | Service::Exchange);
        assert_eq!(result.is_ok(), is_expected, "{service:?}");
    }
}

#[test]
fn a_revoked_token_is_dropped_from_its_run_and_stays_refused_after_a_restart() {
    let (sandbox, options) = (Sandbox::new(OUTBOX), format!("{TINY} {FLAT}"));
    let expected = sandbox.check_model(&options, 0);
    let mut cluster = start_cluster(&sandbox);
    let _kept_worker = start_worker(&sandbox, "kept", "127.0.0.1:0");
    let kept_address = wait_for_workers(&cluster, 1).remove(0).address;
    std::fs::remove_file(sandbox.get_path("worker.token")).unwrap();
    sandbox.run_command(&format!("cluster token worker.token {CLUSTER}"), 0);
    let mut revoked_worker = start_worker(&sandbox, "revoked", "127.0.0.1:0");
    wait_for_workers(&cluster, 2);
    sandbox.set_breakpoint("flat/exploring", 10);
    let run = cluster.submit_run(&options);
    cluster.wait_for_hits(2);

    let token = Token::load(&sandbox.get_path("worker.token")).unwrap();
    let number = u64::from_str_radix(&token.id.to_string(), 16).unwrap();
    let command = format!("cluster revoke-token {:016x} {CLUSTER}", number ^ 1);
    assert_contains(&sandbox.run_command(&command, 2).stderr, "is mistyped");
    for argument in ["worker.token", &token.id.to_string()] {
        sandbox.run_command(&format!("cluster revoke-token {argument} {CLUSTER}"), 0);
    }
    assert_eq!(revoked_worker.0.wait().unwrap().code(), Some(2));
    assert_contains(&sandbox.read_file("revoked.log"), "revoked");
    sandbox.remove_breakpoint();
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 1);

    // The other worker has learned the revocation from the leader.
    let (network, _) = token.create_endpoints(env!("FLEETCHECK_BUILD_ID")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until(|| {
        let connection =
            network.connect_to(Principal::TokenWorker, &kept_address, Service::Exchange);
        (runtime.block_on(connection)).is_err_and(|error| error.to_string().contains("revoked"))
    });

    restart_members(&mut cluster, || {});
    wait_for_workers(&cluster, 1);
    let output = sandbox.run_command(&format_command("revoked", "127.0.0.1:0"), 2);
    assert_contains(&output.stderr, "revoked");
}

/// All members return with old disks, so their log repeats run ids and terms.
#[test]
fn a_worker_with_a_run_of_a_lost_history_serves_the_run_that_gets_its_id() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    sandbox.write_file("counter.m", COUNTER);
    let mut cluster = start_cluster(&sandbox);
    let _worker = start_worker(&sandbox, "worker", "127.0.0.1:0");
    restart_members(&mut cluster, || {
        copy_directory(&sandbox, "cluster", "image")
    });
    let first_term = cluster.get_status().leader.term;
    while cluster.get_status().leader.term < first_term + 4 {
        restart_members(&mut cluster, || {});
    }
    let lost_run = cluster.submit_run("");
    wait_until(|| wait_for_workers(&cluster, 1)[0].metrics.owned_state_count > 0);

    restart_members(&mut cluster, || {
        copy_directory(&sandbox, "image", "cluster")
    });
    wait_for_workers(&cluster, 1);
    let result = cluster.run_command("check counter.m", 0);
    assert_eq!(
        (&result["run_id"], &result["states"]),
        (&lost_run.into(), &4.into())
    );
    assert_contains(&sandbox.read_file("worker.log"), "the log was rolled back");
}
