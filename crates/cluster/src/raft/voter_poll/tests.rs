use openraft::LogIdOptionExt;

use super::*;
use crate::generation::RestoreId;
use crate::raft::types::{LogId, Vote};

fn create_position(is_confirmed: bool, last_index: Option<u64>) -> Position {
    let leader_id = Vote::new(1.into(), 0).leader_id;
    Position {
        is_confirmed,
        is_voter: true,
        may_lead: true,
        common_length: last_index.map_or(0, |index| index + 1),
        last_log_id: last_index.map(|index| LogId::new(leader_id, index)),
        ..Position::default()
    }
}

/// Node 0 polls `voter_count` voters, of which the first `positions.len()` answer.
fn decide(voter_count: usize, positions: &[Position]) -> Decision {
    create_poll(voter_count as NodeId, voter_count as NodeId, positions).decide()
}

#[test]
fn a_confirmed_majority_elects() {
    let positions = vec![create_position(true, Some(5)); 5];
    assert_eq!(decide(9, &positions), Decision::Elect);
    assert_eq!(
        decide(9, &positions[..4]),
        Decision::Wait(WaitCause::NoMajority)
    );
}

#[test]
fn a_power_loss_needs_more_than_a_majority_until_the_grace_ends() {
    let mut positions = vec![create_position(false, Some(5)); 8];
    assert_eq!(decide(9, &positions), Decision::Recover);
    assert_eq!(
        decide(9, &positions[..7]),
        Decision::Wait(WaitCause::TooFewLogs)
    );
    for position in &mut positions {
        position.leaderless_time = RECOVERY_GRACE;
    }
    assert_eq!(decide(9, &positions[..6]), Decision::Recover);
    assert_eq!(
        decide(9, &positions[..5]),
        Decision::Wait(WaitCause::TooFewLogs)
    );
}

#[test]
fn wiped_voters_do_not_form_a_new_cluster_beside_a_log() {
    let mut positions = vec![create_position(false, None); 7];
    for position in &mut positions {
        position.leaderless_time = RECOVERY_GRACE;
    }
    assert_eq!(decide(9, &positions), Decision::Recover);
    positions[6].last_log_id = create_position(false, Some(5)).last_log_id;
    assert_eq!(decide(9, &positions), Decision::Defer(6));
    positions.swap(0, 6);
    assert_eq!(decide(9, &positions), Decision::Wait(WaitCause::TooFewLogs));
}

#[test]
fn a_wiped_candidate_defers_to_a_voter_although_a_learner_has_the_longest_log() {
    let learner = Position {
        is_voter: false,
        ..create_position(true, Some(6))
    };
    let mut positions = vec![
        create_position(false, None),
        create_position(true, Some(5)),
        learner,
    ];
    assert_eq!(decide(3, &positions), Decision::Defer(1));
    positions[1] = create_position(false, None);
    assert_eq!(decide(3, &positions), Decision::Defer(2));
}

/// For example, removed nodes with an old cluster file beside rolled-back ones with the current file.
#[test]
fn a_candidate_waits_if_any_voter_knows_of_a_later_generation() {
    let mut positions = vec![create_position(false, Some(5)); 6];
    assert_eq!(decide(6, &positions), Decision::Recover);
    positions[5].generations.settled =
        Generation::default().create_successor(6, RestoreId::default());
    assert_eq!(
        decide(6, &positions),
        Decision::Wait(WaitCause::OutdatedLog)
    );
}

/// Enumerates every way to distribute the voters over the classes below. A majority stored entry
/// 5, at most a third has since lost it, and any number is slow to answer.
#[test]
fn a_candidate_that_lacks_a_committed_entry_never_proceeds() {
    // (is confirmed, last index, stored the entry, lost it)
    let classes = [
        (true, Some(5), true, false),
        (false, Some(5), true, false),
        (true, Some(4), false, false),
        (false, Some(4), false, false),
        (false, Some(4), true, true),
        (false, None, true, true),
    ];
    let mut scenario_count = 0;
    for voter_count in 1..=7 {
        for code in 0..classes.len().pow(voter_count as u32) {
            let digit = |index| code / classes.len().pow(index as u32) % classes.len();
            let voters: Vec<_> = (0..voter_count).map(|i| classes[digit(i)]).collect();
            let stored_count = voters.iter().filter(|voter| voter.2).count();
            let lost_count = voters.iter().filter(|voter| voter.3).count();
            if stored_count <= voter_count / 2
                || lost_count > voter_count / 3
                || voters[0].1 == Some(5)
            {
                continue;
            }
            let positions: Vec<_> = voters.iter().map(|v| create_position(v.0, v.1)).collect();
            for answer_count in 1..=voter_count {
                let decision = decide(voter_count, &positions[..answer_count]);
                assert!(
                    matches!(decision, Decision::Wait(_) | Decision::Defer(_)),
                    "{decision:?} with {answer_count} answers of {voters:?}"
                );
                scenario_count += 1;
            }
        }
    }
    assert!(scenario_count > 100_000);
}

