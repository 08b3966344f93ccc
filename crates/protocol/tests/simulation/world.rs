//! The event loop. All time and all randomness of a simulation come from here.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fleetcheck_protocol::message::{Outcome, WorkerId};
use fleetcheck_protocol::status;
use fleetcheck_protocol::{ClusterOptions, LogProposal, RunId, RunRecord, StallFreeClock};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::faults::{Fault, PlantedFault};
use crate::leader::Leader;
use crate::network::{Channel, Endpoint, Frame, Host, Network, get_host};
use crate::process::{Process, Workload};

pub const COORDINATOR_COUNT: usize = 3;
/// A blocked frame, or an event of a paused host, is retried at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Scenario {
    pub seed: u64,
    pub worker_count: usize,
    /// The last of the workers.
    pub token_worker_count: usize,
    pub options: ClusterOptions,
    pub workload: Rc<dyn Workload>,
    /// The runs from id 2 on.
    pub other_runs: Vec<OtherRun>,
    /// The simulated time of one unit of work.
    pub unit_time: Duration,
    pub deadline: Duration,
    pub faults: Vec<(Duration, Fault)>,
    pub planted_fault: Option<PlantedFault>,
    /// One in this many frames is mutated in transit.
    pub mutation_period: Option<u32>,
}

#[derive(Clone)]
pub struct OtherRun {
    pub submitted_at: Duration,
    pub submitter: &'static str,
    pub options: ClusterOptions,
    pub workload: Rc<dyn Workload>,
}

/// One run in the replicated log, which is modelled as linearizable registers.
#[derive(Default)]
pub struct LoggedRun {
    pub record: RunRecord,
    pub saved_outcome: Option<Outcome>,
    /// What the client was told.
    pub reported_outcome: Option<Outcome>,
    pub ended_at: Duration,
}

impl Scenario {
    pub fn count_file_workers(&self) -> usize {
        self.worker_count - self.token_worker_count
    }

    pub fn get_workload(&self, run: RunId) -> &dyn Workload {
        let other = run
            .checked_sub(2)
            .and_then(|index| self.other_runs.get(index as usize));
        other.map_or(&*self.workload, |other| &*other.workload)
    }

    pub fn new(worker_count: usize, workload: impl Workload + 'static) -> Self {
        Self {
            seed: 0,
            worker_count,
            token_worker_count: 0,
            options: ClusterOptions {
                min_workers: worker_count,
                ..ClusterOptions::default()
            },
            workload: Rc::new(workload),
            other_runs: Vec::new(),
            unit_time: Duration::from_millis(1),
            deadline: Duration::from_secs(3600),
            faults: Vec::new(),
            planted_fault: None,
            mutation_period: None,
        }
    }
}

pub enum Event {
    Deliver(Channel),
    /// Ignored unless the time is the worker's `next_tick_at`.
    WorkerTick(WorkerId, Duration),
    ContinueTask(WorkerId, RunId),
    Copy(WorkerId, RunId),
    Submit(RunId),
    LeaderTick {
        term: u64,
    },
    Commit {
        term: u64,
        proposal: LogProposal,
    },
    Inject(Fault),
}

#[derive(Default)]
pub struct HostState {
    pub clock: StallFreeClock,
    pub paused_until: Duration,
    /// Computation takes `1 + extra_compute_factor` times as long.
    pub extra_compute_factor: u32,
    pub extra_latency: Duration,
    /// Delays each copy task.
    pub extra_disk_latency: Duration,
}

pub struct World {
    pub scenario: Scenario,
    pub now: Duration,
    pub random: ChaCha8Rng,
    pub network: Network,
    pub hosts: Vec<HostState>,
    /// By node id.
    pub processes: Vec<Option<Process>>,
    /// By term. Leaders of earlier terms may still run.
    pub leaders: BTreeMap<u64, Leader>,
    /// Only the leader of `term` may change a run.
    pub runs: BTreeMap<RunId, LoggedRun>,
    unfinished_count: usize,
    pub term: u64,
    pub scheduler_events: Vec<(Duration, status::Event)>,
    pub leader_message_count: u64,
    /// The kinds of the rounds in which workers were told of an epoch.
    pub interrupted_steps: BTreeSet<&'static str>,
    /// By their kind, the rounds that each worker has begun.
    pub round_counts: BTreeMap<&'static str, BTreeMap<WorkerId, u64>>,
    events: BTreeMap<(Duration, u64), Event>,
    last_id: u64,
}

impl World {
    /// Runs `scenario` until each client is told an outcome, or until its deadline.
    pub fn run_scenario(scenario: Scenario) -> Self {
        // The growth of visited sets draws from the generator of this thread.
        fastrand::seed(scenario.seed);
        let mut world = Self::new(scenario);
        world.run_until(world.scenario.deadline);
        world
    }

    /// Handles events until `deadline`, or until every run has ended.
    pub fn run_until(&mut self, deadline: Duration) {
        while self.unfinished_count > 0 && self.now < deadline {
            let ((time, _), event) = self.events.pop_first().expect("ticks never end");
            self.now = time;
            self.handle_event(event);
        }
    }

