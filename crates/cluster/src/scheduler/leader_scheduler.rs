//! The scheduler of one term, with its sessions.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_protocol::message::{Hello, WorkerId, WorkerMessage};
use fleetcheck_protocol::status::LiveStatus;
use fleetcheck_protocol::{self as protocol, Epoch, LogProposal, SchedulerOutput, StallFreeClock};
use futures::StreamExt;
use futures::future::ready;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::records::{RecordCache, create_command};
use super::roles::list_nodes_by_role;
use crate::log::{Command, Leader, Outcome, ProposeError};
use crate::net::{
    FrameReader, FrameWriter, MessageSender, PeerKind, RevocationList, create_message_queue,
};
use crate::raft::LogMember;
use crate::session_messages::{LogStatus, SessionAccepted, SessionMessage, TOKEN_WORKER_IDS};
use crate::{NodeId, RunId};

/// How long a new session waits for each of its first messages, and for this node to become the leader.
pub const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const NODE_UPDATE_INTERVAL: Duration = Duration::from_millis(500);

pub struct LeaderScheduler {
    log: Arc<LogMember>,
    started_at: Instant,
    /// The runs that had an epoch when this term began.
    pub inherited_runs: HashSet<RunId>,
    cache: Mutex<RecordCache>,
    proposals: mpsc::UnboundedSender<LogProposal>,
    state: Mutex<State>,
}

struct State {
    machine: protocol::Scheduler,
    clock: StallFreeClock,
    sessions: HashMap<NodeId, Session>,
    last_generation: u64,
    /// The epochs whose outcome is being committed.
    ending_epochs: HashSet<Epoch>,
    log_status: LogStatus,
    has_ended: bool,
}

struct Session {
    worker: WorkerId,
    /// Distinguishes successive sessions of one node.
    generation: u64,
    sender: MessageSender<SessionMessage>,
}

impl State {
    fn publish_log_status(&mut self, update: impl FnOnce(&mut LogStatus)) {
        let mut status = self.log_status.clone();
        update(&mut status);
        if self.log_status != status {
            for session in self.sessions.values() {
                (session.sender).send_message(SessionMessage::LogStatus(status.clone()));
            }
            self.log_status = status;
        }
    }
}

impl LeaderScheduler {
    pub fn new(
        log: Arc<LogMember>,
        term: u64,
        proposals: mpsc::UnboundedSender<LogProposal>,
    ) -> Self {
        let mut cache = RecordCache::default();
        let (records, _) = cache.take_changes(&log.watch_state().borrow(), log.get_build_id());
        let started_records = records.iter().filter(|record| record.epoch != 0);
        let inherited_runs = started_records.map(|record| record.run).collect();
        let mut machine = protocol::Scheduler::new(Duration::ZERO, term, records);
        let (workers, coordinators) = list_nodes_by_role(&log);
        machine.set_nodes(workers, coordinators);
        let state = State {
            machine,
            clock: StallFreeClock::default(),
            sessions: HashMap::new(),
            last_generation: 0,
            ending_epochs: HashSet::new(),
            log_status: LogStatus::default(),
            has_ended: false,
        };
        Self {
            log,
            started_at: Instant::now(),
            inherited_runs,
            cache: Mutex::new(cache),
            proposals,
            state: Mutex::new(state),
        }
    }

    pub fn get_status(&self, run: Option<RunId>) -> LiveStatus {
        self.handle_input(|state, now| state.machine.get_status(now, run))
    }

    pub fn get_min_memory_limit(&self) -> Option<u64> {
        self.state.lock().machine.get_min_memory_limit()
    }

    /// Closes the sessions, and refuses new ones.
    pub fn end_term(&self) {
        let mut state = self.state.lock();
        state.has_ended = true;
        state.sessions.clear();
    }

