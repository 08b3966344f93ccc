//! The replicated log on real processes that are killed, stopped, wiped and rolled back.

use std::time::Duration;

use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::log::{Run, RunHandle, RunPhase, Submission};
use fleetcheck_job::RunSpec;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use crate::local_cluster::{CLUSTER, TestCluster, assert_same_result};
use crate::relay::{Direction, MtuProxy};
use crate::support::{COUNTER, ChildGuard, OUTBOX, Sandbox, assert_contains, wait_until};

fn create_submission() -> Submission {
    Submission::new(RunSpec::new("model.m", COUNTER))
}

/// Creates a run that waits for more workers than any test has.
fn create_waiting_submission() -> Submission {
    let mut submission = create_submission();
    submission.options.min_workers = 100;
    submission
}

fn wait_for_end(client: &mut Client, handle: RunHandle) -> Run {
    let mut run = None;
    wait_until(|| {
        let status = client.wait_for_run(handle, Duration::from_secs(1)).unwrap();
        run.insert(status.run).outcome.is_some()
    });
    run.unwrap()
}

/// Saves a verified run, and returns it.
pub fn save_run(client: &mut Client) -> Run {
    let handle = client.submit_run(&create_submission()).unwrap();
    let run = wait_for_end(client, handle);
    assert_eq!(run.get_phase(), RunPhase::Verified);
    run
}

/// Asserts that the log holds exactly `expected`, and that no key creates a second run.
#[track_caller]
pub fn assert_history(client: &mut Client, expected: &[Run]) {
    for run in expected {
        assert_eq!(
            &client
                .wait_for_run(run.get_handle(), Duration::ZERO)
                .unwrap()
                .run,
            run
        );
        assert_eq!(
            client.submit_run(&run.submission).unwrap(),
            run.get_handle()
        );
    }
    assert_eq!(client.list_runs(usize::MAX).unwrap().len(), expected.len());
}

pub fn wait_for_voters(client: &mut Client, expected_count: usize) {
    wait_until(|| {
        let members = client.get_status().unwrap().members;
        members.len() == expected_count && members.iter().all(|member| member.is_current())
    });
}

/// Copies the log of `node` while its process is stopped.
pub fn copy_log(cluster: &TestCluster, node: usize) -> Vec<u8> {
    cluster.signal_node(node, Signal::STOP);
    let content = std::fs::read(cluster.get_log_path(node)).unwrap();
    cluster.signal_node(node, Signal::CONT);
    content
}

#[test]
fn a_run_survives_the_loss_of_every_coordinator() {
    // A closure may end before level 10.
    for (order, min_level) in [("closure", 2), ("levels", 10)] {
        check_loss_of_every_coordinator(order, min_level);
    }
}

fn check_loss_of_every_coordinator(order: &str, min_level: u32) {
    let sandbox = Sandbox::new(OUTBOX);
    let options = &format!("--const UPDATE_COUNT=1 --symmetry off --search {order}");
    let expected = sandbox.check_model(options, 0);
    let mut cluster = TestCluster::start(&sandbox, 6);
    sandbox.set_breakpoint("exploring", min_level);
    let run = cluster.submit_run(options);
    cluster.wait_for_hits(6);
    // The workers withhold their reports, so the run stays unfinished until they are released.
    assert_eq!(cluster.run_command("runs", 0)[0]["phase"], "running");
    (0..3).for_each(|node| cluster.kill_node(node));
    sandbox.remove_breakpoint();
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    assert!(cluster.get_status().leader.node_id >= 3);

    std::fs::remove_file(cluster.get_log_path(1)).unwrap();
    cluster.restart_node(1);
    wait_until(|| cluster.get_status().leader.node_id == 1);
    assert_eq!(cluster.wait_for_result(run, 0), result);
}

