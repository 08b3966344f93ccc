//! Disks that are slow, but keep completing writes.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::RunSpec;
use futures::future::join_all;
use tokio::time::sleep;

use super::World;
use crate::config::VoterPolicy;
use crate::log::{Command, Submission};
use crate::raft::LogMember;

async fn submit_run(leader: &LogMember) -> bool {
    let command = Command::create_submit(Submission::new(RunSpec::new("model.m", "")));
    leader.propose_command(command).await.is_ok()
}

#[test]
fn a_burst_of_submissions_shares_its_writes_and_keeps_the_leader() {
    let mut world = World::with_nodes(3, VoterPolicy::All);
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
fn the_leader_waits_for_the_copies_of_slow_workers() {
    let mut world = World::with_nodes(9, VoterPolicy::Coordinators);
    world.wait_for_recovery();
    let delays = (3..9).map(|node| (node, Duration::from_millis(1500)));
    world.observations.borrow_mut().disk_delays = delays.collect();
    let result = world.run_on_leader(async |leader: Arc<LogMember>| {
        assert!(submit_run(&leader).await);
        leader.wait_for_copies().await
    });
    assert_eq!(result, Ok(()));
}

#[test]
fn a_leader_whose_disk_is_much_slower_than_those_of_its_followers_is_replaced() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.wait_for_recovery();
    let leader = world.find_leader();
    world.observations.borrow_mut().disk_delays = [(leader, Duration::from_secs(3))].into();
    world.advance_time(Duration::from_secs(40));
    world.wait_for_new_runs();
    assert_ne!(world.find_leader(), leader);
}
