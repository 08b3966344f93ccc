//! Answers clients.
//!
//! Every answer waits until a quorum confirms this leader, so an isolated leader returns nothing that
//! is out of date.

mod backup;
mod deadlines;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::EarlyViolation;
use fleetcheck_protocol::status::LiveStatus;
use tokio::time::{Instant, timeout};

use crate::RunId;
use crate::api::{
    ClusterStatus, LOCATE_WAIT, MAX_FRAME_BYTES, MAX_RESPONSE_BYTES, Request, Response, RunStatus,
    summarize_run,
};
use crate::log::{
    Command, Ending, LogState, ProposeError, Rejection, RequestError, RunHandle, Selection,
    Submission, get_unix_time_ms,
};
use crate::net::{Stream, split_into_frames};
use crate::raft::LogMember;
use crate::scheduler::{Scheduler, compute_max_queue_length};
use crate::store::Store;

const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the cancellation of a simulation waits for its workers to report to a new leader.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it waits for the first walks of a run that this leader has started.
const FIRST_WALK_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Server {
    pub member: Arc<LogMember>,
    pub scheduler: Scheduler,
}

impl Server {
    /// Serves one client until its connection fails.
    pub async fn serve_connection(&self, stream: Stream) -> io::Result<()> {
        let (mut reader, mut writer) = split_into_frames(stream, MAX_RESPONSE_BYTES);
        reader.set_max_frame_bytes(MAX_FRAME_BYTES);
        loop {
            let request = timeout(IDLE_TIMEOUT, reader.receive_message()).await??;
            let response = match self.answer_request(request).await {
                Ok(response) => response,
                Err(RequestError::Log(ProposeError::NotLeader)) => Response::NotLeader {
                    leader_address: (self.member.watch_leader().borrow().clone())
                        .map(|leader| leader.address),
                },
                Err(RequestError::UnknownRun(run)) if run.has_checksum() => Response::LostRun(run),
                Err(
                    error @ RequestError::Log(ProposeError::Rejected(
                        Rejection::QueueFull | Rejection::Sealed,
                    )),
                ) => Response::Overloaded(error.to_string()),
                Err(RequestError::Storage(error)) => return Err(error),
                Err(error) => Response::Refused(error.to_string()),
            };
            timeout(IDLE_TIMEOUT, writer.queue_message(&response)).await??;
            drop(response);
            timeout(IDLE_TIMEOUT, writer.flush()).await??;
        }
    }

    async fn answer_request(&self, request: Request) -> Result<Response, RequestError> {
        if let Request::LocateLeader {
            may_bootstrap,
            unreachable_leader,
        } = &request
        {
            if *may_bootstrap {
                self.member.request_bootstrap();
            }
            if let Some(address) = unreachable_leader {
                self.member.request_leadership(address);
            }
            _ = timeout(
                LOCATE_WAIT,
                self.member.watch_leader().wait_for(Option::is_some),
            )
            .await;
            if self.member.watch_leader().borrow().is_none() && !self.member.has_log() {
                return Ok(Response::NoLog);
            }
        }
        if !self.member.is_leader() && !matches!(request, Request::Ping(_)) {
            return Err(ProposeError::NotLeader.into());
        }
        match request {
            Request::LocateLeader { .. } => Ok(Response::IsLeader),
            Request::SelectRuns(mut selection) => {
                if let Selection::Runs(handles) = &mut selection {
                    let state = self.get_state();
                    for handle in handles {
                        *handle = state.ids.resolve_handle(*handle)?;
                    }
                }
                self.select_runs(selection).await.map(Response::Selected)
            }
            Request::DeleteRuns(handles) => self.delete_runs(handles).await,
            Request::Submit(submission) => self.submit_run(submission).await,
            Request::GetRun { run, wait } => {
                let run = self.get_state().ids.resolve_handle(run)?;
                self.wait_for_run(run, wait.min(IDLE_TIMEOUT)).await
            }
            Request::Cancel(run) => self.cancel_run(run).await,
            Request::ListRuns { max_count } => self.list_runs(max_count).await,
            Request::Ping(padding) => Ok(Response::Pong(padding)),
            Request::ReadBackupPage(known_ids) => self.read_backup_page(known_ids).await,
            Request::RevokeToken(id) => {
                (self.member.propose_command(Command::RevokeToken(id))).await?;
                Ok(Response::TokenRevoked)
            }
            Request::FindReusableRun(request_hash) => self.find_reusable_run(request_hash).await,
            Request::SetPaused(is_paused) => {
                (self.member.propose_command(Command::SetPaused(is_paused))).await?;
                Ok(Response::PauseSet)
            }
            Request::Seal => self.seal_log().await,
            Request::ReserveIds(ids) => self.reserve_ids(ids).await,
            Request::RestoreRuns {
                runs,
                deleted_count,
            } => self.restore_runs(runs, deleted_count).await,
            Request::GetStatus => self.get_status().await,
        }
    }