#[test]
fn a_worker_hands_over_although_the_queue_is_never_empty() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 6);
    let mut client = cluster.create_client();
    (0..3).for_each(|node| cluster.kill_node(node));
    let mut active_run = client.submit_run(&create_waiting_submission()).unwrap();
    cluster.restart_node(1);
    wait_until(|| {
        let next_run = client.submit_run(&create_waiting_submission()).unwrap();
        client
            .cancel_run(std::mem::replace(&mut active_run, next_run))
            .unwrap();
        client.get_status().unwrap().leader.node_id == 1
    });
}

#[test]
fn results_survive_a_crash_of_every_node_with_a_third_of_the_disks_lost() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 3);
    let mut client = cluster.create_client();
    let mut history = vec![save_run(&mut client)];
    let old_log = copy_log(&cluster, 0);
    history.push(save_run(&mut client));

    (0..6).for_each(|node| cluster.kill_node(node));
    std::fs::write(cluster.get_log_path(0), old_log).unwrap();
    std::fs::remove_file(cluster.get_log_path(1)).unwrap();
    (0..6).for_each(|node| cluster.restart_node(node));
    assert_history(&mut client, &history);
    wait_for_voters(&mut client, 6);
    assert_eq!(save_run(&mut client).id, 3);
}

#[test]
fn results_survive_a_crash_of_every_node_after_which_no_coordinator_returns() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 6);
    let mut client = cluster.create_client();
    let run = save_run(&mut client);
    (0..9).for_each(|node| cluster.kill_node(node));
    (3..9).for_each(|node| cluster.restart_node(node));
    assert_history(&mut client, &[run]);
    assert_eq!(save_run(&mut client).id, 2);
}

#[test]
fn a_rolled_back_member_does_not_complete_a_majority_that_lacks_a_result() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 2);
    let mut client = cluster.create_client();
    let old_log = copy_log(&cluster, 0);
    [1, 4].into_iter().for_each(|node| cluster.kill_node(node));
    let run = save_run(&mut client);

    [2, 3]
        .into_iter()
        .for_each(|node| cluster.signal_node(node, Signal::STOP));
    cluster.kill_node(0);
    std::fs::write(cluster.get_log_path(0), old_log).unwrap();
    [0, 1, 4]
        .into_iter()
        .for_each(|node| cluster.restart_node(node));
    let output = sandbox.run_command(&format!("status 1 {CLUSTER} --timeout 6s"), 3);
    assert_contains(&output.stderr, "no leader with a quorum");

    [2, 3]
        .into_iter()
        .for_each(|node| cluster.signal_node(node, Signal::CONT));
    assert_history(&mut client, &[run]);
}

#[test]
fn an_isolated_leader_answers_nothing_that_the_log_lacks() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let leader = cluster.get_status().leader.node_id as usize;
    let followers = || (0..4).filter(|&node| node != leader);
    followers().for_each(|node| cluster.signal_node(node, Signal::STOP));
    let submit = format!("submit model.m --key nightly {CLUSTER}");
    for command in [
        &submit,
        &format!("runs {CLUSTER}"),
        &format!("status 1 {CLUSTER}"),
    ] {
        let output = sandbox.run_command(&format!("{command} --timeout 1s"), 3);
        assert_eq!(output.stdout, "");
    }

    followers().for_each(|node| cluster.signal_node(node, Signal::CONT));
    let handle = sandbox.run_command(&submit, 0).stdout;
    assert!(handle.starts_with("1-"), "{handle}");
    assert_eq!(sandbox.run_command(&submit, 0).stdout, handle);
    assert_eq!(
        cluster.run_command(&format!("wait {handle}"), 0)["run_id"],
        1
    );
    assert_eq!(cluster.wait_for_result(1, 0)["saved"], true);
    assert_eq!(cluster.run_command("runs", 0).as_array().unwrap().len(), 1);
}

