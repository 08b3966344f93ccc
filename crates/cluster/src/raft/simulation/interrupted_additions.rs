//! Every state in which a power loss can leave an addition that doubles the voters.

use std::fs;
use std::time::Duration;

use super::restores::{get_file_path, wait_for_cluster_file, wait_for_cluster_files};
use super::{World, format_host};
use crate::NodeId;
use crate::config::{ClusterConfig, VoterPolicy};

/// How much of the addition a voter has made durable.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Progress {
    None,
    /// The log has the entry.
    Stored,
    /// The cluster file has the generation and the added nodes too.
    Settled,
    /// The log lags, so the cluster file has only the generation.
    SettledWithoutEntry,
}

/// Restarts three voters with `progress`, and follows the advice of their warning.
fn check_recovery(progress: [Progress; 3]) {
    println!("progress: {progress:?}");
    let mut world = World::with_nodes(3, VoterPolicy::All);
    world.wait_for_recovery();
    world.pause_clients();
    let old_logs = world.copy_logs();
    let old_file = fs::read(get_file_path(&world, 0)).unwrap();
    world.request_addition(6);
    let nodes = std::mem::take(&mut world.observations.borrow_mut().pending_nodes);
    let added_nodes = nodes.clone();
    let generation =
        world.run_on_leader(async |leader| leader.membership.add_nodes(added_nodes).await.unwrap());
    wait_for_cluster_files(&mut world, 6);

    for (node, progress) in (0..).zip(progress) {
        world.simulation.crash(format_host(node));
        let path = get_file_path(&world, node);
        if progress != Progress::Settled {
            fs::write(&path, &old_file).unwrap();
        }
        if progress == Progress::SettledWithoutEntry {
            let config = ClusterConfig::load(&path).unwrap();
            (config.record_change(&generation, &[].into(), &[].into())).unwrap();
        }
        let log = match progress {
            Progress::Stored | Progress::Settled => world.copy_log(node),
            _ => old_logs[node as usize].clone(),
        };
        world.restart_node(node, log);
    }
    world.advance_time(Duration::from_secs(30));
    if is_settled(&progress) {
        let has_entry = |it: &Progress| matches!(it, Progress::Stored | Progress::Settled);
        let node = progress.iter().position(has_entry).unwrap() as NodeId;
        assert_eq!(
            world.observations.borrow().members[&node]
                .get_generations()
                .settled,
            generation,
            "the cluster file of node {node} never lists the added nodes"
        );
        wait_for_cluster_file(&mut world, node, 6);
        let config = ClusterConfig::load(&get_file_path(&world, node)).unwrap();
        world.observations.borrow_mut().config = Some(config);
    } else {
        world.find_leader();
        world.observations.borrow_mut().pending_nodes = nodes;
    }
    world.resume_clients();
}

fn is_settled(progress: &[Progress]) -> bool {
    (progress.iter()).any(|it| matches!(it, Progress::Settled | Progress::SettledWithoutEntry))
}

/// Checks every state in which node 0, which was the leader, has `leader_progress`.
fn check_all_states(leader_progress: Progress) {
    use Progress::*;
    let values = [None, Stored, Settled, SettledWithoutEntry];
    for (index, &first) in values.iter().enumerate() {
        for &second in &values[index..] {
            let progress = [leader_progress, first, second];
            let copies = progress.iter().filter(|it| matches!(it, Stored | Settled));
            // Only a committed addition is settled.
            if copies.count() >= 2 || !is_settled(&progress) {
                check_recovery(progress);
            }
        }
    }
}

#[test]
fn the_cluster_recovers_if_the_leader_lacks_the_addition() {
    check_all_states(Progress::None);
    check_all_states(Progress::SettledWithoutEntry);
}

#[test]
fn the_cluster_recovers_if_the_leader_has_stored_the_addition() {
    check_all_states(Progress::Stored);
}

#[test]
fn the_cluster_recovers_if_the_leader_has_settled_the_addition() {
    check_all_states(Progress::Settled);
}
