//! Drives the scheduler state machine while this node is the leader.

mod records;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_protocol::message::{LeaderMessage, WorkerId, WorkerMessage};
use fleetcheck_protocol::status::LiveStatus;
use fleetcheck_protocol::{self as protocol, RunRecord, SchedulerOutput, StallFreeClock};
use futures::future::ready;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

pub(crate) use self::records::{convert_job_error, decode_spec};
use self::records::{create_command, create_record};
use crate::NodeId;
use crate::context::NodeContext;
use crate::log::{Leader, ReplicatedLog};
use crate::net::{MessageSender, Stream, create_message_queue, split_into_frames};
use crate::worker::MAX_FRAME_BYTES;

/// How long a new session waits for its first message, and for this node to become the leader.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// The state machine repeats a proposal, so an older copy need not wait any longer.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);

/// A handle of the node's scheduler. It is inactive unless the node is the leader.
#[derive(Clone)]
pub struct Scheduler {
    terms: watch::Receiver<Option<Arc<Term>>>,
}

/// The scheduler of one term.
struct Term {
    log: Arc<dyn ReplicatedLog>,
    started_at: Instant,
    state: Mutex<State>,
}

struct State {
    machine: protocol::Scheduler,
    clock: StallFreeClock,
    sessions: HashMap<NodeId, Session>,
    last_generation: u64,
    has_ended: bool,
}

struct Session {
    worker: WorkerId,
    /// Distinguishes successive sessions of one node.
    generation: u64,
    sender: MessageSender<LeaderMessage>,
}

impl Scheduler {
    /// Starts the scheduler on the current runtime.
    pub fn start(context: NodeContext) -> Self {
        let (publisher, terms) = watch::channel(None);
        tokio::spawn(lead_terms(context, publisher));
        Self { terms }
    }

    /// Takes over a connection that a worker opened.
    pub fn serve_session(&self, stream: Stream) {
        let mut terms = self.terms.clone();
        tokio::spawn(async move {
            // A worker may learn of this leader before the leader has applied its log.
            let term = async { terms.wait_for(Option::is_some).await.ok()?.clone() };
            if let Ok(Some(term)) = timeout(HELLO_TIMEOUT, term).await {
                term.run_session(stream).await;
            }
        });
    }

    /// Returns an empty status unless this node is the leader.
    pub fn get_status(&self) -> LiveStatus {
        let term = self.terms.borrow().clone();
        term.map(|term| term.handle_input(|state, now| state.machine.get_status(now)))
            .unwrap_or_default()
    }
}

async fn lead_terms(context: NodeContext, publisher: watch::Sender<Option<Arc<Term>>>) {
    let mut leaders = context.log.watch_leader();
    let is_local = |leader: &Option<Leader>| {
        leader
            .as_ref()
            .is_some_and(|leader| leader.node_id == context.node_id)
    };
    while let Ok(Some(leader)) = leaders
        .wait_for(is_local)
        .await
        .map(|leader| leader.clone())
    {
        let term = Arc::new(Term::new(context.log.clone(), leader.term));
        publisher.send_replace(Some(term.clone()));
        term.run_term(&leader).await;
        publisher.send_replace(None);
        let mut state = term.state.lock();
        state.has_ended = true;
        state.sessions.clear();
    }
}

impl Term {
    fn new(log: Arc<dyn ReplicatedLog>, term: u64) -> Self {
        let record = log
            .watch_state()
            .borrow()
            .get_active_run()
            .map(|run| create_record(run, None));
        let state = State {
            machine: protocol::Scheduler::new(Duration::ZERO, term, record),
            clock: StallFreeClock::default(),
            sessions: HashMap::new(),
            last_generation: 0,
            has_ended: false,
        };
        Self {
            log,
            started_at: Instant::now(),
            state: Mutex::new(state),
        }
    }

    /// Returns once a leader of another term is known. A term outlasts a loss of its quorum,
    /// because a second state machine in the same term would repeat epoch numbers.
    async fn run_term(&self, leader: &Leader) {
        let (mut leaders, mut log_states) = (self.log.watch_leader(), self.log.watch_state());
        leaders.mark_changed();
        log_states.mark_changed();
        let mut record: Option<RunRecord> = None;
        let mut ticks = tokio::time::interval(protocol::Scheduler::TICK_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = ticks.tick() => self.handle_input(|state, now| state.machine.handle_tick(now)),
                Ok(()) = log_states.changed() => {
                    let log_state = log_states.borrow_and_update().clone();
                    record = log_state.get_active_run().map(|run| create_record(run, record.as_ref()));
                    self.handle_input(|state, now| state.machine.handle_log_change(now, record.clone()));
                }
                Ok(()) = leaders.changed() => {
                    let current = leaders.borrow_and_update().clone();
                    if current.as_ref().is_some_and(|current| current != leader) {
                        return;
                    }
                    self.handle_input(|state, now| state.machine.set_quorum(now, current.is_some()));
                }
            }
        }
    }

    async fn run_session(&self, stream: Stream) {
        let (mut reader, writer) = split_into_frames(stream, MAX_FRAME_BYTES);
        let Ok(Ok(WorkerMessage::Hello(hello))) =
            timeout(HELLO_TIMEOUT, reader.receive_message()).await
        else {
            return tracing::debug!("closed a session that did not start with a hello message");
        };
        let (worker, (sender, queue)) = (hello.peer.id, create_message_queue());
        let generation = self.handle_input(|state, now| {
            state.last_generation += 1;
            if !state.has_ended {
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
        let error = queue
            .exchange_messages(ready(Ok((reader, writer))), handle_message)
            .await;
        tracing::debug!(worker = worker.node, %error, "a session closed");
        self.handle_input(|state, now| {
            if is_current(state) {
                state.sessions.remove(&worker.node);
                state.machine.handle_session_closed(now, worker);
            }
        });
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
                        session.sender.send_message(message);
                    }
                }
                SchedulerOutput::CloseSession(worker) => drop(state.sessions.remove(&worker.node)),
                SchedulerOutput::Propose(proposal) => {
                    let log = self.log.clone();
                    tokio::spawn(async move {
                        let log_state = log.watch_state().borrow().clone();
                        let command = create_command(proposal, &log_state);
                        let result = timeout(PROPOSAL_TIMEOUT, log.propose_command(command)).await;
                        tracing::debug!(?result, "proposed a command");
                    });
                }
                SchedulerOutput::Log(event) => tracing::info!("{event}"),
            }
        }
        result
    }
}
