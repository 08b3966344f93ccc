//! Faults that last, during which the other nodes must keep accepting runs.

use std::time::Duration;

use fleetcheck_testkit::seeds::check_seeds;
use openraft::async_runtime::WatchReceiver;

use super::{World, count_voters, create_node, format_host};
use crate::NodeId;
use crate::config::{Role, VoterPolicy};

/// It is below the time after which a silent voter is demoted.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(40);

impl World {
    /// The first three nodes are coordinators.
    pub fn with_nodes(node_count: NodeId, voters: VoterPolicy) -> Self {
        let world = Self::new(0);
        let mut config = world.get_config();
        config.nodes.truncate(node_count.min(3) as usize);
        (config.nodes).extend((3..node_count).map(|node| create_node(node, Role::Worker)));
        config.voters = voters;
        world.observations.borrow_mut().config = Some(config);
        world
    }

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
    fn crash_node(&mut self, node: NodeId) {
        self.simulation.crash(format_host(node));
    }

    /// Stops `node`, and makes connections to it fail at once, as a closed port does.
    pub fn kill_node(&mut self, node: NodeId) {
        self.simulation.crash(format_host(node));
        for other in self.list_nodes().into_iter().filter(|&other| other != node) {
            self.partition_link(node, other);
        }
    }

    /// Has the next leader add workers until the cluster has `node_count` nodes.
    pub fn request_addition(&mut self, node_count: usize) {
        let ids = self.old_logs.len() as NodeId..node_count as NodeId;
        let nodes = ids.map(|node| (node, create_node(node, Role::Worker)));
        self.observations.borrow_mut().pending_nodes = nodes.collect();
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
    let statistics = check_seeds(4, |seed, statistics| {
        let mut world = World::new(seed);
        world.wait_for_recovery();
        world.request_addition(7);
        world.wait_for_recovery();
        if count_voters(&world.get_config()) < 7 {
            return;
        }
        statistics.count_case("partial partition");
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
    statistics.assert_cases_occur(&["partial partition"]);
}

#[test]
fn random_link_failures_of_a_third_only_delay() {
    check_seeds(6, |seed, _| {
        let mut world = World::new(seed);
        world.wait_for_recovery();
        let nodes = world.list_nodes();
        let victims = [world.find_leader(), *world.random.choice(&nodes).unwrap()];
        for &victim in &victims[..count_voters(&world.get_config()) / 3] {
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
fn an_addition_can_be_repeated_after_a_power_loss() {
    check_seeds(6, |seed, _| {
        let mut world = World::new(seed);
        world.wait_for_recovery();
        let node_count = 2 * world.old_logs.len();
        world.request_addition(node_count);
        // The first node stores the addition, which is not yet settled.
        while (world.observations.borrow().members.values())
            .all(|member| member.replica.get_membership().membership().nodes().count() < node_count)
        {
            world.advance_time(Duration::from_millis(10));
        }
        world.restart_all_nodes();
        world.wait_for_recovery();
    });
}

#[test]
fn the_cluster_forms_if_its_first_candidate_fails_after_the_votes() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.start_new_nodes();
    let has_voted = |world: &World, node| {
        let members = &world.observations.borrow().members;
        (members.get(&node))
            .is_some_and(|member| member.replica.get_position().term.get_counter() > 0)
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
        let mut world = World::with_nodes(6, VoterPolicy::Coordinators);
        world.wait_for_recovery();
        world.restart_all_nodes();
        world.restart_node(0, None);
        (3..6).for_each(|node| stop_node(&mut world, node));
        world.wait_for_new_runs();
    }
}

#[test]
fn a_log_that_missed_an_addition_counts_towards_a_recovery() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.wait_for_recovery();
    world.simulation.crash(format_host(5));
    world.request_addition(7);
    world.advance_time(Duration::from_secs(10));
    world.start_new_nodes();
    world.advance_time(Duration::from_secs(10));
    world.restart_all_nodes();
    (2..4).for_each(|node| world.simulation.crash(format_host(node)));
    world.wait_for_new_runs();
    assert!(world.observations.borrow().replaced_nodes.is_empty());
}

#[test]
fn a_follower_whose_disk_stalls_does_not_block_an_addition() {
    let mut world = World::with_nodes(4, VoterPolicy::All);
    world.wait_for_recovery();
    world.observations.borrow_mut().stalled_node = Some(3);
    world.request_addition(5);
    world.wait_for_new_runs();
    assert_eq!(world.get_config().nodes.len(), 5);
}

#[test]
fn the_removal_of_the_leader_of_two_voters_survives_a_short_partition() {
    let mut world = World::with_nodes(2, VoterPolicy::All);
    world.wait_for_recovery();
    let node = world.find_leader();
    let leader = world.observations.borrow().members[&node].clone();
    world.observations.borrow_mut().removed_node = Some(node);
    while leader.membership.list_retired_nodes().is_empty() {
        world.advance_time(Duration::from_millis(10));
    }
    // The partition keeps the membership in which the leader has no vote from being committed.
    while leader.replica.get_position().is_voter {
        world.advance_time(Duration::from_millis(10));
    }
    world.partition_link(0, 1);
    world.advance_time(Duration::from_secs(6));
    world.simulation.repair(format_host(0), format_host(1));
    world.wait_for_new_runs();
}

#[test]
fn an_entry_that_outlasts_every_timeout_on_slow_links_is_committed_in_one_term() {
    let mut world = World::with_nodes(3, VoterPolicy::All);
    world.observations.borrow_mut().link_bytes_per_second = Some(20_000);
    world.wait_for_recovery();
    let leader = world.observations.borrow().members[&world.find_leader()].clone();
    let expected_term = leader.replica.get_position().term;
    world.observations.borrow_mut().next_model = " ".repeat(500_000);
    world.advance_time(Duration::from_secs(5));
    world.wait_for_recovery();
    assert_eq!(leader.replica.get_position().term, expected_term);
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
    let mut world = World::with_nodes(4, VoterPolicy::All);
    world.wait_for_recovery();
    world.observations.borrow_mut().has_continuous_polls = true;
    world.kill_node(world.find_leader());
    world.wait_for_new_runs();
}

/// The other coordinators keep the quorum of that leader, but it can start no run.
#[test]
fn a_leader_that_reaches_no_worker_hands_over_for_good() {
    for (node_count, voters) in [(5, VoterPolicy::All), (7, VoterPolicy::Coordinators)] {
        let mut world = World::with_nodes(node_count, voters);
        world.wait_for_recovery();
        let first_leader = world.find_leader();
        (3..node_count).for_each(|worker| world.partition_link(first_leader, worker));
        world.advance_time(FAILOVER_TIMEOUT);
        assert_ne!(world.find_leader(), first_leader);
        world.assert_stable_term();
    }
}

#[test]
fn a_worker_keeps_the_leadership_while_no_coordinator_reaches_the_other_workers() {
    let mut world = World::with_nodes(9, VoterPolicy::All);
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
    let mut world = World::with_nodes(5, VoterPolicy::All);
    world.wait_for_recovery();
    world.crash_node(3);
    world.kill_node(4);
    world.assert_stable_term();
}

#[test]
fn a_leader_that_accepts_no_connection_hands_over_for_good() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.wait_for_recovery();
    let first_leader = world.find_leader();
    world.observations.borrow_mut().unreachable_node = Some(first_leader);
    world.advance_time(FAILOVER_TIMEOUT);
    assert_ne!(world.find_leader(), first_leader);
    world.assert_stable_term();
}

#[test]
fn a_node_that_crashes_with_a_full_disk_does_not_count_as_short_of_space() {
    let mut world = World::with_nodes(3, VoterPolicy::All);
    world.wait_for_recovery();
    let leader = world.observations.borrow().members[&world.find_leader()].clone();
    let follower = (leader.replica.node_id + 1) % 3;
    world.crash_node(follower);
    world.advance_time(Duration::from_millis(200));
    (leader.replica.transport.low_disk_nodes.lock()).insert(follower);
    assert_eq!(leader.find_disk_shortage(), Some(vec![follower]));
    world.advance_time(Duration::from_secs(10));
    assert_eq!(leader.find_disk_shortage(), None);
}

/// A single removed node exits 20 s after the first refusal.
#[test]
fn removed_nodes_that_answer_each_other_exit_within_25_seconds() {
    let mut world = World::with_nodes(5, VoterPolicy::All);
    world.wait_for_recovery();
    (0..3).for_each(|node| world.kill_node(node));
    world.observations.borrow_mut().refused_nodes = [3, 4].into();
    (3..5).for_each(|node| world.restart_node(node, world.copy_log(node)));
    world.advance_time(Duration::from_secs(25));
    assert_eq!(world.observations.borrow().refused_nodes, [].into());
}

/// Its heartbeats arrive, so it keeps its quorum and its sessions.
#[test]
fn a_leader_whose_large_messages_to_the_workers_are_lost_hands_over() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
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
        let mut world = World::with_nodes(4, VoterPolicy::All);
        world.wait_for_recovery();
        world.observations.borrow_mut().reported_nodes = reported_nodes;
        world.advance_time(Duration::from_secs(7));
        assert_eq!(world.find_leader(), expected_leader);
        world.assert_stable_term();
    }
}