fn create_poll(voter_count: NodeId, node_count: NodeId, positions: &[Position]) -> VoterPoll {
    let own_length = positions[0].last_log_id.next_index();
    let positions = positions.iter().map(|position| Position {
        common_length: position.common_length.min(own_length),
        ..position.clone()
    });
    VoterPoll {
        voter_sets: vec![(0..voter_count).collect()],
        nodes: (0..node_count).collect(),
        eligible_nodes: (0..voter_count).collect(),
        positions: (0..).zip(positions).collect(),
        ..VoterPoll::default()
    }
}

fn expire_grace(positions: &mut [Position]) {
    for position in positions {
        position.leaderless_time = RECOVERY_GRACE;
    }
}

#[test]
fn old_voters_that_are_a_third_of_the_nodes_do_not_recover_without_the_learners() {
    let learner = Position {
        is_voter: false,
        ..create_position(true, Some(9))
    };
    let mut positions = vec![create_position(false, Some(5)); 3];
    positions.resize(9, learner);
    expire_grace(&mut positions);
    assert_eq!(create_poll(3, 9, &positions).decide(), Decision::Defer(3));
    let decision = create_poll(3, 9, &positions[..3]).decide();
    assert_eq!(decision, Decision::Wait(WaitCause::TooFewLogs));
}

#[test]
fn a_backup_is_restored_with_two_thirds_once_the_grace_ends() {
    let decide = |node_count, positions: &[Position]| {
        let mut poll = create_poll(node_count, node_count, positions);
        poll.is_backup = true;
        poll.decide()
    };
    let mut positions = vec![create_position(false, None); 5];
    positions[0] = create_position(false, Some(5));
    assert_eq!(decide(7, &positions), Decision::Wait(WaitCause::TooFewLogs));
    expire_grace(&mut positions);
    assert_eq!(decide(7, &positions), Decision::Recover);
    // One wiped node of three may have shared a commit with the missing one.
    assert_eq!(
        decide(3, &positions[..2]),
        Decision::Wait(WaitCause::TooFewLogs)
    );
}

#[test]
fn no_cluster_forms_while_a_node_verifies_its_log() {
    let mut positions = vec![create_position(false, None); 5];
    expire_grace(&mut positions);
    let mut poll = create_poll(6, 6, &positions);
    poll.has_loading_node = true;
    assert_eq!(poll.decide(), Decision::Wait(WaitCause::Loading));
}

#[test]
fn only_the_side_of_a_fork_with_more_than_a_third_recovers() {
    let create_side = |last_index, common_length, node_count| {
        let mut position = create_position(false, Some(last_index));
        (position.content.committed_length, position.common_length) = (last_index, common_length);
        vec![position; node_count]
    };
    let decide_fork = |own_count| {
        decide(
            6,
            &[
                create_side(9, 10, own_count),
                create_side(20, 5, 6 - own_count),
            ]
            .concat(),
        )
    };
    assert_eq!(decide_fork(4), Decision::Recover);
    assert_eq!(decide_fork(3), Decision::Wait(WaitCause::Fork));
    assert_eq!(decide_fork(2), Decision::Defer(2));
}

#[test]
fn a_recovery_ignores_the_longer_log_of_a_node_that_reaches_too_few_others() {
    let mut positions = vec![create_position(false, Some(5)); 6];
    positions[1] = create_position(false, Some(6));
    expire_grace(&mut positions);
    assert_eq!(create_poll(3, 6, &positions).decide(), Decision::Defer(1));
    positions[1].is_isolated = create_poll(3, 6, &positions[..2]).is_isolated();
    assert_eq!(create_poll(3, 6, &positions).decide(), Decision::Recover);
    positions[1].content.committed_length = 7;
    assert_eq!(create_poll(3, 6, &positions).decide(), Decision::Defer(1));
}

/// Of 6 nodes, `log_count` answer from a restored log, and one is wiped and has a later cluster file.
fn decide_with_later_file(log_count: usize) -> Decision {
    decide_with_restore_ids(log_count, RestoreId::default(), RestoreId::default())
}

