//! Drives one worker: its connections, its timer and its compute threads.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fleetcheck_engine::{CancellationToken, EngineError, Outbox};
use fleetcheck_protocol::message::{
    Envelope, Item, LeaderMessage, Outcome, Peer, Role, RunEpoch, WorkerId,
};
use fleetcheck_protocol::{
    Backend, BatchRefusal, Epoch, RunId, Search, TaskResult, WorkerMachine, WorkerOutput,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::faults::{DiskFault, Fault, PlantedFault};
use crate::network::{Endpoint, Frame, Host, get_host};
use crate::world::{Event, World};

/// The copy thread of a worker runs at least this often.
const COPY_INTERVAL: Duration = Duration::from_millis(100);

/// What the workers of a scenario search.
pub trait Workload {
    fn create_search(
        &self,
        host: Host,
        planted_fault: Option<PlantedFault>,
    ) -> Arc<dyn SimulatedSearch>;

    /// Whether too few members run out of memory. The run then starts again without its files.
    fn can_exhaust_memory(&self) -> bool {
        false
    }

    fn damage_disk(&self, _host: Host, _fault: DiskFault, _random: &mut ChaCha8Rng) {}
}

/// A search whose calls return at once, and then take simulated time.
pub trait SimulatedSearch: Search {
    /// Returns the units of work since the last call.
    fn take_work_units(&self) -> u32;

    /// Returns the kind of the current round.
    fn get_step_name(&self) -> &'static str {
        "level"
    }

    /// Expands one of the chunks that `run_round` left for thieves, so that they have simulated
    /// time to arrive. Returns false if none is left.
    fn run_deferred_chunk(&self, outbox: &dyn Outbox) -> bool;
}

#[derive(Default)]
struct RecordingOutbox(Mutex<VecDeque<(usize, Vec<u8>)>>);

impl Outbox for RecordingOutbox {
    fn send_batch(&self, member: usize, batch: Vec<u8>) -> Result<(), EngineError> {
        self.0.lock().unwrap().push_back((member, batch));
        Ok(())
    }
}

struct RunningTask {
    run_epoch: Option<RunEpoch>,
    outbox: RecordingOutbox,
    result: TaskResult,
    is_blocked: bool,
}

pub struct Process {
    pub id: WorkerId,
    pub machine: WorkerMachine,
    pub session: Option<Endpoint>,
    pub peers: Vec<WorkerId>,
    pub is_leaving: bool,
    searches: RefCell<BTreeMap<RunId, Arc<dyn SimulatedSearch>>>,
    tasks: BTreeMap<RunId, RunningTask>,
    /// The runs for which an [`Event::Copy`] is scheduled.
    copying_runs: BTreeSet<RunId>,
    next_tick_at: Duration,
    cpu_time: Duration,
    busy_until: Duration,
    epoch: Epoch,
    /// For [`PlantedFault::AcceptStaleEpoch`].
    stale_items: BTreeMap<WorkerId, Vec<Item>>,
}

struct ProcessBackend<'a>(&'a World, &'a Process);

impl Backend for ProcessBackend<'_> {
    fn prepare_search(
        &self,
        run: RunId,
        _spec: &[u8],
        _stop: &CancellationToken,
    ) -> Result<Arc<dyn Search>, Outcome> {
        let scenario = &self.0.scenario;
        let search = scenario
            .get_workload(run)
            .create_search(get_host(self.1.id), scenario.planted_fault);
        self.1.searches.borrow_mut().insert(run, search.clone());
        Ok(search)
    }

    fn remove_files(&self, run: RunId) {
        let scenario = &self.0.scenario;
        let may_be_removed = scenario.mutation_period.is_some()
            || !scenario.other_runs.is_empty()
            || self.1.is_leaving
            || scenario.workload.can_exhaust_memory();
        assert!(
            may_be_removed || self.0.runs[&run].saved_outcome.is_some(),
            "the files of the only run were removed before its end"
        );
    }
}

impl Process {
    /// Moves the batches of an earlier epoch into the next message of the current one.
    fn bypass_fencing(&mut self, peer: WorkerId, envelope: &mut Envelope) {
        let stale_items = self.stale_items.entry(peer).or_default();
        if envelope.run_epoch.epoch < self.epoch {
            stale_items.extend(
                envelope
                    .items
                    .drain(..)
                    .filter(|item| matches!(item, Item::Batch(_))),
            );
        } else {
            envelope.items.splice(..0, stale_items.drain(..));
        }
    }
}

fn drop_stolen_chunks(envelope: &mut Envelope) {
    for item in &mut envelope.items {
        if let Item::StealReply { chunk } = item {
            *chunk = None;
        }
    }
}

