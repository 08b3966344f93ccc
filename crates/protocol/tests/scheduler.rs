//! The scheduler's decisions on exhaustion, missing workers and sessions, with scripted workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fleetcheck_protocol::message::{
    Heartbeat, Hello, LeaderMessage, Outcome, Peer, Role, RunEpoch, RunMetrics, WorkerId,
    WorkerMessage,
};
use fleetcheck_protocol::status::WorkerMetrics;
use fleetcheck_protocol::{LogProposal, NodeId, RunId, RunRecord, Scheduler, SchedulerOutput};

const COORDINATOR: NodeId = 100;
const FIRST_TOKEN_WORKER: NodeId = 1000;

struct Harness {
    scheduler: Scheduler,
    now: Duration,
    connected: BTreeSet<NodeId>,
    /// The last epoch of each run, with the members that have not been released.
    epochs: BTreeMap<RunId, (u64, BTreeSet<NodeId>)>,
    ended_runs: BTreeSet<RunId>,
    /// What each `Hello` reports.
    held_runs: BTreeMap<RunId, Option<RunEpoch>>,
}

fn create_id(node: NodeId) -> WorkerId {
    WorkerId {
        node,
        incarnation: 0,
    }
}

fn create_record(run: RunId) -> RunRecord {
    RunRecord {
        run,
        is_full_width: true,
        disk_limit: Some(800),
        ..RunRecord::default()
    }
}

impl Harness {
    /// Connects `connected_count` of `worker_count` workers, and starts `run_count` runs at full width.
    fn new(worker_count: NodeId, connected_count: NodeId, run_count: RunId) -> Self {
        let records = (1..=run_count).map(create_record);
        let mut harness = Self {
            scheduler: Scheduler::new(Duration::ZERO, 1, records.collect()),
            now: Duration::ZERO,
            connected: BTreeSet::new(),
            epochs: BTreeMap::new(),
            ended_runs: BTreeSet::new(),
            held_runs: BTreeMap::new(),
        };
        harness.set_worker_count(worker_count);
        (0..connected_count).for_each(|node| harness.connect_node(node));
        harness.advance_seconds(5);
        harness
    }

    /// Connects one of `worker_count` workers for each of `memory_limits`, and starts one run at full width.
    fn with_memory_limits(worker_count: NodeId, memory_limits: &[u64]) -> Self {
        let mut harness = Self::new(worker_count, 0, 0);
        for (node, &memory_limit) in (0..).zip(memory_limits) {
            harness.connect_node_with_memory(node, memory_limit);
        }
        (harness.scheduler).handle_log_change(harness.now, vec![create_record(1)], &[]);
        harness.advance_seconds(5);
        harness
    }

    fn set_worker_count(&mut self, count: NodeId) {
        (self.scheduler).set_nodes((0..count).collect(), [COORDINATOR].into());
    }

    fn send_message(&mut self, node: NodeId, message: WorkerMessage) {
        (self.scheduler).handle_message(self.now, create_id(node), message);
    }

    fn connect_node(&mut self, node: NodeId) {
        self.connect_node_with_memory(node, 1);
    }

    fn connect_node_with_memory(&mut self, node: NodeId, memory_limit: u64) {
        let hello = Hello {
            peer: Peer {
                id: create_id(node),
                address: String::new(),
            },
            thread_count: 1,
            memory_limit,
            runs: self.held_runs.clone(),
            token: (node >= FIRST_TOKEN_WORKER).then(|| "token".to_owned()),
        };
        self.connected.insert(node);
        self.send_message(node, WorkerMessage::Hello(hello));
        self.send_message(node, WorkerMessage::FreeDiskSpace(1000));
    }