fn decide_with_restore_ids(
    log_count: usize,
    restore_id: RestoreId,
    file_restore_id: RestoreId,
) -> Decision {
    let mut positions = vec![
        Position {
            restore_id,
            ..create_position(false, Some(5))
        };
        log_count
    ];
    positions.push(create_position(false, None));
    positions[log_count].generations.settled =
        Generation::default().create_successor(7, file_restore_id);
    expire_grace(&mut positions);
    decide(6, &positions)
}

#[test]
fn a_wiped_node_that_missed_a_restore_does_not_block_a_recovery() {
    assert_eq!(decide_with_later_file(5), Decision::Recover);
    assert_eq!(
        decide_with_later_file(3),
        Decision::Wait(WaitCause::OutdatedLog)
    );
}

#[test]
fn two_thirds_recover_beside_a_wiped_node_that_missed_a_restore() {
    let restore_id = RestoreId::create_random();
    assert_eq!(
        decide_with_restore_ids(4, restore_id, restore_id),
        Decision::Wait(WaitCause::OutdatedLog),
        "the addition followed the restore"
    );
    assert_eq!(
        decide_with_restore_ids(4, restore_id, RestoreId::default()),
        Decision::Recover,
        "the wiped node blocks the recovery"
    );
}

#[test]
fn a_third_of_the_disks_from_between_two_restores_does_not_block_a_recovery() {
    let generation = Generation::default().create_successor(7, RestoreId::default());
    let mut positions = vec![create_position(false, Some(9)); 4];
    for position in &mut positions {
        position.generations.stored = generation.clone();
        position.generations.settled = generation.clone();
    }
    let restore_id = RestoreId::create_random();
    positions.resize(
        6,
        Position {
            restore_id,
            ..create_position(false, Some(5))
        },
    );
    let poll = VoterPoll {
        generation,
        ..create_poll(7, 7, &positions)
    };
    assert_eq!(poll.decide(), Decision::Recover);
}

#[test]
fn one_fork_does_not_outweigh_five_logs_without_a_commit_index() {
    let current = create_position(false, Some(9));
    let mut fork = create_position(false, Some(99));
    fork.content.committed_length = 64;
    let diverge = |position: &Position| Position {
        common_length: 4,
        ..position.clone()
    };
    let positions = [vec![current.clone(); 5], vec![diverge(&fork)]].concat();
    assert_eq!(decide(6, &positions), Decision::Recover);
    let positions = [vec![fork], vec![diverge(&current); 5]].concat();
    assert_eq!(decide(6, &positions), Decision::Defer(1));
}

#[test]
fn an_old_third_counts_every_restored_node_as_missing() {
    let generation = Generation::default().create_successor(6, RestoreId::default());
    let mut old = create_position(false, Some(9));
    (old.generations.stored, old.generations.settled) = (generation.clone(), generation.clone());
    let restored = Position {
        restore_id: RestoreId::create_random(),
        ..create_position(false, Some(5))
    };
    let positions = [vec![old; 3], vec![restored; 3]].concat();
    let poll = VoterPoll {
        generation,
        ..create_poll(6, 6, &positions)
    };
    assert_eq!(poll.decide(), Decision::Wait(WaitCause::OutdatedLeader));
}

/// The nodes cannot replace their cluster file, so no removal looks settled.
#[test]
fn a_cluster_that_has_shrunk_recovers_with_its_first_cluster_file() {
    let generation = Generation::default().create_successor(3, RestoreId::default());
    let mut position = create_position(false, Some(9));
    position.generations.stored = generation.clone();
    let poll = VoterPoll {
        generation,
        listed_node_count: 9,
        ..create_poll(3, 3, &vec![position; 3])
    };
    assert_eq!(poll.decide(), Decision::Recover);
}