/// After this many runs the log is compacted, so each wiped node is restored from a snapshot.
#[test]
fn results_outlive_the_log_and_every_original_disk() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let mut client = cluster.create_client();
    let history: Vec<Run> = (0..70).map(|_| save_run(&mut client)).collect();
    for node in (0..4).rev() {
        cluster.kill_node(node);
        wait_until(|| !client.get_status().unwrap().members[node].is_up);
        std::fs::remove_dir_all(&cluster.nodes[node].data_dir).unwrap();
        cluster.restart_node(node);
        wait_for_voters(&mut client, 4);
    }
    assert_history(&mut client, &history);
}

/// From 48 nodes on, the leader reaches its followers through relays.
#[test]
fn a_relayed_cluster_survives_a_stopped_third() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 48);
    let mut client = cluster.create_client();
    let mut history = vec![save_run(&mut client)];
    let victims = || (0..8).chain(24..32).chain([48]);
    victims().for_each(|node| cluster.signal_node(node, Signal::STOP));
    history.push(save_run(&mut client));
    victims().for_each(|node| cluster.signal_node(node, Signal::CONT));
    wait_for_voters(&mut client, 51);
    assert_history(&mut client, &history);
}

/// Set `FLEETCHECK_SEED` for another sequence of faults.
#[test]
fn random_faults_within_a_third_lose_no_saved_run() {
    let seed = std::env::var("FLEETCHECK_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 4);
    let mut client = cluster.create_client();
    let old_logs: Vec<_> = (0..7).map(|node| copy_log(&cluster, node)).collect();
    let mut history = Vec::new();
    for _ in 0..4 {
        let leader = client.get_status().unwrap().leader.node_id as usize;
        let follower = (0..7).filter(|&node| node != leader).choose(&mut random);
        let handle = client.submit_run(&create_submission()).unwrap();
        let mut stopped = Vec::new();
        for node in [leader, follower.unwrap()] {
            let fault = random.random_range(0..4);
            if fault == 0 {
                cluster.signal_node(node, Signal::STOP);
                stopped.push(node);
                continue;
            }
            cluster.kill_node(node);
            match fault {
                1 => std::fs::remove_file(cluster.get_log_path(node)).unwrap(),
                2 => std::fs::write(cluster.get_log_path(node), &old_logs[node]).unwrap(),
                _ => {}
            }
            cluster.restart_node(node);
        }
        history.push(wait_for_end(&mut client, handle));
        history.push(save_run(&mut client));
        stopped
            .iter()
            .for_each(|&node| cluster.signal_node(node, Signal::CONT));
        wait_for_voters(&mut client, 7);
        assert_history(&mut client, &history);
    }
    assert!(
        history
            .iter()
            .all(|run| run.get_phase() == RunPhase::Verified)
    );
}

#[test]
fn nodes_that_cannot_write_to_stderr_finish_a_run() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    (0..4).for_each(|node| cluster.kill_node(node));
    for node in 0..4 {
        let path = cluster.nodes[node].data_dir.join("node.log");
        std::fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("/dev/full", path).unwrap();
        cluster.restart_node(node);
    }
    cluster.run_command("check model.m --deadline 2m", 0);
}

/// The cluster has no worker, so no missing session shows that the leader accepts no connection.
#[test]
fn a_leader_that_clients_cannot_reach_hands_over() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.run_command("cluster init cluster --workers 1", 0);
    let text = sandbox
        .read_file("cluster/cluster.toml")
        .replace("node_count = 4", "node_count = 3");
    sandbox.write_file(
        "cluster/cluster.toml",
        &text[..text.rfind("[[nodes]]").unwrap()],
    );
    let mut cluster = TestCluster::start_with_options(&sandbox, "");
    // A worker that remained would report the leader too.
    sandbox.run_command(&format!("cluster token worker.token {CLUSTER}"), 0);
    let arguments =
        "worker --token-file worker.token --listen 127.0.0.1:0 --data-dir worker --threads 1";
    let worker = ChildGuard(sandbox.create_command(arguments).spawn().unwrap());
    let run = save_run(&mut cluster.create_client());
    drop(worker);
    (0..3).for_each(|node| cluster.kill_node(node));
    // Node 0 campaigns first, and listens on a host that the cluster file lacks.
    let address = cluster.get_address(0).replace(".1:", ".9:");
    let options = format!("{CLUSTER} --listen {address}");
    cluster.restart_node_with_options(0, &options);
    (1..3).for_each(|node| cluster.restart_node(node));
    assert_history(&mut cluster.create_client(), &[run]);
}

