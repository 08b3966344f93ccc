//! Restores from a backup, second formations, and old disks from before either.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use fleetcheck_job::RunSpec;
use fleetcheck_testkit::seeds::check_seeds;

use super::{World, count_voters, create_node, format_host};
use crate::NodeId;
use crate::config::{CLUSTER_FILE_NAME, ClusterConfig, Role, VoterPolicy};
use crate::generation::RestoreId;
use crate::log::{Command, Submission};
use crate::raft::backup::get_marker_path;
use crate::raft::import::list_markers;
use crate::raft::membership::MembershipEdit;
use crate::raft::state_machine::read_snapshot;

impl World {
    /// Stops the clients, and waits until every node holds all entries.
    pub(super) fn pause_clients(&mut self) {
        self.observations.borrow_mut().are_clients_paused = true;
        self.advance_time(Duration::from_secs(3));
    }

    pub(super) fn resume_clients(&mut self) {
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

    pub(super) fn copy_logs(&self) -> Vec<Option<Vec<u8>>> {
        Vec::from_iter(self.list_nodes().iter().map(|&node| self.copy_log(node)))
    }
}

pub(super) fn get_file_path(world: &World, node: NodeId) -> PathBuf {
    world.get_log_path(node).with_file_name(CLUSTER_FILE_NAME)
}

pub(super) fn wait_for_cluster_file(world: &mut World, node: NodeId, node_count: usize) {
    // A blocking thread writes the cluster file, in real time.
    let path = get_file_path(world, node);
    while ClusterConfig::load(&path).unwrap().nodes.len() < node_count {
        world.advance_time(Duration::from_millis(10));
    }
}

pub(super) fn wait_for_cluster_files(world: &mut World, node_count: usize) {
    for node in world.list_nodes() {
        wait_for_cluster_file(world, node, node_count);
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

/// Grows a cluster from 6 nodes to 7, and restores an earlier backup on the first `restored_count`.
pub(super) fn restore_before_addition(voters: VoterPolicy, restored_count: u64) -> World {
    restore_after_clock_change(voters, restored_count, None)
}

/// With `earlier_restore_ms`, the lost history records a restore at that Unix time before its addition.
fn restore_after_clock_change(
    voters: VoterPolicy,
    restored_count: u64,
    earlier_restore_ms: Option<u64>,
) -> World {
    let mut world = World::with_nodes(6, voters);
    world.wait_for_recovery();
    world.pause_clients();
    let (backup, file) = (
        world.copy_log(1),
        std::fs::read(get_file_path(&world, 1)).unwrap(),
    );
    let acknowledged = world.observations.borrow().acknowledged.clone();
    if let Some(time_ms) = earlier_restore_ms {
        world.run_on_leader(async move |leader| {
            let edit = MembershipEdit::RecordRestore(RestoreId::create_random(), time_ms);
            (leader.replica.raft.change_membership(edit, true).await).unwrap();
        });
    }
    world.request_addition(7);
    world.resume_clients();
    world.pause_clients();
    wait_for_cluster_files(&mut world, 7);

    (restored_count..7).for_each(|node| world.kill_node(node));
    for node in 0..restored_count {
        world.simulation.crash(format_host(node));
        std::fs::write(get_file_path(&world, node), &file).unwrap();
        std::fs::remove_file(get_marker_path(&world.get_log_path(node))).unwrap();
        world.restart_node(node, backup.clone().filter(|_| node == 1));
    }
    world.observations.borrow_mut().acknowledged = acknowledged;
    world.observations.borrow_mut().are_clients_paused = false;
    world.wait_for_new_runs();
    world
}

#[test]
fn three_nodes_that_missed_a_restore_do_not_undo_it() {
    let mut world = restore_before_addition(VoterPolicy::Coordinators, 4);
    for late_node in 4..7 {
        (0..late_node).for_each(|node| {
            world
                .simulation
                .repair(format_host(node), format_host(late_node))
        });
        world.restart_node(late_node, world.copy_log(late_node));
    }
    for _ in 0..6000 {
        world.advance_time(Duration::from_millis(10));
        assert!(
            world.observations.borrow().replaced_nodes.is_empty(),
            "a restored log was replaced"
        );
    }
    // Without a leader, the late workers campaign too.
    world.restart_all_nodes();
    world.wait_for_new_runs();
    assert!(world.observations.borrow().replaced_nodes.is_empty());
}

#[test]
fn a_node_that_missed_a_restore_does_not_impose_its_later_generation() {
    check_late_nodes(restore_before_addition(VoterPolicy::All, 5), 6);
}

/// The late nodes are a third of their own 7, and their restore seems to be the later one.
#[test]
fn a_clock_that_was_set_back_between_two_restores_does_not_undo_the_second() {
    for voters in [VoterPolicy::All, VoterPolicy::Coordinators] {
        let world = restore_after_clock_change(voters, 5, Some(u64::MAX / 2));
        check_late_nodes(world, 7);
    }
}

/// Starts the nodes `5..node_count`, which have missed the restore, and then restarts all nodes.
fn check_late_nodes(mut world: World, node_count: NodeId) {
    for late_node in 5..node_count {
        (0..late_node)
            .for_each(|node| (world.simulation).repair(format_host(node), format_host(late_node)));
    }
    for nodes in [5..node_count, 0..node_count] {
        nodes.for_each(|node| world.restart_node(node, world.copy_log(node)));
        world.advance_time(Duration::from_secs(10));
        world.wait_for_new_runs();
    }
    assert!(world.observations.borrow().replaced_nodes.is_empty());
}

/// Of 6 nodes, the first two are down, node 2 restarts on a lagging log, and the others are wiped.
fn restart_with_lagging_log() -> World {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.wait_for_recovery();
    let lagging_log = world.copy_log(2);
    world.wait_for_new_runs();
    world.pause_clients();
    (0..2).for_each(|node| world.simulation.crash(format_host(node)));
    (2..6).for_each(|node| world.restart_node(node, lagging_log.clone().filter(|_| node == 2)));
    world
}

#[test]
fn a_lagging_log_beside_wiped_nodes_waits_for_the_missing_nodes() {
    let mut world = restart_with_lagging_log();
    world.advance_time(Duration::from_secs(40));
    assert!(
        !world.observations.borrow().members[&2].is_leader(),
        "the lagging log has a leader"
    );
    (0..2).for_each(|node| world.restart_node(node, world.copy_log(node)));
    world.resume_clients();
}

/// Earlier releases wrote no marker file, so this log is equal to a backup, and resumes.
#[test]
fn the_runs_that_a_lagging_log_without_a_marker_lacks_are_imported_once() {
    let mut world = restart_with_lagging_log();
    std::fs::remove_file(get_marker_path(&world.get_log_path(2))).unwrap();
    let expected = std::mem::take(&mut world.observations.borrow_mut().acknowledged);
    world.observations.borrow_mut().are_clients_paused = false;
    world.wait_for_new_runs();
    (0..2).for_each(|node| world.restart_node(node, world.copy_log(node)));
    world.wait_for_recovery();
    // A blocking thread reads the renamed log, in real time.
    for node in world.list_nodes() {
        while !list_markers(&world.get_log_path(node)).unwrap().is_empty() {
            world.advance_time(Duration::from_millis(10));
        }
    }
    world.wait_for_recovery();
    for member in world.observations.borrow().members.values() {
        let (state, store) = (
            member.watch_state().borrow().clone(),
            &member.replica.disk.store,
        );
        let runs = (1..=state.last_run_id).filter_map(|id| store.find_run(&state, id).unwrap());
        let keys = Vec::from_iter(runs.map(|run| run.submission.key.clone()));
        for key in expected.values() {
            assert_eq!(
                keys.iter().filter(|&actual| actual == key).count(),
                1,
                "key {key}"
            );
        }
    }
}

/// Restarts the only voter of 6 nodes with a log from before an addition, or with none.
fn roll_back_coordinator(has_log: bool, has_old_file: bool) -> World {
    let mut world = World::with_nodes(1, VoterPolicy::Coordinators);
    world.wait_for_recovery();
    world.pause_clients();
    let (log, file) = (
        world.copy_log(0),
        std::fs::read(get_file_path(&world, 0)).unwrap(),
    );
    world.request_addition(6);
    world.resume_clients();
    world.pause_clients();
    wait_for_cluster_files(&mut world, 6);
    if has_old_file {
        std::fs::write(get_file_path(&world, 0), file).unwrap();
    }
    world.restart_node(0, log.filter(|_| has_log));
    world
}

fn check_outdated_coordinator(has_log: bool, has_old_file: bool) {
    let mut world = roll_back_coordinator(has_log, has_old_file);
    world.advance_time(Duration::from_secs(20));
    world.resume_clients();
}

#[test]
fn workers_without_a_vote_end_the_leader_of_a_restored_image() {
    check_outdated_coordinator(true, true);
}

#[test]
fn a_worker_leads_if_the_coordinators_lack_an_addition() {
    check_outdated_coordinator(true, false);
    check_outdated_coordinator(false, false);
}

#[test]
fn one_current_worker_ends_the_leader_of_a_restored_image() {
    let mut world = roll_back_coordinator(true, true);
    (2..6).for_each(|node| world.kill_node(node));
    world.advance_time(Duration::from_secs(40));
    assert!(
        !world.observations.borrow().members[&0].is_leader(),
        "the restored image still leads"
    );
}

/// Every node keeps its marker file, so the log records no restore, as in an earlier release.
#[test]
fn one_late_node_does_not_undo_an_unrecorded_restore() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.wait_for_recovery();
    let (logs, file) = (
        world.copy_logs(),
        std::fs::read(get_file_path(&world, 0)).unwrap(),
    );
    world.request_addition(7);
    world.wait_for_recovery();
    world.pause_clients();
    wait_for_cluster_files(&mut world, 7);
    for (node, log) in (0..).zip(logs) {
        std::fs::write(get_file_path(&world, node), &file).unwrap();
        world.restart_node(node, log);
    }
    world.simulation.crash(format_host(6));
    world.advance_time(Duration::from_secs(10));
    world.restart_node(6, world.copy_log(6));
    world.advance_time(Duration::from_secs(40));
    assert_eq!(world.observations.borrow().replaced_nodes, [0; 0]);
    world.find_leader();
}

#[test]
fn wiped_workers_form_a_cluster_whose_coordinators_were_all_removed() {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.start_new_nodes();
    (0..3).for_each(|node| world.kill_node(node));
    for node in 3..6 {
        let config = ClusterConfig::load(&get_file_path(&world, node)).unwrap();
        (config.record_change(&config.generation, &[].into(), &[0, 1, 2].into())).unwrap();
    }
    world.wait_for_new_runs();
}

#[test]
fn a_large_entry_causes_a_snapshot_so_that_no_restart_replays_it() {
    let mut world = World::with_nodes(3, VoterPolicy::All);
    world.observations.borrow_mut().next_model = " ".repeat(5 << 20);
    world.wait_for_recovery();
    world.pause_clients();
    for member in world.observations.borrow().members.values() {
        assert!(read_snapshot(&member.replica.disk.store).unwrap().is_some());
    }
}

/// Grows `world` to `node_count` nodes, and gives the first `image_count` their cluster file from before.
/// Returns their logs of that time. With `has_restores`, one restore precedes those logs, and another
/// of the same backup follows them.
fn create_images(
    world: &mut World,
    node_count: usize,
    image_count: NodeId,
    has_restores: bool,
) -> Vec<Option<Vec<u8>>> {
    world.wait_for_recovery();
    world.pause_clients();
    let (backup, acknowledged) = (
        world.copy_log(0),
        world.observations.borrow().acknowledged.clone(),
    );
    let restore_backup = |world: &mut World| {
        if has_restores {
            std::fs::remove_file(get_marker_path(&world.get_log_path(0))).unwrap();
            world.observations.borrow_mut().acknowledged = acknowledged.clone();
            world.restore_backup(0, backup.clone(), Duration::ZERO);
            world.resume_clients();
            world.pause_clients();
        }
    };
    restore_backup(world);
    let images = Vec::from_iter((0..image_count).map(|node| world.copy_log(node)));
    let file = std::fs::read(get_file_path(world, 0)).unwrap();
    restore_backup(world);
    world.request_addition(node_count);
    world.resume_clients();
    world.pause_clients();
    wait_for_cluster_files(world, node_count);
    (0..image_count).for_each(|node| std::fs::write(get_file_path(world, node), &file).unwrap());
    images
}

/// The images are a third of the nodes. One other node starts once they have a leader.
fn check_image_leader_ends(image_count: NodeId, has_restores: bool) {
    let mut world = World::with_nodes(3, VoterPolicy::All);
    let images = create_images(
        &mut world,
        3 * image_count as usize,
        image_count,
        has_restores,
    );
    (world.list_nodes().into_iter()).for_each(|node| world.simulation.crash(format_host(node)));
    world.observations.borrow_mut().members.clear();
    for (node, image) in (0..).zip(images) {
        world.restart_node(node, image);
    }
    world.advance_time(Duration::from_secs(30));
    let leader = world.find_leader();
    world.restart_node(4, world.copy_log(4));
    world.advance_time(Duration::from_secs(20));
    assert!(
        world.observations.borrow().replaced_nodes.contains(&leader),
        "the restored images still lead"
    );
}

#[test]
fn a_worker_leads_if_the_only_voter_is_an_image_from_between_two_restores() {
    let mut world = World::with_nodes(4, VoterPolicy::Coordinators);
    for node in &mut (world.observations.borrow_mut().config.as_mut().unwrap()).nodes[1..] {
        node.role = Role::Worker;
    }
    let image = create_images(&mut world, 5, 1, true).remove(0);
    world.restart_node(0, image);
    world.resume_clients();
    assert_eq!(world.observations.borrow().replaced_nodes, [0]);
}

#[test]
fn one_current_node_ends_the_leader_of_images_that_are_a_third_of_the_nodes() {
    check_image_leader_ends(2, false);
}

#[test]
fn a_node_of_a_later_restore_ends_the_leader_of_images_from_between_two_restores() {
    check_image_leader_ends(3, true);
}

/// Those two are a third of the later generation, but they have no entry in common with it.
#[test]
fn one_late_node_does_not_end_a_second_formation() {
    let mut world = World::with_nodes(3, VoterPolicy::All);
    world.wait_for_recovery();
    let file = std::fs::read(get_file_path(&world, 0)).unwrap();
    world.request_addition(6);
    world.wait_for_recovery();
    world.pause_clients();
    wait_for_cluster_files(&mut world, 6);
    (2..6).for_each(|node| world.simulation.crash(format_host(node)));
    for node in 0..2 {
        std::fs::write(get_file_path(&world, node), &file).unwrap();
        world.restart_node(node, None);
    }
    world.observations.borrow_mut().acknowledged.clear();
    world.observations.borrow_mut().are_clients_paused = false;
    world.wait_for_new_runs();
    world.restart_node(4, world.copy_log(4));
    world.advance_time(Duration::from_secs(20));
    assert_eq!(world.observations.borrow().replaced_nodes, [0; 0]);
    assert!(world.find_leader() < 2);
}

/// The three voters of 9 nodes return with logs from after an addition that a restore has undone, and
/// with the restored cluster file. The workers start `worker_delay` after them.
fn check_old_voters(added_role: Role, worker_delay: Duration) {
    let mut world = World::with_nodes(9, VoterPolicy::Coordinators);
    world.wait_for_recovery();
    world.pause_clients();
    let (backup, config) = (world.copy_log(4), world.get_config());
    let acknowledged = world.observations.borrow().acknowledged.clone();
    world.observations.borrow_mut().pending_nodes = [(9, create_node(9, added_role))].into();
    world.resume_clients();
    world.pause_clients();
    wait_for_cluster_files(&mut world, 10);
    let old_logs = world.copy_logs();

    world.kill_node(9);
    world.old_logs.pop();
    world.observations.borrow_mut().members.remove(&9);
    for node in 0..9 {
        std::fs::write(
            get_file_path(&world, node),
            toml::to_string(&config).unwrap(),
        )
        .unwrap();
    }
    std::fs::remove_file(get_marker_path(&world.get_log_path(4))).unwrap();
    world.observations.borrow_mut().config = Some(config);
    world.observations.borrow_mut().acknowledged = acknowledged;
    world.restore_backup(4, backup, Duration::ZERO);
    world.resume_clients();
    world.pause_clients();

    (3..9).for_each(|node| world.simulation.crash(format_host(node)));
    (0..3).for_each(|node| world.restart_node(node, old_logs[node as usize].clone()));
    world.advance_time(worker_delay);
    (3..9).for_each(|node| world.restart_node(node, world.copy_log(node)));
    world.advance_time(Duration::from_secs(40));
    let replaced_nodes = world.observations.borrow().replaced_nodes.clone();
    assert_eq!(BTreeSet::from_iter(replaced_nodes), [0, 1, 2].into());
    world.resume_clients();
}

#[test]
fn old_voters_with_a_discarded_generation_defer_to_the_restored_workers() {
    check_old_voters(Role::Worker, Duration::ZERO);
    check_old_voters(Role::Coordinator, Duration::ZERO);
}

#[test]
fn old_voters_with_a_discarded_generation_wait_for_late_workers() {
    check_old_voters(Role::Worker, Duration::from_secs(40));
}

#[test]
fn a_large_model_causes_no_snapshot_while_it_is_queued() {
    let mut world = World::with_nodes(3, VoterPolicy::All);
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
