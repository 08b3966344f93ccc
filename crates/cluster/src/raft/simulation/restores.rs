//! Restores from a backup, second formations, and old disks from before either.

use std::time::Duration;

use fleetcheck_testkit::seeds::check_seeds;

use super::{World, count_voters, format_host};
use crate::NodeId;
use crate::config::{CLUSTER_FILE_NAME, ClusterConfig, VoterPolicy};

impl World {
    /// Stops the clients, and waits until every node holds all entries.
    fn pause_clients(&mut self) {
        self.observations.borrow_mut().are_clients_paused = true;
        self.advance_time(Duration::from_secs(3));
    }

    fn resume_clients(&mut self) {
        self.observations.borrow_mut().are_clients_paused = false;
        self.wait_for_recovery();
    }

    /// Wipes every node. Node `backup_node` starts on `backup`, `delay` after the others.
    fn restore_backup(&mut self, backup_node: NodeId, backup: Option<Vec<u8>>, delay: Duration) {
        for node in self.list_nodes() {
            self.restart_node(node, None);
        }
        self.simulation.crash(format_host(backup_node));
        self.advance_time(delay);
        self.restart_node(backup_node, backup);
    }

    /// Restarts every node, and a third of them on `old_logs`.
    fn restart_with_old_third(&mut self, old_logs: &[Option<Vec<u8>>]) {
        let mut nodes = self.list_nodes();
        // Otherwise the coordinators are the old third.
        if self.random.bool() {
            self.random.shuffle(&mut nodes);
        }
        for (index, &node) in nodes.iter().enumerate() {
            let log = match index < nodes.len() / 3 {
                true => old_logs[node as usize].clone(),
                false => self.copy_log(node),
            };
            self.restart_node(node, log);
        }
    }

    fn copy_logs(&self) -> Vec<Option<Vec<u8>>> {
        Vec::from_iter(self.list_nodes().iter().map(|&node| self.copy_log(node)))
    }
}

#[test]
fn any_backup_restores_however_late_and_outranks_the_lost_history() {
    let statistics = check_seeds(8, |seed, statistics| {
        let mut world = World::new(seed);
        world.wait_for_recovery();
        world.pause_clients();
        let node = world.random.choice(world.list_nodes()).unwrap();
        let is_learner = node as usize >= count_voters(&world.get_config());
        statistics.add_cases("backup of a learner", is_learner.into());
        let backup = world.copy_log(node);
        let acknowledged = world.observations.borrow().acknowledged.clone();
        // The lost history gets higher terms than the restored one will have.
        for _ in 0..2 {
            world.restart_all_nodes();
            world.resume_clients();
        }
        world.pause_clients();
        let lost_logs = world.copy_logs();
        world.observations.borrow_mut().acknowledged = acknowledged;

        world.restore_backup(node, backup, Duration::from_secs(seed % 2 * 10));
        world.advance_time(Duration::from_secs(10));
        let replaced_nodes = world.observations.borrow().replaced_nodes.clone();
        assert!(!replaced_nodes.contains(&node));
        statistics.add_cases("second formation", (!replaced_nodes.is_empty()).into());
        world.resume_clients();
        world.restart_with_old_third(&lost_logs);
        world.wait_for_recovery();
    });
    statistics.assert_cases_occur(&["second formation"]);
}

#[test]
fn a_backup_is_replaced_whole_if_a_second_formation_has_runs() {
    check_seeds(4, |seed, _| {
        let mut world = World::new(seed);
        world.wait_for_recovery();
        world.advance_time(Duration::from_secs(10));
        let lost_logs = world.copy_logs();
        let node = world.random.choice(world.list_nodes()).unwrap();
        world.observations.borrow_mut().acknowledged.clear();
        world.restore_backup(node, world.copy_log(node), Duration::from_secs(12));
        assert!(!world.observations.borrow().acknowledged.is_empty());
        world.wait_for_recovery();
        assert_eq!(world.observations.borrow().replaced_nodes, [node]);
        world.restart_with_old_third(&lost_logs);
        world.wait_for_recovery();
    });
}

#[test]
fn a_node_that_missed_a_restore_does_not_impose_its_later_generation() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.wait_for_recovery();
    world.pause_clients();
    let get_file_path =
        |world: &World, node| world.get_log_path(node).with_file_name(CLUSTER_FILE_NAME);
    let (backup, file) = (
        world.copy_log(1),
        std::fs::read(get_file_path(&world, 1)).unwrap(),
    );
    let acknowledged = world.observations.borrow().acknowledged.clone();
    world.request_addition(7);
    world.resume_clients();
    world.pause_clients();
    // A blocking thread writes the cluster file, in real time.
    for node in 0..6 {
        while ClusterConfig::load(&get_file_path(&world, node))
            .unwrap()
            .nodes
            .len()
            < 7
        {
            world.advance_time(Duration::from_millis(10));
        }
    }

    (5..7).for_each(|node| world.kill_node(node));
    for node in 0..5 {
        world.simulation.crash(format_host(node));
        std::fs::write(get_file_path(&world, node), &file).unwrap();
        world.restart_node(node, backup.clone().filter(|_| node == 1));
    }
    world.observations.borrow_mut().acknowledged = acknowledged;
    world.observations.borrow_mut().are_clients_paused = false;
    world.wait_for_new_runs();
    (0..5).for_each(|node| world.simulation.repair(format_host(node), format_host(5)));
    for nodes in [5..6, 0..6] {
        nodes.for_each(|node| world.restart_node(node, world.copy_log(node)));
        world.advance_time(Duration::from_secs(10));
        world.wait_for_new_runs();
    }
    assert!(world.observations.borrow().replaced_nodes.is_empty());
}
