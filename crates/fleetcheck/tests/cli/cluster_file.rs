//! What the cluster file records, and what clients refuse because of it.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::process::Command;

use fleetcheck_cluster::config::{ClusterConfig, NodeConfig, Role, VoterPolicy};

use crate::local_cluster::TestCluster;
use crate::node_changes::copy_cluster_files;
use crate::relay::{Relay, copy_client_files};
use crate::replicated_log::wait_for_voters;
use crate::support::{COUNTER, Sandbox, assert_contains, wait_until};

fn append_node(config: &ClusterConfig, node: NodeConfig) {
    let nodes = [(config.nodes.len() as u64, node)].into();
    (config.record_change(&config.generation, &nodes, &[].into())).unwrap();
}

#[test]
fn clients_refuse_the_credential_of_a_removed_node() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 2);
    wait_for_voters(&mut cluster.create_client(), 5);
    copy_client_files(&sandbox, "other");
    sandbox.run_command("cluster remove 4 --cluster cluster", 0);
    // This client learns of the change from the leader.
    let load_generation = |name| {
        ClusterConfig::load(&sandbox.get_path(name))
            .unwrap()
            .generation
    };
    wait_until(|| {
        sandbox.run_command("runs --cluster other", 0);
        load_generation("other") == load_generation("cluster")
    });

    // The removed machine takes the address of a current node.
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

/// A file of version 1 has no `node_count`, so its prefix is the file of a smaller cluster.
#[test]
fn a_client_refuses_a_leader_that_lacks_some_of_its_nodes() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    copy_client_files(&sandbox, "whole");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let node = NodeConfig {
        role: Role::Worker,
        address: listener.local_addr().unwrap().to_string(),
    };
    let config = ClusterConfig::load(&sandbox.get_path("whole")).unwrap();
    append_node(&config, node);
    sandbox.run_command("submit model.m --timeout 2s --cluster whole", 3);
    assert_eq!(cluster.create_client().list_runs(9).unwrap(), []);
}

#[test]
fn an_update_keeps_the_comments_the_mode_and_a_link() {
    let sandbox = Sandbox::new("");
    let text = "# Staging\nversion = 1\ncluster_id = 'a'\nvoters = 'all'\ngeneration = [] # none\n\n\
        [[nodes]]\nrole = 'coordinator'\naddress = 'first:1' # rack 7\n";
    sandbox.write_file("target.toml", text);
    let (target, link) = (
        sandbox.get_path("target.toml"),
        sandbox.get_path("link.toml"),
    );
    fs::set_permissions(&target, Permissions::from_mode(0o664)).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let config = ClusterConfig::load(&link).unwrap();
    let node = NodeConfig {
        role: Role::Worker,
        address: "second:1".to_owned(),
    };
    append_node(&config, node);
    assert_eq!(ClusterConfig::load(&target).unwrap().nodes.len(), 2);
    assert_eq!(
        target.metadata().unwrap().permissions().mode() & 0o777,
        0o664
    );
    for expected in [
        "# Staging\nversion = 2",
        "# none",
        "# rack 7",
        "node_count = 2",
    ] {
        assert_contains(&sandbox.read_file("target.toml"), expected);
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
        ClusterConfig::create(&directory, vec![node], VoterPolicy::All, false)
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

/// Only root can act as two other users.
#[test]
fn a_group_member_adds_a_node_and_the_file_keeps_its_owner() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let (owner_id, member_id, group_id) = (61001, 61002, 61000);
    let sandbox = Sandbox::new(COUNTER);
    let _cluster = TestCluster::start(&sandbox, 1);
    copy_cluster_files(&sandbox, "shared");
    let directory = sandbox.get_path("shared");
    // The build directory may be closed to other users. A copy by this process could fail to execute
    // with ETXTBSY, because the children of concurrent tests inherit its descriptor.
    let copy_status = Command::new("cp")
        .arg(env!("CARGO_BIN_EXE_fleetcheck"))
        .arg(&directory)
        .status();
    assert!(copy_status.unwrap().success());
    fs::set_permissions(sandbox.get_path(""), Permissions::from_mode(0o755)).unwrap();
    let is_searchable = |path: &std::path::Path| path.metadata().unwrap().mode() & 0o001 != 0;
    if !directory.ancestors().skip(1).all(is_searchable) {
        return;
    }
    let files = directory
        .read_dir()
        .unwrap()
        .map(|file| file.unwrap().path());
    for path in files.chain([directory.clone()]) {
        chown(&path, Some(owner_id), Some(group_id)).unwrap();
        fs::set_permissions(path, Permissions::from_mode(0o770)).unwrap();
    }
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments = format!(
        "cluster add {} --cluster . --timeout 5m",
        listener.local_addr().unwrap()
    );
    let mut command = Command::new(directory.join("fleetcheck"));
    command.args(arguments.split(' ')).current_dir(&directory);
    let output = command.uid(member_id).gid(group_id).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let config = ClusterConfig::load(&directory).unwrap();
    assert_eq!(
        (config.nodes.len(), config.path.metadata().unwrap().uid()),
        (5, owner_id)
    );
}

#[test]
fn a_reader_waits_for_a_writer_that_overwrites_the_file_in_place() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init cluster --workers 2", 0);
    let (directory, text) = (
        sandbox.get_path("cluster"),
        sandbox.read_file("cluster/cluster.toml"),
    );
    let lock = std::fs::File::open(&directory).unwrap();
    lock.lock().unwrap();
    sandbox.write_file("cluster/cluster.toml", &text[..text.len() / 2]);
    let reader = std::thread::spawn(move || ClusterConfig::load(&directory));
    // A reader that starts later only makes the test weaker.
    std::thread::sleep(std::time::Duration::from_millis(200));
    sandbox.write_file("cluster/cluster.toml", text);
    drop(lock);
    assert_eq!(reader.join().unwrap().unwrap().nodes.len(), 5);
}
