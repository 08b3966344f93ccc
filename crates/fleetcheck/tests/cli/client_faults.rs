//! Clients on slow or failing links, and across changes of the leader and of addresses.

use std::time::Duration;

use fleetcheck_cluster::log::Submission;
use fleetcheck_job::{RunSpec, WalkOptions};

use crate::delayed_requests::{start_cluster, start_relay};
use crate::local_cluster::TestCluster;
use crate::relay::Link;
use crate::support::{COUNTER, LONG_RUNNING, Sandbox, wait_until};

/// The first outage loses only the response to the submission, and the second all later responses.
#[test]
fn a_deadline_cancels_its_run_after_an_outage() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    let cluster = start_cluster(&sandbox);
    let relay = start_relay(&sandbox, &cluster);
    let lose_responses = |lost_pattern| {
        relay.set_link(Link {
            lost_pattern,
            ..Link::default()
        })
    };
    for first_pattern in [Some(&b"MULTIPLIER"[..]), None] {
        lose_responses(first_pattern);
        std::thread::scope(|scope| {
            let check = scope
                .spawn(|| sandbox.run_command("check model.m --deadline 2s --cluster relayed", 3));
            wait_until(|| check.is_finished() || !cluster.get_status().queue.is_empty());
            lose_responses(Some(b""));
            // The outage lasts until 2 s after the deadline.
            std::thread::sleep(Duration::from_secs(4));
            lose_responses(None);
        });
        assert_eq!(cluster.get_status().queue, []);
    }
}

#[test]
fn a_response_that_is_still_arriving_outlasts_the_timeout() {
    let sandbox = Sandbox::new(format!("{COUNTER}-- {}", "x".repeat(2 << 20)));
    let cluster = start_cluster(&sandbox);
    cluster.run_command("check model.m", 0);
    let relay = start_relay(&sandbox, &cluster);
    relay.set_link(Link {
        chunk_delay: Duration::from_millis(60),
        ..Link::default()
    });
    sandbox.run_command("status 1 --timeout 5s --cluster relayed", 0);
}

#[test]
fn a_client_finds_the_nodes_that_have_moved_since_it_started() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = start_cluster(&sandbox);
    let mut client = cluster.create_client();
    (0..2).for_each(|node| cluster.kill_node(node));
    let text = sandbox.read_file("cluster/cluster.toml");
    sandbox.write_file("cluster/cluster.toml", text.replace(".1:", ".9:"));
    (0..2).for_each(|node| cluster.restart_node(node));
    assert!(client.get_status().unwrap().leader.address.contains(".9:"));
}

#[test]
fn a_simulation_that_is_cancelled_during_a_failover_keeps_its_walks() {
    let sandbox = Sandbox::new("");
    let cluster = TestCluster::start(&sandbox, 3);
    let mut client = cluster.create_client();
    let mut spec = RunSpec::new("model.m", COUNTER).create_simulation(WalkOptions::default());
    spec.options.full_width = true;
    let mut submission = Submission::new(spec);
    submission.options.min_workers = 3;
    let handle = client.submit_run(&submission).unwrap();
    wait_until(|| {
        let result = client
            .wait_for_run(handle, Duration::ZERO)
            .unwrap()
            .get_result();
        result.unwrap().simulation.is_some_and(|it| it.walks > 0)
    });
    cluster.kill_node(cluster.get_status().leader.node_id as usize);
    cluster.kill_node(cluster.workers[0]);
    let result = client.cancel_run(handle).unwrap().get_result().unwrap();
    assert!(result.saved && result.simulation.unwrap().walks > 0);
}

#[test]
fn a_distant_client_finds_the_leader() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = start_cluster(&sandbox);
    cluster.get_status();
    let relay = start_relay(&sandbox, &cluster);
    relay.set_link(Link {
        handshake_delay: Duration::from_secs(4),
        ..Link::default()
    });
    sandbox.run_command("submit model.m --cluster relayed --timeout 5m", 0);
}
