//! Requests to a leader that has been cut off.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::RunSpec;
use tokio::time::{sleep, timeout};

use super::host::Observations;
use super::{World, format_host};
use crate::api::{MAX_RESPONSE_BYTES, Request, Response};
use crate::log::{Command, RunHandle, Submission};
use crate::net::split_into_frames;
use crate::raft::LogMember;
use crate::scheduler::Scheduler;
use crate::server::Server;

/// Waits for a run whose end the followers committed before the request, and which `leader` applies
/// only during it. By then, its successor may have deleted the run.
async fn wait_for_delayed_end(leader: Arc<LogMember>, faults: &RefCell<Observations>) -> Response {
    let node = leader.replica.node_id;
    let submission = Submission::new(RunSpec::new("model.m", ""));
    let run = leader
        .propose_command(Command::create_submit(submission.clone()))
        .await
        .unwrap();
    faults.borrow_mut().stalled_node = Some(node);
    let cancellation = leader.propose_command(Command::Cancel { run, ending: None });
    timeout(Duration::from_millis(500), cancellation)
        .await
        .unwrap_err();
    for follower in (0..3).filter(|&follower| follower != node) {
        turmoil::partition(format_host(node), format_host(follower));
    }

    let mut tasks = tokio::task::JoinSet::new();
    let server = Server {
        scheduler: Scheduler::start(leader.clone(), Default::default(), &mut tasks),
        member: leader,
    };
    let (client, connection) = tokio::io::duplex(1024);
    tokio::spawn(async move { server.serve_connection(Box::new(connection)).await });
    let (mut reader, mut writer) = split_into_frames(Box::new(client), MAX_RESPONSE_BYTES);
    let request = Request::GetRun {
        run: RunHandle::new(run, &submission),
        wait: Duration::from_secs(2),
    };
    writer.send_message(&request).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    faults.borrow_mut().stalled_node = None;
    reader.receive_message().await.unwrap()
}

#[test]
fn an_isolated_leader_does_not_return_a_run_whose_end_it_applies_late() {
    let mut world = World::with_nodes(3);
    world.wait_for_recovery();
    let faults = world.observations.clone();
    let response =
        world.run_on_leader(async move |leader| wait_for_delayed_end(leader, &faults).await);
    assert!(
        matches!(response, Response::NotLeader { .. }),
        "{response:?}"
    );
}
