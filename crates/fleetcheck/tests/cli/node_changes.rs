//! Machines that are replaced under their index, and machine images that return.

use std::fs;
use std::ops::Range;

use rustix::process::Signal;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::replicated_log::{assert_history, copy_log, save_run, wait_for_voters};
use crate::support::{COUNTER, Sandbox, assert_contains, wait_until};

/// A third of the nodes, with every coordinator.
const FAULTY_NODES: Range<usize> = 0..4;
const OTHER_NODES: Range<usize> = 4..12;

pub fn copy_cluster_files(sandbox: &Sandbox, directory: &str) {
    std::fs::create_dir(sandbox.get_path(directory)).unwrap();
    let entries = sandbox.get_path("cluster").read_dir().unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    for name in names.filter(|name| name == "cluster.toml" || name.ends_with(".pem")) {
        let content = sandbox.read_file(&format!("cluster/{name}"));
        sandbox.write_file(&format!("{directory}/{name}"), content);
    }
}

pub fn wait_for_log_line(sandbox: &Sandbox, node: usize, text: &str) {
    wait_until(|| (sandbox.read_file(&format!("cluster/node-{node}/node.log"))).contains(text));
}

pub fn revoke_credential(sandbox: &Sandbox, directory: &str, id: &str) {
    let path = format!("{directory}/cluster.toml");
    let text = sandbox.read_file(&path);
    sandbox.write_file(
        &path,
        text.replace(
            "revoked_credentials = [",
            &format!("revoked_credentials = ['{id}',"),
        ),
    );
}

/// Issues a new credential for `holder` in `cluster`, and returns the fingerprint of the previous one.
pub fn replace_credential(sandbox: &Sandbox, holder: &str) -> String {
    let output = sandbox.run_command(&format!("cluster credential {holder} {CLUSTER}"), 0);
    output.stdout.split('"').nth(1).unwrap().to_owned()
}

/// The faulty nodes return with their old logs or wiped, while they reach no other node.
fn check_isolated_third(has_old_logs: bool) {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 9);
    let mut client = cluster.create_client();
    let mut history = vec![save_run(&mut client)];
    let old_logs = Vec::from_iter(FAULTY_NODES.map(|node| copy_log(&cluster, node)));
    history.push(save_run(&mut client));
    OTHER_NODES.for_each(|node| cluster.signal_node(node, Signal::STOP));
    FAULTY_NODES.for_each(|node| cluster.kill_node(node));
    for node in FAULTY_NODES {
        match has_old_logs {
            true => fs::write(cluster.get_log_path(node), &old_logs[node]).unwrap(),
            false => fs::remove_file(cluster.get_log_path(node)).unwrap(),
        }
        cluster.restart_node(node);
    }
    // Even a stray copy of the bootstrap file creates no second log.
    sandbox.write_file("cluster/bootstrap", "");
    let output = sandbox.run_command(&format!("submit model.m {CLUSTER} --timeout 8s"), 3);
    assert_contains(&output.stderr, "no leader with a quorum");

    OTHER_NODES.for_each(|node| cluster.signal_node(node, Signal::CONT));
    assert_history(&mut client, &history);
    wait_for_voters(&mut client, 12);
    wait_until(|| client.get_status().unwrap().leader.node_id < 3);
    assert_history(&mut client, &history);
}

#[test]
fn an_isolated_third_of_machine_images_elects_no_leader() {
    check_isolated_third(true);
}

#[test]
fn an_isolated_third_of_wiped_nodes_forms_no_second_cluster() {
    check_isolated_third(false);
}

/// The old machine keeps running, and the client has started before the change.
#[test]
fn a_machine_with_another_address_and_credential_replaces_the_leader() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let mut client = cluster.create_client();
    let run = save_run(&mut client);
    let node = cluster.get_status().leader.node_id as usize;
    revoke_credential(
        &sandbox,
        "cluster",
        &replace_credential(&sandbox, &node.to_string()),
    );
    wait_for_log_line(
        &sandbox,
        node,
        "it has revoked the credential of this process",
    );

    // The port is in use only on its own host, whose last octet is 1.
    let address = cluster.get_address(node).replace(".1:", ".9:");
    let text = sandbox
        .read_file("cluster/cluster.toml")
        .replace(cluster.get_address(node), &address);
    sandbox.write_file("cluster/cluster.toml", &text);
    cluster.nodes[node].address = address;
    cluster.nodes[node].data_dir = sandbox.get_path("new-machine");
    cluster.restart_node(node);
    let others = Vec::from_iter((0..4).filter(|&other| other != node));
    for &other in &others {
        cluster.kill_node(other);
        cluster.restart_node(other);
    }
    wait_for_voters(&mut client, 4);
    cluster.kill_node(others[0]);
    assert_history(&mut client, &[run]);
    assert_eq!(sandbox.read_file("cluster/cluster.toml"), text);
}

#[test]
fn a_node_whose_file_lists_other_members_is_refused() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 2);
    copy_cluster_files(&sandbox, "shrunk");
    let text = sandbox
        .read_file("cluster/cluster.toml")
        .replace("node_count = 5", "node_count = 4");
    sandbox.write_file(
        "shrunk/cluster.toml",
        &text[..text.rfind("[[nodes]]").unwrap()],
    );
    cluster.kill_node(3);
    let output = sandbox.run_command(
        "worker --node 3 --data-dir cluster/node-3 --cluster shrunk",
        2,
    );
    assert_contains(
        &output.stderr,
        "is the log of 5 nodes, but the cluster file has 4",
    );
    fs::remove_file(cluster.get_log_path(3)).unwrap();
    cluster.restart_node_with_options(3, "--cluster shrunk");
    wait_for_log_line(
        &sandbox,
        3,
        "its cluster file has 5 nodes, but this one has 4",
    );
    wait_until(|| !cluster.get_status().members[3].is_up);

    cluster.kill_node(3);
    cluster.restart_node(3);
    wait_for_voters(&mut cluster.create_client(), 5);
}

#[test]
fn a_client_refuses_a_leader_that_lacks_some_of_its_nodes() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    copy_cluster_files(&sandbox, "whole");
    let address = cluster.get_address(0).replace(".1:", ".9:");
    let text = sandbox
        .read_file("cluster/cluster.toml")
        .replace("node_count = 4", "node_count = 5");
    sandbox.write_file(
        "whole/cluster.toml",
        format!("{text}[[nodes]]\nrole = 'worker'\naddress = '{address}'\n"),
    );
    sandbox.run_command("submit model.m --timeout 2s --cluster whole", 3);
    assert_eq!(cluster.create_client().list_runs(9).unwrap(), []);
}
