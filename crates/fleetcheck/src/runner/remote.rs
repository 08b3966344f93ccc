//! Submits a run to a cluster and follows it to its end.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use fleetcheck_cluster::api::RunStatus;
use fleetcheck_cluster::client::{Client, ClientError, DEFAULT_TIMEOUT};
use fleetcheck_cluster::launcher::LocalCluster;
use fleetcheck_cluster::log::{RunHandle, Submission};
use fleetcheck_job::{RunResult, RunSpec};
use fleetcheck_protocol::status::EventKind;

use super::stop::{StopCondition, StopReason};
use crate::arguments::load_config;
use crate::console::print_stderr;
use crate::exit::{CommandError, mark_invalid};
use crate::output::text::format_command;
use crate::progress::{ProgressDisplay, summarize_run};

/// The longest time for which the leader holds a status request. It answers at once when the run
/// ends.
const STATUS_WAIT: Duration = Duration::from_millis(500);
/// The timeout of a first attempt. Each one that expires is reported.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);

/// Creates a client whose requests wait at most `timeout` for a leader.
pub fn connect_client(cluster_file: &Path, timeout: Duration) -> Result<Client> {
    let mut client = Client::new(&load_config(cluster_file)?).map_err(mark_invalid)?;
    client.set_timeout(timeout);
    Ok(client)
}

pub enum RunFollower<'a> {
    /// A cluster that ends with this process.
    Local(&'a mut LocalCluster),
    /// A client of a running cluster, and its cluster file.
    Remote(&'a mut Client, &'a Path),
}

impl RunFollower<'_> {
    /// Submits a run and waits for its result. On a running cluster, a deadline cancels the run
    /// and a signal does not.
    pub(super) fn execute_run(
        &mut self,
        submission: &Submission,
        stop: &StopCondition,
    ) -> Result<RunResult> {
        let create_incomplete =
            |reason| RunResult::create_incomplete(&submission.spec, &[], reason);
        // A running cluster that does not answer at all is more likely misconfigured than electing.
        let timeout = matches!(self, Self::Remote(..)).then_some(DEFAULT_TIMEOUT);
        let handle =
            match self.retry_request(stop, timeout, |client| client.submit_run(submission))? {
                Ok(handle) => handle,
                Err(reason) => {
                    if let Self::Remote(client, _) = self
                        && stop.get_reason() == Some(StopReason::Deadline)
                        && client.has_unanswered_request()
                    {
                        // The log may hold the run, and only a repeated submission returns its handle.
                        ignore_deadline(client, stop);
                        let handle = client.submit_run(submission);
                        if let Err(error) = handle.and_then(|handle| client.cancel_run(handle)) {
                            print_stderr(&format!("The run may still be active: {error}"));
                        }
                    }
                    return Ok(create_incomplete(reason));
                }
            };
        let (mut run, reason) = self.follow_run(handle, true, stop)?;
        if let Self::Remote(client, file) = self
            && let Some(stop_reason) = stop.get_reason().filter(|_| reason.is_some())
        {
            if stop_reason != StopReason::Deadline {
                print_continuation(handle, file);
            } else {
                ignore_deadline(client, stop);
                match client.cancel_run(handle) {
                    // The log now holds what the random walks have found.
                    Ok(ended) if ended.get_result().is_ok_and(|it| it.saved) => run = Some(ended),
                    Ok(_) => {}
                    Err(error) => {
                        print_stderr(&format!("Run {handle} may still be active: {error}"));
                    }
                }
            }
        }
        match run {
            Some(run) if matches!(self, Self::Local(_)) && !stop.will_resume() => {
                Ok(add_stop_reason(run.get_final_result()?, reason))
            }
            Some(run) => Ok(add_stop_reason(run.get_result()?, reason)),
            None => Ok(create_incomplete(reason.unwrap_or_default())),
        }
    }

    /// Returns the result of another run of `spec`. One that ends without a verdict, as by its own deadline, does not count.
    pub(super) fn reuse_run(
        &mut self,
        spec: &RunSpec,
        stop: &StopCondition,
    ) -> Result<Option<RunResult>> {
        let request = |client: &mut Client| client.find_reusable_run(spec);
        let Ok(Some(handle)) = self.retry_request(stop, Some(DEFAULT_TIMEOUT), request)? else {
            return Ok(None);
        };
        let result = self.wait_for_result(handle, stop)?;
        Ok((result.is_reusable(spec) || stop.get_reason().is_some()).then_some(result))
    }

    /// Waits for the result of a submitted run. The run continues if `stop` applies first.
    pub fn wait_for_result(
        &mut self,
        handle: RunHandle,
        stop: &StopCondition,
    ) -> Result<RunResult> {
        match self.follow_run(handle, false, stop)? {
            (Some(run), reason) => Ok(add_stop_reason(run.get_result()?, reason)),
            (None, reason) => Err(CommandError::Incomplete(reason.unwrap_or_default()).into()),
        }
    }

    /// Shows progress until the run ends. Returns the last version of the run that the leader
    /// sent and, if the run has not ended, the reason to stop waiting.
    fn follow_run(
        &mut self,
        mut handle: RunHandle,
        is_confirmed: bool,
        stop: &StopCondition,
    ) -> Result<(Option<RunStatus>, Option<String>)> {
        let mut display = ProgressDisplay::new();
        let mut last_run = None;
        loop {
            let request = |client: &mut Client| match is_confirmed || last_run.is_some() {
                true => wait_for_confirmed_run(client, handle, stop),
                false => client.wait_for_run(handle, STATUS_WAIT),
            };
            let status = match self.retry_request(stop, None, request)? {
                Ok(status) => status,
                Err(reason) => return Ok((last_run, Some(reason))),
            };
            if status.run.outcome.is_some() {
                return Ok((Some(status), None));
            }
            let (progress, cluster) = summarize_run(&status.run, &status.live);
            if let Some(reason) =
                (self.find_stop_reason(stop)).or_else(|| self.find_endless_wait(&status))
            {
                return Ok((Some(status), Some(reason)));
            }
            handle = status.run.get_handle();
            display.update(&progress, Some(&cluster));
            last_run = Some(status);
        }
    }

    /// Repeats `request` while the cluster is unavailable. The inner error is the reason to stop.
    fn retry_request<T>(
        &mut self,
        stop: &StopCondition,
        total_timeout: Option<Duration>,
        request: impl Fn(&mut Client) -> Result<T, ClientError>,
    ) -> Result<Result<T, String>> {
        let start_time = Instant::now();
        let mut timeout = FIRST_TIMEOUT;
        let interrupt = stop.clone();
        (self.get_client()).set_interrupt(move || interrupt.get_reason().is_some());
        loop {
            self.get_client().set_timeout(timeout);
            let detail = match request(self.get_client()) {
                Ok(response) => return Ok(Ok(response)),
                Err(ClientError::Unavailable { detail, .. }) => detail,
                Err(error @ ClientError::LostRun(_)) => return Ok(Err(error.to_string())),
                Err(error) => return Err(error.into()),
            };
            let elapsed = start_time.elapsed();
            let message = format!(
                "no leader with a quorum has answered for {} s; {detail}",
                elapsed.as_secs()
            );
            if let Some(reason) = self.find_stop_reason(stop) {
                return Ok(Err(format!("{reason}; {message}")));
            }
            if total_timeout.is_some_and(|limit| elapsed >= limit) {
                return Ok(Err(message));
            }
            print_stderr(&format!("Waiting: {message}"));
            timeout = (timeout * 2).min(DEFAULT_TIMEOUT);
        }
    }

    fn get_client(&mut self) -> &mut Client {
        match self {
            Self::Local(cluster) => &mut cluster.client,
            Self::Remote(client, _) => client,
        }
    }

    /// Returns why the run waits for a worker of a local cluster, which nobody restarts.
    fn find_endless_wait(&self, status: &RunStatus) -> Option<String> {
        let mut events = status.live.events.iter();
        match (
            self,
            &events.rfind(|event| event.run == Some(status.run.id))?.kind,
        ) {
            (Self::Local(cluster), EventKind::WorkersAwaited { reason })
                if cluster.has_lost_worker() =>
            {
                Some(format!(
                    "{reason}; a worker of the local cluster has exited"
                ))
            }
            _ => None,
        }
    }

    fn find_stop_reason(&self, stop: &StopCondition) -> Option<String> {
        stop.get_reason()
            .map(|reason| reason.to_string())
            .or_else(|| match self {
                Self::Local(cluster) => cluster.find_fatal_loss(),
                Self::Remote(..) => None,
            })
    }
}