    /// Refuses new runs, so that the remaining room is left for the results of the queue, and for deletions.
    fn report_disk_shortage(&self) -> Option<Response> {
        let nodes = self.member.find_disk_shortage()?;
        Some(Response::Overloaded(format!(
            "the disks of the nodes {nodes:?} are nearly full; free space there, or delete old runs"
        )))
    }

    async fn submit_run(&self, submission: Arc<Submission>) -> Result<Response, RequestError> {
        if let Some(response) = self.report_disk_shortage()
            && (self.get_state().recent_requests.find_response(&submission)).is_none()
        {
            return Ok(response);
        }
        let memory_limit = self.scheduler.get_min_memory_limit();
        let command = Command::Submit {
            max_queue_length: compute_max_queue_length(
                &self.get_state(),
                memory_limit,
                &submission,
            ),
            submission: Arc::new(Submission {
                submitted_at_ms: get_unix_time_ms(),
                ..Submission::clone(&submission)
            }),
        };
        let id = self.member.propose_command(command).await?;
        let state = self.get_state();
        let handle = (self.member)
            .read_store(move |store| store.find_handle(&state, id))
            .await?;
        // The run may have been deleted since.
        Ok(Response::Submitted(
            handle.unwrap_or(RunHandle::new(id, &submission)),
        ))
    }

    async fn find_reusable_run(&self, request_hash: String) -> Result<Response, RequestError> {
        self.member.confirm_leadership().await?;
        let (state, build_id) = (self.get_state(), self.member.get_build_id().to_owned());
        let find_run =
            move |store: &Store| store.find_reusable_run(&state, &request_hash, &build_id);
        let run = self.member.read_store(find_run).await?;
        Ok(Response::ReusableRun(run.map(|run| run.get_handle())))
    }

    async fn cancel_run(&self, run: RunHandle) -> Result<Response, RequestError> {
        self.wait_for_run(run, Duration::ZERO).await?;
        let get_progress = || {
            self.scheduler
                .get_status(Some(run.id))
                .get_progress(run.id)
                .cloned()
        };
        // The counts of a simulation are its result, and a new leader has none until a worker reports.
        let is_simulating = || {
            (self.get_state().get_run(run.id)).is_some_and(|run| {
                run.epoch != 0 && run.submission.spec.options.simulation.is_some()
            })
        };
        let has_walks = || {
            get_progress()
                .and_then(|it| it.walks)
                .is_some_and(|it| it.walk_count > 0)
        };
        let timeout = match self.scheduler.has_complete_progress(run.id) {
            true => FIRST_WALK_TIMEOUT,
            false => REPORT_TIMEOUT,
        };
        let deadline = Instant::now() + timeout;
        while is_simulating() && !has_walks() && Instant::now() < deadline {
            tokio::time::sleep(REPORT_POLL_INTERVAL).await;
        }
        let command = Command::Cancel {
            run: run.id,
            ending: Some(Ending::new(get_progress())),
        };
        self.propose_if_active(command).await?;
        self.get_run(run).await
    }

    fn get_state(&self) -> Arc<LogState> {
        self.member.watch_state().borrow().clone()
    }

    /// Returns the scheduler's status once the log holds the violations that it announces. A later leader may
    /// have to end their runs before any worker has reported to it.
    async fn read_live_status(&self, run: Option<RunId>) -> Result<LiveStatus, RequestError> {
        let (state, mut live) = (self.get_state(), self.scheduler.get_status(run));
        // A new leader learns the earlier time of a run only from members that have survived.
        for status in live.runs.iter_mut().chain(&mut live.run) {
            if let Some(run) = state.get_run(status.run) {
                let age_ms = get_unix_time_ms().saturating_sub(run.submission.submitted_at_ms);
                status.elapsed = status.elapsed.max(Duration::from_millis(age_ms));
            }
        }
        let runs = state.queue.iter().filter(|_| !state.is_sealed);
        for run in runs.filter(|run| run.epoch != 0 && run.early_violation.is_none()) {
            let walks = live.get_progress(run.id).and_then(|it| it.walks.as_ref());
            if let Some(result) = walks.and_then(|walks| EarlyViolation::from_progress(walks)) {
                let command = Command::AnnounceViolation {
                    run: run.id,
                    result,
                };
                self.propose_if_active(command).await?;
            }
        }
        Ok(live)
    }

