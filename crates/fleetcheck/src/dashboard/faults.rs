//! The history of faults and recovery. A leader knows only the events of its own term, so this
//! collects those of every leader, and adds the nodes that go down or come back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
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
    /// By unfinished run that has lost a worker or its leader.
    pub costs: BTreeMap<RunId, FaultCost>,
}

#[derive(Default)]
pub struct FaultCost {
    pub fault_count: usize,
    /// The sum of the recoveries that have ended.
    pub recovery_time: Duration,
    /// When the recovery began, on the caller's clock, if the run has not recovered yet.
    pub interrupted_at_seconds: Option<f64>,
    /// The ids of the entries for the faults of that recovery.
    entry_ids: Vec<u64>,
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
            for run in started {
                self.record_interruption(run.id, now.as_secs_f64());
            }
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
        (self.costs).retain(|id, _| status.queue.iter().any(|run| run.id == *id));
    }

    /// Records that no leader answered, once per outage.
    pub fn record_outage(&mut self, now: Duration) {
        if !std::mem::replace(&mut self.is_unavailable, true) {
            self.add_entry(now.as_secs_f64(), "no leader answers".to_owned(), true);
        }
    }

    fn record_interruption(&mut self, run: RunId, time_seconds: f64) -> &mut FaultCost {
        let cost = self.costs.entry(run).or_default();
        cost.fault_count += 1;
        cost.interrupted_at_seconds.get_or_insert(time_seconds);
        cost
    }

    /// Adds the `duration` of a recovery to the entries of its faults.
    fn record_recovery(&mut self, run: RunId, duration: Duration) {
        let cost = self.costs.entry(run).or_default();
        (cost.recovery_time, cost.interrupted_at_seconds) = (cost.recovery_time + duration, None);
        let ids = std::mem::take(&mut cost.entry_ids);
        let suffix = match ids.len() {
            1 => format!(", which paused it for {duration:.1?}"),
            count => format!(", one of {count} faults that paused it for {duration:.1?}"),
        };
        let entries = self.entries.iter_mut().filter(|it| ids.contains(&it.id));
        entries.for_each(|it| it.description += &suffix);
    }

    fn record_event(&mut self, event: &Event, leader: NodeId, now: Duration) {
        let time_seconds = now.as_secs_f64() - event.age.as_secs_f64();
        let cost = event.run.and_then(|run| self.costs.get(&run));
        let is_interrupted = cost.is_some_and(|it| it.interrupted_at_seconds.is_some());
        let mut description = event.to_string();
        match (&event.kind, event.run) {
            (EventKind::LeaderElected { term }, _) => {
                description = format!("node {leader} leads from term {term}")
            }
            (EventKind::WorkerEvicted { .. }, Some(run)) => {
                let id = self.entry_count;
                self.record_interruption(run, time_seconds)
                    .entry_ids
                    .push(id);
            }
            (EventKind::Recovered { duration }, Some(run)) if is_interrupted => {
                self.record_recovery(run, *duration)
            }
            (EventKind::EpochAdopted { .. }, Some(run)) if is_interrupted => {
                self.record_recovery(run, Duration::ZERO)
            }
            // A healthy run also changes its workers, which is routine.
            (
                EventKind::EpochStarted { .. }
                | EventKind::EpochAdopted { .. }
                | EventKind::WorkerJoined { .. }
                | EventKind::Recovered { .. }
                | EventKind::RunSuspended,
                _,
            ) if !is_interrupted => return,
            // The list of runs shows how each one ended.
            (EventKind::RunEnded, _) => return,
            _ => {}
        }
        let is_fault = matches!(
            event.kind,
            EventKind::WorkerEvicted { .. } | EventKind::RunRepeated { .. }
        );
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