    fn advance_seconds(&mut self, seconds: u32) {
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            for node in self.connected.clone() {
                let heartbeat = Heartbeat {
                    sent_at: self.now,
                    cpu_time: self.now,
                    memory_bytes: 77,
                    round_trip_time: Duration::ZERO,
                    runs: Vec::new(),
                };
                self.send_message(node, WorkerMessage::Heartbeat(heartbeat.into()));
            }
            self.scheduler.handle_tick(self.now);
            for output in self.scheduler.take_outputs() {
                self.apply_output(output);
            }
        }
    }

    fn apply_output(&mut self, output: SchedulerOutput) {
        match output {
            SchedulerOutput::Send(worker, LeaderMessage::Directive(directive)) => {
                let (epoch, members) = self.epochs.entry(directive.run).or_default();
                members.remove(&worker.node);
                match directive.role {
                    Role::Member(_) => {
                        if std::mem::replace(epoch, directive.epoch) != directive.epoch {
                            members.clear();
                        }
                        members.insert(worker.node);
                    }
                    Role::Standby { .. } => {
                        self.send_message(worker.node, WorkerMessage::Prepared(directive.run))
                    }
                    Role::Release { .. } => {}
                }
            }
            SchedulerOutput::Propose(LogProposal::StartEpoch { run_epoch, members }) => {
                let record = RunRecord {
                    epoch: run_epoch.epoch,
                    members,
                    ..create_record(run_epoch.run)
                };
                (self.scheduler).handle_log_change(self.now, vec![record], &[]);
            }
            SchedulerOutput::Send(
                worker,
                LeaderMessage::StopAfterCommit {
                    run_epoch,
                    leaving_members,
                },
            ) => {
                let drained_count = leaving_members.len();
                self.send_message(
                    worker.node,
                    WorkerMessage::Stopped {
                        run_epoch,
                        drained_count,
                    },
                );
            }
            SchedulerOutput::Propose(LogProposal::EndRun { run_epoch, .. }) => {
                self.ended_runs.insert(run_epoch.run);
                (self.scheduler).handle_log_change(self.now, Vec::new(), &[run_epoch.run]);
            }
            _ => {}
        }
    }

    fn end_epoch(&mut self, run: RunId, node: NodeId, outcome: Outcome) {
        let run_epoch = RunEpoch {
            run,
            checksum: 0,
            epoch: self.epochs[&run].0,
        };
        self.send_message(node, WorkerMessage::RunEnded { run_epoch, outcome });
        self.advance_seconds(10);
    }

    fn exhaust_member(&mut self, run: RunId, node: NodeId) {
        self.end_epoch(run, node, Outcome::Exhausted("out of memory".into()));
    }

    #[track_caller]
    fn assert_members(&self, run: RunId, expected: &[NodeId]) {
        assert!(!self.ended_runs.contains(&run), "the run has ended");
        let members = self.epochs.get(&run).into_iter().flat_map(|epoch| &epoch.1);
        assert_eq!(Vec::from_iter(members.copied()), expected);
    }
}

#[test]
fn a_run_is_repeated_if_a_worker_joined_late() {
    let mut harness = Harness::new(2, 1, 1);
    harness.connect_node(1);
    harness.advance_seconds(5);
    harness.assert_members(1, &[0, 1]);
    harness.exhaust_member(1, 0);
    harness.assert_members(1, &[0, 1]);
    harness.exhaust_member(1, 0);
    assert!(harness.ended_runs.contains(&1));
}

#[test]
fn a_run_that_failed_beside_another_is_repeated_while_a_worker_is_down() {
    let mut harness = Harness::new(2, 1, 2);
    harness.assert_members(2, &[0]);
    harness.exhaust_member(2, 0);
    harness.end_epoch(1, 0, Outcome::Result(Default::default()));
    harness.assert_members(2, &[0]);
}