/// The three voters are more than a third of their own 8 nodes, but not of the 9 restored ones.
#[test]
fn old_voters_from_after_an_undone_removal_wait_for_the_restored_nodes() {
    let generation = Generation::default().create_successor(8, RestoreId::default());
    let mut old = create_position(false, Some(9));
    old.generations.stored = generation.clone();
    let mut restored = Position {
        restore_id: RestoreId::create_random(),
        common_length: 5,
        ..create_position(false, Some(9))
    };
    (
        old.content.committed_length,
        restored.content.committed_length,
    ) = (10, 10);
    let mut positions = [vec![old; 3], vec![restored]].concat();
    expire_grace(&mut positions);
    let mut poll = VoterPoll {
        generation,
        listed_node_count: 9,
        ..create_poll(3, 8, &positions)
    };
    assert_eq!(poll.decide(), Decision::Wait(WaitCause::Fork));
    // The last restore was not recorded, so that of the old voters seems to be the later one.
    poll.positions
        .get_mut(&0)
        .unwrap()
        .generations
        .restored_at_ms = 1;
    assert_eq!(poll.decide(), Decision::Wait(WaitCause::Fork));
    // No restore was ever recorded, and only the candidate's cluster file shows one.
    let mut unrecorded = poll.clone();
    unrecorded.positions.get_mut(&3).unwrap().restore_id = RestoreId::default();
    unrecorded
        .positions
        .get_mut(&0)
        .unwrap()
        .reverted_member_count = 9;
    assert_eq!(unrecorded.decide(), Decision::Wait(WaitCause::RevertedFile));
    poll.positions.remove(&3);
    assert_eq!(poll.decide(), Decision::Wait(WaitCause::TooFewLogs));
}

/// The cluster file still lists 9 nodes, and one of the 4 members has a disk from between two restores.
#[test]
#[should_panic(expected = "the cluster waits for the current file")]
fn known_issue_a_disk_from_an_earlier_restore_does_not_block_a_cluster_that_has_shrunk() {
    let generation = Generation::default().create_successor(4, RestoreId::default());
    let mut current = create_position(false, Some(9));
    current.content.committed_length = 10;
    let mut old = Position {
        restore_id: RestoreId::create_random(),
        common_length: 5,
        ..current.clone()
    };
    current.generations.stored = generation.clone();
    (
        old.generations.restored_at_ms,
        current.generations.restored_at_ms,
    ) = (1, 2);
    let poll = VoterPoll {
        generation,
        listed_node_count: 9,
        ..create_poll(4, 4, &[vec![current; 3], vec![old]].concat())
    };
    assert_eq!(
        poll.decide(),
        Decision::Recover,
        "the cluster waits for the current file"
    );
}

/// A restore has undone the removal of 5 of 9 nodes, and only three old disks are running.
#[test]
fn old_disks_from_after_many_undone_removals_wait_for_the_restored_nodes() {
    let generation = Generation::default().create_successor(4, RestoreId::default());
    let mut old = create_position(false, Some(9));
    old.generations.stored = generation.clone();
    old.reverted_member_count = 9;
    let mut positions = vec![old; 3];
    expire_grace(&mut positions);
    for voter_count in [3, 4] {
        let mut poll = VoterPoll {
            generation: generation.clone(),
            listed_node_count: 9,
            ..create_poll(voter_count, 4, &positions)
        };
        // Only two thirds of the 4 nodes with their later cluster file outweigh the restored ones.
        for node in 0..3 {
            assert_eq!(poll.decide(), Decision::Wait(WaitCause::RevertedFile));
            let position = poll.positions.get_mut(&node).unwrap();
            position.generations.settled = generation.clone();
            position.reverted_member_count = 0;
        }
        assert_eq!(poll.decide(), Decision::Recover);
    }
}

/// The cluster has replaced its 3 nodes, and 2 of them restart with the file that lists all 6.
#[test]
#[should_panic(expected = "the cluster waits for the current file")]
fn known_issue_a_moved_cluster_recovers_with_an_earlier_cluster_file() {
    let generation = Generation::default().create_successor(6, RestoreId::default());
    let mut position = create_position(false, Some(9));
    (position.generations.stored, position.reverted_member_count) = (generation.clone(), 6);
    let mut positions = vec![position; 2];
    expire_grace(&mut positions);
    let poll = VoterPoll {
        generation,
        listed_node_count: 6,
        ..create_poll(3, 3, &positions)
    };
    assert_eq!(
        poll.decide(),
        Decision::Recover,
        "the cluster waits for the current file"
    );
}

/// A restore has undone the removal of 6 of 9 nodes, and the other 3 have the restored cluster file.
#[test]
fn empty_disks_do_not_outweigh_the_restored_cluster_file_of_an_old_disk() {
    let generation = Generation::default().create_successor(3, RestoreId::default());
    let mut positions = vec![create_position(false, None); 3];
    positions[0] = create_position(false, Some(9));
    positions[0].generations.stored = generation.clone();
    positions[0].reverted_member_count = 9;
    let poll = VoterPoll {
        generation,
        listed_node_count: 9,
        ..create_poll(3, 3, &positions)
    };
    assert_eq!(poll.decide(), Decision::Wait(WaitCause::RevertedFile));
}
