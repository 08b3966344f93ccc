//! Disks that are slow, but keep completing writes.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;

use fleetcheck_job::RunSpec;
use futures::future::join_all;
use tokio::time::sleep;

use super::World;
use crate::log::{Command, Submission};
use crate::raft::LogMember;

async fn submit_run(leader: &LogMember) -> bool {
    let command = Command::create_submit(Submission::new(RunSpec::new("model.m", "")));
    leader.propose_command(command).await.is_ok()
}

#[test]
fn a_burst_of_submissions_shares_its_writes_and_keeps_the_leader() {
    let mut world = World::with_nodes(3);
    world.wait_for_recovery();
    let delays = (0..3).map(|node| (node, Duration::from_millis(200)));
    world.observations.borrow_mut().disk_delays = delays.collect();
    let results = world.run_on_leader(async |leader: Arc<LogMember>| {
        join_all((0..100).map(async |index| {
            sleep(Duration::from_millis(10 * index)).await;
            submit_run(&leader).await
        }))
        .await
    });
    assert_eq!(results, [true; 100]);
}

#[test]
fn a_leader_whose_disk_is_much_slower_than_those_of_its_followers_is_replaced() {
    let mut world = World::with_nodes(6);
    world.wait_for_recovery();
    let leader = world.find_leader();
    world.observations.borrow_mut().disk_delays = [(leader, Duration::from_secs(3))].into();
    world.advance_time(Duration::from_secs(40));
    world.wait_for_new_runs();
    assert_ne!(world.find_leader(), leader);
}

#[test]
fn a_node_that_is_wiped_between_two_chunks_of_a_snapshot_gets_every_run() {
    let mut world = World::with_nodes(5);
    world.wait_for_recovery();
    for _ in 0..3 {
        world.observations.borrow_mut().next_model = " ".repeat(1 << 20);
        world.wait_for_new_runs();
    }
    let leader = world.observations.borrow().members[&world.find_leader()].clone();
    while leader
        .replica
        .raft
        .metrics()
        .borrow_watched()
        .purged
        .is_none()
    {
        world.advance_time(Duration::from_secs(1));
    }
    world.observations.borrow_mut().are_clients_paused = true;
    let follower = (leader.replica.node_id + 1) % 5;
    world.restart_node(follower, None);
    let has_rows = |world: &World| {
        (world.observations.borrow().members.get(&follower)).is_some_and(|member| {
            !member
                .replica
                .disk
                .store
                .list_checksums()
                .unwrap()
                .is_empty()
        })
    };
    while !has_rows(&world) {
        world.advance_time(Duration::from_millis(10));
    }
    // No request is in flight while the leader waits for the rows of the next chunk.
    world.observations.borrow_mut().stalled_node = Some(leader.replica.node_id);
    world.advance_time(Duration::from_millis(300));
    world.restart_node(follower, None);
    world.advance_time(Duration::from_secs(3));
    world.observations.borrow_mut().stalled_node = None;
    world.observations.borrow_mut().are_clients_paused = false;
    world.wait_for_recovery();
}

#[test]
fn a_snapshot_that_outlasts_several_deletions_catches_a_node_up() {
    let mut world = World::with_nodes(3);
    world.observations.borrow_mut().link_bytes_per_second = Some(20_000);
    world.wait_for_recovery();
    // The client times out before it cancels this run, so every snapshot holds it.
    world.observations.borrow_mut().next_model = " ".repeat(200_000);
    world.advance_time(Duration::from_secs(5));
    world.wait_for_recovery();
    world.run_on_leader(async |leader| {
        tokio::spawn(async move {
            loop {
                let submit = Command::create_submit(Submission::new(RunSpec::new("model.m", "")));
                let run = leader.propose_command(submit).await.unwrap();
                let cancel = Command::Cancel { run, ending: None };
                leader.propose_command(cancel).await.unwrap();
                sleep(Duration::from_secs(2)).await;
                let delete = Command::DeleteRuns([run..=run].into());
                leader.propose_command(delete).await.unwrap();
            }
        });
    });
    let leader = world.observations.borrow().members[&world.find_leader()].clone();
    world.restart_node((leader.replica.node_id + 1) % 3, None);
    world.wait_for_recovery();
}
