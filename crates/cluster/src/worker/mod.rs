//! Drives the worker state machine with sockets, timers and compute threads.
//!
//! The state machine is behind one mutex. Network tasks and compute threads lock it briefly to pass
//! in an input, so a round needs no hand-off but the wake-up of the compute thread.

mod backend;
mod compute;
mod context;
mod disk_probe;
mod links;
mod session;
mod timeline;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_protocol::message::{Peer, WorkerId, WorkerMessage};
use fleetcheck_protocol::{self as protocol, StallFreeClock, WorkerOutput};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use self::backend::EngineBackend;
use self::compute::{Signals, spawn_compute_thread};
pub use self::context::WorkerContext;
use self::links::LinkTable;
use crate::RunId;
use crate::net::{MessageSender, Stream};
use crate::session_messages::LogStatus;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// The time for a drain after SIGTERM. Pods and preemptible machines get a notice of 30 s.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(25);

/// A handle of the node's worker.
pub struct WorkerHandle(Arc<Driver>);

struct Driver {
    id: WorkerId,
    context: WorkerContext,
    runtime: Handle,
    started_at: Instant,
    state: Mutex<State>,
    backend: EngineBackend,
    tick_interval_shortened: Notify,
    session_closed: Notify,
    /// What the leader of the current session has last reported.
    log_status: watch::Sender<Option<LogStatus>>,
}

struct State {
    machine: protocol::WorkerMachine,
    clock: StallFreeClock,
    links: LinkTable,
    /// The runs that have a compute thread.
    threads: BTreeMap<RunId, Arc<Signals>>,
    /// Dropping the sender closes the session.
    session: Option<MessageSender<WorkerMessage>>,
    tick_interval: Duration,
}

impl WorkerHandle {
    /// Starts the worker on the current runtime.
    pub fn start(context: WorkerContext, tasks: &mut JoinSet<()>) -> Self {
        let id = WorkerId {
            node: context.node_id,
            incarnation: rand::random(),
        };
        let peer = Peer {
            id,
            address: context.address.clone(),
        };
        let backend = EngineBackend::new(context.clone());
        let stored_runs = backend.list_stored_runs();
        let machine = protocol::WorkerMachine::new(
            peer,
            context.thread_count,
            context.memory_limit,
            &stored_runs,
        );
        let driver = Arc::new(Driver {
            id,
            context,
            runtime: Handle::current(),
            started_at: Instant::now(),
            state: Mutex::new(State {
                tick_interval: machine.get_tick_interval(),
                machine,
                clock: StallFreeClock::default(),
                links: LinkTable::default(),
                session: None,
                threads: BTreeMap::new(),
            }),
            backend,
            tick_interval_shortened: Notify::new(),
            session_closed: Notify::new(),
            log_status: watch::Sender::new(None),
        });
        tasks.spawn(session::maintain_session(driver.clone()));
        tasks.spawn(run_ticks(driver.clone()));
        Self(driver)
    }

    /// The value is `None` while the worker has no session.
    pub fn watch_log_status(&self) -> watch::Receiver<Option<LogStatus>> {
        self.0.log_status.subscribe()
    }

    /// Tells the leader that this process is about to exit, and returns once it is drained, or cannot be.
    pub async fn leave_cluster(&self) {
        // The next session can open before this task runs, so the log status may never be seen as `None`.
        let session_closed = self.0.session_closed.notified();
        let has_session = (self.0.state.lock().session.as_ref())
            .inspect(|session| session.send_message(WorkerMessage::Leaving))
            .is_some();
        let drain = async {
            if has_session {
                session_closed.await;
            }
        };
        match tokio::time::timeout(DRAIN_TIMEOUT, drain).await {
            Ok(_) => tracing::info!("left the cluster"),
            Err(_) => tracing::warn!(
                "the drain took over {DRAIN_TIMEOUT:?}; other workers repeat what was not copied"
            ),
        }
    }

    /// Takes over a connection that another worker opened.
    pub fn serve_exchange(&self, stream: Stream) {
        tokio::spawn(links::accept_link(self.0.clone(), stream));
    }
}

impl Driver {
    /// Calls `input` with the current time, and executes the outputs of the state machine.
    fn handle_input<T>(self: &Arc<Self>, input: impl FnOnce(&mut State, Duration) -> T) -> T {
        self.handle_input_locked(&mut self.state.lock(), input)
    }

    fn handle_input_locked<T>(
        self: &Arc<Self>,
        state: &mut State,
        input: impl FnOnce(&mut State, Duration) -> T,
    ) -> T {
        let now = state.clock.read_time(self.started_at.elapsed());
        let result = input(state, now);
        for output in state.machine.take_outputs() {
            match output {
                WorkerOutput::SendToPeer(peer, envelope) => {
                    state.links.send_envelope(peer, envelope)
                }
                WorkerOutput::SendToLeader(message) => {
                    if let Some(session) = &state.session {
                        session.send_message(message);
                    }
                }
                WorkerOutput::SetPeers(peers) => state.links.set_peers(self, peers, now),
                WorkerOutput::CloseLink(peer) => state.links.close_link(peer),
                WorkerOutput::CloseSession => state.session = None,
            }
        }
        for run in state.machine.iterate_active_runs() {
            if let Entry::Vacant(entry) = state.threads.entry(run) {
                match spawn_compute_thread(self.clone(), run) {
                    Ok(signals) => _ = entry.insert(signals),
                    Err(error) => tracing::warn!(run, %error, "cannot start a compute thread yet"),
                }
            }
        }
        for (&run, signals) in &state.threads {
            if state.machine.has_task(run) {
                signals.task_available.notify_one();
            }
            if state.machine.has_copy_task(run) {
                signals.copy_task_available.notify_one();
            }
            if !state.machine.is_send_blocked(run) {
                signals.credit_available.notify_all();
            }
        }
        if state.machine.get_tick_interval() < state.tick_interval {
            state.tick_interval = state.machine.get_tick_interval();
            self.tick_interval_shortened.notify_one();
        }
        result
    }
}

async fn run_ticks(driver: Arc<Driver>) {
    loop {
        let cpu_time =
            Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let memory_bytes = fleetcheck_engine::measure_anonymous_bytes();
        let interval = driver.handle_input(|state, now| {
            state.machine.memory_bytes = memory_bytes;
            state.machine.handle_tick(now, cpu_time);
            state.links.close_unused_links(now);
            state.tick_interval = state.machine.get_tick_interval();
            state.tick_interval
        });
        tokio::select! {
            () = tokio::time::sleep(interval) => {}
            () = driver.tick_interval_shortened.notified() => {}
        }
    }
}