#[test]
fn a_run_waits_until_a_missing_worker_returns_or_is_removed() {
    let mut harness = Harness::new(3, 1, 1);
    harness.exhaust_member(1, 0);
    harness.advance_seconds(3600);
    harness.assert_members(1, &[]);
    harness.connect_node(1);
    harness.advance_seconds(10);
    harness.assert_members(1, &[0, 1]);
    harness.exhaust_member(1, 0);
    harness.assert_members(1, &[]);
    harness.set_worker_count(2);
    harness.advance_seconds(1);
    assert!(harness.ended_runs.contains(&1));
}

#[test]
fn a_run_is_repeated_without_a_member_whose_disk_is_full() {
    let mut harness = Harness::new(3, 3, 1);
    harness.send_message(1, WorkerMessage::FreeDiskSpace(10));
    harness.exhaust_member(1, 1);
    harness.assert_members(1, &[0, 2]);
    harness.exhaust_member(1, 2);
    assert!(harness.ended_runs.contains(&1));
}

#[test]
fn a_run_is_repeated_on_the_workers_with_more_memory() {
    let mut harness = Harness::with_memory_limits(5, &[128, 64, 130, 1024, 1030]);
    harness.exhaust_member(1, 0);
    harness.assert_members(1, &[3, 4]);
    harness.exhaust_member(1, 3);
    assert!(harness.ended_runs.contains(&1));
}

#[test]
fn a_run_tries_the_larger_workers_before_it_waits_for_a_missing_one() {
    let mut harness = Harness::with_memory_limits(3, &[128, 1024]);
    harness.exhaust_member(1, 0);
    harness.assert_members(1, &[1]);
    harness.exhaust_member(1, 1);
    harness.assert_members(1, &[]);
    harness.connect_node_with_memory(2, 128);
    harness.advance_seconds(10);
    harness.assert_members(1, &[0, 1, 2]);
}

#[test]
fn a_run_gets_the_excluded_workers_again_if_another_has_returned() {
    let mut harness = Harness::with_memory_limits(3, &[128, 1024]);
    harness.exhaust_member(1, 0);
    harness.connect_node_with_memory(2, 1024);
    harness.advance_seconds(10);
    harness.assert_members(1, &[1, 2]);
    (0..2).for_each(|_| harness.exhaust_member(1, 1));
    harness.assert_members(1, &[0, 1, 2]);
    // The larger workers alone have failed already.
    harness.exhaust_member(1, 1);
    assert!(harness.ended_runs.contains(&1));
}

#[test]
fn a_waiting_run_is_repeated_once_a_worker_has_another_memory_limit() {
    let mut harness = Harness::with_memory_limits(2, &[128]);
    harness.exhaust_member(1, 0);
    for (memory_limit, expected) in [(128, &[][..]), (1024, &[0])] {
        harness.connect_node_with_memory(0, memory_limit);
        harness.advance_seconds(10);
        harness.assert_members(1, expected);
    }
}

#[test]
fn a_run_gets_an_excluded_worker_again_if_its_memory_limit_was_raised() {
    let mut harness = Harness::with_memory_limits(2, &[128, 1024]);
    harness.exhaust_member(1, 0);
    harness.connect_node_with_memory(0, 4096);
    harness.exhaust_member(1, 1);
    harness.assert_members(1, &[0, 1]);
}

/// Every member reports a shortage of the sets, whichever has caused it.
#[test]
fn a_run_is_repeated_without_the_smallest_workers_although_the_largest_reports_first() {
    let mut harness = Harness::with_memory_limits(4, &[1000, 60, 64, 200]);
    for expected in [&[0, 3][..], &[0]] {
        harness.exhaust_member(1, 0);
        harness.assert_members(1, expected);
    }
    harness.exhaust_member(1, 0);
    assert!(harness.ended_runs.contains(&1));
}