impl World {
    pub fn start_process(&mut self, host: Host) {
        let incarnation = self.allocate_id();
        let is_token_worker = host >= self.scenario.count_file_workers();
        let id = WorkerId {
            node: host as u64 + (incarnation << 32) * u64::from(is_token_worker),
            incarnation,
        };
        self.processes[host] = Some(Process {
            id,
            machine: WorkerMachine::new(
                Peer {
                    id,
                    address: String::new(),
                },
                1,
                0,
                &[],
            ),
            session: None,
            peers: Vec::new(),
            is_leaving: false,
            searches: RefCell::default(),
            tasks: BTreeMap::new(),
            copying_runs: BTreeSet::new(),
            next_tick_at: self.now,
            cpu_time: Duration::ZERO,
            busy_until: Duration::ZERO,
            epoch: 0,
            stale_items: BTreeMap::new(),
        });
        let delay = Duration::from_millis(self.random.random_range(0..10));
        self.schedule_event(delay, Event::WorkerTick(id, self.now));
    }

    /// Calls `input` if `worker` is running, and executes the outputs. Returns whether it runs.
    fn drive_process(
        &mut self,
        worker: WorkerId,
        input: impl FnOnce(&mut Self, &mut Process, Duration),
    ) -> bool {
        let host = get_host(worker);
        let Some(mut process) = self.processes[host].take_if(|process| process.id == worker) else {
            return false;
        };
        let now = self.read_clock(host);
        input(self, &mut process, now);
        for run in Vec::from_iter(process.machine.iterate_active_runs()) {
            self.start_task(&mut process, run, now);
            if process.machine.has_copy_task(run) && process.copying_runs.insert(run) {
                let delay = COPY_INTERVAL.mul_f64(self.random.random())
                    + self.hosts[host].extra_disk_latency;
                self.schedule_event(delay, Event::Copy(worker, run));
            }
        }
        for output in process.machine.take_outputs() {
            self.execute_output(&mut process, output);
        }
        let interval = process.machine.get_tick_interval();
        if self.now + interval < process.next_tick_at {
            process.next_tick_at = self.now + interval;
            self.schedule_event(interval, Event::WorkerTick(worker, process.next_tick_at));
        }
        self.processes[host] = Some(process);
        true
    }

    fn execute_output(&mut self, process: &mut Process, output: WorkerOutput) {
        let local = Endpoint::Worker(process.id);
        match output {
            // A mutated directive may name a node that does not exist.
            WorkerOutput::SendToPeer(peer, _) | WorkerOutput::CloseLink(peer)
                if get_host(peer) >= self.processes.len() => {}
            WorkerOutput::SendToPeer(peer, envelope) => {
                self.send_frame((local, Endpoint::Worker(peer)), Frame::Peer(envelope))
            }
            WorkerOutput::SendToLeader(message) => {
                if let Some(session) = process.session {
                    self.send_frame((local, session), Frame::FromWorker(message));
                }
            }
            WorkerOutput::SetPeers(peers) => {
                process.peers = peers.iter().map(|peer| peer.id).collect()
            }
            WorkerOutput::CloseLink(peer) => self.close_connection((local, Endpoint::Worker(peer))),
            WorkerOutput::CloseSession => self.close_session(process),
        }
    }

    fn close_session(&mut self, process: &mut Process) {
        process.machine.handle_session_closed();
        if let Some(session) = process.session.take() {
            self.close_connection((Endpoint::Worker(process.id), session));
        }
    }

    pub fn tick_process(&mut self, worker: WorkerId, time: Duration) {
        self.drive_process(worker, |world, process, now| {
            if time != process.next_tick_at {
                return;
            }
            process.next_tick_at = Duration::MAX;
            // Tasks are charged when they start, so the part that lies ahead does not count yet.
            let slowdown = 1 + world.hosts[get_host(worker)].extra_compute_factor;
            let cpu_time = (process.cpu_time)
                .saturating_sub(process.busy_until.saturating_sub(world.now) / slowdown);
            process.machine.handle_tick(now, cpu_time);
            process
                .machine
                .take_outputs()
                .into_iter()
                .for_each(|output| world.execute_output(process, output));
            world.follow_leader(process, now);
        });
    }

    /// Opens a session with the current leader, if the process hears from it and has none.
    fn follow_leader(&mut self, process: &mut Process, now: Duration) {
        let (term, host) = (self.term, get_host(process.id));
        let leader_host = self.find_leader_host(term);
        let is_following = matches!(process.session, Some(Endpoint::Leader { term: current, .. }) if current == term);
        let is_reachable = !self.network.is_blocked(leader_host, host)
            && !self.network.is_blocked(host, leader_host);
        if !is_following && process.is_leaving {
            let is_power_loss = false;
            let crash = Fault::Crash {
                host,
                is_power_loss,
            };
            self.schedule_event(Duration::ZERO, Event::Inject(crash));
        } else if !is_following && is_reachable && self.leaders.contains_key(&term) {
            self.close_session(process);
            process.session = Some(Endpoint::Leader {
                term,
                session: self.allocate_id(),
            });
            process.machine.open_session(now);
        }
    }

