//! Requests from the leader of a lost history, as after the suspension of its machine.
//!
//! The simulator cannot stop the clock of one host, so a mock sends those requests.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::raft::VoteRequest;
use tokio::time::sleep;

use super::World;
use super::host::SimulatedNetwork;
use super::restores::restore_before_addition;
use crate::config::VoterPolicy;
use crate::raft::history::{LogContent, LogSummary};
use crate::raft::link::Links;
use crate::raft::messages::{Admission, Generations, Message, Reply, Request, Target};
use crate::raft::types::Vote;
use crate::{Generation, NodeId};

const MOCK_HOST: &str = "stale-leader";
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

fn create_message(generation: &Generation, leader: Option<Vote>, request: Request) -> Arc<Message> {
    Arc::new(Message {
        sender_generations: Generations {
            stored: generation.clone(),
            settled: generation.clone(),
            restored_at_ms: 0,
        },
        leader,
        is_large: false,
        request,
    })
}

fn create_leader_message(generation: &Generation) -> Arc<Message> {
    let log = LogSummary {
        content: LogContent {
            committed_length: 1,
            has_runs: true,
        },
        ..LogSummary::default()
    };
    let vote = Vote::new_committed(1000.into(), 5);
    create_message(generation, Some(vote), Request::VerifyLeader(log))
}

/// Returns the generation of the restored logs, and one that they lack.
fn create_generations() -> [Generation; 2] {
    let later = Generation::default().create_successor(7, Default::default());
    [Generation::default(), later]
}

impl World {
    /// Starts a host that repeats `message` to the first 5 nodes.
    fn start_mock_leader(&mut self, message: Arc<Message>, admissions: MockAdmissions) {
        let create_admission = |incarnation| Admission {
            incarnation,
            catch_up_log_id: None,
        };
        let (config, observations) = (self.get_config(), self.observations.borrow());
        let targets = Vec::from_iter(config.iter_nodes().take(5).map(|(node_id, node)| Target {
            node_id,
            address: node.address.clone(),
            admission:
                (admissions == MockAdmissions::Old).then(|| {
                    create_admission(observations.members[&node_id].replica.gate.incarnation)
                }),
        }));
        self.simulation.host(MOCK_HOST, move || {
            let (message, targets) = (message.clone(), targets.clone());
            async move {
                let links = Links::new(Arc::new(SimulatedNetwork::default()));
                let send_requests = async |mut target: Target| {
                    loop {
                        let call =
                            links.call_directly(target.clone(), message.clone(), REQUEST_INTERVAL);
                        if let Some(Reply::NotAdmitted(incarnation)) = call.await
                            && admissions == MockAdmissions::Current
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

    #[track_caller]
    fn assert_no_log_is_replaced(&mut self, duration: Duration) {
        self.advance_time(duration);
        assert_eq!(self.observations.borrow().replaced_nodes, [0 as NodeId; 0]);
        self.wait_for_new_runs();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum MockAdmissions {
    /// The sender has no quorum.
    None,
    /// The sender has no quorum, but had admitted the processes that run now.
    Old,
    /// The sender has a quorum, so it issues each admission that a node asks for.
    Current,
}

/// The log of a second formation records no restore, and neither does that of a first one.
fn form_cluster() -> World {
    let mut world = World::with_nodes(6, VoterPolicy::All);
    world.wait_for_recovery();
    world
}

#[test]
fn only_a_leader_that_keeps_its_quorum_replaces_a_restored_log() {
    for generation in create_generations() {
        let message = create_leader_message(&generation);
        let mut world = restore_before_addition(VoterPolicy::All, 5);
        world.start_mock_leader(message.clone(), MockAdmissions::None);
        world.assert_no_log_is_replaced(Duration::from_secs(45));

        let mut world = restore_before_addition(VoterPolicy::All, 5);
        world.start_mock_leader(message, MockAdmissions::Current);
        world.advance_time(Duration::from_secs(2));
        assert!(!world.observations.borrow().replaced_nodes.is_empty());
    }
}

#[test]
fn a_leader_without_a_quorum_replaces_no_log_of_another_formation() {
    for generation in create_generations() {
        for admissions in [MockAdmissions::None, MockAdmissions::Old] {
            let mut world = form_cluster();
            world.start_mock_leader(create_leader_message(&generation), admissions);
            world.assert_no_log_is_replaced(Duration::from_secs(5));
        }
    }
}

#[test]
fn a_leader_without_a_quorum_replaces_no_log_during_a_failover_or_a_restart() {
    for generation in create_generations() {
        let mut world = restore_before_addition(VoterPolicy::All, 6);
        world.start_mock_leader(create_leader_message(&generation), MockAdmissions::None);
        let leader = world.find_leader();
        world.restart_node(leader, world.copy_log(leader));
        world.assert_no_log_is_replaced(Duration::from_secs(5));
        (0..6).for_each(|node| world.restart_node(node, world.copy_log(node)));
        world.assert_no_log_is_replaced(Duration::from_secs(5));
    }
}

#[test]
fn a_stale_candidate_or_leader_does_not_impose_its_generation_on_empty_logs() {
    let [_, generation] = create_generations();
    let vote = Request::Vote(VoteRequest::new(Vote::new(1.into(), 5), None));
    for message in [
        create_message(&generation, None, vote),
        create_leader_message(&generation),
    ] {
        let mut world = World::with_nodes(6, VoterPolicy::All);
        world.start_new_nodes();
        world.start_mock_leader(message, MockAdmissions::None);
        world.wait_for_recovery();
        world.assert_no_log_is_replaced(Duration::from_secs(5));
    }
}