#[test]
fn a_coordinator_searches_only_while_every_worker_is_down() {
    let mut harness = Harness::new(1, 0, 1);
    harness.connect_node(COORDINATOR);
    harness.advance_seconds(60);
    harness.assert_members(1, &[]);
    harness.connect_node(COORDINATOR);
    harness.advance_seconds(1);
    harness.assert_members(1, &[COORDINATOR]);
    harness.connect_node(0);
    harness.advance_seconds(60);
    harness.assert_members(1, &[0]);
    assert_eq!(
        harness
            .scheduler
            .get_status(harness.now, None)
            .workers
            .len(),
        1
    );
}

#[test]
fn a_coordinator_searches_while_the_only_worker_keeps_reconnecting() {
    for session_seconds in [4, 30] {
        let mut harness = Harness::new(1, 1, 1);
        for _ in 0..400 / session_seconds {
            harness.connect_node(0);
            harness.advance_seconds(session_seconds);
        }
        harness.connect_node(0);
        harness.connect_node(COORDINATOR);
        harness.advance_seconds(4);
        harness.assert_members(1, &[COORDINATOR]);
    }
}

#[test]
fn no_coordinator_searches_beside_a_worker_that_has_recovered_within_its_backoff() {
    let mut harness = Harness::new(1, 1, 1);
    for _ in 0..10 {
        harness.connect_node(0);
        harness.advance_seconds(4);
    }
    harness.advance_seconds(100);
    harness.connect_node(COORDINATOR);
    harness.advance_seconds(4);
    harness.assert_members(1, &[0]);
}

#[test]
fn a_run_that_needs_every_worker_takes_turns_with_a_much_longer_one() {
    let mut harness = Harness::new(2, 2, 1);
    harness.advance_seconds(100);
    (harness.scheduler).handle_log_change(harness.now, vec![create_record(2)], &[]);
    harness.advance_seconds(5);
    let member = *harness.epochs[&2].1.first().unwrap();
    // It fails on its share, and then beside the first run.
    (0..2).for_each(|_| harness.exhaust_member(2, member));
    harness.assert_members(1, &[]);
    harness.assert_members(2, &[0, 1]);
    harness.advance_seconds(600);
    harness.assert_members(1, &[0, 1]);
    harness.assert_members(2, &[]);
}

#[test]
fn a_backoff_that_was_served_does_not_apply_to_the_next_session() {
    let mut harness = Harness::new(2, 2, 1);
    for _ in 0..3 {
        (harness.scheduler).handle_session_closed(harness.now, create_id(1));
        harness.connect_node(1);
        harness.advance_seconds(20);
        // The repetition starts on every eligible worker.
        harness.exhaust_member(1, 0);
        harness.assert_members(1, &[0, 1]);
    }
    harness.end_epoch(1, 0, Outcome::Result(Default::default()));
    harness.connect_node(1);
    (harness.scheduler).handle_log_change(harness.now, vec![create_record(2)], &[]);
    harness.advance_seconds(1);
    harness.assert_members(2, &[0, 1]);
}

#[test]
fn a_worker_whose_heartbeats_wait_behind_a_large_message_stays_a_member() {
    let mut harness = Harness::new(2, 2, 1);
    harness.connected.remove(&0);
    for _ in 0..20 {
        harness.send_message(0, WorkerMessage::Keepalive);
        harness.advance_seconds(1);
    }
    harness.assert_members(1, &[0, 1]);
    harness.advance_seconds(10);
    harness.assert_members(1, &[1]);
}

#[test]
fn a_run_ends_only_after_an_attempt_without_any_other_run() {
    let mut harness = Harness::new(1, 1, 1);
    let is_only_running_run = |other: RunId| {
        let record = RunRecord {
            is_full_width: false,
            ..create_record(other)
        };
        (harness.scheduler).handle_log_change(harness.now, vec![record], &[]);
        harness.advance_seconds(1);
        harness.assert_members(1, &[0]);
        let is_only_running_run = !harness.epochs.contains_key(&other);
        (harness.scheduler).handle_log_change(harness.now, Vec::new(), &[other]);
        harness.exhaust_member(1, 0);
        assert_eq!(harness.ended_runs.contains(&1), is_only_running_run);
        is_only_running_run
    };
    assert!((2..10).any(is_only_running_run));
}