    fn new(scenario: Scenario) -> Self {
        let worker_count = scenario.worker_count;
        let mut world = Self {
            now: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(scenario.seed),
            network: Network::default(),
            hosts: (0..worker_count + COORDINATOR_COUNT)
                .map(|_| HostState::default())
                .collect(),
            processes: (0..worker_count).map(|_| None).collect(),
            leaders: BTreeMap::new(),
            runs: BTreeMap::new(),
            unfinished_count: 1 + scenario.other_runs.len(),
            term: 0,
            scheduler_events: Vec::new(),
            leader_message_count: 0,
            interrupted_steps: BTreeSet::new(),
            round_counts: BTreeMap::new(),
            events: BTreeMap::new(),
            last_id: 0,
            scenario,
        };
        world.submit_run(1, "first", world.scenario.options);
        for (id, run) in (2..).zip(world.scenario.other_runs.clone()) {
            world.schedule_event(run.submitted_at, Event::Submit(id));
        }
        world.elect_leader();
        (0..worker_count).for_each(|node| world.start_process(node));
        for (time, fault) in world.scenario.faults.clone() {
            world.schedule_event(time, Event::Inject(fault));
        }
        world
    }

    /// Tells the client of `run` its outcome.
    pub fn report_outcome(&mut self, run: RunId, outcome: Outcome) {
        let run = self.runs.get_mut(&run).unwrap();
        self.unfinished_count -= usize::from(run.reported_outcome.replace(outcome).is_none());
        run.ended_at = self.now;
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        let id = self.allocate_id();
        self.events.insert((self.now + delay, id), event);
    }

    pub fn read_clock(&mut self, host: Host) -> Duration {
        self.hosts[host].clock.read_time(self.now)
    }

    pub fn find_leader_host(&self, term: u64) -> Host {
        self.scenario.worker_count + term as usize % COORDINATOR_COUNT
    }

    fn find_host(&self, endpoint: Endpoint) -> Host {
        match endpoint {
            Endpoint::Worker(worker) => get_host(worker),
            Endpoint::Leader { term, .. } => self.find_leader_host(term),
        }
    }

    /// Most frames take about 0.3 ms, and a few take much longer.
    pub fn send_frame(&mut self, channel: Channel, frame: Frame) {
        let frame = match self.scenario.mutation_period {
            Some(period) if self.random.random_ratio(1, period) => {
                frame.mutate_encoding(&mut self.random)
            }
            _ => frame,
        };
        self.network.push_frame(channel, frame);
        let max_micros = if self.random.random_ratio(1, 200) {
            20_000
        } else {
            500
        };
        let latency = Duration::from_micros(self.random.random_range(100..max_micros));
        let extra_latency = self.hosts[self.find_host(channel.0)].extra_latency;
        self.schedule_event(latency + extra_latency, Event::Deliver(channel));
    }

    /// Loses what is in transit, and tells the receiver of `channel`.
    pub fn close_connection(&mut self, channel: Channel) {
        self.network.discard_frames(channel);
        self.network.discard_frames((channel.1, channel.0));
        self.send_frame(channel, Frame::Closed);
    }

    fn handle_event(&mut self, event: Event) {
        let host = match event {
            Event::Deliver((_, receiver)) => Some(self.find_host(receiver)),
            Event::WorkerTick(worker, _)
            | Event::ContinueTask(worker, _)
            | Event::Copy(worker, _) => Some(get_host(worker)),
            Event::LeaderTick { term } | Event::Commit { term, .. } => {
                Some(self.find_leader_host(term))
            }
            Event::Submit(_) => Some(self.find_leader_host(self.term)),
            Event::Inject(_) => None,
        };
        if let Some(host) = host.filter(|&host| self.hosts[host].paused_until > self.now) {
            // Timers often fire before the sockets are read.
            let jitter = Duration::from_micros(self.random.random_range(0..1000));
            return self.schedule_event(self.hosts[host].paused_until - self.now + jitter, event);
        }
        match event {
            Event::Deliver(channel) => self.deliver_frame(channel),
            Event::WorkerTick(worker, time) => self.tick_process(worker, time),
            Event::ContinueTask(worker, run) => self.continue_task(worker, run),
            Event::Copy(worker, run) => self.execute_copy_task(worker, run),
            Event::Submit(id) => {
                let run = &self.scenario.other_runs[id as usize - 2];
                self.submit_run(id, run.submitter, run.options);
            }
            Event::LeaderTick { term } => self.tick_leader(term),
            Event::Commit { term, proposal } => self.commit_proposal(term, proposal),
            Event::Inject(fault) => self.inject_fault(fault),
        }
    }

    /// Delivers the oldest frame in transit, so a channel never reorders.
    fn deliver_frame(&mut self, channel: Channel) {
        let (sender, receiver) = channel;
        if self
            .network
            .is_blocked(self.find_host(sender), self.find_host(receiver))
        {
            return self.schedule_event(RETRY_INTERVAL, Event::Deliver(channel));
        }
        let Some(frame) = self.network.pop_frame(channel) else {
            return;
        };
        let needs_reset = !matches!(frame, Frame::Closed);
        let is_received = match receiver {
            Endpoint::Worker(worker) => self.deliver_to_process(worker, sender, frame),
            Endpoint::Leader { term, session } => {
                self.deliver_to_leader(term, session, sender, frame)
            }
        };
        if !is_received && needs_reset {
            self.close_connection((receiver, sender));
        }
    }
}
