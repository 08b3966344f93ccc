//! The history of faults and recovery. A leader knows only the events of its own term, so this
//! collects those of every leader, and adds the nodes that go down or come back.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use fleetcheck_cluster::api::{ClusterStatus, MemberStatus};
use fleetcheck_cluster::{NodeId, RunId};
use fleetcheck_protocol::status::{Event, EventKind};

const MAX_ENTRY_COUNT: usize = 1000;

pub struct FaultEntry {
    /// Counts the entries from 0.
    pub id: u64,
    /// On the caller's clock, in seconds. It is negative for an event before that clock started.
    pub time_seconds: f64,
    pub description: String,
    pub is_fault: bool,
}

#[derive(Default)]
pub struct FaultHistory {
    /// Oldest first.
    pub entries: VecDeque<FaultEntry>,
    entry_count: u64,
    /// The term and the sequence number of the last event that was added.
    last_event: Option<(u64, u64)>,
    down_nodes: BTreeSet<NodeId>,
    is_unavailable: bool,
    /// The runs that have lost a worker or their leader, and have not recovered yet.
    interrupted_runs: BTreeSet<RunId>,
}

impl FaultHistory {
    pub fn record_status(&mut self, status: &ClusterStatus, now: Duration) {
        self.is_unavailable = false;
        if self
            .last_event
            .is_some_and(|(term, _)| term < status.leader.term)
        {
            let started = status
                .queue
                .iter()
                .filter(|run| run.started_at_ms.is_some());
            self.interrupted_runs.extend(started.map(|run| run.id));
        }
        for event in &status.live.events {
            let position = Some((status.leader.term, event.sequence));
            if position > self.last_event {
                self.last_event = position;
                self.record_event(event, status.leader.node_id, now);
            }
        }
        for member in &status.members {
            self.record_member(member, now);
        }
    }

    /// Records that no leader answered, once per outage.
    pub fn record_outage(&mut self, now: Duration) {
        if !std::mem::replace(&mut self.is_unavailable, true) {
            self.add_entry(now.as_secs_f64(), "no leader answers".to_owned(), true);
        }
    }

    fn record_event(&mut self, event: &Event, leader: NodeId, now: Duration) {
        let description = match (&event.kind, event.run) {
            (EventKind::LeaderElected { term }, _) => {
                format!("node {leader} leads from term {term}")
            }
            (EventKind::WorkerEvicted { .. }, run) => {
                self.interrupted_runs.extend(run);
                event.to_string()
            }
            // The list of runs shows how each one ended.
            (EventKind::RunEnded, run) => {
                return self.interrupted_runs.retain(|&it| Some(it) != run);
            }
            // A healthy run also changes its workers, which is routine.
            (_, Some(run)) if !self.interrupted_runs.contains(&run) => return,
            (EventKind::Recovered { .. } | EventKind::EpochAdopted { .. }, Some(run)) => {
                self.interrupted_runs.remove(&run);
                event.to_string()
            }
            _ => event.to_string(),
        };
        let is_fault = matches!(event.kind, EventKind::WorkerEvicted { .. });
        let time_seconds = now.as_secs_f64() - event.age.as_secs_f64();
        self.add_entry(time_seconds, description, is_fault);
    }

    fn record_member(&mut self, member: &MemberStatus, now: Duration) {
        let (has_changed, change) = match member.is_up {
            true => (self.down_nodes.remove(&member.node_id), "is up"),
            false => (self.down_nodes.insert(member.node_id), "is down"),
        };
        if has_changed {
            let (role, id, address) = (member.role, member.node_id, &member.address);
            let description = format!("{role} {id} at {address} {change}");
            self.add_entry(now.as_secs_f64(), description, !member.is_up);
        }
    }

    fn add_entry(&mut self, time_seconds: f64, description: String, is_fault: bool) {
        let index = (self.entries).partition_point(|entry| entry.time_seconds <= time_seconds);
        let entry = FaultEntry {
            id: self.entry_count,
            time_seconds,
            description,
            is_fault,
        };
        self.entries.insert(index, entry);
        self.entry_count += 1;
        if self.entries.len() > MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
    }
}
