//! Faults that last, during which the other nodes must keep accepting runs.

use std::time::Duration;

use fleetcheck_testkit::seeds::check_seeds;
use openraft::async_runtime::WatchReceiver;

use super::{World, create_node, format_host};
use crate::NodeId;
use crate::config::Role;
use crate::raft::member_status::list_members;

const FAILOVER_TIMEOUT: Duration = Duration::from_secs(40);

impl World {
    pub fn find_leader(&self) -> NodeId {
        let members = &self.observations.borrow().members;
        let leader = members.iter().find(|(_, member)| member.is_leader());
        *leader.expect("the log has a leader").0
    }

    /// Waits for more acknowledgements than can be in flight.
    pub fn wait_for_new_runs(&mut self) {
        let deadline = self.simulation.elapsed() + FAILOVER_TIMEOUT;
        let expected_count = self.observations.borrow().acknowledged.len() + 3;
        while self.observations.borrow().acknowledged.len() < expected_count {
            assert!(
                self.simulation.elapsed() < deadline,
                "no leader accepts runs"
            );
            self.advance_time(Duration::from_millis(100));
        }
    }

    #[track_caller]
    fn assert_stable_term(&mut self) {
        let leader = self.observations.borrow().members[&self.find_leader()].clone();
        let expected_term = leader.replica.get_term();
        self.advance_time(FAILOVER_TIMEOUT);
        self.wait_for_new_runs();
        assert_eq!(leader.replica.get_term(), expected_term);
    }

    fn partition_link(&mut self, left: NodeId, right: NodeId) {
        self.simulation
            .partition(format_host(left), format_host(right));
    }

    /// Stops `node`, so that connections to it time out.
    pub fn crash_node(&mut self, node: NodeId) {
        self.simulation.crash(format_host(node));
    }

    /// Stops `node`, and makes connections to it fail at once, as a closed port does.
    pub fn kill_node(&mut self, node: NodeId) {
        self.simulation.crash(format_host(node));
        for other in self.list_nodes().into_iter().filter(|&other| other != node) {
            self.partition_link(node, other);
        }
    }
}

#[test]
fn a_leader_whose_disk_stalls_is_replaced() {
    check_seeds(4, |seed, _| {
        let mut world = World::new(seed);
        world.wait_for_recovery();
        let leader = world.find_leader();
        world.observations.borrow_mut().stalled_node = Some(leader);
        world.wait_for_new_runs();
        world.observations.borrow_mut().stalled_node = None;
        world.wait_for_recovery();
    });
}

/// A lagging coordinator defers to one that reaches only it, and polls the others again and again.
#[test]
fn a_candidate_that_cannot_win_does_not_prevent_an_election() {
    check_partial_partition(World::crash_node);
    check_partial_partition(World::kill_node);
}

fn check_partial_partition(stop_node: fn(&mut World, NodeId)) {
    check_seeds(4, |seed, _| {
        let mut world = World::with_seed(seed, 7);
        world.wait_for_recovery();
        let leader = world.find_leader();
        let mut others = world.list_nodes();
        others.retain(|&node| node != leader);
        world.partition_link(leader, others[0]);
        world.wait_for_new_runs();
        world.observations.borrow_mut().are_clients_paused = true;
        world.advance_time(Duration::from_secs(2));
        for &node in &others[2..] {
            world.partition_link(others[1], node);
        }
        stop_node(&mut world, leader);
        world.observations.borrow_mut().are_clients_paused = false;
        world.wait_for_new_runs();
    });
}

#[test]
fn random_link_failures_of_a_third_only_delay() {
    check_seeds(6, |seed, _| {
        let mut world = World::new(seed);
        world.wait_for_recovery();
        let nodes = world.list_nodes();
        let victims = [world.find_leader(), *world.random.choice(&nodes).unwrap()];
        for &victim in &victims[..nodes.len() / 3] {
            for &node in nodes.iter().filter(|&&node| node != victim) {
                if world.random.u8(..3) > 0 {
                    world.partition_link(victim, node);
                }
                let delay = Duration::from_millis(world.random.u64(..600));
                world.advance_time(delay);
            }
        }
        if world.random.bool() {
            world.restart_all_nodes();
        }
        world.wait_for_new_runs();
    });
}

#[test]
fn the_cluster_forms_if_its_first_candidate_fails_after_the_votes() {
    let mut world = World::with_nodes(6);
    world.observations.borrow_mut().has_bootstrap_file = false;
    world.start_new_nodes();
    world.advance_time(Duration::from_millis(200));
    world.observations.borrow_mut().has_bootstrap_file = true;
    let has_voted = |world: &World, node| {
        let members = &world.observations.borrow().members;
        (members.get(&node)).is_some_and(|member| member.replica.get_term().get_counter() > 0)
    };
    while !has_voted(&world, 0) {
        world.advance_time(Duration::from_millis(10));
    }
    for node in 1..6 {
        world
            .simulation
            .partition_oneway(format_host(node), format_host(0));
    }
    world.advance_time(Duration::from_millis(300));
    assert!(has_voted(&world, 1) && has_voted(&world, 2));
    world.simulation.crash(format_host(0));
    world.wait_for_new_runs();
}

