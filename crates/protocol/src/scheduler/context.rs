//! What all runs of a leader share: the time, the workers, the epoch counter and the outputs.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::proposals::LogProposal;
use super::registry::WorkerRegistry;
use super::suspicion::Suspicion;
use super::turnover::Turnover;
use crate::message::{Directive, LeaderMessage, Role, WorkerId};
use crate::status::{Event, EventKind};
use crate::{Epoch, NodeId, RunId, Timeouts};

const MAX_EVENT_COUNT: usize = 1000;

/// What the driver must do, in order.
#[derive(Debug)]
pub enum SchedulerOutput {
    Send(WorkerId, LeaderMessage),
    CloseSession(WorkerId),
    Propose(LogProposal),
    /// Also part of the status; for the process log.
    Log(Event),
}

#[derive(Default)]
pub struct SchedulerContext {
    pub now: Duration,
    pub elected_at: Duration,
    pub has_quorum: bool,
    pub quorum_changed_at: Duration,
    pub registry: WorkerRegistry,
    pub suspicion: Suspicion,
    pub turnover: Turnover,
    /// The size of the largest epoch that the log held when this leader was elected.
    pub logged_member_count: u32,
    /// The nodes of the cluster file, by role.
    pub workers: BTreeSet<NodeId>,
    pub coordinators: BTreeSet<NodeId>,
    pub leader_node: Option<NodeId>,
    /// Until then, some workers are kept free for small runs.
    pub reserve_until: Duration,
    /// When a worker that could run searches was last heard from.
    pub worker_available_at: Duration,
    pub last_epoch: Epoch,
    /// `Event::age` holds the time of the event.
    pub events: VecDeque<Event>,
    pub outputs: Vec<SchedulerOutput>,
}

impl SchedulerContext {
    pub fn get_timeouts(&self) -> Timeouts {
        Timeouts::for_worker_count((self.registry.get_worker_count()).max(self.logged_member_count))
    }

    /// Whether the cluster file lists a worker that cannot be a member now.
    pub fn has_missing_workers(&self) -> bool {
        let mut entries = self
            .workers
            .iter()
            .map(|node| self.registry.entries.get(node));
        entries.any(|entry| !entry.is_some_and(|entry| entry.is_eligible(self.now)))
    }

    pub fn has_only_fallback_workers(&self) -> bool {
        (self.registry.entries.keys()).all(|node| self.coordinators.contains(node))
    }

    pub fn allocate_epoch(&mut self) -> Epoch {
        self.last_epoch += 1;
        self.last_epoch
    }

    pub fn send_directive(&mut self, worker: WorkerId, run: RunId, epoch: Epoch, role: Role) {
        let directive = Box::new(Directive { run, epoch, role });
        (self.outputs).push(SchedulerOutput::Send(
            worker,
            LeaderMessage::Directive(directive),
        ));
    }

    /// Gives `worker` a role outside of any epoch of `run`.
    pub fn assign_role(&mut self, worker: WorkerId, run: RunId, role: Role) {
        let epoch = self.allocate_epoch();
        self.send_directive(worker, run, epoch, role);
    }

    pub fn record_event(&mut self, run: Option<RunId>, kind: EventKind) {
        let event = Event {
            sequence: self.events.back().map_or(0, |event| event.sequence + 1),
            age: self.now,
            run,
            kind,
        };
        self.outputs.push(SchedulerOutput::Log(event.clone()));
        self.events.push_back(event);
        if self.events.len() > MAX_EVENT_COUNT {
            self.events.pop_front();
        }
    }
}
