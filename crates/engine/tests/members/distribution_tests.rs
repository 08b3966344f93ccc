//! Ownership keys and agreed ids of the flat space, while they change and while members fail.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_engine::{EngineError, Hook, Outbox, Participant, Problem, Tuning};
use fleetcheck_testkit::members::models::create_problem;
use fleetcheck_testkit::members::{Cluster, assert_same_result, search_alone};

use crate::disk_tests::{resume_search, save_levels};
use crate::loss_tests::lose_members_in_every_round;

/// Seven processes with wide, correlated fields. Steps rarely change their high bits.
fn create_processes(step_count: u32, property: &str) -> Problem {
    let text = format!(
        "var cells: array [0 .. 6] of array [0 .. 2] of 0 .. 1000000000;
        startstate clear cells; end;
        ruleset i: 0 .. 6 do rule cells[i][0] < {step_count} ==>
            cells[i][0] := cells[i][0] + 1;
            for j: 1 .. 2 do cells[i][j] := cells[i][j] + 7654321 * j + i; end;
        end; end;
        {property}"
    );
    let tuning = Tuning {
        stealing: Some(false),
        ignore_speeds: true,
        checkpoint_interval_ms: Some(u64::MAX),
        ..Tuning::default()
    };
    create_problem(&text, tuning)
}

fn create_changing_problem(property: &str) -> Problem {
    let mut problem = create_processes(2, property);
    problem.hooks.enabled.push(Hook::ChangeKeys);
    problem
}

#[test]
fn a_loss_in_any_round_of_a_change_of_key_keeps_the_result() {
    let properties = [
        "invariant cells[0][0] + cells[3][0] + cells[5][0] + cells[6][0] < 8;",
        "liveness cells[2][0] = 2;",
    ];
    for property in properties {
        let phases = lose_members_in_every_round(&create_changing_problem(property));
        assert!(phases.contains("planning") && phases.contains("rebalancing"));
    }
}

#[test]
fn a_checkpoint_in_any_round_resumes_with_its_key() {
    let problem = create_changing_problem("");
    let mut fault_free = Cluster::new(&problem, 3);
    fault_free.finish_search().unwrap();
    for round_count in 1..fault_free.phases.len() {
        let mut cluster = Cluster::new(&problem, 3);
        cluster.run_until(|cluster| cluster.phases.len() == round_count - 1);
        cluster.members[0].engine.save_checkpoint();
        cluster.run_until(|cluster| cluster.phases.len() == round_count);
        (cluster.members[1..].iter()).for_each(|member| member.engine.save_checkpoint());
        resume_search(&mut cluster, &problem);
    }
    let mut cluster = save_levels(&problem, 14);
    assert!(cluster.count_rounds("rebalancing") > 0);
    assert_eq!(resume_search(&mut cluster, &problem), 1);
}

struct CountingOutbox<'a>(&'a Cluster, &'a AtomicUsize);

impl Outbox for CountingOutbox<'_> {
    fn send_batch(&self, member: usize, batch: Vec<u8>) -> Result<(), EngineError> {
        self.1.fetch_add(batch.len(), Relaxed);
        self.0.send_batch(member, batch)
    }
}

#[test]
fn a_state_of_80_bytes_costs_a_few_bytes_of_traffic() {
    let problem = create_processes(5, "");
    let (mut cluster, byte_count) = (Cluster::new(&problem, 4), AtomicUsize::new(0));
    let summary = loop {
        let report = cluster.compute_round_through(&CountingOutbox(&cluster, &byte_count));
        if let Some(summary) = cluster.close_round(&report.unwrap()).unwrap() {
            break summary;
        }
    };
    assert_same_result(&summary, &search_alone(&problem));
    assert!(cluster.count_rounds("planning") > 0);
    let bytes_per_state = byte_count.into_inner() as f64 / summary.states.count as f64;
    assert!(bytes_per_state < 6.0, "{bytes_per_state}");
}

#[test]
fn a_returning_member_with_a_newer_key_discards_no_progress() {
    let problem = create_changing_problem("");
    let mut cluster = Cluster::new(&problem, 4);
    cluster.run_until(|cluster| cluster.count_levels() >= 4 && cluster.get_phase() == "planning");
    cluster.run_round().unwrap();
    // Only one member learns the proposal.
    let report = cluster.compute_round().unwrap();
    cluster.members[3].engine.advance_round(&report).unwrap();
    let returning = cluster.remove_member(3);
    cluster.run_until(|cluster| cluster.count_levels() >= 13 && cluster.get_phase() == "exploring");
    cluster.members.push(returning);
    cluster.begin_epoch();
    cluster.expect_result(&search_alone(&problem));
    assert_eq!(cluster.count_rounds("rebuilding"), 1);
}

/// Plants a fault: the first batch of a round is delivered `copy_count` times.
pub struct FaultyOutbox<'a> {
    pub cluster: &'a Cluster,
    pub copy_count: usize,
    pub batch_count: AtomicUsize,
}

impl Outbox for FaultyOutbox<'_> {
    fn send_batch(&self, member: usize, batch: Vec<u8>) -> Result<(), EngineError> {
        let is_first = self.batch_count.fetch_add(1, Relaxed) == 0;
        (0..if is_first { self.copy_count } else { 1 })
            .try_for_each(|_| self.cluster.send_batch(member, batch.clone()))
    }
}

#[test]
fn the_ledger_catches_a_lost_or_doubled_batch_of_any_level_or_move() {
    let problem = create_changing_problem("");
    let mut fault_free = Cluster::new(&problem, 3);
    fault_free.finish_search().unwrap();
    let mut faulty_phases = Vec::new();
    for (round, phase) in fault_free.phases.iter().enumerate() {
        for copy_count in [0, 2] {
            let mut cluster = Cluster::new(&problem, 3);
            cluster.run_until(|cluster| cluster.phases.len() == round);
            let outbox = FaultyOutbox {
                cluster: &cluster,
                copy_count,
                batch_count: AtomicUsize::new(0),
            };
            let report = cluster.compute_round_through(&outbox).unwrap();
            if outbox.batch_count.into_inner() > 0 {
                let result = cluster
                    .close_round(&report)
                    .and_then(|_| cluster.finish_search());
                let message = result.unwrap_err().to_string();
                assert!(
                    message.contains("ledger imbalance"),
                    "round {round}: {message}"
                );
                faulty_phases.push(phase.as_str());
            }
        }
    }
    assert!(faulty_phases.contains(&"exploring") && faulty_phases.contains(&"rebalancing"));
}