    /// Returns whether the process is running.
    pub fn deliver_to_process(&mut self, worker: WorkerId, sender: Endpoint, frame: Frame) -> bool {
        self.drive_process(worker, |world, process, now| match (sender, frame) {
            (Endpoint::Worker(peer), Frame::Peer(mut envelope)) => {
                match world.scenario.planted_fault {
                    Some(PlantedFault::AcceptStaleEpoch) => {
                        process.bypass_fencing(peer, &mut envelope)
                    }
                    Some(PlantedFault::DropStolenChunk) => drop_stolen_chunks(&mut envelope),
                    _ => {}
                }
                process.machine.handle_envelope(now, peer, envelope);
            }
            (Endpoint::Worker(peer), _) => process.machine.handle_link_closed(now, peer),
            _ if process.session != Some(sender) => {}
            (_, Frame::FromLeader(message)) => {
                if let LeaderMessage::Directive(directive) = &message {
                    process.epoch = process.epoch.max(directive.epoch);
                    let search = process.searches.get_mut().get(&directive.run);
                    if let (Role::Member(_), Some(search)) = (&directive.role, search) {
                        world.interrupted_steps.insert(search.get_step_name());
                    }
                }
                process.machine.handle_leader_message(now, message);
            }
            _ => world.close_session(process),
        })
    }

    /// Executes the next task, or resumes a blocked one.
    fn start_task(&mut self, process: &mut Process, run: RunId, now: Duration) {
        if let Some(task) = process
            .tasks
            .get_mut(&run)
            .filter(|task| task.is_blocked && !process.machine.is_send_blocked(run))
        {
            task.is_blocked = false;
            self.schedule_event(Duration::ZERO, Event::ContinueTask(process.id, run));
        } else if let Some(task) = process.machine.poll_task(now, run) {
            let (run_epoch, outbox) = (task.get_run_epoch(), RecordingOutbox::default());
            let is_round_boundary = task.is_round_boundary();
            let result = task.execute(&ProcessBackend(self, process), &outbox);
            if let Some(search) = process
                .searches
                .get_mut()
                .get(&run)
                .filter(|_| is_round_boundary)
            {
                let rounds = self.round_counts.entry(search.get_step_name()).or_default();
                *rounds.entry(process.id).or_default() += 1;
            }
            process.tasks.insert(
                run,
                RunningTask {
                    run_epoch,
                    outbox,
                    result,
                    is_blocked: false,
                },
            );
            self.spend_compute_time(process, run);
        }
    }

    fn spend_compute_time(&mut self, process: &mut Process, run: RunId) {
        let unit_count = process
            .searches
            .borrow()
            .get(&run)
            .map_or(0, |search| search.take_work_units());
        // The runs of a worker share its processor.
        let task_count = process
            .tasks
            .values()
            .filter(|task| !task.is_blocked)
            .count();
        let factor =
            task_count as u32 * (1 + self.hosts[get_host(process.id)].extra_compute_factor);
        let duration = (self.scenario.unit_time * unit_count * factor)
            .mul_f64(self.random.random_range(0.8..1.2));
        process.cpu_time += duration / factor.max(1);
        process.busy_until = process.busy_until.max(self.now + duration);
        self.schedule_event(duration, Event::ContinueTask(process.id, run));
    }

    pub fn execute_copy_task(&mut self, worker: WorkerId, run: RunId) {
        self.drive_process(worker, |_, process, now| {
            if let Some(task) = process.machine.poll_copy_task(run) {
                (process.machine).complete_copy_task(now, run, task.execute(Duration::ZERO));
            }
            process.copying_runs.remove(&run);
        });
    }

    /// Sends the task's batches as credit allows, then expands a deferred chunk or completes it.
    pub fn continue_task(&mut self, worker: WorkerId, run: RunId) {
        self.drive_process(worker, |world, process, now| {
            let task = process
                .tasks
                .get_mut(&run)
                .expect("the event belongs to a task");
            let batches = task.outbox.0.get_mut().unwrap();
            while let Some((member, batch)) = batches.pop_front() {
                let result =
                    process
                        .machine
                        .send_batch(now, task.run_epoch.unwrap(), member, batch);
                if let Err(BatchRefusal::NoCredit(batch)) = result {
                    batches.push_front((member, batch));
                    task.is_blocked = true;
                    return;
                }
            }
            if process
                .searches
                .get_mut()
                .get(&run)
                .is_some_and(|search| search.run_deferred_chunk(&task.outbox))
            {
                world.spend_compute_time(process, run);
            } else {
                process
                    .machine
                    .complete_task(now, process.tasks.remove(&run).unwrap().result);
            }
        });
    }
}