/// Lets the requests that cancel a run outlast an election. A signal still ends them.
fn ignore_deadline(client: &mut Client, stop: &StopCondition) {
    let stop = stop.clone();
    client.set_interrupt(move || stop.get_reason() == Some(StopReason::Interrupt));
    client.set_timeout(DEFAULT_TIMEOUT);
}

fn print_continuation(handle: RunHandle, file: &Path) {
    let handle = handle.to_string();
    let arguments = [handle.as_ref(), "--cluster".as_ref(), file];
    let [wait, cancel] = ["wait", "cancel"].map(|name| format_command(name, arguments));
    print_stderr(&format!(
        "The run continues on the cluster. Use one of:\n  {wait}\n  {cancel}"
    ));
}

fn add_stop_reason(result: RunResult, stop_reason: Option<String>) -> RunResult {
    let stop_reason = stop_reason.map(|reason| match result.queue_position {
        Some(position) => format!("{reason} while the run was queued at position {position}"),
        None => reason,
    });
    RunResult {
        incomplete_reason: (result.incomplete_reason.clone()).map(|it| stop_reason.unwrap_or(it)),
        ..result
    }
}

/// Polls a run that an earlier leader has shown. If that leader's log has diverged, the current
/// leader lacks the run until it is imported.
fn wait_for_confirmed_run(
    client: &mut Client,
    handle: RunHandle,
    stop: &StopCondition,
) -> Result<RunStatus, ClientError> {
    let mut first_failure_time = None;
    loop {
        let result = client.wait_for_run(handle, STATUS_WAIT);
        if !matches!(result, Err(ClientError::LostRun(_)))
            || first_failure_time
                .get_or_insert_with(Instant::now)
                .elapsed()
                >= DEFAULT_TIMEOUT
            || stop.get_reason().is_some()
        {
            return result;
        }
        std::thread::sleep(STATUS_WAIT);
    }
}
