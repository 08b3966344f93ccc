//! The state machine of a worker process.

mod barrier;
mod dispatch;
mod links;
mod member;
mod reporter;
mod router;
mod session;
mod task;
mod thief;

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{EngineError, Participant, catch_panic};

use self::member::Member;
use self::session::Session;
pub use self::task::{Backend, Search, Task, TaskResult};
use crate::message::{
    Directive, Envelope, Hello, LinkFailure, Outcome, Peer, RunEpoch, WorkerId, WorkerMessage,
};
use crate::status::WorkerMetrics;
use crate::{Epoch, RunId};

/// What the driver must do, in order.
#[derive(Debug)]
pub enum WorkerOutput {
    /// Send reliably and in order, or else call [`Worker::handle_link_closed`].
    SendToPeer(WorkerId, Envelope),
    /// Send on the current session, if there is one.
    SendToLeader(WorkerMessage),
    /// Connect to these peers, where no link exists. Links to others are no longer needed.
    SetPeers(Vec<Peer>),
    CloseLink(WorkerId),
    /// Close the session, find the leader and call [`Worker::open_session`].
    CloseSession,
}

/// Why [`Worker::send_batch`] did not take a batch.
#[derive(Debug)]
pub enum BatchRefusal {
    /// Retry with this batch once [`Worker::is_send_blocked`] is false.
    NoCredit(Vec<u8>),
    EpochEnded,
}

/// The time of the current input, and what handling it produces.
#[derive(Default)]
struct Effects {
    now: Duration,
    outputs: Vec<WorkerOutput>,
    metrics: WorkerMetrics,
}

impl Effects {
    fn send_to_leader(&mut self, message: WorkerMessage) {
        self.outputs.push(WorkerOutput::SendToLeader(message));
    }
}

/// Every method takes the time of a [`StallFreeClock`](crate::StallFreeClock). After each call,
/// the driver executes [`Worker::take_outputs`] and polls for a task.
pub struct Worker {
    hello: Hello,
    effects: Effects,
    session: Option<Session>,
    /// The epoch of the last directive.
    epoch: Epoch,
    active_run: Option<RunId>,
    /// Whether the search and files of runs other than `active_run` remain to be released.
    needs_release: bool,
    search: Option<(RunId, Arc<dyn Search>)>,
    /// The specification of the last `Work::Prepare`. A run that restarts has another.
    prepared_spec: Option<Arc<[u8]>>,
    member: Option<Member>,
    /// Messages from peers that received their directive first. Flow control bounds them.
    early_envelopes: Vec<(WorkerId, Envelope)>,
    is_task_running: bool,
}

impl Worker {
    pub fn new(peer: Peer, thread_count: usize, memory_limit: u64) -> Self {
        Self {
            hello: Hello {
                peer,
                thread_count,
                memory_limit,
                run_epoch: None,
            },
            effects: Effects::default(),
            session: None,
            epoch: 0,
            active_run: None,
            needs_release: false,
            search: None,
            prepared_spec: None,
            member: None,
            early_envelopes: Vec::new(),
            is_task_running: false,
        }
    }

    pub fn take_outputs(&mut self) -> Vec<WorkerOutput> {
        std::mem::take(&mut self.effects.outputs)
    }

    pub fn get_metrics(&self) -> &WorkerMetrics {
        &self.effects.metrics
    }

    /// Returns the time until the next call of [`Self::handle_tick`]. Any input may shorten it.
    pub fn get_tick_interval(&self) -> Duration {
        let is_polling = self
            .member
            .as_ref()
            .is_some_and(|member| member.has_steal_requests() && member.outcome.is_none());
        Duration::from_millis(if is_polling { 2 } else { 250 })
    }

    /// `cpu_time` is the CPU time of the process.
    pub fn handle_tick(&mut self, now: Duration, cpu_time: Duration) {
        self.advance_time(now);
        self.effects.metrics.cpu_time = cpu_time;
        self.check_session();
        if let Some(member) = &mut self.member {
            member.links.check_links(&mut self.effects);
        }
        self.make_progress();
    }

    pub fn handle_envelope(&mut self, now: Duration, peer: WorkerId, envelope: Envelope) {
        self.advance_time(now);
        self.accept_envelope(peer, envelope);
        self.make_progress();
    }

    /// Messages to or from `peer` may have been lost.
    pub fn handle_link_closed(&mut self, now: Duration, peer: WorkerId) {
        self.advance_time(now);
        if let Some(member) = &mut self.member
            && let Some(link) = member.links.find_link(peer)
        {
            member
                .links
                .fail_link(link, LinkFailure::Closed, &mut self.effects);
        }
    }