    /// Commits `command`, unless its run has ended.
    async fn propose_if_active(&self, command: Command) -> Result<(), ProposeError> {
        match self.member.propose_command(command).await {
            Ok(_) | Err(ProposeError::Rejected(Rejection::InactiveRun(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn get_run(&self, handle: RunHandle) -> Result<Response, RequestError> {
        /// The decoding of a run takes several times its size, so the runs of a process take turns.
        static DECODING_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let state = self.get_state();
        let find_run = move |store: &Store| {
            let _guard = state.has_ended_run(handle.id).then(|| DECODING_LOCK.lock());
            store.find_run(&state, handle.id)
        };
        let run = self.member.read_store(find_run).await?;
        if self.get_state().is_deleted(handle) {
            return Err(RequestError::Invalid(format!(
                "run {} was deleted",
                handle.id
            )));
        }
        let run =
            (run.filter(|run| handle.matches(run))).ok_or(RequestError::UnknownRun(handle))?;
        let live = match run.outcome {
            None if self.get_state().is_sealed => {
                return Err(ProposeError::from(Rejection::Sealed).into());
            }
            None => self.read_live_status(Some(run.id)).await?,
            Some(_) => LiveStatus::default(),
        };
        Ok(Response::Run(Box::new(RunStatus { run, live })))
    }

    async fn wait_for_run(&self, run: RunHandle, wait: Duration) -> Result<Response, RequestError> {
        let mut state = self.member.watch_state();
        let has_ended = |state: &Arc<LogState>| {
            (1..=state.last_run_id).contains(&run.id) && state.get_run(run.id).is_none()
        };
        _ = timeout(wait, state.wait_for(has_ended)).await;
        // An end that is applied now may have been committed long ago, and deleted by another leader.
        self.member.confirm_leadership().await?;
        self.get_run(run).await
    }

    async fn list_runs(&self, max_count: usize) -> Result<Response, RequestError> {
        self.member.confirm_leadership().await?;
        // A run moves from the state to the store, so reading in this order misses none.
        let state = self.get_state();
        let listed_state = state.clone();
        let mut runs = (self.member)
            .read_store(move |store| store.list_ended_runs(&listed_state, max_count))
            .await?;
        let live = self.scheduler.get_status(None);
        runs.extend(state.queue.iter().map(|run| summarize_run(run, &live)));
        runs.sort_by_key(|run| std::cmp::Reverse(run.id));
        runs.truncate(max_count);
        Ok(Response::Runs(runs))
    }

    async fn select_runs(&self, selection: Selection) -> Result<Vec<RunHandle>, RequestError> {
        self.member.confirm_leadership().await?;
        let state = self.get_state();
        let select = (self.member).read_store(move |store| store.select_runs(&state, &selection));
        Ok(select.await??)
    }

    async fn delete_runs(&self, handles: Vec<RunHandle>) -> Result<Response, RequestError> {
        let handles = self.select_runs(Selection::Runs(handles)).await?;
        self.member
            .propose_command(Command::DeleteHandles(handles))
            .await?;
        Ok(Response::Deleted)
    }

    async fn get_status(&self) -> Result<Response, RequestError> {
        let members = self.member.probe_members().await;
        self.member.confirm_leadership().await?;
        let leader = self.member.watch_leader().borrow().clone();
        let (state, live) = (self.get_state(), self.read_live_status(None).await?);
        Ok(Response::Status(Box::new(ClusterStatus {
            leader: leader.ok_or(ProposeError::NotLeader)?,
            build_id: self.member.get_build_id().to_owned(),
            is_paused: state.is_paused,
            members,
            queue: state
                .queue
                .iter()
                .map(|run| summarize_run(run, &live))
                .collect(),
            live,
        })))
    }
}