#[test]
fn a_worker_does_not_show_the_states_of_a_run_that_it_has_left() {
    let mut harness = Harness::new(1, 1, 1);
    let runs = [(0, 900), (1, 7)].map(|(run, owned_state_count)| RunMetrics {
        run_epoch: RunEpoch {
            run,
            checksum: 0,
            epoch: 1,
        },
        metrics: WorkerMetrics {
            owned_state_count,
            ..WorkerMetrics::default()
        },
        waits: Vec::new(),
    });
    let heartbeat = Heartbeat {
        sent_at: harness.now,
        cpu_time: harness.now,
        memory_bytes: 0,
        round_trip_time: Duration::ZERO,
        runs: runs.into(),
    };
    harness.send_message(0, WorkerMessage::Heartbeat(heartbeat.into()));
    let worker = &harness.scheduler.get_status(harness.now, None).workers[0];
    assert_eq!((worker.runs[0], worker.metrics.owned_state_count), (1, 7));
    // These heartbeats have no run.
    harness.advance_seconds(1);
    assert_eq!(
        harness.scheduler.get_status(harness.now, None).workers[0]
            .metrics
            .memory_bytes,
        77
    );
}

#[test]
fn a_run_is_repeated_if_most_workers_but_a_third_of_the_nodes_have_full_disks() {
    let mut harness = Harness::new(3, 3, 1);
    (harness.scheduler).set_nodes((0..3).collect(), (COORDINATOR..COORDINATOR + 3).collect());
    (0..2).for_each(|node| harness.send_message(node, WorkerMessage::FreeDiskSpace(10)));
    harness.exhaust_member(1, 1);
    harness.assert_members(1, &[2]);
}

#[test]
fn a_run_that_exhausts_a_coordinator_is_repeated_on_the_workers() {
    let mut harness = Harness::new(1, 0, 0);
    harness.advance_seconds(60);
    harness.connect_node(COORDINATOR);
    harness.connect_node(0);
    (harness.scheduler).handle_log_change(harness.now, vec![create_record(1)], &[]);
    harness.advance_seconds(1);
    harness.assert_members(1, &[0, COORDINATOR]);
    harness.exhaust_member(1, COORDINATOR);
    harness.assert_members(1, &[0]);
}

#[test]
fn a_run_that_exhausts_the_leader_is_repeated_on_the_other_workers() {
    let mut harness = Harness::new(2, 2, 1);
    harness.scheduler.set_leader_node(1);
    harness.exhaust_member(1, 1);
    harness.assert_members(1, &[0]);
    harness.exhaust_member(1, 0);
    assert!(harness.ended_runs.contains(&1));
}

#[test]
fn a_run_is_repeated_on_a_leader_that_is_the_only_large_worker() {
    let mut harness = Harness::with_memory_limits(3, &[1000, 60, 60]);
    harness.scheduler.set_leader_node(0);
    harness.exhaust_member(1, 0);
    harness.exhaust_member(1, 1);
    assert!(!harness.ended_runs.contains(&1), "the run has ended");
    harness.assert_members(1, &[0]);
}

#[test]
fn a_waiting_run_is_repeated_once_disk_space_is_freed() {
    let mut harness = Harness::with_memory_limits(2, &[128]);
    harness.exhaust_member(1, 0);
    harness.assert_members(1, &[]);
    harness.send_message(0, WorkerMessage::FreeDiskSpace(1 << 40));
    harness.advance_seconds(60);
    assert!(!harness.epochs[&1].1.is_empty(), "the run still waits");
}