#[test]
fn a_wiped_coordinator_does_not_prevent_the_recovery_of_the_others() {
    for stop_node in [World::crash_node, World::kill_node] {
        let mut world = World::with_nodes(6);
        world.wait_for_recovery();
        world.restart_all_nodes();
        world.restart_node(0, None);
        stop_node(&mut world, 5);
        world.wait_for_new_runs();
    }
}

#[test]
fn a_lagging_log_counts_towards_a_recovery() {
    let mut world = World::with_nodes(7);
    world.wait_for_recovery();
    world.crash_node(5);
    world.advance_time(Duration::from_secs(20));
    world.restart_all_nodes();
    (2..4).for_each(|node| world.crash_node(node));
    world.wait_for_new_runs();
}

#[test]
fn a_follower_whose_disk_stalls_does_not_block_the_replacement_of_another() {
    let mut world = World::with_nodes(6);
    world.wait_for_recovery();
    world.observations.borrow_mut().stalled_node = Some(3);
    world.restart_node(4, None);
    world.wait_for_new_runs();
    world.wait_until(|world| world.get_member(4).replica.is_confirmed());
}

#[test]
fn two_members_survive_a_short_partition() {
    let mut world = World::with_nodes(2);
    world.wait_for_recovery();
    world.partition_link(0, 1);
    world.advance_time(Duration::from_secs(6));
    world.simulation.repair(format_host(0), format_host(1));
    world.wait_for_new_runs();
}

#[test]
fn an_entry_that_outlasts_every_timeout_on_slow_links_is_committed_in_one_term() {
    let mut world = World::with_nodes(3);
    world.observations.borrow_mut().link_bytes_per_second = Some(20_000);
    world.wait_for_recovery();
    let leader = world.observations.borrow().members[&world.find_leader()].clone();
    let expected_term = leader.replica.get_term();
    world.observations.borrow_mut().next_model = " ".repeat(500_000);
    world.advance_time(Duration::from_secs(5));
    world.wait_for_recovery();
    assert_eq!(leader.replica.get_term(), expected_term);
    // The run is still queued, so it is part of the snapshot.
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
    world.restart_node((leader.replica.node_id + 1) % 3, None);
    world.wait_for_recovery();
}

#[test]
fn continuous_polls_postpone_an_election_for_a_bounded_time() {
    let mut world = World::with_nodes(4);
    world.wait_for_recovery();
    world.observations.borrow_mut().has_continuous_polls = true;
    world.kill_node(world.find_leader());
    world.wait_for_new_runs();
}

/// The other coordinators keep the quorum of that leader, but it can start no run.
#[test]
fn a_leader_that_reaches_no_worker_hands_over_for_good() {
    let mut world = World::with_nodes(5);
    world.wait_for_recovery();
    let first_leader = world.find_leader();
    (3..5).for_each(|worker| world.partition_link(first_leader, worker));
    world.advance_time(FAILOVER_TIMEOUT);
    assert_ne!(world.find_leader(), first_leader);
    world.assert_stable_term();
}

#[test]
fn a_worker_keeps_the_leadership_while_no_coordinator_reaches_the_other_workers() {
    let mut world = World::with_nodes(9);
    world.wait_for_recovery();
    for coordinator in 0..3 {
        (5..9).for_each(|worker| world.partition_link(coordinator, worker));
    }
    world.advance_time(FAILOVER_TIMEOUT);
    assert!(world.find_leader() >= 3, "a coordinator leads");
    world.assert_stable_term();
}

#[test]
fn workers_that_are_down_cause_no_handover() {
    let mut world = World::with_nodes(5);
    world.wait_for_recovery();
    world.crash_node(3);
    world.kill_node(4);
    world.assert_stable_term();
}

#[test]
fn a_leader_that_accepts_no_connection_hands_over_for_good() {
    let mut world = World::with_nodes(6);
    world.wait_for_recovery();
    let first_leader = world.find_leader();
    world.observations.borrow_mut().unreachable_node = Some(first_leader);
    world.advance_time(FAILOVER_TIMEOUT);
    assert_ne!(world.find_leader(), first_leader);
    world.assert_stable_term();
}

#[test]
fn a_node_that_crashes_with_a_full_disk_does_not_count_as_short_of_space() {
    let mut world = World::with_nodes(3);
    world.wait_for_recovery();
    let leader = world.observations.borrow().members[&world.find_leader()].clone();
    let follower = (leader.replica.node_id + 1) % 3;
    world.crash_node(follower);
    world.advance_time(Duration::from_millis(200));
    (leader
        .replica
        .transport
        .reports
        .lock()
        .entry(follower)
        .or_default())
    .is_disk_low = true;
    assert_eq!(leader.find_disk_shortage(), Some(vec![follower]));
    world.advance_time(Duration::from_secs(10));
    assert_eq!(leader.find_disk_shortage(), None);
}

