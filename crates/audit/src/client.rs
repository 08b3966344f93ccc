//! Concurrent clients that submit, poll, wait, cancel and retry. They record, and check nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use serde_json::Value;

use crate::command::{COMMAND_TIMEOUT, Program, format_path};
use crate::history::{
    Event, Exit, Recorder, Request, RunId, get_phase, get_run_id, is_deletion_error, is_final_phase,
};
use crate::workload::Workloads;

const CLIENT_COUNT: usize = 4;

/// How long the runs may take to end once the faults stop. It exceeds the first eviction backoffs.
pub(crate) const COMPLETION_TIMEOUT: Duration = Duration::from_secs(300);

/// The clients of one cluster.
pub struct Session<'a> {
    binary: &'a Program,
    cluster_option: &'a str,
    workloads: &'a Workloads,
    recorder: &'a Recorder,
    /// A restore would bring deleted runs back.
    pub(crate) may_delete: bool,
    observations: Mutex<Observations>,
    /// Set when the faults stop. Clients then submit no further run.
    deadline: OnceLock<Instant>,
}

#[derive(Default)]
struct Observations {
    workload_by_run: BTreeMap<RunId, String>,
    saved_runs: BTreeSet<RunId>,
    /// Pairs of a workload's name and a schedule.
    schedules: BTreeSet<(String, String)>,
}

impl<'a> Session<'a> {
    pub fn new(
        binary: &'a Program,
        cluster_option: &'a str,
        workloads: &'a Workloads,
        recorder: &'a Recorder,
    ) -> Self {
        Self {
            binary,
            cluster_option,
            workloads,
            recorder,
            may_delete: true,
            observations: Mutex::default(),
            deadline: OnceLock::new(),
        }
    }

    /// Runs the clients during `inject_faults` and until their runs end. Then reads every run again
    /// and replays every schedule.
    pub fn record_history(
        &self,
        seed: u64,
        inject_faults: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let mut rng = Rng::with_seed(seed);
        // The checker takes the runs of this first listing as those of earlier sessions.
        self.read_until_answered(&Request::List, Instant::now() + COMPLETION_TIMEOUT)?;
        thread::scope(|scope| {
            let clients: Vec<_> = (0..CLIENT_COUNT)
                .map(|_| rng.fork())
                .map(|rng| scope.spawn(|| self.run_client(rng)))
                .collect();
            let outcome = inject_faults();
            self.deadline
                .get_or_init(|| Instant::now() + COMPLETION_TIMEOUT);
            clients
                .into_iter()
                .try_for_each(|client| client.join().expect("no client panics"))?;
            outcome
        })?;
        self.read_runs(self.list_known_runs(), *self.deadline.wait())?;
        self.replay_schedules()
    }

    fn read_runs(&self, runs: Vec<RunId>, deadline: Instant) -> Result<()> {
        self.read_until_answered(&Request::List, deadline)?;
        (runs.into_iter())
            .try_for_each(|run| self.read_until_answered(&Request::Status { run }, deadline))
    }

    /// Reads every run of this session from another cluster, into the same history.
    pub(crate) fn read_moved_runs(&self, binary: &Program, cluster_option: &str) -> Result<()> {
        Session::new(binary, cluster_option, self.workloads, self.recorder)
            .read_runs(self.list_known_runs(), Instant::now() + COMPLETION_TIMEOUT)
    }

    pub(crate) fn count_known_runs(&self) -> usize {
        self.lock_observations().workload_by_run.len()
    }

    pub(crate) fn count_saved_runs(&self) -> usize {
        self.lock_observations().saved_runs.len()
    }