#[test]
fn repeated_runs_beside_a_long_run_do_not_preempt_each_other() {
    let mut harness = Harness::new(2, 2, 1);
    harness.advance_seconds(200);
    for run in [2, 3] {
        let record = RunRecord {
            is_full_width: false,
            ..create_record(run)
        };
        (harness.scheduler).handle_log_change(harness.now, vec![record], &[]);
    }
    harness.advance_seconds(1);
    for run in [2, 3] {
        let (epoch, members) = harness.epochs[&run].clone();
        let (run_epoch, outcome) = (
            RunEpoch {
                run,
                checksum: 0,
                epoch,
            },
            Outcome::Exhausted(String::new()),
        );
        harness.send_message(
            *members.first().unwrap(),
            WorkerMessage::RunEnded { run_epoch, outcome },
        );
    }
    let mut seconds_by_epoch = BTreeMap::<u64, u32>::new();
    for _ in 0..90 {
        harness.advance_seconds(1);
        for (epoch, members) in [2, 3].map(|run| &harness.epochs[&run]) {
            *seconds_by_epoch.entry(*epoch).or_default() += u32::from(!members.is_empty());
        }
    }
    assert!(
        seconds_by_epoch.values().any(|&seconds| seconds > 40),
        "{seconds_by_epoch:?}"
    );
}

#[test]
fn an_exhausted_run_waits_a_minute_for_the_replacement_of_a_token_worker() {
    for (delay_seconds, is_repeated) in [(30, true), (70, false)] {
        let mut harness = Harness::new(1, 1, 0);
        harness.connect_node(FIRST_TOKEN_WORKER);
        (harness.scheduler).handle_session_closed(harness.now, create_id(FIRST_TOKEN_WORKER));
        (harness.scheduler).handle_log_change(harness.now, vec![create_record(1)], &[]);
        harness.advance_seconds(1);
        harness.exhaust_member(1, 0);
        harness.advance_seconds(delay_seconds - 10);
        harness.connect_node(FIRST_TOKEN_WORKER + 1);
        harness.advance_seconds(10);
        match is_repeated {
            true => harness.assert_members(1, &[0, FIRST_TOKEN_WORKER + 1]),
            false => assert!(harness.ended_runs.contains(&1)),
        }
    }
}

#[test]
fn a_coordinator_searches_once_the_token_workers_have_vanished() {
    let mut harness = Harness::new(0, 0, 1);
    harness.connect_node(FIRST_TOKEN_WORKER);
    harness.advance_seconds(100);
    harness.connected.clear();
    for (seconds, expected) in [(30, FIRST_TOKEN_WORKER), (40, COORDINATOR)] {
        harness.advance_seconds(seconds);
        harness.connect_node(COORDINATOR);
        harness.advance_seconds(1);
        harness.assert_members(1, &[expected]);
    }
}

#[test]
fn each_repetition_has_an_event_with_its_cause() {
    let mut harness = Harness::with_memory_limits(3, &[128, 1024, 1024]);
    harness.send_message(1, WorkerMessage::FreeDiskSpace(10));
    (harness.scheduler).handle_session_closed(harness.now, create_id(2));
    harness.connect_node_with_memory(2, 1024);
    harness.advance_seconds(5);
    for reporter in [0, 1, 0] {
        harness.exhaust_member(1, reporter);
    }
    harness.assert_members(1, &[2]);
    let events = harness.scheduler.get_status(harness.now, None).events;
    let lines = events.iter().map(ToString::to_string);
    assert_eq!(
        Vec::from_iter(lines.filter(|line| line.contains("repeated"))),
        [
            "it lost a worker or its leader",
            "it can avoid the workers with little free disk space",
            "it can avoid the workers with less memory"
        ]
        .map(|cause| format!("run 1: is repeated, because {cause}: out of memory"))
    );
}

/// The harness reports no new work, so the recovery never ends.
#[test]
fn workers_join_during_a_recovery() {
    let mut harness = Harness::new(4, 3, 1);
    (harness.scheduler).handle_session_closed(harness.now, create_id(2));
    for (node, expected) in [(2, &[0, 1, 2][..]), (3, &[0, 1, 2, 3])] {
        harness.advance_seconds(1);
        harness.connect_node(node);
        harness.advance_seconds(1);
        harness.assert_members(1, expected);
    }
}