/// Its heartbeats arrive, so it keeps its quorum and its sessions.
#[test]
fn a_leader_whose_large_messages_to_the_workers_are_lost_hands_over() {
    let mut world = World::with_nodes(6);
    let addresses = (3..6).map(|node| create_node(node, Role::Worker).address);
    world.observations.borrow_mut().low_mtu_addresses = [(0, addresses.collect())].into();
    world.start_new_nodes();
    world.advance_time(Duration::from_secs(1));
    world.observations.borrow().members[&0].set_connected_workers(vec![3, 4, 5]);
    world.wait_for_recovery();
    assert_eq!(world.find_leader(), 0);
    world.observations.borrow_mut().next_model = " ".repeat(50_000);
    world.advance_time(FAILOVER_TIMEOUT);
    assert_ne!(world.find_leader(), 0);
    world.wait_for_new_runs();
}

#[test]
fn clients_that_cannot_reach_the_leader_cause_one_handover() {
    // Two clients reach one coordinator each, or one client reaches only a worker.
    for (reported_nodes, expected_leader) in [(vec![0, 1], 1), (vec![3], 3)] {
        let mut world = World::with_nodes(4);
        world.wait_for_recovery();
        world.observations.borrow_mut().reported_nodes = reported_nodes;
        world.advance_time(Duration::from_secs(7));
        assert_eq!(world.find_leader(), expected_leader);
        world.assert_stable_term();
    }
}

/// Node 0 can never admit node 2, and its successor can win only by a recovery with node 2.
#[test]
fn a_leader_whose_handover_has_failed_lets_the_others_recover() {
    let mut world = World::with_nodes(3);
    (1..3).for_each(|node| world.config.nodes[node].role = Role::Worker);
    world.wait_for_recovery();
    let get_address = |node: usize| world.config.nodes[node].address.clone();
    let blocked_addresses = [(0, get_address(2)), (1, get_address(0))];
    world.observations.borrow_mut().blocked_addresses = blocked_addresses.into();
    world.crash_node(1);
    world.crash_node(2);
    world.advance_time(Duration::from_secs(1));
    world.restart_all_nodes();
    world.advance_time(Duration::from_secs(1));
    world.wait_until(|world| world.get_member(0).is_leader());
    world.wait_until(|world| world.get_member(2).replica.is_confirmed());
    world.wait_for_new_runs();
}

/// An operator who replaces the machines one by one relies on that status.
#[test]
fn a_wiped_member_is_not_current_after_the_next_heartbeat() {
    let mut world = World::with_nodes(3);
    world.wait_for_recovery();
    world.pause_clients();
    let leader = world.get_member(world.find_leader());
    let follower = (leader.replica.node_id + 1) % 3;
    world.observations.borrow_mut().stalled_node = Some(follower);
    world.restart_node(follower, None);
    world.advance_time(leader.replica.timing.lease / 2);
    assert!(!list_members(&leader.replica)[follower as usize].is_current());
}

#[test]
fn a_member_is_not_current_in_the_first_status_after_its_exit() {
    let mut world = World::with_nodes(3);
    world.wait_for_recovery();
    world.pause_clients();
    let follower = (world.find_leader() + 1) % 3;
    let (exit_sender, exit) = tokio::sync::oneshot::channel();
    let (sender, receiver) = std::sync::mpsc::channel();
    world.observations.borrow_mut().leader_task = Some(Box::new(|leader| {
        Box::pin(async move {
            exit.await.unwrap();
            _ = sender.send((list_members(&leader.replica), leader.probe_members().await));
        })
    }));
    world.wait_until(|world| world.observations.borrow().leader_task.is_none());
    world.simulation.crash(format_host(follower));
    exit_sender.send(()).unwrap();
    world.advance_time(Duration::from_secs(1));
    let (listed, probed) = receiver.try_recv().unwrap();
    assert!(listed.iter().all(|member| member.is_current()));
    for member in probed {
        assert_eq!(member.is_current(), member.node_id != follower);
    }
}

#[test]
fn a_leader_that_exits_is_replaced_before_its_lease_would_end() {
    check_seeds(4, |seed, _| {
        let mut world = World::with_seed(seed, 5);
        world.wait_for_recovery();
        world.pause_clients();
        let leader = world.find_leader();
        let timing = world.get_member(leader).replica.timing.clone();
        world.observations.borrow_mut().exited_node = Some(leader);
        world.restart_node(leader, None);
        world.advance_time(timing.lease - timing.heartbeat);
        let members = &world.observations.borrow().members;
        assert!(members.values().any(|member| member.is_leader()));
    });
}