    /// Queues a batch of the running task, whose epoch is `run_epoch`.
    pub fn send_batch(
        &mut self,
        now: Duration,
        run_epoch: RunEpoch,
        destination: usize,
        batch: Vec<u8>,
    ) -> Result<(), BatchRefusal> {
        self.advance_time(now);
        let member = find_member(&mut self.member, run_epoch).ok_or(BatchRefusal::EpochEnded)?;
        if !member.has_capacity() {
            return Err(BatchRefusal::NoCredit(batch));
        }
        match member.send_batch(destination, batch) {
            Ok(()) => self.make_progress(),
            Err(error) => self.end_run(error.into()),
        }
        Ok(())
    }

    /// Whether a running task of the current epoch has to wait for credit.
    pub fn is_send_blocked(&self) -> bool {
        self.member
            .as_ref()
            .is_some_and(|member| member.outcome.is_none() && !member.has_capacity())
    }

    /// Attributes the time since the last input to computation or to waiting.
    fn advance_time(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.effects.now);
        self.effects.now += elapsed;
        if self.member.is_none() {
            return;
        }
        if self.is_task_running && !self.is_send_blocked() {
            self.effects.metrics.compute_time += elapsed;
        } else {
            self.effects.metrics.wait_time += elapsed;
        }
    }

    fn apply_directive(&mut self, directive: Directive) {
        let Directive {
            epoch,
            active_run,
            peers,
            assignment,
        } = directive;
        if epoch <= self.epoch {
            return;
        }
        self.abort_epoch();
        if self.epoch == 0 || active_run != self.active_run {
            self.needs_release = true;
            if active_run.is_some() {
                self.effects.metrics = WorkerMetrics {
                    cpu_time: self.effects.metrics.cpu_time,
                    ..WorkerMetrics::default()
                };
            }
        }
        (self.epoch, self.active_run) = (epoch, active_run);
        self.member = active_run.zip(assignment).map(|(run, assignment)| {
            Member::new(RunEpoch { run, epoch }, assignment, &peers, &self.effects)
        });
        self.needs_release |= self.has_run_restarted();
        self.effects.outputs.push(WorkerOutput::SetPeers(peers));
        for (peer, envelope) in std::mem::take(&mut self.early_envelopes) {
            self.accept_envelope(peer, envelope);
        }
    }

    fn accept_envelope(&mut self, peer: WorkerId, envelope: Envelope) {
        let epoch = envelope.run_epoch.epoch;
        if epoch > self.epoch {
            self.early_envelopes
                .retain(|(_, early)| early.run_epoch.epoch >= epoch);
            self.early_envelopes.push((peer, envelope));
        } else if let Some(member) = self
            .member
            .as_mut()
            .filter(|member| member.run_epoch == envelope.run_epoch)
            && let Some(link) = member.links.find_link(peer)
        {
            member.receive_envelope(link, envelope, &mut self.effects);
        }
    }

    fn make_progress(&mut self) {
        if let (Some(member), Some((_, search))) = (&mut self.member, &self.search)
            && member.has_begun
            && member.outcome.is_none()
            && let Err(error) = catch_panic::<_, EngineError>(|| {
                member.make_progress(search.get_participant(), &mut self.effects)
            })
        {
            self.end_run(error.into());
        }
    }

    /// Returns the engine, if this worker is a member for which `begin_epoch` has returned.
    fn get_participant(&self) -> Option<&dyn Participant> {
        let has_begun = self.member.as_ref()?.has_begun;
        self.search
            .as_ref()
            .filter(|_| has_begun)
            .map(|(_, search)| search.get_participant())
    }

    fn abort_epoch(&mut self) {
        self.sample_progress();
        if let Some(participant) = self.get_participant() {
            participant.abort_epoch();
        }
    }

    /// Reports the first outcome of the current epoch.
    fn end_run(&mut self, outcome: Outcome) {
        if let Some(member) = &mut self.member
            && member.outcome.is_none()
        {
            member.outcome = Some(outcome);
            self.report_outcome();
            self.abort_epoch();
        }
    }
}

/// Returns the member of `run_epoch`, unless it has an outcome.
fn find_member(member: &mut Option<Member>, run_epoch: RunEpoch) -> Option<&mut Member> {
    member
        .as_mut()
        .filter(|member| member.run_epoch == run_epoch && member.outcome.is_none())
}
