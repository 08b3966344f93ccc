//! Restores from a backup, second formations, and old disks from before either.

use std::time::Duration;

use fleetcheck_testkit::seeds::check_seeds;

use super::{World, count_voters, format_host};
use crate::NodeId;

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
