//! Faults between the steps of a recovery, each of which defeats a weaker rule.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::RunSpec;
use fleetcheck_testkit::seeds::check_seeds;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;

use super::{World, format_host};
use crate::NodeId;
use crate::log::{Command, Submission};
use crate::raft::LogMember;

impl World {
    /// Delays all messages between the nodes until [`Self::release_link`].
    fn hold_link(&self, left: NodeId, right: NodeId) {
        self.simulation.hold(format_host(left), format_host(right));
    }

    fn release_link(&self, left: NodeId, right: NodeId) {
        self.simulation
            .release(format_host(left), format_host(right));
    }

    /// Returns the first member that satisfies `predicate`, once there is one.
    fn wait_for_member(&mut self, predicate: impl Fn(&LogMember) -> bool) -> Arc<LogMember> {
        let find_member = |world: &Self| {
            let members = &world.observations.borrow().members;
            members.values().find(|member| predicate(member)).cloned()
        };
        self.wait_until(|world| find_member(world).is_some());
        find_member(self).unwrap()
    }

    /// Returns three idle members, and a copy of each log that lacks some runs.
    fn create_with_old_logs(seed: u64) -> (Self, Vec<Option<Vec<u8>>>) {
        let mut world = Self::with_seed(seed, 3);
        world.wait_for_recovery();
        let old_logs = world.copy_logs();
        world.wait_for_new_runs();
        world.pause_clients();
        (world, old_logs)
    }
}

fn get_state(member: &LogMember) -> ServerState {
    member.replica.raft.metrics().borrow_watched().state
}

/// Only the leader is faulty. The witness answers a poll and then stores an entry, which is acknowledged.
/// The leader loses that entry, and then answers the same poll.
#[test]
fn an_entry_that_is_committed_between_two_answers_of_a_poll_is_kept() {
    let statistics = check_seeds(8, |seed, statistics| {
        let (mut world, old_logs) = World::create_with_old_logs(seed);
        let leader = world.find_leader();
        let others = Vec::from_iter((0..3).filter(|&node| node != leader));
        let (candidate, witness) = (others[0], others[1]);
        world.hold_link(leader, candidate);
        world.hold_link(leader, witness);
        world.restart_node(candidate, world.copy_log(candidate));
        let witness_member = world.get_member(witness);
        let get_poll_time = || witness_member.replica.leadership.get_contact().polled_at;
        let previous_poll_time = get_poll_time();
        world.wait_until(|_| get_poll_time() != previous_poll_time);

        world.release_link(leader, witness);
        let (observations, run_count) = (world.observations.clone(), world.count_runs());
        world.observations.borrow_mut().leader_task = Some(Box::new(move |member| {
            Box::pin(async move {
                _ = member.replica.raft.trigger().reset_backoff([witness]).await;
                // openraft accepts a write only while a quorum has answered within the lease.
                while member.confirm_leadership().await.is_err() {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                let submission = Submission::new(RunSpec::new("model.m", ""));
                let key = submission.key.clone();
                let run = member
                    .propose_command(Command::create_submit(submission))
                    .await;
                (observations.borrow_mut().acknowledged).extend(run.map(|run| (run, key)));
            })
        }));
        world.wait_until(|world| world.count_runs() > run_count);

        world.hold_link(leader, witness);
        let old_log = old_logs[leader as usize].clone().filter(|_| seed % 2 == 0);
        world.restart_node(leader, old_log);
        world.advance_time(Duration::from_millis(100));
        world.release_link(leader, candidate);
        world.advance_time(Duration::from_millis(500));
        let term = world.get_member(candidate).replica.get_term();
        statistics.add_cases(
            "outdated candidate",
            (term > witness_member.replica.get_term()
                || get_state(&world.get_member(candidate)) != ServerState::Follower)
                .into(),
        );
        world.release_link(leader, witness);
        world.resume_clients();
    });
    statistics.assert_cases_occur(&["outdated candidate"]);
}

/// The voter has forgotten its vote, so the votes never existed at one time.
#[test]
fn the_vote_of_an_incarnation_that_has_ended_does_not_count() {
    let statistics = check_seeds(4, |seed, statistics| {
        let (mut world, old_logs) = World::create_with_old_logs(seed);
        world.restart_all_nodes();
        let candidate = world.wait_for_member(|member| get_state(member) == ServerState::Candidate);
        let (node, term) = (candidate.replica.node_id, candidate.replica.get_term());
        let (voter, late_voter) = ((node + 1) % 3, (node + 2) % 3);
        world.hold_link(node, late_voter);
        world.advance_time(Duration::from_millis(300));
        // The late voter may have answered before its link was held.
        if [voter, late_voter].map(|node| world.get_member(node).replica.get_term() == term)
            != [true, false]
        {
            return;
        }
        statistics.count_case("one vote");
        world.restart_node(voter, old_logs[voter as usize].clone());
        world.release_link(node, late_voter);
        world.wait_until(|_| {
            let is_in_term = candidate.replica.get_term() == term;
            assert!(!is_in_term || get_state(&candidate) != ServerState::Leader);
            !is_in_term
        });
        world.resume_clients();
    });
    statistics.assert_cases_occur(&["one vote"]);
}

/// A member with an old disk may have voted in any term that another member has seen.
#[test]
fn the_term_of_a_recovery_exceeds_that_of_every_answer() {
    let (mut world, _) = World::create_with_old_logs(0);
    let old_logs = world.copy_logs();
    // Node 2 alone raises its term, and keeps its log.
    (0..2).for_each(|node| world.crash_node(node));
    world.advance_time(Duration::from_secs(10));
    let member = world.get_member(2);
    world.simulation.client("voter", async move {
        member.replica.abandon_term(50.into()).await;
        Ok(())
    });
    world.advance_time(Duration::from_secs(1));
    world.restart_node(2, world.copy_log(2));
    (0..2).for_each(|node| world.restart_node(node, old_logs[node as usize].clone()));
    let candidate = world.wait_for_member(|member| get_state(member) == ServerState::Candidate);
    assert_ne!(candidate.replica.node_id, 2);
    assert_eq!(candidate.replica.get_term().get_counter(), 51);
}

#[test]
fn a_majority_of_restarted_members_does_not_commit_the_first_entry() {
    check_seeds(4, |seed, _| {
        let (mut world, _) = World::create_with_old_logs(seed);
        world.restart_all_nodes();
        let leader = world.wait_for_member(|member| get_state(member) == ServerState::Leader);
        let node = leader.replica.node_id;
        let (follower, late_follower) = ((node + 1) % 3, (node + 2) % 3);
        world.hold_link(node, late_follower);
        world.advance_time(Duration::from_secs(1));
        let first_log_id = leader.replica.get_last_log_id();
        assert_eq!(
            world.get_member(follower).replica.get_last_log_id(),
            first_log_id
        );
        assert!(!leader.replica.has_applied_own_entry() && !leader.replica.is_confirmed());
        world.release_link(node, late_follower);
        world.resume_clients();
    });
}

/// It answers polls and votes, but no entry reaches it.
#[test]
fn a_participant_that_never_catches_up_only_delays_a_recovery() {
    let mut world = World::with_nodes(3);
    world.observations.borrow_mut().next_model = " ".repeat(50_000);
    world.wait_for_recovery();
    world.pause_clients();
    let addresses = vec![world.config.nodes[2].address.clone()];
    world.observations.borrow_mut().low_mtu_addresses =
        [0, 1].map(|node| (node, addresses.clone())).into();
    world.restart_all_nodes();
    world.restart_node(2, None);
    world.observations.borrow_mut().are_clients_paused = false;
    world.wait_for_new_runs();
}