#[test]
fn a_member_with_an_unreliable_disk_is_evicted_unless_it_is_the_last() {
    let mut harness = Harness::new(2, 2, 1);
    for node in [1, 0] {
        harness.assert_members(1, &[0, 1][..=node as usize]);
        let reason = "the disk is unreliable".into();
        harness.end_epoch(1, node, Outcome::UnreliableDisk(reason));
    }
    let events = harness.scheduler.get_status(harness.now, None).events;
    let count_events = |text: &str| {
        events
            .iter()
            .filter(|it| it.to_string().contains(text))
            .count()
    };
    assert_eq!(count_events("its files keep getting damaged"), 1);
    assert_eq!(count_events("the disk is unreliable"), 1);
}

#[test]
fn the_only_member_of_a_run_is_drained_to_the_worker_of_another() {
    let mut harness = Harness::new(2, 2, 2);
    let node = *harness.epochs[&1].1.first().unwrap();
    harness.assert_members(1, &[node]);
    harness.send_message(node, WorkerMessage::Leaving);
    harness.advance_seconds(10);
    harness.assert_members(1, &[1 - node]);
    let events = harness.scheduler.get_status(harness.now, None).events;
    let lines = Vec::from_iter(events.iter().map(ToString::to_string));
    assert!(!lines.iter().any(|it| it.contains("evicted")), "{lines:?}");
}

#[test]
fn a_worker_that_has_served_for_a_minute_returns_without_a_backoff() {
    let mut harness = Harness::new(2, 2, 1);
    for _ in 0..5 {
        harness.advance_seconds(60);
        (harness.scheduler).handle_session_closed(harness.now, create_id(1));
        harness.connect_node(1);
        harness.advance_seconds(1);
        harness.assert_members(1, &[0, 1]);
    }
}

/// A log that was rolled back has given the id and the epoch to another run.
#[test]
fn a_leader_ignores_the_epoch_and_the_outcome_of_a_run_with_another_handle() {
    for (checksum, is_accepted) in [(0, true), (7, false)] {
        let record = RunRecord {
            epoch: 5,
            members: vec![0],
            ..create_record(1)
        };
        let mut harness = Harness::new(1, 0, 0);
        (harness.scheduler).handle_log_change(harness.now, vec![record], &[]);
        let (run, epoch) = (1, 5);
        let run_epoch = RunEpoch {
            run,
            checksum,
            epoch,
        };
        harness.held_runs.insert(run, Some(run_epoch));
        harness.connect_node(0);
        let outcome = Outcome::Result(Default::default());
        harness.send_message(0, WorkerMessage::RunEnded { run_epoch, outcome });
        harness.advance_seconds(5);
        assert_eq!(harness.ended_runs.contains(&1), is_accepted);
        if !is_accepted {
            harness.assert_members(1, &[0]);
        }
    }
}

/// The harness reports no new level. One of 1,000 workers is replaced twice per second, which limits a
/// run to 250.
#[test]
fn a_run_that_turnover_starves_drops_members() {
    let mut harness = Harness::new(0, 0, 1);
    (0..1000).for_each(|index| harness.connect_node(FIRST_TOKEN_WORKER + index));
    harness.advance_seconds(5);
    for index in 0..280 {
        let node = harness.connected.pop_first().unwrap();
        (harness.scheduler).handle_session_closed(harness.now, create_id(node));
        harness.connect_node(FIRST_TOKEN_WORKER + 1000 + index);
        harness.advance_seconds(index as u32 % 2);
        if index == 200 {
            assert!((800..900).contains(&harness.epochs[&1].1.len()));
        }
    }
    assert!((240..=260).contains(&harness.epochs[&1].1.len()));
}
