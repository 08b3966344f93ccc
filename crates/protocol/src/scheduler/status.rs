//! The events and the live status that the scheduler reports.

use std::time::Duration;

use super::{Scheduler, SchedulerOutput};
use crate::status::{Event, EventKind, LiveStatus, WorkerState, WorkerStatus};

const MAX_EVENT_COUNT: usize = 1000;

impl Scheduler {
    pub(super) fn record_event(&mut self, kind: EventKind) {
        let sequence = self.events.back().map_or(0, |event| event.sequence + 1);
        let run = self.run.as_ref().map(|run| run.record.run);
        self.outputs.push(SchedulerOutput::Log(kind.clone()));
        self.events.push_back(Event {
            sequence,
            age: self.now,
            run,
            kind,
        });
        if self.events.len() > MAX_EVENT_COUNT {
            self.events.pop_front();
        }
    }

    pub fn get_status(&self, now: Duration) -> LiveStatus {
        let workers = self.registry.entries.values().map(|entry| {
            let peer = &entry.hello.peer;
            let state = match &self.run {
                _ if !entry.is_connected => WorkerState::Disconnected,
                Some(run) if run.survivors.contains(&peer.id) => WorkerState::Active,
                _ if entry.is_eligible(now) => WorkerState::Idle,
                _ => WorkerState::Quarantined,
            };
            WorkerStatus {
                node: peer.id.node,
                address: peer.address.clone(),
                state,
                thread_count: entry.hello.thread_count,
                memory_limit: entry.hello.memory_limit,
                metrics: entry.metrics.clone(),
            }
        });
        let events = self.events.iter().map(|event| Event {
            age: now - event.age,
            ..event.clone()
        });
        let mut run_status = self.run_status.clone();
        if let Some((run, status)) = self.run.as_ref().zip(run_status.as_mut()) {
            status.elapsed = run.get_elapsed_time(now);
        }
        LiveStatus {
            run: run_status,
            workers: workers.collect(),
            events: events.collect(),
        }
    }
}