/// The first `faulty_count` nodes have the fault. The cluster is idle, so only the client sends or receives
/// a large message.
fn check_leader_with_wrong_mtu(
    direction: Direction,
    faulty_count: usize,
    use_cluster: impl FnOnce(&TestCluster),
) {
    let sandbox = Sandbox::new(format!("-- {}\n{COUNTER}", "comment ".repeat(1000)));
    // Two faulty nodes must be at most a third.
    let worker_count = if faulty_count == 2 { 3 } else { 1 };
    let mut cluster = TestCluster::start(&sandbox, worker_count);
    cluster.run_command("check model.m", 0);
    let node_count = cluster.nodes.len();
    (0..node_count).for_each(|node| cluster.kill_node(node));
    // Node 0 campaigns first.
    let proxies = Vec::from_iter((0..faulty_count).map(|node| {
        let address = cluster.get_address(node).replace(".1:", ".9:");
        cluster.restart_node_with_options(node, &format!("{CLUSTER} --listen {address}"));
        MtuProxy::start(cluster.get_address(node), &address)
    }));
    (faulty_count..node_count).for_each(|node| cluster.restart_node(node));
    wait_for_voters(&mut cluster.create_client(), node_count);
    wait_until(|| cluster.get_status().live.workers.len() == worker_count);
    (proxies.iter()).for_each(|proxy| proxy.drop_large_records(direction));
    use_cluster(&cluster);
}

#[test]
fn a_leader_that_receives_no_large_request_hands_over() {
    check_leader_with_wrong_mtu(Direction::ToNode, 1, |cluster| {
        cluster.run_command("submit model.m --timeout 90s", 0);
    });
}

#[test]
fn a_leader_whose_large_responses_are_lost_hands_over() {
    check_leader_with_wrong_mtu(Direction::FromNode, 1, |cluster| {
        cluster.run_command("status 1 --timeout 90s", 0);
    });
}

/// `check` repeats its requests in this way.
#[test]
fn requests_with_short_timeouts_replace_a_leader_that_receives_no_large_request() {
    check_leader_with_wrong_mtu(Direction::ToNode, 1, |cluster| {
        let mut client = cluster.create_client();
        client.set_timeout(Duration::from_secs(2));
        let submission = Submission::new(RunSpec::new("model.m", " ".repeat(8000) + COUNTER));
        let is_accepted = (0..45).any(|_| client.submit_run(&submission).is_ok());
        assert!(is_accepted, "the leader has not handed over");
    });
}

#[test]
fn a_leader_does_not_hand_over_to_a_node_that_receives_no_large_request() {
    check_leader_with_wrong_mtu(Direction::ToNode, 2, |cluster| {
        cluster.run_command("submit model.m --timeout 90s", 0);
    });
}

/// Every node has the fault, so it looks like one of the client's own link.
#[test]
fn a_client_that_sends_no_large_packets_still_completes_small_requests_after_a_timeout() {
    check_leader_with_wrong_mtu(Direction::ToNode, 4, |cluster| {
        let mut client = cluster.create_client();
        client.get_status().unwrap();
        client.set_timeout(Duration::from_secs(2));
        let submission = Submission::new(RunSpec::new("model.m", " ".repeat(8000) + COUNTER));
        assert!(client.submit_run(&submission).is_err());
        client.set_timeout(Duration::from_secs(40));
        assert_eq!(client.list_runs(9).unwrap().len(), 1);
    });
}
