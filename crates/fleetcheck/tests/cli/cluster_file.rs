//! What the cluster file records, and what clients refuse because of it.

use fleetcheck_cluster::config::{ClusterConfig, NodeConfig, Role};

use crate::local_cluster::TestCluster;
use crate::node_changes::revoke_credential;
use crate::relay::{Relay, copy_client_files};
use crate::support::{COUNTER, Sandbox, assert_contains, wait_until};

#[test]
fn clients_refuse_a_revoked_credential() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 2);
    copy_client_files(&sandbox, "other");
    revoke_credential(&sandbox, "cluster", "node-4");
    // An earlier release has removed the node from this file.
    let header = "version = 2\nvoters = 'all'\ngeneration = []\nremoved_nodes = [4]";
    sandbox.write_file(
        "other/cluster.toml",
        sandbox
            .read_file("other/cluster.toml")
            .replace("version = 3", header),
    );

    // The revoked machine takes the address of a current node.
    (0..4).for_each(|node| cluster.kill_node(node));
    let relay = Relay::start(&sandbox, cluster.get_address(0), 4, cluster.get_address(1));
    let control = Relay::start(&sandbox, cluster.get_address(1), 1, cluster.get_address(2));
    let _target = Relay::start(&sandbox, cluster.get_address(2), 2, cluster.get_address(3));
    for directory in ["cluster", "other"] {
        let previous_count = control.count_requests();
        wait_until(|| {
            sandbox.run_command(
                &format!("submit model.m --timeout 1s --cluster {directory}"),
                3,
            );
            control.count_requests() > previous_count
        });
    }
    assert_eq!(relay.count_requests(), 0);
}

#[test]
fn every_truncated_file_is_refused() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.run_command("cluster init cluster", 0);
    let text = sandbox.read_file("cluster/cluster.toml");
    for length in 0..text.trim_end().len() {
        sandbox.write_file("truncated.toml", &text[..length]);
        let config = ClusterConfig::load(&sandbox.get_path("truncated.toml"));
        assert!(config.is_err(), "{length}");
    }
}

#[test]
fn a_file_that_would_change_the_members_or_revoke_nothing_is_refused() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init cluster", 0);
    let text = sandbox.read_file("cluster/cluster.toml");
    for (replacement, cause) in [
        ("removed_nodes = [3]", "the members never change"),
        ("voters = 'coordinators'", "all vote"),
        (
            "revoked_credentials = ['node3']",
            "\"node3\" is not node-INDEX",
        ),
        (
            "revoked_credentials = ['node-03']",
            "\"node-03\" is not node-INDEX",
        ),
    ] {
        sandbox.write_file(
            "cluster/cluster.toml",
            text.replace("revoked_credentials = []", replacement),
        );
        assert_contains(
            &sandbox.run_command("runs --cluster cluster", 2).stderr,
            cause,
        );
    }
}

#[test]
fn only_one_of_several_concurrent_creations_succeeds() {
    let sandbox = Sandbox::new("");
    let directory = sandbox.get_path("cluster");
    let barrier = std::sync::Barrier::new(8);
    let create_cluster = || {
        let node = NodeConfig {
            role: Role::Coordinator,
            address: "first:1".to_owned(),
        };
        barrier.wait();
        ClusterConfig::create(&directory, vec![node], false)
    };
    let created = std::thread::scope(|scope| {
        let threads = [(); 8].map(|()| scope.spawn(create_cluster));
        Vec::from_iter(
            threads
                .into_iter()
                .flat_map(|thread| thread.join().unwrap()),
        )
    });
    assert_eq!(created, [ClusterConfig::load(&directory).unwrap()]);
}

#[test]
fn a_token_worker_refuses_an_ipv4_address_for_a_cluster_on_ipv6() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("hosts.txt", "[::1]:7400\n");
    sandbox.run_command("cluster init cluster --hosts hosts.txt --coordinators 1", 0);
    sandbox.run_command("cluster token worker.token --cluster cluster", 0);
    let command = "worker --token-file worker.token --data-dir worker --listen 0.0.0.0:0";
    assert_contains(&sandbox.run_command(command, 2).stderr, "only IPv6");
}
