//! Authentication, and input that must close only its own connection.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::net::{BuildCheck, Network, Principal, Service, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::local_cluster::TestCluster;
use crate::node_changes::{copy_cluster_files, replace_credential, revoke_credential};
use crate::replicated_log::wait_for_voters;
use crate::support::{COUNTER, Sandbox, assert_contains, wait_until};

/// A valid frame of the log service: a poll of node 0 with a timeout of one second.
const POLL_FRAME: [u8; 15] = [0, 0, 0, 11, 0, 0, 5, 0, 1, 0, 0, 0, 1, 0, 0];

fn load_network(sandbox: &Sandbox, principal: Principal) -> Network {
    let config = ClusterConfig::load(&sandbox.get_path("cluster")).unwrap();
    let mut network = config.create_network(principal).unwrap();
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
fn a_revoked_credential_is_refused_and_its_replacement_is_accepted() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 2);
    copy_cluster_files(&sandbox, "old");
    let config = ClusterConfig::load(&sandbox.get_path("old")).unwrap();
    let request_status = |principal, timeout_seconds| {
        let mut client = Client::with_principal(&config, principal).unwrap();
        client.set_timeout(Duration::from_secs(timeout_seconds));
        client
            .get_status()
            .map(drop)
            .map_err(|error| error.to_string())
    };
    for (holder, principal) in [
        ("3", Principal::SingleNode(3)),
        ("client", Principal::Client),
    ] {
        request_status(principal, 300).unwrap();
        revoke_credential(&sandbox, "cluster", &replace_credential(&sandbox, holder));
        wait_until(|| request_status(principal, 2).is_err_and(|error| error.contains("revoked")));
    }
    request_status(Principal::SingleNode(4), 300).unwrap();
    assert_eq!(cluster.run_command("check model.m", 0)["states"], 4);

    // The revocation needs no leader and no log.
    (0..5).for_each(|node| cluster.kill_node(node));
    std::fs::remove_file(cluster.get_log_path(0)).unwrap();
    cluster.restart_node(0);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let is_accepted = |node| {
        let network = config.create_network(Principal::SingleNode(node)).unwrap();
        runtime
            .block_on(network.connect(cluster.get_address(0), Service::Client))
            .is_ok()
    };
    wait_until(|| is_accepted(4));
    assert!(!is_accepted(3));
    (1..5).for_each(|node| cluster.restart_node(node));
    wait_for_voters(&mut cluster.create_client(), 5);
}

#[test]
fn a_revocation_closes_the_open_connections() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 2);
    wait_for_voters(&mut cluster.create_client(), 5);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let is_answered = |stream: &mut Stream| runtime.block_on(exchange_poll(stream)).is_ok();
    let [mut revoked_streams, mut kept_streams] = [3, 4].map(|node| {
        let network = load_network(&sandbox, Principal::SingleNode(node));
        [0, 1, 2, 4].map(|target| {
            let connection = network.connect(&cluster.nodes[target].address, Service::Log);
            runtime.block_on(connection).unwrap()
        })
    });
    assert!(revoked_streams.iter_mut().all(is_answered));
    revoke_credential(&sandbox, "cluster", "node-3");
    wait_until(|| {
        assert!(kept_streams.iter_mut().all(is_answered));
        // Every stream is used, so none is closed for being idle.
        revoked_streams.each_mut().map(is_answered) == [false; 4]
    });
}

#[test]
fn a_new_credential_needs_the_key_of_the_authority() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init keyless", 0);
    std::fs::remove_file(sandbox.get_path("keyless/ca-key.pem")).unwrap();
    sandbox.run_command("cluster init shared --shared-credential", 0);
    for directory in ["keyless", "shared"] {
        let output = sandbox.run_command(
            &format!("cluster credential client --cluster {directory}"),
            2,
        );
        assert_contains(&output.stderr, "ca-key.pem");
    }
}