    fn lock_observations(&self) -> MutexGuard<'_, Observations> {
        self.observations.lock().expect("no client panics")
    }

    fn list_known_runs(&self) -> Vec<RunId> {
        self.lock_observations()
            .workload_by_run
            .keys()
            .copied()
            .collect()
    }

    fn is_past_deadline(&self) -> bool {
        self.deadline
            .get()
            .is_some_and(|&deadline| Instant::now() > deadline)
    }

    fn run_client(&self, mut rng: Rng) -> Result<()> {
        while self.deadline.get().is_none() {
            // A submission that is still in transit would create its deleted run again.
            let is_deleted = rng.u8(..4) == 0 && self.may_delete;
            let mut runs = Vec::new();
            for _ in 0..rng.u8(1..=2) {
                runs.extend(self.submit_run(&mut rng, !is_deleted)?);
            }
            for (run, has_failed_attempt) in runs {
                self.poll_run(run, &mut rng)?;
                if is_deleted && !has_failed_attempt && !self.is_past_deadline() {
                    self.send_query(&Request::Delete { run })?;
                }
            }
        }
        Ok(())
    }

    /// Submits a random workload under one key until it is acknowledged, and sometimes again.
    /// Returns the run, and whether an attempt was not acknowledged.
    fn submit_run(&self, rng: &mut Rng, may_interrupt: bool) -> Result<Option<(RunId, bool)>> {
        let (name, workload) = rng.choice(self.workloads).expect("workloads is not empty");
        // The key is not seeded, so that sessions with one seed can share a cluster.
        let key = format!("audit-{:016x}", fastrand::u64(..));
        let mut arguments = vec!["submit", "--key", &key, "--timeout", "2s"];
        arguments.extend(workload.build_arguments()?);
        if rng.bool() {
            arguments.push("--full-width");
        }
        if rng.u8(..4) == 0 {
            arguments.extend(["--grid-dimensions", "2"]);
        }
        arguments.extend(["--submitter", ["first", "second"][rng.usize(..2)]]);
        if rng.u8(..4) == 0 {
            arguments.extend(["--priority", "1"]);
        }
        let mut has_failed_attempt = false;
        let request = Request::Submit {
            key: key.clone(),
            workload: name.clone(),
        };
        while !self.is_past_deadline() {
            let interrupt_after =
                (may_interrupt && rng.u8(..4) == 0).then(|| Duration::from_millis(rng.u64(5..80)));
            if let Some(run) =
                get_run_id(&self.send_request(&request, &arguments, interrupt_after)?)
            {
                self.lock_observations()
                    .workload_by_run
                    .insert(run, name.clone());
                if rng.u8(..3) != 0 {
                    return Ok(Some((run, has_failed_attempt)));
                }
            } else {
                has_failed_attempt = true;
            }
            thread::sleep(Duration::from_millis(rng.u64(..300)));
        }
        Ok(None)
    }

    /// Sends random requests until one shows that `run` has ended.
    fn poll_run(&self, run: RunId, rng: &mut Rng) -> Result<()> {
        let may_cancel = rng.u8(..5) == 0;
        while !self.is_past_deadline() {
            let request = match rng.u8(..10) {
                0 => Request::List,
                1 | 2 => Request::Status {
                    run: rng.choice(self.list_known_runs()).unwrap_or(run),
                },
                3 => Request::Status { run },
                4 | 5 if may_cancel => Request::Cancel { run },
                _ => Request::Wait { run },
            };
            let output = self.send_query(&request)?;
            if get_run_id(&output) == Some(run) && get_phase(&output).is_some_and(is_final_phase) {
                break;
            }
            thread::sleep(Duration::from_millis(rng.u64(..200)));
        }
        Ok(())
    }

    fn read_until_answered(&self, request: &Request, deadline: Instant) -> Result<()> {
        loop {
            let output = self.send_query(request)?;
            if output.is_array()
                || is_deletion_error(&output)
                || get_phase(&output).is_some()
                || Instant::now() > deadline
            {
                return Ok(());
            }
            thread::sleep(Duration::from_millis(200));
        }
    }

    /// Sends a request that has no model among its arguments.
    fn send_query(&self, request: &Request) -> Result<Value> {
        let (command, operand) = match request {
            Request::Status { run } => ("status", run.to_string()),
            Request::Wait { run } => ("wait", run.to_string()),
            Request::Cancel { run } => ("cancel", run.to_string()),
            Request::Delete { run } => ("delete", run.to_string()),
            Request::List => ("runs", "--limit=100000".into()),
            Request::Submit { .. } | Request::Replay { .. } => {
                unreachable!("{request:?} needs a model")
            }
        };
        self.send_request(request, &[command, &operand, "--timeout", "3s"], None)
    }

    fn send_request(
        &self,
        request: &Request,
        arguments: &[&str],
        interrupt_after: Option<Duration>,
    ) -> Result<Value> {
        let directory = tempfile::tempdir()?;
        let schedule_path = directory.path().join("schedule.json");
        let mut arguments = [arguments, &[self.cluster_option, "--json"]].concat();
        if matches!(request, Request::Wait { .. }) {
            arguments.extend(["--schedule-out", format_path(&schedule_path)?]);
        }
        let start = Instant::now();
        let timeout = interrupt_after.unwrap_or(COMMAND_TIMEOUT);
        let mut response = self.binary.run_command(&arguments, timeout)?;
        if response.exit == Exit::TimedOut && interrupt_after.is_some() {
            response.exit = Exit::Interrupted;
        }
        response.schedule_file = fs::read_to_string(&schedule_path).ok();
        let output = response.output.clone();
        self.recorder.record_interval(
            start,
            Event::Command {
                request: request.clone(),
                response,
            },
        )?;
        self.observe_result(&output);
        Ok(output)
    }

    fn observe_result(&self, output: &Value) {
        let Some(run) = get_run_id(output).filter(|_| output["saved"] == true) else {
            return;
        };
        let mut observations = self.lock_observations();
        observations.saved_runs.insert(run);
        let workload = observations.workload_by_run.get(&run).cloned();
        let schedule = output["violation"]["schedule"].as_str().map(String::from);
        observations.schedules.extend(workload.zip(schedule));
    }

    fn replay_schedules(&self) -> Result<()> {
        let schedules = std::mem::take(&mut self.lock_observations().schedules);
        for (workload, schedule) in schedules {
            let file = tempfile::NamedTempFile::new()?;
            fs::write(&file, &schedule)?;
            let model = format_path(&self.workloads[&workload].model)?;
            let arguments = ["replay", model, format_path(file.path())?, "--json"];
            let start = Instant::now();
            let response = self.binary.run_command(&arguments, COMMAND_TIMEOUT)?;
            let request = Request::Replay { workload, schedule };
            self.recorder
                .record_interval(start, Event::Command { request, response })?;
        }
        Ok(())
    }
}
