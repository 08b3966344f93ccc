//! The snapshots that large entries cause.

use fleetcheck_job::RunSpec;

use super::World;
use crate::log::{Command, Submission};
use crate::raft::state_machine::read_snapshot;

#[test]
fn a_large_entry_causes_a_snapshot_so_that_no_restart_replays_it() {
    let mut world = World::with_nodes(3);
    world.observations.borrow_mut().next_model = " ".repeat(5 << 20);
    world.wait_for_recovery();
    world.pause_clients();
    for member in world.observations.borrow().members.values() {
        assert!(read_snapshot(&member.replica.disk.store).unwrap().is_some());
    }
}

#[test]
fn a_large_model_causes_no_snapshot_while_it_is_queued() {
    let mut world = World::with_nodes(3);
    world.wait_for_recovery();
    world.pause_clients();
    world.run_on_leader(async |leader| {
        let submission = Submission::new(RunSpec::new("model.m", " ".repeat(5 << 20)));
        (leader
            .propose_command(Command::create_submit(submission))
            .await)
            .unwrap()
    });
    for member in world.observations.borrow().members.values() {
        assert!(read_snapshot(&member.replica.disk.store).unwrap().is_none());
    }
}
