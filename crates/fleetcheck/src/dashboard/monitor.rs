//! What the live page knows: the leader's status, and the history that this process has observed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fleetcheck_cluster::RunId;
use fleetcheck_cluster::api::ClusterStatus;
use fleetcheck_cluster::client::{Client, ClientError};
use fleetcheck_cluster::log::{Run, RunSummary};

use super::faults::FaultHistory;
use crate::output::text::format_headline;
use crate::output::values::list_changed_options;
use crate::progress::ProgressHistory;

/// The number of runs that are listed besides those that have not ended.
const ENDED_RUN_COUNT: usize = 30;

pub struct ListedRun {
    pub summary: RunSummary,
    /// The options that differ from their defaults, as on the command line.
    pub options: Vec<String>,
    /// The first line of the result or of the error, once the run has ended.
    pub headline: Option<String>,
}

pub struct Monitor {
    pub client: Client,
    start_time: Instant,
    /// Newest first. They remain while the cluster is unavailable.
    pub runs: Vec<ListedRun>,
    /// By active run.
    pub progress: BTreeMap<RunId, ProgressHistory>,
    pub faults: FaultHistory,
}

impl Monitor {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            start_time: Instant::now(),
            runs: Vec::new(),
            progress: BTreeMap::new(),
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
        let active_runs = Vec::from_iter(status.live.run.iter().filter(|run| run.is_active));
        (self.progress).retain(|id, _| active_runs.iter().any(|run| run.run == *id));
        for run in active_runs.into_iter().filter(|run| run.epoch_count > 0) {
            let history = self.progress.entry(run.run).or_default();
            history.record_progress(&run.progress, now);
        }
        Ok(status)
    }

    /// Fetches the list of runs. A run itself is fetched only when its phase has changed.
    pub fn update_runs(&mut self, status: &ClusterStatus) -> Result<(), ClientError> {
        let mut summaries = (self.client).list_runs(status.queue.len() + ENDED_RUN_COUNT)?;
        // A long run can be older than every run in the list.
        let oldest_id = summaries.last().map_or(RunId::MAX, |run| run.id);
        let older_runs = status.queue.iter().rev().filter(|run| run.id < oldest_id);
        summaries.extend(older_runs.cloned());
        let get_key = |run: &RunSummary| (run.id, run.submitted_at_ms, run.phase);
        let list_run = |summary: RunSummary| {
            let known = (self.runs.iter()).find(|run| get_key(&run.summary) == get_key(&summary));
            match known {
                Some(run) => Ok(ListedRun {
                    summary,
                    options: run.options.clone(),
                    headline: run.headline.clone(),
                }),
                None => (self.client.wait_for_run(summary.id.into(), Duration::ZERO))
                    .map(|status| describe_run(&status.run)),
            }
        };
        self.runs = (summaries.into_iter().map(list_run)).collect::<Result<_, _>>()?;
        Ok(())
    }
}

fn describe_run(run: &Run) -> ListedRun {
    ListedRun {
        summary: run.create_summary(),
        options: list_changed_options(&run.submission.spec.options),
        headline: run.outcome.as_ref().map(|_| match run.get_result() {
            Ok(result) => format_headline(&result),
            Err(error) => format!("Error: {error}"),
        }),
    }
}