    /// Returns once a leader of another term is known. A term outlasts a loss of its quorum,
    /// because a second state machine in the same term would repeat epoch numbers.
    pub async fn run_term(&self, leader: &Leader, revocations: &RevocationList) {
        self.state.lock().machine.set_leader_node(leader.node_id);
        let (mut leaders, mut log_states) = (self.log.watch_leader(), self.log.watch_state());
        leaders.mark_changed();
        log_states.mark_changed();
        let mut ticks = tokio::time::interval(protocol::Scheduler::TICK_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (workers, _) = list_nodes_by_role(&self.log);
        let mut node_updates = tokio::time::interval(NODE_UPDATE_INTERVAL);
        node_updates.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = node_updates.tick() => {
                    let mut state = self.state.lock();
                    let connected = state.sessions.keys().filter(|node| workers.contains(node));
                    self.log.set_connected_workers(connected.copied().collect());
                    state.publish_log_status(|it| it.revoked_credentials = revocations.list_ids());
                }
                _ = ticks.tick() => self.handle_input(|state, now| state.machine.handle_tick(now)),
                Ok(()) = log_states.changed() => {
                    let log_state = log_states.borrow_and_update().clone();
                    let (records, ended) = self.cache.lock().take_changes(&log_state, self.log.get_build_id());
                    self.handle_input(|state, now| state.machine.handle_log_change(now, records, &ended));
                }
                Ok(()) = leaders.changed() => {
                    let current = leaders.borrow_and_update().clone();
                    if current.as_ref().is_some_and(|current| current != leader) {
                        return;
                    }
                    let has_quorum = current.is_some();
                    self.handle_input(|state, now| {
                        state.machine.set_quorum(now, has_quorum);
                        state.publish_log_status(|it| it.has_quorum = has_quorum);
                    });
                }
            }
        }
    }

    /// Returns the `Hello` of a worker whose last directive had `last_epoch`.
    async fn accept_worker(
        &self,
        (reader, writer): &mut (FrameReader, FrameWriter),
        last_epoch: Epoch,
        peer_kind: PeerKind,
    ) -> io::Result<Hello> {
        let is_rolled_back = last_epoch > self.state.lock().machine.get_last_epoch();
        if is_rolled_back {
            // More likely, this leader has been deposed.
            (self.log.confirm_leadership().await).map_err(io::Error::other)?;
        }
        (writer.send_message(&SessionAccepted { is_rolled_back })).await?;
        let token = match peer_kind {
            PeerKind::Token(id) => Some(id.to_string()),
            _ => None,
        };
        match reader.receive_message().await? {
            WorkerMessage::Hello(hello)
                if TOKEN_WORKER_IDS.contains(&hello.peer.id.node) == token.is_some() =>
            {
                Ok(Hello { token, ..hello })
            }
            _ => Err(io::Error::other(
                "the session did not start with a hello message that fits its credential",
            )),
        }
    }

    pub async fn run_session(
        &self,
        mut connection: (FrameReader, FrameWriter),
        last_epoch: Epoch,
        peer_kind: PeerKind,
    ) -> io::Result<()> {
        let handshake = self.accept_worker(&mut connection, last_epoch, peer_kind);
        let hello = timeout(HELLO_TIMEOUT, handshake).await??;
        let (worker, (sender, queue)) = (hello.peer.id, create_message_queue());
        let generation = self.handle_input(|state, now| {
            state.last_generation += 1;
            if !state.has_ended {
                sender.send_message(SessionMessage::LogStatus(state.log_status.clone()));
                state.sessions.insert(
                    worker.node,
                    Session {
                        worker,
                        generation: state.last_generation,
                        sender,
                    },
                );
                state
                    .machine
                    .handle_message(now, worker, WorkerMessage::Hello(hello));
            }
            state.last_generation
        });
        let is_current = |state: &State| {
            state
                .sessions
                .get(&worker.node)
                .is_some_and(|session| session.generation == generation)
        };
        let handle_message = |message| {
            self.handle_input(|state, now| {
                if is_current(state) {
                    state.machine.handle_message(now, worker, message);
                }
            });
        };
        let handle_progress = || handle_message(WorkerMessage::Keepalive);
        let error = queue
            .exchange_with_progress(ready(Ok(connection)), handle_message, Some(handle_progress))
            .await;
        self.handle_input(|state, now| {
            if is_current(state) {
                state.sessions.remove(&worker.node);
                state.machine.handle_session_closed(now, worker);
            }
        });
        Err(error)
    }

    /// Calls `input` with the current time, and executes the outputs of the state machine.
    fn handle_input<T>(&self, input: impl FnOnce(&mut State, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let now = state.clock.read_time(self.started_at.elapsed());
        let result = input(&mut state, now);
        for output in state.machine.take_outputs() {
            match output {
                SchedulerOutput::Send(worker, message) => {
                    if let Some(session) = state
                        .sessions
                        .get(&worker.node)
                        .filter(|session| session.worker == worker)
                    {
                        session
                            .sender
                            .send_message(SessionMessage::Scheduler(message));
                    }
                }
                SchedulerOutput::CloseSession(worker) => drop(state.sessions.remove(&worker.node)),
                SchedulerOutput::Propose(proposal) => {
                    // The state machine repeats proposals, and each copy of a large result would delay the first.
                    if find_ended_epoch(&proposal)
                        .is_none_or(|epoch| state.ending_epochs.insert(epoch))
                    {
                        _ = self.proposals.send(proposal);
                    }
                }
                SchedulerOutput::Log(event) => tracing::info!("{event}"),
            }
        }
        result
    }

    /// Commands enter the log in the order of their proposals, so runs start in queue order.
    pub async fn commit_proposals(&self, mut proposals: mpsc::UnboundedReceiver<LogProposal>) {
        let proposals = futures::stream::poll_fn(|context| proposals.poll_recv(context));
        // A leader whose lease has expired refuses commands. Later proposals must not overtake those starts.
        let refused_starts = Mutex::new(Vec::new());
        let proposals = proposals.flat_map(|proposal| {
            let mut batch = std::mem::take(&mut *refused_starts.lock());
            if !batch.contains(&proposal) {
                batch.push(proposal);
            }
            futures::stream::iter(batch)
        });
        let commit = async |proposal: LogProposal| {
            let start =
                matches!(proposal, LogProposal::StartEpoch { .. }).then(|| proposal.clone());
            let ended_epoch = find_ended_epoch(&proposal);
            let log_state = self.log.watch_state().borrow().clone();
            let mut command = create_command(proposal, &log_state, self.log.get_build_id());
            // A run that ends without a result keeps what its search and its random walks have found.
            if let Command::FinishRun {
                run,
                outcome: Outcome::Incomplete(_),
                ending: Some(ending),
                ..
            } = &mut command
            {
                let live = self.get_status(Some(*run));
                ending.progress = live.get_progress(*run).cloned().map(Box::new);
            }
            let result = self.log.propose_command(command).await;
            tracing::debug!(?result, "proposed a command");
            if result == Err(ProposeError::NotLeader) {
                refused_starts.lock().extend(start);
            }
            if let Some(epoch) = ended_epoch {
                self.state.lock().ending_epochs.remove(&epoch);
            }
        };
        proposals.for_each_concurrent(None, commit).await;
    }
}

fn find_ended_epoch(proposal: &LogProposal) -> Option<Epoch> {
    match proposal {
        LogProposal::EndRun { run_epoch, .. } => Some(run_epoch.epoch),
        _ => None,
    }
}
