//! More disks are lost or rolled back than the log tolerates. No log is then created or replaced.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_testkit::seeds::check_seeds;
use futures::future::join_all;
use tokio::time::sleep;

use super::World;
use super::host::SimulatedNetwork;
use crate::raft::history::LogSummary;
use crate::raft::link::Links;
use crate::raft::messages::{Admission, Message, Reply, Request, Target};
use crate::raft::term::{LogId, Vote};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

impl World {
    #[track_caller]
    fn assert_no_election(&mut self) {
        let run_count = self.count_runs();
        self.advance_time(Duration::from_secs(60));
        assert_eq!(self.count_runs(), run_count);
        let members = &self.observations.borrow().members;
        assert!(
            members
                .values()
                .all(|member| !member.replica.is_confirmed())
        );
    }

    /// Starts a host that claims to lead a later term of another history. The simulator cannot suspend a
    /// real leader. It has admitted the running processes, but only with `has_quorum` can it admit more.
    fn start_mock_leader(&mut self, has_quorum: bool) {
        let vote = Vote::new_committed(1000.into(), 5);
        let message = Arc::new(Message {
            leader: Some(vote),
            is_large: false,
            request: Request::VerifyLeader(LogSummary::default()),
        });
        let create_admission = move |incarnation| Admission {
            incarnation,
            catch_up_log_id: Some(LogId::new(vote.leader_id, 0)),
        };
        let targets = Vec::from_iter((0..5).map(|node_id| Target {
            node_id,
            admission: Some(create_admission(
                self.get_member(node_id).replica.transport.gate.incarnation,
            )),
        }));
        let config = self.config.clone();
        self.simulation.host("stale-leader", move || {
            let (message, targets) = (message.clone(), targets.clone());
            let addresses = config
                .iter_nodes()
                .map(|(id, node)| (id, node.address.clone()));
            let links = Links::new(Arc::new(SimulatedNetwork::default()), addresses.collect());
            async move {
                let send_requests = async |mut target: Target| {
                    loop {
                        let call = links.call_directly(target, message.clone(), REQUEST_INTERVAL);
                        if let Some(Reply::NotAdmitted(incarnation)) = call.await
                            && has_quorum
                        {
                            target.admission = Some(create_admission(incarnation));
                        }
                        sleep(REQUEST_INTERVAL).await;
                    }
                };
                join_all(targets.into_iter().map(send_requests)).await;
                Ok(())
            }
        });
    }
}

#[test]
fn wiped_members_form_no_second_log() {
    let mut world = World::with_nodes(4);
    world.wait_for_recovery();
    (0..4).for_each(|node| world.restart_node(node, None));
    world.assert_no_election();
}

/// A client with a copy of the bootstrap file changes nothing.
#[test]
fn a_lagging_log_beside_wiped_members_waits_for_the_current_logs() {
    let mut world = World::with_nodes(6);
    world.wait_for_recovery();
    world.wait_for_new_runs();
    let lagging_log = world.copy_log(0);
    world.wait_for_new_runs();
    world.pause_clients();
    let logs = world.copy_logs();
    (1..6).for_each(|node| world.restart_node(node, None));
    world.restart_node(0, lagging_log);
    world.observations.borrow_mut().has_bootstrap_file = true;
    world.observations.borrow_mut().are_clients_paused = false;
    world.assert_no_election();

    (2..6).for_each(|node| world.restart_node(node, logs[node as usize].clone()));
    world.wait_for_recovery();
}

#[test]
fn a_member_with_commits_that_the_leader_lacks_stops_and_keeps_its_log() {
    check_seeds(4, |seed, _| {
        let mut world = World::with_seed(seed, 4);
        world.wait_for_recovery();
        world.pause_clients();
        let (images, acknowledged) = (
            world.copy_logs(),
            world.observations.borrow().acknowledged.clone(),
        );
        world.resume_clients();
        // The term of the late member exceeds that of the fork.
        for _ in 0..seed % 3 {
            world.restart_all_nodes();
            world.wait_for_recovery();
        }
        world.wait_for_new_runs();
        world.pause_clients();
        let (late_log, expected) = (
            world.copy_log(3),
            world.get_member(3).replica.get_last_log_id(),
        );
        world.crash_node(3);
        (0..3).for_each(|node| world.restart_node(node, images[node as usize].clone()));
        world.observations.borrow_mut().acknowledged = acknowledged;
        world.observations.borrow_mut().are_clients_paused = false;
        world.wait_for_new_runs();

        world.observations.borrow_mut().forked_nodes = Some(Vec::new());
        world.restart_node(3, late_log);
        world.wait_until(|world| world.observations.borrow().forked_nodes == Some(vec![3]));
        assert_eq!(world.get_member(3).replica.get_last_log_id(), expected);
        world.restart_node(3, None);
        world.wait_for_recovery();
    });
}

#[test]
fn only_a_leader_that_keeps_its_quorum_stops_a_member() {
    let mut world = World::with_nodes(6);
    world.wait_for_recovery();
    world.start_mock_leader(false);
    world.advance_time(Duration::from_secs(5));
    let leader = world.find_leader();
    world.restart_node(leader, world.copy_log(leader));
    world.wait_for_recovery();
    world.restart_all_nodes();
    world.wait_for_recovery();

    let mut world = World::with_nodes(6);
    world.wait_for_recovery();
    world.observations.borrow_mut().forked_nodes = Some(Vec::new());
    world.start_mock_leader(true);
    world.advance_time(Duration::from_secs(2));
    assert_ne!(world.observations.borrow().forked_nodes, Some(Vec::new()));
}
