//! What the live page knows: the leader's status, and the history that this process has observed.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fleetcheck_cluster::api::{ClusterStatus, RunStatus};
use fleetcheck_cluster::client::{Client, ClientError};
use fleetcheck_cluster::config::NodeConfig;
use fleetcheck_cluster::log::Outcome;
use fleetcheck_cluster::log::{RunPhase, RunSummary};
use fleetcheck_cluster::{NodeId, RunId};
use itertools::Itertools;

use super::faults::FaultHistory;
use crate::console::HumanCount;
use crate::output::text::format_headline;
use crate::output::values::list_changed_options;
use crate::progress::{ProgressHistory, format_forecast};

/// The most queued runs that are listed, and the most that have ended.
const LISTED_RUN_COUNT: usize = 30;
/// The latest submissions among which the runs that ended last are selected.
pub const EXAMINED_RUN_COUNT: usize = 2000;

/// Why no leader answers.
pub struct Outage {
    pub error: ClientError,
    pub silent_nodes: Vec<(NodeId, NodeConfig)>,
}

pub struct ListedRun {
    pub summary: RunSummary,
    /// The configuration and the options that differ from their defaults, as on the command line.
    pub options: Vec<String>,
    /// The first line of the result or of the error, once the run has ended.
    pub headline: Option<String>,
}

pub struct Monitor {
    pub client: Client,
    start_time: Instant,
    /// Running, queued in their order, and then ended, the last to end first. They remain while
    /// the cluster is unavailable.
    pub runs: Vec<ListedRun>,
    /// By unfinished run.
    pub progress: BTreeMap<RunId, ProgressHistory>,
    /// By unfinished run, its last rate and forecast, which a recovery has none of.
    pub forecasts: BTreeMap<RunId, String>,
    pub faults: FaultHistory,
    /// The last answer of a leader.
    pub last_status: Option<ClusterStatus>,
    /// Why the last [`Self::update_page`] failed, if it did.
    pub outage: Option<Outage>,
    /// When that update ended.
    update_time: Instant,
    /// The nodes of the cluster file, by id.
    nodes: Vec<NodeConfig>,
}

impl Monitor {
    pub fn new(client: Client, nodes: Vec<NodeConfig>) -> Self {
        Self {
            client,
            nodes,
            last_status: None,
            outage: None,
            update_time: Instant::now(),
            start_time: Instant::now(),
            runs: Vec::new(),
            progress: BTreeMap::new(),
            forecasts: BTreeMap::new(),
            faults: FaultHistory::default(),
        }
    }

    /// Returns the time since this monitor started, which is the clock of its histories.
    pub fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// Fetches the status from the leader and adds it to the histories.
    pub fn fetch_status(&mut self) -> Result<ClusterStatus, ClientError> {
        let status = self.client.get_status();
        let now = self.get_time();
        let status = status.inspect_err(|_| self.faults.record_outage(now))?;
        self.faults.record_status(&status, now);
        (self.progress).retain(|&id, _| is_unfinished(&status, id));
        (self.forecasts).retain(|&id, _| is_unfinished(&status, id));
        // A new leader has no progress until a worker reports it.
        for run in (status.live.runs.iter()).filter(|run| run.progress.state_count > 0) {
            let history = self.progress.entry(run.run).or_default();
            history.record_progress(&run.progress, now);
            if let Some((rate, forecast)) = history
                .compute_rate()
                .zip(format_forecast(&run.progress, history))
            {
                let text = format!("{} states per second, {forecast}", HumanCount(rate));
                self.forecasts.insert(run.run, text);
            }
        }
        self.last_status = Some(status.clone());
        Ok(status)
    }

    /// Fetches all that the page shows. Requests share an outage that was found after their
    /// `request_time`, so that they do not each wait for a timeout in turn.
    pub fn update_page(&mut self, request_time: Instant) {
        if self.outage.is_some() && self.update_time > request_time {
            return;
        }
        let result = (self.fetch_status()).and_then(|status| self.update_runs(&status));
        self.outage = result.err().map(|error| Outage {
            error,
            silent_nodes: self.list_silent_nodes(),
        });
        self.update_time = Instant::now();
    }

    /// Lists the nodes that do not answer, each with its id.
    fn list_silent_nodes(&self) -> Vec<(NodeId, NodeConfig)> {
        let addresses = self.client.list_silent_addresses();
        let is_member = |id: NodeId| {
            (self.last_status.as_ref())
                .is_none_or(|status| status.members.iter().any(|it| it.node_id == id))
        };
        let nodes = (0..).zip(self.nodes.iter().cloned());
        nodes
            .filter(|(id, node)| addresses.contains(&node.address) && is_member(*id))
            .collect()
    }

    /// Fetches the list of runs. A run itself is fetched only when its phase has changed.
    fn update_runs(&mut self, status: &ClusterStatus) -> Result<(), ClientError> {
        let is_listed = |run: &&RunSummary| run.queue_position <= Some(LISTED_RUN_COUNT);
        let unfinished = status.queue.iter().filter(is_listed).cloned();
        let unfinished = unfinished.sorted_by_key(|run| run.queue_position);
        let recent = (self.client).list_runs(status.queue.len() + EXAMINED_RUN_COUNT)?;
        // The status may be older than the list, so it decides which runs are unfinished.
        let has_ended = |run: &RunSummary| {
            !matches!(run.phase, RunPhase::Queued | RunPhase::Running)
                && !is_unfinished(status, run.id)
        };
        let ended = (recent.into_iter().filter(has_ended))
            .sorted_by_key(|run| Reverse(run.ended_at_ms.unwrap_or(run.submitted_at_ms)));
        let summaries = unfinished.chain(ended.take(LISTED_RUN_COUNT));
        let get_key = |run: &RunSummary| (run.id, run.submitted_at_ms, run.phase);
        let list_run = |summary: RunSummary| {
            let known = (self.runs.iter()).find(|run| get_key(&run.summary) == get_key(&summary));
            match known {
                Some(run) => Ok(ListedRun {
                    summary,
                    options: run.options.clone(),
                    headline: run.headline.clone(),
                }),
                None => (self.client.wait_for_run(summary.handle, Duration::ZERO))
                    .map(|status| describe_run(&status)),
            }
        };
        // The leader refuses a run that has been deleted since it was listed.
        let runs =
            (summaries.map(list_run)).filter(|run| !matches!(run, Err(ClientError::Refused(_))));
        self.runs = runs.collect::<Result<_, _>>()?;
        Ok(())
    }
}

fn is_unfinished(status: &ClusterStatus, id: RunId) -> bool {
    (status.queue.binary_search_by_key(&id, |run| run.id)).is_ok()
}

fn describe_run(status: &RunStatus) -> ListedRun {
    let run = &status.run;
    let spec = &run.submission.spec;
    let config = spec
        .config
        .iter()
        .map(|file| format!("--config {}", file.name));
    ListedRun {
        summary: status.create_summary(),
        options: config.chain(list_changed_options(&spec.options)).collect(),
        headline: run.outcome.as_ref().map(|outcome| match outcome {
            // `get_result` would derive the whole trace.
            Outcome::Result(result) if result.violation.is_some() => format_headline(result),
            _ => (run.get_result())
                .map_or_else(|error| format!("Error: {error}"), |it| format_headline(&it)),
        }),
    }
}
