//! A partition between real workers that the leader cannot see.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use fleetcheck_protocol::status::{EvictionCause, WorkerState};
use rustix::process::Signal;

use crate::local_cluster::{CLUSTER, TestCluster, assert_same_result};
use crate::support::{OUTBOX, SMALL_FLAT, Sandbox, remove_leadsto};

/// Forwards the connections of `listener` to `target`. While `is_partitioned` is set, it discards
/// what other workers send to `target`. The log, and the reverse direction, are not affected.
fn spawn_proxy(listener: TcpListener, target: SocketAddr, is_partitioned: Arc<AtomicBool>) {
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let is_partitioned = is_partitioned.clone();
            thread::spawn(move || forward_connection(client, target, &is_partitioned));
        }
    });
}

fn forward_connection(
    mut client: TcpStream,
    target: SocketAddr,
    is_partitioned: &AtomicBool,
) -> io::Result<()> {
    let mut server = TcpStream::connect(target)?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut server_output, mut client_input) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut server_output, &mut client_input));
    let mut buffer = [0; 1 << 16];
    let mut length = client.read(&mut buffer)?;
    // The first TLS message names the service in plain text.
    let is_link = String::from_utf8_lossy(&buffer[..length]).contains("Exchange");
    while length > 0 {
        if !(is_link && is_partitioned.load(Relaxed)) {
            server.write_all(&buffer[..length])?;
        }
        length = client.read(&mut buffer)?;
    }
    Ok(())
}

#[test]
fn a_one_way_partition_between_workers_evicts_the_isolated_one() {
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let expected = sandbox.check_model(SMALL_FLAT, 0);
    let mut cluster = TestCluster::start(&sandbox, 4);
    // The worker with the highest id accepts all of its links, so all pass through the proxy.
    let faulty_worker = cluster.workers[3];
    cluster.kill_node(faulty_worker);
    cluster.wait_for_worker_state(faulty_worker, |state| state == WorkerState::Disconnected);
    let listener = TcpListener::bind(cluster.get_address(faulty_worker)).unwrap();
    // Another loopback address, so that no other test can take the port.
    let mut target: SocketAddr = cluster.get_address(faulty_worker).parse().unwrap();
    target.set_ip([127, 0, 0, 2].into());
    cluster.restart_node_with_options(faulty_worker, &format!("{CLUSTER} --listen {target}"));
    let is_partitioned = Arc::<AtomicBool>::default();
    spawn_proxy(listener, target, is_partitioned.clone());
    cluster.wait_for_worker_state(faulty_worker, |state| state == WorkerState::Idle);

    let run = cluster.submit_run(SMALL_FLAT);
    cluster.step_run_until(faulty_worker, |run| run.progress.depth >= 15);
    is_partitioned.store(true, Relaxed);
    cluster.signal_node(faulty_worker, Signal::CONT);
    assert_same_result(&cluster.wait_for_result(run, 0), &expected);
    assert!(
        cluster
            .list_evictions()
            .contains(&(faulty_worker, EvictionCause::LinkFailure))
    );
}
