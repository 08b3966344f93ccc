//! Authentication, and input that must close only its own connection.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::{ClusterConfig, NodeConfig, Role};
use fleetcheck_cluster::net::{BuildCheck, Network, Principal, Service, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::local_cluster::TestCluster;
use crate::replicated_log::wait_for_voters;
use crate::support::{COUNTER, Sandbox, assert_contains, wait_until};

/// A valid frame of the log service: a poll of node 0 with a timeout of one second.
const POLL_FRAME: [u8; 19] = [0, 0, 0, 15, 0, 0, 0, 0, 0, 5, 0, 1, 0, 0, 0, 0, 1, 0, 0];

fn load_network(sandbox: &Sandbox, principal: Principal) -> Network {
    let mut network = Network::load(&sandbox.get_path("cluster"), principal).unwrap();
    network.builds = Arc::new(BuildCheck::new(env!("FLEETCHECK_BUILD_ID")));
    network
}

/// Sends `POLL_FRAME` on `stream`, and reads the whole answer.
async fn exchange_poll(stream: &mut Stream) -> std::io::Result<()> {
    stream.write_all(&POLL_FRAME).await?;
    stream.flush().await?;
    let mut answer = vec![0; stream.read_u32().await? as usize];
    assert!(stream.read_exact(&mut answer).await? > 0);
    Ok(())
}

/// Sends `bytes`, and asserts that the node closes the connection without an answer.
async fn assert_closed(mut stream: Stream, bytes: &[u8]) {
    _ = stream.write_all(bytes).await;
    _ = stream.flush().await;
    let mut answer = Vec::new();
    _ = stream.read_to_end(&mut answer).await;
    assert_eq!(answer, b"");
}

#[test]
fn the_credential_of_another_cluster_is_refused() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    sandbox.run_command("cluster init other", 0);
    sandbox.write_file(
        "other/cluster.toml",
        sandbox.read_file("cluster/cluster.toml"),
    );
    let submit = "submit model.m --cluster other/cluster.toml --timeout 2s";
    assert_contains(&sandbox.run_command(submit, 3).stderr, "no leader");
    // Now the client trusts the nodes, but they do not trust it.
    sandbox.write_file("other/ca.pem", sandbox.read_file("cluster/ca.pem"));
    assert_contains(&sandbox.run_command(submit, 3).stderr, "no leader");
    assert_eq!(cluster.run_command("runs", 0), serde_json::json!([]));

    sandbox.write_file("other/client.pem", sandbox.read_file("cluster/client.pem"));
    sandbox.run_command("submit model.m --cluster other/cluster.toml", 0);
}

#[tokio::test]
async fn invalid_frames_close_only_their_connection() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let load = |principal| load_network(&sandbox, principal);
    let (node_network, client_network) = (load(Principal::SingleNode(0)), load(Principal::Client));
    let oversized: &[u8] = &[0xff; 4];
    let malformed: &[u8] = &[0, 0, 0, 3, 0xff, 0xff, 0xff];
    let leader = cluster.get_status().leader.address;
    let [coordinator, worker] = [0, 3].map(|node| &cluster.nodes[node].address);
    for (address, service) in [
        (&leader, Service::Client),
        (&leader, Service::Log),
        (&leader, Service::Scheduler),
        (worker, Service::Exchange),
    ] {
        for bytes in [oversized, malformed] {
            assert_closed(node_network.connect(address, service).await.unwrap(), bytes).await;
        }
    }

    // The log answers a valid frame only for the node credential.
    let connect = async |network: &Network| network.connect(coordinator, Service::Log).await;
    assert!(connect(&client_network).await.is_err());
    let mut stream = connect(&node_network).await.unwrap();
    exchange_poll(&mut stream).await.unwrap();

    let run = cluster.submit_run("");
    assert_eq!(cluster.wait_for_result(run, 0)["states"], 4);
    wait_until(|| {
        cluster
            .get_status()
            .members
            .iter()
            .all(|member| member.is_up)
    });
}

#[test]
fn removing_a_node_revokes_its_own_credential() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let added_node = cluster.add_node(Role::Worker, "cluster");
    cluster.restart_node(added_node);
    wait_for_voters(&mut cluster.create_client(), 5);
    let config = ClusterConfig::load(&sandbox.get_path("cluster")).unwrap();
    let is_accepted = |node| {
        let mut client = Client::with_principal(&config, Principal::SingleNode(node)).unwrap();
        client.set_timeout(Duration::from_secs(if node == 3 { 2 } else { 300 }));
        client.get_status().is_ok()
    };
    wait_until(|| is_accepted(3));
    sandbox.run_command("cluster remove 3 --cluster cluster", 0);
    assert!(!is_accepted(3) && is_accepted(4));
    assert_eq!(cluster.run_command("check model.m", 0)["states"], 4);
}

#[test]
fn removing_a_node_closes_its_open_connections() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 2);
    wait_for_voters(&mut cluster.create_client(), 5);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let is_answered = |stream: &mut Stream| runtime.block_on(exchange_poll(stream)).is_ok();
    let [mut removed_streams, mut kept_streams] = [3, 4].map(|node| {
        let network = load_network(&sandbox, Principal::SingleNode(node));
        [0, 1, 2, 4].map(|target| {
            let connection = network.connect(&cluster.nodes[target].address, Service::Log);
            runtime.block_on(connection).unwrap()
        })
    });
    assert!(removed_streams.iter_mut().all(is_answered));
    sandbox.run_command("cluster remove 3 --cluster cluster", 0);
    wait_until(|| {
        assert!(kept_streams.iter_mut().all(is_answered));
        // Every stream is used, so none is closed for being idle.
        removed_streams.each_mut().map(is_answered) == [false; 4]
    });
}

#[test]
fn adding_a_node_needs_the_key_of_the_authority_or_a_shared_credential() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.run_command("cluster init other", 0);
    std::fs::remove_file(sandbox.get_path("other/ca-key.pem")).unwrap();
    let output = sandbox.run_command("cluster add 127.0.0.1:1 --cluster other", 2);
    assert_contains(&output.stderr, "ca-key.pem");

    sandbox.run_command("cluster init cluster --workers 1 --shared-credential", 0);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let added_node = cluster.add_node(Role::Worker, "cluster");
    cluster.restart_node(added_node);
    wait_for_voters(&mut cluster.create_client(), 5);
    let output = sandbox.run_command("cluster remove 3 --cluster cluster", 0);
    assert_contains(&output.stderr, "node.pem");
}

#[test]
fn the_leader_refuses_an_addition_with_the_client_credential() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let node = NodeConfig {
        role: Role::Worker,
        address: cluster.get_address(0).replace(".1:", ".5:"),
    };
    let error = cluster
        .create_client()
        .add_nodes([(4, node)].into())
        .unwrap_err();
    assert_contains(&error.to_string(), "ca-key.pem");
    assert_eq!(cluster.get_status().members.len(), 4);
}
